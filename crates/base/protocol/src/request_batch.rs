//! The requests of one read or datagram, as they arrived.

use std::collections::VecDeque;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::cpu_cache::prefetch_value;
use crate::{ClientId, JobTag, ReplyMode, Request, RequestId};

/// The first byte of an encoded [`ClientMessage::Request`](crate::ClientMessage::Request).
const REQUEST_TAG: u8 = 0;
/// The budget of a server's iteration can end only between two batches.
const MAX_REQUEST_COUNT: usize = 128;
/// Enough to hide the latency of another core's cache.
const PREFETCH_DISTANCE: usize = 8;

/// Consecutive requests of one connection. They are not validated until they are decoded.
///
/// An *offset* names a request. It starts at 0, and the methods that take it advance it to the next request.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RequestBatch {
    /// Each encoded [`Request`] follows its length as a little-endian `u32`.
    bytes: Vec<u8>,
    request_count: usize,
    /// The requests from `decoded_offset` on, or some of the first of them. The skipped fields only save time: no
    /// result depends on them.
    #[serde(skip)]
    decoded: VecDeque<DecodedRequest>,
    #[serde(skip)]
    decoded_offset: usize,
    /// See [`Self::get_common_job`].
    #[serde(skip)]
    common_job: Option<JobTag>,
}

#[derive(Clone)]
struct DecodedRequest {
    /// It stays at one address from its decoding to its reply, so no other thread has to copy it.
    request: Box<Request>,
    client: ClientId,
    /// Of its encoding.
    size_bytes: u32,
}

/// What a queue needs of a request.
pub struct RequestHeader {
    pub id: RequestId,
    /// A replay, which was already executed once, has none.
    pub job: Option<JobTag>,
}

impl RequestHeader {
    #[inline]
    fn new<C>(request: &Request<C>, uid: u32) -> Self {
        let job = (!matches!(request.mode, ReplyMode::Replay { .. })).then(|| {
            if request.job.is_empty() { JobTag::from_uid(uid) } else { request.job.clone() }
        });
        Self { id: request.id, job }
    }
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
        self.common_job = None;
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

    /// Returns the encoding of the [`Request`] at `offset`.
    #[inline]
    pub fn read_encoded(&self, offset: &mut usize) -> Option<&[u8]> {
        let (length, remainder) = self.bytes.get(*offset..)?.split_first_chunk()?;
        let request = remainder.get(..u32::from_le_bytes(*length) as usize)?;
        *offset += length.len() + request.len();
        Some(request)
    }

    /// Decodes the requests up to the first invalid one, so that the thread that takes them need not.
    pub fn decode_ahead(&mut self) {
        let mut decoded = VecDeque::with_capacity(self.request_count);
        decoded.extend(self.iter_encoded().map_while(|encoded| {
            let request: Box<Request> = codec::decode(encoded).ok()?;
            let (client, size_bytes) = (request.id.client, encoded.len() as u32);
            Some(DecodedRequest { request, client, size_bytes })
        }));
        (self.decoded, self.decoded_offset) = (decoded, 0);
        self.common_job = self.find_common_job();
    }

    fn find_common_job(&self) -> Option<JobTag> {
        let mut jobs = self.iter_headers(0).map(|header| header?.job);
        jobs.next()?.filter(|first| jobs.all(|job| job.as_ref() == Some(first)))
    }

    /// Returns the job of all requests, if [`Self::decode_ahead`] has found that they have the same.
    pub fn get_common_job(&self) -> Option<&JobTag> {
        self.common_job.as_ref()
    }

    /// Loads into the CPU cache the first requests that [`Self::take_request`] will return.
    #[inline]
    pub fn prefetch_requests(&self) {
        self.decoded.iter().take(PREFETCH_DISTANCE).for_each(|it| prefetch_value(&*it.request));
    }

    /// Yields all requests of a new batch, unless one is invalid. They are not decoded again when they are taken.
    pub fn decode_all(&mut self) -> Option<impl Iterator<Item = &Request>> {
        if self.decoded.len() != self.request_count {
            self.decode_ahead();
        }
        let requests = self.decoded.iter().map(|decoded| &*decoded.request);
        (requests.len() == self.request_count).then_some(requests)
    }

    #[inline]
    fn take_decoded(&mut self, offset: usize) -> Option<DecodedRequest> {
        let item = self.decoded.pop_front_if(|_| offset == self.decoded_offset)?;
        self.decoded_offset += size_of::<u32>() + item.size_bytes as usize;
        Some(item)
    }

    /// Returns the request at `offset`, and the size of its encoding.
    #[inline]
    pub fn take_request(
        &mut self,
        offset: &mut usize,
    ) -> Option<Result<(Box<Request>, usize), DecodeError>> {
        if let Some(DecodedRequest { request, size_bytes, .. }) = self.take_decoded(*offset) {
            self.decoded.get(PREFETCH_DISTANCE - 1).inspect(|next| prefetch_value(&*next.request));
            *offset = self.decoded_offset;
            return Some(Ok((request, size_bytes as usize)));
        }
        let encoded = self.read_encoded(offset)?;
        Some(codec::decode(encoded).map(|request| (request, encoded.len())))
    }

    /// Appends the request at `offset` to `destination`, or else skips it.
    pub fn move_request(&mut self, offset: &mut usize, destination: Option<&mut Self>) {
        let decoded = self.take_decoded(*offset);
        if let Some((encoded, destination)) = self.read_encoded(offset).zip(destination) {
            let is_decoded = destination.decoded.len() == destination.request_count;
            destination.decoded.extend(decoded.filter(|_| is_decoded));
            destination.push_encoded(encoded);
        }
    }

    /// Returns an empty batch with room for about `request_count` requests like those of this one.
    pub fn create_part(&self, request_count: usize) -> Self {
        let size_bytes = request_count * self.bytes.len().div_ceil(self.request_count.max(1));
        Self {
            bytes: Vec::with_capacity(size_bytes),
            decoded: VecDeque::with_capacity(request_count.min(self.decoded.len())),
            ..Self::default()
        }
    }

    /// Yields the header of each request from `offset` on, unless that is invalid. It decodes no operation.
    pub fn iter_headers(&self, mut offset: usize) -> impl Iterator<Item = Option<RequestHeader>> {
        let decoded_count = if offset == self.decoded_offset { self.decoded.len() } else { 0 };
        let mut decoded = self.decoded.range(..decoded_count);
        std::iter::from_fn(move || {
            if let Some(DecodedRequest { request, size_bytes, .. }) = decoded.next() {
                offset += size_of::<u32>() + *size_bytes as usize;
                return Some(Some(RequestHeader::new(request, request.call.caller.uid)));
            }
            // A call starts with the uid of its caller.
            let prefix = codec::decode_prefix::<Request<u32>>(self.read_encoded(&mut offset)?);
            Some(prefix.ok().map(|(request, _)| RequestHeader::new(&request, request.call)))
        })
    }

    /// Returns the id of the request `encoded`, unless that is invalid.
    #[inline]
    pub fn read_id(encoded: &[u8]) -> Option<RequestId> {
        Some(codec::decode_prefix(encoded).ok()?.0)
    }

    fn iter_encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut offset = 0;
        std::iter::from_fn(move || self.read_encoded(&mut offset))
    }

    pub fn decode_requests(&self) -> impl Iterator<Item = Result<Request, DecodeError>> {
        self.iter_encoded().map(codec::decode)
    }

    /// Yields the sender of each request of a new batch, and decodes nothing else.
    pub fn iter_clients(&self) -> impl Iterator<Item = ClientId> {
        let decoded_count = self.decoded.len();
        let others =
            self.iter_encoded().skip(decoded_count).take(self.request_count - decoded_count);
        let others = others.filter_map(|request| Some(codec::decode_prefix(request).ok()?.0));
        self.decoded.iter().map(|decoded| decoded.client).chain(others)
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
    assert!(batch.decode_requests().map(Result::unwrap).eq(requests.clone()));
    for decodes_ahead in [false, true] {
        let (mut source, mut part, mut offset) = (batch.clone(), batch.create_part(1), 0);
        if decodes_ahead {
            source.decode_ahead();
        }
        let headers = source.iter_headers(0).flatten().map(|header| (header.id, header.job));
        assert!(headers.eq(requests.iter().map(|it| (it.id, Some(JobTag::from_uid(0))))));
        assert!(source.iter_clients().eq([7, u64::MAX].map(ClientId)));
        assert_eq!(source.get_common_job().cloned(), decodes_ahead.then(|| JobTag::from_uid(0)));
        assert_eq!(*source.take_request(&mut offset).unwrap().unwrap().0, requests[0]);
        source.move_request(&mut offset, Some(&mut part));
        assert!(source.take_request(&mut offset).is_none());
        assert_eq!(part.decoded.len(), usize::from(decodes_ahead));
        assert_eq!(*part.take_request(&mut 0).unwrap().unwrap().0, requests[1]);
        assert_eq!(*source.take_request(&mut 0).unwrap().unwrap().0, requests[0]);
    }
    let [other, _] = requests;
    let other = Request { job: JobTag::from_uid(1), ..other };
    batch.push_payload(&codec::encode(&ClientMessage::Request(other)));
    batch.decode_ahead();
    assert_eq!(batch.get_common_job(), None);
    assert!(!RequestBatch::is_request(&codec::encode(&ClientMessage::FindLeader)));
}
