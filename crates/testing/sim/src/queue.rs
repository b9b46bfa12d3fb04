//! The virtual clock and its pending events.
//!
//! A livelock or a message storm would keep the clock from ever reaching a timeout. The queue
//! panics instead, which fails the seed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use flushline_protocol::Timestamp;

use crate::failures::HANG_PREFIX;
use crate::watchdog::report_progress;

/// Far more than the hardware of a real cluster could handle in one `RATE_WINDOW`.
const MAX_POLLS_PER_WINDOW: u32 = 2_000_000;
const RATE_WINDOW: Duration = Duration::from_millis(10);
const MAX_PENDING_EVENTS: usize = 2_000_000;

/// Events with equal times leave in the order in which they were added.
pub struct EventQueue<E> {
    now: Timestamp,
    /// Time, sequence number and slot. Events are large, so the heap does not move them.
    keys: BinaryHeap<Reverse<(Timestamp, u64, usize)>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<usize>,
    event_count: u64,
    window_end: Timestamp,
    window_poll_count: u32,
    window_first_event: u64,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self {
            now: Timestamp(0),
            keys: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            event_count: 0,
            window_end: Timestamp(0),
            window_poll_count: 0,
            window_first_event: 0,
        }
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn push_event(&mut self, time: Timestamp, event: E) {
        assert!(time >= self.now, "time is in the past");
        assert!(
            self.keys.len() < MAX_PENDING_EVENTS,
            "{HANG_PREFIX}message storm: {MAX_PENDING_EVENTS} events are pending at {:?}",
            self.now - Timestamp(0)
        );
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.event_count += 1;
        self.keys.push(Reverse((time, self.event_count, slot)));
    }

    /// Moves the clock to the next event and returns it, or else moves the clock to `deadline`.
    pub fn pop_event(&mut self, deadline: Timestamp) -> Option<E> {
        self.count_poll();
        match self.keys.peek() {
            Some(&Reverse((time, _, slot))) if time <= deadline => {
                self.keys.pop();
                self.free_slots.push(slot);
                self.now = time;
                self.slots[slot].take()
            }
            _ => {
                self.now = self.now.max(deadline);
                None
            }
        }
    }

    fn count_poll(&mut self) {
        report_progress();
        if self.now >= self.window_end {
            (self.window_end, self.window_poll_count) = (self.now + RATE_WINDOW, 0);
            self.window_first_event = self.event_count;
        }
        self.window_poll_count += 1;
        assert!(
            self.window_poll_count < MAX_POLLS_PER_WINDOW,
            "{}livelock: {MAX_POLLS_PER_WINDOW} steps within {RATE_WINDOW:?} of virtual time at {:?}",
            // Polls that find no event are a loop in the harness.
            if self.event_count - self.window_first_event > u64::from(MAX_POLLS_PER_WINDOW / 4) {
                HANG_PREFIX
            } else {
                ""
            },
            self.now - Timestamp(0)
        );
    }
}

/// Keeps one live event in the queue for a deadline that changes often.
#[derive(Default)]
pub struct Timer(Option<Timestamp>);

impl Timer {
    /// Makes the timer expire no later than `time`.
    pub fn arm<E>(&mut self, queue: &mut EventQueue<E>, time: Timestamp, event: E) {
        if self.0.is_none_or(|armed_time| time < armed_time) {
            self.0 = Some(time);
            queue.push_event(time, event);
        }
    }

    /// Returns whether the timer's event at `now` is live, and if so disarms the timer.
    pub fn take_expiry(&mut self, now: Timestamp) -> bool {
        self.0.take_if(|armed_time| *armed_time == now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catch_panic;

    /// Each event causes `successor_count` more after `delay`.
    fn run_for_one_second(successor_count: usize, delay: Duration) -> Result<(), String> {
        let mut queue = EventQueue::new();
        queue.push_event(Timestamp(0), ());
        catch_panic(|| {
            while queue.pop_event(Timestamp(0) + Duration::from_secs(1)).is_some() {
                (0..successor_count).for_each(|_| queue.push_event(queue.now() + delay, ()));
            }
        })
    }

    #[test]
    fn livelock_and_message_storm_panic_but_a_high_event_rate_does_not() {
        assert!(run_for_one_second(1, Duration::ZERO).unwrap_err().contains("livelock"));
        let error = run_for_one_second(8, Duration::from_millis(20)).unwrap_err();
        assert!(error.contains("message storm"), "{error}");
        assert_eq!(run_for_one_second(1, Duration::from_nanos(400)), Ok(()));
    }
}
