//! Prints how soon each mutant is detected. The argument is the number of seeds per mutant.

use flushline_faults::Mutant;
use flushline_sim::{is_mutant_detected, select_campaign};
use rayon::prelude::*;
use strum::IntoEnumIterator;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    Mutant::check_available()?;
    let seed_count: u64 = std::env::args().nth(1).map_or(Ok(500), |text| text.parse())?;
    println!("| Mutant | Promise | Seeds that detect it | Median seeds to detection | Maximum |");
    println!("|---|---|---:|---:|---:|");
    for mutant in Mutant::iter() {
        let campaign = select_campaign(mutant);
        let is_detected = |&seed: &u64| is_mutant_detected(&campaign, seed, mutant);
        let detections: Vec<_> = (0..seed_count).into_par_iter().filter(is_detected).collect();
        // The number of seeds to the next detection from each start, wrapping around at the end.
        let count_seeds = |start| {
            detections.iter().map(|seed| (seed + seed_count - start) % seed_count + 1).min()
        };
        let mut counts: Vec<_> = (0..seed_count).filter_map(count_seeds).collect();
        counts.sort_unstable();
        let maximum = counts.last().ok_or(format!("no seed detects {mutant}"))?;
        let (promise, median) = (mutant.violated_promise(), counts[counts.len() / 2]);
        let percent = 100.0 * detections.len() as f64 / seed_count as f64;
        println!("| `{mutant}` | `{promise}` | {percent:.0}% | {median} | {maximum} |");
    }
    Ok(())
}
