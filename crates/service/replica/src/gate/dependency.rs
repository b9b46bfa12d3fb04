//! What a message waits for at the gate.

use flushline_consensus::ExecutedPosition;
use flushline_faults::Mutant;
use flushline_protocol::Lsn;

/// Ordered so that the maximum of two dependencies implies both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    /// The message reveals no unsaved state.
    None,
    /// This entry of the leader's log must be saved first.
    Entry(Lsn),
}

impl Dependency {
    pub fn drop_if_active(self, mutant: Mutant) -> Self {
        if mutant.is_active() { Self::None } else { self }
    }

    /// Returns the index of the entry among those above `frontier`, or `None` if it is saved.
    pub(super) fn get_index_above(self, frontier: Lsn) -> Option<usize> {
        let Self::Entry(lsn) = self else { return None };
        Some(lsn.0.checked_sub(frontier.0 + 1)? as usize)
    }
}

impl From<ExecutedPosition> for Dependency {
    fn from(position: ExecutedPosition) -> Self {
        Self::Entry(position.lsn)
    }
}
