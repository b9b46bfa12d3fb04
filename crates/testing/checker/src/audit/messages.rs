//! Describes the messages of a replica, and judges those that need its shard's committed log.

use flushline_history::{ReplyClass, Sent};
use flushline_protocol::{
    ConsensusClaim, LogPosition, Lsn, ReplicaId, ReplicaIndex, RequestId, Stamp, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::CommittedLog;
use crate::request::Request;
use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// A message that its sender's own records do not justify, or cannot compare with the committed log.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnverifiedSend {
    pub(super) sent: Sent,
    /// Whether the replica had received the request of a reply as a read.
    pub(super) answers_read: bool,
    pub(super) position: LogPosition,
    pub(super) frontier: Lsn,
    pub(super) evidence: Vec<Step>,
}

impl UnverifiedSend {
    /// `time` is that of the message on the controller's clock.
    pub fn check_position<'a>(
        self,
        time: Timestamp,
        replica: ReplicaId,
        log: &CommittedLog,
        find_request: impl FnOnce(RequestId) -> Option<&'a Request>,
        findings: &mut Findings,
    ) {
        let Self { sent, answers_read, position, frontier, mut evidence } = self;
        if position.lsn <= frontier && !log.contradicts(position) {
            return;
        }
        let request = match sent {
            Sent::Reply { id, .. }
            | Sent::Vote { request: id, .. }
            | Sent::Decision { request: id, .. } => find_request(id),
            _ => None,
        };
        let is_read = request.map_or(answers_read, |it| !it.call.operation.is_mutation());
        findings.report_violation(select_rule(sent, is_read), time, replica.shard, || {
            let step = explain_message(replica, time, sent);
            let reason = if position.lsn > frontier {
                format!("while it knew of a quorum of flushes only to LSN {frontier}")
            } else {
                "although another entry is committed at that LSN".into()
            };
            let message = format!("{replica} sent {} {reason}", step.text);
            evidence.extend(request.map(Request::explain_invocation));
            evidence.push(step);
            (message, evidence)
        });
    }
}

pub(super) fn to_peer(replica: ReplicaId, index: ReplicaIndex) -> Actor {
    Actor::Server(ReplicaId { index, ..replica })
}

pub(super) fn explain_message(replica: ReplicaId, time: Timestamp, sent: Sent) -> Step {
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
        Sent::Append { stamp: Stamp { to, .. }, term, .. } => {
            (Some(to_peer(replica, to)), describe_claim(ConsensusClaim::Leadership { term }))
        }
        Sent::Retired { to, transaction } => {
            (Some(Actor::Shard(to)), format!("the report that {transaction} is retired"))
        }
        Sent::ResolvedBelow { position }
        | Sent::PreparesResolved { position, .. }
        | Sent::PreparesResolvedFor { position, .. } => {
            (None, format!("a report of the prepares resolved at {position}"))
        }
        Sent::Allowance { position } => (None, format!("the allowance of a quota at {position}")),
        Sent::Facts { position } => (None, format!("the values of records at {position}")),
        Sent::StripeContents { position, .. } => {
            (None, format!("the contents of a stripe at {position}"))
        }
        Sent::RestartResponse { stamp, term, position } => (
            Some(to_peer(replica, stamp.to)),
            describe_claim(ConsensusClaim::FlushedState { term, position }),
        ),
        Sent::VoteRequest { stamp: Stamp { to, .. }, term, .. } => {
            (Some(to_peer(replica, to)), format!("a request for votes in term {term}"))
        }
        Sent::RecordRequest { stamp: Stamp { to, .. }, term, position } => {
            (Some(to_peer(replica, to)), format!("a request to record term {term} and {position}"))
        }
        Sent::Fetch { to, request } => (Some(Actor::Shard(to)), format!("a fetch for {request}")),
        Sent::LeaseGrant { holder, position, .. } => {
            (None, format!("a lease grant at {position} to the holder {holder}"))
        }
        Sent::LeaseRecall { .. } => (None, "a lease recall".into()),
        Sent::Refusal => (None, "a refusal".into()),
        Sent::Advisory | Sent::RestartQuery { .. } => (None, "a query or a hint".into()),
    };
    Step { time, actor: Actor::Server(replica), peer, text }
}

/// Names the promise that an early release of `sent` breaks.
fn select_rule(sent: Sent, is_read: bool) -> Rule {
    match sent {
        Sent::Reply { class: ReplyClass::Succeeded, .. } if !is_read => Rule::EarlyReply,
        Sent::Reply { class: ReplyClass::IdGrant, .. } => Rule::EarlyGrant,
        Sent::Reply { .. } => Rule::EarlyResult,
        Sent::Notice { .. } => Rule::EarlyNotice,
        Sent::LeaseGrant { .. } => Rule::EarlyLeaseGrant,
        _ => Rule::EarlyTransactionMessage,
    }
}

pub(super) fn describe_claim(claim: ConsensusClaim) -> String {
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
