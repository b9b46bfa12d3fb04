//! Reduces a failed run to a short scenario that breaks the same rule.
//!
//! The operations and faults of a failing seed are transcribed into a [`Script`], from which delta
//! debugging removes steps, delays and settings. Every candidate runs from its text, so the result
//! replays exactly as `flushline scenario` reads it.

mod reduce;
mod scale;
mod script;
mod search;
mod transcribe;

use std::time::Instant;

use flushline_campaign::{Campaign, CampaignError};
use flushline_checker::Rule;
use flushline_faults::Mutant;
use flushline_sim::{RunOptions, record_inputs};

pub use scale::scale_down_campaign;
pub use script::Script;
pub use search::{Reproducer, SeedEvent};

/// Runs candidates on the current rayon pool. Its size affects results only through timeouts.
#[derive(Clone, Copy)]
pub struct Minimizer {
    /// The rule that every accepted candidate breaks.
    pub rule: Rule,
    /// Whether a seed that does not break `rule` is reduced for another rule of the same promise.
    pub accepts_whole_promise: bool,
    pub mutant: Option<Mutant>,
    /// No candidate starts after it.
    pub deadline: Instant,
}

/// The result of simulating one seed of the campaign.
struct SimulatedSeed {
    input_count: usize,
    /// The rule that the seed breaks, and its operations and faults up to that violation.
    transcription: Option<(Rule, Script)>,
}

impl Minimizer {
    fn transcribe_seed(
        &self,
        campaign: &Campaign,
        seed: u64,
    ) -> Result<SimulatedSeed, CampaignError> {
        let options = RunOptions { mutant: self.mutant, ..RunOptions::default() };
        let (report, inputs) = record_inputs(campaign, seed, &options)?;
        let input_count = inputs.0.len();
        let is_accepted = |rule: Rule| {
            rule == self.rule || self.accepts_whole_promise && rule.promise() == self.rule.promise()
        };
        let violations = report.violations.iter().filter(|violation| is_accepted(violation.rule));
        let Some(violation) = violations.min_by_key(|violation| violation.rule != self.rule) else {
            return Ok(SimulatedSeed { input_count, transcription: None });
        };
        let campaign = campaign.resolve(seed)?;
        let mut script = transcribe::transcribe_inputs(&campaign, inputs, violation.time);
        let is_lease_rule = matches!(
            violation.rule,
            Rule::StaleCachedRead | Rule::EarlyLeaseGrant | Rule::OpenFileDeleted
        );
        if is_lease_rule || self.mutant.is_some_and(Mutant::needs_leases) {
            script.enable_leases();
        }
        Ok(SimulatedSeed { input_count, transcription: Some((violation.rule, script)) })
    }

    fn has_timed_out(&self) -> bool {
        Instant::now() >= self.deadline
    }
}
