//! Keeps one working path to each destination.
//!
//! A sender that misses an answer asks the shard's replicas for the leader. If a replica leaves that
//! query unanswered too, a search pings it on the current path and on some others. Another path is
//! adopted only if it answers and the current one still does not, so a destination that is down or
//! slow changes nothing. While a detour is in use, the preferred path is pinged in the background.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{BadLink, RelayPath, RelayPayload, ReplicaId, Timestamp};

use crate::layout::Layout;

/// For the answer to a query, and for the first round of pings. Each later round waits twice as long.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(80);
const MAX_ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the current path may answer after another one has.
const SWITCH_DELAY: Duration = Duration::from_millis(40);
/// A search ends once the sender has stopped querying for this long.
const QUERY_LIFETIME: Duration = Duration::from_millis(500);
/// A relay counts as silent after this long without an answer. Queries are repeated more often.
const RELAY_SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// How often the preferred path is pinged during a detour.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A detour without traffic is forgotten after this long, which ends its pings.
const DETOUR_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const NEVER: Timestamp = Timestamp(u64::MAX);

#[derive(Debug, PartialEq, Eq)]
pub enum SelectorAction {
    Ping {
        destination: ReplicaId,
        path: RelayPath,
        ping: RelayPayload,
    },
    PathChanged(ReplicaId),
    /// Repeated while the detour lasts.
    Report(BadLink),
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    /// Round `round` of the search starts at `deadline`.
    Searching {
        round: u32,
        deadline: Timestamp,
    },
    Switching {
        path: RelayPath,
        deadline: Timestamp,
    },
}

struct Entry {
    path: RelayPath,
    state: State,
    last_use: Timestamp,
    last_query: Option<Timestamp>,
    /// Whether a search chose `path`. Otherwise it is, or was, the preferred one.
    is_detour: bool,
    /// Of the ping that found the detour, or else the expected one.
    round_trip: Duration,
}

#[derive(Default)]
struct RelayTimes {
    next_ping: Timestamp,
    /// Of an answer from the relay or through it.
    last_answer: Option<Timestamp>,
}

pub struct PathSelector {
    pub layout: Layout,
    /// At most one for each server.
    entries: BTreeMap<ReplicaId, Entry>,
    /// No entry has an earlier deadline.
    next_deadline: Timestamp,
    retry_time: Timestamp,
    may_be_searching: bool,
    /// In a large cluster, for each first relay of a path.
    relays: BTreeMap<ReplicaId, RelayTimes>,
    actions: VecDeque<SelectorAction>,
}

impl PathSelector {
    pub fn new(layout: Layout) -> Self {
        let (entries, actions) = Default::default();
        Self {
            layout,
            entries,
            next_deadline: NEVER,
            retry_time: Timestamp(0),
            may_be_searching: false,
            relays: BTreeMap::new(),
            actions,
        }
    }

    /// Returns the path for a message that is sent now.
    pub fn select_path(&mut self, now: Timestamp, destination: ReplicaId) -> RelayPath {
        // Every detour has a deadline.
        if self.next_deadline == NEVER && self.layout.is_mesh() {
            return RelayPath::Direct;
        }
        let entry = self.get_entry(now, destination);
        entry.last_use = now;
        let path = entry.path;
        if path != self.layout.get_preferred_path(destination) {
            self.next_deadline = self.next_deadline.min(self.retry_time.max(now));
        }
        path
    }

    pub fn get_path(&self, destination: ReplicaId) -> RelayPath {
        let entry = self.entries.get(&destination);
        entry.map_or_else(|| self.layout.get_preferred_path(destination), |entry| entry.path)
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = (ReplicaId, RelayPath)> {
        self.entries.iter().map(|(&destination, entry)| (destination, entry.path))
    }

    /// A query was sent, which `destination` answers at once if it is up.
    pub fn expect_answer(&mut self, now: Timestamp, destination: ReplicaId) {
        self.get_entry(now, destination).last_query = Some(now);
        self.schedule_search(now, destination, ANSWER_TIMEOUT);
    }

    /// An answer has arrived on `path` from `destination`.
    pub fn record_answer(&mut self, now: Timestamp, destination: ReplicaId, path: RelayPath) {
        if !self.layout.is_mesh() {
            let times = RelayTimes { next_ping: now + ANSWER_TIMEOUT, last_answer: Some(now) };
            self.relays.insert(path.iter_relays().next().unwrap_or(destination), times);
        }
    }

    /// In a large cluster it first pings the path's relay, whose answer restricts the search.
    pub fn schedule_search(&mut self, now: Timestamp, destination: ReplicaId, delay: Duration) {
        let delay = delay + self.layout.get_relay_delay();
        if let Some(relay) =
            self.get_path(destination).iter_relays().next().filter(|_| !self.layout.is_mesh())
            && let times = self.relays.entry(relay).or_default()
            && now >= times.next_ping
        {
            times.next_ping = now + ANSWER_TIMEOUT;
            let (path, ping) =
                (RelayPath::Direct, RelayPayload::Ping { is_search: false, time: now });
            self.actions.push_back(SelectorAction::Ping { destination: relay, path, ping });
            self.next_deadline = now;
        }
        let entry = self.get_entry(now, destination);
        if matches!(entry.state, State::Idle) && !Mutant::NoDetour.is_active() {
            entry.state = State::Searching { round: 0, deadline: now + delay };
            self.may_be_searching = true;
            self.next_deadline = self.next_deadline.min(now + delay);
        }
    }

    /// `destination` has answered a message that was sent on `path`.
    pub fn confirm_if_current(&mut self, destination: ReplicaId, path: RelayPath) {
        // Without a deadline no search is in progress.
        if self.next_deadline != NEVER
            && let Some(entry) = self.entries.get_mut(&destination)
            && entry.path == path
        {
            entry.state = State::Idle;
        }
    }

    pub fn handle_pong(
        &mut self,
        now: Timestamp,
        destination: ReplicaId,
        path: RelayPath,
        ping_time: Timestamp,
    ) {
        self.record_answer(now, destination, path);
        let Some(entry) = self.entries.get_mut(&destination) else { return };
        let switch_delay = SWITCH_DELAY + self.layout.get_relay_delay() / 2;
        // Traffic does not return to a path that is still congested.
        let is_prompt = now - ping_time <= entry.round_trip + switch_delay;
        if path == self.layout.get_preferred_path(destination) && is_prompt {
            (entry.state, entry.is_detour) = (State::Idle, false);
            if std::mem::replace(&mut entry.path, path) != path {
                self.actions.push_back(SelectorAction::PathChanged(destination));
            }
        } else if path == entry.path {
            entry.state = State::Idle;
        } else if matches!(entry.state, State::Searching { round: 1.., .. }) {
            let deadline = now + switch_delay;
            entry.round_trip = now - ping_time;
            entry.state = State::Switching { path, deadline };
            self.next_deadline = self.next_deadline.min(deadline);
        }
    }

    /// The sender awaits no answer any more.
    pub fn end_searches(&mut self, now: Timestamp) {
        if std::mem::take(&mut self.may_be_searching) {
            self.entries.values_mut().for_each(|entry| entry.state = State::Idle);
            self.next_deadline = now;
            self.advance(now);
        }
    }

    /// If `leader` was a relay, its traffic moves as soon as its replacement answers.
    pub fn handle_leader(&mut self, now: Timestamp, leader: ReplicaId) {
        if self.layout.replace_relay(leader) {
            (self.retry_time, self.next_deadline) = (now, now);
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        Some(self.next_deadline).filter(|&deadline| deadline != NEVER)
    }

    pub fn advance(&mut self, now: Timestamp) {
        if now < self.next_deadline {
            return;
        }
        let is_retry_due = now >= self.retry_time;
        if is_retry_due {
            self.retry_time = now + RETRY_INTERVAL;
        }
        self.next_deadline = NEVER;
        for (&destination, entry) in &mut self.entries {
            let preferred = self.layout.get_preferred_path(destination);
            if is_retry_due && entry.path != preferred {
                entry.retry_preferred_path(now, destination, preferred, &mut self.actions);
            }
            let live_relay = entry.path.iter_relays().next().filter(|relay| {
                let last_answer = self.relays.get(relay).and_then(|times| times.last_answer);
                last_answer.is_some_and(|time| now - time < RELAY_SILENCE_TIMEOUT)
            });
            entry.advance_search(now, destination, live_relay, &self.layout, &mut self.actions);
            if let State::Searching { deadline, .. } | State::Switching { deadline, .. } =
                entry.state
            {
                self.next_deadline = self.next_deadline.min(deadline);
            }
            if entry.path != preferred {
                self.next_deadline = self.next_deadline.min(self.retry_time);
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<SelectorAction> {
        self.actions.pop_front()
    }

    pub fn iter_bad_links(&self) -> impl Iterator<Item = BadLink> {
        self.entries.iter().filter_map(move |(&destination, entry)| {
            entry.describe_failure(destination, self.layout.get_preferred_path(destination))
        })
    }

    fn get_entry(&mut self, now: Timestamp, destination: ReplicaId) -> &mut Entry {
        self.entries.entry(destination).or_insert_with(|| Entry {
            path: self.layout.get_preferred_path(destination),
            state: State::Idle,
            last_use: now,
            last_query: None,
            is_detour: false,
            round_trip: self.layout.get_relay_delay(),
        })
    }
}

impl Entry {
    fn advance_search(
        &mut self,
        now: Timestamp,
        destination: ReplicaId,
        live_relay: Option<ReplicaId>,
        layout: &Layout,
        actions: &mut VecDeque<SelectorAction>,
    ) {
        match self.state {
            State::Switching { path, deadline } if now >= deadline => {
                (self.path, self.state) = (path, State::Idle);
                (self.last_use, self.is_detour) = (now, true);
                actions.push_back(SelectorAction::PathChanged(destination));
                let preferred = layout.get_preferred_path(destination);
                let link = self.describe_failure(destination, preferred);
                actions.extend(link.map(SelectorAction::Report));
            }
            State::Searching { round, deadline } if now >= deadline => {
                let delay = layout.get_relay_delay();
                // A search on the destination's behalf has one round, and starts no other search.
                let is_search =
                    self.last_query.is_some_and(|time| now - time < QUERY_LIFETIME + delay);
                if round > 0 && !is_search {
                    self.state = State::Idle;
                    return;
                }
                let mut paths = layout.list_candidates(
                    destination,
                    round.max(u32::from(!is_search)),
                    live_relay,
                );
                paths.push(self.path);
                paths.sort_unstable();
                paths.dedup();
                let build_ping = |path| SelectorAction::Ping {
                    destination,
                    path,
                    ping: RelayPayload::Ping { is_search, time: now },
                };
                actions.extend(paths.into_iter().map(build_ping));
                let timeout = (ANSWER_TIMEOUT * (1 << round.min(8))).min(MAX_ROUND_TIMEOUT);
                let round = round.saturating_add(1);
                self.state = State::Searching { round, deadline: now + timeout + delay };
            }
            _ => {}
        }
    }

    fn retry_preferred_path(
        &mut self,
        now: Timestamp,
        destination: ReplicaId,
        preferred: RelayPath,
        actions: &mut VecDeque<SelectorAction>,
    ) {
        if now - self.last_use >= DETOUR_IDLE_TIMEOUT {
            (self.path, self.is_detour) = (preferred, false);
            return actions.push_back(SelectorAction::PathChanged(destination));
        }
        actions.extend(self.describe_failure(destination, preferred).map(SelectorAction::Report));
        actions.push_back(SelectorAction::Ping {
            destination,
            path: preferred,
            ping: RelayPayload::Ping { is_search: false, time: now },
        });
    }

    /// Without a detour, only a search that has outlasted an election counts as a failure.
    fn describe_failure(&self, destination: ReplicaId, preferred: RelayPath) -> Option<BadLink> {
        let is_unreachable = matches!(self.state, State::Searching { round: 5.., .. });
        let has_detour = self.path != preferred && self.is_detour;
        let detour = Some(self.path).filter(|_| !is_unreachable);
        (is_unreachable || has_detour).then_some(BadLink {
            client: None,
            destination,
            path: preferred,
            detour,
        })
    }
}
