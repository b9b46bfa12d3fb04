//! The promise of `docs/spec/leases.md` on two mounts, while shards fail and the mounts themselves are paused.
//!
//! The objects of the other workloads change too often to get a lease. Here both mounts keep reading objects
//! that change every few seconds. Each object counts its changes, so a read shows which of them it includes.

use std::collections::VecDeque;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use flushline_random::Random;
use rustix::process::Signal;
use serde_json::json;

use crate::common::{self, TestCluster, send_signal, wait_until};
use crate::interfaces::Mount;
use crate::record::SHARD_COUNT;
use crate::{format_cluster_options, read_variable, run_scripts};

/// As `docs/spec/leases.md` states it.
pub const LEASE_DURATION: Duration = Duration::from_secs(2);

const OBJECT_COUNT: usize = 24;
const WRITER_COUNT: usize = 4;

/// With [`OBJECT_COUNT`], it leaves each object alone for long enough to be leased again.
const MAX_CHANGE_DELAY_MS: u64 = 1600;

/// The most changes of one object.
const MAX_VERSION: usize = 16;

/// How many files a reader keeps open.
const OPEN_FILE_COUNT: usize = 32;

const SCRIPTS: &[&str] = &[
    "power-off leader; sleep; power-on leader",
    "power-off all; sleep; power-on all",
    "stall-flush all; sleep; power-off --strategy lose-all all; power-on all",
    "pause leader; sleep; sleep; sleep; resume leader",
    "partition leader; sleep; sleep; sleep; restore-network all",
    "partition --peers clients --one-way all; sleep; sleep; sleep; sleep; restore-network all",
    "drop lease-recall --count 1000000 all; sleep; sleep; sleep; sleep; restore-network all",
    "delay lease-grant --max-delay-ms 1500 all; sleep; sleep; sleep; restore-network all",
    "delay lease-recall --max-delay-ms 3000 all; sleep; power-off leader; sleep; power-on leader; restore-network all",
];

/// Where an object keeps its version. Each has two directories on different shards.
#[derive(Clone, Copy, Debug)]
enum Kind {
    /// The low bits of a file's mode.
    Mode,
    /// The name of the only file in a listing.
    Name,
    /// The name of a directory, which moves from shard to shard.
    Directory,
    /// The number of files that have been unlinked.
    Unlinks,
}

#[derive(Clone, Copy, Debug)]
enum Observation {
    Equals(usize),
    Differs(usize),
    AtMost(usize),
    Exceeds(usize),
}

impl Observation {
    fn is_true_of(self, version: usize) -> bool {
        match self {
            Self::Equals(other) => version == other,
            Self::Differs(other) => version != other,
            Self::AtMost(other) => version <= other,
            Self::Exceeds(other) => version > other,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Read {
    observation: Observation,
    start: Instant,
    end: Instant,
}

#[derive(Clone, Default)]
struct ObjectHistory {
    /// The start and the end of the change that leads from the version at its index to the next.
    changes: Vec<[Instant; 2]>,
    reads: Vec<Read>,
}

struct Object {
    index: usize,
    kind: Kind,
    history: Mutex<ObjectHistory>,
}

fn ignore_missing<T>(result: io::Result<T>) -> Option<T> {
    result.map_or_else(
        |error| (error.kind() != ErrorKind::NotFound).then(|| panic!("a read failed with {error}")),
        Some,
    )
}

impl Object {
    fn new(index: usize) -> Self {
        let kind = [Kind::Mode, Kind::Name, Kind::Directory, Kind::Unlinks][index % 4];
        Self { index, kind, history: Mutex::default() }
    }

    /// Returns the path below `root` of what a change of `version` renames, unlinks or modifies.
    fn build_path(&self, root: &Path, version: usize) -> PathBuf {
        let (directory_index, name) = match self.kind {
            Kind::Mode => (0, 0),
            Kind::Name | Kind::Unlinks => (0, version),
            Kind::Directory => (version % 2, version),
        };
        root.join(format!("{}-{directory_index}/{name}", self.index))
    }

    fn list_setup_requests(&self) -> Vec<serde_json::Value> {
        let build_path = |version| self.build_path(Path::new("/"), version);
        let directories = (0..2).map(|offset| {
            let (path, shard) =
                (format!("/{}-{offset}", self.index), (self.index + offset) % SHARD_COUNT);
            json!({"op": "mkdir", "path": path, "shard": shard})
        });
        let build_create = |path: PathBuf| json!({"op": "create", "path": path, "mode": "700"});
        let contents = match self.kind {
            Kind::Mode | Kind::Name => vec![build_create(build_path(0))],
            Kind::Directory => {
                vec![
                    json!({"op": "mkdir", "path": build_path(0)}),
                    build_create(build_path(0).join("file")),
                ]
            }
            Kind::Unlinks => (0..MAX_VERSION).map(build_path).map(build_create).collect(),
        };
        directories.chain(contents).collect()
    }

    fn get_version(&self) -> usize {
        self.history.lock().unwrap().changes.len()
    }

    /// Only one thread changes an object.
    fn increment_version(&self, root: &Path) {
        let (version, start) = (self.get_version(), Instant::now());
        let path = self.build_path(root, version);
        let result = match self.kind {
            _ if version == MAX_VERSION => return,
            Kind::Mode => {
                fs::set_permissions(&path, Permissions::from_mode(0o701 + version as u32))
            }
            Kind::Name | Kind::Directory => fs::rename(&path, self.build_path(root, version + 1)),
            Kind::Unlinks => fs::remove_file(&path),
        };
        result.unwrap_or_else(|error| panic!("the change of {path:?} failed with {error}"));
        self.history.lock().unwrap().changes.push([start, Instant::now()]);
    }

    /// Asks about a version near the current one. Returns the file that it has opened, if any.
    fn read_version(&self, root: &Path, random: &mut Random) -> Option<File> {
        let version =
            (self.get_version() + random.sample_index(3)).saturating_sub(1).min(MAX_VERSION - 1);
        let (path, start, mut file) = (self.build_path(root, version), Instant::now(), None);
        let observation = match self.kind {
            Kind::Mode => Observation::Equals(path.metadata().unwrap().mode() as usize & 0o77),
            Kind::Name => {
                let entry =
                    path.parent().unwrap().read_dir().unwrap().next().expect("the file exists");
                Observation::Equals(entry.unwrap().file_name().to_str().unwrap().parse().unwrap())
            }
            Kind::Directory => match ignore_missing(path.join("file").metadata()) {
                Some(_) => Observation::Equals(version),
                None => Observation::Differs(version),
            },
            Kind::Unlinks => {
                file = ignore_missing(File::open(path));
                if file.is_some() {
                    Observation::AtMost(version)
                } else {
                    Observation::Exceeds(version)
                }
            }
        };
        self.history.lock().unwrap().reads.push(Read { observation, start, end: Instant::now() });
        file
    }
}

/// A read includes each change that had returned before it, or that an earlier read had shown.
fn check_history(ObjectHistory { changes, reads }: &ObjectHistory) -> Result<()> {
    let mut visible_times = Vec::from_iter(changes.iter().map(|[_, end]| *end));
    for read in reads {
        if let Observation::Equals(version @ 1..) = read.observation
            && let Some(time) = visible_times.get_mut(version - 1)
        {
            *time = read.end.min(*time);
        }
    }
    for read in reads {
        let first =
            visible_times.iter().rposition(|&time| time < read.start).map_or(0, |index| index + 1);
        let last = changes.partition_point(|[start, _]| *start <= read.end);
        let is_valid = (first..=last).any(|version| read.observation.is_true_of(version));
        ensure!(
            is_valid,
            "no version from {first} to {last} explains {read:?}; changes: {changes:?}"
        );
    }
    Ok(())
}

struct Load {
    objects: Vec<Object>,
    is_running: AtomicBool,
}

impl Load {
    fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }

    /// Also requires that each open file outlives its unlink.
    fn run_reader(&self, root: &Path, mut random: Random) {
        let mut files = VecDeque::new();
        while self.is_running() {
            files.extend(
                self.objects[random.sample_index(OBJECT_COUNT)].read_version(root, &mut random),
            );
            if let Some(file) = (files.len() > OPEN_FILE_COUNT).then(|| files.pop_front()).flatten()
            {
                file.metadata().expect("an open file must exist");
            }
            sleep(Duration::from_millis(random.sample_below(6)));
        }
    }

    /// Its last change follows the last fault.
    fn run_writer(&self, writer_index: usize, roots: [&Path; 2], mut random: Random) {
        let objects = self.objects.chunks(OBJECT_COUNT / WRITER_COUNT).nth(writer_index).unwrap();
        for object in objects.iter().cycle() {
            sleep(Duration::from_millis(random.sample_below(MAX_CHANGE_DELAY_MS)));
            let is_last = !self.is_running();
            object.increment_version(random.sample_choice(&roots));
            if is_last {
                return;
            }
        }
    }

    /// A mount that continues finds reads of all objects in its queue, beside the recalls that it has missed.
    fn pause_mounts(&self, mounts: [(&Path, u64); 2], mut random: Random) {
        for (root, process_id) in mounts.into_iter().cycle().take_while(|_| self.is_running()) {
            sleep(Duration::from_millis(random.sample_between(1000, 3000)));
            send_signal(process_id, Signal::STOP);
            sleep(Duration::from_millis(random.sample_between(1000, 3500)));
            std::thread::scope(|scope| {
                for object in &self.objects {
                    let mut random = Random::new(random.next_u64());
                    scope.spawn(move || object.read_version(root, &mut random));
                }
                sleep(Duration::from_millis(20));
                send_signal(process_id, Signal::CONT);
            });
        }
    }
}

/// Shows that both mounts answer from their caches while the root's shard is frozen, but for only one lease.
fn assert_leases_end_during_freeze(cluster: &TestCluster, object: &Object, roots: [&Path; 2]) {
    let read_object = |root| _ = object.read_version(root, &mut Random::new(0));
    wait_until("both mounts answer a read while its shard is frozen", || {
        roots.into_iter().for_each(read_object);
        cluster.run("fault freeze --shard 0 --replica all");
        let [are_early_reads_answered, is_late_read_answered] = std::thread::scope(|scope| {
            let early_reads = roots.map(|root| scope.spawn(move || read_object(root)));
            sleep(LEASE_DURATION);
            let late_reads = roots.map(|root| scope.spawn(move || read_object(root)));
            sleep(Duration::from_millis(300));
            let results = [
                early_reads.iter().all(|it| it.is_finished()),
                late_reads.iter().any(|it| it.is_finished()),
            ];
            cluster.run("fault thaw --shard 0 --replica all");
            results
        });
        assert!(!is_late_read_answered, "a mount has used a lease after its end");
        are_early_reads_answered
    });
}

#[test]
fn mounts_with_leases_never_return_stale_results() {
    if !Mount::is_supported() {
        return common::report_skipped_test("the audit of mounts needs access to /dev/fuse");
    }
    let duration = Duration::from_secs(read_variable("FLUSHLINE_AUDIT_SECONDS", 15));
    let mut random = Random::new(read_variable("FLUSHLINE_AUDIT_SEED", 1));
    let cluster = TestCluster::start(&format_cluster_options());
    let load =
        &Load { objects: (0..OBJECT_COUNT).map(Object::new).collect(), is_running: true.into() };
    let mut batch_client = cluster.start_batch_client();
    for request in load.objects.iter().flat_map(Object::list_setup_requests) {
        let reply = batch_client.call(request);
        assert_eq!(reply["ok"], true, "{reply}");
    }
    let mounts = [Mount::start(&cluster), Mount::start(&cluster)];
    let mounts = mounts.each_ref().map(|mount| (mount.path(), mount.get_process_id()));
    let roots = mounts.map(|(root, _)| root);
    sleep(LEASE_DURATION);
    assert_leases_end_during_freeze(&cluster, &load.objects[0], roots);

    std::thread::scope(|scope| {
        let mut derive_random = || Random::new(random.next_u64());
        for (root, random) in
            [roots, roots].concat().into_iter().map(|root| (root, derive_random()))
        {
            scope.spawn(move || load.run_reader(root, random));
        }
        for (index, random) in (0..WRITER_COUNT).map(|index| (index, derive_random())) {
            scope.spawn(move || load.run_writer(index, roots, random));
        }
        let (pause_random, mut fault_random) = (derive_random(), derive_random());
        scope.spawn(move || load.pause_mounts(mounts, pause_random));
        // The threads must also end after a panic.
        let result = catch_unwind(AssertUnwindSafe(|| {
            run_scripts(&cluster, SCRIPTS, duration, &mut fault_random)
        }));
        load.is_running.store(false, Ordering::Relaxed);
        result.unwrap();
    });

    let (mut read_count, mut change_count) = (0, 0);
    for object in &load.objects {
        // A stale record would stay in its cache for as long as the mount renews its leases.
        [roots; 4].concat().into_iter().for_each(|root| _ = object.read_version(root, &mut random));
        let mut history = object.history.lock().unwrap().clone();
        check_history(&history)
            .unwrap_or_else(|error| panic!("object {}, {:?}: {error}", object.index, object.kind));
        (read_count, change_count) =
            (read_count + history.reads.len(), change_count + history.changes.len());
        if let Some(version) = history.changes.len().checked_sub(1) {
            history.reads.last_mut().unwrap().observation = Observation::AtMost(version);
            assert!(
                check_history(&history).is_err(),
                "not detected: a stale read of object {}",
                object.index
            );
        }
    }
    println!("reads: {read_count}, changes: {change_count}");
}
