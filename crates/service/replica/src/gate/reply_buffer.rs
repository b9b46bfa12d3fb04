//! The replies of one connection that leave together.
//!
//! The buffer has only their outcomes, or shares those with the reader thread that encoded them. The thread that
//! sends the replies adds the rest.

use std::fmt;
use std::sync::Arc;

use flushline_protocol::{
    ConnectionId, CreditGrant, EncodeOutcome, LogPosition, Operation, OutcomeLocation, RequestId,
    ServerMessage, SharedOutcome, Timestamp, codec, encode_reply,
};
use smallvec::SmallVec;

use crate::attempt::{Attempt, Requester};
use crate::credit_grant::GrantState;

/// Enough for a few outcomes. Most buffers of a sparse load have one.
const INITIAL_CAPACITY_BYTES: usize = 256;
/// What a reply adds to its outcome.
const TYPICAL_HEADER_BYTES: usize = 20;

/// The parts of a reply. `outcome` is an [`EncodeOutcome`].
pub struct Reply<'a, O> {
    pub to: &'a Attempt,
    pub position: LogPosition,
    pub outcome: &'a O,
}

/// Both the message and its history event are derived from it.
#[derive(Clone, Copy)]
pub(crate) struct ReplySummary {
    pub id: RequestId,
    pub position: LogPosition,
    pub outcome: OutcomeLocation,
    pub arrival_time: Timestamp,
    pub is_mutation: bool,
    pub is_fsync: bool,
    grant: CreditGrant,
    /// Zero if the outcome is in [`ReplyBuffer::outcomes`], and otherwise one above its index in `shared_outcomes`.
    source: u32,
}

pub struct ReplyBuffer {
    connection: ConnectionId,
    outcomes: Vec<u8>,
    shared_outcomes: SmallVec<[Arc<Vec<u8>>; 4]>,
    summaries: Vec<ReplySummary>,
}

impl ReplyBuffer {
    pub(super) fn new(connection: ConnectionId) -> Self {
        Self {
            connection,
            outcomes: Vec::new(),
            shared_outcomes: SmallVec::new(),
            summaries: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.summaries.is_empty()
    }

    pub fn reply_count(&self) -> usize {
        self.summaries.len()
    }

    /// An estimate.
    pub(crate) fn size_bytes(&self) -> usize {
        self.summaries
            .iter()
            .map(|reply| TYPICAL_HEADER_BYTES + reply.outcome.to_range().len())
            .sum()
    }

    pub fn connection(&self) -> ConnectionId {
        self.connection
    }

    /// Appends the encoding of the [`ServerMessage`] at `index`.
    #[inline]
    pub fn encode_message(&self, index: usize, buffer: &mut Vec<u8>) {
        let ReplySummary { id, position, outcome, grant, source, .. } = self.summaries[index];
        let shared = source.checked_sub(1).map(|index| &*self.shared_outcomes[index as usize]);
        encode_reply(
            id,
            position,
            &outcome.get_outcome(shared.unwrap_or(&self.outcomes)),
            grant,
            buffer,
        );
    }

    /// Yields the encoding of each [`ServerMessage`].
    pub fn encode_messages(&self) -> impl Iterator<Item = Vec<u8>> {
        self.summaries.iter().enumerate().map(|(index, reply)| {
            let mut payload =
                Vec::with_capacity(2 * TYPICAL_HEADER_BYTES + reply.outcome.to_range().len());
            self.encode_message(index, &mut payload);
            payload
        })
    }

    pub fn decode_messages(&self) -> impl Iterator<Item = ServerMessage> {
        self.encode_messages()
            .map(|payload| codec::decode(&payload).expect("the gate has encoded it"))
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
        let (outcome, source) = match outcome.as_shared() {
            Some(SharedOutcome { buffer, location }) => {
                if !self.shared_outcomes.last().is_some_and(|last| Arc::ptr_eq(last, buffer)) {
                    self.shared_outcomes.push(Arc::clone(buffer));
                }
                (location, self.shared_outcomes.len() as u32)
            }
            None => {
                if self.outcomes.is_empty() {
                    self.outcomes.reserve(INITIAL_CAPACITY_BYTES + outcome.estimate_size());
                }
                (OutcomeLocation::append(outcome, &mut self.outcomes), 0)
            }
        };
        // A buffer with several replies will probably get many, and each growth copies it.
        if self.summaries.len() == self.summaries.capacity() && !self.is_empty() {
            self.outcomes.reserve(3 * self.outcomes.len().min(4 * INITIAL_CAPACITY_BYTES));
            self.summaries.reserve(3 * self.summaries.len());
        }
        self.summaries.push(ReplySummary {
            id: request.id,
            position,
            outcome,
            arrival_time: *arrival_time,
            is_mutation: request.call.operation.is_mutation(),
            is_fsync: matches!(request.call.operation, Operation::Fsync { .. }),
            grant: grants.limit_grant(*grant),
            source,
        });
    }

    /// Keeps the replies for which `predicate` holds. It gets this buffer and the index of each.
    pub fn retain_replies(&mut self, mut predicate: impl FnMut(&Self, usize) -> bool) {
        let mut kept_count = 0;
        for index in 0..self.summaries.len() {
            if predicate(self, index) {
                self.summaries[kept_count] = self.summaries[index];
                kept_count += 1;
            }
        }
        self.summaries.truncate(kept_count);
    }
}

impl serde::Serialize for ReplyBuffer {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::with_capacity(2 * self.size_bytes());
        (0..self.reply_count()).for_each(|index| self.encode_message(index, &mut bytes));
        (self.connection, bytes::Bytes::from(bytes)).serialize(serializer)
    }
}

impl fmt::Debug for ReplyBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}, ", self.connection)?;
        formatter.debug_list().entries(self.decode_messages()).finish()
    }
}
