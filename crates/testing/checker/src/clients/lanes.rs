//! The lanes of one node, and what they exchange with the coordinator.

use flushline_protocol::{ClientId, RequestId, ShardId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::input::LaneBatch;
use super::lane::{Lane, LaneEvent, LaneOutputs};
use super::operation::PendingOperation;
use crate::OperationCounts;
use crate::faults::{FaultEvent, FaultTimeline};
use crate::measure::{LatencyIntervals, LatencyRecorder};
use crate::merge::Batch;
use crate::partition::END_OF_TIME;
use crate::rule::Findings;
use crate::shard::ShardInput;
use crate::workers::Workers;

/// Bounds the memory of the histograms. It is independent of the number of threads, so the report is too.
const MAX_GROUP_COUNT: u32 = 64;

/// What a lane knows of an operation that a server's event names.
#[derive(Serialize, Deserialize)]
pub(crate) enum OperationState {
    /// Boxed on the thread of its lane, so that the router moves only a pointer.
    Pending(Box<PendingOperation>),
    /// A completed mutation that needed a faulted shard.
    Faulted(RequestId),
}

/// The results of one group of lanes for one window.
#[derive(Serialize, Deserialize)]
pub(crate) struct LaneReport {
    pub(super) events: Batch<LaneEvent>,
    pub(super) findings: Findings,
    pub(super) intervals: LatencyIntervals,
    pub(super) counts: OperationCounts,
}

/// What remains in a group of lanes at the end of the history.
#[derive(Serialize, Deserialize)]
pub(crate) struct LaneSummary {
    pub(super) findings: Findings,
    /// In the order of their invocations.
    pub(super) pending: Vec<PendingOperation>,
    pub(super) latency: LatencyRecorder,
    /// Indexed by shard.
    pub(super) max_reply_counts: Vec<u64>,
}

/// The unit of work of a thread.
struct LaneGroup {
    lanes: Vec<Lane>,
    /// Each group follows the faults by itself, so that their events need no barrier.
    faults: FaultTimeline,
    outputs: LaneOutputs,
}

impl LaneGroup {
    fn finish_window(&mut self, fault_events: &Batch<FaultEvent>) -> LaneReport {
        let Self { lanes, faults, outputs } = self;
        for (time, event) in fault_events {
            lanes.iter_mut().for_each(|lane| lane.advance_to(*time, faults, outputs));
            faults.apply_event(*time, event.clone());
        }
        lanes.iter_mut().for_each(|lane| lane.advance_to(END_OF_TIME, faults, outputs));
        outputs.events.sort_by_key(|event| event.0);
        LaneReport {
            events: std::mem::take(&mut outputs.events),
            findings: std::mem::take(&mut outputs.findings),
            intervals: outputs.latency.take_intervals(),
            counts: std::mem::take(&mut outputs.counts),
        }
    }
}

/// The index of a group, and of a lane in it.
type LaneIndex = (usize, usize);

pub(crate) struct Lanes {
    shard_count: u16,
    groups: Vec<LaneGroup>,
    process_lanes: FxHashMap<u32, LaneIndex>,
    client_lanes: FxHashMap<ClientId, LaneIndex>,
    new_clients: Vec<ClientId>,
    /// A new group starts with a copy.
    faults: FaultTimeline,
}

impl Lanes {
    pub fn new(shard_count: u16) -> Self {
        let faults = FaultTimeline::new(shard_count);
        let (groups, process_lanes, client_lanes, new_clients) = Default::default();
        Self { shard_count, groups, process_lanes, client_lanes, new_clients, faults }
    }

    /// Adds the next window of the load process `process_index`.
    pub fn add_batch(&mut self, process_index: u32, batch: LaneBatch) {
        let next_index = self.process_lanes.len() % MAX_GROUP_COUNT as usize;
        let index = *self.process_lanes.entry(process_index).or_insert_with(|| {
            if next_index == self.groups.len() {
                let (lanes, outputs) = Default::default();
                self.groups.push(LaneGroup { lanes, faults: self.faults.clone(), outputs });
            }
            let lanes = &mut self.groups[next_index].lanes;
            lanes.push(Lane::new(process_index, self.shard_count));
            (next_index, lanes.len() - 1)
        });
        self.client_lanes.extend(batch.new_clients.iter().map(|&client| (client, index)));
        self.groups[index.0].outputs.findings.merge_findings(batch.findings);
        self.groups[index.0].outputs.counts.add_counts(&batch.counts);
        self.get_lane(index).add_inputs(batch.new_clients.len(), batch.inputs);
        self.new_clients.extend(batch.new_clients);
    }

    fn get_lane(&mut self, (group_index, index): LaneIndex) -> &mut Lane {
        &mut self.groups[group_index].lanes[index]
    }

    /// Returns the clients that first appear in this window.
    pub fn take_new_clients(&mut self) -> Vec<ClientId> {
        std::mem::take(&mut self.new_clients)
    }

    /// Returns what the lanes know of `ids`, including the operations that this window invokes.
    pub fn start_window(&mut self, ids: &[RequestId], workers: &Workers) -> Vec<OperationState> {
        if ids.is_empty() {
            return Vec::new();
        }
        for &id in ids {
            if let Some(&index) = self.client_lanes.get(&id.client) {
                self.get_lane(index).named_ids.insert(id);
            }
        }
        let states = workers.map_items(&mut self.groups, |group| {
            let mut states = Vec::new();
            group.lanes.iter_mut().for_each(|lane| lane.lend_operations(&mut states));
            states
        });
        states.into_iter().flatten().collect()
    }

    /// Takes back an operation of [`Self::start_window`], with what the servers' events added.
    pub fn update_operation(&mut self, operation: Box<PendingOperation>) {
        let index = self.process_lanes[&operation.invocation.process_index];
        self.get_lane(index).returned_operations.push(operation);
    }

    /// Handles the window's events, each under the faults of its time.
    pub fn finish_window(
        &mut self,
        faults: Batch<FaultEvent>,
        workers: &Workers,
    ) -> Vec<LaneReport> {
        let reports = workers.map_items(&mut self.groups, |group| group.finish_window(&faults));
        faults.into_iter().for_each(|(time, event)| self.faults.apply_event(time, event));
        reports
    }

    pub fn take_outboxes(&mut self) -> impl Iterator<Item = (ShardId, Batch<ShardInput>)> {
        let lanes = self.groups.iter_mut().flat_map(|group| &mut group.lanes);
        lanes.flat_map(|lane| std::mem::take(&mut lane.outboxes))
    }

    /// Tells the shards that the pending operations time out at `now`.
    pub fn abandon_operations(&mut self, now: Timestamp) -> Vec<LaneSummary> {
        let summarize_group = |group: &mut LaneGroup| {
            let (mut pending, mut findings) = (Vec::new(), Findings::default());
            let mut max_reply_counts = vec![0; self.shard_count.into()];
            for lane in &mut group.lanes {
                lane.check_suspect_failures(END_OF_TIME, &mut findings);
                pending.append(&mut lane.abandon_operations(now));
                let counts = max_reply_counts.iter_mut().zip(&lane.process.contacts);
                counts.for_each(|(sum, contact)| *sum += contact.max_reply_count);
            }
            pending.sort_by_key(|operation| operation.invoked.time);
            let latency = std::mem::take(&mut group.outputs.latency);
            LaneSummary { pending, findings, latency, max_reply_counts }
        };
        self.groups.iter_mut().map(summarize_group).collect()
    }
}
