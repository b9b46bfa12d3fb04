//! Tests of the store through its public interface.

mod corruption;
mod discard_crashes;
mod fixture;
mod key_digests;
mod limits;
mod log_tail;
mod lookups;
mod model;
mod repair;
mod simulation;
mod space;
mod table_copy;
mod tombstones;
