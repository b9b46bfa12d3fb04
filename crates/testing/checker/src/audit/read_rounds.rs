//! `linearizability`: a leader answers a read only after a quorum has confirmed its leadership in a
//! round that started after the read arrived. A stale result would need a partition as well.

use std::time::Duration;

use flushline_protocol::{InodeId, ReadRound, RequestId, SnapshotId, Timestamp};
use rustc_hash::FxHashMap;

use crate::describe::describe_inode;

/// A refused read gets no reply. It is forgotten this long after its last copy arrived.
const MAX_READ_AGE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum ReadId {
    Request(RequestId),
    Stripe(InodeId, SnapshotId),
}

impl std::fmt::Display for ReadId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::Request(id) => id.fmt(formatter),
            Self::Stripe(stripe, snapshot) => {
                write!(formatter, "{}#{}", describe_inode(stripe), snapshot.number)
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct ArrivedRead {
    /// The latest round that had been sent when the first copy arrived.
    pub round: ReadRound,
    pub time: Timestamp,
    /// A reply may answer any of the copies.
    unanswered_count: u32,
}

#[derive(Default)]
pub(super) struct ReadRounds {
    pub sent: ReadRound,
    pub confirmed: ReadRound,
    reads: FxHashMap<ReadId, ArrivedRead>,
    next_expiry: Timestamp,
}

impl ReadRounds {
    #[inline]
    pub fn receive_read(&mut self, time: Timestamp, id: ReadId) {
        if time >= self.next_expiry {
            self.reads.retain(|_, read| time - read.time < MAX_READ_AGE);
            self.next_expiry = time + MAX_READ_AGE;
        }
        let read = self.reads.entry(id).or_insert(ArrivedRead {
            round: self.sent,
            time,
            unanswered_count: 0,
        });
        read.time = time;
        read.unanswered_count += 1;
    }

    pub fn is_pending(&self, id: ReadId) -> bool {
        self.reads.contains_key(&id)
    }

    #[inline]
    pub fn answer_read(&mut self, id: ReadId) -> Option<ArrivedRead> {
        let mut read = self.reads.remove(&id)?;
        read.unanswered_count -= 1;
        if read.unanswered_count > 0 {
            self.reads.insert(id, read);
        }
        Some(read)
    }
}
