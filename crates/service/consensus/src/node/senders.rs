//! Decides whose messages count, and reacts to the restarts that they reveal.

use flushline_protocol::{
    ConsensusMessage, Era, LogPosition, Membership, Nonce, ProcessList, ReplicaIndex,
    RestartResponse,
};

use super::{Node, State};
use crate::log_samples::sample_log;
use crate::operations::record_last_operation;
use crate::processes::find_process;
use crate::restart::RestartQuery;

/// Returns an era that has had a leader. The term of a candidate or of a forced start proves none.
fn get_proven_era(message: &ConsensusMessage) -> Era {
    match message {
        ConsensusMessage::Append(append) => append.term.era(),
        ConsensusMessage::SnapshotChunk(chunk) => chunk.term.era(),
        ConsensusMessage::RecordRequest(request) => request.position.term.era(),
        ConsensusMessage::RestartResponse(response) => response.position.term.era(),
        _ => Era(0),
    }
}

impl Node {
    /// Returns whether `message` is from the current process of a member, and this process is too.
    pub(super) fn admit_sender(
        &mut self,
        from: ReplicaIndex,
        message: &ConsensusMessage,
        processes: &ProcessList,
    ) -> bool {
        let context = &mut self.context;
        let sender = find_process(processes, from);
        let is_running = match &self.state {
            State::Opening | State::Removed | State::Failed => false,
            State::Witness(witness) => !witness.is_opening(),
            _ => true,
        };
        if !is_running || sender.is_none() || from == context.config.index {
            return false;
        }
        context.latest_peer_era = context.latest_peer_era.max(get_proven_era(message));
        if let ConsensusMessage::Removed(era) = *message {
            if era < context.raft.last_position().term.era().max(context.latest_peer_era) {
                return false;
            }
            tracing::warn!("the shard has removed this replica; its disk is left as it is");
            self.leave_shard();
            self.state = State::Removed;
            return false;
        }
        // A later era may have abandoned the removals that this disk has applied.
        let membership = if context.applied_era() < context.latest_peer_era {
            &Membership::default()
        } else {
            &context.raft.configurations().applied().membership
        };
        if membership.is_removed(from) {
            context.send_message(from, ConsensusMessage::Removed(context.applied_era()));
            return false;
        }
        for peer in context.processes.merge_list(processes, membership) {
            self.handle_peer_restart(peer);
        }
        if self.context.processes.is_superseded() {
            self.handle_supersession();
            return false;
        }
        let is_current = sender == find_process(self.context.processes.list(), from);
        if !is_current && *message != ConsensusMessage::Superseded {
            self.context.send_message(from, ConsensusMessage::Superseded);
        }
        is_current
    }

    fn handle_peer_restart(&mut self, peer: ReplicaIndex) {
        self.context.renew_nonce();
        self.context.health.forget_peer(peer);
        match &mut self.state {
            State::Joined(member) => member.handle_peer_restart(&mut self.context, peer),
            State::Restarting(query) => query.expire_deadline(),
            _ => {}
        }
    }

    fn handle_supersession(&mut self) {
        if self.renewal_time.is_some() {
            return;
        }
        let delay = self.context.processes.record_supersession();
        if !delay.is_zero() {
            tracing::error!(?delay, "another process runs as this replica; stop one of the two");
        }
        self.renewal_time = Some(self.context.now() + delay);
        self.repeat_restart_rule();
    }

    /// The answers to the earlier id are void: the other process may have acted after them.
    pub(super) fn renew_process_if_due(&mut self) {
        if self.renewal_time.take_if(|time| self.context.now() >= *time).is_some() {
            self.context.renew_process_id();
            if let State::Damaged(query) | State::Restarting(query) = &mut self.state {
                *query = RestartQuery::new(&mut self.context);
            }
        }
    }

    pub(super) fn answer_restart_query(&mut self, from: ReplicaIndex, nonce: Nonce) {
        if self.query_nonces.insert(from, nonce) != Some(nonce) {
            self.space_query.cancel();
        }
        if self.has_data() {
            record_last_operation(&mut self.context);
        }
        let raft = &self.context.raft;
        let flushed =
            if self.is_store_open() { raft.store().flushed_state() } else { Default::default() };
        let response = RestartResponse {
            nonce,
            term: flushed.hard_state.term,
            position: flushed.last,
            has_data: self.has_data(),
            has_lost_data: match &self.state {
                State::Joined(member) => member.has_lost_data(),
                State::Restarting(query) => query.has_lost_data(&self.context),
                _ => true,
            },
            is_disk_current: self.context.restore_evidence.is_disk_current,
            configuration: Box::new(raft.configurations().find_up_to(*raft.flushed_lsn()).clone()),
            acknowledged: self.state.as_leader().map(|leader| leader.get_discarded_lsn(from)),
            frontier: LogPosition::default(),
            last_operation: self.find_last_operation(),
            samples: if self.has_data() {
                sample_log(&self.context, flushed.last.lsn)
            } else {
                Vec::new()
            },
        };
        self.context.send_message(from, ConsensusMessage::RestartResponse(response));
    }
}
