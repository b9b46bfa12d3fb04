//! Replaces a sender's relay for one group of a large cluster.
//!
//! Only silence counts as a failure: a congested relay still delivers something, and is kept. A relay
//! that is silent while an answer is expected gets a ping. If that stays unanswered too, other servers
//! of the group are pinged, and the first to answer takes over for all destinations at once. The
//! traffic returns to the *home* relay once that forwards again, which keeps the relays evenly loaded.

use std::collections::VecDeque;

use flushline_faults::Mutant;
use flushline_protocol::{BadLink, RelayPath, RelayPayload, ReplicaId, Timestamp};

use crate::answer_timeout::{AnswerTimeout, MIN_ANSWER_TIMEOUT};
use crate::layout::Layout;
use crate::selector::{DETOUR_IDLE_TIMEOUT, RETRY_INTERVAL, SelectorAction};

/// Round `round` of pings starts at `deadline`.
#[derive(Clone, Copy)]
struct Probe {
    round: u32,
    deadline: Timestamp,
}

pub struct GroupRelay {
    home: ReplicaId,
    active: ReplicaId,
    /// Whether `active` replaced a silent relay, and not just one that was elected.
    is_backup: bool,
    probe: Option<Probe>,
    timeout: AnswerTimeout,
    last_use: Timestamp,
    home_ping_time: Timestamp,
}

impl GroupRelay {
    pub fn new(home: ReplicaId) -> Self {
        let (probe, timeout, last_use, home_ping_time) = Default::default();
        Self { home, active: home, is_backup: false, probe, timeout, last_use, home_ping_time }
    }

    pub fn active(&self) -> ReplicaId {
        self.active
    }

    pub fn list_servers(&self) -> [ReplicaId; 2] {
        [self.home, self.active]
    }

    /// Whether a ping of the active relay has timed out.
    pub fn is_silent(&self) -> bool {
        self.probe.is_some_and(|probe| probe.round > 1)
    }

    pub fn record_use(&mut self, now: Timestamp) {
        self.last_use = now;
    }

    pub fn expect_answer(&mut self, now: Timestamp) {
        self.last_use = now;
        if !Mutant::DeadRelayKept.is_active() {
            self.probe.get_or_insert(Probe { round: 0, deadline: now + MIN_ANSWER_TIMEOUT });
        }
    }

    /// An answer has arrived from or through the active relay, or none is expected any more.
    pub fn end_probe(&mut self) {
        self.probe = None;
    }

    /// A leader has enough packets of its own, so a relay that was elected is replaced.
    pub fn handle_leader(&mut self, now: Timestamp, layout: &Layout, leader: ReplicaId) {
        if leader == self.home {
            (self.home, self.home_ping_time) = (layout.map().get_next_member(leader), now);
        }
    }

    /// `server` has answered the ping that was sent on `path` at `ping_time`. Returns whether the
    /// active relay has changed.
    pub fn handle_pong(
        &mut self,
        now: Timestamp,
        layout: &Layout,
        (server, path): (ReplicaId, RelayPath),
        ping_time: Timestamp,
    ) -> bool {
        let is_direct = path == RelayPath::Direct;
        if is_direct && server == self.active {
            self.timeout.add_round_trip(now, now - ping_time);
            return false;
        }
        // Traffic does not return to a relay that is still congested.
        let is_home_ready = (server, path) == (self.active, RelayPath::One(self.home))
            && now - ping_time <= layout.get_relay_delay();
        let successor = if is_direct {
            self.is_silent().then_some(server)
        } else {
            is_home_ready.then_some(self.home)
        };
        let Some(successor) = successor else { return false };
        (self.active, self.is_backup) = (successor, successor != self.home);
        (self.probe, self.home_ping_time) = (None, now + RETRY_INTERVAL);
        true
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        let is_home_due = self.active != self.home && !self.is_idle(self.home_ping_time);
        let probe_deadline = self.probe.map(|probe| probe.deadline);
        probe_deadline.into_iter().chain(is_home_due.then_some(self.home_ping_time)).min()
    }

    pub fn advance(
        &mut self,
        now: Timestamp,
        layout: &Layout,
        actions: &mut VecDeque<SelectorAction>,
    ) {
        let build_ping = |destination, path| SelectorAction::Ping {
            destination,
            path,
            ping: RelayPayload::Ping { is_search: false, time: now },
        };
        if self.active != self.home && now >= self.home_ping_time {
            self.home_ping_time = now + RETRY_INTERVAL;
            actions.push_back(build_ping(self.active, RelayPath::One(self.home)));
            actions.extend(self.describe_failure().map(SelectorAction::Report));
        }
        if let Some(Probe { round, .. }) = self.probe.take_if(|probe| now >= probe.deadline)
            && !self.is_idle(now)
        {
            let mut servers = layout.list_backup_relays(self.home.shard, round);
            servers.push(self.active);
            servers.extend((round > 0).then_some(self.home));
            servers.sort_unstable();
            servers.dedup();
            actions.extend(servers.into_iter().map(|server| build_ping(server, RelayPath::Direct)));
            let deadline = self.timeout.compute_deadline(now, round / 2, layout.get_relay_delay());
            self.probe = Some(Probe { round: round.saturating_add(1), deadline });
        }
    }

    /// An unused group gets no pings.
    fn is_idle(&self, time: Timestamp) -> bool {
        time - self.last_use >= DETOUR_IDLE_TIMEOUT
    }

    pub fn describe_failure(&self) -> Option<BadLink> {
        (self.is_backup && self.active != self.home).then_some(BadLink {
            client: None,
            destination: self.home,
            path: RelayPath::Direct,
            detour: Some(RelayPath::One(self.active)),
        })
    }
}
