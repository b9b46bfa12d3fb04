//! A replica that has satisfied the restart rule: routes messages to its current role.

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{ConsensusMessage, ReplicaIndex, Role, Term, Timestamp};
use flushline_store::StoreError;

use crate::context::Context;
use crate::election::Election;
use crate::follower::Follower;
use crate::leader::{Leader, StepDownReason, confirm_read_round};
use crate::raft::{ElectionPhase, StateRole};
use crate::restart::RestartQuery;
use crate::restore_evidence::RestoreEvidence;
use crate::{NodeError, NodeOutput};

/// Bounds the time for which one call of `advance` delays heartbeats.
const MAX_APPLIED_PER_ADVANCE: Limit<u64> = Limit::new(LimitName::AppliedPerAdvance, 4096);

pub struct Member {
    election: Election,
    /// Present exactly while Raft has that role.
    pub leader: Option<Leader>,
    /// Present from the first message of the current term's leader.
    follower: Option<Follower>,
}

impl Member {
    pub fn new(context: &mut Context, query: RestartQuery) -> Self {
        context.restore_evidence.is_history_current |=
            query.has_current_disk_in_every_quorum(context) && !query.has_stale_copy(context);
        context.restore_evidence.restart_era = query.find_latest_era(context);
        Self { election: Election::new(context, query), leader: None, follower: None }
    }

    pub fn count_installed_chunks(&self) -> u64 {
        self.follower.as_ref().and_then(|follower| follower.snapshot.get_next_index()).unwrap_or(0)
    }

    pub fn get_role(&self, context: &Context) -> Role {
        // An inclusion counts once it is applied, and an exclusion once it is appended.
        let applied = &context.raft.configurations().applied().membership;
        let mut memberships = context.configuration().iter_memberships().chain([applied]);
        let is_voter =
            memberships.all(|membership| membership.voters.contains(&context.config.index));
        let is_catching_up = context.raft.leader().is_some()
            && self.follower.as_ref().is_some_and(Follower::is_catching_up);
        match context.raft.role() {
            StateRole::Leader => Role::Leader,
            StateRole::Candidate | StateRole::PreCandidate => Role::Candidate,
            StateRole::Follower if self.has_lost_data() || !is_voter || is_catching_up => {
                Role::Learner
            }
            StateRole::Follower => Role::Follower,
        }
    }

    pub fn has_lost_data(&self) -> bool {
        self.election.restriction.has_lost_data()
    }

    /// Returns the peers whose reported positions this replica has not reached yet.
    pub fn list_awaited_peers(&self, context: &Context) -> Vec<ReplicaIndex> {
        self.election.restriction.list_peers_ahead_of(context.raft.last_position())
    }

    /// Fails if the disk has no space for a snapshot.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        message: ConsensusMessage,
    ) -> Result<(), StoreError> {
        use ElectionPhase::{PreVote, Vote};
        match message {
            ConsensusMessage::Append(append) if append.term < context.raft.term() => {
                // Tells a deposed leader the current term.
                let (term, hint) = (context.raft.term(), append.previous);
                let rejection =
                    ConsensusMessage::AppendRejection { term, rejected: hint.lsn, hint };
                context.send_message(from, rejection);
            }
            ConsensusMessage::Append(append) => {
                if let Some(follower) = self.follow_leader(context, from, append.term) {
                    follower.handle_append(context, append);
                }
            }
            ConsensusMessage::SnapshotChunk(chunk) => {
                if let Some(follower) = self.follow_leader(context, from, chunk.term) {
                    follower.handle_chunk(context, chunk)?;
                }
            }
            ConsensusMessage::TimeoutNow { term } => {
                if self.follow_leader(context, from, term).is_some() {
                    self.election.start_campaign(context, Vote);
                }
            }
            ConsensusMessage::AppendResponse { term, .. }
            | ConsensusMessage::FlushReport { term, .. }
            | ConsensusMessage::AppendRejection { term, .. }
            | ConsensusMessage::SnapshotRequest { term, .. }
            | ConsensusMessage::SnapshotResponse { term, .. } => {
                if term > context.raft.term() {
                    context.raft.become_follower(term, None);
                } else if let Some(leader) =
                    self.leader.as_mut().filter(|leader| leader.term == term)
                {
                    leader.handle_response(context, from, message);
                }
            }
            ConsensusMessage::PreVoteRequest(request) => {
                self.election.handle_request(context, from, PreVote, request)
            }
            ConsensusMessage::VoteRequest(request) => {
                self.election.handle_request(context, from, Vote, request)
            }
            ConsensusMessage::PreVoteResponse(response) => {
                self.election.handle_response(context, from, PreVote, response)
            }
            ConsensusMessage::VoteResponse(response) => {
                self.election.handle_response(context, from, Vote, response)
            }
            ConsensusMessage::RestartResponse(response) => {
                if let Some(query) = self.election.restriction.query_mut() {
                    query.handle_response(context.now(), from, response);
                }
            }
            ConsensusMessage::RecordResponse { term, nonce, position, read_round, .. } => {
                match &mut self.leader {
                    // Only another leader can have reached that position.
                    Some(_) if position > context.raft.last_position() => {
                        context.raft.become_follower(term.max(context.raft.term()), None)
                    }
                    Some(leader) => {
                        leader.witnesses.handle_response(context, from, nonce, position);
                        if nonce == context.nonce {
                            confirm_read_round(context, from, read_round, leader.is_serving());
                        }
                    }
                    None => self.election.handle_record_response(context, from, term, nonce),
                }
            }
            ConsensusMessage::RestartQuery { .. }
            | ConsensusMessage::RecordRequest(_)
            | ConsensusMessage::Integrity(..)
            | ConsensusMessage::HealthReport(_)
            | ConsensusMessage::Superseded
            | ConsensusMessage::Removed(_) => {}
        }
        self.update_role(context);
        Ok(())
    }

    /// Accepts `leader` as the leader of `term`, unless that term is over or has another leader.
    fn follow_leader(
        &mut self,
        context: &mut Context,
        leader: ReplicaIndex,
        term: Term,
    ) -> Option<&mut Follower> {
        let has_other_leader = self.leader.is_some()
            || self.follower.as_ref().is_some_and(|follower| follower.leader != leader);
        if term < context.raft.term() || term == context.raft.term() && has_other_leader {
            return None;
        }
        if (term, Some(leader)) != (context.raft.term(), context.raft.leader()) {
            context.raft.become_follower(term, Some(leader));
            self.update_role(context);
        }
        self.election.record_leader_contact(context, leader);
        Some(self.follower.get_or_insert_with(|| Follower::new(context, leader)))
    }

    /// Creates and drops the state of the roles after Raft has changed its role or term.
    fn update_role(&mut self, context: &mut Context) {
        let (term, is_leader) = (context.raft.term(), context.raft.role() == StateRole::Leader);
        if let Some(mut follower) = self.follower.take_if(|follower| follower.term != term) {
            follower.snapshot.abort_install(context);
        }
        if !is_leader {
            self.stop_leading(context);
        } else if self.leader.is_none() {
            if !context.restore_evidence.is_history_current {
                RestoreEvidence::leave_current_history(context);
            }
            let leader = self.leader.insert(Leader::new(context));
            if let Some(membership) = self.election.forced_membership.take() {
                tracing::warn!(%membership, "a forced start includes the excluded members");
                leader.propose_configuration(context, &membership, None);
                leader.append_proposals(context);
            }
            self.election.record_leader_contact(context, context.config.index);
        }
    }

    /// Ends all roles while the store stays open.
    pub fn leave_roles(&mut self, context: &mut Context) {
        self.follower.iter_mut().for_each(|follower| follower.snapshot.abort_install(context));
        self.stop_leading(context);
        context.raft.step_down();
    }

    pub fn campaign_in_new_era(&mut self, context: &mut Context) {
        context.start_era();
        self.update_role(context);
        self.election.start_campaign(context, ElectionPhase::Vote);
    }

    pub fn stop_leading(&mut self, context: &mut Context) {
        let Some(leader) = self.leader.take() else { return };
        if leader.is_serving() {
            context.outputs.push_back(NodeOutput::StoppedServing);
        }
        self.election.record_leader_contact(context, context.config.index);
    }

    /// Discards the votes and acknowledgements of the earlier processes of `peer`.
    pub fn handle_peer_restart(&mut self, context: &mut Context, peer: ReplicaIndex) {
        if let Some(leader) = &mut self.leader {
            leader.handle_peer_restart(context, peer);
        } else if context.raft.role() == StateRole::Candidate {
            // The peer will not vote in a term that began before its restart.
            self.election.start_campaign(context, ElectionPhase::Vote);
        } else {
            self.handle_peer_reset(context, peer);
        }
    }

    pub fn handle_peer_reset(&mut self, context: &Context, peer: ReplicaIndex) {
        if self.leader.is_none() && context.raft.leader() == Some(peer) {
            self.election.handle_leader_reset(context, peer);
        }
    }

    pub fn advance(&mut self, context: &mut Context) -> Result<(), NodeError> {
        context.report_configuration();
        self.leader.iter_mut().for_each(|leader| leader.advance_frontier(context));
        let max_lsn = context.raft.applied_lsn().0 + MAX_APPLIED_PER_ADVANCE.get();
        while context.raft.applied_lsn().0 < context.raft.committed_lsn().0.min(max_lsn) {
            let entries = context.raft.apply_next_range(max_lsn - context.raft.applied_lsn().0)?;
            let (position, is_backup_cut) = (entries.last_position(), entries.is_backup_cut());
            context.outputs.push_back(NodeOutput::Applied(entries));
            let applied = context.raft.configurations().applied();
            if applied.position == *position && applied.next.is_none() {
                announce_membership(context);
            }
            // The caller takes its snapshot before the next `advance` applies more.
            if is_backup_cut {
                break;
            }
        }
        RestoreEvidence::advance(context, self.election.restriction.allows_campaign());
        if let Some(follower) = &mut self.follower {
            follower.advance(context);
        }
        if let Some(leader) = &mut self.leader {
            if let Err(reason) = leader.advance(context) {
                tracing::warn!(term = leader.term.0, ?reason, "the leader steps down");
                context.raft.step_down();
                self.stop_leading(context);
                if reason == StepDownReason::TransferTimedOut {
                    self.election.start_campaign(context, ElectionPhase::Vote);
                }
            }
        } else {
            self.election.advance(context);
            self.update_role(context);
        }
        Ok(())
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Timestamp> {
        if context.raft.applied_lsn() < context.raft.committed_lsn() {
            return Some(context.now());
        }
        match &self.leader {
            Some(leader) => Some(leader.next_deadline(context)),
            None => self.election.next_deadline(context),
        }
    }
}

/// Reports a completed change, also to the members that it removed.
fn announce_membership(context: &mut Context) {
    context.outputs.push_back(NodeOutput::MembershipChanged);
    for index in Vec::from_iter(context.processes.iter_peers()) {
        if context.raft.configurations().applied().membership.is_removed(index) {
            context.send_message(index, ConsensusMessage::Removed(context.applied_era()));
        }
    }
}
