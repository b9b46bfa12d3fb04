//! The stored form of a prepare. A field that disk format 2 lacks follows all the others.

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{
    Call, Fact, Lock, Lsn, Prepare, Proposal, ReplyMode, Request, RequestId, Route,
    SelectiveAcknowledgement, Sequence,
};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Request", rename = "Request")]
struct RequestLayout {
    id: RequestId,
    #[serde(skip)]
    job: crate::JobTag,
    acknowledged_below: Sequence,
    #[serde(skip)]
    selective_acknowledgement: Option<Box<SelectiveAcknowledgement>>,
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
    #[serde(skip)]
    route: Route,
}

/// A [`Proposal`] without `job`, `sent_after`, `selective_acknowledgement` and `route`.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct StoredProposal(#[serde(with = "ProposalLayout")] pub Proposal);

impl Proposal {
    pub fn as_record(&self) -> impl Serialize {
        #[derive(Serialize)]
        struct Record<'a>(#[serde(with = "ProposalLayout")] &'a Proposal, Option<Lsn>, Route);
        Record(self, self.request.sent_after, self.route)
    }

    /// A record of disk format 4 ends before `first_shard`, one of release 0.2.0 before the route, and
    /// one of disk format 2 before `sent_after`.
    pub fn from_record(value: &[u8]) -> Result<Self, DecodeError> {
        let decode_without_route = |_| {
            codec::decode_extended(value)
                .map(|(stored, sent_after)| ((stored, sent_after, None, false), None))
        };
        let ((StoredProposal(mut proposal), sent_after, deciding_shard, is_parallel), first_shard) =
            codec::decode_extended(value).or_else(decode_without_route)?;
        proposal.request.sent_after = sent_after;
        proposal.route = Route { deciding_shard, is_parallel, first_shard };
        Ok(proposal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileTime, InodeId, Operation, ShardId};

    #[test]
    fn records_of_earlier_releases_decode_with_defaults() {
        let operation = Operation::Getattr { inode: InodeId::ROOT };
        let request = Request {
            id: RequestId::default(),
            job: Default::default(),
            acknowledged_below: Sequence(1),
            selective_acknowledgement: None,
            after: None,
            sent_after: Some(Lsn(7)),
            mode: ReplyMode::Sync,
            age_ms: 0,
            call: Call { caller: Default::default(), time: FileTime(0), operation },
        };
        let route = Route {
            deciding_shard: Some(ShardId(3)),
            is_parallel: true,
            first_shard: Some(ShardId(2)),
        };
        let (locks, facts, prepares) = Default::default();
        let mut proposal =
            Proposal { request, attempt: 0, locks, facts, prepares, lacks_space: false, route };
        let stored = StoredProposal(proposal.clone());
        let decode_record = |record: &[u8]| Proposal::from_record(record).unwrap();
        assert_eq!(decode_record(&codec::encode(&proposal.as_record())), proposal);
        proposal.route.first_shard = None;
        let record = codec::encode(&(&stored, Some(Lsn(7)), route.deciding_shard, true));
        assert_eq!(decode_record(&record), proposal);
        proposal.route = Route::default();
        assert_eq!(decode_record(&codec::encode(&(&stored, Some(Lsn(7))))), proposal);
        proposal.request.sent_after = None;
        assert_eq!(decode_record(&codec::encode(&stored)), proposal);
    }
}
