//! How a driver controls the shares of a load, wherever they run.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::{LoadCounts, LoadResults, LoadShare};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadRequest {
    GetStatus,
    Start,
    /// Stops `count` clients over all shares, chosen by `seed`, without resolving their operations,
    /// and replaces them with clients that have new ids.
    KillClients {
        count: u32,
        seed: u64,
    },
    /// Offsets the wall clock of every second client, so that the clients disagree.
    SkewClocks {
        offset_ms: i64,
    },
    /// Stops or continues one process, which `seed` selects. Its clock keeps running. The driver executes this.
    SetPaused {
        seed: u64,
        is_paused: bool,
    },
    /// Adds arrivals with the current mix to the clients outside the groups, over all shares.
    StartBurst {
        ops_per_s: u32,
        duration: Duration,
    },
    /// One client asks this shard for a range of inode ids.
    RequestIds(ShardId),
    /// Ends the arrivals and the renewals of subscriptions. Pending operations continue.
    Stop,
    /// Stops the clients for good, and ends their history.
    Finish,
}

impl LoadRequest {
    /// Returns whether the process of `share` is paused after this request, or `None` if that stays as it is.
    pub fn get_paused_state(self, share: LoadShare) -> Option<bool> {
        match self {
            Self::SetPaused { seed, is_paused } => {
                (seed % u64::from(share.count) == u64::from(share.index)).then_some(is_paused)
            }
            Self::Stop | Self::Finish => Some(false),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadStatus {
    pub counts: LoadCounts,
    /// Unresolved operations, provisional ones included.
    pub pending_count: u64,
    /// By the name of a phase or group. Only the reply to [`LoadRequest::Finish`] has them.
    pub results: BTreeMap<String, LoadResults>,
}

impl std::iter::Sum for LoadStatus {
    fn sum<I: Iterator<Item = Self>>(statuses: I) -> Self {
        statuses.fold(Self::default(), |mut sum, next| {
            sum.counts = [sum.counts, next.counts].into_iter().sum();
            sum.pending_count += next.pending_count;
            for (name, results) in next.results {
                sum.results.entry(name).or_default().merge(results);
            }
            sum
        })
    }
}
