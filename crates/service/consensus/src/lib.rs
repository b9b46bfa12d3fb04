//! A Raft-replicated store with a flush-based durable frontier.
//!
//! [`Node`] is a state machine without I/O, clock or threads. `docs/spec/replication.md` describes the
//! protocol.

mod chunk_window;
mod clock;
mod config;
mod context;
mod election;
mod follower;
mod health;
mod integrity;
mod leader;
mod lineage;
mod log_samples;
mod member;
mod membership;
mod node;
mod operations;
mod output;
mod payload;
mod position;
mod processes;
mod raft;
mod read_rounds;
mod restart;
mod restore_evidence;
mod snapshot;
mod validation;
mod witness;

pub use config::{NodeConfig, Timeouts};
pub use flushline_protocol::ReadRound;
pub use integrity::ScrubNumber;
pub use leader::ProposalPriority;
pub use membership::MembershipError;
pub use node::Node;
pub use output::{AppliedEntries, NodeError, NodeOutput, TransferError};
pub use payload::MAX_PROPOSAL_BYTES;
pub use position::{ExecutedPosition, FlushedLsn, SavedPosition};
pub use witness::{WITNESS_DISK_BYTES, WitnessRecord};
