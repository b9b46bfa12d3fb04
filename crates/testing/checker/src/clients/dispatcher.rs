//! Joins the events of each operation of one load process, and divides the operations by shard.
//!
//! An event is decoded once, and only here is its request id searched. A pending operation has a slot, by
//! which its lane knows it. A read stays in its slot until it completes. A mutation goes straight into the
//! batch of its shard, where the later events of the same window complete it.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use flushline_history::{ClientEvent, Completion};
use flushline_protocol::cpu_cache::prefetch_value;
use flushline_protocol::{
    Call, ClientId, Credentials, Durability, FileTime, InodeId, LogPosition, Lsn, Operation,
    OperationKind, RequestId, Sequence, ShardId, Success, Timestamp,
};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use super::input::{ClientInput, CompletionSummary, Invocation, LaneBatch, Slot};
use super::operation::Moment;
use super::paths::PathAudit;
use super::pending_reads::PendingReadCounts;
use super::stripes::iterate_hidden_stripes;
use crate::Rule;
use crate::execution::{CachedReadCollector, ReadBatch, WatchTransition};
use crate::merge::{Batch, take_batch};
use crate::request::{
    HistoryVersion, ProvisionalResult, Request, get_reply_position, is_placeholder,
};
use crate::shard::ShardInput;

/// With more pending operations, their state exceeds the CPU cache, and events are handled in groups.
const MAX_CACHED_CALL_COUNT: usize = 2048;
const EVENT_GROUP_SIZE: usize = 32;

/// Fills a slot without a pending read.
const NO_CALL: Call = Call {
    caller: Credentials { uid: 0, gid: 0, groups: Vec::new() },
    time: FileTime(0),
    operation: Operation::Statfs { shard: ShardId(0) },
};

#[derive(Default)]
pub(super) struct ShardOutbox {
    pub reads: ReadBatch,
    pub inputs: Batch<ShardInput>,
    pending_reads: PendingReadCounts,
    /// The highest LSN in a saved reply.
    saved_lsn: Lsn,
    /// The latest position in a saved reply. After a forced start, its LSN may be below `saved_lsn`.
    saved_position: LogPosition,
    cached_reads: CachedReadCollector,
}

impl ShardOutbox {
    #[inline]
    fn add_saved_position(&mut self, position: LogPosition) {
        self.saved_lsn = self.saved_lsn.max(position.lsn);
        self.saved_position = self.saved_position.max(position);
    }
}

#[derive(Clone, Copy)]
enum Location {
    /// In `Dispatcher::reads`.
    Read,
    /// `index` is that in `ShardOutbox::inputs` during the window `window_number`.
    Mutation { window_number: u64, index: usize },
    /// An fsync of the application, which no shard checks.
    Fsync,
}

struct PendingCall {
    shard: ShardId,
    has_provisional_reply: bool,
    /// A provisional reply is the only one of a traverse that observes its client's unsaved mkdir.
    is_async_traverse: bool,
    location: Location,
}

/// An event that is repeated or lacks an invocation is a gap, and has no other effect.
#[derive(Default)]
pub(crate) struct Dispatcher {
    process_index: u32,
    version: HistoryVersion,
    event_count: u64,
    window_number: u64,
    /// Numbers the clients from 0.
    session_indexes: FxHashMap<ClientId, u32>,
    slots: FxHashMap<RequestId, Slot>,
    calls: Slab<PendingCall>,
    /// Indexed by slot. Its elements are updated in place, and only those of pending reads count.
    reads: Vec<Request>,
    /// Those of the reads of all stripes that are about to complete.
    pub(super) stripe_positions: FxHashMap<RequestId, Vec<LogPosition>>,
    paths: PathAudit,
    /// The inode of each handle that a client has opened from its cache, and not closed.
    cached_opens: BTreeMap<RequestId, InodeId>,
    outboxes: Outboxes,
    lane_batch: LaneBatch,
    /// Present during a backlog: the next events, whose state is then prefetched together.
    event_group: Option<Batch<ClientEvent>>,
}

/// Indexed by shard. The last one discards the operations on shards that do not exist.
#[derive(Default)]
struct Outboxes(Vec<ShardOutbox>);

impl Outboxes {
    #[inline]
    fn get_mut(&mut self, shard: ShardId) -> &mut ShardOutbox {
        let index = usize::from(shard.0).min(self.0.len() - 1);
        &mut self.0[index]
    }

    /// Passes the counts of each shard that the read `operation` needs to `update_counts`.
    #[inline]
    fn update_pending_reads(
        &mut self,
        origin: ShardId,
        operation: &Operation,
        update_counts: impl Fn(&mut PendingReadCounts),
    ) {
        update_counts(&mut self.get_mut(origin).pending_reads);
        for stripe in iterate_hidden_stripes(operation) {
            update_counts(&mut self.get_mut(stripe.shard()).pending_reads);
        }
    }
}

impl Dispatcher {
    pub fn new(process_index: u32, shard_count: u16) -> Self {
        let outboxes = Outboxes((0..=shard_count).map(|_| ShardOutbox::default()).collect());
        Self { process_index, outboxes, ..Self::default() }
    }

    #[inline]
    pub fn add_invocation(
        &mut self,
        time: Timestamp,
        id: RequestId,
        call: Call,
        durability: Durability,
        schedule_delay: Duration,
    ) {
        if self.event_group.is_some() {
            let event = ClientEvent::Invoked { id, call, durability, schedule_delay };
            return self.queue_event(time, event);
        }
        self.event_count += 1;
        match self.assign_slot(id) {
            Some(slot) => self.start_call(time, (id, slot), call, durability, schedule_delay),
            None => self.lane_batch.findings.report_unmatched(id),
        }
    }

    #[inline]
    pub fn add_completion(&mut self, time: Timestamp, id: RequestId, completion: Completion) {
        if self.event_group.is_some() {
            return self.queue_event(time, ClientEvent::Completed { id, completion });
        }
        self.event_count += 1;
        let Some(slot) = self.slots.remove(&id) else {
            return self.lane_batch.findings.report_unmatched(id);
        };
        let shard = self.report_completion(time, slot, CompletionSummary::new(&completion));
        if let Completion::Finished { result: Ok(Success::Granted { first, count }), .. } =
            completion
        {
            self.send_to_lane(time, ClientInput::IdsGranted { shard, first, count });
        } else if matches!(completion, Completion::Evicted) {
            self.close_cached_opens(time, id.client);
        }
        self.complete_call(time, id, slot, completion);
    }

    /// A cached read takes no slot, and no lane sees it.
    #[inline]
    pub fn add_cached_read(
        &mut self,
        time: Timestamp,
        id: RequestId,
        call: Call,
        completion: Completion,
    ) {
        self.handle_event_group();
        self.event_count += 1;
        let Some(position) = get_reply_position(&completion) else {
            return self.lane_batch.findings.report_unmatched(id);
        };
        let shard = call.operation.origin_shard();
        match (&call.operation, &completion) {
            (&Operation::Open { inode, .. }, Completion::Finished { result: Ok(_), .. }) => {
                self.cached_opens.insert(id, inode);
                self.route_input(time, shard, ShardInput::CachedOpen(id, inode));
            }
            (Operation::Open { .. }, _) => {}
            (operation, _) if operation.is_mutation() => {
                let request = Request::new(self.version, id, call, time);
                let (step, reason) = (request.explain_invocation(), "returns from the cache");
                let findings = &mut self.lane_batch.findings;
                return findings.report_step(Rule::EarlyReply, shard, step, reason, []);
            }
            _ => {}
        }
        let (moment, outbox) = (self.get_moment(time), self.outboxes.get_mut(shard));
        outbox.add_saved_position(position);
        self.paths.add_cached_step(moment, id, (&call, &completion), outbox.saved_lsn);
        let instant = (time, outbox.saved_position);
        outbox.cached_reads.add_read(instant, self.version, id, call, completion);
    }

    /// The handles of `client` have ended with its session.
    fn close_cached_opens(&mut self, time: Timestamp, client: ClientId) {
        let [first, last] = [0, u64::MAX].map(|it| RequestId { client, sequence: Sequence(it) });
        for (id, inode) in Vec::from_iter(self.cached_opens.extract_if(first..=last, |_, _| true)) {
            self.route_input(time, inode.shard(), ShardInput::CachedClose(id, inode));
        }
    }

    /// `event` is neither an invocation nor a completion.
    #[inline]
    pub fn add_other_event(&mut self, time: Timestamp, event: ClientEvent) {
        if self.event_group.is_some() {
            return self.queue_event(time, event);
        }
        self.event_count += 1;
        let (id, is_matched) = match event {
            ClientEvent::Provisional { id, position, success } => {
                let result = ProvisionalResult { time, position, result: Ok(success) };
                (id, self.add_provisional_result(id, result.into()))
            }
            ClientEvent::Saved { id, position } => (id, self.confirm_result(time, id, position)),
            ClientEvent::IdAssigned { id, inode } => (id, self.assign_id(time, id, inode)),
            event => return self.handle_rare_event(time, event),
        };
        if is_matched.is_none() {
            self.lane_batch.findings.report_unmatched(id);
        }
    }

    #[inline]
    fn queue_event(&mut self, time: Timestamp, event: ClientEvent) {
        let group = self.event_group.as_mut().expect("the caller has found a group");
        group.push((time, event));
        if group.len() == EVENT_GROUP_SIZE {
            self.handle_event_group();
        }
    }

    #[inline]
    fn handle_event_group(&mut self) {
        let Some(mut group) = self.event_group.take_if(|group| !group.is_empty()) else { return };
        self.prefetch_calls(&group);
        for (time, event) in group.drain(..) {
            match event {
                ClientEvent::Invoked { id, call, durability, schedule_delay } => {
                    self.add_invocation(time, id, call, durability, schedule_delay)
                }
                ClientEvent::Completed { id, completion } => {
                    self.add_completion(time, id, completion)
                }
                event => self.add_other_event(time, event),
            }
        }
        self.event_group = Some(group);
    }

    /// Loads one level of pointers after another, so that the cache misses of `events` overlap.
    fn prefetch_calls(&self, events: &[(Timestamp, ClientEvent)]) {
        let ids = events.iter().filter_map(|(_, event)| match event {
            ClientEvent::Invoked { id, .. }
            | ClientEvent::Completed { id, .. }
            | ClientEvent::Provisional { id, .. }
            | ClientEvent::Saved { id, .. }
            | ClientEvent::IdAssigned { id, .. }
            | ClientEvent::SentLate(id) => Some(id),
            _ => None,
        });
        let slots: SmallVec<[_; EVENT_GROUP_SIZE]> =
            ids.filter_map(|id| Some(self.slots.get(id)?.to_index())).collect();
        for index in slots {
            if matches!(self.calls[index].location, Location::Read) {
                prefetch_value(&self.reads[index]);
            }
        }
    }

    /// Returns the window's inputs for the lane, and adds those of the shards to `shard_batches`.
    pub fn take_window(
        &mut self,
        shard_batches: &mut Vec<(ShardId, Batch<ShardInput>)>,
    ) -> LaneBatch {
        self.handle_event_group();
        self.event_group = (self.calls.len() > MAX_CACHED_CALL_COUNT).then(Batch::new);
        self.window_number += 1;
        let (discarded, outboxes) =
            self.outboxes.0.split_last_mut().expect("`new` adds one outbox");
        (discarded.reads, discarded.inputs, discarded.cached_reads) = Default::default();
        for (outbox, shard) in outboxes.iter_mut().zip((0..).map(ShardId)) {
            outbox.reads.earliest_pending = outbox.pending_reads.get_earliest_invocation();
            if !outbox.reads.is_empty() {
                let reads = ShardInput::Reads(outbox.reads.take_reads().into());
                shard_batches.push((shard, vec![(Timestamp(0), reads)]));
            }
            if let Some(batch) = outbox.cached_reads.take_batch(&mut self.lane_batch.counts) {
                let reads = ShardInput::CachedReads(batch.into());
                shard_batches.push((shard, vec![(Timestamp(0), reads)]));
            }
            shard_batches.push((shard, take_batch(&mut outbox.inputs)));
        }
        let inputs = take_batch(&mut self.lane_batch.inputs);
        LaneBatch { inputs, ..std::mem::take(&mut self.lane_batch) }
    }

    pub(super) fn get_outbox(&mut self, shard: ShardId) -> &mut ShardOutbox {
        self.outboxes.get_mut(shard)
    }

    pub(super) fn route_input(&mut self, time: Timestamp, shard: ShardId, input: ShardInput) {
        self.get_outbox(shard).inputs.push((time, input));
    }

    #[inline]
    fn send_to_lane(&mut self, time: Timestamp, input: ClientInput) {
        self.lane_batch.inputs.push((time, input));
    }

    fn get_moment(&self, time: Timestamp) -> Moment {
        Moment { number: self.event_count, time }
    }

    #[inline]
    fn find_session_index(&mut self, client: ClientId) -> u32 {
        let next_index = self.session_indexes.len() as u32;
        *self.session_indexes.entry(client).or_insert_with(|| {
            self.lane_batch.new_clients.push(client);
            next_index
        })
    }

    /// Returns the slot that the next insertion into `calls` gives `id`, unless `id` is pending.
    #[inline]
    fn assign_slot(&mut self, id: RequestId) -> Option<Slot> {
        let Entry::Vacant(entry) = self.slots.entry(id) else { return None };
        Some(*entry.insert(Slot(self.calls.vacant_key() as u32)))
    }

    /// Returns the request of the call in `slot`, or else the shard that has it already.
    #[inline]
    fn find_request(&mut self, slot: Slot) -> Result<&mut Request, ShardId> {
        let PendingCall { shard, location, .. } = &mut self.calls[slot.to_index()];
        match *location {
            Location::Read => Ok(&mut self.reads[slot.to_index()]),
            Location::Mutation { window_number, index } if window_number == self.window_number => {
                match &mut self.outboxes.get_mut(*shard).inputs[index].1 {
                    ShardInput::Mutation(request) => Ok(request),
                    _ => unreachable!("`index` is that of a mutation"),
                }
            }
            _ => Err(*shard),
        }
    }

    #[inline]
    fn start_call(
        &mut self,
        time: Timestamp,
        (id, slot): (RequestId, Slot),
        mut call: Call,
        durability: Durability,
        schedule_delay: Duration,
    ) {
        let session_index = self.find_session_index(id.client);
        let lacks_id = call.operation.iter_new_ids_mut().any(|id| is_placeholder(*id));
        let invocation = Invocation {
            version: self.version,
            lacks_id,
            // Only a client's own calls have no time.
            is_handle_request: matches!(call.operation, Operation::Open { .. })
                && call.time == FileTime::default(),
            is_async: durability == Durability::Async,
            ..self.build_invocation(id, session_index, &call.operation, time, schedule_delay)
        };
        self.send_to_lane(time, ClientInput::Invoked { slot, is_named: false, invocation });
        let Invocation { shard, kind, is_mutation, is_async, .. } = invocation;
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
        let is_async_traverse = is_async && kind == OperationKind::Traverse;
        let build_call = |location| PendingCall {
            shard,
            has_provisional_reply: false,
            is_async_traverse,
            location,
        };
        if is_mutation {
            let inputs = &mut self.outboxes.get_mut(shard).inputs;
            let (window_number, index) = (self.window_number, inputs.len());
            self.calls.insert(build_call(Location::Mutation { window_number, index }));
            let request = Box::new(Request::new(self.version, id, call, time));
            inputs.push((time, ShardInput::Mutation(request)));
        } else {
            self.outboxes.update_pending_reads(shard, &call.operation, |it| it.add_read(time));
            self.calls.insert(build_call(Location::Read));
            if slot.to_index() >= self.reads.len() {
                self.reads
                    .resize(slot.to_index() + 1, Request::new(self.version, id, NO_CALL, time));
            }
            let request = &mut self.reads[slot.to_index()];
            (request.version, request.id, request.invoked) = (self.version, id, time);
            request.call = call;
        }
    }

    #[inline]
    fn build_invocation(
        &self,
        id: RequestId,
        session_index: u32,
        operation: &Operation,
        time: Timestamp,
        schedule_delay: Duration,
    ) -> Invocation {
        Invocation::new((self.process_index, session_index), id, operation, time, schedule_delay)
    }

    /// Like the next two methods, it returns `None` if the event is unmatched.
    fn assign_id(&mut self, time: Timestamp, id: RequestId, inode: InodeId) -> Option<()> {
        let slot = *self.slots.get(&id)?;
        match self.find_request(slot) {
            Ok(request) => request.assign_id(inode),
            Err(shard) => self.route_input(time, shard, ShardInput::IdAssigned(id, inode)),
        }
        self.send_to_lane(time, ClientInput::IdAssigned(slot, inode));
        Some(())
    }

    fn add_provisional_result(
        &mut self,
        id: RequestId,
        reply: Box<ProvisionalResult>,
    ) -> Option<()> {
        let slot = *self.slots.get(&id)?;
        let (call, time) = (&mut self.calls[slot.to_index()], reply.time);
        if std::mem::replace(&mut call.has_provisional_reply, true) {
            return None;
        }
        let (position, result) = (reply.position, &reply.result);
        let completion = call.is_async_traverse.then(|| Completion::from_result(position, result));
        match self.find_request(slot) {
            Ok(request) => request.provisional = Some(reply),
            Err(shard) => self.route_input(time, shard, ShardInput::Provisional(id, reply)),
        }
        let Some(completion) = completion else {
            self.send_to_lane(time, ClientInput::Provisional(slot));
            return Some(());
        };
        self.send_to_lane(time, ClientInput::TraversedProvisionally(slot, position));
        self.slots.remove(&id);
        self.complete_call(time, id, slot, completion);
        Some(())
    }

    fn confirm_result(
        &mut self,
        time: Timestamp,
        id: RequestId,
        position: LogPosition,
    ) -> Option<()> {
        let slot = *self.slots.get(&id)?;
        if !self.calls[slot.to_index()].has_provisional_reply {
            return None;
        }
        self.slots.remove(&id);
        self.report_completion(time, slot, CompletionSummary::Replied(position, None));
        match self.find_request(slot) {
            Ok(request) => {
                let completion = request.build_confirmation(position);
                self.complete_call(time, id, slot, completion);
            }
            Err(shard) => {
                self.calls.remove(slot.to_index());
                self.route_input(time, shard, ShardInput::Saved(id, position));
            }
        }
        Some(())
    }

    /// Returns the origin shard of the call in `slot`.
    #[inline]
    fn report_completion(
        &mut self,
        time: Timestamp,
        slot: Slot,
        summary: CompletionSummary,
    ) -> ShardId {
        self.send_to_lane(time, ClientInput::Completed(slot, summary));
        let shard = self.calls[slot.to_index()].shard;
        let outbox = self.get_outbox(shard);
        outbox.add_saved_position(summary.get_position().unwrap_or_default());
        shard
    }

    /// Frees `slot`, which `slots` must no longer contain.
    #[inline]
    fn complete_call(
        &mut self,
        time: Timestamp,
        id: RequestId,
        slot: Slot,
        completion: Completion,
    ) {
        self.paths.add_completion(self.get_moment(time), id, &completion);
        let PendingCall { shard, location, .. } = self.calls[slot.to_index()];
        if !matches!(location, Location::Read) {
            match self.find_request(slot) {
                Ok(request) => request.completion = Some((time, completion)),
                Err(_) => {
                    self.route_input(time, shard, ShardInput::Completed(id, completion.into()))
                }
            }
            self.calls.remove(slot.to_index());
            return;
        }
        self.calls.remove(slot.to_index());
        let read = &mut self.reads[slot.to_index()];
        let request = Request {
            call: std::mem::replace(&mut read.call, NO_CALL),
            provisional: read.provisional.take(),
            completion: Some((time, completion)),
            ..*read
        };
        let (operation, invoked) = (&request.call.operation, request.invoked);
        self.outboxes.update_pending_reads(shard, operation, |it| it.remove_read(invoked));
        if let Operation::Watch { .. } = operation {
            self.route_input(time, shard, ShardInput::WatchCompleted(request.clone().into()));
        }
        if iterate_hidden_stripes(operation).next().is_some() {
            self.complete_on_stripes(shard, request);
        } else {
            self.get_outbox(shard).reads.add_read(request);
        }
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
        self.close_cached_opens(time, client);
        let mut calls = Vec::from_iter(self.slots.extract_if(|id, _| id.client == client));
        calls.sort_unstable_by_key(|call| call.0);
        for (id, slot) in calls {
            self.complete_call(time, id, slot, Completion::TimedOut);
        }
        let session_index = self.session_indexes.get(&client).copied();
        self.send_to_lane(time, ClientInput::Died(client, session_index));
    }

    fn start_fsync(&mut self, time: Timestamp, id: RequestId, delay: Duration) -> Option<()> {
        let (slot, session_index) = (self.assign_slot(id)?, self.find_session_index(id.client));
        // It is outside the topology, so the events of the call reach no shard.
        let (shard, location) = (ShardId(u16::MAX), Location::Fsync);
        let (has_provisional_reply, is_async_traverse) = Default::default();
        self.calls.insert(PendingCall {
            shard,
            has_provisional_reply,
            is_async_traverse,
            location,
        });
        let fsync = Operation::Fsync { shard: ShardId(0) };
        let invocation = self.build_invocation(id, session_index, &fsync, time, delay);
        self.send_to_lane(time, ClientInput::Invoked { slot, is_named: false, invocation });
        Some(())
    }

    /// Returns the slot that the fsync `id` had, if it was pending.
    fn remove_fsync(&mut self, id: RequestId) -> Option<Slot> {
        let slot = *self.slots.get(&id)?;
        matches!(self.calls[slot.to_index()].location, Location::Fsync).then(|| {
            self.slots.remove(&id);
            self.calls.remove(slot.to_index());
            slot
        })
    }

    fn handle_rare_event(&mut self, time: Timestamp, event: ClientEvent) {
        match event {
            ClientEvent::FsyncInvoked { id, schedule_delay } => {
                if self.start_fsync(time, id, schedule_delay).is_none() {
                    self.lane_batch.findings.report_unmatched(id);
                }
            }
            ClientEvent::FsyncCompleted { id, unsaved } => match self.remove_fsync(id) {
                Some(slot) => self.send_to_lane(time, ClientInput::FsyncCompleted(slot, unsaved)),
                None => self.lane_batch.findings.report_unmatched(id),
            },
            ClientEvent::Refused { id, .. } if self.slots.contains_key(&id) => {
                self.lane_batch.findings.report_unmatched(id)
            }
            ClientEvent::Refused { id, kind, shard, schedule_delay_ms } => {
                let delay = Duration::from_millis(schedule_delay_ms.into());
                let (index, operation) =
                    (self.find_session_index(id.client), Operation::Statfs { shard });
                let on_shard = self.build_invocation(id, index, &operation, time, delay);
                let (is_mutation, version) = (kind.is_mutation(), self.version);
                let invocation = Invocation { kind, is_mutation, version, ..on_shard };
                let slot = Slot(self.calls.vacant_key() as u32);
                self.send_to_lane(time, ClientInput::Invoked { slot, is_named: false, invocation });
                self.send_to_lane(time, ClientInput::Completed(slot, CompletionSummary::Refused));
            }
            ClientEvent::Died(client) => {
                self.lane_batch.counts.dead_clients += 1;
                self.remove_client(time, client)
            }
            ClientEvent::HolderDied(session) => self.remove_client(time, session),
            ClientEvent::Resolved { id, completion } => {
                match self.session_indexes.get(&id.client) {
                    Some(&index) => {
                        self.send_to_lane(time, ClientInput::Resolved(id, index, completion.into()))
                    }
                    None => self.lane_batch.findings.report_unmatched(id),
                }
            }
            ClientEvent::SentLate(id) => {
                if let Some(&slot) = self.slots.get(&id) {
                    self.send_to_lane(time, ClientInput::SentLate(slot));
                }
            }
            ClientEvent::Stalled(duration) => {
                self.send_to_lane(time, ClientInput::Stalled(duration))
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
            ClientEvent::CachedClose { id } => {
                let counts = &mut self.lane_batch.counts;
                counts.add_cached_results(OperationKind::Close, None, 1);
                *counts.by_kind.entry(OperationKind::Close).or_default() += 1;
                if let Some(inode) = self.cached_opens.remove(&id) {
                    self.route_input(time, inode.shard(), ShardInput::CachedClose(id, inode));
                }
            }
            ClientEvent::SessionOpened(_) => self.version = HistoryVersion::Second,
            ClientEvent::SessionStarted(_) => self.version = HistoryVersion::Third,
            ClientEvent::SessionCreated(_) => self.version = HistoryVersion::Fourth,
            ClientEvent::SessionEstablished(_) => self.version = HistoryVersion::Current,
            ClientEvent::Invoked { .. }
            | ClientEvent::Provisional { .. }
            | ClientEvent::Completed { .. }
            | ClientEvent::CachedRead { .. }
            | ClientEvent::Saved { .. }
            | ClientEvent::IdAssigned { .. } => unreachable!("other methods handle these"),
        }
    }
}
