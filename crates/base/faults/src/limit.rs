//! Limits that a simulated run can shrink, so that a small load overflows them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use strum::EnumCount;

/// The keys of a campaign's `[limits]`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::EnumCount,
)]
#[serde(rename_all = "snake_case")]
pub enum LimitName {
    /// The stored bytes in one page of a scan.
    ScanPageBytes,
    /// The bytes that one step of a digest visits.
    DigestStepBytes,
    /// The bytes that one step of a backup's read visits.
    BackupStepBytes,
    /// The shards that a backup reads at once.
    BackupReads,
    /// The subscriptions of a leader.
    Subscriptions,
    /// The changes whose notices wait for a transaction.
    DelayedChanges,
    /// The entries or attributes in the results of one snapshot of a striped directory, while no
    /// reader has waited for 250 ms.
    BatchResultItems,
    /// The sessions in a leader's cache.
    CachedSessions,
    /// The reply slots that one entry deletes.
    DeletedSlots,
    /// The mutations of a session on one shard, from the oldest unresolved one.
    UnacknowledgedMutations,
    /// The handles or clients that one run of the reclaiming task visits.
    ReclaimSteps,
    /// The sessions that one run of the releasing task visits.
    ReleaseSteps,
    /// The tasks that a leader runs in one iteration.
    TasksPerAdvance,
    /// The parked requests, held messages and prepares of a leader, and the inputs of a frozen replica.
    Waiters,
    /// The changes of entries that a leader remembers for path resolution.
    PathChanges,
    /// The records that one step of a repair, or of loading transactions, visits.
    StepRecords,
    /// The decisions that one entry retires.
    RetiredDecisions,
    /// The bytes in one page of a repair.
    RepairPageBytes,
    /// The entries that a leader has proposed but not applied.
    UnappliedEntries,
    /// The chunks of a snapshot that are in flight.
    SnapshotWindowChunks,
    /// The bytes in one chunk of a snapshot.
    SnapshotChunkBytes,
    /// The entries that a leader keeps for a follower in memory, until they are written to its disk.
    SnapshotBacklogBytes,
    /// The consensus messages that wait for a flush of the term and vote.
    HeldMessages,
    /// The bytes in one append.
    AppendBytes,
    /// The unacknowledged appends to one follower.
    AppendsInFlight,
    /// The entries that a replica applies in one iteration.
    AppliedPerAdvance,
    /// The block reads of a store that are in flight.
    PendingReads,
    /// The key ranges that a store knows to hold only tombstones.
    EmptyRanges,
    /// The tombstones that all scans of one iteration visit.
    TombstonesPerRound,
    /// The consecutive tombstones that a scan visits without recording their range.
    SkippedTombstones,
    /// The tables after which a compaction commits a manifest.
    TablesPerCommit,
    /// The bytes in one read of a scrub of the log.
    ScrubReadBytes,
    /// The extended attributes that stay in the record of their inode.
    InlineXattrBytes,
    /// Those in an overflow record. Larger ones stay in the record of their inode, as before disk format 6.
    OverflowXattrBytes,
    /// The milliseconds for which a transaction waits while older ones finish.
    TransactionBacklogMs,
    /// The recent calls on a directory from which on its transactions skip their fetches.
    PopularDirectoryCalls,
    /// The unanswered fetches of a leader to one other shard.
    FetchWindow,
    /// The bytes in the admission queue of a leader.
    AdmissionBytes,
    /// The new requests that one iteration executes. The others enter the admission queue.
    IterationCost,
    /// The objects on which a leader has granted leases.
    LeasedObjects,
    /// The bytes that the changelog of a shard retains.
    ChangelogBytes,
    /// The size of a tree, in tables, from which on a snapshot copies them.
    CopiedTables,
}

thread_local! {
    static THREAD_VALUES: [Cell<Option<NonZeroU16>>; LimitName::COUNT] =
        const { [const { Cell::new(None) }; LimitName::COUNT] };
}

/// The bound of a queue, cache, batch or step.
#[derive(Clone, Copy, Debug)]
pub struct Limit<T> {
    name: LimitName,
    value: T,
}

impl<T: Ord + From<u16>> Limit<T> {
    pub const fn new(name: LimitName, value: T) -> Self {
        Self { name, value }
    }

    /// Returns the value that a real process uses.
    pub fn get_real_value(self) -> T {
        self.value
    }

    /// Returns the value, unless this thread simulates a run with a smaller one.
    #[inline]
    pub fn get(self) -> T {
        match THREAD_VALUES.with(|values| values[self.name as usize].get()) {
            None => self.value,
            Some(shrunk_value) => self.value.min(shrunk_value.get().into()),
        }
    }
}

impl LimitName {
    /// Runs `function` with `limits` in force on the calling thread only.
    pub fn shrink_during<T>(
        limits: &BTreeMap<Self, NonZeroU16>,
        function: impl FnOnce() -> T,
    ) -> T {
        THREAD_VALUES.with(|values| {
            limits.iter().for_each(|(&limit, &value)| values[limit as usize].set(Some(value)));
            let result = function();
            values.iter().for_each(|value| value.set(None));
            result
        })
    }
}

#[cfg(test)]
mod tests {
    use super::LimitName::{AppendBytes, Waiters};
    use super::*;

    #[test]
    fn limit_shrinks_only_during_the_call_and_never_grows() {
        let limits = [(Waiters, NonZeroU16::new(8).unwrap())].into();
        let get_values = || {
            [(Waiters, 100u64), (Waiters, 4), (AppendBytes, 100)]
                .map(|(name, value)| Limit::new(name, value).get())
        };
        assert_eq!(LimitName::shrink_during(&limits, get_values), [8, 4, 100]);
        assert_eq!(get_values(), [100, 4, 100]);
    }
}
