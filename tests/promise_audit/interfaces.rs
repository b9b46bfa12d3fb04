//! The interfaces that take paths: `fs batch` and the mount.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use flushline_client::{Durability, Errno, Error, Failure, InodeId, Mutation};
use rustix::fs::{CWD, RenameFlags};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common::{BackgroundProcess, TestCluster, send_signal, wait_until};
use crate::record::{EntryKey, Reply, Request};

/// The name in the root directory of each directory of a workload.
pub type DirectoryNames = BTreeMap<InodeId, u64>;

/// Dropping it unmounts.
pub struct Mount {
    process: BackgroundProcess,
    mountpoint: TempDir,
}

impl Mount {
    pub fn is_supported() -> bool {
        File::options().read(true).write(true).open("/dev/fuse").is_ok()
    }

    pub fn start(cluster: &TestCluster) -> Self {
        Self::start_with_options(cluster, "")
    }

    pub fn start_with_options(cluster: &TestCluster, options: &str) -> Self {
        let mountpoint = TempDir::new().unwrap();
        let get_device = || mountpoint.path().metadata().unwrap().dev();
        let host_device = get_device();
        let process = BackgroundProcess::spawn(
            cluster.build_command(&format!("mount {options}")).arg(mountpoint.path()),
        );
        wait_until("the mount serves", || get_device() != host_device);
        Self { process, mountpoint }
    }

    pub fn get_process_id(&self) -> u64 {
        self.process.child.id().into()
    }

    pub fn path(&self) -> &Path {
        self.mountpoint.path()
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        send_signal(self.get_process_id(), Signal::CONT);
        send_signal(self.get_process_id(), Signal::INT);
        _ = self.process.child.wait();
    }
}

pub enum PathClient {
    Batch(BackgroundProcess, Durability),
    Mount(PathBuf),
}

impl PathClient {
    /// Blocks until the reply. Returns `None` if this interface cannot express `request`.
    pub fn send_request(
        &mut self,
        names: &DirectoryNames,
        request: Request,
    ) -> Option<Result<Mutation<Reply>, Error>> {
        match self {
            Self::Batch(process, durability) => {
                let reply = process.call(format_batch_request(*durability, names, request)?);
                Some(parse_batch_reply(request, &reply))
            }
            Self::Mount(mountpoint) => Some(match call_mount(mountpoint, names, request) {
                Ok(value) => Ok(Mutation { value: value?, is_saved: true }),
                Err(error) => Err(parse_io_error(&error)),
            }),
        }
    }
}

pub fn parse_io_error(error: &io::Error) -> Error {
    find_error(|(_, number)| error.raw_os_error() == Some(number))
        .unwrap_or_else(|| panic!("a call on a mount failed with {error}"))
}

pub fn parse_batch_error(reply: &Value) -> Result<(), Error> {
    if reply["ok"] == true {
        return Ok(());
    }
    Err(find_error(|(name, _)| reply["error"] == name)
        .unwrap_or_else(|| panic!("fs batch replied {reply}")))
}

pub fn parse_batch_id(reply: &Value) -> InodeId {
    InodeId(reply["id"].as_str().unwrap().parse().unwrap())
}

/// Returns the error whose errno name and number satisfy `predicate`.
fn find_error(predicate: impl Fn((String, i32)) -> bool) -> Option<Error> {
    let errnos = [Errno::ENOENT, Errno::EEXIST, Errno::EISDIR, Errno::ENOTDIR, Errno::EACCES]
        .map(Error::Errno);
    let failures = [Failure::Lost, Failure::TimedOut, Failure::Unavailable].map(Error::Failed);
    errnos.into_iter().chain(failures).find(|error| predicate(error.to_posix()))
}

pub fn format_batch_request(
    durability: Durability,
    names: &DirectoryNames,
    request: Request,
) -> Option<Value> {
    let format_path = |(parent, name): EntryKey| format!("/{}/{name}", names[&parent]);
    let mut line = match request {
        Request::Create(key) => json!({"op": "create", "path": format_path(key)}),
        Request::Mkdir(key, shard) => {
            json!({"op": "mkdir", "path": format_path(key), "shard": shard.0})
        }
        Request::Unlink(key) => json!({"op": "unlink", "path": format_path(key)}),
        Request::Rmdir(key) => json!({"op": "rmdir", "path": format_path(key)}),
        Request::Rename { source, target, no_replace } => {
            let [path, new_path] = [source, target].map(format_path);
            json!({"op": "rename", "path": path, "to": new_path, "no_replace": no_replace})
        }
        Request::Lookup(key) => json!({"op": "stat", "path": format_path(key)}),
        Request::Getattr(id) => json!({"op": "stat", "path": format!("/{}", names.get(&id)?)}),
        Request::Fsync => json!({"op": "fsync"}),
        _ => return None,
    };
    if durability == Durability::Async {
        line["durability"] = "async".into();
    }
    Some(line)
}

pub fn parse_batch_reply(request: Request, reply: &Value) -> Result<Mutation<Reply>, Error> {
    parse_batch_error(reply)?;
    let value = match request {
        Request::Create(_) | Request::Mkdir(..) | Request::Lookup(_) => {
            Reply::Inode(parse_batch_id(reply))
        }
        Request::Getattr(_) => Reply::Counts {
            link_count: reply["link_count"].as_u64().unwrap() as u32,
            size: reply["size"].as_u64().unwrap(),
        },
        _ => Reply::Done,
    };
    Ok(Mutation { value, is_saved: reply["saved"] != false })
}

fn call_mount(
    mountpoint: &Path,
    names: &DirectoryNames,
    request: Request,
) -> io::Result<Option<Reply>> {
    let format_path =
        |(parent, name): EntryKey| mountpoint.join(format!("{}/{name}", names[&parent]));
    let wrap_inode = |metadata: fs::Metadata| Reply::Inode(InodeId(metadata.ino()));
    Ok(Some(match request {
        Request::Create(key) => wrap_inode(File::create_new(format_path(key))?.metadata()?),
        // Only a sole writer makes directories, so the name cannot change between the two calls.
        Request::Mkdir(key, _) => {
            fs::create_dir(format_path(key))?;
            wrap_inode(format_path(key).metadata()?)
        }
        Request::Unlink(key) => fs::remove_file(format_path(key)).map(|()| Reply::Done)?,
        Request::Rmdir(key) => fs::remove_dir(format_path(key)).map(|()| Reply::Done)?,
        Request::Rename { source, target, no_replace } => {
            let flags = if no_replace { RenameFlags::NOREPLACE } else { RenameFlags::empty() };
            rustix::fs::renameat_with(CWD, format_path(source), CWD, format_path(target), flags)?;
            Reply::Done
        }
        Request::Lookup(key) => wrap_inode(format_path(key).metadata()?),
        Request::Getattr(id) if names.contains_key(&id) => {
            let metadata = mountpoint.join(names[&id].to_string()).metadata()?;
            Reply::Counts { link_count: metadata.nlink() as u32, size: metadata.size() }
        }
        _ => return Ok(None),
    }))
}
