//! Lets the followers that a quorum does not need receive their entries in large batches.
//!
//! An append costs each follower two wakeups, a write and a flush, however few entries it has. So while
//! the driver batches its input, new entries go only to the followers that completed the last quorum.
//! The others get them with the next heartbeat, and become preferred if they then answer first.

use std::time::Duration;

use flushline_protocol::{Lsn, Timestamp};

use crate::context::Context;

/// All followers get the entries that have not been committed within this time. An acknowledgement awaits
/// two durable writes: the flush of the log, and the watermark.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct AppendDeferral {
    /// The end of the log at some earlier time, and by when it should be committed.
    awaited_commit: Option<(Lsn, Timestamp)>,
    is_overdue: bool,
}

impl AppendDeferral {
    /// Returns whether the preferred followers commit the log in time.
    pub fn track_commits(&mut self, context: &Context) -> bool {
        let (committed, last) = (context.raft.committed_lsn(), context.raft.last_position().lsn);
        let now = context.now();
        self.awaited_commit.take_if(|(lsn, _)| *lsn <= committed);
        if last > committed {
            self.awaited_commit.get_or_insert((last, now + FALLBACK_TIMEOUT));
        }
        self.is_overdue = self.awaited_commit.is_some_and(|(_, deadline)| now >= deadline);
        !self.is_overdue
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.awaited_commit.filter(|_| !self.is_overdue).map(|(_, deadline)| deadline)
    }
}
