//! Finds the requests that wait so long that their clients would take them for lost.
//!
//! It scans the replica's queues at an interval, so a request that is answered in time costs nothing.

use std::time::Duration;

use flushline_protocol::{RequestId, Timestamp};
use rustc_hash::FxHashSet;

use crate::attempt::Requester;

/// A request is acknowledged at the second scan after its admission, before its first retransmission.
const SCAN_INTERVAL: Duration = Duration::from_millis(160);

#[derive(Default)]
pub struct HeldRequests {
    /// The requests that only the last scan has found.
    recent_ids: FxHashSet<RequestId>,
    acknowledged_ids: FxHashSet<RequestId>,
    pub next_scan_time: Option<Timestamp>,
    /// Whether a request was admitted since the last scan.
    has_arrivals: bool,
}

impl HeldRequests {
    /// Returns whether the request `id` is a duplicate that needs another acknowledgement.
    #[inline]
    pub fn handle_request(&mut self, now: Timestamp, id: RequestId) -> bool {
        self.next_scan_time.get_or_insert(now);
        self.has_arrivals = true;
        !self.acknowledged_ids.is_empty() && self.acknowledged_ids.contains(&id)
    }

    #[inline]
    pub fn handle_final_answer(&mut self, id: RequestId) {
        if !self.acknowledged_ids.is_empty() {
            self.acknowledged_ids.remove(&id);
        }
    }

    /// Returns those of the requests from `list_held` whose acknowledgement is due.
    pub fn scan_requests<I: Iterator<Item = Requester>>(
        &mut self,
        now: Timestamp,
        list_held: impl FnOnce() -> I,
    ) -> Vec<Requester> {
        let mut due_requests = Vec::new();
        if self.next_scan_time.is_none_or(|time| now < time) {
            return due_requests;
        }
        let previous = std::mem::take(self);
        for requester @ Requester { id, .. } in list_held() {
            if previous.acknowledged_ids.contains(&id) {
                self.acknowledged_ids.insert(id);
            } else if !previous.recent_ids.contains(&id) {
                self.recent_ids.insert(id);
            } else if self.acknowledged_ids.insert(id) {
                due_requests.push(requester);
            }
        }
        let is_idle = !previous.has_arrivals
            && self.recent_ids.is_empty()
            && self.acknowledged_ids.is_empty();
        self.next_scan_time = (!is_idle).then_some(now + SCAN_INTERVAL);
        due_requests
    }
}

#[test]
fn held_request_is_acknowledged_once_and_again_for_each_duplicate() {
    let requester = Requester { connection: Default::default(), id: RequestId::default() };
    let (mut requests, start) = (HeldRequests::default(), Timestamp(0));
    assert!(!requests.handle_request(start, requester.id));
    let counts = [0, 159, 160, 320].map(|time_ms| {
        let now = start + Duration::from_millis(time_ms);
        requests.scan_requests(now, || [requester; 2].into_iter()).len()
    });
    assert_eq!(counts, [0, 0, 1, 0]);
    assert!(requests.handle_request(start, requester.id));
    requests.handle_final_answer(requester.id);
    assert!(!requests.handle_request(start, requester.id));
}
