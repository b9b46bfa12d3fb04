//! Keeps the losses that an fsync has named for the next one, if its future is dropped.

use std::sync::{Arc, Mutex};

use flushline_client_core::{Failure, UnsavedOperation};

use crate::{Error, Result};

/// The losses of one session that the core has named and no caller has seen.
pub(crate) type UnreportedLosses = Arc<Mutex<Vec<UnsavedOperation>>>;

/// The result of an fsync on its way to the caller.
pub(crate) struct FsyncResult {
    pub(crate) unsaved: Vec<UnsavedOperation>,
    pub(crate) is_evicted: bool,
    pub(crate) unreported_losses: UnreportedLosses,
}

impl FsyncResult {
    pub(crate) fn into_result(mut self) -> Result<()> {
        let mut unsaved = std::mem::take(&mut self.unsaved);
        let losses = std::mem::take(&mut *self.unreported_losses.lock().expect("no holder panics"));
        if !losses.is_empty() {
            unsaved.extend(losses);
            unsaved.sort_by_key(|operation| operation.sequence);
            unsaved.dedup_by_key(|operation| operation.sequence);
        }
        if !unsaved.is_empty() {
            Err(Error::Unsaved(unsaved))
        } else if self.is_evicted {
            // A mutation whose path was not resolved has no operation that could be named.
            Err(Failure::Evicted.into())
        } else {
            Ok(())
        }
    }
}

impl Drop for FsyncResult {
    fn drop(&mut self) {
        // The core names an unknown outcome in every fsync.
        self.unsaved
            .retain(|operation| !matches!(operation.failure, Failure::TimedOut | Failure::Evicted));
        self.unreported_losses.lock().expect("no holder panics").append(&mut self.unsaved);
    }
}
