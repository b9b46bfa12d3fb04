use std::time::Duration;

use flushline_disk::DiskModel;
use flushline_protocol::*;
use flushline_replica::Input;
use flushline_store::StartRecord;

use crate::fixture::{Cluster, build_request};
use crate::{assert_succeeded, build_name};

const GRANT: Operation = Operation::GrantIds { shard: ShardId(1), count: 1 };

fn request_id_grant(cluster: &mut Cluster, client: u64) -> InodeId {
    let answers = cluster.call(build_request(client, 1, GRANT));
    let [Ok(Outcome::Succeeded(Success::Granted { first: id, .. }))] = answers[..] else {
        panic!("expected a grant: {answers:?}")
    };
    id
}

/// Creates a directory on shard 1 with a newly granted id.
fn create_directory(cluster: &mut Cluster, client: u64) -> InodeId {
    let id = request_id_grant(cluster, client);
    let mkdir = Operation::Mkdir {
        parent: InodeId::ROOT,
        name: build_name(&client.to_string()),
        id,
        mode: 0o755,
    };
    assert_succeeded(&cluster.call(build_request(client, 2, mkdir)));
    id
}

/// Returns a cluster in which the disk of `shard` lacks the creation of the returned directory.
fn restore_old_disk(shard: u16) -> (Cluster, InodeId) {
    let mut cluster = Cluster::start(2);
    let backup = cluster.copy_disk(shard);
    let lost_id = create_directory(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(2));
    cluster.restore_disk(shard, backup);
    (cluster, lost_id)
}

#[test]
fn a_restored_shard_stops_until_the_operator_accepts_the_loss() {
    for shard in [0, 1] {
        let (mut cluster, lost_id) = restore_old_disk(shard);
        for _ in 0..2 {
            cluster.restart_shard(1 - shard);
            let status = cluster.get_status(shard);
            assert_eq!((status.is_serving, status.rollback.unwrap().peer.0), (false, 1 - shard));
            let statfs = build_request(2, 1, Operation::Statfs { shard: ShardId(shard) });
            assert_eq!(cluster.call(statfs), [Err(Refusal::Interrupted)]);
            assert!(cluster.get_status(1 - shard).is_serving);
            cluster.restart_shard(shard);
        }
        // LOSS-22: the loss is accepted only in an era that fences the newer disk.
        let reply = cluster.call_admin(shard, AdminRequest::AcceptRollback);
        assert!(matches!(reply, Some(AdminReply::Refused(_))), "{reply:?}");
        assert_eq!(cluster.get_status(shard).log.frontier.term.era(), Era(1));
        assert_eq!(cluster.call_admin(shard, AdminRequest::AcceptRollback), Some(AdminReply::Done));
        // Reads are served at once. Changes wait for the leases that the lost history may have granted.
        let statfs = build_request(2, 2, Operation::Statfs { shard: ShardId(shard) });
        assert_succeeded(&cluster.call(statfs));
        cluster.run_for(LEADER_LEASE_DURATION);
        assert!(create_directory(&mut cluster, 3) > lost_id);
        if shard == 1 {
            let rmdir = Operation::Rmdir { parent: InodeId::ROOT, name: build_name("1") };
            assert_succeeded(&cluster.call(build_request(4, 1, rmdir)));
        }
    }
}

#[test]
fn a_peer_that_returns_late_still_reveals_the_restore() {
    let (mut cluster, _) = restore_old_disk(1);
    cluster.is_dropped = |_| true;
    cluster.run_for(Duration::from_secs(3));
    for sequence in 1..100 {
        assert_succeeded(&cluster.call(build_request(2, sequence, GRANT)));
    }
    cluster.restart_shard(1);
    cluster.is_dropped = |_| false;
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.get_status(1).rollback.is_some());
}

/// Like [`restore_old_disk`] for a copy of the stopped shard. Its peer does not answer.
fn restore_stopped_disk(shard: u16) -> (Cluster, DiskModel) {
    let mut cluster = Cluster::start(2);
    let backup = cluster.copy_disk(shard);
    cluster.restart_shard(shard);
    create_directory(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(2));
    let current_disk = cluster.copy_disk(shard);
    cluster.is_dropped = |_| true;
    cluster.restore_disk(shard, backup);
    (cluster, current_disk)
}

/// LOSS-28 and WRONG-6.
#[test]
fn a_restored_shard_answers_no_request_before_its_peer_has_answered() {
    let (mut cluster, _) = restore_stopped_disk(0);
    for _ in 0..3 {
        cluster.restart_shard(0);
        cluster.run_for(Duration::from_secs(100));
        assert_eq!(cluster.get_status(0).awaited_shards, [ShardId(1)]);
    }
    assert_eq!(cluster.get_status(0).log.role, Role::Leader);
    cluster.send_request(build_request(2, 1, Operation::Statfs { shard: ShardId(0) }));
    let rmdir = Operation::Rmdir { parent: InodeId::ROOT, name: build_name("1") };
    cluster.send_request(build_request(3, 1, rmdir));
    assert_eq!(cluster.run_for(Duration::from_millis(500)), []);
    cluster.is_dropped = |_| false;
    let answers = cluster.run_for(Duration::from_secs(1));
    assert_eq!(answers, [Err(Refusal::Interrupted), Err(Refusal::Interrupted)]);
}

#[test]
fn a_restarted_shard_serves_without_its_peer() {
    let mut cluster = Cluster::start(2);
    cluster.is_dropped = |_| true;
    cluster.restore_disk(0, cluster.copy_disk(0));
    assert_serves_in_era(&mut cluster, Era(0));
}

fn assert_serves_in_era(cluster: &mut Cluster, era: Era) {
    cluster.run_for(Duration::from_millis(200));
    let statfs = build_request(9, 1, Operation::Statfs { shard: ShardId(0) });
    assert_succeeded(&cluster.call(statfs));
    assert_eq!(cluster.get_status(0).log.term.era(), era);
}

#[test]
fn current_disk_that_replaces_a_waiting_copy_serves_without_its_peer() {
    let (mut cluster, current_disk) = restore_stopped_disk(0);
    cluster.run_for(Duration::from_secs(2));
    cluster.restore_disk(0, current_disk);
    assert_serves_in_era(&mut cluster, Era(0));
}

#[test]
fn crashes_between_the_superblock_and_the_start_record_are_no_restore() {
    let mut cluster = Cluster::start(2);
    let (_, record) = cluster.copy_filesystem(0);
    cluster.is_dropped = |_| true;
    for _ in 0..3 {
        cluster.restore_filesystem(0, (cluster.copy_disk(0), record));
        assert_serves_in_era(&mut cluster, Era(0));
    }
}

#[test]
fn operator_ends_the_wait_of_a_shard_without_a_start_record() {
    let mut cluster = Cluster::start(2);
    cluster.is_dropped = |_| true;
    cluster.restore_filesystem(0, (cluster.copy_disk(0), StartRecord::Missing));
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.get_status(0).is_serving);
    cluster.call_admin(0, AdminRequest::AcceptRollback);
    assert_serves_in_era(&mut cluster, Era(1));
    cluster.restart_shard(0);
    assert_serves_in_era(&mut cluster, Era(1));
}

/// LOSS-23 and LOSS-22.
#[test]
fn shards_that_are_restored_together_serve_in_a_new_era_and_repeat_no_id() {
    for shard_count in [1, 2] {
        let mut cluster = Cluster::start(shard_count);
        let backups = Vec::from_iter((0..shard_count).map(|shard| cluster.copy_disk(shard)));
        (0..shard_count).for_each(|shard| cluster.restart_shard(shard));
        let grant = build_request(1, 1, Operation::GrantIds { shard: ShardId(0), count: 1 });
        let mut answers = vec![cluster.call(grant.clone())];
        for _ in 0..2 {
            (0..).zip(backups.clone()).for_each(|(shard, disk)| cluster.restore_disk(shard, disk));
            assert_serves_in_era(&mut cluster, Era(1));
            let answer = cluster.call(grant.clone());
            assert_succeeded(&answer);
            assert!(!answers.contains(&answer), "{answer:?} was granted twice");
            answers.push(answer);
        }
    }
}

/// LOSS-7: the process that leads a new era may have outlived the entries that the era abandons.
#[test]
fn the_first_leader_of_an_era_checks_its_peers_without_a_restart() {
    let mut cluster = Cluster::start(2);
    let known_lsn = Lsn(cluster.get_status(1).log.appended.0 + 100);
    let position = LogPosition { term: Term(1), lsn: known_lsn };
    let message = TransactionMessage::ResolvedBelow { lsn: known_lsn, position };
    let from = ReplicaId { shard: ShardId(1), index: ReplicaIndex(0) };
    cluster.send_input(0, Input::Peer { from, message: PeerMessage::Transaction(message.into()) });
    let start = ForcedStart { era: Era(1), ..ForcedStart::default() };
    assert_eq!(cluster.call_admin(1, AdminRequest::ForceStart(start)), Some(AdminReply::Done));
    cluster.run_for(Duration::from_secs(1));
    let status = cluster.get_status(1);
    assert!(status.is_serving && status.log.appended > known_lsn, "{status:?}");
}

/// LOSS-39.
#[test]
fn a_forced_start_accepts_no_later_rollback() {
    let mut cluster = Cluster::start(2);
    let start = ForcedStart { era: Era(1), ..ForcedStart::default() };
    assert_eq!(cluster.call_admin(1, AdminRequest::ForceStart(start)), Some(AdminReply::Done));
    cluster.run_for(Duration::from_secs(1));
    let known_lsn = Lsn(cluster.get_status(1).log.appended.0 + 100);
    let position = LogPosition { term: Era(1).first_term(), lsn: known_lsn };
    let message = TransactionMessage::ResolvedBelow { lsn: known_lsn, position };
    let from = ReplicaId { shard: ShardId(1), index: ReplicaIndex(0) };
    cluster.send_input(0, Input::Peer { from, message: PeerMessage::Transaction(message.into()) });
    cluster.call_admin(1, AdminRequest::StartEra { after: Era(1) });
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.get_status(1).rollback.map(|rollback| rollback.known_lsn), Some(known_lsn));
}

#[test]
fn a_restart_on_current_disks_is_no_rollback() {
    let mut cluster = Cluster::start(2);
    for shard in [0, 1] {
        create_directory(&mut cluster, u64::from(shard) + 1);
        cluster.restart_shard(shard);
        assert_eq!(cluster.get_status(shard).rollback, None);
    }
    create_directory(&mut cluster, 3);
}

#[test]
fn a_lost_grant_is_detected_without_any_transaction() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.copy_disk(1);
    assert_succeeded(&cluster.call(build_request(1, 1, GRANT)));
    cluster.restart_shard(2);
    cluster.restore_disk(1, backup);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.call(build_request(2, 1, GRANT)), [Err(Refusal::Interrupted)]);
}

/// LOSS-23.
#[test]
fn a_lost_mutation_is_detected_without_any_grant_or_transaction() {
    let mut cluster = Cluster::start(2);
    let backup = cluster.copy_disk(0);
    cluster.restart_shard(0);
    let (parent, name, id) = (InodeId::ROOT, build_name("lost"), InodeId::new(ShardId(0), 100));
    let mkdir = Operation::Mkdir { parent, name, id, mode: 0o755 };
    assert_succeeded(&cluster.call(build_request(1, 1, mkdir)));
    cluster.restore_disk(0, backup);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_status(0).rollback.is_some());
}

#[test]
fn a_restored_shard_repeats_no_id_while_its_peer_is_absent() {
    let mut cluster = Cluster::start(2);
    let backups = [cluster.copy_filesystem(1), cluster.copy_filesystem(1)];
    let mut granted_ids = vec![request_id_grant(&mut cluster, 1)];
    cluster.is_dropped = |_| true;
    for (client, backup) in (2..).zip(backups) {
        cluster.restore_filesystem(1, backup);
        cluster.run_for(Duration::from_secs(3));
        let id = request_id_grant(&mut cluster, client);
        assert!(!granted_ids.contains(&id), "{id:?} was granted twice");
        assert_eq!(request_id_grant(&mut cluster, client + 10).0, id.0 + 1);
        granted_ids.push(id);
    }
}

#[test]
fn only_the_first_leader_of_an_era_skips_ids() {
    let mut cluster = Cluster::start(2);
    let first_id = request_id_grant(&mut cluster, 1);
    for _ in 0..2 {
        cluster.call_admin(1, AdminRequest::StartEra { after: Era(0) });
        assert_eq!(cluster.get_status(1).log.frontier.term.era(), Era(1));
    }
    let second_id = request_id_grant(&mut cluster, 2);
    assert!(second_id.0 - first_id.0 > 1 << 38);
    cluster.restart_shard(1);
    assert_eq!(request_id_grant(&mut cluster, 3).0, second_id.0 + 1);
}

/// LOSS-48.
#[test]
fn a_shard_that_awaits_the_acceptance_of_its_rollback_evicts_no_live_client() {
    let (mut cluster, _) = restore_old_disk(0);
    cluster.is_dropped = |_| true;
    cluster.run_for(Duration::from_secs(3));
    let id = InodeId::new(ShardId(0), 7);
    let create = Operation::Create {
        parent: InodeId::ROOT,
        name: build_name("file"),
        id,
        kind: FileKind::File,
        mode: 0o644,
        device: 0,
    };
    assert_succeeded(&cluster.call(build_request(2, 1, create)));
    assert_succeeded(&cluster.call(build_request(2, 2, Operation::Open { inode: id, access: 0 })));
    cluster.is_dropped = |_| false;
    cluster.run_for(Duration::from_secs(2));
    let getattr = || build_request(2, 3, Operation::Getattr { inode: id });
    for _ in 0..10 {
        assert_eq!(cluster.call(getattr()), [Err(Refusal::Interrupted)]);
        cluster.run_for(SESSION_TIMEOUT / 4);
    }
    cluster.call_admin(0, AdminRequest::AcceptRollback);
    assert_eq!(cluster.call_admin(0, AdminRequest::AcceptRollback), Some(AdminReply::Done));
    assert_succeeded(&cluster.call(getattr()));
}
