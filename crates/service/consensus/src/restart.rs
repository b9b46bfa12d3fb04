//! The restart rule.
//!
//! A restarted replica may have an old or empty disk without knowing it, and may thus have forgotten
//! votes and acknowledgements. So it takes part in nothing until enough voters have discarded those
//! and have reported their own flushed state: all of them, or so many with data that every quorum
//! has two among them.
//!
//! - A candidate flushes its term before it asks for votes, so no forgotten vote that counted is of
//!   a term above the reported ones. The replica enters the highest and votes only in later terms.
//! - An entry that was committed with a forgotten acknowledgement was flushed by a peer too. The
//!   replica votes for no log behind the reported positions, the *floor*.
//! - A voter that was not asked learns of the restart from the next response of one that was.
//! - An old disk names old voters. But a quorum of those flushed the change that replaced them, so an
//!   answer names the next voters, and the rule applies to them too.
//! - While a voter is absent, a witness answers like one whose log ends at the position that it has recorded.

use std::collections::{BTreeMap, BTreeSet};

use flushline_faults::Mutant;
use flushline_protocol::{
    ConsensusMessage, Era, LogPosition, LogSummary, Membership, Nonce, ReplicaIndex,
    RestartResponse, Term, Timestamp, VoteRequest,
};

use crate::context::{Context, ErasedState};
use crate::log_samples::{DIVERGENCE_MESSAGE, has_conflict};
use crate::operations::find_last_operation;

/// Collects the peers' answers to the query of one restart.
#[derive(Default)]
pub struct RestartQuery {
    own_index: ReplicaIndex,
    nonce: Nonce,
    start_time: Timestamp,
    retry_deadline: Timestamp,
    /// The newest committed membership that this replica or any answer has named.
    membership: Membership,
    /// The era of the log that named `membership`. The epochs of different eras are not comparable.
    membership_era: Era,
    responses: BTreeMap<ReplicaIndex, RestartResponse>,
    response_times: BTreeMap<ReplicaIndex, Timestamp>,
    /// The floor that the operator of a forced start has set, which needs no peer's answer.
    min_position: LogPosition,
    /// A forced start abandons the entries that only a witness knows of.
    ignores_witnesses: bool,
    has_reported_divergence: bool,
}

impl RestartQuery {
    pub fn new(context: &mut Context) -> Self {
        let forced_start =
            context.forced_start.as_ref().filter(|_| context.config.override_restart_rule);
        Self {
            own_index: context.config.index,
            nonce: Nonce(context.random.next_u64()),
            start_time: context.now(),
            retry_deadline: context.now(),
            membership: context.membership().clone(),
            membership_era: context.raft.last_position().term.era(),
            responses: BTreeMap::new(),
            response_times: BTreeMap::new(),
            min_position: forced_start.map(|start| start.min_position).unwrap_or_default(),
            ignores_witnesses: context.config.override_restart_rule
                || Mutant::FloorIgnoresWitnesses.is_active(),
            has_reported_divergence: false,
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
        if context.now() < self.retry_deadline {
            return;
        }
        self.retry_deadline = context.now() + context.config.timeouts.heartbeat;
        // A blank disk names only the first members, which may all be gone.
        let senders = context.processes.iter_peers();
        let members =
            self.iter_memberships().flat_map(|it| it.iter_members().chain(it.iter_witnesses()));
        let members = members.chain(senders);
        for peer in BTreeSet::from_iter(members.filter(|&index| index != self.own_index)) {
            context.send_message(peer, ConsensusMessage::RestartQuery { nonce: self.nonce });
        }
    }

    /// Whether `response` is from another history, which the local log would displace although no era
    /// has fenced either. Such an answer does not count, so that the replica waits for an operator.
    pub fn is_from_other_history(&mut self, context: &Context, response: &RestartResponse) -> bool {
        let last = context.raft.last_position();
        let is_other = last >= response.position
            && last.term.era() == response.position.term.era()
            && has_conflict(context, &response.samples);
        if is_other && !std::mem::replace(&mut self.has_reported_divergence, true) {
            tracing::error!("{DIVERGENCE_MESSAGE}");
        }
        is_other
    }

    /// Keeps each peer's lowest position. Any answer is safe, and an earlier one can name an
    /// uncommitted entry that no longer exists, which would make the floor unreachable.
    pub fn handle_response(
        &mut self,
        now: Timestamp,
        from: ReplicaIndex,
        mut response: RestartResponse,
    ) {
        if response.nonce != self.nonce {
            return;
        }
        self.response_times.insert(from, now);
        let configuration = &response.configuration;
        let uncommitted = configuration.next.as_ref();
        let uncommitted = uncommitted.filter(|_| Mutant::UncommittedExclusionCounts.is_active());
        let membership = uncommitted.unwrap_or(&configuration.membership);
        let era = get_log_era(&response);
        if (era, membership.epoch) > (self.membership_era, self.membership.epoch) {
            (self.membership_era, self.membership) = (era, membership.clone());
            self.expire_deadline();
        }
        // A peer can apply a configuration before it flushes the term of that entry.
        response.term = response.term.max(configuration.position.term);
        if let Some(earlier) = self.responses.get(&from) {
            // The peer's answer may be the only one that names an entry which an absent voter still has.
            if response.has_lost_data
                && response.position < earlier.position
                && !self.list_awaited_voters().is_empty()
            {
                response.position = earlier.position;
                response.configuration = earlier.configuration.clone();
            }
            response.position = response.position.min(earlier.position);
            response.term = response.term.max(earlier.term);
        }
        self.responses.insert(from, response);
    }

    /// Yields the committed membership, and every change from it that an answer has named.
    fn iter_memberships(&self) -> impl Iterator<Item = &Membership> {
        let peers = self.responses.values().filter(|peer| get_log_era(peer) == self.membership_era);
        let changes = peers.filter_map(|peer| peer.configuration.next.as_ref());
        changes.filter(|next| next.epoch > self.membership.epoch).chain([&self.membership])
    }

    fn is_awaited(&self, index: ReplicaIndex) -> bool {
        index != self.own_index && !self.responses.contains_key(&index)
    }

    pub fn list_awaited_voters(&self) -> Vec<ReplicaIndex> {
        let voters = self.iter_memberships().flat_map(|membership| &membership.voters);
        BTreeSet::from_iter(voters)
            .into_iter()
            .copied()
            .filter(|&voter| self.is_awaited(voter))
            .collect()
    }

    /// Whether `peer` has answered, and is not known to have lost data.
    fn is_intact(&self, peer: ReplicaIndex) -> bool {
        self.responses.get(&peer).is_some_and(|response| !response.has_lost_data)
    }

    /// Yields the other voting replicas that are known to have lost data.
    fn iter_lost_peers(&self, membership: &Membership) -> impl Iterator<Item = ReplicaIndex> {
        let voters = membership.voters.iter().copied();
        voters.filter(|voter| self.responses.get(voter).is_some_and(|peer| peer.has_lost_data))
    }

    fn is_witness(&self, peer: ReplicaIndex) -> bool {
        self.iter_memberships().any(|membership| membership.is_witness(peer))
    }

    /// Whether the local disk is empty, or behind what it acknowledged to the current leader.
    pub fn has_lost_data(&self, context: &Context) -> bool {
        let (term, last) = (context.raft.term(), context.raft.last_position().lsn);
        !context.has_data
            || self
                .responses
                .values()
                .any(|peer| peer.term >= term && peer.acknowledged > Some(last))
    }

    fn has_timed_out(&self, context: &Context) -> bool {
        context.now() - self.start_time >= context.config.timeouts.election
    }

    fn is_overridden(&self, context: &Context) -> bool {
        context.config.override_restart_rule && self.has_timed_out(context)
    }

    pub fn is_complete(&self, context: &Context) -> bool {
        let has_lost_data = self.has_lost_data(context);
        self.iter_memberships()
            .all(|membership| self.has_enough_answers(context, membership, has_lost_data))
            || self.is_overridden(context)
    }

    /// Forgets the answers of peers that have fallen silent, if the rule holds without them. Such an
    /// answer can name an unsaved entry that no running replica has, which makes the floor unreachable.
    fn discard_expired_responses(&mut self, context: &Context, has_lost_data: bool) {
        let timeout = context.config.timeouts.max_election;
        let is_expired = |peer: &ReplicaIndex| context.now() - self.response_times[peer] >= timeout;
        if !self.responses.keys().any(is_expired) {
            return;
        }
        let memberships = Vec::from_iter(self.iter_memberships().cloned());
        let mut expired = self.responses.extract_if(.., |peer, _| is_expired(peer)).collect();
        if !memberships.iter().all(|it| self.has_enough_answers(context, it, has_lost_data)) {
            self.responses.append(&mut expired);
        }
    }

    fn has_enough_answers(
        &self,
        context: &Context,
        membership: &Membership,
        has_lost_data: bool,
    ) -> bool {
        let have_answered =
            |members: &BTreeSet<ReplicaIndex>| !members.iter().any(|&it| self.is_awaited(it));
        // All answers together reveal more old disks, so they get one timeout to arrive.
        if have_answered(&membership.voters) {
            return have_answered(&membership.witnesses)
                || self.has_found_leader()
                || self.has_timed_out(context);
        }
        // Witnesses keep an absent replica from being excluded, so its answer may never come. If only one
        // replica has lost data, that is the one bad disk, and the other member of each quorum is intact.
        let lost_count = self.iter_lost_peers(membership).count()
            + usize::from(has_lost_data && membership.voters.contains(&self.own_index));
        let counts_lost_replica = membership.needs_third_voter() && lost_count == 1;
        let is_counted = |member| {
            self.is_intact(member)
                || member == self.own_index && !has_lost_data
                || counts_lost_replica
                    && membership.voters.contains(&member)
                    && !self.is_awaited(member)
        };
        let min_count = if Mutant::RestartWithMajority.is_active() { 1 } else { 2 };
        membership.count_in_every_quorum(is_counted) >= min_count && self.has_timed_out(context)
    }

    pub fn has_current_disk_in_every_quorum(&self, context: &Context) -> bool {
        let is_current = |voter: &&ReplicaIndex| match self.responses.get(voter) {
            Some(peer) => peer.is_disk_current && !peer.has_lost_data,
            None => {
                **voter == self.own_index
                    && context.restore_evidence.is_disk_current
                    && !self.has_lost_data(context)
            }
        };
        self.iter_memberships().all(|membership @ Membership { voters, .. }| {
            voters.iter().filter(is_current).count() + membership.quorum_size() > voters.len()
        })
    }

    /// Whether the local disk or a reported one could win an election although it lacks operations of another.
    pub fn has_stale_copy(&self, context: &Context) -> bool {
        let end = context.raft.last_position();
        let own = LogSummary {
            end,
            last_operation: find_last_operation(context, end.lsn),
            is_disk_current: context.restore_evidence.is_disk_current,
        };
        let peers = self.iter_voter_responses().map(|(_, response)| response.summarize_disk());
        let disks = Vec::from_iter(peers.chain([own]));
        disks.iter().any(|disk| disks.iter().any(|&other| disk.is_stale_copy_of(other)))
    }

    /// Of the local log and the reported ones.
    pub fn find_latest_era(&self, context: &Context) -> Era {
        let own_era = context.raft.last_position().term.era();
        self.responses.values().map(get_log_era).fold(own_era, Era::max)
    }

    pub fn has_found_leader(&self) -> bool {
        self.responses.values().any(|response| response.acknowledged.is_some())
    }

    /// Counts the peers of lower rank whose log is at least as advanced as the local one.
    pub fn count_preferred_peers(&self, context: &Context) -> u32 {
        let preferred = self.iter_voter_responses().filter(|&(peer, response)| {
            context.get_rank(peer) < context.get_rank(self.own_index)
                && response.has_data
                && response.position >= context.raft.last_position()
        });
        preferred.count() as u32
    }

    /// Whether this disk may be erased, given that `verified_count` peers have verified theirs.
    pub fn allows_format(&self, context: &Context, verified_count: usize) -> bool {
        verified_count
            >= if self.is_overridden(context) { 1 } else { self.membership.quorum_size() }
    }

    /// The log of any other peer is in no quorum, and that peer would never campaign with it.
    fn iter_voter_responses(&self) -> impl Iterator<Item = (ReplicaIndex, &RestartResponse)> {
        self.responses.iter().map(|(&peer, response)| (peer, response)).filter(
            |(peer, response)| {
                response.configuration.is_voter(*peer)
                    && self.iter_memberships().any(|membership| membership.voters.contains(peer))
            },
        )
    }

    fn iter_peers_ahead_of(&self, position: LogPosition) -> impl Iterator<Item = ReplicaIndex> {
        // Once every voter has answered, no wait could bring an entry that only a witness knows of.
        let has_absent_voter = || !self.list_awaited_voters().is_empty();
        let witnesses = (self.responses.iter().map(|(&peer, response)| (peer, response)))
            .filter(|&(peer, _)| self.is_witness(peer) && !self.ignores_witnesses)
            .filter(move |_| has_absent_voter());
        let responses = self.iter_voter_responses().chain(witnesses);
        responses.filter(move |(_, response)| response.position > position).map(|(peer, _)| peer)
    }

    fn is_behind_floor(&self, position: LogPosition) -> bool {
        position < self.min_position || self.iter_peers_ahead_of(position).next().is_some()
    }

    /// Whether the floor covers every saved entry, no majority of the replicas has lost data, and yet the
    /// intact members cannot elect without this replica, as after an exclusion.
    fn is_vote_required(&self) -> bool {
        let is_intact = |member| self.is_intact(member);
        self.iter_memberships().all(|membership| {
            membership.count_in_every_quorum(is_intact) > 0
                && !(membership.needs_third_voter() && self.iter_lost_peers(membership).count() > 0)
        }) && self.iter_memberships().any(|membership| !membership.has_quorum(is_intact))
    }
}

/// A peer can apply a configuration before it flushes that entry.
fn get_log_era(response: &RestartResponse) -> Era {
    response.position.term.max(response.configuration.position.term).era()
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
    /// The end of the local log when the query started. It moves if the snapshot is installed after all.
    log_end: LogPosition,
    /// Whether the last query was cancelled.
    is_cancelled: bool,
}

impl SpaceQuery {
    pub fn start_if_due(&mut self, context: &mut Context) {
        // The leader repeats its chunks to all followers at once, possibly less often than a query expires.
        // Two that have cancelled each other's queries would then start together again, despite the jitter.
        // So each may skip a chunk, but only one, because the next can be 2 s away.
        if context.now() >= self.expiry_time
            && (!std::mem::take(&mut self.is_cancelled) || context.random.sample_bool(0.5))
        {
            tracing::warn!("no space for a snapshot: formatting the disk once every peer has data");
            // The jitter separates two replicas that have cancelled each other's queries.
            let factor = 1.0 + context.random.sample_fraction();
            self.expiry_time = context.now() + context.config.timeouts.max_election.mul_f64(factor);
            self.log_end = context.raft.last_position();
            self.query.insert(RestartQuery::new(context)).send_due_queries(context);
        }
    }

    pub fn cancel(&mut self) {
        self.is_cancelled |= self.query.take().is_some();
    }

    /// Returns whether the disk may be formatted now.
    pub fn handle_response(
        &mut self,
        context: &Context,
        from: ReplicaIndex,
        response: RestartResponse,
    ) -> bool {
        let Some(query) = &mut self.query else { return false };
        query.handle_response(context.now(), from, response);
        context.now() < self.expiry_time
            && (query.iter_memberships())
                .flat_map(|membership| membership.voters.union(&membership.excluded))
                .filter(|&&member| member != query.own_index)
                .map(|member| query.responses.get(member))
                .all(|peer| peer.is_some_and(|peer| has_flushed_data(context, peer)))
    }

    /// Like the result of [`Self::handle_response`], without the peers that have not answered in time.
    /// The operator of a forced start has given those up.
    pub fn allows_forced_format(&self, context: &Context, leader: ReplicaIndex) -> bool {
        self.query.as_ref().is_some_and(|query| {
            context.now() < self.expiry_time
                && context.raft.last_position() == self.log_end
                && query.has_timed_out(context)
                && query.responses.contains_key(&leader)
                && (query.responses.iter()).all(|(&index, peer)| {
                    query.is_witness(index) || has_flushed_data(context, peer)
                })
        })
    }
}

/// A peer reports LSN 0 until a flush covers the snapshot that it has installed.
fn has_flushed_data(context: &Context, peer: &RestartResponse) -> bool {
    peer.has_data && peer.position.lsn.0 >= context.raft.last_position().lsn.0.min(1)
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
    /// Also enters the highest reported or erased term, or after a forced start a new era.
    pub fn new(context: &mut Context, query: RestartQuery) -> Self {
        let own_term = context.raft.term();
        let has_lost_data = query.has_lost_data(context) && !context.config.override_restart_rule;
        let mut restriction =
            Self::from_answers(query, own_term, context.erased_state.take(), has_lost_data);
        context.raft.become_follower(restriction.last_excluded_term, None);
        if context.config.override_restart_rule && !Mutant::ForcedStartKeepsEra.is_active() {
            match context.forced_start.as_ref().map(|start| start.era) {
                Some(era) => context.enter_era(era),
                None => context.start_era(),
            }
            restriction.last_excluded_term = context.raft.term();
            context.forced_era = context.raft.term().era();
        }
        restriction
    }

    fn from_answers(
        query: RestartQuery,
        own_term: Term,
        erased: Option<ErasedState>,
        has_lost_data: bool,
    ) -> Self {
        let terms =
            query.responses.values().map(|peer| peer.term).chain(erased.map(|state| state.term));
        Self {
            last_excluded_term: terms.fold(own_term, Term::max),
            query: Some(query),
            has_lost_data,
            erased_position: erased.map(|state| state.last),
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let last = context.raft.last_position();
        if let Some(query) = &mut self.query {
            query.discard_expired_responses(context, self.has_lost_data || !context.has_data);
        }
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

    pub fn has_lost_data(&self) -> bool {
        self.has_lost_data && self.query.is_some()
    }

    pub fn allows_campaign(&self) -> bool {
        self.query.is_none()
    }

    pub fn allows_vote(&self, request: &VoteRequest) -> bool {
        request.term > self.last_excluded_term
            && self.query.as_ref().is_none_or(|query| {
                !query.is_behind_floor(request.last)
                    && self
                        .erased_position
                        .map_or(!self.has_lost_data || query.is_vote_required(), |last| {
                            request.last >= last
                        })
            })
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::Lsn;

    use super::*;

    /// VERDICT-20: campaigns rarely restart a voter on an old disk between two candidacies of one term.
    #[test]
    fn voter_with_an_old_disk_rejects_the_highest_reported_term() {
        let (nonce, last, mut query) = (Nonce(1), LogPosition::default(), RestartQuery::default());
        for (index, term) in [(1, 7), (2, 5)] {
            let response = RestartResponse {
                nonce,
                term: Term(term),
                position: last,
                has_data: true,
                has_lost_data: false,
                is_disk_current: false,
                configuration: Box::default(),
                acknowledged: None,
                samples: Vec::new(),
                frontier: last,
                last_operation: last,
            };
            query.responses.insert(ReplicaIndex(index), response);
        }
        let restriction = VoteRestriction::from_answers(query, Term(3), None, false);
        let allows_vote =
            |term| restriction.allows_vote(&VoteRequest { term: Term(term), last, nonce });
        assert_eq!([6, 7, 8].map(allows_vote), [false, false, true]);
    }

    #[test]
    fn erased_voter_rejects_old_terms_and_logs_behind_its_own() {
        let build_position = |lsn| LogPosition { term: Term(4), lsn: Lsn(lsn) };
        let (nonce, query) = (Nonce(1), RestartQuery::default());
        let erased = ErasedState { term: Term(5), last: build_position(10) };
        let restriction = VoteRestriction::from_answers(query, Term(0), Some(erased), true);
        for (term, lsn, expected) in [(5, 10, false), (6, 9, false), (6, 10, true)] {
            let request = VoteRequest { term: Term(term), last: build_position(lsn), nonce };
            assert_eq!(restriction.allows_vote(&request), expected, "term {term}, lsn {lsn}");
        }
    }
}
