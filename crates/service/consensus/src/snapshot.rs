//! Snapshot transfer: numbered chunks in a [`ChunkWindow`].
//!
//! The transfer proves nothing about the receiver's disk. When it ends, the leader probes with an
//! ordinary append, which is acknowledged after the flush or rejected if the install was abandoned.
//!
//! A transfer pins the leader's tables, so it yields to a compaction that the leader needs: when it makes no
//! progress, or when the leader's log is full. It starts again after that compaction. If a full log has ended
//! one transfer, the next one throttles the leader's proposals instead, so that the log lasts until its end.
//! A part of that log is reserved for priority proposals, which would otherwise wait behind all others.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_faults::{CrashPoint, Limit, LimitName};
use flushline_protocol::{
    Configuration, ConsensusMessage, EntrySample, LogPosition, ReplicaIndex, SnapshotChunk,
    SnapshotProgress, Timestamp,
};
use flushline_store::{CacheMiss, OperationBound, ReadToken, Snapshot, Store, StoreError};

use crate::chunk_window::{ChunkWindow, MAX_WINDOW_CHUNKS};
use crate::clock::Clock;
use crate::context::Context;
use crate::lineage::Lineage;
use crate::log_samples::{DIVERGENCE_MESSAGE, has_conflict};
use crate::operations::record_last_operation;
use crate::restore_evidence::RestoreEvidence;

const MAX_CHUNK_BYTES: Limit<usize> = Limit::new(LimitName::SnapshotChunkBytes, 256 << 10);
/// Sending this many chunks of copied tables takes about as long as a batch of requests.
const MAX_COPIED_CHUNKS_PER_STEP: usize = 16;
/// In election timeouts: how long a transfer without progress may delay a compaction.
const STALL_TIMEOUT_FACTOR: u32 = 8;
/// An unanswered transfer starts again once the tree has shrunk by this fraction, because it may fit then.
const SHRINKAGE_DIVISOR: u64 = 8;
/// This fraction of a throttled leader's spare log is reserved for priority proposals.
const PRIORITY_RESERVE_DIVISOR: u64 = 8;

enum Source {
    Pinned(Box<Snapshot>),
    /// The snapshot was dropped at this `Store::count_full_compactions`. The chunks of the window are still
    /// repeated, because they make a receiver without space format its disk.
    Released {
        compaction_count: u64,
    },
    /// The compaction has run, or the store has none to run.
    Outdated,
}

/// The spare log and the unsent part of the snapshot when the leader's checkpoints began to wait for space.
#[derive(Clone, Copy)]
struct LogBudget {
    /// Without the reserve.
    spare_log_bytes: u64,
    unsent_bytes: u64,
    /// What remains of the reserve for priority proposals.
    reserve_bytes: u64,
}

pub struct SnapshotSender {
    source: Source,
    /// An estimate, which is too high if the snapshot omits overwritten records.
    size_bytes: u64,
    unsent_bytes: u64,
    /// Whether proposals yield to this transfer while it makes progress.
    may_throttle: bool,
    /// Present while they do.
    log_budget: Option<LogBudget>,
    /// Whether the snapshot was dropped for a full log although the transfer made progress.
    pub is_preempted: bool,
    configuration: Configuration,
    samples: Vec<EntrySample>,
    last_operation: LogPosition,
    transfer_number: u64,
    /// `None` after the last chunk was read.
    next_index: Option<u64>,
    window: ChunkWindow,
    awaited_read: Option<ReadToken>,
    pub start_time: Timestamp,
    last_progress_time: Timestamp,
    /// Whether the receiver has responded. It does not while it waits to format its disk.
    pub is_accepted: bool,
}

impl SnapshotSender {
    /// `snapshot` is of the applied state.
    pub fn new(
        snapshot: Snapshot,
        configuration: Configuration,
        samples: Vec<EntrySample>,
        transfer_number: u64,
        context: &mut Context,
        may_throttle: bool,
    ) -> Self {
        let start_time = context.now();
        Self {
            size_bytes: snapshot.size_bytes(),
            unsent_bytes: snapshot.size_bytes(),
            may_throttle,
            log_budget: None,
            is_preempted: false,
            source: Source::Pinned(Box::new(snapshot)),
            configuration,
            samples,
            last_operation: record_last_operation(context),
            transfer_number,
            next_index: Some(0),
            window: ChunkWindow::new(start_time, context.config.timeouts.election),
            awaited_read: None,
            start_time,
            last_progress_time: Timestamp(0),
            is_accepted: false,
        }
    }

    pub fn transfer_number(&self) -> u64 {
        self.transfer_number
    }

    pub fn handle_progress(&mut self, clock: &Clock, progress: &SnapshotProgress) {
        self.is_accepted = true;
        if self.window.handle_progress(clock.now(), progress, clock.recent_jitter()) {
            self.last_progress_time = clock.now();
        }
    }

    /// A transfer outlasts a silence of its receiver that is shorter than the work that it would lose.
    pub fn get_progress_duration(&self) -> Duration {
        self.last_progress_time - self.start_time
    }

    pub fn handle_block_loaded(&mut self, token: ReadToken) {
        self.awaited_read.take_if(|awaited| *awaited == token);
    }

    /// Whether the transfer must start again: the snapshot was dropped for a compaction, or does not list
    /// damage that was found after its creation.
    pub fn is_damaged(&self) -> bool {
        self.awaited_read == Some(ReadToken::REPAIR) || matches!(self.source, Source::Outdated)
    }

    pub fn can_read_chunk(&self) -> bool {
        self.next_index.is_some()
            && matches!(self.source, Source::Pinned(_))
            && self.awaited_read.is_none()
            && self.window.has_space()
    }

    /// Whether the leader has used a larger share of its spare log than the transfer has sent of the snapshot.
    /// `queued_bytes` are proposed, but not in the log yet.
    pub fn is_throttling(&self, store: &Store, queued_bytes: u64) -> bool {
        self.log_budget.is_some_and(|budget| {
            let spare_bytes =
                store.count_spare_log_bytes().saturating_sub(queued_bytes + budget.reserve_bytes);
            u128::from(spare_bytes) * u128::from(budget.unsent_bytes)
                < u128::from(budget.spare_log_bytes) * u128::from(self.unsent_bytes)
        })
    }

    /// Whether priority proposals may pass the throttle.
    pub fn has_reserve(&self) -> bool {
        self.log_budget.is_some_and(|budget| budget.reserve_bytes > 0)
    }

    /// Accounts for a proposal that has passed the throttle.
    pub fn consume_reserve(&mut self, size_bytes: u64) {
        if let Some(budget) = &mut self.log_budget {
            budget.reserve_bytes = budget.reserve_bytes.saturating_sub(size_bytes);
        }
    }

    /// Sends a bounded number of chunks, so that a transfer adds little to the latency of other work.
    pub fn advance(&mut self, context: &mut Context, peer: ReplicaIndex) {
        let is_copy =
            matches!(&self.source, Source::Pinned(snapshot) if snapshot.is_copying_tables());
        for _ in 0..if is_copy { MAX_COPIED_CHUNKS_PER_STEP } else { 1 } {
            if self.can_read_chunk() {
                self.send_next_chunk(context, peer);
            }
        }
        let stall_timeout = STALL_TIMEOUT_FACTOR * context.config.timeouts.election;
        let is_stalled =
            !self.window.is_empty() && context.now() - self.last_progress_time >= stall_timeout;
        self.yield_to_compaction(context.raft.store(), is_stalled);
        while let Some(chunk) = self.window.poll_retransmission(context.now()) {
            context.send_message(peer, ConsensusMessage::SnapshotChunk(chunk));
        }
    }

    fn yield_to_compaction(&mut self, store: &Store, is_stalled: bool) {
        let is_progressing = self.is_accepted && !is_stalled;
        let has_priority = self.may_throttle && is_progressing;
        match &self.source {
            Source::Pinned(_) => {
                let has_shrunk = || {
                    let size_bytes = self.size_bytes;
                    store.estimate_snapshot_bytes() < size_bytes - size_bytes / SHRINKAGE_DIVISOR
                };
                // The window holds all that remains of a snapshot whose last chunk is read.
                let is_complete = self.next_index.is_none() && self.is_accepted;
                if is_complete
                    || store.is_stopped_for_space() && !has_priority
                    || is_stalled && (store.needs_compaction() || !self.is_accepted && has_shrunk())
                {
                    self.is_preempted = is_progressing && !is_complete;
                    self.source =
                        Source::Released { compaction_count: store.count_full_compactions() };
                }
            }
            Source::Released { compaction_count } => {
                let is_compacted = !store.needs_compaction()
                    || store.is_compaction_idle()
                    || store.count_full_compactions() != *compaction_count;
                let can_finish = self.next_index.is_none() && self.is_accepted;
                if is_compacted && !can_finish && !store.is_stopped_for_space() {
                    self.source = Source::Outdated;
                }
            }
            Source::Outdated => {}
        }
        let needs_budget = has_priority
            && matches!(self.source, Source::Pinned(_))
            && store.is_waiting_for_space();
        self.log_budget = needs_budget.then(|| {
            let reserve_bytes = store.count_spare_log_bytes() / PRIORITY_RESERVE_DIVISOR;
            self.log_budget.unwrap_or(LogBudget {
                spare_log_bytes: store.count_spare_log_bytes() - reserve_bytes,
                reserve_bytes,
                unsent_bytes: self.unsent_bytes,
            })
        });
    }

    fn send_next_chunk(&mut self, context: &mut Context, peer: ReplicaIndex) {
        let (Some(index), Source::Pinned(snapshot)) = (self.next_index, &mut self.source) else {
            return;
        };
        let max_bytes = MAX_CHUNK_BYTES.get().min(context.config.store.table_bytes);
        let content = match context.raft.store_mut().read_snapshot_chunk(snapshot, max_bytes) {
            Ok(content) => content,
            Err(CacheMiss(token)) => {
                self.awaited_read = Some(token);
                return;
            }
        };
        let chunk = SnapshotChunk {
            term: context.raft.term(),
            transfer_number: self.transfer_number,
            position: snapshot.position(),
            configuration: Box::new(self.configuration.clone()),
            size_bytes: self.size_bytes,
            index,
            transmission_number: 0,
            data: content.data,
            is_last: content.is_last,
            damaged_ranges: snapshot.list_damaged_ranges(),
            samples: self.samples.clone(),
            last_operation: self.last_operation,
            is_trusted: context.restore_evidence.is_trusted(),
        };
        self.unsent_bytes = self.unsent_bytes.saturating_sub(chunk.data.len() as u64);
        self.next_index = (!chunk.is_last).then_some(index + 1);
        self.last_progress_time = context.now();
        let chunk = self.window.push_chunk(context.now(), chunk);
        context.send_message(peer, ConsensusMessage::SnapshotChunk(chunk));
        context.report_crash_point(CrashPoint::SnapshotChunkSent);
    }
}

/// Receives the snapshots of one leader. A transfer replaces those with lower numbers.
#[derive(Default)]
pub struct SnapshotReceiver {
    transfer_number: u64,
    install: Option<Install>,
    is_response_due: bool,
}

struct Install {
    position: LogPosition,
    next_index: u64,
    /// The highest that has arrived.
    transmission_number: u64,
    window: BTreeMap<u64, SnapshotChunk>,
}

/// Installing a snapshot of a prefix of the local log would discard acknowledged entries.
fn is_snapshot_needed(context: &Context, position: LogPosition, lineage: Lineage) -> bool {
    !context.has_data
        || !lineage.can_match_at(context, position, position.lsn)
        || position.lsn > context.raft.committed_lsn()
            && context.raft.store().log().get_term(position.lsn) != Some(position.term)
}

impl SnapshotReceiver {
    /// Fails if the snapshot does not fit beside the current tree. The chunk then gets no response,
    /// so the leader retransmits it.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        chunk: SnapshotChunk,
        lineage: &mut Lineage,
    ) -> Result<(), StoreError> {
        if chunk.transfer_number > self.transfer_number {
            self.abort_install(context);
            if *lineage == Lineage::Unverified && has_conflict(context, &chunk.samples) {
                tracing::error!("{DIVERGENCE_MESSAGE}");
                *lineage = Lineage::Diverged;
            }
            if is_snapshot_needed(context, chunk.position, *lineage) {
                context.raft.store_mut().begin_install(chunk.size_bytes)?;
                tracing::info!(%chunk.position, chunk.size_bytes, "receiving a snapshot");
                self.install = Some(Install {
                    position: chunk.position,
                    next_index: 0,
                    transmission_number: 0,
                    window: BTreeMap::new(),
                });
            } else {
                *lineage = Lineage::Shared;
            }
            self.transfer_number = chunk.transfer_number;
        }
        if chunk.transfer_number == self.transfer_number {
            self.is_response_due = true;
            if let Some(install) = &mut self.install {
                install.transmission_number =
                    install.transmission_number.max(chunk.transmission_number);
                if (install.next_index..install.next_index + MAX_WINDOW_CHUNKS.get())
                    .contains(&chunk.index)
                {
                    install.window.insert(chunk.index, chunk);
                }
            }
        }
        Ok(())
    }

    /// Returns `None` unless a snapshot is being installed.
    pub fn get_next_index(&self) -> Option<u64> {
        self.install.as_ref().map(|install| install.next_index)
    }

    pub fn abort_install(&mut self, context: &mut Context) {
        if self.install.take().is_some() {
            context.raft.store_mut().abort_install();
        }
    }

    /// Returns whether this call has completed an installation.
    pub fn advance(
        &mut self,
        context: &mut Context,
        leader: ReplicaIndex,
        lineage: &mut Lineage,
    ) -> bool {
        if self
            .install
            .as_ref()
            .is_some_and(|install| !is_snapshot_needed(context, install.position, *lineage))
        {
            self.abort_install(context);
        }
        let is_installed = self.install_chunks(context, lineage);
        if std::mem::take(&mut self.is_response_due) {
            let response = ConsensusMessage::SnapshotResponse {
                term: context.raft.term(),
                transfer_number: self.transfer_number,
                progress: self.install.as_ref().map(|install| SnapshotProgress {
                    next_index: install.next_index,
                    buffered_indexes: install.window.keys().copied().collect(),
                    transmission_number: install.transmission_number,
                }),
            };
            context.send_message(leader, response);
        }
        is_installed
    }

    fn install_chunks(&mut self, context: &mut Context, lineage: &mut Lineage) -> bool {
        while let Some(install) = &mut self.install
            && context.raft.store().can_install_chunk()
            && let Some(chunk) = install.window.remove(&install.next_index)
        {
            install.next_index += 1;
            self.is_response_due = true;
            if let Err(error) = context.raft.store_mut().install_chunk(chunk.data) {
                tracing::warn!(%error, "abandoned a snapshot");
                self.abort_install(context);
                return false;
            }
            context.report_crash_point(CrashPoint::SnapshotChunkReceived);
            if chunk.is_last {
                context.raft.finish_install(install.position, *chunk.configuration);
                let store = context.raft.store_mut();
                store.set_base_samples(chunk.samples);
                let (position, checked_lsn) = (chunk.last_operation, install.position.lsn);
                store.set_operation_bound(OperationBound { position, checked_lsn });
                chunk
                    .damaged_ranges
                    .into_iter()
                    .for_each(|range| store.report_missing_records(range));
                (context.has_data, *lineage) = (true, Lineage::Shared);
                if !chunk.is_trusted {
                    RestoreEvidence::leave_current_history(context);
                }
                tracing::info!(%install.position, "installed the snapshot");
                context.report_crash_point(CrashPoint::SnapshotInstalled);
                self.install = None;
                return true;
            }
        }
        false
    }
}
