//! A call waits only for the shards that it needs, and for the deciding shard of a conflicting transaction.

use std::time::Duration;

use flushline_protocol::*;
use flushline_replica::MAX_WAITERS;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_name};

const ROOT: InodeId = InodeId::ROOT;
const MIDDLE: InodeId = InodeId::new(ShardId(1), 10);
const LAST: InodeId = InodeId::new(ShardId(2), 10);

fn build_mkdir(name: &str, id: InodeId) -> Operation {
    Operation::Mkdir { parent: ROOT, name: build_name(name), id, mode: 0o755 }
}

/// Returns a cluster of four shards, and a directory with a stripe on each.
fn start_striped_cluster() -> (Cluster, InodeId) {
    let (mut cluster, id) = (Cluster::start(4), InodeId(4096).to_striped(4).unwrap());
    assert_succeeded(&cluster.call(build_request(1, 1, build_mkdir("striped", id))));
    (cluster, id)
}

fn build_setattr(client: u64, inode: InodeId, changes: AttributeChanges) -> Request {
    build_request(client, 1, Operation::Setattr { inode, changes })
}

fn build_chmod(client: u64, inode: InodeId) -> Request {
    build_setattr(client, inode, AttributeChanges { mode: Some(0o700), ..Default::default() })
}

/// Creates a name on stripe 1 of `directory`, as the client `number`.
fn build_create_on_second_stripe(directory: InodeId, number: u64) -> Request {
    let mut names = (0..).map(|index| build_name(&format!("{number}-{index}")));
    let name = names.find(|name| directory.find_stripe(name).stripe_index() == 1).unwrap();
    let (id, kind) = (InodeId::new(ShardId(1), number), FileKind::File);
    let create = Operation::Create { parent: directory, name, id, kind, mode: 0o644, device: 0 };
    build_request(number, 1, create)
}

/// HANG-11
#[test]
fn transaction_wounds_a_prepare_that_waits_for_a_middle_participant() {
    let mut cluster = Cluster::start(3);
    let replaced = InodeId::new(ShardId(1), 11);
    let operations = [
        build_mkdir("middle", MIDDLE),
        build_mkdir("last", LAST),
        build_create(ROOT, "source", 11),
        build_create(MIDDLE, "file", 11),
        Operation::Link { parent: LAST, name: build_name("target"), inode: replaced },
    ];
    for (sequence, operation) in (1..).zip(operations) {
        assert_succeeded(&cluster.call(build_request(1, sequence, operation)));
    }
    let build_rename = |client, new_name| {
        let (name, new_name) = (build_name("source"), build_name(new_name));
        let rename =
            Operation::Rename { parent: ROOT, name, new_parent: LAST, new_name, no_replace: false };
        build_request(client, 1, rename)
    };
    cluster.stall_flushes(1);
    assert_eq!(cluster.call(build_rename(2, "target")), []);
    cluster.inject_fault(1, ServerFault::Freeze);
    cluster.send_request(build_rename(3, "other"));
    assert_succeeded(&cluster.run_for(Duration::from_secs(5)));
}

/// HANG-25: shard 0 has a prepare that waits for a frozen shard, which decides or is a middle participant.
#[test]
fn prepare_in_doubt_keeps_no_decisions_of_other_transactions() {
    for (frozen_shard, target_parent) in [(3, InodeId::new(ShardId(3), 10)), (1, LAST)] {
        let mut cluster = Cluster::start(4);
        let operations = [
            build_mkdir("middle", MIDDLE),
            build_mkdir("target", target_parent),
            build_create(ROOT, "source", 11),
            build_create(MIDDLE, "file", 11),
            Operation::Link {
                parent: target_parent,
                name: build_name("target"),
                inode: InodeId::new(ShardId(1), 11),
            },
        ];
        for (sequence, operation) in (1..).zip(operations) {
            assert_succeeded(&cluster.call(build_request(1, sequence, operation)));
        }
        let (name, new_name) = (build_name("source"), build_name("target"));
        let rename = Operation::Rename {
            parent: ROOT,
            name,
            new_parent: target_parent,
            new_name,
            no_replace: false,
        };
        cluster.stall_flushes(frozen_shard);
        assert_eq!(cluster.call(build_request(2, 1, rename)), []);
        cluster.inject_fault(frozen_shard, ServerFault::Freeze);
        assert_eq!(cluster.get_status(0).in_doubt_count, 1);
        for number in 100..1100 {
            let mkdir = build_mkdir(&number.to_string(), InodeId::new(ShardId(2), number));
            assert_succeeded(&cluster.call(build_request(number, 1, mkdir)));
        }
        cluster.run_for(Duration::from_secs(2));
        let decision_count = cluster.get_status(2).decision_count;
        assert!(decision_count <= 1, "{decision_count} decisions without shard {frozen_shard}");
    }
}

/// HANG-12
#[test]
fn wound_needs_no_check_of_an_absent_participant_and_causes_no_false_rollback() {
    let (mut cluster, directory) = start_striped_cluster();
    cluster.stall_flushes(2);
    assert_eq!(cluster.call(build_chmod(2, directory)), []);
    // Shard 2 votes before it answers the check of the restarted deciding shard.
    cluster.is_dropped = |message| matches!(message, TransactionMessage::KnownLsn(_));
    cluster.restart_shard(3);
    cluster.inject_fault(2, ServerFault::Freeze);
    cluster.is_dropped = |_| false;
    cluster.send_request(build_create_on_second_stripe(directory, 100));
    assert_succeeded(&cluster.run_for(Duration::from_secs(5)));

    cluster.is_dropped = |message| matches!(message, TransactionMessage::KnownLsn(_));
    cluster.inject_fault(2, ServerFault::Thaw);
    cluster.resume_flushes(2);
    assert_eq!(cluster.run_for(Duration::from_secs(3)), []);
    cluster.is_dropped = |_| false;
    assert_succeeded(&cluster.run_for(Duration::from_secs(5)));
    for status in (0..4).map(|shard| cluster.get_status(shard)) {
        assert_eq!((status.rollback, status.in_doubt_count), (None, 0));
    }
}

/// HANG-13
#[test]
fn stalled_stripe_does_not_let_retries_block_the_other_stripes() {
    let touch = AttributeChanges { mtime: Some(TimeChange::Now), ..Default::default() };
    for is_chmod in [true, false] {
        let (mut cluster, directory) = start_striped_cluster();
        cluster.stall_flushes(2);
        cluster.send_request(match is_chmod {
            true => build_chmod(2, directory),
            false => build_setattr(2, directory, touch),
        });
        cluster.send_request(build_create_on_second_stripe(directory, 100));
        cluster.run_for(Duration::from_millis(50));
        cluster.send_request(build_create_on_second_stripe(directory, 101));
        assert_eq!(cluster.run_for(Duration::from_secs(3)).len(), 1);
        for number in 102..300 {
            assert_succeeded(&cluster.call(build_create_on_second_stripe(directory, number)));
        }
        cluster.resume_flushes(2);
        assert_succeeded(&cluster.run_for(Duration::from_secs(3)));
    }
}

/// HANG-14
#[test]
fn waiters_for_a_stopped_shard_leave_room_for_other_requests() {
    for waits_for_lock in [false, true] {
        let mut cluster = Cluster::start(3);
        if waits_for_lock {
            cluster.stall_flushes(1);
            assert_eq!(cluster.call(build_request(1, 1, build_mkdir("middle", MIDDLE))), []);
        }
        cluster.inject_fault(1, ServerFault::Freeze);
        for client in 0..MAX_WAITERS.get() as u64 {
            let operation = match waits_for_lock {
                true => crate::build_lookup(ROOT, "middle"),
                false => build_mkdir("middle", MIDDLE),
            };
            cluster.send_request(build_request(100 + client, 1, operation));
        }
        cluster.run_for(Duration::from_millis(10));
        assert_succeeded(&cluster.call(build_request(2, 1, build_create(ROOT, "file", 11))));
        assert_succeeded(&cluster.call(build_request(3, 1, build_mkdir("last", LAST))));
    }
}

/// HANG-32
#[test]
fn retried_mkdir_does_not_wait_for_an_unrelated_one() {
    let mut cluster = Cluster::start(3);
    assert_succeeded(&cluster.call(build_request(1, 1, build_mkdir("last", LAST))));
    cluster.stall_flushes(2);
    let (name, id) = (build_name("unrelated"), InodeId::new(ShardId(1), 11));
    let unrelated = Operation::Mkdir { parent: LAST, name, id, mode: 0o755 };
    assert_eq!(cluster.call(build_request(2, 1, unrelated)), []);
    cluster.inject_fault(2, ServerFault::Freeze);
    // The lookup wounds the first attempt.
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Vote(_));
    assert_eq!(cluster.call(build_request(3, 1, build_mkdir("middle", MIDDLE))), []);
    cluster.send_request(build_request(4, 1, crate::build_lookup(ROOT, "middle")));
    assert_eq!(cluster.run_for(Duration::from_secs(1)), [Ok(Outcome::Failed(Errno::ENOENT))]);
    cluster.is_dropped = |_| false;
    assert_succeeded(&cluster.run_for(Duration::from_secs(3)));
}

/// HANG-37
#[test]
fn in_doubt_inode_delays_only_the_reclamation_of_its_own_handles() {
    let mut cluster = Cluster::start(2);
    assert_succeeded(&cluster.call(build_request(1, 1, build_mkdir("middle", MIDDLE))));
    for number in [11, 12] {
        let create = build_create(ROOT, &number.to_string(), number);
        assert_succeeded(&cluster.call(build_request(1, number, create)));
        let open = Operation::Open { inode: InodeId(number), access: 0 };
        assert_succeeded(&cluster.call(build_request(number, 1, open)));
    }
    cluster.run_for(Duration::from_secs(3));
    cluster.stall_flushes(1);
    let link = Operation::Link { parent: MIDDLE, name: build_name("link"), inode: InodeId(11) };
    assert_eq!(cluster.call(build_request(2, 1, link)), []);
    cluster.inject_fault(1, ServerFault::Freeze);
    cluster.run_for(SESSION_TIMEOUT + Duration::from_secs(5));
    assert_eq!(cluster.count_records(0).handle_count, 1);
    cluster.inject_fault(1, ServerFault::Thaw);
    cluster.resume_flushes(1);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.count_records(0).handle_count, 0);
}

/// SECURITY-9
#[test]
fn eviction_during_a_transaction_stays_permanent() {
    let mut cluster = Cluster::start(2);
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
    assert_eq!(cluster.call(build_request(2, 1, build_mkdir("middle", MIDDLE))), []);
    assert_eq!(
        cluster.call_admin(0, AdminRequest::EvictClient(ClientId(2))),
        Some(AdminReply::Done)
    );
    cluster.is_dropped = |_| false;
    cluster.run_for(3 * SESSION_RELEASE_TIMEOUT);
    let create = cluster.build_recent_request(2, 2, build_create(ROOT, "file", 11));
    assert_eq!(cluster.call(create), [Err(Refusal::Evicted)]);
}
