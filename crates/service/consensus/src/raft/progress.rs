//! What a leader knows about the log of one peer, and the flow control of its appends.

use std::collections::VecDeque;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::Lsn;

/// The leader sends a follower no more entries while this many appends are unacknowledged.
const MAX_APPENDS_IN_FLIGHT: Limit<usize> = Limit::new(LimitName::AppendsInFlight, 256);

pub struct Progress {
    /// The peer has flushed the leader's log up to here.
    pub acknowledged: Lsn,
    /// The next append starts after this entry. At least `acknowledged`.
    pub sent: Lsn,
    pub state: ProgressState,
}

pub enum ProgressState {
    /// The end of the peer's log is unknown, so one append is in flight at a time.
    Probing { is_awaiting_response: bool },
    /// Holds the last LSN of each unacknowledged append.
    Replicating(VecDeque<Lsn>),
    /// The peer gets no appends while it receives the snapshot at this LSN.
    AwaitingSnapshot(Lsn),
}

impl Progress {
    /// The first append tests whether the peer has the log up to `probed`.
    pub fn new(probed: Lsn) -> Self {
        let state = ProgressState::Probing { is_awaiting_response: false };
        Self { acknowledged: Lsn(0), sent: probed, state }
    }

    pub fn can_send(&self) -> bool {
        match &self.state {
            ProgressState::Probing { is_awaiting_response } => !is_awaiting_response,
            ProgressState::Replicating(in_flight) => in_flight.len() < MAX_APPENDS_IN_FLIGHT.get(),
            ProgressState::AwaitingSnapshot(_) => false,
        }
    }

    pub fn record_append(&mut self, last: Lsn) {
        match &mut self.state {
            ProgressState::Probing { is_awaiting_response } => *is_awaiting_response = true,
            ProgressState::Replicating(in_flight) => {
                in_flight.push_back(last);
                self.sent = last;
            }
            ProgressState::AwaitingSnapshot(_) => unreachable!("`can_send` is false"),
        }
    }

    /// Probes after the last entry that the peer is known or expected to have.
    pub fn start_probing(&mut self) {
        self.sent = match self.state {
            ProgressState::AwaitingSnapshot(lsn) => self.acknowledged.max(lsn),
            _ => self.acknowledged,
        };
        self.state = ProgressState::Probing { is_awaiting_response: false };
    }

    pub fn handle_acknowledgement(&mut self, flushed: Lsn) {
        if flushed <= self.acknowledged {
            return;
        }
        (self.acknowledged, self.sent) = (flushed, self.sent.max(flushed));
        match &mut self.state {
            ProgressState::Probing { .. } => {
                (self.sent, self.state) = (flushed, ProgressState::Replicating(VecDeque::new()))
            }
            ProgressState::Replicating(in_flight) => {
                in_flight.drain(..in_flight.partition_point(|last| *last <= flushed));
            }
            ProgressState::AwaitingSnapshot(lsn) if flushed >= *lsn => self.start_probing(),
            ProgressState::AwaitingSnapshot(_) => {}
        }
    }

    /// The peer lacks the entry at `rejected`, and its log cannot match beyond `max_match`. A rejection
    /// that does not answer the current probe, or that an acknowledgement has overtaken, is ignored.
    pub fn handle_rejection(&mut self, rejected: Lsn, max_match: Lsn) {
        match &mut self.state {
            ProgressState::Replicating(_) if rejected > self.acknowledged => self.start_probing(),
            ProgressState::Replicating(_) => {}
            _ if rejected != self.sent => {}
            state => {
                if let ProgressState::Probing { is_awaiting_response } = state {
                    *is_awaiting_response = false;
                }
                self.sent = max_match.min(Lsn(rejected.0.saturating_sub(1)));
                // Otherwise the answer to the probe would be ignored. Forgetting an acknowledgement is safe.
                self.acknowledged = self.acknowledged.min(self.sent);
            }
        }
    }
}
