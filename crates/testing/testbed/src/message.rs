//! The requests that the harness adds to those of an agent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use flushline_agent::{AgentRequest, ProcessStatistics, define_requests};
use flushline_campaign::{Action, ActionResult, MachineUsage, PhaseName, Starvation, Trigger};
use flushline_checker::{Channel, Config, Layout, NodeId};
use flushline_disk::{CrashSummary, Strategy};
use flushline_faults::ProcessExit;
use flushline_history::{Source, StreamCursor};
use flushline_protocol::{NetworkRule, ReplicaId, ShardId, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::{LoadProcessConfig, LoadRequest, LoadStatus};

/// Once the trigger of a power loss has fired, its other targets get this long to submit a write.
/// A server that batches its requests has none pending most of the time.
pub(crate) const OTHER_WRITES_TIMEOUT: Duration = Duration::from_millis(20);

define_requests! {
    TestRequest => |request| AgentRequest::Extension(codec::encode(&request).into());
    /// Applies any action on servers but a power loss. The time precedes its every effect.
    ApplyAction { action: Action } -> (ActionResult, Timestamp);
    /// The first phase of a power loss.
    WithholdCompletions { replicas: Vec<ReplicaId>, trigger: Trigger } -> ActionResult;
    /// The second phase. Returns the time of the stop and the crashes.
    CutPower { targets: Vec<CrashTarget>, strategy: Option<Strategy> }
        -> (Timestamp, Vec<CrashSummary>);
    /// Makes the agent replace silent members and place witnesses, as it does outside a campaign.
    ManageMembers {} -> ();
    GetNetworkRules {} -> Vec<NetworkRule>;
    StartLoad { config: Box<LoadProcessConfig> } -> ();
    CallLoad { index: u32, request: LoadRequest } -> LoadStatus;
    /// The first call of an agent's process starts the measurement, which includes the links to the
    /// agents `peers`.
    TakeStarvation { peers: Vec<(usize, SocketAddr)> } -> StarvationReport;
    GetLoadStatistics {} -> Vec<ProcessStatistics>;
    /// Records the final scan of every replica.
    ScanReplicas {} -> ();
    /// Starts a node of the checker in place of that of an earlier attempt. `sources` must come to
    /// exist. Returns an empty fragment.
    StartCheck {
        attempt: u32, config: Config, node: NodeId, layout: Layout, sources: Vec<Source>,
        has_stopped: bool, forwards_all_batches: bool
    } -> Fragment;
    /// After the last fragment of an input, or without one, returns the next fragment of the output.
    /// That is empty if the node has no output within a second.
    ExchangeBatches { attempt: u32, channel: Channel, input: Option<Fragment> } -> Fragment;
    /// From another agent: removes a fragment of a batch that the node has stored.
    FetchFragment { attempt: u32, number: u64 } -> Bytes;
    /// Tells the node that no stream grows any more, even if a process failed to finish its own.
    EndStreams {} -> ();
    /// Rebuilds every crash from the files alone.
    ReplayCrashes {} -> Vec<Result<CrashSummary, String>>;
    /// Returns the results of the replays that followed the crashes of this run.
    FinishReplays {} -> Vec<Result<CrashSummary, String>>;
    /// Returns one chunk per stream. A missing cursor is the start.
    ReadHistory { cursors: BTreeMap<Source, StreamCursor> } -> CompressedChunks;
    /// Returns each name with the bytes that the file occupies.
    ListFiles { group: FileGroup } -> Vec<(String, u64)>;
    /// Skips holes, and returns the next data and its offset. At the end it returns the length of
    /// the file and no bytes.
    ReadFile { group: FileGroup, name: String, offset: u64 } -> (u64, Bytes);
    /// With external faults, returns the last exit of each server that was not a kill.
    ListFailures {} -> Vec<(ReplicaId, ProcessExit)>;
    ListTaskEnds {} -> TaskEnds;
    /// `periods` are on the agent's clock.
    MeasureUsage { periods: Vec<Range<Timestamp>> } -> UsageReport;
}

/// When a machine finished its own parts of the phases.
#[derive(Serialize, Deserialize)]
pub struct TaskEnds {
    pub ends: BTreeMap<PhaseName, Timestamp>,
    /// The agent's clock at the call.
    pub time: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct UsageReport {
    pub periods: Vec<MachineUsage>,
    /// Since the deployment was created, or since the agent restarted.
    pub total: MachineUsage,
    pub saturated_s: BTreeMap<ShardId, f64>,
}

#[derive(Serialize, Deserialize)]
pub struct StarvationReport {
    /// The agent's clock at the call.
    pub time: Timestamp,
    /// Those that have ended or grown since the previous report.
    pub periods: Vec<Starvation>,
    /// The peers that have answered no probe of this process.
    pub unreached_peers: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CrashTarget {
    pub replica: ReplicaId,
    pub crash_id: u64,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FileGroup {
    Logs,
    Crashes,
    Images,
    Inputs,
    History,
}

/// A part of the encoded batches of one exchange, which may exceed the output limit of a connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fragment {
    pub bytes: Bytes,
    pub is_last: bool,
}

impl Fragment {
    const MAX_BYTES: usize = 8 << 20;

    pub fn split_from(unsent: &mut Bytes) -> Self {
        Self {
            bytes: unsent.split_to(unsent.len().min(Self::MAX_BYTES)),
            is_last: unsent.is_empty(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct HistoryChunk {
    pub source: Source,
    /// The time of each record and the length of its event.
    pub records: Vec<(Timestamp, usize)>,
    /// The controller copies the events without decoding them.
    pub events: Bytes,
    pub cursor: StreamCursor,
}

#[derive(Serialize, Deserialize)]
pub struct CompressedChunks(Bytes);

impl CompressedChunks {
    pub fn compress(chunks: &[HistoryChunk]) -> std::io::Result<Self> {
        Ok(Self(zstd::bulk::compress(&codec::encode(chunks), 1)?.into()))
    }

    pub fn decompress(self) -> anyhow::Result<Vec<HistoryChunk>> {
        Ok(codec::decode(&zstd::decode_all(&self.0[..])?)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_requests_survive_mutations() {
        let action = Action::SetNetworkRules(vec![NetworkRule::default()]);
        let request = codec::encode(&TestRequest::ApplyAction(ApplyAction { action }));
        flushline_random::fuzz_decoder(&request, |data| {
            codec::decode::<TestRequest>(&data).is_ok()
        });
    }
}
