//! The records that the harness writes and the checker reads.
//!
//! A history is a set of streams. Each has one [`Source`] and is ordered by time.

mod event;
mod initial;
mod log_mark;
mod sent;

pub use event::*;
pub use initial::InitialNamespace;
pub use log_mark::LogMark;
pub use sent::{ReplyClass, Sent};
