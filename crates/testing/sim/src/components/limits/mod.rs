//! Simulations with fixed latencies and a known load, in which the documented costs and limits are exact.
//!
//! In a campaign, retransmissions hide a lost answer, and faults excuse delays and refusals.

mod client_flow;
mod fairness;
mod latencies;
mod leaks;
mod script;
mod server_flow;

use flushline_checker::{Rule, Violation};
use flushline_random::{Random, derive_seed};

const SEED_LABEL: u64 = u64::from_le_bytes(*b"limitsim");

const SIMULATIONS: [(&str, super::Simulate); 10] = [
    ("round trips", latencies::simulate_round_trips),
    ("a stripe's outage", latencies::simulate_stripe_outage),
    ("the admission queue", server_flow::simulate_admission),
    ("reply records", server_flow::simulate_reply_records),
    ("held requests", server_flow::simulate_held_requests),
    ("credits", client_flow::simulate_credits),
    ("a client's backlog", client_flow::simulate_backlog),
    ("unused ids", leaks::simulate_unused_ids),
    ("silent clients", leaks::simulate_silent_clients),
    ("fair shares", fairness::simulate_shares),
];

pub fn find_violation(seed: u64) -> Option<Violation> {
    let (name, simulate) = SIMULATIONS[(seed % SIMULATIONS.len() as u64) as usize];
    // Distinguishes its log lines from those of the campaign's cluster.
    let _span = tracing::debug_span!("limits").entered();
    let error = simulate(Random::new(derive_seed(seed, SEED_LABEL))).err()?;
    let message = format!("in the simulation of {name}: {error:#}");
    Some(Violation::new(Rule::BrokenLimit, Default::default(), message))
}

#[cfg(test)]
mod tests {
    #[test]
    fn servers_and_clients_keep_their_limits() {
        assert_eq!((0..180).find_map(super::find_violation), None);
    }
}
