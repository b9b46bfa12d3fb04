//! Adds shards as the agents would, while each server learns each version of the map at its own time.
//!
//! Unlike a real cluster, it opens a shard without waiting until all servers know it. Some servers are
//! then stale, as one is whose machine has returned with an old copy of the map.

use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::ActionId;
use flushline_protocol::ShardId;

use super::{Cluster, Event};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_DELIVERY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct Growth {
    pub action: ActionId,
    pub shard_count: u16,
}

impl<T> Cluster<T> {
    pub(super) fn start_growth(&mut self, growth: Growth) {
        let shards = (self.config.shards..growth.shard_count).map(ShardId);
        Arc::make_mut(&mut self.map).add_shards(growth.shard_count, |_| ([0; 4], 0).into());
        self.config = self.map.config();
        let store = self.machines[0][0].config.node.store;
        for shard in shards {
            self.add_shard_machines(shard, store).expect("an empty shard fits its disk");
            self.config
                .list_shard_replicas(shard)
                .for_each(|id| self.start_process(id, Vec::new()));
        }
        self.schedule_map_deliveries();
        self.advance_growth(growth);
    }

    pub(super) fn advance_growth(&mut self, growth: Growth) {
        let is_serving = |shard| {
            let mut statuses =
                self.map.list_members(shard).flat_map(|id| self.get_status(id, false));
            statuses.any(|status| status.is_serving)
        };
        if !(self.map.open_shard_count()..growth.shard_count).map(ShardId).all(is_serving) {
            return self.queue.push_event(self.now() + POLL_INTERVAL, Event::GrowthTimer(growth));
        }
        Arc::make_mut(&mut self.map).open_shards(growth.shard_count);
        self.network.set_shard_count(self.map.open_shard_count());
        self.schedule_map_deliveries();
        self.queue.push_event(self.now() + MAX_DELIVERY_DELAY, Event::GrowthEnd(growth.action));
    }

    fn schedule_map_deliveries(&mut self) {
        for replica in self.list_replicas() {
            let delay = MAX_DELIVERY_DELAY.mul_f64(self.random.sample_fraction().powi(2));
            self.queue.push_event(self.now() + delay, Event::MapDelivery(replica));
        }
    }
}
