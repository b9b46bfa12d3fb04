//! How long an open-loop load lets its arrivals and replies accumulate.
//!
//! A write and a read on a connection cost the client and the server several times as much as a request.
//! The interval counts as latency, so it grows with the rate, and so with the CPU time that it can save.

use std::time::Duration;

const MAX_INTERVAL: Duration = Duration::from_millis(4);
/// The arrivals per second from which on the interval may be `MAX_INTERVAL`.
const FULL_RATE: f64 = 80_000.0;
/// A larger write saves little more.
const REQUESTS_PER_WRITE: f64 = 32.0;
/// An interval with fewer arrivals saves less than its timer costs.
const MIN_ARRIVALS_PER_POLL: f64 = 4.0;

pub(crate) fn compute_poll_interval(ops_per_s: f64, shard_count: u64) -> Duration {
    let max_interval_s = MAX_INTERVAL.as_secs_f64() * (ops_per_s / FULL_RATE).min(1.0);
    if ops_per_s * max_interval_s < MIN_ARRIVALS_PER_POLL {
        return Duration::ZERO;
    }
    Duration::from_secs_f64(max_interval_s.min(REQUESTS_PER_WRITE * shard_count as f64 / ops_per_s))
}

#[test]
fn only_a_high_rate_gets_an_interval() {
    for (ops_per_s, shard_count, expected_us) in [
        (0.0, 16, 0),
        (8000.0, 16, 0),
        (10_000.0, 16, 500),
        (80_000.0, 16, 4000),
        (64_000.0, 1, 500),
    ] {
        assert_eq!(compute_poll_interval(ops_per_s, shard_count).as_micros(), expected_us);
    }
}
