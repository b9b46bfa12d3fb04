//! The findings of one shard's re-execution, and the check of its order against real time.

use std::time::Duration;

use flushline_protocol::{RequestId, ShardId, Timestamp};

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
    pub counts: OperationCounts,
    pub is_stopped: bool,
}

impl Verdicts {
    pub(super) fn new(shard: ShardId, clock_uncertainty: Duration, spill: SpillContext) -> Self {
        let (findings, counts, is_stopped) = Default::default();
        Self { shard, clock_uncertainty, spill, findings, counts, is_stopped }
    }

    /// Returns the verdicts of the same shard without any operation.
    pub(super) fn to_empty(&self) -> Self {
        Self::new(self.shard, self.clock_uncertainty, self.spill.clone())
    }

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
        *self.counts.by_kind.entry(request.call.operation.kind()).or_default() += 1;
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
