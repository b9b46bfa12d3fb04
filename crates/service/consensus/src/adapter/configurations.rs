//! The configurations in the log. One takes effect when it is appended, and ends with its entry if
//! that is truncated.

use flushline_protocol::{Configuration, LogPosition, Lsn};
use flushline_store::LogEntry;

use crate::payload::decode_configuration;

/// The applied configuration, followed by those of the unapplied entries.
pub struct ConfigurationLog(Vec<Configuration>);

impl ConfigurationLog {
    pub fn new(applied: Configuration) -> Self {
        Self(vec![applied])
    }

    pub fn applied(&self) -> &Configuration {
        &self.0[0]
    }

    pub fn latest(&self) -> &Configuration {
        &self.0[self.0.len() - 1]
    }

    /// Returns the last configuration that is applied or at most at `lsn`.
    pub fn find_up_to(&self, lsn: Lsn) -> &Configuration {
        &self.0[self.0[1..].partition_point(|unapplied| unapplied.position.lsn <= lsn)]
    }

    /// `entry` replaces all entries at or above its LSN.
    pub fn append_entry(&mut self, entry: &LogEntry) {
        while self.0.len() > 1 && self.latest().position.lsn >= entry.position.lsn {
            self.0.pop();
        }
        self.0.extend(decode_configuration(entry.position, &entry.payload));
    }

    /// Returns the configuration of the entry at `position`, if it has one.
    pub fn apply_entry(&mut self, position: LogPosition) -> Option<&Configuration> {
        let next = self.0.get(1).filter(|unapplied| unapplied.position.lsn <= position.lsn)?;
        assert_eq!(next.position, position, "a configuration has outlived its entry");
        self.0.remove(0);
        Some(self.applied())
    }
}
