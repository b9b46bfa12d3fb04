//! Opens a disk that an earlier build wrote. Only this shows a change that the reader and the writer
//! of a structure share, such as another hash function.

use anyhow::{Result, ensure};
use flushline_disk::{BlockDevice, IoCommand};
use flushline_protocol::codec;
use flushline_random::Random;

use super::disk::CachedDisk;
use super::history::{History, Records, check_lookup, check_scan};

/// The written sectors of a disk in format version 4, and its records. It has several runs with
/// filters, and entries after its checkpoint. Never regenerate it.
const PINNED_DISK: &[u8] = include_bytes!("version-4.disk");

pub fn check_pinned_disk(random: Random) -> Result<()> {
    let (sectors, records): (Vec<(u64, Vec<u8>)>, Records) = codec::decode(PINNED_DISK)?;
    let (mut history, mut disk) = (History::new(random), CachedDisk::new());
    for (offset, data) in sectors {
        disk.execute_command(IoCommand::Write { offset, data: data.into(), fua: true })?;
    }
    history.config.sector_bytes = 512;
    let mut replica = history.open_copy(&disk)?;
    records.keys().try_for_each(|key| check_lookup(&mut replica, &records, key).map(drop))?;
    check_scan(&mut replica, &records)?;
    ensure!(replica.store.get_integrity_status().repaired_count == 0, "a block counts as damaged");
    Ok(())
}
