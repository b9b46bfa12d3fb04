//! The checks that follow the history in time order and need no namespace model.

mod disk;
mod flushed_log;
mod log;
mod output;
mod replica;
mod transactions;

pub(crate) use self::disk::DiskAudit;
pub(crate) use self::log::{CommittedLog, Entry};
pub(crate) use self::output::ProvisionalSend;
pub(crate) use self::replica::{AuditEvent, AuditSummary, ClusterEvent, ReplicaAudit, ShardEvent};
pub(crate) use self::transactions::TransactionAudit;
pub use disk::find_flushed_positions;
