//! Relates the agents' clocks to the controller's.
//!
//! An agent reads its clock between the sending of a request and the arrival of the reply, so each
//! exchange bounds the offset. The estimate is clamped into every new interval. A slow exchange thus
//! never makes it worse, and drift is followed as long as exchanges continue.

use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_transport::read_clock;

use super::Deployment;
use crate::AgentError;
use crate::message::AgentRequest;

const CALIBRATION_EXCHANGE_COUNT: usize = 16;
/// Covers 10 s between fast exchanges at a drift of 100 ppm.
const DRIFT_ALLOWANCE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default)]
pub struct ClockEstimate {
    /// The controller's clock minus the agent's.
    offset_ns: i64,
    min_round_trip: Option<Duration>,
}

impl ClockEstimate {
    pub fn to_local_time(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(self.offset_ns))
    }

    fn add_exchange(&mut self, sent: Timestamp, remote: Timestamp, received: Timestamp) {
        let get_offset = |local: Timestamp| local.0 as i64 - (remote.0 as i64).max(0);
        self.offset_ns = self.offset_ns.clamp(get_offset(sent), get_offset(received));
        self.min_round_trip = self.min_round_trip.into_iter().chain([received - sent]).min();
    }
}

impl Deployment {
    /// How far the history times of two machines may be off, relative to each other.
    pub fn get_clock_uncertainty(&self) -> Duration {
        if self.manifest.has_private_agent {
            return Duration::ZERO;
        }
        let round_trip = self.clocks.lock().iter().filter_map(|clock| clock.min_round_trip).max();
        2 * (round_trip.unwrap_or_default() + DRIFT_ALLOWANCE)
    }

    pub(super) fn get_clock(&self, agent: usize) -> ClockEstimate {
        self.clocks.lock()[agent]
    }

    pub(super) fn calibrate_clocks(&self) -> Result<(), AgentError> {
        (0..CALIBRATION_EXCHANGE_COUNT).try_for_each(|_| self.measure_clocks())
    }

    pub(super) fn measure_clocks(&self) -> Result<(), AgentError> {
        let start_exchange =
            |agent| (read_clock(), self.links.start_call(agent, AgentRequest::ReadClock));
        let exchanges: Vec<_> = (0..self.manifest.agents.len()).map(start_exchange).collect();
        for (agent, (sent, reply)) in exchanges.into_iter().enumerate() {
            let (remote, received) = reply.wait_with_arrival_time()?;
            self.clocks.lock()[agent].add_exchange(sent, remote, received);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_a_slow_exchange_and_follows_drift() {
        let mut clock = ClockEstimate::default();
        for (sent, remote, received, expected) in
            [(100, 5105, 110, -4995), (200, 5900, 1000, -4995), (2000, 7055, 2010, -5045)]
        {
            clock.add_exchange(Timestamp(sent), Timestamp(remote), Timestamp(received));
            assert_eq!(clock.offset_ns, expected);
        }
    }
}
