//! The lanes of one node, and what they exchange with the coordinator.

use flushline_history::Completion;
use flushline_protocol::{ClientId, RequestId, ShardId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::input::{Invocation, LaneBatch};
use super::lane::{Lane, LaneEvent};
use super::operation::PendingOperation;
use crate::OperationCounts;
use crate::faults::{FaultEvent, FaultTimeline};
use crate::measure::{LatencyIntervals, LatencyRecorder};
use crate::merge::{Batch, take_batch};
use crate::partition::END_OF_TIME;
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::workers::Workers;

/// Independent of the number of threads, so that the report is too.
const MAX_LANE_COUNT: u32 = 16;

/// What a lane knows of an operation that a server's event names.
#[derive(Serialize, Deserialize)]
pub(crate) enum OperationState {
    Pending(PendingOperation),
    /// A completed mutation that needed a faulted shard.
    Faulted(RequestId),
}

/// The results of one lane for one window.
#[derive(Serialize, Deserialize)]
pub(crate) struct LaneReport {
    pub(super) events: Batch<LaneEvent>,
    pub(super) findings: Findings,
    pub(super) intervals: LatencyIntervals,
    pub(super) counts: OperationCounts,
}

/// What remains in a lane at the end of the history.
#[derive(Serialize, Deserialize)]
pub(crate) struct LaneSummary {
    /// In the order of their invocations.
    pub(super) pending: Vec<PendingOperation>,
    pub(super) latency: LatencyRecorder,
    /// Indexed by shard.
    pub(super) max_reply_counts: Vec<u64>,
}

pub(crate) struct Lanes {
    shard_count: u16,
    lanes: Vec<Lane>,
    lane_indexes: FxHashMap<ClientId, usize>,
    new_clients: Vec<ClientId>,
    faults: FaultTimeline,
}

impl Lanes {
    pub fn new(shard_count: u16) -> Self {
        let faults = FaultTimeline::new(shard_count);
        let (lanes, lane_indexes, new_clients) = Default::default();
        Self { shard_count, lanes, lane_indexes, new_clients, faults }
    }

    /// Adds the next window of the load process `process_index`.
    pub fn add_batch(&mut self, process_index: u32, batch: LaneBatch) {
        let index = (process_index % MAX_LANE_COUNT) as usize;
        self.lanes.resize_with(self.lanes.len().max(index + 1), || Lane::new(self.shard_count));
        self.lane_indexes.extend(batch.new_clients.iter().map(|&client| (client, index)));
        self.new_clients.extend(batch.new_clients);
        self.lanes[index].findings.merge_findings(batch.findings);
        self.lanes[index].batches.push(batch.inputs);
    }

    /// Returns the clients that first appear in this window.
    pub fn take_new_clients(&mut self) -> Vec<ClientId> {
        std::mem::take(&mut self.new_clients)
    }

    /// Returns what the lanes know of `ids`, including the operations that this window invokes.
    pub fn start_window(&mut self, ids: &[RequestId], workers: &Workers) -> Vec<OperationState> {
        let mut lanes = Vec::from_iter(self.lanes.iter_mut().map(|lane| (lane, Vec::new())));
        for &id in ids {
            if let Some(&index) = self.lane_indexes.get(&id.client) {
                lanes[index].1.push(id);
            }
        }
        let states = workers.map_items(&mut lanes, |(lane, ids)| {
            lane.start_window(ids);
            Vec::from_iter(ids.iter().filter_map(|&id| {
                let pending = lane.pending.get(&id).map(|it| OperationState::Pending(**it));
                pending.or_else(|| {
                    lane.faulted_mutations.contains(id).then_some(OperationState::Faulted(id))
                })
            }))
        });
        states.into_iter().flatten().collect()
    }

    /// Takes back an operation of [`Self::start_window`], with what the servers' events added.
    pub fn update_operation(&mut self, operation: Box<PendingOperation>) {
        let id = operation.invocation.id;
        self.lanes[self.lane_indexes[&id.client]].pending.insert(id, operation);
    }

    /// Handles the window's events, each under the faults of its time.
    pub fn finish_window(
        &mut self,
        faults: Batch<FaultEvent>,
        workers: &Workers,
    ) -> Vec<LaneReport> {
        for (time, event) in faults {
            workers.map_items(&mut self.lanes, |lane| lane.advance_to(time, &self.faults));
            self.faults.apply_event(time, event);
        }
        workers.map_items(&mut self.lanes, |lane| {
            lane.advance_to(END_OF_TIME, &self.faults);
            LaneReport {
                events: std::mem::take(&mut lane.events),
                findings: std::mem::take(&mut lane.findings),
                intervals: lane.latency.take_intervals(),
                counts: std::mem::take(&mut lane.counts),
            }
        })
    }

    pub fn take_outboxes(&mut self) -> impl Iterator<Item = (ShardId, Batch<ShardInput>)> {
        let outboxes = self.lanes.iter_mut().flat_map(|lane| lane.outboxes.iter_mut().zip(0..));
        let outboxes = outboxes.filter(|(outbox, _)| !outbox.inputs.is_empty());
        outboxes.map(|(outbox, shard)| (ShardId(shard), take_batch(&mut outbox.inputs)))
    }

    /// Tells the shards that the pending operations time out at `now`.
    pub fn abandon_operations(&mut self, now: Timestamp) -> Vec<LaneSummary> {
        let summarize_lane = |lane: &mut Lane| {
            let mut pending: Vec<_> =
                std::mem::take(&mut lane.pending).into_values().map(|it| *it).collect();
            pending.sort_by_key(|operation| operation.invoked.number);
            for Invocation { id, shard, .. } in pending.iter().map(|operation| operation.invocation)
            {
                lane.route_input(
                    now,
                    shard,
                    ShardInput::Completed(id, Completion::TimedOut.into()),
                );
            }
            let max_reply_counts =
                lane.outboxes.iter().map(|outbox| outbox.max_reply_count).collect();
            LaneSummary { pending, latency: std::mem::take(&mut lane.latency), max_reply_counts }
        };
        self.lanes.iter_mut().map(summarize_lane).collect()
    }
}
