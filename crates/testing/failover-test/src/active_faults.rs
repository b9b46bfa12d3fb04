//! The faults that act on a cluster at the moment. They may overlap, and each ends at its own time.

use std::time::{Duration, Instant, SystemTime};

use flushline_crash_test::compute_reboot_delay;
use flushline_protocol::NetworkRule;

use crate::cluster::Cluster;
use crate::node::Stage;
use crate::node_set::NodeSet;

#[derive(PartialEq, Eq)]
pub enum Effect {
    Unpowered,
    Killed,
    Paused,
    Stalled,
    Network {
        /// They have an id that no other fault has.
        rules: Vec<NetworkRule>,
        /// The fault outlasts its duration by up to this much, until it has met a packet.
        max_extension: Duration,
    },
}

pub struct ActiveFault {
    effect: Effect,
    targets: NodeSet,
    /// Absent until [`Cluster::schedule_repairs`].
    end_time: Option<Instant>,
    /// Into the faults of the report. All parts of a sequence have the same.
    report_index: usize,
}

pub fn read_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Cluster<'_> {
    /// Applies `effect` to the network, or records that it has been applied to `targets`.
    pub fn add_active_fault(&mut self, effect: Effect, targets: NodeSet, report_index: usize) {
        self.active_faults.push(ActiveFault { effect, targets, end_time: None, report_index });
        self.update_network_rules();
        let [killed, unpowered] =
            [Effect::Killed, Effect::Unpowered].map(|it| self.list_affected_nodes(&it));
        let ended = killed | unpowered;
        let is_failover =
            !(ended & self.leaders).is_empty() || 2 * ended.iter().count() > self.nodes.len();
        if let Some(fault) =
            self.unchecked_faults.iter_mut().find(|it| it.report_index == report_index)
        {
            fault.is_failover |= is_failover;
        }
    }

    /// The faults that have no end yet get one, `duration` from now. A reboot can take longer.
    pub fn schedule_repairs(&mut self, duration: Duration) {
        for fault in self.active_faults.iter_mut().filter(|fault| fault.end_time.is_none()) {
            let min_duration = if fault.effect == Effect::Unpowered {
                compute_reboot_delay()
            } else {
                Duration::ZERO
            };
            fault.end_time = Some(Instant::now() + duration.max(min_duration));
        }
    }

    /// Returns the targets of all active faults.
    pub fn list_faulted_nodes(&self) -> NodeSet {
        self.active_faults.iter().fold(NodeSet::default(), |nodes, fault| nodes | fault.targets)
    }

    pub fn is_fault_active(&self, report_index: usize) -> bool {
        self.active_faults.iter().any(|fault| fault.report_index == report_index)
    }

    pub fn list_affected_nodes(&self, effect: &Effect) -> NodeSet {
        let faults = self.active_faults.iter().filter(|fault| fault.effect == *effect);
        faults.fold(NodeSet::default(), |nodes, fault| nodes | fault.targets)
    }

    /// Ends `effects` on `nodes` without a repair, because a stronger fault replaces them.
    pub fn supersede_effects(&mut self, nodes: NodeSet, effects: &[Effect]) {
        let faults = self.active_faults.iter_mut().filter(|fault| effects.contains(&fault.effect));
        faults.for_each(|fault| fault.targets = fault.targets - nodes);
    }

    fn update_network_rules(&self) {
        let rules = self.active_faults.iter().flat_map(|fault| match &fault.effect {
            Effect::Network { rules, .. } => &rules[..],
            _ => &[],
        });
        self.switch.set_rules(rules.cloned().collect());
    }

    fn has_effect(&self, effect: &Effect) -> bool {
        let Effect::Network { rules, .. } = effect else { return true };
        self.switch.has_affected_packet(rules[0].id)
    }

    fn is_repair_due(&self, fault: &ActiveFault) -> bool {
        let extension = match fault.effect {
            Effect::Network { max_extension, .. } if !self.has_effect(&fault.effect) => {
                max_extension
            }
            _ => Duration::ZERO,
        };
        fault
            .end_time
            .is_some_and(|time| time + extension <= Instant::now() || fault.targets.is_empty())
    }

    /// Waits for nothing, so any wait may call it.
    pub fn repair_due_faults(&mut self) -> anyhow::Result<()> {
        while let Some(index) =
            self.active_faults.iter().position(|fault| self.is_repair_due(fault))
        {
            let ActiveFault { effect, targets, report_index, .. } =
                self.active_faults.remove(index);
            let has_effect = self.has_effect(&effect);
            self.run.update_fault_report(report_index, |report| {
                if report.end_unix_s == 0.0 {
                    report.end_unix_s = read_unix_time();
                }
                report.has_effect |= has_effect;
            });
            self.repair_nodes(&effect, targets - self.list_affected_nodes(&effect))?;
        }
        Ok(())
    }

    pub fn repair_nodes(&mut self, effect: &Effect, nodes: NodeSet) -> anyhow::Result<()> {
        match effect {
            Effect::Unpowered => {
                if let Some(record) = self.power_losses.last_mut() {
                    record.key_count = self.client.keys.len();
                }
                self.power_on(nodes)
            }
            Effect::Killed => nodes.iter().try_for_each(|index| {
                let boot = self.nodes[index].get_boot();
                boot.stage = Stage::Serving(boot.start_command(&self.run.config.nodes.start)?);
                Ok(())
            }),
            Effect::Paused => nodes.iter().try_for_each(|index| {
                self.nodes[index].get_boot().machine.signal_processes("CONT").map(drop)
            }),
            Effect::Stalled => self.set_disks_stalled(nodes, false),
            Effect::Network { .. } => {
                self.update_network_rules();
                Ok(())
            }
        }
    }

    pub fn set_disks_stalled(&self, targets: NodeSet, is_stalled: bool) -> anyhow::Result<()> {
        targets.iter().try_for_each(|index| self.nodes[index].disk.set_stalled(is_stalled))
    }
}
