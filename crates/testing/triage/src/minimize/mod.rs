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
    pub mutant: Option<Mutant>,
    /// No candidate starts after it.
    pub deadline: Instant,
}

impl Minimizer {
    /// If `seed` breaks the rule, returns its operations and faults up to the violation.
    fn transcribe_seed(
        &self,
        campaign: &Campaign,
        seed: u64,
    ) -> Result<Option<Script>, CampaignError> {
        let options = RunOptions { mutant: self.mutant, ..RunOptions::default() };
        let (report, inputs) = record_inputs(campaign, seed, &options)?;
        let Some(violation) =
            report.violations.iter().find(|violation| violation.rule == self.rule)
        else {
            return Ok(None);
        };
        let campaign = campaign.resolve(seed)?;
        let mut script = transcribe::transcribe_inputs(&campaign, inputs, violation.time);
        let is_lease_rule = matches!(
            self.rule,
            Rule::StaleCachedRead | Rule::EarlyLeaseGrant | Rule::OpenFileDeleted
        );
        if is_lease_rule || self.mutant.is_some_and(Mutant::needs_leases) {
            script.enable_leases();
        }
        Ok(Some(script))
    }

    fn has_timed_out(&self) -> bool {
        Instant::now() >= self.deadline
    }
}
