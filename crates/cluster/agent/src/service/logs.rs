//! Bounds the logs of a deployment's processes.

use std::fs::{self, File};
use std::io;
use std::path::Path;

const MAX_LOG_BYTES: u64 = 4 << 20;

/// Moves the content of each oversized `NAME.log` to `NAME.log.1`. The writer keeps its descriptor,
/// which is in append mode; lines that it writes between the copy and the truncation are lost.
pub fn rotate_logs(log_directory: &Path) -> io::Result<()> {
    // The directory does not exist until the first process starts.
    for entry in log_directory.read_dir().into_iter().flatten() {
        let path = entry?.path();
        if path.extension() == Some("log".as_ref()) && path.metadata()?.len() > MAX_LOG_BYTES {
            fs::copy(&path, path.with_extension("log.1"))?;
            File::create(&path)?;
        }
    }
    Ok(())
}
