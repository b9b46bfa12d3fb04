//! Calls on inodes that another client has moved or deleted since this mount last saw them.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;

use flushline_client::{Client, Credentials, Error, InodeId, Name, Operation};
use rustix::fs::{self as system, Mode, OFlags};
use rustix::io::Errno;

use crate::Mounts;

const CLUSTER_OPTIONS: &str = "--shards 3 --replicas 1";

/// WRONG-8, WRONG-16, WRONG-17 and SECURITY-5.
#[test]
fn deleted_inode_has_the_last_changes_of_another_client() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.cluster.run("fs mkdir --stripes 3 /striped");
    mounts.run_script("cd a; mkdir plain; touch file {plain,striped}/{1..9}; mkfifo fifo");
    for name in ["file", "fifo", "plain", "striped"] {
        let [path, remote_path] = ["a", "b"].map(|mount| mounts.path().join(mount).join(name));
        let held =
            File::from(system::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap());
        held.metadata().unwrap();
        system::setxattr(&remote_path, "trusted.a", b"last", system::XattrFlags::CREATE).unwrap();
        mounts.run_script(&format!("chmod 710 b/{name}; test ! -d b/{name} || rm b/{name}/*"));
        let describe =
            |status: fs::Metadata| (status.mode(), status.size(), status.modified().unwrap());
        let expected = describe(remote_path.metadata().unwrap());
        mounts.run_script(&format!("rm -d b/{name}"));

        assert_eq!(describe(held.metadata().unwrap()), expected, "{name}");
        assert_eq!(held.metadata().unwrap().nlink(), 0);
        let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&held));
        assert_eq!(system::getxattr(link, "trusted.a", &mut [0; 8]), Ok(4), "{name}");
    }
}

/// WRONG-8.
#[test]
fn inode_that_a_former_leader_deleted_is_stale() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1 --disk simulated", &[]) else {
        return;
    };
    mounts.run_script("mkdir a/directory");
    let directory = File::open(mounts.path().join("a/directory")).unwrap();
    mounts.run_script("chmod 700 b/directory; rmdir b/directory");
    mounts.cycle_power(0, true);
    assert_eq!(system::fstat(directory).err(), Some(Errno::STALE));
}

/// WRONG-3, LOSS-15 and SECURITY-11.
#[test]
fn service_checks_the_operations_of_a_mount() {
    use flushline_client::Errno::*;
    let cluster = crate::TestCluster::start(CLUSTER_OPTIONS);
    cluster.run("fs chmod 755 /");
    cluster.run("fs mkdir /source /target");
    cluster.run("fs create --mode 6555 /file");
    let root = Client::connect(cluster.path()).unwrap();
    let user = root.with_caller(Credentials { uid: 7, gid: 7, groups: Vec::new() });
    let (parent, to_name) = (InodeId::ROOT, |name: &str| Name::new(name).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let find_errno = |client: &Client, operation| match runtime.block_on(client.execute(operation))
    {
        Ok(_) => None,
        Err(Error::Errno(errno)) => Some(errno),
        Err(error) => panic!("{error}"),
    };
    let [source, target, file] = ["source", "target", "file"]
        .map(|name| runtime.block_on(root.lookup(parent, to_name(name))).unwrap().id);

    let build_replace = |expected| Operation::ReplaceExpected {
        parent,
        name: to_name("source"),
        new_parent: parent,
        new_name: to_name("target"),
        expected,
    };
    let build_rmdir =
        |expected| Operation::RmdirExpected { parent, name: to_name("target"), expected };
    let build_removal = |inode, size, is_open| {
        let changes = flushline_client::AttributeChanges { size, ..Default::default() };
        Operation::RemoveCapability { inode, changes, is_open, is_chown: false }
    };
    for (client, operation, expected) in [
        (&root, build_replace(source), Some(ENOENT)),
        (&user, build_replace(target), Some(EACCES)),
        (&root, build_replace(target), None),
        (&root, build_rmdir(target), Some(ENOENT)),
        (&user, build_rmdir(source), Some(EACCES)),
        (&root, Operation::GetDeleted { inode: source }, Some(EEXIST)),
        (&root, build_rmdir(source), None),
        (&user, Operation::GetDeleted { inode: source }, Some(EPERM)),
        (&root, Operation::GetDeleted { inode: source }, None),
        (&user, Operation::Ftruncate { inode: parent, size: 5 }, Some(EISDIR)),
        (&user, Operation::Ftruncate { inode: file, size: u64::MAX }, Some(EFBIG)),
        (&user, Operation::Ftruncate { inode: file, size: 5 }, None),
        (&root, build_removal(parent, None, false), Some(EISDIR)),
        (&user, build_removal(file, None, true), Some(EPERM)),
        (&user, build_removal(file, Some(5), false), Some(EACCES)),
        (&user, build_removal(file, Some(u64::MAX), true), Some(EFBIG)),
        (&user, build_removal(file, Some(5), true), None),
    ] {
        assert_eq!(find_errno(client, operation.clone()), expected, "{operation:?}");
    }
    let attributes = runtime.block_on(root.getattr(file)).unwrap();
    assert_eq!((attributes.mode, attributes.size), (0o555, 5));
}
