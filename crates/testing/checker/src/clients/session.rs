//! What is kept of one client between its operations.

use std::collections::{BTreeMap, BTreeSet};

use flushline_protocol::{OperationKind, Sequence, ShardId, Timestamp};

use super::fsync::FsyncAudit;
use super::input::{CompletionSummary, Invocation};
use super::operation::{Moment, PendingOperation};
use super::order::OrderAudit;
use super::overload::MIN_BACKLOG_DELAY;
use crate::faults::FaultTimeline;
use crate::request::HistoryVersion;
use crate::rule::Findings;

/// Bounds the reply records of a client on one shard. A request that is invoked while no other is
/// pending there acknowledges every earlier mutation.
#[derive(Clone, Copy, Default)]
pub(super) struct ReplyWindow {
    pending_count: u32,
    unacknowledged_count: u16,
    max_unacknowledged_count: u16,
}

impl ReplyWindow {
    /// Returns whether the shard may now need one more reply record than ever before.
    #[inline]
    pub fn add_invocation(&mut self, is_mutation: bool) -> bool {
        let earlier_count = if self.pending_count > 0 { self.unacknowledged_count } else { 0 };
        let count = earlier_count.saturating_add(is_mutation.into());
        let has_grown = count > self.max_unacknowledged_count;
        self.pending_count += 1;
        self.unacknowledged_count = count;
        self.max_unacknowledged_count += u16::from(has_grown);
        has_grown
    }

    #[inline]
    pub fn remove_request(&mut self) {
        self.pending_count -= 1;
    }
}

/// A read with a timely result accesses none of it.
#[derive(Default)]
pub(super) struct Session {
    pub pending_fsyncs: BTreeSet<Sequence>,
    /// The origins of the mutations that timed out and that fsync covers, each with its scheduled time.
    pub unresolved: BTreeMap<Sequence, (ShardId, Timestamp)>,
    /// When an async mutation, for which later operations may wait, was last answered after a delay.
    pub last_delayed_result: Timestamp,
    /// When a provisional mutation last timed out, which fails the mutations that wait for it.
    pub last_provisional_timeout: Timestamp,
    pub order: OrderAudit,
    pub fsyncs: FsyncAudit,
    /// When the last faulted mutation ended for which later ones may have had to wait.
    blocked_until: Option<Timestamp>,
    /// Where a provisional mutation last ended. An fsync that returns has waited for that shard.
    pub last_settled_shard: ShardId,
    /// For each shard, when the last faulted mutation ended for which later ones may have had to wait.
    blocking_ends: BTreeMap<ShardId, Timestamp>,
}

impl Session {
    /// Returns when the last faulted mutation ended for which `operation` may have had to wait.
    #[inline]
    pub fn get_blocked_until(&self, operation: &PendingOperation) -> Option<Timestamp> {
        if operation.invocation.is_ordered() { self.blocked_until } else { None }
    }

    #[inline]
    pub fn add_completion(
        &mut self,
        operation: &PendingOperation,
        now: Moment,
        completion: CompletionSummary,
        findings: &mut Findings,
    ) {
        let Invocation { id, kind, version, .. } = operation.invocation;
        if kind == OperationKind::Fsync {
            self.pending_fsyncs.remove(&id.sequence);
        }
        self.order.add_completion(operation, now, completion, findings);
        let returns_unknown_outcome = operation.provisional.is_none()
            && matches!(completion, CompletionSummary::TimedOut | CompletionSummary::Evicted)
            && kind.changes_namespace()
            && version > HistoryVersion::First;
        if returns_unknown_outcome {
            self.fsyncs.add_unsaved(id, now, completion == CompletionSummary::Evicted);
        }
        if operation.provisional.is_some() || returns_unknown_outcome {
            self.fsyncs.add_outcome(
                operation.invocation.id,
                now.time,
                completion,
                operation.invocation.version,
            );
            if completion == CompletionSummary::TimedOut {
                let Invocation { shard, scheduled, .. } = operation.invocation;
                self.unresolved.insert(id.sequence, (shard, scheduled));
            }
            self.last_settled_shard = operation.invocation.shard;
        }
        if completion == CompletionSummary::TimedOut && operation.provisional.is_some() {
            self.last_provisional_timeout = now.time;
        } else if operation.invocation.is_async
            && completion.get_position().is_some()
            && now.time - operation.invoked.time >= MIN_BACKLOG_DELAY
        {
            self.last_delayed_result = now.time;
        }
        let blocks_successors =
            operation.invocation.is_async || operation.invocation.kind == OperationKind::GrantIds;
        if operation.is_faulted && operation.invocation.is_mutation && blocks_successors {
            self.blocked_until = Some(now.time);
            self.blocking_ends.extend(operation.iter_shards().map(|shard| (shard, now.time)));
        }
    }

    /// An fsync may have waited until `now` for the outcome of `mutation`, an element of `unresolved`.
    pub fn add_unresolved_wait(
        &mut self,
        now: Timestamp,
        (shard, scheduled): (ShardId, Timestamp),
        faults: &FaultTimeline,
    ) {
        if !self.pending_fsyncs.is_empty() && faults.was_faulted(shard, scheduled) {
            self.blocked_until = Some(now);
            self.blocking_ends.insert(shard, now);
        }
    }

    /// Whether `operation` can be a mutation that waited for a provisional one, which then timed out.
    pub fn may_fail_dependent(&self, operation: &PendingOperation) -> bool {
        operation.invocation.is_mutation && self.last_provisional_timeout >= operation.invoked.time
    }

    /// Whether `operation` uses `shard`, or is ordered after a mutation or an id grant that did.
    pub fn needs_shard(&self, operation: &PendingOperation, shard: ShardId) -> bool {
        let invocation = &operation.invocation;
        operation.iter_shards().any(|other| other == shard)
            || invocation.is_ordered()
                && self.blocking_ends.get(&shard) >= Some(&invocation.scheduled)
    }
}
