//! `liveness`: a shard evicts a client only on request, or after the client has held handles in silence.
//! It then reclaims those handles.

use std::time::Duration;

use flushline_faults::ActionKind;
use flushline_protocol::{
    ClientId, ReplicaId, SESSION_RELEASE_TIMEOUT, SESSION_TIMEOUT, Term, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::fences::FenceAudit;
use super::results::Mismatch;
use crate::Rule;
use crate::audit::Entry;
use crate::request::HistoryVersion;

/// Covers the skew between clocks, and between the record of an action and its effect.
const TIMEOUT_TOLERANCE: Duration = Duration::from_secs(2);

const MAX_RECLAIM_DELAY: Duration = Duration::from_secs(10);
/// A shard has reclaimed the handles of a client that has been silent for this long.
pub(super) const MAX_SILENT_HANDLE_AGE: Duration =
    Duration::from_secs(SESSION_TIMEOUT.as_secs() * 3 / 2 + MAX_RECLAIM_DELAY.as_secs());

#[derive(Default)]
struct HandleOwner {
    handle_count: u64,
    /// The shard has answered a request that was invoked at this time.
    last_request: Timestamp,
}

#[derive(Default)]
pub(crate) struct SessionAudit {
    /// The first version has no record of requests to evict.
    version: HistoryVersion,
    owners: FxHashMap<ClientId, HandleOwner>,
    /// The latest time at which the shard may have received a request of each client that has
    /// invoked an open there.
    latest_arrivals: FxHashMap<ClientId, Timestamp>,
    /// The actions that stop or advance the timers of a replica.
    actions: Vec<(Timestamp, ReplicaId, ActionKind)>,
    pub clock_jumps: Vec<(Timestamp, ReplicaId, Duration)>,
    pub leaders: FxHashMap<Term, ReplicaId>,
    pub requested_evictions: FxHashSet<ClientId>,
    pub evicted_clients: FxHashMap<ClientId, Timestamp>,
    pub fences: FenceAudit,
    /// Whether the shard has deleted the reply records of any idle client.
    pub has_released: bool,
}

impl SessionAudit {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { fences: FenceAudit::new(clock_uncertainty), ..Self::default() }
    }

    /// Returns when the shard evicted `client` or fenced its node.
    pub(super) fn find_eviction_time(&self, client: ClientId) -> Option<Timestamp> {
        let fence_time = self.fences.find_fence(client).map(|fence| fence.time);
        fence_time.into_iter().chain(self.evicted_clients.get(&client).copied()).min()
    }

    pub fn add_action(&mut self, time: Timestamp, replica: ReplicaId, action: ActionKind) {
        if matches!(action, ActionKind::Pause | ActionKind::Resume | ActionKind::JumpClock) {
            self.actions.push((time, replica, action));
        }
    }

    pub(super) fn add_version(&mut self, version: HistoryVersion) {
        self.version = self.version.max(version);
    }

    /// The shard has answered a request that `client` invoked at `invoked`.
    pub(super) fn add_request(&mut self, client: ClientId, invoked: Timestamp) {
        if let Some(owner) = self.owners.get_mut(&client) {
            owner.last_request = owner.last_request.max(invoked);
        }
    }

    /// `client` has invoked an open.
    pub(super) fn add_handle_user(&mut self, client: ClientId) {
        self.latest_arrivals.entry(client).or_default();
    }

    pub(super) fn has_handle_users(&self) -> bool {
        !self.latest_arrivals.is_empty()
    }

    /// A fault can delay the arrival of a request until its execution or completion at `time`.
    /// Returns whether `client` uses handles.
    pub(super) fn bound_arrival(&mut self, client: ClientId, time: Timestamp) -> bool {
        self.latest_arrivals.get_mut(&client).map(|arrival| *arrival = time.max(*arrival)).is_some()
    }

    pub(super) fn update_handles(&mut self, client: ClientId, is_open: bool) {
        let count = &mut self.owners.entry(client).or_default().handle_count;
        *count = if is_open { *count + 1 } else { count.saturating_sub(1) };
        if *count == 0 {
            self.owners.remove(&client);
        }
    }

    /// The leader that appended `entry` has served since `term_start`.
    pub(super) fn evict_client(
        &mut self,
        entry: &Entry,
        term_start: Timestamp,
        client: ClientId,
    ) -> Option<Mismatch> {
        self.evicted_clients.insert(client, entry.time);
        if self.version == HistoryVersion::First
            || self.requested_evictions.contains(&client)
            || self.fences.is_fenced(client, entry.position.lsn)
        {
            return None;
        }
        let reason = match self.owners.get(&client) {
            None => "it holds no handle there".to_owned(),
            Some(owner) => {
                let silence = self.measure_running_time(entry, owner.last_request.max(term_start));
                (silence.saturating_add(TIMEOUT_TOLERANCE) < SESSION_TIMEOUT).then(|| {
                    format!("its leader had run for only {silence:.1?} without a request from it")
                })?
            }
        };
        let message = format!(
            "s{} evicted c{client}, although nobody asked for that and {reason}",
            entry.replica.shard
        );
        Some(Mismatch { rule: Rule::UnjustifiedEviction, message, evidence: vec![entry.to_step()] })
    }

    /// A leader cannot know that a client was silent before `term_start`.
    pub(super) fn release_client(
        &mut self,
        entry: &Entry,
        term_start: Timestamp,
        client: ClientId,
    ) -> Option<Mismatch> {
        self.has_released = true;
        let last_request =
            self.owners.get(&client).map(|owner| owner.last_request).unwrap_or_default();
        let silence = self.measure_running_time(entry, last_request.max(term_start));
        (silence.saturating_add(TIMEOUT_TOLERANCE) < SESSION_RELEASE_TIMEOUT).then(|| {
            let message = format!(
                "s{} released the session of c{client} after at most {silence:.1?} of silence",
                entry.replica.shard
            );
            Mismatch { rule: Rule::UnjustifiedEviction, message, evidence: vec![entry.to_step()] }
        })
    }

    /// Returns a client whose handles a leader that has served since `term_start` should have
    /// reclaimed by `end`.
    pub(super) fn find_abandoned_owner(
        &self,
        term_start: Timestamp,
        end: Timestamp,
    ) -> Option<ClientId> {
        let start = self.actions.last().map_or(term_start, |action| action.0.max(term_start));
        let is_abandoned = |client: &ClientId| {
            let eviction = self.find_eviction_time(*client).map(|time| time.max(start));
            let arrival = self.latest_arrivals.get(client).map_or(start, |&time| time.max(start));
            eviction.map_or(arrival + MAX_SILENT_HANDLE_AGE, |time| time + MAX_RECLAIM_DELAY) < end
        };
        self.owners.keys().copied().filter(is_abandoned).min()
    }

    /// Returns how long the leader that appended `entry` ran since `start`, by its own clock.
    fn measure_running_time(&self, entry: &Entry, start: Timestamp) -> Duration {
        // After a failover, another replica is the first to apply the entry.
        let leader = self.leaders.get(&entry.position.term).copied().unwrap_or(entry.replica);
        let (mut running_time, mut pause) = (entry.time - start, None);
        for &(time, replica, action) in self.actions.iter().filter(|action| action.0 <= entry.time)
        {
            match action {
                ActionKind::Pause if replica == leader => pause = Some(time.max(start)),
                ActionKind::Resume if replica == leader => {
                    running_time = running_time.saturating_sub(time - pause.take().unwrap_or(time));
                }
                _ => {}
            }
        }
        let jumps = self.clock_jumps.iter().filter(|&&(time, replica, _)| {
            replica == leader && time + TIMEOUT_TOLERANCE >= start && time <= entry.time
        });
        jumps.map(|jump| jump.2).fold(running_time, Duration::saturating_add)
    }
}
