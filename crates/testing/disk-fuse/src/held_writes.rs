//! Delays the replies to asynchronous writes, so that the commands that do not wait for them show.
//!
//! A write is in flight until its reply is sent, and the program cannot learn of its completion any
//! earlier. So every command that arrives meanwhile is certainly concurrent with it. An early reply only
//! hides states, and never adds one.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::ReplyWrite;
use parking_lot::{Condvar, Mutex, MutexGuard};

const MIN_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteProgress {
    /// The write that the disk's observer saw last has not completed.
    Held,
    /// All held writes complete. Their replies follow this event.
    Released,
}

pub struct HeldWrites {
    /// The sectors of each, as a byte range, with its reply and length.
    writes: Vec<(Range<u64>, ReplyWrite, u32)>,
    observer: Box<dyn FnMut(WriteProgress) + Send>,
    first_delay: Duration,
    release_count: u32,
    deadline: Option<Instant>,
    is_closed: bool,
}

/// Releases the writes when they are due.
pub struct WriteHolder(Arc<(Mutex<HeldWrites>, Condvar)>);

impl WriteHolder {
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
        let holder = Self(shared.clone());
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
    /// No write is released while the guard exists.
    pub(crate) fn release_overlapping(&self, bytes: &Range<u64>) -> MutexGuard<'_, HeldWrites> {
        let mut held = self.0.0.lock();
        if held.writes.iter().any(|(other, ..)| other.start < bytes.end && bytes.start < other.end)
        {
            held.release_writes();
        }
        held
    }

    pub(crate) fn hold_write(
        &self,
        mut held: MutexGuard<'_, HeldWrites>,
        sectors: Range<u64>,
        reply: ReplyWrite,
        length: u32,
    ) {
        (held.observer)(WriteProgress::Held);
        held.writes.push((sectors, reply, length));
        let delay = MIN_DELAY.max(held.first_delay / held.release_count.saturating_add(1));
        held.deadline.get_or_insert_with(|| Instant::now() + delay);
        self.0.1.notify_one();
    }
}

impl Drop for WriteHolder {
    fn drop(&mut self) {
        self.0.0.lock().is_closed = true;
        self.0.1.notify_one();
    }
}

impl HeldWrites {
    fn release_writes(&mut self) {
        (self.observer)(WriteProgress::Released);
        self.writes.drain(..).for_each(|(_, reply, length)| reply.written(length));
        (self.deadline, self.release_count) = (None, self.release_count.saturating_add(1));
    }
}
