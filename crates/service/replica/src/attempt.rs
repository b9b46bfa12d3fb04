//! A request on its way through a replica.

use flushline_protocol::{ConnectionId, CreditGrant, Request, RequestId, Timestamp};

/// One copy of a request. It stays in its batch, unless it must wait.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Attempt {
    pub connection: ConnectionId,
    /// When the first copy that is still unanswered reached the socket, on the driver's clock.
    pub arrival_time: Timestamp,
    /// Follows from its time in the admission queue.
    pub grant: CreditGrant,
    pub request: Box<Request>,
}

/// Where the answer to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Requester {
    pub connection: ConnectionId,
    pub id: RequestId,
}

impl Attempt {
    pub(crate) fn requester(&self) -> Requester {
        Requester { connection: self.connection, id: self.request.id }
    }
}
