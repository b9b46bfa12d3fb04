//! Log positions whose type states how durable their entry is. Only this crate creates them.

use flushline_protocol::{LogPosition, Lsn};

macro_rules! define_position {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Deref)]
        pub struct $name(pub(crate) $inner);
    };
}

define_position! {
    /// An entry in the log of a serving leader. A failover may remove it.
    ExecutedPosition(LogPosition)
}
define_position! {
    /// The end of the log prefix that a flush of this replica's disk covers.
    FlushedLsn(Lsn)
}
define_position! {
    /// An entry that a quorum has flushed and that every later leader has.
    SavedPosition(LogPosition)
}
