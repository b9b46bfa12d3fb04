//! Re-executes the committed logs on the model, and checks each read at its position.
//!
//! The logs and positions are a witness: they propose an order, and an order that reproduces every
//! result and respects real time is a linearization, whoever proposed it.
//!
//! Each window has a serial pass over a shard's mutations, which keeps the values that they replace. The
//! audits and indexes that the pass itself does not need follow in parallel, and any thread then checks
//! reads against those versions. An entry executes shortly after it was saved. If its mutation is still
//! pending then, the model keeps the result that it must return, and continues.
//!
//! After a mutation that the model cannot reproduce, its state is no longer that of the servers.
//! Re-execution then stops, because every later mismatch could be a false one.

mod changelog;
mod cuts;
mod entry_queue;
mod executions;
mod executor;
mod fences;
mod mutations;
mod notices;
mod open_files;
mod reads;
mod results;
mod sessions;
mod shard_model;
mod transactions;
mod verdicts;

pub(crate) use self::cuts::{Cut, Cuts};
pub(crate) use self::executor::Executor;
pub(crate) use self::notices::subscriptions::WatchTransition;
pub(crate) use self::reads::batch::ReadBatch;
pub(crate) use self::reads::cached_batch::{CachedReadBatch, CachedReadCollector};
pub(crate) use self::reads::snapshots::SnapshotAudit;
pub(crate) use self::transactions::votes::{Outbox, TransactionMessage};
