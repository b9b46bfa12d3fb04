//! The requests that leases save, and the changes that they must not hide.
//!
//! A stalled process loses its leases, and a young inode gets none. So each count is repeated until it holds.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use rustix::process::Signal;

use crate::Mounts;
use crate::common::{run_command, send_signal, wait_until};

const CLUSTER_OPTIONS: &str = "--shards 3 --replicas 1";

impl Mounts {
    /// Returns the reads and the mutations that the shards have received during `action`.
    fn count_requests(&self, action: impl FnOnce()) -> [u64; 2] {
        let read_counters = || {
            let metrics = self.cluster.run("cluster metrics");
            ["flushline_read_requests_total", "flushline_mutation_requests_total"].map(|name| {
                let samples = metrics.lines().filter(|line| line.starts_with(name));
                samples
                    .map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64)
                    .sum::<u64>()
            })
        };
        let initial_counts = read_counters();
        action();
        let counts = read_counters();
        [0, 1].map(|index| counts[index] - initial_counts[index])
    }

    fn count_inodes(&self) -> u64 {
        let usage: serde_json::Value =
            serde_json::from_str(&self.cluster.run("fs statfs")).unwrap();
        usage["inode_count"].as_u64().unwrap()
    }
}

#[test]
fn warm_calls_at_depth_12_send_no_request_and_see_the_next_change() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let directory = ["d"; 11].join("/");
    mounts.cluster.run(&format!("fs mkdir -p {directory}"));
    mounts.cluster.run(&format!("fs create {directory}/file"));
    let [file, missing] =
        ["file", "missing"].map(|name| mounts.path().join(format!("a/{directory}/{name}")));
    let make_calls = || {
        File::open(&file).unwrap().metadata().unwrap();
        assert!(!missing.try_exists().unwrap());
    };
    wait_until("the calls send no request", || mounts.count_requests(make_calls) == [0, 0]);
    mounts.cluster.run(&format!("fs truncate 7 {directory}/file"));
    assert_eq!(file.metadata().unwrap().size(), 7);
    mounts.cluster.run(&format!("fs create {directory}/missing"));
    assert!(missing.try_exists().unwrap());
    mounts.cluster.run("fs mv /d/d /d/moved");
    assert!(!file.try_exists().unwrap());
}

#[test]
fn first_long_listing_takes_a_few_requests_per_directory() {
    const DIRECTORY_COUNT: u64 = 5;
    const FILE_COUNT: u64 = 300;
    let Some(mut mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let records = (0..FILE_COUNT).map(|index| {
        format!("{{\"path\":\"{}/{index}\",\"kind\":\"file\"}}\n", index % (DIRECTORY_COUNT - 1))
    });
    let listing = mounts.path().join("listing");
    fs::write(&listing, String::from_iter(records)).unwrap();
    run_command(
        mounts.cluster.build_command("import - /tree").stdin(File::open(listing).unwrap()),
        0,
    );
    wait_until("a new mount lists the tree within the limit", || {
        let tree = mounts.add_mount(&format!("new-{}", mounts.processes.len()), "").join("tree");
        // The root's own requests are not part of the listing.
        tree.metadata().unwrap();
        let list_tree = || _ = run_command(Command::new("ls").arg("-lR").arg(&tree), 0);
        let [read_count, _] = mounts.count_requests(list_tree);
        let is_within_limit = read_count <= 4 * DIRECTORY_COUNT + FILE_COUNT / 50;
        std::thread::sleep(std::time::Duration::from_millis(if is_within_limit {
            0
        } else {
            1000
        }));
        is_within_limit
    });
}

#[test]
fn sole_writer_of_a_directory_sends_only_its_mutations() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let mut round = 0;
    wait_until("a create, a rename and an unlink take one request each", || {
        round += 1;
        let directory = mounts.path().join(format!("a/d/{round}"));
        fs::create_dir_all(&directory).unwrap();
        let change_names = || {
            drop(File::create_new(directory.join("old")).unwrap());
            fs::rename(directory.join("old"), directory.join("new")).unwrap();
            assert!(!directory.join("old").try_exists().unwrap());
            assert_eq!(directory.metadata().unwrap().size(), 1);
            fs::remove_file(directory.join("new")).unwrap();
        };
        change_names();
        mounts.count_requests(change_names) == [0, 3]
    });
}

#[test]
fn file_that_a_paused_mount_has_open_survives_its_unlink() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let (path, pid) = (mounts.path().join("a/file"), mounts.processes[0].id().into());
    // Another process holds the descriptor. A child of this one would close its copy, which waits for the mount.
    let mut holder = Command::new("sleep")
        .arg("infinity")
        .stdin(File::create_new(&path).unwrap())
        .spawn()
        .unwrap();
    send_signal(pid, Signal::STOP);
    mounts.cluster.run("fs rm /file");
    let inode_count = mounts.count_inodes();
    send_signal(pid, Signal::CONT);
    assert_eq!(inode_count, 2);
    assert!(!path.try_exists().unwrap());
    assert_eq!(fs::metadata(format!("/proc/{}/fd/0", holder.id())).unwrap().nlink(), 0);
    holder.kill().unwrap();
    holder.wait().unwrap();
    wait_until("the file is reclaimed", || mounts.count_inodes() == 1);
}
