//! Makes the kernel refuse `fallocate` and `copy_file_range` by itself.
//!
//! Until a request for such a call has got `ENOSYS`, the kernel first removes the file's capability and
//! sends the same setattr as for `chown(-1, -1)`. So the mount makes both calls on a file that exists only
//! in its directory of aliases, before any caller can open another.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{FallocateFlags, Mode, OFlags, copy_file_range, fallocate, open};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::sync::OnceCell;

use crate::callers::threads::ThreadId;
use crate::internal::Purpose;
use crate::internal::aliases::{PROBE_FILE, get_probe_path};
use crate::internal::lock_waits::LOCK_TIMEOUT;
use crate::state::MountState;

#[derive(Default)]
pub(crate) struct DataCalls {
    probe: OnceCell<()>,
    are_disabled: AtomicBool,
}

impl MountState {
    /// Must precede a reply with the attributes of the root, with which the first path walk begins. If
    /// `thread` holds the lock of the root, the probe finishes after that reply.
    pub async fn disable_data_calls(&self, thread: ThreadId) {
        let run_probe = async || {
            let state = self.clone();
            let call = move |mountpoint: &Path| {
                probe_data_calls(mountpoint)?;
                state.get_data_calls().are_disabled.store(true, Ordering::Release);
                Ok(())
            };
            let mut wait = self.begin_lock_wait(thread, LOCK_TIMEOUT);
            let purpose = Purpose::RefreshAttributes(PROBE_FILE);
            if let Err(error) = wait.run_internal_call(purpose, call).await {
                tracing::debug!(%error, "cannot disable fallocate and copy_file_range");
            }
        };
        let probe = &self.get_data_calls().probe;
        if !probe.initialized()
            && self.get_data_directory().is_none()
            && self.get_purpose(thread).is_none()
        {
            self.mark_kernel_wait(thread);
            probe.get_or_init(run_probe).await;
        }
    }

    pub fn are_data_calls_disabled(&self) -> bool {
        self.get_data_calls().are_disabled.load(Ordering::Acquire)
    }
}

fn probe_data_calls(mountpoint: &Path) -> io::Result<()> {
    // The copy would raise `SIGXFSZ`.
    if getrlimit(Resource::Fsize).current == Some(0) {
        return Err(Errno::FBIG.into());
    }
    let file = open(get_probe_path(mountpoint), OFlags::RDWR | OFlags::NOFOLLOW, Mode::empty())?;
    let results = [
        fallocate(&file, FallocateFlags::empty(), 0, 1),
        copy_file_range(&file, Some(&mut 1), &file, Some(&mut 0), 1).map(drop),
    ];
    match results {
        [Err(Errno::OPNOTSUPP), Err(Errno::OPNOTSUPP)] => Ok(()),
        _ => Err(io::Error::other(format!("expected EOPNOTSUPP twice, got {results:?}"))),
    }
}
