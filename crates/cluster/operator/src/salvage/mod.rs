//! `cluster discard-damage`: names and discards the records of which no replica has a good copy.

mod copies;
mod losses;

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_agent::AgentError;
use flushline_protocol::{
    AdminReply, AdminRequest, Invalidation, KeyBound, KeyRange, LogPosition, ReplicaId,
    SalvageReply, SalvageRequest, ShardId, StoredRecord,
};

use self::copies::ShardCopies;
pub use self::losses::Loss;
use self::losses::LossSurvey;
use crate::Operator;
use crate::status::find_leader;
use crate::verification::verify_replicas;

/// A repair that gets no records for this long is taken to have no source.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A request takes no further replacement once it has this many bytes of them.
const MAX_REPLACEMENT_BYTES: usize = 64 << 10;

pub struct DiscardPlan {
    /// The replica whose survivors all others take. `None` if every range has a good copy.
    source: Option<ReplicaId>,
    ranges: Vec<KeyRange>,
    /// The position since which `source` records the writes to `ranges`. It precedes the reads below.
    watch_start: LogPosition,
    /// The records that only a log or other members than `source` have, and the rebuilt decisions.
    other_survivors: Vec<StoredRecord>,
    rebuilt_counters: Vec<StoredRecord>,
    pub losses: Vec<Loss>,
    /// The members whose disks are considered.
    present: Vec<ReplicaId>,
    /// The members whose disks are not considered, because they do not answer or hold no data.
    pub absent: Vec<ReplicaId>,
}

impl DiscardPlan {
    pub fn count_lost_ranges(&self) -> usize {
        self.ranges.len()
    }

    /// Divides `keys` into consecutive ranges, so that the replacements of each fit in one message.
    fn build_discard_requests(&self, keys: &KeyRange) -> Vec<SalvageRequest> {
        let records = self.rebuilt_counters.iter().chain(&self.other_survivors);
        let records = BTreeMap::from_iter(records.filter(|(key, _)| keys.contains(key)).cloned());
        let (mut requests, mut remaining) = (Vec::new(), keys.clone());
        let (mut replacements, mut size_bytes, watch_start) = (Vec::new(), 0, self.watch_start);
        for (key, value) in records {
            if size_bytes >= MAX_REPLACEMENT_BYTES {
                let start = std::mem::replace(&mut remaining.start, key.clone());
                let keys = KeyRange { start, end: KeyBound::Before(key.clone()) };
                let replacements = std::mem::take(&mut replacements);
                requests.push(SalvageRequest::Discard { keys, replacements, watch_start });
                size_bytes = 0;
            }
            size_bytes += key.len() + value.len();
            replacements.push((key, value));
        }
        requests.push(SalvageRequest::Discard { keys: remaining, replacements, watch_start });
        requests
    }
}

impl Operator<'_> {
    /// Changes no record.
    pub fn plan_discard(&self, shard: ShardId) -> Result<DiscardPlan, AgentError> {
        self.check_shard(shard)?;
        let members = self.list_replicas(shard);
        let connections = members.map(|id| Ok((id, self.deployment.create_server_connection(id)?)));
        verify_replicas(connections.collect::<Result<_, AgentError>>()?, STALL_TIMEOUT);

        let mut copies = ShardCopies::connect(self, shard)?;
        let (present, absent) = self.list_replicas(shard).partition(|&id| copies.has_member(id));
        let ranges = copies.list_lost_ranges();
        let mut plan = DiscardPlan {
            source: None,
            ranges,
            watch_start: LogPosition::default(),
            other_survivors: vec![],
            rebuilt_counters: vec![],
            losses: vec![],
            present,
            absent,
        };
        if !plan.ranges.is_empty() {
            plan.source = Some(copies.select_source(&plan.ranges)?);
            plan.watch_start = copies.watch_writes(&plan.ranges)?;
            plan.other_survivors =
                copies.collect_other_survivors(&plan.ranges, plan.watch_start.lsn)?;
            let mut survey = LossSurvey::new(self, shard, copies, &plan.ranges, plan.watch_start)?;
            (plan.losses, plan.rebuilt_counters) =
                (survey.list_losses()?, survey.rebuild_counters()?);
            plan.other_survivors.append(&mut survey.rebuilt_decisions);
        }
        Ok(plan)
    }

    /// Returns once no replica that answers has any damage left.
    pub fn discard_damage(&self, shard: ShardId, plan: &DiscardPlan) -> Result<(), AgentError> {
        let Some(source) = plan.source else { return Ok(()) };
        for keys in &plan.ranges {
            for replica in plan.present.iter().copied() {
                self.mark_range_lost(replica, keys)?;
            }
            let members = plan.present.iter().chain(&plan.absent).map(|id| id.index).collect();
            self.save_invalidation(source, Invalidation { keys: keys.clone(), members })?;
            for request in plan.build_discard_requests(keys).into_iter().map(AdminRequest::Salvage)
            {
                self.wait_until(shard, &format!("{source} to discard a range"), |_| {
                    match self.call_replica(source, &request)? {
                        AdminReply::Done => Some(Ok(())),
                        AdminReply::Salvage(SalvageReply::WatchEnded) => {
                            Some(Err(AgentError::Failed(format!(
                                "{source} has restarted, found further damage or applied too many \
                                 writes since the command began; repeat it, with fewer concurrent \
                                 writes if this recurs"
                            ))))
                        }
                        _ => None,
                    }
                })??;
            }
        }
        self.wait_until(shard, "the replicas to finish their repairs", |statuses| {
            statuses.values().all(|status| status.log.integrity.damaged_count == 0).then_some(())
        })?;
        // A lost counter may have been just past an earlier skip, which only a random one avoids.
        if plan.rebuilt_counters.is_empty() { Ok(()) } else { self.start_era(shard) }
    }

    fn mark_range_lost(&self, replica: ReplicaId, keys: &KeyRange) -> Result<(), AgentError> {
        let request = AdminRequest::Salvage(SalvageRequest::MarkLost(keys.clone()));
        self.wait_until(
            replica.shard,
            &format!("{replica} to mark a range as lost"),
            |_| match self.call_replica(replica, &request)? {
                AdminReply::Done => Some(Ok(())),
                AdminReply::Salvage(SalvageReply::NotLost) => {
                    Some(Err(build_not_lost_error(replica)))
                }
                _ => None,
            },
        )?
    }

    /// The disks of absent members, and older copies of any disk, would contradict the survivors. Returns
    /// once `source` has applied the entry, so that every repair from `source` follows it.
    fn save_invalidation(
        &self,
        source: ReplicaId,
        invalidation: Invalidation,
    ) -> Result<(), AgentError> {
        let request = AdminRequest::Salvage(SalvageRequest::Invalidate(invalidation));
        let mut appended = None::<LogPosition>;
        self.wait_until(source.shard, "a leader to invalidate the other copies", |statuses| {
            let leader = find_leader(statuses, source.shard)?;
            if appended.is_none_or(|position| position.term != statuses[&leader].log.term) {
                appended = match self.deployment.call_server(leader, request.clone()) {
                    Ok(AdminReply::Salvage(SalvageReply::Appended(position))) => Some(position),
                    Ok(AdminReply::Salvage(SalvageReply::NotLost)) => {
                        return Some(Err(build_not_lost_error(leader)));
                    }
                    _ => None,
                };
            }
            let applied = statuses.get(&source)?.log.frontier;
            (applied.term == appended?.term && applied >= appended?).then_some(Ok(()))
        })?
    }
}

fn build_not_lost_error(replica: ReplicaId) -> AgentError {
    AgentError::Failed(format!(
        "{replica} has restarted, returned or repaired a range since the command began; repeat it"
    ))
}
