//! The state of a replica that follows the leader of one term.

use flushline_faults::Mutant;
use flushline_protocol::{
    Append, ConsensusMessage, LogPosition, Lsn, Nonce, ReadRound, ReplicaIndex, SnapshotChunk,
    Term, Timestamp,
};
use flushline_store::StoreError;

use crate::context::Context;
use crate::lineage::Lineage;
use crate::log_samples::{DIVERGENCE_MESSAGE, has_conflict};
use crate::operations::may_lose_operation;
use crate::payload::has_label;
use crate::raft::AppendOutcome;
use crate::restore_evidence::RestoreEvidence;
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
    last_flush_report: Lsn,
    last_append_time: Option<Timestamp>,
    /// The highest frontier that the leader has announced.
    leader_frontier: Lsn,
    /// Present from the installation of a snapshot until the leader's backlog is flushed here.
    catch_up_round: Option<CatchUpRound>,
    has_reported_stale_leader: bool,
}

/// Under load the leader's frontier keeps moving. So a follower has caught up once a round no longer
/// halves its lag, which takes at most 64 rounds on any hardware.
#[derive(Clone, Copy)]
struct CatchUpRound {
    /// The leader's frontier at the start of the round.
    target: Lsn,
    /// The number of entries up to `target` that were unflushed then.
    lag: u64,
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
            last_flush_report: Lsn(0),
            last_append_time: None,
            leader_frontier: Lsn(0),
            catch_up_round: None,
            has_reported_stale_leader: false,
        }
    }

    /// Whether this replica has installed a snapshot, and still needs entries that only the leader's
    /// archive may hold. Another leader would have to send another snapshot.
    pub fn is_catching_up(&self) -> bool {
        self.catch_up_round.is_some()
    }

    /// Whether the leader is to be ignored, so that no local operation is lost. The arguments are those of
    /// [`may_lose_operation`].
    fn is_leader_stale(
        &mut self,
        context: &Context,
        operation: LogPosition,
        position: LogPosition,
    ) -> bool {
        let is_stale = self.matched == Lsn(0) && may_lose_operation(context, operation, position);
        if is_stale && !std::mem::replace(&mut self.has_reported_stale_leader, true) {
            tracing::warn!(leader = %self.leader, "this disk has an operation after {operation}, which the leader's may lack; see `cluster status`");
        }
        is_stale
    }

    /// Fails if the snapshot does not fit beside the current tree.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        chunk: SnapshotChunk,
    ) -> Result<(), StoreError> {
        if !chunk.is_trusted && self.is_leader_stale(context, chunk.last_operation, chunk.position)
        {
            return Ok(());
        }
        self.snapshot.handle_chunk(context, chunk, &mut self.lineage)
    }

    pub fn handle_append(&mut self, context: &mut Context, append: Append) {
        let Append { term, nonce, previous, read_round, is_history_current, .. } = append;
        if let Some(time) = self.last_append_time.replace(context.now()) {
            context.clock.record_gap(context.now() - time);
        }
        self.nonce = nonce;
        self.leader_frontier = self.leader_frontier.max(append.frontier);
        self.read_round = self.read_round.max(read_round);
        if self.lineage != Lineage::Diverged
            && (has_conflict(context, &append.samples)
                || replaces_committed_entry(context, &append))
        {
            tracing::error!(leader = %self.leader, "{DIVERGENCE_MESSAGE}");
            self.lineage = Lineage::Diverged;
        }
        // Only a new era shows that an operator has chosen the leader's history.
        if self.lineage == Lineage::Diverged && context.applied_era() == term.era() {
            return;
        }
        // A rejection discards nothing, and leads to an append that log matching can decide.
        let is_rejected = previous.lsn > context.raft.committed_lsn()
            && !context.raft.store().log().contains(previous);
        if let Some(operation) = append.last_operation
            && !is_rejected
            && self.is_leader_stale(context, operation, previous)
        {
            return;
        }
        let is_trusted = append.last_operation.is_none();
        let min_lsn = if append.is_repairing { Lsn(0) } else { append.frontier };
        if !context.has_data || !self.lineage.can_match_at(context, previous, min_lsn) {
            let is_final = !context.has_data || append.is_repairing;
            let request = ConsensusMessage::SnapshotRequest { term, is_final };
            return context.send_message(self.leader, request);
        }
        match context.raft.handle_append(append) {
            AppendOutcome::Matched(lsn) => {
                if is_history_current {
                    let is_complete = lsn == context.raft.last_position().lsn;
                    context.restore_evidence.is_history_current = true;
                    context.restore_evidence.is_log_verified |= is_trusted && is_complete;
                } else {
                    RestoreEvidence::leave_current_history(context);
                }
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
        let target = self.leader_frontier;
        if self.snapshot.advance(context, self.leader, &mut self.lineage) {
            self.catch_up_round = Some(CatchUpRound { target, lag: u64::MAX });
        }
        let Self { term, nonce, matched, read_round, .. } = *self;
        let mut flushed = matched.min(*context.raft.flushed_lsn());
        if let Some(round) = self.catch_up_round.filter(|round| flushed >= round.target) {
            let lag = target.0.saturating_sub(flushed.0);
            self.catch_up_round =
                (1..=round.lag / 2).contains(&lag).then_some(CatchUpRound { target, lag });
        }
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
        if context.membership().needs_third_voter() {
            let unmarked = matched.min(context.raft.find_unmarked_lsn());
            if unmarked > flushed.max(self.last_flush_report) {
                self.last_flush_report = unmarked;
                let report = ConsensusMessage::FlushReport { term, flushed: unmarked };
                context.send_message(self.leader, report);
            }
        }
    }
}

/// Whether `append` would replace a local entry of its era that the local log proves to be committed. That
/// reveals two histories that have no position in common, after a restart has reset the committed LSN.
///
/// A leader proposes labeled entries only after the first entry of its term is committed.
fn replaces_committed_entry(context: &Context, append: &Append) -> bool {
    let log = context.raft.store().log();
    let ranges =
        append.entries.iter().filter_map(|range| range.slice_after(log.base_position().lsn));
    let mut matching_ends = ranges.map(|range| (context.raft.find_matching_end(&range), range));
    let conflict = matching_ends.find(|(end, range)| *end < range.last_position().lsn);
    let kept_lsn = conflict.map(|(end, _)| end).filter(|end| *end < log.last_position().lsn);
    let kept = kept_lsn.and_then(|lsn| Some((lsn, log.get_term(lsn)?)));
    kept.filter(|_| context.applied_era() == append.term.era()).is_some_and(|(lsn, kept_term)| {
        log.iter_ranges_after(lsn).any(|range| {
            range.first.term > kept_term
                && range.first.term.era() == append.term.era()
                && range.iter().any(|(_, payload)| has_label(payload))
        })
    })
}
