//! Bounds the backlog that the load of a campaign can cause, beyond which it excuses no timeout.

use std::time::Duration;

use crate::Campaign;

/// The flushes and messages of a cross-shard call. Most calls need one or none.
const HOPS_PER_OPERATION: f64 = 4.0;
/// The CPU time and the disk transfers of one hop.
const HOP_OVERHEAD_MS: f64 = 0.1;

impl Campaign {
    /// Returns how long the operations of one deadline take if they all conflict. `None` unless the
    /// rate is constant apart from bursts, and only the latencies limit the service.
    pub(crate) fn compute_max_backlog_time(&self) -> Option<Duration> {
        let Self { load, network, faults, .. } = self;
        let is_constant = self.phases.is_empty()
            && load.groups.is_empty()
            && load.jobs.is_empty()
            && load.fsync_burst.is_none();
        let is_unrestricted = self.limits.is_empty()
            && self.cpu.is_none()
            && network.dead_links_percent == 0.0
            && network.max_datagram_bytes.is_none()
            && faults.iter().all(|fault| fault.excuses_timeouts != Some(false));
        let bursts = faults.iter().filter_map(|fault| fault.load_burst);
        let burst_count: f64 =
            bursts.map(|burst| f64::from(burst.ops_per_s) * burst.duration_s).sum();
        let pending_count = load.ops_per_s * load.operation_deadline_s + burst_count;
        let hop_ms =
            HOP_OVERHEAD_MS + self.disk.flush_latency_ms.median + network.latency_ms.median;
        let seconds = pending_count * HOPS_PER_OPERATION * hop_ms / 1000.0;
        Duration::try_from_secs_f64(seconds).ok().filter(|_| is_constant && is_unrestricted)
    }
}
