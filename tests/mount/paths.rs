//! Path walks, and the reads that they take.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::RwLock;

use rustix::fs::{AtFlags, Mode, OFlags, open, statat};
use rustix::io::Errno;

use crate::Mounts;
use crate::common::report_skipped_test;

/// With one replica, no request is repeated because of a leader change.
const CLUSTER_OPTIONS: &str = "--shards 3 --replicas 1";

impl Mounts {
    fn count_reads(&self, action: impl FnOnce()) -> u64 {
        let read_count = || -> u64 {
            let metrics = self.cluster.run("cluster metrics");
            let samples =
                metrics.lines().filter(|line| line.contains("read_latency_seconds_count"));
            samples.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
        };
        let initial_count = read_count();
        action();
        read_count() - initial_count
    }
}

/// Each of a component's two round trips has two concurrent reads.
#[test]
fn path_walk_takes_four_reads_per_component() {
    let Some(mounts) = Mounts::start_with_options(CLUSTER_OPTIONS, "--no-leases", &[]) else {
        return;
    };
    let directory = ["d"; 11].join("/");
    mounts.cluster.run(&format!("fs mkdir -p {directory}"));
    mounts.cluster.run(&format!("fs create {directory}/f"));
    let path = mounts.path().join(format!("a/{directory}/f"));
    // The first call also links the directories in the kernel.
    path.metadata().unwrap();
    let stat_count = mounts.count_reads(|| _ = path.metadata().unwrap());
    let create_count = mounts.count_reads(|| _ = File::create(path.with_file_name("g")).unwrap());
    assert!(stat_count <= 4 * 12, "{stat_count} reads");
    assert!(create_count <= 4 * 12 + 2, "{create_count} reads");
}

#[test]
fn call_never_gets_what_was_read_for_an_earlier_one() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.cluster.run("fs mkdir -p /d/d/d");
    let root = mounts.path().join("a");
    // No getattr ends these calls.
    for path in ["d", "d/../d", "d/d/../../d", "./d/d/../../d/d/.."] {
        let directory = open(root.join(path), OFlags::PATH, Mode::empty()).unwrap();
        mounts.cluster.run("fs mv /d/d /d/moved");
        assert_eq!(statat(&directory, "d", AtFlags::empty()).err(), Some(Errno::NOENT), "{path}");
        mounts.cluster.run("fs mv /d/moved /d/d");
    }

    mounts.cluster.run("fs create /d/f");
    let file = File::open(root.join("d/f")).unwrap();
    let (flags, mask) = (AtFlags::STATX_DONT_SYNC, rustix::fs::StatxFlags::SIZE);
    rustix::fs::statx(rustix::fs::CWD, root.join("d/f"), flags, mask).unwrap();
    mounts.cluster.run("fs truncate 7 /d/f");
    assert_eq!(file.metadata().unwrap().size(), 7);
}

#[test]
fn deep_path_shows_every_change_of_an_ancestor() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &["setpriv"]) else { return };
    let output = mounts.run_script(
        "probe_path() {
            setpriv --reuid 7 --regid 7 --clear-groups stat -c %s a/1/2/3/4/f 2>&1 | sed 's/.*: //' || :
        }
        mkdir -p b/1/2/3/4 b/other/3/4; truncate -s 1 b/1/2/3/4/f; truncate -s 2 b/other/3/4/f
        probe_path; probe_path
        chmod 700 b/1/2; probe_path
        chmod 755 b/1/2; probe_path
        mv b/1/2 b/old; probe_path
        mv b/other b/1/2; probe_path
        rm -r b/1/2; ln -s ../old b/1/2; probe_path",
    );
    assert_eq!(output, "1\n1\nPermission denied\n1\nNo such file or directory\n2\n1\n");
}

#[test]
fn walks_that_race_with_a_rename_do_not_undo_it_in_the_kernel() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let parent = mounts.path().join("a/1/2/3/4/5/6");
    let paths = ["even", "odd"].map(|name| parent.join(name));
    fs::create_dir_all(&paths[0]).unwrap();
    let directory = File::open(&paths[0]).unwrap();
    let read_dentry_path =
        || fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap();
    let walk_lock = RwLock::new(());
    std::thread::scope(|scope| {
        let renames = scope.spawn(|| {
            for index in 0..100 {
                let new_path = &paths[(index + 1) % 2];
                fs::rename(&paths[index % 2], new_path).unwrap();
                // Waits for the walks that raced with the rename, and lets no other repair the dentry.
                let _guard = walk_lock.write();
                // The kernel unhashes the dentry if the rename made its revalidation fail.
                if read_dentry_path() == Path::new(&format!("{} (deleted)", new_path.display())) {
                    new_path.metadata().unwrap();
                }
                assert_eq!(&read_dentry_path(), new_path);
            }
        });
        std::thread::scope(|scope| {
            for path in &paths {
                scope.spawn(|| {
                    while !renames.is_finished() {
                        let _guard = walk_lock.read();
                        _ = path.metadata();
                    }
                });
            }
        });
    });
}

#[test]
fn mount_ignores_the_proc_of_another_pid_namespace() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &["unshare"]) else { return };
    // The outer namespace has its own `/proc`, which shows only the processes of this test.
    let run_nested = |script| {
        let mut command = Command::new("unshare");
        command.args("--pid --fork --mount-proc unshare --pid --fork sh -ec".split(' '));
        command.args([script, env!("CARGO_BIN_EXE_flushline")]).current_dir(mounts.path());
        command.env("FLUSHLINE_CLUSTER", mounts.cluster.path()).output().unwrap()
    };
    if !run_nested(":").status.success() {
        return report_skipped_test("needs to create PID namespaces");
    }
    mounts.cluster.run("fs mkdir -p /d/d");
    let output = run_nested(
        r#"mkdir c; "$0" mount c &
        until test -d c/d/d; do kill -0 $!; sleep 0.05; done
        touch c/d/d/f; kill $!; wait"#,
    );
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && log.contains("callers are not inspected"), "{output:?}");
    mounts.cluster.run("fs stat /d/d/f");
}
