//! Bounds the requests of one iteration, and with them the delay of a heartbeat or a peer's message.

use std::time::Duration;

use flushline_faults::{Limit, LimitName};
use flushline_protocol::{Operation, Timestamp};

const MAX_ITERATION_COST: usize = 256;
/// With threads for I/O and reads, a request takes this thread far less time. And each iteration has its own
/// append, read round and packets, so a batch for which the driver has waited should take only one.
pub const MAX_EXTENDED_ITERATION_COST: usize = 2048;
/// An iteration exceeds `MAX_ITERATION_COST` only as far as it takes this long at the rate of its
/// predecessor. On a slow CPU it would otherwise outlast the election timeout.
const TARGET_ITERATION_TIME: Duration = Duration::from_millis(20);

/// Any other request costs 1.
const READDIR_COST: usize = 32;

pub fn estimate_cost(operation: &Operation) -> usize {
    if matches!(operation, Operation::Readdir { .. }) { READDIR_COST } else { 1 }
}

#[derive(Default)]
pub struct IterationBudget {
    /// Of the requests that the current iteration has admitted.
    cost: usize,
    /// The cost that fits in `TARGET_ITERATION_TIME`.
    affordable_cost: usize,
    start_time: Timestamp,
    is_running: bool,
}

impl IterationBudget {
    /// Starts an iteration, unless one is running.
    pub fn handle_input(&mut self, now: Timestamp) {
        if std::mem::replace(&mut self.is_running, true) {
            return;
        }
        if self.cost > 0 {
            let elapsed = (now - self.start_time).max(Duration::from_micros(1));
            let factor = TARGET_ITERATION_TIME.div_duration_f64(elapsed);
            self.affordable_cost = (self.cost as f64 * factor) as usize;
        }
        (self.cost, self.start_time) = (0, now);
    }

    pub fn add_cost(&mut self, cost: usize) {
        self.cost += cost;
    }

    pub fn can_admit_request(&self, is_extended: bool) -> bool {
        let max_cost = if is_extended { MAX_EXTENDED_ITERATION_COST } else { MAX_ITERATION_COST };
        let limit = self.affordable_cost.clamp(MAX_ITERATION_COST, max_cost);
        self.cost < Limit::new(LimitName::IterationCost, limit).get()
    }

    pub fn end_iteration(&mut self) {
        self.is_running = false;
    }
}

/// OTHER-11
#[test]
fn offloaded_iteration_grows_only_on_a_fast_cpu() {
    for (request_us, expected_count) in [(2, 2048), (40, 500), (200, 256)] {
        let (mut budget, mut now, mut count) = (IterationBudget::default(), Timestamp(0), 0);
        for _ in 0..3 {
            budget.handle_input(now);
            count = 0;
            while budget.can_admit_request(true) {
                budget.add_cost(1);
                (now, count) = (now + Duration::from_micros(request_us), count + 1);
            }
            budget.end_iteration();
        }
        assert!((expected_count - 1..=expected_count).contains(&count), "{request_us} us: {count}");
    }
}
