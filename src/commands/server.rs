use std::io;
use std::path::{Path, PathBuf};

use flushline_agent::{announce_ready, exit_with_parent};
use flushline_checker::Rule;
use flushline_device::{AsyncDevice, AsyncFileDevice, FileDevice};
use flushline_drive::DiskLink;
use flushline_faults::Mutant;
use flushline_history::{Event, RunDirectory, Source, StreamError, StreamWriter};
use flushline_protocol::{ClusterMap, ReplicaId, ReplicaIndex, ServerEvent, ShardId, Timestamp};
use flushline_replica::{Output, ReplicaConfig, ServerCore, ServerInput};
use flushline_server::{EventSink, Server, ServerConfig, ServerError};
use flushline_sim::ConsensusAudit;
use flushline_transport::{FileError, read_clock};
use flushline_triage::reexecution::InputRecorder;

use crate::exit::{Exit, reject_input};

/// Run one replica in the foreground; `cluster up` and `run` do this for you
#[derive(clap::Args)]
#[command(after_help = "Example:\n  flushline server --cluster demo --shard 0 --replica 2")]
pub struct Arguments {
    /// The cluster directory
    #[arg(long, env = "FLUSHLINE_CLUSTER", value_name = "DIR")]
    cluster: PathBuf,
    #[arg(long, value_name = "N")]
    shard: u16,
    #[arg(long, value_name = "INDEX")]
    replica: u8,
    /// Accept fault requests
    #[arg(long)]
    allow_faults: bool,
    /// Join without answers from all peers; see `cluster force-start`
    #[arg(long)]
    override_restart_rule: bool,
    /// Activate a seeded bug
    #[arg(long, value_name = "NAME", requires = "allow_faults")]
    mutant: Option<Mutant>,
    #[arg(long, hide = true)]
    drive_socket: Option<PathBuf>,
    #[arg(long, hide = true, requires = "allow_faults")]
    record_history: bool,
    #[arg(long, hide = true, requires = "record_history")]
    record_inputs: bool,
    #[arg(long, hide = true, requires = "record_history")]
    erased_disk: bool,
    #[arg(long, hide = true, requires = "allow_faults")]
    initial_faults: Option<String>,
    #[arg(long, hide = true, env = "FLUSHLINE_FORCE_THREADS")]
    force_threads: bool,
    #[arg(long, hide = true)]
    parent_pid: Option<u32>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        self.parent_pid.map_or(Ok(()), exit_with_parent)?;
        self.mutant.map_or(Ok(()), Mutant::activate_in_process).map_err(reject_input)?;
        flushline_transport::raise_descriptor_limit();
        let replica = ReplicaId { shard: ShardId(self.shard), index: ReplicaIndex(self.replica) };
        let directory = RunDirectory::new(&self.cluster);
        let initial_faults = serde_json::from_str(self.initial_faults.as_deref().unwrap_or("[]"));
        let is_simulated = self.drive_socket.is_some();
        let config = ServerConfig {
            cluster_directory: self.cluster,
            replica,
            is_disk_simulated: is_simulated,
            is_test: self.allow_faults,
            initial_faults: initial_faults.map_err(reject_input)?,
            forces_threads: self.force_threads && self.allow_faults,
            override_restart_rule: self.override_restart_rule,
        };
        let path = self.drive_socket.unwrap_or(directory.disk_path(replica));
        let open = || open_disk(&path, is_simulated).map_err(|error| FileError::new(&path, error));
        let open_sink = || -> Result<Box<dyn EventSink>, StreamError> {
            let history = StreamWriter::open(&directory, Source::Server(replica))?;
            let open_inputs = || InputRecorder::open(&directory, replica, self.mutant);
            let mut audit = ConsensusAudit::without_timing();
            if self.erased_disk {
                audit.record_empty_disk();
            }
            Ok(Box::new(RunSink {
                history,
                audit,
                inputs: self.record_inputs.then(open_inputs).transpose()?,
            }))
        };
        let open_sink =
            || self.record_history.then(open_sink).transpose().map_err(io::Error::other);
        let server = Server::open(config, open, open_sink).map_err(|error| match error {
            ServerError::File(_) | ServerError::UnknownReplica(_) => reject_input(error),
            _ => error.into(),
        })?;
        announce_ready(format_args!("{replica} is listening"));
        match server.run() {
            // The agent needs the exit code, because the log may be on the same full filesystem.
            Err(error @ ServerError::History(_)) => {
                eprintln!("error: {:#}", anyhow::Error::from(error));
                Ok(Exit::Inconclusive)
            }
            Err(error) => Err(error.into()),
        }
    }
}

fn open_disk(path: &Path, is_simulated: bool) -> io::Result<Box<dyn AsyncDevice>> {
    if is_simulated {
        return Ok(Box::new(DiskLink::connect(path)?));
    }
    Ok(Box::new(AsyncFileDevice::start(FileDevice::open(path)?)?))
}

struct RunSink {
    history: StreamWriter,
    audit: ConsensusAudit,
    inputs: Option<InputRecorder>,
}

impl EventSink for RunSink {
    fn record_start(
        &mut self,
        time: Timestamp,
        config: ReplicaConfig,
        map: &ClusterMap,
    ) -> io::Result<()> {
        self.inputs
            .iter_mut()
            .try_for_each(|recorder| recorder.record_start(time, config, map))
            .map_err(io::Error::other)
    }

    fn record_input(
        &mut self,
        time: Timestamp,
        input: &ServerInput,
        core: &ServerCore,
    ) -> io::Result<()> {
        self.audit.record_input(time, input, core);
        self.inputs
            .iter_mut()
            .try_for_each(|recorder| recorder.record_input(time, input))
            .map_err(io::Error::other)
    }

    fn record_output(&mut self, output: &Output, core: &ServerCore) -> io::Result<()> {
        self.inputs.iter_mut().for_each(|inputs| inputs.record_output(output));
        let Some((rule, description)) = self.audit.find_error(Timestamp(0), output, core) else {
            return Ok(());
        };
        let is_membership = rule == Rule::WrongMembership;
        let event = ServerEvent::AuditFailed { is_membership, description: description.into() };
        self.record_event(read_clock(), event);
        Ok(())
    }

    fn record_event(&mut self, time: Timestamp, event: ServerEvent) {
        self.history.add_event(time, &Event::Server(event));
    }

    fn commit_events(&mut self) -> io::Result<()> {
        self.history.commit_records().map_err(io::Error::other)
    }

    fn advance_watermark(&mut self, now: Timestamp) {
        self.history.advance_watermark(now);
    }
}
