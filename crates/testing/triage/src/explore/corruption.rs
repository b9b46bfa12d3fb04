//! Finds the crashes of disks that a labelled fault had damaged, whose recovery may rightly fail.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use flushline_history::{DiskEvent, Event, Source, StreamError, StreamReader};

/// Returns the ids of the crashes in the stream at `path` at which a sector could still hold
/// injected corruption. Only the stream of a disk has any.
pub fn list_corrupted_crashes(path: &Path) -> Result<Vec<u64>, StreamError> {
    let (mut reader, mut crash_ids) = (StreamReader::open(path)?, Vec::new());
    // For each corrupt sector, the id of the last write that preceded the corruption.
    let mut corrupt_sectors = BTreeMap::new();
    let (mut ever_corrupted, mut last_write_id) = (BTreeSet::new(), 0);
    while matches!(reader.source(), Source::Disk(_))
        && let Some(record) = reader.read_record()?
    {
        let Event::Disk(event) = record.event else { continue };
        match event {
            DiskEvent::WriteSubmitted { id, .. } => last_write_id = id,
            DiskEvent::Corrupted { sector } => {
                ever_corrupted.insert(sector);
                corrupt_sectors.insert(sector, last_write_id);
            }
            // An old image can hold any earlier corruption.
            DiskEvent::Replaced => {
                corrupt_sectors
                    .extend(ever_corrupted.iter().map(|sector| (*sector, last_write_id)));
            }
            DiskEvent::PowerLost { crash_id, sectors } if !corrupt_sectors.is_empty() => {
                crash_ids.push(crash_id);
                corrupt_sectors.retain(|sector, write_id| {
                    !sectors
                        .iter()
                        .any(|state| state.sector == *sector && state.write_id > *write_id)
                });
            }
            _ => {}
        }
    }
    Ok(crash_ids)
}
