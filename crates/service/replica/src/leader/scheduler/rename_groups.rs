//! Lets the renames onto one name of this shard prepare at the same time.
//!
//! Each rename replaces the file that the previous one has moved. This shard therefore fixes their order when
//! they fetch the name, and answers each with the file of its predecessor. Their lock sets on the other shards are then
//! disjoint, and their votes wait here for their turns, so a whole group shares the flushes of one transaction.
//!
//! That changes only predictions and the time of a decision. A rename with a wrong prediction aborts like any other.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{
    Child, Lsn, Object, Outcome, Proposal, Replacement, RequestId, Success, Timestamp, Turn,
};
use rustc_hash::FxHashMap;

use super::Scheduler;
use crate::leader::rules::rename_targets::find_target_entry;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

const MAX_GROUP_SIZE: usize = 256;
/// A group accepts members until its first one is decided, and at most this long. A reader of the name finds
/// its file unlocked only between two groups.
const MAX_OPEN_DURATION: Duration = Duration::from_millis(50);
const STAGE_TIMEOUT: Duration = Duration::from_millis(100);
/// A fetch, two prepares and the decision.
const STAGE_COUNT: u32 = 4;
/// After a failure or a timeout in a group, the renames onto its name form none for this long. Failures
/// need no order, and an outage must delay only the renames that need its shard.
const SUSPENSION_DURATION: Duration = Duration::from_secs(1);

/// How long a group waits for a member with this `attempt`.
fn compute_member_timeout(attempt: u32, relay_delay: Duration) -> Duration {
    (STAGE_TIMEOUT + relay_delay).saturating_mul(STAGE_COUNT.saturating_add(attempt))
}

struct Member {
    request: RequestId,
    attempt: u32,
    moved: Child,
    /// What its predecessor moves.
    replaced: Option<Child>,
    /// The task of its vote, if that waits for its turn.
    vote: Option<TaskId>,
}

/// A rename that waits for the next group.
struct Waiter {
    task: TaskId,
    attempt: u32,
    /// This shard is its origin, so it needs no transaction while the name's file is on this shard.
    is_local: bool,
}

struct Group {
    /// The undecided members, in their order.
    members: VecDeque<Member>,
    waiters: Vec<Waiter>,
    /// The start of the group, or the latest decision in it.
    progress_time: Timestamp,
    commit_count: usize,
    has_aborted: bool,
    /// Twice the commits of the previous group if that had an abort, so that few attempts are wasted.
    max_size: usize,
    suspended_until: Timestamp,
}

impl Group {
    fn find_member(&self, request: RequestId) -> Option<usize> {
        self.members.iter().position(|member| member.request == request)
    }

    fn is_contended(&self) -> bool {
        self.members.len() > 1 || !self.waiters.is_empty()
    }

    /// Removes the members from `index` on, whose predictions are wrong now.
    fn abort_members(&mut self, index: usize, woken: &mut VecDeque<TaskId>) {
        woken.extend(self.members.drain(index..).filter_map(|member| member.vote));
        self.has_aborted = true;
        self.end_if_empty(woken);
    }

    fn end_if_empty(&mut self, woken: &mut VecDeque<TaskId>) {
        if !self.members.is_empty() {
            return;
        }
        let size = if self.has_aborted { self.commit_count.max(1) } else { self.max_size };
        self.max_size = (2 * size).min(MAX_GROUP_SIZE);
        (self.commit_count, self.has_aborted) = (0, false);
        // The first member has the best prediction, so no rename aborts again and again.
        self.waiters.sort_by_key(|waiter| (Reverse(waiter.attempt), !waiter.is_local));
        woken.extend(self.waiters.drain(..).map(|waiter| waiter.task));
    }
}

#[derive(Default)]
pub struct RenameGroups {
    /// By the entry of their name.
    groups: FxHashMap<Object, Group>,
    /// Covers the sources of the members whose origin is this shard. Their successors name those files to other shards.
    pub source_lsn: Lsn,
    /// The attempts of this origin that follow another rename, with the times at which they predict again.
    deadlines: Vec<(Timestamp, RequestId, u32)>,
}

impl RenameGroups {
    /// The predecessor of `request` may never commit, and its file may be on a shard that is down.
    pub fn add_deadline(
        &mut self,
        now: Timestamp,
        relay_delay: Duration,
        request: RequestId,
        attempt: u32,
    ) {
        self.deadlines.push((
            now + compute_member_timeout(attempt + 1, relay_delay),
            request,
            attempt,
        ));
    }

    pub fn take_overdue_attempts(&mut self, now: Timestamp) -> Vec<(RequestId, u32)> {
        let overdue = self.deadlines.extract_if(.., |(deadline, ..)| *deadline <= now);
        overdue.map(|(_, request, attempt)| (request, attempt)).collect()
    }
}

impl Scheduler {
    /// Adds a rename onto `target` to its group, or makes its task wait for the next one. A repetition gets the same answer.
    pub fn join_rename_group(
        &mut self,
        now: Timestamp,
        (task, request): (TaskId, RequestId),
        target: &Object,
        Replacement { moved, attempt, .. }: Replacement,
        is_local: bool,
    ) -> TaskResult<Option<Turn>> {
        let group = self.rename_groups.groups.entry(target.clone()).or_insert_with(|| Group {
            members: VecDeque::new(),
            waiters: Vec::new(),
            progress_time: now,
            commit_count: 0,
            has_aborted: false,
            max_size: MAX_GROUP_SIZE,
            suspended_until: now,
        });
        if let Some(index) = group.find_member(request) {
            let member = &group.members[index];
            if (member.attempt, member.moved) == (attempt, moved) {
                return Ok(Some(member.replaced.map_or(Turn::First, Turn::After)));
            } else if member.attempt > attempt {
                return Ok(None);
            }
            group.abort_members(index, &mut self.woken);
        }
        if now < group.suspended_until {
            return Ok(None);
        }
        let replaced = group.members.back().map(|member| member.moved);
        if let Some(replaced) = replaced {
            let is_open = group.commit_count == 0
                && !group.has_aborted
                && group.members.len() < group.max_size
                && now - group.progress_time < MAX_OPEN_DURATION;
            let needs_transaction = !is_local || replaced.id.shard() != target.shard();
            if !is_open || !needs_transaction || group.members.iter().any(|it| it.moved == moved) {
                group.waiters.push(Waiter { task, attempt, is_local });
                return Err(Stop::Wait(Wait::Message));
            }
        } else {
            group.progress_time = now;
        }
        group.members.push_back(Member { request, attempt, moved, replaced, vote: None });
        Ok(Some(replaced.map_or(Turn::First, Turn::After)))
    }

    /// Succeeds unless the `vote` is that of a member with an undecided predecessor.
    pub fn wait_for_turn(&mut self, task: TaskId, vote: &Proposal) -> TaskResult {
        if !self.rename_groups.groups.is_empty()
            && let Some(target) = find_target_entry(&vote.request.call.operation)
            && let Some(group) = self.rename_groups.groups.get_mut(&target)
            && let Some(index @ 1..) = group.find_member(vote.request.id)
            && group.members[index].attempt == vote.attempt
        {
            group.members[index].vote = Some(task);
            return Err(Stop::Wait(Wait::Message));
        }
        Ok(())
    }

    /// Ends the membership of the transaction of `proposal`, which has `outcome` unless it has aborted.
    pub fn finish_group_member(
        &mut self,
        now: Timestamp,
        proposal: &Proposal,
        outcome: Option<&Outcome>,
    ) {
        if !self.rename_groups.groups.is_empty()
            && let Some(target) = find_target_entry(&proposal.request.call.operation)
        {
            self.remove_member(
                now,
                &target,
                (proposal.request.id, Some(proposal.attempt)),
                outcome,
            );
        }
    }

    /// Without an attempt, it removes any attempt of `request`.
    pub fn remove_member(
        &mut self,
        now: Timestamp,
        target: &Object,
        (request, attempt): (RequestId, Option<u32>),
        outcome: Option<&Outcome>,
    ) {
        let Some(group) = self.rename_groups.groups.get_mut(target) else { return };
        let is_attempt =
            |index: &usize| attempt.is_none_or(|it| it == group.members[*index].attempt);
        let Some(index) = group.find_member(request).filter(is_attempt) else { return };
        let moved = group.members[index].moved;
        if !group.is_contended() && group.commit_count == 0 && group.max_size == MAX_GROUP_SIZE {
            self.rename_groups.groups.remove(target);
            return;
        }
        group.progress_time = now;
        match outcome {
            Some(Outcome::Succeeded(Success::Renamed { moved: id, .. }))
                if index == 0 && *id == moved.id =>
            {
                group.members.pop_front();
                group.commit_count += 1;
                if moved.id.shard() == target.shard() {
                    let local_waiters = group.waiters.extract_if(.., |waiter| waiter.is_local);
                    self.woken.extend(local_waiters.map(|waiter| waiter.task));
                }
                self.woken.extend(group.members.front_mut().and_then(|next| next.vote.take()));
                group.end_if_empty(&mut self.woken);
            }
            Some(Outcome::Failed(_)) => {
                group.suspended_until = now + SUSPENSION_DURATION;
                group.abort_members(index, &mut self.woken);
            }
            _ => group.abort_members(index, &mut self.woken),
        }
    }

    /// Ends the groups whose first member is overdue, and forgets the idle ones.
    pub fn expire_rename_groups(&mut self, now: Timestamp, relay_delay: Duration) {
        self.rename_groups.groups.retain(|_, group| {
            let attempt = group.members.front().map_or(0, |member| member.attempt);
            if now - group.progress_time < compute_member_timeout(attempt, relay_delay) {
                return true;
            }
            if group.is_contended() {
                group.suspended_until = now + SUSPENSION_DURATION;
            }
            group.abort_members(0, &mut self.woken);
            now < group.suspended_until
        });
    }
}
