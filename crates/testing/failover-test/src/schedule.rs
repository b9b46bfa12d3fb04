//! Starts the faults of one cluster as a campaign would, and checks the service after each.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use flushline_campaign::{Fault, Target};
use flushline_random::Random;

use crate::cluster::{Cluster, POLL_INTERVAL};
use crate::faults::Injection;
use crate::node_set::NodeSet;
use crate::report::{FaultReport, Violation};
use crate::run::PlannedFault;

impl Cluster<'_> {
    pub fn inject_faults(&mut self, mut queue: VecDeque<PlannedFault>) -> anyhow::Result<()> {
        let (load_start_time, mut context) = (Instant::now(), "before the first fault".to_owned());
        let mut inject_all = || {
            for number in 1u32.. {
                let Some(fault) = self.wait_for_next_fault(&mut queue, load_start_time)? else {
                    break;
                };
                self.inject_fault(&fault, number, &mut context)?;
                // The check takes the whole history each time, so this keeps its total cost linear.
                if number.is_power_of_two() && self.has_register_violation() {
                    return Ok(());
                }
            }
            self.wait_while(|cluster| !cluster.active_faults.is_empty())?;
            if !self.unchecked_faults.is_empty() {
                self.check_ended_faults()?;
            }
            // Only the workload's own reads can show what the last fault has done to the registers.
            let healthy_s = self.run.config.schedule.min_healthy_s;
            let has_registers = self.run.config.client.registers.is_some();
            self.sleep(Duration::from_secs_f64(if has_registers { healthy_s } else { 0.0 }))
        };
        inject_all().map_err(|mut error: anyhow::Error| {
            if let Some(violation) = error.downcast_mut::<Violation>() {
                violation.message = format!("{context}, {violation}");
            }
            error
        })
    }

    /// Returns a timed fault once it is due, and another one if it would end before that.
    fn wait_for_next_fault(
        &mut self,
        queue: &mut VecDeque<PlannedFault>,
        load_start_time: Instant,
    ) -> anyhow::Result<Option<PlannedFault>> {
        let Some(first) = queue.front() else { return Ok(None) };
        let due_time = first.due_offset.map(|offset| load_start_time + offset);
        // The extra time keeps the faults out of phase with the service's timers.
        let factor = 1.0 + Random::new(!first.choice.seed).sample_fraction() / 2.0;
        let healthy_time = Instant::now()
            + Duration::from_secs_f64(self.run.config.schedule.min_healthy_s * factor);
        let untimed_index = queue.iter().position(|fault| fault.due_offset.is_none());
        let (index, start_time) = match (due_time, untimed_index) {
            (None, _) => (0, healthy_time),
            (Some(due_time), Some(index))
                if !queue[index].config.is_last()
                    && healthy_time < due_time
                    && (queue[index].config.is_background()
                        || healthy_time + queue[index].duration < due_time) =>
            {
                (index, healthy_time)
            }
            (Some(due_time), _) => (0, due_time),
        };
        self.wait_until(start_time, |_| false)?;
        Ok(queue.remove(index))
    }

    /// A fault in the background only starts. Once the targets are chosen, `context` names the fault.
    fn inject_fault(
        &mut self,
        fault: &PlannedFault,
        number: u32,
        context: &mut String,
    ) -> anyhow::Result<()> {
        let (config, mut random) = (&*fault.config, Random::new(fault.choice.seed));
        let is_leader = self.run.config.nodes.is_leader.as_ref();
        let is_leader = is_leader.filter(|_| config.target != Target::Cluster);
        let leaders =
            is_leader.map(|command| self.find_leaders(command)).transpose()?.unwrap_or_default();
        let targets = self.select_targets(config.target, leaders, &mut random);
        let (description, nodes) = (config.to_string(), Vec::from_iter(targets.iter()));
        let name =
            format!("fault {number} of cluster {} ({description}, nodes {nodes:?})", self.index);
        *context = format!("after {name}");
        let report = FaultReport { cluster: self.index, description, nodes, ..Default::default() };
        let report_index = self.run.add_fault_report(report);
        self.unchecked_faults.push((report_index, name));
        self.client.take_longest_stall();
        self.apply_fault(targets, &mut Injection { fault, report_index, random })?;
        if config.is_background() {
            return Ok(());
        }
        self.wait_while(|cluster| cluster.is_fault_active(report_index))?;
        self.check_ended_faults()?;
        let is_failover = match (&config.kind, is_leader) {
            _ if config.target == Target::Follower => false,
            (Fault::PowerLoss(_) | Fault::Kill {}, _) => true,
            (_, Some(command)) => self.find_leaders(command)? != leaders,
            (_, None) => false,
        };
        self.run.update_fault_report(report_index, |report| report.is_failover = is_failover);
        Ok(())
    }

    fn select_targets(&self, target: Target, leaders: NodeSet, random: &mut Random) -> NodeSet {
        let [mut leaders, mut followers] =
            [leaders, self.list_nodes() - leaders].map(|nodes| Vec::from_iter(nodes.iter()));
        random.shuffle(&mut leaders);
        random.shuffle(&mut followers);
        let (skipped_count, count) = match target {
            Target::Leader | Target::LeaderThenSuccessor => (0, 1),
            Target::Follower => (leaders.len(), 1),
            Target::Quorum => (0, self.nodes.len() / 2 + 1),
            _ => (0, self.nodes.len()),
        };
        leaders.into_iter().chain(followers).skip(skipped_count).take(count).collect()
    }

    /// Checks the service, which counts for the faults that had ended before.
    fn check_ended_faults(&mut self) -> anyhow::Result<()> {
        let faults = std::mem::take(&mut self.unchecked_faults).into_iter();
        let ended_faults: Vec<_>;
        (self.unchecked_faults, ended_faults) =
            faults.partition(|(index, _)| self.is_fault_active(*index));
        self.check_service()?;
        let stall_ms = self.client.take_longest_stall().as_secs_f64() * 1e3;
        for (index, name) in ended_faults {
            self.run.update_fault_report(index, |report| {
                (report.is_checked, report.stall_ms) = (true, stall_ms);
            });
            (self.run.options.report_progress)(&format!("{name}: stall of {stall_ms:.0} ms"));
        }
        self.power_losses.clear();
        Ok(())
    }

    pub fn wait_while(&mut self, condition: impl Fn(&Self) -> bool) -> anyhow::Result<()> {
        while !self.wait_until(Instant::now() + POLL_INTERVAL, |cluster| !condition(cluster))? {}
        Ok(())
    }
}
