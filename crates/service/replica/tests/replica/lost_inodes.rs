//! `discard-damage` removes records outside the log, so other records may refer to an absent inode.

use std::time::Duration;

use flushline_namespace::key::{Key, Table};
use flushline_protocol::*;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_create, build_name};

const DIRECTORY: InodeId = InodeId::new(ShardId(0), 10);

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(2);
    let (parent, name) = (InodeId::ROOT, build_name("directory"));
    let mkdir = Operation::Mkdir { parent, name, id: DIRECTORY, mode: 0o755 };
    assert_succeeded(&cluster.call(build_request(1, 1, mkdir)));
    cluster
}

fn open_inode(cluster: &mut Cluster, client: u64, inode: InodeId) {
    assert_succeeded(&cluster.call(build_request(client, 1, Operation::Open { inode, access: 0 })));
}

/// LOSS-16
#[test]
fn committed_transaction_resolves_without_the_inode_of_its_directory() {
    let mut cluster = start_cluster();
    cluster.is_dropped = |message| matches!(message, TransactionMessage::Decision(_));
    let (name, id) = (build_name("child"), InodeId::new(ShardId(1), 10));
    let mkdir = build_request(2, 1, Operation::Mkdir { parent: DIRECTORY, name, id, mode: 0o755 });
    assert_eq!(cluster.call(mkdir.clone()), []);
    cluster.remove_record(0, &Key::for_inode(DIRECTORY));
    cluster.is_dropped = |_| false;
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.get_status(0).in_doubt_count, 0);
    assert_succeeded(&cluster.call(mkdir));
}

/// OTHER-2
#[test]
fn handles_of_a_lost_inode_are_closed_and_reclaimed() {
    for is_recreated in [false, true] {
        let mut cluster = start_cluster();
        assert_succeeded(&cluster.call(build_request(1, 2, build_create(InodeId::ROOT, "a", 11))));
        for (client, inode) in [(2, DIRECTORY), (3, DIRECTORY), (4, InodeId::new(ShardId(0), 11))] {
            open_inode(&mut cluster, client, inode);
        }
        cluster.remove_record(0, &Key::for_inode(DIRECTORY));
        if is_recreated {
            let scanned = cluster.get_status(0).log.frontier.lsn;
            let corrections = vec![Correction::PutDirectory(DIRECTORY, (0o700, 0, 0))];
            let batch = CorrectionBatch { scanned, time: FileTime(1), corrections };
            assert_eq!(cluster.call_admin(0, AdminRequest::Correct(batch)), Some(AdminReply::Done));
        }
        let close = Operation::Close { inode: DIRECTORY, handle: Sequence(1) };
        assert_succeeded(&cluster.call(build_request(2, 2, close)));
        cluster.run_for(SESSION_TIMEOUT + Duration::from_secs(5));
        assert_eq!(cluster.count_records(0).handle_count, 0);
    }
}

fn build_slot_key(client: u64, slot: u64) -> Key {
    Key::new(Table::Session).with_integer(client).with_integer(slot)
}

fn build_unlink(name: &str) -> Operation {
    Operation::Unlink { parent: DIRECTORY, name: build_name(name) }
}

/// LOSS-25
#[test]
fn retry_whose_reply_record_is_lost_does_not_execute_again() {
    let mut cluster = start_cluster();
    assert_succeeded(&cluster.call(build_request(1, 2, build_create(DIRECTORY, "a", 11))));
    let unlink = cluster.build_recent_request(2, 1, build_unlink("a"));
    assert_succeeded(&cluster.call(unlink.clone()));
    assert_succeeded(&cluster.call(build_request(1, 3, build_create(DIRECTORY, "a", 12))));
    cluster.remove_record(0, &build_slot_key(2, 0));
    let answers = cluster.call(unlink);
    assert!(matches!(answers[..], [Err(Refusal::Expired(_))]), "{answers:?}");
    assert_succeeded(&cluster.call(cluster.build_recent_request(3, 1, build_unlink("a"))));
}

/// LOSS-25
#[test]
fn reply_record_after_a_lost_slot_is_not_overwritten() {
    let mut cluster = start_cluster();
    let build_call = |cluster: &Cluster, number: u64| {
        cluster.build_recent_request(
            2,
            number,
            build_create(DIRECTORY, &number.to_string(), 10 + number),
        )
    };
    let requests = [1, 2].map(|number| build_call(&cluster, number));
    requests.iter().for_each(|request| assert_succeeded(&cluster.call(request.clone())));
    cluster.remove_record(0, &build_slot_key(2, 0));
    assert_succeeded(&cluster.call(build_call(&cluster, 3)));
    cluster.restart_shard(0);
    assert_succeeded(&cluster.call(requests[1].clone()));
}
