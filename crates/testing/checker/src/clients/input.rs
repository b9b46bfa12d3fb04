use std::time::Duration;

use flushline_history::{ClientEvent, Completion};
use flushline_protocol::{
    ClientId, Durability, Errno, InodeId, LogPosition, Notice, Operation, OperationKind, PathCall,
    PathCompletion, RequestId, ResolutionId, Sequence, ShardId, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::execution::WatchTransition;
use crate::request::{HistoryVersion, ProvisionalResult, Request, is_placeholder};

/// What the client checks need of a call.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Invocation {
    pub id: RequestId,
    pub kind: OperationKind,
    pub is_mutation: bool,
    pub is_async: bool,
    /// Its client has yet to assign the id of its new inode.
    pub lacks_id: bool,
    pub version: HistoryVersion,
    /// The origin. It means nothing for an fsync.
    pub shard: ShardId,
    /// The other shard that the arguments name, or else `shard`.
    pub other_shard: ShardId,
    /// The directory of which it needs every stripe, or else the default.
    pub striped_directory: InodeId,
    pub scheduled: Timestamp,
    /// Of its load process. Until its lane registers it, only among the processes of that lane.
    pub process_index: u32,
}

impl Invocation {
    /// Yields the shards that the arguments name, possibly more than once. An fsync names none.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        let stripes = self.iter_hidden_stripes().map(InodeId::shard);
        let shards = [self.shard, self.other_shard].into_iter().chain(stripes);
        shards.filter(|_| self.kind != OperationKind::Fsync)
    }

    fn new(
        id: RequestId,
        operation: &Operation,
        time: Timestamp,
        schedule_delay: Duration,
    ) -> Self {
        let shard = operation.origin_shard();
        let other_shard = match operation {
            Operation::Mkdir { id: inode, .. } | Operation::Link { inode, .. } => inode.shard(),
            Operation::Rename { new_parent, new_name, .. }
            | Operation::ReplaceExpected { new_parent, new_name, .. } => {
                new_parent.find_stripe(new_name).shard()
            }
            _ => shard,
        };
        let striped_directory = match *operation {
            Operation::Getattr { inode }
            | Operation::Readdir { directory: inode, .. }
            | Operation::Watch { directory: inode }
            | Operation::Unwatch { directory: inode }
            | Operation::Mkdir { id: inode, .. }
            | Operation::Setattr { inode, .. }
            | Operation::Setxattr { inode, .. }
            | Operation::Removexattr { inode, .. }
                if inode.is_striped() =>
            {
                inode
            }
            _ => InodeId::default(),
        };
        let scheduled = Timestamp(time.0.saturating_sub(schedule_delay.as_nanos() as u64));
        let (kind, is_mutation) = (operation.kind(), operation.is_mutation());
        Self {
            id,
            kind,
            is_mutation,
            is_async: false,
            lacks_id: false,
            version: Default::default(),
            shard,
            other_shard,
            striped_directory,
            scheduled,
            process_index: 0,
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
            Completion::TimedOut => Self::TimedOut,
            Completion::Evicted => Self::Evicted,
        }
    }

    pub fn get_position(self) -> Option<LogPosition> {
        if let Self::Replied(position, _) = self { Some(position) } else { None }
    }
}

/// A [`ClientEvent`] whose large part is already in the allocation that its shard receives. A
/// lane never reads that allocation, which is in the cache of another core.
pub(crate) enum ClientInput {
    Invoked {
        invocation: Invocation,
        request: Box<Request>,
    },
    Provisional {
        id: RequestId,
        result: Box<ProvisionalResult>,
    },
    Completed {
        id: RequestId,
        summary: CompletionSummary,
        completion: Box<Completion>,
    },
    FsyncInvoked(Invocation),
    Refused(Invocation),
    FsyncCompleted {
        id: RequestId,
        unsaved: Vec<Sequence>,
    },
    NoticeReceived(Box<Notice>),
    Died(ClientId),
    IdAssigned(RequestId, InodeId),
    Watch(ClientId, InodeId, WatchTransition),
    /// `process_index` counts among the processes of the lane.
    Stalled {
        duration: Duration,
        process_index: u32,
    },
    Resolved(RequestId, Box<Completion>),
    StripesRead(RequestId, Vec<LogPosition>),
    PathInvoked(ResolutionId, Box<PathCall>),
    PathCompleted(ResolutionId, Option<Box<PathCompletion>>),
    SentLate(RequestId),
}

impl ClientInput {
    #[inline]
    pub fn new(time: Timestamp, event: ClientEvent, version: &mut HistoryVersion) -> Option<Self> {
        Some(match event {
            ClientEvent::Invoked { id, mut call, durability, schedule_delay } => {
                let mut invocation = Invocation::new(id, &call.operation, time, schedule_delay);
                invocation.version = *version;
                invocation.lacks_id =
                    call.operation.iter_new_ids_mut().any(|id| is_placeholder(*id));
                invocation.is_async = durability == Durability::Async;
                Self::Invoked { invocation, request: Request::new(*version, id, call, time) }
            }
            ClientEvent::Provisional { id, position, success } => {
                let result = ProvisionalResult { time, position, result: Ok(success) };
                Self::Provisional { id, result: result.into() }
            }
            ClientEvent::Completed { id, completion } => Self::Completed {
                id,
                summary: CompletionSummary::new(&completion),
                completion: completion.into(),
            },
            ClientEvent::FsyncInvoked { id, schedule_delay } => {
                let fsync = Operation::Fsync { shard: ShardId(0) };
                Self::FsyncInvoked(Invocation::new(id, &fsync, time, schedule_delay))
            }
            ClientEvent::Refused { id, kind, shard, schedule_delay_ms } => {
                let delay = Duration::from_millis(schedule_delay_ms.into());
                let on_shard = Invocation::new(id, &Operation::Statfs { shard }, time, delay);
                let (is_mutation, version) = (kind.is_mutation(), *version);
                Self::Refused(Invocation { kind, is_mutation, version, ..on_shard })
            }
            ClientEvent::FsyncCompleted { id, unsaved } => Self::FsyncCompleted { id, unsaved },
            ClientEvent::NoticeReceived(notice) => Self::NoticeReceived(notice.into()),
            ClientEvent::Died(client) => Self::Died(client),
            ClientEvent::Resolved { id, completion } => Self::Resolved(id, completion.into()),
            ClientEvent::IdAssigned { id, inode } => Self::IdAssigned(id, inode),
            ClientEvent::WatchGap { client, directory } => {
                Self::Watch(client, directory, WatchTransition::Gap)
            }
            ClientEvent::WatchEnded { client, directory } => {
                Self::Watch(client, directory, WatchTransition::End)
            }
            ClientEvent::SentLate(id) => Self::SentLate(id),
            ClientEvent::Stalled(duration) => Self::Stalled { duration, process_index: 0 },
            ClientEvent::PathInvoked { id, call } => Self::PathInvoked(id, call),
            ClientEvent::PathCompleted { id, completion } => Self::PathCompleted(id, completion),
            ClientEvent::StripesRead { id, positions } => Self::StripesRead(id, positions),
            ClientEvent::SessionOpened(_) => {
                *version = HistoryVersion::Second;
                return None;
            }
            ClientEvent::SessionStarted(_) => {
                *version = HistoryVersion::Third;
                return None;
            }
            ClientEvent::SessionCreated(_) => {
                *version = HistoryVersion::Current;
                return None;
            }
        })
    }
}
