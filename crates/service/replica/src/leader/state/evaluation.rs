//! The evaluation of a call on the executed state, and on facts about other shards.
//!
//! Every call names its locks here. Most of them concern an object that has no conflicting holder, and
//! whose last change is saved. Such a lock neither blocks the call nor delays its reply, so a call that runs in
//! one step does not list it.

use flushline_namespace::key::Key;
use flushline_namespace::value::MalformedRecord;
use flushline_namespace::{Execution, View, execute_call};
use flushline_protocol::{
    Call, Fact, InodeId, Lock, LockMode, Lsn, Name, Object, Operation, PackedEntries, Request,
    RequestId, ShardId,
};
use flushline_store::Store;

use crate::context::ReplicaContext;
use crate::leader::executed_records::list_entries;
use crate::leader::locks::{LockDuration, LockSet, LockTable, NameRange, merge_lock};
use crate::leader::wait::{Stop, TaskId, TaskResult};

/// An execution that has changed nothing yet.
pub struct Evaluation {
    /// What the call observed or would change, on any shard. [`evaluate_attempt`] omits some.
    pub locks: Vec<Lock>,
    /// The part of a directory's contents that the call listed.
    pub range: Option<Box<NameRange>>,
    /// An error names an object of another shard for which there was no fact.
    pub execution: Result<Execution, Object>,
}

impl Evaluation {
    pub fn lock_set(&self) -> LockSet<'_> {
        LockSet { locks: &self.locks, range: self.range.as_deref() }
    }

    pub fn is_local(&self, shard: ShardId) -> bool {
        self.locks.iter().all(|lock| lock.object.shard() == shard)
    }
}

/// Lists all locks of the call.
pub fn evaluate_call(
    context: &mut ReplicaContext,
    id: RequestId,
    call: &Call,
    facts: &[Fact],
) -> TaskResult<Evaluation> {
    evaluate_with_view(context, id, call, (facts, None), None)
}

/// Like [`evaluate_call`], on the origin. A fact about an entry of this shard is a [later turn](flushline_protocol::Turn),
/// and replaces its value. No result depends on that, unless it needs a transaction.
pub fn evaluate_prediction(
    context: &mut ReplicaContext,
    Request { id, call, .. }: &Request,
    facts: &[Fact],
) -> TaskResult<Evaluation> {
    let shard = context.config.shard;
    let assumed_entry = facts.first().filter(|fact| fact.object.shard() == shard);
    let evaluation = evaluate_with_view(context, *id, call, (facts, assumed_entry), None)?;
    match assumed_entry.is_some() && evaluation.is_local(shard) {
        true => evaluate_call(context, *id, call, facts),
        false => Ok(evaluation),
    }
}

/// Evaluates a request that has no facts. If it can finish now, the result may omit the locks on saved
/// objects that have no conflicting holder in `lock_table`.
#[inline]
pub fn evaluate_attempt(
    context: &mut ReplicaContext,
    lock_table: &LockTable,
    task_id: TaskId,
    request: &Request,
) -> TaskResult<Evaluation> {
    // A task that has waited will probably wait again.
    let mut lock_filter = Some(lock_table).filter(|table| {
        table.get_blocker(task_id).is_none()
            && !may_need_other_shard(&request.call.operation, context.config.shard)
    });
    loop {
        let result =
            evaluate_with_view(context, request.id, &request.call, (&[], None), lock_filter);
        let needs_all_locks = result.as_ref().is_ok_and(|evaluation| {
            let set = evaluation.lock_set();
            // A call that lacks a fact runs again before it needs its locks.
            !set.locks.is_empty()
                && evaluation.execution.is_ok()
                && (!evaluation.is_local(context.config.shard)
                    || lock_table.find_blocker(task_id, set, LockDuration::Instant).is_some())
        });
        if !needs_all_locks || lock_filter.take().is_none() {
            return result;
        }
    }
}

#[inline]
fn may_need_other_shard(operation: &Operation, shard: ShardId) -> bool {
    match operation {
        Operation::Rmdir { .. } => true,
        Operation::Rename { new_parent: id, .. }
        | Operation::Link { inode: id, .. }
        | Operation::Mkdir { id, .. }
        | Operation::MkdirWithUmask { id, .. } => id.shard() != shard && !id.is_striped(),
        _ => false,
    }
}

fn evaluate_with_view(
    context: &mut ReplicaContext,
    id: RequestId,
    call: &Call,
    (facts, assumed_entry): (&[Fact], Option<&Fact>),
    lock_filter: Option<&LockTable>,
) -> TaskResult<Evaluation> {
    let (shard, store) = (context.config.shard, context.node.store_mut());
    let locks = LockList { locks: Vec::new(), filter: lock_filter };
    let mut view = ShardView { shard, store, facts, assumed_entry, locks, range: None };
    let execution = match execute_call(&mut view, id, call) {
        Ok(execution) => Ok(execution),
        Err(Interrupt::MissingFact(object)) => Err(object),
        Err(Interrupt::Stop(stop)) => return Err(stop),
    };
    let mut locks = view.locks.locks;
    // A call without effects only reads, so failures on one object do not wait for each other.
    if execution.as_ref().is_ok_and(|execution| execution.effects.is_empty()) {
        let exclusive = locks.iter_mut().filter(|lock| lock.mode == LockMode::Exclusive);
        exclusive.for_each(|lock| lock.mode = LockMode::Shared);
    }
    Ok(Evaluation { locks, range: view.range, execution })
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

struct LockList<'a> {
    locks: Vec<Lock>,
    /// Without it, every lock is listed.
    filter: Option<&'a LockTable>,
}

impl LockList<'_> {
    /// Without `is_required`, the lock is listed only if it passes the filter. A merged lock conflicts with a
    /// holder only if one of its parts does.
    #[inline(always)]
    fn offer_lock(&mut self, object: Object, mode: LockMode, is_required: bool) {
        if is_required
            || self.filter.is_none_or(|table| {
                table.object_count() > 0 && table.has_conflicting_holder(&object, mode)
            })
        {
            merge_lock(&mut self.locks, Lock { object, mode });
        }
    }

    /// Like [`Self::offer_lock`]. It shares `name` only if the lock is listed.
    #[inline(always)]
    fn offer_entry_lock(
        &mut self,
        parent: InodeId,
        name: &Name,
        mode: LockMode,
        is_required: bool,
    ) {
        if is_required
            || self.filter.is_none_or(|table| {
                table.object_count() > 0 && table.get_held_filter(mode).may_have_entry(parent, name)
            })
        {
            self.offer_lock(Object::Entry(parent, name.clone()), mode, is_required);
        }
    }
}

struct ShardView<'a> {
    shard: ShardId,
    store: &'a mut Store,
    facts: &'a [Fact],
    assumed_entry: Option<&'a Fact>,
    locks: LockList<'a>,
    range: Option<Box<NameRange>>,
}

impl ShardView<'_> {
    #[inline(always)]
    fn read_local(
        &mut self,
        key: &[u8],
        mode: LockMode,
        offer_lock: impl FnOnce(&mut LockList, bool),
    ) -> Result<Option<&[u8]>, Interrupt> {
        let version = self.store.get_executed(key).map_err(|miss| Interrupt::Stop(miss.into()))?;
        let is_dependency = version.base_lsn > Lsn(0) && mode != LockMode::Update;
        offer_lock(&mut self.locks, is_dependency);
        Ok(version.value)
    }

    #[cold]
    fn read_fact(&mut self, object: Object, mode: LockMode) -> Result<Option<&[u8]>, Interrupt> {
        self.locks.offer_lock(object.clone(), mode, true);
        let fact = self.facts.iter().find(|fact| fact.object == object);
        fact.map(|fact| fact.value.as_deref()).ok_or(Interrupt::MissingFact(object))
    }
}

impl View for ShardView<'_> {
    type Interrupt = Interrupt;

    #[inline(always)]
    fn lock_object(&mut self, object: Object, mode: LockMode) {
        let is_required = object.shard() != self.shard
            || mode != LockMode::Update && self.store.has_unsaved_versions();
        self.locks.offer_lock(object, mode, is_required);
    }

    #[inline(always)]
    fn read_object(&mut self, object: Object, mode: LockMode) -> Result<Option<&[u8]>, Interrupt> {
        if object.shard() != self.shard {
            return self.read_fact(object, mode);
        }
        let key = Key::for_object(&object).expect("calls read only stored objects");
        self.read_local(&key, mode, |locks, is_required| {
            locks.offer_lock(object, mode, is_required)
        })
    }

    #[inline(always)]
    fn read_entry(
        &mut self,
        parent: InodeId,
        name: &Name,
        mode: LockMode,
    ) -> Result<Option<&[u8]>, Interrupt> {
        let build_object = || Object::Entry(parent, name.clone());
        if parent.shard() != self.shard
            || self.assumed_entry.is_some_and(|fact| fact.object == build_object())
        {
            return self.read_fact(build_object(), mode);
        }
        self.read_local(&Key::for_entry(parent, name), mode, |locks, is_required| {
            locks.offer_entry_lock(parent, name, mode, is_required)
        })
    }

    fn list_entries(
        &mut self,
        directory: InodeId,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<(PackedEntries, bool), Interrupt> {
        let (entries, last) =
            list_entries(self.store, directory, after, limit).map_err(Interrupt::Stop)?;
        let is_last = last.is_none();
        self.range = Some(Box::new(NameRange { directory, after: after.cloned(), last }));
        Ok((entries, is_last))
    }
}
