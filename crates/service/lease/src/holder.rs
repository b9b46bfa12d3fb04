//! What a leader knows of one cache. Times are on the table's clock.

use std::time::Duration;

use flushline_protocol::{
    ClientId, ConnectionId, HolderId, LeaseObject, LeaseRecall, LeaseStamp, Lsn,
    MAX_RECALLED_OBJECTS, Term, Timestamp,
};
use rustc_hash::FxHashSet;

use crate::stored::HolderRecord;

const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(40);
/// A change may be waiting for a holder whose leases have not expired.
const MAX_LIVE_RESEND_INTERVAL: Duration = Duration::from_millis(320);
const MAX_LAPSED_RESEND_INTERVAL: Duration = Duration::from_secs(8);

/// A holder with more sessions forgets them and collects them again.
const MAX_KNOWN_SESSIONS: usize = 4096;

#[derive(Default)]
pub struct Holder {
    /// The stamp number of the latest recall, or else of the holder's creation.
    pub number: u64,
    /// `None` until a holder from an earlier term has acknowledged the end of that term.
    pub acknowledged: Option<u64>,
    pub expiry: Timestamp,
    /// The arrival of its latest request, which follows the `sent_at` of every grant.
    pub request_time: Timestamp,
    /// The latest `sent_at` of those requests, on the holder's clock.
    pub sent_at: Timestamp,
    /// When it is forgotten, unless it sends a request.
    pub silence_deadline: Timestamp,
    pub connection: Option<ConnectionId>,
    pub sessions: FxHashSet<ClientId>,
    /// Whether it may have a lease on an `Existence`.
    pub may_have_opens: bool,
    /// Its record in the executed state, and the entry that wrote that.
    pub record: Option<HolderRecord>,
    pub record_lsn: Lsn,
    /// The unacknowledged recalls with their numbers, in order.
    recalled: Vec<(u64, LeaseObject)>,
    /// From this number on, each recall ends all leases.
    full_recall_number: Option<u64>,
    pub is_recall_queued: bool,
    pub resend_time: Timestamp,
    resend_interval: Duration,
}

impl Holder {
    pub fn has_acknowledged(&self, number: u64) -> bool {
        self.acknowledged >= Some(number)
    }

    pub fn has_pending_recall(&self) -> bool {
        !self.has_acknowledged(self.number)
    }

    pub fn add_session(&mut self, client: ClientId) {
        if self.sessions.len() == MAX_KNOWN_SESSIONS {
            self.sessions.clear();
        }
        self.sessions.insert(client);
    }

    /// Without `object`, it recalls everything.
    pub fn add_recall(&mut self, number: u64, object: Option<&LeaseObject>) {
        (self.number, self.resend_interval) = (number, Duration::ZERO);
        match object {
            _ if self.full_recall_number.is_some() => {}
            Some(object) if self.recalled.len() < MAX_RECALLED_OBJECTS => {
                self.recalled.push((number, object.clone()))
            }
            _ => (self.full_recall_number, self.recalled) = (Some(number), Vec::new()),
        }
    }

    /// Returns whether the holder has dropped all its leases. It got no grant since that recall.
    pub fn acknowledge_recalls(&mut self, number: u64) -> bool {
        let number = number.min(self.number);
        self.acknowledged = self.acknowledged.max(Some(number));
        self.recalled.retain(|(recall_number, _)| *recall_number > number);
        self.full_recall_number.take_if(|first| *first <= number).is_some()
    }

    /// Builds the message for all pending recalls, and sets the time of its repetition.
    pub fn build_recall(&mut self, holder: HolderId, term: Term, now: Timestamp) -> LeaseRecall {
        let max_interval =
            if now < self.expiry { MAX_LIVE_RESEND_INTERVAL } else { MAX_LAPSED_RESEND_INTERVAL };
        self.resend_interval = (2 * self.resend_interval).clamp(MIN_RESEND_INTERVAL, max_interval);
        self.resend_time = now + self.resend_interval;
        let previous = self.acknowledged.filter(|_| self.full_recall_number.is_none());
        LeaseRecall {
            holder,
            previous: LeaseStamp { term, number: previous.unwrap_or(self.number) },
            stamp: LeaseStamp { term, number: self.number },
            objects: self.recalled.iter().map(|(_, object)| object.clone()).collect(),
        }
    }

    /// Whether a request that lacks the latest acknowledgement suggests that the recall was lost.
    pub fn is_recall_overdue(&self, now: Timestamp) -> bool {
        self.resend_time - now <= self.resend_interval.saturating_sub(MIN_RESEND_INTERVAL)
    }
}
