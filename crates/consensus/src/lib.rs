//! A Raft-replicated store with a flush-based durable frontier.
#![allow(unused)]

mod config;
mod node;
mod output;

pub use config::{NodeConfig, Timeouts};
pub use flushline_protocol::ReadRound;
pub use node::Node;
pub use output::{NodeError, NodeOutput, TransferError};

/// The largest sum of the lengths of a proposal's label and encoded batch.
pub const MAX_PROPOSAL_BYTES: usize = flushline_store::MAX_ENTRY_BYTES - 2;
