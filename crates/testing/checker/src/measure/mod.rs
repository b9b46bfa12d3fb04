//! The figures of a report that derive from the history.

mod failovers;
mod latency;
mod lock_chains;
mod slowest;

pub(crate) use self::failovers::FailoverTracker;
pub(crate) use self::latency::{LatencyIntervals, LatencyRecorder, LatencyTimeline};
pub use self::lock_chains::WaitGraph;
pub(crate) use self::slowest::EventSpan;
