//! What to change after an inconclusive run, and the commands that do so.

use std::fmt::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::starvation::find_most_starved_machine;
use super::{Report, Verdict};
use crate::Campaign;

/// The advised load is this fraction of what the machine served, because outages leave backlogs.
const ADVISED_UTILIZATION: f64 = 0.5;
/// A run lacked CPU time if one of its machines was starved for this fraction of the load.
const MIN_STARVED_FRACTION: f64 = 0.25;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    pub text: String,
    pub command: Option<String>,
}

impl fmt::Display for Advice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)?;
        self.command.as_ref().map_or(Ok(()), |command| write!(formatter, ": {command}"))
    }
}

/// Returns `path` as one shell word that means the same in every working directory.
pub fn quote_path(path: &Path) -> String {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    shlex::try_quote(&path.to_string_lossy()).expect("a path contains no NUL").into_owned()
}

impl Report {
    /// `core_count` is that of the one machine on which all processes ran, if they did.
    pub(super) fn list_advice(&self, campaign: &Campaign, core_count: Option<u64>) -> Vec<Advice> {
        if self.verdict != Verdict::Inconclusive || !self.is_campaign {
            return Vec::new();
        }
        if let Some(cause) = self.describe_cpu_shortage(core_count) {
            // It explains the other misses too.
            return vec![self.advise_lower_load(campaign, &cause)];
        }
        let missed = self.requirements.iter().filter(|result| !result.is_met);
        let mut advice = Vec::new();
        for item in missed.map(|result| self.advise_on_requirement(campaign, &result.key)) {
            if !advice.contains(&item) {
                advice.push(item);
            }
        }
        advice.extend((!self.gaps.is_empty()).then(|| Advice {
            text: "remove the cause that `incomplete` names, and repeat the run".into(),
            command: Some(self.command.clone()),
        }));
        advice
    }

    fn describe_cpu_shortage(&self, core_count: Option<u64>) -> Option<String> {
        let periods = self.starvation.iter().filter(|period| period.peer.is_none());
        let (starved_time, _) =
            find_most_starved_machine(periods, |period| period.end - period.start)?;
        let machine = core_count
            .map_or("a machine".into(), |count| format!("this machine, which has {count},"));
        let lacks_results = !self.gaps.is_empty()
            || self.operations.timed_out
                + self.operations.refused
                + self.operations.count_dropped()
                > 0;
        (lacks_results && starved_time.as_secs_f64() >= MIN_STARVED_FRACTION * self.load_s).then(|| {
            format!("{machine} had too few free cores: processes waited for one during {starved_time:.1?}")
        })
    }

    fn advise_lower_load(&self, campaign: &Campaign, cause: &str) -> Advice {
        let scheduled_per_s = super::divide_count(self.operations.scheduled, self.load_s);
        let factor = ADVISED_UTILIZATION * (self.operations.per_s / scheduled_per_s).min(1.0);
        let phases = campaign.phases.iter().enumerate();
        let groups = campaign.load.groups.iter().enumerate();
        let rates = [
            ("load.ops_per_s".to_owned(), Some(campaign.load.ops_per_s)),
            ("require.ops_per_s".to_owned(), campaign.require.ops_per_s),
            ("require.renames_per_s".to_owned(), campaign.require.renames_per_s),
        ];
        let rates = (rates.into_iter())
            .chain(
                phases.map(|(index, phase)| (format!("phases.{index}.ops_per_s"), phase.ops_per_s)),
            )
            .chain(
                groups.map(|(index, group)| {
                    (format!("load.groups.{index}.ops_per_s"), group.ops_per_s)
                }),
            );
        let mut command = self.command.clone();
        for (key, rate) in rates {
            if let Some(rate) = rate.filter(|&rate| rate > 0.0) {
                _ = write!(command, " --set {key}={}", round_down_rate(rate * factor));
            }
        }
        Advice { text: format!("{cause}; use more cores, or a lower load"), command: Some(command) }
    }

    fn advise_on_requirement(&self, campaign: &Campaign, key: &str) -> Advice {
        let mut names = campaign.require.load.keys();
        let own_key = names.find_map(|name| key.strip_prefix(&format!("load.{name}.")));
        let text = match own_key.unwrap_or(key).split('.').next().unwrap_or(key) {
            "offered_load_percent" | "max_timeouts" | "max_refused_operations" | "max_failed_operations" => {
                return self.advise_lower_load(campaign, "the cluster did not serve the whole load");
            }
            "max_latency_ms" if own_key.is_some() => {
                format!("see the slowest operations for what exceeds require.{key}; lower the rate of that phase or group, or shorten the faults in it")
            }
            "succeeded_operations" | "finished_workers" => {
                format!("lengthen the phase, or give the phase or group more operations, so that it meets require.{key}")
            }
            "completed_operations" => "raise load.ops_per_s, or add a phase so that the load lasts".into(),
            "effective_faults" | "effective_faults_percent" => {
                "see the ineffective attempts in the table of faults; raise their trigger_timeout_s, \
                 or add operations that reach the state for which they wait"
                    .into()
            }
            "failovers" => "raise the `count` of the faults, or lower require.failovers".into(),
            "max_fault_delay_s" => "move the timed faults further apart with at_s and every_s".into(),
            _ => format!("change the load or the faults so that they meet require.{key}, or relax that key"),
        };
        Advice { text, command: None }
    }
}

/// Keeps two significant digits, and returns at least 1.
fn round_down_rate(rate: f64) -> u64 {
    let rate = (rate as u64).max(1);
    let unit = 10u64.pow(rate.ilog10().saturating_sub(1));
    rate / unit * unit
}
