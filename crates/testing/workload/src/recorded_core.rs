//! Records a history at the public API of a client core, outside the code under test.
//!
//! Calls are recorded as the application made them, and results as it received them. The core
//! contributes only witnesses that the checker verifies: log positions, the inode ids that it sends,
//! its late attempts, and the requests that it issues by itself.

use std::time::Duration;

use flushline_client_core::{
    CachedResult, ClientCore, Config, ConnectionGroup, CoreHost, Failure, Output, Response,
    WatchEvent,
};
use flushline_protocol::{
    Call, ClientEvent, ClientId, Completion, Durability, LogPosition, Operation, OperationKind,
    RequestId, Timestamp,
};

use crate::RecordBuffer;

/// A [`ClientCore`] that records every call and result. Its driver stores the records before it sends
/// any request, and gets them from either [`Self::poll_output`] or [`Self::get_records`].
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub struct RecordedCore<T> {
    /// Gives a driver the methods that need no record.
    #[deref]
    #[deref_mut]
    core: ClientCore<T>,
    /// They precede the outputs of `core`.
    records: RecordBuffer,
    /// How many of the outputs of `core` have their records. They stay in its queue.
    recorded_count: usize,
    schedule_delay: Duration,
    results: ResultRecorder,
    /// Enables [`Self::refuse_if_full`], which makes a refusal several times cheaper
    /// (`journal/load-cost.md`). Leave it off if the calls will be replayed from their records.
    pub has_compact_refusals: bool,
}

impl<T> RecordedCore<T> {
    pub fn new(config: Config) -> Self {
        Self {
            core: ClientCore::new(Config { is_recording: true, ..config }),
            records: RecordBuffer::default(),
            recorded_count: 0,
            schedule_delay: Duration::ZERO,
            results: ResultRecorder::default(),
            has_compact_refusals: false,
        }
    }

    pub fn open_session(&mut self, client: ClientId, group: ConnectionGroup) {
        self.record_event(ClientEvent::SessionEstablished(client));
        self.core.open_session(client, group);
    }

    pub fn abandon_session(&mut self, client: ClientId) {
        self.core.abandon_session(client);
        self.record_outputs();
        self.record_event(ClientEvent::Died(client));
    }

    pub fn abandon_cache(&mut self, group: ConnectionGroup) {
        if let Some(session) = self.core.abandon_cache(group) {
            self.record_outputs();
            self.record_event(ClientEvent::HolderDied(session));
        }
    }

    /// Like [`ClientCore::read_cache`].
    #[inline]
    pub fn read_cache(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: &Call,
    ) -> Option<CachedResult> {
        self.record_outputs();
        let cached = self.core.read_cache(now, client, call)?;
        if let Operation::Close { handle: sequence, .. } = call.operation {
            self.record_event(ClientEvent::CachedClose { id: RequestId { client, sequence } });
        } else {
            let completion = Completion::from_result(cached.position, &cached.result);
            self.records.push_cached_read(cached.id, call, &completion);
        }
        Some(cached)
    }

    pub fn set_schedule_delay(&mut self, schedule_delay: Duration) {
        self.schedule_delay = schedule_delay;
        self.core.set_schedule_delay(schedule_delay);
    }

    pub fn submit(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: Call,
        durability: Durability,
        context: T,
    ) -> RequestId {
        self.record_outputs();
        let id = self.core.get_next_id(client).expect("the session must be open");
        let schedule_delay = self.schedule_delay;
        let event = ClientEvent::Invoked { id, call, durability, schedule_delay };
        let call = self.records.push_invocation(event);
        assert_eq!(self.core.submit(now, client, call, durability, context), id);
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
        self.record_outputs();
        self.record_event(ClientEvent::Refused { id, kind, shard, schedule_delay_ms });
        Some(id)
    }

    pub fn submit_fsync(&mut self, now: Timestamp, client: ClientId, context: T) -> RequestId {
        self.record_outputs();
        let id = self.core.submit_fsync(now, client, context);
        self.record_event(ClientEvent::FsyncInvoked { id, schedule_delay: self.schedule_delay });
        id
    }

    /// Records the call or the result of a path resolution, after everything that the core has output.
    pub(crate) fn record_path_event(&mut self, event: ClientEvent) {
        self.record_outputs();
        self.record_event(event);
    }

    /// Returns each record as an [`Output::Record`], before the output that it describes.
    pub fn poll_output(&mut self) -> Option<Output<T>> {
        self.record_outputs();
        self.records.pop_event().map(Output::Record).or_else(|| self.poll_application_output())
    }

    /// For a driver that polls through [`CoreHost`], which returns no records. It clears the buffer after it has
    /// stored them.
    pub fn get_records(&mut self) -> &mut RecordBuffer {
        self.record_outputs();
        &mut self.records
    }

    #[inline]
    fn poll_application_output(&mut self) -> Option<Output<T>> {
        self.record_outputs();
        while self.core.peek_output(0).is_some_and(is_only_for_records) {
            self.core.poll_output();
            self.recorded_count -= 1;
        }
        // A message is not among the outputs that are counted.
        self.recorded_count = self.recorded_count.saturating_sub(1);
        self.core.poll_output()
    }

    fn record_event(&mut self, event: ClientEvent) {
        self.records.push_event(event);
    }

    #[inline]
    fn record_outputs(&mut self) {
        while let Some(output) = self.core.peek_output(self.recorded_count) {
            if let Some(event) = self.results.derive_event(output) {
                self.records.push_event(event);
            }
            self.recorded_count += 1;
        }
    }
}

fn is_only_for_records<T>(output: &Output<T>) -> bool {
    matches!(
        output,
        Output::Record(_) | Output::ErrorPosition(_) | Output::IdSent { .. } | Output::SentLate(_)
    )
}

#[derive(Default)]
struct ResultRecorder {
    /// Of the next failure with an errno.
    error_position: LogPosition,
}

impl ResultRecorder {
    #[inline]
    fn derive_event<T>(&mut self, output: &Output<T>) -> Option<ClientEvent> {
        Some(match output {
            Output::Send { .. } => return None,
            Output::Record(event) => event.clone(),
            &Output::ErrorPosition(position) => {
                self.error_position = position;
                return None;
            }
            &Output::IdSent { id, inode } => ClientEvent::IdAssigned { id, inode },
            &Output::SentLate(id) => ClientEvent::SentLate(id),
            &Output::Returned { id, result: Ok(ref response), .. } => {
                let Response { ref success, position, is_saved } = *response;
                if is_saved {
                    let completion = Completion::from_success(position, success);
                    return Some(ClientEvent::Completed { id, completion });
                }
                ClientEvent::Provisional { id, position, success: success.clone() }
            }
            &Output::Settled { id, result: Ok(position), .. } => {
                ClientEvent::Saved { id, position }
            }
            &(Output::Returned { id, result: Err(failure), .. }
            | Output::Settled { id, result: Err(failure), .. }) => {
                ClientEvent::Completed { id, completion: self.convert_failure(failure) }
            }
            &Output::Resolved { id, ref result } => {
                let completion = match result {
                    Ok(Response { position, success, .. }) => {
                        Completion::from_success(*position, success)
                    }
                    Err(failure) => self.convert_failure(*failure),
                };
                ClientEvent::Resolved { id, completion }
            }
            Output::FsyncReturned { id, unsaved, .. } => {
                let unsaved = unsaved.iter().map(|operation| operation.sequence).collect();
                ClientEvent::FsyncCompleted { id: *id, unsaved }
            }
            &Output::Watch { client, directory, ref event } => match event {
                WatchEvent::Changed(notice) => ClientEvent::NoticeReceived(notice.clone()),
                WatchEvent::Gap => ClientEvent::WatchGap { client, directory },
                WatchEvent::Ended(_) => ClientEvent::WatchEnded { client, directory },
            },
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
            Failure::Contended => Completion::RefusedByShard,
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
        self.poll_application_output()
    }
}
