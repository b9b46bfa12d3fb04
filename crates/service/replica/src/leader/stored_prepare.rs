//! The stored form of a prepare. A field that disk format 2 lacks follows all the others.

use flushline_protocol::codec::{self, DecodeError};
use flushline_protocol::{
    Call, Fact, Lock, Lsn, Prepare, Proposal, ReplyMode, Request, RequestId, Sequence,
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Request")]
struct RequestLayout {
    id: RequestId,
    acknowledged_below: Sequence,
    after: Option<Sequence>,
    #[serde(skip)]
    sent_after: Option<Lsn>,
    mode: ReplyMode,
    age_ms: u64,
    call: Call,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Proposal")]
struct ProposalLayout {
    #[serde(with = "RequestLayout")]
    request: Request,
    attempt: u32,
    locks: Vec<Lock>,
    facts: Vec<Fact>,
    prepares: Vec<Prepare>,
    lacks_space: bool,
}

pub fn to_stored_prepare(proposal: &Proposal) -> impl Serialize {
    #[derive(Serialize)]
    struct Stored<'a>(#[serde(with = "ProposalLayout")] &'a Proposal, Option<Lsn>);
    Stored(proposal, proposal.request.sent_after)
}

pub fn decode_prepare(value: &[u8]) -> Result<Proposal, DecodeError> {
    #[derive(Deserialize)]
    struct Stored(#[serde(with = "ProposalLayout")] Proposal);
    let (Stored(mut proposal), sent_after) = codec::decode_extended(value)?;
    proposal.request.sent_after = sent_after;
    Ok(proposal)
}
