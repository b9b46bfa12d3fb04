//! A shard whose disk fills answers `ENOSPC`, and removals make it usable again.

use std::time::Duration;

use flushline_protocol::{
    Attributes, Errno, InodeId, Name, Operation, Outcome, Refusal, ReplyMode, Request, ShardId,
    Success, TransactionMessage, XattrMode,
};
use flushline_store::StoreConfig;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_lookup, build_name};

struct Client {
    cluster: Cluster,
    sequence: u64,
}

impl Client {
    fn build_request(&mut self, operation: Operation) -> Request {
        self.sequence += 1;
        let request = self.cluster.build_recent_request(1, self.sequence, operation);
        Request { acknowledged_below: request.id.sequence, ..request }
    }

    fn send_request(&mut self, request: Request) -> Result<(), Errno> {
        match &self.cluster.call(request)[..] {
            [Ok(Outcome::Succeeded(_))] => Ok(()),
            [Ok(Outcome::Failed(errno))] => Err(*errno),
            answers => panic!("expected one result: {answers:?}"),
        }
    }

    fn run_operation(&mut self, operation: Operation) -> Result<(), Errno> {
        let request = self.build_request(operation);
        self.send_request(request)
    }

    /// Creates large symlinks until `ENOSPC` outlasts the compaction, and returns their names.
    fn fill_directory(&mut self, parent: InodeId) -> Vec<Name> {
        let (mut names, mut failure_count) = (Vec::new(), 0);
        while failure_count < 3 {
            let number = 100 + names.len() as u64;
            let (name, id) =
                (build_name(&number.to_string()), InodeId::new(parent.shard(), number));
            let target = vec![b'x'; 4000].into();
            match self.run_operation(Operation::Symlink { parent, name: name.clone(), id, target })
            {
                Ok(()) => {
                    failure_count = 0;
                    names.push(name);
                }
                Err(Errno::ENOSPC) => failure_count += 1,
                Err(errno) => panic!("symlink {number} failed with {errno}"),
            }
        }
        names
    }

    /// Replays are exempt from `ENOSPC`, so they can take a shard beyond its first threshold.
    fn replay_symlink(&mut self, parent: InodeId, number: u64) -> Name {
        let getattr =
            self.build_request(Operation::Getattr { inode: InodeId::new(parent.shard(), 100) });
        let [Ok(Outcome::Succeeded(Success::Attributes(first)))] = self.cluster.call(getattr)[..]
        else {
            panic!("the first symlink does not exist");
        };
        let (name, id) = (build_name(&number.to_string()), InodeId::new(parent.shard(), number));
        let target = vec![b'x'; 4000].into();
        let request =
            self.build_request(Operation::Symlink { parent, name: name.clone(), id, target });
        let expected = Box::new(Success::Attributes(Attributes { id, ..first }));
        self.send_request(Request { mode: ReplyMode::Replay { expected }, ..request }).unwrap();
        name
    }
}

fn build_mkdir(parent: InodeId, name: &str, id: InodeId) -> Operation {
    Operation::Mkdir { parent, name: build_name(name), id, mode: 0o777 }
}

fn build_move(parent: InodeId, name: &Name, new_parent: InodeId) -> Operation {
    let (name, new_name) = (name.clone(), name.clone());
    Operation::Rename { parent, name, new_parent, new_name, no_replace: false }
}

/// Shard 0 prepares the transactions of the two shards, and shard 1 decides them.
fn fill_and_empty_shard(full_index: usize, store: StoreConfig) {
    let mut client = Client { cluster: Cluster::start_with_store(2, store), sequence: 0 };
    let directories = [0, 1].map(|shard| InodeId::new(ShardId(shard), 10));
    let (full, other) = (directories[full_index], directories[1 - full_index]);
    client.run_operation(build_mkdir(InodeId::ROOT, "full", full)).unwrap();
    client.run_operation(build_mkdir(InodeId::ROOT, "other", other)).unwrap();
    let names = client.fill_directory(full);
    let table_bytes = store.capacity_bytes - store.log_bytes;
    assert!(4000 * names.len() as u64 > table_bytes * 3 / 4, "only {} symlinks fit", names.len());
    let fitting_count = names.len();

    client.run_operation(build_create(other, "f", 11)).unwrap();
    for operation in [
        build_create(full, "f", 11),
        build_mkdir(other, "d", InodeId::new(full.shard(), 12)),
        build_mkdir(full, "d", InodeId::new(other.shard(), 12)),
        build_move(other, &build_name("f"), full),
    ] {
        assert_eq!(client.run_operation(operation.clone()), Err(Errno::ENOSPC), "{operation:?}");
    }
    assert_eq!(client.run_operation(build_lookup(other, "f")), Ok(()));
    assert_eq!(client.run_operation(build_lookup(other, "d")), Err(Errno::ENOENT));
    let unacknowledged = client.cluster.build_recent_request(2, 1, build_create(full, "f", 11));
    assert_eq!(client.send_request(unacknowledged.clone()), Err(Errno::ENOSPC));

    // Far fewer removals than would cause a checkpoint by themselves.
    client.run_operation(build_move(full, &names[0], other)).unwrap();
    let build_unlink = |name: &Name| Operation::Unlink { parent: full, name: name.clone() };
    let removed_count = 20;
    names[1..removed_count]
        .iter()
        .for_each(|name| client.run_operation(build_unlink(name)).unwrap());
    assert_eq!(client.run_operation(build_create(full, "g", 13)), Ok(()));
    assert_eq!(client.send_request(unacknowledged), Err(Errno::ENOSPC));

    client.run_operation(build_move(other, &names[0], full)).unwrap();
    let remaining = names[..1].iter().chain(&names[removed_count..]);
    remaining.for_each(|name| client.run_operation(build_unlink(name)).unwrap());
    assert!(client.fill_directory(full).len() + 10 >= fitting_count);
}

/// Creates directory 10 on each shard and fills that of shard 0. Returns it with its names.
fn start_full_shard(shard_count: u16) -> (Client, InodeId, Vec<Name>) {
    let store = StoreConfig::tiny(4 << 20, 512);
    let mut client = Client { cluster: Cluster::start_with_store(shard_count, store), sequence: 0 };
    let parent = InodeId::new(ShardId(0), 10);
    for shard in 0..shard_count {
        let (name, id) = (format!("shard{shard}"), InodeId::new(ShardId(shard), 10));
        client.run_operation(build_mkdir(InodeId::ROOT, &name, id)).unwrap();
    }
    let names = client.fill_directory(parent);
    (client, parent, names)
}

#[test]
fn shard_that_grows_into_its_reserve_accepts_only_removals() {
    let (mut client, parent, mut names) = start_full_shard(1);
    assert_eq!(client.run_operation(build_move(parent, &names[1], InodeId::ROOT)), Ok(()));
    // The reserve is 256 KiB.
    for _ in 0..30 {
        names.push(client.replay_symlink(parent, 100 + names.len() as u64));
    }
    let rename = build_move(parent, &names[2], InodeId::ROOT);
    assert_eq!(client.run_operation(rename.clone()), Err(Errno::ENOSPC));
    for name in names.drain(3..43) {
        client.run_operation(Operation::Unlink { parent, name }).unwrap();
    }
    assert_eq!(client.run_operation(rename), Ok(()));
}

#[test]
fn reply_records_on_a_full_shard_are_throttled_and_deleted_once_acknowledged() {
    let (mut client, parent, names) = start_full_shard(1);
    let create = build_create(parent, "f", 11);
    let is_refused = |first_index: &u64| {
        for index in *first_index..first_index + 64 {
            client.cluster.send_request(build_request(
                2 + index % 4,
                1 + index / 4,
                create.clone(),
            ));
        }
        client.cluster.run_for(Duration::from_millis(10)).contains(&Err(Refusal::Overloaded))
    };
    let record_count = (0..16_000).step_by(64).find(is_refused).expect("no request was refused");
    assert!(record_count > 2000, "{record_count}");
    let rename = build_move(parent, &names[1], InodeId::ROOT);
    assert_eq!(client.run_operation(rename.clone()), Err(Errno::ENOSPC));
    let unlink = Operation::Unlink { parent, name: names[0].clone() };
    assert_eq!(client.send_request(build_request(2, 5000, unlink)), Ok(()));
    let delayed = Request { age_ms: 5000, ..build_request(3, 5000, create.clone()) };
    assert_eq!(client.send_request(delayed), Err(Errno::ENOSPC));

    for index in 0..record_count / 32 {
        let request = build_request(2 + index % 4, 5001 + index, create.clone());
        client.cluster.call(Request { acknowledged_below: request.id.sequence, ..request });
    }
    assert_eq!(client.run_operation(rename), Ok(()));
    assert_eq!(client.cluster.call(build_request(2, 500, create)), [Err(Refusal::Acknowledged)]);
}

/// HANG-25
#[test]
fn reply_records_of_many_clients_leave_space_for_removals() {
    let (mut client, parent, names) = start_full_shard(1);
    let create = build_create(parent, "f", 11);
    let is_refused = |first_id: &u64| {
        for id in *first_id..first_id + 64 {
            client.cluster.send_request(build_request(id, 1, create.clone()));
        }
        client.cluster.run_for(Duration::from_millis(10)).contains(&Err(Refusal::Overloaded))
    };
    let refusal_count = (2..60_000).step_by(64).filter(is_refused).count();
    assert!(refusal_count > 0);
    for name in names.into_iter().take(150) {
        client.run_operation(Operation::Unlink { parent, name }).unwrap();
    }
    assert_eq!(client.send_request(build_request(70_000, 1, create)), Ok(()));
}

/// HANG-25
#[test]
fn removals_without_effect_of_many_clients_leave_space_for_removals() {
    for mode in [ReplyMode::Sync, ReplyMode::Cancel] {
        let (mut client, parent, names) = start_full_shard(1);
        let unlink = Operation::Unlink { parent, name: build_name("absent") };
        for first_id in (2..80_000).step_by(64) {
            for id in first_id..first_id + 64 {
                let request =
                    Request { mode: mode.clone(), ..build_request(id, 1, unlink.clone()) };
                client.cluster.send_request(request);
            }
            client.cluster.run_for(Duration::from_millis(10));
        }
        for name in names.into_iter().take(150) {
            client.run_operation(Operation::Unlink { parent, name }).unwrap();
        }
        assert_eq!(client.send_request(build_request(200_000, 1, unlink)), Err(Errno::ENOENT));
    }
}

#[test]
fn full_shard_limits_its_prepares_for_each_deciding_shard() {
    let (mut client, parent, names) = start_full_shard(3);
    let [first, second] = [1, 2].map(|shard| InodeId::new(ShardId(shard), 10));
    let cluster = &mut client.cluster;
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
    for (client_id, name) in (10..).zip(&names[1..=100]) {
        cluster.send_request(cluster.build_recent_request(
            client_id,
            1,
            build_move(parent, name, first),
        ));
    }
    for (duration_ms, expected_count) in [(50, 32), (1000, 64)] {
        assert_eq!(cluster.run_for(Duration::from_millis(duration_ms)), []);
        assert_eq!(cluster.get_status(0).in_doubt_count, expected_count);
    }
    assert_eq!(cluster.call(build_request(2, 1, build_move(parent, &names[0], second))), []);
    assert_eq!(cluster.get_status(0).in_doubt_count, 65);

    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_secs(5));
    assert_eq!(
        answers.iter().filter(|answer| matches!(answer, Ok(Outcome::Succeeded(_)))).count(),
        101
    );
}

#[test]
fn large_prepares_do_not_exhaust_the_reserve_of_a_full_shard() {
    crate::run_with_inline_xattrs(check_large_prepares);
}

fn check_large_prepares() {
    let (mut client, parent, names) = start_full_shard(2);
    let target = InodeId::new(ShardId(1), 10);
    let (name, value) = ("user.a".into(), vec![0; 16_350].into());
    let setxattr = Operation::Setxattr { inode: target, name, value, mode: XattrMode::Create };
    client.run_operation(setxattr).unwrap();
    let cluster = &mut client.cluster;
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
    for (client_id, name) in (10..).zip(&names[..100]) {
        let rename = build_move(parent, name, target);
        cluster.send_request(cluster.build_recent_request(client_id, 1, rename));
    }
    assert_eq!(cluster.run_for(Duration::from_secs(1)), []);
    // The reserve of 256 KiB is smaller than 16 such prepares.
    assert_eq!(cluster.get_status(0).in_doubt_count, 2);

    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_secs(5));
    assert_eq!(answers.len(), 100);
    answers.chunks(1).for_each(assert_succeeded);
}

#[test]
fn full_preparing_shard_with_the_smallest_tiny_store_recovers() {
    fill_and_empty_shard(0, StoreConfig::tiny(4 << 20, 512));
}

#[test]
fn full_deciding_shard_with_the_smallest_production_store_recovers() {
    fill_and_empty_shard(1, StoreConfig::new(128 << 20, 512));
}

#[test]
fn shard_on_a_full_host_refuses_growth_across_a_restart_until_space_is_freed() {
    let mut client = Client { cluster: Cluster::start(1), sequence: 0 };
    client.cluster.host_bytes = 120 << 20;
    let parent = InodeId::ROOT;
    let mut names = client.fill_directory(parent);
    assert!(4000 * names.len() > 30 << 20, "only {} symlinks fit", names.len());
    (0..20).for_each(|_| names.push(client.replay_symlink(parent, 100 + names.len() as u64)));
    client.cluster.restart_shard(0);
    assert_eq!(client.run_operation(build_create(parent, "f", 11)), Err(Errno::ENOSPC));
    assert_eq!(client.run_operation(build_lookup(parent, "100")), Ok(()));
    for name in names.drain(1..41) {
        client.run_operation(Operation::Unlink { parent, name }).unwrap();
    }
    assert_eq!(client.run_operation(build_create(parent, "f", 11)), Ok(()));

    (20_000..20_040).for_each(|number| _ = client.replay_symlink(parent, number));
    assert_eq!(client.run_operation(build_create(parent, "g", 12)), Err(Errno::ENOSPC));
    client.cluster.host_bytes = u64::MAX;
    client.cluster.run_for(Duration::from_millis(1100));
    assert_eq!(client.run_operation(build_create(parent, "g", 12)), Ok(()));
}
