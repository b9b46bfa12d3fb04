//! The requests of one read or datagram, as they arrived.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{ClientId, JobTag, ReplyMode, Request, RequestId};

/// The first byte of an encoded [`ClientMessage::Request`](crate::ClientMessage::Request).
const REQUEST_TAG: u8 = 0;
/// The budget of a server's iteration can end only between two batches.
const MAX_REQUEST_COUNT: usize = 128;

/// Consecutive requests of one connection. They are not validated until they are decoded.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RequestBatch {
    /// Each encoded [`Request`] follows its length as a little-endian `u32`.
    bytes: Vec<u8>,
    request_count: usize,
}

impl RequestBatch {
    /// Whether the encoded client message `payload` claims to be a request.
    pub fn is_request(payload: &[u8]) -> bool {
        payload.first() == Some(&REQUEST_TAG)
    }

    /// Adds the encoded client message `payload`, which must satisfy [`Self::is_request`].
    #[inline]
    pub fn push_payload(&mut self, payload: &[u8]) {
        let [REQUEST_TAG, request @ ..] = payload else { panic!("payload is not a request") };
        self.push_encoded(request);
    }

    /// Adds a result of [`Self::read_encoded`].
    #[inline]
    pub fn push_encoded(&mut self, request: &[u8]) {
        self.bytes.reserve(size_of::<u32>() + request.len());
        self.bytes.extend_from_slice(&(request.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(request);
        self.request_count += 1;
    }

    pub fn request_count(&self) -> usize {
        self.request_count
    }

    /// Whether further requests should start another batch.
    pub fn is_full(&self) -> bool {
        self.request_count >= MAX_REQUEST_COUNT
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the encoding of the [`Request`] at `offset`, which starts at 0, and advances `offset`.
    #[inline]
    pub fn read_encoded(&self, offset: &mut usize) -> Option<&[u8]> {
        let (length, remainder) = self.bytes.get(*offset..)?.split_first_chunk()?;
        let request = remainder.get(..u32::from_le_bytes(*length) as usize)?;
        *offset += length.len() + request.len();
        Some(request)
    }

    /// Returns the id of the request `encoded`, unless that is invalid.
    #[inline]
    pub fn read_id(encoded: &[u8]) -> Option<RequestId> {
        Some(codec::decode_prefix(encoded).ok()?.0)
    }

    /// Returns the job of the request `encoded`, and decodes no operation. A replay, which was already
    /// executed once, has none, and neither has an invalid request.
    pub fn read_job(encoded: &[u8]) -> Option<JobTag> {
        let (request, _) = codec::decode_prefix::<Request<u32>>(encoded).ok()?;
        // A call starts with the uid of its caller.
        let Request { job, mode, call: uid, .. } = request;
        let job = if job.is_empty() { JobTag::from_uid(uid) } else { job };
        (!matches!(mode, ReplyMode::Replay { .. })).then_some(job)
    }

    fn iter_encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut offset = 0;
        std::iter::from_fn(move || self.read_encoded(&mut offset))
    }

    pub fn decode_requests(&self) -> impl Iterator<Item = Result<Request, DecodeError>> {
        self.iter_encoded().map(codec::decode)
    }

    /// Yields the sender of each request, and decodes nothing else.
    pub fn iter_clients(&self) -> impl Iterator<Item = ClientId> {
        self.iter_encoded().filter_map(|request| Some(codec::decode_prefix(request).ok()?.0))
    }
}

impl fmt::Debug for RequestBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.decode_requests()).finish()
    }
}

#[test]
fn batch_returns_the_requests_that_were_encoded_as_messages() {
    use crate::{Call, ClientMessage, InodeId, Operation, Sequence};
    let requests = [7, u64::MAX].map(|client| Request {
        id: RequestId { client: ClientId(client), sequence: Sequence(1) },
        job: Default::default(),
        acknowledged_below: Sequence(1),
        selective_acknowledgement: None,
        after: None,
        sent_after: None,
        mode: ReplyMode::Sync,
        age_ms: 0,
        call: Call {
            caller: Default::default(),
            time: Default::default(),
            operation: Operation::Getattr { inode: InodeId::ROOT },
        },
    });
    let mut batch = RequestBatch::default();
    for request in requests.clone() {
        batch.push_payload(&codec::encode(&ClientMessage::Request(request)));
    }
    assert!(batch.decode_requests().map(Result::unwrap).eq(requests));
    assert!(batch.iter_clients().eq([7, u64::MAX].map(ClientId)));
    assert!(!RequestBatch::is_request(&codec::encode(&ClientMessage::FindLeader)));
}
