//! Verifies a shard's reports that its prepares are resolved, which let other shards delete decisions.

use std::collections::VecDeque;

use flushline_history::EntryLabel;
use flushline_protocol::{Lsn, TransactionId};
use rustc_hash::FxHashMap;

use super::Entry;

/// A report is sent as soon as its position is saved, so few resolutions follow that position.
const RECENT_RESOLUTION_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct ResolutionAudit {
    unresolved: FxHashMap<TransactionId, Lsn>,
    /// The LSNs of a prepare and of its resolution, in the order of the latter.
    recent: VecDeque<(Lsn, Lsn)>,
}

impl ResolutionAudit {
    pub fn add_entry(&mut self, entry: &Entry) {
        match entry.label {
            EntryLabel::Prepared { transaction, .. } => {
                _ = self.unresolved.insert(transaction, entry.position.lsn)
            }
            EntryLabel::Resolved { transaction, .. } => {
                if self.recent.len() == RECENT_RESOLUTION_COUNT {
                    self.recent.pop_front();
                }
                let prepare = self.unresolved.remove(&transaction);
                self.recent.extend(prepare.map(|prepare| (prepare, entry.position.lsn)));
            }
            _ => {}
        }
    }

    /// Returns the LSN of the first prepare that the log up to `end` does not resolve.
    pub fn find_first_unresolved(&self, end: Lsn) -> Option<Lsn> {
        let later = self.recent.iter().rev().take_while(|(_, resolution)| *resolution > end);
        later.map(|(prepare, _)| prepare).chain(self.unresolved.values()).copied().min()
    }
}
