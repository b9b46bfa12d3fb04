//! What a task is called and what it can wait for. A task that cannot finish changes nothing, parks, and
//! later runs from the start.

use flushline_namespace::value::MalformedRecord;
use flushline_protocol::codec::DecodeError;
use flushline_protocol::{InodeId, ShardId, Timestamp};
use flushline_store::{CacheMiss, ReadToken};

pub const NANOS_PER_MILLI: u64 = 1_000_000;

/// Orders tasks in the lock queues: by the invocation of their call, in nanoseconds of the local
/// clock, then by arrival.
///
/// A call keeps its age on every participant, after an abort and under a new leader, so it waits
/// only for older calls. By arrival alone it would wait for a whole queue each time, meanwhile
/// holding locks on earlier shards. The call's wall-clock time would starve a client whose clock is
/// ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub i64, pub u64);

impl TaskId {
    pub const MIN: Self = Self(i64::MIN, 0);
    pub const MAX: Self = Self(i64::MAX, u64::MAX);

    pub fn compute_age_ms(self, now: Timestamp) -> u64 {
        (now.0 as i64).abs_diff(self.0) / NANOS_PER_MILLI
    }
}

/// What a parked task waits for. Waking a task early is always harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wait {
    Block(ReadToken),
    /// The store may start another disk read. The oldest calls go first.
    ReadSlot,
    /// The given task leaves the lock queues, or its transaction is resolved.
    LockRelease(TaskId),
    Completion(TaskId),
    LogSpace,
    /// A transaction message, whose handler wakes the task by its id.
    Message,
    /// The next timer tick, so that a long task does not delay the others.
    Tick,
    /// Another shard confirms that this one has lost no entries.
    PeerCheck,
    /// Any message of the given shard, or the next timer tick.
    Pong(ShardId),
    /// A snapshot no longer fences the given striped directory.
    FenceRelease(InodeId),
    /// The holders of a recalled lease have acknowledged or expired.
    Lease(flushline_lease::WaitKey),
    /// The file locks on the given inode change, or a cleanup begins.
    FileLockChange(InodeId),
    /// The allowance of the given quota changes, or a demand for it is answered.
    Allowance(flushline_protocol::QuotaId),
    /// The transaction whose locks the given task holds is resolved. The waiter needs none of those locks.
    Resolution(TaskId),
}

/// Why a task did not finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Wait(Wait),
    /// The last record that the task read has a valid checksum but no meaning. The task runs again
    /// after a repair of that record, and is interrupted if it is still malformed then.
    Malformed,
}

pub type TaskResult<T = ()> = Result<T, Stop>;

impl From<CacheMiss> for Stop {
    fn from(CacheMiss(token): CacheMiss) -> Self {
        Self::Wait(Wait::Block(token))
    }
}

impl From<MalformedRecord> for Stop {
    fn from(_: MalformedRecord) -> Self {
        Self::Malformed
    }
}

impl From<DecodeError> for Stop {
    fn from(_: DecodeError) -> Self {
        Self::Malformed
    }
}
