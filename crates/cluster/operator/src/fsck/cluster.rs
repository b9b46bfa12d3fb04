//! Reads the records of a running cluster from its leaders.
//!
//! A scan is no snapshot. Damage is reported only if every leader was idle before the first scan
//! and, after the last, has executed nothing but lease records and is confirmed by a quorum. All shards
//! were then read in one state.

use std::sync::Mutex;
use std::time::Duration;

use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::decode_counter;
use flushline_protocol::{
    AdminReply, AdminRequest, Correction, CorrectionBatch, FileTime, Inode, InodeId, KeyRange,
    MAX_SCAN_RECORDS, NamespaceRecord, RecordKey, ReplicaId, ReplicaStatus, SalvageReply,
    SalvageRequest, ShardId,
};
use flushline_transport::{BlockingConnection, CallError, Connector, Topology, read_running_clock};
use rayon::prelude::*;

use crate::fsck::{RecordSource, Report, check_records};
use crate::verification::{is_rejection, verify_replicas};

/// A stopped server accepts connections but never answers. This includes the handshakes of a new connection, and
/// doubles while a shard seems to have no leader.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("shard {0} kept changing or has an unresolved transaction; check an idle cluster")]
    Changing(ShardId),
    #[error("shard {0} has no serving leader; see `flushline cluster status`")]
    NoLeader(ShardId),
    #[error("shard {shard} answered a scan with {reply:?}")]
    Refused { shard: ShardId, reply: AdminReply },
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Verifies every replica and then checks the namespace. It repeats a check that a change or a
/// failover disturbed until `timeout`.
pub fn check_cluster(
    topology: &Topology,
    connector: &Connector,
    timeout: Duration,
) -> Result<Report, ClusterError> {
    run_on_verified_cluster(topology, connector, timeout, |topology| {
        run_on_leaders(topology, connector, timeout, check_records)
    })
}

/// Runs `check` with the current topology, unless a replica has damage that would block its scans.
pub(super) fn run_on_verified_cluster(
    topology: &Topology,
    connector: &Connector,
    timeout: Duration,
    check: impl FnOnce(&Topology) -> Result<Report, ClusterError>,
) -> Result<Report, ClusterError> {
    let topology = &refresh_topology(topology, connector, STATUS_TIMEOUT);
    let members =
        (0..topology.shard_count()).flat_map(|shard| topology.list_members(ShardId(shard)));
    let connections = members.filter_map(|member| {
        Some(connect_member(topology, connector, member)?.map(|connection| (member, connection)))
    });
    let replicas = verify_replicas(connections.collect::<Result<_, _>>()?, timeout);
    let report = Report { replicas, ..Report::default() };
    if report.has_unrepaired_replica() {
        return Ok(report);
    }
    match check(topology) {
        Ok(checked) => Ok(Report { replicas: report.replicas, ..checked }),
        Err(ClusterError::Call(error)) if is_rejection(&error) => Err(error.into()),
        Err(error @ ClusterError::Io(_)) => Err(error),
        Err(error) => Ok(Report { scan_error: Some(error), ..report }),
    }
}

/// Repeats `run` with the current leaders until it succeeds, or until `timeout`.
pub(super) fn run_on_leaders<T>(
    topology: &Topology,
    connector: &Connector,
    timeout: Duration,
    mut run: impl FnMut(&Leaders) -> Result<T, ClusterError>,
) -> Result<T, ClusterError> {
    let (start, mut status_timeout) = (read_running_clock(), STATUS_TIMEOUT);
    loop {
        let topology = &refresh_topology(topology, connector, status_timeout);
        let shards = (0..topology.shard_count()).into_par_iter().map(ShardId);
        let leaders: Result<_, _> =
            shards.map(|shard| find_leader(topology, connector, shard, status_timeout)).collect();
        if leaders.is_err() {
            status_timeout = SCAN_TIMEOUT.min(2 * status_timeout);
        }
        match leaders.and_then(|leaders| run(&Leaders(leaders))) {
            Err(ClusterError::Call(error)) if is_rejection(&error) => return Err(error.into()),
            Err(_) if read_running_clock() - start < timeout => std::thread::sleep(RETRY_DELAY),
            result => return result,
        }
    }
}

/// Returns `None` if `member` has no address. Any other server at that address rejects the connection.
fn connect_member(
    topology: &Topology,
    connector: &Connector,
    member: ReplicaId,
) -> Option<std::io::Result<BlockingConnection>> {
    let address = topology.get_address(member)?;
    Some(BlockingConnection::new(address, &connector.with_destination(topology, member)))
}

/// Adds the shards that `topology` lacks, whose inodes would seem to be missing. Every server knows a
/// shard before that holds an inode, so one answer suffices.
fn refresh_topology(topology: &Topology, connector: &Connector, timeout: Duration) -> Topology {
    let reply = topology.list_replicas().find_map(|(member, _)| {
        let mut connection = connect_member(topology, connector, member)?.ok()?;
        connection.call(&AdminRequest::GetClusterMap, timeout).ok()
    });
    let mut topology = topology.clone();
    if let Some(AdminReply::ClusterMap(map)) = reply {
        topology.map.merge(&map);
    }
    topology
}

pub(super) struct Leaders(Vec<Leader>);

struct Leader {
    shard: ShardId,
    connection: Mutex<BlockingConnection>,
    initial_status: Box<ReplicaStatus>,
}

/// Asks every replica, because a deposed leader may not know that it is.
fn find_leader(
    topology: &Topology,
    connector: &Connector,
    shard: ShardId,
    timeout: Duration,
) -> Result<Leader, ClusterError> {
    let (mut replicas, mut rejection) = (Vec::new(), None);
    let members = topology.list_members(shard);
    for connection in members.filter_map(|member| connect_member(topology, connector, member)) {
        let mut connection = connection?;
        match connection.call(&AdminRequest::GetStatus { with_details: false }, timeout) {
            Ok(AdminReply::Status(status)) => replicas.push((status, connection)),
            Err(error) if is_rejection(&error) => rejection = Some(error),
            _ => {}
        }
    }
    if let Some(error) = rejection.filter(|_| replicas.is_empty()) {
        return Err(error.into());
    }
    let latest =
        replicas.into_iter().max_by_key(|(status, _)| (status.log.term, status.is_serving));
    let (initial_status, connection) = latest
        .filter(|(status, _)| status.is_serving && !status.is_frozen)
        .ok_or(ClusterError::NoLeader(shard))?;
    Ok(Leader { shard, connection: Mutex::new(connection), initial_status })
}

impl Leader {
    fn call(&self, request: &AdminRequest) -> Result<AdminReply, CallError> {
        self.connection.lock().expect("no scan panicked").call(request, SCAN_TIMEOUT)
    }

    /// Returns once `corrections` are saved and a quorum has confirmed the leadership. Fails if the shard
    /// has changed since `initial_status`.
    fn send_corrections(
        &self,
        corrections: Vec<Correction>,
        time: FileTime,
    ) -> Result<(), ClusterError> {
        let batch =
            CorrectionBatch { scanned: self.initial_status.log.frontier.lsn, time, corrections };
        match self.call(&AdminRequest::Correct(batch))? {
            AdminReply::Done => Ok(()),
            _ => Err(ClusterError::Changing(self.shard)),
        }
    }

    fn read_page(
        &self,
        after: Option<RecordKey>,
        limit: u32,
    ) -> Result<(Vec<NamespaceRecord>, bool), ClusterError> {
        match self.call(&AdminRequest::Scan { after, limit })? {
            AdminReply::Records { records, is_last, .. } => Ok((records, is_last)),
            reply => Err(ClusterError::Refused { shard: self.shard, reply }),
        }
    }
}

impl Leaders {
    /// Requires that `id` is not 0.
    pub fn read_inode(&self, id: InodeId) -> Result<Option<Inode>, ClusterError> {
        let Some(leader) = self.0.get(usize::from(id.shard().0)) else { return Ok(None) };
        let (records, _) = leader.read_page(Some(RecordKey::Inode(InodeId(id.0 - 1))), 1)?;
        Ok(match &records[..] {
            [NamespaceRecord::Inode(inode)] if inode.attributes.id == id => Some(inode.clone()),
            _ => None,
        })
    }

    /// Returns the counter that `statfs` reports, or `None` if it is absent or malformed.
    pub fn read_inode_count(&self, shard: ShardId) -> Result<Option<u64>, ClusterError> {
        let keys = KeyRange::for_key(&Key::new(Table::InodeCount));
        let request = AdminRequest::Salvage(SalvageRequest::ReadSurvivors(keys));
        match self.0[usize::from(shard.0)].call(&request)? {
            AdminReply::Salvage(SalvageReply::Survivors(page)) => {
                Ok(decode_counter(page.records.first().map(|(_, value)| &value[..])).ok())
            }
            reply => Err(ClusterError::Refused { shard, reply }),
        }
    }

    /// Returns once the corrections are saved. A shard refuses its own if it has changed since the scans.
    /// `report_saved` gets the index of each saved correction, also if a later shard refuses.
    pub fn apply_corrections(
        &self,
        corrections: &[Correction],
        time: FileTime,
        mut report_saved: impl FnMut(usize),
    ) -> Result<(), ClusterError> {
        // The scans have missed the records of a shard that was added meanwhile.
        for leader in &self.0 {
            match leader.call(&AdminRequest::GetClusterMap)? {
                AdminReply::ClusterMap(map) if map.open_shard_count() <= self.shard_count() => {}
                _ => return Err(ClusterError::Changing(leader.shard)),
            }
        }
        for leader in &self.0 {
            let all = corrections.iter().cloned().enumerate();
            let (indexes, own): (Vec<_>, Vec<_>) =
                all.filter(|(_, correction)| correction.owner().shard() == leader.shard).unzip();
            leader.send_corrections(own, time)?;
            indexes.into_iter().for_each(&mut report_saved);
        }
        Ok(())
    }
}

impl RecordSource for Leaders {
    type Error = ClusterError;

    fn shard_count(&self) -> u16 {
        self.0.len() as u16
    }

    fn scan_shard(
        &self,
        shard: ShardId,
        visit: &mut dyn FnMut(&NamespaceRecord),
    ) -> Result<(), ClusterError> {
        let mut after = None;
        loop {
            let (records, is_last) =
                self.0[usize::from(shard.0)].read_page(after.clone(), MAX_SCAN_RECORDS)?;
            records.iter().for_each(&mut *visit);
            after = records.last().map(NamespaceRecord::to_key).or(after);
            if is_last {
                return Ok(());
            }
        }
    }

    fn check_unchanged(&self) -> Result<(), ClusterError> {
        self.0.par_iter().try_for_each(|leader| {
            if leader.initial_status.in_doubt_count == 0 {
                leader.send_corrections(Vec::new(), FileTime::default())
            } else {
                Err(ClusterError::Changing(leader.shard))
            }
        })
    }
}
