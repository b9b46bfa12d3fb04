//! Records a history at the public API of a client core, outside the code under test.
//!
//! Calls are recorded as the application made them, and results as it received them. The core
//! contributes only witnesses that the checker verifies: log positions, the inode ids that it sends,
//! and the requests that it issues by itself.

use std::time::Duration;

use flushline_client_core::{
    ClientCore, Config, ConnectionGroup, CoreHost, Failure, Output, Response, WatchEvent,
    is_placeholder,
};
use flushline_protocol::{
    Call, ClientEvent, ClientId, ClientMessage, Completion, Durability, LogPosition, Operation,
    OperationKind, OutputQueue, ReplyMode, RequestId, Success, Timestamp,
};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

const MIN_LATE_AGE_MS: u64 = 1000;

/// A [`ClientCore`] that emits [`Output::Record`] for every call and result.
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub struct RecordedCore<T> {
    /// Gives a driver the methods that need no record.
    #[deref]
    #[deref_mut]
    core: ClientCore<T>,
    outputs: OutputQueue<Output<T>>,
    schedule_delay: Duration,
    /// The calls with placeholders that have not been sent, with the indexes of those among their new ids.
    unassigned_calls: FxHashMap<RequestId, SmallVec<[usize; 2]>>,
    /// What the application was told of each unsettled mutation.
    provisional_results: FxHashMap<RequestId, Success>,
    /// The operations with a [`ClientEvent::SentLate`] and without a result.
    late_requests: FxHashSet<RequestId>,
    error_position: LogPosition,
    /// Enables [`Self::refuse_if_full`], which makes a refusal several times cheaper
    /// (`journal/load-cost.md`). Leave it off if the calls will be replayed from their records.
    pub has_compact_refusals: bool,
}

impl<T> RecordedCore<T> {
    pub fn new(config: Config) -> Self {
        Self {
            core: ClientCore::new(Config { is_recording: true, ..config }),
            outputs: OutputQueue::default(),
            schedule_delay: Duration::ZERO,
            unassigned_calls: FxHashMap::default(),
            provisional_results: FxHashMap::default(),
            late_requests: FxHashSet::default(),
            error_position: LogPosition::default(),
            has_compact_refusals: false,
        }
    }

    pub fn open_session(&mut self, client: ClientId, group: ConnectionGroup) {
        self.record_event(ClientEvent::SessionCreated(client));
        self.core.open_session(client, group);
    }

    pub fn abandon_session(&mut self, client: ClientId) {
        self.core.abandon_session(client);
        self.drain_core();
        self.unassigned_calls.retain(|id, _| id.client != client);
        self.provisional_results.retain(|id, _| id.client != client);
        self.late_requests.retain(|id| id.client != client);
        self.record_event(ClientEvent::Died(client));
    }

    pub fn set_schedule_delay(&mut self, schedule_delay: Duration) {
        self.schedule_delay = schedule_delay;
        self.core.set_schedule_delay(schedule_delay);
    }

    pub fn submit(
        &mut self,
        now: Timestamp,
        client: ClientId,
        mut call: Call,
        durability: Durability,
        context: T,
    ) -> RequestId {
        self.drain_core();
        let id = self.core.submit(now, client, call.clone(), durability, context);
        let new_ids = call.operation.iter_new_ids_mut().enumerate();
        let indexes = SmallVec::from_iter(
            new_ids.filter_map(|(index, inode)| is_placeholder(*inode).then_some(index)),
        );
        if !indexes.is_empty() {
            self.unassigned_calls.insert(id, indexes);
        }
        let schedule_delay = self.schedule_delay;
        self.record_event(ClientEvent::Invoked { id, call, durability, schedule_delay });
        id
    }

    /// Like [`ClientCore::refuse_if_full`]. After `None`, [`Self::submit`] may still be refused.
    pub fn refuse_if_full(
        &mut self,
        now: Timestamp,
        client: ClientId,
        operation: &Operation,
    ) -> Option<RequestId> {
        let kind = operation.kind();
        // The checker follows a subscription from its invocations.
        if !self.has_compact_refusals
            || matches!(kind, OperationKind::Watch | OperationKind::Unwatch)
        {
            return None;
        }
        let id = self.core.refuse_if_full(now, client, operation)?;
        let (shard, schedule_delay_ms) =
            (operation.origin_shard(), self.schedule_delay.as_millis() as u32);
        self.drain_core();
        self.record_event(ClientEvent::Refused { id, kind, shard, schedule_delay_ms });
        Some(id)
    }

    pub fn submit_fsync(&mut self, now: Timestamp, client: ClientId, context: T) -> RequestId {
        self.drain_core();
        let id = self.core.submit_fsync(now, client, context);
        self.record_event(ClientEvent::FsyncInvoked { id, schedule_delay: self.schedule_delay });
        id
    }

    /// Records the call or the result of a path resolution, after everything that the core has output.
    pub(crate) fn record_path_event(&mut self, event: ClientEvent) {
        self.drain_core();
        self.record_event(event);
    }

    pub fn poll_output(&mut self) -> Option<Output<T>> {
        self.drain_core();
        self.outputs.pop_front()
    }

    fn record_event(&mut self, event: ClientEvent) {
        self.outputs.push_back(Output::Record(event));
    }

    fn drain_core(&mut self) {
        while let Some(mut output) = self.core.poll_output() {
            if let Output::ErrorPosition(position) = output {
                self.error_position = position;
                continue;
            }
            if let Some(event) = self.derive_event(&mut output) {
                self.record_event(event);
            }
            self.record_late_attempt(&output);
            self.outputs.push_back(output);
        }
    }

    fn record_late_attempt(&mut self, output: &Output<T>) {
        match output {
            Output::Send { message: ClientMessage::Request(request), .. }
                if request.age_ms >= MIN_LATE_AGE_MS
                    && matches!(request.mode, ReplyMode::Sync | ReplyMode::Provisional { .. })
                    && self.late_requests.insert(request.id) =>
            {
                self.record_event(ClientEvent::SentLate(request.id))
            }
            Output::Returned { id, .. } | Output::Record(ClientEvent::Completed { id, .. }) => {
                self.late_requests.remove(id);
            }
            _ => {}
        }
    }

    /// Records the ids that `message` is the first to show.
    fn record_assignments(&mut self, message: &mut ClientMessage) {
        let ClientMessage::Request(request) = message else { return };
        let Some(indexes) = self.unassigned_calls.remove(&request.id) else { return };
        for (index, &mut inode) in request.call.operation.iter_new_ids_mut().enumerate() {
            if indexes.contains(&index) {
                self.record_event(ClientEvent::IdAssigned { id: request.id, inode });
            }
        }
    }

    fn derive_event(&mut self, output: &mut Output<T>) -> Option<ClientEvent> {
        Some(match output {
            Output::Send { message: ClientMessage::Relay(envelope), .. }
                if !self.unassigned_calls.is_empty() =>
            {
                self.record_assignments(&mut envelope.payload.decode_message()?);
                return None;
            }
            Output::Send { message, .. } => {
                self.record_assignments(message);
                return None;
            }
            &mut Output::Returned { id, result: Ok(ref response), .. } => {
                let Response { ref success, position, is_saved } = *response;
                if is_saved {
                    let completion = Completion::from_success(position, success);
                    return Some(ClientEvent::Completed { id, completion });
                }
                self.provisional_results.insert(id, success.clone());
                ClientEvent::Provisional { id, position, success: success.clone() }
            }
            &mut Output::Settled { id, result: Ok(position), .. } => {
                // Without a provisional result, the checker reports a second completion.
                let result = Ok(self.provisional_results.remove(&id).unwrap_or(Success::Done));
                ClientEvent::Completed { id, completion: Completion::Finished { position, result } }
            }
            &mut (Output::Returned { id, result: Err(failure), .. }
            | Output::Settled { id, result: Err(failure), .. }) => {
                self.unassigned_calls.remove(&id);
                if failure != Failure::TimedOut {
                    self.provisional_results.remove(&id);
                }
                ClientEvent::Completed { id, completion: self.convert_failure(failure) }
            }
            &mut Output::Resolved { id, ref result } => {
                let provisional = self.provisional_results.remove(&id);
                let completion = match result {
                    Ok(Response { position, success, .. }) => {
                        Completion::from_success(*position, provisional.as_ref().unwrap_or(success))
                    }
                    Err(failure) => self.convert_failure(*failure),
                };
                ClientEvent::Resolved { id, completion }
            }
            Output::FsyncReturned { id, unsaved, .. } => {
                let unsaved = unsaved.iter().map(|operation| operation.sequence).collect();
                ClientEvent::FsyncCompleted { id: *id, unsaved }
            }
            &mut Output::Watch { client, directory, ref event } => match event {
                WatchEvent::Changed(notice) => ClientEvent::NoticeReceived(notice.clone()),
                WatchEvent::Gap => ClientEvent::WatchGap { client, directory },
                WatchEvent::Ended(_) => ClientEvent::WatchEnded { client, directory },
            },
            _ => return None,
        })
    }

    fn convert_failure(&self, failure: Failure) -> Completion {
        match failure {
            Failure::Errno(errno) => {
                Completion::Finished { position: self.error_position, result: Err(errno) }
            }
            Failure::Lost => Completion::Lost,
            Failure::TimedOut => Completion::TimedOut,
            Failure::Evicted => Completion::Evicted,
            Failure::QueueFull => Completion::Refused,
            Failure::Unavailable | Failure::NoSuchShard => Completion::NotSent,
        }
    }
}

impl<T> CoreHost<T> for RecordedCore<T> {
    fn from_config(config: Config) -> Self {
        Self::new(config)
    }

    fn core_mut(&mut self) -> &mut ClientCore<T> {
        &mut self.core
    }

    fn poll_output(&mut self) -> Option<Output<T>> {
        self.poll_output()
    }
}
