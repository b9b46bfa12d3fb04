//! Compares searches that keep the runs which reached a new state with plain random seeds.
//!
//! The arguments are a strategy, a mutant, a trial number and a time limit in seconds. It prints the
//! time until the checker reports a violation. `journal/guided-search.md` has the results.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use flushline_campaign::{Campaign, Report, Verdict, drive_campaign};
use flushline_faults::Mutant;
use flushline_protocol::Timestamp;
use flushline_random::Random;
use flushline_sim::{EMBEDDED_CAMPAIGN, run_script};

/// The share of the runs that start from a new seed, whatever the strategy is.
const EXPLORATION_PROBABILITY: f64 = 0.3;

#[derive(Clone, Copy, PartialEq, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
enum Strategy {
    Random,
    /// Runs a kept configuration with another seed.
    Reseed,
    /// Repeats a kept run up to a rare state, and continues with other latencies.
    Branch,
}

#[derive(Clone)]
struct Input {
    campaign: Campaign,
    branches: Vec<(Timestamp, u64)>,
}

struct KeptRun {
    input: Input,
    /// When the run first reached each of its states.
    states: BTreeMap<u64, Timestamp>,
    cost: Duration,
    use_count: u32,
}

#[derive(Default)]
struct Corpus {
    runs: Vec<KeptRun>,
    /// How many runs have reached each state.
    run_counts: BTreeMap<u64, u32>,
}

impl Corpus {
    fn add_run(&mut self, run: KeptRun) {
        let is_new = run.states.keys().any(|state| !self.run_counts.contains_key(state));
        run.states.keys().for_each(|&state| *self.run_counts.entry(state).or_default() += 1);
        self.runs.extend(is_new.then_some(run));
    }

    /// Prefers runs that reach rare states cheaply. Returns the input and the time of a rare state.
    fn select_input(&mut self, random: &mut Random) -> Option<(Input, Timestamp)> {
        let get_rarity = |state: &u64| f64::from(self.run_counts[state]).powi(-2);
        let weights = Vec::from_iter(self.runs.iter().map(|run| {
            let rarity: f64 = run.states.keys().map(get_rarity).sum();
            rarity / run.cost.as_secs_f64() / f64::from(1 + run.use_count)
        }));
        let index = sample_weighted_index(&weights, random)?;
        let run = &mut self.runs[index];
        run.use_count += 1;
        let weights = Vec::from_iter(run.states.keys().map(get_rarity));
        let time = *run.states.values().nth(sample_weighted_index(&weights, random)?)?;
        Some((run.input.clone(), time))
    }
}

fn sample_weighted_index(weights: &[f64], random: &mut Random) -> Option<usize> {
    let mut remainder = random.sample_fraction() * weights.iter().sum::<f64>();
    weights.iter().position(|weight| {
        remainder -= weight;
        remainder < 0.0
    })
}

fn simulate_input(input: Input) -> anyhow::Result<(Verdict, KeptRun)> {
    let (start_time, mut states) = (Instant::now(), BTreeMap::new());
    let results = run_script(&input.campaign, None, |simulation| {
        simulation.branches = input.branches.iter().copied().collect();
        drive_campaign(&input.campaign, None, simulation)?;
        states = std::mem::take(&mut simulation.reached_states);
        Ok(())
    })?;
    let verdict = Report::new(&input.campaign, results).verdict;
    Ok((verdict, KeptRun { input, states, cost: start_time.elapsed(), use_count: 0 }))
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [strategy_name, mutant, trial, timeout_s] = &arguments[..] else {
        anyhow::bail!("expected the arguments STRATEGY MUTANT TRIAL TIMEOUT_S");
    };
    let (strategy, timeout_s) = (strategy_name.parse::<Strategy>()?, timeout_s.parse::<f64>()?);
    mutant.parse::<Mutant>()?.activate_in_process()?;
    let embedded = Campaign::parse_text("simulation.toml", EMBEDDED_CAMPAIGN, &[])?;
    let (mut random, mut corpus) = (Random::new(trial.parse()?), Corpus::default());
    let (start_time, mut run_count, mut is_detected) = (Instant::now(), 0, false);
    while !is_detected && start_time.elapsed().as_secs_f64() < timeout_s {
        let seed = random.next_u64() >> 1;
        let is_guided =
            strategy != Strategy::Random && !random.sample_bool(EXPLORATION_PROBABILITY);
        let input = match is_guided.then(|| corpus.select_input(&mut random)).flatten() {
            None => Input { campaign: embedded.resolve(seed)?, branches: Vec::new() },
            Some((input, _)) if strategy == Strategy::Reseed => {
                Input { campaign: Campaign { seed, ..input.campaign }, ..input }
            }
            Some((mut input, time)) => {
                input.branches.retain(|&(earlier_time, _)| earlier_time < time);
                input.branches.push((time, seed));
                input
            }
        };
        let (verdict, run) = simulate_input(input)?;
        corpus.add_run(run);
        (run_count, is_detected) = (run_count + 1, verdict == Verdict::Violation);
    }
    let (elapsed_s, state_count) = (start_time.elapsed().as_secs_f64(), corpus.run_counts.len());
    println!(
        "{strategy_name} {mutant} {trial} {is_detected} {elapsed_s:.1} {run_count} {state_count}"
    );
    Ok(())
}
