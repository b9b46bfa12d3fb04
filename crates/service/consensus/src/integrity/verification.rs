//! Establishes that peers have intact copies, before a replica erases its own.
//!
//! A peer that merely has data may have damage that no read has found yet, in the very records of
//! which this disk holds the last good copy.

use std::collections::BTreeMap;

use flushline_protocol::{IntegrityMessage, Nonce, ReplicaIndex, Timestamp};

use super::scrub::{ScrubNumber, ScrubSchedule};
use super::{broadcast_message, send_message};
use crate::context::Context;

/// In longest election timeouts: how long a response counts, and how long an unused query lasts.
const EXPIRY_FACTOR: u32 = 4;

#[derive(Default)]
pub struct VerificationQuery {
    nonce: Nonce,
    retry_deadline: Timestamp,
    expiry_time: Timestamp,
    response_times: BTreeMap<ReplicaIndex, Timestamp>,
}

impl VerificationQuery {
    /// Starts or continues the query. Returns the number of peers that have verified their copies.
    pub fn poll_verified_count(&mut self, context: &mut Context) -> usize {
        let (now, timeouts) = (context.now(), context.config.timeouts);
        let lifetime = EXPIRY_FACTOR * timeouts.max_election;
        if now >= self.expiry_time {
            *self = Self { nonce: Nonce(context.random.next_u64()), ..Self::default() };
        }
        self.expiry_time = now + lifetime;
        if now >= self.retry_deadline {
            self.retry_deadline = now + timeouts.heartbeat;
            broadcast_message(context, &IntegrityMessage::VerificationRequest(self.nonce));
        }
        self.response_times.retain(|_, time| now - *time < lifetime);
        self.response_times.len()
    }

    /// Whether the last [`Self::poll_verified_count`] counted `peer`.
    pub fn is_verified(&self, peer: ReplicaIndex) -> bool {
        self.response_times.contains_key(&peer)
    }

    pub fn handle_response(&mut self, context: &Context, from: ReplicaIndex, nonce: Nonce) {
        if nonce == self.nonce {
            self.response_times.insert(from, context.now());
        }
    }
}

/// For each peer, its last query and the scrub that answers it.
#[derive(Default)]
pub struct VerificationServer(BTreeMap<ReplicaIndex, (Nonce, ScrubNumber)>);

impl VerificationServer {
    /// Answers only if the result is ready. The peer repeats its request.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        scrubs: &mut ScrubSchedule,
        from: ReplicaIndex,
        nonce: Nonce,
    ) {
        match self.0.get(&from) {
            Some(&(known_nonce, scrub)) if known_nonce == nonce => {
                let is_intact = context.raft.store().get_integrity_status().damaged_count == 0;
                if scrubs.has_finished(scrub) && is_intact {
                    send_message(context, from, IntegrityMessage::VerificationResponse(nonce));
                }
            }
            _ => _ = self.0.insert(from, (nonce, scrubs.request_scrub())),
        }
    }
}
