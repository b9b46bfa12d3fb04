//! `liveness`: after faults and load have ended, every shard serves and nothing is left waiting.

use std::collections::BTreeMap;

use flushline_protocol::{
    Configuration, Lsn, ReplicaId, ReplicaIndex, ReplicaStatus, ShardId, Timestamp,
};

use crate::rule::Findings;
use crate::{Actor, Rule, Step};

/// How many lock waits, and how many in-doubt transactions, an explanation shows.
const EXPLAINED_ITEM_COUNT: usize = 4;

pub(crate) struct FinalStatuses {
    initial: Configuration,
    /// The latest that each replica adopted.
    configurations: BTreeMap<ReplicaId, Configuration>,
    statuses: BTreeMap<ReplicaId, (Timestamp, ReplicaStatus)>,
}

impl FinalStatuses {
    pub fn new(replica_count: u8) -> Self {
        Self {
            initial: Configuration::new(replica_count),
            configurations: BTreeMap::new(),
            statuses: BTreeMap::new(),
        }
    }

    pub fn add_configuration(&mut self, replica: ReplicaId, configuration: &Configuration) {
        self.configurations.insert(replica, configuration.clone());
    }

    /// Yields the replicas that must hold the shard's data, according to its most advanced replica.
    pub fn list_members(&self, shard: ShardId) -> impl Iterator<Item = ReplicaId> {
        let to_replica = move |index| ReplicaId { shard, index };
        let statuses =
            self.statuses.range(to_replica(ReplicaIndex(0))..=to_replica(ReplicaIndex(u8::MAX)));
        let latest =
            statuses.max_by_key(|(_, (_, status))| (status.log.frontier, status.is_serving));
        let configuration = latest.and_then(|(replica, _)| self.configurations.get(replica));
        let membership = &configuration.unwrap_or(&self.initial).membership;
        membership.voters.union(&membership.excluded).copied().map(to_replica)
    }

    pub fn add_status(&mut self, time: Timestamp, replica: ReplicaId, status: ReplicaStatus) {
        self.statuses.insert(replica, (time, status));
    }

    /// Returns the time of the first status, or `None` unless the run has ended in order.
    pub fn get_load_end(&self) -> Option<Timestamp> {
        self.statuses.values().map(|(time, _)| *time).min()
    }

    /// Returns the status of every replica of `shard`, or the first replica that lacks one.
    fn list_statuses(
        &self,
        shard: ShardId,
    ) -> Result<Vec<(Timestamp, ReplicaId, &ReplicaStatus)>, ReplicaId> {
        let find_status = |replica| {
            let (time, status) = self.statuses.get(&replica).ok_or(replica)?;
            Ok((*time, replica, status))
        };
        self.list_members(shard).map(find_status).collect()
    }

    /// Returns the highest frontier that a replica of `shard` reported.
    pub fn get_frontier(&self, shard: ShardId) -> Lsn {
        let statuses = self.list_statuses(shard).unwrap_or_default();
        statuses.iter().map(|(_, _, status)| status.log.frontier.lsn).max().unwrap_or_default()
    }

    /// Whether the leader of `shard` reported that no transaction is in doubt.
    pub fn claims_nothing_in_doubt(&self, shard: ShardId) -> bool {
        let statuses = self.list_statuses(shard).unwrap_or_default();
        statuses.iter().any(|(_, _, status)| status.is_serving && status.in_doubt_count == 0)
    }

    pub fn check_shard(&self, shard: ShardId, findings: &mut Findings) {
        let statuses = match self.list_statuses(shard) {
            Ok(statuses) => statuses,
            Err(replica) => return findings.report_gap(format!("{replica} has no final status")),
        };
        for &(time, replica, status) in &statuses {
            check_status(time, replica, status, findings);
        }
        if let Some(&(time, ..)) = statuses.last()
            && !statuses.iter().any(|(_, _, status)| status.is_serving && !status.is_frozen)
        {
            findings.report_violation(Rule::NotIdle, time, shard, || {
                let evidence = statuses.iter().map(|&(time, replica, status)| {
                    let text = format!("ends as {} in term {}", status.log.role, status.log.term);
                    Step::new(time, Actor::Server(replica), text)
                });
                (format!("s{shard} has no leader after the last fault"), evidence.collect())
            });
        }
    }
}

fn check_status(
    time: Timestamp,
    replica: ReplicaId,
    status: &ReplicaStatus,
    findings: &mut Findings,
) {
    let ReplicaStatus { waiter_count, parked_fsync_count, lock_count, in_doubt_count, .. } =
        *status;
    if [waiter_count, parked_fsync_count, lock_count, in_doubt_count] == [0; 4] {
        return;
    }
    findings.report_violation(Rule::NotIdle, time, replica.shard, || {
        let counts = format!(
            "ends with {waiter_count} waiters, {parked_fsync_count} parked fsyncs, {lock_count} \
             locks and {in_doubt_count} transactions in doubt"
        );
        let waits = status.lock_waits.iter().take(EXPLAINED_ITEM_COUNT);
        let waits = waits
            .map(|wait| format!("{} waits for {} on {}", wait.waiter, wait.blocker, wait.object));
        let in_doubt = status.in_doubt.iter().take(EXPLAINED_ITEM_COUNT).map(|transaction| {
            let (id, request) = (transaction.id, transaction.request);
            format!("{id} for {request} awaits the decision of s{}", transaction.deciding_shard)
        });
        let message = format!("{replica} {counts}, although faults and load have stopped");
        let texts = waits.chain(in_doubt).chain([counts]);
        (message, texts.map(|text| Step::new(time, Actor::Server(replica), text)).collect())
    });
}
