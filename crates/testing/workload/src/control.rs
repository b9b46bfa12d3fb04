//! How a driver controls the shares of a load, wherever they run.

use serde::{Deserialize, Serialize};

use crate::LoadCounts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadRequest {
    GetStatus,
    Start,
    /// `count` is the sum over all shares.
    KillClients {
        count: u32,
        seed: u64,
    },
    /// Offsets the wall clock of every second client, so that the clients disagree.
    SkewClocks {
        offset_ms: i64,
    },
    /// Ends the arrivals and the renewals of subscriptions. Pending operations continue.
    Stop,
    /// Stops the clients for good, and ends their history.
    Finish,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadStatus {
    pub counts: LoadCounts,
    /// Unresolved operations, provisional ones included.
    pub pending_count: u64,
}

impl std::iter::Sum for LoadStatus {
    fn sum<I: Iterator<Item = Self>>(statuses: I) -> Self {
        statuses.fold(Self::default(), |sum, next| Self {
            counts: [sum.counts, next.counts].into_iter().sum(),
            pending_count: sum.pending_count + next.pending_count,
        })
    }
}
