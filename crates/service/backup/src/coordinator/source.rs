//! Reads one shard's snapshot from whichever replica has it.
//!
//! All replicas have the same records at the cut, so after a failure the read continues at the same
//! key on another one. Those that are not being read are asked to retain their snapshots.

use std::collections::VecDeque;
use std::time::Duration;

use flushline_protocol::{
    AdminReply, AdminRequest, BackupReply, BackupRequest, ClusterMap, KeyRange, LogPosition,
    RecordPage, ReplicaId, Timestamp,
};

use super::AttemptError;
use super::links::Links;

const RETAIN_INTERVAL: Duration = Duration::from_secs(5);

pub struct ShardSource {
    pub cut: LogPosition,
    /// `None` once the range has been read.
    pub unread_keys: Option<KeyRange>,
    /// The first one is read. One that fails moves to the end.
    replicas: VecDeque<SourceReplica>,
    is_read_pending: bool,
    has_lost_snapshot: bool,
    /// Since the last page or lost snapshot.
    failure_count: usize,
}

struct SourceReplica {
    id: ReplicaId,
    retain_time: Timestamp,
}

impl ShardSource {
    /// Prefers followers, so that the leader's CPU and cache stay with its clients.
    pub fn new(
        links: &Links,
        map: &ClusterMap,
        leader: ReplicaId,
        cut: LogPosition,
        keys: KeyRange,
    ) -> Self {
        let followers = map.list_members(leader.shard).filter(|&member| member != leader);
        let mut members = Vec::from_iter(followers.chain([leader]));
        members.sort_by_key(|&member| !links.has_answered(member));
        let build_replica = |id| SourceReplica { id, retain_time: Timestamp::default() };
        Self {
            cut,
            unread_keys: Some(keys),
            replicas: members.into_iter().map(build_replica).collect(),
            is_read_pending: false,
            has_lost_snapshot: false,
            failure_count: 0,
        }
    }

    pub fn request_page(&mut self, links: &mut Links, max_bytes: u32) {
        if let (Some(keys), Some(replica)) = (&self.unread_keys, self.replicas.front_mut())
            && links.is_ready(replica.id)
        {
            // A replica that may be dead first gets a request with a short timeout.
            self.is_read_pending = links.has_answered(replica.id);
            let request = if self.is_read_pending {
                BackupRequest::Read { cut: self.cut, keys: keys.clone(), max_bytes }
            } else {
                BackupRequest::Retain(self.cut)
            };
            links.send_request(replica.id, AdminRequest::Backup(request));
            replica.retain_time = links.now + RETAIN_INTERVAL;
        }
    }

    pub fn retain_snapshots(&mut self, links: &mut Links) {
        for replica in &mut self.replicas {
            if links.now >= replica.retain_time && links.is_ready(replica.id) {
                replica.retain_time = links.now + RETAIN_INTERVAL;
                let request = AdminRequest::Backup(BackupRequest::Retain(self.cut));
                links.send_request(replica.id, request);
            }
        }
    }

    /// Returns the next page and its record count, if `reply` has one.
    pub fn handle_reply(
        &mut self,
        links: &mut Links,
        from: ReplicaId,
        reply: Option<AdminReply>,
    ) -> Result<Option<(RecordPage, u32)>, AttemptError> {
        let is_first = self.replicas.front().is_some_and(|replica| replica.id == from);
        let is_read = is_first && std::mem::take(&mut self.is_read_pending);
        match reply {
            Some(AdminReply::Backup(BackupReply::Page { records, record_count, next_key }))
                if is_read =>
            {
                let end = self.unread_keys.take().expect("a read has a range").end;
                self.unread_keys = next_key.map(|start| KeyRange { start, end });
                self.failure_count = 0;
                return Ok(Some((records, record_count)));
            }
            Some(AdminReply::Backup(BackupReply::SnapshotLost)) => {
                self.replicas.retain(|replica| replica.id != from);
                (self.has_lost_snapshot, self.failure_count) = (true, 0);
            }
            Some(AdminReply::Done) if !is_read => {}
            _ if is_first => {
                links.delay_retry(from);
                self.replicas.rotate_left(1);
                self.failure_count += 1;
            }
            _ => {}
        }
        // The replicas that may still have the snapshot need not ever return.
        if self.has_lost_snapshot && self.failure_count >= 2 * self.replicas.len() {
            return Err(AttemptError::SnapshotsLost(from.shard));
        }
        Ok(None)
    }
}
