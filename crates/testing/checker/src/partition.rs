//! The first stage: decodes the streams of one replica, one load process or one scan.
//!
//! Partitions share no state, so they run in parallel, each on the node that has its streams.

use std::time::Duration;

use flushline_history::{
    ClockMap, Completion, Event, EventVisitor, ServerEvent, Source, StreamError, StreamFollower,
    take_value,
};
use flushline_protocol::{Call, Durability, ReplicaId, RequestId, Timestamp};

use crate::Config;
use crate::audit::{AuditEvent, ClusterEvent, ReplicaAudit, StoredAuditEvent};
use crate::clients::Dispatcher;
use crate::merge::Batch;

use crate::router::RouterInput;
use crate::scan::ScanDigester;
use crate::shard::ShardInput;
use crate::spill::SpillContext;

pub(crate) const END_OF_TIME: Timestamp = Timestamp(u64::MAX);

/// For all scans together. They are written within a few windows, which would otherwise hold every
/// changed record of every replica at once.
const MAX_WINDOW_SCAN_RECORDS: usize = 1 << 14;
/// The same on several nodes, where each window costs exchanges.
const MAX_DISTRIBUTED_SCAN_RECORDS: usize = 1 << 22;

/// Windows end at the multiples of this, and at [`Decoder::window_limit`]. They depend only on the
/// records, so the report does too.
pub(crate) const WINDOW_NS: u64 = 128_000_000;
const MIN_WINDOW_CLIENT_RECORDS: u64 = 1 << 12;
const MAX_WINDOW_CLIENT_RECORDS: u64 = 1 << 14;

/// Returns the source that names the partition of `source`.
pub(crate) fn to_partition_key(source: Source) -> Source {
    match source {
        Source::Disk(replica) | Source::Audit(replica) => Source::Server(replica),
        _ => source,
    }
}

/// A stream that a partition lacks is empty.
#[derive(Default)]
pub(crate) struct Streams {
    /// That of the partition's key.
    main: StreamFollower,
    disk: StreamFollower,
    /// Replaces the other two.
    audit: StreamFollower,
}

impl Streams {
    pub fn add_stream(&mut self, source: Source, stream: StreamFollower) {
        match source {
            Source::Disk(_) => self.disk = stream,
            Source::Audit(_) => self.audit = stream,
            _ => self.main = stream,
        }
    }

    pub fn stop_following(&mut self) {
        for stream in [&mut self.main, &mut self.disk, &mut self.audit] {
            stream.stop_following();
        }
    }

    /// Like [`StreamFollower::read_before`] on the merged events. At equal times the disk is first.
    fn read_before(
        &mut self,
        end: Timestamp,
        clock: &ClockMap,
        decoder: &mut Decoder,
    ) -> Result<Timestamp, StreamError> {
        let mut handle_event = |time, input: &mut &[u8]| decoder.decode_event(time, input);
        let mut disk_time = self.disk.find_next_time(clock)?;
        loop {
            let main_time = self.main.read_before(end.min(disk_time), clock, &mut handle_event)?;
            let disk_end = end.min(Timestamp(main_time.0.saturating_add(1)));
            let next_disk_time = self.disk.read_before(disk_end, clock, &mut handle_event)?;
            if std::mem::replace(&mut disk_time, next_disk_time) == next_disk_time {
                return Ok(main_time.min(disk_time));
            }
        }
    }
}

pub(crate) struct Partition {
    pub key: Source,
    pub streams: Streams,
    pub decoder: Decoder,
    /// Present for a scan: how many of its records a window takes.
    scan_limit: Option<usize>,
}

/// Turns events into the inputs of the later stages.
pub(crate) struct Decoder {
    key: Source,
    /// Present for a replica or a scan within the topology.
    pub replica: Option<ReplicaId>,
    audit: Option<Box<ReplicaAudit>>,
    /// Present while a scan is read for its digest.
    pub digester: Option<Box<ScanDigester>>,
    /// Whether the stream is read for the second time, so that its records are counted already.
    pub is_repetition: bool,
    /// Of the current window, without those that `audit` counts.
    pub record_count: u64,
    last_time: Timestamp,
    /// For a load process: the window ends after the time at which `record_count` reaches this. It follows the
    /// average rate, because a backlog can release any number of notices at once.
    pub window_limit: u64,
    /// The end of the first window with records, and the records of all ended windows.
    first_time: Option<Timestamp>,
    total_count: u64,
    /// Present for a load process.
    pub dispatcher: Option<Box<Dispatcher>>,
    pub outputs: Outputs,
}

#[derive(Default)]
pub(crate) struct Outputs {
    pub router: Batch<RouterInput>,

    /// For the shard of the partition's replica.
    pub shard: Batch<ShardInput>,
    /// The learners that the replica has heard of, whose streams a live check must follow too.
    pub learners: Vec<ReplicaId>,
}

impl Outputs {
    pub fn is_empty(&self) -> bool {
        self.router.is_empty() && self.shard.is_empty()
    }

    #[inline]
    fn add_audit_event(&mut self, time: Timestamp, replica: ReplicaId, event: AuditEvent) {
        match event {
            AuditEvent::Shard(event) => {
                self.shard.push((time, ShardInput::Replica(replica, event)))
            }
            AuditEvent::Cluster(event) => {
                if let ClusterEvent::Server(ServerEvent::ConfigurationAdopted(configuration)) =
                    &event
                {
                    let indexes = configuration
                        .iter_memberships()
                        .flat_map(|membership| membership.learners.keys());
                    self.learners.extend(indexes.map(|&index| ReplicaId { index, ..replica }));
                }
                self.router.push((time, RouterInput::Replica(replica, Box::new(event))));
            }
        }
    }
}

impl Partition {
    pub fn new(key: Source, config: &Config, spill: &SpillContext, has_peers: bool) -> Self {
        let replica = match key {
            Source::Server(replica) | Source::Scan(replica) => Some(replica),
            _ => None,
        };
        let replica = replica.filter(|replica| replica.shard.0 < config.shard_count);
        let audit = replica.filter(|&replica| key == Source::Server(replica));
        let decoder = Decoder {
            key,
            replica,
            audit: audit.map(|replica| Box::new(ReplicaAudit::new(replica, config, spill.clone()))),
            digester: None,
            is_repetition: false,
            record_count: 0,
            last_time: Timestamp(0),
            window_limit: MIN_WINDOW_CLIENT_RECORDS,
            first_time: None,
            total_count: 0,
            dispatcher: match key {
                Source::Clients(index) => Some(Dispatcher::new(index, config.shard_count).into()),
                _ => None,
            },
            outputs: Outputs::default(),
        };
        let scan_count = usize::from(config.shard_count) * usize::from(config.replica_count);
        let total_limit =
            if has_peers { MAX_DISTRIBUTED_SCAN_RECORDS } else { MAX_WINDOW_SCAN_RECORDS };
        let scan_limit = matches!(key, Source::Scan(_)).then(|| total_limit.div_ceil(scan_count));
        Self { key, streams: Streams::default(), decoder, scan_limit }
    }

    /// Returns where the window that would end at `end` must end for this partition, and up to where that
    /// is certain not to change.
    pub fn limit_window(
        &mut self,
        end: Timestamp,
        clock: &ClockMap,
    ) -> Result<[Timestamp; 2], StreamError> {
        let count = self.decoder.window_limit.saturating_sub(self.decoder.record_count);
        if self.decoder.dispatcher.is_none() || count == 0 {
            return Ok([end; 2]);
        }
        Ok(match self.streams.main.look_ahead::<Event>(count as usize, end, clock)? {
            Ok(time) => [Timestamp(time.0 + 1); 2],
            Err(bound) => [end, end.min(bound)],
        })
    }

    /// Decodes the available records before `end`, and returns a lower bound on the next time.
    pub fn read_before(
        &mut self,
        end: Timestamp,
        clock: &ClockMap,
    ) -> Result<Timestamp, StreamError> {
        let Self { streams, decoder, .. } = self;
        if let Some(limit) = self.scan_limit.filter(|_| decoder.digester.is_none()) {
            let add_event = |time, input: &mut &[u8]| decoder.decode_event(time, input);
            let next_time = streams.main.read_at_most(limit, end, clock, add_event)?;
            return Ok(if decoder.outputs.shard.len() < limit {
                next_time
            } else {
                next_time.max(end)
            });
        }
        let add_event = |time, input: &mut &[u8]| {
            take_value(input).map(|event: StoredAuditEvent| match decoder.replica {
                Some(replica) => {
                    decoder.outputs.add_audit_event(time, replica, event.into_event(time))
                }
                None => decoder.reject_event(time),
            })
        };
        let audit_time = streams.audit.read_before(end, clock, add_event)?;
        let time = streams.read_before(end, clock, decoder)?;
        Ok(time.min(audit_time))
    }
}

/// A decoder, and the time of the event that it visits.
struct TimedDecoder<'a>(&'a mut Decoder, Timestamp);

impl EventVisitor for TimedDecoder<'_> {
    #[inline]
    fn visit_invocation(
        &mut self,
        id: RequestId,
        call: Call,
        durability: Durability,
        delay: Duration,
    ) {
        let Self(decoder, time) = self;
        match &mut decoder.dispatcher {
            Some(dispatcher) => dispatcher.add_invocation(*time, id, call, durability, delay),
            None => decoder.reject_event(*time),
        }
        decoder.count_record(*time);
    }

    #[inline]
    fn visit_completion(&mut self, id: RequestId, completion: Completion) {
        let Self(decoder, time) = self;
        match &mut decoder.dispatcher {
            Some(dispatcher) => dispatcher.add_completion(*time, id, completion),
            None => decoder.reject_event(*time),
        }
        decoder.count_record(*time);
    }

    #[inline]
    fn visit_cached_read(&mut self, id: RequestId, call: Call, completion: Completion) {
        let Self(decoder, time) = self;
        match &mut decoder.dispatcher {
            Some(dispatcher) => dispatcher.add_cached_read(*time, id, call, completion),
            None => decoder.reject_event(*time),
        }
        decoder.count_record(*time);
    }

    #[inline]
    fn visit_server_event(&mut self, event: ServerEvent) {
        let Self(decoder, time) = self;
        let Some((replica, audit)) = decoder.replica.zip(decoder.audit.as_mut()) else {
            decoder.reject_event(*time);
            return decoder.count_record(*time);
        };
        let emit = |event| decoder.outputs.add_audit_event(*time, replica, event);
        audit.handle_server_event(*time, event, emit);
    }

    fn visit_other_event(&mut self, event: Event) {
        self.0.add_other_event(self.1, event);
    }
}

impl Decoder {
    fn decode_event(&mut self, time: Timestamp, input: &mut &[u8]) -> Option<()> {
        TimedDecoder(self, time).decode_event(input)
    }

    pub fn add_event(&mut self, time: Timestamp, event: Event) {
        TimedDecoder(self, time).visit_event(event);
    }

    fn add_other_event(&mut self, time: Timestamp, event: Event) {
        let outputs = &mut self.outputs;
        match (self.key, self.replica, &mut self.audit, event) {
            (_, Some(replica), Some(audit), Event::Disk(event)) => {
                let emit = |event| outputs.add_audit_event(time, replica, event);
                return audit.handle_disk_event(time, event, emit);
            }
            (_, _, _, Event::Client(event)) if let Some(dispatcher) = &mut self.dispatcher => {
                dispatcher.add_other_event(time, event)
            }
            (Source::Scan(_), Some(replica), _, Event::Scan(event)) => {
                let Some(digester) = &mut self.digester else {
                    outputs.shard.push((time, ShardInput::Scan(replica, Box::new(event))));
                    return self.count_record(time);
                };
                if let Some(event) = digester.add_event(event) {
                    outputs.shard.push((time, ShardInput::Scan(replica, Box::new(event))));
                    outputs
                        .shard
                        .push((time, ShardInput::ScanDigest(replica, digester.get_digest())));
                }
            }
            (Source::Harness, _, _, Event::Harness(event)) => {
                outputs.router.push((time, RouterInput::Harness(Box::new(event))));
            }
            _ => self.reject_event(time),
        }
        self.count_record(time);
    }

    #[inline]
    fn count_record(&mut self, time: Timestamp) {
        self.record_count += u64::from(!self.is_repetition);
        self.last_time = time;
    }

    fn reject_event(&mut self, time: Timestamp) {
        self.outputs.router.push((time, RouterInput::Misplaced(self.key)));
    }

    /// Completes `outputs` with the counts and findings of the window.
    pub fn end_window(&mut self) {
        if let (Some(replica), Some(audit)) = (self.replica, &mut self.audit)
            && let Some((time, summary)) = audit.take_summary()
        {
            self.outputs.add_audit_event(time, replica, summary);
        }
        if self.record_count > 0 {
            self.total_count += self.record_count;
            let window_count =
                (self.last_time.0.saturating_sub(self.first_time.get_or_insert(self.last_time).0))
                    / WINDOW_NS
                    + 1;
            self.window_limit = (2 * self.total_count / window_count)
                .clamp(MIN_WINDOW_CLIENT_RECORDS, MAX_WINDOW_CLIENT_RECORDS);
            let input = RouterInput::Decoded(self.key, std::mem::take(&mut self.record_count));
            self.outputs.router.push((self.last_time, input));
        }
    }
}
