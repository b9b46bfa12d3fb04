//! Recognizes early that one machine has too few cores for a campaign's load.
//!
//! A backlog alone proves nothing, because an outage leaves one too. Busy cores alone prove nothing
//! either, because batches grow until a load fits.

use std::time::Duration;

use flushline_campaign::Campaign;
use flushline_workload::LoadCounts;

/// Over this time, the outage of a whole cluster leaves a smaller backlog than the next limit.
const MIN_LOAD_TIME: Duration = Duration::from_secs(11);
const MAX_RETURNED_FRACTION: f64 = 2.0 / 3.0;
const MIN_BUSY_FRACTION: f64 = 0.8;

/// The totals since the start of the load.
#[derive(Clone, Copy)]
pub struct LoadSample {
    pub load_time: Duration,
    /// Of all processes of the run.
    pub cpu_time: Duration,
    pub counts: LoadCounts,
}

impl LoadSample {
    /// Returns why `campaign` cannot pass on `core_count` cores, if this sample shows that.
    pub fn find_shortage(self, campaign: &Campaign, core_count: u64) -> Option<String> {
        let LoadCounts { scheduled, returned, .. } = self.counts;
        let busy_fraction = self.cpu_time.div_duration_f64(self.load_time) / core_count as f64;
        let is_short = campaign.require.needs_whole_load()
            && self.load_time >= MIN_LOAD_TIME
            && busy_fraction >= MIN_BUSY_FRACTION
            && (returned as f64) < MAX_RETURNED_FRACTION * scheduled as f64;
        is_short.then(|| {
            format!(
                "the run was ended, because {core_count} cores are too few: it kept them busy for \
                 {:.0?}, and only {returned} of {scheduled} operations returned",
                self.load_time
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_unexpected_backlog_on_busy_cores_is_a_shortage() {
        let parse_campaign = |text| Campaign::parse_text("test", text, &[]).unwrap();
        let nightly = parse_campaign(include_str!("../../../../campaigns/nightly.toml"));
        let overload = parse_campaign(include_str!("../../../../campaigns/overload.toml"));
        let has_shortage = |campaign, load_s, cpu_s, returned| {
            let counts = LoadCounts { scheduled: 100, returned, ..LoadCounts::default() };
            let [load_time, cpu_time] = [load_s, cpu_s].map(Duration::from_secs);
            LoadSample { load_time, cpu_time, counts }.find_shortage(campaign, 2).is_some()
        };
        assert!(has_shortage(&nightly, 12, 23, 30));
        assert!(!has_shortage(&nightly, 6, 12, 30));
        assert!(!has_shortage(&nightly, 12, 6, 30));
        assert!(!has_shortage(&nightly, 12, 23, 80));
        assert!(!has_shortage(&overload, 12, 23, 30));
    }
}
