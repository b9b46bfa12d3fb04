//! Takes, releases and tests file locks.
//!
//! No transaction reads or writes a lock or a handle, so these calls never wait for the lock table. A mutation's
//! reply waits for its own entry, and a test's for every entry, so each depends only on saved locks.

use std::ops::ControlFlow;

use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    Errno, FileLock, HeldFileLock, InodeId, LockRange, MAX_LOCK_WAIT, MAX_LOCKS_PER_BUCKET,
    Operation, Outcome, Refusal, RequestId, Success, codec,
};
use flushline_store::Store;

use super::RequestExecutor;
use super::reads::send_read_reply;
use crate::attempt::Attempt;
use crate::gate::Reply;
use crate::leader::executed_records::{read_record, read_value, scan_prefix};
use crate::leader::rules::requests::refuse_request;
use crate::leader::state::file_locks::{LOCKING_HANDLE, build_bucket_key, build_handle_key};
use crate::leader::state::revocations::{EraDelay, build_era_key};
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

impl RequestExecutor<'_> {
    /// Requires an operation of which [`flushline_protocol::OperationKind::is_file_lock`] holds.
    pub(super) fn run_file_lock_request(
        &mut self,
        task_id: TaskId,
        attempt: &Attempt,
        validity: Result<(), Errno>,
    ) -> TaskResult {
        let (id, operation) = (attempt.request.id, &attempt.request.call.operation);
        let (inode, handle, range, lock) = match *operation {
            Operation::LockFile { inode, handle, lock } => (inode, handle, lock.range, Some(lock)),
            Operation::UnlockFile { inode, handle, range } => (inode, handle, range, None),
            _ => return self.run_lock_test(task_id, attempt, validity),
        };
        let era_delay = match lock {
            Some(_) => self.state.revocations.read_era_delay(self.context)?,
            None => EraDelay::None,
        };
        if matches!(era_delay, EraDelay::Pending) {
            return self.wait_for_lock_change(attempt, inode);
        }
        let (owner, store) = (RequestId { sequence: handle, ..id }, self.context.node.store_mut());
        let mut result = match validity {
            Ok(()) => plan_bucket(store, inode, owner, range, lock)?,
            Err(errno) => Err(errno),
        };
        let mut draft = self.state.draft_entry(self.context, &[])?;
        if result.is_ok() && self.context.lacks_space(operation) {
            result = Err(Errno::ENOSPC);
            draft.mark_out_of_space(self.context);
        }
        if let Ok(locks) = &result {
            draft.write_file_locks(inode, id.client, locks);
            draft.put(&build_handle_key(inode, id.client, handle), &LOCKING_HANDLE);
        }
        if let EraDelay::Elapsed(era) = era_delay {
            draft.put(&build_era_key(), &era);
        }
        self.append_result(attempt, draft, result.map(drop));
        Ok(())
    }

    /// The request also runs again after each cleanup.
    fn wait_for_lock_change(&mut self, attempt: &Attempt, inode: InodeId) -> TaskResult {
        if self.scheduler.is_congested() {
            return refuse_request(self.context, attempt, Refusal::Overloaded);
        }
        self.state.file_lock_waits.add_waiter(inode);
        Err(Stop::Wait(Wait::FileLockChange(inode)))
    }

    fn run_lock_test(
        &mut self,
        task_id: TaskId,
        attempt: &Attempt,
        validity: Result<(), Errno>,
    ) -> TaskResult {
        let Operation::TestLock { inode, handle, lock, waits } = attempt.request.call.operation
        else {
            unreachable!("the caller executes the mutations")
        };
        let owner = RequestId { sequence: handle, ..attempt.request.id };
        let conflict = find_conflict(self.context.node.store_mut(), inode, owner, lock)?;
        let age_ms = task_id.compute_age_ms(self.context.now);
        if waits
            && validity.is_ok()
            && conflict.is_some()
            && age_ms < MAX_LOCK_WAIT.as_millis() as u64
        {
            return self.wait_for_lock_change(attempt, inode);
        }
        let outcome = &Outcome::from(validity.map(|()| Success::LockConflict(conflict)));
        let position = *self.context.node.executed_position();
        send_read_reply(self.context, Reply { to: attempt, position, outcome });
        Ok(())
    }
}

/// Returns the bucket of `owner` once that has `lock` instead of its locks in `range`.
fn plan_bucket(
    store: &mut Store,
    inode: InodeId,
    owner: RequestId,
    range: LockRange,
    lock: Option<FileLock>,
) -> TaskResult<Result<Vec<HeldFileLock>, Errno>> {
    if read_value(store, &build_handle_key(inode, owner.client, owner.sequence))?.is_none() {
        return Ok(Err(Errno::EBADF));
    }
    if let Some(lock) = lock
        && find_conflict(store, inode, owner, lock)?.is_some()
    {
        return Ok(Err(Errno::EAGAIN));
    }
    let locks = read_record(store, &build_bucket_key(inode, owner.client))?.unwrap_or_default();
    let locks = replace_range(locks, owner, range, lock);
    Ok(if locks.len() > MAX_LOCKS_PER_BUCKET { Err(Errno::ENOLCK) } else { Ok(locks) })
}

fn is_owned_by(held: &HeldFileLock, owner: RequestId) -> bool {
    (held.client, held.handle) == (owner.client, owner.sequence)
}

fn has_overlap(first: LockRange, second: LockRange) -> bool {
    first.family == second.family && first.first <= second.last && second.first <= first.last
}

fn find_conflict(
    store: &mut Store,
    inode: InodeId,
    owner: RequestId,
    lock: FileLock,
) -> TaskResult<Option<HeldFileLock>> {
    let prefix = Key::from_parts(Table::FileLock, inode.0, &[]);
    let mut start = prefix.clone();
    loop {
        let mut conflicts = Vec::new();
        scan_prefix(store, &prefix, &start.clone(), |key, value| {
            start = Key::from(key).into_successor();
            conflicts = codec::decode::<Vec<HeldFileLock>>(value)?;
            conflicts.retain(|held| {
                let excludes = held.lock.is_exclusive
                    || lock.is_exclusive && !Mutant::LockIgnoresSharedHolder.is_active();
                excludes && has_overlap(held.lock.range, lock.range) && !is_owned_by(held, owner)
            });
            Ok(if conflicts.is_empty() {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        if conflicts.is_empty() {
            return Ok(None);
        }
        // `discard-damage` can remove a handle, whose locks nothing would release then.
        for held in conflicts {
            if read_value(store, &build_handle_key(inode, held.client, held.handle))?.is_some()
                || Mutant::CloseKeepsFileLocks.is_active()
            {
                return Ok(Some(held));
            }
        }
    }
}

/// The locks of one owner and family stay disjoint, and none adjoins another of its mode.
fn replace_range(
    locks: Vec<HeldFileLock>,
    owner: RequestId,
    range: LockRange,
    mut new_lock: Option<FileLock>,
) -> Vec<HeldFileLock> {
    let mut result = Vec::with_capacity(locks.len() + 2);
    let extended_range =
        LockRange { first: range.first.saturating_sub(1), last: range.last + 1, ..range };
    for held in locks {
        let old = held.lock.range;
        if !is_owned_by(&held, owner) || !has_overlap(old, extended_range) {
            result.push(held);
        } else if let Some(FileLock { range: merged, .. }) =
            new_lock.as_mut().filter(|lock| lock.is_exclusive == held.lock.is_exclusive)
        {
            (merged.first, merged.last) = (merged.first.min(old.first), merged.last.max(old.last));
        } else {
            let before =
                (old.first < range.first).then(|| LockRange { last: range.first - 1, ..old });
            let after = (old.last > range.last).then(|| LockRange { first: range.last + 1, ..old });
            let remainders = before.into_iter().chain(after);
            result.extend(
                remainders
                    .map(|range| HeldFileLock { lock: FileLock { range, ..held.lock }, ..held }),
            );
        }
    }
    result.extend(new_lock.map(|lock| HeldFileLock {
        client: owner.client,
        handle: owner.sequence,
        lock,
    }));
    result
}

#[test]
fn ranges_equal_a_map_of_bytes_and_are_maximal() {
    const BYTE_COUNT: u64 = 12;
    let (mut random, owner) = (flushline_random::Random::new(1), RequestId::default());
    let (mut locks, mut expected) = (Vec::new(), [None; BYTE_COUNT as usize]);
    for _ in 0..10_000 {
        let first = random.sample_below(BYTE_COUNT);
        let last =
            first + random.sample_below(BYTE_COUNT - first).min(random.sample_below(BYTE_COUNT));
        let range = LockRange { family: flushline_protocol::LockFamily::Record, first, last };
        let mode = random.sample_choice(&[None, Some(false), Some(true)]);
        let lock = mode.map(|is_exclusive| FileLock { range, is_exclusive, pid: 0 });
        locks = replace_range(locks, owner, range, lock);
        expected[first as usize..=last as usize].fill(mode);

        let mut actual = [None; BYTE_COUNT as usize];
        for HeldFileLock { lock, .. } in &locks {
            for byte in lock.range.first..=lock.range.last {
                assert_eq!(actual[byte as usize].replace(lock.is_exclusive), None);
            }
        }
        let run_count = expected.chunk_by(PartialEq::eq).filter(|run| run[0].is_some()).count();
        assert_eq!((actual, locks.len()), (expected, run_count));
    }
}
