//! Messages between the replicas of one shard.

use serde::{Deserialize, Serialize};

use crate::{LogPosition, Lsn, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsensusMessage {}

impl ConsensusMessage {
    /// What the message asserts about its sender's disk.
    pub fn to_claim(&self) -> ConsensusClaim {
        match *self {}
    }
}

/// The part of a [`ConsensusMessage`] that the checker audits against the sender's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsensusClaim {
    /// The sender has flushed the log of the leader of `term` up to `lsn`.
    Acknowledgement { term: Term, lsn: Lsn },
    /// The sender has flushed its vote for the receiver in `term`.
    Vote { term: Term },
    /// An append or heartbeat: the sender has flushed `term`, in which it leads.
    Leadership { term: Term },
    /// The answer to a restarted replica: the sender has flushed `term` and a log up to `position`.
    FlushedState { term: Term, position: LogPosition },
    /// Asserts nothing about the disk.
    Nothing,
}
