//! `flushline mount` under standard tools. The tests need root and FUSE, and otherwise report that
//! they were skipped.

#[path = "mount/acls.rs"]
mod acls;
mod common;
#[path = "mount/credentials.rs"]
mod credentials;
#[path = "mount/data.rs"]
mod data;
#[path = "mount/deleted_inodes.rs"]
mod deleted_inodes;
#[path = "mount/file_locks.rs"]
mod file_locks;
#[path = "mount/jobs.rs"]
mod jobs;
#[path = "mount/leases.rs"]
mod leases;
#[path = "mount/model.rs"]
mod model;
#[path = "mount/moved_directories.rs"]
mod moved_directories;
#[path = "mount/paths.rs"]
mod paths;
#[path = "mount/quotas.rs"]
mod quotas;
#[path = "mount/races.rs"]
mod races;
#[path = "mount/random_calls.rs"]
mod random_calls;
#[path = "mount/stale_dentries.rs"]
mod stale_dentries;
#[path = "mount/stripes.rs"]
mod stripes;
#[path = "mount/two_mounts.rs"]
mod two_mounts;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use common::{TestCluster, report_skipped_test, run_command, send_signal, wait_until};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use rustix::process::{Signal, geteuid};
use serde_json::json;
use tempfile::TempDir;

/// A working directory in which a cluster is mounted twice, as `a` and `b`.
struct Mounts {
    processes: Vec<Child>,
    directory: TempDir,
    cluster: TestCluster,
}

impl Mounts {
    /// Returns `None` if this machine lacks root, FUSE or one of `programs`.
    fn start(cluster_options: &str, programs: &[&str]) -> Option<Self> {
        Self::start_with_options(cluster_options, "", programs)
    }

    fn start_with_options(
        cluster_options: &str,
        mount_options: &str,
        programs: &[&str],
    ) -> Option<Self> {
        let has_programs =
            programs.iter().all(|program| Command::new(program).arg("-h").output().is_ok());
        if !geteuid().is_root() || File::open("/dev/fuse").is_err() || !has_programs {
            report_skipped_test(&format!("needs root, FUSE and the programs {programs:?}"));
            return None;
        }
        let (directory, cluster) = (TempDir::new().unwrap(), TestCluster::start(cluster_options));
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
        let mut mounts = Self { processes: Vec::new(), directory, cluster };
        for name in ["a", "b"] {
            mounts.add_mount(name, mount_options);
        }
        Some(mounts)
    }

    /// Returns the mountpoint.
    fn add_mount(&mut self, name: &str, options: &str) -> PathBuf {
        let mountpoint = self.path().join(name);
        fs::create_dir(&mountpoint).unwrap();
        let mut command = self.cluster.build_command(&format!("mount {options}"));
        self.processes.push(command.arg(&mountpoint).spawn().unwrap());
        let get_device = |path: &Path| path.metadata().unwrap().dev();
        wait_until("the mount is ready", || get_device(&mountpoint) != get_device(self.path()));
        mountpoint
    }

    fn path(&self) -> &Path {
        self.directory.path()
    }

    #[track_caller]
    fn run_script(&self, script: &str) -> String {
        run_command(
            Command::new("bash").args(["-euo", "pipefail", "-c", script]).current_dir(self.path()),
            0,
        )
    }

    /// Cuts the power of the leader of `shard`, or of all its replicas, and waits for the recovery.
    fn cycle_power(&self, shard: usize, is_whole_shard: bool) {
        let leader = self.cluster.wait_until_healthy(shard).to_string();
        let replica = if is_whole_shard { "all" } else { &leader };
        for action in ["power-off", "power-on"] {
            self.cluster.run(&format!("fault {action} --shard {shard} --replica {replica}"));
            std::thread::sleep(std::time::Duration::from_millis(500));
        }
        self.cluster.wait_until_healthy(shard);
    }
}

impl Drop for Mounts {
    fn drop(&mut self) {
        for process in &mut self.processes {
            send_signal(process.id().into(), Signal::TERM);
            _ = process.wait();
        }
    }
}

#[test]
fn pjdfstest_passes_every_case_that_needs_no_file_data() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &["pjdfstest"]) else { return };
    fs::write(mounts.path().join("pjdfstest.toml"), include_str!("data/pjdfstest.toml")).unwrap();
    let output = mounts.run_script(
        "mkdir a/suite secondary; pjdfstest -c pjdfstest.toml -p $PWD/a/suite -s $PWD/secondary",
    );
    assert!(output.contains(" 0 failed, 26 skipped, 365 passed, 7 expected failures"), "{output}");
    // The read-only cases run alone, because an earlier case leaks a writable descriptor. They
    // remount the filesystem of `a/suite`, with `-i` because the helper `mount.fuse` cannot remount.
    let output = mounts.run_script(
        r#"printf '#!/bin/sh\nexec %s -i "$@"\n' "$(command -v mount)" > mount
        chmod +x mount
        sed -i 's/allow_remount = false/allow_remount = true/' pjdfstest.toml
        PATH=$PWD:$PATH pjdfstest -c pjdfstest.toml -p $PWD/a/suite erofs"#,
    );
    assert!(output.contains(" 0 failed, 0 skipped, 13 passed"), "{output}");
}

/// `FLUSHLINE_POWER_LOSS_COUNT=20` gives the full run.
#[test]
fn standard_tools_see_no_error_across_power_losses() {
    let Some(mounts) = Mounts::start("--shards 2 --disk simulated", &["fs_mark"]) else { return };
    let power_loss_count =
        std::env::var("FLUSHLINE_POWER_LOSS_COUNT").map_or(4, |text| text.parse().unwrap());
    mounts.run_script(
        "mkdir -p tree/d{1..4}/e{1..3}
        touch tree/d{1..4}/e{1..3}/f{1..5}
        ln tree/d1/e1/f1 tree/d2/hard
        ln -s d1/e1 tree/soft
        mkfifo tree/fifo
        tar cf tree.tar tree",
    );
    let tree_script = r#"list_tree() { find "$1" -printf '%P %y %m %l\n' | sort; }
        mkdir $WRITER/$WRITER
        tar xf tree.tar -C $WRITER/$WRITER
        tar df tree.tar -C $READER/$WRITER
        mv $WRITER/$WRITER/tree $WRITER/moved-$WRITER
        list_tree $READER/moved-$WRITER | diff - <(list_tree tree)
        rm -r $READER/moved-$WRITER
        rmdir $READER/$WRITER"#;
    let fs_mark_script = "fs_mark -d $WRITER/m$WRITER -s 0 -n 50 -t 2 -k -l $WRITER.log
        test $(find $READER/m$WRITER -type f | wc -l) = 100
        rm -r $READER/m$WRITER";
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            (0..power_loss_count).for_each(|index| mounts.cycle_power(index % 2, index % 4 >= 2))
        });
        let (mounts, mut round_count) = (&mounts, 0);
        while !faults.is_finished() {
            std::thread::scope(|scope| {
                for roles in ["WRITER=a READER=b", "WRITER=b READER=a"] {
                    for script in [tree_script, fs_mark_script] {
                        scope.spawn(move || mounts.run_script(&format!("{roles}\n{script}")));
                    }
                }
            });
            round_count += 1;
        }
        println!("{round_count} rounds across {power_loss_count} power losses");
    });
    assert_eq!(mounts.cluster.run("fsck"), "clean: 1 directories, 0 files, 0 entries\n");
}

#[test]
fn unlinked_open_file_survives_a_power_loss_and_refuses_data() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1 --disk simulated", &[]) else {
        return;
    };
    let mut file = File::create_new(mounts.path().join("a/file")).unwrap();
    assert_eq!(file.write(b"data").unwrap_err().kind(), io::ErrorKind::Unsupported);
    fs::remove_file(mounts.path().join("b/file")).unwrap();
    mounts.cycle_power(0, true);
    file.set_len(3).unwrap();
    assert_eq!(
        (file.metadata().unwrap().nlink(), io::read_to_string(&file).unwrap()),
        (0, "\0\0\0".to_owned())
    );
    drop(file);
    wait_until("the file is reclaimed", || mounts.cluster.run("fsck").contains(" 0 files"));
}

#[test]
fn second_mount_sees_each_rename_at_once_and_lists_across_pages() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &[]) else { return };
    mounts.cluster.run("fs mkdir /remote --shard 1");
    mounts.run_script(
        "touch a/file
        for _ in {1..10}; do
            test -e b/file -a ! -e b/remote/file
            mv a/file a/remote/file
            test ! -e b/file -a -e b/remote/file
            mv a/remote/file a/file
        done
        mkdir a/removed
        cd b/removed
        rmdir ../../a/removed
        test $(stat -c %h .) = 0 -a .. -ef ../remote/..",
    );
    let options = "--interface mount --count 20 --outstanding 4 --mountpoint";
    run_command(
        mounts.cluster.build_command(&format!("bench {options}")).arg(mounts.path().join("a")),
        0,
    );
    mounts.cluster.run("bench create --count 2500 --keep");
    let listing =
        mounts.run_script("ls -f b/bench-*/source-0 > names; wc -l < names; sort -u names | wc -l");
    assert_eq!(listing, "2502\n2502\n");
}

#[test]
fn only_a_fatal_signal_ends_a_call_that_waits_for_a_shard() {
    let cluster_options = "--shards 1 --replicas 1 --allow-faults";
    let Some(mounts) = Mounts::start_with_options(cluster_options, "--timeout 600", &[]) else {
        return;
    };
    mounts.cluster.run("fault pause --shard 0 --replica all");
    let [killed, terminated, mut surviving] = ["killed", "terminated", "surviving"].map(|name| {
        let script = format!("trap : USR1; : > {name}.started; set -C; : > a/{name}");
        let mut command = Command::new("bash");
        let process = command.args(["-c", &script]).current_dir(mounts.path()).spawn().unwrap();
        wait_until("the process waits for the mount", || {
            mounts.path().join(format!("{name}.started")).exists()
                && fs::read_to_string(format!("/proc/{}/stat", process.id()))
                    .unwrap()
                    .contains(") S ")
        });
        send_signal(process.id().into(), Signal::USR1);
        process
    });
    for (mut process, signal) in [(killed, Signal::KILL), (terminated, Signal::TERM)] {
        send_signal(process.id().into(), signal);
        wait_until("the process has ended", || process.try_wait().unwrap().is_some());
    }
    mounts.cluster.run("fault resume --shard 0 --replica all");
    assert!(surviving.wait().unwrap().success());
    assert_eq!(mounts.run_script("ls b"), "surviving\n");
}

/// WRONG-7.
#[test]
fn stat_waits_for_a_directory_whose_attributes_are_in_doubt() {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1 --disk simulated", &[]) else {
        return;
    };
    mounts.cluster.run("fs mkdir -p /top/directory --shard 0");
    let mut client = mounts.cluster.start_batch_client();
    assert_eq!(client.call(json!({"op": "mkdir", "path": "/granted", "shard": 1}))["ok"], true);
    let is_in_doubt = || mounts.cluster.get_replica_status(0, 0)["in_doubt_count"] != 0;
    wait_until("the first mkdir is resolved", || !is_in_doubt());
    mounts.cluster.run("fault stall-flush --shard 1 --replica all");
    client.send_json(json!({"op": "mkdir", "path": "/top/new", "shard": 1}));
    wait_until("the second mkdir is in doubt", is_in_doubt);

    std::thread::scope(|scope| {
        // The count is 3 without the new directory and 4 with it.
        let link_count = scope.spawn(|| mounts.path().join("a/top").metadata().unwrap().nlink());
        let walk = scope.spawn(|| mounts.run_script("touch b/top/directory/file"));
        assert_eq!(mounts.run_script("ls b"), "granted\ntop\n");
        std::thread::sleep(std::time::Duration::from_secs(5));
        assert!(!link_count.is_finished());
        mounts.cluster.run("fault resume-flush --shard 1 --replica all");
        assert_eq!(link_count.join().unwrap(), 4);
        walk.join().unwrap();
    });
}

#[test]
fn create_and_its_open_wait_for_the_same_flush() {
    let cluster_options = "--shards 1 --replicas 1 --disk simulated";
    let Some(mounts) = Mounts::start_with_options(cluster_options, "--no-leases", &[]) else {
        return;
    };
    // Afterwards both mounts have their ids, and no close is pending.
    let _files =
        ["a/first", "b/second"].map(|path| File::create(mounts.path().join(path)).unwrap());
    let get_lsn = || mounts.cluster.get_replica_status(0, 0)["executed_lsn"].as_u64().unwrap();
    let initial_lsn = get_lsn();
    mounts.cluster.run("fault stall-flush --shard 0 --replica all");
    std::thread::scope(|scope| {
        let create = scope.spawn(|| File::create_new(mounts.path().join("a/file")));
        wait_until("the create and the open have executed", || get_lsn() >= initial_lsn + 2);
        assert!(!create.is_finished());
        mounts.cluster.run("fault resume-flush --shard 0 --replica all");
        let file = create.join().unwrap().unwrap();
        mounts.cluster.run("fs rm /file");
        assert_eq!(file.metadata().unwrap().nlink(), 0);
        // The root, and three files of which only a handle keeps one.
        let usage: serde_json::Value =
            serde_json::from_str(&mounts.cluster.run("fs statfs")).unwrap();
        assert_eq!(usage["inode_count"], 4);
    });
}

#[test]
fn file_is_one_hole_up_to_its_current_size() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1", &[]) else { return };
    let file = File::create_new(mounts.path().join("a/file")).unwrap();
    mounts.run_script("truncate -s 100 b/file");
    assert_eq!(seek(&file, SeekFrom::Hole(99)), Ok(99));
    assert_eq!(seek(&file, SeekFrom::Hole(100)), Err(Errno::NXIO));
    assert_eq!(seek(&file, SeekFrom::Data(0)), Err(Errno::NXIO));
}

#[test]
fn capability_overrides_the_mode_in_an_open() {
    let Some(mounts) = Mounts::start("--shards 1 --replicas 1", &["setpriv"]) else { return };
    let output = mounts.run_script(
        "mkdir -m 700 a/private; install -m 600 /dev/null a/private/file
        setpriv --reuid 7 --inh-caps +dac_read_search --ambient-caps +dac_read_search \
            sh -ec 'ls b/private; cat b/private/file'",
    );
    assert_eq!(output, "file\n");
}
