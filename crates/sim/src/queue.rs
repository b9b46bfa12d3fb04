//! The virtual clock and its pending events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flushline_protocol::Timestamp;

/// Events with equal times leave in the order in which they were added.
pub struct EventQueue<E> {
    now: Timestamp,
    /// Time, sequence number and slot. Events are large, so the heap does not move them.
    keys: BinaryHeap<Reverse<(Timestamp, u64, usize)>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<usize>,
    event_count: u64,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self {
            now: Timestamp(0),
            keys: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            event_count: 0,
        }
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn push_event(&mut self, time: Timestamp, event: E) {
        assert!(time >= self.now, "time is in the past");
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
