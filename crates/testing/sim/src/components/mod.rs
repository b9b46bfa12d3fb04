//! Simulations of one component, for the promises that a campaign's cluster does not reach.
//!
//! Each seed runs one of them before its campaign. They call only the component's public interface,
//! and their rules are sentences of `docs/`.

mod backup_files;
mod control;
pub mod limits;
mod maintenance;
mod register;
mod restores;
mod store;

use flushline_checker::{Rule, Violation};
use flushline_random::{Random, derive_seed};

use crate::watchdog::call_state_machine;

const SEED_LABEL: u64 = u64::from_le_bytes(*b"componen");

type Simulate = fn(Random) -> anyhow::Result<()>;

/// The name of each simulation, and the rule that its failure breaks.
const SIMULATIONS: [(&str, Rule, Simulate); 15] = [
    ("agents", Rule::WrongControl, control::simulate_agents),
    ("repairs", Rule::WrongRepair, store::simulate_repairs),
    ("interrupted repairs", Rule::WrongRepair, store::simulate_interrupted_repairs),
    ("maintenance", Rule::WrongControl, maintenance::simulate_maintenance),
    ("restores", Rule::WrongRestore, restores::simulate_restore),
    ("lost records", Rule::WrongRepair, store::simulate_lost_records),
    ("damaged starts", Rule::WrongRecovery, store::simulate_starts),
    ("format upgrades", Rule::WrongRecovery, store::simulate_upgrade),
    ("offline reads", Rule::WrongScan, store::simulate_offline_reads),
    ("backup files", Rule::WrongRestore, backup_files::simulate_backup_files),
    ("store sizes", Rule::WrongStoreSize, store::simulate_sizes),
    ("a pinned disk", Rule::WrongRecovery, store::check_pinned_disk),
    ("full disks", Rule::WrongStoreSize, store::simulate_full_disk),
    ("the register", Rule::WrongControl, register::simulate_register),
    ("balance", Rule::WrongControl, control::simulate_balance),
];

pub fn find_component_violation(seed: u64) -> Option<Violation> {
    let (name, rule, simulate) = SIMULATIONS[(seed % SIMULATIONS.len() as u64) as usize];
    let error =
        call_state_machine(|| simulate(Random::new(derive_seed(seed, SEED_LABEL)))).err()?;
    let message = format!("in the simulation of {name}: {error:#}");
    Some(Violation::new(rule, Default::default(), message))
}

#[cfg(test)]
mod tests {
    #[cfg(feature = "mutants")]
    #[test]
    fn most_simulations_of_the_register_detect_each_of_its_mutants() {
        use flushline_faults::Mutant;

        for mutant in [Mutant::AcceptedValueIgnored, Mutant::BlankAcceptorCounts] {
            let simulate = |seed| super::register::simulate_register(super::Random::new(seed));
            let results = (0..10).map(|seed| mutant.activate_during(|| simulate(seed)).unwrap());
            let detection_count = results.filter(Result::is_err).count();
            assert!(detection_count > 5, "{detection_count} of 10 detect {mutant}");
        }
    }

    #[test]
    fn components_keep_their_promises() {
        assert_eq!((0..350).find_map(super::find_component_violation), None);
    }
}
