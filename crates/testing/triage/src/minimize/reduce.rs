//! Delta debugging on a [`Script`].
//!
//! Any edit shifts all later random latencies, so a candidate can lose a violation that it is still
//! able to produce. When no edit succeeds, the same edits are therefore tried with more seeds.

use std::ops::Range;
use std::path::Path;

use flushline_checker::Rule;
use flushline_scenario::{parse_cases, simulate_case};
use rayon::prelude::*;

use crate::minimize::script::{Command, ScriptStep};
use crate::minimize::{Minimizer, Script};

const MIN_SUFFIX_LENGTH: usize = 32;
const MAX_SUFFIX_SEED_COUNT: usize = 64;
/// Starting and checking a cluster takes about as long as this many steps.
const RUN_START_COST: usize = 96;
/// The seeds per candidate in successive rounds.
const ROUND_SEED_COUNTS: [u64; 3] = [1, 4, 16];
/// Unused setup affects only the timing, so some seed is likely to break the rule without it.
const UNUSED_SETUP_SEED_COUNT: u64 = 16;
/// The seeds per candidate for the edits that do not remove steps.
const SIMPLIFICATION_SEED_COUNT: u64 = 4;

/// A candidate with a leak would otherwise spend nearly all its time waiting for an idle cluster.
const SHORT_IDLE_TIMEOUT_S: f64 = 4.0;

#[derive(Clone, Copy, PartialEq)]
enum Timeouts {
    Default,
    Short,
}

/// Changes the steps or the settings in a range. Returns false if there is nothing to change.
type Edit = fn(&mut Script, Range<usize>) -> bool;

const STEP_EDITS: [Edit; 3] = [remove_steps, remove_commands, remove_delays];

/// A script that breaks the rule, and the position at which its delta debugging continues.
pub(crate) struct Reduction {
    pub script: Script,
    /// In `ROUND_SEED_COUNTS`.
    round_index: usize,
    /// In `STEP_EDITS`.
    edit_index: usize,
    chunk_size: usize,
    /// The steps before this index have not had the current edit yet.
    end_index: usize,
    /// At the start of the current sweep over all chunk sizes.
    previous_step_count: usize,
}

impl Reduction {
    pub fn new(script: Script) -> Self {
        Self {
            round_index: 0,
            edit_index: 0,
            chunk_size: script.steps.len().next_power_of_two(),
            end_index: script.steps.len(),
            previous_step_count: script.count_steps(),
            script,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.round_index == ROUND_SEED_COUNTS.len()
    }

    fn start_next_pass(&mut self) {
        self.end_index = self.script.steps.len();
        self.edit_index = (self.edit_index + 1) % STEP_EDITS.len();
        if self.edit_index == 0 {
            self.chunk_size /= 2;
        }
        if self.chunk_size == 0 {
            let has_shrunk = self.script.count_steps() < self.previous_step_count;
            let round_index = self.round_index + usize::from(!has_shrunk);
            *self = Self { round_index, ..Self::new(self.script.clone()) };
        }
    }
}

/// Limits work by the steps of its runs. Unlike time, that is independent of the machine.
pub(crate) struct Budget {
    pub spent_cost: usize,
    /// No candidate starts once `spent_cost` has reached it.
    max_cost: usize,
}

impl Budget {
    pub fn new(max_cost: usize) -> Self {
        Self { spent_cost: 0, max_cost }
    }

    fn is_exhausted(&self) -> bool {
        self.spent_cost >= self.max_cost
    }
}

enum SearchResult {
    /// The index of a candidate that breaks the rule, and that candidate with its seed.
    Found(usize, Script),
    NotFound,
    /// The budget or the deadline ended the search before the candidate with this index.
    Interrupted(usize),
}

impl Minimizer {
    /// Returns a suffix of `script`, with its setup and a seed under which it breaks the rule.
    ///
    /// Most violations need only the last fault. A short suffix can try many seeds in the time of one
    /// run of the whole script. All lengths get equal shares of `budget`, and at least one run. Each
    /// `attempt_index` has its own seeds, and an odd one keeps the whole setup.
    pub(crate) fn reproduce_violation(
        &self,
        script: &Script,
        attempt_index: u32,
        budget: &mut Budget,
    ) -> Option<Script> {
        let is_setup = |step: &&ScriptStep| matches!(*step.command, Command::Setup(_));
        let setup_count = script.steps.iter().take_while(is_setup).count();
        let max_length = script.steps.len() - setup_count;
        let lengths = std::iter::successors(Some(MIN_SUFFIX_LENGTH), |length| Some(length * 2));
        let lengths = lengths.take_while(|&length| length < max_length).chain([max_length]);
        let cost_per_length = budget.max_cost / lengths.clone().count();
        budget.max_cost = usize::MAX;
        lengths.into_iter().find_map(|length| {
            let mut suffix = script.clone();
            suffix.steps.drain(setup_count..script.steps.len() - length);
            suffix.seed = u64::from(attempt_index) * MAX_SUFFIX_SEED_COUNT as u64;
            if attempt_index.is_multiple_of(2) {
                suffix.remove_unused_setup();
            }
            let seed_count =
                (cost_per_length / estimate_run_cost(&suffix)).clamp(1, MAX_SUFFIX_SEED_COUNT);
            self.find_failing_seed(&suffix, seed_count as u64, budget)
                .filter(|found| self.is_confirmed(found))
        })
    }

    /// Continues `reduction` until it is complete or `budget` is exhausted. The budget is renewed
    /// whenever the script has shrunk to a half.
    pub(crate) fn reduce_script(&self, reduction: &mut Reduction, budget: &mut Budget) {
        let (renewal_cost, mut renewal_length) =
            (budget.max_cost, reduction.script.steps.len() / 2);
        while !reduction.is_complete() && !budget.is_exhausted() && !self.has_timed_out() {
            let Reduction { chunk_size, end_index, .. } = *reduction;
            let (edit, seed_count) =
                (STEP_EDITS[reduction.edit_index], ROUND_SEED_COUNTS[reduction.round_index]);
            let get_boundary = |index: usize| end_index.saturating_sub(index * chunk_size);
            match self.find_chunk(
                &reduction.script,
                edit,
                end_index,
                chunk_size,
                seed_count,
                budget,
            ) {
                SearchResult::Found(index, script) => {
                    (reduction.script, reduction.end_index) = (script, get_boundary(index + 1));
                }
                SearchResult::Interrupted(index) => reduction.end_index = get_boundary(index),
                SearchResult::NotFound => {
                    let mut candidate = reduction.script.clone();
                    if reduction.edit_index == STEP_EDITS.len() - 1
                        && candidate.remove_unused_setup()
                        && let Some(script) =
                            self.find_failing_seed(&candidate, UNUSED_SETUP_SEED_COUNT, budget)
                    {
                        reduction.script = script;
                    }
                    reduction.start_next_pass();
                }
            }
            if reduction.script.steps.len() <= renewal_length {
                renewal_length = reduction.script.steps.len() / 2;
                budget.max_cost = budget.spent_cost + renewal_cost;
            }
        }
    }

    /// Removes settings and shards, and rounds delays.
    pub(crate) fn simplify_script(&self, script: &mut Script) {
        for chunk_size in [script.settings.len().max(1), 8, 1] {
            self.edit_chunks(script, remove_settings, script.settings.len(), chunk_size);
        }
        self.edit_chunks(script, remove_last_shard, usize::from(script.cluster.shards) - 1, 1);
        self.edit_chunks(script, round_delays, script.steps.len(), 1);
    }

    /// Applies `edit` to each chunk before `end_index` for which the violation remains.
    fn edit_chunks(
        &self,
        script: &mut Script,
        edit: Edit,
        mut end_index: usize,
        chunk_size: usize,
    ) {
        let budget = &mut Budget::new(usize::MAX);
        while let SearchResult::Found(index, edited) =
            self.find_chunk(script, edit, end_index, chunk_size, SIMPLIFICATION_SEED_COUNT, budget)
        {
            (*script, end_index) = (edited, end_index.saturating_sub((index + 1) * chunk_size));
        }
    }

    /// Finds a chunk with whose `edit` the violation remains. Chunks are counted backwards from
    /// `end_index`, because an edit leaves the run before it unchanged.
    fn find_chunk(
        &self,
        script: &Script,
        edit: Edit,
        end_index: usize,
        chunk_size: usize,
        seed_count: u64,
        budget: &mut Budget,
    ) -> SearchResult {
        let get_boundary = |index: usize| end_index.saturating_sub(index * chunk_size);
        let candidates = (0..end_index.div_ceil(chunk_size)).filter_map(|index| {
            let mut candidate = script.clone();
            edit(&mut candidate, get_boundary(index + 1)..get_boundary(index))
                .then_some((index, candidate))
        });
        self.find_failing(candidates, seed_count, budget)
    }

    fn find_failing_seed(
        &self,
        script: &Script,
        seed_count: u64,
        budget: &mut Budget,
    ) -> Option<Script> {
        match self.find_failing([(0, script.clone())].into_iter(), seed_count, budget) {
            SearchResult::Found(_, script) => Some(script),
            SearchResult::NotFound | SearchResult::Interrupted(_) => None,
        }
    }

    /// Finds the first candidate that breaks the rule, under its own seed or one of the next
    /// `seed_count - 1`. `budget` pays only for the runs that a single thread would make.
    fn find_failing(
        &self,
        candidates: impl Iterator<Item = (usize, Script)>,
        seed_count: u64,
        budget: &mut Budget,
    ) -> SearchResult {
        let mut attempts = candidates.flat_map(|(index, candidate)| {
            (0..seed_count).map(move |seed_offset| {
                let seed = candidate.seed + seed_offset;
                (index, seed_offset, Script { seed, ..candidate.clone() })
            })
        });
        loop {
            // Batches keep all threads on the lowest indexes.
            let batch: Vec<_> = attempts.by_ref().take(rayon::current_num_threads()).collect();
            let Some(&(first_index, ..)) = batch.first() else { return SearchResult::NotFound };
            if self.has_timed_out() {
                return SearchResult::Interrupted(first_index);
            }
            let failing_position = batch
                .par_iter()
                .position_first(|(.., candidate)| self.breaks_rule(candidate, Timeouts::Short));
            for (position, (index, seed_offset, candidate)) in batch.into_iter().enumerate() {
                if seed_offset == 0 && budget.is_exhausted() {
                    return SearchResult::Interrupted(index);
                }
                budget.spent_cost += estimate_run_cost(&candidate);
                if failing_position == Some(position) {
                    return SearchResult::Found(index, candidate);
                }
            }
        }
    }

    /// Whether a script that the search has accepted also breaks the rule as `flushline scenario` runs it.
    pub(crate) fn is_confirmed(&self, script: &Script) -> bool {
        self.rule != Rule::NotIdle || self.breaks_rule(script, Timeouts::Default)
    }

    fn breaks_rule(&self, script: &Script, timeouts: Timeouts) -> bool {
        let mut script = script.clone();
        if self.rule == Rule::NotIdle && timeouts == Timeouts::Short {
            script.settings.push(format!("schedule.recovery_timeout_s={SHORT_IDLE_TIMEOUT_S}"));
        }
        // A script without steps, or with too few shards for them, is invalid.
        let Ok(cases) = parse_cases(Path::new("candidate"), &script.to_string()) else {
            return false;
        };
        // A scenario reports a shard that does not recover as a timeout of its final `recover`.
        let expected =
            if self.rule == Rule::RecoveryTimeout { Rule::ScenarioTimeout } else { self.rule };
        let violations = simulate_case(&cases[0], self.mutant).violations;
        let is_broken = |rule| violations.iter().any(|violation| violation.rule == rule);
        is_broken(expected) && !is_broken(Rule::ScenarioResult)
    }
}

fn estimate_run_cost(script: &Script) -> usize {
    RUN_START_COST + script.steps.len()
}

fn remove_settings(script: &mut Script, range: Range<usize>) -> bool {
    script.settings.drain(range).count() > 0
}

/// `range` ends at the index of the shard, which must be the last.
fn remove_last_shard(script: &mut Script, range: Range<usize>) -> bool {
    let is_last = range.end + 1 == usize::from(script.cluster.shards);
    script.cluster.shards -= u16::from(is_last);
    is_last
}

fn remove_steps(script: &mut Script, range: Range<usize>) -> bool {
    script.steps.drain(range).count() > 0
}

/// Unlike [`remove_steps`], it keeps the times of the later steps.
fn remove_commands(script: &mut Script, range: Range<usize>) -> bool {
    let delay_us: u64 = script.steps.drain(range.clone()).map(|step| step.delay_us).sum();
    let Some(next_step) = script.steps.get_mut(range.start) else { return false };
    next_step.delay_us += delay_us;
    delay_us > 0
}

fn remove_delays(script: &mut Script, range: Range<usize>) -> bool {
    change_delays(script, range, |_| 0)
}

/// Rounds up to one significant digit.
fn round_delays(script: &mut Script, range: Range<usize>) -> bool {
    change_delays(script, range, |delay_us| {
        delay_us.next_multiple_of(10u64.pow(delay_us.max(1).ilog10()))
    })
}

fn change_delays(script: &mut Script, range: Range<usize>, change: fn(u64) -> u64) -> bool {
    let steps = &mut script.steps[range];
    let is_changed = steps.iter().any(|step| change(step.delay_us) != step.delay_us);
    steps.iter_mut().for_each(|step| step.delay_us = change(step.delay_us));
    is_changed
}
