//! The route of contending renames onto one name, which locks that name first.
//!
//! The name determines the replaced inode, and each success changes it. A route that locks the predicted
//! inode first makes each success abort all other attempts. On this route a rename waits for the name
//! without holding a lock, and the shard of the name then chooses the other participants.

use std::collections::BTreeSet;

use flushline_namespace::Execution;
use flushline_protocol::{InodeId, Object, Operation, Proposal, Route, ShardId, Success};
use rustc_hash::FxHashMap;

use super::striped_calls::changes_all_stripes;
use crate::leader::wait::TaskId;

/// The cross-shard renames of this origin, by the entry that they may replace.
#[derive(Default)]
pub struct RenameTargets(FxHashMap<Object, BTreeSet<TaskId>>);

pub fn find_target_entry(operation: &Operation) -> Option<Object> {
    let Operation::Rename { new_parent, new_name, no_replace: false, .. } = operation else {
        return None;
    };
    Some(Object::Entry(new_parent.find_stripe(new_name), new_name.clone()))
}

impl RenameTargets {
    /// Returns whether another task has the same target as `operation`.
    pub fn add_task(&mut self, task: TaskId, operation: &Operation) -> bool {
        find_target_entry(operation).is_some_and(|target| {
            let tasks = self.0.entry(target).or_default();
            tasks.insert(task);
            tasks.len() > 1
        })
    }

    pub fn remove_task(&mut self, task: TaskId, target: &Object) {
        if let Some(tasks) = self.0.get_mut(target)
            && tasks.remove(&task)
            && tasks.is_empty()
        {
            self.0.remove(target);
        }
    }
}

/// Returns the moved and the replaced inode, if `execution` is a rename with effects.
fn find_renamed_inodes(execution: &Execution) -> Option<(InodeId, Option<InodeId>)> {
    let Ok(Success::Renamed { moved, replaced }) = execution.result else { return None };
    (!execution.effects.is_empty()).then_some((moved, replaced))
}

/// Whether `execution` replaces an inode outside `target_shard`, or leaves one for the next rename to replace.
/// Other renames outdate no lock set, and run concurrently if `target_shard` decides them.
pub fn has_remote_inode(execution: &Execution, target_shard: ShardId) -> bool {
    find_renamed_inodes(execution).is_some_and(|(moved, replaced)| {
        replaced.into_iter().chain([moved]).any(|id| id.shard() != target_shard)
    })
}

/// Returns `None` unless `proposal` is a rename that contends with others of this origin, or one that has
/// aborted and replaces an inode on another shard than its target.
pub fn choose_target_route(
    proposal: &Proposal,
    prediction: &Execution,
    is_contended: bool,
) -> Option<Route> {
    let operation = &proposal.request.call.operation;
    let (shard, origin) = (find_target_entry(operation)?.shard(), operation.origin_shard());
    let replaces_remote = find_renamed_inodes(prediction)?.1.is_some_and(|id| id.shard() != shard);
    let is_needed = is_contended && has_remote_inode(prediction, shard)
        || proposal.attempt > 0 && replaces_remote;
    // If the origin decides, the outage of an inode's shard does not keep the name in doubt.
    (is_needed && !changes_all_stripes(&proposal.locks)).then_some(Route {
        deciding_shard: (origin != shard).then_some(origin),
        is_parallel: false,
        first_shard: Some(shard),
    })
}
