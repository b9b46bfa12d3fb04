//! A Raft-replicated store with a flush-based durable frontier.
//!
//! [`Node`] is a state machine without I/O, clock or threads. `docs/replication.md` describes the
//! protocol.

mod adapter;
mod clock;
mod config;
mod context;
mod election;
mod flush_stall;
mod follower;
mod integrity;
mod leader;
mod member;
mod node;
mod output;
mod payload;
mod position;
mod read_rounds;
mod restart;
mod snapshot;
mod validation;

pub use config::{NodeConfig, Timeouts};
pub use flushline_protocol::ReadRound;
pub use integrity::ScrubNumber;
pub use node::Node;
pub use output::{NodeError, NodeOutput, TransferError};
pub use payload::MAX_PROPOSAL_BYTES;
pub use position::{ExecutedPosition, FlushedLsn, SavedPosition};
