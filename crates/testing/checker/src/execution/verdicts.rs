//! The findings of one shard's re-execution, and the check of its order against real time.

use std::time::Duration;

use flushline_protocol::{OperationKind, RequestId, ShardId, Timestamp};
use strum::IntoEnumIterator;

use super::results::Mismatch;
use crate::request::Request;
use crate::rule::Findings;
use crate::spill::SpillContext;
use crate::{Actor, OperationCounts, Rule, Step};

/// The latest invocation among the operations that precede some point of the witness order. Nothing
/// after that point can take effect earlier.
pub(super) type LatestInvocation = (Timestamp, RequestId);

pub(crate) struct Verdicts {
    shard: ShardId,
    clock_uncertainty: Duration,
    spill: SpillContext,
    pub findings: Findings,
    /// Indexed by [`OperationKind`].
    kind_counts: Vec<u64>,
    pub(super) cross_shard_count: u64,
    pub is_stopped: bool,
}

impl Verdicts {
    pub(super) fn new(shard: ShardId, clock_uncertainty: Duration, spill: SpillContext) -> Self {
        let (findings, kind_counts, cross_shard_count, is_stopped) = Default::default();
        Self {
            shard,
            clock_uncertainty,
            spill,
            findings,
            kind_counts,
            cross_shard_count,
            is_stopped,
        }
    }

    /// Returns the verdicts of the same shard without any operation.
    pub(super) fn to_empty(&self) -> Self {
        Self::new(self.shard, self.clock_uncertainty, self.spill.clone())
    }

    #[inline]
    pub(super) fn report_mismatch(&mut self, mismatch: impl Into<Option<Mismatch>>) {
        if let Some(mismatch) = mismatch.into().filter(|_| !self.spill.has_error()) {
            let (rule, time) = (mismatch.rule, mismatch.get_time());
            self.findings
                .report_violation(rule, time, self.shard, || (mismatch.message, mismatch.evidence));
        }
    }

    /// For a mismatch after which the model's state may differ from that of the servers.
    pub(super) fn stop_on_error<T>(&mut self, result: Result<T, Mismatch>) -> Option<T> {
        self.is_stopped |= result.is_err();
        result.map_err(|mismatch| self.report_mismatch(mismatch)).ok()
    }

    pub(super) fn count_operation(&mut self, request: &Request) {
        self.count_operations(request.call.operation.kind(), 1);
    }

    #[inline]
    pub(super) fn count_operations(&mut self, kind: OperationKind, count: u64) {
        *self.get_kind_count(kind as usize) += count;
    }

    #[inline]
    fn get_kind_count(&mut self, index: usize) -> &mut u64 {
        if index >= self.kind_counts.len() {
            self.kind_counts.resize(index + 1, 0);
        }
        &mut self.kind_counts[index]
    }

    /// `other` is the result of [`Self::to_empty`] after some reads.
    pub(super) fn merge_verdicts(&mut self, other: Self) {
        self.findings.merge_findings(other.findings);
        for (index, count) in other.kind_counts.into_iter().enumerate() {
            *self.get_kind_count(index) += count;
        }
    }

    pub fn count_checked(&self) -> u64 {
        self.kind_counts.iter().sum()
    }

    pub fn to_counts(&self) -> OperationCounts {
        let by_kind = OperationKind::iter().zip(self.kind_counts.iter().copied());
        let by_kind = by_kind.filter(|&(_, count)| count > 0).collect();
        OperationCounts { by_kind, cross_shard: self.cross_shard_count, ..Default::default() }
    }

    /// The last check of an operation with a result.
    pub(super) fn check_real_time(
        &mut self,
        request: &Request,
        (invoked, predecessor): LatestInvocation,
    ) {
        let Some((completed, _)) = request.get_acknowledgement() else { return };
        self.count_operation(request);
        if completed + self.clock_uncertainty < invoked {
            let predicate =
                format!("completed before {predecessor} was invoked, but the logs order it later");
            let step = Step::new(
                invoked,
                Actor::Client(predecessor.client),
                format!("invokes {predecessor}"),
            );
            self.report_mismatch(
                Mismatch::new(Rule::RealTimeOrder, request, predicate).with_steps([step]),
            );
        }
    }

    pub(super) fn report_unsaved_position(&mut self, rule: Rule, request: &Request) {
        let Some((_, position)) = request.get_acknowledgement() else { return };
        let predicate =
            format!("was acknowledged at {position}, but the committed log lacks that entry");
        self.report_mismatch(Mismatch::new(rule, request, predicate));
    }

    /// The position of a provisional traverse is lost with the mkdir that it observed.
    pub(super) fn report_unsaved_read(&mut self, request: &Request) {
        if request.provisional.is_none() {
            self.report_unsaved_position(Rule::UnsavedPosition, request);
        }
    }
}
