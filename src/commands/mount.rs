use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use flushline_client::{Client, InodeId, LeasePolicy, TRUST_CLOCK_VARIABLE};
use flushline_mount::{DataDirectory, MountOptions, mount_namespace};

use super::client_options::{ClientOptions, block_on};
use super::data::describe_directory_error;
use super::fuse_session::serve_session;
use crate::exit::{Exit, reject_input};

/// Serve the namespace as a FUSE filesystem, until it is unmounted or interrupted
///
/// Without --data-directory, files hold no data, and a write fails with EOPNOTSUPP. Every mutation returns once it is saved.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  flushline mount --cluster my-cluster /mnt/flushline")]
pub struct Arguments {
    mountpoint: PathBuf,
    #[command(flatten)]
    options: ClientOptions,
    /// Keep file contents in this directory, which all mounts of the cluster must share
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    // Without a lease, it saves a third of the round trips in the path walks of users who do not own the directories
    // (journal/bugs/SECURITY-46-check-mixed-mode-and-acl.md). It is off because `setfacl` then fails;
    // turn it on where no ACL is used.
    /// Refuse changes of ACLs, and read one less often, which speeds up paths. Existing ACLs still decide access
    #[arg(long)]
    no_acls: bool,
    /// Send every read to the service instead of caching under leases, so that no result depends on this machine's clock
    #[arg(long)]
    no_leases: bool,
}

impl Arguments {
    fn open_data_directory(&self, path: &Path, client: &Client) -> anyhow::Result<DataDirectory> {
        let reject = |expected| {
            reject_input(format!("--data-directory {}: expected {expected}", path.display()))
        };
        if client.access().has_root_squash {
            return Err(reject(
                "a credential without --root-squash, because the changelog needs root",
            ));
        } else if !path.is_dir() {
            return Err(reject("an existing directory"));
        } else if path.canonicalize()?.starts_with(self.mountpoint.canonicalize()?) {
            return Err(reject("a directory outside the mountpoint"));
        }
        let cluster_id = self.options.load_cluster()?.1.topology.cluster_id;
        block_on(async {
            let directory = DataDirectory::open_or_create(path, client, cluster_id).await;
            directory.map_err(|error| describe_directory_error(path, error))
        })
    }

    fn describe_cache(&self, client: &Client) -> String {
        if client.uses_leases() {
            "with leases".into()
        } else if self.no_leases || client.access().has_root_squash {
            "without leases".into()
        } else {
            format!(
                "without leases, because a host may pause this machine; if none does, set {TRUST_CLOCK_VARIABLE}=1"
            )
        }
    }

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
        let open_directory = |path| self.open_data_directory(path, &client).map(Arc::new);
        let options = MountOptions {
            data_directory: self.data_directory.as_deref().map(open_directory).transpose()?,
            has_acls: !self.no_acls,
            operation_timeout: self.options.timeout,
        };
        let path = self.mountpoint.canonicalize()?;
        let session = mount_namespace(client.clone(), &path, options)
            .with_context(|| format!("cannot mount {mountpoint}"))?;
        serve_session(
            session,
            path,
            &format!(
                "mounted {mountpoint} as client {session_id} {}",
                self.describe_cache(&client)
            ),
            move || {
                client.return_leases();
                Ok(Exit::Success)
            },
        )
    }
}
