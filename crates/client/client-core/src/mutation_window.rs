//! The mutations of one session whose reply records one shard must keep.
//!
//! Each unresolved request pins its own entry and those that any of its attempts named in `after`, but
//! a retransmission unpins the saved ones. The window starts at the lowest pinned entry. Once half of
//! it is unpinned, it also drops entries behind pinned ones, so that a few calls that wait for another
//! shard's outage do not stop the others.

use std::collections::VecDeque;

use flushline_protocol::{
    LogPosition, MAX_ACKNOWLEDGEMENT_EXCEPTIONS, MAX_UNACKNOWLEDGED_MUTATIONS,
    SelectiveAcknowledgement, Sequence,
};

use crate::small_deque::SmallDeque;

#[derive(Default)]
pub(crate) struct MutationWindow {
    entries: SmallDeque<Entry, 3>,
    unpinned_count: usize,
    /// Follows the highest entry that was dropped.
    dropped_below: Sequence,
    /// The unresolved provisional mutations, in the order of their first execution.
    pub(crate) replay_order: SmallDeque<(LogPosition, Sequence), 2>,
    /// Reads of a directory with a stripe on this shard, each waiting for `replay_order` up to the key.
    pub(crate) stripe_readers: VecDeque<((LogPosition, Sequence), Sequence)>,
    /// The mutations that are being cancelled. Nothing else is sent meanwhile: a replay that skipped
    /// a lost mutation would let a delayed attempt of a cancelled one execute after it.
    pub(crate) cancelled_count: usize,
    /// A loss has changed what the requests must name. The session's timer sends them again.
    pub(crate) needs_resend: bool,
}

#[derive(Clone, Copy)]
struct Entry {
    sequence: Sequence,
    pin_count: u32,
    /// A provisional mutation has succeeded for good. A request that names it then executes in the same
    /// way whether the shard has its record or an acknowledgement.
    is_saved: bool,
}

impl MutationWindow {
    pub(crate) fn first_sequence(&self) -> Option<Sequence> {
        self.entries.first().map(|entry| entry.sequence)
    }

    /// Returns `None` if no entry was dropped behind the first one.
    pub(crate) fn build_selective_acknowledgement(&self) -> Option<Box<SelectiveAcknowledgement>> {
        if self.first_sequence()? >= self.dropped_below {
            return None;
        }
        let (below, sequences) =
            (self.dropped_below, self.entries.iter().map(|entry| entry.sequence));
        let exceptions = Vec::from_iter(sequences.take_while(|&sequence| sequence < below));
        Some(Box::new(SelectiveAcknowledgement { below, exceptions }))
    }

    /// Appends a mutation, pinned by itself.
    pub(crate) fn push_mutation(&mut self, sequence: Sequence) {
        self.entries.push_back(Entry { sequence, pin_count: 1, is_saved: false });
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

    pub(crate) fn mark_saved(&mut self, sequence: Sequence) {
        let index = self.find_index(sequence);
        self.entries[index].is_saved = true;
    }

    pub(crate) fn is_saved(&self, sequence: Sequence) -> bool {
        self.entries[self.find_index(sequence)].is_saved
    }

    pub(crate) fn add_pin(&mut self, sequence: Sequence) {
        let index = self.find_index(sequence);
        self.entries[index].pin_count += 1;
    }

    /// Returns the mutations that are within the limit now and were not before.
    pub(crate) fn remove_pin(&mut self, sequence: Sequence) -> Vec<Sequence> {
        let index = self.find_index(sequence);
        self.entries[index].pin_count -= 1;
        self.unpinned_count += usize::from(self.entries[index].pin_count == 0);
        let limit = MAX_UNACKNOWLEDGED_MUTATIONS.get();
        let (mut admitted, mut index) = (Vec::new(), 0);
        while let Some(&Entry { sequence, pin_count, .. }) = self.entries.get(index)
            && (index == 0 || self.unpinned_count >= limit / 2)
            && index <= MAX_ACKNOWLEDGEMENT_EXCEPTIONS.min(limit / 2)
        {
            if pin_count > 0 {
                index += 1;
                continue;
            }
            admitted.extend(self.entries.get(limit).map(|entry| entry.sequence));
            self.entries.remove(index);
            self.unpinned_count -= 1;
            self.dropped_below = self.dropped_below.max(Sequence(sequence.0 + 1));
        }
        admitted
    }

    fn find_index(&self, sequence: Sequence) -> usize {
        if self.first_sequence() == Some(sequence) {
            return 0;
        }
        let result = self.entries.binary_search_by_key(&sequence, |entry| entry.sequence);
        result.expect("an unresolved request pins every mutation that it names")
    }
}
