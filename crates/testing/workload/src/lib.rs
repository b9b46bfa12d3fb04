//! Open-loop load as a state machine, shared by the simulator and the load process.
//!
//! A [`Workload`] submits operations to a client core that its driver owns. Each operation carries
//! its scheduled time into the history, from which the checker computes latency. The workload itself
//! measures only what the history lacks: the offered load, and the results by phase and group.

mod config;
mod consumer_job;
mod control;
mod generator;
mod group;
mod hot_sets;
mod initial_paths;
mod jobs;
mod locker_job;
mod paths;
mod patterns;
mod poll_interval;
mod pool;
mod popular;
mod quota_job;
mod random_calls;
mod record_buffer;
mod recorded_core;
mod resolutions;
mod results;
mod sampling;
mod schedule;
mod schedule_lag;
mod shard_rates;
mod stripes;
mod targets;
mod workers;
mod workload;

pub use config::*;
pub use control::{LoadRequest, LoadStatus};
pub use hot_sets::{HotDirectories, HotSets};
pub use record_buffer::RecordBuffer;
pub use recorded_core::RecordedCore;
pub use results::{LoadResults, ResultCounts};
pub use workload::{Context, LoadCounts, LoadShare, Workload};
