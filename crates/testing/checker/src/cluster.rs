//! The last stage: takes the shards of one node through a window, in step with all other shards.

use std::time::Duration;

use flushline_protocol::{ShardId, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Progress;
use crate::exchange::{Exchange, Scope};
use crate::execution::{Executor, Outbox};
use crate::merge::Batch;
use crate::partition::END_OF_TIME;
use crate::shard::{ShardChecker, ShardInput};
use crate::workers::Workers;

/// Only logs whose transactions form a cycle have no fixed point. Re-execution stops at them.
const MAX_VOTE_ROUNDS: usize = 1 << 16;

pub(crate) type ShardBatches = Vec<(ShardId, Batch<ShardInput>)>;

/// How far the history has been read.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Horizon {
    /// The time of the latest record, or [`END_OF_TIME`] after the last one.
    pub now: Timestamp,
    pub has_load_ended: bool,
}

/// The input of one node's shards.
#[derive(Default)]
pub(crate) struct Window {
    pub batches: ShardBatches,
    pub horizon: Horizon,
}

/// Of one node's shards, after a window.
#[derive(Clone, Serialize, Deserialize)]
struct Status {
    is_stopped: bool,
    /// Every entry that was saved before this time has executed.
    executed_until: Timestamp,
    has_stripe_events: bool,
    progress: Progress,
}

pub(crate) struct Cluster {
    /// In the order of their ids.
    pub shards: Vec<ShardChecker>,
    exchange: Exchange,
    clock_uncertainty: Duration,
    remote_progress: Progress,
}

impl Cluster {
    pub fn new(shards: Vec<ShardChecker>, exchange: Exchange, clock_uncertainty: Duration) -> Self {
        Self { shards, exchange, clock_uncertainty, remote_progress: Progress::default() }
    }

    pub fn process_window(&mut self, Window { batches, horizon }: Window, workers: &Workers) {
        if !self.exchange.is_member(Scope::Shards) {
            return;
        }
        self.deliver_messages(batches, |shard, batch| shard.inbox.push(batch));
        self.run_round(
            workers,
            |shard| shard.process_inbox(horizon),
            ShardChecker::add_entry_message,
        );
        let has_fixed_point = self.exchange_votes(horizon, workers);
        workers.map_items_by_cost(&mut self.shards, ShardChecker::estimate_cost, |shard| {
            shard.executor.verdicts.is_stopped |= !has_fixed_point;
            shard.execute_window(workers);
        });
        self.finish_window();
    }

    /// Drops a message for a shard that does not exist.
    fn deliver_messages<M>(
        &mut self,
        messages: Vec<(ShardId, M)>,
        handle_message: impl Fn(&mut ShardChecker, M),
    ) {
        for (shard, message) in messages {
            if let Ok(index) = self.shards.binary_search_by_key(&shard, ShardChecker::get_id) {
                handle_message(&mut self.shards[index], message);
            }
        }
    }

    /// Returns whether the votes have reached their fixed point.
    fn exchange_votes(&mut self, horizon: Horizon, workers: &Workers) -> bool {
        let uncertainty = self.clock_uncertainty;
        let mut run_round = |build_messages: &(dyn Fn(&mut Executor) -> Outbox + Sync)| {
            let receive_and_build = |shard: &mut ShardChecker| {
                shard.receive_messages();
                build_messages(&mut shard.executor)
            };
            self.run_round(workers, receive_and_build, |shard, it| shard.vote_messages.push(it))
        };
        run_round(&|executor| executor.announce_requests(horizon, uncertainty));
        let has_votes = run_round(&Executor::cast_votes);
        !has_votes || (0..MAX_VOTE_ROUNDS).any(|_| !run_round(&Executor::revise_votes))
    }

    /// Returns whether a shard of any node has sent a message. `queue_message` runs on one thread for all shards.
    fn run_round<M: Serialize + DeserializeOwned + Send>(
        &mut self,
        workers: &Workers,
        build_messages: impl Fn(&mut ShardChecker) -> Vec<(ShardId, M)> + Send + Sync,
        queue_message: impl Fn(&mut ShardChecker, M),
    ) -> bool {
        let sent = workers.map_items_by_cost(
            &mut self.shards,
            ShardChecker::estimate_cost,
            build_messages,
        );
        let sent = sent.into_iter().flatten();
        let Some(received) = self.exchange.send_to_shards(sent) else { return false };
        self.deliver_messages(received, queue_message);
        true
    }

    fn finish_window(&mut self) {
        let executors = || self.shards.iter().map(|shard| &shard.executor);
        let next_entries = executors().filter_map(|executor| executor.log.entries.front());
        let status = Status {
            is_stopped: executors().any(|executor| executor.verdicts.is_stopped),
            executed_until: next_entries.map(|entry| entry.time).fold(END_OF_TIME, Ord::min),
            has_stripe_events: executors().any(|executor| !executor.stripes.events.is_empty()),
            progress: self.shards.iter().map(ShardChecker::measure_progress).sum(),
        };
        let statuses = self.exchange.broadcast_messages(Scope::Shards, &[status]);
        self.remote_progress = statuses[1..].iter().map(|status| status.progress).sum();
        if statuses.iter().any(|status| status.is_stopped) {
            return self.shards.iter_mut().for_each(ShardChecker::stop_execution);
        }
        if statuses.iter().any(|status| status.has_stripe_events) {
            let events =
                self.shards.iter_mut().flat_map(|shard| shard.executor.stripes.events.drain(..));
            let events = self.exchange.send_to_shards(events).unwrap_or_default();
            self.deliver_messages(events, |shard, event| shard.snapshots.add_event(event));
        }
        let end = statuses.iter().map(|status| status.executed_until).fold(END_OF_TIME, Ord::min);
        for shard in &mut self.shards {
            shard.snapshots.check_snapshots(end, &mut shard.executor.verdicts);
        }
    }

    pub fn measure_progress(&self) -> Progress {
        self.shards.iter().map(ShardChecker::measure_progress).chain([self.remote_progress]).sum()
    }
}
