//! Single-replica shards on virtual time, whose messages and flushes a test controls one by one.

use std::time::Duration;

use flushline_consensus::NodeConfig;
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_disk::{
    AtomicUnit, BlockDevice, DiskModel, Image, IoCommand, IoCompletion, IoError, IoRequest,
};
use flushline_protocol::*;
use flushline_replica::{Input, Output, Replica, ReplicaConfig};
use flushline_store::{BlockingStore, StartRecord, StoreConfig};

const CAPACITY_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub message: PeerMessage,
}

struct Shard {
    replica: Replica,
    disk: DiskModel,
    stalled_flushes: Option<Vec<IoRequest>>,
    config: ReplicaConfig,
}

pub struct Cluster {
    now: Timestamp,
    shards: Vec<Shard>,
    /// Every message to a client so far. Client `n` uses connection `n`.
    pub client_messages: Vec<ServerMessage>,
    /// Every transaction message so far, delivered or not.
    pub transaction_messages: Vec<Envelope>,
    pub probe_count: usize,
    /// To all disks.
    pub written_bytes: usize,
    /// How far the host lets each sparse disk grow.
    pub host_bytes: u64,
    admin_reply: Option<AdminReply>,
    pub is_dropped: fn(&TransactionMessage) -> bool,
}

pub fn build_request(client: u64, sequence: u64, operation: Operation) -> Request {
    Request {
        id: RequestId { client: ClientId(client), sequence: Sequence(sequence) },
        job: Default::default(),
        acknowledged_below: Sequence(1),
        selective_acknowledgement: None,
        after: None,
        mode: ReplyMode::Sync,
        sent_after: Some(Default::default()),
        age_ms: 0,
        call: Call { caller: Credentials::default(), time: FileTime(1), operation },
    }
}

pub fn build_config(shard: ShardId, shard_count: u16, node: NodeConfig) -> ReplicaConfig {
    ReplicaConfig { shard, shard_count, relay_delay: Duration::ZERO, is_test: true, node }
}

impl Cluster {
    /// Returns serving shards that have granted the inode numbers up to 65,536.
    pub fn start(shard_count: u16) -> Self {
        Self::start_with_store(shard_count, StoreConfig::new(CAPACITY_BYTES, 512))
    }

    pub fn start_with_store(shard_count: u16, store: StoreConfig) -> Self {
        Self::start_with_delay(shard_count, store, Duration::ZERO)
    }

    pub fn start_with_delay(shard_count: u16, store: StoreConfig, delay: Duration) -> Self {
        let mut cluster = Self::create_unelected(shard_count, store, delay);
        cluster.run_for(Duration::from_secs(1));
        for shard in (0..shard_count).map(ShardId) {
            let grant = build_request(0, 1, Operation::GrantIds { shard, count: MAX_GRANT_IDS });
            assert!(matches!(cluster.call(grant)[..], [Ok(Outcome::Succeeded(_))]));
        }
        cluster
    }

    pub fn create_unelected(shard_count: u16, store: StoreConfig, relay_delay: Duration) -> Self {
        let dataset = Dataset::new(&NamespaceConfig::with_files(0), shard_count, 1);
        let start_shard = |shard| {
            let mut disk = DiskModel::new(Image::new(store.capacity_bytes), AtomicUnit::Bytes512);
            flushline_dataset::load_shard(&dataset, shard, &mut disk, store, Default::default())
                .unwrap();
            let node = NodeConfig::new(ReplicaIndex(0), 1, 1, store);
            let config = ReplicaConfig { relay_delay, ..build_config(shard, shard_count, node) };
            Shard {
                replica: Replica::new(config, Timestamp(0)),
                disk,
                stalled_flushes: None,
                config,
            }
        };
        Self {
            now: Timestamp(0),
            shards: (0..shard_count).map(ShardId).map(start_shard).collect(),
            client_messages: Vec::new(),
            transaction_messages: Vec::new(),
            probe_count: 0,
            written_bytes: 0,
            host_bytes: u64::MAX,
            admin_reply: None,
            is_dropped: |_| false,
        }
    }

    /// Returns a request that is newer than every released session.
    pub fn build_recent_request(
        &self,
        client: u64,
        sequence: u64,
        operation: Operation,
    ) -> Request {
        let sent_after = Some(self.get_status(operation.origin_shard().0).log.frontier.lsn);
        Request { sent_after, ..build_request(client, sequence, operation) }
    }

    pub fn send_input(&mut self, shard: u16, input: Input) {
        self.shards[usize::from(shard)].replica.handle_input(self.now, input);
    }

    pub fn send_request(&mut self, request: Request) {
        let (shard, connection) =
            (request.call.operation.origin_shard(), ConnectionId(request.id.client.0));
        self.send_input(
            shard.0,
            Input::Client { connection, message: ClientMessage::Request(request) },
        );
    }

    pub fn deliver(&mut self, Envelope { from, to, message }: Envelope) {
        self.send_input(to.shard.0, Input::Peer { from, message });
    }

    pub fn inject_fault(&mut self, shard: u16, fault: ServerFault) {
        let request = AdminRequest::InjectFault(fault);
        self.send_input(shard, Input::Admin { connection: ConnectionId(u64::MAX), request });
    }

    pub fn call_admin(&mut self, shard: u16, request: AdminRequest) -> Option<AdminReply> {
        self.send_input(shard, Input::Admin { connection: ConnectionId(u64::MAX), request });
        self.run_for(Duration::from_millis(10));
        self.admin_reply.take()
    }

    pub fn count_records(&mut self, shard: u16) -> InternalRecordCounts {
        match self.call_admin(shard, AdminRequest::DigestInternalRecords) {
            Some(AdminReply::Digest { counts, .. }) => counts,
            reply => panic!("expected a digest: {reply:?}"),
        }
    }

    pub fn copy_disk(&self, shard: u16) -> DiskModel {
        self.shards[usize::from(shard)].disk.clone()
    }

    /// Starts a new process of `shard` on `copy`.
    pub fn restore_disk(&mut self, shard: u16, copy: DiskModel) {
        let Shard { replica, config, disk, .. } = &mut self.shards[usize::from(shard)];
        (*replica, *disk) = (Replica::new(*config, self.now), copy);
    }

    /// Returns the disk and the start record, as a snapshot of their filesystem would.
    pub fn copy_filesystem(&self, shard: u16) -> (DiskModel, StartRecord) {
        (self.copy_disk(shard), self.shards[usize::from(shard)].config.node.start_record)
    }

    /// Starts a new process of `shard` on `disk` with `record`.
    pub fn restore_filesystem(&mut self, shard: u16, (disk, record): (DiskModel, StartRecord)) {
        self.shards[usize::from(shard)].config.node.start_record = record;
        self.restore_disk(shard, disk);
    }

    /// Replaces the process of `shard`, and waits for its election.
    pub fn restart_shard(&mut self, shard: u16) {
        self.restore_disk(shard, self.copy_disk(shard));
        self.run_for(Duration::from_secs(1));
    }

    pub fn read_record(&mut self, shard: u16, key: &[u8]) -> Option<Vec<u8>> {
        self.call_admin(shard, AdminRequest::Checkpoint);
        let (config, mut record) = (self.shards[usize::from(shard)].config.node.store, None);
        let mut disk = BlockingStore::open(self.copy_disk(shard), config).unwrap();
        disk.scan_all(|other, value| {
            record = (other == key).then(|| value.to_vec()).or(record.take())
        })
        .unwrap();
        record
    }

    /// Restarts `shard` with a damaged record of `key`, and discards that like `discard-damage`.
    pub fn remove_record(&mut self, shard: u16, key: &[u8]) {
        use SalvageRequest::{Discard, Invalidate, MarkLost, WatchWrites};
        self.call_admin(shard, AdminRequest::Checkpoint);
        let (config, keys) = (self.shards[usize::from(shard)].config, KeyRange::for_key(key));
        let mut disk = BlockingStore::open(self.copy_disk(shard), config.node.store).unwrap();
        disk.store.report_wrong_records(keys.clone());
        disk.run_until_idle().unwrap();
        self.restore_disk(shard, disk.device);
        self.run_for(Duration::from_secs(1));
        let mut call_until_accepted = |request: SalvageRequest| {
            let call = |_| self.call_admin(shard, AdminRequest::Salvage(request.clone()));
            (0..100)
                .filter_map(call)
                .find(|reply| !matches!(reply, AdminReply::Refused(_)))
                .unwrap()
        };
        let reply = call_until_accepted(WatchWrites(vec![keys.clone()]));
        let AdminReply::Salvage(SalvageReply::WatchStarted(watch_start)) = reply else {
            panic!("expected a watch: {reply:?}")
        };
        call_until_accepted(MarkLost(keys.clone()));
        call_until_accepted(Invalidate(Invalidation {
            keys: keys.clone(),
            members: vec![ReplicaIndex(0)],
        }));
        let reply = call_until_accepted(Discard { keys, replacements: Vec::new(), watch_start });
        assert_eq!(reply, AdminReply::Done);
    }

    pub fn stall_flushes(&mut self, shard: u16) {
        self.shards[usize::from(shard)].stalled_flushes = Some(Vec::new());
    }

    pub fn resume_flushes(&mut self, shard: u16) {
        for request in self.shards[usize::from(shard)].stalled_flushes.take().unwrap() {
            self.execute_io(shard, request);
        }
    }

    pub fn get_status(&self, shard: u16) -> ReplicaStatus {
        self.shards[usize::from(shard)].replica.get_status(true)
    }

    /// Lets time pass in which no shard runs.
    pub fn pause_for(&mut self, duration: Duration) {
        self.now = self.now + duration;
    }

    /// Sends `request` and returns the answers that any client gets within 10 ms.
    pub fn call(&mut self, request: Request) -> Vec<Result<Outcome, Refusal>> {
        self.send_request(request);
        self.run_for(Duration::from_millis(10))
    }

    /// Returns the answers that clients get meanwhile.
    pub fn run_for(&mut self, duration: Duration) -> Vec<Result<Outcome, Refusal>> {
        let (end, first_index) = (self.now + duration, self.client_messages.len());
        while self.now < end {
            let output_count: usize =
                (0..self.shards.len() as u16).map(|shard| self.step_shard(shard)).sum();
            if output_count == 0 {
                let deadline = self.shards.iter().map(|shard| shard.replica.next_deadline()).min();
                self.now = deadline.unwrap().clamp(self.now, end);
            }
        }
        let answers =
            self.client_messages[first_index..].iter().filter_map(|message| match message {
                ServerMessage::Reply(reply) => Some(Ok(reply.outcome.clone())),
                ServerMessage::Refusal { reason, .. } => Some(Err(*reason)),
                _ => None,
            });
        answers.collect()
    }

    pub fn step_shard(&mut self, shard: u16) -> usize {
        let replica = &mut self.shards[usize::from(shard)].replica;
        replica.advance(self.now);
        let outputs: Vec<_> = std::iter::from_fn(|| replica.poll_output()).collect();
        let output_count = outputs.len();
        for output in outputs {
            match output {
                Output::Replies(replies) => self.client_messages.extend(replies.decode_messages()),
                Output::InvalidRequest { reason, .. } => panic!("{reason}"),
                Output::Client { message, .. } => self.client_messages.push(message),
                Output::Disk(request) => self.execute_io(shard, request),
                Output::Peer { to, message } => {
                    let from = ReplicaId { shard: ShardId(shard), index: ReplicaIndex(0) };
                    self.probe_count += usize::from(message == PeerMessage::FindLeader);
                    let envelope = Envelope { from, to, message };
                    if let PeerMessage::Transaction(message) = &envelope.message {
                        self.transaction_messages.push(envelope.clone());
                        if (self.is_dropped)(message) {
                            continue;
                        }
                    }
                    self.deliver(envelope);
                }
                Output::Fatal(error) => panic!("shard {shard} failed: {error}"),
                Output::Admin { reply, .. } => self.admin_reply = Some(reply),
                Output::RecordStart(id) => {
                    self.shards[usize::from(shard)].config.node.start_record =
                        StartRecord::Valid(id)
                }
                Output::Event(_) | Output::Merge(_) => {}
            }
        }
        output_count
    }

    fn execute_io(&mut self, shard: u16, request: IoRequest) {
        let Shard { disk, stalled_flushes, .. } = &mut self.shards[usize::from(shard)];
        if let (IoCommand::Flush, Some(stalled)) = (&request.command, stalled_flushes) {
            return stalled.push(request);
        }
        if let IoCommand::Write { data, .. } = &request.command {
            self.written_bytes += data.len();
        }
        let result = match request.command {
            IoCommand::Reserve { end_offset } if end_offset > self.host_bytes => {
                Err(IoError::NoSpace)
            }
            IoCommand::Write { offset, data, .. }
                if offset + data.len() as u64 > self.host_bytes =>
            {
                panic!("the write at {offset} exceeds the reserved space")
            }
            command => disk.execute_command(command),
        };
        let completion = IoCompletion { id: request.id, result };
        self.send_input(shard, Input::Disk(completion));
    }
}
