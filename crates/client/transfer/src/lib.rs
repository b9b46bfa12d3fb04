//! Moves the metadata of whole trees into and out of a cluster. `docs/spec/import.md` describes it.
//!
//! A [`Source`] yields [`Entry`] values, each directory before its content. [`import_tree`] adds them
//! with the import operation, which skips the names that exist, so any part may be repeated.
//! [`export_tree`] yields the same values again.

mod directory_changes;
mod directory_identity;
mod entry;
mod error;
mod export;
mod flow_control;
mod import;
mod limits;
mod link_tracker;
pub mod listing;
mod path_index;
mod source;
mod tree;

pub use entry::{Entry, EntryContent};
pub use error::TransferError;
pub use export::export_tree;
pub use import::{ImportEvent, ImportProgress, import_tree};
pub use source::Source;
