//! Keeps a replica's disk usable, in every role: finds damage to the stored data, repairs it from
//! peers, and reports a lack of space.
//!
//! None of this involves the log or the term: replicas exchange only applied, and so committed,
//! state. `docs/spec/integrity.md` describes the protocol.

mod comparison;
mod fullness;
mod logged_records;
mod peer_damage;
mod repair;
mod scrub;
mod verification;

use flushline_protocol::{
    ConsensusMessage, Era, IntegrityMessage, IntegrityStatus, ReplicaIndex, Timestamp,
};
use flushline_store::TICK_INTERVAL;

use self::comparison::Comparison;
pub use self::fullness::PeerFullness;
pub use self::peer_damage::PeerDamage;
use self::repair::{RangeFetcher, RangeServer};
pub use self::scrub::ScrubNumber;
use self::scrub::ScrubSchedule;
pub use self::verification::VerificationQuery;
use self::verification::VerificationServer;
use crate::context::Context;

#[derive(Default)]
pub struct Integrity {
    pub scrubs: ScrubSchedule,
    comparison: Comparison,
    comparison_era: Era,
    range_fetcher: RangeFetcher,
    range_server: RangeServer,
    verification_server: VerificationServer,
    tick_deadline: Timestamp,
    /// Replaces `tick_deadline` while the store has no data.
    empty_tick_deadline: Timestamp,
    write_retry_deadline: Timestamp,
    /// If every replica has a failing disk, each must still lead for a while.
    min_transfer_time: Timestamp,
}

impl Integrity {
    /// Requires a store that is open and has data, as `advance` does.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ReplicaIndex,
        message: IntegrityMessage,
        sender_era: Era,
    ) {
        match message {
            // Equal LSNs of different eras need not have equal records.
            IntegrityMessage::RangeContent(_) | IntegrityMessage::RangeDigest(_)
                if sender_era != context.applied_era() => {}
            IntegrityMessage::RangeRequest(request) => {
                context.peer_damage.record_request(from, &request.keys);
                // The peer may have a good copy of the keys above its own damage.
                if let Some(key) = request.keys.end.as_key() {
                    context.raft.store_mut().split_damaged_range(key);
                }
                self.range_server.handle_request(context, from, request)
            }
            IntegrityMessage::RangeContent(content) => {
                self.range_fetcher.handle_content(context, from, content)
            }
            IntegrityMessage::RangeDigest(digest) => {
                self.comparison.handle_digest(context, from, digest)
            }
            IntegrityMessage::VerificationRequest(nonce) => {
                self.verification_server.handle_request(context, &mut self.scrubs, from, nonce)
            }
            IntegrityMessage::LowOnSpace { used_reserve_percent } => {
                PeerFullness::handle_report(context, from, used_reserve_percent)
            }
            IntegrityMessage::VerificationResponse(_) => {}
        }
    }

    pub fn advance(&mut self, context: &mut Context, is_serving: bool) {
        if std::mem::replace(&mut self.comparison_era, context.applied_era()) != self.comparison_era
        {
            self.comparison.discard_digests();
        }
        if context.now() >= self.tick_deadline {
            self.tick_deadline = context.now() + TICK_INTERVAL;
            context.raft.store_mut().handle_tick();
        }
        PeerFullness::advance(context);
        self.scrubs.advance(context);
        self.comparison.advance(context, is_serving);
        self.range_fetcher.advance(context);
        self.range_server.advance(context);
    }

    /// Repeats the writes and reservations that lacked space. Unlike `advance`, it must run in every state.
    pub fn retry_deferred_writes(&mut self, context: &mut Context) {
        let now = context.now();
        if !context.has_data && now >= self.empty_tick_deadline {
            self.empty_tick_deadline = now + TICK_INTERVAL;
            context.raft.store_mut().handle_tick();
        }
        if context.raft.store().has_deferred_writes() && now >= self.write_retry_deadline {
            if self.write_retry_deadline == Timestamp(0)
                || now - self.write_retry_deadline > TICK_INTERVAL
            {
                tracing::warn!("the disk has no space for a write, which waits until it has");
            }
            self.write_retry_deadline = now + context.config.timeouts.election;
            context.raft.store_mut().retry_deferred_writes();
        }
    }

    /// Whether `advance` should run again at once. Its timers need no deadline of their own, because
    /// a node runs once per heartbeat interval.
    pub fn has_pending_work(&self, context: &Context) -> bool {
        self.scrubs.has_pending_work() || context.raft.store().is_range_request_due()
    }

    /// Whether a leader should transfer the leadership now, because its reads are stalled or wait
    /// for a long repair from a peer that has the data.
    pub fn poll_transfer(&mut self, context: &Context) -> bool {
        let is_due = context.now() >= self.min_transfer_time
            && (context.raft.store().has_stalled_read() || self.range_fetcher.is_slow(context));
        if is_due {
            self.min_transfer_time = context.now() + context.config.timeouts.flush_stall / 2;
        }
        is_due
    }

    pub fn is_repair_awaiting_entries(&self, context: &Context) -> bool {
        self.range_fetcher.is_awaiting_entries(context)
    }

    pub fn get_status(&self, context: &Context) -> IntegrityStatus {
        IntegrityStatus {
            scrub_count: self.scrubs.finished_count,
            scrubbed_bytes: self.scrubs.scrubbed_bytes,
            fetched_bytes: self.range_fetcher.fetched_bytes,
            compared_range_count: self.comparison.matched_count,
            is_low_on_space: context.has_data && context.raft.store().is_low_on_space()
                || context.raft.store().lacks_space_for_install(),
            ..context.raft.store().get_integrity_status()
        }
    }
}

/// The message asserts nothing about the term, so it waits for no flush.
fn send_message(context: &mut Context, to: ReplicaIndex, message: IntegrityMessage) {
    let message = ConsensusMessage::Integrity(Box::new(message), context.applied_era());
    context.send_message(to, message);
}

fn broadcast_message(context: &mut Context, message: &IntegrityMessage) {
    // A disk that does not open names no members.
    let mut peers = std::collections::BTreeSet::from_iter(context.list_peers());
    let others = context.processes.iter_peers();
    peers.extend(others.filter(|&index| !context.membership().is_witness_index(index)));
    for peer in peers {
        send_message(context, peer, message.clone());
    }
}
