//! Delays the replies to asynchronous writes, so that the commands that do not wait for them show.
//!
//! A write is in flight until its reply is sent, and the program cannot learn of its completion any
//! earlier. So every command that arrives meanwhile is certainly concurrent with it. An early reply only
//! hides states, and never adds one.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

const MIN_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteProgress {
    /// The write that the disk's observer saw last has not completed.
    Held,
    /// All held writes complete. Their replies follow this event.
    Released,
}

/// Ends a write and sends its reply.
type Completion = Box<dyn FnOnce() + Send>;

pub struct HeldWrites {
    /// The sectors of each, as a byte range.
    writes: Vec<(Range<u64>, Completion)>,
    observer: Box<dyn FnMut(WriteProgress) + Send>,
    first_delay: Duration,
    release_count: u32,
    deadline: Option<Instant>,
    is_closed: bool,
}

/// Releases the writes when they are due.
pub struct WriteHolder {
    shared: Arc<(Mutex<HeldWrites>, Condvar)>,
    /// Whether every writer is known to continue before its reply.
    pub(crate) holds_all_writes: bool,
}

impl WriteHolder {
    /// Holds every write for a millisecond. The loop device must use direct I/O.
    pub fn start_for_loop_device(
        observer: impl FnMut(WriteProgress) + Send + 'static,
    ) -> io::Result<Self> {
        let mut holder = Self::start(Duration::ZERO, observer)?;
        holder.holds_all_writes = true;
        Ok(holder)
    }

    /// Holds the writes whose threads do not wait for them.
    ///
    /// The Nth group of writes is held for `first_delay` divided by N, and at least for a millisecond.
    /// So a short workload shows its concurrency even on a busy machine, and a long one stays fast.
    pub fn start(
        first_delay: Duration,
        observer: impl FnMut(WriteProgress) + Send + 'static,
    ) -> io::Result<Self> {
        let writes = HeldWrites {
            writes: Vec::new(),
            observer: Box::new(observer),
            first_delay,
            release_count: 0,
            deadline: None,
            is_closed: false,
        };
        let shared = Arc::new((Mutex::new(writes), Condvar::new()));
        let holder = Self { shared: shared.clone(), holds_all_writes: false };
        std::thread::Builder::new().name("held-writes".into()).spawn(move || {
            let (mut writes, has_changed) = (shared.0.lock(), &shared.1);
            while !writes.is_closed {
                match writes.deadline {
                    Some(deadline) if deadline <= Instant::now() => writes.release_writes(),
                    Some(deadline) => _ = has_changed.wait_until(&mut writes, deadline),
                    None => has_changed.wait(&mut writes),
                }
            }
        })?;
        Ok(holder)
    }

    /// Releases the writes if one overlaps `bytes`, because the model gives such commands no order.
    /// No write is released while the guard exists. A release locks the disk, so the caller must not.
    pub(crate) fn release_overlapping(&self, bytes: &Range<u64>) -> MutexGuard<'_, HeldWrites> {
        let mut held = self.shared.0.lock();
        if held.writes.iter().any(|(other, _)| other.start < bytes.end && bytes.start < other.end) {
            held.release_writes();
        }
        held
    }

    pub(crate) fn hold_write(
        &self,
        mut held: MutexGuard<'_, HeldWrites>,
        sectors: Range<u64>,
        complete: impl FnOnce() + Send + 'static,
    ) {
        (held.observer)(WriteProgress::Held);
        held.writes.push((sectors, Box::new(complete)));
        let delay = MIN_DELAY.max(held.first_delay / held.release_count.saturating_add(1));
        held.deadline.get_or_insert_with(|| Instant::now() + delay);
        self.shared.1.notify_one();
    }
}

impl Drop for WriteHolder {
    fn drop(&mut self) {
        self.shared.0.lock().is_closed = true;
        self.shared.1.notify_one();
    }
}

impl HeldWrites {
    fn release_writes(&mut self) {
        (self.observer)(WriteProgress::Released);
        self.writes.drain(..).for_each(|(_, complete)| complete());
        (self.deadline, self.release_count) = (None, self.release_count.saturating_add(1));
    }
}
