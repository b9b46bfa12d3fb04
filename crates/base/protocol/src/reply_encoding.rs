//! Encodes a [`ServerMessage::Reply`](crate::ServerMessage::Reply) from borrowed parts, and copies
//! those that are encoded already.

use std::ops::Range;
use std::sync::Arc;

use crate::{CreditGrant, LogPosition, Outcome, ReplyClass, RequestId, Success, codec};

// The indexes of the variants `ServerMessage::Reply`, `Outcome::Succeeded` and `Success::Page`.
const REPLY_TAG: u8 = 0;
const SUCCEEDED_TAG: u8 = 1;
const PAGE_TAG: u8 = 3;

/// An [`Outcome`] in any form.
pub trait EncodeOutcome {
    fn get_class(&self) -> ReplyClass;

    /// Returns about the number of bytes that a reply must copy if that is large, and otherwise any small number.
    fn estimate_size(&self) -> usize;

    fn append_encoding(&self, buffer: &mut Vec<u8>);

    /// Returns where the encoding is, if a reply can keep it there.
    #[inline]
    fn as_shared(&self) -> Option<SharedOutcome<'_>> {
        None
    }
}

impl EncodeOutcome for Outcome {
    #[inline]
    fn get_class(&self) -> ReplyClass {
        match self {
            Self::Provisional(_) => ReplyClass::Provisional,
            Self::Succeeded(Success::Granted { .. }) => ReplyClass::IdGrant,
            Self::Succeeded(_) | Self::StripedRead(_) => ReplyClass::Succeeded,
            Self::Failed(_) => ReplyClass::Failed,
            Self::Lost | Self::Refused => ReplyClass::Lost,
        }
    }

    #[inline]
    fn estimate_size(&self) -> usize {
        match self {
            Self::Succeeded(Success::Page { entries, .. }) => entries.as_bytes().len(),
            _ => 0,
        }
    }

    fn append_encoding(&self, buffer: &mut Vec<u8>) {
        if let Self::Succeeded(Success::Page { entries, is_last }) = self {
            codec::encode_into(&(SUCCEEDED_TAG, PAGE_TAG, entries.len()), buffer);
            buffer.extend_from_slice(entries.as_bytes());
            codec::encode_into(is_last, buffer);
        } else {
            codec::encode_into(self, buffer);
        }
    }
}

/// An outcome that is encoded before its reply.
#[derive(Clone, Copy)]
pub struct EncodedOutcome<'a> {
    class: ReplyClass,
    bytes: &'a [u8],
}

impl<'a> EncodedOutcome<'a> {
    /// Replaces the contents of `buffer`.
    #[inline]
    pub fn new(outcome: &Outcome, buffer: &'a mut Vec<u8>) -> Self {
        buffer.clear();
        outcome.append_encoding(buffer);
        Self { class: outcome.get_class(), bytes: buffer }
    }
}

/// An outcome in a buffer with others.
#[derive(Clone, Copy)]
pub struct OutcomeLocation {
    pub class: ReplyClass,
    start: u32,
    end: u32,
}

impl OutcomeLocation {
    /// Appends the encoding of `outcome` to `buffer`.
    #[inline]
    pub fn append(outcome: &impl EncodeOutcome, buffer: &mut Vec<u8>) -> Self {
        let start = buffer.len() as u32;
        outcome.append_encoding(buffer);
        Self { class: outcome.get_class(), start, end: buffer.len() as u32 }
    }

    #[inline]
    pub fn to_range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    #[inline]
    pub fn get_outcome(self, buffer: &[u8]) -> EncodedOutcome<'_> {
        EncodedOutcome { class: self.class, bytes: &buffer[self.to_range()] }
    }
}

/// An outcome that one thread has encoded and another sends. The thread in between need not load its bytes.
#[derive(Clone, Copy)]
pub struct SharedOutcome<'a> {
    pub buffer: &'a Arc<Vec<u8>>,
    pub location: OutcomeLocation,
}

impl EncodeOutcome for SharedOutcome<'_> {
    #[inline]
    fn get_class(&self) -> ReplyClass {
        self.location.class
    }

    #[inline]
    fn estimate_size(&self) -> usize {
        0
    }

    fn append_encoding(&self, buffer: &mut Vec<u8>) {
        self.location.get_outcome(self.buffer).append_encoding(buffer);
    }

    #[inline]
    fn as_shared(&self) -> Option<SharedOutcome<'_>> {
        Some(*self)
    }
}

impl EncodeOutcome for EncodedOutcome<'_> {
    #[inline]
    fn get_class(&self) -> ReplyClass {
        self.class
    }

    #[inline]
    fn estimate_size(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    fn append_encoding(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self.bytes);
    }
}

/// Appends the server message with the [`Reply`](crate::Reply) that has these fields.
#[inline]
pub fn encode_reply(
    id: RequestId,
    position: LogPosition,
    outcome: &impl EncodeOutcome,
    grant: CreditGrant,
    buffer: &mut Vec<u8>,
) {
    codec::encode_into(&(REPLY_TAG, id, position), buffer);
    outcome.append_encoding(buffer);
    codec::encode_into(&grant, buffer);
}

#[test]
fn reply_from_parts_has_the_encoding_of_its_message() {
    use crate::*;
    let child = Child { id: InodeId(u64::MAX), kind: FileKind::File };
    let entry = DirectoryEntry { name: Name::new("name").unwrap(), child };
    let build_page =
        |count| Success::Page { entries: vec![entry.clone(); count].into(), is_last: count == 0 };
    let id = RequestId { client: ClientId(1 << 60), sequence: Sequence(300) };
    let position = LogPosition { term: Term(2), lsn: Lsn(70_000) };
    let grant = CreditGrant { change_percent: -3, queue_delay_ms: 500 };
    for outcome in [
        Outcome::Succeeded(build_page(0)),
        Outcome::Succeeded(build_page(200)),
        Outcome::Provisional(Success::Changed(child)),
        Outcome::Failed(Errno::ENOENT),
    ] {
        let (mut direct, mut copied, mut buffer) = (Vec::new(), Vec::new(), vec![9]);
        encode_reply(id, position, &outcome, grant, &mut direct);
        encode_reply(id, position, &EncodedOutcome::new(&outcome, &mut buffer), grant, &mut copied);
        let expected = codec::encode(&ServerMessage::Reply(Reply { id, position, outcome, grant }));
        assert_eq!([&direct, &copied], [&expected; 2]);
    }
}
