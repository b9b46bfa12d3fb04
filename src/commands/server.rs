use std::path::PathBuf;

use flushline_agent::{announce_ready, exit_with_parent};
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use flushline_protocol::{ReplicaId, ReplicaIndex, ShardId};
use flushline_server::{DiskLocation, Server, ServerConfig, ServerError};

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
    #[arg(long, hide = true, requires = "allow_faults")]
    initial_faults: Option<String>,
    #[arg(long, hide = true)]
    parent_pid: Option<u32>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        self.parent_pid.map_or(Ok(()), exit_with_parent)?;
        self.mutant.map_or(Ok(()), Mutant::activate_in_process).map_err(reject_input)?;
        flushline_transport::raise_descriptor_limit();
        let replica = ReplicaId { shard: ShardId(self.shard), index: ReplicaIndex(self.replica) };
        let disk_file = DiskLocation::File(RunDirectory::new(&self.cluster).disk_path(replica));
        let initial_faults = serde_json::from_str(self.initial_faults.as_deref().unwrap_or("[]"));
        let config = ServerConfig {
            cluster_directory: self.cluster,
            replica,
            disk: self.drive_socket.map_or(disk_file, DiskLocation::Simulated),
            is_test: self.allow_faults,
            records_history: self.record_history,
            initial_faults: initial_faults.map_err(reject_input)?,
            override_restart_rule: self.override_restart_rule,
        };
        let server = Server::open(config).map_err(|error| match error {
            ServerError::File(_) | ServerError::UnknownReplica(_) => reject_input(error),
            _ => error.into(),
        })?;
        announce_ready(format_args!("{replica} is listening"));
        match server.run()? {}
    }
}
