use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use flushline_client::InodeId;
use flushline_mount::{MountOptions, mount_namespace};

use super::client_options::{ClientOptions, block_on, parse_seconds};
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
    // It saves the lookups of each path component (journal/mount.md). It is off because it can show
    // half of another client's rename; turn it on where one mount works alone.
    /// Let the kernel cache names and attributes, which hides other clients' changes for this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    cache_timeout: Option<Duration>,
    // It lets programs that need file locks run (journal/mount-races.md). It is off because two
    // mounts can then hold one exclusive lock; turn it on where all lock users share one mount.
    /// Grant file locks that exclude only the users of this mount, instead of failing with ENOLCK
    #[arg(long)]
    local_locks: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let mountpoint = self.mountpoint.display();
        if !self.mountpoint.is_dir() {
            return Err(reject_input(format!("{mountpoint}: expected an existing directory")));
        }
        let client = self.options.connect_client()?;
        block_on(async {
            client.getattr(InodeId::ROOT).await.context("cannot read the root directory")
        })?;
        let session_id = client.session_id();
        let options = MountOptions {
            cache_timeout: self.cache_timeout.unwrap_or_default(),
            has_local_locks: self.local_locks,
            operation_timeout: self.options.timeout,
        };
        let path = self.mountpoint.canonicalize()?;
        let session = mount_namespace(client, &path, options)
            .with_context(|| format!("cannot mount {mountpoint}"))?;
        serve_session(
            session,
            path,
            &format!("mounted {mountpoint} as client {session_id}"),
            || Ok(Exit::Success),
        )
    }
}
