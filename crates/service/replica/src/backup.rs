//! A replica's part in a backup: the pause, the cut entry, and the snapshot at that entry.
//!
//! A pause and a snapshot each end at a timeout, so a coordinator that dies leaves nothing behind.
//! Neither timeout affects safety: `Cut` compares log positions, and a snapshot never changes.

use std::ops::ControlFlow;

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_protocol::{
    AdminReply, BACKUP_SNAPSHOT_TIMEOUT, BackupReply, BackupRequest, ConnectionId, KeyRange,
    LogPosition, MAX_BACKUP_PAGE_BYTES, MAX_BACKUP_PAUSE, RecordPageBuilder, Timestamp,
};
use flushline_store::{CacheMiss, ReadToken, Snapshot, Store};

use crate::Replica;
use crate::context::ReplicaContext;
use crate::gate::{Dependency, Message};

/// A further cut replaces the snapshot that is least likely to be read.
const MAX_SNAPSHOTS: usize = 4;
/// One step of a read takes about 0.3 ms.
const MAX_STEP_BYTES: Limit<usize> = Limit::new(LimitName::BackupStepBytes, 128 << 10);

impl Replica {
    /// Returns `None` if the reply follows later.
    pub(crate) fn handle_backup_request(
        &mut self,
        connection: ConnectionId,
        request: BackupRequest,
    ) -> Option<AdminReply> {
        let is_serving = self.is_serving() && self.context.node.is_serving();
        let (context, snapshots) = (&mut self.context, &mut self.backup_snapshots);
        match request {
            BackupRequest::Pause { .. } | BackupRequest::Cut { .. } if !is_serving => {
                Some(AdminReply::Refused("this replica is not the serving leader".into()))
            }
            BackupRequest::Pause { timeout } => {
                context.pause_deadline = Some(context.now + timeout.min(MAX_BACKUP_PAUSE));
                Some(AdminReply::Backup(BackupReply::Paused {
                    position: *context.node.executed_position(),
                    last_peer: self.leader.as_ref().expect("the replica serves").find_last_peer(),
                }))
            }
            BackupRequest::Resume => {
                context.pause_deadline = None;
                Some(AdminReply::Done)
            }
            BackupRequest::Cut { after } => {
                context.pause_deadline = None;
                let reason = self.append_cut(connection, after).err()?;
                Some(AdminReply::Refused(reason.into()))
            }
            BackupRequest::Read { cut, keys, max_bytes } => {
                snapshots.run_read(context, PageRead::new(connection, cut, keys, max_bytes));
                None
            }
            BackupRequest::Retain(cut) => {
                Some(snapshots.retain_snapshot(context, cut).err().unwrap_or(AdminReply::Done))
            }
            BackupRequest::Release(cut) => {
                snapshots.pins.retain(|pin| pin.snapshot.position() != cut);
                Some(AdminReply::Done)
            }
        }
    }

    fn append_cut(
        &mut self,
        connection: ConnectionId,
        after: LogPosition,
    ) -> Result<(), &'static str> {
        let (context, leader) =
            (&mut self.context, self.leader.as_mut().expect("the replica serves"));
        if *context.node.executed_position() != after && !Mutant::BackupTrustsPause.is_active() {
            return Err("the log has grown since the pause began");
        }
        let cut = leader.append_backup_cut(context).ok_or("the log is full")?;
        let dependency = Dependency::from(cut).drop_if_active(Mutant::UnsavedBackupCut);
        context.gate.send_when_saved(dependency, Message::BackupCut(connection, *cut));
        Ok(())
    }
}

#[derive(Default)]
pub struct BackupSnapshots {
    pins: Vec<PinnedSnapshot>,
    /// At most one per admin connection, with the store read that it waits for.
    reads: Vec<(ReadToken, PageRead)>,
}

struct PinnedSnapshot {
    snapshot: Snapshot,
    deadline: Timestamp,
    /// False for the cut of an abandoned attempt, or one that recovery has applied again.
    is_requested: bool,
}

impl BackupSnapshots {
    /// Call it when the entry `cut` is reported as applied.
    pub fn pin_snapshot(&mut self, context: &mut ReplicaContext, cut: LogPosition) {
        // A snapshot from the leader may have replaced the tree in the same step.
        if !context.node.has_data() || *context.node.frontier() != cut {
            return;
        }
        if self.pins.len() == MAX_SNAPSHOTS {
            self.pins.sort_by_key(|pin| (pin.is_requested, pin.deadline));
            self.pins.remove(0);
        }
        self.pins.push(PinnedSnapshot {
            snapshot: context.node.store_mut().create_snapshot(),
            deadline: context.now + BACKUP_SNAPSHOT_TIMEOUT,
            is_requested: false,
        });
    }

    /// Compaction cannot free the tables of a snapshot, so a full disk ends the backup and not the
    /// service.
    pub fn release_expired(&mut self, context: &ReplicaContext) {
        self.pins.retain(|pin| {
            context.now < pin.deadline
                && context.node.has_data()
                && !context.node.store().is_waiting_for_space()
        });
    }

    pub fn handle_block_loaded(&mut self, context: &mut ReplicaContext, token: ReadToken) {
        let ready = Vec::from_iter(self.reads.extract_if(.., |(awaited, _)| *awaited == token));
        ready.into_iter().for_each(|(_, read)| self.run_read(context, read));
    }

    /// Ends the reads whose connection has closed, or whose disk read was abandoned with the store.
    pub fn unwind_abandoned(
        &mut self,
        context: &mut ReplicaContext,
        is_closed: impl Fn(ConnectionId) -> bool,
    ) {
        for (_, read) in std::mem::take(&mut self.reads) {
            if !is_closed(read.connection) {
                self.run_read(context, read);
            }
        }
    }

    /// Returns the snapshot at `cut` after restarting its timeout, or else the reply to send.
    fn retain_snapshot(
        &mut self,
        context: &ReplicaContext,
        cut: LogPosition,
    ) -> Result<&mut Snapshot, AdminReply> {
        self.release_expired(context);
        match self.pins.iter_mut().find(|pin| pin.snapshot.position() == cut) {
            Some(pin) => {
                (pin.deadline, pin.is_requested) = (context.now + BACKUP_SNAPSHOT_TIMEOUT, true);
                Ok(&mut pin.snapshot)
            }
            None if context.node.frontier().lsn < cut.lsn => {
                Err(AdminReply::Refused(format!("this replica has not applied entry {cut} yet")))
            }
            None => Err(AdminReply::Backup(BackupReply::SnapshotLost)),
        }
    }

    fn run_read(&mut self, context: &mut ReplicaContext, mut read: PageRead) {
        let connection = read.connection;
        self.reads.retain(|(_, other)| other.connection != connection);
        let snapshot = self.retain_snapshot(context, read.cut);
        let reply = match snapshot.map(|snapshot| read.run_step(context.node.store_mut(), snapshot))
        {
            Ok(Ok(flow)) => AdminReply::Backup(BackupReply::Page {
                records: read.page.into_page(),
                record_count: read.record_count,
                next_key: flow.is_break().then_some(read.keys.start),
            }),
            Ok(Err(CacheMiss(ReadToken::REPAIR))) => {
                self.pins.retain(|pin| pin.snapshot.position() != read.cut);
                AdminReply::Backup(BackupReply::SnapshotLost)
            }
            Ok(Err(CacheMiss(token))) => return self.reads.push((token, read)),
            Err(reply) => reply,
        };
        context.gate.send_admin_reply(connection, reply);
    }
}

struct PageRead {
    connection: ConnectionId,
    cut: LogPosition,
    /// The keys that are not visited yet.
    keys: KeyRange,
    remaining_bytes: usize,
    page: RecordPageBuilder,
    record_count: u32,
}

impl PageRead {
    fn new(connection: ConnectionId, cut: LogPosition, keys: KeyRange, max_bytes: u32) -> Self {
        let remaining_bytes = max_bytes.min(MAX_BACKUP_PAGE_BYTES) as usize;
        Self { connection, cut, keys, remaining_bytes, page: Default::default(), record_count: 0 }
    }

    /// Returns `Break` for a full page, and `Continue` at the end of `keys`.
    fn run_step(
        &mut self,
        store: &mut Store,
        snapshot: &mut Snapshot,
    ) -> Result<ControlFlow<()>, CacheMiss> {
        std::mem::swap(snapshot.unvisited_keys_mut(), &mut self.keys);
        let step_bytes = self.remaining_bytes.min(MAX_STEP_BYTES.get());
        let flow = store.visit_snapshot(snapshot, step_bytes, |key, value| {
            self.page.add_record(key, value);
            self.record_count += 1;
            self.remaining_bytes = self.remaining_bytes.saturating_sub(key.len() + value.len());
        });
        std::mem::swap(snapshot.unvisited_keys_mut(), &mut self.keys);
        if flow?.is_break() && self.remaining_bytes > 0 {
            return Err(store.request_next_round());
        }
        flow
    }
}
