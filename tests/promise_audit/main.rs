//! A black-box audit of the promises in `docs/semantics.md`, under faults on all shards at once.
//!
//! It uses only the public client and the `cluster`, `fault` and `fsck` commands, and shares no code
//! with the harness or its checker. `FLUSHLINE_AUDIT_SECONDS` sets the minimum duration, and
//! `FLUSHLINE_AUDIT_SEED` the random choices. Every fault script runs at least once.

mod checks;
#[path = "../common/mod.rs"]
mod common;
mod damage;
mod faults;
mod model;
mod record;
mod workloads;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster};
use flushline_client::{Client, Cluster, Config, InodeId, ShardId, WatchEvent};
use flushline_random::Random;
use record::{
    History, Outage, OutageKind, Record, Recorder, Reply, Request, SHARD_COUNT, Workload,
    format_name,
};
use tokio::task::JoinSet;

const WORKLOADS: [Workload; 9] = [
    Workload::SyncWriter,
    Workload::SyncWriter,
    Workload::AsyncWriter,
    Workload::AsyncWriter,
    Workload::AsyncWriter,
    Workload::AsyncWriter,
    Workload::CreateRace,
    Workload::RenameRace,
    Workload::DirectoryMoves,
];

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| {
        text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}, expected an integer"))
    })
}

fn connect_client(cluster_directory: &Path, operation_timeout: Duration) -> Client {
    let cluster = Cluster::load(cluster_directory).unwrap();
    // Small ranges make grants frequent enough for faults to interrupt them.
    Client::new(Config { ids_per_grant: 32, operation_timeout, ..cluster.create_config() }, cluster)
        .unwrap()
}

async fn start_workloads(
    cluster: &TestCluster,
    clients: &[Client],
    is_running: &Arc<AtomicBool>,
    random: &mut Random,
) -> JoinSet<History> {
    let mut tasks = JoinSet::new();
    for (index, workload) in WORKLOADS.into_iter().enumerate() {
        let mut directories = [InodeId::ROOT; SHARD_COUNT];
        for (shard, directory) in directories.iter_mut().enumerate() {
            let name = format_name((index * SHARD_COUNT + shard) as u64);
            let reply = clients[0].mkdir(InodeId::ROOT, name, 0o755, Some(ShardId(shard as u16)));
            *directory = reply.await.unwrap().value.id;
        }
        let context = workloads::Context {
            cluster_directory: cluster.path().to_owned(),
            clients: clients.to_vec(),
            directories,
            random: Mutex::new(Random::new(random.next_u64())),
            calls: Arc::default(),
            is_running: Arc::clone(is_running),
        };
        tasks.spawn(workloads::run_workload(workload, Arc::new(context)));
    }
    tasks
}

/// One thread for each shard takes scripts from a shared, shuffled cycle.
fn inject_faults(cluster: &TestCluster, duration: Duration, random: &mut Random) -> Vec<Outage> {
    let (start, next_index, mut scripts) = (Instant::now(), AtomicUsize::new(0), faults::SCRIPTS);
    random.shuffle(&mut scripts);
    let outages = Mutex::new(Vec::new());
    let run_scripts = |shard, mut random: Random| loop {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        if index >= scripts.len() && start.elapsed() >= duration {
            break;
        }
        std::thread::sleep(Duration::from_millis(random.sample_between(300, 2500)));
        let script = scripts[index % scripts.len()];
        println!("{:?} shard {shard}: {script}", Instant::now());
        let new_outages = faults::run_script(cluster, shard, script, &mut random);
        outages.lock().unwrap().extend(new_outages);
    };
    std::thread::scope(|scope| {
        for shard in 0..SHARD_COUNT {
            let random = Random::new(random.next_u64());
            scope.spawn(move || run_scripts(shard, random));
        }
    });
    println!("fault scripts: {}", next_index.into_inner() - SHARD_COUNT);
    outages.into_inner().unwrap()
}

/// Returns the first idle status, or the last one at the timeout.
fn wait_for_idle_status(cluster: &TestCluster) -> serde_json::Value {
    let start = Instant::now();
    loop {
        let status = cluster.get_status();
        if checks::check_idle_status(&status).is_ok() || start.elapsed() > TIMEOUT {
            return status;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

async fn list_final_entries(client: Client, history: &mut History) {
    let mut session = Recorder::new(client, Arc::default());
    let mut directories = history.directories.to_vec();
    while let Some(directory) = directories.pop() {
        let call = session.execute_request(Request::List(directory)).await;
        let Ok(Reply::Entries(entries)) = &call.result else { panic!("{call:?} failed") };
        for (&name, &inode) in entries {
            let is_new = history.final_entries.insert((directory, name), inode).is_none();
            if is_new && history.workload == Workload::DirectoryMoves {
                directories.push(inode);
            }
        }
        history.calls.push(call);
    }
}

fn record_run(cluster: &TestCluster, duration: Duration, mut random: Random) -> Record {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_time()
        .build()
        .unwrap();
    // They stay connected until the end, so that no disconnect releases a leaked waiter.
    let clients =
        [(); 3].map(|()| connect_client(cluster.path(), Config::DEFAULT_OPERATION_TIMEOUT));
    let is_running = Arc::new(AtomicBool::new(true));
    let tasks = runtime.block_on(start_workloads(cluster, &clients, &is_running, &mut random));
    let outages = inject_faults(cluster, duration, &mut random);
    is_running.store(false, Ordering::Relaxed);
    let mut histories = runtime.block_on(tasks.join_all());
    let idle_status = wait_for_idle_status(cluster);
    for action in ["power-off --strategy lose-all", "power-on"] {
        for shard in 0..SHARD_COUNT {
            cluster.run(&format!("fault {action} --shard {shard} --replica all"));
        }
    }
    for history in &mut histories {
        runtime.block_on(list_final_entries(
            connect_client(cluster.path(), Config::DEFAULT_OPERATION_TIMEOUT),
            history,
        ));
    }
    let output = cluster.build_command("fsck").output().unwrap();
    let fsck_result = if output.status.success() { Ok(()) } else { Err(format!("{output:?}")) };
    Record { histories, outages, idle_status, fsck_result }
}

/// Prints what the run exercised, and fails if a check had nothing to examine.
fn assert_coverage(record: &Record) {
    let count_calls = |predicate: &dyn Fn(&record::Call) -> bool| {
        record.list_calls().filter(|call| predicate(call)).count()
    };
    let count_affected_calls = |kind| {
        let outages = record.outages.iter().filter(|outage| outage.kind == kind);
        outages.map(|outage| count_calls(&|call| checks::is_affected(call, outage))).sum()
    };
    let watches = record.histories.iter().flat_map(|history| &history.watches);
    let events = watches.flat_map(|watch| &watch.1);
    for (description, count) in [
        ("calls", record.list_calls().count()),
        (
            "renames",
            count_calls(&|call| {
                matches!(call.request, Request::Rename { .. }) && call.result.is_ok()
            }),
        ),
        ("provisional replies", count_calls(&|call| call.is_provisional)),
        ("notices", events.filter(|event| event.1 != WatchEvent::Gap).count()),
        ("calls to a frozen shard", count_affected_calls(OutageKind::Frozen)),
        ("calls without a quorum", count_affected_calls(OutageKind::NoQuorum)),
        ("calls during a flush stall", count_affected_calls(OutageKind::NoFlush)),
    ] {
        println!("{description}: {count}");
        assert!(count > 0, "the run had no {description}");
    }
    // A loss needs a competitor to precede the replay, which a short run cannot guarantee.
    println!("lost provisional mutations: {}", count_calls(&|call| call.is_lost));
}

#[test]
fn promises_hold_under_faults() {
    let duration = Duration::from_secs(read_variable("FLUSHLINE_AUDIT_SECONDS", 15));
    let random = Random::new(read_variable("FLUSHLINE_AUDIT_SEED", 1));
    let cluster =
        TestCluster::start(&format!("--shards {SHARD_COUNT} --replicas 3 --disk simulated"));
    let record = record_run(&cluster, duration, random);
    let violations: Vec<_> = checks::CHECKS
        .iter()
        .filter_map(|(promise, check)| Some(format!("{promise}: {}", check(&record).err()?)))
        .collect();
    assert!(violations.is_empty(), "violations:\n{}", violations.join("\n"));
    assert_coverage(&record);
    damage::assert_damage_is_detected(&record);
}
