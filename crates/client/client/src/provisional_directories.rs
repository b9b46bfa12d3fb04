//! The directories that a session has created provisionally.
//!
//! A lookup of such a directory waits for its flush, so without this index an asynchronous
//! `mkdir a; create a/f` would be synchronous. No other client can move or remove the directory
//! before it is saved, and an entry is dropped as soon as the session learns that it is.

use flushline_client_core::{Failure, Response};
use flushline_protocol::{
    Attributes, Call, Child, Credentials, Durability, FileKind, InodeId, Name, Operation, Success,
};
use rustc_hash::FxHashMap;

/// Includes `caller`, because only the creator is known to have search permission on `parent`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct DirectoryKey {
    pub(crate) caller: Credentials,
    pub(crate) parent: InodeId,
    pub(crate) name: Name,
}

impl DirectoryKey {
    pub(crate) fn from_call(call: &Call, durability: Durability) -> Option<Self> {
        match (&call.operation, durability) {
            (Operation::Mkdir { parent, name, .. }, Durability::Async) => {
                Some(Self { caller: call.caller.clone(), parent: *parent, name: name.clone() })
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct ProvisionalDirectories {
    ids: FxHashMap<DirectoryKey, InodeId>,
    keys: FxHashMap<InodeId, DirectoryKey>,
}

impl ProvisionalDirectories {
    pub(crate) fn find_directory(&self, key: &DirectoryKey) -> Option<InodeId> {
        self.ids.get(key).copied()
    }

    /// Handles the return of any operation of the session. `key` is that of its call.
    pub(crate) fn handle_result(
        &mut self,
        key: Option<DirectoryKey>,
        result: &Result<Response, Failure>,
    ) {
        let response = match result {
            Ok(response) => response,
            Err(Failure::Errno(_)) => return,
            // It may have been a rename whose outcome is unknown.
            Err(_) => return *self = Self::default(),
        };
        match (&response.success, key) {
            (Success::Attributes(attributes), Some(key)) if !response.is_saved => {
                self.ids.insert(key.clone(), attributes.id);
                self.keys.insert(attributes.id, key);
            }
            // It may have been a change of permissions.
            (
                &Success::Attributes(Attributes { id, kind, .. })
                | &Success::Changed(Child { id, kind }),
                None,
            ) if kind == FileKind::Directory => {
                self.ids.retain(|key, _| key.parent != id);
            }
            (&Success::Removed(id), _) => self.remove_directory(id),
            (&Success::Renamed { moved, replaced }, _) => {
                replaced.into_iter().chain([moved]).for_each(|id| self.remove_directory(id));
            }
            _ => {}
        }
    }

    pub(crate) fn handle_settlement(&mut self, operation: &Operation) {
        if let Operation::Mkdir { id, .. } = operation {
            self.remove_directory(*id);
        }
    }

    fn remove_directory(&mut self, id: InodeId) {
        if let Some(key) = self.keys.remove(&id) {
            self.ids.remove(&key);
        }
    }
}
