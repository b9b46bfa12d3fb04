//! The audit streams of release 0.2.0, which replace the streams of a replica that a run could not
//! download. Later releases write none, so these layouts never change.

use std::time::Duration;

use flushline_faults::Promise;
use flushline_history::{EntryLabel, Sent, ServerEvent};
use flushline_protocol::{
    AppliedRange, ClientId, InodeId, LogPosition, Lsn, RecordKey, ReplicaId, ShardId, Term,
    Timestamp, TransactionId,
};
use serde::Deserialize;

use super::messages::UnverifiedSend;
use super::{AuditEvent, AuditSummary, ClusterEvent, ShardEvent};
use crate::{CrashSummary, Rule, Step, Violation, WriteOutcome};

#[derive(Deserialize)]
pub(crate) struct StoredAuditEvent(StoredEvent);

#[derive(Deserialize)]
enum StoredEvent {
    Shard(StoredShardEvent),
    Cluster(StoredClusterEvent),
}

#[derive(Deserialize)]
enum StoredShardEvent {
    Applied(LogPosition, EntryLabel, bool),
    ProvisionalSent(LogPosition, Lsn),
    /// The time is that of the record on the agent's clock.
    UnverifiedSent(Timestamp, Sent, LogPosition, Lsn, Vec<Step>),
    StartedLeading(Term, u32),
    OutOfSpace(LogPosition),
    DiskMayBeFull,
    PreparesResolved(Lsn, LogPosition),
    Retired(TransactionId),
    FactsSent(Lsn, Vec<(RecordKey, Option<InodeId>)>),
    EvictionRequested(ClientId),
    EarlierEntriesAcknowledged(LogPosition, LogPosition),
    ClockJumped(Duration),
}

#[derive(Deserialize)]
enum StoredClusterEvent {
    Server(ServerEvent),
    DiskDamaged,
    /// The first time is that of the record on the agent's clock.
    Audited(Timestamp, u64, Timestamp, Vec<StoredViolation>, Vec<StoredCrash>),
    MisplacedRecord,
}

/// The fields of a [`Violation`].
#[derive(Deserialize)]
struct StoredViolation(
    Promise,
    Rule,
    String,
    Timestamp,
    Option<ShardId>,
    u64,
    Vec<Step>,
    Option<StoredCrash>,
);

/// The fields of a [`CrashSummary`] before `lost_writes`.
#[derive(Deserialize)]
struct StoredCrash(u64, ReplicaId, Timestamp, [u64; 3], Vec<(WriteOutcome, u64)>, bool);

/// A download converted only the time of each record to the controller's clock.
#[derive(Clone, Copy)]
struct ClockOffset(i64);

impl ClockOffset {
    fn new(agent_time: Timestamp, controller_time: Timestamp) -> Self {
        Self(controller_time.0.wrapping_sub(agent_time.0) as i64)
    }

    fn convert_time(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(self.0))
    }

    fn convert_steps(self, steps: Vec<Step>) -> Vec<Step> {
        steps.into_iter().map(|step| Step { time: self.convert_time(step.time), ..step }).collect()
    }

    fn convert_violation(self, stored: StoredViolation) -> Violation {
        let StoredViolation(promise, rule, message, time, shard, occurrence_count, steps, crash) =
            stored;
        let (time, evidence) = (self.convert_time(time), self.convert_steps(steps));
        let crash = crash.map(|crash| self.convert_crash(crash));
        Violation {
            promise,
            shard,
            occurrence_count,
            evidence,
            crash,
            ..Violation::new(rule, time, message)
        }
    }

    fn convert_crash(self, stored: StoredCrash) -> CrashSummary {
        let StoredCrash(crash_id, replica, time, counts, write_outcomes, is_reachable) = stored;
        let [pending_write_count, overwrite_count, lost_write_count] = counts;
        CrashSummary {
            crash_id,
            replica,
            time: self.convert_time(time),
            pending_write_count,
            overwrite_count,
            lost_write_count,
            write_outcomes,
            is_reachable,
            lost_writes: Vec::new(),
        }
    }
}

impl StoredAuditEvent {
    /// `time` is that of the record.
    pub fn into_event(self, time: Timestamp) -> AuditEvent {
        match self.0 {
            StoredEvent::Shard(event) => AuditEvent::Shard(event.into_event(time)),
            StoredEvent::Cluster(event) => AuditEvent::Cluster(event.into_event(time)),
        }
    }
}

impl StoredShardEvent {
    fn into_event(self, time: Timestamp) -> ShardEvent {
        use ShardEvent::*;
        match self {
            Self::Applied(position, label, is_leading) => {
                Applied { range: AppliedRange::from_entry(position, &label), is_leading }
            }
            Self::ProvisionalSent(position, frontier) => ProvisionalSent { position, frontier },
            Self::UnverifiedSent(agent_time, sent, position, frontier, steps) => {
                let evidence = ClockOffset::new(agent_time, time).convert_steps(steps);
                UnverifiedSent(Box::new(UnverifiedSend {
                    sent,
                    answers_read: false,
                    position,
                    frontier,
                    evidence,
                }))
            }
            Self::StartedLeading(term, process_number) => StartedLeading { term, process_number },
            Self::OutOfSpace(position) => OutOfSpace(position),
            Self::DiskMayBeFull => DiskMayBeFull,
            Self::PreparesResolved(lsn, position) => PreparesResolved { to: None, lsn, position },
            Self::Retired(transaction) => Retired(transaction),
            Self::FactsSent(lsn, facts) => FactsSent(lsn, facts),
            Self::EvictionRequested(client) => EvictionRequested(client),
            Self::EarlierEntriesAcknowledged(acknowledged, flushed) => {
                EarlierEntriesAcknowledged { acknowledged, flushed }
            }
            Self::ClockJumped(forward) => ClockJumped(forward),
        }
    }
}

impl StoredClusterEvent {
    fn into_event(self, time: Timestamp) -> ClusterEvent {
        match self {
            Self::Server(event) => ClusterEvent::Server(event),
            Self::DiskDamaged => ClusterEvent::DiskDamaged,
            Self::Audited(agent_time, record_count, complete_until, violations, crashes) => {
                let offset = ClockOffset::new(agent_time, time);
                ClusterEvent::Audited(Box::new(AuditSummary {
                    record_count,
                    complete_until: offset.convert_time(complete_until),
                    violations: violations
                        .into_iter()
                        .map(|violation| offset.convert_violation(violation))
                        .collect(),
                    crashes: crashes.into_iter().map(|crash| offset.convert_crash(crash)).collect(),
                }))
            }
            Self::MisplacedRecord => ClusterEvent::MisplacedRecord,
        }
    }
}
