//! Prints the mean number of power losses that each sampling strategy needs to expose each mutant.
//!
//! `cargo run --release -p flushline-store --features mutants --example rank_strategies`

#[path = "../tests/store/simulation/mod.rs"]
mod simulation;

use flushline_disk::Strategy;
use flushline_faults::Mutant;
use rayon::prelude::*;
use strum::IntoEnumIterator;

use crate::simulation::{STORE_MUTANTS, Simulation};

const STEP_COUNT: usize = 2000;
const MAX_DETECTION_COUNT: u64 = 100;
const MAX_POWER_LOSS_COUNT: u64 = 5000;

fn measure_strategy(mutant: Mutant, strategy: Option<Strategy>) -> String {
    let (mut seed, mut detection_count, mut power_loss_count) = (0, 0, 0);
    while detection_count < MAX_DETECTION_COUNT && power_loss_count < MAX_POWER_LOSS_COUNT {
        let mut simulation = Simulation::new(seed, strategy);
        let result = mutant.activate_during(|| simulation.run(STEP_COUNT)).unwrap();
        detection_count += u64::from(result.is_err());
        power_loss_count += simulation.power_loss_count;
        seed += 1;
    }
    let mean = power_loss_count.checked_div(detection_count);
    mean.map_or("never".to_owned(), |mean| mean.to_string())
}

fn main() {
    println!("| strategy | {} |", STORE_MUTANTS.map(|mutant| mutant.to_string()).join(" | "));
    let strategies: Vec<_> = Strategy::iter().map(Some).chain([None]).collect();
    let rows = strategies.into_par_iter().map(|strategy| {
        let cells = STORE_MUTANTS.map(|mutant| measure_strategy(mutant, strategy));
        let name = strategy.map_or("default mix".to_owned(), |strategy| strategy.to_string());
        format!("| {name} | {} |\n", cells.join(" | "))
    });
    print!("{}", rows.collect::<String>());
}
