//! Determines how far the model may advance, and queues completed reads by position.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_protocol::{LogPosition, Lsn, ReplicaId, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::request::Request;

/// An entry that a leader applied. Any read invoked later must observe it: on that leader because
/// its frontier never recedes, and on another because reads confirm their leadership.
#[derive(Clone, Copy, Default)]
pub(super) struct LowerBound {
    pub position: LogPosition,
    pub leader: ReplicaId,
    pub time: Timestamp,
}

#[derive(Default)]
pub(super) struct Reads {
    clock_uncertainty: Duration,
    bound: LowerBound,
    /// Bounds that are too recent to precede an invocation for certain.
    uncertain_bounds: VecDeque<LowerBound>,
    pending: FxHashMap<RequestId, (Box<Request>, LowerBound)>,
    /// In invocation order, and so in the order of their bounds. Completed reads leave lazily.
    invocations: VecDeque<RequestId>,
    completed: BTreeMap<Lsn, SmallVec<[Box<Request>; 4]>>,
}

impl Reads {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, ..Self::default() }
    }

    pub fn add_bound(&mut self, bound: LowerBound) {
        if bound.position.lsn > self.uncertain_bounds.back().unwrap_or(&self.bound).position.lsn {
            self.uncertain_bounds.push_back(bound);
        }
    }

    fn advance_bound(&mut self, now: Timestamp) -> LowerBound {
        let is_certain = |bound: &mut LowerBound| bound.time + self.clock_uncertainty < now;
        while let Some(bound) = self.uncertain_bounds.pop_front_if(is_certain) {
            self.bound = bound;
        }
        self.bound
    }

    pub fn invoke_read(&mut self, request: Box<Request>) {
        let bound = self.advance_bound(request.invoked);
        self.invocations.push_back(request.id);
        self.pending.insert(request.id, (request, bound));
    }

    pub fn find_pending(&self, id: RequestId) -> Option<&Request> {
        Some(&self.pending.get(&id)?.0)
    }

    pub fn take_pending(&mut self, id: RequestId) -> Option<(Box<Request>, LowerBound)> {
        self.pending.remove(&id)
    }

    /// Returns the lowest position that a pending or future read may have.
    pub fn find_lowest_position(&mut self, now: Timestamp) -> Lsn {
        let current = self.advance_bound(now);
        while let Some(id) = self.invocations.front() {
            if let Some((_, bound)) = self.pending.get(id) {
                return bound.position.lsn;
            }
            self.invocations.pop_front();
        }
        current.position.lsn
    }

    pub fn queue_completed(&mut self, lsn: Lsn, request: Box<Request>) {
        self.completed.entry(lsn).or_default().push(request);
    }

    /// Removes the completed reads of the lowest position, if that is at most `lsn`.
    pub fn take_completed(&mut self, lsn: Lsn) -> Option<SmallVec<[Box<Request>; 4]>> {
        Some(self.completed.first_entry().filter(|first| *first.key() <= lsn)?.remove())
    }
}
