use std::path::{Path, PathBuf};
use std::sync::Arc;

use flushline_client::Client;
use flushline_mount::{Collector, DataDirectory, DataDirectoryError, GAP_WARNING};

use super::client_options::{ClientOptions, block_on};
use crate::exit::{Exit, reject_input};

/// Maintain the directory in which `flushline mount --data-directory` keeps file contents
#[derive(clap::Args)]
#[command(after_help = "Example:\n  flushline data collect --cluster my-cluster /shared/data")]
pub struct Arguments {
    #[command(flatten)]
    options: ClientOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Delete the contents of all files that have been freed, as a running mount does every second
    Collect {
        directory: PathBuf,
        /// Also delete the contents of every file that the cluster lacks
        ///
        /// A gap in the changelog or a crashed mount can leave those. If the cluster has lost files that a backup
        /// or its current disks still have, this deletes their contents too.
        #[arg(long)]
        scan: bool,
    },
    /// Give the data directory of a backed-up cluster to the restored one
    ///
    /// This deletes the contents of all files that the restored cluster lacks. Use it on a copy, unless the
    /// original cluster and its mounts are gone.
    Adopt { directory: PathBuf },
}

/// Names `path` in `error`, which is invalid input unless the cluster caused it.
pub fn describe_directory_error(path: &Path, error: DataDirectoryError) -> anyhow::Error {
    let message = format!("{}: {error}", path.display());
    match error {
        DataDirectoryError::Service(_) => anyhow::anyhow!(message),
        _ => reject_input(message),
    }
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let (config, cluster) = self.options.load_cluster()?;
        let cluster_id = cluster.topology.cluster_id;
        let client = Client::new(config, cluster)?;
        let (Command::Collect { directory: path, .. } | Command::Adopt { directory: path }) =
            &self.command;
        let describe_error = |error| describe_directory_error(path, error);
        block_on(async {
            if let Command::Adopt { .. } = self.command {
                DataDirectory::adopt(path, &client, cluster_id).await.map_err(describe_error)?;
            }
            let directory = DataDirectory::open(path, &client, cluster_id).await;
            let directory = Arc::new(directory.map_err(describe_error)?);
            let collector = Collector::new(Arc::clone(&directory), &client);
            let mut removed_count = collector.catch_up().await?;
            if !matches!(self.command, Command::Collect { scan: false, .. }) {
                removed_count += collector.scan_objects().await?;
            } else if collector.has_unscanned_gap().await? {
                eprintln!("warning: {GAP_WARNING}");
            }
            println!("deleted the contents of {removed_count} files");
            if let Command::Adopt { .. } = self.command
                && let changed_count @ 1.. = directory.save_sizes(&client).await?
            {
                println!("corrected the sizes of {changed_count} files");
            }
            Ok(Exit::Success)
        })
    }
}
