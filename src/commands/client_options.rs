//! The options of the commands that act as a client.

use std::path::PathBuf;
use std::time::Duration;

use flushline_client::{Client, Cluster, Config, LeasePolicy};

use crate::exit::reject_input;

#[derive(clap::Args)]
pub struct ClusterOption {
    /// The cluster's directory, which `flushline cluster up` creates
    #[arg(long, value_name = "DIR", env = "FLUSHLINE_CLUSTER", global = true)]
    cluster: Option<PathBuf>,
}

impl ClusterOption {
    pub fn get_directory(&self) -> anyhow::Result<PathBuf> {
        let message = "pass --cluster DIR or set FLUSHLINE_CLUSTER";
        self.cluster.clone().ok_or_else(|| reject_input(message))
    }
}

#[derive(clap::Args)]
pub struct ClientOptions {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Fail an operation that has no saved result after this many seconds
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds, global = true)]
    pub timeout: Duration,
}

impl ClientOptions {
    pub fn get_cluster_directory(&self) -> anyhow::Result<PathBuf> {
        self.cluster.get_directory()
    }

    pub fn load_cluster(&self) -> anyhow::Result<(Config, Cluster)> {
        let cluster = Cluster::load(self.get_cluster_directory()?).map_err(reject_input)?;
        Ok((Config { operation_timeout: self.timeout, ..cluster.create_config() }, cluster))
    }

    /// For a command that reads everything once, so that a lease could only delay other clients.
    pub fn connect_client(&self) -> anyhow::Result<Client> {
        self.connect_with_leases(LeasePolicy::Never)
    }

    pub fn connect_with_leases(&self, lease_policy: LeasePolicy) -> anyhow::Result<Client> {
        let (config, cluster) = self.load_cluster()?;
        Ok(Client::new(Config { lease_policy, ..config }, cluster)?)
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration.filter(|duration| !duration.is_zero()).ok_or("expected a positive number of seconds")
}

/// Runs `future` on the calling thread.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(future)
}
