//! What an import reads, and the thread that reads it.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use flushline_protocol::{MAX_SYMLINK_BYTES, MAX_XATTR_BYTES};
use tokio::sync::mpsc;

use crate::entry::quote_path;
use crate::listing::{Defaults, read_entries};
use crate::tree::TreeReader;
use crate::{Entry, EntryContent, TransferError};

const MAX_CHUNK_ENTRIES: usize = 2048;
const MAX_CHUNK_BYTES: usize = 1 << 20;
const MAX_QUEUED_CHUNKS: usize = 8;

pub(crate) type ChunkReceiver = mpsc::Receiver<Result<Vec<Entry>, TransferError>>;

/// A directory tree or a listing.
pub struct Source {
    input: Input,
    /// Equal for every attempt of one import.
    pub(crate) name: String,
    /// Changes with the content. Only a regular file has one.
    pub(crate) version: Option<String>,
    /// Omits the extended attributes of a tree that the cluster cannot store, instead of failing.
    pub skips_unsupported_xattrs: bool,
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
            name: "-".to_owned(),
            version: None,
            skips_unsupported_xattrs: false,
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
        source.version = metadata
            .is_file()
            .then(|| format!("{}@{}.{}", metadata.len(), metadata.ctime(), metadata.ctime_nsec()));
        source.input = if metadata.is_dir() {
            Input::Tree(path.into())
        } else {
            Input::Listing(Box::new(file))
        };
        Ok(source)
    }

    /// The thread ends after an error, or once the receiver is dropped. An empty chunk marks the end.
    pub(crate) fn spawn_reader(self, defaults: Defaults) -> ChunkReceiver {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
        std::thread::spawn(move || {
            let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
            let emit = |entry: Entry| {
                match count_entry_bytes(&entry) {
                    Ok(byte_count) => chunk_bytes += byte_count,
                    Err(message) => {
                        _ = sender.blocking_send(Err(TransferError::from_source(
                            quote_path(&entry.path),
                            message,
                        )));
                        return false;
                    }
                }
                chunk.push(entry);
                if chunk.len() < MAX_CHUNK_ENTRIES && chunk_bytes < MAX_CHUNK_BYTES {
                    return true;
                }
                chunk_bytes = 0;
                let full = std::mem::replace(&mut chunk, Vec::with_capacity(MAX_CHUNK_ENTRIES));
                sender.blocking_send(Ok(full)).is_ok()
            };
            let Self { input, name, skips_unsupported_xattrs, .. } = self;
            let result = match input {
                Input::Tree(ref root) => {
                    TreeReader { root, skips_unsupported_xattrs }.read_entries(emit)
                }
                Input::Listing(input) => read_entries(&name, input, defaults, emit),
            };
            if result.is_ok() && !chunk.is_empty() {
                _ = sender.blocking_send(Ok(chunk));
            }
            _ = sender.blocking_send(result.map(|()| Vec::new()));
        });
        receiver
    }
}

/// Fails if `entry` is larger than any that the cluster stores.
fn count_entry_bytes(entry: &Entry) -> Result<usize, String> {
    let content_bytes = match &entry.content {
        EntryContent::HardLink(target) => target.len(),
        EntryContent::Inode { inode, .. } if inode.count_xattr_bytes() > MAX_XATTR_BYTES => {
            return Err(format!("the extended attributes exceed {MAX_XATTR_BYTES} bytes"));
        }
        EntryContent::Inode { inode, .. } if inode.symlink_target.len() > MAX_SYMLINK_BYTES => {
            return Err(format!("the target exceeds {MAX_SYMLINK_BYTES} bytes"));
        }
        EntryContent::Inode { inode, .. } => inode.count_variable_bytes(),
    };
    Ok(entry.path.len() + content_bytes)
}
