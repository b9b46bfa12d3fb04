//! The records that the harness writes and the checker reads.
//!
//! A history is a set of streams. Each has one [`Source`] and is ordered by time.

mod backup;
mod clock_map;
mod event;
mod initial;
mod log_mark;
mod run_directory;
mod stored_status;
mod stream;
mod visitor;

pub use backup::{RestoredShard, hash_record};
pub use clock_map::ClockMap;
pub use event::*;
pub use flushline_protocol::{
    ClientEvent, Completion, EntryLabel, PageDigest, ReplyClass, Sent, ServerEvent,
};
pub use initial::{EntryVisitor, InitialNamespace, collect_entries};
pub use log_mark::LogMark;
pub use run_directory::RunDirectory;
pub use stream::{
    HistoryReader, StreamCursor, StreamError, StreamErrorKind, StreamFollower, StreamReader,
    StreamWriter, expand_event,
};
pub use visitor::{EventVisitor, encode_cached_read, take_value};
