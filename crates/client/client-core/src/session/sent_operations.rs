//! A summary of the operations of one session that a shard has been sent.
//!
//! Credits bound their number, whatever the backlog. So a failover and the scan for retransmissions visit
//! only the few sessions that this summary names.

use flushline_protocol::{ShardId, Timestamp};

use super::PendingOperation;

pub(super) struct SentOperations {
    count: u32,
    /// Has the bit of each of their shards, and possibly others.
    shard_bits: u32,
    /// None of them needs a retransmission before this time.
    pub retry_time: Timestamp,
}

impl SentOperations {
    pub const NONE: Self = Self { count: 0, shard_bits: 0, retry_time: Timestamp(u64::MAX) };

    /// Does nothing if `operation` was added before.
    #[inline]
    pub fn add_operation<T>(&mut self, operation: &mut PendingOperation<T>) {
        self.count += u32::from(!std::mem::replace(&mut operation.counts_as_sent, true));
        self.shard_bits |= to_bit(operation.parameters.shard);
    }

    #[inline]
    pub fn remove_operation<T>(&mut self, operation: &mut PendingOperation<T>) {
        self.count -= u32::from(std::mem::take(&mut operation.counts_as_sent));
        if self.count == 0 {
            *self = Self::NONE;
        }
    }

    #[inline]
    pub fn schedule_retry(&mut self, time: Timestamp) {
        self.retry_time = self.retry_time.min(time);
    }

    pub fn may_include(&self, shard: ShardId) -> bool {
        self.shard_bits & to_bit(shard) != 0
    }
}

fn to_bit(shard: ShardId) -> u32 {
    1 << (u32::from(shard.0) % u32::BITS)
}
