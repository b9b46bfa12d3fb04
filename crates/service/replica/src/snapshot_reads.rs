//! Executes simple reads on a snapshot at the durable frontier, on any thread, and looks up the records of
//! the other requests.
//!
//! A read gets a result only if nothing that it observes had an unsaved change when the snapshot was
//! taken. No output leaves while a snapshot is in use, so every later mutation is concurrent with the read.
//! The leader still checks the session and the locks, and the reply waits for a read round.

use std::ops::Range;

use flushline_namespace::key::Key;
use flushline_namespace::value::MalformedRecord;
use flushline_namespace::{View, execute_call};
use flushline_protocol::{
    EncodedOutcome, EncodedOutcomes, InodeId, Lock, LockMode, LogPosition, Name, Object, Operation,
    PackedEntries, Request, ShardId,
};
use flushline_store::{BatchLookup, LookupBatch, ReadJob, Reader, Undecided};

use crate::attempt::Attempt;
use crate::lookup_plan::LookupPlan;

/// It is shared by consecutive batches of requests, and dropped before any other input.
pub struct Snapshot {
    pub reader: Reader,
    pub shard: ShardId,
    pub frontier: LogPosition,
    /// How many holders the lock table had released. `None` if the table was empty.
    pub release_count: Option<u64>,
}

/// The results for one batch. The default has none.
#[derive(Default)]
pub struct SnapshotResults {
    frontier: LogPosition,
    release_count: Option<u64>,
    /// For each request, its index in `outcomes` and its part of `locks`.
    items: Vec<Option<(usize, Range<usize>)>>,
    outcomes: EncodedOutcomes,
    locks: Vec<Lock>,
    /// The argument of [`flushline_store::Store::record_searches`].
    pub search_count: u64,
    /// Has the keys of all requests, so that the leader need not search for those of the mutations.
    pub lookups: Option<LookupBatch>,
}

#[derive(Clone, Copy)]
pub struct SnapshotRead<'a> {
    pub position: LogPosition,
    pub outcome: EncodedOutcome<'a>,
    /// Unless the lock table was empty, its release count and the locks of the read.
    pub locks: Option<(u64, &'a [Lock])>,
}

impl SnapshotResults {
    /// `index` is that of a request in its batch.
    #[inline]
    pub fn get_read(&self, index: usize) -> Option<SnapshotRead<'_>> {
        let (outcome_index, lock_range) = self.items.get(index)?.clone()?;
        Some(SnapshotRead {
            position: self.frontier,
            outcome: self.outcomes.get(outcome_index),
            locks: self.release_count.map(|count| (count, &self.locks[lock_range])),
        })
    }

    pub fn has_read(&self, index: usize) -> bool {
        self.items.get(index).is_some_and(Option::is_some)
    }
}

/// Whether the result of `request` follows from single records alone. A predecessor may execute after
/// the snapshot was taken.
fn is_simple_read(request: &Request) -> bool {
    use flushline_protocol::OperationKind::*;
    request.after.is_none()
        && matches!(
            request.call.operation.kind(),
            Lookup | LookupParent | Getattr | GetPermissions | Readlink | Getxattr | Listxattr
        )
}

impl Snapshot {
    pub fn execute_reads(&self, attempts: &[Attempt]) -> SnapshotResults {
        let requests = attempts.iter().map(|attempt| &attempt.request).enumerate();
        let mut job = self.reader.start_job(3 * attempts.len());
        let mut plan = LookupPlan::default();
        job.lookups_mut().reset(attempts.len());
        let mut planner = plan.extend_batch(&mut job, self.shard);
        for (index, request) in requests.clone() {
            planner.add_operation(index, &request.call.operation);
        }
        planner.search_keys();
        let mut view =
            SnapshotView { snapshot: self, job, locks: Vec::new(), ignores_updates: true };
        let mut outcomes = EncodedOutcomes::with_capacity(attempts.len());
        let execute_read = |(index, request): (usize, &Request)| {
            view.job.lookups_mut().select_group(index);
            let first_lock = view.locks.len();
            // Only a getattr returns the parts of a directory that its entries change.
            view.ignores_updates = !matches!(request.call.operation, Operation::Getattr { .. });
            let execution = is_simple_read(request)
                .then(|| execute_call(&mut view, request.id, &request.call))?;
            Some((outcomes.push(&execution.ok()?.result.into()), first_lock..view.locks.len()))
        };
        SnapshotResults {
            frontier: self.frontier,
            release_count: self.release_count,
            items: requests.map(execute_read).collect(),
            outcomes,
            search_count: view.job.count_searches(),
            locks: view.locks,
            lookups: Some(view.job.into_lookups()),
        }
    }
}

/// The leader has to execute the read itself.
struct Declined;

impl From<MalformedRecord> for Declined {
    fn from(_: MalformedRecord) -> Self {
        Self
    }
}

struct SnapshotView<'a> {
    snapshot: &'a Snapshot,
    job: ReadJob<'a>,
    locks: Vec<Lock>,
    ignores_updates: bool,
}

impl SnapshotView<'_> {
    #[inline(always)]
    fn read_key(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<&[u8]>, Declined> {
        if shard != self.snapshot.shard {
            return Err(Declined);
        }
        self.job.get(key, self.ignores_updates).map_err(|Undecided| Declined)
    }
}

impl View for SnapshotView<'_> {
    type Interrupt = Declined;

    #[inline(always)]
    fn lock_object(&mut self, object: Object, mode: LockMode) {
        if self.snapshot.release_count.is_some() {
            self.locks.push(Lock { object, mode });
        }
    }

    #[inline(always)]
    fn read_object(&mut self, object: Object, mode: LockMode) -> Result<Option<&[u8]>, Declined> {
        let (shard, key) = (object.shard(), Key::for_object(&object).ok_or(Declined)?);
        self.lock_object(object, mode);
        self.read_key(shard, &key)
    }

    #[inline(always)]
    fn read_entry(
        &mut self,
        parent: InodeId,
        name: &Name,
        mode: LockMode,
    ) -> Result<Option<&[u8]>, Declined> {
        if self.snapshot.release_count.is_some() {
            self.lock_object(Object::Entry(parent, name.clone()), mode);
        }
        self.read_key(parent.shard(), &Key::for_entry(parent, name))
    }

    fn list_entries(
        &mut self,
        _: InodeId,
        _: Option<&Name>,
        _: usize,
    ) -> Result<(PackedEntries, bool), Declined> {
        Err(Declined)
    }
}
