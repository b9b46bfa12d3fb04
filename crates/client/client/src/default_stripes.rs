//! The stripe count that a directory passes on to its new subdirectories.
//!
//! The id of a directory contains its layout, so the client must know the default before its mkdir. Like the
//! choice of a shard, that relies on reads that may be a second old, and never makes a mkdir fail.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use flushline_client_core::{DirectoryPlacer, RecentMap};
use flushline_protocol::{
    Credentials, DEFAULT_STRIPES_XATTR, Errno, InodeId, MAX_STRIPE_COUNT, Operation, Success,
};

use crate::{Client, Error, Result, XattrMode};

const MAX_AGE: Duration = Duration::from_secs(1);
/// One caller repeats the reads for an older count, while the others still use it.
const REFRESH_AGE: Duration = Duration::from_millis(500);
const MAX_CACHED_DIRECTORIES: usize = 1 << 14;
/// A default passes through at most this many striped directories.
const MAX_INHERITANCE_DEPTH: usize = 64;

#[derive(Clone, Copy)]
struct CachedCount {
    stripe_count: u16,
    /// When the first of its reads was sent.
    read_time: Instant,
    is_refreshing: bool,
}

#[derive(Default)]
struct Cache {
    counts: RecentMap<InodeId, CachedCount, MAX_CACHED_DIRECTORIES>,
    /// When this process last changed a default. Earlier reads are void.
    change_time: Option<Instant>,
    /// The files from which the client started may lack shards. Servers announce later ones.
    has_fetched_shard_count: bool,
}

#[derive(Default)]
pub(crate) struct DefaultStripes(Mutex<Cache>);

impl DefaultStripes {
    fn lock_cache(&self) -> MutexGuard<'_, Cache> {
        self.0.lock().expect("no holder panics")
    }

    /// Returns `None` if the caller has to read the default.
    fn find_count(&self, directory: InodeId) -> Option<u16> {
        let mut cache = self.lock_cache();
        let cached =
            cache.counts.get(&directory).filter(|it| Some(it.read_time) > cache.change_time)?;
        let age = cached.read_time.elapsed();
        if age >= REFRESH_AGE && !cached.is_refreshing {
            cache.counts.insert(directory, CachedCount { is_refreshing: true, ..cached });
            return None;
        }
        (age < MAX_AGE).then_some(cached.stripe_count)
    }

    fn insert_count(&self, directory: InodeId, stripe_count: u16, read_time: Instant) {
        let count = CachedCount { stripe_count, read_time, is_refreshing: false };
        self.lock_cache().counts.insert(directory, count);
    }

    /// Saves the read for a `directory` that this process has just created, which may not be saved yet.
    pub(crate) fn record_new_directory(&self, directory: InodeId) {
        if !directory.is_striped() {
            self.insert_count(directory, 1, Instant::now());
        }
    }

    /// Follows each change of the extended attribute `name`, whatever its result.
    pub(crate) fn record_change(&self, name: &[u8]) {
        if name == DEFAULT_STRIPES_XATTR {
            self.lock_cache().change_time = Some(Instant::now());
        }
    }
}

/// Returns `None` unless `value` is a decimal number from 1 to [`MAX_STRIPE_COUNT`].
pub(crate) fn parse_stripe_count(value: &[u8]) -> Option<u16> {
    let stripe_count = str::from_utf8(value).ok()?.parse().ok()?;
    (1..=MAX_STRIPE_COUNT).contains(&stripe_count).then_some(stripe_count)
}

impl Client {
    /// Makes [`mkdir`](Self::mkdir) stripe the new subdirectories of `directory`, and theirs in turn. Other
    /// processes follow within a second.
    pub async fn set_default_stripes(&self, directory: InodeId, stripe_count: u16) -> Result<()> {
        let (client, value) = (self.with_mutation_scope(), stripe_count.to_string());
        if client.get_permissions(directory).await?.kind != crate::FileKind::Directory {
            return Err(Errno::ENOTDIR.into());
        }
        let mode = XattrMode::CreateOrReplace;
        client.setxattr(directory, DEFAULT_STRIPES_XATTR, value, mode).await.map(drop)
    }

    /// Returns the stripe count for a new subdirectory of `parent`. It is 1 if a shard does not answer.
    pub async fn find_default_stripes(&self, parent: InodeId) -> u16 {
        let (mut shard_count, defaults) = (self.shard_count(), &self.path_state().default_stripes);
        if !defaults.lock_cache().has_fetched_shard_count {
            shard_count = self.start_query_scope().fetch_shard_count().await.unwrap_or(shard_count);
            defaults.lock_cache().has_fetched_shard_count = true;
        }
        if shard_count == 1 {
            return 1;
        } else if let Some(stripe_count) = defaults.find_count(parent) {
            return stripe_count.min(shard_count);
        }
        let (start_time, query_timeout) =
            (Instant::now(), DirectoryPlacer::get_query_timeout(self.get_config()));
        let client = self.start_query_scope().with_caller(Credentials::default());
        let (stripe_count, read_time) = match client.read_default_stripes(parent).await {
            Ok(stripe_count) => (stripe_count, start_time),
            // The deadline of this call must not cost later ones their stripes.
            Err(_) if start_time.elapsed() < query_timeout => return 1,
            // Otherwise each mkdir would wait for the unavailable shard again.
            Err(_) => (1, Instant::now()),
        };
        defaults.insert_count(parent, stripe_count, read_time);
        stripe_count.min(shard_count)
    }

    /// A striped directory without the attribute has the default of its parent. That needs no second
    /// mutation after a mkdir, which another client's mkdir could precede.
    async fn read_default_stripes(&self, mut directory: InodeId) -> Result<u16> {
        for _ in 0..=MAX_INHERITANCE_DEPTH {
            let read = Operation::Getxattr { inode: directory, name: DEFAULT_STRIPES_XATTR.into() };
            match self.execute(read).await.map(|response| response.success) {
                Ok(Success::Bytes(value)) => return Ok(parse_stripe_count(&value).unwrap_or(1)),
                Err(Error::Errno(Errno::ENODATA)) if directory.is_striped() => {
                    directory = self.lookup_parent(directory).await?
                }
                Ok(_) | Err(Error::Errno(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(1)
    }
}
