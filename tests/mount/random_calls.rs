//! Compares random concurrent system calls on two mounts with [`crate::model`].
//!
//! `FLUSHLINE_MODEL_SEED` selects the calls, and `FLUSHLINE_MODEL_ROUNDS` their number.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Barrier, Mutex};
use std::time::Instant;

use flushline_random::Random;
use nix::sched::{CloneFlags, unshare};
use rustix::fs::{self as system, AtFlags, CWD, Gid, Mode, OFlags, SeekFrom, Stat, Uid};
use rustix::io::{Errno, Result};
use rustix::mount::{MountPropagationFlags, mount_bind, mount_change};
use rustix::process::{chdir, chroot, fchdir};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use crate::Mounts;
use crate::model::*;

const WRITES_PER_ROUND: usize = 6;

#[derive(Clone, Copy, PartialEq)]
enum Confinement {
    None,
    Chroot,
    BindMount,
}

/// The mount, uid and confinement of each thread that makes checked calls. Root only calls `stat`.
const CALLERS: [(&str, usize, Confinement); 10] = [
    ("a", USERS[0], Confinement::None),
    ("a", USERS[0], Confinement::Chroot),
    ("a", USERS[1], Confinement::BindMount),
    ("b", USERS[1], Confinement::Chroot),
    ("b", USERS[1], Confinement::None),
    ("a", 0, Confinement::None),
    ("a", 0, Confinement::None),
    ("a", 0, Confinement::None),
    ("a", 0, Confinement::None),
    ("b", 0, Confinement::None),
];

struct Register {
    value: AtomicUsize,
    /// Locked during a write.
    writes: Mutex<Vec<Write>>,
}

struct Tree {
    registers: BTreeMap<(NodeIndex, Field), Register>,
    inode_numbers: Vec<u64>,
    clock: AtomicU64,
    /// The node of the latest write, which most calls then use.
    changed_node: AtomicUsize,
    is_finished: AtomicBool,
}

impl Tree {
    fn create(top: &Path) -> Self {
        let keys = (0..NODE_COUNT).flat_map(|node| Field::ALL.map(|field| (node, field)));
        let registers = keys.map(|(node, field)| {
            let value = field.list_values(node)[0];
            let writes = vec![Write { value, interval: 0..0 }].into();
            ((node, field), Register { value: value.into(), writes })
        });
        let mut tree = Self {
            registers: registers.collect(),
            inode_numbers: Vec::new(),
            clock: 1.into(),
            changed_node: 0.into(),
            is_finished: false.into(),
        };
        for node in 0..NODE_COUNT {
            let path = top.join(format_path(&tree.find_path(0, node)));
            if node < DIRECTORY_COUNT { fs::create_dir(&path) } else { fs::write(&path, "") }
                .unwrap();
            system::chown(&path, None, Some(Gid::from_raw(GROUP))).unwrap();
            system::chmod(&path, Mode::from(tree.get_value(node, Field::Mode) as u32)).unwrap();
            tree.inode_numbers.push(system::stat(&path).unwrap().st_ino);
        }
        tree
    }

    fn get_value(&self, node: NodeIndex, field: Field) -> usize {
        self.registers[&(node, field)].value.load(SeqCst)
    }

    /// Returns a path that is right unless a directory moves.
    fn find_path(&self, start: NodeIndex, target: NodeIndex) -> Vec<Component> {
        // A parent has a smaller index than its child.
        let parent = self.get_value(start.max(target), Field::Parent);
        match start.cmp(&target) {
            std::cmp::Ordering::Equal => Vec::new(),
            std::cmp::Ordering::Less => {
                [self.find_path(start, parent), vec![Component::Child(target)]].concat()
            }
            std::cmp::Ordering::Greater => {
                [vec![Component::Parent], self.find_path(parent, target)].concat()
            }
        }
    }

    /// Opens the nodes at and below `root`, whose path is `root_path`.
    fn open_nodes(
        &self,
        root: NodeIndex,
        root_path: &Path,
    ) -> Result<BTreeMap<NodeIndex, OwnedFd>> {
        let open_node = |node| {
            let path = root_path.join(format_path(&self.find_path(root, node)));
            Ok((node, system::open(path, OFlags::CLOEXEC, Mode::empty())?))
        };
        (0..NODE_COUNT).filter(|node| is_below(*node, root)).map(open_node).collect()
    }

    fn measure_interval<T>(&self, call: impl FnOnce() -> T) -> (T, Range<u64>) {
        let start = self.clock.fetch_add(1, SeqCst);
        (call(), start..self.clock.fetch_add(1, SeqCst))
    }

    /// Writes one register several times. A mode ends as it began, so that most paths stay searchable.
    fn run_round(
        &self,
        descriptors: &BTreeMap<NodeIndex, OwnedFd>,
        fields: &[Field],
        random: &mut Random,
    ) {
        let field = random.sample_choice(fields);
        let nodes =
            Vec::from_iter((0..NODE_COUNT).filter(|node| field.list_values(*node).len() > 1));
        let node = random.sample_choice(&nodes);
        let (register, values) = (&self.registers[&(node, field)], field.list_values(node));
        for index in 0..WRITES_PER_ROUND {
            let mut writes = register.writes.lock().unwrap();
            let old_value = register.value.load(SeqCst);
            let value = match field {
                Field::Parent => values[usize::from(values[0] == old_value)],
                Field::Mode if index % 2 == 1 => values[0],
                _ => random.sample_choice(&values[1..]),
            };
            self.changed_node.store(node, SeqCst);
            let (start_time, file, name) = (Instant::now(), &descriptors[&node], node.to_string());
            let write_value = || match field {
                Field::Parent => {
                    system::renameat(&descriptors[&old_value], &name, &descriptors[&value], &name)
                }
                Field::Mode => system::fchmod(file, Mode::from(value as u32)),
                Field::Owner => system::fchown(file, Some(Uid::from_raw(value as u32)), None),
                Field::Size => system::ftruncate(reopen_for_writing(file)?, value as u64),
            };
            // A rename can lose its race with the other mount's, and then has no effect.
            let is_final =
                |result: &Result<()>| field != Field::Parent || *result != Err(Errno::STALE);
            let (result, interval) = self
                .measure_interval(|| std::iter::repeat_with(write_value).take(10).find(is_final));
            assert_eq!(result, Some(Ok(())), "{field:?} of {node} = {value}");
            register.value.store(value, SeqCst);
            writes.push(Write { value, interval });
            drop(writes);
            // Leaves time for calls that overlap no write, whatever the speed of the machine.
            std::thread::sleep(start_time.elapsed().mul_f64(3.0 * random.sample_fraction()));
            if field == Field::Parent {
                return;
            }
        }
    }
}

fn reopen_for_writing(file: &OwnedFd) -> Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file));
    system::open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())
}

fn format_path(path: &[Component]) -> PathBuf {
    PathBuf::from_iter(path.iter().map(|component| match component {
        Component::Parent => "..".to_owned(),
        Component::Child(node) => node.to_string(),
    }))
}

struct Caller<'a> {
    tree: &'a Tree,
    uid: usize,
    root: NodeIndex,
    root_path: PathBuf,
    working_directory: NodeIndex,
    descriptors: BTreeMap<NodeIndex, OwnedFd>,
}

impl<'a> Caller<'a> {
    /// Changes the root, working directory and credentials of the current thread.
    fn enter_tree(
        tree: &'a Tree,
        top: PathBuf,
        uid: usize,
        confinement: Confinement,
    ) -> std::io::Result<Self> {
        unshare(CloneFlags::CLONE_FS)?;
        let chroot_path = top.join(format_path(&tree.find_path(0, CHROOT)));
        match confinement {
            Confinement::None => {}
            Confinement::Chroot => chroot(chroot_path)?,
            Confinement::BindMount => {
                let target = top.join("../../bind");
                unshare(CloneFlags::CLONE_NEWNS)?;
                mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE)?;
                fs::create_dir(&target)?;
                mount_bind(chroot_path, &target)?;
                // The namespace must not keep the mounts of other tests alive.
                chdir(&target)?;
                rustix::process::pivot_root(".", ".")?;
                rustix::mount::unmount(".", rustix::mount::UnmountFlags::DETACH)?;
            }
        }
        let (root, root_path) =
            if confinement == Confinement::None { (0, top) } else { (CHROOT, "/".into()) };
        let descriptors = tree.open_nodes(root, &root_path)?;
        fchdir(&descriptors[&root])?;
        set_thread_groups(&Vec::from_iter((uid == USERS[1]).then_some(Gid::from_raw(GROUP))))?;
        set_thread_gid(Gid::from_raw(uid as u32))?;
        set_thread_uid(Uid::from_raw(uid as u32))?;
        Ok(Self { tree, uid, root, root_path, working_directory: root, descriptors })
    }

    fn sample_call(&self, random: &mut Random) -> Call {
        let Self { tree, uid, root, .. } = *self;
        let nodes = Vec::from_iter(self.descriptors.keys().copied());
        let mut target = tree.changed_node.load(SeqCst);
        if !nodes.contains(&target) || random.sample_bool(0.2) {
            target = random.sample_choice(&nodes);
        }
        if target < DIRECTORY_COUNT && random.sample_bool(0.5) {
            target += DIRECTORY_COUNT;
        }
        let mut actions = vec![Action::Stat(Field::Mode), Action::Stat(Field::Owner)];
        if uid != 0 {
            actions.extend([
                Action::Open(READ),
                Action::Access(READ),
                Action::Access(WRITE),
                Action::SetXattr,
            ]);
            actions.extend_from_slice(if target < DIRECTORY_COUNT {
                &[Action::Chdir]
            } else {
                &[Action::Open(WRITE), Action::SeekToEnd, Action::Stat(Field::Size)]
            });
        }
        let action = random.sample_choice(&actions);
        let directory = random.sample_choice(&nodes) % DIRECTORY_COUNT;
        let start = match action {
            _ if uid == 0 => root,
            Action::SeekToEnd => {
                return Call { uid, root, start: target, path: Vec::new(), action };
            }
            Action::Chdir | Action::SetXattr => {
                random.sample_choice(&[root, self.working_directory])
            }
            _ if random.sample_bool(0.6) => target % DIRECTORY_COUNT,
            _ => random.sample_choice(&[root, self.working_directory, directory]),
        };
        let path = if root == CHROOT && random.sample_bool(0.2) {
            let ascent = vec![Component::Parent; tree.find_path(start, root).len() + 1];
            [ascent, tree.find_path(root, target)].concat()
        } else {
            tree.find_path(start, target)
        };
        // An empty path names no file, so it leaves the directory and enters it again.
        let path = match path.is_empty() {
            true if start == root => vec![Component::Child(root + 2), Component::Parent],
            true => vec![Component::Parent, Component::Child(start)],
            false => path,
        };
        Call { uid, root, start, path, action }
    }

    fn execute_call(&mut self, call: &Call) -> Result<Outcome> {
        let (start, path) = match format_path(&call.path) {
            path if call.start == self.root => (CWD, self.root_path.join(path)),
            path if call.start == self.working_directory => (CWD, path),
            path => (self.descriptors[&call.start].as_fd(), path),
        };
        let identify_node = |stat: Stat| {
            let node = self.tree.inode_numbers.iter().position(|number| *number == stat.st_ino);
            node.map_or(Outcome::UnknownInode(stat.st_ino), Outcome::Reached)
        };
        Ok(match call.action {
            Action::Stat(field) => {
                let stat = system::statat(start, path, AtFlags::empty())?;
                let Outcome::Reached(node) = identify_node(stat) else {
                    return Ok(identify_node(stat));
                };
                let value = match field {
                    Field::Mode => stat.st_mode as usize & 0o7777,
                    Field::Owner => stat.st_uid as usize,
                    _ => stat.st_size as usize,
                };
                Outcome::Value(node, value)
            }
            Action::Open(bits) => {
                let flags = if bits == READ { OFlags::RDONLY } else { OFlags::WRONLY };
                let file = system::openat(start, path, flags | OFlags::CLOEXEC, Mode::empty())?;
                identify_node(system::fstat(file)?)
            }
            Action::Access(bits) => {
                let access = system::Access::from_bits_retain(bits as _);
                system::accessat(start, path, access, AtFlags::empty()).map(|()| Outcome::Done)?
            }
            Action::Chdir => {
                chdir(path)?;
                let outcome = system::statat(CWD, "", AtFlags::EMPTY_PATH).map(identify_node);
                self.working_directory = match outcome {
                    Ok(Outcome::Reached(node)) => node,
                    // No later call starts at an unknown working directory.
                    _ => self.root,
                };
                outcome?
            }
            Action::SeekToEnd => {
                Outcome::Value(call.start, system::seek(start, SeekFrom::End(0))? as usize)
            }
            Action::SetXattr => {
                system::setxattr(path, "user.a", b"", system::XattrFlags::empty())?;
                Outcome::Done
            }
        })
    }

    fn run_calls(mut self, mut random: Random) -> Vec<Record> {
        let (tree, mut records) = (self.tree, Vec::new());
        while !tree.is_finished.load(SeqCst) {
            let call = self.sample_call(&mut random);
            let (outcome, interval) = tree.measure_interval(|| self.execute_call(&call));
            records.push(Record { call, outcome: outcome.unwrap_or_else(Outcome::from), interval });
        }
        records
    }
}

#[derive(Debug)]
struct Record {
    call: Call,
    outcome: Outcome,
    interval: Range<u64>,
}

/// Runs `CALLERS` while a thread on each mount writes `fields`.
fn record_calls(mounts: &Mounts, fields: &[Field]) -> (History, Vec<Record>) {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse::<u64>().unwrap());
    let mut seeds = Random::new(read_variable("FLUSHLINE_MODEL_SEED", 1));
    let round_count = read_variable("FLUSHLINE_MODEL_ROUNDS", 300);
    let get_top = |mount| mounts.path().join(mount).join("top");
    let (tree, barrier) = (&Tree::create(&get_top("a")), &Barrier::new(CALLERS.len() + 2));
    let records = std::thread::scope(|scope| {
        let callers = CALLERS.map(|(mount, uid, confinement)| {
            let random = Random::new(seeds.next_u64());
            scope.spawn(move || {
                let caller = Caller::enter_tree(tree, get_top(mount), uid, confinement);
                barrier.wait();
                caller.unwrap().run_calls(random)
            })
        });
        let writers = ["a", "b"].map(|mount| {
            let mut random = Random::new(seeds.next_u64());
            scope.spawn(move || {
                let descriptors = tree.open_nodes(0, &get_top(mount));
                barrier.wait();
                let descriptors = descriptors.unwrap();
                (0..round_count).for_each(|_| tree.run_round(&descriptors, fields, &mut random));
            })
        });
        let results = writers.map(|writer| writer.join());
        tree.is_finished.store(true, SeqCst);
        assert!(results.iter().all(|result| result.is_ok()), "a writer panicked");
        callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
    });
    let writes = tree
        .registers
        .iter()
        .map(|(key, register)| (*key, std::mem::take(&mut *register.writes.lock().unwrap())));
    (History(writes.collect()), records)
}

fn check_random_calls(fields: &[Field]) {
    let Some(mounts) = Mounts::start("--shards 2 --replicas 1", &[]) else { return };
    let (history, mut records) = record_calls(&mounts, fields);
    let call_count = records.len();
    records.retain(|record| {
        record.outcome != Errno::STALE.into() || !history.has_move_during(&record.interval)
    });
    let (mut determined_count, mut violations) = (0, Vec::new());
    for record in &records {
        let allowed = history.list_allowed_outcomes(&record.call, &record.interval);
        determined_count += usize::from(allowed.len() == 1);
        if !allowed.contains(&record.outcome) {
            violations.push(format!("{record:?}, expected one of {allowed:?}"));
        }
    }
    let stale_count = call_count - records.len();
    println!(
        "{call_count} calls: {determined_count} had one allowed outcome, and {stale_count} gave ESTALE"
    );
    let examples = violations[..violations.len().min(10)].join("\n");
    assert!(violations.is_empty(), "{} violations, such as:\n{examples}", violations.len());
    assert!(determined_count > call_count / 10 && stale_count < call_count / 20);
}

#[test]
fn calls_match_the_model_while_permissions_and_sizes_change() {
    check_random_calls(&[Field::Mode, Field::Mode, Field::Owner, Field::Size]);
}

#[test]
fn calls_match_the_model_while_directories_move() {
    check_random_calls(&[Field::Parent, Field::Parent, Field::Parent, Field::Parent, Field::Mode]);
}
