//! Lets a busy sender of a large cluster bypass its relay.
//!
//! A link costs both ends packets, so the destination decides. The sender asks on its current path, and
//! prefers the direct one while it holds an *offer*. An offer ends unless it is renewed, so neither side
//! has to notice the failure of the other.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::Timestamp;

/// A sender is busy with this many messages in one window: several for each turn of a link.
const MIN_MESSAGE_COUNT: u32 = 50;
const WINDOW: Duration = Duration::from_millis(500);
/// It is long, because a change of path repeats the pending requests and gives subscribers a gap.
const OFFER_DURATION: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// A destination without capacity does not answer.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// About as many as the links to relays, which take the packets of the first core.
const LINKS_PER_CORE: usize = 36;

/// Returns how many direct links a server with `core_count` cores offers.
pub fn compute_direct_link_limit(core_count: usize) -> u16 {
    (LINKS_PER_CORE * core_count.saturating_sub(1)).try_into().unwrap_or(u16::MAX)
}

/// A sender's state for one destination.
#[derive(Default)]
pub struct DirectLink {
    window_start: Timestamp,
    message_count: u32,
    next_query_time: Timestamp,
    offer_end: Option<Timestamp>,
}

impl DirectLink {
    /// Returns whether to ask for an offer now.
    pub fn count_messages(&mut self, now: Timestamp, message_count: u32) -> bool {
        if now - self.window_start > WINDOW {
            (self.window_start, self.message_count) = (now, 0);
        }
        self.message_count += message_count;
        let is_query_due = self.message_count >= MIN_MESSAGE_COUNT && now >= self.next_query_time;
        if is_query_due {
            self.next_query_time = now + QUERY_INTERVAL;
        }
        is_query_due
    }

    pub fn accept_offer(&mut self, now: Timestamp) {
        (self.offer_end, self.next_query_time) =
            (Some(now + OFFER_DURATION), now + RENEWAL_INTERVAL);
    }

    pub fn offer_end(&self) -> Option<Timestamp> {
        self.offer_end
    }

    /// Returns whether an offer has ended.
    pub fn expire_offer(&mut self, now: Timestamp) -> bool {
        self.offer_end.take_if(|end| now >= *end).is_some()
    }
}

/// A destination's offers.
#[derive(Default)]
pub struct DirectLinkOffers {
    pub limit: u16,
    /// By the sender's id.
    end_times: BTreeMap<u64, Timestamp>,
}

impl DirectLinkOffers {
    /// Returns false if the limit is reached.
    pub fn grant_offer(&mut self, now: Timestamp, sender_id: u64) -> bool {
        let has_capacity = self.end_times.len() < usize::from(self.limit);
        let is_granted = has_capacity || self.end_times.contains_key(&sender_id);
        if is_granted {
            self.end_times.insert(sender_id, now + OFFER_DURATION);
        }
        is_granted
    }

    pub fn expire_offers(&mut self, now: Timestamp) {
        self.end_times.retain(|_, end| now < *end);
    }
}
