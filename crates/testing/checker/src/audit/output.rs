//! The send-time audit of one replica: `durability`, `dependency`, `unique_ids` and `barrier`.
//!
//! A message may name a position only if the sender had evidence that a quorum flushed it: flush
//! completions of its own disk, and acknowledgements, each audited against its sender's disk in
//! turn. All of that is recorded on the sender's machine, so clock uncertainty plays no part.

use flushline_history::{ReplyClass, Sent};
use flushline_protocol::{
    ConsensusClaim, LogPosition, Lsn, ReplicaId, ReplicaIndex, RequestId, Term, Timestamp,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::replica::convert_times;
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
    term: Term,
    lsn: Lsn,
    time: Timestamp,
}

/// What one process of the replica knows.
#[derive(Default)]
pub(crate) struct Process {
    pub frozen_since: Option<Timestamp>,
    pub is_leading: bool,
    /// The latest from each peer.
    acknowledgements: SmallVec<[Acknowledgement; 4]>,
    applied: Lsn,
    /// The first entry that the process applied in the term of its last one.
    term_start: LogPosition,
    /// The highest LSN that the evidence has ever shown to be saved.
    frontier: Lsn,
}

pub(crate) struct OutputAudit {
    pub replica: ReplicaId,
    quorum_size: usize,
    /// Absent on a real file. The replica's own flushes are then trusted.
    pub disk: Option<DiskAudit>,
    pub process: Process,
}

impl OutputAudit {
    pub fn new(replica: ReplicaId, replica_count: u8) -> Self {
        let quorum_size = usize::from(replica_count) / 2 + 1;
        Self { replica, quorum_size, disk: None, process: Process::default() }
    }

    pub fn receive_acknowledgement(
        &mut self,
        time: Timestamp,
        from: ReplicaIndex,
        term: Term,
        lsn: Lsn,
    ) {
        let received = Acknowledgement { from, term, lsn, time };
        let acknowledgements = &mut self.process.acknowledgements;
        match acknowledgements.iter_mut().find(|latest| latest.from == from) {
            Some(latest) if (latest.term, latest.lsn) < (term, lsn) => *latest = received,
            None if from != self.replica.index => acknowledgements.push(received),
            _ => {}
        }
    }

    pub fn apply_entry(&mut self, position: LogPosition) {
        self.process.applied = position.lsn;
        if position.term != self.process.term_start.term {
            self.process.term_start = position;
        }
        self.advance_frontier(position.lsn);
    }

    /// Returns the frontier, after bringing it up to date if it is below `needed`. As in Raft, a
    /// quorum counts only from the first entry of the leader's term.
    pub fn advance_frontier(&mut self, needed: Lsn) -> Lsn {
        let process = &mut self.process;
        if process.frontier >= needed {
            return process.frontier;
        }
        let term = process.term_start.term;
        let own = match &self.disk {
            Some(disk) => disk.log.get_position(),
            None => LogPosition { term, lsn: process.applied },
        };
        let peers = process.acknowledgements.iter().map(|latest| (latest.term, latest.lsn));
        let in_term = peers.chain([(own.term, own.lsn)]).filter(|flushed| flushed.0 == term);
        let mut flushed: SmallVec<[Lsn; 5]> = in_term.map(|(_, lsn)| lsn).collect();
        flushed.sort_unstable();
        if let Some(&lsn) = flushed.iter().nth_back(self.quorum_size - 1)
            && lsn >= process.term_start.lsn
        {
            process.frontier = process.frontier.max(lsn);
        }
        process.frontier
    }

    /// Returns what the shard must judge, unless the message is certain to be in order.
    pub fn check_message(
        &mut self,
        time: Timestamp,
        sent: Sent,
        findings: &mut Findings,
    ) -> Option<Box<UnverifiedSend>> {
        self.check_barrier(time, sent, findings);
        let position = match sent {
            Sent::Reply { class: ReplyClass::Provisional, .. }
            | Sent::Refusal
            | Sent::Advisory
            | Sent::Retired { .. } => {
                return None;
            }
            Sent::Consensus { to, claim } => {
                self.check_claim(time, to, claim, findings);
                return None;
            }
            Sent::Append { to, term, .. } => {
                self.check_claim(time, to, ConsensusClaim::Leadership { term }, findings);
                return None;
            }
            Sent::Reply { position, .. }
            | Sent::PreparesResolved { position, .. }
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
            let claim = ConsensusClaim::Acknowledgement { term: latest.term, lsn: latest.lsn };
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
