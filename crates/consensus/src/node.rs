use flushline_disk::IoCompletion;
use flushline_protocol::*;
use flushline_store::{Store, WriteBatch};

use crate::*;

/// Call order: any inputs, `advance`, then `poll_output` until `None`. Entries are applied only
/// inside `advance`. Any input can end `is_serving` before `StoppedServing` is polled.
pub struct Node {}

impl Node {
    pub fn new(config: NodeConfig, now: Timestamp) -> Self {
        todo!()
    }
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        from: ReplicaIndex,
        message: ConsensusMessage,
    ) {
        todo!()
    }
    pub fn handle_io(&mut self, completion: IoCompletion) {
        todo!()
    }
    pub fn handle_peer_reset(&mut self, now: Timestamp, peer: ReplicaIndex) {
        todo!()
    }
    pub fn advance(&mut self, now: Timestamp) {
        todo!()
    }
    /// At or before the last `now` if `advance` has work to do.
    pub fn next_deadline(&self) -> Timestamp {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<NodeOutput> {
        todo!()
    }
    pub fn is_serving(&self) -> bool {
        todo!()
    }
    pub fn has_capacity(&self) -> bool {
        todo!()
    }
    pub fn next_position(&self) -> LogPosition {
        todo!()
    }
    /// Requires `is_serving`.
    pub fn propose(&mut self, label: &[u8], batch: &WriteBatch) -> LogPosition {
        todo!()
    }
    /// Requires `is_serving`.
    pub fn request_read_round(&mut self) -> ReadRound {
        todo!()
    }
    pub fn confirmed_read_round(&self) -> ReadRound {
        todo!()
    }
    /// Whether `get` and `scan` may be called on the store. True while serving.
    pub fn is_store_open(&self) -> bool {
        todo!()
    }
    pub fn store(&self) -> &Store {
        todo!()
    }
    pub fn store_mut(&mut self) -> &mut Store {
        todo!()
    }
    pub fn transfer_leadership(
        &mut self,
        now: Timestamp,
        to: ReplicaIndex,
    ) -> Result<(), TransferError> {
        todo!()
    }
    pub fn get_status(&self) -> LogStatus {
        todo!()
    }
    pub fn term(&self) -> Term {
        todo!()
    }
    pub fn leader(&self) -> Option<ReplicaIndex> {
        todo!()
    }
    pub fn frontier(&self) -> LogPosition {
        todo!()
    }
}
