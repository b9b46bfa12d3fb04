//! Injects each fault, ends it, and checks the recovery.

use std::time::{Duration, Instant, SystemTime};

use flushline_campaign::{Direction, Fault, Links, Peers, PowerLoss, Target};
use flushline_drive::DriveFault;
use flushline_random::Random;

use crate::CutStep;
use crate::cluster::Cluster;
use crate::config::FaultEntry;
use crate::disk::FlushTrigger;
use crate::failure::{CrashedNode, PowerLossRecord};
use crate::node::Stage;
use crate::node_set::NodeSet;
use crate::report::{FaultReport, NodeCrash, Violation};
use crate::run::PlannedFault;

const DEFAULT_TRIGGER_TIMEOUT_S: f64 = 2.0;
/// An `fsync` on a journaling file system takes up to two flushes, and each must be reached.
const MAX_SKIPPED_FLUSHES: u64 = 2;
/// Reaches beyond the flushes of the mount, into those of the service's own recovery.
const MAX_SKIPPED_RECOVERY_FLUSHES: u64 = 16;
/// Follows each step of `TestOptions::cut_order`, so that a wrong order always shows.
const CUT_STEP_DELAY: Duration = Duration::from_millis(200);

/// A fault in progress.
struct Injection<'a> {
    entry: &'a FaultEntry,
    targets: NodeSet,
    random: Random,
    report: FaultReport,
}

fn read_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Cluster<'_> {
    pub fn inject_faults(&mut self, faults: &[PlannedFault]) -> anyhow::Result<()> {
        for (number, fault) in (1u32..).zip(faults) {
            let (entry, random) = (fault.entry, Random::new(fault.seed));
            let report = FaultReport {
                cluster: self.index,
                description: entry.config.to_string(),
                ..Default::default()
            };
            let mut injection = Injection { entry, targets: NodeSet::default(), random, report };
            let mut result = self.inject_fault(&mut injection);
            let FaultReport { description, nodes, stall_ms, .. } = &injection.report;
            let name = format!(
                "fault {number} of cluster {} ({description}, nodes {nodes:?})",
                self.index
            );
            match &mut result {
                Ok(()) => (self.run.options.report_progress)(&format!(
                    "{name}: stall of {stall_ms:.0} ms"
                )),
                Err(error) => {
                    if let Some(violation) = error.downcast_mut::<Violation>() {
                        let relation = if nodes.is_empty() { "before" } else { "after" };
                        violation.message = format!("{relation} {name}, {violation}");
                    }
                }
            }
            let mut report = self.run.report.lock();
            report.failover_count += u64::from(injection.report.is_failover);
            report.faults.extend((injection.report.start_unix_s > 0.0).then_some(injection.report));
            drop(report);
            result?;
            // The check takes the whole history each time, so this keeps its total cost linear.
            if number.is_power_of_two() && self.has_register_violation() {
                break;
            }
        }
        Ok(())
    }

    fn inject_fault(&mut self, injection: &mut Injection) -> anyhow::Result<()> {
        let (config, fault) = (self.run.config, &injection.entry.config);
        // The extra time keeps the faults out of phase with the service's timers.
        let healthy_s =
            config.schedule.min_healthy_s * (1.0 + injection.random.sample_fraction() / 2.0);
        self.sleep(Duration::from_secs_f64(healthy_s))?;
        let is_leader = config.nodes.is_leader.as_ref().filter(|_| fault.target != Target::Cluster);
        let leaders =
            is_leader.map(|command| self.find_leaders(command)).transpose()?.unwrap_or_default();
        injection.targets = self.select_targets(fault.target, leaders, &mut injection.random);
        injection.report.nodes = injection.targets.iter().collect();
        self.client.take_longest_stall();
        self.power_losses.clear();
        self.apply_fault(injection)?;
        self.check_service()?;
        injection.report.stall_ms = self.client.take_longest_stall().as_secs_f64() * 1e3;
        injection.report.is_checked = true;
        injection.report.is_failover = match (&fault.kind, is_leader) {
            _ if fault.target == Target::Follower => false,
            (Fault::PowerLoss(_) | Fault::Kill {}, _) => true,
            (_, Some(command)) => self.find_leaders(command)? != leaders,
            (_, None) => false,
        };
        Ok(())
    }

    fn select_targets(&self, target: Target, leaders: NodeSet, random: &mut Random) -> NodeSet {
        let [mut leaders, mut followers] =
            [leaders, self.list_nodes() - leaders].map(|nodes| Vec::from_iter(nodes.iter()));
        random.shuffle(&mut leaders);
        random.shuffle(&mut followers);
        let (skipped_count, count) = match target {
            Target::Leader => (0, 1),
            Target::Follower => (leaders.len(), 1),
            Target::Quorum => (0, self.nodes.len() / 2 + 1),
            _ => (0, self.nodes.len()),
        };
        leaders.into_iter().chain(followers).skip(skipped_count).take(count).collect()
    }

    fn apply_fault(&mut self, injection: &mut Injection) -> anyhow::Result<()> {
        let (entry, targets) = (injection.entry, injection.targets);
        match &entry.config.kind {
            Fault::PowerLoss(loss) => return self.apply_power_loss(loss, injection),
            Fault::Kill {} => self.kill_services(targets)?,
            Fault::Pause {} => self.signal_nodes(targets, "STOP")?,
            Fault::FlushStall {} => self.apply_drive_fault(targets, DriveFault::StallFlushes)?,
            Fault::Partition(links) => self.partition_network(targets, links),
            kind => unreachable!("the validation rejects {kind}"),
        }
        injection.report.start_unix_s = read_unix_time();
        self.wait_for_fault_end(injection)?;
        match &entry.config.kind {
            Fault::Kill {} => self.restart_services(targets),
            Fault::Pause {} => self.signal_nodes(targets, "CONT"),
            Fault::FlushStall {} => self.apply_drive_fault(targets, DriveFault::ResumeFlushes),
            _ => {
                self.switch.set_blocked_links(Vec::new());
                Ok(())
            }
        }
    }

    fn wait_for_fault_end(&mut self, injection: &mut Injection) -> anyhow::Result<()> {
        let fault = &injection.entry.config;
        let duration_s = fault.duration_s.unwrap_or(self.run.config.schedule.power_off_s);
        self.sleep(fault.apply_jitter(duration_s, &mut injection.random))?;
        injection.report.end_unix_s = read_unix_time();
        Ok(())
    }

    fn signal_nodes(&mut self, targets: NodeSet, name: &str) -> anyhow::Result<()> {
        self.run_jobs(targets, |node| node.get_boot().machine.signal_processes(name)).map(drop)
    }

    fn apply_drive_fault(&self, targets: NodeSet, fault: DriveFault) -> anyhow::Result<()> {
        targets.iter().try_for_each(|index| self.nodes[index].disk.apply_fault(fault))
    }

    fn partition_network(&self, targets: NodeSet, links: &Links) {
        let peers = match links.peers {
            Some(Peers::Clients) => NodeSet::CLIENT,
            Some(Peers::All) => (self.list_nodes() - targets) | NodeSet::CLIENT,
            _ => self.list_nodes() - targets,
        };
        self.switch.set_blocked_links(match links.direction.unwrap_or_default() {
            Direction::Both => vec![(targets, peers), (peers, targets)],
            Direction::Inbound => vec![(peers, targets)],
            Direction::Outbound => vec![(targets, peers)],
        });
    }

    /// The kernel closes the connections, and keeps the page cache.
    fn kill_services(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        targets.iter().for_each(|index| self.nodes[index].get_boot().stage = Stage::Stopped);
        self.run_jobs(targets, |node| node.get_boot().machine.reap_processes()).map(drop)
    }

    fn restart_services(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        targets.iter().try_for_each(|index| {
            let boot = self.nodes[index].get_boot();
            boot.stage = Stage::Serving(boot.start_command(&self.run.config.nodes.start)?);
            Ok(())
        })
    }

    fn apply_power_loss(
        &mut self,
        loss: &PowerLoss,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        let (entry, targets) = (injection.entry, injection.targets);
        if let Some(kill_s) = loss.kill_s {
            self.kill_services(targets)?;
            self.restart_services(targets)?;
            self.sleep(Duration::from_secs_f64(kill_s))?;
        }
        if injection.random.sample_bool(self.run.config.schedule.writeback_percent / 100.0) {
            let (command, seed) =
                (&self.run.options.writeback_command, injection.random.next_u64());
            self.run_internal_command(targets, |index| {
                format!("{command} {}", seed ^ index as u64)
            })?;
        }
        if let Some(stall_s) = entry.config.flush_stall_s {
            self.apply_drive_fault(targets, DriveFault::StallFlushes)?;
            self.sleep(Duration::from_secs_f64(stall_s))?;
        } else {
            self.wait_for_flush_window(loss, MAX_SKIPPED_FLUSHES, injection)?;
        }
        injection.report.start_unix_s = self.cut_power(loss, injection)?;
        self.wait_for_fault_end(injection)?;
        for _ in 0..entry.recovery_losses.unwrap_or(0) {
            self.end_power_loss(targets)?;
            self.wait_for_flush_window(loss, MAX_SKIPPED_RECOVERY_FLUSHES, injection)?;
            self.cut_power(loss, injection)?;
        }
        self.end_power_loss(targets)
    }

    /// Lets each target run into a flush that does not complete, as on a drive that is briefly slow.
    fn wait_for_flush_window(
        &mut self,
        loss: &PowerLoss,
        max_skipped_flushes: u64,
        Injection { entry, targets, random, .. }: &mut Injection,
    ) -> anyhow::Result<()> {
        let trigger = FlushTrigger {
            min_pending_write_count: loss.pending_writes.unwrap_or(1),
            skipped_flush_count: random.sample_between(0, max_skipped_flushes),
        };
        if trigger.min_pending_write_count == 0 {
            return Ok(());
        }
        targets.iter().for_each(|index| self.nodes[index].disk.set_trigger(trigger));
        let count_stalled = |cluster: &Self| {
            targets.iter().filter(|&index| cluster.nodes[index].disk.has_stalled_flush()).count()
        };
        let timeout = Duration::from_secs_f64(
            entry.config.trigger_timeout_s.unwrap_or(DEFAULT_TRIGGER_TIMEOUT_S),
        );
        self.wait_until(Instant::now() + timeout, |cluster| count_stalled(cluster) > 0)?;
        let slow_flush_time = self.run.config.nodes.get_flush_latency().p99;
        self.wait_until(Instant::now() + slow_flush_time, |cluster| {
            count_stalled(cluster) == targets.iter().count()
        })?;
        // A reply that does not wait for the flush needs time to reach the client.
        self.sleep(slow_flush_time.mul_f64(random.sample_fraction()))
    }

    /// Returns the Unix time just after the first step.
    fn cut_power(&mut self, loss: &PowerLoss, injection: &mut Injection) -> anyhow::Result<f64> {
        let (targets, cut_order) = (injection.targets, self.run.options.cut_order.as_deref());
        targets.iter().for_each(|index| self.nodes[index].get_boot().stage = Stage::Stopped);
        let (mut cut_time, mut crashed_nodes) = (None, Vec::new());
        for step in cut_order.unwrap_or(&CutStep::ORDER) {
            match step {
                CutStep::Isolate => self.power.cut_power(targets),
                CutStep::Kill => self.signal_nodes(targets, "KILL")?,
                CutStep::Crash => {
                    for index in targets.iter() {
                        crashed_nodes.push(self.crash_disk(
                            index,
                            injection.random.next_u64(),
                            loss,
                        )?);
                    }
                }
            }
            cut_time.get_or_insert_with(read_unix_time);
            if cut_order.is_some() {
                self.sleep(CUT_STEP_DELAY)?;
            }
        }
        targets.iter().for_each(|index| self.nodes[index].get_boot().request_exit());
        targets.iter().for_each(|index| self.nodes[index].boot = None);
        self.power_losses
            .push(PowerLossRecord { nodes: crashed_nodes, key_count: self.client.keys.len() });
        Ok(cut_time.unwrap_or_default())
    }

    fn crash_disk(
        &mut self,
        index: usize,
        seed: u64,
        loss: &PowerLoss,
    ) -> anyhow::Result<CrashedNode> {
        let node = &mut self.nodes[index];
        let attachment = node.get_boot().attachment.clone();
        let crash = attachment.crash_disk(self.run.allocate_crash_id(), seed, loss.strategy)?;
        node.crash_writer.write_crash(&crash)?;
        let summary = crash.summary.clone();
        self.run.report.lock().crashes.push(NodeCrash {
            summary,
            cluster: self.index,
            node: index,
        });
        Ok(CrashedNode { index, crash, attachment })
    }

    fn end_power_loss(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        if let Some(record) = self.power_losses.last_mut() {
            record.key_count = self.client.keys.len();
        }
        self.power_on(targets)
    }
}
