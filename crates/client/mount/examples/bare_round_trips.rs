//! Measures round trips to a FUSE filesystem that does no work. They bound every call on a mount whose kernel
//! caches nothing.
//!
//! As root: `cargo run --release -p flushline-mount --example bare_round_trips`

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use fuser::{
    Config, FileAttr, FileHandle, FileType, Filesystem, Generation, INodeNo, MountOption,
    ReplyAttr, ReplyEntry, Request, Session,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct SharedState {
    request_count: AtomicU64,
    device: OnceLock<OwnedFd>,
}

/// Every name in a directory is the next directory.
struct DirectoryChain {
    state: Arc<SharedState>,
    /// For how long a thread looks for the next request before it sleeps.
    poll_duration: Duration,
}

fn build_attributes(node: INodeNo) -> FileAttr {
    let [atime, mtime, ctime, crtime] = [UNIX_EPOCH; 4];
    let (size, blocks, uid, gid, rdev, blksize, flags) = Default::default();
    let (ino, kind, perm, nlink) = (node, FileType::Directory, 0o755, 2);
    FileAttr {
        ino,
        size,
        blocks,
        atime,
        mtime,
        ctime,
        crtime,
        kind,
        perm,
        nlink,
        uid,
        gid,
        rdev,
        blksize,
        flags,
    }
}

impl DirectoryChain {
    fn finish_request(&self) {
        self.state.request_count.fetch_add(1, Ordering::Relaxed);
        let (device, start_time) = (self.state.device.wait(), Instant::now());
        while start_time.elapsed() < self.poll_duration
            && poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
        {
            std::thread::yield_now();
        }
    }
}

impl Filesystem for DirectoryChain {
    fn lookup(&self, _: &Request, parent: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::ZERO, &build_attributes(INodeNo(parent.0 + 1)), Generation(0));
        self.finish_request();
    }

    fn getattr(&self, _: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &build_attributes(node));
        self.finish_request();
    }
}

fn main() -> io::Result<()> {
    for (thread_count, poll_us) in [(1, 0), (16, 0), (1, 100), (16, 100)] {
        let (directory, state) = (tempfile::tempdir()?, Arc::<SharedState>::default());
        let mut config = Config::default();
        (config.n_threads, config.clone_fd) = (Some(thread_count), true);
        config.mount_options = vec![MountOption::DefaultPermissions];
        let filesystem = DirectoryChain {
            state: Arc::clone(&state),
            poll_duration: Duration::from_micros(poll_us),
        };
        let session = Session::new(filesystem, directory.path(), &config)?;
        state.device.set(session.as_fd().try_clone_to_owned()?).expect("the state is new");
        let session = session.spawn()?;

        let path = directory.path().join(["d"; 9].join("/"));
        let (start_time, mut stat_count) = (Instant::now(), 0);
        while start_time.elapsed() < DURATION {
            path.metadata()?;
            stat_count += 1;
        }
        let (elapsed, request_count) =
            (start_time.elapsed(), state.request_count.load(Ordering::Relaxed));
        println!(
            "{thread_count} threads, polling for {poll_us} µs: {:.1?} per round trip, {:.0?} per stat of nine components",
            elapsed.div_f64(request_count as f64),
            elapsed / stat_count,
        );
        session.umount_and_join()?;
    }
    Ok(())
}
