//! Keeps one working path to each destination.
//!
//! A sender that misses an answer asks the shard's replicas for the leader. If a replica leaves that
//! query unanswered too, a search pings it on the current path and on some others. Another path is
//! adopted only if it answers and the current one still does not, so a destination that is down or
//! slow changes nothing. While a detour is in use, the preferred path is pinged in the background.
//! In a large cluster, the preferred path leads through the [`GroupRelay`] of the destination's group,
//! unless the destination has offered a [`DirectLink`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    BadLink, ClusterMap, RelayPath, RelayPayload, ReplicaId, ShardId, Timestamp,
};

use crate::answer_timeout::AnswerTimeout;
use crate::direct_link::DirectLink;
use crate::group_relay::GroupRelay;
use crate::layout::Layout;

/// After another path has answered, the current one may take that round trip again, and at least this.
const MIN_SWITCH_DELAY: Duration = Duration::from_millis(40);
/// A search ends once the sender has stopped querying for this long.
const QUERY_LIFETIME: Duration = Duration::from_millis(500);
/// How often the preferred path is pinged during a detour.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A detour without traffic is forgotten after this long, which ends its pings.
pub const DETOUR_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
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
    timeout: AnswerTimeout,
    /// The consecutive searches on the destination's behalf that found no path.
    failed_search_count: u32,
    /// Of the ping that found the detour, or else the expected one.
    round_trip: Duration,
    direct_link: DirectLink,
}

pub struct PathSelector {
    layout: Layout,
    /// Names this sender to the destinations that offer it a direct link.
    sender_id: u64,
    /// Indexed by group. Empty in a full mesh.
    relays: Vec<GroupRelay>,
    /// At most one for each server.
    entries: BTreeMap<ReplicaId, Entry>,
    /// No entry and no relay has an earlier deadline.
    next_deadline: Timestamp,
    retry_time: Timestamp,
    may_be_searching: bool,
    actions: VecDeque<SelectorAction>,
}

fn get_default_path(layout: &Layout, relays: &[GroupRelay], destination: ReplicaId) -> RelayPath {
    let relay = relays.get(layout.get_group(destination.shard));
    relay.map_or(RelayPath::Direct, |relay| layout.build_path(&[relay.active()], destination))
}

impl PathSelector {
    pub fn new(layout: Layout, sender_id: u64) -> Self {
        let (entries, actions) = Default::default();
        Self {
            relays: layout.iter_home_relays().map(GroupRelay::new).collect(),
            layout,
            sender_id,
            entries,
            next_deadline: NEVER,
            retry_time: Timestamp(0),
            may_be_searching: false,
            actions,
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Keeps each relay that is still a member of its group.
    pub fn set_cluster_map(&mut self, map: Arc<ClusterMap>) {
        self.layout.set_map(map);
        let mut previous_relays = std::mem::take(&mut self.relays).into_iter();
        let mut changed_groups = Vec::new();
        for (group, home) in self.layout.iter_home_relays().enumerate() {
            let is_member = |server: &ReplicaId| {
                !self.layout.map().is_removed(*server)
                    && self.layout.get_group(server.shard) == group
            };
            let kept =
                previous_relays.next().filter(|relay| relay.list_servers().iter().all(is_member));
            changed_groups.extend(kept.is_none().then_some(group));
            self.relays.push(kept.unwrap_or_else(|| GroupRelay::new(home)));
        }
        changed_groups.into_iter().for_each(|group| self.reset_group_paths(group));
    }

    /// Returns the path for `message_count` messages that are sent now.
    pub fn select_path(
        &mut self,
        now: Timestamp,
        destination: ReplicaId,
        message_count: u32,
    ) -> RelayPath {
        // Every detour has a deadline.
        if self.next_deadline == NEVER && self.relays.is_empty() {
            return RelayPath::Direct;
        }
        self.update_relay(destination, |relay, _| relay.record_use(now));
        let is_grouped = self.is_grouped();
        let entry = self.get_entry(now, destination);
        entry.last_use = now;
        let path = entry.path;
        if is_grouped && entry.direct_link.count_messages(now, message_count) {
            let ping = RelayPayload::QueryDirectLink { sender_id: self.sender_id };
            self.actions.push_back(SelectorAction::Ping { destination, path, ping });
            self.next_deadline = self.next_deadline.min(now);
        }
        path
    }

    pub fn is_grouped(&self) -> bool {
        !self.relays.is_empty()
    }

    /// The traffic moves once a ping has returned on the direct path.
    pub fn handle_offer(&mut self, now: Timestamp, destination: ReplicaId) {
        if let Some(entry) = self.entries.get_mut(&destination) {
            entry.direct_link.accept_offer(now);
            if entry.path != RelayPath::Direct {
                self.actions.push_back(build_test_ping(now, destination, RelayPath::Direct));
            }
            self.next_deadline = self.next_deadline.min(now);
        }
    }

    pub fn get_path(&self, destination: ReplicaId) -> RelayPath {
        let entry = self.entries.get(&destination);
        entry.map_or_else(
            || get_default_path(&self.layout, &self.relays, destination),
            |entry| entry.path,
        )
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = (ReplicaId, RelayPath)> {
        self.entries.iter().map(|(&destination, entry)| (destination, entry.path))
    }

    /// The relay for the group of `destination` is tested unless it delivers an answer soon.
    pub fn monitor_relay(&mut self, now: Timestamp, destination: ReplicaId) {
        if !self.is_grouped() || self.entries.get(&destination).is_some_and(Entry::uses_offer) {
            return;
        }
        self.may_be_searching = true;
        self.update_relay(destination, |relay, layout| {
            if !layout.is_sender(relay.active()) {
                relay.expect_answer(now);
            }
        });
    }

    /// A query was sent, which `destination` answers at once if it is up.
    pub fn expect_answer(&mut self, now: Timestamp, destination: ReplicaId) {
        let relay_delay = self.layout.get_relay_delay();
        let entry = self.get_entry(now, destination);
        entry.last_query = Some(now);
        let deadline = entry.timeout.compute_deadline(now, 0, relay_delay);
        self.schedule_search(now, destination, deadline);
    }

    /// `source` is missing an answer, which may have been lost on the path to it.
    pub fn handle_search_ping(&mut self, now: Timestamp, source: ReplicaId) {
        let entry = self.get_entry(now, source);
        if matches!(entry.state, State::Idle) {
            // No query is pending. If an answered one set `is_search`, two servers would start each
            // other's searches once per round trip.
            entry.last_query = None;
        }
        self.schedule_search(now, source, now);
    }

    fn schedule_search(&mut self, now: Timestamp, destination: ReplicaId, deadline: Timestamp) {
        self.monitor_relay(now, destination);
        let entry = self.get_entry(now, destination);
        if matches!(entry.state, State::Idle) && !Mutant::NoDetour.is_active() {
            entry.state = State::Searching { round: 0, deadline };
            self.may_be_searching = true;
            self.next_deadline = self.next_deadline.min(deadline);
        }
    }

    /// An answer has arrived on `path` from `destination`.
    pub fn record_answer(&mut self, destination: ReplicaId, path: RelayPath) {
        let first_hop = path.iter_relays().next().unwrap_or(destination);
        self.update_relay(destination, |relay, _| {
            if relay.active() == first_hop {
                relay.end_probe();
            }
        });
    }

    /// `destination` has answered a message that was sent on `path`.
    pub fn confirm_if_current(&mut self, now: Timestamp, destination: ReplicaId, path: RelayPath) {
        // Without a deadline no search is in progress.
        if self.next_deadline != NEVER
            && let Some(entry) = self.entries.get_mut(&destination)
            && entry.path == path
        {
            // Later rounds measure the round trip with their pings.
            if let (State::Searching { round: 0, .. }, Some(time)) = (entry.state, entry.last_query)
                && now - time < QUERY_LIFETIME
            {
                entry.timeout.add_round_trip(now, now - time);
            }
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
        self.record_answer(destination, path);
        let mut has_relay_changed = false;
        self.update_relay(destination, |relay, layout| {
            has_relay_changed = relay.handle_pong(now, layout, (destination, path), ping_time);
        });
        if has_relay_changed {
            self.reset_group_paths(self.layout.get_group(destination.shard));
        }
        let Some(entry) = self.entries.get_mut(&destination) else { return };
        let round_trip = now - ping_time;
        let switch_delay = MIN_SWITCH_DELAY + self.layout.get_relay_delay() / 2;
        entry.failed_search_count = 0;
        if path == entry.path {
            entry.timeout.add_round_trip(now, round_trip);
            entry.state = State::Idle;
        } else if path == entry.get_preferred_path(get_default_path(&self.layout, &self.relays, destination))
            // Traffic does not return to a path that is still congested.
            && round_trip <= entry.round_trip + switch_delay
        {
            (entry.path, entry.state) = (path, State::Idle);
            self.actions.push_back(SelectorAction::PathChanged(destination));
        } else if matches!(entry.state, State::Searching { round: 1.., .. }) {
            let deadline = now + switch_delay.max(round_trip);
            entry.round_trip = round_trip;
            entry.state = State::Switching { path, deadline };
            self.next_deadline = self.next_deadline.min(deadline);
        }
    }

    /// The sender awaits no answer any more.
    pub fn end_searches(&mut self, now: Timestamp) {
        if std::mem::take(&mut self.may_be_searching) {
            self.entries.values_mut().for_each(|entry| entry.state = State::Idle);
            self.relays.iter_mut().for_each(GroupRelay::end_probe);
            self.next_deadline = now;
            self.advance(now);
        }
    }

    pub fn end_shard_searches(&mut self, shard: ShardId) {
        for member in self.layout.map().list_members(shard) {
            self.entries.entry(member).and_modify(|entry| entry.state = State::Idle);
        }
    }

    /// If `leader` was a relay, its traffic moves as soon as its replacement answers.
    pub fn handle_leader(&mut self, now: Timestamp, leader: ReplicaId) {
        self.update_relay(leader, |relay, layout| relay.handle_leader(now, layout, leader));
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
        self.relays
            .iter_mut()
            .for_each(|relay| relay.advance(now, &self.layout, &mut self.actions));
        self.next_deadline =
            self.relays.iter().filter_map(GroupRelay::next_deadline).min().unwrap_or(NEVER);
        for (&destination, entry) in &mut self.entries {
            let default_path = get_default_path(&self.layout, &self.relays, destination);
            let used_offer = entry.uses_offer();
            if entry.direct_link.expire_offer(now) && used_offer && entry.path != default_path {
                (entry.path, entry.state) = (default_path, State::Idle);
                self.actions.push_back(SelectorAction::PathChanged(destination));
            }
            self.next_deadline =
                self.next_deadline.min(entry.direct_link.offer_end().unwrap_or(NEVER));
            let preferred = entry.get_preferred_path(default_path);
            if is_retry_due && entry.path != preferred {
                entry.retry_preferred_path(now, destination, default_path, &mut self.actions);
            }
            entry.advance_search(now, destination, &self.layout, &self.relays, &mut self.actions);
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
        let links = self.entries.iter().filter_map(move |(&destination, entry)| {
            entry.describe_failure(
                destination,
                get_default_path(&self.layout, &self.relays, destination),
            )
        });
        links.chain(self.relays.iter().filter_map(GroupRelay::describe_failure))
    }

    /// Applies `update` to the relay for the group of `server`, unless the cluster is a full mesh.
    fn update_relay(&mut self, server: ReplicaId, update: impl FnOnce(&mut GroupRelay, &Layout)) {
        if !self.relays.is_empty() {
            let relay = &mut self.relays[self.layout.get_group(server.shard)];
            update(relay, &self.layout);
            self.next_deadline = self.next_deadline.min(relay.next_deadline().unwrap_or(NEVER));
        }
    }

    /// Routes all destinations of `group` through its new relay.
    fn reset_group_paths(&mut self, group: usize) {
        let is_in_group =
            |(server, _): &(&ReplicaId, _)| self.layout.get_group(server.shard) == group;
        for (&destination, entry) in self.entries.iter_mut().filter(is_in_group) {
            let path = get_default_path(&self.layout, &self.relays, destination);
            if !entry.uses_offer() && std::mem::replace(&mut entry.path, path) != path {
                entry.state = State::Idle;
                self.actions.push_back(SelectorAction::PathChanged(destination));
                self.next_deadline = Timestamp(0);
            }
        }
    }

    fn get_entry(&mut self, now: Timestamp, destination: ReplicaId) -> &mut Entry {
        self.entries.entry(destination).or_insert_with(|| Entry {
            path: get_default_path(&self.layout, &self.relays, destination),
            state: State::Idle,
            last_use: now,
            last_query: None,
            timeout: AnswerTimeout::default(),
            failed_search_count: 0,
            round_trip: self.layout.get_relay_delay(),
            direct_link: DirectLink::default(),
        })
    }
}

fn build_test_ping(now: Timestamp, destination: ReplicaId, path: RelayPath) -> SelectorAction {
    SelectorAction::Ping {
        destination,
        path,
        ping: RelayPayload::Ping { is_search: false, time: now },
    }
}

impl Entry {
    fn get_preferred_path(&self, default_path: RelayPath) -> RelayPath {
        self.direct_link.offer_end().map_or(default_path, |_| RelayPath::Direct)
    }

    fn uses_offer(&self) -> bool {
        self.direct_link.offer_end().is_some() && self.path == RelayPath::Direct
    }

    fn advance_search(
        &mut self,
        now: Timestamp,
        destination: ReplicaId,
        layout: &Layout,
        relays: &[GroupRelay],
        actions: &mut VecDeque<SelectorAction>,
    ) {
        match self.state {
            State::Switching { path, deadline } if now >= deadline => {
                (self.path, self.state, self.last_use) = (path, State::Idle, now);
                actions.push_back(SelectorAction::PathChanged(destination));
                let default_path = get_default_path(layout, relays, destination);
                let link = self.describe_failure(destination, default_path);
                actions.extend(link.map(SelectorAction::Report));
            }
            State::Searching { round, deadline } if now >= deadline => {
                let delay = layout.get_relay_delay();
                // A search on the destination's behalf has one round, and starts no other search.
                let is_search =
                    self.last_query.is_some_and(|time| now - time < QUERY_LIFETIME + delay);
                if round > 0 && !is_search {
                    self.state = State::Idle;
                    self.failed_search_count = self.failed_search_count.saturating_add(1);
                    return;
                }
                let candidate_round =
                    if is_search { round } else { self.failed_search_count.saturating_add(1) };
                let mut paths = match relays.get(layout.get_group(destination.shard)) {
                    Some(relay) => {
                        layout.list_group_candidates(destination, candidate_round, relay)
                    }
                    None => layout.list_mesh_candidates(destination, candidate_round),
                };
                paths.push(self.path);
                paths.sort_unstable();
                paths.dedup();
                let build_ping = |path| SelectorAction::Ping {
                    destination,
                    path,
                    ping: RelayPayload::Ping { is_search, time: now },
                };
                actions.extend(paths.into_iter().map(build_ping));
                let deadline = self.timeout.compute_deadline(now, round, delay);
                self.state = State::Searching { round: round.saturating_add(1), deadline };
            }
            _ => {}
        }
    }

    fn retry_preferred_path(
        &mut self,
        now: Timestamp,
        destination: ReplicaId,
        default_path: RelayPath,
        actions: &mut VecDeque<SelectorAction>,
    ) {
        if now - self.last_use >= DETOUR_IDLE_TIMEOUT {
            self.path = default_path;
            return actions.push_back(SelectorAction::PathChanged(destination));
        }
        actions
            .extend(self.describe_failure(destination, default_path).map(SelectorAction::Report));
        actions.push_back(build_test_ping(now, destination, self.get_preferred_path(default_path)));
    }

    /// Without a detour, only a search that has outlasted an election counts as a failure.
    fn describe_failure(&self, destination: ReplicaId, default_path: RelayPath) -> Option<BadLink> {
        let is_unreachable = matches!(self.state, State::Searching { round: 5.., .. });
        let has_detour = self.path != default_path && !self.uses_offer();
        let detour = Some(self.path).filter(|_| !is_unreachable);
        (is_unreachable || has_detour).then_some(BadLink {
            client: None,
            destination,
            path: default_path,
            detour,
        })
    }
}
