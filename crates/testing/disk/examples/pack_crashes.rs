//! Packs the crash records of a run directory in place, on one thread, so that `time` can measure it.
//!
//! `cargo run --release -p flushline-disk --example pack_crashes RUN_DIRECTORY/crashes LEVEL`

use flushline_disk::list_crash_groups;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = std::env::args().nth(1).ok_or("pass a directory of crash records")?;
    let level = std::env::args().nth(2).ok_or("pass a compression level")?.parse()?;
    Ok(list_crash_groups(directory.as_ref())?
        .into_iter()
        .try_for_each(|group| group.pack_records(level))?)
}
