//! What a client recorded about one operation.

use flushline_history::Completion;
use flushline_protocol::{Call, InodeId, LogPosition, OperationResult, RequestId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::describe::{describe_completion, describe_operation, describe_result};
use crate::{Actor, Step};

/// Selects the semantics that a history's service promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum HistoryVersion {
    /// Its client streams have no event for the start of a session.
    #[default]
    First,
    /// They have `SessionOpened`. Every setattr of a striped directory writes all stripes.
    Second,
    /// They have `SessionStarted`. Stripes count no imports, and their ctimes can decrease.
    Third,
    /// They have `SessionCreated`. Any writer of a sticky directory may change its `user.` attributes.
    Fourth,
    /// They have `SessionEstablished`.
    Current,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub version: HistoryVersion,
    pub id: RequestId,
    pub call: Call,
    pub invoked: Timestamp,
    /// Its result merges all stripes of a directory, so no single shard can check it.
    pub is_snapshot: bool,
    pub provisional: Option<Box<ProvisionalResult>>,
    /// A client that dies or never finishes counts as having timed out.
    pub completion: Option<(Timestamp, Completion)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProvisionalResult {
    pub time: Timestamp,
    pub position: LogPosition,
    pub result: OperationResult,
}

/// Whether the client library replaces `id` by a granted one.
pub(crate) fn is_placeholder(id: InodeId) -> bool {
    id.to_granted().number() == 0 || id.0 == u64::MAX
}

/// Returns the position of the reply, if the operation got a result.
pub(crate) fn get_reply_position(completion: &Completion) -> Option<LogPosition> {
    match completion {
        Completion::Finished { position, .. } | Completion::Listed { position, .. } => {
            Some(*position)
        }
        _ => None,
    }
}

impl Request {
    pub fn new(version: HistoryVersion, id: RequestId, call: Call, invoked: Timestamp) -> Self {
        Self { version, id, call, invoked, is_snapshot: false, provisional: None, completion: None }
    }

    /// Replaces the first placeholder of the call.
    pub fn assign_id(&mut self, inode: InodeId) {
        if let Some(placeholder) =
            self.call.operation.iter_new_ids_mut().find(|id| is_placeholder(**id))
        {
            *placeholder = inode;
        }
    }

    /// Returns the completion that confirms the provisional result as saved at `position`.
    pub fn build_confirmation(&self, position: LogPosition) -> Completion {
        let reply = self.provisional.as_ref().expect("only a provisional result is confirmed");
        Completion::Finished { position, result: reply.result.clone() }
    }

    /// Returns when the client received a saved result, and its position.
    pub fn get_acknowledgement(&self) -> Option<(Timestamp, LogPosition)> {
        let (time, completion) = self.completion.as_ref()?;
        Some((*time, get_reply_position(completion)?))
    }

    pub fn describe_call(&self) -> String {
        format!("{} ({})", self.id, describe_operation(&self.call.operation))
    }

    pub fn explain_invocation(&self) -> Step {
        Step::new(self.invoked, Actor::Client(self.id.client), self.describe_call())
            .with_peer(Actor::Shard(self.call.operation.origin_shard()))
    }

    /// Shows the invocation and every reply.
    pub fn explain_exchange(&self) -> Vec<Step> {
        let (id, client) = (self.id, Actor::Client(self.id.client));
        let shard = Actor::Shard(self.call.operation.origin_shard());
        let provisional = self.provisional.as_deref().map(|provisional| {
            let ProvisionalResult { time, position, result } = provisional;
            let text = format!("{id} provisionally at {position}: {}", describe_result(result));
            Step::new(*time, shard, text).with_peer(client)
        });
        let completion = self.completion.as_ref().map(|(time, completion)| {
            let text = describe_completion(completion);
            match get_reply_position(completion) {
                Some(position) => {
                    Step::new(*time, shard, format!("{id} at {position}: {text}")).with_peer(client)
                }
                None => Step::new(*time, client, format!("{id}: {text}")),
            }
        });
        [Some(self.explain_invocation()), provisional, completion].into_iter().flatten().collect()
    }
}
