//! Describes writes and crashed images to the checker. Every checksum comes from the bytes, never
//! from the model's record of which write a sector holds.

use std::io;
use std::ops::Range;

use flushline_disk::{AtomicUnit, CommandId, Crash, Image, IoCommand};
use flushline_history::{DiskEvent, LogMark, SectorState};
use rangemap::RangeSet;

const MAX_SECTORS_PER_READ: usize = 256;

pub fn describe_submission(
    unit: AtomicUnit,
    id: CommandId,
    command: &IoCommand,
) -> Option<DiskEvent> {
    match command {
        IoCommand::Read { .. }
        | IoCommand::DirectRead { .. }
        | IoCommand::Reserve { .. }
        | IoCommand::Release { .. } => None,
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
    let written_sectors: Vec<_> = written_sectors.collect();
    let mut checksums = Vec::new();
    for run in written_sectors.chunk_by(|(left, _), (right, _)| left.end == right.start) {
        let range = run[0].0.start..run[run.len() - 1].0.end;
        checksums.extend(read_checksums(&crash.image, unit, range)?);
    }
    let mut sectors = Vec::with_capacity(checksums.len());
    let versions = crash.window.list_versions(&crash.state, written_sectors.into_iter());
    for ((sector, id), checksum) in versions.zip(checksums) {
        let mut initial_checksum = None;
        if id == CommandId::INITIAL {
            initial_checksum = read_checksums(power_on_image, unit, sector..sector + 1)?.pop();
        }
        sectors.push(SectorState { sector, write_id: id.0, checksum, initial_checksum });
    }
    Ok(DiskEvent::PowerLost { crash_id: crash.summary.id, sectors })
}

/// Describes the parts of a read that lie in `sectors`.
pub fn describe_read<'a>(
    unit: AtomicUnit,
    first_sector: u64,
    data: &'a [u8],
    sectors: &'a RangeSet<u64>,
) -> impl Iterator<Item = DiskEvent> + 'a {
    let end_sector = first_sector + data.len() as u64 / unit.bytes();
    sectors.overlapping(first_sector..end_sector).map(move |range| {
        let [start, end] =
            [range.start, range.end].map(|bound| bound.clamp(first_sector, end_sector));
        let to_offset = |sector| ((sector - first_sector) * unit.bytes()) as usize;
        let checksums = compute_checksums(unit, &data[to_offset(start)..to_offset(end)]).collect();
        DiskEvent::ReadCompleted { sector: start, checksums }
    })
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
