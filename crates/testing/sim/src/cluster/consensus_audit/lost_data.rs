//! Clauses 4 and 5 of the restart rule, for a process without data.

use std::collections::BTreeSet;

use flushline_protocol::{ConsensusMessage, Membership, ReplicaIndex, Role};
use flushline_replica::ServerCore;

#[derive(Default)]
pub struct LostDataAudit {
    /// The process started on an empty disk, or has told a peer that it has no data.
    pub has_no_data: bool,
    /// It was forced to start, has erased a log that it knows, or may have a snapshot or a record.
    pub is_exempt: bool,
    /// The peers with any restart response without `has_lost_data`.
    intact_peers: BTreeSet<ReplicaIndex>,
    /// The peers with any restart response with `has_lost_data`.
    degraded_peers: BTreeSet<ReplicaIndex>,
    /// All that the responses have named.
    memberships: Vec<Membership>,
    /// Whether `may_need_vote` held when any request for a vote arrived.
    may_vote: bool,
}

impl LostDataAudit {
    pub fn record_input(
        &mut self,
        from: ReplicaIndex,
        message: &ConsensusMessage,
        core: &ServerCore,
    ) {
        match message {
            ConsensusMessage::SnapshotChunk(chunk) => self.is_exempt |= chunk.is_last,
            // A witness has data from its first record on, and never votes.
            ConsensusMessage::RecordRequest(request) => {
                self.is_exempt |= request.position.lsn.0 > 0
            }
            ConsensusMessage::RestartResponse(response) => {
                match response.has_lost_data {
                    true => self.degraded_peers.insert(from),
                    false => self.intact_peers.insert(from),
                };
                for membership in response.configuration.iter_memberships() {
                    if !self.memberships.contains(membership) {
                        self.memberships.push(membership.clone());
                    }
                }
            }
            ConsensusMessage::PreVoteRequest(_) | ConsensusMessage::VoteRequest(_) => {
                self.may_vote = self.may_vote || self.may_need_vote(core);
            }
            _ => {}
        }
    }

    /// Whether the intact voters may hold every saved entry, and yet may be fewer than a quorum.
    fn may_need_vote(&self, core: &ServerCore) -> bool {
        // The process ignores stale responses. Those of the peers that it awaits have counted.
        let status = core.get_status(false).log;
        let is_known_intact = |voter: &&ReplicaIndex| {
            status.role == Role::Learner
                && status.awaited_replicas.contains(voter)
                && !self.degraded_peers.contains(voter)
        };
        let (mut may_hold_all_entries, mut may_lack_quorum) = (false, false);
        for Membership { voters, excluded, witnesses, .. } in &self.memberships {
            let quorum_size = (voters.len() + excluded.len()) / 2 + 1;
            let intact_voters = voters.intersection(&self.intact_peers);
            may_hold_all_entries |= voters.len() - intact_voters.clone().count() < quorum_size;
            may_lack_quorum |= intact_voters.filter(is_known_intact).count() < quorum_size;
            if voters.len() == 3 && excluded.is_empty() && !witnesses.is_empty() {
                // A quorum is any three of these members of which two are replicas.
                let members = voters | witnesses;
                let intact_members = members.intersection(&self.intact_peers);
                may_hold_all_entries |= members.len() - intact_members.clone().count() < 3
                    && (voters & &self.degraded_peers).is_subset(&self.intact_peers);
                may_lack_quorum |= intact_members.filter(is_known_intact).count() < 3;
            }
        }
        may_hold_all_entries && may_lack_quorum
    }

    pub fn find_error(&mut self, sent: &ConsensusMessage) -> Option<&'static str> {
        use ConsensusMessage::{
            PreVoteRequest, PreVoteResponse, RestartResponse, VoteRequest, VoteResponse,
        };
        self.has_no_data |= matches!(sent, RestartResponse(response) if !response.has_data);
        match sent {
            _ if !self.has_no_data || self.is_exempt => None,
            RestartResponse(response) if !response.has_lost_data => {
                Some("has no data, but its restart response reports no loss")
            }
            PreVoteRequest(_) | VoteRequest(_) => Some("campaigns without data"),
            PreVoteResponse(vote) | VoteResponse(vote) if vote.is_granted && !self.may_vote => {
                Some(
                    "votes without data, although the intact voters form a quorum or may lack a saved entry",
                )
            }
            _ => None,
        }
    }
}
