//! Open-loop load as a state machine, shared by the simulator and the load process.
//!
//! A [`Workload`] submits operations to a client core that its driver owns. It measures nothing but
//! the offered load: each operation carries its scheduled time into the history, from which the
//! checker computes latency.

mod config;
mod control;
mod generator;
mod patterns;
mod pool;
mod random_calls;
mod recorded_core;
mod sampling;
mod schedule;
mod targets;
mod workload;

pub use config::*;
pub use control::{LoadRequest, LoadStatus};
pub use recorded_core::RecordedCore;
pub use workload::{Context, LoadCounts, LoadShare, Workload};
