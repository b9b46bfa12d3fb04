//! Divides the work between failing seeds.
//!
//! Some seeds reduce in a few dozen runs, and others need rare timing and hardly shrink in thousands.
//! So each new seed gets one small turn. The same amount of work goes to further turns of the
//! unfinished seeds, each with twice the budget of that seed's previous turn.

use std::collections::VecDeque;
use std::time::Instant;

use flushline_campaign::{Campaign, CampaignError};
use flushline_checker::Rule;
use rayon::prelude::*;

use crate::minimize::reduce::{Budget, Reduction};
use crate::minimize::{Minimizer, Script, SimulatedSeed};

/// The search ends at the first script with at most this many steps.
const TARGET_STEP_COUNT: usize = 20;
/// In steps of a scenario, like all costs. It allows about 100 runs of a short script.
const FIRST_TURN_COST: usize = 12_288;
/// A campaign issues this many operations and faults in the time of one step of a scenario.
const INPUTS_PER_COST: usize = 2;
/// A transcription that has not broken the rule in this many turns is dropped.
const MAX_REPRODUCTION_TURN_COUNT: u32 = 5;
/// The last of this many parts of the time is reserved for simplifying the shortest script.
const TIME_SLICE_COUNT: u32 = 10;

pub struct Reproducer {
    pub script: Script,
    /// The rule that `script` breaks.
    pub rule: Rule,
    /// The campaign seed from which `script` was transcribed.
    pub seed: u64,
    pub original_step_count: usize,
    /// Whether the deadline ended the reduction of `script` or the search for a shorter one.
    pub has_timed_out: bool,
}

/// The progress of one seed.
pub enum SeedEvent {
    /// The seed does not break the rule.
    Passed,
    /// The seed breaks the rule, but its transcription did not in its first turn.
    NotReproduced,
    /// A script with `step_count` steps breaks the rule.
    Reproduced { step_count: usize },
}

struct FailingSeed {
    seed: u64,
    rule: Rule,
    transcription: Script,
    /// Absent until a suffix of `transcription` has broken the rule.
    reduction: Option<Reduction>,
    /// The shortest script of `reduction` that [`Minimizer::is_confirmed`] has accepted.
    confirmed_script: Option<Script>,
    /// Of `confirmed_script`, or else of `transcription`.
    step_count: usize,
    turn_count: u32,
}

impl FailingSeed {
    fn new(seed: u64, rule: Rule, transcription: Script) -> Self {
        let step_count = transcription.count_steps();
        Self {
            seed,
            rule,
            transcription,
            reduction: None,
            confirmed_script: None,
            step_count,
            turn_count: 0,
        }
    }

    fn is_finished(&self) -> bool {
        let is_dropped = self.turn_count >= MAX_REPRODUCTION_TURN_COUNT;
        self.reduction.as_ref().map_or(is_dropped, Reduction::is_complete)
    }

    fn get_turn_cost(&self) -> usize {
        FIRST_TURN_COST << self.turn_count.min(20)
    }
}

impl Minimizer {
    /// Searches at most `max_seed_count` seeds from `campaign.seed`, and returns the shortest script.
    pub fn find_reproducer(
        &self,
        campaign: &Campaign,
        max_seed_count: usize,
        mut report_event: impl FnMut(u64, SeedEvent),
    ) -> Result<Option<Reproducer>, CampaignError> {
        let time_slice = self.deadline.saturating_duration_since(Instant::now()) / TIME_SLICE_COUNT;
        let searcher = Self { deadline: self.deadline - time_slice, ..*self };
        let mut failing_seeds = Vec::<FailingSeed>::new();
        let mut transcriptions = VecDeque::new();
        let (mut seed_count, mut new_seed_cost, mut later_turn_cost) = (0, 0, 0);
        let is_short =
            |it: &FailingSeed| it.confirmed_script.is_some() && it.step_count <= TARGET_STEP_COUNT;
        while !failing_seeds.iter().any(is_short) && !searcher.has_timed_out() {
            let has_new_seeds = seed_count < max_seed_count;
            let unfinished_seed = (failing_seeds.iter_mut().filter(|it| !it.is_finished()))
                .min_by_key(|it| it.step_count.saturating_mul(it.get_turn_cost()))
                .filter(|it| {
                    !has_new_seeds || later_turn_cost + it.get_turn_cost() <= new_seed_cost
                });
            if let Some(failing_seed) = unfinished_seed {
                later_turn_cost += searcher.run_turn(failing_seed, &mut report_event);
                continue;
            }
            if !has_new_seeds {
                break;
            }
            if transcriptions.is_empty() {
                let batch_size = seed_count.clamp(1, rayon::current_num_threads());
                transcriptions = (seed_count..max_seed_count.min(seed_count + batch_size))
                    .into_par_iter()
                    .map(|offset| campaign.seed.wrapping_add(offset as u64))
                    .map(|seed| (seed, self.transcribe_seed(campaign, seed)))
                    .collect();
            }
            let (seed, result) = transcriptions.pop_front().expect("a batch has at least one seed");
            seed_count += 1;
            let SimulatedSeed { input_count, transcription } = result?;
            new_seed_cost += input_count / INPUTS_PER_COST;
            if let Some((rule, transcription)) = transcription {
                let mut failing_seed = FailingSeed::new(seed, rule, transcription);
                new_seed_cost += searcher.run_turn(&mut failing_seed, &mut report_event);
                failing_seeds.push(failing_seed);
            } else {
                report_event(seed, SeedEvent::Passed);
            }
        }
        let has_timed_out = searcher.has_timed_out() && !failing_seeds.iter().any(is_short);
        let reproducers = failing_seeds.into_iter().filter_map(|it| {
            let (seed, original_step_count) = (it.seed, it.transcription.count_steps());
            Some(Reproducer {
                script: it.confirmed_script?,
                rule: it.rule,
                seed,
                original_step_count,
                has_timed_out,
            })
        });
        Ok(reproducers.min_by_key(|it| it.script.count_steps()).map(|mut shortest| {
            let mut script = shortest.script.clone();
            let minimizer = Self { rule: shortest.rule, ..*self };
            minimizer.simplify_script(&mut script);
            shortest.has_timed_out |= self.has_timed_out();
            if minimizer.is_confirmed(&script) {
                shortest.script = script;
            }
            shortest
        }))
    }

    /// Continues the reproduction and the reduction of `failing_seed`, and returns their cost.
    fn run_turn(
        &self,
        failing_seed: &mut FailingSeed,
        report_event: &mut impl FnMut(u64, SeedEvent),
    ) -> usize {
        let (minimizer, turn_cost) =
            (Self { rule: failing_seed.rule, ..*self }, failing_seed.get_turn_cost());
        let FailingSeed {
            seed,
            transcription,
            reduction,
            confirmed_script,
            step_count,
            turn_count,
            ..
        } = failing_seed;
        let (mut reproduction_budget, mut budget) =
            (Budget::new(turn_cost), Budget::new(turn_cost));
        if reduction.is_none() {
            *confirmed_script =
                minimizer.reproduce_violation(transcription, *turn_count, &mut reproduction_budget);
            *reduction = confirmed_script.clone().map(Reduction::new);
        }
        if let Some((reduction, script)) = reduction.as_mut().zip(confirmed_script.as_mut()) {
            minimizer.reduce_script(reduction, &mut budget);
            if minimizer.is_confirmed(&reduction.script) {
                *script = reduction.script.clone();
            }
            *step_count = script.count_steps();
            report_event(*seed, SeedEvent::Reproduced { step_count: *step_count });
        } else if *turn_count == 0 {
            report_event(*seed, SeedEvent::NotReproduced);
        }
        *turn_count += 1;
        reproduction_budget.spent_cost + budget.spent_cost
    }
}
