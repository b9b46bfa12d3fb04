//! Divides a run into phases, and asks the agents what their machines did in each.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_agent::AgentError;
use flushline_campaign::{FinishTimes, MachinePhase, Phase, PhaseName};
use flushline_protocol::{ShardId, Timestamp};

use super::Testbed;
use crate::message::{ListTaskEnds, MeasureUsage, TaskEnds};

/// The start of a phase, or the end of the last one.
#[derive(Clone, Copy)]
pub struct PhaseBoundary {
    pub time: Timestamp,
    pub controller_cpu_time: Duration,
}

/// The phases of a run, in order.
pub struct PhaseLog {
    pub starts: Vec<(PhaseName, PhaseBoundary)>,
    pub end: PhaseBoundary,
}

impl PhaseLog {
    fn to_seconds(&self, time: Timestamp) -> f64 {
        (time - self.starts[0].1.time).as_secs_f64()
    }

    /// Returns the phases without their machines.
    pub fn list_phases(&self) -> Vec<Phase> {
        let ends = self.starts.iter().skip(1).map(|(_, start)| start).chain([&self.end]);
        let phases = self.starts.iter().zip(ends).map(|(&(name, start), end)| {
            let controller_cpu_time =
                end.controller_cpu_time.saturating_sub(start.controller_cpu_time);
            Phase {
                name,
                start_s: self.to_seconds(start.time),
                end_s: self.to_seconds(end.time),
                finish_s: FinishTimes::new(Vec::new(), self.to_seconds(end.time)),
                controller_cpu_s: controller_cpu_time.as_secs_f64(),
                machines: Vec::new(),
            }
        });
        phases.collect()
    }
}

/// What the agents have measured of a whole run.
#[derive(Default)]
pub struct RunUsage {
    pub phases: Vec<Phase>,
    pub agent_cpu_s: f64,
    pub saturated_s: BTreeMap<ShardId, f64>,
}

/// The answer of one agent, with the time of its arrival in seconds since the run's start. The
/// conversion of its clock is late by the delay of one message.
struct AgentTasks {
    agent: usize,
    tasks: TaskEnds,
    arrival_s: f64,
}

impl AgentTasks {
    fn find_finish_s(&self, phase: &Phase) -> Option<f64> {
        let age = self.tasks.time - *self.tasks.ends.get(&phase.name)?;
        Some((self.arrival_s - age.as_secs_f64()).clamp(phase.start_s, phase.end_s))
    }

    fn to_agent_time(&self, time_s: f64) -> Timestamp {
        let age_ns = (1e9 * (self.arrival_s - time_s)) as u64;
        Timestamp(self.tasks.time.0.saturating_sub(age_ns))
    }
}

impl Testbed {
    /// An agent that does not answer is left out.
    pub fn measure_phases(&self, log: &PhaseLog) -> RunUsage {
        let calls = (0..self.agents().len()).map(|agent| self.start_call(agent, ListTaskEnds {}));
        let replies = Vec::from_iter(calls).into_iter().enumerate().filter_map(|(agent, reply)| {
            let (tasks, arrival_time) = reply.wait_with_arrival_time().ok()?;
            Some(AgentTasks { agent, tasks, arrival_s: log.to_seconds(arrival_time) })
        });
        let agents = Vec::from_iter(replies);
        let mut usage = RunUsage { phases: log.list_phases(), ..RunUsage::default() };
        for phase in &mut usage.phases {
            let finishes_s = agents.iter().filter_map(|agent| agent.find_finish_s(phase));
            phase.finish_s = FinishTimes::new(finishes_s.collect(), phase.end_s);
        }
        let calls = agents.iter().map(|agent| {
            let periods = usage.phases.iter().map(|phase| {
                agent.to_agent_time(phase.start_s)..agent.to_agent_time(phase.finish_s.p90)
            });
            (agent, self.start_call(agent.agent, MeasureUsage { periods: periods.collect() }))
        });
        let state = self.get_state();
        for (tasks @ &AgentTasks { agent, .. }, reply) in Vec::from_iter(calls) {
            let Ok(report) = reply.wait() else { continue };
            let has_servers = !state.machines[agent].replicas.is_empty();
            for (phase, usage) in usage.phases.iter_mut().zip(report.periods) {
                let finish_s = tasks.find_finish_s(phase);
                phase.machines.push(MachinePhase { agent, has_servers, finish_s, usage });
            }
            usage.agent_cpu_s += report.total.cpu_s.agent;
            for (shard, saturated_s) in report.saturated_s {
                *usage.saturated_s.entry(shard).or_default() += saturated_s;
            }
        }
        usage
    }

    /// Returns the CPU time of the agents since this run began, which excludes their earlier runs.
    pub fn fetch_agent_cpu_s(&self) -> Result<f64, AgentError> {
        let reports = self.call_all(MeasureUsage { periods: Vec::new() })?;
        Ok(reports.iter().map(|report| report.total.cpu_s.agent).sum())
    }
}
