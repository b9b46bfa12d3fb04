//! What an import reads, and the thread that reads it.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use flushline_client::to_file_time;
use flushline_protocol::{Credentials, FileTime, codec};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::apply_caller_limits;
use crate::listing::order::{EntryOrder, MAX_SORT_MEMORY_BYTES};
use crate::listing::{Defaults, ListingReader, PrintfFormat, describe_sort_error};
use crate::tree::TreeReader;
use crate::{Entry, EntryContent, TransferError};

const MAX_CHUNK_ENTRIES: usize = 2048;
const MAX_CHUNK_BYTES: usize = 1 << 20;
const MAX_QUEUED_CHUNKS: usize = 8;
pub(crate) const STREAM_NAME: &str = "-";

pub(crate) type ChunkReceiver = mpsc::Receiver<Result<Vec<Entry>, TransferError>>;

/// A directory tree or a listing.
pub struct Source {
    input: Input,
    /// Equal for every attempt of one import. Every pipe has [`STREAM_NAME`].
    pub(crate) name: String,
    /// The inode number and the birth time of the root of a tree.
    pub(crate) root_identity: Option<(u64, Option<i64>)>,
    /// Imports an entry without the extended attributes whose names the cluster does not support.
    pub skips_unsupported_xattrs: bool,
    /// The format of a listing that is not JSON.
    pub format: Option<PrintfFormat>,
}

enum Input {
    Tree(PathBuf),
    Listing(Box<dyn io::Read + Send>),
}

impl Source {
    /// The path `-` is a listing on standard input.
    pub fn open(path: &Path) -> Result<Self, TransferError> {
        let mut source = Self {
            input: Input::Listing(Box::new(io::stdin())),
            name: STREAM_NAME.to_owned(),
            root_identity: None,
            skips_unsupported_xattrs: false,
            format: None,
        };
        if path == Path::new("-") {
            return Ok(source);
        }
        let reject = |error| TransferError::from_source(path.display(), error);
        let file = File::open(path).map_err(reject)?;
        let metadata = file.metadata().map_err(reject)?;
        if metadata.is_file() || metadata.is_dir() {
            source.name = path.canonicalize().map_err(reject)?.display().to_string();
        }
        source.input = if metadata.is_dir() {
            let birth_time = metadata.created().ok().map(|time| to_file_time(time).0);
            source.root_identity = Some((metadata.ino(), birth_time));
            Input::Tree(path.into())
        } else {
            Input::Listing(Box::new(file))
        };
        Ok(source)
    }

    pub fn is_tree(&self) -> bool {
        matches!(self.input, Input::Tree(_))
    }

    /// The thread ends after an error, or once the receiver is dropped. An empty chunk marks the end.
    pub(crate) fn spawn_reader(self, caller: Credentials, time: FileTime) -> ChunkReceiver {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
        std::thread::spawn(move || {
            let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
            let Self { input, name, skips_unsupported_xattrs, format, .. } = self;
            let defaults = Defaults { uid: caller.uid, gid: caller.gid, time };
            let emit = |entry: Entry| {
                chunk_bytes += count_entry_bytes(&entry);
                chunk.extend(
                    apply_caller_limits(entry, &caller, skips_unsupported_xattrs)
                        .into_iter()
                        .flatten(),
                );
                if chunk.len() < MAX_CHUNK_ENTRIES && chunk_bytes < MAX_CHUNK_BYTES {
                    return Ok(());
                }
                chunk_bytes = 0;
                let full = std::mem::replace(&mut chunk, Vec::with_capacity(MAX_CHUNK_ENTRIES));
                sender.blocking_send(Ok(full)).map_err(|_| io::ErrorKind::BrokenPipe.into())
            };
            let result = match input {
                Input::Tree(ref root) => {
                    TreeReader { root, name: &name, skips_unsupported_xattrs }.read_entries(emit)
                }
                Input::Listing(input) => {
                    let reader = ListingReader {
                        name: &name,
                        format: format.as_ref(),
                        defaults,
                        skips_unsupported_xattrs,
                    };
                    let mut order = EntryOrder::new(defaults, MAX_SORT_MEMORY_BYTES, emit);
                    let reject =
                        |error| TransferError::from_source(&name, describe_sort_error(error));
                    reader
                        .read_entries(input, |entry, number| order.push_entry(entry, number))
                        .and_then(|()| order.emit_remaining().map_err(reject))
                }
            };
            if result.is_ok() && !chunk.is_empty() {
                _ = sender.blocking_send(Ok(chunk));
            }
            _ = sender.blocking_send(result.map(|()| Vec::new()));
        });
        receiver
    }
}

/// Returns a digest of each inode below the root in `first_chunk`, by which a source is recognized.
/// It leaves out access times, which listing a tree changes, and `default_time`, which differs in
/// each attempt.
pub(crate) fn digest_entries(first_chunk: &[Entry], default_time: FileTime) -> Vec<u32> {
    let digests = first_chunk.iter().filter(|entry| !entry.path.is_empty()).cloned().filter_map(
        |mut entry| {
            let EntryContent::Inode { inode, .. } = &mut entry.content else { return None };
            inode.attributes.atime = FileTime(0);
            // An import that an earlier release began must resume, and that gave such a file no blocks.
            if inode.attributes.block_count() > 0
                && !inode.xattrs.contains_key(flushline_protocol::LAYOUT_XATTR)
            {
                inode.attributes.device = 0;
            }
            if inode.attributes.mtime == default_time {
                inode.attributes.mtime = FileTime(0);
            }
            Some(xxh3_64(&codec::encode(&entry)) as u32)
        },
    );
    digests.collect()
}

fn count_entry_bytes(entry: &Entry) -> usize {
    let content_bytes = match &entry.content {
        EntryContent::HardLink(target) => target.len(),
        EntryContent::Omission(reason) => reason.len(),
        EntryContent::Inode { inode, .. } | EntryContent::Ancestor(inode) => {
            inode.count_variable_bytes()
        }
    };
    entry.path.len() + content_bytes
}
