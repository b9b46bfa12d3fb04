//! The unlocked values from which another shard predicts the locks of a transaction.

use flushline_faults::Mutant;
use flushline_namespace::key::Key;
use flushline_protocol::{
    InodeId, Lock, LockMode, MAX_DIRECTORY_DEPTH, Object, ReplicaId, RequestId, TransactionMessage,
};

use super::participant::Participant;
use crate::gate::{Dependency, Message};
use crate::leader::executed_records::read_record;
use crate::leader::unsaved_entries::find_read_position;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

impl Participant<'_> {
    pub fn run_fetch(
        &mut self,
        task_id: TaskId,
        from: ReplicaId,
        request: RequestId,
        objects: &[Object],
        is_retry: bool,
        retried_locks: &[Lock],
    ) -> TaskResult {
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
        let facts = self.state.read_facts(self.context, &reads)?;
        self.as_lease_manager().recall_for_fetch(request.client, objects);
        let counts = &mut self.state.access_counts;
        // No request to this shard names the target of a rename.
        let entries = objects.iter().filter(|object| matches!(object, Object::Entry(..)));
        entries.for_each(|entry| counts.record_access(entry));
        let access_count = counts.sum_counts(objects);
        let position = find_read_position(&self.context.node, &reads);
        let answer =
            Box::new(TransactionMessage::Fetched { request, facts, position, access_count });
        // While an overdue entry is unsaved, the transaction would hold its locks on earlier shards until
        // its wound. Later aborts must not delay the answer, because they may never stop.
        let dependency = Dependency::Entry(position.lsn)
            .drop_if_active(Mutant::EarlyFacts)
            .max(Dependency::Entry(self.state.get_overdue_lsn()));
        self.context.gate.send_when_saved(dependency, Message::Transaction(from, answer));
        Ok(())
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
