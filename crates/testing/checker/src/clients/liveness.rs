//! `liveness`: an operation without a result is a violation, unless a fault or the load explains it.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{ShardId, Timestamp};

use super::operation::PendingOperation;
use super::overload::Backlog;
use crate::faults::{AFTERMATH, FaultTimeline};
use crate::rule::Findings;
use crate::{Expiry, Rule};

/// An operation must finish within a period of this length that no fault disturbs.
pub(super) const MAX_SERVICE_TIME: Duration = Duration::from_secs(3);
/// The flushes of an election, of a call that is aborted a few times, and of the lock holders.
const MAX_SERVICE_HOPS: u32 = 30;
/// From this p99 of a flush and a message on, their worst cases exceed the failure timeout.
pub const UNSTABLE_HOP_TIME: Duration = Duration::from_millis(50);
/// The 8 s of `docs/spec/protocol.md`, less the drift of a clock.
const MIN_SHARD_REFUSAL_WAIT: Duration = Duration::from_millis(7500);

#[derive(Default)]
pub(super) struct LivenessAudit {
    pub hop_time: Duration,
    pub max_backlog_time: Option<Duration>,
    pub has_early_refusals: bool,
    pub has_lock_records: bool,
    /// By load process.
    pub last_starvations: BTreeMap<u32, Timestamp>,
    /// When a leader of each shard last stepped down although that shard had no fault.
    pub last_spurious_elections: BTreeMap<ShardId, Timestamp>,
    pub backlog: Backlog,
}

impl LivenessAudit {
    /// The origin of `operation` has refused it as a transaction behind a backlog.
    pub fn check_shard_refusal(
        &self,
        operation: &PendingOperation,
        time: Timestamp,
        findings: &mut Findings,
    ) {
        let super::Invocation { shard, scheduled, is_mutation, .. } = operation.invocation;
        let is_early = time - scheduled < MIN_SHARD_REFUSAL_WAIT && !self.has_early_refusals;
        let reason = if operation.provisional.is_some() || !is_mutation {
            "although it is a replay or a read"
        } else if is_early {
            "before it had waited for 8 s"
        } else {
            return;
        };
        let step = operation.explain_event(time, "is refused by its shard");
        findings.report_step(
            Rule::UnjustifiedRefusal,
            shard,
            step,
            reason,
            [operation.explain_invocation()],
        );
    }

    /// `operation` has no result at `time`.
    pub fn check_operation(
        &self,
        rule: Rule,
        operation: &PendingOperation,
        time: Timestamp,
        faults: &FaultTimeline,
        findings: &mut Findings,
    ) {
        if let Some(cause) = self.judge_operation(rule, operation, time, faults, findings) {
            findings
                .report_gap(format!("operations timed out {cause}, so liveness cannot be judged"));
        }
    }

    /// A refusal is the right result behind a backlog, so one that has an explanation leaves no gap.
    pub fn check_late_refusal(
        &self,
        operation: &PendingOperation,
        time: Timestamp,
        faults: &FaultTimeline,
        findings: &mut Findings,
    ) {
        self.judge_operation(Rule::UnexplainedTimeout, operation, time, faults, findings);
    }

    /// Returns the condition that may explain the delay if no fault does, or else reports `rule`.
    fn judge_operation(
        &self,
        rule: Rule,
        operation: &PendingOperation,
        time: Timestamp,
        faults: &FaultTimeline,
        findings: &mut Findings,
    ) -> Option<&'static str> {
        // Only a read that met no lock is known to have needed no shard but its own.
        let is_isolated = self.has_lock_records
            && !operation.invocation.is_mutation
            && !operation.has_waited_for_lock
            && !operation.invocation.striped_directory.is_striped();
        let shard = is_isolated.then_some(operation.invocation.shard);
        let measure_availability = |start| faults.find_longest_availability(shard, start..time);
        let start = operation.invocation.scheduled;
        let available = measure_availability(start);
        let (required, predicate) = match rule {
            Rule::UnexplainedTimeout => (MAX_SERVICE_TIME.min(time - start), "timed out"),
            _ => (MAX_SERVICE_TIME, "was still pending"),
        };
        if available < required {
            return None;
        }
        let required = MAX_SERVICE_TIME.max(MAX_SERVICE_HOPS * self.hop_time);
        // A leader knows the age of a call only to a millisecond plus the delay of its request.
        let age_error = self.hop_time + Duration::from_millis(1);
        let decision_time =
            self.backlog.find_last_older_decision(operation.invoked.time + age_error);
        let may_be_backlog = self.max_backlog_time.is_none_or(|max| available < required + max);
        let load_process = operation.invocation.process_index;
        // Like a fault, a disturbance that ended at `end` excuses no later period of full service.
        let is_recent = |end| end >= start && measure_availability(end + AFTERMATH) < required;
        let has_recent_election = || {
            self.last_spurious_elections.iter().any(|(&other, &step_down)| {
                shard.is_none_or(|shard| shard == other)
                    && step_down >= start
                    && is_recent(faults.find_service_start(other, step_down).unwrap_or(time))
            })
        };
        let cause = if self.last_starvations.get(&load_process).copied().is_some_and(is_recent) {
            "while a load process was stopped or behind its schedule"
        } else if available < required {
            "after less time than the service may need with these disks and this network"
        } else if self.hop_time >= UNSTABLE_HOP_TIME && has_recent_election() {
            "while disks or a network that are too slow for the failure timeout caused elections"
        } else if may_be_backlog && measure_availability(operation.ready) < required {
            "while their clients were still getting the inode ids, the credits or the earlier results \
             that they waited for"
        } else if may_be_backlog
            && !is_isolated
            && decision_time.is_some_and(|time| measure_availability(time) < required)
        {
            "while older transactions were still being decided: the load exceeds what its \
             contended locks can serve"
        } else {
            findings.report_violation(rule, time, operation.invocation.shard, || {
                let message = format!(
                    "{operation} {predicate} after {:.1?}, although no fault affected it for \
                     {available:.1?}",
                    time - start
                );
                (
                    message,
                    vec![operation.explain_invocation(), operation.explain_event(time, predicate)],
                )
            });
            findings.add_expiry(rule, Expiry { time, load_process, shard });
            return None;
        };
        Some(cause)
    }
}
