//! Sends each entry as soon as what it depends on is saved.
//!
//! An entry depends on its parent directory. A hard link also depends on its target, and therefore
//! waits for all earlier entries that are no hard links. Memory is bounded by a window of chunks and
//! by a cache of directories, whose misses are looked up in the cluster.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::SystemTime;

use flushline_client::{Client, Error, to_file_time};
use flushline_client_core::{DirectoryPlacer, select_shard};
use flushline_protocol::{
    Child, Errno, FileKind, ImportedEntry, ImportedInode, Inode, InodeId, Name, Operation,
    OperationKind, ShardId, Success, Timestamp,
};
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_128;

use super::batches::{Batcher, Item, PendingBatch};
use super::{ImportEvent, ImportProgress, MARKER_XATTR, TimeMarker};
use crate::entry::{quote_path, split_path};
use crate::flow_control::retry_refused_call;
use crate::path_index::{MAX_INDEX_MEMORY_BYTES, PathIndex};
use crate::{Entry, EntryContent, TransferError};

/// The window must last for as many transactions in turn as the tree is deep.
const MAX_WINDOW_CHUNKS: usize = 256;
const MAX_CACHED_DIRECTORIES: usize = 2 << 20;
const MAX_PENDING_LOOKUPS: usize = 4096;

type Result<T = ()> = std::result::Result<T, TransferError>;

/// An entry with the number of its chunk.
type NumberedEntry = (u64, Entry);

enum Directory {
    Saved(InodeId),
    /// The destination has another kind of inode at its path.
    Omitted,
    /// It is being created or looked up, and these entries wait for it.
    Pending(Vec<NumberedEntry>),
}

#[derive(Default)]
struct Chunk {
    saved_count: u64,
    unsaved_count: usize,
    held_links: Vec<Entry>,
}

/// The result of one import call.
struct SavedBatch {
    items: Vec<Item>,
    existing: Vec<(u32, Child)>,
    directories: Vec<InodeId>,
}

enum BatchResult {
    Saved(SavedBatch),
    TooManyLinks(Item),
}

enum Completion {
    Batch(PendingBatch, Vec<BatchResult>),
    DirectoryLookup(Vec<u8>, InodeId),
    TargetLookup(Item),
}

pub(super) struct Pipeline<'a> {
    client: &'a Client,
    placer: DirectoryPlacer,
    /// The files that `placer` has counted with their directory, and that are not queued yet.
    precounted_files: FxHashMap<ShardId, u64>,
    root_id: InodeId,
    /// Every entry is then sent again, and the shards report those that exist.
    is_resumed: bool,
    /// A directory that changes can return a name twice.
    allows_duplicates: bool,
    /// The names that a resumed listing has had so far, because the shards cannot tell a duplicate from an
    /// entry of an earlier attempt. Only its keys are used.
    listed_names: Option<PathIndex>,
    /// Hard links to these are omitted too.
    omitted_paths: FxHashSet<Vec<u8>>,
    directories: FxHashMap<Vec<u8>, Directory>,
    window: VecDeque<Chunk>,
    first_chunk_number: u64,
    /// The chunks below this number hold no links back.
    released_chunk_number: u64,
    batcher: Batcher,
    queued_lookups: VecDeque<LocalBoxFuture<'a, Result<Completion>>>,
    pending_lookup_count: usize,
    requests: FuturesUnordered<LocalBoxFuture<'a, Result<Completion>>>,
    pub progress: ImportProgress,
    /// Those that are not reported yet.
    pub omissions: Vec<ImportEvent>,
    /// The attributes that the source gives to the destination itself.
    pub root: Option<Box<Inode>>,
}

impl<'a> Pipeline<'a> {
    pub fn new(
        client: &'a Client,
        placer: DirectoryPlacer,
        root_id: InodeId,
        is_resumed: bool,
        allows_duplicates: bool,
    ) -> Self {
        Self {
            client,
            placer,
            precounted_files: FxHashMap::default(),
            root_id,
            is_resumed,
            allows_duplicates,
            listed_names: (is_resumed && !allows_duplicates)
                .then(|| PathIndex::new(MAX_INDEX_MEMORY_BYTES)),
            omitted_paths: FxHashSet::default(),
            omissions: Vec::new(),
            directories: FxHashMap::default(),
            window: VecDeque::new(),
            first_chunk_number: 0,
            released_chunk_number: 0,
            batcher: Batcher::new(),
            queued_lookups: VecDeque::new(),
            pending_lookup_count: 0,
            requests: FuturesUnordered::new(),
            progress: ImportProgress::default(),
            root: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.window.is_empty()
    }

    pub fn has_capacity(&self) -> bool {
        self.window.len() < MAX_WINDOW_CHUNKS
    }

    pub fn add_chunk(&mut self, entries: Vec<Entry>) -> Result {
        if self.directories.len() >= MAX_CACHED_DIRECTORIES {
            self.directories.retain(|_, directory| !matches!(directory, Directory::Saved(_)));
        }
        let chunk_number = self.first_chunk_number + self.window.len() as u64;
        self.window.push_back(Chunk::default());
        for entry in entries {
            let chunk = self.window.back_mut().expect("the chunk was added");
            let (is_directory, is_unfinished) = (entry.is_directory(), entry.is_unfinished_root());
            match entry.content {
                EntryContent::Inode { mut inode, stripe_count } if entry.path.is_empty() => {
                    if self.root.is_some() {
                        return Err(super::build_duplicate_error(&entry.path));
                    } else if stripe_count > 1 && stripe_count != self.root_id.stripe_count() {
                        let message = format!(
                            "expected a destination with {stripe_count} stripes, or this entry first and no destination"
                        );
                        return Err(TransferError::from_source(quote_path(&[]), message));
                    }
                    chunk.saved_count += 1;
                    if is_unfinished {
                        inode.xattrs.remove(MARKER_XATTR.as_bytes());
                        if TimeMarker::from_atime(inode.attributes.atime).is_some() {
                            inode.attributes.atime = to_file_time(SystemTime::now());
                        }
                        let reason = "it held an unfinished import, so entries may be missing";
                        self.report_omission(entry.path, reason.to_owned());
                    }
                    self.root = Some(inode);
                }
                EntryContent::Omission(reason) => self.report_omission(entry.path, reason),
                EntryContent::Ancestor(_) if self.directories.contains_key(&entry.path) => {}
                EntryContent::HardLink(_) => {
                    chunk.unsaved_count += 1;
                    chunk.held_links.push(entry);
                }
                EntryContent::Inode { .. } | EntryContent::Ancestor(_) => {
                    if is_directory {
                        self.directories
                            .entry(entry.path.clone())
                            .or_insert(Directory::Pending(Vec::new()));
                    }
                    chunk.unsaved_count += 1;
                    self.route_entry((chunk_number, entry));
                }
            }
        }
        self.advance_window()
    }

    /// Handles at least one result. Dropping the future loses none.
    pub async fn wait_for_results(&mut self) -> Result {
        let completion =
            self.requests.next().await.expect("an unsaved entry waits for a request")?;
        self.handle_completion(completion)?;
        self.advance_window()
    }

    /// Waits for the pending requests, and starts no other. Returns false if one may still execute.
    pub async fn drain_requests(&mut self) -> bool {
        while let Some(result) = self.requests.next().await {
            if result.is_err_and(|error| !error.is_definite()) {
                return false;
            }
        }
        true
    }

    /// Handles the available results, and starts every request that they allow.
    fn advance_window(&mut self) -> Result {
        while let Some(Some(completion)) = self.requests.next().now_or_never() {
            self.handle_completion(completion?)?;
        }
        while let Some(chunk) =
            self.window.get_mut((self.released_chunk_number - self.first_chunk_number) as usize)
            && chunk.unsaved_count == chunk.held_links.len()
        {
            for link in std::mem::take(&mut chunk.held_links) {
                self.route_entry((self.released_chunk_number, link));
            }
            self.released_chunk_number += 1;
        }
        while let Some(Chunk { unsaved_count: 0, saved_count, .. }) = self.window.front() {
            self.progress.saved_count += saved_count;
            self.first_chunk_number += 1;
            self.window.pop_front();
        }
        let lookup_count =
            self.queued_lookups.len().min(MAX_PENDING_LOOKUPS - self.pending_lookup_count);
        self.pending_lookup_count += lookup_count;
        self.requests.extend(self.queued_lookups.drain(..lookup_count));
        self.batcher.take_batches(|batch, items| {
            let request = send_batch(self.client, items)
                .map(move |saved| Ok(Completion::Batch(batch, saved?)));
            self.requests.push(request.boxed_local());
        });
        Ok(())
    }

    fn get_chunk(&mut self, chunk_number: u64) -> &mut Chunk {
        &mut self.window[(chunk_number - self.first_chunk_number) as usize]
    }

    fn report_omission(&mut self, path: Vec<u8>, reason: String) {
        self.progress.omission_count += 1;
        let reported_path = OsStr::from_bytes(if path.is_empty() { b"." } else { &path });
        self.omissions.push(ImportEvent::Omission { path: reported_path.into(), reason });
        self.omitted_paths.insert(path);
    }

    fn omit_unsaved_entry(&mut self, chunk_number: u64, path: Vec<u8>, reason: &str) {
        self.get_chunk(chunk_number).unsaved_count -= 1;
        self.report_omission(path, reason.to_owned());
    }

    /// Omits the entries below the directory `path`, also those of later chunks.
    fn omit_descendants(&mut self, path: Vec<u8>) {
        let mut paths = vec![path];
        while let Some(path) = paths.pop() {
            if let Some(Directory::Pending(waiters)) =
                self.directories.insert(path, Directory::Omitted)
            {
                for (chunk_number, entry) in waiters {
                    paths.extend(entry.is_directory().then(|| entry.path.clone()));
                    self.omit_unsaved_entry(chunk_number, entry.path, "its directory is omitted");
                }
            }
        }
    }

    fn route_entry(&mut self, entry: NumberedEntry) {
        let (parent_path, _) = split_path(&entry.1.path);
        match self.directories.get_mut(parent_path) {
            Some(&mut Directory::Saved(parent)) => self.queue_entry(parent, entry),
            Some(Directory::Pending(waiters)) => waiters.push(entry),
            Some(directory @ Directory::Omitted) => {
                let parent_path = parent_path.to_vec();
                *directory = Directory::Pending(vec![entry]);
                self.omit_descendants(parent_path);
            }
            None => {
                let (path, parent_path) = (entry.1.path.clone(), parent_path.to_vec());
                let lookup = self.look_up_path(&parent_path);
                self.directories.insert(parent_path.clone(), Directory::Pending(vec![entry]));
                self.queued_lookups.push_back(Box::pin(async move {
                    let id = require_earlier_entry(lookup.await, &path, true)?;
                    Ok(Completion::DirectoryLookup(parent_path, id))
                }));
            }
        }
    }

    fn queue_entry(
        &mut self,
        parent: InodeId,
        (chunk_number, Entry { path, content }): NumberedEntry,
    ) {
        let name = Name::new(split_path(&path).1).expect("a source yields only valid names");
        let shard = parent.find_stripe(&name).shard();
        let build_item = move |path, name, inode| Item {
            chunk_number,
            path,
            is_ancestor: false,
            entry: ImportedEntry { parent, name, inode },
        };
        match content {
            EntryContent::Omission(_) => unreachable!("add_chunk routes no omission"),
            EntryContent::Ancestor(mut inode) => {
                inode.attributes.id = self.place_directory(parent, &name, 1, &path);
                self.batcher.push_item(Item {
                    is_ancestor: true,
                    ..build_item(path, name, ImportedInode::New(inode))
                });
            }
            EntryContent::HardLink(target) if self.omitted_paths.contains(&target) => {
                self.omit_unsaved_entry(chunk_number, path, "its target is omitted");
            }
            EntryContent::Inode { mut inode, stripe_count } => {
                inode.attributes.id = match inode.attributes.kind {
                    FileKind::Directory => self.place_directory(parent, &name, stripe_count, &path),
                    _ => {
                        match self.precounted_files.get_mut(&shard) {
                            Some(count @ 1..) => *count -= 1,
                            _ => self.placer.record_inodes(shard, 1),
                        }
                        select_shard(shard)
                    }
                };
                self.batcher.push_item(build_item(path, name, ImportedInode::New(inode)));
            }
            EntryContent::HardLink(target) => {
                let lookup = self.look_up_path(&target);
                self.queued_lookups.push_back(Box::pin(async move {
                    let id = require_earlier_entry(lookup.await, &path, false)?;
                    Ok(Completion::TargetLookup(build_item(path, name, ImportedInode::Link(id))))
                }));
            }
        }
    }

    /// Counts the entries that wait for the directory `path` at once, before its siblings are placed.
    /// A shard that was added during the import gets no directory.
    fn place_directory(
        &mut self,
        parent: InodeId,
        name: &Name,
        stripe_count: u16,
        path: &[u8],
    ) -> InodeId {
        let shard_count = self.client.shard_count();
        let id = loop {
            match self.placer.place_directory(Timestamp(0), parent, name, stripe_count, shard_count)
            {
                Ok(id) => break id,
                Err(_) => {
                    while let Some(query) = self.placer.poll_query() {
                        self.placer.handle_answer(Timestamp(0), query, None);
                    }
                }
            }
        };
        if let Some(Directory::Pending(waiters)) = self.directories.get(path) {
            let file_count =
                waiters.iter().filter(|(_, entry)| !entry.is_directory()).count() as u64;
            if !id.is_striped() && file_count > 0 {
                self.placer.record_inodes(id.shard(), file_count);
                *self.precounted_files.entry(id.shard()).or_default() += file_count;
            }
        }
        id
    }

    /// Follows no symbolic link, so that no entry can leave the destination.
    fn look_up_path(
        &self,
        path: &[u8],
    ) -> impl Future<Output = flushline_client::Result<Child>> + use<'a> {
        let (client, (parent_path, name)) = (self.client, split_path(path));
        let (id, remainder) = match self.directories.get(parent_path) {
            Some(&Directory::Saved(parent)) => (parent, name.to_vec()),
            _ => (self.root_id, path.to_vec()),
        };
        async move {
            let mut child = Child { id, kind: FileKind::Directory };
            for name in remainder.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
                let name = Name::new(name)?;
                child = retry_refused_call(|| look_up_entry(client, child.id, &name)).await?;
            }
            Ok(child)
        }
    }

    fn handle_completion(&mut self, completion: Completion) -> Result {
        match completion {
            Completion::Batch(batch, batches) => {
                self.batcher.finish_batch(batch);
                return batches.into_iter().try_for_each(|result| match result {
                    BatchResult::Saved(batch) => self.handle_saved_batch(batch),
                    BatchResult::TooManyLinks(Item { chunk_number, path, .. }) => {
                        self.omit_unsaved_entry(
                            chunk_number,
                            path,
                            "its target has too many links",
                        );
                        Ok(())
                    }
                });
            }
            Completion::DirectoryLookup(path, id) => self.release_directory(path, id),
            Completion::TargetLookup(item) => self.batcher.push_item(item),
        }
        self.pending_lookup_count -= 1;
        Ok(())
    }

    fn handle_saved_batch(&mut self, batch: SavedBatch) -> Result {
        let mut existing = batch.existing.into_iter().peekable();
        let mut new_directories = batch.directories.into_iter();
        for (index, Item { chunk_number, path, is_ancestor, entry }) in (0..).zip(batch.items) {
            let found = existing.next_if(|&(other, _)| other == index).map(|(_, child)| child);
            let kind = entry.inode.as_new().map(|inode| inode.attributes.kind);
            if !is_ancestor {
                self.reject_repeated_name(&entry, &path)?;
            }
            if let Some(child) = found {
                let is_equal = kind.map_or(child.id == entry.inode.id(), |kind| child.kind == kind);
                let may_exist =
                    self.is_resumed || self.allows_duplicates || (is_ancestor && is_equal);
                if !may_exist {
                    let message = match is_ancestor {
                        true => "expected a directory, because the listing has entries below it",
                        false => "the source has this path twice, or another client has created it",
                    };
                    return Err(TransferError::from_source(quote_path(&path), message));
                } else if !is_equal {
                    if kind == Some(FileKind::Directory) {
                        self.omit_descendants(path.clone());
                    }
                    let reason = "another file was imported at this path before the source changed";
                    self.omit_unsaved_entry(chunk_number, path, reason);
                    continue;
                }
                self.progress.existing_count += u64::from(self.is_resumed);
            }
            let is_duplicate = found.is_some() && !self.is_resumed;
            let chunk = self.get_chunk(chunk_number);
            chunk.unsaved_count -= 1;
            chunk.saved_count += u64::from(!is_duplicate);
            if kind == Some(FileKind::Directory) {
                let Some(id) = found.map(|child| child.id).or_else(|| new_directories.next())
                else {
                    return Err(TransferError::from_operation(
                        quote_path(&path),
                        Error::UnexpectedReply(OperationKind::Import),
                    ));
                };
                self.placer.record_parent(id, entry.parent);
                self.release_directory(path, id);
            }
        }
        Ok(())
    }

    fn reject_repeated_name(&mut self, entry: &ImportedEntry, path: &[u8]) -> Result {
        let Some(names) = &mut self.listed_names else { return Ok(()) };
        // The parent comes first, so that the names of a directory share pages of the index.
        let hash = xxh3_128(entry.name.as_bytes());
        let key = (entry.parent.0, (hash >> u64::BITS) as u64, hash as i64);
        if names.find_path(key)?.is_some() {
            return Err(super::build_duplicate_error(path));
        }
        Ok(names.insert_path(key, &[])?)
    }

    fn release_directory(&mut self, path: Vec<u8>, id: InodeId) {
        if let Some(Directory::Pending(waiters)) =
            self.directories.insert(path, Directory::Saved(id))
        {
            waiters.into_iter().for_each(|entry| self.queue_entry(id, entry));
        }
    }
}

/// Like an import, it needs no search permission in a directory of the caller.
async fn look_up_entry(
    client: &Client,
    parent: InodeId,
    name: &Name,
) -> flushline_client::Result<Child> {
    match client.lookup(parent, name.clone()).await {
        Err(Error::Errno(Errno::EACCES)) => {}
        result => return result,
    }
    // An import reports an existing entry. Otherwise it fails with ENOENT, because no inode has this id.
    let shard = parent.find_stripe(name).shard();
    let inode = ImportedInode::Link(select_shard(shard));
    let entries = vec![ImportedEntry { parent, name: name.clone(), inode }];
    match client.execute(Operation::Import { shard, entries }).await?.success {
        Success::Imported { existing, .. } if existing.len() == 1 => Ok(existing[0].1),
        _ => Err(Error::UnexpectedReply(OperationKind::Import)),
    }
}

/// A call fails as a whole, so a failed one is halved until it fits or one entry is to blame.
async fn send_batch(client: &Client, items: Vec<Item>) -> Result<Vec<BatchResult>> {
    let (mut parts, mut saved) = (vec![items], Vec::new());
    while let Some(mut items) = parts.pop() {
        let shard = items[0].entry.parent.find_stripe(&items[0].entry.name).shard();
        let result = retry_refused_call(|| {
            let entries = Vec::from_iter(items.iter().map(|item| item.entry.clone()));
            client.execute(Operation::Import { shard, entries })
        })
        .await;
        match result.map(|response| response.success) {
            Ok(Success::Imported { existing, directories }) => {
                saved.push(BatchResult::Saved(SavedBatch { items, existing, directories }))
            }
            Err(Error::Errno(_) | Error::Failed(flushline_client::Failure::NoSuchShard))
                if items.len() > 1 =>
            {
                let second_half = items.split_off(items.len() / 2);
                parts.extend([second_half, items]);
            }
            Err(Error::Errno(Errno::EMLINK)) => {
                saved.extend(items.pop().map(BatchResult::TooManyLinks))
            }
            Err(Error::Failed(flushline_client::Failure::NoSuchShard)) => {
                let stripe_count = items[0].entry.inode.id().stripe_count();
                return Err(reject_stripe_count(client, &items[0].path, stripe_count));
            }
            result => {
                let error = result.err().unwrap_or(Error::UnexpectedReply(OperationKind::Import));
                let needs_root =
                    matches!(error, Error::Errno(Errno::EPERM)) && client.caller().uid != 0;
                let hint = if needs_root {
                    " (only root can import the entries of other users and groups)"
                } else {
                    ""
                };
                return Err(TransferError::from_operation(
                    quote_path(&items[0].path) + hint,
                    error,
                ));
            }
        }
    }
    Ok(saved)
}

pub(super) fn reject_stripe_count(
    client: &Client,
    path: &[u8],
    stripe_count: u16,
) -> TransferError {
    let message = format!(
        "`stripes`: expected at most the shard count {}, found {stripe_count}",
        client.shard_count()
    );
    TransferError::from_source(quote_path(path), message)
}

/// `result` is the lookup of the parent of the entry `path` if `is_parent`, and else of its target.
fn require_earlier_entry(
    result: flushline_client::Result<Child>,
    path: &[u8],
    is_parent: bool,
) -> Result<InodeId> {
    match result {
        Ok(child) if (child.kind == FileKind::Directory) == is_parent => Ok(child.id),
        Ok(_) | Err(Error::Errno(Errno::ENOENT | Errno::ENOTDIR)) => {
            let message = match is_parent {
                true => "its parent directory was removed from the destination",
                false => {
                    "expected its target in the listing, as neither a directory nor a hardlink"
                }
            };
            Err(TransferError::from_source(quote_path(path), message))
        }
        Err(error) => Err(TransferError::from_operation(quote_path(path), error)),
    }
}
