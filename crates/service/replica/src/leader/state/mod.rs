//! The executed state of a shard, and the evaluation of a call on it and on facts about others.

pub mod deleted_inodes;
pub mod entry;
mod indexed_queue;
pub mod overlay;
pub mod path_versions;

use bytes::Bytes;
use flushline_namespace::key::Key;
use flushline_namespace::value::{MalformedRecord, decode_record};
use flushline_namespace::{Execution, View, execute_call};
use flushline_protocol::{
    Call, ClientId, Fact, InodeId, Lock, LockMode, Lsn, Name, Object, PackedEntries, RequestId,
    ShardId,
};
use flushline_store::Store;

use self::deleted_inodes::DeletedInodes;
use self::overlay::Overlay;
use self::path_versions::PathVersions;
use super::rollback::RollbackDetector;
use super::scheduler::locks::{NameRange, merge_lock};
use super::scheduler::tasks::{Stop, TaskResult};
use super::session::replies::{Session, Sessions};
use super::stripes::Stripes;
use super::transaction::contention::AccessCounts;
use super::watches::Watches;
use crate::context::ReplicaContext;

/// An execution that has changed nothing yet.
pub struct Evaluation {
    /// Everything that the call observed or would change, on any shard. Requires `needs_locks`.
    pub locks: Vec<Lock>,
    /// The part of a directory's contents that the call listed.
    pub range: Option<NameRange>,
    /// An error names an object of another shard for which there was no fact.
    pub execution: Result<Execution, Object>,
}

/// The store as it will be once every appended entry is saved.
#[derive(Default)]
pub struct ExecutedState {
    pub access_counts: AccessCounts,
    pub deleted_inodes: DeletedInodes,
    pub overlay: Overlay,
    pub path_versions: PathVersions,
    pub sessions: Sessions,
    pub stripes: Stripes,
    pub watches: Watches,
    pub rollback_detector: RollbackDetector,
    /// The first entry in which this leader executed a client's mutation.
    pub first_mutation: Option<Lsn>,
    /// The latest prepare of an aborted transaction. While it is not saved, this shard's flushes are
    /// slower than a wound.
    pub last_aborted_prepare: Lsn,
    /// The last executed entry at each of the last two cleanups, oldest first.
    pub cleanup_lsns: [Lsn; 2],
}

impl ExecutedState {
    /// Returns the last entry that a healthy shard would have saved by now. It delays the messages
    /// with which a transaction starts, so that none takes locks elsewhere while flushes stall here.
    pub fn get_overdue_lsn(&self) -> Lsn {
        self.last_aborted_prepare.max(self.cleanup_lsns[0])
    }

    pub fn load_session(
        &mut self,
        context: &mut ReplicaContext,
        client: ClientId,
    ) -> TaskResult<&mut Session> {
        self.sessions.load(context, &mut self.overlay, client)
    }

    pub fn evaluate_call(
        &mut self,
        context: &mut ReplicaContext,
        id: RequestId,
        call: &Call,
        facts: &[Fact],
        needs_locks: bool,
    ) -> TaskResult<Evaluation> {
        let (shard, store) = (context.config.shard, context.node.store_mut());
        let mut view = ShardView {
            shard,
            overlay: &mut self.overlay,
            store,
            facts,
            locks: needs_locks.then(|| Vec::with_capacity(8)),
            range: None,
        };
        let execution = match execute_call(&mut view, id, call) {
            Ok(execution) => Ok(execution),
            Err(Interrupt::MissingFact(object)) => Err(object),
            Err(Interrupt::Stop(stop)) => return Err(stop),
        };
        let mut locks = view.locks.unwrap_or_default();
        // A call without effects only reads, so failures on one object do not wait for each other.
        if execution.as_ref().is_ok_and(|execution| execution.effects.is_empty()) {
            let exclusive = locks.iter_mut().filter(|lock| lock.mode == LockMode::Exclusive);
            exclusive.for_each(|lock| lock.mode = LockMode::Shared);
        }
        Ok(Evaluation { locks, range: view.range, execution })
    }

    /// Returns the values of those objects of `locks` that are stored under a key.
    pub fn read_facts(
        &self,
        context: &mut ReplicaContext,
        locks: &[Lock],
    ) -> TaskResult<Vec<Fact>> {
        let keys = locks
            .iter()
            .filter_map(|lock| Some((lock.object.clone(), Key::for_object(&lock.object)?)));
        keys.map(|(object, key)| {
            let value = self.overlay.get(context.node.store_mut(), &key)?;
            // Only this shard can repair the record if it is malformed.
            value.map(|value| decode_record(&key, value)).transpose()?;
            Ok(Fact { object, value: value.map(Bytes::copy_from_slice) })
        })
        .collect()
    }
}

enum Interrupt {
    MissingFact(Object),
    Stop(Stop),
}

impl From<MalformedRecord> for Interrupt {
    fn from(error: MalformedRecord) -> Self {
        Self::Stop(error.into())
    }
}

struct ShardView<'a> {
    shard: ShardId,
    overlay: &'a mut Overlay,
    store: &'a mut Store,
    facts: &'a [Fact],
    locks: Option<Vec<Lock>>,
    range: Option<NameRange>,
}

impl View for ShardView<'_> {
    type Interrupt = Interrupt;

    fn lock_object(&mut self, object: Object, mode: LockMode) {
        if let Some(locks) = &mut self.locks {
            merge_lock(locks, Lock { object, mode });
        }
    }

    fn read_object(&mut self, object: Object, mode: LockMode) -> Result<Option<&[u8]>, Interrupt> {
        let value = if object.shard() == self.shard {
            let key = Key::for_object(&object).expect("calls read only stored objects");
            self.overlay.get(self.store, &key).map_err(|miss| Interrupt::Stop(miss.into()))
        } else {
            let fact = self.facts.iter().find(|fact| fact.object == object);
            fact.map(|fact| fact.value.as_deref())
                .ok_or_else(|| Interrupt::MissingFact(object.clone()))
        };
        if let Some(locks) = &mut self.locks {
            merge_lock(locks, Lock { object, mode });
        }
        value
    }

    fn list_entries(
        &mut self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<(PackedEntries, bool), Interrupt> {
        let (entries, last) = self
            .overlay
            .list_entries(self.store, directory, after, limit)
            .map_err(Interrupt::Stop)?;
        let is_last = last.is_none();
        self.range = Some(NameRange { directory, after: after.cloned(), last });
        Ok((entries, is_last))
    }
}
