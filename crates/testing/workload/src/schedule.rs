//! When load is due. Nothing here depends on replies, which makes the load open-loop.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flushline_random::Random;

use crate::sampling::sample_exponential;
use crate::{LoadConfig, PhaseConfig};

pub(crate) enum ScheduleEvent {
    /// With the name under which results count from now on, which may be empty.
    StartPhase(String),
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
    /// The load, the name and the duration of each phase that has not started.
    phases: VecDeque<(Arc<LoadConfig>, String, f64)>,
    load_bursts: Vec<LoadBurst>,
    phase_end_s: f64,
    arrival_s: f64,
    burst_mutations_s: f64,
    burst_fsyncs_s: f64,
}

/// Arrivals in addition to those of the phase.
struct LoadBurst {
    ops_per_s: f64,
    arrival_s: f64,
    end_s: f64,
}

impl Schedule {
    pub fn new(
        config: Arc<LoadConfig>,
        name: &str,
        phases: &[PhaseConfig],
        rate_fraction: f64,
        seed: u64,
    ) -> Self {
        let phases = phases.iter().map(|phase| {
            (Arc::new(config.apply_phase(phase)), phase.name.clone(), phase.duration_s)
        });
        Self {
            random: Random::new(seed),
            rate_fraction,
            phases: phases.chain([(config.clone(), name.to_owned(), f64::INFINITY)]).collect(),
            load_bursts: Vec::new(),
            config,
            phase_end_s: 0.0,
            arrival_s: f64::INFINITY,
            burst_mutations_s: f64::INFINITY,
            burst_fsyncs_s: f64::INFINITY,
        }
    }

    /// Returns the load of the current phase.
    pub fn config(&self) -> &Arc<LoadConfig> {
        &self.config
    }

    /// Returns the current arrivals per second of this workload.
    pub fn get_rate(&self) -> f64 {
        let burst_rate: f64 = self.load_bursts.iter().map(|burst| burst.ops_per_s).sum();
        (self.config.ops_per_s + burst_rate) * self.rate_fraction
    }

    pub fn add_load_burst(&mut self, offset: Duration, ops_per_s: f64, duration: Duration) {
        let (arrival_s, end_s) = (offset.as_secs_f64(), (offset + duration).as_secs_f64());
        self.continue_load_burst(LoadBurst { ops_per_s, arrival_s, end_s });
    }

    /// Returns the time from the start of the load to the next step.
    pub fn peek_offset(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.get_next_time()).ok()
    }

    /// Returns the step at [`Self::peek_offset`].
    pub fn pop_step(&mut self) -> ScheduleEvent {
        let time_s = self.get_next_time();
        if time_s == self.burst_fsyncs_s {
            self.burst_fsyncs_s = f64::INFINITY;
            ScheduleEvent::BurstFsyncs
        } else if time_s == self.phase_end_s {
            let (config, name, duration_s) =
                self.phases.pop_front().expect("the last phase never ends");
            self.config = config;
            self.phase_end_s += duration_s;
            self.burst_mutations_s =
                if self.config.fsync_burst.is_some() { time_s } else { f64::INFINITY };
            self.arrival_s = time_s + self.sample_interval(self.config.ops_per_s);
            ScheduleEvent::StartPhase(name)
        } else if let Some(burst) = &self.config.fsync_burst
            && time_s == self.burst_mutations_s
        {
            self.burst_fsyncs_s = self.phase_end_s.min(time_s + burst.delay_s);
            self.burst_mutations_s += burst.interval_s;
            ScheduleEvent::BurstMutations
        } else if let Some(index) =
            self.load_bursts.iter().position(|burst| burst.arrival_s == time_s)
        {
            let burst = self.load_bursts.swap_remove(index);
            self.continue_load_burst(burst);
            ScheduleEvent::Arrival
        } else {
            self.arrival_s = time_s + self.sample_interval(self.config.ops_per_s);
            ScheduleEvent::Arrival
        }
    }

    /// Returns the expected number of arrivals that are overdue at `offset`.
    pub fn estimate_backlog(&self, offset: Duration) -> u64 {
        let count_overdue = |ops_per_s: f64, arrival_s: f64, end_s: f64| {
            (offset.as_secs_f64().min(end_s) - arrival_s).max(0.0) * ops_per_s * self.rate_fraction
        };
        let bursts = self.load_bursts.iter();
        let burst_count: f64 =
            bursts.map(|burst| count_overdue(burst.ops_per_s, burst.arrival_s, burst.end_s)).sum();
        (count_overdue(self.config.ops_per_s, self.arrival_s, f64::INFINITY) + burst_count) as u64
    }

    fn get_next_time(&self) -> f64 {
        let times = [self.arrival_s, self.burst_mutations_s, self.burst_fsyncs_s];
        self.load_bursts
            .iter()
            .map(|burst| burst.arrival_s)
            .chain(times)
            .fold(self.phase_end_s, f64::min)
    }

    fn continue_load_burst(&mut self, mut burst: LoadBurst) {
        burst.arrival_s += self.sample_interval(burst.ops_per_s);
        if burst.arrival_s < burst.end_s {
            self.load_bursts.push(burst);
        }
    }

    /// Returns the time to this share's next arrival, if all shares together have `ops_per_s`.
    fn sample_interval(&mut self, ops_per_s: f64) -> f64 {
        match ops_per_s * self.rate_fraction {
            0.0 => f64::INFINITY,
            rate => sample_exponential(&mut self.random) / rate,
        }
    }
}
