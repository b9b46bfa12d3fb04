//! The state of a replica that follows the leader of one term.

use flushline_faults::Mutant;
use flushline_protocol::{
    Append, ConsensusMessage, Lsn, Nonce, ReadRound, ReplicaIndex, Term, Timestamp,
};

use crate::adapter::AppendOutcome;
use crate::context::Context;
use crate::lineage::Lineage;
use crate::log_samples::{DIVERGENCE_MESSAGE, has_conflict};
use crate::snapshot::SnapshotReceiver;

pub struct Follower {
    pub term: Term,
    pub leader: ReplicaIndex,
    pub snapshot: SnapshotReceiver,
    pub lineage: Lineage,
    nonce: Nonce,
    /// The local log equals the leader's up to here.
    matched: Lsn,
    read_round: ReadRound,
    last_response: (Nonce, Lsn, ReadRound),
    last_append_time: Option<Timestamp>,
}

impl Follower {
    pub fn new(context: &Context, leader: ReplicaIndex) -> Self {
        Self {
            term: context.raft.term(),
            leader,
            lineage: Lineage::new(context),
            snapshot: SnapshotReceiver::default(),
            nonce: Nonce::default(),
            matched: Lsn(0),
            read_round: ReadRound(0),
            last_response: Default::default(),
            last_append_time: None,
        }
    }

    pub fn handle_append(&mut self, context: &mut Context, append: Append) {
        let Append { term, nonce, previous, read_round, is_history_current, .. } = append;
        if let Some(time) = self.last_append_time.replace(context.now()) {
            context.clock.record_gap(context.now() - time);
        }
        self.nonce = nonce;
        self.read_round = self.read_round.max(read_round);
        if self.lineage != Lineage::Diverged && has_conflict(context, &append.samples) {
            tracing::error!(leader = %self.leader, "{DIVERGENCE_MESSAGE}");
            self.lineage = Lineage::Diverged;
        }
        // Only a new era shows that an operator has chosen the leader's history.
        if self.lineage == Lineage::Diverged && context.applied_era() == term.era() {
            return;
        }
        let min_lsn = if append.is_repairing { Lsn(0) } else { append.frontier };
        if !context.has_data || !self.lineage.can_match_at(context, previous, min_lsn) {
            let is_final = !context.has_data || append.is_repairing;
            let request = ConsensusMessage::SnapshotRequest { term, is_final };
            return context.send_message(self.leader, request);
        }
        match context.raft.handle_append(self.leader, append) {
            AppendOutcome::Matched(lsn) => {
                context.restore_evidence.is_history_current |= is_history_current;
                (self.matched, self.lineage) = (self.matched.max(lsn), Lineage::Shared)
            }
            AppendOutcome::Rejected { hint } => context.send_message(
                self.leader,
                ConsensusMessage::AppendRejection { term, rejected: previous.lsn, hint },
            ),
        }
    }

    /// Sends one response for all appends and flushes since the last call.
    pub fn advance(&mut self, context: &mut Context) {
        self.snapshot.advance(context, self.leader, &mut self.lineage);
        let Self { term, nonce, matched, read_round, .. } = *self;
        let mut flushed = matched.min(*context.raft.flushed_lsn());
        if Mutant::AcknowledgeBeforeFlush.is_active() {
            flushed = matched;
        }
        if (nonce, flushed, read_round) != self.last_response
            && context.raft.is_hard_state_flushed()
        {
            self.last_response = (nonce, flushed, read_round);
            let response = ConsensusMessage::AppendResponse { term, nonce, flushed, read_round };
            context.send_message(self.leader, response);
        }
    }
}
