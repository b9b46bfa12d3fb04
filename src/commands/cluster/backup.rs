use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use flushline_agent::Deployment;
use flushline_backup::compute_restore_capacity;
use flushline_operator::backup::{
    Backup, BackupProgress, BackupWriter, RequestAction, take_backup,
};
use flushline_protocol::ClusterConfig;
use flushline_store::StoreConfig;
use flushline_transport::{ClusterDirectory, FileError};

use super::OperatorOptions;
use super::up::StartOptions;
use crate::exit::reject_input;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Write a consistent copy of the namespace while the cluster serves
#[derive(clap::Args)]
pub struct BackupArguments {
    /// A new or empty directory on this machine
    #[arg(value_name = "DIR")]
    backup_directory: PathBuf,
}

/// Create the cluster that --cluster names from a backup, and return when it serves
#[derive(clap::Args)]
#[command(mut_arg("replicas", |option| option.help("Per shard [default: as in the backup]")))]
#[command(mut_arg("capacity_gib", |option| {
    option.help("The size of each disk, which is a sparse file [default: as in the backup]")
}))]
pub struct RestoreArguments {
    /// The directory that `cluster backup` wrote
    #[arg(value_name = "DIR")]
    backup_directory: PathBuf,
    #[command(flatten)]
    options: StartOptions,
}

impl BackupArguments {
    pub fn write_backup(&self, options: &OperatorOptions) -> anyhow::Result<String> {
        let deployment = options.attach_deployment()?;
        let (writer, printer) = (BackupWriter::create(&self.backup_directory)?, Printer::new());
        let report_progress = |progress: BackupProgress| match progress {
            BackupProgress::Cut { duration, .. } => eprintln!("cut all shards in {duration:.1?}"),
            BackupProgress::Copied(bytes) => {
                printer.print_progress(format_args!("copied {}", format_mib(bytes)))
            }
            BackupProgress::Retry(error) => eprintln!("starting again, since {error}"),
        };
        let manifest =
            take_backup(&deployment, true, writer, options.timeout, report_progress, |_| {
                RequestAction::Send
            })?;
        Ok(format!(
            "wrote the backup to {} (shards: {}, records: {}, size: {})",
            self.backup_directory.display(),
            manifest.shards.len(),
            manifest.count_records(),
            format_mib(manifest.count_bytes())
        ))
    }
}

impl RestoreArguments {
    pub fn restore_cluster(
        &self,
        directory: &ClusterDirectory,
        timeout: Duration,
    ) -> anyhow::Result<String> {
        let inventory = self.options.read_inventory()?;
        if Deployment::load_config(directory).map_err(reject_input)?.is_some() {
            let message = "already holds a cluster, and a restore creates a new one";
            return Err(reject_input(FileError::new(directory.path(), message)));
        }
        let (backup, printer) = (Backup::open(&self.backup_directory)?, Printer::new());
        let (manifest, total) = (&backup.manifest, format_mib(backup.manifest.count_bytes()));
        let report_progress = |verb, bytes| {
            printer.print_progress(format_args!("{verb} {} of {total}", format_mib(bytes)))
        };
        let first_inode_number = backup.verify_files(|bytes| report_progress("verified", bytes))?;

        let cluster = ClusterConfig {
            shards: manifest.shards.len() as u16,
            replicas: manifest.replica_count,
        };
        let store = StoreConfig::new(manifest.capacity_bytes, 4096);
        let capacities =
            manifest.shards.iter().map(|&shard| compute_restore_capacity(shard, store));
        let mut config = self.options.build_config(cluster, capacities.max(), false);
        config.first_inode_number = Some(first_inode_number);
        let deployment = Deployment::create(directory, config, inventory.as_ref(), &[])?;
        backup.restore_cluster(&deployment, |bytes| report_progress("restored", bytes))?;
        let summary = self.options.finish_creation(deployment, timeout)?;
        Ok(format!("restored {} records; {summary}", manifest.count_records()))
    }
}

/// Prints at most one line per [`PROGRESS_INTERVAL`], and none for a shorter command.
struct Printer(Mutex<Instant>);

impl Printer {
    fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    fn print_progress(&self, line: std::fmt::Arguments) {
        if let Ok(mut last_time) = self.0.try_lock()
            && last_time.elapsed() >= PROGRESS_INTERVAL
        {
            *last_time = Instant::now();
            eprintln!("{line}");
        }
    }
}

fn format_mib(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}
