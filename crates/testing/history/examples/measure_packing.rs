//! Measures the size and the CPU time of packing a copy of a history, such as that of `flushline sim`.
//!
//! `cargo run --release -p flushline-history --example measure_packing STREAM...`

use std::error::Error;
use std::time::Duration;

use flushline_history::pack_stream;
use rustix::time::{ClockId, clock_gettime};

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let copy_path = directory.path().join("copy");
    let (mut original_bytes, mut packed_bytes) = (0, 0);
    for path in std::env::args().skip(1) {
        original_bytes += std::fs::copy(path, &copy_path)?;
        pack_stream(&copy_path)?;
        packed_bytes += copy_path.metadata()?.len();
    }
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    println!("{original_bytes} bytes packed to {packed_bytes} in {cpu_time:.2?} of CPU time");
    Ok(())
}
