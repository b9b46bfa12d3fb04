use std::io::{Write, stdout};

use flushline_operator::fsck::{ClusterError, check_cluster};
use flushline_transport::{ClusterDirectory, Identity};

use super::client_options::ClientOptions;
use crate::exit::{Exit, reject_input};

/// Check that the stored namespace is one tree with correct counts
///
/// Exits with 0 if it is, with 1 if it is damaged, and with 3 if it kept changing until the timeout,
/// so that no consistent state could be read. It changes nothing.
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
        let topology = directory.load_topology().map_err(reject_input)?;
        let connector = directory.load_connector(Identity::Admin).map_err(reject_input)?;
        let report = match check_cluster(&topology, &connector, self.options.timeout) {
            Err(error @ ClusterError::Changing(_)) => {
                writeln!(stdout(), "inconclusive: {error}")?;
                return Ok(Exit::Inconclusive);
            }
            result => result?,
        };
        write!(stdout(), "{report}")?;
        Ok(if report.is_clean() { Exit::Success } else { Exit::Failure })
    }
}
