//! Evicts clients and closes their handles, which frees the files that they kept open.

use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName};
use flushline_namespace::key::{Key, Table, decode_handle};
use flushline_protocol::{
    Call, ClientId, ConnectionId, Credentials, EntryLabel, FileTime, InodeId, Lock, LockMode,
    Object, Operation, PIN_CLIENT, RequestId, SESSION_TIMEOUT, Sequence,
};

use crate::context::ReplicaContext;
use crate::gate::Message;
use crate::leader::executed_records::scan_prefix;
use crate::leader::locks::LockDuration::Instant;
use crate::leader::locks::LockSet;
use crate::leader::scheduler::Scheduler;
use crate::leader::state::ExecutedState;
use crate::leader::state::evaluation::evaluate_call;
use crate::leader::state::sessions::read_eviction_count;
use crate::leader::wait::{Stop, TaskId, TaskResult, Wait};

/// The most handles or live clients that one run of the reclaiming task visits.
const MAX_RECLAIM_STEPS: Limit<usize> = Limit::new(LimitName::ReclaimSteps, 256);

#[derive(Clone, Copy, Debug)]
pub enum Cause {
    /// Only this eviction is permanent.
    Operator,
    /// The client has been silent for [`SESSION_TIMEOUT`], and has open handles or too many reply slots. Or it
    /// has open handles and is fenced.
    Timeout,
}

impl ExecutedState {
    pub fn evict_client(
        &mut self,
        context: &mut ReplicaContext,
        client: ClientId,
        cause: Cause,
    ) -> TaskResult {
        let session = self.load_session(context, client)?;
        let label = match (session.is_evicted, session.eviction_number, cause) {
            (false, ..) => EntryLabel::Evicted(client),
            (true, Some(_), Cause::Operator) => EntryLabel::Internal,
            (true, ..) => return self.delete_remaining_slots(context, client),
        };
        let eviction_number = match cause {
            Cause::Operator => None,
            Cause::Timeout => Some(read_eviction_count(context)? + 1),
        };
        let mut draft = self.draft_entry(context, &[])?;
        self.sessions.record_eviction(&mut draft, client, eviction_number);
        self.append_entry(context, &label, draft);
        self.watches.remove_clients(|other| other == client);
        tracing::info!(%client, ?cause, "evicted a client");
        self.delete_remaining_slots(context, client)
    }

    /// Requires that `client` is evicted.
    fn delete_remaining_slots(
        &mut self,
        context: &mut ReplicaContext,
        client: ClientId,
    ) -> TaskResult {
        while self.load_session(context, client)?.count_slots() > 0 {
            let mut draft = self.draft_entry(context, &[])?;
            self.load_session(context, client)?.delete_slots(&mut draft, client);
            self.append_entry(context, &EntryLabel::Internal, draft);
        }
        Ok(())
    }
}

pub struct Evictor<'a> {
    pub context: &'a mut ReplicaContext,
    pub state: &'a mut ExecutedState,
    pub scheduler: &'a mut Scheduler,
}

impl Evictor<'_> {
    pub fn run_eviction(&mut self, connection: ConnectionId, client: ClientId) -> TaskResult {
        self.state.evict_client(self.context, client, Cause::Operator)?;
        self.state.leases.recall_sessions(|other| other == client);
        self.context.send_when_all_saved(Message::AdminDone(connection));
        self.scheduler.start_reclaiming();
        Ok(())
    }

    pub fn reclaim_handles(&mut self, task_id: TaskId, cursor: &mut Key) -> TaskResult {
        let prefix = Key::new(Table::Handle);
        for _ in 0..MAX_RECLAIM_STEPS.get() {
            let mut next_handle = None;
            scan_prefix(self.context.node.store_mut(), &prefix, cursor, |key, value| {
                next_handle = Some((decode_handle(key)?, !value.is_empty()));
                Ok(ControlFlow::Break(()))
            })?;
            let Some(((client, inode, sequence), may_have_locks)) = next_handle else {
                return Ok(());
            };
            let is_pin = (client, sequence) == (PIN_CLIENT, Sequence(0));
            if is_pin || self.evict_if_silent(client)? {
                let inode_prefix = prefix.clone().with_integer(client.0).with_integer(inode.0);
                let lock = Lock { object: Object::Inode(inode), mode: LockMode::Exclusive };
                // The holder may wait for an outage, so the handle is left to a later sweep.
                if self.scheduler.locks.has_overdue_holder(&lock)
                    || is_pin && self.state.leases.needs_pin(inode)
                    || !is_pin && may_have_locks && self.must_keep_locks(client)?
                {
                    *cursor = inode_prefix.with_integer(sequence.0).into_successor();
                    continue;
                }
                self.close_handle(task_id, inode, RequestId { client, sequence })?;
                *cursor = inode_prefix;
            } else if let Some(next_client) = client.0.checked_add(1) {
                *cursor = prefix.clone().with_integer(next_client);
            } else {
                return Ok(());
            }
        }
        Err(Stop::Wait(Wait::Tick))
    }

    /// Returns whether `client`, which has a handle, is evicted.
    fn evict_if_silent(&mut self, client: ClientId) -> TaskResult<bool> {
        let session = self.state.load_session(self.context, client)?;
        session.has_owned_handles = true;
        let is_due =
            session.is_rejected() || self.state.sessions.measure_silence(client) >= SESSION_TIMEOUT;
        if is_due {
            self.state.evict_client(self.context, client, Cause::Timeout)?;
        }
        Ok(is_due)
    }

    /// Requires that `client` is evicted.
    fn must_keep_locks(&mut self, client: ClientId) -> TaskResult<bool> {
        let silence = self.state.sessions.measure_silence(client);
        self.state.revocations.must_keep_locks(self.context, client, silence)
    }

    /// Closes the handle on `inode` that the request `opener` created.
    fn close_handle(&mut self, task_id: TaskId, inode: InodeId, opener: RequestId) -> TaskResult {
        let RequestId { client, sequence: handle } = opener;
        let call = Call {
            caller: Credentials::default(),
            time: FileTime::default(),
            operation: Operation::Close { inode, handle },
        };
        let evaluation = evaluate_call(self.context, opener, &call, &[])?;
        let locks = LockSet::new(&evaluation.locks);
        self.scheduler.acquire_locks(self.context, task_id, opener, locks, Instant)?;
        let execution = evaluation.execution.ok().filter(|execution| execution.result.is_ok());
        let draft =
            self.state.draft_entry(self.context, &execution.ok_or(Stop::Malformed)?.effects)?;
        let label = EntryLabel::HandleReclaimed { inode, client, handle };
        self.state.append_entry(self.context, &label, draft);
        Ok(())
    }
}
