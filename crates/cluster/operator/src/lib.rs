//! Status, metrics and maintenance procedures for a running cluster.

pub mod backup;
mod exporter;
pub mod fsck;
mod machine_names;
mod machines;
mod maintenance;
mod metrics;
mod placement;
mod resumption;
mod rollouts;
pub mod salvage;
mod status;
mod top;
pub mod verification;

pub use exporter::serve_metrics;
pub use machine_names::MachineName;
pub use maintenance::{Operator, SkippedWitnesses};
pub use metrics::encode_metrics;
pub use placement::PlacementReport;
pub use status::{ClusterReport, LinkReport, ReplicaReport, ShardReport, WitnessReport};
pub use top::LoadReport;
