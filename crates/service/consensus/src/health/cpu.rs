//! Tells a leader that gets too little CPU time from one that has much work.
//!
//! Both are slow and saturated, but only the first waits for a core. A scheduler favours a follower because
//! it mostly sleeps, so a follower's own waits say little. What it would get as the leader is its idle time.

use flushline_protocol::CpuPressure;

const MIN_STARVED_WAIT_PERCENT: u8 = 30;
const MIN_SPARE_IDLE_PERCENT: u8 = 75;

/// Whether `first` waits much for cores or a quota that `second` does not share.
pub fn is_starved_elsewhere(first: Option<CpuPressure>, second: Option<CpuPressure>) -> bool {
    first.zip(second).is_some_and(|(first, second)| {
        first.wait_percent >= MIN_STARVED_WAIT_PERCENT && first.domain != second.domain
    })
}

pub fn has_much_less_time(first: Option<CpuPressure>, second: Option<CpuPressure>) -> bool {
    is_starved_elsewhere(first, second)
        && second.is_some_and(|second| {
            second.wait_percent < MIN_STARVED_WAIT_PERCENT / 2
                && second.idle_percent >= Some(MIN_SPARE_IDLE_PERCENT)
        })
}
