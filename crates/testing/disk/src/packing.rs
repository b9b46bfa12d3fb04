//! Moves base images and the extents of their crash records into archives.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use flushline_device::{get_directory, replace_file, sync_with_directory};

use crate::archive::{MAX_BASE_BYTES, get_archive_path, write_archive};
use crate::container::{Extents, open_container, with_path, write_archived_container};
use crate::record::{BaseReference, CrashHeader, Origin};
use crate::{CRASH_MAGIC, list_crash_chains};

/// All crash records of a directory that build on one raw base image.
pub struct CrashGroup {
    base: BaseReference,
    base_path: PathBuf,
    /// Each record follows the previous crash of its disk.
    paths: Vec<PathBuf>,
}

/// Lists the groups in `directory` whose base is present and has at most 64 MiB of data. Fails if a
/// record is damaged.
pub fn list_crash_groups(directory: &Path) -> io::Result<Vec<CrashGroup>> {
    let mut records_by_base = BTreeMap::new();
    for chain in list_crash_chains(directory)? {
        let Origin::Base(base) = open_record(&chain.paths[0])?.0.origin else {
            let path = chain.paths[0].display();
            return Err(io::Error::other(format!("the crash before {path} is missing")));
        };
        let Some(base_path) = base.resolve_path(directory).filter(|path| is_packable(path)) else {
            continue;
        };
        let (_, records) = records_by_base.entry(base_path).or_insert((base, Vec::new()));
        // Ids ascend with time, and records that are close in time share the most.
        let mut max_id = 0;
        for path in chain.paths {
            max_id = open_record(&path)?.0.summary.id.max(max_id);
            records.push((max_id, path));
        }
    }
    let groups = records_by_base.into_iter().map(|(base_path, (base, mut records))| {
        records.sort_by_key(|&(id, _)| id);
        CrashGroup { base, base_path, paths: records.into_iter().map(|(_, path)| path).collect() }
    });
    Ok(groups.collect())
}

fn is_packable(base_path: &Path) -> bool {
    let is_small = |status: rustix::fs::Stat| status.st_blocks as u64 * 512 <= MAX_BASE_BYTES;
    rustix::fs::stat(base_path).is_ok_and(is_small) && !get_archive_path(base_path).exists()
}

fn open_record(path: &Path) -> io::Result<(CrashHeader, Extents)> {
    with_path(path, || open_container(path, CRASH_MAGIC)).map_err(io::Error::other)
}

impl CrashGroup {
    /// Replaces the base image with an archive, to which the records then refer. No disk may use the
    /// base afterwards. Every record still replays if this is interrupted at any point.
    pub fn pack_records(self, compression_level: i32) -> io::Result<()> {
        let first_path = &self.paths[0];
        let base = with_path(first_path, || self.base.open_image(get_directory(first_path), None));
        let extent_lists = self.paths.iter().map(|path| match open_record(path)?.1 {
            Extents::Inline(stream) => Ok(stream),
            Extents::Archived { .. } => {
                Err(io::Error::other(format!("{} is already packed", path.display())))
            }
        });
        let archive_path = get_archive_path(&self.base_path);
        let offsets = write_archive(
            &archive_path,
            compression_level,
            &base.map_err(io::Error::other)?,
            extent_lists,
        )?;
        // In this order, because a reader opens the archive only for the first record of a chain.
        for (path, offset) in self.paths.iter().zip(offsets) {
            let (header, _) = open_record(path)?;
            replace_file(path, |file| {
                write_archived_container(file, CRASH_MAGIC, &header, offset)?;
                file.sync_all()
            })?;
            sync_with_directory(path)?;
        }
        std::fs::remove_file(&self.base_path)
    }
}
