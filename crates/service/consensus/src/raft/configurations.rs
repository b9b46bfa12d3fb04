//! The configurations in the log. One takes effect when it is appended, and ends with its entry if
//! that is truncated.

use flushline_protocol::{Configuration, EntryRange, LogPosition, Lsn};

use crate::payload::{decode_configuration, is_special};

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

    /// `range` replaces all entries at or above its first LSN.
    pub fn append_range(&mut self, range: &EntryRange) {
        while self.0.len() > 1 && self.latest().position.lsn >= range.first.lsn {
            self.0.pop();
        }
        let entries = range.iter().filter(|(_, payload)| is_special(payload));
        self.0.extend(
            entries.filter_map(|(position, payload)| decode_configuration(position, payload)),
        );
    }

    /// Returns the configuration of the entry at `position`, if it has one.
    pub fn apply_entry(&mut self, position: LogPosition) -> Option<&Configuration> {
        let next = self.0.get(1).filter(|unapplied| unapplied.position.lsn <= position.lsn)?;
        assert_eq!(next.position, position, "a configuration has outlived its entry");
        self.0.remove(0);
        Some(self.applied())
    }
}
