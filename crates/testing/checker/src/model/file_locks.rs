//! Locks on files, as `docs/spec/file-locks.md` specifies them.

use flushline_history::Completion;
use flushline_protocol::Errno::*;
use flushline_protocol::{
    FileLock, HeldFileLock, InodeId, LOCK_BUCKET_COUNT, LockRange, MAX_FILE_BYTES,
    MAX_LOCKS_PER_BUCKET, RequestId, Sequence, Success,
};

use super::Effect;
use super::evaluation::{Checked, Evaluation, require_condition};

fn check_range(range: LockRange) -> Checked<()> {
    require_condition(range.first <= range.last && range.last <= MAX_FILE_BYTES, EINVAL)
}

/// `margin` is 1 if adjoining ranges count too.
fn overlaps(first: LockRange, second: LockRange, margin: u64) -> bool {
    first.family == second.family
        && first.first <= second.last + margin
        && second.first <= first.last + margin
}

fn is_held_by(held: &HeldFileLock, handle: RequestId) -> bool {
    (held.client, held.handle) == (handle.client, handle.sequence)
}

fn is_conflict(held: &HeldFileLock, handle: RequestId, lock: &FileLock) -> bool {
    !is_held_by(held, handle)
        && overlaps(held.lock.range, lock.range, 0)
        && (held.lock.is_exclusive || lock.is_exclusive)
}

fn remove_range(
    locks: &[HeldFileLock],
    handle: RequestId,
    removed: LockRange,
) -> Vec<HeldFileLock> {
    let split_lock = |&held: &HeldFileLock| {
        let range = held.lock.range;
        if !is_held_by(&held, handle) || !overlaps(range, removed, 0) {
            return [Some(held), None];
        }
        let lower =
            (range.first < removed.first).then(|| LockRange { last: removed.first - 1, ..range });
        let upper =
            (range.last > removed.last).then(|| LockRange { first: removed.last + 1, ..range });
        [lower, upper].map(|range| {
            Some(HeldFileLock { lock: FileLock { range: range?, ..held.lock }, ..held })
        })
    };
    locks.iter().flat_map(split_lock).flatten().collect()
}

impl<'a> Evaluation<'a> {
    pub fn lock_file(&mut self, inode: InodeId, sequence: Sequence, mut lock: FileLock) -> Checked {
        let (handle, locks) = self.read_locks(inode, sequence, lock.range)?;
        require_condition(!locks.iter().any(|held| is_conflict(held, handle, &lock)), EAGAIN)?;
        let (mut locks, requested) = (remove_range(locks, handle, lock.range), lock);
        let is_merged = |held: &mut HeldFileLock| {
            is_held_by(held, handle)
                && held.lock.is_exclusive == requested.is_exclusive
                && overlaps(held.lock.range, requested.range, 1)
        };
        for HeldFileLock { lock: FileLock { range, .. }, .. } in locks.extract_if(.., is_merged) {
            (lock.range.first, lock.range.last) =
                (range.first.min(lock.range.first), range.last.max(lock.range.last));
        }
        locks.push(HeldFileLock { client: handle.client, handle: sequence, lock });
        self.write_locks(inode, locks)
    }

    pub fn unlock_file(&mut self, inode: InodeId, sequence: Sequence, range: LockRange) -> Checked {
        let (handle, locks) = self.read_locks(inode, sequence, range)?;
        self.write_locks(inode, remove_range(locks, handle, range))
    }

    /// Of several conflicting locks, it returns the one that the client got.
    pub fn test_lock(&mut self, inode: InodeId, sequence: Sequence, lock: &FileLock) -> Checked {
        check_range(lock.range)?;
        let handle = RequestId { client: self.id.client, sequence };
        let locks = self.get_state(inode.shard())?.get_locks(inode);
        let conflicts = locks.iter().copied().filter(|held| is_conflict(held, handle, lock));
        let is_returned = |held: &HeldFileLock| matches!(self.completion, Some(Completion::Finished { result: Ok(Success::LockConflict(Some(returned))), .. }) if returned == held);
        Ok(Success::LockConflict(conflicts.max_by_key(is_returned)))
    }

    /// Call it when `handle` closes.
    pub fn release_locks(&mut self, inode: InodeId, handle: RequestId) -> Checked<()> {
        let locks = self.get_state(inode.shard())?.get_locks(inode);
        if locks.iter().any(|held| is_held_by(held, handle)) {
            let locks = locks.iter().copied().filter(|held| !is_held_by(held, handle)).collect();
            self.footprint.effects.push(Effect::SetLocks { inode, locks });
        }
        Ok(())
    }

    fn read_locks(
        &self,
        inode: InodeId,
        sequence: Sequence,
        range: LockRange,
    ) -> Checked<(RequestId, &'a [HeldFileLock])> {
        check_range(range)?;
        let (handle, state) =
            (RequestId { client: self.id.client, sequence }, self.get_state(inode.shard())?);
        require_condition(state.has_handle(inode, handle), EBADF)?;
        Ok((handle, state.get_locks(inode)))
    }

    fn write_locks(&mut self, inode: InodeId, locks: Vec<HeldFileLock>) -> Checked {
        let bucket = self.id.client.0 % LOCK_BUCKET_COUNT;
        let lock_count =
            locks.iter().filter(|held| held.client.0 % LOCK_BUCKET_COUNT == bucket).count();
        require_condition(lock_count <= MAX_LOCKS_PER_BUCKET, ENOLCK)?;
        self.footprint.effects.push(Effect::SetLocks { inode, locks });
        Ok(Success::Done)
    }
}
