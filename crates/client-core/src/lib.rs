//! The sans-IO client: sessions, exactly-once retries, replay and leader discovery.
#![allow(unused_variables)]

mod api;

pub use api::*;
use flushline_protocol::{Call, ClientId, Durability, RequestId, ServerMessage, Timestamp};

/// Hosts many sessions. After any call, drain [`Self::poll_output`].
pub struct ClientCore<T>(Vec<T>);

impl<T> ClientCore<T> {
    pub fn new(config: Config) -> Self {
        todo!()
    }
    pub fn open_session(&mut self, client: ClientId, group: ConnectionGroup) {
        todo!()
    }
    /// Drops the session and its operations without output, other than the record `Died`.
    pub fn abandon_session(&mut self, client: ClientId) {
        todo!()
    }
    /// Requests inode ids of every shard, so that no first create waits for a grant.
    pub fn prefetch_ids(&mut self, now: Timestamp) {
        todo!()
    }
    /// Starts any operation but fsync.
    pub fn submit(
        &mut self,
        now: Timestamp,
        client: ClientId,
        call: Call,
        durability: Durability,
        context: T,
    ) -> RequestId {
        todo!()
    }
    pub fn submit_fsync(&mut self, now: Timestamp, client: ClientId, context: T) -> RequestId {
        todo!()
    }
    pub fn handle_message(&mut self, now: Timestamp, route: Route, message: ServerMessage) {
        todo!()
    }
    /// The connection broke or could not be opened.
    pub fn handle_disconnect(&mut self, now: Timestamp, route: Route) {
        todo!()
    }
    pub fn advance(&mut self, now: Timestamp) {
        todo!()
    }
    pub fn next_deadline(&self) -> Option<Timestamp> {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output<T>> {
        todo!()
    }
    /// Unresolved operations, provisional and internal ones included.
    pub fn pending_count(&self) -> usize {
        self.0.len()
    }
}
