//! Delta debugging on a [`Script`].
//!
//! Any edit shifts all later random latencies, so a candidate can lose a violation that it is still
//! able to produce. When no edit succeeds, the same edits are therefore tried with more seeds.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::path::Path;

use flushline_checker::Rule;
use flushline_scenario::{parse_cases, simulate_case};
use rayon::prelude::*;

use crate::minimize::script::{Command, ScriptStep};
use crate::minimize::{Minimizer, Script};

/// How many seeds an unreduced script gets to break the rule, and how many steps they run in total.
const REPRODUCTION_SEED_COUNTS: RangeInclusive<usize> = 8..=64;
const REPRODUCTION_STEP_COUNT: usize = 16_384;
const MIN_SUFFIX_LENGTH: usize = 32;
/// A shorter script counts as this many steps, because each run also starts and checks a cluster.
pub(crate) const MIN_RUN_COST_STEPS: usize = 256;
/// The seeds per candidate in successive rounds.
const ROUND_SEED_COUNTS: [u64; 3] = [1, 4, 16];

/// A candidate with a leak would otherwise spend nearly all its time waiting for an idle cluster.
const SHORT_IDLE_TIMEOUT_S: f64 = 4.0;

#[derive(Clone, Copy, PartialEq)]
enum Timeouts {
    Default,
    Short,
}

/// Changes the steps in a range. Returns false if there is nothing to change.
type StepEdit = fn(&mut Script, Range<usize>) -> bool;

impl Minimizer {
    /// Returns a suffix of `script`, with its setup and a seed under which it breaks the rule.
    ///
    /// Most violations need only the last fault. A short suffix can try many seeds in the time of one
    /// run of the whole script.
    pub(crate) fn reproduce_violation(&self, script: &Script) -> Option<Script> {
        let is_setup = |step: &&ScriptStep| matches!(*step.command, Command::Setup(_));
        let setup_count = script.steps.iter().take_while(is_setup).count();
        let max_length = script.steps.len() - setup_count;
        let lengths = std::iter::successors(Some(MIN_SUFFIX_LENGTH), |length| Some(length * 2));
        lengths.take_while(|&length| length < max_length).chain([max_length]).find_map(|length| {
            let mut suffix = script.clone();
            suffix.steps.drain(setup_count..script.steps.len() - length);
            let seed_count = (REPRODUCTION_STEP_COUNT / suffix.steps.len())
                .clamp(*REPRODUCTION_SEED_COUNTS.start(), *REPRODUCTION_SEED_COUNTS.end());
            let (_, found) = self.find_failing(1, seed_count as u64, |_| Some(suffix.clone()))?;
            self.is_confirmed(&found).then_some(found)
        })
    }

    /// `script` must break the rule, and so does the result. Returns `Break` instead of starting a
    /// pass that executes more than `max_pass_steps` steps in all its runs.
    pub(crate) fn reduce_script(
        &self,
        mut script: Script,
        max_pass_steps: usize,
        mut report_progress: impl FnMut(&Script),
    ) -> ControlFlow<Script, Script> {
        for seed_count in ROUND_SEED_COUNTS {
            loop {
                let previous_step_count = script.count_steps();
                let mut chunk_size = script.steps.len().next_power_of_two();
                while chunk_size > 0 {
                    let chunk_count = script.steps.len().div_ceil(chunk_size);
                    let run_count = chunk_count * seed_count as usize;
                    if run_count * script.steps.len().max(MIN_RUN_COST_STEPS) > max_pass_steps {
                        return ControlFlow::Break(script);
                    }
                    for edit in [remove_steps, remove_commands, remove_delays] {
                        self.edit_chunks(&mut script, edit, chunk_size, seed_count);
                    }
                    chunk_size /= 2;
                }
                if script.count_steps() >= previous_step_count {
                    break;
                }
                report_progress(&script);
            }
        }
        let seed_count = ROUND_SEED_COUNTS[ROUND_SEED_COUNTS.len() - 1];
        self.edit_chunks(&mut script, round_delays, 1, seed_count);
        self.reduce_settings(&mut script, seed_count);
        ControlFlow::Continue(script)
    }

    /// Applies `edit` to each chunk for which the violation remains. It starts at the end, because
    /// an edit leaves the run before it unchanged.
    fn edit_chunks(&self, script: &mut Script, edit: StepEdit, chunk_size: usize, seed_count: u64) {
        let mut end = script.steps.len();
        loop {
            let get_boundary = |index: usize| end.saturating_sub(index * chunk_size);
            let build_candidate = |index| {
                let mut candidate = script.clone();
                edit(&mut candidate, get_boundary(index + 1)..get_boundary(index))
                    .then_some(candidate)
            };
            let found = self.find_failing(end.div_ceil(chunk_size), seed_count, build_candidate);
            let Some((index, reduced)) = found else { return };
            (*script, end) = (reduced, get_boundary(index + 1));
        }
    }

    fn reduce_settings(&self, script: &mut Script, seed_count: u64) {
        while let Some((_, reduced)) =
            self.find_failing(script.settings.len() + 1, seed_count, |index| {
                let mut candidate = script.clone();
                if index < script.settings.len() {
                    candidate.settings.remove(index);
                } else {
                    candidate.cluster.shards -= 1;
                }
                Some(candidate)
            })
        {
            *script = reduced;
        }
    }

    /// Returns the candidate with the lowest index that breaks the rule, under its own seed or one
    /// of the next `seed_count - 1`.
    fn find_failing(
        &self,
        candidate_count: usize,
        seed_count: u64,
        build_candidate: impl Fn(usize) -> Option<Script> + Sync,
    ) -> Option<(usize, Script)> {
        let attempts: Vec<_> = (0..candidate_count)
            .flat_map(|index| (0..seed_count).map(move |seed_offset| (index, seed_offset)))
            .collect();
        // Batches keep all threads on the lowest indexes.
        attempts
            .chunks(rayon::current_num_threads())
            .take_while(|_| !self.has_timed_out())
            .find_map(|batch| {
                batch.par_iter().find_map_first(|&(index, seed_offset)| {
                    let mut candidate = build_candidate(index)?;
                    candidate.seed += seed_offset;
                    self.breaks_rule(&candidate, Timeouts::Short).then_some((index, candidate))
                })
            })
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
