//! The load of leaders and machines, in the admission queue's units of cost per second. A lookup costs 4.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flushline_protocol::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

/// A leader's load is its mean over this time.
const AVERAGING_TIME: Duration = Duration::from_secs(10);
/// Any machine carries a lighter leader, so moving it would gain less than its interruption costs.
const MIN_MOVED_LOAD: u64 = 10_000;
/// A move must lower the load per core to this fraction. Each one thus lowers the maximum of two machines,
/// and no sequence of moves is a cycle.
const MAX_MOVE_RATIO: f64 = 0.8;
/// A return to the preferred leader may raise the load per core by this factor, which causes no move back.
const MAX_RETURN_RATIO: f64 = 1.1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineLoad {
    pub core_count: usize,
    /// The shards that the machine leads. What followers cost does not depend on where their leader is.
    pub leader_loads: BTreeMap<ShardId, u64>,
}

impl MachineLoad {
    pub(super) fn get_leader_load(&self, shard: ShardId) -> u64 {
        self.leader_loads.get(&shard).copied().unwrap_or(0)
    }

    pub(super) fn compute_load_per_core(&self, added_load: u64) -> f64 {
        let total = self.leader_loads.values().fold(added_load, |sum, it| sum.saturating_add(*it));
        total as f64 / self.core_count.max(1) as f64
    }

    /// Compares the load per core of `target` after it has taken `shard` with that of this machine now.
    pub(super) fn compute_move_ratio(&self, shard: ShardId, target: &Self) -> f64 {
        target.compute_load_per_core(self.get_leader_load(shard)) / self.compute_load_per_core(0)
    }

    pub(super) fn should_move(&self, shard: ShardId, target: &Self) -> bool {
        self.get_leader_load(shard) >= MIN_MOVED_LOAD
            && self.compute_move_ratio(shard, target) <= MAX_MOVE_RATIO
    }

    /// Whether the load of `shard` is so low that it returns to its preferred replica in any case.
    pub(super) fn is_leader_idle(&self, shard: ShardId) -> bool {
        self.get_leader_load(shard) < MIN_MOVED_LOAD / 2
    }

    /// Whether the leadership of a busier `shard` may return to its preferred replica on `target`.
    pub(super) fn may_return(&self, shard: ShardId, target: &Self) -> bool {
        self.compute_move_ratio(shard, target) <= MAX_RETURN_RATIO
            || flushline_faults::Mutant::PreferredLeaderIgnoresLoad.is_active()
    }
}

/// Derives the load of one leadership from its growing total.
pub(super) struct LoadMeter {
    pub start_time: Timestamp,
    totals: VecDeque<(Timestamp, u64)>,
}

impl LoadMeter {
    pub fn new(now: Timestamp) -> Self {
        Self { start_time: now, totals: VecDeque::new() }
    }

    /// Returns the load.
    pub fn record_total(&mut self, now: Timestamp, total_cost: u64) -> u64 {
        self.totals.retain(|&(time, total)| now - time <= AVERAGING_TIME && total <= total_cost);
        self.totals.push_back((now, total_cost));
        let (first_time, first_total) = self.totals[0];
        let duration = (now - first_time).max(Duration::from_secs(1));
        ((total_cost - first_total) as f64 / duration.as_secs_f64()) as u64
    }
}
