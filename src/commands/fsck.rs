use std::io::{self, Write};
use std::time::{SystemTime, UNIX_EPOCH};

use flushline_agent::Deployment;
use flushline_client::to_file_time;
use flushline_operator::fsck::{RepairEnvironment, check_cluster, repair_cluster};
use flushline_protocol::{Credentials, FileTime, InodeId};
use flushline_transport::{ClusterDirectory, Identity};

use super::client_options::{ClientOptions, block_on};
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Verify every replica, and check that the namespace is one tree with correct counts
///
/// Every replica reads all its data, and repairs from its peers what it finds damaged. The exit code
/// is 0 if everything is then intact, 1 if damage remains, and 3 if a replica could not be verified or
/// the namespace kept changing until the timeout.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  flushline fsck --cluster my-cluster")]
#[command(mut_arg("timeout", |argument| argument.help("Start no further scan after this many seconds")))]
pub struct Arguments {
    #[command(flatten)]
    options: ClientOptions,
    /// Remove dangling and duplicate names, break cycles, recreate missing directories, name orphans and correct counts
    #[arg(long)]
    repair: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let directory = ClusterDirectory::new(self.options.get_cluster_directory()?);
        let mut topology = directory.load_topology().map_err(reject_input)?;
        // Members may have been replaced since the file was written. It may be all that there is.
        if let Ok(deployment) = Deployment::observe(&directory) {
            topology.map.merge(&deployment.get_state().topology);
        }
        let connector = directory.load_connector(Identity::Admin).map_err(reject_input)?;
        let result = if self.repair {
            repair_cluster(&topology, &connector, self.options.timeout, &mut Console(&self.options))
        } else {
            check_cluster(&topology, &connector, self.options.timeout)
        };
        let report = result?;
        write!(ResultOutput, "{report}")?;
        if !report.problems.is_empty() {
            let next_step = if self.repair {
                "no correction exists for these problems; restore a backup, or copy the namespace to \
                 a new cluster with `flushline export` and `flushline import`"
            } else {
                "run `flushline fsck --repair` on the idle cluster to correct these problems"
            };
            eprintln!("{next_step}");
        }
        Ok(match (report.is_clean(), report.is_conclusive()) {
            (false, _) => Exit::Failure,
            (true, false) => Exit::Inconclusive,
            (true, true) => Exit::Success,
        })
    }
}

struct Console<'a>(&'a ClientOptions);

impl RepairEnvironment for Console<'_> {
    fn get_time(&self) -> FileTime {
        to_file_time(SystemTime::now())
    }

    /// The directory is new and private, because the permissions of the orphans' ancestors are unknown.
    fn create_orphan_directory(&mut self) -> io::Result<InodeId> {
        let path = format!("/lost+found-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
        let result = block_on(async {
            let client = self.0.connect_client()?.with_caller(Credentials::default());
            Ok(client.create_directory(&path, 0o700, None).await?.value.id)
        });
        let id =
            result.map_err(|error| io::Error::other(format!("cannot create {path}: {error}")))?;
        println!("orphans get their inode ids as names in {path}");
        Ok(id)
    }

    fn report_correction(&mut self, problem: &dyn std::fmt::Display) {
        println!("corrected: {problem}");
    }
}
