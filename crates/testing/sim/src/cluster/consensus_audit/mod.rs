//! Checks one server process against the rules of `docs/spec/replication.md` that need more of its
//! messages than a history records.

mod lost_data;
mod pre_votes;

use flushline_checker::Rule;
use flushline_protocol::{
    AdminReply, AdminRequest, ConnectionId, MembershipChange, PeerMessage, Received, Role,
    ServerEvent, Timestamp,
};
use flushline_replica::{Input, Output, ServerCore, ServerInput};

use self::lost_data::LostDataAudit;
use self::pre_votes::PreVoteAudit;

#[derive(Default)]
pub struct ConsensusAudit {
    lost_data: LostDataAudit,
    pre_votes: PreVoteAudit,
    ignores_timing: bool,
    unanswered_changes: Vec<(ConnectionId, MembershipChange)>,
}

impl ConsensusAudit {
    /// For a real process, whose timers need not follow the clock of the history. It omits the rule
    /// for pre-votes, which is the only one that uses `now`.
    pub fn without_timing() -> Self {
        Self { ignores_timing: true, ..Self::default() }
    }

    pub fn record_empty_disk(&mut self) {
        self.lost_data.has_no_data = true;
    }

    /// Must precede the delivery of `input` to `core`.
    pub fn record_input(&mut self, now: Timestamp, input: &ServerInput, core: &ServerCore) {
        if let ServerInput::Local(
            Input::Admin { connection, .. } | Input::ConnectionClosed(connection),
        ) = input
        {
            // The next reply on `connection`, if there is one, may answer another request.
            self.unanswered_changes.retain(|request| request.0 != *connection);
        }
        match input {
            ServerInput::Peer {
                from, message: PeerMessage::Consensus(message, processes), ..
            } => {
                self.lost_data.record_input(from.index, message, core);
                self.pre_votes.record_input(now, from.index, message, processes);
            }
            ServerInput::Local(Input::Admin {
                connection,
                request: AdminRequest::ChangeMembership(change),
            }) => self.unanswered_changes.push((*connection, *change)),
            ServerInput::Local(Input::Admin { request: AdminRequest::InjectFault(_), .. }) => {
                self.pre_votes.fault_time = now
            }
            ServerInput::Local(Input::PeerReset(_)) => self.pre_votes.allow_pre_vote(now),
            _ => {}
        }
    }

    /// Returns the rule that `output` of `core` breaks, and a description of what the process does.
    pub fn find_error(
        &mut self,
        now: Timestamp,
        output: &Output,
        core: &ServerCore,
    ) -> Option<(Rule, String)> {
        match output {
            Output::Peer { message: PeerMessage::Consensus(message, _), .. } => {
                let error = self.lost_data.find_error(message).map(String::from);
                let early_pre_vote = self.pre_votes.find_error(now, message);
                Some((
                    Rule::WrongElection,
                    error.or(early_pre_vote.filter(|_| !self.ignores_timing))?,
                ))
            }
            Output::Admin { connection, reply } => {
                let error = self.find_reply_error(*connection, reply, core)?;
                Some((Rule::WrongMembership, error))
            }
            Output::Event(
                ServerEvent::FormattingForSpace | ServerEvent::Received(Received::ForcedStart),
            ) => {
                self.lost_data.is_exempt = true;
                None
            }
            _ => None,
        }
    }

    /// The status has the applied membership, and the checker audits that applied entries are saved.
    fn find_reply_error(
        &mut self,
        connection: ConnectionId,
        reply: &AdminReply,
        core: &ServerCore,
    ) -> Option<String> {
        let index = self.unanswered_changes.iter().position(|request| request.0 == connection)?;
        let (_, change) = self.unanswered_changes.swap_remove(index);
        let status = core.get_status(false).log;
        let is_saved = match change {
            MembershipChange::AddLearner { member, .. } | MembershipChange::AddWitness(member) => {
                status.membership.contains(member)
            }
            MembershipChange::Remove(member) => !status.membership.contains(member),
            MembershipChange::Exclude(member) => !status.membership.voters.contains(&member),
        };
        (matches!(reply, AdminReply::Done) && status.role == Role::Leader && !is_saved)
            .then(|| format!("confirms {change:?} before that change is saved"))
    }
}
