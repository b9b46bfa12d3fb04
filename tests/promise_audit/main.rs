//! A black-box audit of the promises in `docs/spec/semantics.md`, under faults on all shards at once.
//!
//! It uses only the public client, `fs batch`, two mounts and the operator's commands, and shares no
//! code with the harness or its checker. `FLUSHLINE_AUDIT_SECONDS` sets the minimum duration, and
//! `FLUSHLINE_AUDIT_SEED` the random choices. Every fault occurs at least once. With the feature `mutants`,
//! `FLUSHLINE_MUTANT` activates a seeded bug in all processes.

mod acls;
mod backups;
mod changelog;
mod checks;
#[path = "../common/mod.rs"]
mod common;
mod damage;
mod data;
mod faults;
mod features;
mod fences;
mod file_locks;
mod fsync;
mod imports;
mod interfaces;
mod leases;
mod maintenance;
mod model;
mod paths;
mod pins;
mod quotas;
mod record;
mod walks;
mod workloads;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use common::{TIMEOUT, TestAgents, TestCluster};
use flushline_client::{
    Client, Cluster, Config, Failure, InodeId, Layout, LeasePolicy, ShardId, WatchEvent,
};
use flushline_random::Random;
use interfaces::Mount;
use record::{
    FaultLog, History, Interface, OutageKind, Record, Recorder, Reply, Request, SHARD_COUNT,
    Workload, find_stripe, format_name, get_command_result,
};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

const WORKLOADS: &[(Workload, Interface)] = &[
    (Workload::SyncWriter, Interface::Library),
    (Workload::SyncWriter, Interface::Library),
    (Workload::AsyncWriter, Interface::Library),
    (Workload::AsyncWriter, Interface::Library),
    (Workload::AsyncWriter, Interface::Library),
    (Workload::AsyncWriter, Interface::Library),
    (Workload::CreateRace, Interface::Library),
    (Workload::RenameRace, Interface::Library),
    (Workload::DirectoryMoves, Interface::Library),
    (Workload::Timeouts, Interface::Library),
    (Workload::Timeouts, Interface::Library),
    (Workload::Timeouts, Interface::Library),
    (Workload::SyncWriter, Interface::Batch),
    (Workload::AsyncWriter, Interface::Batch),
    (Workload::SyncWriter, Interface::Mount),
    (Workload::CreateRace, Interface::Mount),
    (Workload::RenameRace, Interface::Mount),
    (Workload::SyncPipeline, Interface::Batch),
    (Workload::AsyncPipeline, Interface::Batch),
];

/// Their directories have a stripe on each initial shard.
const STRIPED_WORKLOADS: &[(Workload, Interface)] = &[
    (Workload::AsyncWriter, Interface::Library),
    (Workload::CreateRace, Interface::Library),
    (Workload::RenameRace, Interface::Library),
    (Workload::AsyncPipeline, Interface::Batch),
    (Workload::RenameRace, Interface::Mount),
];

/// What the workloads and the faults of one run share.
struct Environment<'a> {
    cluster: &'a TestCluster,
    runtime: &'a Runtime,
    clients: &'a [Client],
    client_without_leases: &'a Client,
    mountpoints: Vec<PathBuf>,
    shard_count: Arc<AtomicUsize>,
    is_running: Arc<AtomicBool>,
}

impl Environment<'_> {
    fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }

    /// Returns early when the load ends.
    fn sleep_between(&self, min_ms: u64, max_ms: u64, random: &mut Random) {
        let deadline =
            Instant::now() + Duration::from_millis(random.sample_between(min_ms, max_ms));
        while self.is_running()
            && let Some(delay) = deadline.checked_duration_since(Instant::now())
        {
            std::thread::sleep(delay.min(Duration::from_millis(100)));
        }
    }
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| {
        text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}, expected an integer"))
    })
}

fn format_cluster_options() -> String {
    format!("--shards {SHARD_COUNT} --replicas 3 --disk simulated")
}

fn connect_client(cluster_directory: &Path, operation_timeout: Duration) -> Client {
    let cluster = Cluster::load(cluster_directory).unwrap();
    // Small ranges make grants frequent enough for faults to interrupt them.
    Client::new(Config { ids_per_grant: 32, operation_timeout, ..cluster.create_config() }, cluster)
        .unwrap()
}

fn connect_client_without_leases(cluster_directory: &Path) -> Client {
    let cluster = Cluster::load(cluster_directory).unwrap();
    let config =
        Config { ids_per_grant: 32, lease_policy: LeasePolicy::Never, ..cluster.create_config() };
    Client::new(config, cluster).unwrap()
}

async fn start_workloads(environment: &Environment<'_>, random: &mut Random) -> JoinSet<History> {
    let Environment { cluster, clients, mountpoints, shard_count, is_running, .. } = environment;
    let mut tasks = JoinSet::new();
    for (index, &(workload, interface)) in WORKLOADS.iter().chain(STRIPED_WORKLOADS).enumerate() {
        if interface == Interface::Mount && mountpoints.is_empty() {
            continue;
        }
        let first_name = (index * SHARD_COUNT) as u64;
        let stripe_count = if index < WORKLOADS.len() { 1 } else { SHARD_COUNT as u16 };
        let mut directories = [InodeId::ROOT; SHARD_COUNT];
        for (shard, directory) in directories.iter_mut().enumerate() {
            let name = format_name(first_name + shard as u64);
            let first_shard = (stripe_count == 1).then_some(ShardId(shard as u16));
            let layout = Layout { stripe_count, first_shard };
            let reply = clients[0].mkdir_with_layout(InodeId::ROOT, name, 0o755, layout);
            *directory = reply.await.unwrap().value.id;
        }
        let is_pipeline = matches!(workload, Workload::SyncPipeline | Workload::AsyncPipeline);
        let context = workloads::Context {
            interface,
            concurrency: if is_pipeline { 16 } else { 1 },
            shard_count: Arc::clone(shard_count),
            mountpoints: mountpoints.clone(),
            session_count: AtomicUsize::new(0),
            directory_names: directories.into_iter().zip(first_name..).collect(),
            cluster_directory: cluster.path().to_owned(),
            clients: clients.to_vec(),
            client_without_leases: environment.client_without_leases.clone(),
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
fn run_scripts(
    cluster: &TestCluster,
    scripts: &[&str],
    duration: Duration,
    random: &mut Random,
) -> Vec<FaultLog> {
    let (start, next_index, mut scripts) = (Instant::now(), AtomicUsize::new(0), scripts.to_vec());
    random.shuffle(&mut scripts);
    let logs = Mutex::new(Vec::new());
    let run_on_shard = |shard, mut random: Random| loop {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        if index >= scripts.len() && start.elapsed() >= duration {
            break;
        }
        std::thread::sleep(Duration::from_millis(random.sample_between(300, 2500)));
        let script = scripts[index % scripts.len()];
        println!("fault: {:?} shard {shard}: {script}", Instant::now());
        let log = faults::run_script(cluster, shard, script, &mut random);
        logs.lock().unwrap().push(log);
    };
    std::thread::scope(|scope| {
        for shard in 0..SHARD_COUNT {
            let random = Random::new(random.next_u64());
            scope.spawn(move || run_on_shard(shard, random));
        }
    });
    logs.into_inner().unwrap()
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

/// `inject_faults` runs during the load, for at least the duration that it is given.
fn record_run(
    cluster: &TestCluster,
    inject_faults: impl FnOnce(&Environment, Duration, &mut Random) -> Vec<FaultLog>,
) -> Record {
    let duration = Duration::from_secs(read_variable("FLUSHLINE_AUDIT_SECONDS", 15));
    if let Ok(name) = std::env::var("FLUSHLINE_MUTANT") {
        name.parse::<flushline_faults::Mutant>().unwrap().activate_in_process().unwrap();
    }
    let mut random = Random::new(read_variable("FLUSHLINE_AUDIT_SEED", 1));
    let first_terms = [0, 1, 2].map(|shard| faults::sample_term(cluster, shard).1);
    faults::create_probe_directories(cluster);
    let mounts = if Mount::is_supported() {
        vec![Mount::start(cluster), Mount::start(cluster)]
    } else {
        common::report_skipped_test("the audit of mounts needs access to /dev/fuse");
        Vec::new()
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_time()
        .build()
        .unwrap();
    // They stay connected until the end, so that no disconnect releases a leaked waiter.
    let clients =
        [(); 3].map(|()| connect_client(cluster.path(), Config::DEFAULT_OPERATION_TIMEOUT));
    let environment = &Environment {
        cluster,
        runtime: &runtime,
        clients: &clients,
        client_without_leases: &connect_client_without_leases(cluster.path()),
        mountpoints: mounts.iter().map(|mount| mount.path().to_owned()).collect(),
        shard_count: Arc::new(SHARD_COUNT.into()),
        is_running: Arc::new(true.into()),
    };
    let tasks = runtime.block_on(start_workloads(environment, &mut random));
    let (logs, paths, backups, listing) = std::thread::scope(|scope| {
        let seeds = [(); 3].map(|()| random.next_u64());
        let paths = scope.spawn(move || paths::run_workload(environment, Random::new(seeds[0])));
        let backups = scope.spawn(move || {
            backups::take_backups(
                environment,
                duration.as_secs() as usize / 4 + 1,
                Random::new(seeds[1]),
            )
        });
        let listing = scope.spawn(move || imports::run_imports(environment, Random::new(seeds[2])));
        // The threads must also end after a panic.
        let logs =
            catch_unwind(AssertUnwindSafe(|| inject_faults(environment, duration, &mut random)));
        environment.is_running.store(false, Ordering::Relaxed);
        (logs.unwrap(), paths.join().unwrap(), backups.join().unwrap(), listing.join().unwrap())
    });
    let mut histories = runtime.block_on(tasks.join_all());
    // Restores the order of `WORKLOADS`, in which the directories were created.
    histories.sort_by_key(|history| history.directories);
    let idle_status = wait_for_idle_status(cluster);
    for action in ["power-off --strategy lose-all", "power-on"] {
        for shard in 0..environment.shard_count.load(Ordering::Relaxed) {
            cluster.run(&format!("fault {action} --shard {shard} --replica all"));
        }
    }
    for history in &mut histories {
        runtime.block_on(list_final_entries(
            connect_client(cluster.path(), Config::DEFAULT_OPERATION_TIMEOUT),
            history,
        ));
    }
    let fsck_result = get_command_result(cluster, "fsck");
    let outages = logs.iter().flat_map(|log| log.outages.clone()).collect();
    let is_first_term = |log: &&FaultLog| {
        let first_term = first_terms.get(usize::from(log.shard.0));
        first_term.is_some_and(|&term| term == log.initial_term.1 && term != u64::MAX)
    };
    let first_term_logs = logs.iter().filter(is_first_term);
    let first_term_times = first_term_logs.map(|log| (log.shard, log.initial_term.0)).collect();
    let probe_results = logs.into_iter().flat_map(|log| log.probe_results).collect();
    let imports = imports::export_destinations(cluster, listing);
    let restore_backup = |backup| runtime.block_on(backups::restore_backup(backup, &histories));
    let restores = backups.into_iter().map(restore_backup).collect();
    let mut record = Record {
        histories,
        paths,
        restores,
        imports,
        outages,
        first_term_times,
        leaked_pins: Vec::new(),
        probe_results,
        idle_status,
        fsck_result,
    };
    // A short run does not wait for its pins.
    if duration.as_secs() + 1 >= pins::MAX_PIN_DURATION.as_secs() {
        record.leaked_pins =
            runtime.block_on(pins::find_leaked_pins(environment.client_without_leases, &record));
    }
    record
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
    let count_fsync_failures = |expected| {
        let histories = checks::select_histories(record, &[Workload::Timeouts]);
        let failures =
            histories.flat_map(|history| &history.calls).flat_map(fsync::list_unsaved_creates);
        failures.filter(|(_, failure)| *failure == expected).count()
    };
    for (description, count) in [
        ("calls", record.list_calls().count()),
        ("calls by fs batch", count_calls(&|call| call.interface == Interface::Batch)),
        ("unknown outcomes in an fsync", count_fsync_failures(Failure::TimedOut)),
        (
            "renames",
            count_calls(&|call| {
                matches!(call.request, Request::Rename { .. }) && call.result.is_ok()
            }),
        ),
        ("changes of ancestors", record.paths.changes.len() - 1),
        ("path resolutions", record.paths.resolutions.len()),
        ("restored backups", record.restores.len()),
        (
            "renames between stripes",
            count_calls(&|call| {
                matches!(call.request, Request::Rename { source, target, .. }
                if source.0 == target.0 && find_stripe(source) != find_stripe(target))
                    && call.result.is_ok()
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
    println!("lost creates of sessions with timeouts: {}", count_fsync_failures(Failure::Lost));
    let races = checks::select_histories(record, &[Workload::CreateRace]);
    let lost_calls = races.flat_map(|history| &history.calls).filter(|call| call.is_lost);
    println!("lost provisional mutations: {}", lost_calls.count());
    for resolutions in record.paths.resolutions.chunk_by(|a, b| a.interface == b.interface) {
        let error_count =
            resolutions.iter().filter(|resolution| resolution.result.is_err()).count();
        let (interface, count) = (resolutions[0].interface, resolutions.len());
        let is_stale = |it: &&walks::Resolution| matches!(it.result, Err(walks::PathError::Stale));
        let stale_count = resolutions.iter().filter(is_stale).count();
        println!(
            "path resolutions, {interface}: {count}, with {error_count} errors and {stale_count} of those ESTALE"
        );
    }
    println!("calls that found a pin: {}", pins::list_pinned_calls(record).unwrap().len());
    println!("calls on mounts: {}", count_calls(&|call| call.interface == Interface::Mount));
}

fn list_violations(record: &Record) -> Vec<String> {
    checks::CHECKS
        .iter()
        .filter_map(|(promise, check)| Some(format!("{promise}: {}", check(record).err()?)))
        .collect()
}

fn assert_no_violations(cluster: &TestCluster, record: &Record, violations: &[String]) {
    if !violations.is_empty() {
        // The directory of a failed test is kept.
        let text = format!("{record:?}").replace("}, ", "},\n");
        std::fs::write(cluster.path().join("record.txt"), text).unwrap();
    }
    assert!(violations.is_empty(), "violations:\n{}", violations.join("\n"));
}

fn assert_promises_hold(cluster: &TestCluster, record: &Record) {
    assert_no_violations(cluster, record, &list_violations(record));
    assert_coverage(record);
    damage::assert_damage_is_detected(record);
}

#[test]
fn promises_hold_under_faults() {
    let cluster = TestCluster::start(&format_cluster_options());
    let record = record_run(&cluster, |environment, duration, random| {
        std::thread::scope(|scope| {
            let seed = random.next_u64();
            let growth =
                scope.spawn(move || maintenance::add_shard(environment, Random::new(seed)));
            let mut logs = run_scripts(&cluster, faults::SCRIPTS, duration, random);
            logs.extend(growth.join().unwrap());
            logs
        })
    });
    assert_promises_hold(&cluster, &record);
    let inodes = record.list_calls().filter_map(record::Call::get_saved_inode);
    let call_count = inodes.filter(|inode| usize::from(inode.shard().0) >= SHARD_COUNT).count();
    println!("calls that returned an inode of an added shard: {call_count}");
    assert!(call_count > 0, "no client used an added shard");
}

#[test]
fn promises_hold_during_repairs_and_replacements() {
    let mut agents = TestAgents::start(4);
    let cluster = agents.start_cluster(&format_cluster_options());
    assert_promises_hold(
        &cluster,
        &record_run(&cluster, |_, duration, random| {
            let (start, mut logs) = (Instant::now(), Vec::new());
            while logs.is_empty() || start.elapsed() < duration {
                maintenance::run_maintenance(&cluster, &mut agents, random);
                logs.extend(run_scripts(&cluster, faults::OUTAGE_SCRIPTS, Duration::ZERO, random));
            }
            logs
        }),
    );
}
