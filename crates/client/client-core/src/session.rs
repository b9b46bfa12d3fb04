//! One session: the life of its operations from submission to their final result.
//!
//! Invariants:
//! - A mutation is not sent while a provisional mutation that returned before its invocation is
//!   unsaved on another shard, even after that one's timeout. On the same shard, `after` makes the
//!   server keep that order. A read of all stripes of a directory waits only for their shards.
//! - A mutation is lost with the provisional ones that returned before its invocation, and no others.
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
mod leases;
mod operation_table;
mod resolve;
mod transmit;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    Call, Child, ClientEvent, ClientId, Credentials, Durability, FileTime, LogPosition, Lsn,
    MAX_SHARD_COUNT, Operation, OperationResult, Outcome, Permissions, Reply, RequestId, Sequence,
    ShardId, StripedRead, Success, Term, Timestamp, Traversal,
};
use rustc_hash::FxHashMap;

pub use self::call_scope::CallScope;
use self::call_scope::DependentScopes;
use self::fsync::Fsyncs;
use self::handles::Handles;
use self::leases::Leases;
use self::operation_table::OperationTable;
use self::transmit::RETRANSMIT_CHECK_INTERVAL;
use crate::credits::CreditState;
use crate::id_pool::choose_shard;
use crate::mutation_window::MutationWindow;
use crate::shared::{Shared, Timer};
use crate::{ConnectionGroup, Failure, Output, Response, is_placeholder};

pub(crate) struct Session<T> {
    client: ClientId,
    group: ConnectionGroup,
    /// The session on whose behalf this one reads.
    pub(crate) owner: Option<ClientId>,
    next_sequence: Sequence,
    operations: OperationTable<PendingOperation<T>>,
    /// Has each operation with a `retry_time`, for that time or an earlier one, and outdated entries.
    retransmissions: Vec<(Timestamp, Sequence)>,
    windows: FxHashMap<ShardId, MutationWindow>,
    /// Numbers the mutations that have returned provisionally or with an unknown outcome.
    next_ordinal: u64,
    /// The provisional mutations without a final result.
    unsaved_ordinals: BTreeSet<u64>,
    /// Those of `unsaved_ordinals` whose timeout has not been reported.
    unsettled_ordinals: BTreeSet<u64>,
    dependent_scopes: DependentScopes,
    /// Each waits until the provisional mutations with an ordinal below the number are saved.
    order_waiters: VecDeque<(u64, Sequence)>,
    fsyncs: Fsyncs<T>,
    /// No unsent mutation has a higher `dependency_limit`. It saves a scan for each lost mutation.
    max_unsent_limit: u64,
    is_evicted: bool,
    leases: Leases,
    handles: Handles,
    timer: Option<Timestamp>,
    /// No operation before this sequence has a `deadline`.
    first_unexpired: Sequence,
    /// The operations whose deadline comes from a scope, and so may precede that of an older one.
    early_deadlines: BTreeSet<(Timestamp, Sequence)>,
    /// The latest time for the next scan for due retries.
    next_retry_scan: Timestamp,
}

struct PendingOperation<T> {
    call: Call,
    shard: ShardId,
    durability: Durability,
    /// `None` for the core's own operations, and after a provisional return.
    context: Option<T>,
    /// The submission time less the schedule delay.
    scheduled_time: Timestamp,
    /// `None` once the timeout was reported.
    deadline: Option<Timestamp>,
    stage: Stage,
    /// The submission time on the driver's clock.
    submission_time: Timestamp,
    sent_after: Option<Lsn>,
    /// A mutation depends on the provisional mutations with a lower ordinal, a read on none.
    dependency_limit: u64,
    /// For a read of all stripes, the hidden ones whose shard has an earlier provisional mutation.
    awaited_stripe_count: u16,
    is_cancelled: bool,
    /// Set once the call has returned a timeout, if fsync covers it.
    timeout_ordinal: Option<u64>,
    /// The predecessor that the latest attempt named.
    after: Option<Sequence>,
    /// The entries of the shard's [`MutationWindow`] that this operation pins besides its own.
    pinned_predecessors: Vec<Sequence>,
    /// Attempts in the current term.
    attempt_count: u32,
    retry_time: Timestamp,
    credit: CreditState,
    /// It needs all stripes and was pending at a failover, so it goes ahead of the backlog. The stripes
    /// may be available together for less time than that takes to drain.
    has_priority: bool,
    /// The time of the only attempt, until that is answered or repeated.
    send_time: Option<Timestamp>,
    /// The time of the first attempt of this term since the last answer.
    unanswered_time: Option<Timestamp>,
    /// The time of the latest attempt, unless that was refused.
    attempt_time: Option<Timestamp>,
    provisional: Option<Box<ProvisionalReply>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The call may lack its inode id.
    Incomplete,
    AwaitingOtherShards,
    /// Waits only for a leader, or for room in the window.
    Ready,
    /// The latest attempt went to the leader of this term.
    Sent(Term),
}

#[derive(Clone)]
struct ProvisionalReply {
    ordinal: u64,
    position: LogPosition,
    success: Success,
}

enum Resolution {
    /// A saved result from the server.
    Finished(LogPosition, OperationResult),
    /// A traverse found a directory of a provisional mkdir. No second reply follows.
    ProvisionalRead(LogPosition, Success),
    Failed(Failure),
}

/// Whether the arguments of `operation` show that it needs all stripes of a directory at one instant.
fn needs_all_stripes(operation: &Operation) -> bool {
    match *operation {
        Operation::Getattr { inode }
        | Operation::Readdir { directory: inode, .. }
        | Operation::Setattr { inode, .. }
        | Operation::Setxattr { inode, .. }
        | Operation::Removexattr { inode, .. }
        | Operation::Mkdir { id: inode, .. } => inode.is_striped(),
        _ => false,
    }
}

fn allocate_ordinal(next_ordinal: &mut u64) -> u64 {
    std::mem::replace(next_ordinal, *next_ordinal + 1)
}

impl<T> PendingOperation<T> {
    fn is_sent(&self) -> bool {
        matches!(self.stage, Stage::Sent(_))
    }

    /// Whether its call has not returned, and would change the namespace.
    fn is_pending_change(&self) -> bool {
        self.context.is_some() && self.call.operation.kind().changes_namespace()
    }

    /// An application learns the number of open shards from the first statfs that fails.
    fn needs_open_shard(&self) -> bool {
        matches!(self.call.operation, Operation::Statfs { .. }) && !self.is_internal()
    }

    /// Whether the core issued it by itself.
    fn is_internal(&self) -> bool {
        self.context.is_none() && self.provisional.is_none()
    }

    fn record_invocation(&self, shared: &mut Shared<T>, id: RequestId) {
        if !self.is_internal() {
            return;
        }
        let (durability, schedule_delay) = (self.durability, shared.now - self.scheduled_time);
        let call = &self.call;
        shared.record_event(|| ClientEvent::Invoked {
            id,
            call: call.clone(),
            durability,
            schedule_delay,
        });
    }
}

impl<T> Session<T> {
    pub(crate) fn new(client: ClientId, group: ConnectionGroup) -> Self {
        Self {
            client,
            group,
            owner: None,
            next_sequence: Sequence(1),
            operations: OperationTable::new(),
            retransmissions: Vec::new(),
            windows: FxHashMap::default(),
            next_ordinal: 0,
            unsaved_ordinals: BTreeSet::new(),
            unsettled_ordinals: BTreeSet::new(),
            dependent_scopes: DependentScopes::default(),
            order_waiters: VecDeque::new(),
            fsyncs: Fsyncs::new(),
            max_unsent_limit: 0,
            is_evicted: false,
            leases: Leases::default(),
            handles: Handles::default(),
            timer: None,
            first_unexpired: Sequence(1),
            early_deadlines: BTreeSet::new(),
            next_retry_scan: Timestamp::default(),
        }
    }

    pub(crate) fn group(&self) -> ConnectionGroup {
        self.group
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.is_evicted
    }

    pub(crate) fn has_waiting_caller(&self) -> bool {
        self.fsyncs.pending_count() > 0
            || self.leases.has_subscription()
            || !self.find_operations(|pending| pending.context.is_some()).is_empty()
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
        choose_shard(&mut call.operation, shared.config.shard_count);
        let (shard, is_mutation) = (call.operation.origin_shard(), call.operation.is_mutation());
        let own_deadline = shared.now + shared.config.operation_timeout;
        let deadline = scope.map_or(own_deadline, |scope| scope.deadline.min(own_deadline));
        let dependency_limit = scope.map_or(self.next_ordinal, |scope| scope.dependency_limit);
        let rejection =
            self.find_rejection(shared, &call.operation, context.is_some())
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
        let operation = PendingOperation {
            call,
            shard,
            durability,
            context,
            scheduled_time: Timestamp(shared.now.0.saturating_sub(delay.as_nanos() as u64)),
            deadline: Some(deadline),
            stage: Stage::Incomplete,
            submission_time: shared.clock.driver_time(),
            sent_after: None,
            dependency_limit: if is_mutation { dependency_limit } else { 0 },
            awaited_stripe_count: 0,
            is_cancelled: false,
            timeout_ordinal: None,
            after: None,
            pinned_predecessors: Vec::new(),
            attempt_count: 0,
            retry_time: Timestamp(u64::MAX),
            credit: CreditState::None,
            has_priority: false,
            send_time: None,
            unanswered_time: None,
            attempt_time: None,
            provisional: None,
        };
        if let Some(failure) = rejection {
            self.report_result(shared, id, operation, Resolution::Failed(failure));
            return id;
        }
        if is_mutation {
            self.windows.entry(shard).or_default().push_mutation(id.sequence);
            self.max_unsent_limit = self.next_ordinal;
        }
        if deadline < own_deadline {
            self.early_deadlines.insert((deadline, id.sequence));
        }
        self.schedule_timer(shared, deadline.min(shared.now + RETRANSMIT_CHECK_INTERVAL));
        self.leases.handle_submission(&operation.call);
        self.operations.insert(id.sequence, shard, operation);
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
        let rejection = self.find_rejection(shared, operation, true);
        (rejection == Some(Failure::QueueFull)).then(|| self.allocate_id())
    }

    pub(crate) fn submit_internal(
        &mut self,
        shared: &mut Shared<T>,
        caller: Credentials,
        operation: Operation,
    ) {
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
        let Some(operation) = self.operations.get(&sequence) else { return };
        let needs_open_shard = operation.shard != shard || operation.needs_open_shard();
        if shared.is_open(shard) || shared.has_shard(shard) && !needs_open_shard {
            self.start_operation(shared, sequence);
        } else {
            self.resolve_operation(shared, sequence, Resolution::Failed(Failure::NoSuchShard));
        }
    }

    pub(crate) fn is_pending(&self, sequence: Sequence) -> bool {
        self.operations.contains_key(&sequence)
    }

    pub(crate) fn handle_reply(&mut self, shared: &mut Shared<T>, reply: Reply) {
        let Reply { id, position, outcome, grant } = reply;
        if let Some(operation) = self.operations.get_mut(&id.sequence) {
            operation.handle_answer(shared, grant);
        }
        let resolution = match outcome {
            Outcome::Provisional(success) => {
                return self.handle_provisional_reply(shared, id, position, success);
            }
            Outcome::Succeeded(success) => Resolution::Finished(position, Ok(success)),
            Outcome::Failed(errno) => Resolution::Finished(position, Err(errno)),
            Outcome::Lost => Resolution::Failed(Failure::Lost),
            Outcome::StripedRead(read) => {
                let StripedRead { success, positions } = *read;
                if self.operations.contains_key(&id.sequence) {
                    shared.record_event(|| ClientEvent::StripesRead { id, positions });
                }
                Resolution::Finished(position, Ok(success))
            }
        };
        if let Some(operation) = self.operations.get(&id.sequence) {
            shared
                .leader_mut(operation.shard)
                .record_saved_lsn(position.lsn, operation.submission_time);
        }
        self.resolve_operation(shared, id.sequence, resolution);
    }

    /// The connection to the leader of `shard` broke, or the shard has a new term.
    pub(crate) fn handle_interruption(&mut self, shared: &mut Shared<T>, shard: ShardId) {
        self.resend_requests(shared, shard);
        self.restart_subscriptions(shared, shard);
    }

    pub(crate) fn handle_timer(&mut self, shared: &mut Shared<T>) {
        self.timer = None;
        let (now, end) = (shared.now, self.next_sequence);
        while let Some((deadline, sequence)) = self.find_first_deadline()
            && deadline <= now
            && sequence < end
        {
            self.early_deadlines.remove(&(deadline, sequence));
            self.expire_operation(shared, sequence);
        }
        let windows = self.windows.iter_mut();
        let shards = windows.filter_map(|(shard, window)| {
            std::mem::take(&mut window.needs_resend).then_some(*shard)
        });
        for shard in Vec::from_iter(shards) {
            self.resend_requests(shared, shard);
        }
        self.retry_due_operations(shared);
        self.complete_fsyncs(shared);
        self.renew_leases(shared);
        self.renew_handles(shared);
        if self.operations.is_empty() {
            self.retransmissions = Vec::new();
            self.operations.release_memory();
        } else {
            let deadline = self.find_first_deadline().map(|(deadline, _)| deadline);
            self.schedule_timer(shared, deadline.into_iter().fold(self.next_retry_scan, Ord::min));
        }
    }

    pub(crate) fn abandon_operations(mut self, shared: &mut Shared<T>) {
        for sequence in self.find_operations(|_| true) {
            self.remove_operation(shared, sequence);
        }
        shared.pending_count -= self.fsyncs.pending_count();
    }

    fn remove_operation(
        &mut self,
        shared: &mut Shared<T>,
        sequence: Sequence,
    ) -> Option<Box<PendingOperation<T>>> {
        let mut operation = self.operations.remove(&sequence)?;
        operation.release_credit(shared, RequestId { client: self.client, sequence });
        shared.remove_operation(operation.shard);
        if let Some(deadline) = operation.deadline {
            self.early_deadlines.remove(&(deadline, sequence));
        }
        Some(operation)
    }

    fn is_settled_below(&self, ordinal_limit: u64) -> bool {
        self.unsettled_ordinals.first().is_none_or(|ordinal| *ordinal >= ordinal_limit)
    }

    fn allocate_id(&mut self) -> RequestId {
        let sequence = self.next_sequence;
        self.next_sequence.0 += 1;
        RequestId { client: self.client, sequence }
    }

    fn schedule_timer(&mut self, shared: &mut Shared<T>, time: Timestamp) {
        self.timer = Some(shared.schedule_timer(Timer::Session(self.client), self.timer, time));
    }

    /// Returns the operation that expires next. That is the oldest one, to which it advances
    /// `first_unexpired`, or the first of `early_deadlines`.
    fn find_first_deadline(&mut self) -> Option<(Timestamp, Sequence)> {
        while self.first_unexpired < self.next_sequence {
            match self.operations.get(&self.first_unexpired).and_then(|pending| pending.deadline) {
                None => self.first_unexpired.0 += 1,
                Some(deadline) => {
                    let oldest = (deadline, self.first_unexpired);
                    return Some(
                        self.early_deadlines.first().map_or(oldest, |&early| early.min(oldest)),
                    );
                }
            }
        }
        None
    }

    fn find_operations(&self, predicate: impl Fn(&PendingOperation<T>) -> bool) -> Vec<Sequence> {
        self.operations.find_sequences(|_, operation| predicate(operation))
    }

    fn find_rejection(
        &self,
        shared: &mut Shared<T>,
        operation: &Operation,
        is_from_application: bool,
    ) -> Option<Failure> {
        // One shard's eviction must not release the handles on the others.
        let maintains_handle = || {
            (!is_from_application || matches!(operation, Operation::Close { .. }))
                && matches!(operation, Operation::Close { .. } | Operation::Statfs { .. })
                && self.handles.has_shard(operation.origin_shard())
        };
        if self.is_evicted && !maintains_handle() {
            Some(Failure::Evicted)
        } else if operation.origin_shard().0 >= MAX_SHARD_COUNT {
            Some(Failure::NoSuchShard)
        } else {
            shared.track_shard(operation.origin_shard());
            let is_full =
                !shared.admit_operation(operation.origin_shard(), operation.is_mutation());
            (is_full && is_from_application).then_some(Failure::QueueFull)
        }
    }

    /// Completes the call with an inode id, records its invocation, and sends or queues it.
    fn start_operation(&mut self, shared: &mut Shared<T>, sequence: Sequence) {
        let Some(operation) = self.operations.get_mut(&sequence) else { return };
        let id = RequestId { client: self.client, sequence };
        if !shared.has_shard(operation.shard)
            || operation.needs_open_shard() && !shared.is_open(operation.shard)
        {
            return shared.wait_for_shard(id, operation.shard);
        }
        for inode in operation.call.operation.iter_new_ids_mut().filter(|id| is_placeholder(**id)) {
            let last_shard = inode.last_stripe().shard();
            if !shared.is_open(last_shard) && last_shard != operation.shard {
                return shared.wait_for_shard(id, last_shard);
            }
            let Some(granted) = shared.take_id(*inode) else {
                shared.id_pool_mut(inode.shard()).waiters.insert(id);
                return;
            };
            *inode = granted;
        }
        operation.record_invocation(shared, id);
        if let Operation::Watch { directory } | Operation::Unwatch { directory } =
            operation.call.operation
            && directory.is_striped()
            && !operation.is_internal()
        {
            return self.extend_to_stripes(shared, sequence, directory);
        }
        if let Operation::Getattr { inode } | Operation::Readdir { directory: inode, .. } =
            operation.call.operation
        {
            for stripe in inode.iter_stripes().skip(1) {
                if let Some(window) = self.windows.get_mut(&stripe.shard())
                    && let Some(&last) = window.replay_order.last()
                {
                    window.stripe_readers.push_back((last, sequence));
                    operation.awaited_stripe_count += 1;
                }
            }
        }
        let count_own_shard =
            || self.windows.get(&operation.shard).map_or(0, |window| window.replay_order.len());
        if operation.awaited_stripe_count > 0 {
            operation.stage = Stage::AwaitingOtherShards;
        } else if !self.unsaved_ordinals.is_empty()
            && operation.call.operation.is_mutation()
            && self.unsaved_ordinals.len() > count_own_shard()
        {
            operation.stage = Stage::AwaitingOtherShards;
            self.order_waiters.push_back((self.next_ordinal, sequence));
        } else {
            operation.stage = Stage::Ready;
            self.send_request(shared, sequence);
        }
    }

    /// The mutant [`Mutant::PathTrustsOwnMkdir`].
    fn answer_from_own_mkdir(&mut self, shared: &mut Shared<T>, id: RequestId) {
        let traverse = self.operations.get(&id.sequence).map(|pending| &pending.call.operation);
        let Some(Operation::Traverse { parent, name, .. }) = traverse else { return };
        let entry = (parent, name);
        let reply = self.find_operations(|_| true).iter().find_map(|sequence| {
            let pending = self.operations.get(sequence)?;
            let ProvisionalReply { position, success, .. } = pending.provisional.as_deref()?;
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
        let Some(operation) = self.operations.get_mut(&id.sequence) else { return };
        // An attempt in a later term executes without validation, so it may give another result.
        // Even before that attempt, later mutations may have executed in the later term without it.
        if operation.stage != Stage::Sent(position.term)
            || position.term < shared.leader_mut(operation.shard).term()
            || operation.durability == Durability::Sync
        {
            return;
        }
        if !operation.call.operation.is_mutation() {
            let resolution = Resolution::ProvisionalRead(position, success);
            return self.resolve_operation(shared, id.sequence, resolution);
        }
        let Some(context) = operation.context.take() else { return };
        operation.release_credit(shared, id);
        let ordinal = allocate_ordinal(&mut self.next_ordinal);
        self.unsaved_ordinals.insert(ordinal);
        self.unsettled_ordinals.insert(ordinal);
        let window = self.windows.get_mut(&operation.shard).expect("a mutation pins its window");
        window.replay_order.insert((position, id.sequence));
        let reply = ProvisionalReply { ordinal, position, success: success.clone() };
        operation.provisional = Some(Box::new(reply));
        if let (&Operation::Open { inode, .. }, &Success::Opened { handle }) =
            (&operation.call.operation, &success)
        {
            self.add_handle(shared, (inode, handle));
        }
        let result = Ok(Response { success, position, is_saved: false });
        shared.outputs.push_back(Output::Returned { id, context, result });
    }
}
