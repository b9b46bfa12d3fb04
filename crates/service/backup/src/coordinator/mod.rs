//! The coordinator of one backup: finds the leaders, takes a cut, and copies its snapshots.
//!
//! It keeps no durable state. A failure before the cut is saved, or the loss of
//! all snapshots of a shard, starts another attempt.

mod copy;
mod cut;
mod leaders;
mod links;
mod source;
#[cfg(test)]
mod tests;
mod transactions;

use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, BackupReply, BackupRequest, ClusterMap, LogPosition,
    MAX_BACKUP_PAUSE, ReplicaId, ShardId, Timestamp,
};

use self::copy::SnapshotCopy;
use self::cut::CutAttempt;
use self::leaders::LeaderSearch;
use self::links::Links;
use crate::ShardSummary;

/// The timeout of the first pause. It doubles with each failed cut, so that a slow network works.
const INITIAL_PAUSE_TIMEOUT: Duration = Duration::from_millis(50);
/// After a failed attempt, clients run undisturbed for this many pause timeouts.
const RETRY_DELAY_FACTOR: u32 = 4;
/// Each cut is progress, so only this limit ends a backup whose snapshots are always lost.
const MAX_LOST_CUTS: u32 = 10;
/// A leader that is not found may be a member that the map lacks.
const MAP_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a finished backup waits for the replicas to confirm the release of their snapshots.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);

/// The driver must act on outputs in order.
#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    /// To be sent on the admin connection to `to`, which the driver opens if there is none.
    Request {
        to: ReplicaId,
        request: AdminRequest,
    },
    /// The driver closes the connection, and reports nothing more about it.
    Disconnect(ReplicaId),
    /// The cut entries of all shards are saved. The files start again, empty.
    Cut {
        positions: Vec<LogPosition>,
        /// From the first request of the attempt, so no leader has paused for longer.
        duration: Duration,
    },
    Append {
        shard: ShardId,
        bytes: Vec<u8>,
    },
    /// An attempt has failed, and another follows.
    Retry(AttemptError),
    /// The driver calls [`Coordinator::set_cluster_map`] with the newest map that it can get.
    RefreshMap,
    /// The files are complete. This is the last output.
    Finished(Vec<ShardSummary>),
    /// The backup has failed for this reason. This is the last output.
    Abandoned(String),
}

/// Why an attempt failed or does not advance.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttemptError {
    #[error("shard {0} has no serving leader")]
    NoLeader(ShardId),
    #[error("{0} did not answer in time")]
    NoReply(ReplicaId),
    #[error("{0} refused the cut: {1}")]
    Refused(ReplicaId, String),
    #[error("the cut is not saved on all shards")]
    UnsavedCut,
    #[error("no replica of shard {0} sends its snapshot")]
    NoSource(ShardId),
    #[error(
        "the replicas of shard {0} lost their snapshots, by a restart, for lack of space or to damage; \
         if `flushline cluster status` shows damage that stays, run `flushline cluster discard-damage --shard {0}`"
    )]
    SnapshotsLost(ShardId),
    #[error("shard {0} was added")]
    ShardAdded(ShardId),
    #[error("{0} has a malformed transaction record")]
    MalformedRecord(ReplicaId),
}

/// Call order: any inputs, [`advance`](Self::advance), then [`poll_output`](Self::poll_output)
/// until it returns `None`; and `advance` again within [`TICK_INTERVAL`](Self::TICK_INTERVAL).
pub struct Coordinator {
    map: ClusterMap,
    page_bytes: u32,
    timeout: Duration,
    progress_time: Timestamp,
    lost_cut_count: u32,
    links: Links,
    search: LeaderSearch,
    /// The shards that were open at the start, and those that a cut has shown to be in use since.
    shard_count: u16,
    pause_timeout: Duration,
    last_error: AttemptError,
    phase: Phase,
}

enum Phase {
    FindingLeaders { start_time: Timestamp, refresh_time: Timestamp },
    Cutting(CutAttempt),
    Copying(SnapshotCopy),
    Releasing { summaries: Vec<ShardSummary>, deadline: Timestamp },
    Finished,
}

impl Coordinator {
    pub const TICK_INTERVAL: Duration = Duration::from_millis(10);

    /// The backup is abandoned if it can write nothing for `timeout`.
    pub fn new(map: ClusterMap, page_bytes: u32, timeout: Duration, now: Timestamp) -> Self {
        Self {
            shard_count: map.open_shard_count(),
            map,
            page_bytes,
            timeout,
            progress_time: now,
            lost_cut_count: 0,
            links: Links::default(),
            search: LeaderSearch::default(),
            pause_timeout: INITIAL_PAUSE_TIMEOUT,
            last_error: AttemptError::UnsavedCut,
            phase: Phase::FindingLeaders {
                start_time: now,
                refresh_time: now + MAP_REFRESH_INTERVAL,
            },
        }
    }

    pub fn set_cluster_map(&mut self, now: Timestamp, map: ClusterMap) {
        self.map = map;
        if let Phase::FindingLeaders { refresh_time, .. } = &mut self.phase {
            *refresh_time = now + MAP_REFRESH_INTERVAL;
        }
    }

    /// `reply` is `None` if the connection to `from` has closed or could not be opened.
    pub fn handle_reply(&mut self, now: Timestamp, from: ReplicaId, reply: Option<AdminReply>) {
        self.links.now = now;
        if !matches!(self.phase, Phase::Finished)
            && self.links.finish_request(from, reply.is_some())
            && let Err(error) = self.dispatch_reply(from, reply)
        {
            self.restart_attempt(error);
        }
    }

    pub fn advance(&mut self, now: Timestamp) {
        self.links.now = now;
        for replica in self.links.close_expired() {
            self.handle_reply(now, replica, None);
        }
        match &mut self.phase {
            Phase::FindingLeaders { .. } | Phase::Copying(_)
                if now - self.progress_time > self.timeout =>
            {
                let (timeout, cause) = (self.timeout, self.explain_delay());
                self.abandon_backup(format!("it made no progress for {timeout:?}: {cause}"));
            }
            Phase::FindingLeaders { start_time, .. } if now < *start_time => {}
            Phase::FindingLeaders { refresh_time, .. } if now >= *refresh_time => {
                self.links.outputs.push_back(Output::RefreshMap)
            }
            Phase::FindingLeaders { .. } => self.find_leaders(),
            Phase::Cutting(attempt) => {
                attempt.check_deadline(now).unwrap_or_else(|error| self.restart_attempt(error))
            }
            Phase::Copying(copy) => copy.send_requests(&mut self.links, self.page_bytes),
            Phase::Releasing { summaries, deadline }
                if now >= *deadline || !self.links.has_pending_requests() =>
            {
                self.links.outputs.push_back(Output::Finished(std::mem::take(summaries)));
                self.phase = Phase::Finished;
            }
            _ => {}
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.links.outputs.pop_front()
    }

    /// Returns the most likely reason for a lack of progress.
    pub fn explain_delay(&self) -> AttemptError {
        let current = match &self.phase {
            Phase::FindingLeaders { start_time, .. } if self.links.now >= *start_time => {
                self.search.find_leaderless_shard(self.shard_count).map(AttemptError::NoLeader)
            }
            Phase::Copying(copy) => copy.find_unread_shard().map(AttemptError::NoSource),
            _ => None,
        };
        current.unwrap_or(self.last_error.clone())
    }

    fn find_leaders(&mut self) {
        if let Some(leaders) = self.search.advance(&mut self.links, &self.map, self.shard_count) {
            let attempt = CutAttempt::start(&mut self.links, &leaders, self.pause_timeout);
            self.phase = Phase::Cutting(attempt);
        }
    }

    fn dispatch_reply(
        &mut self,
        from: ReplicaId,
        reply: Option<AdminReply>,
    ) -> Result<(), AttemptError> {
        let Self { links, map, .. } = self;
        match &mut self.phase {
            Phase::FindingLeaders { .. } => self.search.handle_reply(links, from, reply),
            Phase::Cutting(attempt) => {
                if let Some(cuts) = attempt.handle_reply(links, from, reply)? {
                    let (leaders, duration) =
                        (attempt.list_leaders(), links.now - attempt.start_time);
                    self.phase = Phase::Copying(SnapshotCopy::new(links, map, &leaders, &cuts));
                    links.outputs.push_back(Output::Cut { positions: cuts, duration });
                }
            }
            Phase::Copying(copy) => {
                if let Some(AdminReply::Backup(BackupReply::Page { .. })) = reply {
                    self.progress_time = links.now;
                }
                if let Some(summaries) = copy.handle_reply(links, map, from, reply)? {
                    let deadline = links.now + RELEASE_TIMEOUT;
                    self.phase = Phase::Releasing { summaries, deadline };
                }
            }
            Phase::Releasing { .. } | Phase::Finished => {}
        }
        Ok(())
    }

    fn cancel_phase(&mut self, next_phase: Phase) {
        self.links.start_phase();
        match std::mem::replace(&mut self.phase, next_phase) {
            Phase::Cutting(attempt) => attempt.queue_cleanups(&mut self.links, &self.map),
            Phase::Copying(copy) => copy.queue_cleanups(&mut self.links, &self.map),
            _ => {}
        }
    }

    fn abandon_backup(&mut self, reason: String) {
        self.cancel_phase(Phase::Finished);
        self.links.outputs.push_back(Output::Abandoned(reason));
    }

    fn restart_attempt(&mut self, error: AttemptError) {
        let start_time = self.links.now + RETRY_DELAY_FACTOR * self.pause_timeout;
        match self.phase {
            Phase::Cutting(_) => self.pause_timeout = MAX_BACKUP_PAUSE.min(2 * self.pause_timeout),
            _ => self.lost_cut_count += 1,
        }
        if self.lost_cut_count == MAX_LOST_CUTS {
            return self.abandon_backup(format!("{MAX_LOST_CUTS} cuts were lost: {error}"));
        }
        self.cancel_phase(Phase::FindingLeaders { start_time, refresh_time: start_time });
        if let AttemptError::ShardAdded(shard) = error {
            self.shard_count = shard.0.saturating_add(1);
        }
        self.links.outputs.push_back(Output::Retry(error.clone()));
        self.last_error = error;
    }
}

fn release_snapshots(links: &mut Links, map: &ClusterMap, shard: ShardId, cut: LogPosition) {
    for member in map.list_members(shard) {
        links.queue_cleanup(member, BackupRequest::Release(cut));
    }
}
