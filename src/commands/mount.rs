use std::path::PathBuf;

use anyhow::Context;
use flushline_client::{InodeId, LeasePolicy};
use flushline_mount::{MountOptions, mount_namespace};

use super::client_options::{ClientOptions, block_on};
use super::fuse_session::serve_session;
use crate::exit::{Exit, reject_input};

/// Serve the namespace as a FUSE filesystem, until it is unmounted or interrupted
///
/// Files hold no data: a write fails with EOPNOTSUPP. Every mutation returns once it is saved.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  flushline mount --cluster my-cluster /mnt/flushline")]
pub struct Arguments {
    mountpoint: PathBuf,
    #[command(flatten)]
    options: ClientOptions,
    /// Send every read to the service instead of caching under leases, so that no result depends on this machine's clock
    #[arg(long)]
    no_leases: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let mountpoint = self.mountpoint.display();
        if !self.mountpoint.is_dir() {
            return Err(reject_input(format!("{mountpoint}: expected an existing directory")));
        }
        let policy = if self.no_leases { LeasePolicy::Never } else { LeasePolicy::Always };
        let client = self.options.connect_with_leases(policy)?;
        block_on(async {
            client.getattr(InodeId::ROOT).await.context("cannot read the root directory")
        })?;
        let session_id = client.session_id();
        let options = MountOptions { operation_timeout: self.options.timeout };
        let path = self.mountpoint.canonicalize()?;
        let session = mount_namespace(client.clone(), &path, options)
            .with_context(|| format!("cannot mount {mountpoint}"))?;
        serve_session(
            session,
            path,
            &format!("mounted {mountpoint} as client {session_id}"),
            move || {
                client.return_leases();
                Ok(Exit::Success)
            },
        )
    }
}
