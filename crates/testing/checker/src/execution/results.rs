//! Compares what a client was told with what the model computes.

use flushline_history::{Completion, EntryLabel, PageDigest};
use flushline_protocol::{
    Attributes, Errno, Operation, OperationKind, OperationResult, RequestId, ShardId, Success,
    Timestamp,
};
use smallvec::SmallVec;

use super::Executor;
use crate::audit::Entry;
use crate::describe::{describe_completion, describe_label, describe_result, remove_equal_fields};
use crate::model::{Footprint, ForeignShard, Object, ShardState, evaluate_call};
use crate::request::Request;
use crate::{Rule, Step};

pub(super) struct Mismatch {
    pub rule: Rule,
    pub message: String,
    pub evidence: Vec<Step>,
}

impl Mismatch {
    fn new(rule: Rule, request: &Request, predicate: String) -> Self {
        let message = format!("{} {predicate}", request.describe_call());
        Self { rule, message, evidence: request.explain_exchange() }
    }

    /// The history shows a mismatch only once all of its evidence has been recorded.
    pub fn get_time(&self) -> Timestamp {
        self.evidence.iter().map(|step| step.time).max().unwrap_or_default()
    }
}

/// Evaluates `request` on the current states of `participants`, and fills `footprint`.
pub(super) fn check_result(
    participants: &[&Executor],
    request: &Request,
    claims_no_space: bool,
    footprint: &mut Footprint,
) -> Result<(), Mismatch> {
    let states: SmallVec<[&ShardState; 4]> =
        participants.iter().map(|participant| &participant.state).collect();
    let mut expected =
        evaluate_call(&states, request, footprint).map_err(|ForeignShard(shard)| {
            if let Some(Object::Parent(_)) = footprint.reads.last() {
                let predicate =
                    format!("did not examine the ancestors of its destination on s{shard}");
                return Mismatch::new(Rule::TreeShape, request, predicate);
            }
            let predicate = format!("depends on s{shard}, which took no part in it");
            Mismatch::new(Rule::MissingParticipant, request, predicate)
        })?;
    let is_full = |participant: &&Executor| {
        participant.may_be_full && can_add_bytes(&request.call.operation, participant.state.shard)
    };
    if claims_no_space && expected.is_ok() && participants.iter().any(is_full) {
        expected = Err(Errno::ENOSPC);
        footprint.effects.clear();
    }
    if let (Some((_, Completion::Finished { result: Ok(Success::Changed(_)), .. })), None) =
        (&request.completion, &request.provisional)
    {
        return Err(Mismatch::new(Rule::WrongResult, request, "returned no attributes".into()));
    }
    let (actual, actual_text) = match (&request.completion, &request.provisional) {
        (Some((_, completion)), _) if !agrees_with_model(completion, &expected) => {
            let Completion::Finished { result, .. } = completion else {
                return Err(explain_result(
                    participants,
                    request,
                    footprint,
                    &expected,
                    None,
                    &describe_completion(completion),
                ));
            };
            (result, describe_result(result))
        }
        (_, Some(provisional)) if !is_same_result(&provisional.result, &expected) => {
            (&provisional.result, format!("provisionally {}", describe_result(&provisional.result)))
        }
        _ => return Ok(()),
    };
    Err(explain_result(
        participants,
        request,
        footprint,
        &expected,
        actual.as_ref().ok(),
        &actual_text,
    ))
}

fn can_add_bytes(operation: &Operation, shard: ShardId) -> bool {
    use OperationKind::{Create, Link, Open, Setattr, Setxattr, Symlink};
    let is_origin = operation.origin_shard() == shard;
    match operation {
        Operation::Mkdir { id, .. } => is_origin || id.shard() == shard,
        Operation::Rename { new_parent, .. } => new_parent.shard() == shard,
        _ => {
            is_origin
                && matches!(operation.kind(), Create | Symlink | Link | Setxattr | Setattr | Open)
        }
    }
}

fn agrees_with_model(completion: &Completion, expected: &OperationResult) -> bool {
    match (completion, expected) {
        (Completion::Listed { page, .. }, Ok(Success::Page { entries, is_last })) => {
            *page == PageDigest::new(entries, *is_last)
        }
        (Completion::Listed { .. }, _) => false,
        (Completion::Finished { result, .. }, _) => is_same_result(result, expected),
        _ => true,
    }
}

/// Ignores the fields that do not follow from the namespace, or that a provisional reply omits.
pub(super) fn is_same_result(result: &OperationResult, expected: &OperationResult) -> bool {
    use Success::{Changed, Usage, Watching};
    match (result, expected) {
        (Ok(Changed(child)), Ok(Success::Attributes(expected))) => {
            (child.id, child.kind) == (expected.id, expected.kind)
        }
        (Ok(Usage { inode_count, .. }), Ok(Usage { inode_count: expected, .. })) => {
            inode_count == expected
        }
        (Ok(Watching { .. }), Ok(Watching { .. })) => true,
        _ => result == expected,
    }
}

fn explain_result(
    participants: &[&Executor],
    request: &Request,
    footprint: &Footprint,
    expected: &OperationResult,
    actual: Option<&Success>,
    actual_text: &str,
) -> Mismatch {
    let expected_text = describe_result(expected);
    let predicate = format!(
        "returned {}, but the model gives {}",
        remove_equal_fields(actual_text, &expected_text),
        remove_equal_fields(&expected_text, actual_text)
    );
    let rule = select_rule(request.call.operation.kind(), expected, actual);
    let mut mismatch = Mismatch::new(rule, request, predicate);
    for participant in participants {
        mismatch.evidence.extend(participant.explain_writers(&footprint.reads));
    }
    mismatch
}

fn select_rule(kind: OperationKind, expected: &OperationResult, actual: Option<&Success>) -> Rule {
    match (kind, expected, actual) {
        (OperationKind::GrantIds, _, Some(_)) => Rule::WrongGrant,
        (OperationKind::Rename, Err(Errno::EINVAL), Some(_))
        | (_, Err(Errno::ENOTEMPTY), Some(_)) => Rule::TreeShape,
        (_, Ok(Success::Attributes(expected)), Some(Success::Attributes(actual)))
            if *expected == (Attributes { link_count: expected.link_count, ..*actual }) =>
        {
            Rule::LinkCount
        }
        _ => Rule::WrongResult,
    }
}

/// Checks the mutation `id`, which `entry` executes, against everything that its client was told.
pub(super) fn check_mutation(
    participants: &[&Executor],
    entry: &Entry,
    id: RequestId,
    footprint: &mut Footprint,
) -> Result<(), Mismatch> {
    let Some(request) = participants.iter().find_map(|origin| origin.mutations.get(&id)) else {
        return Err(explain_unexpected_execution(participants, entry, id));
    };
    let claims_no_space = participants[0].out_of_space_entries.contains(&entry.position);
    let Err(mut mismatch) = check_position(request, entry)
        .and_then(|()| check_result(participants, request, claims_no_space, footprint))
    else {
        return Ok(());
    };
    // The client of a repeated request is told of the second execution, so the first mismatches.
    let mut later_entries = participants.iter().flat_map(|participant| &participant.entries);
    if let Some(repetition) = later_entries.find(|later| holds_outcome(&later.label, id)) {
        let predicate = format!(
            "was executed at {} on s{} and again at {} on s{}",
            entry.position, entry.replica.shard, repetition.position, repetition.replica.shard
        );
        mismatch = Mismatch::new(Rule::RepeatedExecution, request, predicate);
        mismatch.evidence.push(repetition.to_step());
    }
    mismatch.evidence.push(entry.to_step());
    Err(mismatch)
}

fn holds_outcome(label: &EntryLabel, id: RequestId) -> bool {
    use EntryLabel::{Decided, Executed, Lost};
    matches!(
        *label,
        Executed(request) | Lost(request) | Decided { request, is_executed: true, .. } if request == id
    )
}

/// Checks that the client's outcome allows `entry` to apply the request.
pub(super) fn check_position(request: &Request, entry: &Entry) -> Result<(), Mismatch> {
    let actual = entry.position;
    if let Some((_, Completion::Lost)) = request.completion {
        let predicate = format!("was reported lost, but took effect at {actual}");
        return Err(Mismatch::new(Rule::LostOperationExecuted, request, predicate));
    }
    match request.get_acknowledgement() {
        Some((_, position))
            if position != actual
                && request.call.operation.origin_shard() == entry.replica.shard =>
        {
            let predicate = format!("was acknowledged at {position}, but is committed at {actual}");
            Err(Mismatch::new(Rule::MissingOperation, request, predicate))
        }
        _ => Ok(()),
    }
}

fn explain_unexpected_execution(
    participants: &[&Executor],
    entry: &Entry,
    id: RequestId,
) -> Mismatch {
    let mut evidence: Vec<_> =
        participants.iter().flat_map(|participant| participant.explain_execution(id)).collect();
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
