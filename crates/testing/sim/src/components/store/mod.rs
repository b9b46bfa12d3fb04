//! Stores on synchronous disks, compared with a map of their records.

mod disk;
mod full_disks;
mod history;
mod interrupted_repairs;
mod lost_records;
mod offline_reads;
mod pinned_format;
mod repairs;
mod sizes;
mod starts;
mod table_bounds;
mod upgrade;

pub use full_disks::simulate_full_disk;
pub use interrupted_repairs::simulate_interrupted_repairs;
pub use lost_records::simulate_lost_records;
pub use offline_reads::simulate_offline_reads;
pub use pinned_format::check_pinned_disk;
pub use repairs::simulate_repairs;
pub use sizes::simulate_sizes;
pub use starts::simulate_starts;
pub use upgrade::simulate_upgrade;
