//! Completes commands inside the server process while the drive has no fault, because waking the
//! host costs far more than the commands do.
//!
//! Under the host's lease, a write completes once it is in the ring, and a flush or a FUA write once
//! its latency has passed and its completion is in the ring. Nothing completes before it is published, so the
//! host's model sees exactly the trace that the server saw. The host revokes the lease before any
//! fault, and takes over the flushes in flight. While it waits for a large window of pending writes,
//! it grants a lease for writes only.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use flushline_device::{AsyncDevice, AsyncFileDevice, FileDevice};
use flushline_disk::{IoCommand, IoCompletion, IoId, IoRequest};
use flushline_random::Random;
use memmap2::Mmap;
use rangemap::RangeSet;
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
    timerfd_create, timerfd_settime,
};
use serde::{Deserialize, Serialize};

use crate::DriveConfig;
use crate::channel::append_message;
use crate::ring::{Delegation, Lease, Ring};

/// With more commands in a batch or flushes in flight, a batch goes through the socket.
const MAX_COMMAND_COUNT: usize = 4096;
/// The ring always keeps this much space for each flush in flight.
const MAX_FLUSH_COMPLETION_BYTES: usize = 64;
/// The host serves this many misses of the page cache, so that a warm base starts no reader thread. After
/// them the base counts as cold, and the reader gets all its reads.
const MAX_HOSTED_MISSES: usize = 64;

/// A read of the base from this size on shares the pages of the page cache. A copy would need new pages, whose
/// faults take the server longer than indexing the table in them.
const MIN_MAPPED_BYTES: usize = 256 << 10;

/// The host's first message. The ring's file precedes it.
#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub config: DriveConfig,
    pub capacity_bytes: u64,
    pub base_path: Option<PathBuf>,
    /// The byte ranges that may differ from the base.
    pub changed_ranges: Vec<Range<u64>>,
}

/// A message in the ring: first the submissions happened, then the completions.
#[derive(Serialize, Deserialize)]
pub struct RingEntry<R = IoRequest> {
    /// From [`read_monotonic_clock`].
    pub time: Duration,
    pub submitted: Vec<R>,
    pub completed: Vec<IoId>,
}

/// A flush or a FUA write.
struct TimedFlush {
    id: IoId,
    due: Duration,
    lease: Lease,
}

pub struct FastPath {
    config: DriveConfig,
    capacity_bytes: u64,
    random: Random,
    ring: Ring,
    buffer: Vec<u8>,
    timer: OwnedFd,
    flushes: Vec<TimedFlush>,
    /// The writes in flight through the socket. Only the host can check others against them.
    hosted_writes: HashSet<IoId>,
    /// The byte ranges of the FUA writes in flight through the ring, also after the host has taken them over.
    fua_ranges: BTreeMap<IoId, Range<u64>>,
    base_file: Option<File>,
    /// Absent if the address space is limited.
    mapped_base: Option<Bytes>,
    /// Reads what the page cache lacks. The host would read one range at a time, and complete no
    /// other command meanwhile.
    pub base_reader: Option<AsyncFileDevice>,
    hosted_miss_count: usize,
    changed_ranges: RangeSet<u64>,
}

pub fn read_monotonic_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the clock is not negative")
}

impl FastPath {
    pub fn new(greeting: Greeting, ring: Ring) -> io::Result<Self> {
        let base_device =
            greeting.base_path.as_deref().map(FileDevice::open_read_only).transpose()?;
        let base_file = greeting.base_path.map(File::open).transpose()?;
        #[expect(unsafe_code)]
        // SAFETY: a base is never written or truncated.
        let mapped_base = base_file.as_ref().and_then(|file| unsafe { Mmap::map(file) }.ok());
        Ok(Self {
            config: greeting.config,
            capacity_bytes: greeting.capacity_bytes,
            random: Random::new(greeting.config.seed),
            ring,
            buffer: Vec::new(),
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            flushes: Vec::new(),
            hosted_writes: HashSet::new(),
            fua_ranges: BTreeMap::new(),
            base_file,
            mapped_base: mapped_base.map(Bytes::from_owner),
            base_reader: base_device.map(AsyncFileDevice::start).transpose()?,
            hosted_miss_count: 0,
            changed_ranges: greeting.changed_ranges.into_iter().collect(),
        })
    }

    /// Readable when a flush is due.
    pub fn timer(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }

    /// Removes the requests that need no host. The caller sends the rest.
    pub fn submit_batch(
        &mut self,
        requests: &mut Vec<IoRequest>,
        completions: &mut Vec<IoCompletion>,
    ) -> io::Result<()> {
        self.changed_ranges.extend(requests.iter().filter_map(get_written_range));
        if let Some(lease) = self.ring.get_lease() {
            self.publish_writes_and_flushes(lease, requests, completions)?;
            self.serve_base_reads(requests, completions)?;
        }
        self.hosted_writes
            .extend(requests.iter().filter(|request| is_write(request)).map(|request| request.id));
        Ok(())
    }

    pub fn handle_host_completion(&mut self, id: IoId) {
        self.hosted_writes.remove(&id);
        self.fua_ranges.remove(&id);
    }

    /// Leaves the first misses of the page cache in `requests`.
    fn serve_base_reads(
        &mut self,
        requests: &mut Vec<IoRequest>,
        completions: &mut Vec<IoCompletion>,
    ) -> io::Result<()> {
        let reads = requests.extract_if(.., |request| self.is_base_read(&request.command));
        let mut cold_reads = Vec::new();
        for request in Vec::from_iter(reads) {
            // An attempt that misses starts the device read on this thread, at the cost of several hits.
            if self.hosted_miss_count == MAX_HOSTED_MISSES {
                cold_reads.push(request);
            } else if let Some(data) = self.read_page_cache(&request.command) {
                completions.push(IoCompletion { id: request.id, result: Ok(data) });
            } else {
                self.hosted_miss_count += 1;
                requests.push(request);
            }
        }
        let reader = self.base_reader.as_mut();
        reader.map_or(Ok(()), |reader| reader.submit_batch(&mut cold_reads, completions))
    }

    pub fn complete_due_flushes(&mut self, completions: &mut Vec<IoCompletion>) -> io::Result<()> {
        let time = read_monotonic_clock();
        let due_flushes: Vec<_> = self.flushes.extract_if(.., |flush| flush.due <= time).collect();
        for &TimedFlush { id, lease, .. } in &due_flushes {
            // If the lease has ended, the host completes the flush.
            if self.publish_entry(
                lease,
                &RingEntry { time, submitted: vec![], completed: vec![id] },
                0,
            ) {
                self.fua_ranges.remove(&id);
                completions.push(IoCompletion { id, result: Ok(Bytes::new()) });
            }
        }
        if due_flushes.is_empty() { Ok(()) } else { self.arm_timer() }
    }

    /// Takes all writes and flushes of the batch or none, so that their order is preserved.
    fn publish_writes_and_flushes(
        &mut self,
        lease: Lease,
        requests: &mut Vec<IoRequest>,
        completions: &mut Vec<IoCompletion>,
    ) -> io::Result<()> {
        let is_traced =
            |request: &IoRequest| is_write(request) || request.command == IoCommand::Flush;
        let submitted: Vec<_> = requests.iter().filter(|request| is_traced(request)).collect();
        if submitted.is_empty() || !self.can_complete(&submitted) {
            return Ok(());
        }
        let writes = submitted.iter().filter(|request| !waits_for_medium(request));
        let completed: Vec<IoId> = writes.map(|request| request.id).collect();
        let (time, new_flush_count) = (read_monotonic_clock(), submitted.len() - completed.len());
        if new_flush_count > 0 && !lease.has_delegation(Delegation::WritesAndFlushes) {
            return Ok(());
        }
        let reserved_bytes = (self.flushes.len() + new_flush_count) * MAX_FLUSH_COMPLETION_BYTES;
        if !self.publish_entry(lease, &RingEntry { time, submitted, completed }, reserved_bytes) {
            return Ok(());
        }
        for request @ IoRequest { id, .. } in requests.extract_if(.., |request| is_traced(request))
        {
            if waits_for_medium(&request) {
                self.fua_ranges.extend(get_written_range(&request).map(|range| (id, range)));
                let due = time + self.config.flush_latency.sample_duration(&mut self.random);
                self.flushes.push(TimedFlush { id, due, lease });
            } else {
                completions.push(IoCompletion { id, result: Ok(Bytes::new()) });
            }
        }
        if new_flush_count == 0 { Ok(()) } else { self.arm_timer() }
    }

    /// Returns whether the model is certain to accept `requests`.
    fn can_complete(&self, requests: &[&IoRequest]) -> bool {
        let mut ranges: Vec<_> = requests.iter().copied().filter_map(get_written_range).collect();
        ranges.extend(self.fua_ranges.values().cloned());
        ranges.sort_unstable_by_key(|range| range.start);
        self.hosted_writes.is_empty()
            && self.flushes.len() + requests.len() <= MAX_COMMAND_COUNT
            && ranges.is_sorted_by(|left, right| left.end <= right.start)
            && requests.iter().all(|request| self.is_valid(&request.command))
    }

    fn is_valid(&self, command: &IoCommand) -> bool {
        command.validate(self.config.atomic_unit, self.capacity_bytes).is_ok()
    }

    fn publish_entry(
        &mut self,
        lease: Lease,
        entry: &RingEntry<&IoRequest>,
        reserved_bytes: usize,
    ) -> bool {
        self.buffer.clear();
        append_message(&mut self.buffer, entry);
        self.ring.has_space(self.buffer.len() + reserved_bytes)
            && self.ring.publish_bytes(lease, &self.buffer)
    }

    /// Also clears the timer's readiness. An expiry of zero disarms it.
    fn arm_timer(&self) -> io::Result<()> {
        let due = self.flushes.iter().map(|flush| flush.due).min().unwrap_or_default();
        let it_value = due.try_into().map_err(io::Error::other)?;
        timerfd_settime(
            &self.timer,
            TimerfdTimerFlags::ABSTIME,
            &Itimerspec { it_interval: Default::default(), it_value },
        )?;
        Ok(())
    }

    /// Whether `command` reads only bytes that equal those of the base.
    fn is_base_read(&self, command: &IoCommand) -> bool {
        let &(IoCommand::Read { offset, length } | IoCommand::DirectRead { offset, length }) =
            command
        else {
            return false;
        };
        self.base_file.is_some()
            && self.is_valid(command)
            && !self.changed_ranges.overlaps(&(offset..offset + u64::from(length)))
    }

    /// Serves a read of the base from the page cache, without blocking.
    fn read_page_cache(&self, command: &IoCommand) -> Option<Bytes> {
        let (
            &(IoCommand::Read { offset, length } | IoCommand::DirectRead { offset, length }),
            Some(file),
        ) = (command, &self.base_file)
        else {
            return None;
        };
        let range = offset as usize..offset as usize + length as usize;
        match &self.mapped_base {
            // The last byte stands for the range. Any page that is missing is read when it is accessed.
            Some(base) if range.len() >= MIN_MAPPED_BYTES && range.end <= base.len() => {
                read_without_blocking(file, range.end as u64 - 1, 1).map(|_| base.slice(range))
            }
            _ => read_without_blocking(file, offset, range.len()),
        }
    }
}

fn read_without_blocking(file: &File, offset: u64, length: usize) -> Option<Bytes> {
    let mut data = vec![0; length];
    let result =
        match preadv2(file, &mut [IoSliceMut::new(&mut data)], offset, ReadWriteFlags::NOWAIT) {
            Err(Errno::OPNOTSUPP) if is_in_memory(file) => {
                rustix::io::pread(file, &mut data, offset)
            }
            result => result,
        };
    (result == Ok(length)).then(|| data.into())
}

/// tmpfs never blocks, but rejects `RWF_NOWAIT`.
fn is_in_memory(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|status| status.f_type == libc::TMPFS_MAGIC)
}

fn waits_for_medium(request: &IoRequest) -> bool {
    matches!(request.command, IoCommand::Flush | IoCommand::Write { fua: true, .. })
}

fn is_write(request: &IoRequest) -> bool {
    matches!(request.command, IoCommand::Write { .. })
}

fn get_written_range(request: &IoRequest) -> Option<Range<u64>> {
    let IoCommand::Write { offset, data, .. } = &request.command else { return None };
    Some(*offset..offset.saturating_add(data.len() as u64)).filter(|range| !range.is_empty())
}
