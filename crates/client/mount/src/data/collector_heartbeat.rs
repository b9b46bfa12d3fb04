//! Chooses the mount that collects. A file lock would stay with a mount that is paused.
//!
//! The choice only saves work, so a mount collects whenever it is in doubt.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use flushline_protocol::ClientId;

use super::blocking::run_blocking;

/// It has the id of the mount that collects, and a number that this mount keeps changing.
const HEARTBEAT_FILE: &str = "collector";
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct Heartbeat {
    path: PathBuf,
    /// How this mount's heartbeats start.
    prefix: String,
    sent_count: u64,
    /// The last heartbeat of another mount, and when this one first read it.
    observed: Option<(Vec<u8>, Instant)>,
}

impl Heartbeat {
    pub fn new(data_directory: &Path, id: ClientId) -> Self {
        let (path, prefix) = (data_directory.join(HEARTBEAT_FILE), format!("{:020} ", id.0));
        Self { path, prefix, sent_count: 0, observed: None }
    }

    /// Returns whether this mount must collect. Unless `is_healthy`, it keeps that role only until another
    /// mount takes it.
    pub async fn poll_role(&mut self, is_healthy: bool) -> bool {
        let path = self.path.clone();
        if let Ok(text) = run_blocking(move || fs::read(path)).await
            && !text.starts_with(self.prefix.as_bytes())
        {
            self.observed.take_if(|(last_text, _)| *last_text != text);
            let (_, change_time) = self.observed.get_or_insert((text, Instant::now()));
            if change_time.elapsed() < HEARTBEAT_TIMEOUT {
                return false;
            }
        }
        if is_healthy && let Err(error) = self.write_heartbeat().await {
            tracing::debug!(%error, "cannot write {HEARTBEAT_FILE} in the data directory");
        }
        true
    }

    /// It overwrites a text of the same length, which usually needs no free space.
    async fn write_heartbeat(&mut self) -> io::Result<()> {
        self.sent_count += 1;
        let (path, text) = (self.path.clone(), format!("{}{:020}\n", self.prefix, self.sent_count));
        run_blocking(move || {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(text.as_bytes(), 0)
        })
        .await
    }
}
