//! Reads a shard from whichever replica has each range intact.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use flushline_agent::AgentError;
use flushline_namespace::key::{Key, Table};
use flushline_protocol::{
    AdminReply, AdminRequest, KeyBound, KeyRange, LogPosition, Lsn, ReplicaId, SalvageReply,
    SalvageRequest, ShardId, StoredRecord,
};
use flushline_transport::{BlockingConnection, read_running_clock};

use crate::Operator;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]);

/// The replicas of one shard that answer and have data.
pub struct ShardCopies {
    /// The most advanced first.
    members: Vec<Member>,
    /// The member whose survivors stand for the lost ranges.
    source_index: usize,
    /// The survivors in the lost ranges that only a log or other members than the source have.
    other_survivors: BTreeMap<Vec<u8>, Vec<u8>>,
}

struct Member {
    replica: ReplicaId,
    connection: BlockingConnection,
    applied: Lsn,
    damaged_ranges: Vec<KeyRange>,
}

impl Member {
    fn has_applied(&mut self, lsn: Lsn) -> bool {
        let request = AdminRequest::Salvage(SalvageRequest::ListDamage);
        let reply = self.connection.call(&request, STATUS_TIMEOUT);
        matches!(reply, Ok(AdminReply::Salvage(SalvageReply::Damage { applied, .. })) if applied >= lsn)
    }

    /// Returns false if the member does not apply `lsn` within `CATCH_UP_TIMEOUT`.
    fn wait_until_applied(&mut self, lsn: Lsn) -> bool {
        let deadline = read_running_clock() + CATCH_UP_TIMEOUT;
        while !self.has_applied(lsn) {
            if read_running_clock() >= deadline {
                return false;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        true
    }

    fn read_survivors(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, AgentError> {
        let mut records = BTreeMap::new();
        for keys in ranges {
            self.scan_survivors(keys.clone(), &mut |key, value| {
                _ = records.insert(key.to_vec(), value.to_vec())
            })?;
        }
        Ok(records)
    }

    /// Returns the records of transactions in `ranges` that the retained log has. Without one of them,
    /// only a part of its transaction may take effect.
    fn read_logged_transactions(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, AgentError> {
        let end = KeyBound::Before(vec![Table::ResolvedBelow as u8 + 1]);
        let transaction_keys = KeyRange { start: Key::new(Table::Prepare).to_vec(), end };
        let mut records = BTreeMap::new();
        for keys in ranges.iter().filter_map(|keys| keys.intersect(&transaction_keys)) {
            self.scan_pages(SalvageRequest::ReadLoggedRecords, keys, &mut |key, value| {
                _ = records.insert(key.to_vec(), value.to_vec())
            })?;
        }
        Ok(records)
    }

    fn scan_survivors(&mut self, keys: KeyRange, visit: Visitor) -> Result<(), AgentError> {
        self.scan_pages(SalvageRequest::ReadSurvivors, keys, visit)
    }

    fn scan_pages(
        &mut self,
        build_request: fn(KeyRange) -> SalvageRequest,
        mut keys: KeyRange,
        visit: Visitor,
    ) -> Result<(), AgentError> {
        while !keys.is_empty() {
            let request = AdminRequest::Salvage(build_request(keys.clone()));
            let page = match self.connection.call(&request, READ_TIMEOUT) {
                Ok(AdminReply::Salvage(SalvageReply::Survivors(page))) => page,
                result => {
                    return Err(AgentError::Failed(format!(
                        "{} answered a scan with {result:?}; repeat the command",
                        self.replica
                    )));
                }
            };
            page.records.iter().for_each(|(key, value)| visit(key, value));
            let KeyBound::Before(next_key) = page.keys.end else { break };
            keys.start = next_key;
        }
        Ok(())
    }

    /// Returns whether `key` is damaged, and where that changes.
    fn find_segment(&self, key: &[u8]) -> (bool, KeyBound) {
        let later_ranges = self.damaged_ranges.iter().filter(|keys| keys.end.is_above(key));
        match later_ranges.min_by_key(|keys| &keys.start) {
            Some(keys) if keys.contains(key) => (true, keys.end.clone()),
            Some(keys) => (false, KeyBound::Before(keys.start.clone())),
            None => (false, KeyBound::Unbounded),
        }
    }
}

impl ShardCopies {
    pub fn connect(operator: &Operator, shard: ShardId) -> Result<Self, AgentError> {
        let request = AdminRequest::Salvage(SalvageRequest::ListDamage);
        let replies = operator.deployment.call_servers(
            operator.list_replicas(shard),
            &request,
            STATUS_TIMEOUT,
        )?;
        let mut members = Vec::new();
        for (replica, reply) in replies {
            if let AdminReply::Salvage(SalvageReply::Damage { applied, ranges }) = reply {
                let connection = operator.deployment.create_server_connection(replica)?;
                members.push(Member { replica, connection, applied, damaged_ranges: ranges });
            }
        }
        if members.is_empty() {
            return Err(AgentError::Failed(format!(
                "no replica of shard {shard} answers and has data; see `flushline cluster status`"
            )));
        }
        members.sort_by_key(|member| Reverse(member.applied));
        Ok(Self { members, source_index: 0, other_survivors: BTreeMap::new() })
    }

    pub fn has_member(&self, replica: ReplicaId) -> bool {
        self.members.iter().any(|member| member.replica == replica)
    }

    /// Returns the keys that are damaged on every member, in ascending order.
    pub fn list_lost_ranges(&self) -> Vec<KeyRange> {
        let mut lost_ranges = vec![KeyRange::default()];
        for Member { damaged_ranges, .. } in &self.members {
            let intersect_damage = |lost: KeyRange| {
                damaged_ranges.iter().filter_map(move |keys| keys.intersect(&lost))
            };
            lost_ranges = lost_ranges.into_iter().flat_map(intersect_damage).collect();
        }
        lost_ranges.sort_by(|left, right| left.start.cmp(&right.start));
        lost_ranges
    }

    /// Selects the member with the most survivors. A repeated command selects the same one.
    pub fn select_source(&mut self, lost_ranges: &[KeyRange]) -> Result<ReplicaId, AgentError> {
        let mut ranks = Vec::new();
        for (index, member) in self.members.iter_mut().enumerate() {
            let mut survivor_count = 0u64;
            for keys in lost_ranges {
                member.scan_survivors(keys.clone(), &mut |_, _| survivor_count += 1)?;
            }
            ranks.push((Reverse(survivor_count), member.replica, index));
        }
        let (_, replica, index) = ranks.into_iter().min().expect("members is not empty");
        self.source_index = index;
        Ok(replica)
    }

    /// Makes the source record the writes to `lost_ranges`, and returns its applied position.
    pub fn watch_writes(&mut self, lost_ranges: &[KeyRange]) -> Result<LogPosition, AgentError> {
        let source = &mut self.members[self.source_index];
        let request = AdminRequest::Salvage(SalvageRequest::WatchWrites(lost_ranges.to_vec()));
        match source.connection.call(&request, READ_TIMEOUT) {
            Ok(AdminReply::Salvage(SalvageReply::WatchStarted(position))) => Ok(position),
            result => Err(AgentError::Failed(format!(
                "{} answered a request to watch writes with {result:?}; repeat the command",
                source.replica
            ))),
        }
    }

    /// Returns the records in `lost_ranges` that a log or another member has, but the source cannot read.
    /// Damage in a newer table hides more keys than damage in an older one. Each is read at or above
    /// `min_lsn`.
    pub fn collect_other_survivors(
        &mut self,
        lost_ranges: &[KeyRange],
        min_lsn: Lsn,
    ) -> Result<Vec<StoredRecord>, AgentError> {
        let source = &mut self.members[self.source_index];
        let source_replica = source.replica;
        let source_records = source.read_survivors(lost_ranges)?;
        for member in self.members.iter_mut().filter(|member| member.replica != source_replica) {
            let is_current = member.wait_until_applied(min_lsn);
            let mut records = member.read_survivors(lost_ranges)?;
            records.retain(|key, _| !source_records.contains_key(key));
            if !is_current && !records.is_empty() {
                return Err(AgentError::Failed(format!(
                    "{} has records that {source_replica} has lost, but they may be outdated. Repeat \
                     the command when it has caught up, or stop it to discard them",
                    member.replica
                )));
            }
            self.other_survivors.extend(records);
        }
        for member in &mut self.members {
            if member.has_applied(min_lsn) {
                let records = member.read_logged_transactions(lost_ranges)?.into_iter();
                self.other_survivors
                    .extend(records.filter(|(key, _)| !source_records.contains_key(key)));
            }
        }
        Ok(self.other_survivors.clone().into_iter().collect())
    }

    /// Visits the records in `keys` that remain after a discard.
    pub fn scan_range(&mut self, mut keys: KeyRange, visit: Visitor) -> Result<(), AgentError> {
        while !keys.is_empty() {
            let segments =
                Vec::from_iter(self.members.iter().map(|member| member.find_segment(&keys.start)));
            let intact_index = segments.iter().position(|(is_damaged, _)| !is_damaged);
            let end =
                segments.into_iter().map(|(_, end)| end).fold(keys.end.clone(), KeyBound::min);
            let segment = KeyRange { start: keys.start, end: end.clone() };
            if let Some(index) = intact_index {
                self.members[index].scan_survivors(segment, visit)?;
            } else {
                let others = self.other_survivors.range(segment.start.clone()..);
                let others = others.take_while(|(key, _)| segment.contains(key));
                let mut records =
                    BTreeMap::from_iter(others.map(|(key, value)| (key.clone(), value.clone())));
                records.extend(self.members[self.source_index].read_survivors(&[segment])?);
                records.iter().for_each(|(key, value)| visit(key, value));
            }
            let KeyBound::Before(next_key) = end else { break };
            keys.start = next_key;
        }
        Ok(())
    }
}
