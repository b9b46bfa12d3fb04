//! Tells a leader that gets too little CPU time from one that has much work.
//!
//! Both are slow and saturated, but only the first waits for a core. A scheduler favours a follower because
//! it mostly sleeps, so a follower's own waits say little. What it would get as the leader is its idle time.
//! A leader may also wait for its own threads, so that must be much more than the leader gets now.
//! Leading also costs time in the kernel's network stack, which no process is charged for. A leader that
//! waits in bursts, and leaves part of a core idle, would meet the same bursts on its successor's machine.

use flushline_protocol::CpuPressure;

const MIN_STARVED_WAIT_PERCENT: u8 = 30;
const MIN_IDLE_PERCENT: u16 = 75;
/// The successor's idle time must be this multiple of what the leader's cores offer it.
const MIN_GAIN_FACTOR: u16 = 2;
/// A thread that waits although this much is idle is limited by a quota, and cannot use that time.
const QUOTA_IDLE_PERCENT: u16 = 150;

/// Whether `first` waits much for cores or a quota that `second` does not share.
pub fn is_starved_elsewhere(first: Option<CpuPressure>, second: Option<CpuPressure>) -> bool {
    first.zip(second).is_some_and(|(first, second)| {
        first.wait_percent >= MIN_STARVED_WAIT_PERCENT && first.domain != second.domain
    })
}

pub fn has_much_less_time(first: Option<CpuPressure>, second: Option<CpuPressure>) -> bool {
    is_starved_elsewhere(first, second)
        && first.zip(second).is_some_and(|(first, second)| {
            let idle_percent = first.idle_percent.filter(|&percent| percent < QUOTA_IDLE_PERCENT);
            let offered_percent = first.used_percent.saturating_add(idle_percent.unwrap_or(0));
            let min_idle_percent =
                offered_percent.saturating_mul(MIN_GAIN_FACTOR).max(MIN_IDLE_PERCENT);
            second.wait_percent < MIN_STARVED_WAIT_PERCENT / 2
                && second.idle_percent >= Some(min_idle_percent)
        })
}
