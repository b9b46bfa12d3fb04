//! Compares what a campaign needs with what the controller's machine has, before anything starts.
//!
//! The needs are lower bounds, so that no campaign that could finish is rejected. Too few cores
//! only slow a run down, and a campaign may overload the cluster on purpose, so they are a warning.

use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use flushline_agent::Inventory;
use flushline_campaign::{Campaign, DiskContent};
use flushline_protocol::ReplicaId;
use flushline_transport::raise_descriptor_limit;
use flushline_workload::ConnectionMode;

/// A run ends while its filesystem still has room for the reports.
pub(crate) const RESERVED_DISK_BYTES: u64 = 128 << 20;
const IMAGE_BYTES_PER_FILE: u64 = 24;
const HISTORY_BYTES_PER_OPERATION: f64 = 32.0;
const MEMORY_BYTES_PER_PROCESS: u64 = 4 << 20;
const MEMORY_BYTES_PER_CLIENT: u64 = 1 << 10;
const RESERVED_DESCRIPTOR_COUNT: u64 = 32;
const AGENT_DESCRIPTORS_PER_SERVER: u64 = 4;
/// Clients, servers, disks and checker together.
const MAX_OPS_PER_CORE_S: f64 = 15_000.0;

#[derive(Clone, Copy, Debug)]
pub struct Resources {
    core_count: u64,
    memory_bytes: u64,
    disk_bytes: u64,
    /// Of one process.
    descriptor_count: u64,
}

impl Resources {
    pub fn read_available(output_directory: &Path) -> anyhow::Result<Self> {
        let mut system = sysinfo::System::new();
        system.refresh_memory();
        let cgroup_bytes = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
        Ok(Self {
            core_count: std::thread::available_parallelism()?.get() as u64,
            memory_bytes: system.available_memory().min(cgroup_bytes),
            disk_bytes: read_free_bytes(output_directory)
                .with_context(|| output_directory.display().to_string())?,
            descriptor_count: raise_descriptor_limit(),
        })
    }

    /// With an inventory, the servers, their disks and the clients are on other machines.
    pub fn estimate_needs(campaign: &Campaign, has_inventory: bool) -> Self {
        let load = &campaign.load;
        let phases = campaign.phases.iter();
        let phases =
            phases.map(|phase| (phase.ops_per_s.unwrap_or(load.ops_per_s), phase.duration_s));
        let operation_count: f64 = phases.clone().map(|(rate, duration_s)| rate * duration_s).sum();
        let peak_rate = phases.map(|(rate, _)| rate).reduce(f64::max).unwrap_or(load.ops_per_s);
        let (server_count, client_count, local_rate) = if has_inventory {
            (0, 0, 0.0)
        } else {
            (
                campaign.get_final_cluster().list_replicas().count() as u64,
                load.clients.into(),
                peak_rate,
            )
        };
        let file_count = if has_inventory { 0 } else { campaign.namespace.files };
        let connection_count = match load.connections {
            ConnectionMode::PerClient | ConnectionMode::Isolated => client_count,
            ConnectionMode::Shared => 0,
        };
        Self {
            core_count: (local_rate / MAX_OPS_PER_CORE_S).ceil() as u64,
            memory_bytes: (server_count + 1) * MEMORY_BYTES_PER_PROCESS
                + client_count * MEMORY_BYTES_PER_CLIENT,
            disk_bytes: (RESERVED_DISK_BYTES + file_count * IMAGE_BYTES_PER_FILE)
                .saturating_add((operation_count * HISTORY_BYTES_PER_OPERATION) as u64),
            descriptor_count: RESERVED_DESCRIPTOR_COUNT
                + connection_count.max(server_count * AGENT_DESCRIPTORS_PER_SERVER),
        }
    }

    /// Fails with every shortage. Otherwise returns a warning if there are too few cores.
    pub fn check_needs(self, needs: Self) -> anyhow::Result<Option<String>> {
        let comparisons = [
            ("MiB of available memory", needs.memory_bytes >> 20, self.memory_bytes >> 20),
            ("MiB free for the output directory", needs.disk_bytes >> 20, self.disk_bytes >> 20),
            ("descriptors per process (ulimit -Hn)", needs.descriptor_count, self.descriptor_count),
        ];
        let shortages: Vec<_> = (comparisons.into_iter())
            .filter(|(_, expected, found)| found < expected)
            .map(|(unit, expected, found)| format!("at least {expected} {unit}, found {found}"))
            .collect();
        ensure!(shortages.is_empty(), "the campaign needs {}", shortages.join("; "));
        Ok((self.core_count < needs.core_count).then(|| {
            format!(
                "ops_per_s needs at least {} cores, found {}; operations may time out",
                needs.core_count, self.core_count
            )
        }))
    }
}

/// Fails if a fault of `campaign` may need a foreign disk on a machine of `inventory` that has no second
/// disk to copy.
pub fn check_foreign_disks(campaign: &Campaign, inventory: &Inventory) -> anyhow::Result<()> {
    let faults = campaign.faults.iter().enumerate();
    for (index, fault) in faults.filter(|(_, it)| it.get_returned_disk() == DiskContent::Foreign) {
        let is_target = |replica: &ReplicaId| {
            fault.shards.as_ref().is_none_or(|shards| shards.contains(&replica.shard.0))
        };
        if let Some(replica) =
            inventory.list_solitary_replicas(campaign.cluster)?.into_iter().find(is_target)
        {
            bail!(
                "faults[{index}].disk = \"foreign\" needs a second replica on each target's machine, \
                 but {replica} would be the only one on its own"
            );
        }
    }
    Ok(())
}

pub(crate) fn read_free_bytes(path: &Path) -> io::Result<u64> {
    let filesystem = rustix::fs::statvfs(path)?;
    // Some FUSE filesystems report no size.
    Ok(if filesystem.f_blocks == 0 { u64::MAX } else { filesystem.f_bavail * filesystem.f_frsize })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NIGHTLY: &str = include_str!("../../../../campaigns/nightly.toml");
    const SMALL_MACHINE: Resources = Resources {
        core_count: 2,
        memory_bytes: 128 << 20,
        disk_bytes: 256 << 20,
        descriptor_count: 1024,
    };

    fn estimate_needs(text: &str, has_inventory: bool) -> Resources {
        Resources::estimate_needs(&Campaign::parse_text("test", text, &[]).unwrap(), has_inventory)
    }

    #[test]
    fn small_machine_accepts_the_embedded_campaign_and_a_remote_nightly() {
        for needs in
            [estimate_needs(crate::EMBEDDED_CAMPAIGN, false), estimate_needs(NIGHTLY, true)]
        {
            let machine = Resources { disk_bytes: 1 << 30, ..SMALL_MACHINE };
            assert_eq!(machine.check_needs(needs).unwrap(), None);
        }
    }

    #[test]
    fn every_shortage_is_named() {
        let needs = estimate_needs(NIGHTLY, false);
        let message = SMALL_MACHINE.check_needs(needs).unwrap_err().to_string();
        for expected in ["memory, found 128", "directory, found 256", "4032 descriptors"] {
            assert!(message.contains(expected), "{message}");
        }
        let warning = Resources { core_count: 2, ..needs }.check_needs(needs).unwrap().unwrap();
        assert!(warning.contains("6 cores, found 2"), "{warning}");
    }
}
