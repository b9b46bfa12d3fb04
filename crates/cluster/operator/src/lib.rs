//! Status, metrics and maintenance procedures for a running cluster.

pub mod fsck;
mod maintenance;
mod metrics;
mod status;
pub mod verification;

pub use maintenance::Operator;
pub use metrics::{encode_metrics, serve_metrics};
pub use status::{ClusterReport, LinkReport, ReplicaReport, ShardReport};
