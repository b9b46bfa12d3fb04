//! Compares what a client was told with what the model computes.

use flushline_history::Completion;
use flushline_protocol::{
    Attributes, Errno, Inode, Operation, OperationKind, OperationResult, ShardId, Success,
    Timestamp, Traversal,
};
use smallvec::SmallVec;

use super::shard_model::ShardModel;
use super::transactions::guess::get_result;
use super::transactions::votes::Vote;
use crate::describe::{describe_completion, describe_result, remove_equal_fields};
use crate::model::{Excerpt, Footprint, ForeignShard, Object, StateView, evaluate_call};
use crate::quotas::compute_usage_changes;
use crate::request::Request;
use crate::{Rule, Step};

pub(super) struct Mismatch {
    pub rule: Rule,
    pub message: String,
    pub evidence: Vec<Step>,
}

impl Mismatch {
    pub fn new(rule: Rule, request: &Request, predicate: String) -> Self {
        let message = format!("{} {predicate}", request.describe_call());
        Self { rule, message, evidence: request.explain_exchange() }
    }

    pub fn with_steps(mut self, steps: impl IntoIterator<Item = Step>) -> Self {
        self.evidence.extend(steps);
        self
    }

    /// The history shows a mismatch only once all of its evidence has been recorded.
    pub fn get_time(&self) -> Timestamp {
        self.evidence.iter().map(|step| step.time).max().unwrap_or_default()
    }
}

/// Returns the outcome of the mutation `request` on `model` and the `votes` of other shards, and fills
/// `footprint`.
pub(super) fn evaluate_request(
    model: &ShardModel,
    votes: &[Vote],
    request: &Request,
    claimed_error: Option<Errno>,
    footprint: &mut Footprint,
) -> Result<Completion, Mismatch> {
    let excerpts: Vec<_> = votes.iter().map(Vote::to_excerpt).collect();
    let mut states: SmallVec<[_; 4]> =
        excerpts.iter().map(|excerpt| excerpt as &dyn StateView).collect();
    states.push(&model.state);
    let mut result = evaluate_on_states(&states, request, footprint)?;
    assert!(!excerpts.iter().any(Excerpt::has_miss), "`votes` lack a record of {}", request.id);

    let shards = votes.iter().map(|vote| (vote.shard, vote.may_be_full));
    let mut shards = shards.chain([(model.state.shard, model.may_be_full)]);
    let is_full =
        |(shard, may_be_full)| may_be_full && can_add_bytes(&request.call.operation, shard);
    let error = match claimed_error {
        Some(Errno::ENOSPC) if !shards.any(is_full) => None,
        _ => claimed_error,
    };
    let error = model.quotas.find_set_quota_error(&request.call.operation).or(error);
    if let Some(errno) = error.filter(|_| result.is_ok()) {
        // The final checks decide whether a quota explains it.
        if errno == Errno::EDQUOT {
            footprint.refused_changes = Some(compute_usage_changes(&footprint.effects, &states));
        }
        result = Err(errno);
        footprint.effects.clear();
    }
    Ok(to_completion(request, result))
}

/// Fills `footprint`. It is a mismatch if `request` needs a shard that `states` lacks.
pub(super) fn evaluate_on_states(
    states: &[&dyn StateView],
    request: &Request,
    footprint: &mut Footprint,
) -> Result<OperationResult, Mismatch> {
    evaluate_call(states, request, footprint).map_err(|ForeignShard(shard)| {
        if let Some(Object::Parent(_)) = footprint.reads.last() {
            let predicate = format!("did not examine the ancestors of its destination on s{shard}");
            return Mismatch::new(Rule::TreeShape, request, predicate);
        }
        let predicate = format!("depends on s{shard}, which took no part in it");
        Mismatch::new(Rule::MissingParticipant, request, predicate)
    })
}

/// Returns `result` in the form in which a client records it, without a position.
pub(super) fn to_completion(request: &Request, result: OperationResult) -> Completion {
    // The pages of stripes are digested once they are merged.
    let is_stripe = matches!(request.call.operation, Operation::Readdir { directory, .. } if directory.is_striped());
    match result {
        Ok(Success::Page { .. }) if !is_stripe => {
            Completion::from_result(Default::default(), &result)
        }
        result => Completion::Finished { position: Default::default(), result },
    }
}

/// Like [`evaluate_request`], and compares the outcome with the replies so far.
pub(super) fn check_result(
    model: &ShardModel,
    votes: &[Vote],
    request: &Request,
    claimed_error: Option<Errno>,
    footprint: &mut Footprint,
) -> Result<Completion, Mismatch> {
    let expected = evaluate_request(model, votes, request, claimed_error, footprint)?;
    compare_replies(request, &expected).map_err(|mismatch| {
        mismatch.with_steps(model.executions.explain_writers(&footprint.reads))
    })?;
    Ok(expected)
}

pub(super) fn compare_replies(request: &Request, expected: &Completion) -> Result<(), Mismatch> {
    if request.is_snapshot || is_valid_deleted_inode(request, expected) {
        return Ok(());
    }
    let is_provisional = request.provisional.is_some();
    let (actual, actual_text) = match (&request.completion, &request.provisional) {
        (Some((_, Completion::Finished { result, .. })), _)
            if !is_expected(result, expected, is_provisional) =>
        {
            (result.as_ref().ok(), describe_result(result))
        }
        (Some((_, completion @ Completion::Listed { page: actual, .. })), _) if !matches!(expected, Completion::Listed { page, .. } if page == actual) => {
            (None, describe_completion(completion))
        }
        (_, Some(reply)) if !is_expected(&reply.result, expected, true) => (
            reply.result.as_ref().ok(),
            format!("provisionally {}", describe_result(&reply.result)),
        ),
        _ => return Ok(()),
    };
    let expected_text = describe_completion(expected);
    let predicate = format!(
        "returned {}, but the model gives {}",
        remove_equal_fields(&actual_text, &expected_text),
        remove_equal_fields(&expected_text, &actual_text)
    );
    let rule = match expected {
        Completion::Finished { result, .. } => {
            select_rule(request.call.operation.kind(), result, actual)
        }
        _ => Rule::WrongResult,
    };
    Err(Mismatch::new(rule, request, predicate))
}

/// Whether `request` is a get_deleted that returned its inode without links or handles, while the model
/// lacks that inode. `DeletedInodes::check_reply` compares its other fields.
fn is_valid_deleted_inode(request: &Request, expected: &Completion) -> bool {
    let (&Operation::GetDeleted { inode: id }, Some(Ok(Success::Deleted(deleted)))) =
        (&request.call.operation, get_result(request))
    else {
        return false;
    };
    let Inode { attributes, open_count, .. } = &deleted.inode;
    matches!(expected, Completion::Finished { result: Err(Errno::ENOENT), .. })
        && (attributes.id, attributes.link_count, *open_count) == (id, 0, 0)
}

pub(super) fn can_add_bytes(operation: &Operation, shard: ShardId) -> bool {
    use OperationKind::{
        Create, CreateWithXattrs, Ftruncate, Link, LockFile, Open, RemoveCapability, ReportSize,
        Setattr, Setxattr, Symlink,
    };
    let is_origin = operation.origin_shard() == shard;
    match operation {
        Operation::Mkdir { id, .. } | Operation::MkdirWithUmask { id, .. } => {
            is_origin || id.has_stripe_on(shard)
        }
        Operation::Setxattr { inode, name, value, .. } if !is_origin => {
            let is_copied = flushline_protocol::ACL_XATTRS.contains(&&name[..])
                || name == flushline_protocol::PROJECT_XATTR;
            is_copied && !value.is_empty() && inode.has_stripe_on(shard)
        }
        Operation::Import { entries, .. } => {
            is_origin
                || entries
                    .iter()
                    .filter_map(|entry| entry.inode.as_new())
                    .any(|inode| inode.attributes.id.has_stripe_on(shard))
        }
        Operation::Rename { new_parent, new_name, .. }
        | Operation::ReplaceExpected { new_parent, new_name, .. } => {
            new_parent.find_stripe(new_name).shard() == shard
        }
        _ => {
            is_origin
                && matches!(
                    operation.kind(),
                    Create
                        | CreateWithXattrs
                        | ReportSize
                        | Symlink
                        | Link
                        | Setxattr
                        | Setattr
                        | Ftruncate
                        | RemoveCapability
                        | LockFile
                        | Open
                )
        }
    }
}

/// Ignores the fields that do not follow from the namespace, or that a provisional reply omits.
fn is_expected(result: &OperationResult, expected: &Completion, is_provisional: bool) -> bool {
    use Success::{Changed, Usage, Watching};
    let Completion::Finished { result: expected, .. } = expected else { return false };
    match (result, expected) {
        (Ok(Changed(child)), Ok(Success::Attributes(expected))) => {
            is_provisional && (child.id, child.kind) == (expected.id, expected.kind)
        }
        (
            Ok(Usage { inode_count, capacity_bytes, used_bytes }),
            Ok(Usage { inode_count: expected, .. }),
        ) => inode_count == expected && used_bytes <= capacity_bytes,
        (Ok(Watching { .. }), Ok(Watching { .. })) => true,
        // `Ledger` checks these.
        (Ok(Success::Quotas(_)), Ok(Success::Quotas(_)))
        | (Ok(Success::QuotaUsage(_)), Ok(Success::QuotaUsage(_))) => true,
        // `ChangelogAudit` checks a page.
        (Ok(Success::ChangelogPage(_) | Success::ChangelogStatus(_)), Ok(Success::Done)) => true,
        (Ok(Success::Traversed(actual)), Ok(Success::Traversed(expected))) => {
            let is_unchanged = actual.is_unchanged && expected.is_unchanged;
            **actual == Traversal { is_unchanged, ..**expected }
        }
        _ => result == expected,
    }
}

fn select_rule(kind: OperationKind, expected: &OperationResult, actual: Option<&Success>) -> Rule {
    match (kind, expected, actual) {
        (OperationKind::GrantIds, _, Some(_)) => Rule::WrongGrant,
        (OperationKind::Rename | OperationKind::ReplaceExpected, Err(Errno::EINVAL), Some(_))
        | (_, Err(Errno::ENOTEMPTY), Some(_)) => Rule::TreeShape,
        (_, Ok(Success::Attributes(expected)), Some(Success::Attributes(actual)))
            if *expected == (Attributes { link_count: expected.link_count, ..*actual }) =>
        {
            Rule::LinkCount
        }
        _ => Rule::WrongResult,
    }
}
