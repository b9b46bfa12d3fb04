//! HANG-36: renames onto one name must not abort each other ever more often as their number grows.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_name};

const RENAME_COUNT: u64 = 256;

fn get_directory(shard: u64) -> InodeId {
    InodeId::new(ShardId(shard as u16), 10)
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(4);
    for shard in 0..4 {
        let (name, id) = (build_name(&shard.to_string()), get_directory(shard));
        let mkdir = Operation::Mkdir { parent: InodeId::ROOT, name, id, mode: 0o755 };
        assert_succeeded(&cluster.call(build_request(1, 1 + shard, mkdir)));
    }
    cluster
}

fn build_rename(parent: InodeId, number: u64) -> Request {
    let (name, new_name) = (build_name(&number.to_string()), build_name("current"));
    let new_parent = get_directory(0);
    build_request(
        number,
        2,
        Operation::Rename { parent, name, new_parent, new_name, no_replace: false },
    )
}

#[test]
fn renames_onto_one_name_need_few_attempts() {
    let mut cluster = start_cluster();
    let numbers = 100..100 + RENAME_COUNT;
    for number in numbers.clone() {
        let create = build_create(get_directory(number % 4), &number.to_string(), number);
        assert_succeeded(&cluster.call(build_request(number, 1, create)));
    }
    cluster.transaction_messages.clear();
    numbers
        .for_each(|number| cluster.send_request(build_rename(get_directory(number % 4), number)));
    let answers = cluster.run_for(Duration::from_secs(20));
    assert_eq!(answers.len() as u64, RENAME_COUNT);
    answers.chunks(1).for_each(assert_succeeded);
    let attempts = cluster.transaction_messages.iter().filter_map(|envelope| {
        let PeerMessage::Transaction(message) = &envelope.message else { return None };
        let TransactionMessage::Decision(decision) = &**message else { return None };
        Some(decision.transaction)
    });
    let attempt_count = BTreeSet::from_iter(attempts).len() as u64;
    assert!(attempt_count < 3 * RENAME_COUNT, "{attempt_count} attempts");
}

#[test]
fn queued_rename_overtakes_those_that_wait_for_a_stopped_shard() {
    let (mut cluster, parent) = (start_cluster(), get_directory(1));
    for number in 100..120 {
        let (name, id) = (build_name(&number.to_string()), InodeId::new(ShardId(2), number));
        let mkdir = Operation::Mkdir { parent, name, id, mode: 0o755 };
        assert_succeeded(&cluster.call(build_request(number, 1, mkdir)));
    }
    assert_succeeded(&cluster.call(build_request(120, 1, build_create(parent, "120", 120))));
    cluster.inject_fault(2, ServerFault::Freeze);
    (100..=120).for_each(|number| cluster.send_request(build_rename(parent, number)));
    assert_succeeded(&cluster.run_for(Duration::from_secs(8)));
}
