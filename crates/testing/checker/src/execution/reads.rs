//! Determines how far the model may advance, and queues completed reads by position.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_history::Completion;
use flushline_protocol::{LogPosition, Lsn, ReplicaId, RequestId, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::deferred_reads::DeferredReads;
use super::results::Mismatch;
use super::shard_model::ShardModel;
use crate::request::Request;
use crate::{Actor, Rule, Step};

/// An entry that a leader applied. Any read invoked later must observe it: on that leader because
/// its frontier never recedes, and on another because reads confirm their leadership.
#[derive(Clone, Copy, Default)]
pub(super) struct LowerBound {
    pub position: LogPosition,
    pub leader: ReplicaId,
    pub time: Timestamp,
}

pub(super) struct PendingRead {
    pub request: Box<Request>,
    pub bound: LowerBound,
    pub is_deferred: bool,
}

impl LowerBound {
    pub fn check_position(self, request: &Request, position: LogPosition) -> Result<(), Mismatch> {
        let is_deposed = request.provisional.is_some() && position.term < self.position.term;
        if position.lsn >= self.position.lsn && !is_deposed {
            return Ok(());
        }
        let saved = self.position;
        let predicate = format!(
            "read the state at {position}, although {saved} was saved before it was invoked"
        );
        let step = Step::new(
            self.time,
            Actor::Server(self.leader),
            format!("has saved {saved} as the leader"),
        );
        Err(Mismatch::new(Rule::StaleRead, request, predicate).with_steps([step]))
    }
}

#[derive(Default)]
pub(super) struct Reads {
    clock_uncertainty: Duration,
    bound: LowerBound,
    /// Bounds that are too recent to precede an invocation for certain.
    uncertain_bounds: VecDeque<LowerBound>,
    pending: FxHashMap<RequestId, PendingRead>,
    pub deferred: DeferredReads,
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

    /// No read has to observe the abandoned entries after `end`.
    pub fn limit_bounds(&mut self, end: LogPosition) {
        for read in
            self.pending.values().filter(|read| read.is_deferred && read.bound.position > end)
        {
            self.deferred.lower_bound(&read.request, read.bound.position.lsn, end.lsn);
        }
        let bounds = self.pending.values_mut().map(|read| &mut read.bound);
        for bound in bounds.chain(&mut self.uncertain_bounds).chain([&mut self.bound]) {
            bound.position = bound.position.min(end);
        }
    }

    /// Gives the completed reads whose position `is_abandoned` the position `end`.
    pub fn move_completed(&mut self, end: LogPosition, is_abandoned: impl Fn(LogPosition) -> bool) {
        for (mut lsn, requests) in self.completed.split_off(&Lsn(end.lsn.0 + 1)) {
            for mut request in requests {
                if let Some((
                    _,
                    Completion::Finished { position, .. } | Completion::Listed { position, .. },
                )) = &mut request.completion
                {
                    *position = if is_abandoned(*position) { end } else { *position };
                    lsn = position.lsn;
                }
                self.queue_completed(lsn, request);
            }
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
        self.pending.insert(request.id, PendingRead { request, bound, is_deferred: false });
    }

    pub fn find_pending(&self, id: RequestId) -> Option<&Request> {
        Some(&self.pending.get(&id)?.request)
    }

    pub fn find_pending_mut(&mut self, id: RequestId) -> Option<&mut Request> {
        Some(&mut self.pending.get_mut(&id)?.request)
    }

    pub fn take_pending(&mut self, id: RequestId) -> Option<PendingRead> {
        self.pending.remove(&id)
    }

    /// Defers the pending reads that may precede `overdue`. Returns the lowest position that any other
    /// pending or future read may have.
    pub fn find_lowest_position(
        &mut self,
        now: Timestamp,
        overdue: Lsn,
        model: &ShardModel,
    ) -> Lsn {
        let current = self.advance_bound(now);
        while let Some(id) = self.invocations.front() {
            if let Some(read) = self.pending.get_mut(id) {
                if read.bound.position.lsn >= overdue {
                    return read.bound.position.lsn;
                }
                read.is_deferred = true;
                self.deferred.add_reader(&read.request, read.bound.position.lsn, model);
            }
            self.invocations.pop_front();
        }
        current.position.lsn
    }

    pub fn queue_completed(&mut self, lsn: Lsn, request: Box<Request>) {
        self.completed.entry(lsn).or_default().push(request);
    }

    /// Yields the completed reads in the order of their positions.
    pub fn iterate_completed(&self) -> impl Iterator<Item = (Lsn, &Request)> {
        self.completed.iter().flat_map(|(&lsn, reads)| reads.iter().map(move |read| (lsn, &**read)))
    }

    /// Removes the completed reads of the lowest position, if that is at most `lsn`.
    pub fn take_completed(&mut self, lsn: Lsn) -> Option<SmallVec<[Box<Request>; 4]>> {
        Some(self.completed.first_entry().filter(|first| *first.key() <= lsn)?.remove())
    }
}
