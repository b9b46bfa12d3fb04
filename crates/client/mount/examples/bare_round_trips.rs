//! Times `ls -lR` and a deep `stat` on a FUSE filesystem that does no work. They bound those calls on a mount whose
//! kernel caches nothing and checks the permissions.
//!
//! As root: `cargo run --release -p flushline-mount --example bare_round_trips TREE`

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use fuser::{
    Config, Errno, FileAttr, FileHandle, FileType, Filesystem, Generation, INodeNo, MountOption,
    ReplyAttr, ReplyDirectory, ReplyEntry, ReplyXattr, Request, Session,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const STAT_COUNT: u32 = 2000;
const COMPONENT_COUNT: usize = 9;

/// The entries of a directory, or `None` for a file. A node's number is its index plus 1.
type Node = Option<BTreeMap<OsString, INodeNo>>;

/// Adds the names below `path` to `nodes`, and returns the number of its own node.
fn read_tree(path: &Path, nodes: &mut Vec<Node>) -> io::Result<INodeNo> {
    let index = nodes.len();
    nodes.push(None);
    if path.symlink_metadata()?.is_dir() {
        let read_entry = |entry: io::Result<std::fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name(), read_tree(&entry.path(), nodes)?))
        };
        nodes[index] = Some(path.read_dir()?.map(read_entry).collect::<io::Result<_>>()?);
    }
    Ok(INodeNo(index as u64 + 1))
}

/// The root has `source` as `copy`, and a chain of directories named `d`.
fn build_nodes(source: &Path) -> io::Result<Vec<Node>> {
    let mut nodes = vec![None];
    let copy = read_tree(source, &mut nodes)?;
    let mut entries = BTreeMap::new();
    for _ in 0..COMPONENT_COUNT {
        nodes.push(Some(entries));
        entries = BTreeMap::from([("d".into(), INodeNo(nodes.len() as u64))]);
    }
    entries.insert("copy".into(), copy);
    nodes[0] = Some(entries);
    Ok(nodes)
}

#[derive(Default)]
struct SharedState {
    request_count: AtomicU64,
    device: OnceLock<OwnedFd>,
}

struct BareFilesystem {
    nodes: Vec<Node>,
    state: Arc<SharedState>,
    /// For how long a thread looks for the next request before it sleeps.
    poll_duration: Duration,
}

impl BareFilesystem {
    fn get_node(&self, node: INodeNo) -> &Node {
        &self.nodes[node.0 as usize - 1]
    }

    fn build_attributes(&self, node: INodeNo) -> FileAttr {
        let [atime, mtime, ctime, crtime] = [UNIX_EPOCH; 4];
        let (size, blocks, uid, gid, rdev, blksize, flags) = Default::default();
        let is_directory = self.get_node(node).is_some();
        let kind = if is_directory { FileType::Directory } else { FileType::RegularFile };
        let (ino, perm, nlink) = (node, 0o755, 1);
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

    fn finish_request(&self) {
        self.state.request_count.fetch_add(1, Ordering::Relaxed);
        let (device, start_time) = (self.state.device.wait(), Instant::now());
        while start_time.elapsed() < self.poll_duration
            && poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
        {
        }
    }
}

impl Filesystem for BareFilesystem {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.get_node(parent).as_ref().and_then(|entries| entries.get(name)) {
            Some(&node) => {
                reply.entry(&Duration::ZERO, &self.build_attributes(node), Generation(0))
            }
            None => reply.error(Errno::ENOENT),
        }
        self.finish_request();
    }

    fn getattr(&self, _: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &self.build_attributes(node));
        self.finish_request();
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENODATA);
        self.finish_request();
    }

    fn readdir(
        &self,
        _: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let entries = self.get_node(node).iter().flatten().zip(1..).skip(offset as usize);
        for ((name, &child), next_offset) in entries {
            if reply.add(child, next_offset, self.build_attributes(child).kind, name) {
                break;
            }
        }
        reply.ok();
        self.finish_request();
    }
}

fn main() -> io::Result<()> {
    let source = std::env::args_os().nth(1).ok_or_else(|| io::Error::other("expected TREE"))?;
    for (thread_count, poll_us) in [(16, 0), (1, 300)] {
        let (directory, state) = (tempfile::tempdir()?, Arc::<SharedState>::default());
        let mut config = Config::default();
        (config.n_threads, config.clone_fd) = (Some(thread_count), true);
        config.mount_options = vec![MountOption::DefaultPermissions];
        let filesystem = BareFilesystem {
            nodes: build_nodes(source.as_ref())?,
            state: Arc::clone(&state),
            poll_duration: Duration::from_micros(poll_us),
        };
        let session = Session::new(filesystem, directory.path(), &config)?;
        state.device.set(session.as_fd().try_clone_to_owned()?).expect("the state is new");
        let session = session.spawn()?;

        let (mut command, start_time) = (Command::new("ls"), Instant::now());
        command.arg("-lR").arg(directory.path().join("copy")).stdout(Stdio::null());
        assert!(command.status()?.success(), "ls has failed");
        let (listing_time, request_count) =
            (start_time.elapsed(), state.request_count.load(Ordering::Relaxed));
        let path = directory.path().join(["d"; COMPONENT_COUNT].join("/"));
        let start_time = Instant::now();
        (0..STAT_COUNT).try_for_each(|_| path.metadata().map(drop))?;
        println!(
            "{thread_count} threads, polling for {poll_us} us: ls -lR {listing_time:.2?} with {request_count} requests, stat {:.0?}",
            start_time.elapsed() / STAT_COUNT,
        );
        session.umount_and_join()?;
    }
    Ok(())
}
