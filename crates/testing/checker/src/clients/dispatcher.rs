//! Joins the events of each operation of one load process, and divides the operations by shard.
//!
//! An event is decoded once. Its call or result goes straight into the batch of its shard, where the later
//! events of the same window complete it. Its lane gets a summary.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_history::{ClientEvent, Completion};
use flushline_protocol::{
    Call, ClientId, Durability, InodeId, LogPosition, Lsn, Operation, OperationKind, RequestId,
    ShardId, Success, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::input::{ClientInput, CompletionSummary, Invocation, LaneBatch};
use super::operation::Moment;
use super::paths::PathAudit;
use crate::execution::{ReadBatch, WatchTransition};
use crate::merge::{Batch, take_batch};
use crate::request::{HistoryVersion, ProvisionalResult, Request, is_placeholder};
use crate::shard::ShardInput;

/// The invocations of pending reads are counted in intervals of this length.
const INVOCATION_INTERVAL_NS: u64 = 1 << 24;

#[derive(Default)]
pub(super) struct ShardOutbox {
    pub reads: ReadBatch,
    pub inputs: Batch<ShardInput>,
    /// The number of `Dispatcher::earlier_reads` that need the shard, by the interval of their invocations.
    earlier_read_counts: BTreeMap<Timestamp, i64>,
    /// The highest LSN in a saved reply.
    saved_lsn: Lsn,
}

#[derive(Clone, Copy)]
enum Location {
    /// An index into `ShardOutbox::reads`.
    Read(usize),
    EarlierRead,
    /// An index into `ShardOutbox::inputs`.
    Mutation(usize),
    /// The shard has its request already.
    EarlierMutation,
}

#[derive(Clone, Copy)]
struct PendingCall {
    shard: ShardId,
    location: Location,
    has_provisional_reply: bool,
    /// A provisional reply is the only one of a traverse that observes its client's unsaved mkdir.
    is_async_traverse: bool,
}

/// It ignores an event that is repeated or lacks an invocation, which the lane reports.
#[derive(Default)]
pub(crate) struct Dispatcher {
    process_index: u32,
    version: HistoryVersion,
    event_count: u64,
    clients: FxHashSet<ClientId>,
    /// Those that were invoked in the current window.
    calls: FxHashMap<RequestId, PendingCall>,
    earlier_calls: FxHashMap<RequestId, PendingCall>,
    earlier_reads: FxHashMap<RequestId, Box<Request>>,
    /// Those of the reads of all stripes that are about to complete.
    pub(super) stripe_positions: FxHashMap<RequestId, Vec<LogPosition>>,
    paths: PathAudit,
    /// Indexed by shard. The last one discards the operations on shards that do not exist.
    outboxes: Vec<ShardOutbox>,
    lane_batch: LaneBatch,
}

impl Dispatcher {
    pub fn new(process_index: u32, shard_count: u16) -> Self {
        let outboxes = (0..=shard_count).map(|_| ShardOutbox::default()).collect();
        Self { process_index, outboxes, ..Self::default() }
    }

    #[inline]
    pub fn add_event(&mut self, time: Timestamp, event: ClientEvent) {
        self.event_count += 1;
        let input = match event {
            ClientEvent::Invoked { id, call, durability, schedule_delay } => {
                self.add_invocation(time, id, call, durability, schedule_delay)
            }
            ClientEvent::Provisional { id, position, success } => {
                let result = ProvisionalResult { time, position, result: Ok(success) };
                self.add_provisional_result(id, result.into())
            }
            ClientEvent::Completed { id, completion } => {
                return self.add_completion(time, id, completion);
            }
            ClientEvent::IdAssigned { id, inode } => self.assign_id(time, id, inode),
            event => match self.handle_rare_event(time, event) {
                Some(input) => input,
                None => return,
            },
        };
        if let Some(invocation) = input.get_invocation()
            && self.clients.insert(invocation.id.client)
        {
            self.lane_batch.new_clients.push(invocation.id.client);
        }
        self.lane_batch.inputs.push((time, input));
    }

    /// Returns the window's inputs for the lane, and adds those of the shards to `shard_batches`.
    pub fn take_window(
        &mut self,
        shard_batches: &mut Vec<(ShardId, Batch<ShardInput>)>,
    ) -> LaneBatch {
        let (discarded, outboxes) = self.outboxes.split_last_mut().expect("`new` adds one outbox");
        (discarded.reads, discarded.inputs) = Default::default();
        for (outbox, shard) in outboxes.iter_mut().zip((0..).map(ShardId)) {
            outbox.reads.earliest_pending = outbox.earlier_read_counts.keys().next().copied();
            if !outbox.reads.is_empty() {
                let reads = ShardInput::Reads(std::mem::take(&mut outbox.reads).into());
                shard_batches.push((shard, vec![(Timestamp(0), reads)]));
            }
            shard_batches.push((shard, take_batch(&mut outbox.inputs)));
        }
        let inputs = take_batch(&mut self.lane_batch.inputs);
        LaneBatch { inputs, ..std::mem::take(&mut self.lane_batch) }
    }

    /// Call it before [`Self::take_window`]. A read that is still pending stays here until it completes.
    pub fn end_window(&mut self) {
        let mut calls = std::mem::take(&mut self.calls);
        for (id, mut call) in calls.drain() {
            call.location = match call.location {
                Location::Read(index) => {
                    let request = self.get_outbox(call.shard).reads.get_read_mut(index).clone();
                    self.count_earlier_read(&request, 1);
                    self.earlier_reads.insert(id, request.into());
                    Location::EarlierRead
                }
                _ => Location::EarlierMutation,
            };
            self.earlier_calls.insert(id, call);
        }
        self.calls = calls;
    }

    pub(super) fn get_outbox(&mut self, shard: ShardId) -> &mut ShardOutbox {
        let index = usize::from(shard.0).min(self.outboxes.len() - 1);
        &mut self.outboxes[index]
    }

    pub(super) fn route_input(&mut self, time: Timestamp, shard: ShardId, input: ShardInput) {
        self.get_outbox(shard).inputs.push((time, input));
    }

    fn get_moment(&self, time: Timestamp) -> Moment {
        Moment { number: self.event_count, time }
    }

    fn find_call(&mut self, id: RequestId) -> Option<&mut PendingCall> {
        self.calls.get_mut(&id).or_else(|| self.earlier_calls.get_mut(&id))
    }

    /// Returns `None` if the shard has the request of `call` already.
    fn find_request(&mut self, id: RequestId, call: PendingCall) -> Option<&mut Request> {
        match call.location {
            Location::Read(index) => Some(self.get_outbox(call.shard).reads.get_read_mut(index)),
            Location::EarlierRead => self.earlier_reads.get_mut(&id).map(Box::as_mut),
            Location::Mutation(index) => match &mut self.get_outbox(call.shard).inputs[index].1 {
                ShardInput::Mutation(request) => Some(request),
                _ => unreachable!("`index` is that of a mutation"),
            },
            Location::EarlierMutation => None,
        }
    }

    fn count_earlier_read(&mut self, request: &Request, change: i64) {
        let interval = Timestamp(request.invoked.0 - request.invoked.0 % INVOCATION_INTERVAL_NS);
        let stripes = super::stripes::iterate_hidden_stripes(&request.call.operation);
        for shard in stripes.map(InodeId::shard).chain([request.call.operation.origin_shard()]) {
            let counts = &mut self.get_outbox(shard).earlier_read_counts;
            let count = counts.entry(interval).or_default();
            *count += change;
            if *count == 0 {
                counts.remove(&interval);
            }
        }
    }

    fn add_invocation(
        &mut self,
        time: Timestamp,
        id: RequestId,
        mut call: Call,
        durability: Durability,
        schedule_delay: Duration,
    ) -> ClientInput {
        let lacks_id = call.operation.iter_new_ids_mut().any(|id| is_placeholder(*id));
        let invocation = Invocation {
            version: self.version,
            lacks_id,
            is_async: durability == Durability::Async,
            ..Invocation::new(self.process_index, id, &call.operation, time, schedule_delay)
        };
        let Invocation { shard, kind, is_mutation, is_async, .. } = invocation;
        if self.find_call(id).is_some() {
            return ClientInput::Invoked(invocation);
        }
        let saved_lsn = self.get_outbox(shard).saved_lsn;
        self.paths.add_invocation(self.get_moment(time), id, &call, saved_lsn);
        match call.operation {
            Operation::Watch { directory } => {
                self.route_input(time, shard, ShardInput::WatchInvoked(id.client, directory))
            }
            Operation::Unwatch { directory } => {
                self.update_watch(time, id.client, directory, WatchTransition::End)
            }
            _ => {}
        }
        let (request, outbox) =
            (Request::new(self.version, id, call, time), self.get_outbox(shard));
        let location = if is_mutation {
            outbox.inputs.push((time, ShardInput::Mutation(request.into())));
            Location::Mutation(outbox.inputs.len() - 1)
        } else {
            Location::Read(outbox.reads.add_read(request))
        };
        let is_async_traverse = is_async && kind == OperationKind::Traverse;
        let call = PendingCall { shard, location, has_provisional_reply: false, is_async_traverse };
        self.calls.insert(id, call);
        ClientInput::Invoked(invocation)
    }

    fn assign_id(&mut self, time: Timestamp, id: RequestId, inode: InodeId) -> ClientInput {
        if let Some(&mut call) = self.find_call(id) {
            match self.find_request(id, call) {
                Some(request) => request.assign_id(inode),
                None => self.route_input(time, call.shard, ShardInput::IdAssigned(id, inode)),
            }
        }
        ClientInput::IdAssigned(id, inode)
    }

    fn add_provisional_result(
        &mut self,
        id: RequestId,
        reply: Box<ProvisionalResult>,
    ) -> ClientInput {
        let Some(call) = self.find_call(id).filter(|call| !call.has_provisional_reply) else {
            return ClientInput::Provisional(id);
        };
        call.has_provisional_reply = true;
        let (call, time, position) = (*call, reply.time, reply.position);
        let completion =
            call.is_async_traverse.then(|| Completion::from_result(position, &reply.result));
        match self.find_request(id, call) {
            Some(request) => request.provisional = Some(reply),
            None => self.route_input(time, call.shard, ShardInput::Provisional(id, reply)),
        }
        let Some(completion) = completion else { return ClientInput::Provisional(id) };
        self.complete_call(time, id, completion);
        ClientInput::TraversedProvisionally(id, position)
    }

    fn add_completion(&mut self, time: Timestamp, id: RequestId, completion: Completion) {
        let summary = CompletionSummary::new(&completion);
        self.lane_batch.inputs.push((time, ClientInput::Completed(id, summary)));
        if let Completion::Finished { result: Ok(Success::Granted { first, count }), .. } =
            completion
            && let Some(&mut PendingCall { shard, .. }) = self.find_call(id)
        {
            self.lane_batch.inputs.push((time, ClientInput::IdsGranted { shard, first, count }));
        }
        if let Some(shard) = self.complete_call(time, id, completion) {
            let outbox = self.get_outbox(shard);
            outbox.saved_lsn = outbox.saved_lsn.max(summary.get_position().unwrap_or_default().lsn);
        }
    }

    /// Returns the origin shard of `id`, if it is pending.
    #[inline]
    fn complete_call(
        &mut self,
        time: Timestamp,
        id: RequestId,
        completion: Completion,
    ) -> Option<ShardId> {
        let call = self.calls.remove(&id).or_else(|| self.earlier_calls.remove(&id))?;
        self.paths.add_completion(self.get_moment(time), id, &completion);
        let (shard, index) = match call.location {
            Location::Read(index) => (call.shard, index),
            Location::EarlierRead => {
                let request = self.earlier_reads.remove(&id).expect("`end_window` kept the read");
                self.count_earlier_read(&request, -1);
                (call.shard, self.get_outbox(call.shard).reads.add_read(*request))
            }
            Location::Mutation(_) | Location::EarlierMutation => {
                match self.find_request(id, call) {
                    Some(request) => request.completion = Some((time, completion)),
                    None => {
                        let input = ShardInput::Completed(id, completion.into());
                        self.route_input(time, call.shard, input)
                    }
                }
                return Some(call.shard);
            }
        };
        let ShardOutbox { reads, inputs, .. } = self.get_outbox(shard);
        let request = reads.get_read_mut(index);
        request.completion = Some((time, completion));
        if let Operation::Watch { .. } = request.call.operation {
            inputs.push((time, ShardInput::WatchCompleted(request.clone().into())));
        }
        let is_striped =
            super::stripes::iterate_hidden_stripes(&request.call.operation).next().is_some();
        reads.summarize_read(index);
        if is_striped {
            self.complete_on_stripes(shard, index);
        }
        Some(shard)
    }

    fn update_watch(
        &mut self,
        time: Timestamp,
        client: ClientId,
        directory: InodeId,
        transition: WatchTransition,
    ) {
        for stripe in directory.iter_stripes() {
            self.route_input(time, stripe.shard(), ShardInput::Watch(client, stripe, transition));
        }
    }

    fn remove_client(&mut self, time: Timestamp, client: ClientId) {
        self.paths.remove_client(client);
        let ids = self.calls.keys().chain(self.earlier_calls.keys());
        let mut ids = Vec::from_iter(ids.copied().filter(|id| id.client == client));
        ids.sort_unstable();
        for id in ids {
            self.complete_call(time, id, Completion::TimedOut);
        }
    }

    /// Returns what the lane needs of `event`.
    fn handle_rare_event(&mut self, time: Timestamp, event: ClientEvent) -> Option<ClientInput> {
        match event {
            ClientEvent::FsyncInvoked { id, schedule_delay } => {
                let fsync = Operation::Fsync { shard: ShardId(0) };
                return Some(ClientInput::Invoked(Invocation::new(
                    self.process_index,
                    id,
                    &fsync,
                    time,
                    schedule_delay,
                )));
            }
            ClientEvent::Refused { id, kind, shard, schedule_delay_ms } => {
                let delay = Duration::from_millis(schedule_delay_ms.into());
                let on_shard = Invocation::new(
                    self.process_index,
                    id,
                    &Operation::Statfs { shard },
                    time,
                    delay,
                );
                let (is_mutation, version) = (kind.is_mutation(), self.version);
                return Some(ClientInput::Refused(Invocation {
                    kind,
                    is_mutation,
                    version,
                    ..on_shard
                }));
            }
            ClientEvent::FsyncCompleted { id, unsaved } => {
                return Some(ClientInput::FsyncCompleted { id, unsaved });
            }
            ClientEvent::Died(client) => {
                self.remove_client(time, client);
                return Some(ClientInput::Died(client));
            }
            ClientEvent::Resolved { id, completion } => {
                return Some(ClientInput::Resolved(id, completion.into()));
            }
            ClientEvent::SentLate(id) => return Some(ClientInput::SentLate(id)),
            ClientEvent::Stalled(duration) => {
                return Some(ClientInput::Stalled { duration, process_index: self.process_index });
            }
            ClientEvent::NoticeReceived(mut notice) => {
                notice.directory = notice.directory.find_stripe(&notice.name);
                self.route_input(time, notice.directory.shard(), ShardInput::Notice(notice.into()))
            }
            ClientEvent::WatchGap { client, directory } => {
                self.update_watch(time, client, directory, WatchTransition::Gap)
            }
            ClientEvent::WatchEnded { client, directory } => {
                self.update_watch(time, client, directory, WatchTransition::End)
            }
            ClientEvent::PathInvoked { id, call } => {
                self.paths.start_resolution(self.get_moment(time), id, *call)
            }
            ClientEvent::PathCompleted { id, completion } => {
                let findings = &mut self.lane_batch.findings;
                if self.paths.check_resolution(time, id, completion.as_deref(), findings).is_none()
                {
                    let client = id.client;
                    findings
                        .report_gap(format!("a path resolution of c{client} lacks an invocation"));
                }
            }
            ClientEvent::StripesRead { id, positions } => {
                _ = self.stripe_positions.insert(id, positions)
            }
            ClientEvent::SessionOpened(_) => self.version = HistoryVersion::Second,
            ClientEvent::SessionStarted(_) => self.version = HistoryVersion::Third,
            ClientEvent::SessionCreated(_) => self.version = HistoryVersion::Current,
            ClientEvent::Invoked { .. }
            | ClientEvent::Provisional { .. }
            | ClientEvent::Completed { .. }
            | ClientEvent::IdAssigned { .. } => unreachable!("`add_event` handles these"),
        }
        None
    }
}
