//! What a leader keeps about one other member.

use std::time::Duration;

use flushline_protocol::{
    Append, ConsensusMessage, KeyRange, Lsn, ReadRound, ReplicaIndex, Timestamp,
};

use crate::context::Context;
use crate::log_samples::sample_log;
use crate::operations::find_last_operation;
use crate::snapshot::SnapshotSender;

/// A larger batch would save nothing.
const MAX_DEFERRED_ENTRIES: u64 = 512;

pub struct Peer {
    pub index: ReplicaIndex,
    pub last_response_time: Timestamp,
    /// The acknowledgement that counts toward a quorum: the last one since any member restarted.
    pub counted: Lsn,
    /// The last flush report or acknowledgement since any member restarted. At least `counted`.
    pub reported: Lsn,
    /// The most that an earlier process of the peer acknowledged in this term.
    pub discarded: Lsn,
    /// Since its last response, the peer would have been excluded if no witness voted.
    pub is_bypassed: bool,
    sent_round: ReadRound,
    pub has_requested_snapshot: bool,
    /// The peer has requested a snapshot, but the log might continue its state instead.
    pub may_match_log: bool,
    pub snapshot: Option<SnapshotSender>,
    /// The position of the last snapshot, until the peer is within the log or unreachable.
    pub snapshot_lsn: Option<Lsn>,
    /// The `SnapshotSender::is_preempted` of the last transfer.
    pub was_snapshot_preempted: bool,
    /// A transfer has ended since the last acknowledgement, because the peer ended it or a read failed. The
    /// cause may be the size of the tables or unknown damage in them, so the next snapshot is a merged one.
    pub needs_merged_snapshot: bool,
    /// See `FollowerStatus::failed_snapshot_ms`.
    pub snapshot_end_time: Option<Timestamp>,
}

impl Peer {
    pub fn new(context: &mut Context, index: ReplicaIndex) -> Self {
        context.raft.track_peer(index);
        context.read_rounds.track_peer(index);
        Self {
            index,
            last_response_time: context.now(),
            counted: Lsn(0),
            reported: Lsn(0),
            discarded: Lsn(0),
            is_bypassed: false,
            sent_round: ReadRound(0),
            has_requested_snapshot: false,
            may_match_log: false,
            snapshot: None,
            snapshot_lsn: None,
            was_snapshot_preempted: false,
            needs_merged_snapshot: false,
            snapshot_end_time: None,
        }
    }

    pub fn has_responded_within(&self, context: &Context, timeout: Duration) -> bool {
        context.now() - self.last_response_time <= timeout
    }

    pub fn is_responsive(&self, context: &Context) -> bool {
        self.has_responded_within(context, 2 * context.config.timeouts.heartbeat)
    }

    /// Whether the peer has acknowledged a position that the store's own log still holds.
    pub fn is_within_log(&self, context: &Context) -> bool {
        let base = context.raft.store().log().base_position().lsn;
        context.raft.get_acknowledged_lsn(self.index) >= base.max(Lsn(1))
    }

    pub fn needs_snapshot(&self, context: &Context) -> bool {
        self.has_requested_snapshot || context.raft.needs_snapshot(self.index)
    }

    /// Whether the peer is known to be of no use for a repair of `damaged_ranges`.
    pub fn lacks_good_copy(&self, context: &Context, damaged_ranges: &[KeyRange]) -> bool {
        self.snapshot.is_some()
            || self.needs_snapshot(context)
            || self.is_responsive(context)
                && context.peer_damage.is_shared(self.index, damaged_ranges)
            || self.is_abandoned(context)
    }

    /// Whether the peer is absent, and either an operator has resumed the shard without it or it is
    /// excluded or bypassed. A shard commits without such a member whether or not its copies have damage.
    fn is_abandoned(&self, context: &Context) -> bool {
        (context.is_resuming()
            || self.is_bypassed
            || context.membership().excluded.contains(&self.index))
            && !self.has_responded_within(context, context.config.timeouts.exclusion)
    }

    /// Sends the new entries, or an empty append if only the read round is new. With `may_defer`, the
    /// entries of a follower that is current but not preferred wait for its next round.
    pub fn send_appends(&mut self, context: &mut Context, may_defer: bool) {
        let read_round = context.read_rounds.get_assigned_round(self.index);
        if may_defer
            && read_round == self.sent_round
            && !context.read_rounds.is_preferred(self.index)
            && context
                .raft
                .count_unsent_entries(self.index)
                .is_some_and(|unsent_count| unsent_count < MAX_DEFERRED_ENTRIES)
        {
            return;
        }
        let slices = context.raft.take_appends(self.index);
        let needs_heartbeat = slices.is_empty() && read_round > self.sent_round;
        let heartbeat = needs_heartbeat.then(|| context.raft.build_heartbeat(self.index));
        self.sent_round = read_round;
        let is_matched = context.raft.get_acknowledged_lsn(self.index) > Lsn(0);
        for slice in slices.into_iter().chain(heartbeat) {
            let append = Append {
                term: context.raft.term(),
                nonce: context.nonce,
                previous: slice.previous,
                entries: slice.entries,
                frontier: context.raft.committed_lsn(),
                read_round,
                is_repairing: context.raft.store().is_repairing(),
                is_history_current: context.restore_evidence.is_history_current,
                last_operation: (!context.restore_evidence.is_trusted())
                    .then(|| find_last_operation(context, context.raft.last_position().lsn)),
                samples: if is_matched {
                    Vec::new()
                } else {
                    sample_log(context, slice.previous.lsn)
                },
                retained_lsn: context.raft.store().log_retention().preferred,
            };
            context.send_message(self.index, ConsensusMessage::Append(append));
        }
    }

    pub fn end_snapshot(&mut self, context: &mut Context) {
        (self.has_requested_snapshot, self.may_match_log) = (false, false);
        let Some(sender) = self.snapshot.take() else { return };
        self.was_snapshot_preempted = sender.is_preempted;
        self.needs_merged_snapshot |= sender.is_damaged();
        if context.raft.is_awaiting_snapshot(self.index) {
            context.raft.end_snapshot(self.index);
        }
    }
}
