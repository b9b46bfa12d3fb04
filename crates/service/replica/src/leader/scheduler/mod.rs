//! The queues in which tasks wait, and the indexes that keep a repeated message from adding one.

pub mod prediction;
pub mod rename_groups;
pub mod tasks;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    ConnectionId, Lock, Lsn, Proposal, RequestId, ServerEvent, Timestamp, TransactionId,
};
use flushline_store::ReadToken;
use rustc_hash::FxHashMap;

use self::rename_groups::RenameGroups;
use self::tasks::{FetchTask, RequestTask, Task};
use crate::MAX_WAITERS;
use crate::context::ReplicaContext;
use crate::leader::locks::{Blocker, LockDuration, LockSet, LockTable};
use crate::leader::rules::proposals::{ProposalKey, get_transaction_id};
use crate::leader::rules::rename_targets::RenameTargets;
use crate::leader::rules::striped_calls::DELAYED_AGE_MS;
use crate::leader::wait::{NANOS_PER_MILLI, Stop, TaskId, TaskResult, Wait};

/// An origin repeats its begin at least once a second, for as long as its client waits.
const BEGIN_TIMEOUT: Duration = Duration::from_secs(3);

/// A one-step call of this age has waited through an outage, which a new leader's lock table does not
/// know.
const STARVATION_AGE_MS: u64 = 500;

#[derive(Default)]
pub struct Scheduler {
    pub locks: LockTable,
    pub parked_requests: FxHashMap<RequestId, TaskId>,
    parked_votes: FxHashMap<TransactionId, TaskId>,
    /// The proposals that are parked or prepared here, and when their last copy arrived.
    pub active_proposals: FxHashMap<ProposalKey, Timestamp>,
    pub rename_targets: RenameTargets,
    pub rename_groups: RenameGroups,
    pub is_reclaiming: bool,
    pub is_releasing: bool,
    id_count: u64,
    /// They run as soon as the current input or task has been handled.
    spawned: VecDeque<Task>,
    parked: FxHashMap<TaskId, Box<Task>>,
    /// The waiters for [`Wait::ReadSlot`].
    read_slot_waiters: BinaryHeap<Reverse<TaskId>>,
    waiting: FxHashMap<Wait, Vec<TaskId>>,
    /// May name tasks that have since finished.
    woken: VecDeque<TaskId>,
    /// For a prefix of `woken`, the driver's time at the end of the iteration that woke each task.
    wake_times: VecDeque<Timestamp>,
}

impl Scheduler {
    pub fn allocate_id(&mut self) -> TaskId {
        self.id_count += 1;
        TaskId(i64::MIN, self.id_count)
    }

    pub fn spawn_task(&mut self, task: Task) {
        self.spawned.push_back(task);
    }

    pub fn take_spawned(&mut self, now: Timestamp) -> Option<(TaskId, Task)> {
        let task = self.spawned.pop_front()?;
        let age_ms = match &task {
            Task::Request(task) => task.request.age_ms,
            Task::Participate(proposal, _) => proposal.request.age_ms,
            Task::Stripe(task) if task.is_drain() => DELAYED_AGE_MS,
            _ => return Some((self.allocate_id(), task)),
        };
        Some((self.allocate_call_id(now, age_ms), task))
    }

    pub fn allocate_call_id(&mut self, now: Timestamp, age_ms: u64) -> TaskId {
        let age_ns = age_ms.saturating_mul(NANOS_PER_MILLI);
        TaskId((now.0 as i64).saturating_sub_unsigned(age_ns), self.allocate_id().1)
    }

    pub fn park(&mut self, id: TaskId, task: Task, wait: Wait) {
        match &task {
            Task::Request(task) => _ = self.parked_requests.insert(task.request.id, id),
            Task::Participate(proposal, _) => {
                self.parked_votes.extend(get_transaction_id(proposal).map(|vote| (vote, id)))
            }
            _ => {}
        }
        self.parked.insert(id, Box::new(task));
        match wait {
            Wait::Message => {}
            Wait::ReadSlot => self.read_slot_waiters.push(Reverse(id)),
            _ => self.waiting.entry(wait).or_default().push(id),
        }
    }

    pub fn wake_task(&mut self, id: TaskId) {
        self.woken.push_back(id);
    }

    /// Wakes the task `id` at the next tick, whatever it waits for then.
    pub fn wake_at_tick(&mut self, id: TaskId) {
        self.waiting.entry(Wait::Tick).or_default().push(id);
    }

    pub fn wake_waiters(&mut self, wait: Wait) {
        if let Some(mut ids) = self.waiting.remove(&wait) {
            if wait == Wait::LogSpace {
                // The space may not suffice for all, so the oldest calls go first.
                ids.sort_unstable();
            } else if let Wait::LockRelease(_) = wait {
                // A task that takes no lock delays nobody, and would otherwise wait for the next holder too.
                ids.sort_by_key(|id| self.locks.will_hold(*id));
            }
            self.woken.extend(ids);
        }
    }

    /// Wakes the waiters of a loaded block. The cache keeps it only briefly, so they overtake a backlog
    /// of more than `max_backlog` woken tasks, behind which they would miss it again without end.
    pub fn wake_block_waiters(&mut self, token: ReadToken, max_backlog: usize) {
        if self.woken.len() <= max_backlog {
            return self.wake_waiters(Wait::Block(token));
        }
        for id in self.waiting.remove(&Wait::Block(token)).into_iter().flatten().rev() {
            self.woken.push_front(id);
            if let Some(&oldest_time) = self.wake_times.front() {
                self.wake_times.push_front(oldest_time);
            }
        }
    }

    pub fn iter_waiters(&self, wait: Wait) -> impl Iterator<Item = &Task> {
        self.waiting.get(&wait).into_iter().flatten().filter_map(|id| self.get_parked(*id))
    }

    pub fn has_spawned(&self) -> bool {
        !self.spawned.is_empty()
    }

    pub fn iter_parked_requests(&self) -> impl Iterator<Item = &RequestTask> {
        self.parked.values().filter_map(|task| match &**task {
            Task::Request(task) => Some(task),
            _ => None,
        })
    }

    pub fn iter_parked_requests_mut(&mut self) -> impl Iterator<Item = (TaskId, &mut RequestTask)> {
        self.parked.iter_mut().filter_map(|(id, task)| match &mut **task {
            Task::Request(task) => Some((*id, task)),
            _ => None,
        })
    }

    pub fn has_runnable(&self) -> bool {
        !self.woken.is_empty() || !self.spawned.is_empty()
    }

    /// The task stays parked.
    pub fn pop_woken(&mut self) -> Option<TaskId> {
        let pop_id = || {
            self.wake_times.pop_front();
            self.woken.pop_front()
        };
        std::iter::from_fn(pop_id).find(|id| self.parked.contains_key(id))
    }

    pub fn has_read_slot_waiters(&self) -> bool {
        !self.read_slot_waiters.is_empty()
    }

    /// The task stays parked, unless it has finished.
    pub fn pop_read_slot_waiter(&mut self) -> Option<TaskId> {
        self.read_slot_waiters.pop().map(|Reverse(id)| id)
    }

    /// Records `now` for the tasks that were woken since the last call, and returns the oldest time.
    pub fn update_wake_times(&mut self, now: Timestamp) -> Option<Timestamp> {
        self.wake_times.resize(self.woken.len(), now);
        self.wake_times.front().copied()
    }

    pub fn into_parked(self) -> impl Iterator<Item = Task> {
        self.parked.into_values().map(|task| *task)
    }

    pub fn take_abandoned(
        &mut self,
        context: &ReplicaContext,
        is_closed: impl Fn(ConnectionId) -> bool,
    ) -> Vec<(TaskId, Task)> {
        let is_abandoned = |task: &Task| match task {
            Task::Request(task) => is_closed(task.connection) || context.now >= task.deadline,
            Task::Participate(proposal, _) if proposal.prepares.is_empty() => {
                let key = ProposalKey::new(proposal, context.config.shard);
                let repeated_at = self.active_proposals.get(&key);
                !self.parked_requests.contains_key(&proposal.request.id)
                    && repeated_at.is_none_or(|time| context.now - *time >= BEGIN_TIMEOUT)
            }
            // An origin that still waits has repeated its fetch by then.
            Task::Fetch(FetchTask { arrival_time, .. }) | Task::Lease { arrival_time, .. } => {
                context.now - *arrival_time >= BEGIN_TIMEOUT
            }
            // Its sender repeats it.
            Task::Abort(..) => true,
            Task::Stripe(task) => context.now - task.arrival_time >= BEGIN_TIMEOUT,
            Task::Evict(connection, _) | Task::Nodes(connection, _) => is_closed(*connection),
            _ => false,
        };

        self.parked.extract_if(|_, task| is_abandoned(task)).map(|(id, task)| (id, *task)).collect()
    }

    pub fn parked_count(&self) -> usize {
        self.parked.len()
    }

    /// Whether the remaining waiters are reserved for requests that wait for no stopped shard.
    pub fn is_congested(&self) -> bool {
        self.parked.len() >= MAX_WAITERS.get() - MAX_WAITERS.get() / 4
    }

    pub fn is_parked(&self, id: TaskId) -> bool {
        self.parked.contains_key(&id)
    }

    pub fn get_parked(&self, id: TaskId) -> Option<&Task> {
        self.parked.get(&id).map(Box::as_ref)
    }

    pub fn take_parked(&mut self, id: TaskId) -> Option<Task> {
        self.parked.remove(&id).map(|task| *task)
    }

    pub fn find_parked_request(&mut self, id: RequestId) -> Option<(TaskId, &mut RequestTask)> {
        let task_id = *self.parked_requests.get(&id)?;
        match &mut **self.parked.get_mut(&task_id)? {
            Task::Request(task) => Some((task_id, task)),
            _ => unreachable!("parked_requests names only request tasks"),
        }
    }

    /// Starts work on `proposal`, unless this shard is already working on a copy of it.
    pub fn admit_proposal(&mut self, context: &ReplicaContext, proposal: Proposal) {
        let key = ProposalKey::new(&proposal, context.config.shard);
        if self.active_proposals.insert(key, context.now).is_none() {
            self.spawn_task(Task::Participate(proposal, Default::default()));
        }
    }

    /// Makes a waiting begin count as one that its origin no longer repeats.
    pub fn withdraw_begin(&mut self, request: RequestId, attempt: u32) {
        if let Some(repeated_at) =
            self.active_proposals.get_mut(&ProposalKey::for_begin(request, attempt))
        {
            *repeated_at = Timestamp(0);
        }
    }

    /// Drops the parked vote of the aborted transaction `id`, if there is one.
    pub fn cancel_vote(&mut self, context: &mut ReplicaContext, id: TransactionId) {
        if let Some(&task_id) = self.parked_votes.get(&id)
            && let Some(Task::Participate(proposal, _)) = self.take_parked(task_id)
        {
            self.leave_lock_queues(context, task_id);
            self.finish_proposal(context, task_id, &proposal);
        }
    }

    /// A prepared `proposal` stays active until it is resolved.
    pub fn finish_proposal(
        &mut self,
        context: &ReplicaContext,
        task_id: TaskId,
        proposal: &Proposal,
    ) {
        if let Some(id) = get_transaction_id(proposal) {
            self.parked_votes.remove(&id);
        }
        if !self.locks.is_holding(task_id) {
            self.active_proposals.remove(&ProposalKey::new(proposal, context.config.shard));
        }
    }

    pub fn start_releasing(&mut self, max_lsn: Lsn) {
        if !std::mem::replace(&mut self.is_releasing, true) {
            self.spawn_task(Task::ReleaseSessions { cursor: Key::new(Table::Session), max_lsn });
        }
    }

    pub fn start_reclaiming(&mut self) {
        if !std::mem::replace(&mut self.is_reclaiming, true) {
            self.spawn_task(Task::ReclaimHandles { cursor: Key::new(Table::Handle) });
        }
    }

    /// Succeeds if the task may use `locks` now, and otherwise queues it.
    #[inline]
    pub fn acquire_locks(
        &mut self,
        context: &mut ReplicaContext,
        task_id: TaskId,
        request: RequestId,
        locks: LockSet,
        duration: LockDuration,
    ) -> TaskResult {
        let has_locks = self.locks.object_count() > 0;
        let Some(blocker) =
            has_locks.then(|| self.locks.find_blocker(task_id, locks, duration)).flatten()
        else {
            return Ok(());
        };
        let is_starving = duration == LockDuration::Instant
            && task_id.compute_age_ms(context.now) >= STARVATION_AGE_MS;
        let result =
            self.wait_for_blocker(context, (task_id, request), locks, blocker, is_starving);
        if duration != LockDuration::Instant {
            self.locks.set_will_hold(task_id);
        }
        result
    }

    fn wait_for_blocker(
        &mut self,
        context: &mut ReplicaContext,
        (task_id, request): (TaskId, RequestId),
        locks: LockSet,
        blocker: Blocker,
        is_starving: bool,
    ) -> TaskResult {
        context.record_event(ServerEvent::LockWaitStarted {
            waiter: request,
            blocker: blocker.request,
        });
        let wait = Wait::LockRelease(blocker.task);
        if self.locks.enqueue(task_id, request, locks, blocker, is_starving) {
            self.wake_waiters(Wait::LockRelease(task_id));
        }
        Err(Stop::Wait(wait))
    }

    /// Queues the task only while a holder that conflicts with `locks` is overdue.
    pub fn wait_for_overdue_holders(
        &mut self,
        context: &mut ReplicaContext,
        task_id: TaskId,
        request: RequestId,
        locks: &[Lock],
    ) -> TaskResult {
        if self.locks.find_overdue_holder(locks).is_none() {
            return Ok(());
        }
        self.acquire_locks(context, task_id, request, LockSet::new(locks), LockDuration::Instant)
    }

    /// Makes the task wait for the most overdue holder that conflicts with `locks`. It takes no queue position,
    /// so it delays nobody. It waits for no second holder, because a series of them would then starve it.
    pub fn wait_for_one_overdue_holder(
        &mut self,
        context: &mut ReplicaContext,
        task_id: TaskId,
        request: RequestId,
        locks: &[Lock],
    ) -> TaskResult {
        let blocker = match self.locks.get_blocker(task_id) {
            Some(blocker) => self.locks.is_holding(blocker.task).then(|| blocker.clone()),
            None => self.locks.find_overdue_holder(locks),
        };
        blocker.map_or(Ok(()), |blocker| {
            self.wait_for_blocker(context, (task_id, request), LockSet::new(&[]), blocker, false)
        })
    }

    pub fn leave_lock_queues(&mut self, context: &mut ReplicaContext, task_id: TaskId) {
        if !self.locks.is_holding(task_id)
            && let Some(waiter) = self.locks.release(task_id)
        {
            context.record_event(ServerEvent::LockWaitEnded { waiter });
            self.wake_waiters(Wait::LockRelease(task_id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// HANG-89.
    #[test]
    fn waiters_of_a_loaded_block_overtake_only_a_backlog() {
        for (max_backlog, expected) in [(2, [1, 2, 3, 4]), (1, [3, 4, 1, 2])] {
            let (mut scheduler, token) = (Scheduler::default(), ReadToken(7));
            for wait in [Wait::LogSpace, Wait::LogSpace, Wait::Block(token), Wait::Block(token)] {
                let id = scheduler.allocate_id();
                scheduler.park(id, Task::SkipAbandonedIds, wait);
            }
            scheduler.wake_waiters(Wait::LogSpace);
            scheduler.wake_block_waiters(token, max_backlog);
            assert_eq!(expected.map(|_| scheduler.pop_woken().unwrap().1), expected);
        }
    }
}
