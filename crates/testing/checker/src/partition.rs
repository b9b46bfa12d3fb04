//! The first stage: decodes the streams of one replica, one load process or one scan.
//!
//! Partitions share no state, so they run in parallel, and that of a replica also on its agent.

use flushline_history::{
    Event, RunDirectory, ServerEvent, Source, StreamError, StreamFollower, StreamReader,
    StreamWriter,
};
use flushline_protocol::{ReplicaId, Timestamp, codec};

use crate::Config;
use crate::audit::{AuditEvent, ClusterEvent, ReplicaAudit};
use crate::clients::ClientInput;
use crate::merge::Batch;
use crate::request::HistoryVersion;
use crate::router::RouterInput;
use crate::shard::ShardInput;
use crate::spill::{SpillConfig, SpillContext};

pub(crate) const END_OF_TIME: Timestamp = Timestamp(u64::MAX);

/// For all scans together. They are written within a few windows, which would otherwise hold every
/// changed record of every replica at once.
const MAX_WINDOW_SCAN_RECORDS: usize = 1 << 14;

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
        mut handle_event: impl FnMut(Timestamp, Event),
    ) -> Result<Timestamp, StreamError> {
        let mut disk_time = self.disk.find_next_time()?;
        loop {
            let main_time = self.main.read_before(end.min(disk_time), &mut handle_event)?;
            let disk_end = end.min(Timestamp(main_time.0.saturating_add(1)));
            let next_disk_time = self.disk.read_before(disk_end, &mut handle_event)?;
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
    /// Of the current window, without those that `audit` counts.
    pub record_count: u64,
    last_time: Timestamp,
    version: HistoryVersion,
    pub outputs: Outputs,
}

#[derive(Default)]
pub(crate) struct Outputs {
    pub router: Batch<RouterInput>,
    pub clients: Batch<ClientInput>,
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
    pub fn new(key: Source, config: &Config, spill: &SpillContext) -> Self {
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
            record_count: 0,
            last_time: Timestamp(0),
            version: HistoryVersion::First,
            outputs: Outputs::default(),
        };
        let scan_count = usize::from(config.shard_count) * usize::from(config.replica_count);
        let scan_limit =
            matches!(key, Source::Scan(_)).then(|| MAX_WINDOW_SCAN_RECORDS.div_ceil(scan_count));
        Self { key, streams: Streams::default(), decoder, scan_limit }
    }

    /// Decodes the available records before `end`, and returns a lower bound on the next time.
    pub fn read_before(&mut self, end: Timestamp) -> Result<Timestamp, StreamError> {
        let Self { streams, decoder, .. } = self;
        if let Some(limit) = self.scan_limit {
            let add_event = |time, event| decoder.add_event(time, event);
            let next_time = streams.main.read_at_most(limit, end, add_event)?;
            return Ok(if decoder.outputs.shard.len() < limit {
                next_time
            } else {
                next_time.max(end)
            });
        }
        let audit_time = streams.audit.read_before(end, |time, event| match decoder.replica {
            Some(replica) => decoder.outputs.add_audit_event(time, replica, event),
            None => decoder.reject_event(time),
        })?;
        Ok(audit_time.min(streams.read_before(end, |time, event| decoder.add_event(time, event))?))
    }
}

impl Decoder {
    #[inline]
    pub fn add_event(&mut self, time: Timestamp, event: Event) {
        let outputs = &mut self.outputs;
        match (self.key, self.replica, &mut self.audit, event) {
            (_, Some(replica), Some(audit), Event::Server(event)) => {
                let emit = |event| outputs.add_audit_event(time, replica, event);
                return audit.handle_server_event(time, event, emit);
            }
            (_, Some(replica), Some(audit), Event::Disk(event)) => {
                let emit = |event| outputs.add_audit_event(time, replica, event);
                return audit.handle_disk_event(time, event, emit);
            }
            (Source::Clients(_), _, _, Event::Client(event)) => {
                let input = ClientInput::new(time, event, &mut self.version);
                outputs.clients.extend(input.map(|input| (time, input)));
            }
            (Source::Scan(_), Some(replica), _, Event::Scan(event)) => {
                outputs.shard.push((time, ShardInput::Scan(replica, Box::new(event))));
            }
            (Source::Harness, _, _, Event::Harness(event)) => {
                outputs.router.push((time, RouterInput::Harness(Box::new(event))));
            }
            _ => self.reject_event(time),
        }
        self.record_count += 1;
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
            let input = RouterInput::Decoded(self.key, std::mem::take(&mut self.record_count));
            self.outputs.router.push((self.last_time, input));
        }
    }
}

/// Audits a replica on the machine that records it, and writes its [`Source::Audit`] stream.
pub struct AuditWriter {
    streams: Streams,
    audit: ReplicaAudit,
    writer: StreamWriter,
    directory: RunDirectory,
}

impl AuditWriter {
    pub fn open(
        directory: &RunDirectory,
        replica: ReplicaId,
        config: &Config,
    ) -> Result<Self, StreamError> {
        let mut streams = Streams::default();
        for source in [Source::Server(replica), Source::Disk(replica)] {
            streams.add_stream(source, StreamFollower::new(directory.stream_path(source)));
        }
        let writer = StreamWriter::open(directory, Source::Audit(replica))?;
        let spill = SpillContext::new(SpillConfig::new(Some(directory)));
        let audit = ReplicaAudit::new(replica, config, spill);
        Ok(Self { streams, audit, writer, directory: directory.clone() })
    }

    /// Audits the records up to the watermarks of both streams.
    pub fn audit_new_records(&mut self) -> Result<(), StreamError> {
        let Self { streams, audit, writer, directory } = self;
        let mut result = Ok(());
        let mut write_event = |time, event: AuditEvent| {
            if result.is_ok() {
                result = writer.append_encoded(time, |block| codec::encode_into(&event, block));
            }
        };
        let watermark = streams.read_before(END_OF_TIME, |time, event| {
            let emit = |event| write_event(time, event);
            match event {
                Event::Server(event) => audit.handle_server_event(time, event, emit),
                Event::Disk(event) => audit.handle_disk_event(time, event, emit),
                _ => write_event(time, AuditEvent::Cluster(ClusterEvent::MisplacedRecord)),
            }
        })?;
        if let Some((time, summary)) = audit.take_summary() {
            write_event(time, summary);
        }
        result?;
        if let Some(error) = audit.spill.get_error() {
            let kind = std::io::Error::other(error.to_string()).into();
            return Err(StreamError { path: directory.path().to_owned(), kind });
        }
        // That value would mark the stream as finished.
        if watermark < END_OF_TIME {
            writer.advance_watermark(watermark);
        }
        Ok(())
    }

    /// Call it once the server and the drive have stopped.
    pub fn finish(mut self) -> Result<(), StreamError> {
        self.streams.stop_following();
        self.audit_new_records()?;
        self.writer.finish()
    }
}

/// Returns the time and the encoded event of the next record of any stream.
pub fn read_encoded_record(
    reader: &mut StreamReader,
) -> Result<Option<(Timestamp, &[u8])>, StreamError> {
    Ok(match reader.source() {
        Source::Audit(_) => {
            reader.read_event::<AuditEvent>()?.map(|(time, _, bytes)| (time, bytes))
        }
        _ => reader.read_event::<Event>()?.map(|(time, _, bytes)| (time, bytes)),
    })
}
