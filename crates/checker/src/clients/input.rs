use std::time::Duration;

use flushline_history::{ClientEvent, Completion};
use flushline_protocol::{ClientId, Durability, Notice, RequestId, Sequence, Timestamp};

use crate::request::{ProvisionalResult, Request};

/// A [`ClientEvent`] whose large part is already in the allocation that its shard receives.
pub(crate) enum ClientInput {
    Invoked { request: Box<Request>, durability: Durability, schedule_delay: Duration },
    Provisional { id: RequestId, result: Box<ProvisionalResult> },
    Completed { id: RequestId, completion: Box<Completion> },
    FsyncInvoked { id: RequestId, schedule_delay: Duration },
    FsyncCompleted { id: RequestId, unsaved: Vec<Sequence> },
    NoticeReceived(Box<Notice>),
    Died(ClientId),
}

impl ClientInput {
    #[inline]
    pub fn new(time: Timestamp, event: ClientEvent) -> Self {
        match event {
            ClientEvent::Invoked { id, call, durability, schedule_delay } => {
                let request =
                    Request { id, call, invoked: time, provisional: None, completion: None };
                Self::Invoked { request: request.into(), durability, schedule_delay }
            }
            ClientEvent::Provisional { id, position, success } => {
                let result = ProvisionalResult { time, position, result: Ok(success) };
                Self::Provisional { id, result: result.into() }
            }
            ClientEvent::Completed { id, completion } => {
                Self::Completed { id, completion: completion.into() }
            }
            ClientEvent::FsyncInvoked { id, schedule_delay } => {
                Self::FsyncInvoked { id, schedule_delay }
            }
            ClientEvent::FsyncCompleted { id, unsaved } => Self::FsyncCompleted { id, unsaved },
            ClientEvent::NoticeReceived(notice) => Self::NoticeReceived(notice.into()),
            ClientEvent::Died(client) => Self::Died(client),
        }
    }
}
