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

/// HANG-44. Shard 2 stops before the first fetches, or after them, when the renames are already queued.
#[test]
fn interleaved_renames_overtake_those_that_wait_for_a_stopped_shard() {
    for is_stopped_after_fetches in [false, true] {
        let (mut cluster, parent) = (start_cluster(), get_directory(1));
        let numbers = 100..100 + RENAME_COUNT;
        for number in numbers.clone() {
            let shard = ShardId(if number % 4 == 0 { 2 } else { 1 });
            let (name, id) = (build_name(&number.to_string()), InodeId::new(shard, number));
            let mkdir = Operation::Mkdir { parent, name, id, mode: 0o755 };
            assert_succeeded(&cluster.call(build_request(number, 1, mkdir)));
        }
        if is_stopped_after_fetches {
            cluster.is_dropped = |message| {
                matches!(message, TransactionMessage::Begin(..) | TransactionMessage::Vote(_))
            };
        } else {
            cluster.inject_fault(2, ServerFault::Freeze);
        }
        // The first two renames start at once, so they must not need shard 2.
        numbers.skip(1).for_each(|number| cluster.send_request(build_rename(parent, number)));
        let mut answers = cluster.run_for(Duration::from_millis(100));
        if is_stopped_after_fetches {
            cluster.inject_fault(2, ServerFault::Freeze);
            cluster.is_dropped = |_| false;
        }
        answers.extend(cluster.run_for(Duration::from_secs(20)));
        assert_eq!(answers.len() as u64, RENAME_COUNT / 4 * 3, "{is_stopped_after_fetches}");
        answers.chunks(1).for_each(assert_succeeded);
    }
}

/// HANG-45. The first rename fills the target while the others are queued.
/// Its inode is on the deciding shard, because the lock of a prepare would serialize the others.
#[test]
fn failing_renames_onto_one_name_run_concurrently() {
    let (mut cluster, parent) = (start_cluster(), get_directory(1));
    let numbers = 100..100 + RENAME_COUNT;
    for number in numbers.clone() {
        let (name, id) = (build_name(&number.to_string()), InodeId::new(ShardId(0), number));
        let mkdir = Operation::Mkdir { parent, name, id, mode: 0o755 };
        assert_succeeded(&cluster.call(build_request(number, 1, mkdir)));
        let create = build_create(id, "file", 1000 + number);
        assert_succeeded(&cluster.call(build_request(1000 + number, 1, create)));
    }
    cluster.transaction_messages.clear();
    numbers.for_each(|number| cluster.send_request(build_rename(parent, number)));
    let answers = cluster.run_for(Duration::from_secs(20));
    let failures = answers.iter().filter(|it| **it == Ok(Outcome::Failed(Errno::ENOTEMPTY)));
    assert_eq!((answers.len() as u64, failures.count() as u64), (RENAME_COUNT, RENAME_COUNT - 1));
    let (mut proposed, mut decided, mut max_concurrency) = (BTreeSet::new(), BTreeSet::new(), 0);
    for envelope in &cluster.transaction_messages {
        let PeerMessage::Transaction(message) = &envelope.message else { continue };
        match &**message {
            TransactionMessage::Begin(proposal, _) | TransactionMessage::Vote(proposal) => {
                proposed.insert((proposal.request.id, proposal.attempt))
            }
            TransactionMessage::Decision(decision) => decided.insert(decision.transaction),
            _ => continue,
        };
        max_concurrency = max_concurrency.max(proposed.len().saturating_sub(decided.len()));
    }
    assert!(max_concurrency >= 16, "at most {max_concurrency} concurrent transactions");
}
