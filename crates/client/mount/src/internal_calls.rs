//! System calls of the mount on itself, which make the kernel update its inodes and dentries.
//!
//! A thread that waits for its own process would survive `SIGKILL`, because it keeps the FUSE
//! device open. Each call therefore runs on a thread with a descriptor table of its own.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use tokio::sync::oneshot;

use crate::convert::GENERATION;
use crate::relocation::Destination;
use crate::state::MountState;
use crate::threads::ThreadId;

/// The type of a FUSE file handle without a parent: `FILEID_INO64_GEN`.
const FILE_HANDLE_TYPE: i32 = 0x81;
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    RefreshAttributes(INodeNo),
    Relocate(INodeNo, Destination),
}

pub(crate) struct InternalThread {
    pub purpose: Purpose,
    /// `None` while the thread waits for a reply of the mount.
    pub last_reply_time: Option<Instant>,
}

impl MountState {
    /// Runs `call` with the mountpoint. It must neither use nor return a descriptor of another thread.
    pub async fn run_internal_call<T: Send + 'static>(
        &self,
        purpose: Purpose,
        call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (state, (sender, receiver)) = (self.clone(), oneshot::channel());
        // `sender` continues the request on the sending thread, which needs the shared descriptors.
        thread::Builder::new().spawn(move || {
            let run_call = || {
                unshare_descriptors()?;
                let id = ThreadId::get_current();
                let thread = InternalThread { purpose, last_reply_time: Some(Instant::now()) };
                state.lock_tables().internal_threads.insert(id, thread);
                let result = state.verify_mountpoint().and_then(call);
                state.lock_tables().internal_threads.remove(&id);
                result
            };
            _ = sender.send(thread::scope(|scope| {
                let thread = thread::Builder::new().spawn_scoped(scope, run_call)?;
                thread.join().expect("`call` did not panic")
            }));
        })?;
        receiver.await.expect("`call` did not panic")
    }

    /// Returns `None` for a thread of another process.
    pub fn get_purpose(&self, thread: ThreadId) -> Option<Purpose> {
        self.lock_tables().internal_threads.get(&thread).map(|thread| thread.purpose)
    }

    /// Returns once a call with `purpose` has waited `timeout` in the kernel, and not for the mount.
    pub async fn wait_until_blocked(&self, purpose: Purpose, timeout: Duration) {
        let is_blocked = |thread: &InternalThread| {
            thread.purpose == purpose
                && thread.last_reply_time.is_some_and(|time| time.elapsed() >= timeout)
        };
        self.sleep_for(timeout).await;
        while !self.lock_tables().internal_threads.values().any(is_blocked) {
            self.sleep_for(PROGRESS_POLL_INTERVAL).await;
        }
    }
}

/// Leaves the current thread with only the standard streams. Needs Linux 5.9.
#[expect(unsafe_code, reason = "no safe wrapper of close_range exists")]
fn unshare_descriptors() -> io::Result<()> {
    let (first, flags) = (libc::STDERR_FILENO + 1, libc::CLOSE_RANGE_UNSHARE);
    // SAFETY: Only this thread loses the descriptors, and it uses none that it has not opened itself.
    let result = unsafe { libc::syscall(libc::SYS_close_range, first, u32::MAX, flags) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns an `O_PATH` descriptor of `node`, without taking a directory lock. Needs
/// `CAP_DAC_READ_SEARCH`, and fails with `ESTALE` unless the kernel has the inode.
#[expect(unsafe_code, reason = "no safe wrapper of open_by_handle_at exists")]
pub(crate) fn open_node(mountpoint: &Path, node: INodeNo) -> io::Result<File> {
    #[repr(C)]
    struct FileHandle {
        byte_count: u32,
        handle_type: i32,
        words: [u32; 3],
    }
    let root = File::open(mountpoint)?;
    let words = [(node.0 >> 32) as u32, node.0 as u32, GENERATION.0 as u32];
    let handle =
        FileHandle { byte_count: size_of_val(&words) as u32, handle_type: FILE_HANDLE_TYPE, words };
    // SAFETY: `handle` has the layout of `struct file_handle`, and a new descriptor has no other owner.
    unsafe {
        let (root, handle) = (root.as_raw_fd(), &raw const handle);
        match libc::syscall(libc::SYS_open_by_handle_at, root, handle, libc::O_PATH) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(File::from_raw_fd(descriptor as i32)),
        }
    }
}
