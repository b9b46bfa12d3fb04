//! Fsync succeeds only if each earlier mutation is saved, or was named as lost before.

use std::collections::{BTreeMap, VecDeque};

use flushline_faults::Mutant;
use flushline_protocol::{RequestId, Sequence, Timestamp};

use super::Session;
use crate::shared::Shared;
use crate::{Failure, Output, UnsavedOperation};

struct PendingFsync<T> {
    sequence: Sequence,
    context: T,
    /// It covers the mutations with a lower ordinal.
    ordinal_limit: u64,
    /// Until then it waits for mutations that have timed out.
    deadline: Timestamp,
}

struct Unsaved {
    operation: UnsavedOperation,
    /// Once an fsync has named a loss: the latest fsync then pending, which is the last to name it.
    last_fsync: Option<Sequence>,
    /// Whether the application was told that it has succeeded.
    is_lost_provisional: bool,
}

pub(super) struct Fsyncs<T> {
    pending: VecDeque<PendingFsync<T>>,
    /// The mutations that are lost or of unknown outcome, by ordinal.
    unsaved: BTreeMap<u64, Unsaved>,
}

impl<T> Fsyncs<T> {
    pub(super) fn new() -> Self {
        Self { pending: VecDeque::new(), unsaved: BTreeMap::new() }
    }

    pub(super) fn pending_count(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn latest_pending(&self) -> Option<Sequence> {
        self.pending.back().map(|fsync| fsync.sequence)
    }

    pub(super) fn record_failure(&mut self, ordinal: u64, operation: UnsavedOperation) {
        // A mutation that has timed out was recorded then.
        let is_lost_provisional =
            !matches!(operation.failure, Failure::TimedOut | Failure::Evicted)
                && !self.unsaved.contains_key(&ordinal);
        self.unsaved.insert(ordinal, Unsaved { operation, last_fsync: None, is_lost_provisional });
    }

    pub(super) fn record_success(&mut self, ordinal: u64) {
        self.unsaved.remove(&ordinal);
    }

    fn has_timeout_below(&self, ordinal_limit: u64) -> bool {
        let mut covered = self.unsaved.range(..ordinal_limit).rev();
        covered.any(|(_, unsaved)| unsaved.operation.failure == Failure::TimedOut)
    }

    /// Returns what `fsync` names. Overlapping fsyncs all name a loss, since their callers may differ.
    fn take_unsaved(&mut self, fsync: Sequence) -> Vec<UnsavedOperation> {
        let latest_fsync = self.latest_pending().unwrap_or(fsync);
        let named = self.unsaved.values().map(|unsaved| unsaved.operation.clone()).collect();
        self.unsaved.retain(|_, Unsaved { operation, last_fsync, .. }| {
            let is_unknown = matches!(operation.failure, Failure::TimedOut | Failure::Evicted);
            is_unknown && !Mutant::FsyncForgetsTimeout.is_active()
                || *last_fsync.get_or_insert(latest_fsync) > fsync
        });
        if Mutant::FsyncHidesLoss.is_active() { Vec::new() } else { named }
    }
}

impl<T> Session<T> {
    pub(crate) fn has_unreported_loss(&self) -> bool {
        self.fsyncs.unsaved.values().any(|it| it.is_lost_provisional && it.last_fsync.is_none())
    }

    pub(crate) fn submit_fsync(&mut self, shared: &mut Shared<T>, context: T) -> RequestId {
        let (id, ordinal_limit) = (self.allocate_id(), self.next_ordinal);
        let mut fsync =
            PendingFsync { sequence: id.sequence, context, ordinal_limit, deadline: shared.now };
        if self.fsyncs.has_timeout_below(ordinal_limit) {
            // The mutation is still replayed, so the scan of the sessions keeps running.
            fsync.deadline = shared.now + shared.config.operation_timeout;
        }
        self.fsyncs.pending.push_back(fsync);
        shared.pending_count += 1;
        for shard in self.windows.iter_shards() {
            self.send_fsync(shared, shard);
        }
        self.complete_fsyncs(shared);
        id
    }

    #[inline]
    pub(super) fn complete_fsyncs(&mut self, shared: &mut Shared<T>) {
        while let Some(&PendingFsync { ordinal_limit, deadline, .. }) = self.fsyncs.pending.front()
            && self.is_settled_below(ordinal_limit)
            && (shared.now >= deadline || !self.fsyncs.has_timeout_below(ordinal_limit))
        {
            let fsync = self.fsyncs.pending.pop_front().expect("the queue is not empty");
            let id = RequestId { client: self.client, sequence: fsync.sequence };
            let unsaved = self.fsyncs.take_unsaved(fsync.sequence);
            shared.pending_count -= 1;
            shared.outputs.push_back(Output::FsyncReturned { id, context: fsync.context, unsaved });
        }
    }
}
