//! Client requests, from admission to the reply.

use flushline_faults::{CrashPoint, Mutant};
use flushline_namespace::Execution;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::decode_counter;
use flushline_protocol::{
    ConnectionId, EntryLabel, Lock, LockMode, LogPosition, Object, Operation, Outcome, Refusal,
    ReplyMode, Request, RequestId, ServerEvent, Success, Timestamp,
};

use super::Leader;
use super::locks::{LockDuration, LockSet};
use super::origin::Prediction;
use super::overlay::Overlay;
use super::tasks::{Stop, Task, TaskId, TaskResult, Wait};
use super::view::Evaluation;
use crate::WAITER_TIMEOUT;
use crate::gate::{CrashScope, Dependency, Message, Requester};
use crate::host::Host;

pub struct RequestTask {
    pub connection: ConnectionId,
    pub request: Request,
    pub deadline: Timestamp,
    pub prediction: Prediction,
}

impl RequestTask {
    pub fn requester(&self) -> Requester {
        Requester { connection: self.connection, id: self.request.id }
    }

    fn build_reply(&self, position: LogPosition, outcome: Outcome) -> Message {
        let is_fsync = matches!(self.request.call.operation, Operation::Fsync { .. });
        Message::Reply { to: self.requester(), position, outcome, is_fsync }
    }

    fn refuse(&self, host: &mut Host, reason: Refusal) -> TaskResult {
        host.gate.send_refusal(self.requester(), reason);
        Ok(())
    }
}

/// The reply record of the request that another one names in `after`.
#[derive(Clone, Copy)]
struct Predecessor {
    position: LogPosition,
    is_lost: bool,
}

/// The lock that keeps two attempts of the mutation `request` from executing together.
pub fn build_reply_lock(request: &Request) -> Lock {
    Lock {
        object: Object::Reply(request.call.operation.origin_shard(), request.id),
        mode: LockMode::Exclusive,
    }
}

/// Whether `request` is valid only for the leader of another term.
pub fn is_for_other_term(host: &Host, request: &Request) -> bool {
    matches!(request.mode, ReplyMode::Provisional { term } if term != host.node.term())
}

impl Leader {
    pub fn handle_request(&mut self, host: &mut Host, connection: ConnectionId, request: Request) {
        let requester = Requester { connection, id: request.id };
        let deadline = host.now + WAITER_TIMEOUT;
        if request.call.operation.origin_shard() != host.config.shard {
            host.gate.send_refusal(requester, Refusal::WrongShard);
        } else if is_for_other_term(host, &request) {
            host.gate.send_refusal(requester, Refusal::NotLeader(host.leader_hint()));
        } else if let Some((_, task)) = self.find_parked_request(request.id) {
            (task.connection, task.deadline) = (connection, deadline);
        } else if self.is_overloaded(host) {
            host.gate.send_refusal(requester, Refusal::Overloaded);
        } else {
            let prediction = Prediction::default();
            self.spawn_task(
                host,
                Task::Request(RequestTask { connection, request, deadline, prediction }),
            );
        }
    }

    pub fn prefetch_session(&self, request: &Request) {
        self.sessions.prefetch_session(request.id.client);
    }

    pub(super) fn find_parked_request(
        &mut self,
        id: RequestId,
    ) -> Option<(TaskId, &mut RequestTask)> {
        let task_id = *self.parked_requests.get(&id)?;
        match self.tasks.get_mut(task_id)? {
            Task::Request(task) => Some((task_id, task)),
            _ => unreachable!("parked_requests names only request tasks"),
        }
    }

    /// Answers the request from its session if possible, and otherwise executes it.
    pub(super) fn run_request(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        task: &mut RequestTask,
    ) -> TaskResult {
        let Request { id, acknowledged_below, after, ref call, .. } = task.request;
        let session = self.sessions.load(host, &mut self.overlay, id.client)?;
        session.active_at = host.now;
        session.acknowledge_below(acknowledged_below);
        if session.is_evicted {
            host.gate.send_when_saved(
                host.node.executed_position().into(),
                Message::EvictionRefusal(task.requester()),
            );
            return Ok(());
        }
        let is_mutation = call.operation.is_mutation();
        if is_mutation {
            if let Some(record) = session.get_reply(id.sequence) {
                host.gate.send_once_when_saved(
                    Dependency::Entry(record.position.lsn),
                    task.build_reply(record.position, record.outcome.clone()),
                );
                return Ok(());
            } else if session.is_acknowledged(id.sequence) && !Mutant::LateCopyExecutes.is_active()
            {
                return task.refuse(host, Refusal::Acknowledged);
            } else if !session.has_capacity_for(host, &task.request)
                && !task.prediction.is_proposed()
            {
                return task.refuse(host, Refusal::Overloaded);
            }
        }

        let mut predecessor = None;
        if let Some(sequence) = after.filter(|sequence| !session.is_acknowledged(*sequence)) {
            if let Some(record) = session.get_reply(sequence) {
                predecessor = Some(Predecessor {
                    position: record.position,
                    is_lost: record.outcome == Outcome::Lost,
                });
            } else if let Some(parked) = self.parked_requests.get(&RequestId { sequence, ..id }) {
                return Err(Stop::Wait(Wait::Completion(*parked)));
            } else {
                return task.refuse(host, Refusal::PredecessorMissing);
            }
        }

        match (&call.operation, predecessor) {
            (Operation::Fsync { .. }, Some(Predecessor { position, is_lost })) => {
                let outcome =
                    if is_lost { Outcome::Lost } else { Outcome::Succeeded(Success::Done) };
                let dependency = Dependency::Entry(position.lsn);
                host.gate.send_once_when_saved(dependency, task.build_reply(position, outcome));
                Ok(())
            }
            _ if !is_mutation => {
                // The read observes that its client's mutation is lost. Until that is saved, a later
                // leader could still replay the mutation.
                let loss = predecessor.filter(|record| record.is_lost);
                self.run_read(
                    host,
                    task_id,
                    task,
                    loss.map_or(Dependency::None, |record| Dependency::Entry(record.position.lsn)),
                )
            }
            (_, Some(Predecessor { is_lost: true, .. })) => {
                self.log_mutation(host, task_id, task, Vec::new(), None)
            }
            _ => self.run_mutation(
                host,
                task_id,
                task,
                predecessor
                    .map_or(Dependency::None, |record| Dependency::Entry(record.position.lsn)),
            ),
        }
    }

    fn run_read(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        task: &RequestTask,
        dependency: Dependency,
    ) -> TaskResult {
        let Request { id, ref call, .. } = task.request;
        if let Operation::Readdir { directory, .. } = call.operation
            && let Some(range) = self.locks.get_range(task_id).cloned()
        {
            // A waiter runs again at each release, and must not scan its page each time.
            let locks = [Object::Inode(directory), Object::Contents(directory)]
                .map(|object| Lock { object, mode: LockMode::Shared });
            let set = LockSet { locks: &locks, range: Some(&range) };
            self.acquire_locks(host, task_id, id, set, LockDuration::Instant)?;
        }
        let Evaluation { locks, range, execution } = self.evaluate_call(host, id, call, &[])?;
        let set = LockSet { locks: &locks, range: range.as_ref() };
        self.acquire_locks(host, task_id, id, set, LockDuration::Instant)?;
        let mut result = execution.expect("a read stays on its origin shard").result;
        let mut position = *host.node.frontier();
        if let Dependency::Entry(lsn) = dependency.max(self.overlay.find_dependency(&locks)) {
            position.lsn = position.lsn.max(lsn);
        }
        match call.operation {
            _ if result.is_err() => {}
            Operation::Statfs { .. } => {
                position = *host.node.executed_position();
                result = Ok(read_usage(host, &self.overlay)?);
            }
            Operation::Unwatch { directory } => self.watches.unsubscribe(directory, id.client),
            Operation::Watch { directory } => {
                // The reply follows every notice that it counts.
                position = *host.node.executed_position();
                match self.watches.subscribe(directory, task.requester(), position) {
                    Some(success) => result = Ok(success),
                    None => return task.refuse(host, Refusal::Overloaded),
                }
            }
            _ => {}
        }
        let reply = task.build_reply(position, result.into());
        let dependency = Dependency::Entry(position.lsn);
        if Mutant::StaleRead.is_active() {
            host.gate.send_when_saved(dependency, reply);
        } else {
            host.gate.send_when_confirmed_and_saved(
                host.node.request_read_round(),
                dependency,
                reply,
            );
        }
        Ok(())
    }

    fn run_mutation(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        task: &mut RequestTask,
        predecessor: Dependency,
    ) -> TaskResult {
        if task.prediction.is_awaiting_message() {
            return Err(Stop::Wait(Wait::Message));
        }
        let request = &task.request;
        let evaluation =
            self.evaluate_call(host, request.id, &request.call, task.prediction.facts())?;
        let is_local = evaluation.locks.iter().all(|lock| lock.object.shard() == host.config.shard);
        let execution = match &request.mode {
            ReplyMode::Replay { expected } => evaluation
                .execution
                .ok()
                .filter(|execution| is_local && execution.result.as_ref() == Ok(expected)),
            _ if is_local => evaluation.execution.ok(),
            _ => {
                task.request.age_ms = task_id.compute_age_ms(host.now);
                return self.start_transaction(host, task, evaluation, predecessor);
            }
        };
        self.log_mutation(host, task_id, task, evaluation.locks, execution)
    }

    /// Appends a single-shard mutation with its reply record. Without `execution` it is lost.
    fn log_mutation(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        task: &RequestTask,
        mut locks: Vec<Lock>,
        mut execution: Option<Execution>,
    ) -> TaskResult {
        let id = task.request.id;
        locks.push(build_reply_lock(&task.request));
        self.acquire_locks(host, task_id, id, LockSet::new(&locks), LockDuration::Instant)?;
        // An earlier leader admitted a replayed mutation, and an error would now lose it.
        let is_out_of_space = host.lacks_space(&task.request.call.operation)
            && !matches!(task.request.mode, ReplyMode::Replay { .. })
            && execution.as_mut().is_some_and(Execution::fail_for_space);
        let (label, outcome, effects) = match execution {
            Some(Execution { result, effects }) => {
                (EntryLabel::Executed(id), result.into(), effects)
            }
            None => (EntryLabel::Lost(id), Outcome::Lost, Vec::new()),
        };
        let mut draft = self.draft_entry(host, &effects)?;
        if is_out_of_space {
            host.record_event(ServerEvent::OutOfSpace { position: draft.position });
        }
        self.sessions.record_reply(host, &mut draft, id, outcome.clone());

        let is_grant = matches!(outcome, Outcome::Succeeded(Success::Granted { .. }));
        if let (ReplyMode::Provisional { .. }, Outcome::Succeeded(success)) =
            (&task.request.mode, &outcome)
            && !is_grant
            && let Some(proof) = self.overlay.prove_independence(id.client, &locks)
        {
            draft.replaying_client = Some(id.client);
            host.gate.send_provisional(proof, task.requester(), draft.position, success.clone());
        }
        let position = self.append_entry(host, &label, draft);
        let mutant = if is_grant { Mutant::EarlyIdGrant } else { Mutant::EarlySyncReply };
        let dependency = Dependency::from(position).drop_if_active(mutant);
        if is_grant {
            host.gate.send_when_saved(
                position.into(),
                Message::CrashPoint(CrashPoint::GrantSaved, CrashScope::default()),
            );
        }
        host.gate.send_when_saved(dependency, task.build_reply(*position, outcome));
        if is_grant {
            host.gate.outbox.reach_crash_point(CrashPoint::GrantExecuted, CrashScope::default());
        }
        Ok(())
    }
}

fn read_usage(host: &mut Host, overlay: &Overlay) -> TaskResult<Success> {
    let store = host.node.store_mut();
    let inode_count = decode_counter(overlay.get(store, &Key::new(Table::InodeCount))?)?;
    let capacity_bytes = host.config.node.store.capacity_bytes;
    Ok(Success::Usage { inode_count, capacity_bytes, used_bytes: store.used_bytes() })
}
