//! The state of a serving leader, and the loop that runs its tasks.
//!
//! Everything here is either unsaved or a cache of the store, and is dropped with the leadership.

mod backup;
mod corrections;
mod exchanges;
mod fetch_window;
mod peers;
mod reads;
mod requests;
mod rollback;
mod scheduler;
mod session;
mod state;
mod stripes;
mod transaction;
mod watches;

use std::time::Duration;

use flushline_consensus::SavedPosition;
use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    ClientId, ConnectionId, CorrectionBatch, InDoubtTransaction, Refusal, ReplicaId, ReplicaStatus,
    ReplyMode, Request, RequestId, Timestamp,
};
use flushline_store::ReadToken;

use self::exchanges::{Exchange, Exchanges};
use self::requests::{RequestExecutor, RequestTask, is_for_other_term};
use self::scheduler::Scheduler;
use self::scheduler::tasks::Wait::{Block, LockRelease, LogSpace, Pong};
use self::scheduler::tasks::{Stop, Task, TaskId, Wait};
use self::session::eviction::Evictor;
use self::session::release::{SweepSchedule, release_sessions};
use self::state::ExecutedState;
pub use self::state::entry::DraftBuffers;
pub use self::state::overlay::IndependenceProof;
use self::stripes::run_stripe_step;
use self::transaction::origin::Prediction;
use self::transaction::participant::Participant;
use self::transaction::records::Transactions;
use self::transaction::route::find_deciding_shard;
use crate::gate::{Gate, Message, Requester};
use crate::host::Host;
use crate::{MAX_WAITERS, WAITER_TIMEOUT};

/// The resolution of retransmission timers.
const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// How often decisions retire, and idle sessions and their handles are cleaned up.
const CLEANUP_INTERVAL: Duration = Duration::from_millis(500);

/// The most woken tasks that run between two turns of consensus, so that heartbeats stay on time
/// and new requests do not queue behind all waiters of a released lock.
const MAX_TASKS_PER_ADVANCE: Limit<usize> = Limit::new(LimitName::TasksPerAdvance, 128);

/// The most lock waits and in-doubt transactions that a status lists.
const MAX_STATUS_DETAILS: usize = 1000;

pub struct Leader {
    state: ExecutedState,
    scheduler: Scheduler,
    exchanges: Exchanges,
    transactions: Transactions,
    sweep_schedule: SweepSchedule,
    /// Whether the stored prepares hold their locks again. Nothing executes before that.
    is_loaded: bool,
    /// Each loaded block and each transaction message since the last `advance` lets one more woken task
    /// run. Otherwise a busy leader would admit requests faster than it finishes them.
    extra_task_count: usize,
    tick_deadline: Timestamp,
    cleanup_deadline: Timestamp,
}

impl Leader {
    pub fn new(host: &Host) -> Self {
        let mut scheduler = Scheduler::default();
        scheduler.spawn_task(Task::LoadTransactions { cursor: Key::new(Table::Prepare) });
        Self {
            state: ExecutedState::default(),
            scheduler,
            exchanges: Exchanges::default(),
            transactions: Transactions::default(),
            sweep_schedule: SweepSchedule::default(),
            is_loaded: false,
            extra_task_count: 0,
            tick_deadline: host.now,
            cleanup_deadline: host.now + CLEANUP_INTERVAL,
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    pub fn is_checking_peers(&self) -> bool {
        self.state.rollback_detector.is_delaying_service()
    }

    pub fn is_era_due(&self) -> bool {
        self.state.rollback_detector.is_era_due()
    }

    pub fn advance_frontier(&mut self, frontier: SavedPosition) {
        self.state.overlay.advance_frontier(frontier.lsn);
        self.state.rollback_detector.advance_frontier(frontier.lsn);
    }

    pub fn handle_block_loaded(&mut self, token: ReadToken) {
        self.scheduler
            .wake_block_waiters(token, MAX_TASKS_PER_ADVANCE.get() + self.extra_task_count);
        self.extra_task_count += 1;
    }

    pub fn handle_request(
        &mut self,
        host: &mut Host,
        connection: ConnectionId,
        mut request: Request,
    ) {
        let requester = Requester { connection, id: request.id };
        let deadline = host.now + WAITER_TIMEOUT;
        match request.mode {
            ReplyMode::Cancel => self.stop_attempts(host, request.id),
            // A prepare would store the mode.
            ReplyMode::OnBehalfOf(_) if request.call.operation.is_mutation() => {
                request.mode = ReplyMode::Sync
            }
            _ => {}
        }
        if request.call.operation.origin_shard() != host.config.shard {
            host.gate.send_refusal(requester, Refusal::WrongShard);
        } else if is_for_other_term(host, &request) {
            host.gate.send_refusal(requester, Refusal::NotLeader(host.leader_hint_for_client()));
        } else if let Some((_, task)) = self.scheduler.find_parked_request(request.id) {
            (task.connection, task.deadline) = (connection, deadline);
        } else if self.is_overloaded(host) {
            host.gate.send_refusal(requester, Refusal::Overloaded);
        } else {
            self.state.access_counts.record_operation(&request.call.operation);
            let task =
                RequestTask { connection, request, deadline, prediction: Prediction::default() };
            self.run_spawned_tasks(host);
            let task_id = self.scheduler.allocate_call_id(host.now, task.request.age_ms);
            self.run_task(host, task_id, Task::Request(task));
            return self.run_spawned_tasks(host);
        }
        self.record_activity(requester.id.client, host.now);
    }

    /// Makes way for the cancellation of the request `id`. The cancellation takes the reply lock, so
    /// it precedes every transaction of that request that this shard has not prepared.
    fn stop_attempts(&mut self, host: &mut Host, id: RequestId) {
        if let Some((task_id, task)) = self.scheduler.find_parked_request(id)
            && task.request.mode != ReplyMode::Cancel
            && let Some(task) = self.scheduler.take_parked(task_id)
        {
            self.scheduler.leave_lock_queues(host, task_id);
            self.finish_task(host, task_id, &task);
        }
        self.as_participant(host).withdraw_votes(id);
    }

    /// A request that is refused or repeats a parked one also shows that `client` is alive.
    pub fn record_activity(&mut self, client: ClientId, now: Timestamp) {
        self.state.sessions.record_activity(client, now);
    }

    pub fn prefetch_session(&self, request: &Request) {
        self.state.sessions.prefetch_session(request.id.client);
    }

    pub fn handle_eviction_request(
        &mut self,
        host: &mut Host,
        connection: ConnectionId,
        client: ClientId,
    ) {
        self.scheduler.spawn_task(Task::Evict(connection, client));
        self.run_spawned_tasks(host);
    }

    pub fn list_evictions(&mut self, host: &mut Host, connection: ConnectionId, start: ClientId) {
        self.scheduler.spawn_task(Task::ListEvictions(connection, start));
        self.run_spawned_tasks(host);
    }

    pub fn handle_corrections(
        &mut self,
        host: &mut Host,
        connection: ConnectionId,
        batch: CorrectionBatch,
    ) {
        self.scheduler.spawn_task(Task::Correct(connection, batch));
        self.run_spawned_tasks(host);
    }

    /// While it has, the current disks may replace these, and undo whatever an operator changes.
    pub fn has_rollback(&self) -> bool {
        self.state.rollback_detector.find_rollback().is_some()
    }

    pub fn has_unfenced_rollback(&self, host: &Host) -> bool {
        self.state.rollback_detector.has_unfenced_rollback(host)
    }

    pub fn accept_rollback(&mut self, host: &mut Host, connection: Option<ConnectionId>) {
        self.scheduler.spawn_task(Task::AcceptRollback(connection));
        self.run_spawned_tasks(host);
    }

    pub fn handle_peer_reset(&mut self, peer: ReplicaId) {
        self.exchanges.handle_peer_reset(peer);
    }

    pub fn advance(&mut self, host: &mut Host) {
        if host.now >= self.tick_deadline {
            self.tick_deadline = host.now + TICK_INTERVAL;
            self.exchanges.handle_tick(host);
            self.state.rollback_detector.handle_tick(host.now);
            self.scheduler.wake_waiters(Wait::Tick);
            for shard in self.exchanges.list_pinged_shards() {
                self.scheduler.wake_waiters(Pong(shard));
            }
            if self.is_loaded {
                self.as_participant(host).mark_overdue_prepares();
                self.as_participant(host).wound_blocking_prepares();
                // A second's worth of decisions can exceed the reserve of a small disk.
                if host.node.is_low_on_space() {
                    self.as_participant(host).retire_decisions();
                }
            }
        }
        if host.now >= self.cleanup_deadline {
            self.cleanup_deadline = host.now + CLEANUP_INTERVAL;
            self.state.access_counts.halve_counts();
            self.state.cleanup_lsns =
                [self.state.cleanup_lsns[1], host.node.executed_position().lsn];
            if self.is_loaded {
                self.as_participant(host).retire_decisions();
                self.state.sessions.drop_idle(host.now);
                self.scheduler.wake_waiters(Wait::PeerCheck);
                if self.state.rollback_detector.is_rollback_accepted(host) {
                    self.accept_rollback(host, None);
                }
            }
            // Clients do not find this leader before that, so their silence means nothing.
            if self.is_loaded && host.node.is_history_current() {
                self.scheduler.start_reclaiming();
                if let Some(max_lsn) =
                    self.sweep_schedule.poll_sweep(host.now, host.node.frontier().lsn)
                {
                    self.scheduler.start_releasing(max_lsn);
                }
            }
        }
        if host.can_append() {
            self.scheduler.wake_waiters(LogSpace);
        }
        self.run_spawned_tasks(host);
        for _ in 0..MAX_TASKS_PER_ADVANCE.get() + std::mem::take(&mut self.extra_task_count) {
            let Some((task_id, task)) = self.scheduler.take_woken() else { break };
            self.run_task(host, task_id, task);
            self.run_spawned_tasks(host);
        }
        let ExecutedState { rollback_detector, first_mutation, .. } = &mut self.state;
        rollback_detector.report_first_mutation(host, &mut self.exchanges, *first_mutation);
        rollback_detector.send_final_answers(host);
        self.exchanges.send_queued_fetches(host);
        self.advance_stripes(host);
        self.state.watches.send_notices(&mut host.gate);
    }

    pub fn update_wake_times(&mut self, now: Timestamp) -> Option<Timestamp> {
        self.scheduler.update_wake_times(now)
    }

    pub fn next_deadline(&self, now: Timestamp) -> Timestamp {
        let deadline = if self.scheduler.has_runnable() || self.exchanges.has_sendable_fetch() {
            now
        } else if self.scheduler.parked_count() > 0
            || !self.transactions.prepared.is_empty()
            || self.is_checking_peers()
        {
            self.tick_deadline.min(self.cleanup_deadline)
        } else {
            self.cleanup_deadline
        };
        self.state.stripes.next_deadline(now).map_or(deadline, |other| other.min(deadline))
    }

    fn is_overloaded(&self, host: &Host) -> bool {
        self.count_waiters(host) >= MAX_WAITERS.get()
    }

    /// Whether `wait` could last for another shard's outage, and too many tasks are parked for that.
    fn must_shed_waiter(&self, task: &RequestTask, wait: Wait) -> bool {
        self.scheduler.is_congested()
            && match wait {
                LockRelease(_) | Wait::Completion(_) => true,
                // The fetch windows bound the transactions that have sent a message.
                Wait::Message => {
                    task.request.call.operation.is_mutation()
                        && !task.prediction.is_proposed()
                        && self
                            .exchanges
                            .get_destination(Exchange::Request(task.request.id))
                            .is_none()
                }
                _ => false,
            }
    }

    pub fn count_waiters(&self, host: &Host) -> usize {
        host.gate.waiter_count() + self.scheduler.parked_count() + self.transactions.prepared.len()
    }

    fn as_participant<'a>(&'a mut self, host: &'a mut Host) -> Participant<'a> {
        let Self { state, scheduler, exchanges, transactions, .. } = self;
        Participant { host, state, scheduler, exchanges, transactions }
    }

    fn run_spawned_tasks(&mut self, host: &mut Host) {
        while let Some((task_id, task)) = self.scheduler.take_spawned(host.now) {
            self.run_task(host, task_id, task);
        }
    }

    fn run_task(&mut self, host: &mut Host, task_id: TaskId, mut task: Task) {
        let Self { state, scheduler, exchanges, .. } = self;
        let result = match &mut task {
            // A read found the store corrupt. The leadership ends with the node's next outputs.
            _ if !host.node.is_serving() => Err(Stop::Wait(Wait::Tick)),
            Task::Request(task) => {
                RequestExecutor { host, state, scheduler, exchanges }.run_request(task_id, task)
            }
            Task::Evict(connection, client) => {
                Evictor { host, state, scheduler }.run_eviction(*connection, *client)
            }
            Task::ListEvictions(connection, start) => {
                Evictor { host, state, scheduler }.list_evictions(*connection, *start)
            }
            Task::Correct(connection, batch) => state.apply_corrections(host, *connection, batch),
            Task::ReclaimHandles { cursor } => {
                Evictor { host, state, scheduler }.reclaim_handles(task_id, cursor)
            }
            Task::ReleaseSessions { cursor, max_lsn } => {
                release_sessions(host, state, cursor, *max_lsn)
            }
            Task::LoadTransactions { cursor } => {
                let mut participant = self.as_participant(host);
                let result = participant.start_peer_checks();
                result
                    .and_then(|()| participant.skip_ids_or_defer())
                    .and_then(|()| participant.load_transactions(cursor))
                    .map(|()| self.is_loaded = true)
            }
            Task::SkipAbandonedIds => state.skip_abandoned_ids(host),
            Task::StorePeerLsn(from) => self.as_participant(host).store_peer_lsn(*from),
            Task::FinishPeerCheck(peer, lsn) => {
                self.as_participant(host).finish_peer_check(*peer, *lsn)
            }
            Task::AcceptRollback(connection) => {
                self.as_participant(host).accept_rollback().map(|()| {
                    if let Some(connection) = *connection {
                        host.send_when_all_saved(Message::AdminDone(connection));
                    }
                })
            }
            Task::Fetch { from, request, objects, is_retry, retried_locks, .. } => self
                .as_participant(host)
                .run_fetch(task_id, *from, *request, objects, *is_retry, retried_locks),
            Task::Abort(id, proposal) => self.as_participant(host).abort_transaction(*id, proposal),
            Task::Participate(proposal, checks) => {
                self.as_participant(host).run_participant(task_id, proposal, checks)
            }
            Task::Stripe(task) => run_stripe_step(host, state, scheduler, task_id, task),
            Task::Resolve(id, decision) => {
                self.as_participant(host).resolve_transaction(*id, decision.as_ref())
            }
        };
        let result = match result {
            Err(Stop::Malformed) => {
                host.node.report_malformed_record().map_err(Stop::from).and(result)
            }
            _ => result,
        };
        let result = match (&task, result) {
            (Task::Request(task), Err(Stop::Wait(wait))) if self.must_shed_waiter(task, wait) => {
                task.refuse(host, Refusal::Overloaded)
            }
            _ => result,
        };
        if !matches!(result, Err(Stop::Wait(LockRelease(_) | Block(_) | LogSpace | Pong(_)))) {
            self.scheduler.leave_lock_queues(host, task_id);
        }
        match result {
            Ok(()) => self.finish_task(host, task_id, &task),
            Err(Stop::Wait(wait)) => self.scheduler.park(task_id, task, wait),
            Err(Stop::Malformed) => {
                tracing::error!(shard = %host.config.shard, "a task read a malformed record that no peer can repair");
                self.finish_task(host, task_id, &task);
                interrupt_task(&mut host.gate, &task);
                if !self.is_loaded {
                    host.gate.report_fatal_error(host.node.store().describe_damage().into());
                }
            }
        }
    }

    fn finish_task(&mut self, host: &Host, task_id: TaskId, task: &Task) {
        match task {
            Task::Request(task) => {
                self.scheduler.parked_requests.remove(&task.request.id);
                self.exchanges.end_exchange(Exchange::Request(task.request.id));
                self.scheduler.wake_waiters(Wait::Completion(task_id));
                self.scheduler.rename_targets.remove_task(task_id, &task.request.call.operation);
            }
            Task::Participate(proposal, _) => {
                self.scheduler.finish_proposal(host, task_id, proposal)
            }
            Task::ReclaimHandles { .. } => self.scheduler.is_reclaiming = false,
            Task::ReleaseSessions { .. } => self.scheduler.is_releasing = false,
            _ => {}
        }
    }

    /// Cancels the requests whose connection has closed or whose time has run out. A transaction
    /// that one of them began is cancelled too, unless a participant has prepared it.
    pub fn unwind_abandoned(&mut self, host: &mut Host, is_closed: impl Fn(ConnectionId) -> bool) {
        for (task_id, task) in self.scheduler.take_abandoned(host, &is_closed) {
            if !Mutant::WaiterLeaksLock.is_active() {
                self.scheduler.leave_lock_queues(host, task_id);
            }
            self.finish_task(host, task_id, &task);
            interrupt_task(&mut host.gate, &task);
        }
        self.state.watches.remove_closed(is_closed);
    }

    /// Ends the leadership, and tells everybody who waits for an answer.
    pub fn unwind_all(self, gate: &mut Gate) {
        self.scheduler.into_parked().for_each(|task| interrupt_task(gate, &task));
    }

    pub fn fill_status(&self, status: &mut ReplicaStatus, now: Timestamp, with_details: bool) {
        status.waiter_count += self.scheduler.parked_count() as u64
            - u64::from(self.scheduler.is_reclaiming)
            - u64::from(self.scheduler.is_releasing);
        status.has_saved_mutation =
            self.state.first_mutation.is_some_and(|lsn| lsn <= status.log.frontier.lsn);
        status.lock_count = self.scheduler.locks.object_count() as u64;
        status.in_doubt_count = self.transactions.prepared.len() as u64;
        status.decision_count = self.transactions.decided.len() as u64;
        status.session_count = self.state.sessions.cached_count() as u64;
        status.subscription_count = self.state.watches.subscription_count() as u64;
        status.rollback = self.state.rollback_detector.saved_rollback;
        status.awaited_shards = self.state.rollback_detector.iter_awaited_shards().collect();
        status.is_serving &= self.state.rollback_detector.find_rollback().is_none();
        if with_details {
            status.lock_waits =
                self.scheduler.locks.iter_waits().take(MAX_STATUS_DETAILS).collect();
            let in_doubt =
                self.transactions.prepared.iter().map(|(id, prepared)| InDoubtTransaction {
                    id: *id,
                    request: prepared.proposal.request.id,
                    deciding_shard: find_deciding_shard(&prepared.proposal),
                    age_ms: (now - prepared.prepared_at).as_millis() as u64,
                });
            status.in_doubt = in_doubt.take(MAX_STATUS_DETAILS).collect();
        }
    }
}

fn interrupt_task(gate: &mut Gate, task: &Task) {
    match task {
        Task::Request(task) => gate.send_refusal(task.requester(), Refusal::Interrupted),
        Task::Evict(connection, _)
        | Task::ListEvictions(connection, _)
        | Task::Correct(connection, _)
        | Task::AcceptRollback(Some(connection)) => gate.interrupt_admin_request(*connection),
        _ => {}
    }
}
