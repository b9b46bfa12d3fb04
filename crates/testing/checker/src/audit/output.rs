//! The send-time audit of one replica: `durability`, `dependency`, `unique_ids` and `barrier`.
//!
//! A message may name a position only if the sender had evidence that a quorum flushed it: flush
//! completions of its own disk, and acknowledgements, each audited against its sender's disk in
//! turn. All of that is recorded on the sender's machine, so clock uncertainty plays no part.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flushline_history::{ReplyClass, Sent};
use flushline_protocol::{
    ClientId, Configuration, ConsensusClaim, Fingerprint, LogPosition, Lsn, ReadRound, Received,
    ReplicaId, ReplicaIndex, RequestId, Stamp, Term, Timestamp,
};

use smallvec::SmallVec;

use super::DiskAudit;
use super::elections::Elections;
use super::lease_requests::LeaseRequests;
use super::membership::{
    find_change_error, find_quorum_value, find_replica_value, get_quorum_size, is_witness_index,
    list_new_voters,
};
use super::messages::{UnverifiedSend, describe_claim, explain_message, to_peer};
use super::nonces::Nonces;
use super::read_rounds::{ReadId, ReadRounds};
use super::restart::RestartAudit;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

const MAX_PROVISIONAL_REPLY_COUNT: usize = 1 << 14;

/// A provisional reply, which can be judged only once the model has derived its dependencies.
#[derive(Clone, Copy)]
pub(crate) struct ProvisionalSend {
    pub time: Timestamp,
    pub replica: ReplicaId,
    pub frontier: Lsn,
}

pub(super) struct Acknowledgement {
    pub from: ReplicaIndex,
    pub flushed: LogPosition,
    pub read_round: ReadRound,
    pub nonce: Option<Fingerprint>,
    pub time: Timestamp,
}

/// What one process of the replica knows.
#[derive(Default)]
pub(crate) struct Process {
    pub frozen_since: Option<Timestamp>,
    pub is_leading: bool,
    /// The latest term in which it acted as the leader.
    pub led_term: Term,
    configuration: Configuration,
    /// A process that formats its disk adopts earlier configurations again.
    latest_configuration: LogPosition,
    /// The latest from each peer, for each nonce that still counts.
    acknowledgements: SmallVec<[Acknowledgement; 4]>,
    applied: Lsn,
    /// The first entry that the process applied in the term of its last one.
    term_start: LogPosition,
    /// What a quorum had flushed of the log of `led_term` when it was last counted.
    earlier_quorum: LogPosition,
    /// The most that a quorum of replicas has ever flushed of that log, while the shard had witnesses.
    replica_quorum: LogPosition,
    /// The highest from each peer. They count only toward `replica_quorum`.
    flush_reports: BTreeMap<ReplicaIndex, LogPosition>,
    /// The highest LSN that the evidence has ever shown to be saved.
    frontier: Lsn,
    elections: Elections,
    /// The latest term in which it campaigned, and the end of its log then.
    candidacy: (Term, Lsn),
    /// The latest term in which it had a quorum of votes before it learned of a restart.
    elected_term: Term,
    nonces: Nonces,
    /// The latest term in which each peer acknowledged an entry.
    acknowledged_terms: BTreeMap<ReplicaIndex, Term>,
    /// The peers that have verified their disks for it.
    verified_peers: BTreeSet<ReplicaIndex>,
    pub(super) restart: RestartAudit,
    /// Until it first votes, campaigns or acknowledges.
    is_starting_by_force: bool,
    /// From a forced start until it applies an entry of a term that it led, excluded members vote too.
    counts_excluded_members: bool,
    pub(super) unreported_forced_term: Option<Term>,
    read_rounds: ReadRounds,
    lease_requests: LeaseRequests,
    /// Those to mutations, the latest first.
    provisional_replies: VecDeque<(ClientId, LogPosition)>,
}

/// Returns the LSN of `position` if it is in `term`, and else 0.
fn get_lsn(position: LogPosition, term: Term) -> Lsn {
    if position.term == term { position.lsn } else { Lsn(0) }
}

impl Process {
    fn iter_acknowledgements(&self, from: ReplicaIndex) -> impl Iterator<Item = &Acknowledgement> {
        self.acknowledgements.iter().filter(move |latest| latest.from == from)
    }
}

pub(crate) struct OutputAudit {
    pub replica: ReplicaId,
    replica_count: u8,
    /// Absent on a real file. The replica's own flushes are then trusted.
    pub disk: Option<DiskAudit>,
    pub process: Process,
    /// The highest LSN that any process knew to be saved, from a leader or as one. Absent if the
    /// history records no inputs.
    saved_lsn: Option<Lsn>,
}

impl OutputAudit {
    pub fn new(replica: ReplicaId, replica_count: u8) -> Self {
        let mut audit = Self {
            replica,
            replica_count,
            disk: None,
            process: Process::default(),
            saved_lsn: None,
        };
        audit.start_process();
        audit
    }

    pub fn start_process(&mut self) {
        self.process =
            Process { configuration: Configuration::new(self.replica_count), ..Process::default() };
    }

    pub fn receive_input(&mut self, time: Timestamp, input: Received) {
        let saved_lsn = self.saved_lsn.get_or_insert_default();
        match input {
            Received::Read(id) => self.process.read_rounds.receive_read(time, ReadId::Request(id)),
            Received::StripeRead { stripe, snapshot } => {
                self.process.read_rounds.receive_read(time, ReadId::Stripe(stripe, snapshot))
            }
            Received::LeaseRequest { holder, sent_at, read: Some(id) } => {
                let Process { lease_requests, read_rounds, .. } = &mut self.process;
                read_rounds.receive_read(time, ReadId::Request(id));
                lease_requests.add_read(holder, sent_at, read_rounds)
            }
            Received::LeaseRequest { holder, sent_at, read: None } => {
                self.process.lease_requests.add_mutation(holder, sent_at)
            }
            Received::Vote { nonce, .. } if self.process.nonces.is_retired(nonce) => {}
            Received::Acknowledgement { from, nonce, term, lsn, read_round } => {
                // A restart can revoke a flush, but not that the peer has answered in `term`.
                self.record_answer(from, LogPosition { term, lsn });
                let lsn = if self.process.nonces.is_retired(nonce) { Lsn(0) } else { lsn };
                let (flushed, nonce) = (LogPosition { term, lsn }, Some(nonce));
                self.receive_acknowledgement(Acknowledgement {
                    from,
                    flushed,
                    read_round,
                    nonce,
                    time,
                });
            }
            Received::FlushReport { from, term, lsn } => {
                let latest = self.process.flush_reports.entry(from).or_default();
                *latest = LogPosition { term, lsn }.max(*latest);
                self.count_replica_quorum();
            }
            Received::Verification { from } => _ = self.process.verified_peers.insert(from),
            Received::Frontier(lsn) => *saved_lsn = lsn.max(*saved_lsn),
            Received::VoteRequest { from, term, last } => {
                let mut required = self.get_required_position();
                let Process { restart, configuration, .. } = &self.process;
                if restart.is_restarting {
                    required =
                        required.max(restart.predict_position(self.replica.index, configuration));
                }
                self.process.elections.receive_request(from, term, last, required);
            }
            Received::Vote { from, nonce, term } => {
                self.process.elections.receive_vote(from, term, nonce)
            }
            Received::RestartResponse { from, nonce, term, position, configuration } => {
                self.process.restart.receive_answer(from, nonce, (term, position), configuration);
            }
            Received::ForcedStart => {
                let process = &mut self.process;
                (process.is_starting_by_force, process.counts_excluded_members) = (true, true);
                process.restart = RestartAudit::default();
            }
            Received::PositionRecorded { from, nonce, term, position } => {
                self.receive_record(time, from, nonce, term, position)
            }
            Received::EvictionRequest(_) | Received::FenceRequest(_) | Received::ClockJump(_) => {}
        }
    }

    /// What a witness has recorded is both a vote up to `term` and an acknowledgement of `flushed`.
    fn receive_record(
        &mut self,
        time: Timestamp,
        from: ReplicaIndex,
        nonce: Fingerprint,
        term: Term,
        flushed: LogPosition,
    ) {
        let process = &mut self.process;
        if term >= process.led_term {
            process.acknowledged_terms.insert(from, process.led_term);
        }
        if !process.nonces.is_retired(nonce) {
            process.elections.receive_vote(from, term, nonce);
            let (read_round, nonce) = (ReadRound(0), Some(nonce));
            self.receive_acknowledgement(Acknowledgement {
                from,
                flushed,
                read_round,
                nonce,
                time,
            });
        }
    }

    fn record_answer(&mut self, from: ReplicaIndex, flushed: LogPosition) {
        if flushed.term == self.process.led_term && flushed.lsn > Lsn(0) {
            self.process.acknowledged_terms.insert(from, flushed.term);
        }
    }

    pub(super) fn receive_acknowledgement(&mut self, mut new: Acknowledgement) {
        self.record_answer(new.from, new.flushed);
        let Process { acknowledgements, led_term, read_rounds, .. } = &mut self.process;
        // A peer cannot confirm a round that it was never sent.
        if new.read_round > read_rounds.sent {
            new.read_round = ReadRound(0);
        }
        // The rounds of an earlier term may be those of an earlier process.
        if new.flushed.term != *led_term {
            new.read_round = ReadRound(0);
        }
        if let Some(latest) = acknowledgements
            .iter_mut()
            .find(|latest| latest.from == new.from && latest.nonce == new.nonce)
        {
            latest.read_round = latest.read_round.max(new.read_round);
            if latest.flushed < new.flushed {
                (latest.flushed, latest.time) = (new.flushed, new.time);
            }
        } else {
            acknowledgements.retain(|earlier| {
                earlier.from != new.from || earlier.flushed.term >= new.flushed.term
            });
            acknowledgements.push(new);
        }
        self.count_quorum();
    }

    /// Call it whenever the flushes of a quorum may have advanced. As in Raft, they count only from the
    /// first entry of the leader's term.
    pub fn count_quorum(&mut self) {
        let (term, (candidate_term, inherited)) = (self.process.led_term, self.process.candidacy);
        let lsn = self.find_quorum_lsn(term);
        self.process.earlier_quorum = LogPosition { term, lsn };
        self.count_replica_quorum();
        if let Some(saved) = &mut self.saved_lsn
            && term > Term(0)
            && (lsn > inherited || term != candidate_term)
        {
            *saved = lsn.max(*saved);
        }
    }

    fn count_replica_quorum(&mut self) {
        let Process { configuration, flush_reports, led_term: term, earlier_quorum, .. } =
            &self.process;
        if configuration.iter_memberships().any(|membership| membership.witness_index_count > 0) {
            let lsn = find_replica_value(configuration, |replica| {
                let reported = flush_reports.get(&replica).copied().unwrap_or_default();
                self.get_flushed_lsn(replica, *term).max(get_lsn(reported, *term))
            });
            let position = LogPosition { term: *term, lsn }.max(*earlier_quorum);
            self.process.replica_quorum = self.process.replica_quorum.max(position);
        }
    }

    /// Discards what the process may no longer count, if `stamp` shows that it knows of a restart.
    fn check_stamp(&mut self, time: Timestamp, sent: Sent, stamp: Stamp, findings: &mut Findings) {
        if let Some(retired) = self.process.nonces.add_stamp(stamp) {
            self.confirm_read_rounds();
            let Process { elections, configuration, candidacy: (term, _), elected_term, .. } =
                &mut self.process;
            if elections.is_elected(self.replica.index, *term, configuration) {
                *elected_term = *term;
            }
            elections.discard_votes(retired);
            for latest in &mut self.process.acknowledgements {
                if latest.nonce == Some(retired) {
                    latest.flushed.lsn = Lsn(0);
                }
            }
        }
        if stamp.nonce.is_some_and(|nonce| self.process.nonces.is_retired(nonce)) {
            self.report_message(
                Rule::WrongElection,
                time,
                sent,
                "with a nonce from before a peer's restart",
                findings,
            );
        }
    }

    fn report_message(
        &self,
        rule: Rule,
        time: Timestamp,
        sent: Sent,
        reason: &str,
        findings: &mut Findings,
    ) {
        let step = explain_message(self.replica, time, sent);
        let step = Step { text: format!("sends {}", step.text), ..step };
        findings.report_step(rule, self.replica.shard, step, reason, []);
    }

    /// `action` treats `lsn` as saved.
    fn check_saved(&self, time: Timestamp, action: &str, lsn: Lsn, findings: &mut Findings) {
        // A shard that was created with one replica may have saved the entry without a peer.
        if let Some(saved) = self.saved_lsn.filter(|&saved| saved < lsn && self.replica_count > 1) {
            let step = self.build_step(time, format!("{action} LSN {lsn}"));
            let reason = format!(
                "although no leader and no quorum has shown it more than LSN {saved} saved"
            );
            findings.report_step(
                Rule::EarlyApply,
                self.replica.shard,
                step,
                &reason,
                self.explain_frontier(),
            );
        }
    }

    pub fn erase_disk(&mut self, time: Timestamp, findings: &mut Findings) {
        let count = self.process.verified_peers.len();
        if self.saved_lsn.is_some()
            && count < get_quorum_size(&self.process.configuration.membership)
        {
            let step = self.build_step(time, "erases its disk".into());
            let reason = format!("although only {count} other replicas have verified theirs");
            findings.report_step(Rule::EarlyErasure, self.replica.shard, step, &reason, []);
        }
        self.disk.iter_mut().for_each(DiskAudit::discard_log);
    }

    /// The process applies the entries from `first` to `last`, which have one term.
    pub fn apply_entries(
        &mut self,
        time: Timestamp,
        first: LogPosition,
        last: LogPosition,
        findings: &mut Findings,
    ) {
        let adopted = self.process.configuration.position;
        if (first.lsn..=last.lsn).contains(&adopted.lsn) && adopted.term != first.term {
            let position = LogPosition { term: first.term, ..adopted };
            let step = self.build_step(time, format!("applies {position}"));
            let reason = format!("but keeps the configuration of the overwritten entry {adopted}");
            findings.report_step(Rule::WrongMembership, self.replica.shard, step, &reason, []);
        }
        self.process.applied = last.lsn;
        self.process.counts_excluded_members &= first.term != self.process.led_term;
        if first.term != self.process.term_start.term {
            self.process.term_start = first;
        }
        self.advance_frontier(last.lsn);
        self.check_saved(time, "applies", last.lsn, findings);
    }

    pub fn adopt_configuration(
        &mut self,
        time: Timestamp,
        mut new: Configuration,
        findings: &mut Findings,
    ) {
        let term = self.process.led_term;
        self.count_quorum();
        let flushed = self.process.earlier_quorum;
        self.confirm_read_rounds();
        let old = &self.process.configuration;
        // Any other entry was appended, and is audited, by another leader.
        if self.process.counts_excluded_members {
            for membership in std::iter::once(&mut new.membership).chain(&mut new.next) {
                membership.voters.append(&mut membership.excluded);
                membership.excluded_witnesses.append(&mut membership.witnesses);
            }
        } else if new.position.term == term && new.position > self.process.latest_configuration {
            let mut new_voters =
                new.next.iter().flat_map(|next| list_new_voters(&old.membership, next));
            let is_silent = |voter| self.process.acknowledged_terms.get(voter) != Some(&term);
            let reason = find_change_error(old, &new, self.replica_count)
                .or((flushed.lsn < old.position.lsn).then_some("before the previous one is saved"))
                .or(new_voters
                    .any(is_silent)
                    .then_some("which adds a voter that has not caught up"));
            if let Some(reason) = reason {
                let step =
                    self.build_step(time, format!("appends a configuration at {}", new.position));
                findings.report_step(
                    Rule::WrongMembership,
                    self.replica.shard,
                    step,
                    reason,
                    self.explain_frontier(),
                );
            }
        }
        self.process.latest_configuration = self.process.latest_configuration.max(new.position);
        self.process.configuration = new;
        self.count_quorum();
    }

    fn get_flushed_position(&self) -> LogPosition {
        self.disk.as_ref().map(|disk| disk.log.get_position()).unwrap_or_default()
    }

    /// Returns how far `member` has flushed or recorded the log of the leader of `term`.
    fn get_flushed_lsn(&self, member: ReplicaIndex, term: Term) -> Lsn {
        if member != self.replica.index {
            let acknowledgements = self.process.iter_acknowledgements(member);
            acknowledgements.map(|latest| get_lsn(latest.flushed, term)).max().unwrap_or_default()
        } else if self.disk.is_some() {
            get_lsn(self.get_flushed_position(), term)
        } else {
            Lsn(u64::MAX)
        }
    }

    /// Returns how far a quorum has flushed the log of the leader of `term`.
    fn find_quorum_lsn(&self, term: Term) -> Lsn {
        find_quorum_value(&self.process.configuration, |member| self.get_flushed_lsn(member, term))
            .max(get_lsn(self.process.earlier_quorum, term))
    }

    /// Returns the frontier, after bringing it up to date if it is below `needed`. As in Raft, a
    /// quorum counts only from the first entry of the leader's term.
    pub fn advance_frontier(&mut self, needed: Lsn) -> Lsn {
        let Process { frontier, term_start, applied, .. } = self.process;
        if frontier < needed {
            let lsn = self.find_quorum_lsn(term_start.term);
            let lsn = if self.disk.is_some() { lsn } else { lsn.min(applied) };
            if lsn >= term_start.lsn {
                self.process.frontier = frontier.max(lsn);
            }
        }
        self.process.frontier
    }

    /// Returns the latest round that a quorum has confirmed.
    fn confirm_read_rounds(&mut self) -> ReadRound {
        let process = &mut self.process;
        let own = ReadRound(process.read_rounds.sent.0.saturating_add(1));
        let round = find_replica_value(&process.configuration, |voter| {
            let peer = process.iter_acknowledgements(voter).map(|latest| latest.read_round).max();
            if voter == self.replica.index { own } else { peer.unwrap_or_default() }
        });
        process.read_rounds.confirmed = process.read_rounds.confirmed.max(round);
        process.read_rounds.confirmed
    }

    /// Returns whether `id` is a pending read.
    fn check_read_round(&mut self, time: Timestamp, id: ReadId, findings: &mut Findings) -> bool {
        let Some(read) = self.process.read_rounds.answer_read(id) else { return false };
        if self.process.read_rounds.confirmed <= read.round
            && self.confirm_read_rounds() <= read.round
        {
            let arrival = self
                .build_step(read.time, format!("receives {id} after read round {}", read.round.0));
            let step = self.build_step(time, format!("answers the read {id}"));
            let reason = "although no quorum has confirmed its leadership since the read arrived";
            findings.report_step(
                Rule::UnconfirmedRead,
                self.replica.shard,
                step,
                reason,
                [arrival],
            );
        }
        true
    }

    /// A read may observe an unsaved entry only if its client has that entry's provisional reply.
    fn check_provisional_reply(
        &mut self,
        time: Timestamp,
        sent: Sent,
        id: RequestId,
        position: LogPosition,
        findings: &mut Findings,
    ) {
        let Process { provisional_replies: replies, read_rounds, .. } = &mut self.process;
        if !read_rounds.is_pending(ReadId::Request(id)) {
            replies.truncate(MAX_PROVISIONAL_REPLY_COUNT - 1);
            return replies.push_front((id.client, position));
        }
        let oldest = replies.get(MAX_PROVISIONAL_REPLY_COUNT - 1);
        if oldest.is_none_or(|oldest| oldest.1 < position)
            && !replies.contains(&(id.client, position))
        {
            let reason = "although that entry is no provisional mutation of the reader";
            self.report_message(Rule::EarlyProvisionalReply, time, sent, reason, findings);
        }
        self.check_read_round(time, ReadId::Request(id), findings);
    }

    fn build_step(&self, time: Timestamp, text: String) -> Step {
        Step::new(time, Actor::Server(self.replica), text)
    }

    /// Returns what the shard must judge, unless the message is certain to be in order.
    pub fn check_message(
        &mut self,
        time: Timestamp,
        sent: Sent,
        findings: &mut Findings,
    ) -> Option<Box<UnverifiedSend>> {
        self.check_barrier(time, sent, findings);
        if let Sent::Append { stamp, .. }
        | Sent::VoteRequest { stamp, .. }
        | Sent::RecordRequest { stamp, .. }
        | Sent::RestartResponse { stamp, .. } = sent
        {
            self.check_stamp(time, sent, stamp, findings);
        }
        if let Some(reason) = self.find_election_error(sent) {
            self.report_message(Rule::WrongElection, time, sent, &reason, findings);
        }
        let mut answers_read = false;
        let position = match sent {
            Sent::Reply { class: ReplyClass::Provisional, id, position } => {
                self.check_provisional_reply(time, sent, id, position, findings);
                return None;
            }
            Sent::Refusal
            | Sent::Advisory
            | Sent::Fetch { .. }
            | Sent::VoteRequest { .. }
            | Sent::Retired { .. } => return None,
            Sent::RecordRequest { position, .. } => {
                // A restarted replica waits for this position, which a present peer must then have.
                let flushed = self.process.replica_quorum;
                if position.lsn > get_lsn(flushed, position.term) {
                    let reason =
                        format!("although a quorum of replicas has flushed only {flushed}");
                    self.report_message(Rule::UnflushedClaim, time, sent, &reason, findings);
                }
                return None;
            }
            Sent::LeaseRecall { .. } => return None,
            Sent::RestartQuery { nonce } => {
                self.process.restart.send_query(nonce);
                return None;
            }
            Sent::Consensus { to, claim } => {
                if let ConsensusClaim::FlushedState { term, position } = claim {
                    self.check_witness_record(time, sent, (term, position), findings);
                }
                self.check_claim(time, to, claim, findings);
                return None;
            }
            Sent::RestartResponse { stamp, term, position } => {
                self.check_witness_record(time, sent, (term, position), findings);
                self.check_claim(
                    time,
                    stamp.to,
                    ConsensusClaim::FlushedState { term, position },
                    findings,
                );
                return None;
            }
            Sent::Append { stamp: Stamp { to, .. }, term, read_round, frontier } => {
                self.check_saved(time, "announces the frontier", frontier, findings);
                let rounds = &mut self.process.read_rounds;
                rounds.sent = rounds.sent.max(read_round);
                self.check_claim(time, to, ConsensusClaim::Leadership { term }, findings);
                return None;
            }
            Sent::Reply { id, position, .. } => {
                answers_read = self.check_read_round(time, ReadId::Request(id), findings);
                position
            }
            Sent::LeaseGrant { holder, sent_at, position } => {
                let confirmed = self.confirm_read_rounds();
                if !self.process.lease_requests.is_confirmed(holder, sent_at, confirmed) {
                    let reason = "although no quorum has confirmed its leadership since the \
                                  request arrived";
                    self.report_message(Rule::EarlyLeaseGrant, time, sent, reason, findings);
                }
                position
            }
            Sent::StripeContents { stripe, snapshot, position } => {
                self.check_read_round(time, ReadId::Stripe(stripe, snapshot), findings);
                position
            }
            Sent::PreparesResolved { position, .. }
            | Sent::PreparesResolvedFor { position, .. }
            | Sent::Facts { position }
            | Sent::Allowance { position }
            | Sent::Notice { position, .. }
            | Sent::Vote { position, .. }
            | Sent::Decision { position, .. }
            | Sent::ResolvedBelow { position } => position,
        };
        let frontier = self.advance_frontier(position.lsn);
        // If the committed log contradicts what this process applied, that is `divergent-logs`.
        let Process { term_start, applied, .. } = self.process;
        let is_applied =
            position.term == term_start.term && (term_start.lsn..=applied).contains(&position.lsn);
        (position.lsn > frontier || !is_applied).then(|| {
            let evidence = self.explain_frontier();
            Box::new(UnverifiedSend { sent, answers_read, position, frontier, evidence })
        })
    }

    fn check_barrier(&self, time: Timestamp, sent: Sent, findings: &mut Findings) {
        let Some(frozen) = self.process.frozen_since.filter(|_| sent != Sent::Refusal) else {
            return;
        };
        findings.report_violation(Rule::OutputWhileFrozen, time, self.replica.shard, || {
            let step = explain_message(self.replica, time, sent);
            let message = format!("{} sent {} while frozen", self.replica, step.text);
            (message, vec![Step::new(frozen, step.actor, "freezes"), step])
        });
    }

    /// Returns the shortest log for which the process may vote.
    fn get_required_position(&mut self) -> LogPosition {
        let flushed = self.get_flushed_position();
        let reported = &mut self.process.restart.reported_position;
        // The log may have reached the reported position before its flush.
        if self.disk.as_ref().is_none_or(|disk| disk.log.get_highest_position() >= *reported) {
            *reported = LogPosition::default();
        }
        flushed.max(*reported)
    }

    /// Returns why the process may not send `sent`, if it is part of an election and it may not.
    fn find_election_error(&mut self, sent: Sent) -> Option<String> {
        use ConsensusClaim::{Acknowledgement, Leadership, Vote};
        let (own, has_inputs) = (self.replica.index, self.saved_lsn.is_some());
        let Process {
            restart,
            configuration,
            elections,
            led_term,
            elected_term,
            is_starting_by_force,
            unreported_forced_term,
            ..
        } = &mut self.process;
        let (candidate, term) = match sent {
            Sent::Append { term, .. } | Sent::Consensus { claim: Leadership { term }, .. } => {
                let is_new = term > std::mem::replace(led_term, term.max(*led_term));
                let is_wrong = is_new
                    && has_inputs
                    && term != *elected_term
                    && !elections.is_elected(own, term, configuration);
                return is_wrong.then(|| "although no quorum voted for it".into());
            }
            Sent::VoteRequest { term, .. } => (Some(own), term),
            Sent::Consensus { to, claim: Vote { term } } => (Some(to), term),
            Sent::Consensus { claim: Acknowledgement { term, .. }, .. } => (None, term),
            _ => return None,
        };
        if std::mem::take(is_starting_by_force) {
            *unreported_forced_term = Some(term);
        }
        if has_inputs && !restart.join_shard(own, configuration) {
            return Some("before enough peers have answered since its start".into());
        }
        if let Some(reason) = elections.enter_term(term) {
            return Some(reason);
        }
        let candidate = candidate?;
        if term <= restart.reported_term {
            return Some("although it may have voted in that term before its start".into());
        }
        let required = self.get_required_position();
        if let Sent::VoteRequest { last, .. } = sent {
            self.process.candidacy = (term, last.lsn);
            self.process.elections.receive_request(own, term, last, required);
        }
        self.process.elections.grant_vote(candidate, term, required)
    }

    fn check_witness_record(
        &mut self,
        time: Timestamp,
        sent: Sent,
        record: (Term, LogPosition),
        findings: &mut Findings,
    ) {
        if let Some(DiskAudit { log, .. }) = &mut self.disk
            && is_witness_index(self.replica.index)
            && let Some(reason) = log.report_record(record, matches!(sent, Sent::Consensus { .. }))
        {
            self.report_message(Rule::WrongRecovery, time, sent, &reason, findings);
        }
    }

    fn check_claim(
        &self,
        time: Timestamp,
        to: ReplicaIndex,
        claim: ConsensusClaim,
        findings: &mut Findings,
    ) {
        let Some(DiskAudit { log, .. }) = &self.disk else { return };
        if !log.supports_claim(to, claim) {
            findings.report_violation(Rule::UnflushedClaim, time, self.replica.shard, || {
                let step = explain_message(self.replica, time, Sent::Consensus { to, claim });
                let message =
                    format!("{} sent {} before a flush covered it", self.replica, step.text);
                let mut evidence = log.explain_flushes();
                evidence.push(step);
                (message, evidence)
            });
        }
    }

    fn explain_frontier(&self) -> Vec<Step> {
        let flushes = self.disk.iter().flat_map(|disk| disk.log.explain_flushes());
        let acknowledgements = self.process.acknowledgements.iter().map(|latest| {
            let LogPosition { term, lsn } = latest.flushed;
            let claim = ConsensusClaim::Acknowledgement { term, lsn };
            let text = format!("{} (its last)", describe_claim(claim));
            Step::new(latest.time, to_peer(self.replica, latest.from), text)
                .with_peer(Actor::Server(self.replica))
        });
        flushes.chain(acknowledgements).collect()
    }
}
