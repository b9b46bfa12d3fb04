//! The results of each named phase and client group, and their limits in `[require.load]`.

use std::collections::BTreeSet;
use std::fmt;

use flushline_checker::Latency;
use flushline_dataset::ConfigError;
use flushline_workload::{LoadResults, ResultCounts};
use serde::{Deserialize, Serialize};

use super::requirements::Comparison;
use super::{Percentiles, Report};
use crate::{Campaign, PercentileLimits};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSummary {
    #[serde(flatten)]
    pub counts: ResultCounts,
    pub latency_ms: Percentiles,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadRequirements {
    pub succeeded_operations: Option<u64>,
    pub finished_workers: Option<u64>,
    pub max_failed_operations: Option<u64>,
    pub max_timeouts: Option<u64>,
    pub max_refused_operations: Option<u64>,
    pub max_latency_ms: PercentileLimits,
}

impl From<LoadResults> for LoadSummary {
    fn from(results: LoadResults) -> Self {
        let [p50, p99, max] = [50, 99, 100].map(|percent| results.compute_percentile(percent));
        let latency = Latency { operation_count: results.count_latencies(), p50, p99, max };
        Self { counts: results.counts, latency_ms: latency.into() }
    }
}

impl fmt::Display for LoadSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ResultCounts {
            succeeded,
            failed,
            timed_out,
            refused,
            finished_workers,
            last_finish_ms,
        } = self.counts;
        if finished_workers > 0 {
            let finish_s = last_finish_ms as f64 / 1000.0;
            write!(
                formatter,
                "{finished_workers} workers finished, the last at {finish_s:.1} s; "
            )?;
        }
        write!(
            formatter,
            "{succeeded} succeeded, {failed} failed, {timed_out} timed out, {refused} refused; {}",
            self.latency_ms
        )
    }
}

impl LoadRequirements {
    /// A phase that never started has measured nothing, so it meets no limit.
    pub(super) fn compare_report(&self, name: &str, report: &Report) -> Vec<Comparison<f64>> {
        let summary = report.load.get(name);
        let LoadSummary { counts, latency_ms } = summary.copied().unwrap_or_default();
        let counts = [
            ("succeeded_operations", self.succeeded_operations, counts.succeeded),
            ("finished_workers", self.finished_workers, counts.finished_workers),
            ("max_failed_operations", self.max_failed_operations, counts.failed),
            ("max_timeouts", self.max_timeouts, counts.timed_out),
            ("max_refused_operations", self.max_refused_operations, counts.refused),
        ];
        let counts = counts.map(|(key, required, count)| {
            let measured = summary.map(|_| count as f64);
            (format!("load.{name}.{key}"), required.map(|limit| limit as f64), measured)
        });
        let key = format!("load.{name}.max_latency_ms");
        counts
            .into_iter()
            .chain(self.max_latency_ms.compare_percentiles(&key, latency_ms))
            .collect()
    }
}

impl Campaign {
    pub(crate) fn validate_load_requirements(&self) -> Result<(), ConfigError> {
        let group_names = self.load.groups.iter().map(|group| &group.name);
        let names = self.phases.iter().map(|phase| &phase.name).chain(group_names);
        let names: BTreeSet<_> = names.filter(|name| !name.is_empty()).collect();
        for (name, requirements) in &self.require.load {
            let key = format!("require.load.{name}");
            if !names.contains(name) {
                let message = format!("expected the name of a phase or group, one of {names:?}");
                return Err(ConfigError { key, message });
            }
            requirements.max_latency_ms.validate(&format!("{key}.max_latency_ms"))?;
        }
        Ok(())
    }
}
