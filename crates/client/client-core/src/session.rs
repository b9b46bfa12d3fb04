//! One session: the life of its operations from submission to their final result.
//!
//! Invariants:
//! - A mutation is not sent while a provisional mutation that returned before its invocation is
//!   unsaved on another shard, even after that one's timeout. On the same shard, `after` makes the
//!   server keep that order. A read of all stripes of a directory waits only for their shards.
//! - A mutation is lost with the provisional ones that returned before its invocation, and no others.
//! - The request for the handle of a cached open is exempt from both, and from the evictions by other shards.
//! - Only a server can declare a sent mutation lost; one that was never sent fails locally.
//! - All operations have the same timeout, which a [`CallScope`] can only shorten. So an fsync never
//!   outlasts its own deadline while it waits for earlier operations.
//! - A provisional mutation is still replayed after its timeout was reported. Its successors can get
//!   a definite result, in order, only through its own.
//! - A change of the namespace or an open whose call returned a timeout is sent as a cancellation
//!   until the shard answers, so that an fsync learns whether it is saved, and no handle is unknown.

mod call_scope;
mod fsync;
mod handles;
mod operation;
mod operation_pool;
mod operation_table;
mod resolve;
mod sent_operations;
mod subscriptions;
mod table;
mod timeouts;
mod transmit;
mod windows;

use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Call, Child, ClientEvent, ClientId, Credentials, Durability, FileTime, LogPosition,
    MAX_SHARD_COUNT, Operation, OperationResult, Outcome, Permissions, Reply, RequestId, Sequence,
    ShardId, StripedRead, Success, Timestamp, Traversal,
};

pub use self::call_scope::CallScope;
use self::call_scope::DependentScopes;
use self::fsync::Fsyncs;
use self::handles::Handles;
pub(crate) use self::handles::KEEPALIVE_INTERVAL;
use self::operation::{
    Attempts, CallParameters, CallState, PendingOperation, ProvisionalReply, Stage,
    needs_all_stripes,
};
pub(crate) use self::operation_pool::OperationPool;
use self::operation_table::OperationTable;
use self::sent_operations::SentOperations;
use self::subscriptions::Subscriptions;
pub(crate) use self::table::SessionTable;
use self::windows::Windows;
use crate::id_pool::choose_file_shard;
use crate::loss_detector::LatencyClass;
use crate::shared::{Shared, Timer};
use crate::small_deque::SmallDeque;
use crate::{
    ConnectionGroup, Failure, LeasePolicy, Output, Response, is_placeholder, select_stripes,
};

/// The fields are ordered by their use. A read needs those up to `operations`, and a mutation the next few too.
#[repr(C, align(64))]
pub(crate) struct Session<T> {
    client: ClientId,
    group: ConnectionGroup,
    is_evicted: bool,
    next_sequence: Sequence,
    /// Numbers the mutations that have returned provisionally or with an unknown outcome.
    next_ordinal: u64,
    sent: SentOperations,
    /// An earlier scan would find no deadline that needs a timer.
    expiry_scan_time: Timestamp,
    /// No unsent mutation has a higher `dependency_limit`. It saves a scan for each lost mutation.
    max_unsent_limit: u64,
    windows: Windows,
    /// The session on whose behalf this one reads.
    owner: Option<ClientId>,
    operations: OperationTable<PendingOperation<T>>,
    /// The provisional mutations without a final result, ascending.
    unsaved_ordinals: SmallDeque<u64, 3>,
    /// Those of `unsaved_ordinals` whose timeout has not been reported.
    unsettled_ordinals: SmallDeque<u64, 3>,
    /// Each waits until the provisional mutations with an ordinal below the number are saved.
    order_waiters: SmallDeque<(u64, Sequence), 2>,
    fsyncs: Fsyncs<T>,
    dependent_scopes: DependentScopes,
    subscriptions: Subscriptions,
    handles: Handles,
    /// The time of the session's entry in the timer queue.
    timer: Option<Timestamp>,
}

enum Resolution {
    /// A saved result from the server.
    Finished(LogPosition, OperationResult),
    /// A traverse found a directory of a provisional mkdir. No second reply follows.
    ProvisionalRead(LogPosition, Success),
    Failed(Failure),
}

impl<T> Session<T> {
    fn new(client: ClientId, group: ConnectionGroup, owner: Option<ClientId>) -> Self {
        Self {
            client,
            group,
            is_evicted: false,
            owner,
            next_sequence: Sequence(1),
            next_ordinal: 0,
            sent: SentOperations::NONE,
            expiry_scan_time: Timestamp(u64::MAX),
            max_unsent_limit: 0,
            operations: OperationTable::new(),
            windows: Windows::default(),
            unsaved_ordinals: SmallDeque::default(),
            unsettled_ordinals: SmallDeque::default(),
            order_waiters: SmallDeque::default(),
            fsyncs: Fsyncs::new(),
            dependent_scopes: DependentScopes::default(),
            subscriptions: Subscriptions::default(),
            handles: Handles::default(),
            timer: None,
        }
    }

    /// Returns the id of the next call.
    pub(crate) fn get_next_id(&self) -> RequestId {
        RequestId { client: self.client, sequence: self.next_sequence }
    }

    /// Whether [`Self::handle_interruption`] may have work, other than that of a deferred session.
    pub(crate) fn is_affected_by(&self, shard: ShardId) -> bool {
        self.sent.may_include(shard) || self.subscriptions.has_subscription()
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.is_evicted
    }

    pub(crate) fn group(&self) -> ConnectionGroup {
        self.group
    }

    /// A failover may have undone a provisional mutation until its replay, so the cache may lack it.
    pub(crate) fn can_read_cache(&self) -> bool {
        !self.is_evicted
            && (self.unsaved_ordinals.is_empty()
                || Mutant::CacheHidesProvisionalMutation.is_active())
    }

    fn publish_cache_access(&self, shared: &mut Shared<T>) {
        shared.publish_cache_access(self.group, self.client, self.can_read_cache());
    }

    pub(crate) fn has_waiting_caller(&self) -> bool {
        self.fsyncs.pending_count() > 0
            || self.subscriptions.has_subscription()
            || self
                .operations
                .iter()
                .any(|(_, pending)| matches!(pending.state, CallState::Waiting(_)))
    }

    pub(crate) fn submit_call(
        &mut self,
        shared: &mut Shared<T>,
        mut call: Call,
        durability: Durability,
        scope: Option<&CallScope>,
        context: Option<T>,
    ) -> RequestId {
        let id = self.allocate_id();
        choose_file_shard(&mut call.operation);
        let (shard, is_mutation) = (call.operation.origin_shard(), call.operation.is_mutation());
        let own_deadline = shared.now + shared.config.operation_timeout;
        let deadline = scope.map_or(own_deadline, |scope| scope.deadline.min(own_deadline));
        let is_handle_request =
            context.is_none() && matches!(call.operation, Operation::Open { .. });
        let dependency_limit = scope.map_or(self.next_ordinal, |scope| scope.dependency_limit);
        let rejection =
            self.find_rejection(shared, &call.operation, (shard, is_mutation), context.is_some())
                .or_else(|| scope.filter(|_| is_mutation)?.get_dependency_failure())
                .or((deadline < own_deadline && deadline <= shared.now)
                    .then_some(Failure::Unavailable));
        let delay = if context.is_some() { shared.schedule_delay } else { Duration::ZERO };
        let durability = match call.operation {
            Operation::Traverse { .. } => durability,
            _ if !is_mutation => Durability::Sync,
            _ if Mutant::SyncDowngraded.is_active() => Durability::Async,
            _ => durability,
        };
        let parameters = CallParameters {
            shard,
            is_mutation,
            is_handle_request,
            job_bucket: shared.job_bucket,
            latency_class: LatencyClass::from_kind(call.operation.kind()),
            durability,
            scheduled_time: Timestamp(shared.now.0.saturating_sub(delay.as_nanos() as u64)),
            submission_time: shared.clock.driver_time(),
            deadline,
            dependency_limit: if is_mutation && !is_handle_request { dependency_limit } else { 0 },
        };
        let state = context.map_or(CallState::Internal, CallState::Waiting);
        if let Some(failure) = rejection {
            let operation = &mut PendingOperation::new(call, parameters, state);
            self.report_result(shared, id, operation, Resolution::Failed(failure));
            return id;
        }
        if is_mutation {
            self.windows.get_or_insert(shard).push_mutation(id.sequence);
            self.max_unsent_limit = self.next_ordinal;
        }
        self.schedule_expiry(shared, id.sequence, deadline);
        self.update_subscriptions_at_submission(shared, &call);
        let mut operation = shared.operation_pool.allocate_operation(call, parameters, state);
        if shared.config.lease_policy != LeasePolicy::Never && self.owner.is_none() {
            let kind = (durability, operation.state.is_internal());
            operation.lease_action =
                shared.start_lease_action(self.group, id, &operation.call.operation, kind);
        }
        // Other jobs depend on the internal calls, so those must not wait in the queue of a busy one.
        operation.job = match operation.state.is_internal() {
            true => flushline_protocol::JobTag::for_internal_calls(),
            false => shared.config.job.clone(),
        };
        // A failover gives it priority, even if it still waits for a credit.
        if needs_all_stripes(&operation.call.operation) {
            self.sent.add_operation(&mut operation);
        }
        self.operations.insert(id.sequence, operation);
        shared.add_operation(shard);
        self.start_operation(shared, id.sequence);
        if Mutant::PathTrustsOwnMkdir.is_active() {
            self.answer_from_own_mkdir(shared, id);
        }
        id
    }

    pub(crate) fn refuse_if_full(
        &mut self,
        shared: &mut Shared<T>,
        operation: &Operation,
    ) -> Option<RequestId> {
        let rejection = self.find_rejection(
            shared,
            operation,
            (operation.origin_shard(), operation.is_mutation()),
            true,
        );
        (rejection == Some(Failure::QueueFull)).then(|| self.allocate_id())
    }

    pub(crate) fn submit_internal(
        &mut self,
        shared: &mut Shared<T>,
        mut caller: Credentials,
        operation: Operation,
    ) {
        if shared.config.grant_client.access().has_root_squash && !operation.is_exempt_from_squash()
        {
            caller.squash_root();
        }
        let call = Call { caller, time: FileTime::default(), operation };
        self.submit_call(shared, call, Durability::Sync, None, None);
    }

    /// Continues the operation `sequence`, which waited for an inode id.
    pub(crate) fn handle_grant(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        result: Result<(), Failure>,
    ) {
        match result {
            Err(failure @ (Failure::Errno(_) | Failure::NoSuchShard)) => {
                self.resolve_operation(shared, sequence, Resolution::Failed(failure));
            }
            _ => self.start_operation(shared, sequence),
        }
    }

    /// Continues the operation `sequence`, which waited to learn whether `shard` exists.
    pub(crate) fn handle_shard_answer(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
        shard: ShardId,
    ) {
        let Some(operation) = self.operations.get(sequence) else { return };
        let needs_open_shard = operation.parameters.shard != shard || operation.needs_open_shard();
        if shared.is_open(shard) || shared.has_shard(shard) && !needs_open_shard {
            self.start_operation(shared, sequence);
        } else {
            self.resolve_operation(shared, sequence, Resolution::Failed(Failure::NoSuchShard));
        }
    }

    pub(crate) fn is_pending(&self, sequence: Sequence) -> bool {
        self.operations.get(sequence).is_some()
    }

    /// Returns false if the operation is not pending.
    pub(crate) fn handle_reply(&mut self, shared: &mut Shared<T>, reply: Reply) -> bool {
        let Reply { id, position, outcome, grant } = reply;
        let Some(operation) = self.operations.get_mut(id.sequence) else { return false };
        operation.handle_answer(shared, grant, true);
        let resolution = match outcome {
            Outcome::Provisional(success) => {
                self.handle_provisional_reply(shared, id, position, success);
                return true;
            }
            Outcome::Succeeded(success) => Resolution::Finished(position, Ok(success)),
            Outcome::Failed(errno) => Resolution::Finished(position, Err(errno)),
            Outcome::Refused
                if !operation.stage.is_cancelled()
                    && !operation.state.is_timed_out()
                    && operation.state.get_provisional_reply().is_none() =>
            {
                Resolution::Failed(Failure::Contended)
            }
            Outcome::Lost | Outcome::Refused => Resolution::Failed(Failure::Lost),
            Outcome::StripedRead(read) => {
                let StripedRead { success, positions } = *read;
                shared.record_event(|| ClientEvent::StripesRead { id, positions });
                Resolution::Finished(position, Ok(success))
            }
        };
        let CallParameters { shard, latency_class, submission_time, .. } = operation.parameters;
        let (now, leader) = (shared.now, shared.leader_mut(shard));
        leader.record_saved_lsn(position.lsn, submission_time);
        if operation.parameters.is_mutation {
            leader.saved_mutation_time = leader.saved_mutation_time.max(submission_time);
        }
        if let Some(&Attempts { latest_time: Some(time), is_repeated: false, .. }) =
            operation.stage.attempts()
        {
            leader.loss_detector.record_result(now, time, latency_class, grant);
        }
        self.resolve_operation(shared, id.sequence, resolution);
        true
    }

    /// The connection to the leader of `shard` broke, or the shard has a new term.
    pub(crate) fn handle_interruption(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        self.resend_requests(shared, shard);
        self.restart_subscriptions(shared, shard);
    }

    pub(crate) fn handle_timer(&mut self, shared: &mut Shared<T>) {
        self.timer = None;
        for shard in self.windows.take_shards_to_resend() {
            self.resend_requests(shared, shard);
        }
        self.renew_subscriptions(shared);
        self.renew_handles(shared);
    }

    pub(crate) fn abandon_operations(&mut self, shared: &mut Shared<T>) {
        for sequence in self.operations.find_sequences(|_| true) {
            drop(self.remove_operation(shared, sequence));
        }
        shared.pending_count -= self.fsyncs.pending_count();
    }

    #[inline]
    fn remove_operation(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
    ) -> Option<Box<PendingOperation<T>>> {
        let mut operation = self.operations.remove(sequence)?;
        operation.release_credit(shared, RequestId { client: self.client, sequence });
        if let Some(attempts) = operation.stage.attempts_mut() {
            attempts.stop_loss_timer(shared.leader_mut(operation.parameters.shard));
        }
        shared.remove_operation(operation.parameters.shard);
        self.sent.remove_operation(&mut operation);
        Some(operation)
    }

    fn allocate_ordinal(&mut self) -> u64 {
        self.next_ordinal += 1;
        self.next_ordinal - 1
    }

    fn is_settled_below(&self, ordinal_limit: u64) -> bool {
        self.unsettled_ordinals.first().is_none_or(|ordinal| *ordinal >= ordinal_limit)
    }

    pub(crate) fn allocate_id(&mut self) -> RequestId {
        let id = self.get_next_id();
        self.next_sequence.0 += 1;
        id
    }

    fn schedule_timer(&mut self, shared: &mut Shared<T>, time: Timestamp) {
        self.timer = Some(shared.schedule_timer(Timer::Session(self.client), self.timer, time));
    }

    fn find_rejection(
        &self,
        shared: &mut Shared<T>,
        operation: &Operation,
        (shard, is_mutation): (ShardId, bool),
        is_from_application: bool,
    ) -> Option<Failure> {
        // One shard's eviction must not release the handles on the others.
        let maintains_handle = || match operation {
            Operation::Close { .. } => self.handles.has_shard(shard),
            Operation::Statfs { .. } => !is_from_application && self.handles.has_shard(shard),
            Operation::Open { .. } => !is_from_application && !self.is_evicted_by(shard),
            _ => false,
        };
        if self.is_evicted && !maintains_handle() {
            Some(Failure::Evicted)
        } else if shard.0 >= MAX_SHARD_COUNT {
            Some(Failure::NoSuchShard)
        } else {
            shared.track_shard(shard);
            let is_full = !shared.admit_operation(shard, is_mutation);
            (is_full && is_from_application).then_some(Failure::QueueFull)
        }
    }

    /// Completes the call with an inode id, records its invocation, and sends or queues it.
    pub(crate) fn start_operation(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(sequence) else { return };
        let id = RequestId { client: self.client, sequence };
        let CallParameters { shard, is_mutation, is_handle_request, .. } = operation.parameters;
        if !shared.has_shard(shard) || operation.needs_open_shard() && !shared.is_open(shard) {
            return shared.wait_for_shard(id, shard);
        }
        if let Operation::Mkdir { parent, name, id: inode, .. }
        | Operation::MkdirWithUmask { parent, name, id: inode, .. } =
            &mut operation.call.operation
            && Some(*inode) == select_stripes(inode.stripe_count())
        {
            let (start_time, entry) = (operation.parameters.scheduled_time, (*parent, &*name));
            let Some(placed) = shared.place_directory(id, start_time, entry, inode.stripe_count())
            else {
                return;
            };
            *inode = placed;
        }
        let new_ids = is_mutation.then(|| operation.call.operation.iter_new_ids_mut());
        for inode in new_ids.into_iter().flatten().filter(|id| is_placeholder(**id)) {
            let last_shard = inode.last_stripe().shard();
            if !shared.is_open(last_shard) && last_shard != shard {
                return shared.wait_for_shard(id, last_shard);
            }
            let Some(granted) = shared.take_id(*inode) else {
                shared.id_pool_mut(inode.shard()).waiters.insert(id);
                return;
            };
            *inode = granted;
            if shared.config.is_recording {
                operation.unsent_ids.push(granted);
            }
        }
        if let Operation::Mkdir { parent, id: directory, .. }
        | Operation::MkdirWithUmask { parent, id: directory, .. } = operation.call.operation
        {
            shared.record_new_directory(parent, directory);
        }
        operation.record_invocation(shared, id);
        if let Operation::Watch { directory } | Operation::Unwatch { directory } =
            operation.call.operation
            && directory.is_striped()
            && !operation.state.is_internal()
        {
            return self.extend_to_stripes(shared, sequence, directory);
        }
        let mut stripe_count = 0;
        if let Operation::Getattr { inode } | Operation::Readdir { directory: inode, .. } =
            operation.call.operation
            && inode.is_striped()
        {
            for stripe in inode.iter_stripes().skip(1) {
                if let Some(window) = self.windows.get_mut(stripe.shard())
                    && let Some(&last) = window.replay_order.last()
                {
                    window.stripe_readers.push_back((last, sequence));
                    stripe_count += 1;
                }
            }
        }
        let count_own_shard =
            || self.windows.get(shard).map_or(0, |window| window.replay_order.len());
        if stripe_count > 0 {
            operation.stage = Stage::AwaitingOtherShards { stripe_count };
        } else if is_mutation
            && !is_handle_request
            && self.unsaved_ordinals.len() > count_own_shard()
        {
            operation.stage = Stage::AwaitingOtherShards { stripe_count };
            self.order_waiters.push_back((self.next_ordinal, sequence));
        } else {
            operation.stage = Stage::Ready;
            self.send_request(shared, sequence);
        }
    }

    /// The mutant [`Mutant::PathTrustsOwnMkdir`].
    fn answer_from_own_mkdir(&mut self, shared: &mut Shared<T>, id: RequestId) {
        let traverse = self.operations.get(id.sequence).map(|pending| &pending.call.operation);
        let Some(Operation::Traverse { parent, name, .. }) = traverse else { return };
        let entry = (parent, name);
        let reply = self.operations.find_sequences(|_| true).iter().find_map(|sequence| {
            let pending = self.operations.get(*sequence)?;
            let ProvisionalReply { position, success, .. } =
                pending.state.get_provisional_reply()?;
            let (Operation::Mkdir { parent, name, .. }, &Success::Attributes(directory)) =
                (&pending.call.operation, success)
            else {
                return None;
            };
            let traversal = Traversal {
                permissions: Permissions { id: *parent, ..directory.into() },
                child: Some(Child { id: directory.id, kind: directory.kind }),
                attributes: None,
                is_unchanged: false,
            };
            ((parent, name) == entry).then(|| (*position, Success::Traversed(traversal.into())))
        });
        if let Some((position, success)) = reply {
            self.handle_provisional_reply(shared, id, position, success);
        }
    }

    fn handle_provisional_reply(
        &mut self,
        shared: &mut Shared<T>,
        id: RequestId,
        position: LogPosition,
        success: Success,
    ) {
        let Some(operation) = self.operations.get_mut(id.sequence) else { return };
        // An attempt in a later term executes without validation, so it may give another result.
        // Even before that attempt, later mutations may have executed in the later term without it.
        if !operation.stage.is_sent_in(position.term)
            || position.term < shared.leader_mut(operation.parameters.shard).term()
            || operation.parameters.durability == Durability::Sync
        {
            return;
        }
        if !operation.parameters.is_mutation {
            let resolution = Resolution::ProvisionalRead(position, success);
            return self.resolve_operation(shared, id.sequence, resolution);
        }
        if !matches!(operation.state, CallState::Waiting(_)) {
            return;
        }
        operation.release_credit(shared, id);
        let ordinal = self.allocate_ordinal();
        let operation = self.operations.get_mut(id.sequence).expect("it was just found");
        self.unsaved_ordinals.push_back(ordinal);
        self.unsettled_ordinals.push_back(ordinal);
        let window = self.windows.get_pinned(operation.parameters.shard);
        window.replay_order.insert_sorted((position, id.sequence));
        let reply = ProvisionalReply { ordinal, position, success: success.clone() };
        let state = std::mem::replace(&mut operation.state, CallState::Provisional(reply));
        let CallState::Waiting(context) = state else { unreachable!("the call was waiting") };
        if let (&Operation::Open { inode, .. }, &Success::Opened { handle }) =
            (&operation.call.operation, &success)
        {
            self.add_handle(shared, (inode, handle));
        }
        self.publish_cache_access(shared);
        let result = Ok(Response { success, position, is_saved: false });
        shared.outputs.push_back(Output::Returned { id, context, result });
    }
}
