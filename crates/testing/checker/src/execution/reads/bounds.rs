//! The lowest position that a read may return, by the time of its invocation.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{LogPosition, ReplicaId, Timestamp};

use crate::execution::results::Mismatch;
use crate::request::Request;
use crate::{Actor, Rule, Step};

/// An entry that a leader applied. Any read invoked later must observe it: on that leader because
/// its frontier never recedes, and on another because reads confirm their leadership.
#[derive(Clone, Copy, Default)]
pub(crate) struct LowerBound {
    pub position: LogPosition,
    pub leader: ReplicaId,
    pub time: Timestamp,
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
pub(crate) struct LowerBounds {
    clock_uncertainty: Duration,
    /// In the order of both their times and their LSNs.
    bounds: VecDeque<LowerBound>,
}

impl LowerBounds {
    pub fn new(clock_uncertainty: Duration) -> Self {
        Self { clock_uncertainty, bounds: VecDeque::new() }
    }

    pub fn add_bound(&mut self, bound: LowerBound) {
        match self.bounds.back_mut() {
            Some(last) if bound.position.lsn <= last.position.lsn => {}
            Some(last) if bound.time <= last.time => {
                *last = LowerBound { time: last.time, ..bound }
            }
            _ => self.bounds.push_back(bound),
        }
    }

    /// No read has to observe the abandoned entries after `end`.
    pub fn limit_bounds(&mut self, end: LogPosition) {
        self.bounds.iter_mut().for_each(|bound| bound.position = bound.position.min(end));
    }

    pub fn find_bound(&self, invoked: Timestamp) -> LowerBound {
        let index = self.count_certain_bounds(invoked).checked_sub(1);
        index.map_or_else(LowerBound::default, |index| self.bounds[index])
    }

    /// [`Self::find_bound`] will get no time before `invoked` any more.
    pub fn discard_before(&mut self, invoked: Timestamp) {
        self.bounds.drain(..self.count_certain_bounds(invoked).saturating_sub(1));
    }

    fn count_certain_bounds(&self, invoked: Timestamp) -> usize {
        self.bounds.partition_point(|bound| bound.time + self.clock_uncertainty < invoked)
    }
}
