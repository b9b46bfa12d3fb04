//! Measures what leases cost a leader's thread, without a network. `journal/leases.md` has the results.
//!
//! `cargo run --release -p flushline-replica --example lease_costs [PHASE]`
//!
//! With `PHASE`, only that phase runs in `count_phase`, for `valgrind --tool=callgrind
//! --toggle-collect='*count_phase*'`.

#[expect(dead_code, reason = "the tests use the rest of the fixture")]
#[path = "../tests/replica/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use fixture::{Cluster, build_request};
use flushline_protocol::*;

const HOLDER_COUNT: u64 = 4000;
const DIRECTORY_COUNT: u64 = 100;
const FILES_PER_DIRECTORY: u64 = 20;
const CREATE_COUNT: u64 = 15_000;
const WRITER: u64 = 1 << 20;
const BUSY_DIRECTORY: InodeId = InodeId(10_000);
const STATFS: Operation = Operation::Statfs { shard: ShardId(0) };
const ACQUIRE: LeaseAction = LeaseAction::Acquire { with_listing: true, with_existence: false };

struct Bench {
    cluster: Cluster,
    last_sequence: u64,
    grant_count: u64,
    grant_bytes: usize,
    recalls: Vec<LeaseRecall>,
}

fn build_name(number: u64) -> Name {
    Name::new(format!("module-{number}.py")).unwrap()
}

fn get_directory(index: u64) -> InodeId {
    InodeId(100 + index * (1 + FILES_PER_DIRECTORY))
}

fn build_create(parent: InodeId, id: InodeId, kind: FileKind) -> Operation {
    let (name, mode) = (build_name(id.0), 0o755);
    match kind {
        FileKind::Directory => Operation::Mkdir { parent, name, id, mode },
        _ => Operation::Create { parent, name, id, kind, mode, device: 0 },
    }
}

#[inline(never)]
fn count_phase(bench: &mut Bench, phase: &dyn Fn(&mut Bench)) {
    phase(bench);
    bench.run_for(Duration::from_millis(1));
}

impl Bench {
    fn send_request(
        &mut self,
        client: u64,
        lease: Option<(LeaseStamp, LeaseAction)>,
        operation: Operation,
    ) {
        self.last_sequence += 1;
        let mut request = build_request(client, self.last_sequence, operation);
        request.acknowledged_below = request.id.sequence;
        if let Some((acknowledged, action)) = lease {
            let (holder, sent_at) = (HolderId(client), Timestamp(0));
            request.mode =
                ReplyMode::Leased(LeaseRequest { holder, acknowledged, sent_at, action }.into());
            request.call.time = FileTime(1 << 50);
        }
        self.cluster.send_request(request);
        if self.last_sequence.is_multiple_of(128) {
            self.run_for(Duration::from_micros(1));
        }
    }

    fn run_for(&mut self, duration: Duration) {
        self.cluster.run_for(duration);
        for message in self.cluster.client_messages.drain(..) {
            match message {
                ServerMessage::LeaseGrant(grant) => {
                    self.grant_count += 1;
                    self.grant_bytes += grant.records.0.len();
                }
                ServerMessage::LeaseRecall(recall) => self.recalls.push(*recall),
                ServerMessage::Refusal { reason, .. } => {
                    panic!("a request was refused: {reason:?}")
                }
                _ => {}
            }
        }
    }

    #[expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]
    fn measure_phase(&mut self, name: &str, item_count: u64, phase: &dyn Fn(&mut Self)) {
        let started = Instant::now();
        if std::env::args().nth(1).is_none_or(|selected| selected == name) {
            count_phase(self, phase);
        } else {
            phase(self);
            self.run_for(Duration::from_millis(1));
        }
        let (elapsed, LeaseCounts { object_count, .. }) =
            (started.elapsed(), self.cluster.get_status(0).leases);
        let (grant_count, grant_bytes) =
            (std::mem::take(&mut self.grant_count), std::mem::take(&mut self.grant_bytes));
        println!(
            "{name}: {item_count} in {elapsed:.1?}, {} ns each; {grant_count} grants of {grant_bytes} bytes; {object_count} leased objects",
            elapsed.as_nanos() as u64 / item_count
        );
    }

    fn create_files(&mut self, first_number: u64, client: u64, action: Option<LeaseAction>) {
        for id in (first_number..first_number + CREATE_COUNT).map(InodeId) {
            let lease = action.clone().map(|action| (LeaseStamp::default(), action));
            self.send_request(client, lease, build_create(BUSY_DIRECTORY, id, FileKind::File));
        }
    }

    fn look_up_everywhere(&mut self, action: Option<LeaseAction>) {
        for parent in (0..DIRECTORY_COUNT).map(get_directory) {
            for holder in 1..=HOLDER_COUNT {
                let lease = action.clone().map(|action| (LeaseStamp::default(), action));
                self.send_request(
                    holder,
                    lease,
                    Operation::Lookup { parent, name: build_name(parent.0 + 1) },
                );
            }
        }
    }
}

/// One holder lists a tree that exceeds its share of the table, so the leader recalls everything. One of the
/// steps includes a merge of the store, which a server runs on another thread.
#[expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]
fn walk_large_tree(bench: &mut Bench) {
    const FILE_COUNT: u64 = 1000;
    let first_id = u64::from(MAX_GRANT_IDS) + 10;
    let directories = (0..600).map(|index| InodeId(first_id + index * (FILE_COUNT + 1)));
    for _ in 0..10 {
        bench.send_request(
            WRITER,
            None,
            Operation::GrantIds { shard: ShardId(0), count: MAX_GRANT_IDS },
        );
    }
    for directory in directories.clone() {
        bench.send_request(
            WRITER,
            None,
            build_create(InodeId::ROOT, directory, FileKind::Directory),
        );
        for id in (1..=FILE_COUNT).map(|offset| InodeId(directory.0 + offset)) {
            bench.send_request(WRITER, None, build_create(directory, id, FileKind::File));
        }
        bench.run_for(Duration::from_millis(1));
    }
    bench.run_for(Duration::from_secs(5));
    let (mut stamp, mut step_times) = (LeaseStamp::default(), Vec::new());
    for directory in directories.clone().chain(directories) {
        let started = Instant::now();
        stamp = bench.recalls.pop().map_or(stamp, |recall| recall.stamp);
        let readdir = Operation::Readdir { directory, after: None, limit: MAX_PAGE_ENTRIES };
        bench.send_request(1, Some((stamp, ACQUIRE)), readdir);
        bench.run_for(Duration::from_millis(10));
        step_times.push(started.elapsed());
    }
    let LeaseCounts { object_count, .. } = bench.cluster.get_status(0).leases;
    step_times.sort_unstable_by(|first, second| second.cmp(first));
    println!("walk: longest steps {:.1?}; {object_count} leased objects", &step_times[..3]);
}

#[expect(clippy::disallowed_methods, reason = "a benchmark reads its arguments")]
fn main() {
    let cluster = Cluster::start(1);
    let mut bench =
        Bench { cluster, last_sequence: 0, grant_count: 0, grant_bytes: 0, recalls: Vec::new() };
    for directory in (0..DIRECTORY_COUNT).map(get_directory).chain([BUSY_DIRECTORY]) {
        bench.send_request(
            WRITER,
            None,
            build_create(InodeId::ROOT, directory, FileKind::Directory),
        );
        for id in (1..=FILES_PER_DIRECTORY).map(|offset| InodeId(directory.0 + offset)) {
            bench.send_request(WRITER, None, build_create(directory, id, FileKind::File));
        }
    }
    bench.run_for(Duration::from_millis(10));

    let lookup_count = HOLDER_COUNT * DIRECTORY_COUNT;
    bench.measure_phase("lookups", lookup_count, &|bench| bench.look_up_everywhere(None));
    bench.measure_phase("creates", CREATE_COUNT, &|bench| bench.create_files(11_000, WRITER, None));
    bench.measure_phase("listings", lookup_count, &|bench| bench.look_up_everywhere(Some(ACQUIRE)));
    bench.measure_phase("creates-beside-holders", CREATE_COUNT, &|bench| {
        bench.create_files(26_000, WRITER, None)
    });
    bench.measure_phase("own-creates", CREATE_COUNT, &|bench| {
        let suspended = vec![LeaseObject::Contents(BUSY_DIRECTORY)];
        bench.create_files(41_000, WRITER + 1, Some(LeaseAction::Change { suspended }))
    });
    bench.measure_phase("recalls", HOLDER_COUNT, &|bench| {
        bench.send_request(
            WRITER,
            None,
            build_create(get_directory(0), InodeId(60_000), FileKind::File),
        );
        bench.run_for(Duration::from_micros(1));
        assert_eq!(bench.recalls.len() as u64, HOLDER_COUNT);
        for LeaseRecall { holder, stamp, .. } in std::mem::take(&mut bench.recalls) {
            bench.send_request(holder.0, Some((stamp, LeaseAction::Acknowledge)), STATFS);
        }
    });
    assert_eq!(bench.cluster.get_status(0).waiter_count, 0);
    bench.measure_phase("expiries", HOLDER_COUNT, &|bench| bench.run_for(Duration::from_secs(65)));
    if std::env::args().len() == 1 {
        walk_large_tree(&mut bench);
    }
}
