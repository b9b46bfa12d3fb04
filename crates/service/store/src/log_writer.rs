//! Packs log changes into frames and tracks how far they are written and flushed.
//!
//! A write repeats the partial last sector of its predecessor, and overlapping writes must not be
//! in flight together. So there is one write at a time, and it takes all changes queued meanwhile.
//! Writes never wait for a flush.

use std::collections::VecDeque;
use std::ops::Range;

use flushline_faults::CrashPoint;
use flushline_protocol::{LogPosition, Lsn};

use crate::frame::{
    FRAME_OVERHEAD_BYTES, FrameHeader, FrameLink, MAX_CHANGE_BYTES, MAX_FRAME_BYTES, Ring,
    append_frame,
};
use crate::io::{IoQueue, Purpose};
use crate::log::{Log, LogChange};
use crate::manifest::LogStart;
use crate::space::{ALIGNMENT_BYTES, Extent};
use crate::{FlushedState, LogVersion};

/// Ring space for the frame of a snapshot install and its sector padding.
const INSTALL_RESERVE_BYTES: u64 = 2 * ALIGNMENT_BYTES;
/// Ring space for the first frames of recoveries that find the log full, and a wrap among them.
const RECOVERY_RESERVE_BYTES: u64 = (128 << 10) + MAX_FRAME_BYTES as u64;

/// A point from which recovery can replay the log.
#[derive(Clone, Copy, Default)]
struct Boundary {
    link: FrameLink,
    /// All live entries above this LSN are in later frames.
    lsn: Lsn,
}

/// The frame boundaries from the durable start of the log to its end. Never empty; offsets and LSNs
/// never decrease.
pub struct FrameIndex(VecDeque<Boundary>);

impl FrameIndex {
    pub fn new(link: FrameLink, lsn: Lsn) -> Self {
        Self(VecDeque::from([Boundary { link, lsn }]))
    }

    /// The link of the next frame.
    pub fn end_link(&self) -> FrameLink {
        self.0[self.0.len() - 1].link
    }

    pub fn push_frame(&mut self, changes: &[LogChange], last_lsn: Lsn, next_link: FrameLink) {
        if let Some(kept_lsn) = changes.iter().filter_map(LogChange::kept_lsn).min() {
            let truncated = self.0.iter_mut().rev().take_while(|boundary| boundary.lsn > kept_lsn);
            truncated.for_each(|boundary| boundary.lsn = kept_lsn);
        }
        self.0.push_back(Boundary { link: next_link, lsn: last_lsn });
    }

    /// Returns the last boundary within both limits, or else the first one.
    fn find_boundary(&self, max_lsn: Lsn, max_offset: u64) -> Boundary {
        let is_within =
            |boundary: &Boundary| boundary.lsn <= max_lsn && boundary.link.offset <= max_offset;
        self.0[self.0.partition_point(is_within).saturating_sub(1)]
    }
}

impl Default for FrameIndex {
    fn default() -> Self {
        Self::new(FrameLink::default(), Lsn(0))
    }
}

/// A prefix of the frames and the state that it holds.
#[derive(Clone, Copy, Default)]
pub struct LogPrefix {
    pub state: FlushedState,
    pub end_offset: u64,
}

/// A frame must not state the position of a snapshot before the snapshot's manifest is flushed, nor
/// overwrite the old log before that manifest is committed. So a reset suspends the queue.
#[derive(PartialEq, Eq)]
enum Reset {
    Requested,
    Committing,
}

#[derive(Default)]
pub struct LogWriter {
    ring: Ring,
    index: FrameIndex,
    /// Bytes that the next write repeats. They start at a sector boundary and end the log.
    tail: Vec<u8>,
    version: LogVersion,
    /// Bounded by `Store::is_full` on a leader, and by the leader's flow control on a follower.
    queue: VecDeque<LogChange>,
    queued_bytes: usize,
    /// The state after all changes that have left `queue`.
    header: FrameHeader,
    reset: Option<Reset>,
    in_flight: Option<LogPrefix>,
    pub written: LogPrefix,
    pub flushed: LogPrefix,
}

impl LogWriter {
    /// Continues `log`, whose frames are in `index` and durable up to `flushed_offset`.
    pub fn new(
        ring: Ring,
        incarnation: u64,
        log: &Log,
        index: FrameIndex,
        tail: Vec<u8>,
        flushed_offset: u64,
    ) -> Self {
        let (hard_state, last) = (log.hard_state(), log.last_position());
        Self {
            ring,
            index,
            tail,
            header: FrameHeader { incarnation, frame_number: 0, hard_state, last },
            flushed: LogPrefix { end_offset: flushed_offset, ..LogPrefix::default() },
            ..Self::default()
        }
    }

    pub fn version(&self) -> LogVersion {
        self.version
    }

    pub fn push_change(&mut self, change: LogChange) {
        self.version.0 += change.count_versions();
        self.queued_bytes += change.max_encoded_bytes();
        self.queue.push_back(change);
    }

    /// Returns the offset from which a recovery must read to find the entries above `lsn`.
    pub fn find_replay_offset(&self, lsn: Lsn) -> u64 {
        self.index.find_boundary(lsn, u64::MAX).link.offset
    }

    pub fn start_offset(&self) -> u64 {
        self.index.0[0].link.offset
    }

    /// Returns the first frame boundaries from `offsets.start` up to and including `offsets.end`.
    /// They enclose about `max_bytes`, and no wrap of the ring.
    pub fn list_frame_boundaries(&self, offsets: Range<u64>, max_bytes: u64) -> Vec<u64> {
        let index = &self.index.0;
        let count_below = |offset| index.partition_point(|boundary| boundary.link.offset < offset);
        let first = count_below(offsets.start);
        let Some(start) = index.get(first).map(|boundary| boundary.link.offset) else {
            return Vec::new();
        };
        let end = offsets.end.min(start + max_bytes).min(self.ring.get_cycle_end(start));
        let boundaries = index.iter().take(count_below(end) + 1).skip(first);
        boundaries.map(|boundary| boundary.link.offset).collect()
    }

    /// Approximately where the log ends once the queue is written.
    pub fn queued_end_offset(&self) -> u64 {
        self.index.end_link().offset + self.queued_bytes as u64
    }

    fn pop_change_if(&mut self, predicate: impl FnOnce(&LogChange) -> bool) -> Option<LogChange> {
        let change = self.queue.pop_front_if(|change| predicate(change))?;
        self.queued_bytes -= change.max_encoded_bytes();
        match &change {
            LogChange::AppendRange(range) => self.header.last = range.last_position(),
            LogChange::HardState(hard_state) => self.header.hard_state = *hard_state,
            LogChange::Append(_) | LogChange::Install(_) => unreachable!("it is never queued"),
        }
        Some(change)
    }

    /// The first frame of an incarnation has no changes; it states what recovery found.
    fn is_opening(&self) -> bool {
        self.header.frame_number == 0
    }

    fn max_frame_length(&self) -> usize {
        FRAME_OVERHEAD_BYTES + self.queued_bytes.min(MAX_CHANGE_BYTES)
    }

    /// Whether the ring has space for the next frame.
    pub fn has_space(&self) -> bool {
        let end_offset = self.index.end_link().offset + self.max_frame_length() as u64;
        let used_bytes = self.ring.get_next_offset(end_offset) - self.start_offset();
        let recovery_bytes = if self.is_opening() { 0 } else { RECOVERY_RESERVE_BYTES };
        used_bytes + recovery_bytes + INSTALL_RESERVE_BYTES <= self.ring.size_bytes
    }

    /// Writes queued changes as one frame, if no write is in flight and the ring has space.
    pub fn submit_changes(&mut self, io: &mut IoQueue) {
        let is_ready = self.in_flight.is_none() && self.reset.is_none() && self.has_space();
        if is_ready && (self.is_opening() || !self.queue.is_empty()) {
            let max_length = self.max_frame_length();
            let (mut changes, mut free_bytes) = (Vec::new(), MAX_CHANGE_BYTES);
            while let Some(change) =
                self.pop_change_if(|next| next.max_encoded_bytes() <= free_bytes)
            {
                free_bytes -= change.max_encoded_bytes();
                changes.push(change);
            }
            self.write_frame(io, &changes, max_length);
        }
    }

    fn write_frame(&mut self, io: &mut IoQueue, changes: &[LogChange], capacity_bytes: usize) {
        assert!(self.in_flight.is_none(), "a log write is in flight");
        let link = self.index.end_link();
        let write_offset = link.offset - self.tail.len() as u64;
        let mut data = Vec::with_capacity((self.tail.len() + capacity_bytes).next_multiple_of(512));
        data.append(&mut self.tail);
        let checksum = append_frame(
            &mut data,
            self.ring,
            link,
            &self.header,
            self.flushed.end_offset,
            changes,
        );
        let end_offset = self.ring.get_next_offset(write_offset + data.len() as u64);
        let tail_length = (end_offset - io.round_down_to_sector(end_offset)) as usize;
        self.tail.extend_from_slice(&data[data.len() - tail_length..]);
        io.submit_write(self.ring.to_disk_offset(write_offset), data, Purpose::LogWrite);
        io.mark_crash_point(CrashPoint::LogWriteSubmitted);

        let FrameHeader { hard_state, last, .. } = self.header;
        let next_link = FrameLink { offset: end_offset, previous_checksum: checksum };
        self.index.push_frame(changes, last.lsn, next_link);
        let version = LogVersion(
            self.version.0 - self.queue.iter().map(LogChange::count_versions).sum::<u64>(),
        );
        self.in_flight =
            Some(LogPrefix { state: FlushedState { version, hard_state, last }, end_offset });
        self.header.frame_number += 1;
    }

    pub fn complete_write(&mut self) {
        self.written = self.in_flight.take().expect("no log write is in flight");
    }

    /// Drops all entries and continues at `position`. The next manifest commits this.
    pub fn reset_to(&mut self, position: LogPosition) {
        while self.pop_change_if(|_| true).is_some() {}
        self.header.last = position;
        self.version.0 += 1;
        self.reset = Some(Reset::Requested);
    }

    pub fn is_resetting(&self) -> bool {
        self.reset.is_some()
    }

    /// Requires that the first queued change is a range that starts at or below `lsn`.
    fn drop_entries_up_to(&mut self, lsn: Lsn) {
        let Some(LogChange::AppendRange(range)) = self.pop_change_if(|_| true) else {
            unreachable!("the first queued change is not a range")
        };
        if let Some(remainder) = range.slice_after(lsn).map(LogChange::AppendRange) {
            self.header.last.lsn = lsn;
            self.queued_bytes += remainder.max_encoded_bytes();
            self.queue.push_front(remainder);
        }
    }

    /// Chooses the start of the log for a manifest whose tree holds the entries up to `checkpoint`.
    pub fn prepare_start(&mut self, log: &Log, checkpoint: Lsn, retained_bytes: u64) -> LogStart {
        let end_link = self.index.end_link();
        // If the checkpoint is ahead of the frames, it replaces them as a snapshot does. Waiting
        // for its entries to be written could deadlock on a full ring.
        let is_checkpointed =
            |change: &LogChange| change.kept_lsn().is_some_and(|lsn| lsn < checkpoint);
        if let Some(index) = self.queue.iter().rposition(is_checkpointed) {
            (0..index).for_each(|_| _ = self.pop_change_if(|_| true));
            self.drop_entries_up_to(checkpoint);
            self.reset = Some(Reset::Requested);
        }
        if self.reset.is_some() {
            while self.pop_change_if(|change| change.kept_lsn().is_none()).is_some() {}
            self.index = FrameIndex::new(end_link, self.header.last.lsn);
            self.reset = Some(Reset::Committing);
        }
        let max_offset = end_link.offset.saturating_sub(retained_bytes);
        let Boundary { link, lsn } = self.index.find_boundary(checkpoint, max_offset);
        let term = log.get_term(lsn).expect("the log starts before its retained entries");
        LogStart {
            link,
            base: LogPosition { term, lsn },
            min_end_offset: end_link.offset,
            hard_state: self.header.hard_state,
        }
    }

    /// Returns false if a reset was requested after `prepare_start`, which makes the manifest
    /// obsolete. If the manifest is that of a reset, writes the frame that refers to it.
    pub fn handle_manifest_flushed(&mut self, io: &mut IoQueue, manifest: Extent) -> bool {
        if self.reset == Some(Reset::Committing) {
            self.write_frame(io, &[LogChange::Install(manifest)], FRAME_OVERHEAD_BYTES);
        }
        self.reset != Some(Reset::Requested)
    }

    /// Releases the space before `start`, whose manifest is durable.
    pub fn commit_start(&mut self, start: &LogStart) {
        let boundaries = &mut self.index.0;
        boundaries.drain(..boundaries.partition_point(|next| next.link.offset < start.link.offset));
        self.reset.take_if(|reset| *reset == Reset::Committing);
    }
}
