//! A leader's table of leases, as a state machine. `journal/leases.md` describes the protocol.
//!
//! The table reads no store and sends nothing. Its owner calls [`LeaseTable::recall_objects`] before
//! each change, logs the [`RecordChange`]s that the table lists, and sends what it polls.

mod holder;
mod objects;
mod stored;
mod table;

pub use objects::{CachedListing, ListingKey};
pub use stored::{HolderRecord, Marker, RecordChange};
pub use table::{LeaseTable, WaitKey, Writer};
