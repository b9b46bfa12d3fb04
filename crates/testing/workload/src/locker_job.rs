//! A worker that takes, tests and releases locks on a few files that all such workers share.

use std::time::Duration;

use flushline_client_core::AUTOMATIC_ID;
use flushline_protocol::{
    Errno, FileKind, FileLock, InodeId, LockFamily, LockRange, MAX_FILE_BYTES, Operation, Sequence,
    Success,
};
use flushline_random::Random;

use crate::targets::Targets;

const FILE_COUNT: u64 = 3;
/// Ranges lie within these bytes, or reach the end of the file.
const BYTE_COUNT: u64 = 8;
pub(crate) const CALL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct LockerJob {
    inode: InodeId,
    handle: Option<Sequence>,
    /// The lock that the last call could not take.
    refused_lock: Option<FileLock>,
    last_operation: Option<Operation>,
}

fn sample_range(random: &mut Random) -> LockRange {
    let first = random.sample_below(BYTE_COUNT);
    let last = match random.sample_below(40) {
        0 => MAX_FILE_BYTES + 1,
        1 => first.saturating_sub(1),
        2..6 => MAX_FILE_BYTES,
        6..16 => return LockRange::for_whole_file(LockFamily::Flock),
        _ => first + random.sample_below(3),
    };
    LockRange { family: LockFamily::Record, first, last }
}

impl LockerJob {
    /// Returns `None` if the namespace has no file.
    pub fn build_operation(&mut self, targets: &mut Targets) -> Option<Operation> {
        let leaf_number = targets.random.sample_below(FILE_COUNT);
        let directory = targets.get_leaf(leaf_number).or_else(|| targets.get_leaf(0))?;
        let Some(handle) = self.handle else {
            self.inode = directory.get_first_file()?;
            return Some(
                self.last_operation
                    .insert(Operation::Open { inode: self.inode, access: 0 })
                    .clone(),
            );
        };
        let (inode, random) = (self.inode, &mut targets.random);
        let (range, is_exclusive) = (sample_range(random), random.sample_bool(0.5));
        let lock = FileLock { range, is_exclusive, pid: random.sample_below(3) as u32 };
        let operation = match (random.sample_below(20), self.refused_lock.take()) {
            (0..2, Some(lock)) => Operation::TestLock { inode, handle, lock, waits: true },
            (0..8, _) => Operation::LockFile { inode, handle, lock },
            (8..12, _) => Operation::UnlockFile { inode, handle, range },
            (12..14, _) => Operation::TestLock { inode, handle, lock, waits: false },
            (14..16, _) => Operation::Close { inode, handle },
            // The next release must follow it, usually from another shard.
            _ => {
                let directory = targets.sample_directory();
                let key = targets.create_unique_key(directory);
                let (parent, name, kind) = (key.parent.id, key.name, FileKind::File);
                Operation::Create { parent, name, id: AUTOMATIC_ID, kind, mode: 0o644, device: 0 }
            }
        };
        Some(self.last_operation.insert(operation).clone())
    }

    pub fn apply_result(&mut self, result: Result<Success, Errno>) {
        match (self.last_operation.take(), result) {
            (_, Ok(Success::Opened { handle })) => self.handle = Some(handle),
            // After its client's death, the worker belongs to another.
            (Some(Operation::Close { .. }), _) | (_, Err(Errno::EBADF)) => self.handle = None,
            (Some(Operation::LockFile { lock, .. }), Err(Errno::EAGAIN)) => {
                self.refused_lock = Some(lock)
            }
            _ => {}
        }
    }
}
