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

fn create_directory(
    cluster: &mut Cluster,
    parent: InodeId,
    name: &str,
    shard: u16,
    number: u64,
) -> InodeId {
    let (name, id) = (build_name(name), InodeId::new(ShardId(shard), number));
    let mkdir = Operation::Mkdir { parent, name, id, mode: 0o755 };
    assert_succeeded(&cluster.call(build_request(number, 1, mkdir)));
    id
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

fn count_attempts(cluster: &Cluster) -> u64 {
    let attempts = cluster.transaction_messages.iter().filter_map(|envelope| {
        let PeerMessage::Transaction(message) = &envelope.message else { return None };
        let TransactionMessage::Decision(decision) = &**message else { return None };
        Some(decision.transaction)
    });
    BTreeSet::from_iter(attempts).len() as u64
}

/// Returns the most transactions that had sent a vote and no decision at one time.
fn compute_max_concurrency(cluster: &Cluster) -> usize {
    let (mut undecided, mut max_concurrency) = (BTreeSet::new(), 0);
    for envelope in &cluster.transaction_messages {
        let PeerMessage::Transaction(message) = &envelope.message else { continue };
        match &**message {
            TransactionMessage::Vote(proposal) => undecided.insert(proposal.request.id),
            TransactionMessage::Decision(decision) => undecided.remove(&decision.request),
            _ => continue,
        };
        max_concurrency = max_concurrency.max(undecided.len());
    }
    max_concurrency
}

/// HANG-52 is the case in which the target's shard pauses.
#[test]
fn renames_onto_one_name_need_few_attempts() {
    for paused_shard in [None, Some(0), Some(2)] {
        let mut cluster = start_cluster();
        let numbers = 100..100 + RENAME_COUNT;
        for number in numbers.clone() {
            let create = build_create(get_directory(number % 4), &number.to_string(), number);
            assert_succeeded(&cluster.call(build_request(number, 1, create)));
        }
        cluster.transaction_messages.clear();
        for number in numbers {
            cluster.send_request(build_rename(get_directory(number % 4), number));
        }
        let mut answers = Vec::new();
        if let Some(shard) = paused_shard {
            cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
            answers = cluster.run_for(Duration::from_millis(10));
            cluster.inject_fault(shard, ServerFault::Freeze);
            cluster.is_dropped = |_| false;
            answers.extend(cluster.run_for(Duration::from_secs(8)));
            cluster.inject_fault(shard, ServerFault::Thaw);
        }
        answers.extend(cluster.run_for(Duration::from_secs(20)));
        assert_eq!(answers.len() as u64, RENAME_COUNT, "{paused_shard:?}");
        answers.chunks(1).for_each(assert_succeeded);
        let attempt_count = count_attempts(&cluster);
        assert!(attempt_count < 3 * RENAME_COUNT / 2, "{paused_shard:?}: {attempt_count} attempts");
    }
}

/// HANG-48. The first replaced inode is on the shard of the target, or on a third one.
#[test]
fn renames_that_outdate_no_lock_set_run_concurrently() {
    for replaced_shard in [0, 2] {
        let (mut cluster, parent) = (start_cluster(), get_directory(1));
        let numbers = 100..100 + RENAME_COUNT;
        create_directory(&mut cluster, get_directory(0), "current", replaced_shard, 99);
        for number in numbers.clone() {
            create_directory(&mut cluster, parent, &number.to_string(), 0, number);
        }
        cluster.transaction_messages.clear();
        numbers.for_each(|number| cluster.send_request(build_rename(parent, number)));
        let answers = cluster.run_for(Duration::from_secs(20));
        assert_eq!(answers.len() as u64, RENAME_COUNT);
        answers.chunks(1).for_each(assert_succeeded);
        let max_concurrency = compute_max_concurrency(&cluster);
        assert!(
            max_concurrency >= 16,
            "{replaced_shard}: {max_concurrency} concurrent transactions"
        );
    }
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
        // The first rename starts at once, so it must not need shard 2.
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

/// HANG-45 and, with inodes outside the shard of the target, HANG-47. The first rename fills the target while
/// the others are predicted to succeed.
#[test]
fn failing_renames_onto_one_name_run_concurrently() {
    for inode_shard in [0, 1, 2] {
        let (mut cluster, parent) = (start_cluster(), get_directory(1));
        let numbers = 100..100 + RENAME_COUNT;
        for number in numbers.clone() {
            let id =
                create_directory(&mut cluster, parent, &number.to_string(), inode_shard, number);
            let create = build_create(id, "file", 1000 + number);
            assert_succeeded(&cluster.call(build_request(1000 + number, 1, create)));
        }
        cluster.transaction_messages.clear();
        numbers.for_each(|number| cluster.send_request(build_rename(parent, number)));
        let answers = cluster.run_for(Duration::from_secs(20));
        let failures = answers.iter().filter(|it| **it == Ok(Outcome::Failed(Errno::ENOTEMPTY)));
        assert_eq!(
            (answers.len() as u64, failures.count() as u64),
            (RENAME_COUNT, RENAME_COUNT - 1)
        );
        let max_concurrency = compute_max_concurrency(&cluster);
        assert!(max_concurrency >= 16, "{inode_shard}: {max_concurrency} concurrent transactions");
    }
}

/// The prepare of a route that starts at the target survives the restart of any participant.
#[test]
fn renames_onto_one_name_survive_a_restart() {
    for restarted_shard in 0..3 {
        let (mut cluster, parent) = (start_cluster(), get_directory(1));
        for number in 100..110 {
            create_directory(&mut cluster, parent, &number.to_string(), 2, number);
        }
        cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
        (100..110).for_each(|number| cluster.send_request(build_rename(parent, number)));
        cluster.run_for(Duration::from_millis(50));
        cluster.restart_shard(restarted_shard);
        cluster.is_dropped = |_| false;
        cluster.run_for(Duration::from_secs(10));
        for number in 100..110 {
            cluster.send_request(build_rename(parent, number));
            assert_succeeded(&cluster.run_for(Duration::from_millis(100)));
        }
        let in_doubt_counts = (0..3).map(|shard| cluster.get_status(shard).in_doubt_count);
        assert_eq!(in_doubt_counts.sum::<u64>(), 0);
    }
}

/// HANG-58
#[test]
fn no_call_is_prepared_for_a_shard_whose_flushes_have_stalled() {
    let (mut cluster, parent) = (start_cluster(), get_directory(1));
    cluster.stall_flushes(2);
    assert_eq!(cluster.call(build_request(2, 1, build_create(get_directory(2), "file", 99))), []);
    cluster.run_for(Duration::from_millis(1100));
    let (name, id) = (build_name("remote"), InodeId::new(ShardId(2), 100));
    cluster.send_request(build_request(3, 1, Operation::Mkdir { parent, name, id, mode: 0o755 }));
    assert_eq!(cluster.run_for(Duration::from_secs(2)), []);
    assert_eq!(cluster.get_status(1).in_doubt_count, 0);
    cluster.resume_flushes(2);
    let answers = cluster.run_for(Duration::from_secs(2));
    assert_eq!(answers.len(), 2);
    answers.chunks(1).for_each(assert_succeeded);
}

/// Creates each of `numbers` as a file in the directory of its number modulo 4.
fn create_files(cluster: &mut Cluster, numbers: std::ops::Range<u64>) {
    for number in numbers {
        let create = build_create(get_directory(number % 4), &number.to_string(), number);
        assert_succeeded(&cluster.call(build_request(number, 1, create)));
    }
    cluster.transaction_messages.clear();
}

fn count_inodes(cluster: &mut Cluster) -> u64 {
    let count_shard = |shard| {
        let answers =
            cluster.call(build_request(2, 1, Operation::Statfs { shard: ShardId(shard) }));
        let [Ok(Outcome::Succeeded(Success::Usage { inode_count, .. }))] = answers[..] else {
            panic!("expected the usage: {answers:?}")
        };
        inode_count
    };
    (0..4).map(count_shard).sum()
}

/// With `is_local`, the sources are in the directory of the target, but their inodes are not.
#[test]
fn renames_onto_one_name_prepare_together() {
    for is_local in [false, true] {
        let (mut cluster, numbers) = (start_cluster(), 100..100 + RENAME_COUNT);
        let initial_count = count_inodes(&mut cluster);
        create_files(&mut cluster, numbers.clone());
        let get_source = |number| get_directory(if is_local { 0 } else { number % 4 });
        for number in numbers.clone().filter(|_| is_local) {
            let (parent, name) = (get_directory(number % 4), build_name(&number.to_string()));
            let (new_parent, new_name) = (get_directory(0), name.clone());
            let rename =
                Operation::Rename { parent, name, new_parent, new_name, no_replace: false };
            assert_succeeded(&cluster.call(build_request(1000 + number, 1, rename)));
        }
        cluster.transaction_messages.clear();
        let numbers = Vec::from_iter(numbers.filter(|number| !is_local || number % 4 != 0));
        numbers
            .iter()
            .for_each(|&number| cluster.send_request(build_rename(get_source(number), number)));
        let answers = cluster.run_for(Duration::from_millis(10));
        assert_eq!(answers.len(), numbers.len(), "{is_local}");
        answers.chunks(1).for_each(assert_succeeded);
        let (attempt_count, concurrency) =
            (count_attempts(&cluster), compute_max_concurrency(&cluster));
        assert!(attempt_count <= RENAME_COUNT, "{is_local}: {attempt_count} attempts");
        assert!(concurrency >= 100, "{is_local}: {concurrency} concurrent transactions");
        let file_count = RENAME_COUNT - numbers.len() as u64 + 1;
        assert_eq!(count_inodes(&mut cluster), initial_count + file_count);
    }
}

/// Shard 2 stops after its renames have taken their turns, so their successors predict files that never arrive.
#[test]
fn rename_group_does_not_wait_for_a_stopped_member() {
    let (mut cluster, numbers) = (start_cluster(), 100..100 + RENAME_COUNT);
    create_files(&mut cluster, numbers.clone());
    numbers
        .for_each(|number| cluster.send_request(build_rename(get_directory(number % 4), number)));
    for shard in [2, 1, 3] {
        cluster.step_shard(shard);
    }
    cluster.inject_fault(2, ServerFault::Freeze);
    let mut answers = cluster.run_for(Duration::from_secs(3));
    answers.retain(Result::is_ok);
    assert_eq!(answers.len() as u64, RENAME_COUNT / 4 * 3);
    answers.chunks(1).for_each(assert_succeeded);
}

/// The links are on a higher shard than their file, which the default route would lock.
#[test]
fn changes_of_the_links_of_one_file_prepare_together() {
    let (mut cluster, parent) = (start_cluster(), get_directory(1));
    create_files(&mut cluster, 100..101);
    for sequence in [2, 3] {
        cluster.run_for(Duration::from_secs(10));
        cluster.transaction_messages.clear();
        for number in 200..200 + RENAME_COUNT {
            let (name, inode) = (build_name(&number.to_string()), InodeId(100));
            let operation = match sequence {
                2 => Operation::Link { parent, name, inode },
                _ => Operation::Unlink { parent, name },
            };
            cluster.send_request(build_request(number, sequence, operation));
        }
        let answers = cluster.run_for(Duration::from_secs(1));
        assert_eq!(answers.len() as u64, RENAME_COUNT);
        answers.chunks(1).for_each(assert_succeeded);
        let concurrency = compute_max_concurrency(&cluster);
        assert!(concurrency >= 100, "{sequence}: {concurrency} concurrent transactions");
    }
}

/// HANG-26. Renames of directories onto one name run in turn, and here each takes 0.2 s. A mkdir on a shard that is
/// down is the oldest request, and waits for longer than that.
#[test]
fn backlog_is_refused_without_effect_but_an_outage_is_not() {
    let (mut cluster, parent, numbers) = (start_cluster(), get_directory(1), 100..300);
    for number in numbers.clone() {
        create_directory(&mut cluster, parent, &number.to_string(), 2, number);
    }
    cluster.inject_fault(3, ServerFault::Freeze);
    let (name, id) = (build_name("late"), InodeId::new(ShardId(3), 99));
    cluster.send_request(build_request(99, 1, Operation::Mkdir { parent, name, id, mode: 0o755 }));
    cluster.stall_flushes(0);
    numbers.clone().for_each(|number| cluster.send_request(build_rename(parent, number)));
    let mut answers = Vec::new();
    for _ in 0..120 {
        answers.extend(cluster.run_for(Duration::from_millis(100)));
        cluster.resume_flushes(0);
        cluster.stall_flushes(0);
    }
    cluster.resume_flushes(0);
    answers.retain(Result::is_ok);
    let refusal_count = answers.iter().filter(|it| **it == Ok(Outcome::Refused)).count();
    assert!(answers.len() == 200 && (1..200).contains(&refusal_count), "{answers:?}");
    cluster.inject_fault(3, ServerFault::Thaw);
    assert_succeeded(&cluster.run_for(Duration::from_secs(5)));
    numbers.for_each(|number| cluster.send_request(build_rename(parent, number)));
    let answers = cluster.run_for(Duration::from_secs(1));
    assert_eq!(answers.iter().filter(|it| **it == Ok(Outcome::Refused)).count(), refusal_count);
    let answers = cluster.call(build_request(2, 1, Operation::Getattr { inode: parent }));
    let [Ok(Outcome::Succeeded(Success::Attributes(attributes)))] = answers[..] else {
        panic!("expected attributes: {answers:?}")
    };
    assert_eq!(attributes.size, refusal_count as u64 + 1);
}
