//! Tells a restart of the shard on its current disks from a start on an older copy.
//!
//! A disk is *current* if it matches the start record that the driver keeps outside it, or once its
//! replica has caught up with a current history. The shard's *history* is current if every quorum has
//! a current disk, because the restart rule then elects a log with every saved entry. Any other history
//! may lack saved entries and reuse their terms. It becomes current by a new era, which fences those.
//!
//! Until then it must not displace the current disks, whatever terms it reaches. A disk that takes its
//! entries stops being current. Its leaders are not *trusted*, nor is one whose own disk may be a copy, and
//! a follower that has a later [operation](crate::operations) than such a leader ignores it.
//!
//! A rollback of whole filesystems includes the start records. A witness that was not rolled back reveals it:
//! it names a committed entry that the leader lacks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use flushline_protocol::{
    ConsensusMessage, Era, LogPosition, Lsn, ReplicaIndex, RestartResponse, Term,
};
use flushline_store::StartId;

use crate::NodeOutput;
use crate::context::Context;
use crate::operations::record_last_operation;

#[derive(Default)]
pub struct RestoreEvidence {
    pub is_disk_current: bool,
    pub is_history_current: bool,
    /// The whole log has matched that of a trusted leader.
    pub is_log_verified: bool,
    /// The applied era when this replica last took part in a history that was not current.
    unfenced_era: Option<Era>,
    /// The latest era of any log that the restart rule has compared.
    pub restart_era: Era,
    /// The latest era that this replica began, or in which a forced replica elected it. Any other era may
    /// have come with the term of a newer disk, and then fences nothing.
    pub fencing_era: Era,
    /// The end of the log when it reached the floor in a current history.
    catch_up_lsn: Option<Lsn>,
    /// The last committed entry that each witness has named, or 0:0 if it has answered without one.
    witnessed_frontiers: BTreeMap<ReplicaIndex, LogPosition>,
    /// See [`crate::Node::set_checked_witnesses`]. It holds in one term.
    pub checked_witnesses: (Term, Vec<ReplicaIndex>),
}

impl RestoreEvidence {
    /// Must precede every message and every change of the opened disk.
    pub fn handle_store_opened(context: &mut Context) {
        context.restore_evidence.is_disk_current = false;
        context.restore_evidence.is_log_verified = false;
        context.restore_evidence.catch_up_lsn = None;
        if context.has_data && context.raft.store().is_disk_current() {
            Self::record_start(context);
        } else if context.has_data {
            tracing::warn!("this disk may be a copy, because it does not match the start record");
        }
    }

    /// Requires that the replica has joined. Until the disk is current, the record keeps matching the
    /// disk that last ran, which the operator may put back.
    pub fn advance(context: &mut Context, has_reached_floor: bool) {
        let evidence = &context.restore_evidence;
        if evidence.is_disk_current && evidence.is_history_current {
            return;
        }
        if context.has_data {
            record_last_operation(context);
        }
        let (era, forced_era) = (context.applied_era(), context.forced_era);
        // A copy with the latest term is its own floor. Only a commit shows that the current disks follow it.
        let has_joined_commit = context.raft.leader().is_some()
            && context.raft.store().applied_position().term == context.raft.term();
        let evidence = &mut context.restore_evidence;
        evidence.is_history_current |= Some(era) > evidence.unfenced_era
            && (era > evidence.restart_era && era == evidence.fencing_era
                || forced_era > Era(0) && era >= forced_era);
        if evidence.is_history_current
            && !evidence.is_disk_current
            && has_reached_floor
            && has_joined_commit
        {
            let last = context.raft.last_position().lsn;
            // A leader may have truncated the log since.
            let catch_up_lsn = last.min(*evidence.catch_up_lsn.get_or_insert(last));
            if *context.raft.flushed_lsn() >= catch_up_lsn {
                Self::record_start(context);
            }
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.is_history_current && (self.is_disk_current || self.is_log_verified)
    }

    /// Must precede the write of an entry of a history that is not current.
    pub fn leave_current_history(context: &mut Context) {
        let era = context.applied_era();
        let evidence = &mut context.restore_evidence;
        (evidence.is_history_current, evidence.is_log_verified) = (false, false);
        (evidence.unfenced_era, evidence.catch_up_lsn) = (Some(era), None);
        if std::mem::take(&mut evidence.is_disk_current) {
            context.outputs.push_back(NodeOutput::RecordStart(StartId::default()));
        }
    }

    pub fn get_witnessed_frontier(&self, witness: ReplicaIndex) -> Option<LogPosition> {
        self.witnessed_frontiers.get(&witness).copied()
    }

    pub fn observe_message(&mut self, from: ReplicaIndex, message: &ConsensusMessage) {
        if let ConsensusMessage::RecordResponse { frontier, .. }
        | ConsensusMessage::RestartResponse(RestartResponse { frontier, .. }) = *message
        {
            self.record_frontier(from, frontier);
        }
    }

    pub fn record_frontier(&mut self, witness: ReplicaIndex, frontier: LogPosition) {
        let known = self.witnessed_frontiers.entry(witness).or_default();
        if frontier.lsn > Lsn(0) {
            *known = frontier;
        }
    }

    /// Returns the LSNs of saved entries that this leader lacks, although no era has abandoned them.
    pub fn find_lost_entries(context: &Context) -> Option<RangeInclusive<Lsn>> {
        let (term, log) = (context.raft.term(), context.raft.store().log());
        let frontiers = context.restore_evidence.witnessed_frontiers.values();
        let frontiers = frontiers.filter(|frontier| frontier.lsn > Lsn(0));
        let inherited = frontiers.filter(|it| it.term < term && it.term.era() == term.era());
        let lost = inherited.filter_map(|&frontier| match log.find_last_within(frontier) {
            Some(last) if last.lsn < frontier.lsn => Some(Lsn(last.lsn.0 + 1)..=frontier.lsn),
            Some(last) => (last != frontier).then_some(frontier.lsn..=frontier.lsn),
            // The log has dropped that LSN.
            None => (log.base_position().term < frontier.term
                || log.base_position().lsn < frontier.lsn)
                .then_some(frontier.lsn..=frontier.lsn),
        });
        lost.max_by_key(|lsns| *lsns.end())
    }

    /// Whether `witness` may get this leader's frontier, which replaces its own. The disks with lost entries
    /// may return, and must then find no committed entry that they lack.
    pub fn allows_frontier(context: &Context, witness: ReplicaIndex) -> bool {
        let (term, witnesses) = &context.restore_evidence.checked_witnesses;
        *term == context.raft.term()
            && witnesses.contains(&witness)
            && context.restore_evidence.is_history_current
            && Self::find_lost_entries(context).is_none()
    }

    fn record_start(context: &mut Context) {
        context.restore_evidence.is_disk_current = true;
        context.outputs.push_back(NodeOutput::RecordStart(context.raft.store().start_id()));
    }
}
