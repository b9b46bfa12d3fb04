mod backup;
mod clients;
mod jobs;
mod machines;
mod maintenance;
mod status;
mod up;

pub use status::format_table;

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::Context;
use flushline_agent::{AgentError, Deployment};
use flushline_operator::backup::BackupError;
use flushline_operator::{ClusterReport, Operator, encode_metrics, serve_metrics};
use flushline_transport::{ClusterDirectory, Secrets, TlsIdentity};

use super::client_options::{ClusterOption, parse_seconds};
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

const EXAMPLES: &str = "\
Examples:
  export FLUSHLINE_CLUSTER=demo
  flushline cluster up --shards 2
  flushline cluster status
  flushline cluster transfer-leader --shard 0 --replica 2
  flushline cluster down";

/// Start, inspect, maintain and stop a cluster
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    options: OperatorOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
pub struct OperatorOptions {
    #[command(flatten)]
    cluster: ClusterOption,
    /// How long to wait for a leader, or for a replica to catch up
    #[arg(long, value_name = "SECONDS", default_value = "60", global = true)]
    #[arg(value_parser = parse_seconds)]
    timeout: Duration,
}

#[derive(clap::Subcommand)]
enum Command {
    Up(up::Arguments),
    /// Show roles, frontiers, waiters, lock waits and in-doubt transactions
    Status {
        #[arg(long)]
        json: bool,
    },
    #[command(flatten)]
    Jobs(jobs::Command),
    /// Stop all processes and keep the data
    Down,
    Backup(backup::BackupArguments),
    Restore(backup::RestoreArguments),
    /// Print Prometheus metrics, or serve them
    Metrics {
        /// Serve HTTP on this loopback address; the bearer token is that in monitor.token
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<SocketAddr>,
    },
    #[command(flatten)]
    Maintenance(maintenance::Command),
    #[command(flatten)]
    Clients(clients::Command),
    /// List the machines and their replicas
    Machines,
    #[command(flatten)]
    Placement(machines::Command),
    /// Write tokens and a TLS key, for agents on other machines
    CreateSecrets,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        self.command.execute(&self.options).map_err(classify_error)?;
        Ok(Exit::Success)
    }
}

impl Command {
    fn execute(self, options: &OperatorOptions) -> anyhow::Result<()> {
        let directory = ClusterDirectory::new(options.cluster.get_directory()?);
        let collect_report = || ClusterReport::collect(&Deployment::observe(&directory)?);
        let collect_running_report = || {
            Some(collect_report()?).filter(|report| report.is_running).ok_or(AgentError::NotRunning)
        };
        let message = match self {
            Self::Up(arguments) => arguments.start_cluster(&directory, options.timeout)?,
            Self::Status { json: true } => {
                serde_json::to_string_pretty(&collect_running_report()?)?
            }
            Self::Status { json: false } => status::format_report(&collect_running_report()?),
            Self::Machines => status::format_machines(&collect_report()?),
            Self::Down => stop_cluster(&directory)?.into(),
            Self::Backup(arguments) => arguments.write_backup(options)?,
            Self::Restore(arguments) => arguments.restore_cluster(&directory, options.timeout)?,
            Self::Metrics { listen: None } => encode_metrics(&collect_report()?),
            Self::Metrics { listen: Some(address) } => {
                Deployment::observe(&directory)?;
                return Ok(serve_metrics(open_metrics_listener(address)?, &directory)?);
            }
            Self::Placement(command) => {
                let deployment = options.attach_deployment()?;
                let Some(message) = command.execute(&options.create_operator(&deployment))? else {
                    return Ok(());
                };
                message
            }
            Self::Jobs(command) => {
                command.execute(&options.create_operator(&options.attach_deployment()?))?
            }
            Self::Maintenance(command) => {
                command.execute(&options.create_operator(&options.attach_deployment()?))?
            }
            Self::Clients(command) => {
                command.execute(&options.attach_deployment()?, options.timeout)?
            }
            Self::CreateSecrets => create_secrets(&directory)?,
        };
        Ok(writeln!(ResultOutput, "{}", message.trim_end())?)
    }
}

impl OperatorOptions {
    pub fn attach_deployment(&self) -> anyhow::Result<Deployment> {
        Ok(Deployment::attach(&ClusterDirectory::new(self.cluster.get_directory()?))?)
    }

    pub fn create_operator<'a>(&self, deployment: &'a Deployment) -> Operator<'a> {
        Operator { deployment, timeout: self.timeout }
    }
}

/// Gives exit code 2 to the errors that the user's arguments caused.
pub fn classify_error(error: anyhow::Error) -> anyhow::Error {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(AgentError::InvalidRequest(_)), _)
        | (
            _,
            Some(BackupError::Invalid { .. } | BackupError::Agent(AgentError::InvalidRequest(_))),
        ) => reject_input(error),
        _ => error,
    }
}

fn stop_cluster(directory: &ClusterDirectory) -> Result<&'static str, AgentError> {
    match Deployment::attach(directory) {
        Err(AgentError::NotRunning) => Ok("the cluster is already down"),
        result => result?.stop().map(|()| "the cluster is down"),
    }
}

fn open_metrics_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    if !address.ip().is_loopback() {
        return Err(reject_input("--listen requires a loopback address, because it has no TLS"));
    }
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    println!("http://{}/metrics", listener.local_addr()?);
    Ok(listener)
}

fn create_secrets(directory: &ClusterDirectory) -> anyhow::Result<String> {
    let path = directory.path().display();
    if directory.has_secrets() {
        return Err(reject_input(format!("{path} already holds secrets")));
    }
    directory.store_secrets(&Secrets::generate(Some(TlsIdentity::generate()?)))?;
    Ok(format!("wrote four tokens, tls.crt and tls.key to {path}"))
}
