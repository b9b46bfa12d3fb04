//! The unlocked values from which another shard predicts the locks of a transaction.

use flushline_faults::Mutant;
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_permissions;
use flushline_protocol::{
    Fact, FileKind, InodeId, Lock, LockMode, Lsn, MAX_DIRECTORY_DEPTH, Object, TransactionMessage,
    Turn,
};

use super::answers::resume_request;
use super::participant::Participant;
use crate::gate::{Dependency, Message};
use crate::leader::executed_records::read_record;
use crate::leader::scheduler::prediction::set_target_fact;
use crate::leader::scheduler::tasks::FetchTask;
use crate::leader::unsaved_entries::find_read_position;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// A file that this many transactions have recently fetched is locked most of the time, if they prepare on it.
const MIN_QUEUE_FETCH_COUNT: u32 = 128;

impl Participant<'_> {
    pub fn run_fetch(&mut self, task_id: TaskId, fetch: &FetchTask) -> TaskResult {
        let FetchTask { from, request, is_retry, ref retried_locks, .. } = *fetch;
        let objects = &fetch.objects[..];
        if is_retry && !self.context.can_append() {
            return Err(Stop::Wait(Wait::LogSpace));
        }
        let ancestors = match objects {
            [pointer @ Object::Parent(_)] => self.list_local_ancestors(pointer)?,
            _ => Vec::new(),
        };
        let reads = objects.iter().cloned().chain(ancestors);
        let reads = Vec::from_iter(reads.map(|object| Lock { object, mode: LockMode::Shared }));
        if is_retry {
            // The call may not need `ancestors`, and no call conflicts with another on the id counter.
            let mut needed = reads[..objects.len()].to_vec();
            needed.retain(|lock| !matches!(lock.object, Object::NextNumber(_)));
            self.scheduler.wait_for_overdue_holders(self.context, task_id, request, &needed)?;
            self.scheduler.wait_for_one_overdue_holder(
                self.context,
                task_id,
                request,
                retried_locks,
            )?;
        }
        let mut facts = self.state.read_facts(self.context, &reads)?;
        let turn = self.assign_turn(task_id, fetch, &facts)?;
        self.as_lease_manager().recall_for_fetch(request.client, objects);
        if Mutant::TurnReplacesFact.is_active()
            && let Some(Turn::After(child)) = turn
        {
            set_target_fact(&mut facts, child);
        }
        let counts = &mut self.state.access_counts;
        // No request to this shard names the target of a rename.
        let entries = objects.iter().filter(|object| matches!(object, Object::Entry(..)));
        entries.for_each(|entry| counts.record_access(entry));
        let (mut access_count, mut is_contended) = (counts.sum_counts(objects), false);
        if let [Fact { object: Object::Inode(id), value: Some(value) }] = &facts[..]
            && decode_permissions(*id, value)?.0.kind != FileKind::Directory
        {
            let fetch_count = counts.count_file_fetch(*id);
            access_count = access_count.saturating_add(fetch_count);
            is_contended = fetch_count >= MIN_QUEUE_FETCH_COUNT
                || self.scheduler.locks.has_waiter(&objects[0]);
        }
        let position = find_read_position(&self.context.node, &reads);
        let answer = Box::new(TransactionMessage::Fetched {
            request,
            facts,
            position,
            access_count,
            is_contended,
            turn,
        });
        let source_lsn = match turn {
            Some(Turn::After(_)) => self.scheduler.rename_groups.source_lsn,
            _ => Lsn(0),
        };
        // While an overdue entry is unsaved, the transaction would hold its locks on earlier shards until
        // its wound. Later aborts must not delay the answer, because they may never stop.
        let dependency = Dependency::Entry(position.lsn)
            .drop_if_active(Mutant::EarlyFacts)
            .max(Dependency::Entry(self.state.get_overdue_lsn().max(source_lsn)));
        self.context.gate.send_when_saved(dependency, Message::Transaction(from, answer));
        Ok(())
    }

    fn assign_turn(
        &mut self,
        task_id: TaskId,
        fetch: &FetchTask,
        facts: &[Fact],
    ) -> TaskResult<Option<Turn>> {
        let fact = facts.iter().find(|fact| matches!(fact.object, Object::Entry(..)));
        let (Some(replacement), Some(fact)) = (fetch.replacement, fact) else { return Ok(None) };
        let call = (task_id, fetch.request);
        self.state.assign_turn(self.context, self.scheduler, call, replacement, fact, false)
    }

    /// Ends the overdue rename groups of this shard, and the overdue turns of its own requests.
    pub fn expire_turns(&mut self) {
        self.scheduler.expire_rename_groups(self.context.now, self.context.config.relay_delay);
        for (request, attempt) in
            self.scheduler.rename_groups.take_overdue_attempts(self.context.now)
        {
            if let Some((_, task)) = self.scheduler.find_parked_request(request)
                && task
                    .prediction
                    .as_ref()
                    .is_some_and(|it| it.attempt == attempt && it.follows_rename())
            {
                resume_request(self.scheduler, self.exchanges, request);
            }
        }
    }

    /// Returns the parent pointers on this shard that a cycle check would fetch after `pointer`.
    fn list_local_ancestors(&mut self, pointer: &Object) -> TaskResult<Vec<Object>> {
        let (mut pointers, store) = (Vec::new(), self.context.node.store_mut());
        while pointers.len() < MAX_DIRECTORY_DEPTH
            && let Some(key) = Key::for_object(pointers.last().unwrap_or(pointer))
            && let Some(parent) = read_record::<InodeId>(store, &key)?
            && parent != InodeId::ROOT
            && parent.shard() == self.context.config.shard
        {
            pointers.push(Object::Parent(parent));
        }
        Ok(pointers)
    }
}
