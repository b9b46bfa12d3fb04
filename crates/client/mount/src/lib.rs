//! The namespace as a FUSE filesystem.
//!
//! A few threads read requests from the kernel and start a task for each. A task that the lease cache
//! answers replies on that thread. Any other continues on the client's I/O thread, so a request that
//! waits for a failover holds no thread.

mod callers;
mod convert;
mod data;
mod file_locks;
mod filesystem;
mod internal;
mod kernel;
mod mountpoint;
mod operations;
mod receivers;
mod requests;
mod state;

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use flushline_client::Client;
use fuser::{MountOption, Session, SessionACL};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::data::{Collector, DataDirectory, DataDirectoryError, DataError, GAP_WARNING};
pub use self::filesystem::Filesystem;
pub use self::mountpoint::Mountpoint;
use self::receivers::Receivers;

const MIN_THREAD_COUNT: usize = 4;
const MAX_THREAD_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// Where file contents are. Without it, files hold no data.
    pub data_directory: Option<Arc<DataDirectory>>,
    /// Whether programs can change ACLs, and always read the present ones. Permission checks always use them.
    pub has_acls: bool,
    /// That of the client. It also limits a wait behind another call that holds a lock of the kernel.
    pub operation_timeout: Duration,
}

/// Mounts the namespace. Call `run` on the result to serve it until it is unmounted.
///
/// A mount by root is open to all users.
pub fn mount_namespace(
    client: Client,
    mountpoint: &Path,
    options: MountOptions,
) -> io::Result<Session<Filesystem>> {
    // Its warning belongs at the start of the log.
    std::sync::LazyLock::force(&callers::threads::IS_PROC_USABLE);
    let mut config = fuser::Config::default();
    config.acl = if client.caller().uid == 0 { SessionACL::All } else { SessionACL::Owner };
    let core_count = std::thread::available_parallelism()?.get();
    let thread_count = core_count.clamp(MIN_THREAD_COUNT, MAX_THREAD_COUNT);
    config.clone_fd = true;
    config.n_threads = Some(thread_count);
    config.mount_options = vec![
        MountOption::FSName("flushline".to_owned()),
        // Without it nothing would check the opening of a FIFO or a socket, and `..` would send no request.
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        MountOption::NoDev,
        MountOption::NoSuid,
    ];
    if options.data_directory.is_some() {
        // Each open file needs a descriptor of its object.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    }
    let client = client.with_durability(flushline_client::Durability::Sync);
    client.prefetch_ids();
    let mountpoint = mountpoint.canonicalize()?;
    let receivers = Arc::new(Receivers::new(thread_count, core_count));
    let filesystem =
        Filesystem::new(client, &mountpoint, options, thread_count, Arc::clone(&receivers))?;
    let state = filesystem.state.clone();
    let session = Session::new(filesystem, &mountpoint, &config)?;
    receivers.attach_device(session.as_fd().try_clone_to_owned()?);
    state.attach_session(
        session.notifier(),
        Mountpoint::read_current(mountpoint)?,
        session.as_fd().as_raw_fd(),
    );
    Ok(session)
}
