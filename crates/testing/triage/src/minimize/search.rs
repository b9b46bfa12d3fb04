//! Reduces successive failing seeds, because delta debugging can end in a local minimum.

use std::ops::ControlFlow;
use std::time::Instant;

use flushline_campaign::{Campaign, CampaignError};
use rayon::prelude::*;

use crate::minimize::reduce::MIN_RUN_COST_STEPS;
use crate::minimize::{Minimizer, Script};

/// The search ends at the first script with at most this many steps.
const TARGET_STEP_COUNT: usize = 20;
/// The time until the deadline is divided into this many slices. Each seed is reduced for at most
/// one. The last is reserved for the shortest script, in case its reduction was interrupted.
const TIME_SLICE_COUNT: u32 = 3;
/// A script that executes more steps in one pass is probably in a local minimum, so the search turns
/// to the next seed. That allows 128 runs of a short script, and fewer of a long one.
const MAX_SEARCH_PASS_STEPS: usize = 128 * MIN_RUN_COST_STEPS;

pub struct Reproducer {
    pub script: Script,
    /// The campaign seed from which `script` was transcribed.
    pub seed: u64,
    pub original_step_count: usize,
    /// Whether a deadline ended the reduction of `script` or the search for a shorter one.
    pub has_timed_out: bool,
    is_reduced: bool,
}

/// The progress of one seed.
pub enum SeedEvent {
    /// The seed does not break the rule.
    Passed,
    /// The seed breaks the rule, but its transcription does not.
    NotReproduced,
    /// A script with `step_count` steps breaks the rule.
    Reproduced { step_count: usize },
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
        let mut searcher = *self;
        let mut reproducers = Vec::new();
        let mut seed_count = 0;
        let has_search_timed_out = 'search: loop {
            if searcher.has_timed_out() || seed_count == max_seed_count {
                break searcher.has_timed_out();
            }
            let batch_size = seed_count.clamp(1, rayon::current_num_threads());
            let results: Vec<_> = (seed_count..max_seed_count.min(seed_count + batch_size))
                .into_par_iter()
                .map(|offset| campaign.seed.wrapping_add(offset as u64))
                .map(|seed| (seed, self.transcribe_seed(campaign, seed)))
                .collect();
            for (seed, result) in results {
                seed_count += 1;
                let Some(script) = result? else {
                    report_event(seed, SeedEvent::Passed);
                    continue;
                };
                let original_step_count = script.count_steps();
                let Some(script) = searcher.reproduce_violation(&script) else {
                    report_event(seed, SeedEvent::NotReproduced);
                    continue;
                };
                let reproducer = Reproducer {
                    script,
                    seed,
                    original_step_count,
                    has_timed_out: false,
                    is_reduced: false,
                };
                searcher.deadline = self.deadline - time_slice;
                let deadline = searcher.deadline.min(Instant::now() + time_slice);
                let reproducer = Self { deadline, ..*self }.reduce_reproducer(
                    reproducer,
                    MAX_SEARCH_PASS_STEPS,
                    &mut report_event,
                );
                let step_count = reproducer.script.count_steps();
                reproducers.push(reproducer);
                if step_count <= TARGET_STEP_COUNT {
                    break 'search false;
                }
            }
        };
        Ok(reproducers.into_iter().min_by_key(|reproducer| reproducer.script.count_steps()).map(
            |mut shortest| {
                if !shortest.is_reduced {
                    shortest = self.reduce_reproducer(shortest, usize::MAX, &mut report_event);
                }
                shortest.has_timed_out |= has_search_timed_out;
                shortest
            },
        ))
    }

    fn reduce_reproducer(
        &self,
        reproducer: Reproducer,
        max_pass_steps: usize,
        report_event: &mut impl FnMut(u64, SeedEvent),
    ) -> Reproducer {
        let mut report_progress = |script: &Script| {
            let step_count = script.count_steps();
            report_event(reproducer.seed, SeedEvent::Reproduced { step_count });
        };
        report_progress(&reproducer.script);
        let result = self.reduce_script(reproducer.script.clone(), max_pass_steps, report_progress);
        let has_timed_out = self.has_timed_out();
        let is_reduced = result.is_continue() && !has_timed_out;
        let (ControlFlow::Break(script) | ControlFlow::Continue(script)) = result;
        let script = if self.is_confirmed(&script) { script } else { reproducer.script };
        Reproducer { script, has_timed_out, is_reduced, ..reproducer }
    }
}
