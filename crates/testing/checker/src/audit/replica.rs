//! Everything that is checked from the server and disk streams of one replica alone.
//!
//! It consumes most records of a history, and emits the few events that other checks need. In a run
//! on several machines it executes on the replica's agent.

use std::time::Duration;

use flushline_history::{DiskEvent, ReplyClass, Sent, ServerEvent};
use flushline_protocol::{
    AppliedRange, ClientId, ConsensusClaim, InodeId, LogPosition, Lsn, Received, RecordKey,
    ReplicaId, ShardId, Term, Timestamp, TransactionId,
};
use serde::{Deserialize, Serialize};

use super::DiskAudit;
use super::messages::UnverifiedSend;
use super::output::{Acknowledgement, OutputAudit};
use crate::rule::Findings;
use crate::spill::SpillContext;
use crate::{Actor, Config, CrashSummary, Rule, Step, Violation};

pub(crate) enum AuditEvent {
    Shard(ShardEvent),
    Cluster(ClusterEvent),
}

/// For the checks of the replica's shard.
#[derive(Serialize, Deserialize)]
pub(crate) enum ShardEvent {
    Applied {
        range: AppliedRange,
        is_leading: bool,
    },
    ProvisionalSent {
        position: LogPosition,
        frontier: Lsn,
    },
    UnverifiedSent(Box<UnverifiedSend>),
    StartedLeading {
        term: Term,
        process_number: u32,
    },
    OutOfSpace(LogPosition),
    /// A failed write, the first one beyond `min_full_sector`, or `ENOSPC` without a disk trace.
    DiskMayBeFull,
    PreparesResolved {
        /// Limits the report to the prepares that this shard decides.
        to: Option<ShardId>,
        lsn: Lsn,
        position: LogPosition,
    },
    Retired(TransactionId),
    FactsSent(Lsn, Vec<(RecordKey, Option<InodeId>)>),
    EvictionRequested(ClientId),
    /// The replica acknowledged a leader's log while its own ended at `flushed`, in an earlier term.
    EarlierEntriesAcknowledged {
        acknowledged: LogPosition,
        flushed: LogPosition,
    },
    ClockJumped(Duration),
    OverQuota(LogPosition),
    FenceRequested(flushline_protocol::ClientNodeId),
    /// The first term in which a forced process voted, campaigned or acknowledged.
    ForcedTermEntered(Term),
}

/// For the router.
#[derive(Serialize, Deserialize)]
pub(crate) enum ClusterEvent {
    Server(ServerEvent),
    DiskDamaged,
    Audited(Box<AuditSummary>),
    /// A record that is neither a server's nor a disk's.
    MisplacedRecord,
}

/// The results for the records since the previous summary.
#[derive(Serialize, Deserialize)]
pub(crate) struct AuditSummary {
    pub record_count: u64,
    /// The time of the last record of the stream that ends first.
    pub complete_until: Timestamp,
    pub violations: Vec<Violation>,
    pub crashes: Vec<CrashSummary>,
}

pub(crate) struct ReplicaAudit {
    output: OutputAudit,
    pub spill: SpillContext,
    /// Absent once a write has exceeded it.
    min_full_sector: Option<u64>,
    /// The disk names another replica as its owner.
    has_foreign_disk: bool,
    findings: Findings,
    record_count: u64,
    process_count: u32,
    last_disk_time: Option<Timestamp>,
    last_server_time: Option<Timestamp>,
}

impl ReplicaAudit {
    pub fn new(replica: ReplicaId, config: &Config, spill: SpillContext) -> Self {
        Self {
            spill,
            output: OutputAudit::new(replica, config.replica_count),
            min_full_sector: Some(config.min_full_sector),
            has_foreign_disk: false,
            findings: Findings::default(),
            record_count: 0,
            process_count: 0,
            last_disk_time: None,
            last_server_time: None,
        }
    }

    pub fn handle_disk_event(
        &mut self,
        time: Timestamp,
        event: DiskEvent,
        mut emit: impl FnMut(AuditEvent),
    ) {
        self.record_count += 1;
        self.last_disk_time = Some(time);
        match &event {
            DiskEvent::WriteSubmitted { sector, checksums, .. } => {
                if std::mem::take(&mut self.has_foreign_disk) {
                    let replica = self.output.replica;
                    let step =
                        Step::new(time, Actor::Server(replica), format!("writes sector {sector}"));
                    let reason = "of a disk that belongs to another replica";
                    self.findings.report_step(
                        Rule::ForeignDiskUsed,
                        replica.shard,
                        step,
                        reason,
                        [],
                    );
                }
                let end_sector = sector.saturating_add(checksums.len() as u64);
                if self.min_full_sector.take_if(|limit| end_sector > *limit).is_some() {
                    emit(AuditEvent::Shard(ShardEvent::DiskMayBeFull));
                }
            }
            &DiskEvent::Completed { id, is_success: false }
                if self
                    .output
                    .disk
                    .as_ref()
                    .is_some_and(|disk| disk.trace.list_checksums(id).next().is_some()) =>
            {
                emit(AuditEvent::Shard(ShardEvent::DiskMayBeFull));
            }
            DiskEvent::Foreign => self.has_foreign_disk = true,
            DiskEvent::Replaced | DiskEvent::Corrupted { .. } => {
                self.has_foreign_disk = false;
                emit(AuditEvent::Cluster(ClusterEvent::DiskDamaged));
            }
            _ => {}
        }
        let OutputAudit { disk, replica, .. } = &mut self.output;
        let disk = disk.get_or_insert_with(|| DiskAudit::new(*replica, self.spill.clone()));
        let is_completion = matches!(event, DiskEvent::Completed { .. });
        disk.handle_event(time, event, &mut self.findings);
        if is_completion {
            self.output.count_quorum();
        }
    }

    #[inline]
    pub fn handle_server_event(
        &mut self,
        time: Timestamp,
        event: ServerEvent,
        mut emit: impl FnMut(AuditEvent),
    ) {
        self.record_count += 1;
        self.last_server_time = Some(time);
        let output = &mut self.output;
        let mut emit_to_shard = |event| emit(AuditEvent::Shard(event));
        match event {
            ServerEvent::Sent(sent) => {
                self.handle_message(time, sent, emit_to_shard);
                if !matches!(sent, Sent::Fetch { .. } | Sent::Vote { .. } | Sent::Decision { .. }) {
                    return;
                }
            }
            ServerEvent::RepliesSent(replies) => {
                self.record_count += (replies.len() as u64).saturating_sub(1);
                for (id, position, class) in replies {
                    self.handle_message(
                        time,
                        Sent::Reply { id, position, class },
                        &mut emit_to_shard,
                    );
                }
                return;
            }
            ServerEvent::ReadsReceived(ids) => {
                self.record_count += (ids.len() as u64).saturating_sub(1);
                return ids
                    .into_iter()
                    .for_each(|id| output.receive_input(time, Received::Read(id)));
            }
            ServerEvent::AcknowledgementReceived { from, term, lsn } => {
                let (flushed, (read_round, nonce)) =
                    (LogPosition { term, lsn }, Default::default());
                return output.receive_acknowledgement(Acknowledgement {
                    from,
                    flushed,
                    read_round,
                    nonce,
                    time,
                });
            }
            ServerEvent::Received(Received::EvictionRequest(client)) => {
                return emit_to_shard(ShardEvent::EvictionRequested(client));
            }
            ServerEvent::Received(Received::FenceRequest(node)) => {
                return emit_to_shard(ShardEvent::FenceRequested(node));
            }
            ServerEvent::Received(Received::ClockJump(forward)) => {
                return emit_to_shard(ShardEvent::ClockJumped(forward));
            }
            ServerEvent::Received(input) => return output.receive_input(time, input),
            ServerEvent::ConfigurationAdopted(ref configuration) => {
                output.adopt_configuration(time, (**configuration).clone(), &mut self.findings);
            }
            ServerEvent::Applied { position, entry } => {
                return self.apply_range(
                    time,
                    AppliedRange::from_entry(position, &entry),
                    emit_to_shard,
                );
            }
            ServerEvent::AppliedRange(range) => {
                return self.apply_range(time, range, emit_to_shard);
            }
            ServerEvent::FactsSent { position, facts } => {
                let send = output.check_message(time, Sent::Facts { position }, &mut self.findings);
                send.map(ShardEvent::UnverifiedSent).into_iter().for_each(&mut emit_to_shard);
                return emit_to_shard(ShardEvent::FactsSent(position.lsn, facts));
            }
            ServerEvent::Started => {
                output.start_process();
                output.process.restart.is_restarting = true;
                self.process_count += 1;
            }
            ServerEvent::Frozen { .. } => output.process.frozen_since = Some(time),
            ServerEvent::Thawed => output.process.frozen_since = None,
            ServerEvent::StartedLeading { term } => {
                (output.process.is_leading, output.process.led_term) = (true, term);
                let process_number = self.process_count;
                emit_to_shard(ShardEvent::StartedLeading { term, process_number });
            }
            ServerEvent::StoppedLeading => output.process.is_leading = false,
            ServerEvent::FormattingForSpace => output.erase_disk(time, &mut self.findings),
            ServerEvent::OutOfSpace { position } => {
                // A real disk has no trace that could refute the claim.
                if output.disk.is_none() {
                    emit_to_shard(ShardEvent::DiskMayBeFull);
                }
                emit_to_shard(ShardEvent::OutOfSpace(position));
            }
            ServerEvent::OverQuota { position } => emit_to_shard(ShardEvent::OverQuota(position)),
            ServerEvent::RecordsDiffer { lsn } => self.report_differing_records(time, lsn),
            ServerEvent::AuditFailed { is_membership, ref description } => {
                let rule = if is_membership { Rule::WrongMembership } else { Rule::WrongElection };
                self.report_failed_audit(rule, time, description);
            }
            ServerEvent::LockWaitStarted { .. }
            | ServerEvent::LockWaitEnded { .. }
            | ServerEvent::MessagesFiltered { .. }
            | ServerEvent::ClockJumped => {}
        }
        emit(AuditEvent::Cluster(ClusterEvent::Server(event)));
    }

    fn report_differing_records(&mut self, time: Timestamp, lsn: Lsn) {
        let text = format!("finds that a peer has other records at LSN {lsn}");
        let step = Step::new(time, Actor::Server(self.output.replica), text);
        let reason = "which no injected fault can cause";
        self.findings.report_step(Rule::WrongScan, self.output.replica.shard, step, reason, []);
    }

    fn report_failed_audit(&mut self, rule: Rule, time: Timestamp, description: &str) {
        let replica = self.output.replica;
        let step = Step::new(time, Actor::Server(replica), description);
        self.findings.report_violation(rule, time, replica.shard, || {
            (format!("{replica} {description}"), vec![step])
        });
    }

    fn apply_range(
        &mut self,
        time: Timestamp,
        range: AppliedRange,
        emit_to_shard: impl FnOnce(ShardEvent),
    ) {
        let Some(last) = range.find_last_position() else { return };
        self.record_count += last.lsn.0 - range.first.lsn.0;
        self.output.apply_entries(time, range.first, last, &mut self.findings);
        emit_to_shard(ShardEvent::Applied { range, is_leading: self.output.process.is_leading });
    }

    #[inline]
    fn handle_message(
        &mut self,
        time: Timestamp,
        sent: Sent,
        mut emit_to_shard: impl FnMut(ShardEvent),
    ) {
        let output = &mut self.output;
        if let Some(send) = output.check_message(time, sent, &mut self.findings) {
            emit_to_shard(ShardEvent::UnverifiedSent(send));
        }
        if let Some(term) = output.process.unreported_forced_term.take() {
            emit_to_shard(ShardEvent::ForcedTermEntered(term));
        }
        match sent {
            Sent::Reply { position, class: ReplyClass::Provisional, .. } => {
                let frontier = output.advance_frontier(position.lsn);
                emit_to_shard(ShardEvent::ProvisionalSent { position, frontier });
            }
            Sent::Consensus { claim: ConsensusClaim::Acknowledgement { term, lsn }, .. } => {
                let disk = output.disk.as_ref();
                if let Some(flushed) = disk.and_then(|disk| disk.log.get_earlier_position(term)) {
                    let acknowledged = LogPosition { term, lsn };
                    emit_to_shard(ShardEvent::EarlierEntriesAcknowledged { acknowledged, flushed });
                }
            }
            Sent::PreparesResolved { lsn, position } => {
                emit_to_shard(ShardEvent::PreparesResolved { to: None, lsn, position })
            }
            Sent::PreparesResolvedFor { to, lsn, position } => {
                emit_to_shard(ShardEvent::PreparesResolved { to: Some(to), lsn, position })
            }
            Sent::Retired { transaction, .. } => emit_to_shard(ShardEvent::Retired(transaction)),
            _ => {}
        }
    }

    /// Returns `None` if there has been no record since the previous summary.
    pub fn take_summary(&mut self) -> Option<(Timestamp, AuditEvent)> {
        let ends = [self.last_disk_time, self.last_server_time].into_iter().flatten();
        let time = ends.clone().max().filter(|_| self.record_count > 0)?;
        let summary = AuditSummary {
            record_count: std::mem::take(&mut self.record_count),
            complete_until: ends.min()?,
            violations: self.findings.take_violations(),
            crashes: self.output.disk.iter_mut().flat_map(|disk| disk.crashes.drain(..)).collect(),
        };
        Some((time, AuditEvent::Cluster(ClusterEvent::Audited(Box::new(summary)))))
    }
}
