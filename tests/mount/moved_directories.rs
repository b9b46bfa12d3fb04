//! Calls through a directory that another client has moved, whose dentry the kernel cannot move at once.

use std::fs::{self, File};
use std::time::Duration;

use rustix::fs::{self as system, Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, mount_bind, unmount};

use crate::Mounts;
use crate::common::wait_until;

const CLUSTER_OPTIONS: &str = "--shards 3 --replicas 1 --disk simulated";

impl Mounts {
    /// Moves each of `names` from `/old` to `/new`, and returns descriptors that keep their dentries on `mount`.
    fn move_known_directories(&self, mount: &str, names: &[&str]) -> Vec<File> {
        self.cluster.run("fs mkdir -p --shard 0 /old /new");
        Vec::from_iter(names.iter().map(|name| {
            self.cluster.run(&format!("fs mkdir --shard 0 /old/{name}"));
            let directory = File::open(self.path().join(format!("{mount}/old/{name}"))).unwrap();
            self.cluster.run(&format!("fs mv /old/{name} /new/{name}"));
            directory
        }))
    }

    /// Runs `action` while a rename on `mount` holds the kernel's rename lock and waits for shard 2, which
    /// continues `duration` after `action`.
    fn run_during_stalled_rename<T>(
        &self,
        mount: &str,
        duration: Duration,
        action: impl FnOnce() -> T,
    ) -> T {
        self.cluster.run("fs mkdir -p --shard 2 /left /right");
        self.cluster.run("fs create /left/file");
        let locate = |path| self.path().join(mount).join(path);
        self.cluster.run("fault stall-flush --shard 2 --replica all");
        // The LSN would not tell, because the first lease of the rename's path walk also writes an entry.
        let count_mutations =
            || self.cluster.get_replica_status(2, 0)["counters"]["mutation_request_count"].clone();
        let initial_count = count_mutations();
        std::thread::scope(|scope| {
            let rename = scope.spawn(|| fs::rename(locate("left/file"), locate("right/file")));
            wait_until("the rename has arrived", || count_mutations() != initial_count);
            let result = action();
            std::thread::sleep(duration);
            self.cluster.run("fault resume-flush --shard 2 --replica all");
            rename.join().unwrap().unwrap();
            result
        })
    }

    /// Binds mount `a` to `c`.
    fn bind_mount(&self) {
        fs::create_dir(self.path().join("c")).unwrap();
        mount_bind(self.path().join("a"), self.path().join("c")).unwrap();
    }
}

/// WRONG-17: the mount gave up after 5 s for each of the kernel's three retries.
#[test]
fn calls_through_moved_directories_wait_for_a_stalled_rename() {
    const STALL_DURATION: Duration = Duration::from_secs(18);
    let Some(mounts) = Mounts::start_with_options(CLUSTER_OPTIONS, "--timeout 600", &[]) else {
        return;
    };
    let names = ["stat", "lstat", "create", "mkdir", "rmdir", "fstat", "openat"];
    let directories = mounts.move_known_directories("a", &names);
    let locate = |path| mounts.path().join("a/new").join(path);
    let create_flags = OFlags::CREATE | OFlags::EXCL;
    let calls: [&(dyn Fn() -> Result<(), Errno> + Sync); 7] = [
        &|| system::stat(locate("stat")).map(drop),
        &|| system::lstat(locate("lstat")).map(drop),
        &|| system::open(locate("create/file"), create_flags, Mode::RWXU).map(drop),
        &|| system::mkdir(locate("mkdir/child"), Mode::RWXU),
        &|| system::rmdir(locate("rmdir")),
        &|| system::fstat(&directories[5]).map(drop),
        &|| system::openat(&directories[6], "file", create_flags, Mode::RWXU).map(drop),
    ];
    let results = std::thread::scope(|scope| {
        let threads = mounts
            .run_during_stalled_rename("a", STALL_DURATION, || calls.map(|call| scope.spawn(call)));
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(results, [Ok(()); 7], "{names:?}");
}

/// WRONG-17 and WRONG-34.
#[test]
fn mkdir_finds_a_moved_directory_during_a_rename() {
    for (options, is_unmounted) in [("", false), ("--no-leases", false), ("", true)] {
        let Some(mounts) = Mounts::start_with_options(CLUSTER_OPTIONS, options, &[]) else {
            return;
        };
        mounts.bind_mount();
        if is_unmounted {
            unmount(mounts.path().join("a"), UnmountFlags::DETACH).unwrap();
        }
        let _directories = mounts.move_known_directories("c", &["moved"]);
        let create_directory = || system::mkdir(mounts.path().join("c/new/moved"), Mode::RWXU);
        let result = std::thread::scope(|scope| {
            let stall_duration = Duration::from_secs(1);
            mounts
                .run_during_stalled_rename("c", stall_duration, || scope.spawn(create_directory))
                .join()
        });
        unmount(mounts.path().join("c"), UnmountFlags::DETACH).unwrap();
        assert_eq!(
            result.unwrap(),
            Err(Errno::EXIST),
            "options {options:?}, is_unmounted {is_unmounted}"
        );
    }
}

/// WRONG-34: most of these calls gave `ESTALE`. The mount's waits have timeouts, so a few still can.
#[test]
fn mkdir_finds_many_moved_directories_in_sequence_beside_a_loop_of_renames() {
    const SEQUENCE_LENGTH: usize = 20;
    const MAX_CALL_COUNT: usize = 500;
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.run_script("mkdir a/old a/new a/left a/right; touch a/left/file");
    let locate = |path: &str| mounts.path().join(path);
    let create_moved_name = |name: usize| {
        fs::create_dir(locate(&format!("a/old/{name}"))).unwrap();
        fs::rename(locate(&format!("b/old/{name}")), locate(&format!("b/new/{name}"))).unwrap();
        let errno = system::mkdir(locate(&format!("a/new/{name}")), Mode::RWXU).unwrap_err();
        assert!(matches!(errno, Errno::EXIST | Errno::STALE), "mkdir gave {errno}");
        errno
    };
    std::thread::scope(|scope| {
        let calls = scope.spawn(|| {
            let mut length = 0;
            let has_sequence = (0..MAX_CALL_COUNT).map(create_moved_name).any(|errno| {
                length = if errno == Errno::EXIST { length + 1 } else { 0 };
                length == SEQUENCE_LENGTH
            });
            assert!(has_sequence, "no {SEQUENCE_LENGTH} consecutive calls gave EEXIST");
        });
        while !calls.is_finished() {
            fs::rename(locate("a/left/file"), locate("a/right/file")).unwrap();
            fs::rename(locate("a/right/file"), locate("a/left/file")).unwrap();
        }
    });
}

/// WRONG-17.
#[test]
fn parent_follows_a_move_after_the_mountpoint_is_unmounted() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let directories = mounts.move_known_directories("a", &["moved"]);
    unmount(mounts.path().join("a"), UnmountFlags::DETACH).unwrap();
    let get_number = |stat: system::Stat| stat.st_ino;
    let actual = system::statat(&directories[0], "..", system::AtFlags::empty()).map(get_number);
    assert_eq!(actual, system::stat(mounts.path().join("b/new")).map(get_number));
}
