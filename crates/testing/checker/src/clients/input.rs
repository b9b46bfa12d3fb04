//! What a lane needs of the events of a load process.

use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::{
    ClientId, Errno, InodeId, LogPosition, Operation, OperationKind, RequestId, Sequence, ShardId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::merge::Batch;
use crate::request::HistoryVersion;
use crate::rule::Findings;

/// What the client checks need of a call.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Invocation {
    pub id: RequestId,
    pub kind: OperationKind,
    pub is_mutation: bool,
    pub is_async: bool,
    /// Its client has yet to assign the id of its new inode.
    pub lacks_id: bool,
    /// Its client saves the handle of a cached open by itself. That follows no provisional mutation.
    pub is_handle_request: bool,
    pub version: HistoryVersion,
    /// The origin. It means nothing for an fsync.
    pub shard: ShardId,
    /// The other shard that the arguments name, or else `shard`.
    pub other_shard: ShardId,
    /// The directory of which it needs every stripe, or else the default.
    pub striped_directory: InodeId,
    pub scheduled: Timestamp,
    /// Of its load process.
    pub process_index: u32,
    /// Of its client, among those of its load process.
    pub session_index: u32,
}

impl Invocation {
    /// Yields the shards that the arguments name, possibly more than once. An fsync names none.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        let stripes = self.iter_hidden_stripes().map(InodeId::shard);
        let shards = [self.shard, self.other_shard].into_iter().chain(stripes);
        shards.filter(|_| self.kind != OperationKind::Fsync)
    }

    /// Whether it may have to wait for the earlier mutations of its client.
    pub fn is_ordered(&self) -> bool {
        self.is_mutation || self.kind == OperationKind::Fsync
    }

    #[inline]
    pub(super) fn new(
        (process_index, session_index): (u32, u32),
        id: RequestId,
        operation: &Operation,
        time: Timestamp,
        schedule_delay: Duration,
    ) -> Self {
        let shard = operation.origin_shard();
        let other_shard = match operation {
            Operation::Mkdir { id: inode, .. }
            | Operation::MkdirWithUmask { id: inode, .. }
            | Operation::Link { inode, .. } => inode.shard(),
            Operation::Rename { new_parent, new_name, .. }
            | Operation::ReplaceExpected { new_parent, new_name, .. } => {
                new_parent.find_stripe(new_name).shard()
            }
            _ => shard,
        };
        let striped_directory = super::stripes::find_striped_directory(operation);
        let scheduled = Timestamp(time.0.saturating_sub(schedule_delay.as_nanos() as u64));
        let (kind, is_mutation) = (operation.kind(), operation.is_mutation());
        Self {
            id,
            kind,
            is_mutation,
            is_async: false,
            lacks_id: false,
            is_handle_request: false,
            version: Default::default(),
            shard,
            other_shard,
            striped_directory,
            scheduled,
            process_index,
            session_index,
        }
    }

    pub fn iter_hidden_stripes(&self) -> impl Iterator<Item = InodeId> + use<> {
        self.striped_directory.iter_stripes().skip(1)
    }
}

/// What the client checks need of a [`Completion`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CompletionSummary {
    Replied(LogPosition, Option<Errno>),
    Lost,
    NotSent,
    Refused,
    RefusedByShard,
    TimedOut,
    Evicted,
}

impl CompletionSummary {
    pub fn new(completion: &Completion) -> Self {
        match *completion {
            Completion::Finished { position, ref result } => {
                Self::Replied(position, result.as_ref().err().copied())
            }
            Completion::Listed { position, .. } => Self::Replied(position, None),
            Completion::Lost => Self::Lost,
            Completion::NotSent => Self::NotSent,
            Completion::Refused => Self::Refused,
            Completion::RefusedByShard => Self::RefusedByShard,
            Completion::TimedOut => Self::TimedOut,
            Completion::Evicted => Self::Evicted,
        }
    }

    pub fn is_unsent(self) -> bool {
        matches!(self, Self::NotSent | Self::Refused)
    }

    pub fn get_position(self) -> Option<LogPosition> {
        if let Self::Replied(position, _) = self { Some(position) } else { None }
    }
}

/// Identifies a pending operation of one load process. A later operation reuses it.
#[derive(Clone, Copy)]
pub(crate) struct Slot(pub u32);

impl Slot {
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// An event without its arguments and results, which go to its shard.
pub(crate) enum ClientInput {
    /// Also of an fsync. The lane sets `is_named` if a server's event of the same window names it.
    Invoked {
        slot: Slot,
        is_named: bool,
        invocation: Invocation,
    },
    IdAssigned(Slot, InodeId),
    SentLate(Slot),
    Provisional(Slot),
    /// A provisional reply that also completes its operation.
    TraversedProvisionally(Slot, LogPosition),
    Completed(Slot, CompletionSummary),
    /// Follows the completion of the grant.
    IdsGranted {
        shard: ShardId,
        first: InodeId,
        count: u32,
    },
    /// With the index of the session.
    Resolved(RequestId, u32, Box<Completion>),
    FsyncCompleted(Slot, Vec<Sequence>),
    /// With the index of the session, if the client has invoked an operation.
    Died(ClientId, Option<u32>),
    Stalled(Duration),
}

impl ClientInput {
    /// Returns the slot of a frequent event of one operation.
    #[inline]
    pub fn get_slot(&self) -> Option<Slot> {
        match *self {
            Self::Invoked { slot, .. }
            | Self::IdAssigned(slot, _)
            | Self::SentLate(slot)
            | Self::Provisional(slot)
            | Self::Completed(slot, _) => Some(slot),
            _ => None,
        }
    }
}

/// One window of one load process.
#[derive(Default)]
pub(crate) struct LaneBatch {
    pub inputs: Batch<ClientInput>,
    /// Those that have not invoked an operation before.
    pub new_clients: Vec<ClientId>,
    /// Of the cached results and the dead clients.
    pub counts: crate::OperationCounts,
    pub findings: Findings,
}
