//! The credits that keep each client's part of the admission queue short.

use std::time::Duration;

use flushline_protocol::CreditGrant;

use crate::MAX_WAITERS;

/// Credits grow below this queue delay, and shrink above it.
pub const TARGET_DELAY: Duration = Duration::from_millis(100);

/// A request that has not waited doubles its client's credits in each round trip, one at the target keeps
/// them, and one at three times the target halves them.
pub fn compute_delay_grant(queue_delay: Duration) -> CreditGrant {
    CreditGrant {
        change_percent: compute_change_percent(queue_delay.div_duration_f64(TARGET_DELAY)),
        queue_delay_ms: queue_delay.as_millis().try_into().unwrap_or(u16::MAX),
    }
}

/// Returns the most that any answer may grant. Half of the room for waiters is a second target.
pub fn compute_max_change_percent(waiter_count: usize) -> i8 {
    compute_change_percent(2.0 * waiter_count as f64 / MAX_WAITERS.get() as f64)
}

/// `load` is 1 at the target.
fn compute_change_percent(load: f64) -> i8 {
    (100.0 * (1.0 - load) / (1.0 + load)).round() as i8
}

/// What answers grant. The server core keeps it current.
#[derive(Clone, Copy, Default)]
pub struct GrantState {
    /// That of the request that was admitted last. It applies to refusals.
    pub latest_grant: CreditGrant,
    pub max_change_percent: i8,
}

impl GrantState {
    #[inline]
    pub fn limit_grant(self, grant: CreditGrant) -> CreditGrant {
        CreditGrant { change_percent: grant.change_percent.min(self.max_change_percent), ..grant }
    }
}
