//! Executes simple reads on a snapshot of the executed state, on any thread, and looks up the records of the
//! other requests.
//!
//! No output leaves while a snapshot is in use, so every later mutation is concurrent with its reads. The
//! leader still checks the session and the locks, and the reply waits for a read round and for the entries
//! that the read has observed.

use std::ops::Range;
use std::sync::Arc;

use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::MalformedRecord;
use flushline_namespace::{View, execute_call};
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    InodeId, Lock, LockMode, LogPosition, Lsn, Name, Object, Outcome, OutcomeLocation,
    PackedEntries, Request, ShardId, SharedOutcome,
};
use flushline_store::{BatchLookup, LookupBatch, ReadCounts, ReadJob, Reader, Undecided};

use crate::attempt::Attempt;
use crate::context::ReplicaContext;
use crate::leader::executed_records::{PageBuilder, find_page_bounds};
use crate::leader::locks::{LockDuration, LockSet, LockTable, NameRange};
use crate::leader::unsaved_entries::{ObjectHash, TimeChanges};
use crate::leader::wait::TaskId;
use crate::lock_filter::LockFilter;
use crate::lookup_plan::LookupPlan;

const TYPICAL_OUTCOME_BYTES: usize = 64;

/// It is shared by consecutive batches of requests, and dropped before any other input.
pub struct Snapshot {
    reader: Reader,
    shard: ShardId,
    origin: SnapshotOrigin,
    /// `None` if the lock table was empty.
    held_filter: Option<LockFilter>,
    time_changes: TimeChanges,
    pub can_list: bool,
}

/// The leader's state at the creation of a snapshot.
#[derive(Clone, Copy, Default)]
struct SnapshotOrigin {
    frontier: LogPosition,
    executed_lsn: Lsn,
    /// How many holders the lock table had released.
    release_count: u64,
}

/// The results for one batch. The default has none.
#[derive(Default)]
pub struct SnapshotResults {
    origin: SnapshotOrigin,
    /// One for each request.
    items: Vec<Option<ResultItem>>,
    /// One for each request, so that the leader need not load the names of reads.
    object_hashes: Vec<Option<ObjectHash>>,
    /// Present unless `items` is empty.
    outcomes: Option<Arc<Vec<u8>>>,
    locks: Vec<Lock>,
    /// Has the keys of the requests without a result, so that the leader need not search for them.
    pub lookups: Option<(LookupBatch, ReadCounts)>,
}

struct ResultItem {
    outcome: OutcomeLocation,
    /// Its part of [`SnapshotResults::locks`]: those that a holder may have blocked.
    lock_indexes: Range<u32>,
    /// The later of the frontier and the last entry that the read has observed.
    lsn: Lsn,
    name_range: Option<Box<NameRange>>,
}

#[derive(Clone, Copy)]
pub struct SnapshotRead<'a> {
    results: &'a SnapshotResults,
    item: &'a ResultItem,
}

impl SnapshotResults {
    /// `index` is that of a request in its batch.
    #[inline]
    pub fn get_read(&self, index: usize) -> Option<SnapshotRead<'_>> {
        Some(SnapshotRead { results: self, item: self.items.get(index)?.as_ref()? })
    }

    /// Another core has written them.
    pub fn prefetch_reads(&self) {
        prefetch_value(&self.items[..]);
        prefetch_value(&self.object_hashes[..]);
    }

    /// Returns the [`ObjectHash::for_operation`] of `request`, which has `index` in its batch.
    #[inline]
    pub fn get_object_hash(&self, index: usize, request: &Request) -> Option<ObjectHash> {
        let hash = self.object_hashes.get(index).copied();
        hash.unwrap_or_else(|| ObjectHash::for_operation(&request.call.operation))
    }

    pub fn has_read(&self, index: usize) -> bool {
        self.get_read(index).is_some()
    }
}

impl<'a> SnapshotRead<'a> {
    #[inline]
    pub fn position(self) -> LogPosition {
        LogPosition { lsn: self.item.lsn, ..self.results.origin.frontier }
    }

    #[inline]
    pub fn outcome(self) -> SharedOutcome<'a> {
        let buffer = self.results.outcomes.as_ref().expect("the results have an item");
        SharedOutcome { buffer, location: self.item.outcome }
    }

    /// What a `readdir` has listed.
    pub fn name_range(self) -> Option<&'a NameRange> {
        self.item.name_range.as_deref()
    }

    /// Whether the snapshot has the effects of the entry at `lsn`.
    pub fn includes_entry(self, lsn: Lsn) -> bool {
        lsn <= self.results.origin.executed_lsn
    }

    /// Whether no transaction was in doubt on the objects of the read when its snapshot was taken.
    #[inline]
    pub fn is_unblocked(self, table: &LockTable, task_id: TaskId) -> bool {
        let Range { start, end } = self.item.lock_indexes;
        let locks = &self.results.locks[start as usize..end as usize];
        let set = LockSet { locks, range: self.item.name_range.as_deref() };
        locks.is_empty()
            || self.results.origin.release_count == table.release_count()
                && table.find_blocker(task_id, set, LockDuration::Instant).is_none()
            || Mutant::SnapshotReadIgnoresLocks.is_active()
    }
}

/// Whether the result of `request` follows from the namespace's records alone.
fn is_simple_read(request: &Request) -> bool {
    use flushline_protocol::OperationKind::*;
    matches!(
        request.call.operation.kind(),
        Lookup
            | LookupParent
            | Getattr
            | GetPermissions
            | GetAcls
            | Readdir
            | Readlink
            | Getxattr
            | Listxattr
    )
}

impl Snapshot {
    /// Without `can_list`, it leaves each `readdir` to the leader.
    pub(super) fn new(
        context: &mut ReplicaContext,
        locks: &LockTable,
        time_changes: TimeChanges,
        can_list: bool,
    ) -> Self {
        let node = &mut context.node;
        Self {
            reader: node.store_mut().create_reader(can_list.then_some(Table::Entry as u8)),
            shard: context.config.shard,
            origin: SnapshotOrigin {
                frontier: *node.frontier(),
                executed_lsn: node.executed_position().lsn,
                release_count: locks.release_count(),
            },
            held_filter: (locks.object_count() > 0)
                .then(|| locks.get_held_filter(LockMode::Shared).clone()),
            time_changes,
            can_list,
        }
    }

    pub fn execute_reads(&self, attempts: &[Attempt]) -> SnapshotResults {
        let requests = attempts.iter().map(|attempt| &*attempt.request).enumerate();
        attempts.iter().for_each(|attempt| prefetch_value(&*attempt.request));
        let mut job = self.reader.start_job(3 * attempts.len());
        let mut plan = LookupPlan::default();
        job.lookups_mut().reset(attempts.len());
        let mut planner = plan.extend_batch(&mut job, self.shard);
        for (index, request) in requests.clone() {
            planner.add_operation(index, &request.call.operation);
        }
        planner.search_keys();
        let mut view =
            SnapshotView { snapshot: self, job, locks: Vec::new(), lsn: Lsn(0), name_range: None };
        let mut outcomes = Vec::with_capacity(attempts.len() * TYPICAL_OUTCOME_BYTES);
        let execute_read = |(index, request): (usize, &Request)| {
            view.job.lookups_mut().select_group(index);
            let first_lock = view.locks.len() as u32;
            view.lsn = self.origin.frontier.lsn;
            let execution = is_simple_read(request)
                .then(|| execute_call(&mut view, request.id, &request.call))?;
            let name_range = view.name_range.take();
            Some(ResultItem {
                outcome: OutcomeLocation::append(
                    &Outcome::from(execution.ok()?.result),
                    &mut outcomes,
                ),
                lock_indexes: first_lock..view.locks.len() as u32,
                lsn: view.lsn,
                name_range,
            })
        };
        let items = Vec::from_iter(requests.map(execute_read));
        let lookups = view.job.finish((0..items.len()).filter(|index| items[*index].is_none()));
        let (origin, locks, outcomes) = (self.origin, view.locks, Some(Arc::new(outcomes)));
        let operations = attempts.iter().map(|attempt| &attempt.request.call.operation);
        let object_hashes = operations.map(ObjectHash::for_operation).collect();
        SnapshotResults { origin, items, object_hashes, outcomes, locks, lookups: Some(lookups) }
    }
}

/// The leader has to execute the read itself.
struct Declined;

impl From<MalformedRecord> for Declined {
    fn from(_: MalformedRecord) -> Self {
        Self
    }
}

impl From<Undecided> for Declined {
    fn from(_: Undecided) -> Self {
        Self
    }
}

struct SnapshotView<'a> {
    snapshot: &'a Snapshot,
    job: ReadJob<'a>,
    /// Those of all reads of the batch that are in the filter.
    locks: Vec<Lock>,
    /// See [`ResultItem::lsn`].
    lsn: Lsn,
    name_range: Option<Box<NameRange>>,
}

impl SnapshotView<'_> {
    #[inline(always)]
    fn read_key(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<&[u8]>, Declined> {
        if shard != self.snapshot.shard {
            return Err(Declined);
        }
        let version = self.job.get(key)?;
        if !Mutant::SnapshotReadIgnoresUnsaved.is_active() {
            self.lsn = self.lsn.max(self.snapshot.time_changes.find_observed_lsn(version.base_lsn));
        }
        Ok(version.value)
    }
}

impl View for SnapshotView<'_> {
    type Interrupt = Declined;

    #[inline(always)]
    fn lock_object(&mut self, object: Object, mode: LockMode) {
        if let Object::Contents(directory) = object {
            // Each change of an entry updates the directory's inode, which the call has read before.
            let version = self.job.get(&Key::for_inode(directory));
            self.lsn = self.lsn.max(version.map_or(self.snapshot.origin.executed_lsn, |it| it.lsn));
        }
        if self.snapshot.held_filter.as_ref().is_some_and(|it| it.may_have_object(&object)) {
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
        if self.snapshot.held_filter.as_ref().is_some_and(|it| it.may_have_entry(parent, name)) {
            self.locks.push(Lock { object: Object::Entry(parent, name.clone()), mode });
        }
        self.read_key(parent.shard(), &Key::for_entry(parent, name))
    }

    fn list_entries(
        &mut self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<(PackedEntries, bool), Declined> {
        let ((start, end), mut page) =
            (find_page_bounds(directory, after), PageBuilder::new(limit));
        self.job.scan(&start, &end, |key, value| page.add_record(key, value))?;
        let (entries, last) = page.finish()?;
        let is_last = last.is_none();
        self.name_range = Some(Box::new(NameRange { directory, after: after.cloned(), last }));
        Ok((entries, is_last))
    }
}
