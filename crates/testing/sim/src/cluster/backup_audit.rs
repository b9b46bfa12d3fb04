//! Checks the messages of one backup's coordinator against "Taking a backup" in `docs/spec/backup.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use flushline_backup::Output;
use flushline_protocol::{
    AdminReply, AdminRequest, BackupReply, BackupRequest, ReplicaId, ShardId, Timestamp,
};
use xxhash_rust::xxh3::xxh3_64;

const INITIAL_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(2);
const MAX_LOST_CUTS: u32 = 10;
/// A cut that has started may outlast the timeout of the backup by this much.
const MAX_CUT_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct BackupAudit {
    timeout: Duration,
    /// The start of the backup, or the arrival of the last new page.
    progress_time: Timestamp,
    /// The start of the backup, or the last write to a file.
    append_time: Timestamp,
    failed_cut_count: u32,
    saved_cut_count: u32,
    responsive_replicas: BTreeSet<ReplicaId>,
    /// If so, a responsive replica may no longer be a member.
    has_refreshed_map: bool,
    /// A request to one of their replicas has failed.
    failed_shards: BTreeSet<ShardId>,
    attempt: Attempt,
}

#[derive(Default)]
struct Attempt {
    /// After the cut, only those of which a follower has answered.
    leaders: BTreeSet<ReplicaId>,
    is_cut: bool,
    pause_deadline: Timestamp,
    /// Since the pause began, a request has failed or a leader has named a shard that the cut lacks.
    may_fail: bool,
    /// The shard, the next key and the digest of each page that has arrived.
    pages: BTreeSet<(ShardId, Option<Vec<u8>>, u64)>,
    has_lost_snapshot: bool,
    released_shards: BTreeSet<ShardId>,
}

impl BackupAudit {
    pub fn new(now: Timestamp, timeout: Duration) -> Self {
        Self { timeout, progress_time: now, append_time: now, ..Self::default() }
    }

    pub fn record_reply(&mut self, now: Timestamp, from: ReplicaId, reply: Option<&AdminReply>) {
        self.attempt.may_fail |= match reply {
            Some(AdminReply::Backup(BackupReply::Paused { last_peer, .. })) => {
                usize::from(last_peer.0) >= self.attempt.leaders.len()
            }
            Some(AdminReply::Backup(_) | AdminReply::Status(_)) => false,
            _ => true,
        };
        match reply {
            Some(AdminReply::Backup(BackupReply::Page { records, next_key, .. })) => {
                if self.attempt.pages.insert((from.shard, next_key.clone(), xxh3_64(&records.0))) {
                    self.progress_time = now;
                }
            }
            Some(AdminReply::Status(_)) => _ = self.responsive_replicas.insert(from),
            Some(AdminReply::Backup(BackupReply::SnapshotLost)) => {
                self.attempt.has_lost_snapshot = true;
                self.failed_shards.insert(from.shard);
            }
            None | Some(AdminReply::Refused(_)) => _ = self.failed_shards.insert(from.shard),
            Some(_) => {}
        }
    }

    /// `output` is the result of one poll of the coordinator.
    pub fn check_output(&mut self, now: Timestamp, output: Option<&Output>) -> Result<()> {
        ensure!(now - self.progress_time <= self.timeout + MAX_CUT_TIME, "ignores its timeout");
        let Some(output) = output else { return Ok(()) };
        match output {
            Output::Request { to, request: AdminRequest::Backup(request) } => {
                self.check_request(now, *to, request)?
            }
            Output::Request { .. } => {}
            Output::Append { .. } => self.append_time = now,
            Output::Disconnect(replica) => {
                self.attempt.may_fail = true;
                self.failed_shards.insert(replica.shard);
            }
            Output::RefreshMap => self.has_refreshed_map = true,
            Output::Cut { .. } => {
                (self.attempt.is_cut, self.saved_cut_count) = (true, self.saved_cut_count + 1);
                self.attempt.leaders.retain(|leader| {
                    self.responsive_replicas
                        .iter()
                        .any(|it| it.shard == leader.shard && it != leader)
                });
            }
            Output::Retry(error) => {
                let Attempt { is_cut, has_lost_snapshot, may_fail, pause_deadline, .. } =
                    std::mem::take(&mut self.attempt);
                ensure!(
                    is_cut || may_fail || now >= pause_deadline,
                    "repeats a cut without a cause: {error}"
                );
                ensure!(!is_cut || has_lost_snapshot, "gives up a cut that is not lost: {error}");
                ensure!(self.saved_cut_count < MAX_LOST_CUTS, "has lost too many cuts to continue");
                self.failed_cut_count += u32::from(!is_cut);
            }
            Output::Abandoned(reason) => ensure!(
                now - self.append_time >= self.timeout || self.saved_cut_count == MAX_LOST_CUTS,
                "gives up early: {reason}"
            ),
            Output::Finished(summaries) => ensure!(
                self.attempt.released_shards.len() == summaries.len(),
                "does not release the snapshots of every shard"
            ),
        }
        Ok(())
    }

    fn check_request(
        &mut self,
        now: Timestamp,
        to: ReplicaId,
        request: &BackupRequest,
    ) -> Result<()> {
        match *request {
            BackupRequest::Pause { timeout } => {
                let expected =
                    MAX_PAUSE.min(INITIAL_PAUSE * 2u32.saturating_pow(self.failed_cut_count));
                ensure!(timeout == expected, "pauses {to} for {timeout:?} instead of {expected:?}");
                self.attempt.leaders.insert(to);
                (self.attempt.pause_deadline, self.attempt.may_fail) = (now + timeout, false);
            }
            BackupRequest::Read { .. } => ensure!(
                !self.attempt.leaders.contains(&to)
                    || self.has_refreshed_map
                    || self.failed_shards.contains(&to.shard),
                "copies from the leader {to}, although a follower answers"
            ),
            BackupRequest::Release(_) => _ = self.attempt.released_shards.insert(to.shard),
            _ => {}
        }
        Ok(())
    }
}
