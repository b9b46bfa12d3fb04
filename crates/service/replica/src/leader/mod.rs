//! The state of a serving leader, and the loop that runs its tasks.
//!
//! Everything here is either unsaved or a cache of the store, and is dropped with the leadership.
//!
//! Each module imports only from those above it. A test below checks that.
//!
//! | Module | Job |
//! |---|---|
//! | `wait` | The ids of tasks, and why one stops |
//! | `locks` | The lock table |
//! | `executed_records` | Reads of the store |
//! | `unsaved_entries` | The entries that a result depends on |
//! | `snapshot_reads` | Reads that any thread can execute |
//! | `rules` | Functions of a request or a proposal |
//! | `exchanges` | Messages that are repeated until they are answered |
//! | `scheduler` | Parked tasks. Every call passes `Scheduler::acquire_locks` before it takes effect. |
//! | `stripes` | Snapshots of striped directories |
//! | `state` | Sessions, watches and the other caches. Every entry passes `ExecutedState::draft_entry`. |
//! | `leases` | Grants, recalls and pins |
//! | `quotas` | Allowances, and the limits on the quota shard |
//! | `session` | Eviction and release |
//! | `corrections` | The repairs of `fsck` |
//! | `transaction` | The participants of cross-shard calls |
//! | `requests` | Client requests on their origin |
//!
//! `backup`, `batches`, `fencing`, `peers`, `shedding` and `striped_reads` are further methods of [`Leader`].

mod backup;
mod batches;
mod corrections;
mod exchanges;
mod executed_records;
mod fencing;
mod leases;
mod locks;
mod peers;
mod quotas;
mod requests;
mod rules;
mod scheduler;
mod session;
mod shedding;
mod snapshot_reads;
mod state;
mod striped_reads;
mod stripes;
mod transaction;
mod unsaved_entries;
mod wait;

use std::time::Duration;

use flushline_consensus::SavedPosition;
use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    ClientId, ConnectionId, CorrectionBatch, InDoubtTransaction, Refusal, ReplicaId, ReplicaStatus,
    Timestamp,
};
use flushline_store::ReadToken;

use self::exchanges::{Exchange, Exchanges};
use self::leases::LeaseManager;
use self::quotas::QuotaManager;
use self::requests::RequestExecutor;
use self::rules::rename_targets::find_target_entry;
use self::rules::requests::refuse_request;
use self::rules::route::find_deciding_shard;
use self::scheduler::Scheduler;
use self::scheduler::tasks::{QuotaTask, RequestTask, Task};
use self::session::eviction::Evictor;
use self::session::release::{SweepSchedule, release_sessions};
use self::shedding::BacklogProgress;
pub use self::snapshot_reads::{Snapshot, SnapshotResults};
use self::state::ExecutedState;
use self::state::rollback::checks::PeerChecker;
use self::stripes::locks::run_stripe_step;
use self::transaction::participant::Participant;
use self::transaction::records::Transactions;
pub use self::unsaved_entries::IndependenceProof;
use self::wait::{Stop, TaskId, TaskResult, Wait};
use crate::MAX_WAITERS;
use crate::attempt::Requester;
use crate::context::ReplicaContext;
use crate::gate::{Gate, Message};
use crate::leader::wait::Wait::{Block, LockRelease, LogSpace, Pong};
use crate::lookup_plan::LookupPlan;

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
    lookup_plan: LookupPlan,
    backlog_progress: BacklogProgress,
    /// Whether the stored prepares hold their locks again. Nothing executes before that.
    is_loaded: bool,
    /// Each loaded block and each transaction message since the last `advance` lets one more woken task
    /// run. Otherwise a busy leader would admit requests faster than it finishes them.
    extra_task_count: usize,
    /// Whether the last turn of the waiters for a disk read has left both waiters and slots.
    has_free_read_slots: bool,
    tick_deadline: Timestamp,
    cleanup_deadline: Timestamp,
}

impl Leader {
    pub fn new(context: &ReplicaContext) -> Self {
        let mut scheduler = Scheduler::default();
        scheduler.spawn_task(Task::LoadTransactions { cursor: Key::new(Table::Prepare) });
        scheduler.spawn_task(Task::LoadLeases { cursor: Key::new(Table::LeaseMarker) });
        let mut state = ExecutedState::default();
        state.leases = flushline_lease::LeaseTable::new(context.node.term(), context.now);
        Self {
            state,
            scheduler,
            exchanges: Exchanges::default(),
            transactions: Transactions::default(),
            sweep_schedule: SweepSchedule::default(),
            lookup_plan: LookupPlan::default(),
            backlog_progress: BacklogProgress::default(),
            has_free_read_slots: false,
            is_loaded: false,
            extra_task_count: 0,
            tick_deadline: context.now,
            cleanup_deadline: context.now + CLEANUP_INTERVAL,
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
        self.state.unsaved_entries.advance_frontier(frontier.lsn);
        self.state.rollback_detector.advance_frontier(frontier.lsn);
    }

    pub fn handle_block_loaded(&mut self, token: ReadToken) {
        self.scheduler
            .wake_block_waiters(token, MAX_TASKS_PER_ADVANCE.get() + self.extra_task_count);
        self.extra_task_count += 1;
    }

    pub fn iter_parked_requests(&self) -> impl Iterator<Item = Requester> {
        self.scheduler.iter_parked_requests().map(|task| task.requester())
    }

    /// A request that is refused or repeats a parked one also shows that `client` is alive.
    pub fn record_activity(&mut self, client: ClientId, now: Timestamp) {
        self.state.sessions.record_activity(client, now);
    }

    pub fn handle_eviction_request(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        client: ClientId,
    ) {
        self.scheduler.spawn_task(Task::Evict(connection, client));
        self.run_spawned_tasks(context);
    }

    pub fn list_evictions(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        start: ClientId,
    ) {
        self.scheduler.spawn_task(Task::ListEvictions(connection, start));
        self.run_spawned_tasks(context);
    }

    pub fn add_consumers(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        names: Vec<flushline_protocol::Name>,
    ) {
        self.scheduler.spawn_task(Task::AddConsumers(connection, names));
        self.run_spawned_tasks(context);
    }

    pub fn add_quotas(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        quotas: Vec<flushline_protocol::QuotaId>,
    ) {
        self.scheduler.spawn_task(Task::Quota(QuotaTask::AddQuotas(connection, quotas).into()));
        self.run_spawned_tasks(context);
    }

    pub fn handle_corrections(
        &mut self,
        context: &mut ReplicaContext,
        connection: ConnectionId,
        batch: CorrectionBatch,
    ) {
        self.scheduler.spawn_task(Task::Correct(connection, batch));
        self.run_spawned_tasks(context);
    }

    /// While it has, the current disks may replace these, and undo whatever an operator changes.
    pub fn has_rollback(&self) -> bool {
        self.state.rollback_detector.find_rollback().is_some()
    }

    pub fn has_unfenced_rollback(&self, context: &ReplicaContext) -> bool {
        self.state.rollback_detector.has_unfenced_rollback(context)
    }

    pub fn accept_rollback(
        &mut self,
        context: &mut ReplicaContext,
        connection: Option<ConnectionId>,
    ) {
        self.scheduler.spawn_task(Task::AcceptRollback(connection));
        self.run_spawned_tasks(context);
    }

    pub fn handle_peer_reset(&mut self, peer: ReplicaId) {
        self.exchanges.handle_peer_reset(peer);
    }

    pub fn advance(&mut self, context: &mut ReplicaContext) {
        if context.now >= self.tick_deadline {
            self.tick_deadline = context.now + TICK_INTERVAL;
            self.exchanges.handle_tick(context);
            self.state.rollback_detector.handle_tick(context.now);
            self.scheduler.wake_waiters(Wait::Tick);
            self.state.leases.advance_clock(context.now);
            self.state.leases.handle_tick();
            for shard in self.exchanges.list_pinged_shards() {
                self.scheduler.wake_waiters(Pong(shard));
            }
            if self.is_loaded {
                // The next tick repeats it if the log has no space.
                _ = self.as_peer_checker(context).check_witnesses();
                self.as_participant(context).mark_overdue_prepares();
                self.as_participant(context).wound_blocking_prepares();
                self.as_participant(context).expire_turns();
                // A second's worth of decisions can exceed the reserve of a small disk.
                if context.node.is_low_on_space() {
                    self.as_participant(context).retire_decisions();
                }
                if context.node.is_history_current() && self.state.leases.poll_inherited_progress()
                {
                    self.as_lease_manager(context).run_cleanup();
                }
            }
        }
        if context.now >= self.cleanup_deadline {
            self.state.sessions.advance_clock(context.now, context.now - self.cleanup_deadline);
            self.state.revocations.advance_clock(CLEANUP_INTERVAL);
            self.cleanup_deadline = context.now + CLEANUP_INTERVAL;
            self.state.access_counts.halve_counts();
            self.state.cleanup_lsns =
                [self.state.cleanup_lsns[1], context.node.executed_position().lsn];
            if self.is_loaded {
                self.as_participant(context).retire_decisions();
                self.shed_backlog(context);
                self.state.sessions.drop_idle(context.now);
                self.state.changelog.request_trim();
                self.state.file_lock_waits.expire_waits();
                self.scheduler.wake_waiters(Wait::PeerCheck);
                if self.state.rollback_detector.is_rollback_accepted(context) {
                    self.accept_rollback(context, None);
                }
            }
            // Clients do not find this leader before that, so their silence means nothing.
            if self.is_loaded && context.node.is_history_current() {
                self.scheduler.start_reclaiming();
                self.as_lease_manager(context).run_cleanup();
                self.as_quota_manager(context).run_cleanup();
                if let Some(max_lsn) =
                    self.sweep_schedule.poll_sweep(context.now, context.node.frontier().lsn)
                {
                    self.scheduler.start_releasing(max_lsn);
                }
            }
        }
        if context.can_append() {
            self.scheduler.wake_waiters(LogSpace);
        }
        self.run_spawned_tasks(context);
        let max_task_count =
            MAX_TASKS_PER_ADVANCE.get() + std::mem::take(&mut self.extra_task_count);
        self.run_woken_tasks(context, max_task_count);
        self.run_read_slot_waiters(context);
        self.state.trim_changelog(context);
        while let Some(inode) = self.state.file_lock_waits.changed.pop() {
            self.scheduler.wake_waiters(Wait::FileLockChange(inode));
        }
        let ExecutedState { rollback_detector, first_mutation, .. } = &mut self.state;
        rollback_detector.report_first_mutation(context, &mut self.exchanges, *first_mutation);
        rollback_detector.send_final_answers(context);
        self.exchanges.send_queued_fetches(context);
        self.advance_stripes(context);
        self.state.watches.send_notices(&mut context.gate);
        if self.state.leases.has_output() {
            self.as_lease_manager(context).send_outputs();
        }
    }

    pub fn update_wake_times(&mut self, now: Timestamp) -> Option<Timestamp> {
        self.scheduler.update_wake_times(now)
    }

    pub fn next_deadline(&self, now: Timestamp) -> Timestamp {
        let deadline = if self.scheduler.has_runnable()
            || self.has_free_read_slots
            || self.state.leases.has_output()
            || self.exchanges.has_sendable_fetch()
        {
            now
        } else if self.scheduler.parked_count() > 0
            || !self.transactions.prepared.is_empty()
            || self.is_checking_peers()
            || self.state.changelog.is_trim_due()
            || self.state.leases.is_active()
        {
            self.tick_deadline.min(self.cleanup_deadline)
        } else {
            self.cleanup_deadline
        };
        self.state.stripes.next_deadline(now).map_or(deadline, |other| other.min(deadline))
    }

    fn is_overloaded(&self, context: &ReplicaContext) -> bool {
        self.count_waiters(context) >= MAX_WAITERS.get()
    }

    /// Whether `wait` could last for another shard's outage, and too many tasks are parked for that.
    fn must_shed_waiter(&self, task: &RequestTask, wait: Wait) -> bool {
        self.scheduler.is_congested()
            && match wait {
                LockRelease(_)
                | Wait::Completion(_)
                | Wait::Lease(_)
                | Wait::Allowance(_)
                | Wait::Resolution(_) => true,
                // The fetch windows bound the transactions that have sent a message.
                Wait::Message => {
                    task.request.call.operation.is_mutation()
                        && !task.prediction.as_ref().is_some_and(|it| it.is_proposed())
                        && self
                            .exchanges
                            .get_destination(Exchange::Request(task.request.id))
                            .is_none()
                }
                _ => false,
            }
    }

    pub fn count_waiters(&self, context: &ReplicaContext) -> usize {
        context.gate.waiter_count()
            + self.scheduler.parked_count()
            + self.transactions.prepared.len()
    }

    fn as_participant<'a>(&'a mut self, context: &'a mut ReplicaContext) -> Participant<'a> {
        let Self { state, scheduler, exchanges, transactions, .. } = self;
        Participant { context, state, scheduler, exchanges, transactions }
    }

    fn as_peer_checker<'a>(&'a mut self, context: &'a mut ReplicaContext) -> PeerChecker<'a> {
        let Self { state, scheduler, exchanges, .. } = self;
        PeerChecker { context, state, scheduler, exchanges }
    }

    fn as_lease_manager<'a>(&'a mut self, context: &'a mut ReplicaContext) -> LeaseManager<'a> {
        LeaseManager::new(context, &mut self.state, &mut self.scheduler)
    }

    fn as_quota_manager<'a>(&'a mut self, context: &'a mut ReplicaContext) -> QuotaManager<'a> {
        let Self { state, scheduler, exchanges, .. } = self;
        QuotaManager { context, state, scheduler, exchanges }
    }

    fn as_executor<'a>(&'a mut self, context: &'a mut ReplicaContext) -> RequestExecutor<'a> {
        let Self { state, scheduler, exchanges, .. } = self;
        RequestExecutor { context, state, scheduler, exchanges }
    }

    #[inline]
    fn run_spawned_tasks(&mut self, context: &mut ReplicaContext) {
        if self.scheduler.has_spawned() {
            self.drain_spawned_tasks(context);
        }
    }

    fn drain_spawned_tasks(&mut self, context: &mut ReplicaContext) {
        while let Some((task_id, task)) = self.scheduler.take_spawned(context.now) {
            self.run_task(context, task_id, task);
        }
    }

    fn run_task(&mut self, context: &mut ReplicaContext, task_id: TaskId, mut task: Task) {
        let Self { state, scheduler, .. } = self;
        let result = match &mut task {
            // A read found the store corrupt. The leadership ends with the node's next outputs.
            _ if !context.node.is_serving() => Err(Stop::Wait(Wait::Tick)),
            Task::Request(RequestTask { attempt, prediction, .. }) => {
                self.as_executor(context).run_request(task_id, attempt, prediction, None)
            }
            Task::Evict(connection, client) => {
                Evictor { context, state, scheduler }.run_eviction(*connection, *client)
            }
            Task::ListEvictions(connection, start) => {
                Evictor { context, state, scheduler }.list_evictions(*connection, *start)
            }
            Task::AddConsumers(connection, names) => {
                self.as_executor(context).add_consumers(*connection, names)
            }
            Task::Nodes(connection, request) => {
                self.run_node_request(context, *connection, request)
            }
            Task::Correct(connection, batch) => {
                state.apply_corrections(context, (scheduler, task_id), *connection, batch)
            }
            Task::ReclaimHandles { cursor } => {
                Evictor { context, state, scheduler }.reclaim_handles(task_id, cursor)
            }
            Task::ReleaseSessions { cursor, max_lsn } => {
                release_sessions(context, state, cursor, *max_lsn)
            }
            Task::LoadTransactions { cursor } => {
                let mut checker = self.as_peer_checker(context);
                let result = checker.start_peer_checks().and_then(|()| checker.skip_ids_or_defer());
                result.and_then(|()| self.as_participant(context).load_transactions(cursor)).map(
                    |()| {
                        self.is_loaded = true;
                        self.state.quotas.load_number = self.scheduler.allocate_id().1;
                    },
                )
            }
            Task::LoadLeases { cursor } => self.as_lease_manager(context).load_records(cursor),
            Task::Lease { attempt, run_count, .. } => {
                self.as_lease_manager(context).run_request(attempt, run_count)
            }
            Task::Quota(task) => self.as_quota_manager(context).run_task(task_id, task),
            Task::SkipAbandonedIds => state.skip_abandoned_ids(context),
            Task::StorePeerLsn(from) => self.as_peer_checker(context).store_peer_lsn(*from),
            Task::FinishPeerCheck(peer, lsn) => {
                self.as_peer_checker(context).finish_peer_check(*peer, *lsn)
            }
            Task::AcceptRollback(connection) => {
                self.as_peer_checker(context).accept_rollback().map(|()| {
                    if let Some(connection) = *connection {
                        context.send_when_all_saved(Message::AdminDone(connection));
                    }
                })
            }
            Task::Fetch(fetch) => self.as_participant(context).run_fetch(task_id, fetch),
            Task::Abort(id, proposal) => {
                self.as_participant(context).abort_transaction(*id, proposal)
            }
            Task::Participate(proposal, checks) => {
                self.as_participant(context).run_participant(task_id, proposal, checks)
            }
            Task::Stripe(_) if state.rollback_detector.find_rollback().is_some() => Ok(()),
            Task::Stripe(task) => {
                run_stripe_step(context, &mut state.stripes, scheduler, task_id, task)
            }
            Task::Resolve(id, decision) => {
                self.as_participant(context).resolve_transaction(*id, decision.as_ref())
            }
        };
        self.handle_task_result(context, task_id, task, result);
    }

    /// Finishes, parks or interrupts `task`, whose run has ended with `result`.
    fn handle_task_result(
        &mut self,
        context: &mut ReplicaContext,
        task_id: TaskId,
        task: Task,
        result: TaskResult,
    ) {
        let result = match result {
            Err(Stop::Malformed) => {
                context.node.report_malformed_record().map_err(Stop::from).and(result)
            }
            _ => result,
        };
        let result = match (&task, result) {
            (Task::Request(task), Err(Stop::Wait(wait))) if self.must_shed_waiter(task, wait) => {
                refuse_request(context, task, Refusal::Overloaded)
            }
            _ => result,
        };
        if !matches!(result, Err(Stop::Wait(LockRelease(_) | Block(_) | LogSpace | Pong(_)))) {
            self.scheduler.leave_lock_queues(context, task_id);
        }
        match result {
            Ok(()) => {
                if matches!(&task, Task::Request(RequestTask { prediction: Some(it), .. }) if !it.is_refused)
                {
                    self.backlog_progress.record_finish(task_id);
                }
                self.finish_task(context, task_id, &task)
            }
            Err(Stop::Wait(Block(token)))
                if context.node.store().find_limiting_read() == Some(token) =>
            {
                self.scheduler.park(task_id, task, Wait::ReadSlot)
            }
            Err(Stop::Wait(wait)) => self.scheduler.park(task_id, task, wait),
            Err(Stop::Malformed) => {
                tracing::error!(shard = %context.config.shard, "a task read a malformed record that no peer can repair");
                self.finish_task(context, task_id, &task);
                interrupt_task(&mut context.gate, &task);
                if !self.is_loaded {
                    context.gate.report_fatal_error(context.node.store().describe_damage().into());
                }
            }
        }
    }

    fn finish_task(&mut self, context: &ReplicaContext, task_id: TaskId, task: &Task) {
        match task {
            Task::Request(task) => {
                self.scheduler.parked_requests.remove(&task.request.id);
                self.exchanges.end_exchange(Exchange::Request(task.request.id));
                self.scheduler.wake_waiters(Wait::Completion(task_id));
                if let Some(target) = find_target_entry(&task.request.call.operation) {
                    self.scheduler.rename_targets.remove_task(task_id, &target);
                    self.scheduler.remove_member(
                        context.now,
                        &target,
                        (task.request.id, None),
                        None,
                    );
                }
            }
            Task::Participate(proposal, _) => {
                self.scheduler.finish_proposal(context, task_id, proposal)
            }
            Task::ReclaimHandles { .. } => self.scheduler.is_reclaiming = false,
            Task::ReleaseSessions { .. } => self.scheduler.is_releasing = false,
            _ => {}
        }
    }

    /// Cancels the requests whose connection has closed or whose time has run out. A transaction
    /// that one of them began is cancelled too, unless a participant has prepared it.
    pub fn unwind_abandoned(
        &mut self,
        context: &mut ReplicaContext,
        is_closed: impl Fn(ConnectionId) -> bool,
    ) {
        for (task_id, task) in self.scheduler.take_abandoned(context, &is_closed) {
            if !Mutant::WaiterLeaksLock.is_active() {
                self.scheduler.leave_lock_queues(context, task_id);
            }
            self.finish_task(context, task_id, &task);
            interrupt_task(&mut context.gate, &task);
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
        status.leases = self.state.leases.get_counts();
        let lease_waits = self.state.leases.iter_wait_keys().map(Wait::Lease);
        status.leases.waiter_count =
            lease_waits.flat_map(|wait| self.scheduler.iter_waiters(wait)).count() as u64;
        status.rollback = self.state.rollback_detector.saved_rollback;
        status.log.unchecked_witnesses = self.state.rollback_detector.list_unchecked_witnesses();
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
        | Task::AddConsumers(connection, _)
        | Task::Nodes(connection, _)
        | Task::Correct(connection, _)
        | Task::AcceptRollback(Some(connection)) => gate.interrupt_admin_request(*connection),
        Task::Quota(task) if let QuotaTask::AddQuotas(connection, _) = **task => {
            gate.interrupt_admin_request(connection)
        }
        _ => {}
    }
}

#[test]
#[expect(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "the test reads the source"
)]
fn modules_import_only_from_earlier_rows_of_the_table() {
    let rows = include_str!("mod.rs").lines().filter_map(|line| line.strip_prefix("//! | `"));
    let modules = Vec::from_iter(rows.filter_map(|row| row.split('`').next()));
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("src/leader");
    for (index, module) in modules.iter().enumerate() {
        let mut paths = vec![root.join(module), root.join(format!("{module}.rs"))];
        let mut source = String::new();
        while let Some(path) = paths.pop() {
            paths.extend(
                std::fs::read_dir(&path).into_iter().flatten().map(|it| it.unwrap().path()),
            );
            source += &std::fs::read_to_string(path).unwrap_or_default();
        }
        assert!(!source.is_empty(), "{module} does not exist");
        for path in source.split("use crate::leader::").skip(1) {
            let imported = path.split([':', ';']).next().unwrap();
            assert!(modules[..=index].contains(&imported), "{module} imports {imported}");
        }
    }
}
