//! The checks of each node's shards after the last window.

use std::collections::{BTreeMap, BTreeSet};

use flushline_protocol::{ClientId, Lsn, ReplicaId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::OperationCounts;
use crate::exchange::{Exchange, Scope};
use crate::execution::Cuts;
use crate::router::Router;
use crate::rule::Findings;
use crate::shard::ShardChecker;
use crate::tree::check_tree;
use crate::workers::Workers;

/// What the coordinator knows of the end of the run.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RunEnd {
    now: Timestamp,
    load_end: Timestamp,
    undisturbed_since: Timestamp,
    shards: Vec<ShardEnd>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ShardEnd {
    /// `None` for a shard that the run did not add.
    members: Option<Vec<ReplicaId>>,
    frontier: Lsn,
    claims_nothing_in_doubt: bool,
    max_reply_count: u64,
}

impl RunEnd {
    pub fn new(router: &Router, shard_count: u16, started_shard_count: u16) -> Self {
        let statuses = &router.final_statuses;
        let describe_shard = |shard: ShardId| ShardEnd {
            members: (shard.0 < started_shard_count)
                .then(|| statuses.list_members(shard).collect()),
            frontier: statuses.get_frontier(shard),
            claims_nothing_in_doubt: statuses.claims_nothing_in_doubt(shard),
            max_reply_count: router.clients.get_max_reply_count(shard),
        };
        Self {
            now: router.now,
            load_end: statuses.get_load_end().unwrap_or_default(),
            undisturbed_since: router.faults.get_latest_end().unwrap_or_default(),
            shards: (0..shard_count).map(ShardId).map(describe_shard).collect(),
        }
    }

    fn get_shard(&self, shard: &ShardChecker) -> &ShardEnd {
        &self.shards[usize::from(shard.get_id().0)]
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LogStatus {
    pub lacks_entries: bool,
    pub is_drained: bool,
    is_divergent: bool,
}

impl LogStatus {
    fn new(shard: &ShardChecker, end: &RunEnd) -> Self {
        Self {
            lacks_entries: shard.log.has_gap()
                || shard.log.last_lsn < end.get_shard(shard).frontier,
            is_drained: shard.executor.is_drained(),
            is_divergent: shard.log.is_divergent,
        }
    }

    /// A result after the end of an incomplete log has nothing to be compared with.
    pub fn is_complete(&self) -> bool {
        self.is_drained && !self.lacks_entries
    }
}

/// All that the coordinator needs of one shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShardSummary {
    pub shard: ShardId,
    pub log: LogStatus,
    pub findings: Findings,
    pub counts: OperationCounts,
    pub cuts: Cuts,
    pub quotas: crate::quotas::Ledger,
    /// The subscriptions whose connections a fault may have closed unnoticed.
    pub max_orphaned_subscription_count: u64,
    pub requested_evictions: BTreeSet<ClientId>,
    /// The numbers of the nodes.
    pub requested_fences: BTreeSet<u32>,
    pub evicted_clients: BTreeMap<ClientId, Timestamp>,
    pub has_released_sessions: bool,
    pub abandoned_owner: Option<ClientId>,
}

/// Returns the summaries of `shards`, and the findings about their final state.
pub(crate) fn check_final_state(
    mut shards: Vec<ShardChecker>,
    end: &RunEnd,
    exchange: &Exchange,
    workers: &Workers,
) -> (Vec<ShardSummary>, Findings) {
    let logs: Vec<_> = shards.iter().map(|shard| LogStatus::new(shard, end)).collect();
    let logs = exchange.broadcast_messages(Scope::Shards, &logs);
    if !logs.iter().any(|log| log.is_divergent) {
        for shard in &mut shards {
            let is_idle = end.get_shard(shard).claims_nothing_in_doubt;
            shard.transactions.check_remainder(end.now, is_idle);
        }
    }
    let mut findings = Findings::default();
    if logs.iter().all(LogStatus::is_complete) {
        let parts = workers.map_items(&mut shards, |shard| {
            shard.executor.check_pins(end.undisturbed_since, end.load_end);
            let ShardEnd { members, max_reply_count, .. } = end.get_shard(shard);
            Some(shard.check_final_state(members.as_ref()?.iter().copied(), *max_reply_count))
        });
        let states: Vec<_> = shards.iter().map(|shard| &shard.executor.model.state).collect();
        let tree = check_tree(&states, end.now, exchange, workers);
        parts.into_iter().flatten().chain([tree]).for_each(|part| findings.merge_findings(part));
    }
    let summaries = shards.iter_mut().map(|shard| summarize_shard(shard, end)).collect();
    // Freeing a large model would delay the verdict.
    shards.into_iter().for_each(|shard| workers.drop_in_background(vec![shard]));
    (summaries, findings)
}

fn summarize_shard(shard: &mut ShardChecker, end: &RunEnd) -> ShardSummary {
    let (log, executor) = (LogStatus::new(shard, end), &mut shard.executor);
    let mut findings = std::mem::take(&mut shard.findings);
    findings.merge_findings(std::mem::take(&mut executor.verdicts.findings));
    findings.merge_findings(std::mem::take(&mut shard.transactions.findings));
    let subscriptions = &executor.notices.subscriptions;
    ShardSummary {
        shard: executor.model.state.shard,
        log,
        findings,
        counts: executor.verdicts.to_counts(),
        cuts: std::mem::take(&mut executor.cuts),
        quotas: std::mem::take(&mut executor.model.quotas),
        max_orphaned_subscription_count: subscriptions.count_renewed_before(end.undisturbed_since),
        requested_evictions: executor.sessions.requested_evictions.iter().copied().collect(),
        requested_fences: executor.sessions.fences.requested_numbers.clone(),
        evicted_clients: BTreeMap::from_iter(executor.sessions.evicted_clients.clone()),
        has_released_sessions: executor.sessions.has_released,
        abandoned_owner: executor.find_abandoned_owner(end.load_end),
    }
}
