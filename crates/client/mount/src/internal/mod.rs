//! System calls of the mount on itself, which make the kernel update its inodes and dentries.
//!
//! A thread that waits for its own process would survive `SIGKILL`, because it keeps the FUSE
//! device open. Each call therefore runs on a thread with a descriptor table of its own.

pub mod aliases;
pub mod data_calls;
pub mod forced_replies;
pub mod lock_waits;
pub mod move_locks;
pub mod refresh;
pub mod relocation;
pub mod repeated_walks;

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
    fsopen,
};
use tokio::sync::oneshot;

use crate::callers::RequestCaller;
use crate::callers::threads::ThreadId;
use crate::convert::GENERATION;
use crate::kernel::Destination;
use crate::requests::REQUEST_CALLER;
use crate::state::MountState;

/// The type of a FUSE file handle without a parent: `FILEID_INO64_GEN`.
const FILE_HANDLE_TYPE: i32 = 0x81;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    RefreshAttributes(INodeNo),
    Relocate(INodeNo, Destination),
}

pub(crate) struct InternalThread {
    /// The caller of the request that has started the thread.
    origin: Option<RequestCaller>,
    pub purpose: Purpose,
    /// `None` while the thread waits for a reply of the mount.
    pub last_reply_time: Option<Instant>,
    pub has_alias: bool,
}

impl MountState {
    /// Runs `call` with a path of the root. It must neither use nor return a descriptor of another thread.
    pub async fn run_internal_call<T: Send + 'static>(
        &self,
        purpose: Purpose,
        call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (state, (sender, receiver)) = (self.clone(), oneshot::channel());
        let origin = REQUEST_CALLER.try_get().ok();
        // `sender` continues the request on the sending thread, which needs the shared descriptors.
        thread::Builder::new().spawn(move || {
            let run_call = || {
                let (mountpoint, device) = state.get_connection();
                let device = unshare_descriptors(device)?;
                let (path, _detached_mount) = match mountpoint.verify_path() {
                    Ok(path) => (path.to_owned(), None),
                    Err(error) => {
                        let mount = create_detached_mount(&device).map_err(|_| error)?;
                        (
                            format!("/proc/thread-self/fd/{}/.", mount.as_raw_fd()).into(),
                            Some(mount),
                        )
                    }
                };
                drop(device);
                let id = ThreadId::get_current();
                let thread = InternalThread {
                    purpose,
                    origin,
                    last_reply_time: Some(Instant::now()),
                    has_alias: false,
                };
                state.lock_tables().internal_threads.insert(id, thread);
                let result = call(&path);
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

    /// With root squash, an internal thread can walk only where the caller that it works for can.
    pub fn find_effective_caller(&self, request: &fuser::Request) -> RequestCaller {
        let caller = RequestCaller::from(request);
        let find_origin = || self.lock_tables().internal_threads.get(&caller.thread)?.origin;
        self.has_root_squash().then(find_origin).flatten().unwrap_or(caller)
    }

    /// Returns `None` for a thread of another process.
    pub fn get_purpose(&self, thread: ThreadId) -> Option<Purpose> {
        self.lock_tables().internal_threads.get(&thread).map(|thread| thread.purpose)
    }

    /// Whether a call with `purpose` has waited `duration` in the kernel, and not for the mount.
    pub fn is_blocked(&self, purpose: Purpose, duration: Duration) -> bool {
        self.lock_tables().internal_threads.values().any(|thread| {
            thread.purpose == purpose
                && thread.last_reply_time.is_some_and(|time| time.elapsed() >= duration)
        })
    }
}

/// Leaves the current thread with only the standard streams and the returned copy of `device`, which it must
/// close before it uses the filesystem. Needs Linux 5.9.
#[expect(unsafe_code, reason = "no safe wrapper of close_range exists")]
fn unshare_descriptors(device: RawFd) -> io::Result<OwnedFd> {
    let close_range = |first: RawFd, last: RawFd| {
        // SAFETY: Only this thread loses the descriptors, and it uses none that it has not opened itself.
        let result =
            unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    close_range(device + 1, RawFd::MAX)?;
    if device > libc::STDERR_FILENO + 1 {
        close_range(libc::STDERR_FILENO + 1, device - 1)?;
    }
    // SAFETY: This only tests whether the descriptor is open, which it is not after the end of the session.
    if unsafe { libc::fcntl(device, libc::F_GETFD) } == -1 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: The descriptor is open in this thread's own table, where it has no other owner.
    Ok(unsafe { OwnedFd::from_raw_fd(device) })
}

/// Mounts the filesystem of the connection `device` once more, at no path, until the result is closed. Needs
/// `CAP_SYS_ADMIN` and Linux 5.15.
fn create_detached_mount(device: &OwnedFd) -> io::Result<OwnedFd> {
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    // The kernel demands all four options, and uses only the descriptor.
    let descriptor = device.as_raw_fd().to_string();
    for (key, value) in
        [("fd", &*descriptor), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")]
    {
        fsconfig_set_string(&context, key, value)?;
    }
    fsconfig_create(&context)?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// Returns an `O_PATH` descriptor of `node`, without taking a directory lock. Needs
/// `CAP_DAC_READ_SEARCH`, and fails with `ESTALE` unless the kernel has the inode.
#[expect(unsafe_code, reason = "no safe wrapper of open_by_handle_at exists")]
pub(crate) fn open_by_handle(mountpoint: &Path, node: INodeNo) -> io::Result<File> {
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
