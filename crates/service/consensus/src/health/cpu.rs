//! Tells a leader that gets too little CPU time from one that has much work.
//!
//! Both are slow and saturated, but only the first waits for a core. A scheduler favours a follower because
//! it mostly sleeps, so a follower's own waits say little. What it would get as the leader is its idle time.
//! A leader may also wait for its own threads, so that must be much more than the leader gets now.
//! Leading also costs time in the kernel's network stack, which no process is charged for. A leader that
//! waits in bursts, and leaves part of a core idle, would meet the same bursts on its successor's machine.
//!
//! Time that a hypervisor steals is no wait that the guest's scheduler sees. Only a core with work can lose it, so
//! a follower loses little even on an equally bad host. Replicas therefore compare the stolen share of their demand.

use flushline_protocol::CpuPressure;

const MIN_STARVED_WAIT_PERCENT: u8 = 30;
const MIN_IDLE_PERCENT: u16 = 75;
/// The successor's idle time must be this multiple of what the leader's cores offer it.
const MIN_GAIN_FACTOR: u16 = 2;
/// A thread that waits although this much is idle is limited by a quota, and cannot use that time.
const QUOTA_IDLE_PERCENT: u16 = 150;
/// Of one core. A replica that loses less than this is hardly delayed.
const MIN_STOLEN_PERCENT: u16 = 20;
const MIN_STOLEN_DEMAND_PERCENT: u8 = 30;

pub fn has_much_less_time(first: Option<CpuPressure>, second: Option<CpuPressure>) -> bool {
    first.zip(second).is_some_and(|(first, second)| {
        first.domain != second.domain
            && (has_much_longer_waits(first, second) || has_much_more_stolen_time(first, second))
    })
}

/// The part of its idle time that the hypervisor would let the replica use.
fn estimate_usable_idle_percent(pressure: CpuPressure) -> u16 {
    let kept_percent = 100_u8.saturating_sub(pressure.stolen_demand_percent);
    (u32::from(pressure.idle_percent.unwrap_or(0)) * u32::from(kept_percent) / 100) as u16
}

fn has_much_longer_waits(first: CpuPressure, second: CpuPressure) -> bool {
    let is_quota = first.idle_percent >= Some(QUOTA_IDLE_PERCENT);
    let idle_percent = if is_quota { 0 } else { estimate_usable_idle_percent(first) };
    let offered_percent = first.used_percent.saturating_add(idle_percent);
    first.wait_percent >= MIN_STARVED_WAIT_PERCENT
        && second.wait_percent < MIN_STARVED_WAIT_PERCENT / 2
        && estimate_usable_idle_percent(second)
            >= offered_percent.saturating_mul(MIN_GAIN_FACTOR).max(MIN_IDLE_PERCENT)
}

/// `second` must also have a quarter more time than `first` uses, because its machine may be smaller or busier.
fn has_much_more_stolen_time(first: CpuPressure, second: CpuPressure) -> bool {
    let offered_percent = second.used_percent.saturating_add(estimate_usable_idle_percent(second));
    first.stolen_percent >= MIN_STOLEN_PERCENT
        && first.stolen_demand_percent >= MIN_STOLEN_DEMAND_PERCENT
        && second.stolen_demand_percent <= first.stolen_demand_percent / 2
        && second.wait_percent < MIN_STARVED_WAIT_PERCENT
        && offered_percent >= first.used_percent.saturating_add(first.used_percent / 4)
}
