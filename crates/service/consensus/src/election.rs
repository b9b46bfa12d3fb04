//! Decides when to campaign and which pre-votes to grant.
//!
//! Raft avoids split votes with widely randomized timeouts, which lengthen every failover. Here the
//! timeouts are nearly equal and the pre-vote selects one candidate: the most advanced log, then the
//! lowest rank. Both preferences are bounded, so that a partitioned replica cannot block the others.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::Mutant;
use flushline_protocol::{
    ConsensusMessage, Lsn, Membership, Nonce, ReplicaIndex, Term, Timestamp, VoteRequest,
    VoteResponse,
};

use crate::context::Context;
use crate::leader::send_record_request;
use crate::membership::{include_all, promote_member};
use crate::raft::{ElectionPhase, StateRole};
use crate::restart::{RestartQuery, VoteRestriction};

/// After this many pre-votes without a result, a replica stops refusing peers of higher rank.
const MAX_RANKED_PRE_VOTES: u32 = 4;
/// The timeout of consecutive failed elections doubles this often, to outlast slow flushes.
const MAX_BACKOFF_EXPONENT: u32 = 3;

#[derive(Default)]
pub struct Election {
    pub restriction: VoteRestriction,
    campaign_deadline: Timestamp,
    /// Until then the leader counts as alive, and pre-votes are ignored.
    leader_expiry: Timestamp,
    /// Until then a message from the leader may have been sent before its connection was reset.
    reset_expiry: Timestamp,
    /// The term of the last contact with a leader, and the time of the first in that term.
    term_start: (Term, Timestamp),
    pre_vote_count: u32,
    election_count: u32,
    /// When this replica cast a vote, for itself or another, that is not saved yet.
    vote_time: Option<Timestamp>,
    /// How long the previous vote took to be saved.
    vote_latency: Duration,
    /// Whether this replica has postponed its campaign for a peer since it last had a leader.
    has_deferred: bool,
    /// The responses to the current phase of the campaign.
    responses: BTreeMap<ReplicaIndex, VoteResponse>,
    /// An operator forced this replica to start, and it has had no leader since.
    is_forced: bool,
    /// If the election needed excluded members, the membership that its winner must append.
    pub forced_membership: Option<Membership>,
}

/// Returns the delay of this replica's campaign after that of the first replica other than `leader`.
fn compute_stagger(context: &Context, leader: ReplicaIndex) -> Duration {
    let rank = context.get_rank(context.config.index);
    let is_after_leader = context.get_rank(leader) < rank;
    context.config.timeouts.election_stagger * (rank - u32::from(is_after_leader))
}

impl Election {
    pub fn new(context: &mut Context, query: RestartQuery) -> Self {
        let timeouts = context.config.timeouts;
        let delay = if query.has_found_leader() {
            timeouts.election
        } else {
            // A preferred peer may need one more retransmission to satisfy the restart rule.
            2 * timeouts.heartbeat * query.count_preferred_peers(context)
        };
        let restriction = VoteRestriction::new(context, query);
        let is_forced = context.config.override_restart_rule;
        Self { restriction, is_forced, campaign_deadline: context.now() + delay, ..Self::default() }
    }

    fn can_campaign(&self, context: &Context) -> bool {
        self.restriction.allows_campaign()
            && (context.configuration().is_voter(context.config.index)
                || self.is_forced && context.membership().contains(context.config.index)
                || self.find_replacement_membership(context).is_some())
    }

    /// Returns the members that the operator has named, if the local log ends before the promotion of one.
    fn find_replacement_membership(&self, context: &Context) -> Option<Membership> {
        let members = &context.forced_start.as_ref().filter(|_| self.is_forced)?.members;
        let index_count = u16::from(members.last()?.0) + 1;
        let known = context.membership();
        let is_outdated = known.index_count < index_count
            || members.iter().any(|member| known.learners.contains_key(member));
        (is_outdated && members.contains(&context.config.index)).then(|| Membership {
            epoch: include_all(known).epoch,
            voters: members.clone(),
            index_count: index_count.max(known.index_count),
            excluded_witnesses: known.iter_witnesses().collect(),
            witness_index_count: known.witness_index_count,
            ..Membership::default()
        })
    }

    pub fn next_deadline(&self, context: &Context) -> Option<Timestamp> {
        self.can_campaign(context).then_some(self.campaign_deadline)
    }

    /// Restarts the election timeout. `leader` may be this replica, or a candidate that it voted for.
    pub fn record_leader_contact(&mut self, context: &Context, leader: ReplicaIndex) {
        let (now, timeouts) = (context.now(), context.config.timeouts);
        if now >= self.reset_expiry {
            let timeout = self.compute_leader_timeout(context);
            // Followers hear the last message at different times, up to one heartbeat apart.
            let margin = 2 * timeouts.heartbeat;
            self.leader_expiry = now + timeout.saturating_sub(margin).max(margin);
            self.campaign_deadline = now + timeout + compute_stagger(context, leader);
            (self.pre_vote_count, self.has_deferred) = (0, false);
        }
        if context.raft.leader().is_some() {
            (self.election_count, self.is_forced) = (0, false);
        }
    }

    /// Earlier jitter does not predict how long a new leader takes for the backlog of its clients.
    fn compute_leader_timeout(&mut self, context: &Context) -> Duration {
        if self.term_start.0 != context.raft.term() {
            self.term_start = (context.raft.term(), context.now());
        }
        if context.now() - self.term_start.1 < context.config.timeouts.max_election {
            context.compute_failure_timeout()
        } else {
            context.compute_detection_timeout()
        }
    }

    pub fn handle_leader_reset(&mut self, context: &Context, leader: ReplicaIndex) {
        let now = context.now();
        self.leader_expiry = now;
        self.reset_expiry = now + context.config.timeouts.election_stagger;
        self.campaign_deadline = now + compute_stagger(context, leader);
    }

    /// Requires that this replica does not lead.
    pub fn advance(&mut self, context: &mut Context) {
        self.restriction.advance(context);
        self.count_votes(context);
        self.extend_timeout_after_vote(context);
        if context.now() < self.campaign_deadline || context.raft.role() == StateRole::Leader {
            return;
        }
        let is_idle_follower =
            context.raft.role() == StateRole::Follower && self.vote_time.is_none();
        if context.raft.is_hard_state_flushed() || is_idle_follower {
            self.start_campaign(context, ElectionPhase::PreVote);
        } else {
            // The requests of the previous campaign, or the vote for a peer, have not left yet.
            self.campaign_deadline = context.now() + context.config.timeouts.election;
        }
    }

    /// A vote leaves only once it is saved, and the peers need about as long for theirs. A single stall
    /// predicts nothing, so a long extension takes two slow votes in a row.
    fn extend_timeout_after_vote(&mut self, context: &mut Context) {
        let Some(vote_time) = self.vote_time.take_if(|_| context.raft.is_hard_state_flushed())
        else {
            return;
        };
        let latency = context.now() - vote_time;
        let previous_latency = std::mem::replace(&mut self.vote_latency, latency);
        let limit = match context.raft.role() {
            StateRole::Candidate => context.config.timeouts.max_election.max(2 * previous_latency),
            _ if context.raft.leader().is_some() => return,
            _ => context.config.timeouts.election,
        };
        let extension = limit.min(2 * latency);
        if context.now() + extension > self.campaign_deadline {
            // The jitter keeps two candidates with equal disks from splitting every vote.
            let jitter = 1.0 + context.random.sample_fraction() / 4.0;
            self.campaign_deadline = context.now() + extension.mul_f64(jitter);
        }
    }

    pub fn start_campaign(&mut self, context: &mut Context, phase: ElectionPhase) {
        if self.can_campaign(context) {
            context.raft.start_campaign(phase);
            self.responses.clear();
            self.request_votes(context, phase);
            self.count_votes(context);
        }
    }

    fn request_votes(&mut self, context: &mut Context, phase: ElectionPhase) {
        let (term, last) = (context.raft.term(), context.raft.last_position());
        let mut peers = context.list_peers();
        if let Some(membership) = self.find_replacement_membership(context) {
            peers = Vec::from_iter(
                membership.voters.into_iter().filter(|&it| it != context.config.index),
            );
        }
        for peer in peers {
            let request = VoteRequest { term, nonce: context.nonce, last };
            let message = match phase {
                ElectionPhase::PreVote => ConsensusMessage::PreVoteRequest(VoteRequest {
                    term: Term(term.0 + 1),
                    ..request
                }),
                ElectionPhase::Vote => ConsensusMessage::VoteRequest(request),
            };
            context.send_message(peer, message);
        }
        let timeout = match phase {
            ElectionPhase::PreVote => {
                self.pre_vote_count = self.pre_vote_count.saturating_add(1);
                context.config.timeouts.heartbeat
            }
            ElectionPhase::Vote => {
                for witness in context.configuration().list_witnesses() {
                    send_record_request(context, witness, Lsn(0));
                }
                self.vote_time = Some(context.now());
                let exponent = self.election_count;
                self.election_count = (exponent + 1).min(MAX_BACKOFF_EXPONENT);
                context.config.timeouts.election * (1 << exponent)
            }
        };
        let jitter = 0.75 + context.random.sample_fraction() / 2.0;
        self.campaign_deadline = context.now() + timeout.mul_f64(jitter);
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        phase: ElectionPhase,
        request: VoteRequest,
    ) {
        if phase == ElectionPhase::PreVote && request.term > context.raft.term() {
            if context.raft.role() == StateRole::Leader || context.now() < self.leader_expiry {
                return;
            }
            if self.is_better_candidate(context, from, &request) {
                return self.start_campaign(context, ElectionPhase::PreVote);
            }
        }
        let response = if self.restriction.allows_vote(&request) {
            context.raft.handle_vote_request(from, phase, request)
        } else {
            Some(VoteResponse {
                term: context.raft.term(),
                nonce: request.nonce,
                is_granted: false,
                is_forced: false,
            })
        };
        let Some(response) = response else { return };
        let response = VoteResponse { is_forced: self.is_forced, ..response };
        if response.is_granted {
            self.defer_campaign(context, from, phase);
        }
        let message = match phase {
            ElectionPhase::PreVote => ConsensusMessage::PreVoteResponse(response),
            ElectionPhase::Vote => ConsensusMessage::VoteResponse(response),
        };
        context.send_message(from, message);
    }

    fn is_better_candidate(
        &self,
        context: &Context,
        peer: ReplicaIndex,
        request: &VoteRequest,
    ) -> bool {
        let role = context.raft.role();
        if !self.can_campaign(context) || self.pre_vote_count >= MAX_RANKED_PRE_VOTES {
            return false;
        }
        match context.raft.last_position().cmp(&request.last) {
            Ordering::Greater => role != StateRole::Candidate,
            Ordering::Equal => {
                role == StateRole::PreCandidate
                    && context.get_rank(context.config.index) < context.get_rank(peer)
            }
            Ordering::Less => false,
        }
    }

    fn defer_campaign(
        &mut self,
        context: &mut Context,
        candidate: ReplicaIndex,
        phase: ElectionPhase,
    ) {
        if phase == ElectionPhase::Vote {
            (self.reset_expiry, self.vote_time) = (Timestamp(0), Some(context.now()));
            self.record_leader_contact(context, candidate);
        } else if !self.has_deferred {
            self.has_deferred = true;
            let deadline = context.now() + 2 * context.config.timeouts.heartbeat;
            self.campaign_deadline = self.campaign_deadline.max(deadline);
            if context.raft.role() == StateRole::PreCandidate {
                context.raft.step_down();
            }
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        phase: ElectionPhase,
        response: VoteResponse,
    ) {
        let (term, role) = (context.raft.term(), context.raft.role());
        let (campaign_term, campaign_role) = match phase {
            ElectionPhase::PreVote => (Term(term.0 + 1), StateRole::PreCandidate),
            ElectionPhase::Vote => (term, StateRole::Candidate),
        };
        if !response.is_granted && response.term > term {
            context.raft.become_follower(response.term, None);
        } else if response.nonce == context.nonce
            && role == campaign_role
            && (response.term == campaign_term || !response.is_granted)
        {
            let is_final =
                Mutant::StaleRejectionCounts.is_active() && self.responses.contains_key(&from);
            if !self.has_grant_from(from) && !is_final {
                self.responses.insert(from, response);
            }
            context.processes.record_response(from, response.nonce);
            self.count_votes(context);
        }
    }

    /// A witness that has recorded the candidate's term, or a later one, counts as its third voter.
    pub fn handle_record_response(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        recorded_term: Term,
        nonce: Nonce,
    ) {
        let term = context.raft.term();
        if recorded_term >= term && context.configuration().list_witnesses().contains(&from) {
            let response = VoteResponse { term, nonce, is_granted: true, is_forced: false };
            self.handle_response(context, from, ElectionPhase::Vote, response);
        }
    }

    fn has_grant_from(&self, peer: ReplicaIndex) -> bool {
        self.responses.get(&peer).is_some_and(|response| response.is_granted)
    }

    fn has_forced_grant(&self) -> bool {
        self.responses.values().any(|vote| vote.is_forced && vote.is_granted)
    }

    /// Ends the current phase of a campaign if a quorum has granted its request.
    ///
    /// Rejections do not end it. They name the voter's term and not the request's, so each may
    /// answer an earlier request, and a grant may still follow.
    fn count_votes(&mut self, context: &mut Context) {
        let phase = match context.raft.role() {
            StateRole::PreCandidate => ElectionPhase::PreVote,
            StateRole::Candidate if context.raft.is_hard_state_flushed() => ElectionPhase::Vote,
            _ => return,
        };
        let has_granted = |index| index == context.config.index || self.has_grant_from(index);
        let configuration = context.configuration();
        let has_quorum = match phase {
            ElectionPhase::Vote if !Mutant::ElectionWithoutThirdVoter.is_active() => {
                configuration.has_quorum(has_granted)
            }
            _ => configuration.has_replica_quorum(has_granted),
        };
        let mut forced_membership = self.find_replacement_membership(context);
        if let Some(membership) = &forced_membership {
            if !membership.has_quorum(has_granted) {
                return;
            }
        } else if !has_quorum || !configuration.is_voter(context.config.index) {
            // Only a forced replica that supports this candidate has compared it with the floor.
            let is_forced = self.is_forced || self.has_forced_grant();
            let membership = is_forced
                .then(|| include_all(&promote_member(context.membership(), context.config.index)));
            forced_membership = membership.filter(|membership| membership.has_quorum(has_granted));
            if forced_membership.is_none() {
                return;
            }
        }
        match phase {
            ElectionPhase::PreVote => self.start_campaign(context, ElectionPhase::Vote),
            ElectionPhase::Vote => {
                for &voter in self.responses.keys() {
                    context.processes.assert_response_is_current(voter);
                }
                if self.has_forced_grant() {
                    context.restore_evidence.fencing_era = context.raft.term().era();
                }
                self.forced_membership = forced_membership;
                context.raft.become_leader();
            }
        }
    }
}
