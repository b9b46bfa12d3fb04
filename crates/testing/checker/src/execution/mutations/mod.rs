//! The mutations of one origin shard, from their invocation until their outcome is checked.

pub(super) mod dependencies;
mod failed;

use flushline_history::{Completion, EntryLabel};
use flushline_protocol::{Errno, RequestId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use self::failed::FailedMutations;
use super::entry_queue::EntryQueue;
use super::results::{Mismatch, check_result, compare_replies};
use super::shard_model::ShardModel;
use super::transactions::votes::Vote;
use super::verdicts::Verdicts;
use crate::Rule;
use crate::audit::Entry;
use crate::describe::describe_label;
use crate::model::Footprint;
use crate::request::Request;
use crate::spill::SpillContext;

/// A mutation that the model executed before its client learned the outcome.
struct DeferredMutation {
    request: Request,
    expected: Completion,
    /// The entry of the origin shard that applies it, once the model has reached that.
    entry: Option<Entry>,
}

pub(super) struct Mutations {
    /// It lacks those in `failed` until [`Self::load_request`].
    pub unexecuted: FxHashMap<RequestId, Box<Request>>,
    failed: FailedMutations,
    deferred: FxHashMap<RequestId, Box<DeferredMutation>>,
}

/// A client reports later the outcome of a mutation that timed out, if fsync covers it.
fn awaits_outcome(request: &Request) -> bool {
    let completion = request.completion.as_ref();
    completion.is_none_or(|(_, outcome)| {
        *outcome == Completion::TimedOut
            && (request.provisional.is_some() || request.call.operation.kind().changes_namespace())
    })
}

impl Mutations {
    pub fn new(spill: SpillContext) -> Self {
        let (unexecuted, deferred) = Default::default();
        Self { unexecuted, failed: FailedMutations::new(spill), deferred }
    }

    /// Call it for each event and each entry that names `id`.
    #[inline]
    pub fn load_request(&mut self, id: RequestId) {
        if let Some(request) = self.failed.take_request(id) {
            self.unexecuted.insert(id, request);
        }
    }

    /// A mutation has ended without a reply.
    pub fn note_failure(&mut self) {
        self.failed.has_failure = true;
    }

    /// `list_needed_ids` returns the mutations that the unexecuted entries and transactions name.
    pub fn spill_failed_requests(
        &mut self,
        now: Timestamp,
        list_needed_ids: impl FnOnce() -> FxHashSet<RequestId>,
    ) {
        if self.failed.is_spill_due(now) {
            self.failed.spill_requests(&mut self.unexecuted, &list_needed_ids());
        }
    }

    pub fn find_request(&mut self, id: RequestId) -> Option<&mut Request> {
        self.load_request(id);
        let unexecuted = self.unexecuted.get_mut(&id).map(Box::as_mut);
        unexecuted.or_else(|| Some(&mut self.deferred.get_mut(&id)?.request))
    }

    pub fn defer_if_pending(&mut self, request: &Request, expected: &Completion) {
        if awaits_outcome(request) {
            let deferred = DeferredMutation {
                request: request.clone(),
                expected: expected.clone(),
                entry: None,
            };
            self.deferred.insert(request.id, Box::new(deferred));
        }
    }

    /// Call it when the mutation `id` completes, and with `entry` when that applies it.
    pub fn check_deferred(
        &mut self,
        id: RequestId,
        entry: Option<&Entry>,
        log: &EntryQueue,
        verdicts: &mut Verdicts,
    ) {
        let Some(deferred) = self.deferred.get_mut(&id) else { return };
        deferred.entry = deferred.entry.take().or_else(|| entry.cloned());
        if let DeferredMutation { request, expected, entry: Some(entry) } = &**deferred {
            let result =
                check_position(request, entry).and_then(|()| compare_replies(request, expected));
            verdicts.stop_on_error(result.map_err(|mismatch| {
                explain_mismatch(mismatch, request, entry, log.entries.iter())
            }));
            // It completed after everything that precedes it had executed, so real time holds.
            verdicts.check_real_time(request, Default::default());
            if !awaits_outcome(request) {
                self.deferred.remove(&id);
            }
        }
    }

    /// Reports the acknowledged mutations that the whole log did not account for.
    pub fn check_remainder(&self, verdicts: &mut Verdicts) {
        let mut requests: Vec<_> = self.unexecuted.values().collect();
        requests.sort_by_key(|request| request.get_acknowledgement());
        for request in requests {
            verdicts.report_unsaved_position(Rule::MissingOperation, request);
        }
    }
}

/// Checks the mutation `id`, which `entry` executes, against everything that its client was told so
/// far. Returns its request and its outcome on `model` and `votes`.
pub(super) fn check_mutation<'a>(
    (model, votes): (&ShardModel, &[Vote]),
    (entry, claimed_error): (&Entry, Option<Errno>),
    (id, request): (RequestId, Option<Box<Request>>),
    later_entries: impl Iterator<Item = &'a Entry>,
    footprint: &mut Footprint,
) -> Result<(Box<Request>, Completion), Mismatch> {
    let request = request.ok_or_else(|| explain_unexpected_execution(model, entry, id))?;
    let result = check_position(&request, entry)
        .and_then(|()| check_result(model, votes, &request, claimed_error, footprint));
    let expected =
        result.map_err(|mismatch| explain_mismatch(mismatch, &request, entry, later_entries))?;
    Ok((request, expected))
}

fn explain_mismatch<'a>(
    mut mismatch: Mismatch,
    request: &Request,
    entry: &Entry,
    mut later_entries: impl Iterator<Item = &'a Entry>,
) -> Mismatch {
    // The client of a repeated request is told of the second execution, so the first mismatches.
    if let Some(repetition) =
        later_entries.find(|later| get_settled_request(&later.label) == Some(request.id))
    {
        let predicate = format!(
            "was executed at {} on s{} and again at {} on s{}",
            entry.position, entry.replica.shard, repetition.position, repetition.replica.shard
        );
        mismatch = Mismatch::new(Rule::RepeatedExecution, request, predicate)
            .with_steps([repetition.to_step()]);
    }
    mismatch.with_steps([entry.to_step()])
}

/// Returns the mutation whose outcome an entry holds.
pub(super) fn get_settled_request(label: &EntryLabel) -> Option<RequestId> {
    use EntryLabel::{Decided, Executed, Lost};
    match *label {
        Executed(request) | Lost(request) | Decided { request, is_executed: true, .. } => {
            Some(request)
        }
        _ => None,
    }
}

/// Checks that the client's outcome allows `entry` to apply the request.
pub(super) fn check_position(request: &Request, entry: &Entry) -> Result<(), Mismatch> {
    let actual = entry.position;
    let is_origin = request.call.operation.origin_shard() == entry.replica.shard;
    let (rule, claim) = match (&request.completion, request.get_acknowledgement()) {
        (Some((_, Completion::Lost | Completion::RefusedByShard)), _) => {
            (Rule::LostOperationExecuted, "reported lost".into())
        }
        (Some((_, Completion::NotSent | Completion::Refused)), _) => {
            (Rule::UnexpectedExecution, "reported as not sent".into())
        }
        (_, Some((_, position))) if position != actual && is_origin => {
            (Rule::MissingOperation, format!("acknowledged at {position}"))
        }
        _ => return Ok(()),
    };
    Err(Mismatch::new(rule, request, format!("was {claim}, but took effect at {actual}")))
}

fn explain_unexpected_execution(model: &ShardModel, entry: &Entry, id: RequestId) -> Mismatch {
    let mut evidence = model.executions.explain_execution(id);
    let (rule, reason) = if evidence.is_empty() {
        (Rule::UnexpectedExecution, "no client sent that mutation, or it was executed long before")
    } else {
        (Rule::RepeatedExecution, "that request was already executed")
    };
    evidence.push(entry.to_step());
    let (shard, label) = (entry.replica.shard, describe_label(&entry.label));
    let message = format!("s{shard} committed {label} at {}, but {reason}", entry.position);
    Mismatch { rule, message, evidence }
}
