//! The state of a serving leader, and the loop that runs its tasks.
//!
//! Everything here is either unsaved or a cache of the store, and is dropped with the leadership.

mod entry;
mod eviction;
mod indexed_queue;
mod locks;
mod origin;
mod overlay;
mod participant;
mod peers;
mod requests;
mod router;
mod sessions;
mod tasks;
mod transactions;
mod unsaved_writes;
mod view;
mod watches;

use std::ops::ControlFlow;
use std::time::Duration;

use flushline_consensus::SavedPosition;
use flushline_faults::Mutant;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    ConnectionId, InDoubtTransaction, Lsn, Refusal, ReplicaStatus, RequestId, ServerEvent,
    Timestamp,
};
use flushline_store::ReadToken;
use rustc_hash::FxHashMap;

pub use self::entry::DraftBuffers;
use self::locks::{LockDuration, LockSet, LockTable};
pub use self::overlay::IndependenceProof;
use self::overlay::Overlay;
use self::router::{Exchange, Router};
use self::sessions::Sessions;
use self::tasks::{Stop, Task, TaskId, TaskResult, Tasks, Wait};
use self::transactions::{ProposalKey, Transactions, find_deciding_shard};
use self::watches::Watches;
use crate::MAX_WAITERS;
use crate::gate::Gate;
use crate::host::Host;

/// The resolution of retransmission timers.
const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// How often decisions retire, and idle sessions and their handles are cleaned up.
const CLEANUP_INTERVAL: Duration = Duration::from_millis(500);

/// An origin repeats its begin at least once a second, for as long as its client waits.
const BEGIN_TIMEOUT: Duration = Duration::from_secs(3);

/// The most woken tasks that run between two turns of consensus, so that heartbeats stay on time
/// and new requests do not queue behind all waiters of a released lock.
const MAX_TASKS_PER_ADVANCE: usize = 128;

/// The most lock waits and in-doubt transactions that a status lists.
const MAX_STATUS_DETAILS: usize = 1000;

pub struct Leader {
    overlay: Overlay,
    sessions: Sessions,
    locks: LockTable,
    transactions: Transactions,
    watches: Watches,
    router: Router,
    tasks: Tasks,
    parked_requests: FxHashMap<RequestId, TaskId>,
    /// The proposals that are parked or prepared here, and when their last copy arrived.
    active_proposals: FxHashMap<ProposalKey, Timestamp>,
    /// Whether the stored prepares hold their locks again. Nothing executes before that.
    is_loaded: bool,
    is_reclaiming: bool,
    /// The first entry in which this leader executed a client's mutation.
    first_mutation: Option<Lsn>,
    tick_deadline: Timestamp,
    cleanup_deadline: Timestamp,
}

impl Leader {
    pub fn new(host: &Host) -> Self {
        let mut tasks = Tasks::default();
        let task_id = tasks.allocate_id();
        tasks.park(
            task_id,
            Task::LoadTransactions { cursor: Key::new(Table::Prepare) },
            Wait::Tick,
        );
        Self {
            overlay: Overlay::default(),
            sessions: Sessions::default(),
            locks: LockTable::default(),
            transactions: Transactions::default(),
            watches: Watches::default(),
            router: Router::new(host.config.shard_count),
            tasks,
            parked_requests: FxHashMap::default(),
            active_proposals: FxHashMap::default(),
            is_loaded: false,
            is_reclaiming: false,
            first_mutation: None,
            tick_deadline: host.now,
            cleanup_deadline: host.now + CLEANUP_INTERVAL,
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    pub fn advance_frontier(&mut self, frontier: SavedPosition) {
        self.overlay.advance_frontier(frontier.lsn);
    }

    pub fn handle_block_loaded(&mut self, token: ReadToken) {
        self.tasks.wake_waiters(Wait::Block(token));
    }

    pub fn advance(&mut self, host: &mut Host) {
        if host.now >= self.tick_deadline {
            self.tick_deadline = host.now + TICK_INTERVAL;
            self.router.handle_tick(host);
            self.tasks.wake_waiters(Wait::Tick);
            if self.is_loaded {
                self.mark_overdue_prepares(host);
                // A second's worth of decisions can exceed the reserve of a small disk.
                if host.node.store().is_low_on_space() {
                    self.retire_decisions(host);
                }
            }
        }
        if host.now >= self.cleanup_deadline {
            self.cleanup_deadline = host.now + CLEANUP_INTERVAL;
            if self.is_loaded {
                self.retire_decisions(host);
                self.sessions.drop_idle(host.now);
                self.start_reclaiming(host);
            }
        }
        if host.node.has_capacity() {
            self.tasks.wake_waiters(Wait::LogSpace);
        }
        for _ in 0..MAX_TASKS_PER_ADVANCE {
            let Some((task_id, task)) = self.tasks.take_woken() else { break };
            self.run_task(host, task_id, task);
        }
    }

    pub fn next_deadline(&self, now: Timestamp) -> Timestamp {
        if self.tasks.has_woken() {
            now
        } else if self.tasks.parked_count() > 0 || !self.transactions.prepared.is_empty() {
            self.tick_deadline.min(self.cleanup_deadline)
        } else {
            self.cleanup_deadline
        }
    }

    fn is_overloaded(&self, host: &Host) -> bool {
        host.gate.waiter_count() + self.tasks.parked_count() + self.transactions.prepared.len()
            >= MAX_WAITERS
    }

    fn spawn_task(&mut self, host: &mut Host, task: Task) {
        let task_id = self.tasks.allocate_id_for(&task, host.now);
        self.run_task(host, task_id, task);
    }

    fn run_task(&mut self, host: &mut Host, task_id: TaskId, mut task: Task) {
        let result = match &mut task {
            // A read found the store corrupt. The leadership ends with the node's next outputs.
            _ if !host.node.is_serving() => Err(Stop::Wait(Wait::Tick)),
            Task::LoadTransactions { cursor } => self.load_transactions(host, cursor),
            Task::Request(task) => self.run_request(host, task_id, task),
            Task::Fetch { from, request, objects } => {
                self.run_fetch(host, *from, *request, objects)
            }
            Task::Participate(proposal) => self.run_participant(host, task_id, proposal),
            Task::Resolve(id, decision) => self.resolve_transaction(host, *id, decision.as_ref()),
            Task::Evict(connection, client) => self.run_eviction(host, *connection, *client),
            Task::ReclaimHandles { cursor } => self.reclaim_handles(host, task_id, cursor),
        };
        if !matches!(
            result,
            Err(Stop::Wait(Wait::LockRelease(_) | Wait::Block(_) | Wait::LogSpace))
        ) {
            self.leave_lock_queues(host, task_id);
        }
        match result {
            Ok(()) => self.finish_task(host, task_id, &task),
            Err(Stop::Wait(wait)) => {
                if let Task::Request(task) = &task {
                    self.parked_requests.insert(task.request.id, task_id);
                }
                self.tasks.park(task_id, task, wait);
            }
            Err(Stop::Malformed) => {
                tracing::error!(shard = %host.config.shard, "dropped a task that read a malformed record");
                self.finish_task(host, task_id, &task);
            }
        }
    }

    fn finish_task(&mut self, host: &Host, task_id: TaskId, task: &Task) {
        match task {
            Task::Request(task) => {
                self.parked_requests.remove(&task.request.id);
                self.router.end_exchange(Exchange::Request(task.request.id));
                self.tasks.wake_waiters(Wait::Completion(task_id));
            }
            Task::Participate(proposal) if !self.locks.is_holding(task_id) => {
                self.active_proposals.remove(&ProposalKey::new(proposal, host.config.shard));
            }
            Task::ReclaimHandles { .. } => self.is_reclaiming = false,
            _ => {}
        }
    }

    fn load_transactions(&mut self, host: &mut Host, cursor: &mut Key) -> TaskResult {
        let mut result = Ok(());
        host.node.store_mut().scan(&cursor.clone(), None, |key, value| {
            *cursor = Key::from(key).into_successor();
            result = self.transactions.load_record(key, value, self.tasks.allocate_id(), host.now);
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result?;
        if Mutant::PrepareLostAtTruncation.is_active() {
            let truncated = host.node.store().log().base_position().lsn;
            self.transactions
                .prepared
                .retain(|_, prepared| prepared.own_prepare().position.lsn > truncated);
        }
        for id in self.transactions.prepared.keys().copied().collect::<Vec<_>>() {
            self.hold_locks_and_vote(host, id);
        }
        self.is_loaded = true;
        Ok(())
    }

    /// Succeeds if the task may use `locks` now, and otherwise queues it.
    fn acquire_locks(
        &mut self,
        host: &mut Host,
        task_id: TaskId,
        request: RequestId,
        locks: LockSet,
        duration: LockDuration,
    ) -> TaskResult {
        let Some(blocker) = self.locks.find_blocker(task_id, locks, duration) else {
            return Ok(());
        };
        host.record_event(ServerEvent::LockWaitStarted {
            waiter: request,
            blocker: blocker.request,
        });
        let wait = Wait::LockRelease(blocker.task);
        if self.locks.enqueue(task_id, request, locks, blocker) {
            self.tasks.wake_waiters(Wait::LockRelease(task_id));
        }
        Err(Stop::Wait(wait))
    }

    fn leave_lock_queues(&mut self, host: &mut Host, task_id: TaskId) {
        if !self.locks.is_holding(task_id)
            && let Some(waiter) = self.locks.release(task_id)
        {
            host.record_event(ServerEvent::LockWaitEnded { waiter });
            self.tasks.wake_waiters(Wait::LockRelease(task_id));
        }
    }

    /// Cancels the requests whose connection has closed or whose time has run out. A transaction
    /// that one of them began is cancelled too, unless a participant has prepared it.
    pub fn unwind_abandoned(&mut self, host: &mut Host, is_closed: impl Fn(ConnectionId) -> bool) {
        let is_abandoned = |task: &Task| match task {
            Task::Request(task) => is_closed(task.connection) || host.now >= task.deadline,
            Task::Participate(proposal) if proposal.prepares.is_empty() => {
                let repeated_at =
                    self.active_proposals.get(&ProposalKey::new(proposal, host.config.shard));
                !self.parked_requests.contains_key(&proposal.request.id)
                    && repeated_at.is_none_or(|time| host.now - *time >= BEGIN_TIMEOUT)
            }
            _ => false,
        };
        for (task_id, task) in self.tasks.take_if(is_abandoned) {
            if !Mutant::WaiterLeaksLock.is_active() {
                self.leave_lock_queues(host, task_id);
            }
            self.finish_task(host, task_id, &task);
            interrupt_task(&mut host.gate, &task);
        }
        self.watches.remove_closed(is_closed);
    }

    /// Ends the leadership, and tells everybody who waits for an answer.
    pub fn unwind_all(mut self, gate: &mut Gate) {
        for (_, task) in self.tasks.take_if(|_| true) {
            interrupt_task(gate, &task);
        }
    }

    pub fn fill_status(&self, status: &mut ReplicaStatus, now: Timestamp, with_details: bool) {
        status.waiter_count += self.tasks.parked_count() as u64 - u64::from(self.is_reclaiming);
        status.has_saved_mutation =
            self.first_mutation.is_some_and(|lsn| lsn <= status.log.frontier.lsn);
        status.lock_count = self.locks.object_count() as u64;
        status.in_doubt_count = self.transactions.prepared.len() as u64;
        if with_details {
            status.lock_waits = self.locks.iter_waits().take(MAX_STATUS_DETAILS).collect();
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
        Task::Evict(connection, _) => gate.interrupt_admin_request(*connection),
        _ => {}
    }
}
