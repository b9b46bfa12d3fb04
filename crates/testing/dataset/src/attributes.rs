//! Owners, modes, sizes and times, derived from the seed of a directory.

use std::hint::select_unpredictable;

use flushline_protocol::{Attributes, FileKind, FileTime, InodeId};
use flushline_random::derive_seed;

const FIRST_UID: u32 = 1000;
const USER_COUNT: u64 = 400;
const FIRST_GID: u32 = 500;
const GROUP_COUNT: u32 = 24;

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
const HOUR_NANOSECONDS: u64 = 3600 * NANOSECONDS_PER_SECOND;
const YEAR_NANOSECONDS: u64 = 365 * 24 * HOUR_NANOSECONDS;
/// 2015-01-01. Directories are created in the eight years from then.
const FIRST_TIME_NANOSECONDS: u64 = 1_420_070_400 * NANOSECONDS_PER_SECOND;

/// A user and their primary group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    pub uid: u32,
    pub gid: u32,
}

impl Owner {
    /// Maps `hash` to one of the users that own the initial namespace.
    pub fn from_hash(hash: u64) -> Self {
        let index = (hash % USER_COUNT) as u32;
        Self { uid: FIRST_UID + index, gid: FIRST_GID + index % GROUP_COUNT }
    }
}

/// The files of one directory, whose inode ids are consecutive.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FileRun {
    pub first_id: InodeId,
    pub count: u64,
    pub seed: u64,
}

impl FileRun {
    /// Inlined into a loop over `index`, the values of the directory are computed once.
    #[inline(always)]
    pub fn get_attributes(&self, index: u64) -> Attributes {
        let id = InodeId(self.first_id.0 + index);
        let owner = Owner::from_hash(self.seed);
        let file_seed = derive_seed(self.seed, id.0);
        let sample_below = |label, bound| derive_seed(file_seed, label) % bound;
        // The files of a directory are the output of one model run: their sizes are within a factor
        // of two, from 4 KiB to 8 GiB, and they were written in order over at most a year.
        let min_size: u64 = 4096 << ((self.seed >> 16) % 21);
        let interval = HOUR_NANOSECONDS.min(YEAR_NANOSECONDS / self.count);
        let mtime = get_creation_time(self.seed) + index * interval + sample_below(0, interval);
        let delay_time = |label, percent| {
            let is_delayed = sample_below(label, 100) < percent;
            mtime + select_unpredictable(is_delayed, sample_below(label + 1, YEAR_NANOSECONDS), 0)
        };
        Attributes {
            id,
            kind: FileKind::File,
            mode: if (self.seed >> 24).is_multiple_of(4) { 0o644 } else { 0o664 },
            uid: owner.uid,
            gid: owner.gid,
            link_count: 1,
            size: min_size + (derive_seed(file_seed, 1) & (min_size - 1)),
            device: 0,
            atime: FileTime(delay_time(2, 50) as i64),
            mtime: FileTime(mtime as i64),
            ctime: FileTime(delay_time(4, 20) as i64),
        }
    }
}

pub(crate) fn build_directory_attributes(
    id: InodeId,
    seed: u64,
    size: u64,
    subdirectory_count: u64,
) -> Attributes {
    let (owner, mode) = match (seed >> 32) % 50 {
        // Every user may create in the root, as a cluster without files has no other directory.
        _ if id == InodeId::ROOT => (Owner::default(), 0o777),
        0 => (Owner::from_hash(seed), 0o1775),
        1..=15 => (Owner::from_hash(seed), 0o2775),
        _ => (Owner::from_hash(seed), 0o775),
    };
    let time = FileTime(get_creation_time(seed) as i64);
    Attributes {
        id,
        kind: FileKind::Directory,
        mode,
        uid: owner.uid,
        gid: owner.gid,
        link_count: (2 + subdirectory_count).try_into().unwrap_or(u32::MAX),
        size,
        device: 0,
        atime: time,
        mtime: time,
        ctime: time,
    }
}

fn get_creation_time(directory_seed: u64) -> u64 {
    FIRST_TIME_NANOSECONDS + directory_seed % (8 * YEAR_NANOSECONDS)
}
