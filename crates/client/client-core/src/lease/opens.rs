//! Opens under a lease. Those of one session and one inode share a handle, if they need any.

use std::collections::{BTreeMap, BTreeSet};

use flushline_protocol::{ClientId, InodeId, Sequence, Timestamp};

pub(super) type OpenKey = (InodeId, ClientId);

#[derive(Clone, Copy, PartialEq, Eq)]
enum HandleState {
    /// The handle is to be logged at this time.
    Due(Timestamp),
    Requested,
    Saved(Sequence),
    /// The file has ended, or its shard has evicted the session.
    Unavailable,
}

/// What remains to be done after the close of a cached open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CachedClose {
    Finished,
    /// The caller must close this handle.
    Handle(Sequence),
    /// The core closes the handle that it has requested. See [`ClientCore::poll_close`](crate::ClientCore::poll_close).
    Pending,
}

struct LeasedFile {
    open_count: usize,
    handle: HandleState,
}

#[derive(Default)]
pub(super) struct Opens {
    files: BTreeMap<OpenKey, LeasedFile>,
    /// The files that have lost their lease, and whose handle is not saved yet.
    unprotected: BTreeSet<OpenKey>,
}

impl Opens {
    /// Whether the holder may acknowledge its recalls.
    pub fn are_protected(&self) -> bool {
        self.unprotected.is_empty()
    }

    pub fn relies_on_lease(&self, inode: InodeId) -> bool {
        self.list_files_without_handle(Some(inode)).next().is_some()
    }

    /// Whether an open file has yet to get its handle.
    pub fn awaits_handle(&self) -> bool {
        self.list_files_without_handle(None).next().is_some()
    }

    /// Whether the file was closed during the request for its handle, which is still pending.
    pub fn is_closing(&self, key: OpenKey) -> bool {
        self.files.get(&key).is_some_and(|file| file.open_count == 0)
    }

    /// Returns whether the file was not open, so that its handle is due at `due_time`.
    pub fn add_open(&mut self, key: OpenKey, due_time: Timestamp) -> bool {
        let first = LeasedFile { open_count: 0, handle: HandleState::Due(due_time) };
        let file = self.files.entry(key).or_insert(first);
        file.open_count += 1;
        file.open_count == 1 && file.handle != HandleState::Requested
    }

    pub fn remove_open(&mut self, key: OpenKey) -> CachedClose {
        let Some(file) = self.files.get_mut(&key) else { return CachedClose::Finished };
        file.open_count -= 1;
        if file.open_count > 0 {
            return CachedClose::Finished;
        }
        self.unprotected.remove(&key);
        let close = match file.handle {
            HandleState::Requested => return CachedClose::Pending,
            HandleState::Due(_) | HandleState::Unavailable => CachedClose::Finished,
            HandleState::Saved(handle) => CachedClose::Handle(handle),
        };
        self.files.remove(&key);
        close
    }

    pub fn remove_session(&mut self, client: ClientId) {
        self.files.retain(|key, _| key.1 != client);
        self.unprotected.retain(|key| key.1 != client);
    }

    /// Ends the lease of `inode`, or by default all. Returns the files whose handle must now be requested.
    pub fn end_lease(&mut self, inode: Option<InodeId>) -> Vec<OpenKey> {
        let mut keys = Vec::from_iter(self.list_files_without_handle(inode));
        self.unprotected.extend(&keys);
        keys.retain(|&key| self.request_handle(key, Timestamp(u64::MAX)));
        keys
    }

    /// Returns whether the handle of `key` is due at `now`, and then counts it as requested.
    pub fn request_handle(&mut self, key: OpenKey, now: Timestamp) -> bool {
        let is_due =
            |file: &&mut LeasedFile| matches!(file.handle, HandleState::Due(time) if time <= now);
        self.files
            .get_mut(&key)
            .filter(is_due)
            .map(|file| file.handle = HandleState::Requested)
            .is_some()
    }

    /// Returns whether the file is still open. Otherwise nobody needs `handle`.
    pub fn set_handle(&mut self, key: OpenKey, handle: Sequence) -> bool {
        self.unprotected.remove(&key);
        self.finish_request(key, HandleState::Saved(handle))
    }

    /// Returns whether the file is still open, so that its handle is due again at `due_time`.
    pub fn repeat_request(&mut self, key: OpenKey, due_time: Timestamp) -> bool {
        self.finish_request(key, HandleState::Due(due_time))
    }

    /// The file or its session has ended, so no handle can keep it.
    pub fn abandon_request(&mut self, key: OpenKey) {
        self.unprotected.remove(&key);
        self.finish_request(key, HandleState::Unavailable);
    }

    fn finish_request(&mut self, key: OpenKey, handle: HandleState) -> bool {
        let Some(file) = self.files.get_mut(&key).filter(|file| file.open_count > 0) else {
            self.files.remove(&key);
            return false;
        };
        file.handle = handle;
        true
    }

    fn list_files_without_handle(&self, inode: Option<InodeId>) -> impl Iterator<Item = OpenKey> {
        let first = (inode.unwrap_or(InodeId(0)), ClientId(0));
        let last = (inode.unwrap_or(InodeId(u64::MAX)), ClientId(u64::MAX));
        (self.files.range(first..=last))
            .filter(|(_, file)| {
                file.open_count > 0
                    && matches!(file.handle, HandleState::Due(_) | HandleState::Requested)
            })
            .map(|(key, _)| *key)
    }
}
