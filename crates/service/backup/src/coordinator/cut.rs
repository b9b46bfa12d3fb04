//! One attempt to cut the logs of all shards at the same instant.
//!
//! Each leader first reports where its log ends. After the last report, at the instant T, each is
//! asked to append a cut entry directly after that position. If all those entries are saved, then:
//!
//! - No log grew between its report and T, so the entries below the cuts are those executed at T.
//! - A quorum accepted each cut entry after T in its own term, so no other leader existed at T.
//!
//! An operation below a cut was therefore invoked before T, and one that was saved before T is below
//! its cut. The pause only makes the attempt likely to succeed; the argument does not use it.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    AdminReply, AdminRequest, BackupReply, BackupRequest, ClusterMap, LogPosition, Lsn, ReplicaId,
    Timestamp,
};

use super::links::Links;
use super::{AttemptError, release_snapshots};

pub struct CutAttempt {
    leaders: BTreeMap<ReplicaId, LeaderState>,
    paused_count: usize,
    pub start_time: Timestamp,
    pause_deadline: Timestamp,
}

#[derive(Clone, Copy)]
enum LeaderState {
    Pausing,
    Paused(LogPosition),
    Cutting { after: LogPosition },
    Saved(LogPosition),
}

impl CutAttempt {
    pub fn start(links: &mut Links, leaders: &[ReplicaId], timeout: Duration) -> Self {
        for &leader in leaders {
            links.send_request(leader, AdminRequest::Backup(BackupRequest::Pause { timeout }));
        }
        Self {
            leaders: leaders.iter().map(|&leader| (leader, LeaderState::Pausing)).collect(),
            paused_count: 0,
            start_time: links.now,
            pause_deadline: links.now + timeout,
        }
    }

    /// Returns the cut of each shard once all are saved. `reply` is `None` if the request failed.
    pub fn handle_reply(
        &mut self,
        links: &mut Links,
        from: ReplicaId,
        reply: Option<AdminReply>,
    ) -> Result<Option<Vec<LogPosition>>, AttemptError> {
        let shard_count = self.leaders.len();
        let state = self.leaders.get_mut(&from).expect("only leaders get requests");
        match (*state, reply) {
            (
                LeaderState::Pausing,
                Some(AdminReply::Backup(BackupReply::Paused { position, last_peer })),
            ) => {
                if usize::from(last_peer.0) >= shard_count
                    && !Mutant::BackupOmitsAddedShard.is_active()
                {
                    return Err(AttemptError::ShardAdded(last_peer));
                }
                *state = LeaderState::Paused(position);
                self.paused_count += 1;
                if self.paused_count == shard_count || Mutant::StaggeredBackupCut.is_active() {
                    self.request_cuts(links);
                }
            }
            (LeaderState::Cutting { .. }, Some(AdminReply::Backup(BackupReply::Cut(cut)))) => {
                *state = LeaderState::Saved(cut)
            }
            (_, Some(AdminReply::Refused(reason))) => {
                return Err(AttemptError::Refused(from, reason));
            }
            _ => return Err(AttemptError::NoReply(from)),
        }
        let get_cut = |state: &LeaderState| match *state {
            LeaderState::Saved(cut) => Some(cut),
            _ => None,
        };
        Ok(self.leaders.values().map(get_cut).collect())
    }

    pub fn list_leaders(&self) -> Vec<ReplicaId> {
        self.leaders.keys().copied().collect()
    }

    fn request_cuts(&mut self, links: &mut Links) {
        for (&leader, state) in &mut self.leaders {
            if let LeaderState::Paused(after) = *state {
                links.send_request(leader, AdminRequest::Backup(BackupRequest::Cut { after }));
                *state = LeaderState::Cutting { after };
            }
        }
    }

    /// Fails if a leader has not paused by the time at which the others resume.
    pub fn check_deadline(&self, now: Timestamp) -> Result<(), AttemptError> {
        let mut leaders = self.leaders.iter().filter(|_| now >= self.pause_deadline);
        let late = leaders.find(|(_, state)| matches!(state, LeaderState::Pausing));
        late.map_or(Ok(()), |(&leader, _)| Err(AttemptError::NoReply(leader)))
    }

    pub fn queue_cleanups(&self, links: &mut Links, map: &ClusterMap) {
        for (&leader, &state) in &self.leaders {
            match state {
                LeaderState::Pausing | LeaderState::Paused(_) => {
                    links.queue_cleanup(leader, BackupRequest::Resume)
                }
                LeaderState::Cutting { after } => {
                    let cut = LogPosition { lsn: Lsn(after.lsn.0.saturating_add(1)), ..after };
                    release_snapshots(links, map, leader.shard, cut)
                }
                LeaderState::Saved(cut) => release_snapshots(links, map, leader.shard, cut),
            }
        }
    }
}
