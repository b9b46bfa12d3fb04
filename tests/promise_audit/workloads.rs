//! The load. Each workload has its own directories, so its history can be checked alone.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use flushline_client::{Client, Durability, InodeId, ShardId, WatchEvent, Watcher};
use flushline_random::Random;
use tokio::task::JoinSet;

use crate::common::{BackgroundProcess, TIMEOUT, build_command};
use crate::connect_client;
use crate::interfaces::{DirectoryNames, PathClient};
use crate::record::{
    Call, Directories, EntryKey, History, Interface, Recorder, Reply, Request, SHARD_COUNT,
    Workload, parse_name,
};

/// Small, so that errors and replacing renames are frequent.
const NAMES_PER_DIRECTORY: u64 = 3;
/// Name `DEPENDENT_OFFSET + n` is a hard link to the inode that a lookup of name `n` returned.
const DEPENDENT_OFFSET: u64 = 1 << 32;
/// A notice of this name or a greater one ends a watcher.
const FIRST_SENTINEL: u64 = 1 << 33;
/// Shorter than every outage.
const SHORT_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Context {
    pub interface: Interface,
    /// That of `fs batch`.
    pub concurrency: usize,
    /// Sessions use them in turn.
    pub mountpoints: Vec<PathBuf>,
    pub session_count: AtomicUsize,
    /// It grows when `cluster add-shards` has returned.
    pub shard_count: Arc<AtomicUsize>,
    pub directory_names: DirectoryNames,
    pub cluster_directory: PathBuf,
    /// Each has its own connections and id ranges.
    pub clients: Vec<Client>,
    /// Half of the sessions use it. Each of its results comes from a server.
    pub client_without_leases: Client,
    pub directories: Directories,
    pub random: Mutex<Random>,
    pub calls: Arc<Mutex<Vec<Call>>>,
    pub is_running: Arc<AtomicBool>,
}

impl Context {
    fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }

    fn sample_below(&self, bound: u64) -> u64 {
        self.random.lock().unwrap().sample_below(bound)
    }

    fn sample_element<T: Clone>(&self, elements: &[T]) -> T {
        elements[self.sample_below(elements.len() as u64) as usize].clone()
    }

    fn sample_key(&self) -> EntryKey {
        (self.sample_element(&self.directories), self.sample_below(NAMES_PER_DIRECTORY))
    }

    fn sample_shard(&self) -> ShardId {
        ShardId(self.sample_below(self.shard_count.load(Ordering::Relaxed) as u64) as u16)
    }

    /// Consecutive names are on different shards, or mostly on different stripes of one directory.
    fn get_key(&self, name: u64) -> EntryKey {
        let run_length = if self.directories[0].is_striped() { 8 } else { 1 };
        (self.directories[name as usize / run_length % SHARD_COUNT], name)
    }

    fn open_session(&self, durability: Durability) -> Recorder {
        let has_leases = self.sample_below(2) == 0;
        let client = if has_leases {
            &self.sample_element(&self.clients)
        } else {
            &self.client_without_leases
        };
        let mut session =
            Recorder::new(client.open_session().with_durability(durability), self.calls.clone());
        session.has_leases = has_leases;
        session.path_client =
            self.open_path_client(durability).map(|client| (client, self.directory_names.clone()));
        session
    }

    fn open_path_client(&self, durability: Durability) -> Option<PathClient> {
        match self.interface {
            Interface::Library => None,
            Interface::Batch => {
                let mut command = build_command(&format!(
                    "fs batch --concurrency {} --cluster",
                    self.concurrency
                ));
                let process = BackgroundProcess::spawn(command.arg(&self.cluster_directory));
                Some(PathClient::Batch(process, durability))
            }
            Interface::Mount => {
                let index = self.session_count.fetch_add(1, Ordering::Relaxed);
                Some(PathClient::Mount(self.mountpoints[index % self.mountpoints.len()].clone()))
            }
        }
    }

    fn supports_inode_ids(&self) -> bool {
        self.interface == Interface::Library
    }

    async fn sleep_below(&self, bound_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.sample_below(bound_ms))).await;
    }
}

/// Returns the history without its `final_entries`.
pub async fn run_workload(workload: Workload, context: Arc<Context>) -> History {
    let (mut tasks, mut watches) = (JoinSet::new(), Vec::new());
    let mut session = context.open_session(Durability::Sync);
    match workload {
        Workload::SyncWriter | Workload::AsyncWriter => {
            let is_sync = workload == Workload::SyncWriter;
            let durability = if is_sync { Durability::Sync } else { Durability::Async };
            tasks.spawn(run_writer(context.clone(), durability));
            (0..3).for_each(|_| _ = tasks.spawn(run_reader(context.clone())));
        }
        Workload::SyncPipeline => run_pipeline(&context, Durability::Sync).await,
        Workload::AsyncPipeline => run_pipeline(&context, Durability::Async).await,
        Workload::CreateRace => watches = run_create_races(&context).await,
        Workload::Timeouts => run_timeouts(&context).await,
        Workload::RenameRace => {
            session.execute_request(Request::Create(context.get_key(0))).await;
            (0..4).for_each(|_| _ = tasks.spawn(move_token(context.clone())));
            if context.directories[0].is_striped() {
                tasks.spawn(run_reader(context.clone()));
            }
        }
        Workload::DirectoryMoves => {
            let mut inodes = Vec::new();
            for name in 0..6 {
                let request = Request::Mkdir(context.get_key(name), context.sample_shard());
                inodes.push(session.execute_request(request).await.get_saved_inode().unwrap());
            }
            (0..4).for_each(|_| _ = tasks.spawn(move_directories(context.clone(), inodes.clone())));
        }
    }
    tasks.join_all().await;
    let mut calls = std::mem::take(&mut *context.calls.lock().unwrap());
    calls.sort_by_key(|call| call.start);
    History { workload, directories: context.directories, calls, watches, final_entries: [].into() }
}

async fn run_writer(context: Arc<Context>, durability: Durability) {
    let mut session = context.open_session(durability);
    let first_call = session.execute_request(Request::Create(context.sample_key())).await;
    let (mut inode, mut is_removed) = (first_call.get_saved_inode().unwrap(), false);
    for size in (1..).take_while(|_| context.is_running()) {
        let key = context.sample_key();
        let request = match context.sample_below(16) {
            0..3 => Request::Create(key),
            3 => Request::Mkdir(key, context.sample_shard()),
            4 => Request::Link(key, inode),
            5..7 => Request::Unlink(key),
            7..9 => Request::Rmdir(key),
            choice @ 9..12 => Request::Rename {
                source: key,
                target: context.sample_key(),
                no_replace: choice == 9,
            },
            12..15 => Request::SetSize(inode, size),
            _ => Request::Fsync,
        };
        if matches!(request, Request::Link(..) | Request::SetSize(..))
            && !context.supports_inode_ids()
        {
            continue;
        }
        // A provisional change of a pinned inode may be lost with its pin.
        let call = if is_removed && matches!(request, Request::SetSize(..)) {
            session.execute_sync_request(request).await
        } else {
            session.execute_request(request).await
        };
        if let Some(id) = call.get_saved_inode() {
            inode = id;
            is_removed = match request {
                Request::SetSize(..) => is_removed,
                _ => matches!(request, Request::Unlink(_)),
            };
        }
        context.sleep_below(2).await;
    }
    session.execute_request(Request::Fsync).await;
}

async fn run_pipeline(context: &Context, durability: Durability) {
    let mut session = context.open_session(durability);
    let sample_request = |_| {
        let (key, target) = (context.sample_key(), context.sample_key());
        context.sample_element(&[
            Request::Create(key),
            Request::Mkdir(key, context.sample_shard()),
            Request::Unlink(key),
            Request::Rmdir(key),
            Request::Rename { source: key, target, no_replace: false },
            Request::Lookup(key),
            Request::Getattr(key.0),
        ])
    };
    while context.is_running() {
        let requests: Vec<_> =
            (0..2 * context.concurrency).map(sample_request).chain([Request::Fsync]).collect();
        tokio::task::block_in_place(|| session.execute_pipelined_requests(&requests));
        context.sleep_below(20).await;
    }
}

async fn run_reader(context: Arc<Context>) {
    let mut session = context.open_session(Durability::Sync);
    while context.is_running() {
        let key = context.sample_key();
        let requests = [Request::Lookup(key), Request::List(key.0), Request::Getattr(key.0)];
        let call = session.execute_request(context.sample_element(&requests)).await;
        if let Some(inode) = call.get_saved_inode()
            && context.supports_inode_ids()
        {
            session.execute_request(Request::Getattr(inode)).await;
        }
        context.sleep_below(3).await;
    }
}

/// An open loop, so that requests also start during each fault. On mounts, where each pending call
/// blocks a thread, it is a closed loop.
async fn run_create_races(context: &Arc<Context>) -> Vec<(InodeId, Vec<(Instant, WatchEvent)>)> {
    let (mut tasks, mut watchers, mut watches) = (JoinSet::new(), Vec::new(), Vec::new());
    for directory in context.directories {
        let watcher = context.clients[0].watch(directory).await.unwrap();
        watchers.push((directory, tokio::spawn(collect_events(watcher))));
    }
    for name in (0..).take_while(|_| context.is_running()) {
        tasks.spawn(create_name(context.clone(), name, 1));
        if context.interface == Interface::Mount {
            create_name(context.clone(), name, 1).await;
            tasks.join_next().await.unwrap().unwrap();
        } else {
            tasks.spawn(create_name(context.clone(), name, context.sample_element(&[1, 50, 1000])));
        }
        context.sleep_below(20).await;
    }
    tasks.join_all().await;
    let mut session = context.open_session(Durability::Sync);
    for (directory, watcher) in watchers {
        let start = Instant::now();
        for name in (FIRST_SENTINEL..).take_while(|_| !watcher.is_finished()) {
            assert!(start.elapsed() < TIMEOUT, "the watcher of {directory:?} receives no notice");
            session.execute_request(Request::Create((directory, name))).await;
            context.sleep_below(20).await;
        }
        watches.push((directory, watcher.await.unwrap()));
    }
    watches
}

async fn collect_events(mut watcher: Watcher) -> Vec<(Instant, WatchEvent)> {
    let mut events = vec![(Instant::now(), WatchEvent::Gap)];
    loop {
        let event = watcher.receive_event().await.unwrap();
        events.push((Instant::now(), event.clone()));
        match event {
            WatchEvent::Changed(notice) if parse_name(&notice.name) < FIRST_SENTINEL => {}
            WatchEvent::Gap => {}
            _ => return events,
        }
    }
}

async fn create_name(context: Arc<Context>, name: u64, max_delay_ms: u64) {
    context.sleep_below(max_delay_ms).await;
    let durability = context.sample_element(&[Durability::Sync, Durability::Async]);
    let (mut session, key) = (context.open_session(durability), context.get_key(name));
    if context.sample_below(4) > 0 {
        session.execute_request(Request::Create(key)).await;
    } else if let Some(inode) =
        session.execute_request(Request::Lookup(key)).await.get_saved_inode()
    {
        let dependent_key = context.get_key(DEPENDENT_OFFSET + name);
        session.execute_request(Request::Link(dependent_key, inode)).await;
    }
    context.sleep_below(max_delay_ms).await;
    session.execute_request(Request::Fsync).await;
}

/// Creates names with [`SHORT_TIMEOUT`], and repeats fsync until it knows their outcomes.
async fn run_timeouts(context: &Arc<Context>) {
    let client = connect_client(&context.cluster_directory, SHORT_TIMEOUT);
    let mut tasks = JoinSet::new();
    let mut spawn_request = |request| {
        let mut session = context.open_session(Durability::Sync);
        tasks.spawn(async move { session.execute_request(request).await });
    };
    for first_name in (0..).step_by(2).take_while(|_| context.is_running()) {
        let durability = context.sample_element(&[Durability::Sync, Durability::Async]);
        let mut session = Recorder::new(client.with_durability(durability), context.calls.clone());
        let keys = [first_name, first_name + 1].map(|name| (context.sample_key().0, name));
        for key in keys {
            session.execute_request(Request::Create(key)).await;
            if context.sample_below(2) == 0 {
                spawn_request(Request::Mkdir(key, key.0.shard()));
            }
        }
        let start = Instant::now();
        while let Err(error) = session.execute_request(Request::Fsync).await.result {
            assert!(start.elapsed() < TIMEOUT, "fsync still fails with {error:?}");
        }
        keys.into_iter().map(Request::Lookup).for_each(&mut spawn_request);
        context.sleep_below(10).await;
    }
    tasks.join_all().await;
}

/// Finds the workload's only file, and increments its name, which moves it to the next shard.
async fn move_token(context: Arc<Context>) {
    let mut session = context.open_session(Durability::Sync);
    while context.is_running() {
        let request = Request::List(context.sample_element(&context.directories));
        if let Ok(Reply::Entries(entries)) = session.execute_request(request).await.result {
            for name in entries.into_keys() {
                let (source, target) = (context.get_key(name), context.get_key(name + 1));
                let waiters = [source, target]
                    .map(|key| tokio::spawn(abandon_lock_wait(context.clone(), key)));
                session.execute_request(Request::Rename { source, target, no_replace: true }).await;
                waiters.iter().for_each(|waiter| waiter.abort());
            }
        }
        context.sleep_below(3).await;
    }
}

/// Queues behind a rename of `key` that has stalled, and disconnects. The request is not recorded,
/// because it fails whether or not `key` exists.
async fn abandon_lock_wait(context: Arc<Context>, key: EntryKey) {
    tokio::time::sleep(Duration::from_millis(100)).await;
    let timeout = Duration::from_millis(1 + context.sample_below(30));
    let client = connect_client(&context.cluster_directory, timeout);
    let request = Request::Rename { source: key, target: key, no_replace: true };
    Recorder::new(client, Arc::default()).execute_request(request).await;
}

/// Concurrent moves try to form a cycle. The name of a directory is its index in `inodes`.
async fn move_directories(context: Arc<Context>, inodes: Vec<InodeId>) {
    let mut session = context.open_session(Durability::Sync);
    let new_parents = [&inodes[..], &context.directories].concat();
    while context.is_running() {
        let name = context.sample_below(inodes.len() as u64);
        let call = session.execute_request(Request::LookupParent(inodes[name as usize])).await;
        if let Some(parent) = call.get_saved_inode() {
            let (source, target) = ((parent, name), (context.sample_element(&new_parents), name));
            session.execute_request(Request::Rename { source, target, no_replace: true }).await;
        }
        context.sleep_below(5).await;
    }
}
