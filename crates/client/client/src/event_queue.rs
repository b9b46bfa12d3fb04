//! The unread events of one watcher. Its memory grows and shrinks with their number.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use flushline_client_core::WatchEvent;
use tokio::sync::Notify;

/// A watcher that falls further behind gets [`WatchEvent::Gap`] instead of the oldest events.
pub const MAX_QUEUED_WATCH_EVENTS: usize = 16_384;

/// An empty queue keeps at most this capacity.
const MAX_IDLE_CAPACITY: usize = 256;

#[derive(Default)]
struct QueueState {
    events: VecDeque<WatchEvent>,
    has_gap: bool,
    is_closed: bool,
}

#[derive(Default)]
struct EventQueue {
    state: Mutex<QueueState>,
    notifier: Notify,
}

impl EventQueue {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("no holder of the queue panics")
    }
}

pub(crate) struct EventSender(Arc<EventQueue>);
pub(crate) struct EventReceiver(Arc<EventQueue>);

pub(crate) fn create_event_queue() -> (EventSender, EventReceiver) {
    let queue = Arc::<EventQueue>::default();
    (EventSender(Arc::clone(&queue)), EventReceiver(queue))
}

impl EventSender {
    pub fn send_event(&self, event: WatchEvent) {
        let mut state = self.0.lock_state();
        if state.events.len() == MAX_QUEUED_WATCH_EVENTS {
            state.events.pop_front();
            state.has_gap = true;
        }
        state.events.push_back(event);
        let is_first = state.events.len() == 1;
        drop(state);
        if is_first {
            self.0.notifier.notify_one();
        }
    }
}

impl Drop for EventSender {
    fn drop(&mut self) {
        self.0.lock_state().is_closed = true;
        self.0.notifier.notify_one();
    }
}

impl EventReceiver {
    /// Returns `None` after the last event of a dropped sender. Dropping the future loses no event.
    pub async fn receive_event(&mut self) -> Option<WatchEvent> {
        loop {
            {
                let mut state = self.0.lock_state();
                if std::mem::take(&mut state.has_gap) {
                    return Some(WatchEvent::Gap);
                } else if !state.events.is_empty() || state.is_closed {
                    return state.events.pop_front();
                }
                state.events.shrink_to(MAX_IDLE_CAPACITY);
            }
            self.0.notifier.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn queue_allocates_only_for_unread_events_and_replaces_the_oldest_by_a_gap() {
        let (sender, mut receiver) = create_event_queue();
        assert_eq!(sender.0.lock_state().events.capacity(), 0);
        (0..MAX_QUEUED_WATCH_EVENTS + 5)
            .for_each(|_| sender.send_event(WatchEvent::Ended(crate::Failure::Evicted)));
        let events = std::iter::from_fn(|| receiver.receive_event().now_or_never().flatten());
        let is_gap = Vec::from_iter(events.map(|event| matches!(event, WatchEvent::Gap)));
        assert_eq!(is_gap, [vec![true], vec![false; MAX_QUEUED_WATCH_EVENTS]].concat());
        assert!(sender.0.lock_state().events.capacity() <= MAX_IDLE_CAPACITY);
        drop(sender);
        assert!(matches!(receiver.receive_event().now_or_never(), Some(None)));
    }
}
