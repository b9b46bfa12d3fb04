//! The stored form of a prepare. A field that disk format 2 lacks follows all the others.

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{Call, Fact, Lock, Lsn, Prepare, Proposal, ReplyMode, Request, RequestId, Sequence};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Request", rename = "Request")]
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
#[serde(remote = "Proposal", rename = "Proposal")]
struct ProposalLayout {
    #[serde(with = "RequestLayout")]
    request: Request,
    attempt: u32,
    locks: Vec<Lock>,
    facts: Vec<Fact>,
    prepares: Vec<Prepare>,
    lacks_space: bool,
}

/// A [`Proposal`] without `sent_after`.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct StoredProposal(#[serde(with = "ProposalLayout")] pub Proposal);

impl Proposal {
    pub fn as_record(&self) -> impl Serialize {
        #[derive(Serialize)]
        struct Record<'a>(#[serde(with = "ProposalLayout")] &'a Proposal, Option<Lsn>);
        Record(self, self.request.sent_after)
    }

    pub fn from_record(value: &[u8]) -> Result<Self, DecodeError> {
        let (StoredProposal(mut proposal), sent_after) = codec::decode_extended(value)?;
        proposal.request.sent_after = sent_after;
        Ok(proposal)
    }
}
