//! The occurrences of faults that have not started, and the choice of the next one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use flushline_protocol::{ReplicaId, ShardId};
use flushline_random::Random;

use super::interpreter::Context;
use super::target::{list_shards, select_fixed_targets, select_targets_by_role};
use super::{Placement, Scheduler};
use crate::{Campaign, ClusterConfig, FaultConfig, ScheduleConfig};

/// One occurrence of a fault.
#[derive(Clone)]
pub struct QueuedFault<T = Option<Vec<ReplicaId>>> {
    pub config: Arc<FaultConfig>,
    /// What was chosen in advance. In a campaign, that is the targets, unless they depend on roles.
    pub choice: T,
    /// From the start of the load. A timed fault, which has one, ignores the limits of `[schedule]`.
    pub due_offset: Option<Duration>,
    /// False for a repeated attempt, and for an occurrence that shares its due time with another.
    pub has_own_due_time: bool,
    pub duration: Duration,
    pub attempt_count: u32,
}

impl QueuedFault {
    fn list_candidate_shards(&self, cluster: ClusterConfig) -> Vec<ShardId> {
        match &self.choice {
            Some(targets) => list_shards(targets),
            None => {
                cluster.list_shards().filter(|&shard| self.config.is_candidate(shard)).collect()
            }
        }
    }
}

pub(super) fn build_queue(
    campaign: &Campaign,
    placement: &Placement,
    random: &mut Random,
) -> VecDeque<QueuedFault> {
    let faults = campaign.faults.iter().flat_map(FaultConfig::expand_crash_points);
    queue_faults(faults, &campaign.schedule, random, |_, config, random| {
        select_fixed_targets(config, campaign.cluster, placement, random)
    })
}

/// Returns the timed faults by due time, then the others in seeded order, then those with `runs_last`.
/// `make_choice` is called for each occurrence, with the index of its entry in `faults`.
pub fn queue_faults<T>(
    faults: impl Iterator<Item = FaultConfig>,
    schedule: &ScheduleConfig,
    random: &mut Random,
    mut make_choice: impl FnMut(usize, &FaultConfig, &mut Random) -> T,
) -> VecDeque<QueuedFault<T>> {
    let mut queue = Vec::new();
    for (index, config) in faults.map(Arc::new).enumerate() {
        let mut due_offset = config.at_s.map(Duration::from_secs_f64);
        for occurrence in 0..config.occurrence_count() {
            queue.push(QueuedFault {
                choice: make_choice(index, &config, random),
                due_offset,
                has_own_due_time: occurrence == 0 || config.every_s.is_some(),
                duration: config
                    .apply_jitter(config.duration_s.unwrap_or(schedule.power_off_s), random),
                config: config.clone(),
                attempt_count: 0,
            });
            due_offset = due_offset
                .map(|offset| offset + config.apply_jitter(config.every_s.unwrap_or(0.0), random));
        }
    }
    let mut last_faults = Vec::from_iter(queue.extract_if(.., |fault| fault.config.is_last()));
    random.shuffle(&mut queue);
    queue.truncate(schedule.sampled_faults.map_or(usize::MAX, |count| count as usize));
    queue.sort_by_key(|fault| {
        (fault.due_offset.is_none(), fault.due_offset, !fault.has_own_due_time)
    });
    if schedule.sampled_faults != Some(0) {
        queue.append(&mut last_faults);
    }
    queue.into()
}

impl Scheduler {
    /// Removes the first queued fault that may start now, and returns it with its targets.
    pub(super) fn take_next_fault(&mut self) -> Option<(QueuedFault, Vec<ReplicaId>)> {
        let reserved_count =
            self.context.monitor.0.iter().filter(|shard| shard.is_reserved).count();
        // The shards for which a due fault waits. Later faults would otherwise keep them busy.
        let mut awaited_shards = BTreeSet::new();
        for index in 0..self.queue.len() {
            let awaits_others = self.queue[index].config.is_last()
                && self.queue.iter().any(|other| !other.config.is_last());
            if awaits_others || self.queue[index].due_offset > Some(self.get_load_time()) {
                continue;
            }
            let targets = self.select_targets(index, &awaited_shards);
            let fault = &self.queue[index];
            let Some(targets) = targets else {
                if fault.due_offset.is_some() {
                    awaited_shards.extend(fault.list_candidate_shards(self.cluster));
                }
                continue;
            };
            if fault.due_offset.is_none() && !fault.config.is_background() {
                let shards = list_shards(&targets);
                if reserved_count > 0
                    && reserved_count + shards.len() > self.config.max_faulted_shards.into()
                {
                    // Letting smaller faults pass would push every larger one to the end of the run.
                    return None;
                }
                if self.would_delay_timed_fault(fault, &shards) {
                    continue;
                }
            }
            return Some((self.queue.remove(index)?, targets));
        }
        None
    }

    /// Whether a timed fault that cannot avoid `shards` becomes due while `fault` would last.
    fn would_delay_timed_fault(&self, fault: &QueuedFault, shards: &[ShardId]) -> bool {
        let end_offset = self.get_load_time() + fault.config.sum_durations(fault.duration);
        let is_due =
            |timed: &&QueuedFault| timed.due_offset.is_some_and(|offset| offset < end_offset);
        self.queue.iter().take_while(is_due).any(|timed| {
            let mut candidates = timed.list_candidate_shards(self.cluster).into_iter();
            match timed.choice {
                Some(_) => candidates.any(|shard| shards.contains(&shard)),
                None => candidates.all(|shard| shards.contains(&shard)),
            }
        })
    }

    fn select_targets(
        &mut self,
        index: usize,
        awaited_shards: &BTreeSet<ShardId>,
    ) -> Option<Vec<ReplicaId>> {
        let (fault, load_time) = (&self.queue[index], self.get_load_time());
        let Context { monitor, random, .. } = &mut self.context;
        let min_healthy_s =
            if fault.due_offset.is_some() { 0.0 } else { self.config.min_healthy_s };
        let min_healthy = Duration::from_secs_f64(min_healthy_s);
        let is_available = |id| {
            let shard = monitor.get_shard(id);
            !shard.is_reserved
                && shard.is_healthy
                && load_time.min(self.now - shard.stable_since) >= min_healthy
                && !awaited_shards.contains(&id)
        };
        if let Some(targets) = &fault.choice {
            return targets.iter().all(|target| is_available(target.shard)).then(|| {
                targets.iter().map(|&target| monitor.find_current_member(target)).collect()
            });
        }
        let mut shards = fault.list_candidate_shards(self.cluster);
        shards.retain(|&shard| is_available(shard));
        select_targets_by_role(&fault.config, shards, monitor, random)
    }
}
