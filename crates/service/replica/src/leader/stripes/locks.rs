//! The part of one stripe in a snapshot: its lock, which exists only in memory, and its read.
//!
//! The lock goes ahead of every call in its queues, so it waits only for transactions that are in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_inode;
use flushline_protocol::{
    InodeId, MAX_PAGE_ENTRIES, PackedEntries, PageQuery, ReplicaId, ServerEvent, SnapshotId,
    StripeContents, StripeLockId, StripeRequest, StripeResponse, StripeResult, StripeStep,
    Timestamp, TransactionMessage,
};

use super::Stripes;
use super::readers::MAX_STRIPE_ENTRIES;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Message};
use crate::leader::executed_records::{list_entries, read_value};
use crate::leader::locks::LockDuration::{Instant, UntilResolved};
use crate::leader::locks::LockSet;
use crate::leader::rules::striped_calls::list_directory_locks;
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::tasks::StripeTask;
use crate::leader::unsaved_entries::find_read_position;
use crate::leader::wait::{TaskId, TaskResult, Wait};

/// How long a lock lasts while its read waits for the disk and completes no page.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A lock that is held or waited for.
struct StripeLock {
    snapshot: SnapshotId,
    owner: TaskId,
    deadline: Timestamp,
    is_reading: bool,
}

impl StripeLock {
    fn get_id(&self, context: &ReplicaContext) -> StripeLockId {
        StripeLockId { term: context.node.term(), number: self.owner.1 }
    }

    fn release(self, scheduler: &mut Scheduler) {
        if scheduler.locks.is_holding(self.owner) {
            scheduler.locks.release(self.owner);
            scheduler.wake_waiters(Wait::LockRelease(self.owner));
        } else {
            scheduler.wake_task(self.owner);
        }
    }
}

#[derive(Default)]
pub struct StripeLocks(BTreeMap<InodeId, StripeLock>);

impl StripeLocks {
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.0.values().map(|lock| lock.deadline).min()
    }

    pub fn release_expired(&mut self, scheduler: &mut Scheduler, now: Timestamp) {
        let expired = self.0.extract_if(.., |_, lock| lock.deadline <= now);
        expired.for_each(|(_, lock)| lock.release(scheduler));
    }

    fn release_if(
        &mut self,
        scheduler: &mut Scheduler,
        stripe: InodeId,
        predicate: impl Fn(SnapshotId) -> bool,
    ) {
        let locks = self.0.extract_if(stripe..=stripe, |_, lock| predicate(lock.snapshot));
        locks.for_each(|(_, lock)| lock.release(scheduler));
    }
}

pub fn run_stripe_step(
    context: &mut ReplicaContext,
    stripes: &mut Stripes,
    scheduler: &mut Scheduler,
    task_id: TaskId,
    task: &mut StripeTask,
) -> TaskResult {
    let StripeRequest { stripe, snapshot, reader, ref step, .. } = task.request;
    if stripe.shard() != context.config.shard {
        return Ok(());
    }
    let (stripe_locks, locks) = (&mut stripes.locks, list_directory_locks(stripe));
    let (set, has_run) = (LockSet::new(&locks), std::mem::replace(&mut task.has_run, true));
    stripe_locks.release_if(scheduler, stripe, |other| other < snapshot);
    let compute_deadline =
        |timeout_ms: u32| task.arrival_time + Duration::from_millis(timeout_ms.into());
    let (fences, directory) = (&mut stripes.fences, stripe.to_directory());
    match *step {
        StripeStep::Drain { timeout_ms } if !has_run => {
            fences.add_fence(directory, snapshot, task_id, compute_deadline(timeout_ms))
        }
        StripeStep::Drain { .. } | StripeStep::Lock { .. } => {}
        _ => fences.release_fence(scheduler, directory, snapshot),
    }
    let result = match *step {
        StripeStep::Probe | StripeStep::Drain { .. } => {
            // Of the waiters, only those that change the stripe's inode may go first.
            let inode_lock = LockSet::new(&locks[..1]);
            scheduler.acquire_locks(context, task_id, reader, set, Instant)?;
            scheduler.acquire_locks(context, task_id, reader, inode_lock, UntilResolved)?;
            StripeResult::Probed
        }
        StripeStep::Unlock => {
            stripe_locks.release_if(scheduler, stripe, |other| other == snapshot);
            return Ok(());
        }
        StripeStep::Lock { may_wait, timeout_ms } => match stripe_locks.0.get(&stripe) {
            Some(lock) if lock.snapshot == snapshot && scheduler.locks.is_holding(lock.owner) => {
                StripeResult::Locked(lock.get_id(context))
            }
            // The request is outdated or repeats one that waits, or its own wait was cancelled.
            lock if lock.map_or(has_run, |lock| lock.owner != task_id) => return Ok(()),
            _ if !may_wait
                && scheduler.locks.find_blocker(task_id, set, UntilResolved).is_some() =>
            {
                StripeResult::Busy
            }
            _ => {
                let deadline = compute_deadline(timeout_ms);
                let lock = StripeLock { snapshot, owner: task_id, deadline, is_reading: false };
                let id = lock.get_id(context);
                stripe_locks.0.insert(stripe, lock);
                scheduler.acquire_locks(context, task_id, reader, set, UntilResolved)?;
                let locks = if Mutant::UnlockedSnapshot.is_active() { &[][..] } else { &locks };
                if scheduler.locks.hold(task_id, reader, locks) {
                    context.record_event(ServerEvent::LockWaitEnded { waiter: reader });
                }
                StripeResult::Locked(id)
            }
        },
        StripeStep::Read { lock: id, ref queries } => match stripe_locks.0.get_mut(&stripe) {
            Some(lock) if lock.get_id(context) == id => {
                if !std::mem::replace(&mut lock.is_reading, true) {
                    lock.deadline = context.now + READ_TIMEOUT;
                }
                let page_count = task.pages.len();
                let contents = read_contents(context, stripe, queries, &mut task.pages);
                if task.pages.len() > page_count {
                    lock.deadline = context.now + READ_TIMEOUT;
                }
                let contents = contents?;
                stripe_locks.release_if(scheduler, stripe, |_| true);
                fences.record_read(context.now);
                StripeResult::Read(contents)
            }
            _ => StripeResult::LockLost,
        },
    };
    let response = StripeResponse { stripe, snapshot, result };
    match task.from {
        Some(coordinator) => send_response(context, coordinator, response),
        None => stripes.local_responses.push_back(response),
    }
    Ok(())
}

fn read_contents(
    context: &mut ReplicaContext,
    stripe: InodeId,
    queries: &[PageQuery],
    pages: &mut Vec<PackedEntries>,
) -> TaskResult<StripeContents> {
    let position = find_read_position(&context.node, &list_directory_locks(stripe));
    let store = context.node.store_mut();
    let value = read_value(store, &Key::for_inode(stripe))?;
    let inode = value.map(|value| decode_inode(stripe, value)).transpose()?;
    let mut entry_count = 0;
    for PageQuery { after, limit } in &queries[pages.len()..] {
        // A large batch must not delay heartbeats and other directories.
        if entry_count >= MAX_STRIPE_ENTRIES {
            return Err(store.request_next_round().into());
        }
        let limit = (*limit).clamp(1, MAX_PAGE_ENTRIES + 1);
        pages.push(list_entries(store, stripe, after.as_ref(), limit as usize)?.0);
        entry_count += limit;
    }
    let pages = std::mem::take(pages);
    let import_count = inode.as_ref().map_or(0, flushline_namespace::get_import_count);
    let first_stripe = inode.as_ref().filter(|inode| inode.attributes.id.stripe_index() == 0);
    Ok(StripeContents {
        position,
        access_acl: first_stripe
            .and_then(|inode| inode.xattrs.get(flushline_protocol::ACCESS_ACL_XATTR).cloned()),
        attributes: inode.map(|inode| inode.attributes),
        pages,
        import_count,
    })
}

fn send_response(context: &mut ReplicaContext, coordinator: ReplicaId, response: StripeResponse) {
    let read_dependency = match &response.result {
        StripeResult::Read(contents) => Some(Dependency::Entry(contents.position.lsn)),
        // The answer to a repeated read must not overtake the contents at the gate.
        StripeResult::LockLost => Some(context.node.executed_position().into()),
        StripeResult::Probed | StripeResult::Locked(_) | StripeResult::Busy => None,
    };
    let message = Box::new(TransactionMessage::StripeResponse(response));
    let message = Message::Transaction(coordinator, message);
    match read_dependency.map(|dependency| dependency.drop_if_active(Mutant::EarlyStripeRead)) {
        Some(dependency) => {
            let round = context.node.request_read_round();
            context.gate.send_when_confirmed_and_saved(round, dependency, message);
        }
        None => context.gate.send_when_saved(Dependency::None, message),
    }
}
