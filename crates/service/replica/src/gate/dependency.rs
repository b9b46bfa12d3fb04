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

    /// Returns `None` if the dependency is saved at `frontier`.
    pub(super) fn get_lsn_above(self, frontier: Lsn) -> Option<Lsn> {
        let Self::Entry(lsn) = self else { return None };
        (lsn > frontier).then_some(lsn)
    }
}

impl From<ExecutedPosition> for Dependency {
    fn from(position: ExecutedPosition) -> Self {
        Self::Entry(position.lsn)
    }
}
