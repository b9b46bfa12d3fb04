//! The workload for cached paths. One writer renames and chmods the ancestors of a few directories,
//! and replaces a symlink to them, while readers on every interface resolve their paths.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use flushline_client::{
    AttributeChanges, Client, Credentials, Errno, FinalSymlink, InodeId, Layout, Name,
};
use flushline_random::Random;
use serde_json::json;

use crate::Environment;
use crate::common::{BackgroundProcess, TIMEOUT};
use crate::interfaces::{parse_batch_error, parse_batch_id, parse_io_error};
use crate::record::{EntryKey, Recorder, Reply, Request, format_name};
use crate::walks::{Change, PathError, PathHistory, Resolution, SYMLINK_NAME, Tree};

const ROOT_NAME: &str = "paths";
const DEPTH: usize = 3;
/// It owns no directory, so mode 700 denies it the search.
const READER_UID: u32 = 1000;

/// The two directories of one depth have two of three possible entries.
struct Level {
    used_keys: [EntryKey; 2],
    free_key: EntryKey,
}

/// What the writer and the readers tell each other. The check does not use it.
struct Progress {
    valid_paths: Mutex<[Vec<u64>; 2]>,
    resolution_count: AtomicU64,
}

enum Reader {
    Library(Client),
    Batch(BackgroundProcess),
    Mount(PathBuf),
    /// A shell of [`READER_UID`] that runs `stat` on each line of its input.
    UnprivilegedMount(PathBuf, BackgroundProcess),
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn format_path(names: &[u64]) -> String {
    names.iter().fold(ROOT_NAME.into(), |path, name| format!("{path}/{name}"))
}

impl Reader {
    /// Returns the inode of `path`, which is a new file if `is_create`.
    fn resolve_path(
        &mut self,
        environment: &Environment,
        path: &str,
        is_create: bool,
    ) -> Result<InodeId, PathError> {
        let absolute_path = format!("/{path}");
        let result = match self {
            Self::Library(client) => environment.runtime.block_on(async {
                Ok(if is_create {
                    client.create_file(absolute_path, 0o644).await?.value.id
                } else {
                    client.stat_path(absolute_path, FinalSymlink::follow_if(true)).await?.id
                })
            }),
            Self::Batch(process) => {
                let operation = if is_create { "create" } else { "stat" };
                let caller = json!({"uid": READER_UID, "gid": READER_UID, "groups": []});
                let reply =
                    process.call(json!({"op": operation, "path": absolute_path, "caller": caller}));
                parse_batch_error(&reply).map(|()| parse_batch_id(&reply))
            }
            Self::Mount(mountpoint) => {
                let path = mountpoint.join(path);
                let result = if is_create {
                    File::create_new(path).and_then(|file| file.metadata())
                } else {
                    path.metadata()
                };
                match result {
                    Ok(metadata) => Ok(InodeId(metadata.ino())),
                    Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => {
                        return Err(PathError::Stale);
                    }
                    Err(error) => Err(parse_io_error(&error)),
                }
            }
            Self::UnprivilegedMount(mountpoint, shell) => {
                writeln!(
                    shell.child.stdin.as_mut().unwrap(),
                    "{}",
                    mountpoint.join(path).display()
                )
                .unwrap();
                match shell.read_line(TIMEOUT).expect("stat did not return") {
                    line if line.ends_with("Stale file handle") => return Err(PathError::Stale),
                    line if line.ends_with("Permission denied") => Err(Errno::EACCES.into()),
                    line if line.ends_with("No such file or directory") => {
                        Err(Errno::ENOENT.into())
                    }
                    line => Ok(InodeId(
                        line.parse().unwrap_or_else(|_| panic!("stat printed {line:?}")),
                    )),
                }
            }
        };
        result.map_err(PathError::Client)
    }
}

fn open_readers(environment: &Environment) -> Vec<(&'static str, Reader)> {
    let caller = Credentials { uid: READER_UID, gid: READER_UID, groups: Vec::new() };
    let mut readers = vec![("fs batch", Reader::Batch(environment.cluster.start_batch_client()))];
    // The first client is also the writer's.
    for client in &environment.clients[..2] {
        readers
            .push(("library", Reader::Library(client.open_session().with_caller(caller.clone()))));
    }
    for mountpoint in &environment.mountpoints {
        readers.push(("mount", Reader::Mount(mountpoint.clone())));
        if is_root() {
            let mut command = Command::new("sh");
            command.args(["-c", r#"while read -r path; do stat -c %i "$path" 2>&1; done"#]);
            command.env("LC_ALL", "C").current_dir("/").uid(READER_UID).gid(READER_UID);
            let reader = Reader::UnprivilegedMount(
                mountpoint.clone(),
                BackgroundProcess::spawn(&mut command),
            );
            readers.push(("unprivileged mount", reader));
        }
    }
    readers
}

async fn create_tree(client: &Client) -> (Tree, Vec<Level>) {
    let reply = client.mkdir(InodeId::ROOT, Name::new(ROOT_NAME).unwrap(), 0o755, None).await;
    let root = reply.unwrap().value.id;
    client.symlink(root, format_name(SYMLINK_NAME), "0").await.unwrap();
    let mut tree =
        Tree { root, entries: [].into(), private_directories: [].into(), symlink_target: 0 };
    let (mut levels, mut parents) = (Vec::new(), [root; 2]);
    for _ in 0..DEPTH {
        let level =
            Level { used_keys: [(parents[0], 0), (parents[1], 1)], free_key: (parents[0], 2) };
        for (index, key) in level.used_keys.into_iter().enumerate() {
            let layout = Layout { stripe_count: 1 + index as u16, first_shard: None };
            let reply = client.mkdir_with_layout(key.0, format_name(key.1), 0o777, layout).await;
            parents[index] = reply.unwrap().value.id;
            tree.entries.insert(key, parents[index]);
        }
        levels.push(level);
    }
    (tree, levels)
}

/// Applies one random change to the cluster and to `tree`. A rename or chmod uses `mountpoint`, if given.
async fn change_tree(
    client: &Client,
    mountpoint: Option<&Path>,
    tree: &mut Tree,
    levels: &mut [Level],
    random: &mut Random,
) {
    let (depth, index) =
        (random.sample_below(DEPTH as u64) as usize, random.sample_below(2) as usize);
    let get_mount_path =
        |key| mountpoint.map(|mountpoint| mountpoint.join(format_path(&tree.get_names(key))));
    match random.sample_below(6) {
        0 => {
            let [name, temporary_name] = [SYMLINK_NAME, SYMLINK_NAME + 1].map(format_name);
            tree.symlink_target = levels[0].used_keys[index].1;
            client
                .symlink(tree.root, temporary_name.clone(), tree.symlink_target.to_string())
                .await
                .unwrap();
            client.rename(tree.root, temporary_name, tree.root, name, false).await.unwrap();
        }
        // The deepest directories stay writable, so that a create has the errors of a stat of its parent.
        1..4 if depth < DEPTH - 1 => {
            let key = levels[depth].used_keys[index];
            let (directory, is_private) = (tree.entries[&key], random.sample_below(4) == 0);
            let mode: u16 = if is_private { 0o700 } else { 0o777 };
            let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
            match get_mount_path(key) {
                Some(path) => {
                    fs::set_permissions(path, Permissions::from_mode(mode.into())).unwrap()
                }
                None => _ = client.setattr(directory, changes).await.unwrap(),
            }
            tree.private_directories.remove(&directory);
            tree.private_directories.extend(is_private.then_some(directory));
        }
        _ => {
            let level = &mut levels[depth];
            let (source, target) = (level.used_keys[index], level.free_key);
            let [name, new_name] = [source.1, target.1].map(format_name);
            match get_mount_path(source).zip(get_mount_path(target)) {
                Some((path, new_path)) => fs::rename(path, new_path).unwrap(),
                None => _ = client.rename(source.0, name, target.0, new_name, true).await.unwrap(),
            }
            (level.used_keys[index], level.free_key) = (target, source);
            let directory = tree.entries.remove(&source).unwrap();
            tree.entries.insert(target, directory);
        }
    }
}

/// Repeats each path a few times, so that it is cached when an ancestor changes.
fn run_reader(
    environment: &Environment,
    (interface, mut reader): (&'static str, Reader),
    progress: &Progress,
    mut random: Random,
) -> Vec<Resolution> {
    let (mut resolutions, mut names) = (Vec::<Resolution>::new(), Vec::new());
    let is_privileged = matches!(reader, Reader::Mount(_)) && is_root();
    while environment.is_running() {
        let has_failed = resolutions.last().is_some_and(|resolution| resolution.result.is_err());
        if names.is_empty() || random.sample_below(if has_failed { 2 } else { 8 }) == 0 {
            names = progress.valid_paths.lock().unwrap()[random.sample_below(2) as usize].clone();
            if random.sample_below(4) == 0 {
                names[0] = SYMLINK_NAME;
            }
        }
        let is_create =
            !matches!(reader, Reader::UnprivilegedMount(..)) && random.sample_below(8) == 0;
        let file_name = is_create.then(|| random.next_u64());
        let path = format_path(&[&names, file_name.as_slice()].concat());
        let start = Instant::now();
        let result = reader.resolve_path(environment, &path, is_create);
        let (names, end) = (names.clone(), Instant::now());
        resolutions.push(Resolution {
            interface,
            is_privileged,
            names,
            file_name,
            result,
            start,
            end,
        });
        progress.resolution_count.fetch_add(1, Ordering::Relaxed);
        environment.sleep_between(0, 20, &mut random);
    }
    resolutions
}

/// Replaces the result of each create by the directory that has the new file.
async fn locate_files(client: Client, directories: [InodeId; 2], resolutions: &mut [Resolution]) {
    let (mut session, mut parents) = (Recorder::new(client, Default::default()), BTreeMap::new());
    for directory in directories {
        let call = session.execute_request(Request::List(directory)).await;
        let Ok(Reply::Entries(entries)) = call.result else { panic!("{call:?} failed") };
        parents.extend(entries.into_iter().map(|entry| (entry, directory)));
    }
    for resolution in resolutions {
        if let (Some(name), Ok(inode)) = (resolution.file_name, &mut resolution.result) {
            *inode = parents.remove(&(name, *inode)).unwrap_or(*inode);
        }
    }
    assert!(parents.is_empty(), "no successful create explains {parents:?}");
}

pub fn run_workload(environment: &Environment, mut random: Random) -> PathHistory {
    let client = environment.clients[0].open_session().with_caller(Credentials::default());
    let start = Instant::now();
    let (mut tree, mut levels) = environment.runtime.block_on(create_tree(&client));
    let mut changes = vec![Change { start, end: start, tree: tree.clone() }];
    let list_paths =
        |tree: &Tree, levels: &[Level]| levels[DEPTH - 1].used_keys.map(|key| tree.get_names(key));
    let valid_paths = Mutex::new(list_paths(&tree, &levels));
    let progress = &Progress { valid_paths, resolution_count: AtomicU64::new(0) };
    let mut resolutions: Vec<_> = std::thread::scope(|scope| {
        let spawn_reader = |reader| {
            let random = Random::new(random.next_u64());
            scope.spawn(move || run_reader(environment, reader, progress, random))
        };
        let threads: Vec<_> = open_readers(environment).into_iter().map(spawn_reader).collect();
        while environment.is_running() {
            let mountpoint = environment.mountpoints.get(random.sample_below(4) as usize);
            let (mountpoint, start) =
                (mountpoint.filter(|_| is_root()).map(PathBuf::as_path), Instant::now());
            environment.runtime.block_on(change_tree(
                &client,
                mountpoint,
                &mut tree,
                &mut levels,
                &mut random,
            ));
            changes.push(Change { start, end: Instant::now(), tree: tree.clone() });
            *progress.valid_paths.lock().unwrap() = list_paths(&tree, &levels);
            // A resolution that overlaps no change has only one valid result.
            let get_count = || progress.resolution_count.load(Ordering::Relaxed);
            let min_count = get_count() + random.sample_below(2) * random.sample_below(32);
            while environment.is_running() && get_count() < min_count {
                environment.sleep_between(1, 5, &mut random);
            }
        }
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let directories = levels[DEPTH - 1].used_keys.map(|key| tree.entries[&key]);
    environment.runtime.block_on(locate_files(client, directories, &mut resolutions));
    PathHistory { changes, resolutions }
}
