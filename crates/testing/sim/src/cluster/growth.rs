//! Executes the steps of a [`Growth`] on the simulated agents.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use flushline_campaign::ActionId;
use flushline_control::{DiskDisposal, Growth, GrowthStep, select_disk_disposal};
use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_protocol::{AdminRequest, ClientMessage, PeerMessage, ShardId, TransactionMessage};

use super::agents::{MAX_DELIVERY_DELAY, NO_ADDRESS};
use super::{Cluster, Event};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// This share of the added shards finds the disks of an earlier shard with the same number.
const USED_DISK_PROBABILITY: f64 = 0.5;
const USED_DISK_FILE_COUNT: u64 = 2000;

pub struct RunningGrowth {
    action: ActionId,
    growth: Growth,
    step: GrowthStep,
}

/// The progress of a step that copies a list, such as that of the quotas, from one shard to the added ones.
pub struct ListCopy<I> {
    source: ShardId,
    build_request: fn(Vec<I>) -> AdminRequest,
    /// A run without items skips the step, and with it the events that would change the meaning of its seed.
    is_needed: bool,
    items: Vec<I>,
    answered_shards: BTreeSet<ShardId>,
}

impl<I: Clone> ListCopy<I> {
    pub fn new(source: ShardId, build_request: fn(Vec<I>) -> AdminRequest) -> Self {
        let (items, answered_shards) = Default::default();
        Self { source, build_request, is_needed: false, items, answered_shards }
    }

    pub fn record_reply(&mut self, shard: ShardId, items: Vec<I>) {
        if self.answered_shards.insert(shard) && shard == self.source {
            self.items = items;
        }
    }

    fn restart_copy(&mut self) {
        (self.items, self.answered_shards) = Default::default();
    }

    /// Returns the next shard that has not answered, and its request.
    fn find_next_request(&self, added_shards: Range<u16>) -> Option<(ShardId, AdminRequest)> {
        let mut shards = [self.source].into_iter().chain(added_shards.map(ShardId));
        let shard = shards.find(|shard| self.is_needed && !self.answered_shards.contains(shard))?;
        Some((shard, (self.build_request)(self.items.clone())))
    }
}

impl<T> Cluster<T> {
    pub(super) fn detect_quotas(&mut self, message: &PeerMessage) {
        self.quota_copy.is_needed |= matches!(
            message,
            PeerMessage::Transaction(it) if matches!(**it, TransactionMessage::Quota(_))
        );
    }

    pub(super) fn detect_consumers(&mut self, message: &ClientMessage) {
        self.consumer_copy.is_needed |= matches!(
            message,
            ClientMessage::Request(it) if it.call.operation.kind().is_changelog()
        );
    }

    /// Returns whether all `added_shards` know the consumers and the quotas. Otherwise it asks the next
    /// leader that has not answered.
    fn copy_lists(&mut self, added_shards: Range<u16>) -> bool {
        let next = self.consumer_copy.find_next_request(added_shards.clone());
        let next = next.or_else(|| self.quota_copy.find_next_request(added_shards));
        let Some((shard, request)) = next else { return true };
        let is_serving =
            |id: &_| self.get_status(*id, false).is_some_and(|status| status.is_serving);
        for leader in Vec::from_iter(self.map.list_members(shard).filter(is_serving)) {
            self.send_admin_request(leader, request.clone());
        }
        false
    }

    pub(super) fn start_growth(&mut self, action: ActionId, shard_count: u16) {
        let (growth, step) = Growth::start(&self.fetch_cluster_state(), shard_count, true)
            .expect("the campaign is valid");
        self.advance_growth(RunningGrowth { action, growth, step });
    }

    pub(super) fn advance_growth(&mut self, mut running: RunningGrowth) {
        while self.execute_growth_step(&mut running.growth, &running.step) {
            let Some(step) =
                running.growth.plan_next_step(running.step, self.fetch_cluster_state())
            else {
                return self
                    .queue
                    .push_event(self.now() + MAX_DELIVERY_DELAY, Event::GrowthEnd(running.action));
            };
            running.step = step;
        }
        self.queue.push_event(self.now() + POLL_INTERVAL, Event::GrowthTimer(Box::new(running)));
    }

    /// Returns whether `step` is complete.
    fn execute_growth_step(&mut self, growth: &mut Growth, step: &GrowthStep) -> bool {
        match step {
            GrowthStep::Prepare { hosts } => {
                let shards =
                    self.config.shards..hosts.keys().last().expect("a shard is added").shard.0 + 1;
                self.config.shards = shards.end;
                self.consumer_copy.restart_copy();
                self.quota_copy.restart_copy();
                shards.for_each(|shard| self.prepare_shard(ShardId(shard)));
                growth.addresses.extend(hosts.keys().map(|&replica| (replica, NO_ADDRESS)));
            }
            GrowthStep::Commit { state, .. } => self.merge_agent_state(0, state),
            GrowthStep::Distribute => {
                let state = self.fetch_cluster_state();
                self.distribute_state(&state);
            }
            GrowthStep::AwaitLeaders { shards } => {
                return shards.clone().all(|shard| {
                    let members = self.map.list_members(ShardId(shard));
                    members
                        .flat_map(|id| self.get_status(id, false))
                        .any(|status| status.is_serving)
                }) && self.copy_lists(shards.clone());
            }
            GrowthStep::Open { state } => {
                self.distribute_state(state);
                self.network.set_shard_count(self.map.open_shard_count());
            }
        }
        true
    }

    fn prepare_shard(&mut self, shard: ShardId) {
        let mut dataset = self.dataset.clone();
        if select_disk_disposal(self.random.sample_bool(USED_DISK_PROBABILITY))
            == DiskDisposal::Adopt
        {
            let namespace = NamespaceConfig { files: USED_DISK_FILE_COUNT, ..Default::default() };
            dataset = Dataset::new(&namespace, self.config.shards, self.random.next_u64()).into();
        }
        self.add_shard_machines(&dataset, shard).expect("a new shard fits its disk");
    }
}
