//! The checks that follow the history in time order and need no namespace model.

mod disk;
mod elections;
mod facts;
mod flushed_log;
mod forced_starts;
mod freezes;
mod lease_requests;
mod log;
mod membership;
mod messages;
mod nonces;
mod output;
mod read_rounds;
mod replica;
mod resolutions;
mod restart;
mod retirements;
mod stored;
mod transactions;

pub(crate) use self::disk::DiskAudit;
pub(crate) use self::facts::SentFacts;
pub(crate) use self::freezes::FreezeAudit;
pub(crate) use self::log::{CommittedLog, Entry, Fingerprint};
pub(crate) use self::membership::is_witness_index;
pub(crate) use self::output::ProvisionalSend;
pub(crate) use self::replica::{AuditEvent, AuditSummary, ClusterEvent, ReplicaAudit, ShardEvent};
pub(crate) use self::resolutions::{ResolutionAudit, ResolutionReport};
pub(crate) use self::retirements::{RetirementAudit, RetirementEvent};
pub(crate) use self::transactions::TransactionAudit;
pub use disk::{DiskVerifier, find_flushed_positions};
pub(crate) use forced_starts::ForcedStartAudit;
pub(crate) use stored::StoredAuditEvent;
