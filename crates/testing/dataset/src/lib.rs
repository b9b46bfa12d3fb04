//! The initial namespace, as a pure function of its configuration, shard count and seed.
//!
//! The bulk loader stores every record that [`Dataset::stream_records`] yields. The checker and the
//! workload instead compute any record on demand, from tables of less than 1 MiB at any file count.

mod attributes;
mod config;
mod dataset;
mod loader;
mod names;
mod scan_diff;
mod section;
mod sizes;
mod spread;
mod stored_records;
mod stored_section;
mod tree;

pub use attributes::Owner;
pub use config::*;
pub use dataset::{Dataset, LeafDirectory};
pub use loader::{LoadedShard, load_shard};
pub use scan_diff::ScanDiff;
pub use section::{SECTION_RECORD_COUNT, Section};

/// As `slice::partition_point`, over the indexes below `length`.
fn find_partition_point(length: u64, is_before: impl Fn(u64) -> bool) -> u64 {
    let (mut low, mut high) = (0u64, length);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if is_before(middle) { (middle + 1, high) } else { (low, middle) };
    }
    low
}
