//! The mutations of one session whose reply records one shard must keep.
//!
//! Each unresolved request pins one entry: the lowest of its own and those that any of its attempts
//! named in `after`. The window starts at the lowest pinned entry.

use std::collections::{BTreeSet, VecDeque};

use flushline_protocol::{LogPosition, MAX_UNACKNOWLEDGED_MUTATIONS, Sequence};

#[derive(Default)]
pub(crate) struct MutationWindow {
    entries: VecDeque<Entry>,
    /// The unresolved provisional mutations, in the order of their first execution.
    pub(crate) replay_order: BTreeSet<(LogPosition, Sequence)>,
    /// Reads of a directory with a stripe on this shard, each waiting for `replay_order` up to the key.
    pub(crate) stripe_readers: VecDeque<((LogPosition, Sequence), Sequence)>,
    /// The mutations that are being cancelled. Nothing else is sent meanwhile: a replay that skipped
    /// a lost mutation would let a delayed attempt of a cancelled one execute after it.
    pub(crate) cancelled_count: usize,
    /// A loss has changed what the requests must name. The session's timer sends them again.
    pub(crate) needs_resend: bool,
}

struct Entry {
    sequence: Sequence,
    pin_count: u32,
}

impl MutationWindow {
    pub(crate) fn first_sequence(&self) -> Option<Sequence> {
        self.entries.front().map(|entry| entry.sequence)
    }

    /// Appends a mutation, pinned by itself.
    pub(crate) fn push_mutation(&mut self, sequence: Sequence) {
        self.entries.push_back(Entry { sequence, pin_count: 1 });
    }

    /// Returns a read that no longer waits for a provisional mutation on this shard.
    pub(crate) fn pop_stripe_reader(&mut self) -> Option<Sequence> {
        let first = self.replay_order.first();
        Some(self.stripe_readers.pop_front_if(|(last, _)| first.is_none_or(|key| key > last))?.1)
    }

    /// Whether the shard has room for the reply record of `sequence`. Sending beyond the limit
    /// could fill the shard's quota while the mutation that holds the window back is still unsent.
    pub(crate) fn is_within_limit(&self, sequence: Sequence) -> bool {
        let first_excess = self.entries.get(MAX_UNACKNOWLEDGED_MUTATIONS.get());
        first_excess.is_none_or(|entry| sequence < entry.sequence)
    }

    pub(crate) fn add_pin(&mut self, sequence: Sequence) {
        let index = self.find_index(sequence);
        self.entries[index].pin_count += 1;
    }

    /// Returns the mutations that are within the limit now and were not before.
    pub(crate) fn remove_pin(&mut self, sequence: Sequence) -> Vec<Sequence> {
        let index = self.find_index(sequence);
        self.entries[index].pin_count -= 1;
        let mut admitted = Vec::new();
        while self.entries.front().is_some_and(|entry| entry.pin_count == 0) {
            let first_excess = self.entries.get(MAX_UNACKNOWLEDGED_MUTATIONS.get());
            admitted.extend(first_excess.map(|entry| entry.sequence));
            self.entries.pop_front();
        }
        admitted
    }

    fn find_index(&self, sequence: Sequence) -> usize {
        let result = self.entries.binary_search_by_key(&sequence, |entry| entry.sequence);
        result.expect("an unresolved request pins every mutation that it names")
    }
}
