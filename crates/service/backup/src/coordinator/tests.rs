//! What a failure costs. The simulator's checker judges the content of backups.

use flushline_protocol::{ClusterConfig, RecordPage, ReplicaStatus};

use super::*;

const PAGE_COUNT: u8 = 5;

/// Replica 0 leads, and each page has one byte: its index.
fn answer_request(to: ReplicaId, request: &AdminRequest) -> AdminReply {
    let AdminRequest::Backup(request) = request else {
        let status = ReplicaStatus { is_serving: to.index.0 == 0, ..Default::default() };
        return AdminReply::Status(status.into());
    };
    AdminReply::Backup(match request {
        BackupRequest::Pause { .. } => {
            BackupReply::Paused { position: LogPosition::default(), last_peer: ShardId(1) }
        }
        BackupRequest::Cut { after } => BackupReply::Cut(*after),
        BackupRequest::Read { keys, .. } if keys.start.len() == 1 => {
            BackupReply::Page { records: RecordPage::default(), record_count: 0, next_key: None }
        }
        BackupRequest::Read { keys, .. } => {
            let index = keys.start.last().copied().unwrap_or(0);
            let next_key = (index + 1 < PAGE_COUNT).then(|| vec![0, index + 1]);
            BackupReply::Page { records: RecordPage(vec![index].into()), record_count: 1, next_key }
        }
        _ => return AdminReply::Done,
    })
}

/// Returns all outputs of a backup of two shards. `filter_reply` may replace a reply or lose it.
fn run_backup(
    mut filter_reply: impl FnMut(ReplicaId, AdminReply) -> Option<AdminReply>,
) -> Vec<Output> {
    let map = ClusterMap::without_addresses(ClusterConfig { shards: 2, replicas: 3 });
    let (mut now, mut outputs) = (Timestamp(0), Vec::new());
    let mut coordinator = Coordinator::new(map.clone(), 1, Duration::from_secs(30), now);
    while !matches!(outputs.last(), Some(Output::Finished(_) | Output::Abandoned(_))) {
        now = now + Coordinator::TICK_INTERVAL;
        assert!(now - Timestamp(0) < Duration::from_secs(100), "the backup does not end");
        coordinator.advance(now);
        while let Some(output) = coordinator.poll_output() {
            if let Output::Request { to, request } = &output
                && let Some(reply) = filter_reply(*to, answer_request(*to, request))
            {
                coordinator.handle_reply(now, *to, Some(reply));
            } else if output == Output::RefreshMap {
                coordinator.set_cluster_map(now, map.clone());
            }
            outputs.push(output);
        }
    }
    outputs
}

fn count_pauses(outputs: &[Output]) -> usize {
    let is_pause = |output: &&Output| {
        matches!(
            output,
            Output::Request { request: AdminRequest::Backup(BackupRequest::Pause { .. }), .. }
        )
    };
    outputs.iter().filter(is_pause).count()
}

fn is_page(reply: &AdminReply, index: u8) -> bool {
    matches!(reply, AdminReply::Backup(BackupReply::Page { records, .. }) if *records.0 == [index])
}

const SNAPSHOT_LOST: AdminReply = AdminReply::Backup(BackupReply::SnapshotLost);

#[test]
fn copy_continues_on_other_replicas_without_another_cut() {
    let outputs = run_backup(|from, reply| match from.index.0 {
        1 if is_page(&reply, 2) => None,
        2 if is_page(&reply, 3) => Some(SNAPSHOT_LOST),
        _ => Some(reply),
    });
    assert_eq!(count_pauses(&outputs), 2);
    assert_eq!(outputs.last(), run_backup(|_, reply| Some(reply)).last());
}

#[test]
fn absent_replica_with_the_last_snapshot_causes_another_cut() {
    let mut cut_count = 0;
    let outputs = run_backup(|from, reply| {
        cut_count += u32::from(matches!(reply, AdminReply::Backup(BackupReply::Cut(_))));
        let is_lost = cut_count == 2 && is_page(&reply, 1);
        (from.index.0 != 1).then_some(if is_lost { SNAPSHOT_LOST } else { reply })
    });
    assert_eq!(count_pauses(&outputs), 4);
    assert_eq!(outputs.last(), run_backup(|_, reply| Some(reply)).last());
}

#[test]
fn shard_without_a_leader_pauses_no_other() {
    let outputs = run_backup(|from, reply| (from.shard.0 == 0).then_some(reply));
    assert_eq!(count_pauses(&outputs), 0);
    let reason = "it made no progress for 30s: shard 1 has no serving leader";
    assert_eq!(outputs.last(), Some(&Output::Abandoned(reason.into())));
}

#[test]
fn backup_whose_snapshots_are_always_lost_is_abandoned() {
    let outputs =
        run_backup(|_, reply| Some(if is_page(&reply, 3) { SNAPSHOT_LOST } else { reply }));
    assert_eq!(count_pauses(&outputs), 2 * MAX_LOST_CUTS as usize);
    assert!(matches!(outputs.last(), Some(Output::Abandoned(_))));
}
