use std::io::{Write, stdout};

use flushline_agent::Deployment;
use flushline_operator::fsck::{ClusterError, check_cluster};
use flushline_transport::{ClusterDirectory, Identity};

use super::client_options::ClientOptions;
use crate::exit::{Exit, reject_input};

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
        let report = match check_cluster(&topology, &connector, self.options.timeout) {
            Err(error @ ClusterError::Changing(_)) => {
                writeln!(stdout(), "inconclusive: {error}")?;
                return Ok(Exit::Inconclusive);
            }
            result => result?,
        };
        write!(stdout(), "{report}")?;
        Ok(match (report.is_clean(), report.is_every_replica_verified()) {
            (false, _) => Exit::Failure,
            (true, false) => Exit::Inconclusive,
            (true, true) => Exit::Success,
        })
    }
}
