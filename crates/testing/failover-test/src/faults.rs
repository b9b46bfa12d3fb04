//! Injects each kind of fault.

use std::time::{Duration, Instant};

use flushline_campaign::{ClusterConfig, Fault, FaultScope, Links, PowerLoss, Target};
use flushline_protocol::NetworkRule;
use flushline_random::Random;

use crate::CutStep;
use crate::active_faults::{Effect, read_unix_time};
use crate::cluster::{Cluster, RETRY_INTERVAL};
use crate::disk::FlushTrigger;
use crate::failure::{CrashedNode, PowerLossRecord};
use crate::network::get_replica_id;
use crate::node::Stage;
use crate::node_set::NodeSet;
use crate::report::NodeCrash;
use crate::run::PlannedFault;

const DEFAULT_FLUSH_TIMEOUT_S: f64 = 2.0;
const DEFAULT_PACKET_TIMEOUT_S: f64 = 10.0;
/// An `fsync` on a journaling file system takes up to two flushes, and each must be reached.
const MAX_SKIPPED_FLUSHES: u64 = 2;
/// Reaches beyond the flushes of the mount, into those of the service's own recovery.
const MAX_SKIPPED_RECOVERY_FLUSHES: u64 = 16;
/// Follows each step of `TestOptions::cut_order`, so that a wrong order always shows.
const CUT_STEP_DELAY: Duration = Duration::from_millis(200);
/// The times of a random sequence are log-uniform between its duration and that divided by this.
const SEQUENCE_TIME_RANGE: f64 = 300.0;

/// One occurrence of a fault, while it is applied.
pub struct Injection<'a> {
    pub fault: &'a PlannedFault,
    pub report_index: usize,
    pub random: Random,
}

impl Injection<'_> {
    fn get_trigger_timeout(&self, default_s: f64) -> Duration {
        Duration::from_secs_f64(self.fault.config.trigger_timeout_s.unwrap_or(default_s))
    }
}

impl Cluster<'_> {
    /// Returns once the last step of the fault has started and its repair is scheduled.
    pub fn apply_fault(
        &mut self,
        targets: NodeSet,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        let fault = injection.fault;
        match &fault.config.kind {
            Fault::PowerLoss(loss) => self.apply_power_loss(loss, targets, injection),
            Fault::RandomSequence { length, .. } => {
                (0..*length).try_for_each(|_| self.apply_random_fault(targets, injection))
            }
            kind => {
                self.start_simple_fault(kind, targets, injection)?;
                self.schedule_repairs(fault.duration);
                Ok(())
            }
        }
    }

    /// Leaves out the targets whose state does not fit `kind`.
    fn start_simple_fault(
        &mut self,
        kind: &Fault,
        mut targets: NodeSet,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        let effect = match kind {
            Fault::Kill {} => {
                targets = targets & self.list_serving_nodes();
                self.kill_services(targets)?;
                Effect::Killed
            }
            Fault::Pause {} => {
                targets = targets & self.list_serving_nodes();
                // The end of an earlier pause must not follow this signal.
                self.add_active_fault(Effect::Paused, targets, injection.report_index);
                self.signal_nodes(targets, "STOP")?;
                self.record_start_time(injection, read_unix_time());
                return Ok(());
            }
            Fault::FlushStall {} => {
                targets = targets - self.power.get_unpowered_nodes();
                self.set_disks_stalled(targets, true)?;
                Effect::Stalled
            }
            _ => Effect::Network {
                rules: self.build_rules(kind, targets, injection.random.next_u64()),
                max_extension: match injection.fault.config.kind {
                    Fault::RandomSequence { .. } => Duration::ZERO,
                    _ => injection.get_trigger_timeout(DEFAULT_PACKET_TIMEOUT_S),
                },
            },
        };
        self.add_active_fault(effect, targets, injection.report_index);
        self.record_start_time(injection, read_unix_time());
        Ok(())
    }

    fn record_start_time(&self, injection: &Injection, unix_s: f64) {
        self.run.update_fault_report(injection.report_index, |report| {
            if report.start_unix_s == 0.0 {
                report.start_unix_s = unix_s;
            }
        });
    }

    fn build_rules(&self, kind: &Fault, targets: NodeSet, seed: u64) -> Vec<NetworkRule> {
        let cluster = ClusterConfig { shards: 1, replicas: self.nodes.len() as u8 };
        let targets = &Vec::from_iter(targets.iter().map(get_replica_id));
        let rules = kind.build_rules(FaultScope { cluster, targets, seed });
        let rules = rules.expect("the validation accepts no other kind");
        rules.into_iter().map(|rule| NetworkRule { id: seed, ..rule }).collect()
    }

    /// Starts one part of a random sequence on some of `candidates`, and waits until the next is due.
    fn apply_random_fault(
        &mut self,
        candidates: NodeSet,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        let (random, max_time) = (&mut injection.random, injection.fault.duration);
        let [duration, interval] =
            [(); 2].map(|()| max_time.div_f64(SEQUENCE_TIME_RANGE.powf(random.sample_fraction())));
        let mut indexes = Vec::from_iter(candidates.iter());
        random.shuffle(&mut indexes);
        let count =
            if random.sample_bool(0.4) { 1 } else { 1 + random.sample_index(indexes.len()) };
        let targets = NodeSet::from_iter(indexes.into_iter().take(count));
        if random.sample_bool(0.4) {
            let (targets, loss) =
                (targets - self.power.get_unpowered_nodes(), PowerLoss::default());
            self.write_back_pages(targets, injection)?;
            self.wait_for_flush_window(&loss, targets, MAX_SKIPPED_FLUSHES, interval, injection)?;
            self.cut_power(&loss, targets, injection)?;
        } else {
            let partition = Fault::Partition(Links::default());
            let kinds = [&Fault::Kill {}, &Fault::Pause {}, &Fault::FlushStall {}, &partition];
            self.start_simple_fault(random.sample_choice(&kinds), targets, injection)?;
        }
        self.schedule_repairs(duration);
        self.sleep(interval)
    }

    fn signal_nodes(&mut self, targets: NodeSet, name: &str) -> anyhow::Result<()> {
        self.run_jobs(targets, |node| node.get_boot().machine.signal_processes(name)).map(drop)
    }

    /// The kernel closes the connections, and keeps the page cache.
    fn kill_services(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        self.supersede_effects(targets, &[Effect::Paused]);
        targets.iter().for_each(|index| self.nodes[index].get_boot().stage = Stage::Stopped);
        self.run_jobs(targets, |node| node.get_boot().machine.reap_processes())?;
        self.collect_accesses();
        targets.iter().for_each(|index| self.nodes[index].get_boot().ready_time = None);
        Ok(())
    }

    fn apply_power_loss(
        &mut self,
        loss: &PowerLoss,
        mut targets: NodeSet,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        let (fault, report_index) = (injection.fault, injection.report_index);
        let timeout = injection.get_trigger_timeout(DEFAULT_FLUSH_TIMEOUT_S);
        if let Some(kill_s) = loss.kill_s {
            self.kill_services(targets)?;
            self.repair_nodes(&Effect::Killed, targets)?;
            self.sleep(Duration::from_secs_f64(kill_s))?;
        }
        self.write_back_pages(targets, injection)?;
        if let Some(stall_s) = fault.config.flush_stall_s {
            self.supersede_effects(targets, &[Effect::Stalled]);
            self.set_disks_stalled(targets, true)?;
            self.sleep(Duration::from_secs_f64(stall_s))?;
        } else {
            self.wait_for_flush_window(loss, targets, MAX_SKIPPED_FLUSHES, timeout, injection)?;
        }
        self.cut_power(loss, targets, injection)?;
        if fault.config.target == Target::LeaderThenSuccessor {
            let successor = self.wait_for_successor()?;
            self.run.update_fault_report(report_index, |report| {
                report.nodes.extend(successor.iter());
                report.lacks_successor = successor.is_empty();
            });
            self.wait_for_flush_window(loss, successor, MAX_SKIPPED_FLUSHES, timeout, injection)?;
            self.cut_power(loss, successor, injection)?;
            targets = targets | successor;
        }
        self.schedule_repairs(fault.duration);
        for _ in 0..fault.choice.recovery_loss_count {
            self.wait_while(|cluster| cluster.is_fault_active(report_index))?;
            let max_skipped_flushes = MAX_SKIPPED_RECOVERY_FLUSHES;
            self.wait_for_flush_window(loss, targets, max_skipped_flushes, timeout, injection)?;
            self.cut_power(loss, targets, injection)?;
            self.schedule_repairs(Duration::ZERO);
        }
        Ok(())
    }

    /// Returns a new leader once the workloads have advanced under it, or else no node.
    fn wait_for_successor(&mut self) -> anyhow::Result<NodeSet> {
        let config = self.run.config;
        let is_leader = config.nodes.is_leader.as_ref().expect("the validation requires it");
        let deadline = Instant::now() + config.schedule.get_recovery_timeout();
        while Instant::now() < deadline {
            let leaders = self.probe_nodes(self.list_responsive_nodes(), is_leader)?;
            let progress = self.client.list_progress();
            if !leaders.is_empty()
                && self.wait_until(deadline, |cluster| {
                    cluster.client.find_stall(&progress).is_none()
                })?
            {
                return Ok(leaders.iter().take(1).collect());
            }
            self.sleep(RETRY_INTERVAL)?;
        }
        Ok(NodeSet::default())
    }

    fn write_back_pages(
        &mut self,
        targets: NodeSet,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        if !injection.random.sample_bool(self.run.config.schedule.writeback_percent / 100.0) {
            return Ok(());
        }
        // On a stalled disk it would wait for the end of the stall.
        let targets =
            (targets & self.list_serving_nodes()) - self.list_affected_nodes(&Effect::Stalled);
        let (command, seed) = (&self.run.options.writeback_command, injection.random.next_u64());
        self.run_internal_command(targets, |index| format!("{command} {}", seed ^ index as u64))
    }

    /// Lets each target run into a flush that does not complete, as on a drive that is briefly slow.
    fn wait_for_flush_window(
        &mut self,
        loss: &PowerLoss,
        targets: NodeSet,
        max_skipped_flushes: u64,
        timeout: Duration,
        Injection { random, .. }: &mut Injection,
    ) -> anyhow::Result<()> {
        let trigger = FlushTrigger {
            min_pending_write_count: loss.pending_writes.unwrap_or(1),
            skipped_flush_count: random.sample_between(0, max_skipped_flushes),
        };
        if trigger.min_pending_write_count == 0 || targets.is_empty() {
            return Ok(());
        }
        // A disk that is stalled already stays so until the cut.
        self.supersede_effects(targets, &[Effect::Stalled]);
        targets.iter().for_each(|index| self.nodes[index].disk.set_trigger(trigger));
        let list_stalled = |cluster: &Self| -> NodeSet {
            targets.iter().filter(|&index| cluster.nodes[index].disk.has_stalled_flush()).collect()
        };
        self.wait_until(Instant::now() + timeout, |cluster| !list_stalled(cluster).is_empty())?;
        let slow_flush_time = self.run.config.nodes.get_flush_latency().p99;
        self.wait_until(Instant::now() + slow_flush_time, |cluster| {
            list_stalled(cluster) == targets
        })?;
        // A reply that does not wait for the flush needs time to reach the client.
        self.sleep(slow_flush_time.mul_f64(random.sample_fraction()))
    }

    /// The power returns only after [`Self::schedule_repairs`].
    fn cut_power(
        &mut self,
        loss: &PowerLoss,
        targets: NodeSet,
        injection: &mut Injection,
    ) -> anyhow::Result<()> {
        if targets.is_empty() {
            return Ok(());
        }
        let (cut_order, mut crashed_nodes) = (self.run.options.cut_order.as_deref(), Vec::new());
        self.supersede_effects(targets, &[Effect::Killed, Effect::Paused, Effect::Stalled]);
        self.add_active_fault(Effect::Unpowered, targets, injection.report_index);
        targets.iter().for_each(|index| self.nodes[index].get_boot().stage = Stage::Stopped);
        for step in cut_order.unwrap_or(&CutStep::ORDER) {
            match step {
                CutStep::Isolate => self.power.cut_power(targets),
                CutStep::Kill => {
                    self.signal_nodes(targets, "KILL")?;
                    self.cover_missed_syncs(targets)?;
                }
                CutStep::Crash => {
                    for index in targets.iter() {
                        let seed = injection.random.next_u64();
                        crashed_nodes.push(self.crash_disk(index, seed, loss)?);
                    }
                }
            }
            self.record_start_time(injection, read_unix_time());
            if cut_order.is_some() {
                self.sleep(CUT_STEP_DELAY)?;
            }
        }
        targets.iter().for_each(|index| self.nodes[index].get_boot().request_exit());
        let ready_times = self.list_ready_times();
        targets.iter().for_each(|index| self.nodes[index].boot = None);
        if let Some(files) = &mut self.outside_files {
            // The exit has closed the files, which shows the writes through mappings.
            files.collect_accesses(&ready_times);
            targets.iter().for_each(|index| files.add_power_loss(index));
        }
        self.power_losses
            .push(PowerLossRecord { nodes: crashed_nodes, key_count: self.client.keys.len() });
        Ok(())
    }

    /// Flushes the file systems of those `targets` that may have returned from a `sync` without its flush.
    /// The kernel could have written everything back just before the power loss.
    fn cover_missed_syncs(&mut self, targets: NodeSet) -> anyhow::Result<()> {
        let miss_count = self.sync_interceptor.count_misses();
        let is_uncovered = |index: &usize| {
            let boot = self.nodes[*index].boot.as_ref();
            boot.is_some_and(|boot| boot.is_mounted && boot.covered_miss_count < miss_count)
        };
        let nodes = NodeSet::from_iter(targets.iter().filter(is_uncovered));
        nodes.iter().try_for_each(|index| self.nodes[index].disk.start_draining())?;
        self.run_internal_command(nodes, |_| "sync -f .".into())
    }

    fn crash_disk(
        &mut self,
        index: usize,
        seed: u64,
        loss: &PowerLoss,
    ) -> anyhow::Result<CrashedNode> {
        let node = &mut self.nodes[index];
        let boot = node.get_boot();
        let (attachment, is_during_recovery) = (boot.attachment.clone(), !boot.has_been_ready);
        let crash = attachment.crash_disk(self.run.allocate_crash_id(), seed, loss.strategy)?;
        node.crash_writer.write_crash(&crash)?;
        let (summary, cluster) = (crash.summary.clone(), self.index);
        let report = NodeCrash { summary, cluster, node: index, is_during_recovery };
        self.run.report.lock().crashes.push(report);
        Ok(CrashedNode { index, crash, attachment })
    }
}
