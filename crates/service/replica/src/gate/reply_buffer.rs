//! The encoded replies of one connection that leave together.

use std::fmt;

use flushline_protocol::{
    ConnectionId, EncodeOutcome, LogPosition, Operation, ReplyClass, RequestId, ServerMessage,
    Timestamp, codec, encode_reply,
};

use crate::attempt::{Attempt, Requester};
use crate::credit_grant::GrantState;

/// Enough for a few replies. Most buffers of a sparse load have one.
const INITIAL_CAPACITY_BYTES: usize = 4 * TYPICAL_REPLY_BYTES;
const TYPICAL_REPLY_BYTES: usize = 80;

/// The parts of a reply. `outcome` is an [`EncodeOutcome`].
pub struct Reply<'a, O> {
    pub to: &'a Attempt,
    pub position: LogPosition,
    pub outcome: &'a O,
}

/// What the history and the counters need of a reply. Only [`ReplyBuffer::push_reply`] builds one,
/// from the values that it encodes.
#[derive(Clone, Copy)]
pub(crate) struct ReplySummary {
    pub id: RequestId,
    pub position: LogPosition,
    pub class: ReplyClass,
    pub arrival_time: Timestamp,
    pub is_mutation: bool,
    pub is_fsync: bool,
    size_bytes: u32,
}

#[derive(serde::Serialize)]
pub struct ReplyBuffer {
    connection: ConnectionId,
    bytes: Vec<u8>,
    #[serde(skip)]
    summaries: Vec<ReplySummary>,
}

impl ReplyBuffer {
    /// Has room for an outcome of `outcome_bytes`.
    pub(super) fn with_capacity(connection: ConnectionId, outcome_bytes: usize) -> Self {
        Self {
            connection,
            bytes: Vec::with_capacity(INITIAL_CAPACITY_BYTES + outcome_bytes),
            summaries: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.summaries.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn connection(&self) -> ConnectionId {
        self.connection
    }

    /// Yields the encoding of each [`ServerMessage`].
    pub fn iter_payloads(&self) -> impl Iterator<Item = &[u8]> {
        let mut bytes = &self.bytes[..];
        self.summaries.iter().map(move |summary| {
            bytes.split_off(..summary.size_bytes as usize).expect("the sizes add up to `bytes`")
        })
    }

    pub fn decode_messages(&self) -> impl Iterator<Item = ServerMessage> {
        self.iter_payloads().map(|payload| codec::decode(payload).expect("the gate has encoded it"))
    }

    pub(crate) fn summaries(&self) -> &[ReplySummary] {
        &self.summaries
    }

    pub(super) fn iter_requesters(&self) -> impl Iterator<Item = Requester> {
        self.summaries.iter().map(|reply| Requester { connection: self.connection, id: reply.id })
    }

    #[inline]
    pub(super) fn push_reply(&mut self, reply: Reply<impl EncodeOutcome>, grants: GrantState) {
        let Reply { to: Attempt { request, arrival_time, grant, .. }, position, outcome } = reply;
        let start = self.bytes.len();
        encode_reply(request.id, position, outcome, grants.limit_grant(*grant), &mut self.bytes);
        // A buffer with several replies will probably get many, and each growth copies it.
        if self.summaries.len() == self.summaries.capacity() && !self.is_empty() {
            self.bytes.reserve(3 * self.summaries.len() * TYPICAL_REPLY_BYTES);
            self.summaries.reserve(3 * self.summaries.len());
        }
        self.summaries.push(ReplySummary {
            id: request.id,
            position,
            class: outcome.get_class(),
            arrival_time: *arrival_time,
            is_mutation: request.call.operation.is_mutation(),
            is_fsync: matches!(request.call.operation, Operation::Fsync { .. }),
            size_bytes: (self.bytes.len() - start) as u32,
        });
    }

    /// Keeps the replies for which `predicate` holds. It gets the id and the encoded message of each.
    pub fn retain_replies(&mut self, mut predicate: impl FnMut(RequestId, &[u8]) -> bool) {
        let (mut read_offset, mut write_offset) = (0, 0);
        self.summaries.retain(|summary| {
            let size = summary.size_bytes as usize;
            let is_kept = predicate(summary.id, &self.bytes[read_offset..read_offset + size]);
            if is_kept {
                self.bytes.copy_within(read_offset..read_offset + size, write_offset);
                write_offset += size;
            }
            read_offset += size;
            is_kept
        });
        self.bytes.truncate(write_offset);
    }
}

impl fmt::Debug for ReplyBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}, ", self.connection)?;
        formatter.debug_list().entries(self.decode_messages()).finish()
    }
}
