//! Relates the agents' clocks to the controller's.
//!
//! An agent reads its clock between the sending of a request and the arrival of the reply, so each
//! exchange gives an interval that contains the offset. The known interval widens with time by the
//! maximum drift, and is intersected with each new one. A slow exchange thus never makes it worse.
//!
//! The checker relies on the exact order of the streams of one machine, such as a flush completion
//! and the acknowledgement after it. So the conversion is one increasing function per agent: it
//! interpolates between exchanges, and never changes for times before the latest one.

use std::time::Duration;

use flushline_agent::AgentError;
use flushline_campaign::Starvation;
use flushline_history::ClockMap;
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;

use super::Testbed;

const CALIBRATION_EXCHANGE_COUNT: usize = 16;
const MAX_DRIFT_PPM: i64 = 200;
/// Makes it unlikely that the uncertainty grows during a run, which costs a second check.
const INITIAL_MARGIN_NS: i64 = 1_000_000;
/// An agent reads its clock without involving a server, so a longer exchange shows an outage of its
/// machine or its link.
const MAX_EXCHANGE_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Clocks {
    /// By agent.
    pub estimates: Vec<ClockEstimate>,
    /// The end of the calibration.
    pub start: Timestamp,
    /// No later exchange changes a converted time before this one.
    pub final_until: Timestamp,
}

/// An offset is the controller's clock minus the agent's, in nanoseconds.
#[derive(Clone, Default)]
pub struct ClockEstimate {
    /// The agent's time and `offset_ns` at the first and last exchange with each offset.
    pub map: ClockMap,
    /// Moves only when it leaves the interval, so that converted times stay smooth.
    offset_ns: i64,
    min_offset_ns: i64,
    max_offset_ns: i64,
    last_exchange_time: Option<Timestamp>,
    max_error_ns: i64,
}

impl ClockEstimate {
    pub fn to_local_time(&self, time: Timestamp) -> Timestamp {
        self.map.convert_time(time)
    }

    fn get_error_ns(&self) -> i64 {
        (self.offset_ns - self.min_offset_ns).max(self.max_offset_ns - self.offset_ns)
    }

    pub(super) fn add_exchange(&mut self, sent: Timestamp, remote: Timestamp, received: Timestamp) {
        let [mut min_ns, mut max_ns] =
            [sent, received].map(|local| local.0.wrapping_sub(remote.0) as i64);
        if let Some(last_time) = self.last_exchange_time.replace(sent) {
            let drift_ns = (received - last_time).as_micros() as i64 * MAX_DRIFT_PPM / 1000;
            self.min_offset_ns -= drift_ns;
            self.max_offset_ns += drift_ns;
            self.max_error_ns = self.max_error_ns.max(self.get_error_ns());
            // Disjoint intervals mean that a clock jumped, as in a paused virtual machine.
            if min_ns <= self.max_offset_ns && self.min_offset_ns <= max_ns {
                (min_ns, max_ns) = (min_ns.max(self.min_offset_ns), max_ns.min(self.max_offset_ns));
            }
        }
        (self.min_offset_ns, self.max_offset_ns) = (min_ns, max_ns);
        self.max_error_ns = self.max_error_ns.max(self.get_error_ns());
        self.offset_ns = self.offset_ns.clamp(min_ns, max_ns);
        // A machine that has rebooted reports earlier times again.
        self.map.samples.truncate(self.map.samples.partition_point(|sample| sample.0 < remote));
        if let [.., (_, first_ns), (_, last_ns)] = self.map.samples[..]
            && [first_ns, last_ns] == [self.offset_ns; 2]
        {
            self.map.samples.pop();
        }
        self.map.samples.push((remote, self.offset_ns));
    }
}

impl Testbed {
    /// How far the history times of two machines may have been off so far, relative to each other.
    pub fn get_clock_uncertainty(&self) -> Duration {
        if self.has_private_agent() {
            return Duration::ZERO;
        }
        // An agent that may restart, and so reset its clock, records only final scans.
        let agents = self.list_checking_agents();
        let max_error_ns = agents.map(|agent| self.get_clock(agent).max_error_ns).max();
        2 * Duration::from_nanos(max_error_ns.unwrap_or(0) as u64)
    }

    pub(super) fn get_clock(&self, agent: usize) -> ClockEstimate {
        self.clocks.lock().estimates[agent].clone()
    }

    pub(super) fn calibrate_clocks(&self) -> Result<(), AgentError> {
        (0..CALIBRATION_EXCHANGE_COUNT).try_for_each(|_| self.measure_clocks(&|_| true))?;
        let mut clocks = self.clocks.lock();
        clocks.start = clocks.final_until;
        for clock in &mut clocks.estimates {
            clock.max_error_ns = clock.get_error_ns() + INITIAL_MARGIN_NS;
        }
        Ok(())
    }

    /// Call it repeatedly during a run, from one thread. On one machine it does nothing.
    pub fn compare_clocks(&self) -> Result<(), AgentError> {
        self.measure_clocks(&|agent| !self.has_private_agent() && !self.may_restart(agent))
    }

    pub(super) fn measure_clocks(
        &self,
        is_selected: &impl Fn(usize) -> bool,
    ) -> Result<(), AgentError> {
        // Held throughout, so that a reader waits for an outage that has just ended.
        let mut outages = self.outages.lock();
        let start = read_clock();
        let start_exchange = |agent| (agent, read_clock(), self.start_clock_read(agent));
        let agents = (0..self.agents().len()).filter(|&agent| is_selected(agent));
        let exchanges: Vec<_> = agents.map(start_exchange).collect();
        for (agent, sent, reply) in exchanges {
            let (remote, received) = reply.wait_with_arrival_time()?;
            self.clocks.lock().estimates[agent].add_exchange(sent, remote, received);
            if received - sent > MAX_EXCHANGE_TIME {
                let process = format!("the agent at {}", self.agents()[agent].address);
                outages.push(Starvation {
                    start: sent,
                    end: received,
                    agent: Some(agent),
                    peer: None,
                    process,
                });
            }
        }
        self.clocks.lock().final_until = start;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use flushline_random::Random;

    use super::*;

    #[test]
    fn conversion_keeps_the_order_of_times_that_are_converted_after_different_exchanges() {
        let (mut clock, mut random) = (ClockEstimate::default(), Random::new(1));
        let mut conversions = Vec::new();
        for sent in (1..500).map(|index| index * 100_000_000) {
            let read = sent + random.sample_below(3_000_000);
            let received = read + random.sample_below(3_000_000);
            let remote = Timestamp(read + read / 10_000);
            clock.add_exchange(Timestamp(sent), remote, Timestamp(received));
            let time = Timestamp(remote.0 - 1000);
            conversions.push((time, clock.to_local_time(time)));
        }
        assert!(clock.map.samples.len() > 10, "the offset must have moved");
        for (time, converted) in conversions {
            assert!(clock.to_local_time(Timestamp(time.0 - 10)) < converted);
            assert!(clock.to_local_time(Timestamp(time.0 + 10)) > converted);
        }
    }

    #[test]
    fn reported_error_covers_drift_slow_exchanges_and_a_jump() {
        let (mut clock, mut random) = (ClockEstimate::default(), Random::new(1));
        for index in 0..2000 {
            let jump_ns = if index < 1000 { 0 } else { 500_000_000 };
            let to_remote = |time: u64| Timestamp(7_000_000_000 + time + time / 10_000 + jump_ns);
            let sent = index * 100_000_000;
            let actual_error_ns = clock.to_local_time(to_remote(sent)).0.abs_diff(sent) as i64;
            let max_delay_ns = if index % 10 == 0 { 200_000 } else { 40_000_000 };
            let read = sent + random.sample_below(max_delay_ns);
            let received = read + random.sample_below(max_delay_ns);
            clock.add_exchange(Timestamp(sent), to_remote(read), Timestamp(received));
            assert!(actual_error_ns <= clock.max_error_ns, "exchange {index}");
            if index == 0 {
                clock.max_error_ns = 0;
            }
            assert_eq!(clock.max_error_ns < 1_000_000, jump_ns == 0, "exchange {index}");
        }
    }
}
