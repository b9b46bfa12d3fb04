//! Crash records and saved images.
//!
//! A record stores the durable image as its difference from an origin: the previous crash of the
//! same disk, or else the base. The records of one disk therefore form a chain, and each costs time
//! and space in proportion to what was written since the one before.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveReader, get_archive_path};
use crate::container::{Extents, Magic, open_container, with_path, write_container};
use crate::{
    AtomicUnit, Crash, CrashSummary, Image, ImageDigest, PendingWrite, RecordError,
    RecordErrorKind, SAMPLER_VERSION, State, Window,
};
use flushline_device::{add_path, get_directory, replace_file, sync_with_directory};

/// The first bytes of a crash record.
pub const CRASH_MAGIC: Magic = *b"FLCRASH\n";
const IMAGE_MAGIC: Magic = *b"FLIMAGE\n";
const CRASH_EXTENSION: &str = "crash";
const MAX_CAPACITY_BYTES: u64 = 1 << 62;

#[derive(Serialize, Deserialize)]
pub(crate) struct BaseReference {
    capacity_bytes: u64,
    /// Relative to the directory of the referring file, so that both can move together.
    path: Option<PathBuf>,
    digest: ImageDigest,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Origin {
    Base(BaseReference),
    Crash { id: u64, digest: ImageDigest },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CrashHeader {
    pub origin: Origin,
    pub summary: CrashSummary,
    sampler_version: u32,
    atomic_unit: AtomicUnit,
    writes: Vec<PendingWrite>,
    state: State,
}

/// Returns the path of the record of crash `crash_id` in `directory`.
pub fn get_crash_path(directory: &Path, crash_id: u64) -> PathBuf {
    directory.join(format!("{crash_id}.{CRASH_EXTENSION}"))
}

/// Records the successive crashes of one disk. Disks may share a directory if crash ids are unique.
pub struct CrashWriter {
    directory: PathBuf,
    previous: Option<(CrashSummary, Image)>,
    new_records: CrashChain,
}

impl CrashWriter {
    /// The first record creates `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), previous: None, new_records: CrashChain::default() }
    }

    /// Returns the path of the record. Fails if it exists, because later records may depend on it.
    pub fn write_crash(&mut self, crash: &Crash) -> io::Result<PathBuf> {
        let path = get_crash_path(&self.directory, crash.summary.id);
        let origin_image =
            self.write_record(&path, crash).map_err(|error| add_path(&path, error))?;
        let chain = CrashChain { paths: vec![path.clone()], origin_image: Some(origin_image) };
        self.new_records.append_chain(chain);
        self.previous = Some((crash.summary.clone(), crash.image.clone()));
        Ok(path)
    }

    /// Returns the records since the previous call. Their replay starts from the image in memory on
    /// which the first one builds, so it reads no earlier record and not the whole base.
    pub fn take_new_records(&mut self) -> CrashChain {
        std::mem::take(&mut self.new_records)
    }

    /// Returns the image on which the record builds.
    fn write_record(&self, path: &Path, crash: &Crash) -> io::Result<Image> {
        std::fs::create_dir_all(&self.directory)?;
        if path.try_exists()? {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let (origin, origin_image) = match &self.previous {
            Some((summary, image)) if image.has_same_base(&crash.image) => {
                (Origin::Crash { id: summary.id, digest: summary.image_digest }, image.clone())
            }
            _ => {
                let base = crash.image.without_deltas();
                (Origin::Base(BaseReference::new(&base, &self.directory)?), base)
            }
        };
        let CrashSummary { strategy, seed, .. } = crash.summary;
        let is_sampled = crash.window.sample_state(strategy, seed) == crash.state;
        let header = CrashHeader {
            origin,
            summary: crash.summary.clone(),
            sampler_version: if is_sampled { SAMPLER_VERSION } else { 0 },
            atomic_unit: crash.atomic_unit,
            writes: crash.window.writes().to_vec(),
            state: crash.state.clone(),
        };
        replace_file(path, |file| {
            write_container(file, CRASH_MAGIC, &header, &crash.durable_image, &origin_image)
        })?;
        Ok(origin_image)
    }
}

/// Successive records of one disk.
#[derive(Default)]
pub struct CrashChain {
    /// Oldest first.
    pub(crate) paths: Vec<PathBuf>,
    /// The image on which the first record builds, if its writer has it.
    origin_image: Option<Image>,
}

impl CrashChain {
    /// `later` must start with the successor of this chain's last record.
    pub fn append_chain(&mut self, later: Self) {
        if self.paths.is_empty() {
            self.origin_image = later.origin_image;
        }
        self.paths.extend(later.paths);
    }

    /// Rebuilds and verifies each crash, reading each record once. A record that fails makes all
    /// its successors fail.
    pub fn replay(&self) -> impl Iterator<Item = Result<Crash, RecordError>> {
        let (mut previous_image, mut archive) = (self.origin_image.clone(), None);
        self.paths.iter().map(move |path| {
            let crash =
                with_path(path, || rebuild_crash(path, previous_image.take(), &mut archive))?;
            previous_image = Some(crash.image.clone());
            Ok(crash)
        })
    }
}

/// Rebuilds the crash at `path` from its chain, and verifies every checksum and digest on the way.
pub fn read_crash(path: &Path) -> Result<Crash, RecordError> {
    let mut paths = vec![path.to_owned()];
    while let Some(previous_path) = read_previous_path(&paths[paths.len() - 1])?
        && !paths.contains(&previous_path)
    {
        paths.push(previous_path);
    }
    paths.reverse();
    let chain = CrashChain { paths, origin_image: None };
    let last = chain.replay().try_fold(None, |_, crash| crash.map(Some))?;
    Ok(last.expect("the chain contains path"))
}

/// Assigns every record in `directory` to exactly one chain. Damaged records are included, and fail
/// in [`CrashChain::replay`].
pub fn list_crash_chains(directory: &Path) -> io::Result<Vec<CrashChain>> {
    let mut predecessors = BTreeMap::new();
    for entry in std::fs::read_dir(directory).map_err(|error| add_path(directory, error))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == CRASH_EXTENSION) {
            predecessors.insert(path.clone(), read_previous_path(&path).ok().flatten());
        }
    }
    let successors: BTreeMap<_, _> = (predecessors.iter())
        .filter_map(|(path, previous)| Some((previous.clone()?, path.clone())))
        .collect();
    let mut start_paths: Vec<PathBuf> = predecessors.keys().cloned().collect();
    start_paths.sort_by_cached_key(|path| {
        predecessors[path].as_ref().is_some_and(|previous| predecessors.contains_key(previous))
    });
    let chains = start_paths.into_iter().map(|start_path| {
        let paths = std::iter::successors(Some(start_path), |path| successors.get(path).cloned());
        let paths = paths.take_while(|path| predecessors.remove(path).is_some()).collect();
        CrashChain { paths, origin_image: None }
    });
    Ok(chains.filter(|chain| !chain.paths.is_empty()).collect())
}

/// Returns `records` with the earlier records and the base images on which they build. Fails if one
/// of those records is missing or damaged.
pub fn list_crash_files(
    records: impl IntoIterator<Item = PathBuf>,
) -> Result<BTreeSet<PathBuf>, RecordError> {
    let (mut paths, mut unread) = (BTreeSet::new(), Vec::from_iter(records));
    while let Some(path) = unread.pop() {
        if paths.insert(path.clone()) {
            let directory = get_directory(&path);
            match read_origin(&path)? {
                Origin::Base(base) => paths.extend(base.resolve_path(directory)),
                Origin::Crash { id, .. } => unread.push(get_crash_path(directory, id)),
            }
        }
    }
    Ok(paths)
}

fn read_origin(path: &Path) -> Result<Origin, RecordError> {
    // The origin is the first field of the header.
    Ok(with_path(path, || open_container(path, CRASH_MAGIC))?.0)
}

fn read_previous_path(path: &Path) -> Result<Option<PathBuf>, RecordError> {
    Ok(match read_origin(path)? {
        Origin::Base(_) => None,
        Origin::Crash { id, .. } => Some(get_crash_path(get_directory(path), id)),
    })
}

/// The first record of a packed chain opens `archive`, and the others continue in it.
fn rebuild_crash(
    path: &Path,
    previous_image: Option<Image>,
    archive: &mut Option<ArchiveReader>,
) -> Result<Crash, RecordErrorKind> {
    let (header, extents) = open_container::<CrashHeader>(path, CRASH_MAGIC)?;
    let CrashHeader { origin, summary, sampler_version, atomic_unit, writes, state } = header;
    let origin_image = match origin {
        Origin::Base(base) if matches!(extents, Extents::Archived { .. }) => {
            let (reader, image) = base.open_archive(get_directory(path))?;
            *archive = Some(reader);
            image
        }
        Origin::Base(base) => base.open_image(get_directory(path), previous_image)?,
        Origin::Crash { id, digest } => {
            let message = format!("it depends on crash {id}, which is missing or does not replay");
            let image = previous_image.ok_or(io::Error::other(message))?;
            verify_digest(&format!("the previous crash, {id},"), &image, digest)?;
            image
        }
    };
    let durable_image = extents.apply_to(origin_image, archive.as_mut())?;
    let sector_count = durable_image.capacity_bytes() / atomic_unit.bytes();
    if let Some(write) =
        writes.iter().find(|write| !is_valid_write(write, atomic_unit, sector_count))
    {
        return Err(RecordErrorKind::Malformed(format!("write {} has invalid ranges", write.id.0)));
    }
    let window = Window::new(writes);
    if !window.contains(&state) {
        return Err(RecordErrorKind::Malformed("the state is outside the window".into()));
    }
    let CrashSummary { id, seed, strategy, .. } = summary;
    if sampler_version == SAMPLER_VERSION && window.sample_state(strategy, seed) != state {
        let message = format!("strategy {strategy} with seed {seed} gives another state");
        return Err(RecordErrorKind::Malformed(message));
    }
    let crash = Crash::new(id, seed, strategy, atomic_unit, durable_image, window, state)?;
    verify_digest("the rebuilt image", &crash.image, summary.image_digest)?;
    Ok(crash)
}

fn is_valid_write(write: &PendingWrite, unit: AtomicUnit, sector_count: u64) -> bool {
    let PendingWrite { sectors, candidate_ranges, data, .. } = write;
    let inner_bounds = candidate_ranges.iter().flat_map(|range| [range.start, range.end]);
    [sectors.start].into_iter().chain(inner_bounds).chain([sectors.end, sector_count]).is_sorted()
        && !candidate_ranges.is_empty()
        && candidate_ranges.iter().all(|range| !range.is_empty())
        && data.len() as u64 == (sectors.end - sectors.start) * unit.bytes()
}

fn verify_digest(
    subject: &str,
    image: &Image,
    expected: ImageDigest,
) -> Result<(), RecordErrorKind> {
    let actual = image.compute_digest()?;
    if actual != expected {
        return Err(RecordErrorKind::DigestMismatch { subject: subject.into(), expected, actual });
    }
    Ok(())
}

impl BaseReference {
    fn new(base: &Image, directory: &Path) -> io::Result<Self> {
        let directory = directory.canonicalize()?;
        let to_relative = |path| pathdiff::diff_paths(path, directory).expect("both are absolute");
        Ok(Self {
            capacity_bytes: base.capacity_bytes(),
            path: base.base_path().map(to_relative),
            digest: base.compute_digest()?,
        })
    }

    pub fn resolve_path(&self, directory: &Path) -> Option<PathBuf> {
        self.path.as_ref().map(|path| directory.join(path))
    }

    fn validate_capacity(&self) -> Result<u64, RecordErrorKind> {
        let capacity_bytes = self.capacity_bytes;
        if capacity_bytes > MAX_CAPACITY_BYTES
            || !capacity_bytes.is_multiple_of(AtomicUnit::Bytes512.bytes())
        {
            return Err(RecordErrorKind::Malformed(format!(
                "capacity {capacity_bytes} is invalid"
            )));
        }
        Ok(capacity_bytes)
    }

    fn open_archive(&self, directory: &Path) -> Result<(ArchiveReader, Image), RecordErrorKind> {
        let path = self.resolve_path(directory).map(|path| get_archive_path(&path));
        let path =
            path.ok_or(RecordErrorKind::Malformed("it has version 2, but no base".into()))?;
        let (reader, image) = ArchiveReader::open(&path, self.validate_capacity()?)?;
        verify_digest(&format!("the base image in {}", path.display()), &image, self.digest)?;
        Ok((reader, image))
    }

    /// Reads nothing if `known_image` has opened the same file.
    pub fn open_image(
        &self,
        directory: &Path,
        known_image: Option<Image>,
    ) -> Result<Image, RecordErrorKind> {
        let capacity_bytes = self.validate_capacity()?;
        let Some(path) = self.resolve_path(directory) else {
            return Ok(Image::new(capacity_bytes));
        };
        let canonical_path = path.canonicalize().map_err(|error| add_path(&path, error))?;
        let image = match known_image {
            Some(image) if image.base_path() == Some(&canonical_path) => image.without_deltas(),
            _ => Image::open_base(&path)?,
        };
        verify_digest(&format!("the base image {}", path.display()), &image, self.digest)?;
        Ok(image)
    }
}

impl Image {
    /// Stores the deltas and a reference to the base. Replaces `path` atomically and durably.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let base = self.without_deltas();
        let result = replace_file(path, |file| {
            let header = BaseReference::new(&base, get_directory(path))?;
            write_container(file, IMAGE_MAGIC, &header, self, &base)?;
            file.sync_all()
        });
        result.and_then(|()| sync_with_directory(path)).map_err(|error| add_path(path, error))
    }

    /// Reads a file that [`Image::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, RecordError> {
        with_path(path, || {
            let (base, extents) = open_container::<BaseReference>(path, IMAGE_MAGIC)?;
            extents.apply_to(base.open_image(get_directory(path), None)?, None)
        })
    }
}
