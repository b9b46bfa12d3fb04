//! The send-time audit of one replica: `durability`, `dependency`, `unique_ids` and `barrier`.
//!
//! A message may name a position only if the sender had evidence that a quorum flushed it: flush
//! completions of its own disk, and acknowledgements, each audited against its sender's disk in
//! turn. All of that is recorded on the sender's machine, so clock uncertainty plays no part.

use flushline_history::{ReplyClass, Sent};
use flushline_protocol::{
    Configuration, ConsensusClaim, LogPosition, Lsn, ReadRound, Received, ReplicaId, ReplicaIndex,
    RequestId, Term, Timestamp,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::elections::Elections;
use super::membership::{find_change_error, find_quorum_value};
use super::read_rounds::ReadRounds;
use super::replica::convert_times;
use super::restart::RestartAudit;
use super::{CommittedLog, DiskAudit};
use crate::request::Request;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// A provisional reply, which can be judged only once the model has derived its dependencies.
#[derive(Clone, Copy)]
pub(crate) struct ProvisionalSend {
    pub time: Timestamp,
    pub replica: ReplicaId,
    pub frontier: Lsn,
}

/// A message that its sender's own records do not justify, or cannot compare with the committed log.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnverifiedSend {
    /// On the clock of `evidence`.
    time: Timestamp,
    sent: Sent,
    position: LogPosition,
    frontier: Lsn,
    evidence: Vec<Step>,
}

struct Acknowledgement {
    from: ReplicaIndex,
    flushed: LogPosition,
    read_round: ReadRound,
    time: Timestamp,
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
    /// The latest from each peer.
    acknowledgements: SmallVec<[Acknowledgement; 4]>,
    applied: Lsn,
    /// The first entry that the process applied in the term of its last one.
    term_start: LogPosition,
    /// What a quorum of an earlier configuration had flushed of the log of `led_term`.
    earlier_quorum: LogPosition,
    /// The highest LSN that the evidence has ever shown to be saved.
    frontier: Lsn,
    elections: Elections,
    pub(super) restart: RestartAudit,
    read_rounds: ReadRounds,
}

impl Process {
    fn find_acknowledgement(&self, from: ReplicaIndex) -> Option<&Acknowledgement> {
        self.acknowledgements.iter().find(|latest| latest.from == from)
    }
}

pub(crate) struct OutputAudit {
    pub replica: ReplicaId,
    replica_count: u8,
    /// Absent on a real file. The replica's own flushes are then trusted.
    pub disk: Option<DiskAudit>,
    pub process: Process,
    /// The highest LSN that a peer has called saved or flushed, to any process. Absent if the history
    /// records no inputs.
    reported_lsn: Option<Lsn>,
}

impl OutputAudit {
    pub fn new(replica: ReplicaId, replica_count: u8) -> Self {
        let mut audit = Self {
            replica,
            replica_count,
            disk: None,
            process: Process::default(),
            reported_lsn: None,
        };
        audit.start_process();
        audit
    }

    pub fn start_process(&mut self) {
        self.process =
            Process { configuration: Configuration::new(self.replica_count), ..Process::default() };
    }

    pub fn receive_input(&mut self, time: Timestamp, input: Received) {
        let reported_lsn = self.reported_lsn.get_or_insert_default();
        match input {
            Received::Read(id) => self.process.read_rounds.receive_read(time, id),
            Received::Acknowledgement { from, term, lsn, read_round } => {
                *reported_lsn = lsn.max(*reported_lsn);
                self.receive_acknowledgement(time, from, LogPosition { term, lsn }, read_round);
            }
            Received::Frontier(lsn) => *reported_lsn = lsn.max(*reported_lsn),
            Received::VoteRequest { from, term, last } => {
                let required = self.get_required_position();
                self.process.elections.receive_request(from, term, last, required);
            }
            Received::Vote { from, term } => self.process.elections.receive_vote(from, term),
            Received::RestartResponse { from, term, position, configuration } => {
                self.process.restart.receive_answer(from, (term, position), configuration);
            }
            Received::EvictionRequest(_) => {}
        }
    }

    pub fn receive_acknowledgement(
        &mut self,
        time: Timestamp,
        from: ReplicaIndex,
        flushed: LogPosition,
        read_round: ReadRound,
    ) {
        let Process { acknowledgements, led_term, .. } = &mut self.process;
        // The rounds of an earlier term may be those of an earlier process.
        let read_round = if flushed.term == *led_term { read_round } else { ReadRound(0) };
        let Some(latest) = acknowledgements.iter_mut().find(|latest| latest.from == from) else {
            return acknowledgements.push(Acknowledgement { from, flushed, read_round, time });
        };
        latest.read_round = latest.read_round.max(read_round);
        if latest.flushed < flushed {
            (latest.flushed, latest.time) = (flushed, time);
        }
    }

    pub fn apply_entry(&mut self, time: Timestamp, position: LogPosition, findings: &mut Findings) {
        let adopted = self.process.configuration.position;
        if adopted.lsn == position.lsn && adopted != position {
            let step = self.build_step(time, format!("applies {position}"));
            let reason = format!("but keeps the configuration of the overwritten entry {adopted}");
            findings.report_step(Rule::WrongMembership, self.replica.shard, step, &reason, []);
        }
        self.process.applied = position.lsn;
        if position.term != self.process.term_start.term {
            self.process.term_start = position;
        }
        self.advance_frontier(position.lsn);
        let Some(reported) = self.reported_lsn.filter(|&lsn| lsn < position.lsn) else { return };
        // A shard that was created with one replica may have saved the entry without a peer.
        if self.replica_count > 1 {
            let step = self.build_step(time, format!("applies {position}"));
            let reason = format!("although no peer has reported more than LSN {reported} to it");
            findings.report_step(Rule::EarlyApply, self.replica.shard, step, &reason, []);
        }
    }

    pub fn adopt_configuration(
        &mut self,
        time: Timestamp,
        new: Configuration,
        findings: &mut Findings,
    ) {
        let term = self.process.led_term;
        let flushed = LogPosition { term, lsn: self.find_quorum_lsn(term) };
        self.process.earlier_quorum = flushed;
        self.confirm_read_rounds();
        let old = &self.process.configuration;
        // Any other entry was appended, and is audited, by another leader.
        if new.position.term == term && new.position > self.process.latest_configuration {
            let reason = find_change_error(old, &new, self.replica_count)
                .or((flushed.lsn < old.position.lsn).then_some("before the previous one is saved"));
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
    }

    fn get_flushed_position(&self) -> LogPosition {
        self.disk.as_ref().map(|disk| disk.log.get_position()).unwrap_or_default()
    }

    /// Returns how far a quorum has flushed the log of the leader of `term`.
    fn find_quorum_lsn(&self, term: Term) -> Lsn {
        let process = &self.process;
        let to_lsn = |flushed: LogPosition| if flushed.term == term { flushed.lsn } else { Lsn(0) };
        let own =
            if self.disk.is_some() { to_lsn(self.get_flushed_position()) } else { Lsn(u64::MAX) };
        let lsn = find_quorum_value(&process.configuration, |voter| {
            let peer = process.find_acknowledgement(voter).map(|latest| to_lsn(latest.flushed));
            if voter == self.replica.index { own } else { peer.unwrap_or_default() }
        });
        lsn.max(to_lsn(process.earlier_quorum))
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
        let round = find_quorum_value(&process.configuration, |voter| {
            let peer = process.find_acknowledgement(voter).map(|latest| latest.read_round);
            if voter == self.replica.index { own } else { peer.unwrap_or_default() }
        });
        process.read_rounds.confirmed = process.read_rounds.confirmed.max(round);
        process.read_rounds.confirmed
    }

    fn check_read_round(&mut self, time: Timestamp, id: RequestId, findings: &mut Findings) {
        if let Some(read) = self.process.read_rounds.answer_read(id)
            && self.process.read_rounds.confirmed <= read.round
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
        if let Some(reason) = self.find_election_error(sent) {
            let step = explain_message(self.replica, time, sent);
            let step = Step { text: format!("sends {}", step.text), ..step };
            findings.report_step(Rule::WrongElection, self.replica.shard, step, &reason, []);
        }
        let position = match sent {
            Sent::Reply { class: ReplyClass::Provisional, .. }
            | Sent::Refusal
            | Sent::Advisory
            | Sent::VoteRequest { .. }
            | Sent::Retired { .. } => {
                return None;
            }
            Sent::Consensus { to, claim } => {
                self.check_claim(time, to, claim, findings);
                return None;
            }
            Sent::Append { to, term, read_round } => {
                let rounds = &mut self.process.read_rounds;
                rounds.sent = rounds.sent.max(read_round);
                self.check_claim(time, to, ConsensusClaim::Leadership { term }, findings);
                return None;
            }
            Sent::Reply { id, position, .. } => {
                self.check_read_round(time, id, findings);
                position
            }
            Sent::PreparesResolved { position, .. }
            | Sent::Facts { position }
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
            Box::new(UnverifiedSend { time, sent, position, frontier, evidence })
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
        let (own, has_inputs) = (self.replica.index, self.reported_lsn.is_some());
        let Process { restart, configuration, elections, led_term, .. } = &mut self.process;
        let (candidate, term) = match sent {
            Sent::Append { term, .. } | Sent::Consensus { claim: Leadership { term }, .. } => {
                let is_new = term > std::mem::replace(led_term, term.max(*led_term));
                let is_wrong =
                    is_new && has_inputs && !elections.is_elected(own, term, configuration);
                return is_wrong.then(|| "although no quorum voted for it".into());
            }
            Sent::VoteRequest { term, .. } => (Some(own), term),
            Sent::Consensus { to, claim: Vote { term } } => (Some(to), term),
            Sent::Consensus { claim: Acknowledgement { term, .. }, .. } => (None, term),
            _ => return None,
        };
        if has_inputs && !restart.join_shard(own, configuration) {
            return Some("before enough peers have answered since its start".into());
        }
        let Some(candidate) = candidate else { return elections.acknowledge_log(term) };
        if term <= restart.reported_term {
            return Some("although it may have voted in that term before its start".into());
        }
        let required = self.get_required_position();
        if let Sent::VoteRequest { last, .. } = sent {
            self.process.elections.receive_request(own, term, last, required);
        }
        self.process.elections.grant_vote(candidate, term, required)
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

impl UnverifiedSend {
    /// `time` is that of the message on the controller's clock.
    pub fn check_position<'a>(
        self,
        time: Timestamp,
        replica: ReplicaId,
        log: &CommittedLog,
        find_request: impl Fn(RequestId) -> Option<&'a Request>,
        findings: &mut Findings,
    ) {
        let Self { time: local_time, sent, position, frontier, mut evidence } = self;
        if position.lsn <= frontier && !log.contradicts(position) {
            return;
        }
        let request = match sent {
            Sent::Reply { id, .. }
            | Sent::Vote { request: id, .. }
            | Sent::Decision { request: id, .. } => find_request(id),
            _ => None,
        };
        findings.report_violation(select_rule(sent, request), time, replica.shard, || {
            let step = explain_message(replica, time, sent);
            let reason = if position.lsn > frontier {
                format!("while a quorum had flushed the log only to LSN {frontier}")
            } else {
                "although another entry is committed at that LSN".into()
            };
            let message = format!("{replica} sent {} {reason}", step.text);
            convert_times(evidence.iter_mut().map(|step| &mut step.time), local_time, time);
            evidence.extend(request.map(Request::explain_invocation));
            evidence.push(step);
            (message, evidence)
        });
    }
}

fn to_peer(replica: ReplicaId, index: ReplicaIndex) -> Actor {
    Actor::Server(ReplicaId { index, ..replica })
}

fn explain_message(replica: ReplicaId, time: Timestamp, sent: Sent) -> Step {
    let (peer, text) = match sent {
        Sent::Reply { id, position, class } => {
            let class = match class {
                ReplyClass::Provisional => "provisional",
                ReplyClass::Succeeded => "success",
                ReplyClass::IdGrant => "id grant",
                ReplyClass::Failed => "error",
                ReplyClass::Lost => "loss",
            };
            (Some(Actor::Client(id.client)), format!("the {class} reply to {id} at {position}"))
        }
        Sent::Notice { client, position } => {
            (Some(Actor::Client(client)), format!("a notice of the change at {position}"))
        }
        Sent::Consensus { to, claim } => (Some(to_peer(replica, to)), describe_claim(claim)),
        Sent::Vote { to, request, position } => {
            (Some(Actor::Shard(to)), format!("the vote for {request} prepared at {position}"))
        }
        Sent::Decision { to, request, position } => {
            (Some(Actor::Shard(to)), format!("the decision on {request} at {position}"))
        }
        Sent::Append { to, term, .. } => {
            (Some(to_peer(replica, to)), describe_claim(ConsensusClaim::Leadership { term }))
        }
        Sent::Retired { to, transaction } => {
            (Some(Actor::Shard(to)), format!("the report that {transaction} is retired"))
        }
        Sent::ResolvedBelow { position } | Sent::PreparesResolved { position, .. } => {
            (None, format!("a report of the prepares resolved at {position}"))
        }
        Sent::Facts { position } => (None, format!("the values of records at {position}")),
        Sent::VoteRequest { to, term, .. } => {
            (Some(to_peer(replica, to)), format!("a request for votes in term {term}"))
        }
        Sent::Refusal => (None, "a refusal".into()),
        Sent::Advisory => (None, "a query or a hint".into()),
    };
    Step { time, actor: Actor::Server(replica), peer, text }
}

/// Names the promise that an early release of `sent` breaks.
fn select_rule(sent: Sent, request: Option<&Request>) -> Rule {
    let is_read = request.is_some_and(|request| !request.call.operation.is_mutation());
    match sent {
        Sent::Reply { class: ReplyClass::Succeeded, .. } if !is_read => Rule::EarlyReply,
        Sent::Reply { class: ReplyClass::IdGrant, .. } => Rule::EarlyGrant,
        Sent::Reply { .. } => Rule::EarlyResult,
        Sent::Notice { .. } => Rule::EarlyNotice,
        _ => Rule::EarlyTransactionMessage,
    }
}

fn describe_claim(claim: ConsensusClaim) -> String {
    match claim {
        ConsensusClaim::Acknowledgement { term, lsn } => {
            format!("the acknowledgement of LSN {lsn} in term {term}")
        }
        ConsensusClaim::Vote { term } => format!("the election vote of term {term}"),
        ConsensusClaim::Leadership { term } => format!("an append as the leader of term {term}"),
        ConsensusClaim::FlushedState { term, position } => {
            format!("the report that it flushed term {term} and the log to {position}")
        }
        ConsensusClaim::Nothing => "a consensus message".into(),
    }
}
