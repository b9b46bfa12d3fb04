//! Re-executes the committed logs on the model, and checks each read at its position.
//!
//! The logs and positions are a witness: they propose an order, and an order that reproduces every
//! result and respects real time is a linearization, whoever proposed it. An entry executes shortly
//! after it was saved, when no new read can be placed before it, so the model needs only one version
//! of the namespace. An operation that is still pending then is deferred: the model keeps the results
//! that it may return, and continues.
//!
//! After a mutation that the model cannot reproduce, its state is no longer that of the servers.
//! Re-execution then stops, because every later mismatch could be a false one.

mod accesses;
mod change_log;
mod cold_accesses;
mod cuts;
mod deferred_reads;
mod deleted_inodes;
mod dependencies;
mod entry_queue;
mod executor;
mod guess;
mod lookahead;
mod lsn_queue;
mod mutations;
mod notices;
mod own_writes;
mod page_changes;
mod page_index;
mod path_changes;
mod reads;
mod results;
mod searched_directories;
mod sessions;
mod shard_model;
mod snapshots;
mod subscriptions;
mod transactions;
mod verdicts;
mod votes;

pub(crate) use self::cuts::{Cut, Cuts};
pub(crate) use self::executor::Executor;
pub(crate) use self::snapshots::SnapshotAudit;
pub(crate) use self::subscriptions::WatchTransition;
pub(crate) use self::votes::TransactionMessage;
