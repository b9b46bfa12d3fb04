//! Evicts clients and closes their handles, which frees the files that they kept open.

use std::ops::ControlFlow;

use flushline_namespace::key::{Key, Table, decode_handle};
use flushline_protocol::{
    Call, ClientId, ConnectionId, Credentials, EntryLabel, FileTime, InodeId, Operation, RequestId,
    SESSION_TIMEOUT,
};

use super::Leader;
use super::locks::{LockDuration, LockSet};
use super::tasks::{Stop, Task, TaskId, TaskResult, Wait};
use crate::gate::Message;
use crate::host::Host;

/// The most handles or live clients that one run of the reclaiming task visits.
const MAX_RECLAIM_STEPS: usize = 256;

impl Leader {
    pub fn handle_eviction_request(
        &mut self,
        host: &mut Host,
        connection: ConnectionId,
        client: ClientId,
    ) {
        self.spawn_task(host, Task::Evict(connection, client));
    }

    pub(super) fn run_eviction(
        &mut self,
        host: &mut Host,
        connection: ConnectionId,
        client: ClientId,
    ) -> TaskResult {
        self.evict_client(host, client)?;
        host.gate
            .send_when_saved(host.node.executed_position().into(), Message::AdminDone(connection));
        self.start_reclaiming(host);
        Ok(())
    }

    fn evict_client(&mut self, host: &mut Host, client: ClientId) -> TaskResult {
        if !self.sessions.load(host, &mut self.overlay, client)?.is_evicted {
            let mut draft = self.draft_entry(host, &[])?;
            self.sessions.record_eviction(&mut draft, client);
            self.append_entry(host, &EntryLabel::Evicted(client), draft);
        }
        Ok(())
    }

    pub(super) fn start_reclaiming(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.is_reclaiming, true) {
            self.spawn_task(host, Task::ReclaimHandles { cursor: Key::new(Table::Handle) });
        }
    }

    pub(super) fn reclaim_handles(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        cursor: &mut Key,
    ) -> TaskResult {
        let prefix = Key::new(Table::Handle);
        for _ in 0..MAX_RECLAIM_STEPS {
            let mut next_handle = None;
            self.overlay.scan(host.node.store_mut(), &prefix, cursor, |key, _| {
                next_handle = Some(decode_handle(key)?);
                Ok(ControlFlow::Break(()))
            })?;
            let Some((client, inode, sequence)) = next_handle else { return Ok(()) };
            let session = self.sessions.load(host, &mut self.overlay, client)?;
            if session.is_evicted || host.now - session.active_at >= SESSION_TIMEOUT {
                self.evict_client(host, client)?;
                self.close_handle(host, task_id, inode, RequestId { client, sequence })?;
                *cursor = prefix.clone().with_integer(client.0).with_integer(inode.0);
            } else if let Some(next_client) = client.0.checked_add(1) {
                *cursor = prefix.clone().with_integer(next_client);
            } else {
                return Ok(());
            }
        }
        Err(Stop::Wait(Wait::Tick))
    }

    /// Closes the handle on `inode` that the request `opener` created.
    fn close_handle(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        inode: InodeId,
        opener: RequestId,
    ) -> TaskResult {
        let RequestId { client, sequence: handle } = opener;
        let call = Call {
            caller: Credentials::default(),
            time: FileTime::default(),
            operation: Operation::Close { inode, handle },
        };
        let evaluation = self.evaluate_call(host, opener, &call, &[])?;
        let locks = LockSet::new(&evaluation.locks);
        self.acquire_locks(host, task_id, opener, locks, LockDuration::Instant)?;
        let execution = evaluation.execution.ok().filter(|execution| execution.result.is_ok());
        let draft = self.draft_entry(host, &execution.ok_or(Stop::Malformed)?.effects)?;
        self.append_entry(host, &EntryLabel::HandleReclaimed { inode, client, handle }, draft);
        Ok(())
    }
}
