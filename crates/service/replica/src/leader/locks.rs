//! The lock table.
//!
//! Only prepared transactions hold locks. Everything else executes in one step, so it needs only to
//! find no conflicting holder, and it cannot delay a waiter by going first. A task that is going to
//! hold its locks also yields to conflicting waiters with a lower [`TaskId`].
//!
//! A `readdir` narrows its lock on a directory's contents to a [`NameRange`], so it neither waits for
//! nor delays a transaction on other names.
//!
//! A waiter holds nothing on this shard, and waits for a holder or an earlier waiter. So every deadlock
//! has a holder that waits on a lower shard, and a wound aborts that holder.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use flushline_protocol::{InodeId, Lock, LockMode, LockWait, Name, Object, RequestId};
use rustc_hash::FxHashMap;

use crate::leader::wait::TaskId;
use crate::lock_filter::{HeldLocks, LockFilter};

/// How long a task needs its locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockDuration {
    Instant,
    UntilResolved,
    /// The same, for a task that yields to no waiter.
    UntilResolvedWithPriority,
}

/// The names of a directory that a scan covered. A bound of `None` is the directory's end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NameRange {
    pub directory: InodeId,
    /// Exclusive.
    pub after: Option<Name>,
    /// Inclusive.
    pub last: Option<Name>,
}

impl NameRange {
    fn contains_entry(&self, lock: &Lock) -> bool {
        matches!(&lock.object, Object::Entry(directory, name) if *directory == self.directory
            && self.after.as_ref().is_none_or(|after| name > after)
            && self.last.as_ref().is_none_or(|last| name <= last))
    }
}

/// The locks that a task needs on this shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LockSet<'a> {
    pub locks: &'a [Lock],
    /// Narrows the lock on the contents of its directory.
    pub range: Option<&'a NameRange>,
}

impl<'a> LockSet<'a> {
    pub fn new(locks: &'a [Lock]) -> Self {
        Self { locks, range: None }
    }

    /// Whether this set's range exempts it from a conflict with `other` on `object`.
    fn is_disjoint(self, other: LockSet, object: &Object) -> bool {
        self.range.is_some_and(|range| {
            *object == Object::Contents(range.directory)
                && !other.locks.iter().any(|lock| range.contains_entry(lock))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum OwnerState {
    Waiting,
    Holding,
}

/// How late the decision of a holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DecisionDelay {
    OnTime,
    Overdue,
    LongOverdue,
}

struct Owner {
    request: RequestId,
    state: OwnerState,
    locks: Vec<Lock>,
    range: Option<Box<NameRange>>,
    /// Whom a waiter waits for.
    blocker: Option<Blocker>,
    decision_delay: DecisionDelay,
    /// A waiter that has given up its queue positions at least once.
    has_yielded: bool,
    /// A waiter that needs its locks for longer than an instant.
    will_hold: bool,
}

impl Owner {
    fn lock_set(&self) -> LockSet<'_> {
        LockSet { locks: &self.locks, range: self.range.as_deref() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blocker {
    pub task: TaskId,
    pub request: RequestId,
    object: Object,
}

/// The holders and waiters of one object.
#[derive(Default)]
struct Queue {
    positions: BTreeSet<(OwnerState, u8, TaskId)>,
    /// By state and mode. They spare most calls the search of `positions`.
    counts: [[u32; 3]; 2],
}

#[derive(Default)]
pub struct LockTable {
    queues: FxHashMap<Object, Queue>,
    owners: FxHashMap<TaskId, Owner>,
    release_count: u64,
    held_locks: HeldLocks,
}

fn list_conflicting_modes(mode: LockMode) -> &'static [LockMode] {
    use LockMode::{Exclusive, Shared, Update};
    match mode {
        Shared => &[Update, Exclusive],
        Update => &[Shared, Exclusive],
        Exclusive => &[Shared, Update, Exclusive],
    }
}

/// Adds a lock to a set that has at most one lock per object.
pub fn merge_lock(locks: &mut Vec<Lock>, new: Lock) {
    match locks.iter_mut().find(|lock| lock.object == new.object) {
        Some(lock) if lock.mode != new.mode => lock.mode = LockMode::Exclusive,
        Some(_) => {}
        None => locks.push(new),
    }
}

pub fn is_covered(locks: &[Lock], required: &Lock) -> bool {
    locks.iter().any(|lock| {
        lock.object == required.object && [required.mode, LockMode::Exclusive].contains(&lock.mode)
    })
}

pub fn have_conflict(first: &[Lock], second: &[Lock]) -> bool {
    first.iter().any(|lock| {
        let modes = list_conflicting_modes(lock.mode);
        second.iter().any(|other| other.object == lock.object && modes.contains(&other.mode))
    })
}

impl LockTable {
    /// Returns the task that `task` must wait for. It is the closest one ahead in some queue, so a
    /// release wakes one successor and not the whole queue.
    pub fn find_blocker(
        &self,
        task: TaskId,
        set: LockSet,
        duration: LockDuration,
    ) -> Option<Blocker> {
        if let Some(Owner { locks: positions, blocker: Some(blocker), .. }) = self.owners.get(&task)
            && positions.is_empty()
            && self.is_holding(blocker.task)
        {
            return Some(blocker.clone());
        }
        let find_last_before = |state: OwnerState, end: TaskId| {
            set.locks.iter().find_map(|lock| {
                let queue = self.queues.get(&lock.object)?;
                let modes = list_conflicting_modes(lock.mode).iter().map(|mode| *mode as u8);
                let has_conflict = |other: &TaskId| {
                    let other = self.owners[other].lock_set();
                    !set.is_disjoint(other, &lock.object) && !other.is_disjoint(set, &lock.object)
                };
                let modes =
                    modes.filter(|&mode| queue.counts[state as usize][usize::from(mode)] > 0);
                let candidates = modes.filter_map(|mode| {
                    let positions =
                        queue.positions.range((state, mode, TaskId::MIN)..(state, mode, end));
                    positions.map(|(_, _, task)| *task).rfind(has_conflict)
                });
                let task = candidates.max()?;
                Some(Blocker {
                    task,
                    request: self.owners[&task].request,
                    object: lock.object.clone(),
                })
            })
        };
        let waiter = match duration {
            LockDuration::Instant | LockDuration::UntilResolvedWithPriority => None,
            LockDuration::UntilResolved => find_last_before(OwnerState::Waiting, task),
        };
        waiter.or_else(|| find_last_before(OwnerState::Holding, TaskId::MAX))
    }

    /// Queues `task` behind `blocker`. Returns whether it gave up a position that it had before.
    /// With `is_starving`, it counts as having yielded already.
    pub fn enqueue(
        &mut self,
        task: TaskId,
        request: RequestId,
        mut set: LockSet,
        blocker: Blocker,
        is_starving: bool,
    ) -> bool {
        // A wait for an overdue holder can last as long as another shard's outage. Keeping queue
        // positions meanwhile would extend that outage to objects that are not in doubt.
        // A waiter that yields every time starves behind a series of slow holders, though.
        let has_yielded =
            is_starving || self.owners.get(&task).is_some_and(|owner| owner.has_yielded);
        let threshold =
            if has_yielded { DecisionDelay::LongOverdue } else { DecisionDelay::Overdue };
        if self.owners[&blocker.task].decision_delay >= threshold {
            set.locks = &[];
        }
        let previous = self.insert_owner(task, request, set, Some(blocker));
        previous.is_some_and(|previous| previous.lock_set() != set)
    }

    /// Makes `task` a holder. Returns whether it was waiting.
    pub fn hold(&mut self, task: TaskId, request: RequestId, locks: &[Lock]) -> bool {
        self.insert_owner(task, request, LockSet::new(locks), None).is_some()
    }

    /// Removes a waiter or a holder, and returns its request.
    pub fn release(&mut self, task: TaskId) -> Option<RequestId> {
        let owner = self.remove_owner(task)?;
        self.release_count += u64::from(owner.state == OwnerState::Holding);
        Some(owner.request)
    }

    /// How many holders have been released.
    pub fn release_count(&self) -> u64 {
        self.release_count
    }

    /// See [`HeldLocks::get_filter`].
    #[inline]
    pub fn get_held_filter(&self, mode: LockMode) -> &LockFilter {
        self.held_locks.get_filter(mode)
    }

    /// Returns the range with which `task` waits.
    pub fn get_range(&self, task: TaskId) -> Option<&NameRange> {
        self.owners.get(&task)?.range.as_deref()
    }

    pub fn set_will_hold(&mut self, task: TaskId) {
        self.owners.entry(task).and_modify(|owner| owner.will_hold = true);
    }

    pub fn will_hold(&self, task: TaskId) -> bool {
        self.owners.get(&task).is_some_and(|owner| owner.will_hold)
    }

    /// Yields each inode that a prepared transaction may replace or delete, with the owner of its lock.
    pub fn iter_written_inodes(&self) -> impl Iterator<Item = (TaskId, InodeId)> {
        let holders = self.owners.iter().filter(|(_, owner)| owner.state == OwnerState::Holding);
        holders.flat_map(|(&task, owner)| {
            owner.locks.iter().filter_map(move |lock| match (lock.mode, &lock.object) {
                (LockMode::Exclusive, &Object::Inode(id)) => Some((task, id)),
                _ => None,
            })
        })
    }

    pub fn is_holding(&self, task: TaskId) -> bool {
        self.owners.get(&task).is_some_and(|owner| owner.state == OwnerState::Holding)
    }

    #[inline]
    pub fn get_blocker(&self, task: TaskId) -> Option<&Blocker> {
        self.owners.get(&task)?.blocker.as_ref()
    }

    /// Returns the tasks that have a queue position for `object`.
    pub fn list_waiters(&self, object: &Object) -> Vec<TaskId> {
        let positions = self.queues.get(object).into_iter().flat_map(|queue| &queue.positions);
        let waiting = positions.take_while(|(state, ..)| *state == OwnerState::Waiting);
        waiting.map(|(.., task)| *task).collect()
    }

    pub fn has_waiter(&self, object: &Object) -> bool {
        let first = self.queues.get(object).and_then(|queue| queue.positions.first());
        first.is_some_and(|(state, ..)| *state == OwnerState::Waiting)
    }

    /// Whether an overdue holder conflicts with `lock`.
    pub fn has_overdue_holder(&self, lock: &Lock) -> bool {
        self.find_overdue_holder(std::slice::from_ref(lock)).is_some()
    }

    /// Returns the oldest of the most overdue holders that conflict with `locks`.
    pub fn find_overdue_holder(&self, locks: &[Lock]) -> Option<Blocker> {
        let queues = locks.iter().filter_map(|lock| Some((lock, self.queues.get(&lock.object)?)));
        let holders = queues.flat_map(|(lock, queue)| {
            list_conflicting_modes(lock.mode).iter().flat_map(move |&mode| {
                let to_position = |task| (OwnerState::Holding, mode as u8, task);
                let holders =
                    queue.positions.range(to_position(TaskId::MIN)..to_position(TaskId::MAX));
                holders.map(move |&(.., task)| (task, &self.owners[&task], &lock.object))
            })
        });
        let (task, owner, object) = holders
            .filter(|(_, owner, _)| owner.decision_delay > DecisionDelay::OnTime)
            .min_by_key(|(task, owner, _)| (Reverse(owner.decision_delay), *task))?;
        Some(Blocker { task, request: owner.request, object: object.clone() })
    }

    /// Returns whether the holder `task` had another `decision_delay` before.
    pub fn set_decision_delay(&mut self, task: TaskId, decision_delay: DecisionDelay) -> bool {
        let owner = self.owners.get_mut(&task).expect("a prepared transaction holds locks");
        std::mem::replace(&mut owner.decision_delay, decision_delay) != decision_delay
    }

    #[inline]
    pub fn has_conflicting_holder(&self, object: &Object, mode: LockMode) -> bool {
        self.get_held_filter(mode).may_have_object(object)
            && self.queues.get(object).is_some_and(|queue| {
                let counts = &queue.counts[OwnerState::Holding as usize];
                list_conflicting_modes(mode).iter().any(|other| counts[*other as usize] > 0)
            })
    }

    /// The number of objects that are held or waited for.
    pub fn object_count(&self) -> usize {
        self.queues.len()
    }

    pub fn iter_waits(&self) -> impl Iterator<Item = LockWait> {
        self.owners.values().filter_map(|owner| {
            let Blocker { request, object, .. } = owner.blocker.as_ref()?;
            Some(LockWait {
                waiter: owner.request,
                blocker: *request,
                object: format!("{object:?}"),
            })
        })
    }

    fn insert_owner(
        &mut self,
        task: TaskId,
        request: RequestId,
        LockSet { locks, range }: LockSet,
        blocker: Option<Blocker>,
    ) -> Option<Owner> {
        let previous = self.remove_owner(task);
        let state = if blocker.is_some() { OwnerState::Waiting } else { OwnerState::Holding };
        if state == OwnerState::Holding {
            self.held_locks.add_holder(locks);
        }
        for lock in locks {
            let queue = self.queues.entry(lock.object.clone()).or_default();
            let is_new = queue.positions.insert((state, lock.mode as u8, task));
            queue.counts[state as usize][lock.mode as usize] += u32::from(is_new);
        }
        let has_yielded =
            locks.is_empty() || previous.as_ref().is_some_and(|attempt| attempt.has_yielded);
        self.owners.insert(
            task,
            Owner {
                request,
                state,
                locks: locks.to_vec(),
                range: range.cloned().map(Box::new),
                blocker,
                decision_delay: DecisionDelay::OnTime,
                has_yielded,
                will_hold: false,
            },
        );
        previous
    }

    fn remove_owner(&mut self, task: TaskId) -> Option<Owner> {
        let owner = self.owners.remove(&task)?;
        if owner.state == OwnerState::Holding {
            self.held_locks.remove_holder(&owner.locks);
        }
        for lock in &owner.locks {
            if let Some(queue) = self.queues.get_mut(&lock.object) {
                let is_removed = queue.positions.remove(&(owner.state, lock.mode as u8, task));
                queue.counts[owner.state as usize][lock.mode as usize] -= u32::from(is_removed);
                if queue.positions.is_empty() {
                    self.queues.remove(&lock.object);
                }
            }
        }
        Some(owner)
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::LockMode::{Exclusive, Shared, Update};

    use super::LockDuration::{Instant, UntilResolved};
    use super::*;

    /// Requests one lock on a fixed object, and returns the task that blocks the request.
    fn request_lock(
        table: &mut LockTable,
        task: u64,
        mode: LockMode,
        duration: LockDuration,
    ) -> Option<u64> {
        let task = TaskId(0, task);
        let locks = [Lock { object: Object::Contents(InodeId::ROOT), mode }];
        let blocker = table.find_blocker(task, LockSet::new(&locks), duration);
        if let Some(blocker) = blocker.clone() {
            table.enqueue(task, RequestId::default(), LockSet::new(&locks), blocker, false);
        } else if duration == UntilResolved {
            table.hold(task, RequestId::default(), &locks);
        }
        blocker.map(|blocker| blocker.task.1)
    }

    #[test]
    fn a_waiting_reader_stops_later_transactions_but_not_instant_updates() {
        let table = &mut LockTable::default();
        assert_eq!(request_lock(table, 1, Update, UntilResolved), None);
        assert_eq!(request_lock(table, 2, Update, UntilResolved), None);
        assert_eq!(request_lock(table, 3, Shared, Instant), Some(2));
        assert_eq!(request_lock(table, 4, Update, UntilResolved), Some(3));
        assert_eq!(request_lock(table, 5, Update, Instant), None);
    }

    #[test]
    fn a_reader_behind_an_overdue_holder_stops_nobody() {
        let table = &mut LockTable::default();
        request_lock(table, 1, Update, UntilResolved);
        assert!(table.set_decision_delay(TaskId(0, 1), DecisionDelay::Overdue));
        assert_eq!(request_lock(table, 2, Shared, Instant), Some(1));
        assert_eq!(request_lock(table, 3, Update, UntilResolved), None);
    }

    #[test]
    fn a_reader_yields_again_only_to_a_long_overdue_holder() {
        for (decision_delay, expected) in
            [(DecisionDelay::Overdue, Some(2)), (DecisionDelay::LongOverdue, None)]
        {
            let table = &mut LockTable::default();
            let [first, second] = [1, 3].map(|number| TaskId(0, number));
            request_lock(table, 1, Update, UntilResolved);
            table.set_decision_delay(first, DecisionDelay::Overdue);
            request_lock(table, 2, Shared, Instant);
            request_lock(table, 3, Update, UntilResolved);
            assert_eq!(request_lock(table, 2, Shared, Instant), Some(1));
            table.set_decision_delay(second, decision_delay);
            table.release(first);
            assert_eq!(request_lock(table, 2, Shared, Instant), Some(3));
            assert_eq!(request_lock(table, 4, Update, UntilResolved), expected);
        }
    }

    #[test]
    fn exclusive_waiters_form_a_chain_and_leave_nothing_behind() {
        let table = &mut LockTable::default();
        for task in 1..=4 {
            assert_eq!(
                request_lock(table, task, Exclusive, UntilResolved),
                (task > 1).then(|| task - 1)
            );
        }
        for task in 1..4 {
            table.release(TaskId(0, task));
            assert_eq!(request_lock(table, task + 1, Exclusive, UntilResolved), None);
        }
        table.release(TaskId(0, 4));
        assert_eq!(table.object_count(), 0);
    }
}
