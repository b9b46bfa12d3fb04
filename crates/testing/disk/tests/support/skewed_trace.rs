//! A large flush window with skewed overwrites, for the sampler and for the independent verifier.

use flushline_checker::crash::Verifier;
use flushline_disk::{State, Strategy, Trace, TraceEvent};
use flushline_random::Random;

/// Returns a trace with at least `pending_write_count` pending writes of 1 to 4 sectors, and its
/// verifier. The writes overlap each other, sectors that an earlier flush covered, and the FUA
/// writes among them. A second flush is in flight.
pub fn generate_trace(pending_write_count: usize, seed: u64) -> (Trace, Verifier) {
    let mut random = Random::new(seed);
    let mut events = Vec::new();
    let mut checked_trace = flushline_checker::crash::Trace::default();
    let flush_ids = [pending_write_count as u64 / 4, pending_write_count as u64];
    let mut ids = 1..flush_ids[1] + 1;
    loop {
        for id in ids.clone() {
            if flush_ids.contains(&id) {
                events.push(TraceEvent::Flush { id });
                checked_trace.submit_flush(id).unwrap();
            } else {
                // Cubing sends 10% of the writes to 0.1% of the sectors.
                let start =
                    (random.sample_fraction().powi(3) * 2.0 * pending_write_count as f64) as u64;
                let (count, fua) = (random.sample_between(1, 4), random.sample_bool(0.01));
                events.push(TraceEvent::Write { id, sectors: start..start + count, fua });
                checked_trace.submit_write(id, start, count, fua).unwrap();
            }
            if id != flush_ids[1] {
                events.push(TraceEvent::Complete { id, is_success: true });
                checked_trace.complete_command(id, true).unwrap();
            }
        }
        let trace = Trace::from_events(events.clone()).unwrap();
        match pending_write_count.saturating_sub(trace.window().writes().len()) {
            0 => return (trace, checked_trace.build_verifier()),
            missing_count => ids = ids.end..ids.end + missing_count as u64,
        }
    }
}

pub fn sample_default_state(trace: &Trace, seed: u64) -> State {
    trace.window().sample_state(Strategy::sample_default(seed), seed)
}
