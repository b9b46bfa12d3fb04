use std::time::Duration;

use flushline_protocol::*;
use flushline_random::Random;

use crate::fixture::{Cluster, Envelope, build_request};
use crate::{assert_succeeded, build_create, build_lookup, build_name};

const ROOT: InodeId = InodeId::ROOT;
const MIDDLE: InodeId = InodeId::new(ShardId(1), 10);
const LAST: InodeId = InodeId::new(ShardId(2), 10);
const REPLACED: InodeId = InodeId::new(ShardId(1), 11);

/// Returns a cluster and a rename from shard 0 to shard 2 that drops one of two links on shard 1.
fn prepare_three_shard_rename() -> (Cluster, Request) {
    let mut cluster = Cluster::start(3);
    let build_mkdir =
        |name, id| Operation::Mkdir { parent: ROOT, name: build_name(name), id, mode: 0o755 };
    let operations = [
        build_mkdir("middle", MIDDLE),
        build_mkdir("last", LAST),
        build_create(ROOT, "source", 11),
        build_create(MIDDLE, "file", 11),
        Operation::Link { parent: LAST, name: build_name("target"), inode: REPLACED },
    ];
    for (sequence, operation) in (1..).zip(operations) {
        assert_succeeded(&cluster.call(build_request(1, sequence, operation)));
    }
    let rename = Operation::Rename {
        parent: ROOT,
        name: build_name("source"),
        new_parent: LAST,
        new_name: build_name("target"),
        no_replace: false,
    };
    (cluster, build_request(2, 1, rename))
}

fn assert_renamed_once(cluster: &mut Cluster) {
    assert_eq!(
        cluster.call(build_request(9, 1, build_lookup(ROOT, "source"))),
        [Ok(Outcome::Failed(Errno::ENOENT))]
    );
    for (inode, expected) in [(REPLACED, (1, 0)), (ROOT, (4, 2)), (LAST, (2, 1))] {
        let answers = cluster.call(build_request(9, 2, Operation::Getattr { inode }));
        let [Ok(Outcome::Succeeded(Success::Attributes(attributes)))] = answers[..] else {
            panic!("{answers:?}")
        };
        assert_eq!((attributes.link_count, attributes.size), expected);
        let status = cluster.get_status(inode.shard().0);
        assert_eq!((status.lock_count, status.in_doubt_count, status.waiter_count), (0, 0, 0));
    }
}

#[test]
fn repeated_messages_change_nothing_before_or_after_the_decision_retires() {
    let (mut cluster, rename) = prepare_three_shard_rename();
    assert_succeeded(&cluster.call(rename));
    let messages = cluster.transaction_messages.clone();
    for _ in 0..2 {
        messages.iter().for_each(|envelope| cluster.deliver(envelope.clone()));
        cluster.run_for(Duration::from_secs(5));
        assert_renamed_once(&mut cluster);
    }
    let is_retired = |envelope: &Envelope| matches!(&envelope.message, PeerMessage::Transaction(message) if matches!(**message, TransactionMessage::Retired(_)));
    assert!(cluster.transaction_messages.iter().any(is_retired));
}

#[test]
fn an_in_doubt_entry_blocks_only_what_observes_it() {
    let (mut cluster, rename) = prepare_three_shard_rename();
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(decision) if decision.request.client == ClientId(2));
    assert_eq!(cluster.call(rename), []);
    assert_eq!(cluster.call(build_request(3, 1, build_lookup(ROOT, "source"))), []);
    assert_eq!(cluster.call(build_request(3, 2, Operation::Getattr { inode: ROOT })), []);
    assert_succeeded(&cluster.call(build_request(3, 9, Operation::GetPermissions { inode: ROOT })));
    assert_succeeded(&cluster.call(build_request(4, 1, build_create(ROOT, "other", 12))));
    cluster.send_request(build_request(
        4,
        2,
        Operation::Mkdir {
            parent: ROOT,
            name: build_name("remote"),
            id: InodeId::new(ShardId(1), 12),
            mode: 0o755,
        },
    ));
    assert_succeeded(&cluster.run_for(Duration::from_secs(10)));

    cluster.is_dropped = |_| false;
    assert_eq!(cluster.run_for(Duration::from_secs(3)).len(), 3);
    assert_succeeded(&cluster.call(build_request(
        4,
        3,
        Operation::Unlink { parent: ROOT, name: build_name("other") },
    )));
    assert_succeeded(&cluster.call(build_request(
        4,
        4,
        Operation::Rmdir { parent: ROOT, name: build_name("remote") },
    )));
    assert_renamed_once(&mut cluster);
}

#[test]
fn readdir_waits_only_for_in_doubt_entries_that_affect_its_page() {
    let (mut cluster, rename) = prepare_three_shard_rename();
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
    assert_eq!(cluster.call(rename), []);
    let build_readdir = |client, after: Option<&str>, limit| {
        let after = after.map(build_name);
        build_request(client, 1, Operation::Readdir { directory: ROOT, after, limit })
    };
    // The root holds "last", "middle" and "source", whose removal is in doubt.
    assert_succeeded(&cluster.call(build_readdir(3, None, 1)));
    assert_succeeded(&cluster.call(build_readdir(4, Some("source"), 10)));
    // Only `is_last` of this page depends on the removal.
    assert_eq!(cluster.call(build_readdir(5, None, 2)), []);

    // While these listings are recent, shard 0 would decide the link instead of preparing it.
    assert_eq!(cluster.run_for(Duration::from_secs(2)), []);
    let link = Operation::Link { parent: ROOT, name: build_name("inserted"), inode: REPLACED };
    // The link prepares once that waiter has yielded to the overdue rename.
    cluster.send_request(build_request(6, 1, link));
    assert_eq!(cluster.run_for(Duration::from_secs(1)), []);
    assert_eq!(cluster.call(build_readdir(7, None, 1)), []);
    assert_succeeded(&cluster.call(build_readdir(8, Some("source"), 10)));

    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_secs(3));
    assert_eq!(answers.len(), 4);
    answers.chunks(1).for_each(assert_succeeded);
    assert_eq!(cluster.get_status(0).lock_count, 0);
}

#[test]
fn older_call_takes_a_contended_lock_first_although_it_arrives_last() {
    let (mut cluster, _) = prepare_three_shard_rename();
    cluster.stall_flushes(2);
    // A link that will fail holds the name while two others queue for it.
    let name = build_name("contended");
    let link = Operation::Link { parent: ROOT, name: name.clone(), inode: REPLACED };
    let missing = InodeId::new(ShardId(2), 99);
    assert_eq!(
        cluster.call(build_request(3, 1, Operation::Link { parent: ROOT, name, inode: missing },)),
        []
    );
    // The wall clock of client 5 is 100 s ahead.
    for (client, age_ms, time) in [(4, 1, 0), (5, 2, 100_000_000_000)] {
        let mut request = build_request(client, 1, link.clone());
        (request.age_ms, request.call.time) = (age_ms, FileTime(time));
        cluster.send_request(request);
    }
    assert_eq!(cluster.run_for(Duration::from_millis(20)), []);
    cluster.resume_flushes(2);
    cluster.run_for(Duration::from_secs(1));
    assert_succeeded(&cluster.call(build_request(5, 1, link.clone())));
    assert_eq!(cluster.call(build_request(4, 1, link)), [Ok(Outcome::Failed(Errno::EEXIST))]);
}

#[test]
fn damaged_transaction_messages_never_stop_a_replica() {
    for seed in 0..20 {
        let (mut cluster, rename) = prepare_three_shard_rename();
        cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
        cluster.call(rename);
        cluster.is_dropped = |_| false;
        let messages = cluster.transaction_messages.clone();
        let mut random = Random::new(seed);
        for _ in 0..2000 {
            let envelope = &messages[random.sample_index(messages.len())];
            let mut bytes = codec::encode(&envelope.message);
            let index = random.sample_index(bytes.len());
            bytes[index] ^= 1 << random.sample_below(8);
            if let Ok(message) = codec::decode(&bytes) {
                cluster.deliver(Envelope { message, ..*envelope });
                cluster.run_for(Duration::from_millis(1));
            }
        }
        assert!((0..3).all(|shard| cluster.get_status(shard).is_serving));
    }
}

#[test]
fn a_late_begin_does_not_execute_after_the_release_of_its_session() {
    let (mut cluster, _) = prepare_three_shard_rename();
    let name = build_name("target");
    let unlink = Operation::Unlink { parent: LAST, name: name.clone() };
    assert_succeeded(&cluster.call(build_request(2, 1, unlink)));
    let messages = cluster.transaction_messages.clone();
    let link = Operation::Link { parent: LAST, name, inode: REPLACED };
    assert_succeeded(&cluster.call(build_request(3, 1, link)));
    cluster.run_for(2 * SESSION_RELEASE_TIMEOUT);
    messages.into_iter().for_each(|envelope| cluster.deliver(envelope));
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.count_records(2), InternalRecordCounts::default());
    assert_succeeded(&cluster.call(build_request(4, 1, build_lookup(LAST, "target"))));
}

/// Sends `count` cross-shard mkdirs from shard 0 to shard 1, each from its own client.
fn send_remote_mkdirs(cluster: &mut Cluster, count: u64) {
    for client in 1..=count {
        let (name, id) = (build_name(&client.to_string()), InodeId::new(ShardId(1), 100 + client));
        let mkdir = Operation::Mkdir { parent: ROOT, name, id, mode: 0o755 };
        cluster.send_request(build_request(client, 1, mkdir));
    }
}

fn count_messages(cluster: &Cluster, is_counted: fn(&TransactionMessage) -> bool) -> usize {
    let messages = cluster.transaction_messages.iter().map(|envelope| &envelope.message);
    messages
        .filter(|message| matches!(message, PeerMessage::Transaction(body) if is_counted(body)))
        .count()
}

fn count_fetches(cluster: &Cluster) -> usize {
    count_messages(cluster, |message| matches!(message, TransactionMessage::Fetch { .. }))
}

#[test]
fn a_silent_shard_gets_one_window_of_fetches_and_few_retransmissions() {
    let mut cluster = Cluster::start(3);
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Fetched { .. });
    send_remote_mkdirs(&mut cluster, 2000);
    assert_eq!(cluster.run_for(Duration::from_millis(900)), []);
    assert_eq!(count_fetches(&cluster), 512);

    let id = InodeId::new(ShardId(2), 10);
    let mkdir = Operation::Mkdir { parent: ROOT, name: build_name("other"), id, mode: 0o755 };
    cluster.call(build_request(3000, 1, mkdir));
    assert_eq!(count_fetches(&cluster), 513);

    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_millis(300));
    assert_eq!(answers.len(), 2001);
    assert!(answers.iter().all(|answer| matches!(answer, Ok(Outcome::Succeeded(_)))));
}

#[test]
fn an_iteration_resumes_every_request_whose_fetch_was_answered() {
    let mut cluster = Cluster::start(2);
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Fetched { .. });
    send_remote_mkdirs(&mut cluster, 1000);
    assert_eq!(cluster.run_for(Duration::from_millis(10)), []);
    let answers = std::mem::take(&mut cluster.transaction_messages).into_iter();
    answers
        .filter(|answer| answer.to.shard == ShardId(0))
        .for_each(|envelope| cluster.deliver(envelope));
    cluster.step_shard(0);
    let begin_count =
        count_messages(&cluster, |message| matches!(message, TransactionMessage::Begin(..))) as u64;
    assert_eq!(cluster.get_status(0).in_doubt_count + begin_count, 1000);
}
