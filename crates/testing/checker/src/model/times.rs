//! How a mutation changes the times of an inode.

use flushline_protocol::FileTime;
use serde::{Deserialize, Serialize};

use crate::request::HistoryVersion;

/// A ctime that is further ahead of a caller's clock is taken to come from a wrong clock.
const MAX_CLOCK_SKEW_NS: i64 = 300_000_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallTime(pub FileTime, pub HistoryVersion);

impl CallTime {
    /// Like [`Self::compute_next_ctime`], for an update of the entries of a stripe.
    pub fn compute_next_stripe_ctime(self, ctime: FileTime) -> Option<FileTime> {
        let Self(time, version) = self;
        if version < HistoryVersion::Fourth {
            return self.compute_next_ctime(ctime);
        }
        Some(if time > ctime { time } else { FileTime(ctime.0.saturating_add(1)) })
    }

    /// Returns `None` if the times stay as they are.
    pub fn compute_next_ctime(self, ctime: FileTime) -> Option<FileTime> {
        let Self(time, version) = self;
        if version == HistoryVersion::First {
            return (time >= ctime).then_some(time);
        }
        let is_behind = (ctime.0.saturating_sub(MAX_CLOCK_SKEW_NS)..=ctime.0).contains(&time.0);
        Some(if is_behind { FileTime(ctime.0.saturating_add(1)) } else { time })
    }
}
