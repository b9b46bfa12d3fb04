//! The restart rule.
//!
//! A restarted replica may have an old or empty disk without knowing it, and may thus have forgotten
//! votes and acknowledgements. So it takes part in nothing until every peer has discarded those and
//! has reported its own flushed state.
//!
//! - A candidate flushes its term before it asks for votes, so no forgotten vote is of a term above
//!   the reported ones. The replica enters the highest and votes only in later terms.
//! - An entry that was committed with a forgotten acknowledgement was flushed by a peer too. The
//!   replica votes for no log behind the reported positions, the *floor*.

use flushline_protocol::{
    ConsensusMessage, LogPosition, Nonce, ReplicaIndex, RestartResponse, Term, Timestamp,
    VoteRequest,
};

use crate::context::{Context, ErasedState};

/// Collects the peers' answers to the query of one restart.
pub struct RestartQuery {
    nonce: Nonce,
    start_time: Timestamp,
    retry_deadline: Timestamp,
    responses: Vec<(ReplicaIndex, Option<RestartResponse>)>,
}

impl RestartQuery {
    pub fn new(context: &mut Context) -> Self {
        Self {
            nonce: Nonce(context.random.next_u64()),
            start_time: context.now(),
            retry_deadline: context.now(),
            responses: context.config.iter_peers().map(|peer| (peer, None)).collect(),
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.retry_deadline
    }

    /// Repeats the query at once, because a peer that could not answer before now can.
    pub fn expire_deadline(&mut self) {
        self.retry_deadline = Timestamp(0);
    }

    pub fn send_due_queries(&mut self, context: &mut Context) {
        if context.now() >= self.retry_deadline {
            self.retry_deadline = context.now() + context.config.timeouts.heartbeat;
            for peer in context.config.iter_peers() {
                context.send_message(peer, ConsensusMessage::RestartQuery { nonce: self.nonce });
            }
        }
    }

    /// Keeps each peer's lowest position. Any answer is safe, and an earlier one can name an
    /// uncommitted entry that no longer exists, which would make the floor unreachable.
    pub fn handle_response(&mut self, from: ReplicaIndex, response: RestartResponse) {
        if response.nonce == self.nonce
            && let Some((_, slot)) = self.responses.iter_mut().find(|(peer, _)| *peer == from)
        {
            let kept = slot.get_or_insert(response);
            kept.position = kept.position.min(response.position);
            kept.has_data = response.has_data;
        }
    }

    pub fn iter_awaited_peers(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.responses.iter().filter(|(_, response)| response.is_none()).map(|(peer, _)| *peer)
    }

    fn iter_responses(&self) -> impl Iterator<Item = &RestartResponse> {
        self.responses.iter().filter_map(|(_, response)| response.as_ref())
    }

    fn is_overridden(&self, context: &Context) -> bool {
        context.config.override_restart_rule
            && context.now() - self.start_time >= context.config.timeouts.election
    }

    pub fn is_complete(&self, context: &Context) -> bool {
        self.iter_awaited_peers().next().is_none() || self.is_overridden(context)
    }

    pub fn has_found_leader(&self) -> bool {
        self.iter_responses().any(|response| response.acknowledged.is_some())
    }

    /// Counts the peers of lower rank whose log is at least as advanced as the local one.
    pub fn count_preferred_peers(&self, context: &Context) -> u32 {
        let (config, last) = (&context.config, context.raft.last_position());
        let preferred = self.responses.iter().filter(|(peer, response)| {
            config.get_rank(*peer) < config.get_rank(config.index)
                && response.is_some_and(|response| response.has_data && response.position >= last)
        });
        preferred.count() as u32
    }

    /// Whether this disk may be erased, given that `verified_count` peers have verified theirs.
    pub fn allows_format(&self, context: &Context, verified_count: usize) -> bool {
        verified_count >= if self.is_overridden(context) { 1 } else { context.config.quorum_size() }
    }

    fn iter_peers_ahead_of(&self, position: LogPosition) -> impl Iterator<Item = ReplicaIndex> {
        self.responses
            .iter()
            .filter_map(move |&(peer, response)| (response?.position > position).then_some(peer))
    }

    fn is_behind_floor(&self, position: LogPosition) -> bool {
        self.iter_peers_ahead_of(position).next().is_some()
    }
}

/// Decides whether an intact disk may be formatted, because a snapshot does not fit beside its tree.
///
/// Every peer must report flushed data. The replica stays a member meanwhile, because a peer without
/// data may need its vote for the leader that sends the snapshot. A peer's new query cancels the
/// local one, so of two replicas that ask concurrently, at most one formats.
#[derive(Default)]
pub struct SpaceQuery {
    query: Option<RestartQuery>,
    /// When the answers become stale, and the next query may start.
    expiry_time: Timestamp,
}

impl SpaceQuery {
    pub fn start_if_due(&mut self, context: &mut Context) {
        if context.now() >= self.expiry_time {
            tracing::warn!("no space for a snapshot: formatting the disk once every peer has data");
            // The jitter separates two replicas that have cancelled each other's queries.
            let factor = 1.0 + context.random.sample_fraction();
            self.expiry_time = context.now() + context.config.timeouts.max_election.mul_f64(factor);
            self.query.insert(RestartQuery::new(context)).send_due_queries(context);
        }
    }

    pub fn cancel(&mut self) {
        self.query = None;
    }

    /// Returns whether the disk may be formatted now.
    pub fn handle_response(
        &mut self,
        context: &Context,
        from: ReplicaIndex,
        response: RestartResponse,
    ) -> bool {
        let Some(query) = &mut self.query else { return false };
        query.handle_response(from, response);
        // A peer reports LSN 0 until a flush covers the snapshot that it has installed.
        let min_lsn = context.raft.last_position().lsn.0.min(1);
        context.now() < self.expiry_time
            && query.iter_awaited_peers().next().is_none()
            && query.iter_responses().all(|peer| peer.has_data && peer.position.lsn.0 >= min_lsn)
    }
}

/// What the answers to a [`RestartQuery`] forbid.
#[derive(Default)]
pub struct VoteRestriction {
    /// The last term in which an earlier process may have voted.
    last_excluded_term: Term,
    /// Present until the replica has data and its log reaches the floor.
    query: Option<RestartQuery>,
    /// The disk is known to be old or empty, so the replica abstains until it reaches the floor. If
    /// a majority has lost data, the shard then waits for an operator instead of continuing without.
    has_lost_data: bool,
    /// A replica that erased its own log knows where it ended, and votes as it would after a restart
    /// with that log. The shard then still survives the loss of one other disk.
    erased_position: Option<LogPosition>,
}

impl VoteRestriction {
    /// Also enters the highest reported or erased term.
    pub fn new(context: &mut Context, query: RestartQuery) -> Self {
        let (own_term, last) = (context.raft.term(), context.raft.last_position().lsn);
        let is_old = query
            .iter_responses()
            .any(|peer| peer.term >= own_term && peer.acknowledged > Some(last));
        let has_lost_data = (is_old || !context.has_data) && !context.config.override_restart_rule;
        let restriction =
            Self::from_answers(query, own_term, context.erased_state.take(), has_lost_data);
        context.raft.become_follower(restriction.last_excluded_term, None);
        restriction
    }

    fn from_answers(
        query: RestartQuery,
        own_term: Term,
        erased: Option<ErasedState>,
        has_lost_data: bool,
    ) -> Self {
        let terms =
            query.iter_responses().map(|peer| peer.term).chain(erased.map(|state| state.term));
        Self {
            last_excluded_term: terms.fold(own_term, Term::max),
            query: Some(query),
            has_lost_data,
            erased_position: erased.map(|state| state.last),
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let last = context.raft.last_position();
        self.query.take_if(|query| context.has_data && !query.is_behind_floor(last));
        if let Some(query) = &mut self.query {
            query.send_due_queries(context);
        }
    }

    pub fn query_mut(&mut self) -> Option<&mut RestartQuery> {
        self.query.as_mut()
    }

    pub fn list_peers_ahead_of(&self, position: LogPosition) -> Vec<ReplicaIndex> {
        self.query.iter().flat_map(|query| query.iter_peers_ahead_of(position)).collect()
    }

    pub fn is_learner(&self) -> bool {
        self.has_lost_data && self.query.is_some()
    }

    pub fn allows_campaign(&self) -> bool {
        self.query.is_none()
    }

    pub fn allows_vote(&self, request: &VoteRequest) -> bool {
        request.term > self.last_excluded_term
            && self.query.as_ref().is_none_or(|query| {
                !query.is_behind_floor(request.last)
                    && self.erased_position.map_or(!self.has_lost_data, |last| request.last >= last)
            })
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::Lsn;

    use super::*;

    #[test]
    fn erased_voter_rejects_old_terms_and_logs_behind_its_own() {
        let build_position = |lsn| LogPosition { term: Term(4), lsn: Lsn(lsn) };
        let (nonce, time) = (Nonce(1), Timestamp(0));
        let query =
            RestartQuery { nonce, start_time: time, retry_deadline: time, responses: Vec::new() };
        let erased = ErasedState { term: Term(5), last: build_position(10) };
        let restriction = VoteRestriction::from_answers(query, Term(0), Some(erased), true);
        for (term, lsn, expected) in [(5, 10, false), (6, 9, false), (6, 10, true)] {
            let request = VoteRequest { term: Term(term), last: build_position(lsn), nonce };
            assert_eq!(restriction.allows_vote(&request), expected, "term {term}, lsn {lsn}");
        }
    }
}
