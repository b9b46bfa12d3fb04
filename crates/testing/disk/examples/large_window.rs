//! Samples and verifies crash states of a large window on one core, and prints both rates per
//! second of CPU time.
//!
//! `cargo run --release -p flushline-disk --example large_window -- [WRITES [STATES [SEED]]]`

#[path = "../tests/support/skewed_trace.rs"]
mod skewed_trace;

use std::time::Duration;

use flushline_random::derive_seed;
use rustix::time::{ClockId, clock_gettime};

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let get_argument =
        |index, default: u64| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (write_count, state_count, seed) =
        (get_argument(1, 10_000)?, get_argument(2, 10_000)?, get_argument(3, 1)?);
    let (trace, verifier) = skewed_trace::generate_trace(write_count as usize, seed);
    let (mut sample_time, mut verify_time) = (Duration::ZERO, Duration::ZERO);
    for index in 0..state_count {
        let started = read_cpu_time();
        let state = skewed_trace::sample_default_state(&trace, derive_seed(seed, index));
        let sampled = read_cpu_time();
        verifier.verify_state(trace.list_versions(&state))?;
        sample_time += sampled - started;
        verify_time += read_cpu_time() - sampled;
    }
    let window = trace.window();
    println!(
        "{} pending writes, {} dirty sectors, 2^{} states, {} bytes per state",
        window.writes().len(),
        window.dirty_sectors().len(),
        window.count_states().bits() - 1,
        size_of_val(&skewed_trace::sample_default_state(&trace, seed).digits[..]),
    );
    let [sample_rate, verify_rate] =
        [sample_time, verify_time].map(|time| state_count as f64 / time.as_secs_f64());
    println!(
        "{state_count} reachable states: {sample_rate:.0}/s sampled, {verify_rate:.0}/s verified"
    );
    Ok(())
}
