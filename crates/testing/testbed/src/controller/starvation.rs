//! Collects the periods of starvation and the link outages that the agents measure.
//!
//! An agent that restarts loses its periods, stops measuring and may have another clock. So the
//! controller polls each agent that may restart, and converts its times at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flushline_agent::{AgentRole, PendingReply};
use flushline_campaign::Starvation;
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use rayon::prelude::*;

use super::Testbed;
use super::clocks::ClockEstimate;
use crate::link_monitor::remove_machine_outages;
use crate::message::{StarvationReport, TakeStarvation};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// What all processes of one agent have reported.
#[derive(Default)]
pub(super) struct AgentStarvation {
    /// Used only if the agent may restart.
    clock: ClockEstimate,
    call_time: Timestamp,
    pending_reply: Option<PendingReply<StarvationReport>>,
    /// By `Starvation::peer`, on the controller's clock.
    periods: BTreeMap<Option<usize>, Vec<Starvation>>,
    /// The peers that no process of the agent has reached. `None` before the first report.
    unreached_peers: Option<BTreeSet<usize>>,
}

impl AgentStarvation {
    /// Omits each peer that was never reached: a firewall may block an agent's port throughout, which
    /// says nothing about the servers' ports.
    fn clone_periods(&self) -> BTreeMap<Option<usize>, Vec<Starvation>> {
        let mut periods = self.periods.clone();
        for &peer in self.unreached_peers.iter().flatten() {
            periods.remove(&Some(peer));
        }
        periods
    }
}

impl Testbed {
    /// Call it repeatedly during a run. Does not block.
    pub fn poll_starvation(&self) {
        for agent in (0..self.agents().len()).filter(|&agent| self.may_restart(agent)) {
            // `fetch_starvation` holds the lock while it waits for the same report.
            let Some(mut state) = self.starvation[agent].try_lock() else { continue };
            let Some(reply) = &state.pending_reply else {
                if read_clock() - state.call_time >= self.scale_poll_interval(POLL_INTERVAL) {
                    state.pending_reply = Some(self.request_report(agent, &mut state));
                }
                continue;
            };
            if let Some(result) = reply.wait_until(Timestamp::default()) {
                state.pending_reply = None;
                result.into_iter().for_each(|report| self.add_report(agent, &mut state, report));
            }
        }
    }

    /// Returns the periods since the first call, on the controller's clock and in no order. An agent
    /// that does not answer contributes only its earlier outages and reports.
    pub fn fetch_starvation(&self) -> Vec<Starvation> {
        let fetch_periods = |agent: usize| {
            let state = &mut *self.starvation[agent].lock();
            let reply = state.pending_reply.take();
            if let Ok(report) = reply.unwrap_or_else(|| self.request_report(agent, state)).wait() {
                self.add_report(agent, state, report);
            }
            let mut periods = state.clone_periods();
            for outage in self.outages.lock().iter().filter(|it| it.agent == Some(agent)) {
                outage.clone().merge_into(periods.entry(None).or_default());
            }
            periods.into_values().flatten()
        };
        let agents = (0..self.starvation.len()).into_par_iter();
        let periods = agents.flat_map_iter(fetch_periods).collect();
        if !self.config.has_external_faults {
            return periods;
        }
        // The outage of a server's machine is a fault of the run, which the other machines must survive.
        remove_machine_outages(periods, |agent| !self.may_restart(agent))
    }

    /// Returns when any agent could not reach another, as of the last [`Self::fetch_starvation`].
    pub fn list_link_outages(&self) -> Vec<Starvation> {
        let periods = self.starvation.iter().flat_map(|state| state.lock().clone_periods());
        periods.filter_map(|(peer, periods)| peer.and(Some(periods))).flatten().collect()
    }

    fn request_report(
        &self,
        agent: usize,
        state: &mut AgentStarvation,
    ) -> PendingReply<StarvationReport> {
        let machines = &self.get_state().machines;
        let is_probed = |&peer: &usize| machines[peer].agent.roles.contains(&AgentRole::Server);
        let peers = (0..machines.len()).filter(|&peer| peer != agent).filter(is_probed);
        let peers = peers.map(|peer| (peer, machines[peer].agent.address)).collect();
        state.call_time = read_clock();
        self.start_call(agent, TakeStarvation { peers })
    }

    fn add_report(&self, agent: usize, state: &mut AgentStarvation, report: StarvationReport) {
        let clock = if self.may_restart(agent) {
            state.clock.add_exchange(state.call_time, report.time, read_clock());
            // The earlier samples may be from before a reboot.
            state.clock.map.samples.drain(..state.clock.map.samples.len() - 1);
            state.clock.clone()
        } else {
            self.get_clock(agent)
        };
        for period in report.periods {
            let [start, end] = [period.start, period.end].map(|time| clock.to_local_time(time));
            let periods = state.periods.entry(period.peer).or_default();
            Starvation { start, end, agent: Some(agent), ..period }.merge_into(periods);
        }
        let mut unreached_peers = report.unreached_peers;
        if let Some(earlier_peers) = &state.unreached_peers {
            unreached_peers.retain(|peer| earlier_peers.contains(peer));
        }
        state.unreached_peers = Some(unreached_peers);
    }
}
