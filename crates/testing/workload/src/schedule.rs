//! When load is due. Nothing here depends on replies, which makes the load open-loop.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flushline_random::Random;

use crate::sampling::sample_exponential;
use crate::{LoadConfig, PhaseConfig};

pub(crate) enum Step {
    StartPhase(Arc<LoadConfig>),
    Arrival,
    BurstMutations,
    BurstFsyncs,
}

/// All times are seconds since the start of the load, and infinite for a step that never comes.
pub(crate) struct Schedule {
    random: Random,
    /// This workload's fraction of the configured rate.
    rate_fraction: f64,
    config: Arc<LoadConfig>,
    /// The load and the duration of each phase that has not started.
    phases: VecDeque<(Arc<LoadConfig>, f64)>,
    phase_end_s: f64,
    arrival_s: f64,
    burst_mutations_s: f64,
    burst_fsyncs_s: f64,
}

impl Schedule {
    pub fn new(
        config: Arc<LoadConfig>,
        phases: &[PhaseConfig],
        rate_fraction: f64,
        seed: u64,
    ) -> Self {
        let phases =
            phases.iter().map(|phase| (Arc::new(config.apply_phase(phase)), phase.duration_s));
        Self {
            random: Random::new(seed),
            rate_fraction,
            phases: phases.chain([(config.clone(), f64::INFINITY)]).collect(),
            config,
            phase_end_s: 0.0,
            arrival_s: f64::INFINITY,
            burst_mutations_s: f64::INFINITY,
            burst_fsyncs_s: f64::INFINITY,
        }
    }

    /// Returns the time from the start of the load to the next step.
    pub fn peek_offset(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.get_next_time()).ok()
    }

    /// Returns the step at [`Self::peek_offset`].
    pub fn pop_step(&mut self) -> Step {
        let time_s = self.get_next_time();
        if time_s == self.burst_fsyncs_s {
            self.burst_fsyncs_s = f64::INFINITY;
            Step::BurstFsyncs
        } else if time_s == self.phase_end_s {
            let (config, duration_s) = self.phases.pop_front().expect("the last phase never ends");
            self.config = config;
            self.phase_end_s += duration_s;
            self.burst_mutations_s =
                if self.config.fsync_burst.is_some() { time_s } else { f64::INFINITY };
            self.schedule_arrival(time_s);
            Step::StartPhase(self.config.clone())
        } else if let Some(burst) = &self.config.fsync_burst
            && time_s == self.burst_mutations_s
        {
            self.burst_fsyncs_s = self.phase_end_s.min(time_s + burst.delay_s);
            self.burst_mutations_s += burst.interval_s;
            Step::BurstMutations
        } else {
            self.schedule_arrival(time_s);
            Step::Arrival
        }
    }

    /// Returns the expected number of arrivals that are overdue at `offset`.
    pub fn estimate_backlog(&self, offset: Duration) -> u64 {
        ((offset.as_secs_f64() - self.arrival_s).max(0.0) * self.get_rate()) as u64
    }

    fn get_next_time(&self) -> f64 {
        self.phase_end_s.min(self.arrival_s).min(self.burst_mutations_s).min(self.burst_fsyncs_s)
    }

    fn get_rate(&self) -> f64 {
        self.config.ops_per_s * self.rate_fraction
    }

    fn schedule_arrival(&mut self, previous_s: f64) {
        self.arrival_s = match self.get_rate() {
            0.0 => f64::INFINITY,
            rate => previous_s + sample_exponential(&mut self.random) / rate,
        };
    }
}
