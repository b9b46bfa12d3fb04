//! Describes writes and crashed images to the checker. Every checksum comes from the bytes, never
//! from the model's record of which write a sector holds.

use std::io;
use std::ops::Range;

use flushline_disk::{AtomicUnit, CommandId, Crash, Image, IoCommand};
use flushline_history::{DiskEvent, LogMark, SectorState};

const MAX_SECTORS_PER_READ: usize = 256;

pub fn describe_submission(
    unit: AtomicUnit,
    id: CommandId,
    command: &IoCommand,
) -> Option<DiskEvent> {
    match command {
        IoCommand::Read { .. } => None,
        IoCommand::Write { offset, data, fua } => Some(DiskEvent::WriteSubmitted {
            id: id.0,
            sector: offset / unit.bytes(),
            checksums: compute_checksums(unit, data).collect(),
            fua: *fua,
            mark: LogMark::find_last(data),
        }),
        IoCommand::Flush => Some(DiskEvent::FlushSubmitted { id: id.0 }),
    }
}

/// `written_sectors` is ascending and includes every dirty sector of `crash`.
pub fn describe_crash(
    crash: &Crash,
    power_on_image: &Image,
    written_sectors: impl Iterator<Item = (Range<u64>, CommandId)>,
) -> io::Result<DiskEvent> {
    let unit = crash.atomic_unit;
    let mut dirty_sectors = crash.window.resolve_state(&crash.state).peekable();
    let mut sectors = Vec::new();
    for (range, durable_id) in written_sectors {
        for (sector, checksum) in range.clone().zip(read_checksums(&crash.image, unit, range)?) {
            let dirty = dirty_sectors.next_if(|(dirty_sector, _)| *dirty_sector == sector);
            let id = dirty.and_then(|(_, write)| write).map_or(durable_id, |write| write.id);
            let mut initial_checksum = None;
            if id == CommandId::INITIAL {
                initial_checksum = read_checksums(power_on_image, unit, sector..sector + 1)?.pop();
            }
            sectors.push(SectorState { sector, write_id: id.0, checksum, initial_checksum });
        }
    }
    Ok(DiskEvent::PowerLost { crash_id: crash.summary.id, sectors })
}

fn read_checksums(image: &Image, unit: AtomicUnit, sectors: Range<u64>) -> io::Result<Vec<u32>> {
    let (mut checksums, mut buffer) = (Vec::new(), Vec::new());
    for start in sectors.clone().step_by(MAX_SECTORS_PER_READ) {
        let sector_count = (sectors.end - start).min(MAX_SECTORS_PER_READ as u64);
        buffer.resize((sector_count * unit.bytes()) as usize, 0);
        image.read_at(start * unit.bytes(), &mut buffer)?;
        checksums.extend(compute_checksums(unit, &buffer));
    }
    Ok(checksums)
}

fn compute_checksums(unit: AtomicUnit, data: &[u8]) -> impl Iterator<Item = u32> {
    data.chunks(unit.bytes() as usize).map(crc32c::crc32c)
}
