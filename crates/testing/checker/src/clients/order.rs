//! `dependency` within one client: a mutation that follows a provisional one takes effect after
//! it, waits for it if on another shard, and is lost with it.
//!
//! Outcomes arrive in any order, so the client's events are replayed once theirs are known.

use std::collections::VecDeque;

use flushline_protocol::LogPosition;

use super::input::CompletionSummary;
use super::operation::{Moment, PendingOperation};
use crate::request::HistoryVersion;
use crate::rule::Findings;
use crate::{Rule, Step};

#[derive(Clone, Copy)]
struct Outcome {
    operation: PendingOperation,
    completed: Moment,
    /// Present if it was saved.
    position: Option<LogPosition>,
    is_lost: bool,
}

#[derive(Default)]
pub(super) struct OrderAudit {
    /// Provisional replies, and the invocations while any of those was unresolved.
    events: VecDeque<(Moment, Option<Box<Outcome>>)>,
    replayed_count: usize,
    /// The replayed provisional mutations that can still constrain an invocation.
    predecessors: Vec<Outcome>,
    /// A replayed provisional mutation has an unknown outcome, so any later one may be lost with it.
    has_unknown_outcome: bool,
}

impl OrderAudit {
    /// `operation` is a mutation. Without an unresolved predecessor, real-time order already implies everything.
    pub fn add_invocation(&mut self, operation: &mut PendingOperation) {
        if !self.events.is_empty() {
            operation.order_indexes[0] = Some(self.add_event(operation.invoked));
        }
    }

    pub fn add_provisional(&mut self, operation: &mut PendingOperation, provisional: Moment) {
        operation.order_indexes[1] = Some(self.add_event(provisional));
    }

    fn add_event(&mut self, moment: Moment) -> usize {
        self.events.push_back((moment, None));
        self.replayed_count + self.events.len() - 1
    }

    pub fn add_completion(
        &mut self,
        operation: &PendingOperation,
        completed: Moment,
        completion: CompletionSummary,
        findings: &mut Findings,
    ) {
        let (position, is_lost) =
            (completion.get_position(), completion == CompletionSummary::Lost);
        // A saved operation that follows no unresolved one, and that none has followed, constrains nothing.
        if let [None, index] = operation.order_indexes
            && position.is_some()
            && (index.is_none() || self.events.len() == 1)
        {
            if index.is_some() {
                self.events.clear();
                self.predecessors.clear();
            }
            return;
        }
        let outcome = Outcome { operation: *operation, completed, position, is_lost };
        for index in operation.order_indexes.into_iter().flatten() {
            self.events[index - self.replayed_count].1 = Some(outcome.into());
        }
        if operation.order_indexes[0].is_none() {
            self.check_loss(&outcome, &[], findings);
        }
        while let Some((moment, Some(outcome))) =
            self.events.pop_front_if(|event| event.1.is_some())
        {
            self.replayed_count += 1;
            self.predecessors.retain(|predecessor| predecessor.completed > moment);
            if moment == outcome.operation.invoked {
                self.predecessors.iter().for_each(|first| check_pair(first, &outcome, findings));
                self.check_loss(&outcome, &self.predecessors, findings);
            } else if outcome.position.is_some() || outcome.is_lost {
                self.predecessors.retain(|predecessor| !outcome.implies(predecessor));
                self.predecessors.push(*outcome);
            } else {
                self.has_unknown_outcome = true;
            }
        }
    }

    /// Re-execution judges the loss of a provisional mutation.
    fn check_loss(&self, outcome: &Outcome, predecessors: &[Outcome], findings: &mut Findings) {
        let Outcome { operation, completed, is_lost, .. } = *outcome;
        let is_justified = operation.provisional.is_some()
            || operation.invocation.version == HistoryVersion::First
            || self.has_unknown_outcome
            || predecessors.iter().any(|predecessor| predecessor.is_lost);
        if is_lost && !is_justified {
            findings.report_violation(
                Rule::UnjustifiedLoss,
                completed.time,
                operation.invocation.shard,
                || {
                    let message =
                        format!("{operation} was lost, although it follows no lost mutation");
                    (message, outcome.explain_events().collect())
                },
            );
        }
    }
}

impl Outcome {
    /// Whether whatever correctly follows `self` also correctly follows `other`.
    fn implies(&self, other: &Self) -> bool {
        (self.operation.invocation.shard, self.is_lost)
            == (other.operation.invocation.shard, other.is_lost)
            && self.completed >= other.completed
            && self.position >= other.position
    }

    fn explain_events(&self) -> impl Iterator<Item = Step> {
        let operation = &self.operation;
        let ending =
            self.position.map_or("is lost".into(), |position| format!("ends at {position}"));
        let provisional = operation
            .provisional
            .map(|moment| operation.explain_event(moment.time, "returns provisionally"));
        [
            Some(operation.explain_invocation()),
            provisional,
            Some(operation.explain_event(self.completed.time, &ending)),
        ]
        .into_iter()
        .flatten()
    }
}

/// `second` was invoked between the provisional reply of `first` and its outcome.
fn check_pair(first: &Outcome, second: &Outcome, findings: &mut Findings) {
    let (shard, provisional) = (second.operation.invocation.shard, second.operation.provisional);
    let is_same_shard = shard == first.operation.invocation.shard;
    let reason = if second.position.is_none() || second.operation.invocation.is_handle_request {
        return;
    } else if first.is_lost {
        "is saved although that one is lost"
    } else if is_same_shard && second.position < first.position {
        "precedes it in the log"
    } else if !is_same_shard && provisional.unwrap_or(second.completed) < first.completed {
        "returned before that one was saved"
    } else {
        return;
    };
    let time = first.completed.time.max(second.completed.time);
    findings.report_violation(Rule::ClientOrder, time, shard, || {
        let message = format!(
            "{} follows the provisional {}, but {reason}",
            second.operation, first.operation
        );
        (message, first.explain_events().chain(second.explain_events()).collect())
    });
}
