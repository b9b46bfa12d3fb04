use std::net::SocketAddr;
use std::path::PathBuf;

use flushline_agent::{Agent, AgentConfig, announce_ready, format_wire_versions};
use flushline_testbed::create_extension;
use flushline_transport::ClusterDirectory;

use crate::exit::{Exit, reject_input};

const EXAMPLES: &str = "\
Example:
  flushline cluster create-secrets --cluster secrets     # once; copy it to every machine
  flushline agent --directory /var/lib/flushline --listen 10.0.0.5:7400";

/// Run this machine's servers, disks and load processes for a controller on another machine
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Holds the tokens and the TLS key, and receives this machine's disks, logs and records
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Printed once the agent listens; port 0 selects a free port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    #[arg(long, hide = true)]
    private: bool,
    #[arg(long, hide = true)]
    print_wire_versions: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let Self { directory, listen: address, private: is_private, print_wire_versions } = self;
        if print_wire_versions {
            println!("{}", format_wire_versions());
            return Ok(Exit::Success);
        }
        if let Err(error) = ClusterDirectory::new(&directory).load_secrets() {
            return Err(reject_input(format!("{error}; see `flushline cluster create-secrets`")));
        }
        flushline_transport::raise_descriptor_limit();
        let agent = Agent::open(AgentConfig { directory, address, is_private, create_extension })?;
        announce_ready(agent.address());
        agent.run()?;
        Ok(Exit::Success)
    }
}
