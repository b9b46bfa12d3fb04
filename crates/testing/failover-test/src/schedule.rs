//! Starts the faults of one cluster as a campaign would, and checks the service after each.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use flushline_campaign::Target;
use flushline_random::Random;

use crate::active_faults::read_unix_time;
use crate::cluster::{Cluster, POLL_INTERVAL};
use crate::faults::Injection;
use crate::node_set::NodeSet;
use crate::report::{FaultReport, Inconclusive, Violation};
use crate::run::PlannedFault;

/// A timed fault must start during a background fault if it is due more than this long before its end.
const MAX_START_DELAY: Duration = Duration::from_secs(1);

pub struct UncheckedFault {
    pub report_index: usize,
    name: String,
    /// It has ended the processes of the leader or of a quorum.
    pub is_failover: bool,
    longest_stall: Duration,
}

impl Cluster<'_> {
    pub fn inject_faults(&mut self, mut queue: VecDeque<PlannedFault>) -> anyhow::Result<()> {
        let (load_start_time, mut context) = (Instant::now(), "before the first fault".to_owned());
        let mut inject_all = || {
            let mut background_indexes = Vec::new();
            for number in 1u32.. {
                let Some(fault) = self.wait_for_next_fault(&mut queue, load_start_time)? else {
                    break;
                };
                if let Some(offset) = fault.due_offset {
                    self.check_overlap(&fault, load_start_time + offset, &background_indexes);
                }
                let report_index = self.inject_fault(&fault, number, &mut context)?;
                background_indexes.extend(fault.config.is_background().then_some(report_index));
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
            } else if let Some(Inconclusive(gap)) = error.downcast_mut() {
                *gap = format!("{context}, {gap}");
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

    /// Adds a gap if `fault` starts only now, although it was due during a background fault that has ended.
    fn check_overlap(&self, fault: &PlannedFault, due_time: Instant, background_indexes: &[usize]) {
        let due_unix_s = read_unix_time() - due_time.elapsed().as_secs_f64();
        let report = &mut *self.run.report.lock();
        let mut background_faults = background_indexes.iter().map(|&index| &report.faults[index]);
        let missed =
            background_faults.find(|it| it.end_unix_s > due_unix_s + MAX_START_DELAY.as_secs_f64());
        let gap = missed.map(|missed| {
            format!(
                "the fault `{}` was due during `{}`, but the checks delayed it until that had ended",
                fault.config, missed.description
            )
        });
        report.gaps.extend(gap.filter(|gap| !report.gaps.contains(gap)));
    }

    /// Returns the index of `fault` in the report. One in the background only starts. Once the targets
    /// are chosen, `context` names the fault.
    fn inject_fault(
        &mut self,
        fault: &PlannedFault,
        number: u32,
        context: &mut String,
    ) -> anyhow::Result<usize> {
        let (config, mut random) = (&*fault.config, Random::new(fault.choice.seed));
        if config.target != Target::Cluster {
            self.find_leaders()?;
        }
        let leaders =
            if config.target == Target::Cluster { NodeSet::default() } else { self.leaders };
        let targets = self.select_targets(config.target, leaders, &mut random);
        let (description, nodes) = (config.to_string(), Vec::from_iter(targets.iter()));
        let name =
            format!("fault {number} of cluster {} ({description}, nodes {nodes:?})", self.index);
        *context = format!("after {name}");
        let report = FaultReport { cluster: self.index, description, nodes, ..Default::default() };
        let report_index = self.run.add_fault_report(report);
        self.record_longest_stall();
        let (is_failover, longest_stall) = Default::default();
        self.unchecked_faults.push(UncheckedFault {
            report_index,
            name,
            is_failover,
            longest_stall,
        });
        self.apply_fault(targets, &mut Injection { fault, report_index, random })?;
        if !config.is_background() {
            self.wait_while(|cluster| cluster.is_fault_active(report_index))?;
            self.check_ended_faults()?;
        }
        Ok(report_index)
    }

    /// Attributes the longest stall since the previous call to each fault that is not checked yet.
    fn record_longest_stall(&mut self) {
        let stall = self.client.take_longest_stall();
        self.unchecked_faults
            .iter_mut()
            .for_each(|it| it.longest_stall = it.longest_stall.max(stall));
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
        let indexes = self.unchecked_faults.iter().map(|fault| fault.report_index);
        let ended_indexes = Vec::from_iter(indexes.filter(|&index| !self.is_fault_active(index)));
        self.check_service()?;
        self.record_longest_stall();
        self.power_losses.clear();
        let previous_leaders = self.leaders;
        self.find_leaders()?;
        let ended_faults =
            self.unchecked_faults.extract_if(.., |it| ended_indexes.contains(&it.report_index));
        for UncheckedFault { report_index, name, is_failover, longest_stall } in ended_faults {
            // A move of the leadership counts once, for the latest fault.
            let has_moved =
                self.leaders != previous_leaders && ended_indexes.last() == Some(&report_index);
            let stall_ms = longest_stall.as_secs_f64() * 1e3;
            self.run.update_fault_report(report_index, |report| {
                (report.is_checked, report.stall_ms) = (true, stall_ms);
                report.is_failover = is_failover || has_moved;
            });
            (self.run.options.report_progress)(&format!("{name}: stall of {stall_ms:.0} ms"));
        }
        Ok(())
    }

    pub fn wait_while(&mut self, condition: impl Fn(&Self) -> bool) -> anyhow::Result<()> {
        while !self.wait_until(Instant::now() + POLL_INTERVAL, |cluster| !condition(cluster))? {}
        Ok(())
    }
}
