//! Writes the history of two shards with three replicas each, one step at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flushline_checker::{CheckReport, Checker, Config, Rule, SpillConfig};
use flushline_faults::ActionKind;
use flushline_history::{
    ClientEvent, Completion, DiskEvent, EntryLabel, Event, HarnessEvent, LogMark, Record,
    ReplyClass, ScanEvent, SectorState, Sent, ServerEvent, Source,
};
use flushline_protocol::{
    Call, ClientId, ConsensusClaim, Durability, InodeId, LogPosition, Lsn, Operation,
    OperationResult, Prepare, Received, ReplicaId, ReplicaIndex, ReplicaStatus, RequestId,
    Sequence, ShardId, Success, Term, Timestamp, TransactionId,
};

use crate::namespace::{B, FIRST_FREE_NUMBER, S0, S1, SmallNamespace, TIME};

/// The time between two records.
pub const TICK: Duration = Duration::from_micros(1);
/// More than the windows in the checker's pipeline.
const PIPELINE_WINDOW_COUNT: usize = 4;
pub const MIN_FULL_SECTOR: u64 = 1000;
pub const LEADER: ReplicaId = to_replica(S0, 0);
pub const FOLLOWER: ReplicaId = to_replica(S0, 1);

pub const fn to_replica(shard: ShardId, index: u8) -> ReplicaId {
    ReplicaId { shard, index: ReplicaIndex(index) }
}

pub const fn to_position(term: u64, lsn: u64) -> LogPosition {
    LogPosition { term: Term(term), lsn: Lsn(lsn) }
}

/// Spills after every mutation.
pub fn build_immediate_spill() -> SpillConfig {
    SpillConfig { delay: Duration::ZERO, interval: Duration::ZERO, ..SpillConfig::new(None) }
}

/// Replica 0 leads each shard in term 1.
#[derive(Default)]
pub struct History {
    pub records: Vec<(Source, Record)>,
    pub now: Timestamp,
    pub clock_uncertainty: Duration,
    /// Shards after `S1`, which record nothing.
    pub idle_shard_count: u16,
    pub hop_time: Duration,
    pub max_backlog_time: Option<Duration>,
    pub schedule_delay: Duration,
    /// Of the next invocations.
    pub caller: flushline_protocol::Credentials,
    /// Without it, nothing is spilled in the first minutes.
    pub spill: Option<SpillConfig>,
    logs: [Vec<EntryLabel>; 2],
    committed_counts: [usize; 2],
    origins: BTreeMap<RequestId, ShardId>,
    frame_counts: BTreeMap<ReplicaId, u64>,
}

impl History {
    pub fn new() -> Self {
        let mut history = Self::default();
        history.record_client(ClientEvent::SessionStarted(ClientId(1)));
        for shard in [S0, S1] {
            history.append_entry(shard, EntryLabel::Internal);
            history.commit_log(shard);
            history
                .record_server(to_replica(shard, 0), ServerEvent::StartedLeading { term: Term(1) });
        }
        history
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
    }

    pub fn record_event(&mut self, source: Source, event: Event) {
        self.advance_time(TICK);
        self.records.push((source, Record { time: self.now, event }));
    }

    pub fn record_client(&mut self, event: ClientEvent) {
        self.record_event(Source::Clients(0), Event::Client(event));
    }

    pub fn record_server(&mut self, replica: ReplicaId, event: ServerEvent) {
        self.record_event(Source::Server(replica), Event::Server(event));
    }

    pub fn record_disk(&mut self, replica: ReplicaId, event: DiskEvent) {
        self.record_event(Source::Disk(replica), Event::Disk(event));
    }

    pub fn record_harness(&mut self, event: HarnessEvent) {
        self.record_event(Source::Harness, Event::Harness(event));
    }

    pub fn send_message(&mut self, replica: ReplicaId, sent: Sent) {
        self.record_server(replica, ServerEvent::Sent(sent));
    }

    pub fn apply_action(&mut self, replica: ReplicaId, action: ActionKind) {
        self.record_harness(HarnessEvent::ActionApplied { fault_id: 1, replica, action });
    }

    pub fn receive_input(&mut self, replica: ReplicaId, input: Received) {
        self.record_server(replica, ServerEvent::Received(input));
    }

    /// Returns a number that no other record uses.
    fn allocate_id(&self) -> u64 {
        self.records.len() as u64 + 1
    }

    pub fn invoke_operation(
        &mut self,
        client: u64,
        operation: Operation,
        durability: Durability,
    ) -> RequestId {
        let id = RequestId { client: ClientId(client), sequence: Sequence(self.allocate_id()) };
        self.origins.insert(id, operation.origin_shard());
        let call = Call { caller: self.caller.clone(), time: TIME, operation };
        let schedule_delay = self.schedule_delay;
        self.record_client(ClientEvent::Invoked { id, call, durability, schedule_delay });
        id
    }

    pub fn invoke_sync(&mut self, operation: Operation) -> RequestId {
        self.invoke_operation(1, operation, Durability::Sync)
    }

    pub fn complete_operation(&mut self, id: RequestId, completion: Completion) {
        self.record_client(ClientEvent::Completed { id, completion });
    }

    pub fn send_reply(&mut self, id: RequestId, position: LogPosition, result: OperationResult) {
        let class = match result {
            Ok(Success::Granted { .. }) => ReplyClass::IdGrant,
            Ok(_) => ReplyClass::Succeeded,
            Err(_) => ReplyClass::Failed,
        };
        self.send_message(to_replica(self.origins[&id], 0), Sent::Reply { id, position, class });
        self.complete_operation(id, Completion::from_result(position, &result));
    }

    pub fn append_entry(&mut self, shard: ShardId, label: EntryLabel) -> LogPosition {
        self.logs[usize::from(shard.0)].push(label);
        self.get_last_position(shard)
    }

    pub fn discard_unsaved_entries(&mut self, shard: ShardId) {
        self.logs[usize::from(shard.0)].truncate(self.committed_counts[usize::from(shard.0)]);
    }

    pub fn get_last_position(&self, shard: ShardId) -> LogPosition {
        to_position(1, self.logs[usize::from(shard.0)].len() as u64)
    }

    /// Completes a write of one sector, whose checksum is the returned id.
    pub fn write_sector(&mut self, replica: ReplicaId, sector: u64, mark: Option<LogMark>) -> u64 {
        let id = self.allocate_id();
        let checksums = vec![id as u32];
        self.record_disk(
            replica,
            DiskEvent::WriteSubmitted { id, sector, checksums, fua: false, mark },
        );
        self.record_disk(replica, DiskEvent::Completed { id, is_success: true });
        id
    }

    /// Writes the whole log of the shard to sector 0.
    pub fn write_log(&mut self, replica: ReplicaId) -> u64 {
        self.write_log_in_term(replica, Term(1))
    }

    pub fn write_log_in_term(&mut self, replica: ReplicaId, term: Term) -> u64 {
        let frame_number =
            *self.frame_counts.entry(replica).and_modify(|count| *count += 1).or_default();
        let vote = Some(ReplicaIndex(0));
        let last = self.get_last_position(replica.shard);
        self.write_sector(
            replica,
            0,
            Some(LogMark { incarnation: 1, frame_number, term, vote, last }),
        )
    }

    pub fn submit_flush(&mut self, replica: ReplicaId) -> u64 {
        let id = self.allocate_id();
        self.record_disk(replica, DiskEvent::FlushSubmitted { id });
        id
    }

    pub fn flush_disk(&mut self, replica: ReplicaId) {
        let id = self.submit_flush(replica);
        self.record_disk(replica, DiskEvent::Completed { id, is_success: true });
    }

    /// Leaves `checksum` in sector 0, and claims that it comes from `write_id`.
    pub fn cut_power(&mut self, replica: ReplicaId, write_id: u64, checksum: u64) {
        let checksum = checksum as u32;
        let initial_checksum = (write_id == 0).then_some(checksum);
        let sectors = vec![SectorState { sector: 0, write_id, checksum, initial_checksum }];
        self.record_disk(replica, DiskEvent::PowerLost { crash_id: self.allocate_id(), sectors });
    }

    pub fn acknowledge_log(&mut self, follower: ReplicaId) {
        let LogPosition { term, lsn } = self.get_last_position(follower.shard);
        let claim = ConsensusClaim::Acknowledgement { term, lsn };
        self.send_message(follower, Sent::Consensus { to: ReplicaIndex(0), claim });
        let event = ServerEvent::AcknowledgementReceived { from: follower.index, term, lsn };
        self.record_server(to_replica(follower.shard, 0), event);
    }

    pub fn apply_log(&mut self, shard: ShardId) {
        let log = &self.logs[usize::from(shard.0)];
        let start = std::mem::replace(&mut self.committed_counts[usize::from(shard.0)], log.len());
        let entries = log[start..].to_vec();
        for index in 0..3 {
            for (entry, lsn) in entries.iter().cloned().zip(start as u64 + 1..) {
                let event = ServerEvent::Applied { position: to_position(1, lsn), entry };
                self.record_server(to_replica(shard, index), event);
            }
        }
    }

    /// Saves the log on the leader and one follower, and applies it everywhere.
    pub fn commit_log(&mut self, shard: ShardId) {
        for index in 0..2 {
            self.write_log(to_replica(shard, index));
            self.flush_disk(to_replica(shard, index));
        }
        self.acknowledge_log(to_replica(shard, 1));
        self.apply_log(shard);
    }

    pub fn commit_entry(&mut self, shard: ShardId, label: EntryLabel) -> LogPosition {
        let position = self.append_entry(shard, label);
        self.commit_log(shard);
        position
    }

    /// Leaves the mutation unsaved and unanswered.
    pub fn execute_mutation(&mut self, operation: Operation) -> (RequestId, LogPosition) {
        let id = self.invoke_sync(operation);
        (id, self.append_entry(self.origins[&id], EntryLabel::Executed(id)))
    }

    /// Leaves the mutation unsaved, after its provisional reply.
    pub fn execute_provisionally(
        &mut self,
        client: u64,
        (operation, result): (Operation, OperationResult),
    ) -> (RequestId, LogPosition) {
        let id = self.invoke_operation(client, operation, Durability::Async);
        let position = self.append_entry(self.origins[&id], EntryLabel::Executed(id));
        let reply = Sent::Reply { id, position, class: ReplyClass::Provisional };
        self.send_message(to_replica(self.origins[&id], 0), reply);
        self.record_client(ClientEvent::Provisional { id, position, success: result.unwrap() });
        (id, position)
    }

    pub fn run_mutation(
        &mut self,
        operation: Operation,
        result: OperationResult,
    ) -> (RequestId, LogPosition) {
        let (id, position) = self.execute_mutation(operation);
        self.commit_log(self.origins[&id]);
        self.send_reply(id, position, result);
        (id, position)
    }

    /// Makes the first `count` free inode numbers of shard 0 valid for creates.
    pub fn grant_ids(&mut self, count: u32) {
        let granted = Success::Granted { first: InodeId::new(S0, FIRST_FREE_NUMBER), count };
        self.run_mutation(Operation::GrantIds { shard: S0, count }, Ok(granted));
    }

    /// Reads at the durable frontier.
    pub fn run_read(&mut self, operation: Operation, result: OperationResult) {
        let lsn = self.committed_counts[usize::from(operation.origin_shard().0)];
        let id = self.invoke_sync(operation);
        self.send_reply(id, to_position(1, lsn as u64), result);
    }

    /// Adds windows that read only an initial record of shard 1. Returns a time at which the checker
    /// has processed all earlier steps.
    pub fn drain_pipeline(&mut self) -> Timestamp {
        for _ in 0..PIPELINE_WINDOW_COUNT {
            self.advance_time(crate::streams::SHORT_WINDOW);
            self.run_read(Operation::Listxattr { inode: B }, Ok(Success::XattrNames(Vec::new())));
        }
        self.now
    }

    pub fn run_fsync(&mut self, unsaved: Vec<Sequence>) {
        let id = RequestId { client: ClientId(1), sequence: Sequence(self.allocate_id()) };
        self.record_client(ClientEvent::FsyncInvoked { id, schedule_delay: Duration::ZERO });
        self.record_client(ClientEvent::FsyncCompleted { id, unsaved });
    }

    /// Shard 0 prepares, and shard 1 decides to commit.
    pub fn decide_transaction(&mut self, request: RequestId) -> TransactionId {
        let (transaction, position) = self.prepare_transaction(request);
        self.decide_prepare(request, transaction, position);
        transaction
    }

    pub fn prepare_transaction(&mut self, request: RequestId) -> (TransactionId, LogPosition) {
        let transaction = TransactionId { shard: S0, lsn: Lsn(self.logs[0].len() as u64 + 1) };
        (transaction, self.commit_entry(S0, EntryLabel::Prepared { transaction, request }))
    }

    pub fn decide_prepare(
        &mut self,
        request: RequestId,
        transaction: TransactionId,
        position: LogPosition,
    ) {
        let prepares = vec![Prepare { shard: S0, position }];
        self.commit_entry(
            S1,
            EntryLabel::Decided { transaction, request, prepares, is_executed: true },
        );
    }

    pub fn resolve_transaction(
        &mut self,
        id: RequestId,
        transaction: TransactionId,
        result: OperationResult,
    ) {
        self.commit_entry(S0, EntryLabel::Resolved { transaction, is_executed: true });
        self.send_reply(id, self.get_last_position(self.origins[&id]), result);
    }

    pub fn run_transaction(&mut self, operation: Operation, result: OperationResult) {
        let id = self.invoke_sync(operation);
        let transaction = self.decide_transaction(id);
        self.resolve_transaction(id, transaction, result);
    }

    pub fn start_fault(&mut self, fault_id: u32, shard: ShardId) {
        let description = "power loss".to_owned();
        self.record_harness(HarnessEvent::FaultStarted {
            fault_id,
            description,
            shards: vec![shard],
        });
    }

    /// Records every final status and scan. `lock_count` and `changes` apply to shard 0.
    pub fn end_run(&mut self, lock_count: u64, changes: &[ScanEvent]) {
        for (shard, lock_count, changes) in [(S0, lock_count, changes), (S1, 0, &[])] {
            for replica in (0..3).map(|index| to_replica(shard, index)) {
                let is_serving = replica.index.0 == 0;
                let status =
                    Box::new(ReplicaStatus { is_serving, lock_count, ..Default::default() });
                self.record_harness(HarnessEvent::FinalStatus { replica, status });
                let end = ScanEvent::Finished {
                    applied: self.get_last_position(shard).lsn,
                    record_count: 0,
                };
                for event in changes.iter().cloned().chain([end]) {
                    self.record_event(Source::Scan(replica), Event::Scan(event));
                }
            }
        }
    }

    pub fn build_config(&self) -> Config {
        Config {
            shard_count: 2 + self.idle_shard_count,
            initial_shard_count: 2,
            replica_count: 3,
            clock_uncertainty: self.clock_uncertainty,
            hop_time: self.hop_time,
            max_backlog_time: self.max_backlog_time,
            min_full_sector: MIN_FULL_SECTOR,
            may_drop_sessions: false,
            has_early_refusals: false,
            has_lock_records: true,
            has_polled_entries: false,
        }
    }

    pub fn build_checker(&self, thread_count: usize) -> Checker {
        let spill = self.spill.clone().unwrap_or_else(|| SpillConfig::new(None));
        Checker::new(self.build_config(), Arc::new(SmallNamespace), spill)
            .with_threads(thread_count)
    }

    pub fn feed_checker(&self, thread_count: usize) -> Checker {
        let mut checker = self.build_checker(thread_count);
        let mut records = self.records.clone();
        records.sort_by_key(|(_, record)| record.time);
        for (source, record) in records {
            checker.push_record(source, record);
        }
        checker
    }

    pub fn check_history(&self) -> CheckReport {
        self.feed_checker(1).finish()
    }

    pub fn list_broken_rules(&self) -> Vec<Rule> {
        self.check_history().violations.iter().map(|violation| violation.rule).collect()
    }
}
