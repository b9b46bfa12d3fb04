//! Turns a request on paths into an operation on inode ids.
//!
//! A mutation resolves its paths from earlier results, so that it is one message and a fault hits
//! that message and no lookup. A read looks up every component, so that it verifies the servers.
//! A `try` line never looks up, so that it takes no time.

use std::collections::BTreeMap;

use flushline_campaign::Driver;
use flushline_client_core::{AUTOMATIC_ID, Failure, Response, select_shard};
use flushline_protocol::{
    AttributeChanges, Attributes, Call, Child, ClientId, Credentials, Durability, Errno, FileKind,
    FileTime, InodeId, MAX_PAGE_ENTRIES, Name, Operation, RequestId, Sequence, ShardId, Success,
    XattrMode,
};

use super::clients::{Client, Job};
use super::{Interpreter, LineResult, Stop};
use crate::statement::{ClientCall, Path, Request};

const READ_ACCESS: u8 = 4;
const GRANTED_ID_COUNT: u32 = 16;

type EntryKey = (InodeId, Name);

/// What the results so far say about the namespace. All clients share it.
#[derive(Default)]
pub struct KnownNames {
    entries: BTreeMap<EntryKey, InodeId>,
    /// The inode last created under each key, even if it has since been moved or removed.
    created_entries: BTreeMap<EntryKey, InodeId>,
    /// By the path with which each was opened.
    handles: BTreeMap<(ClientId, Path), (InodeId, Sequence)>,
    pub created_paths: BTreeMap<InodeId, String>,
    last_lookup: Option<Result<InodeId, Failure>>,
}

pub enum NameChange {
    /// A lookup on behalf of a path.
    Resolve(EntryKey),
    Create(EntryKey, String),
    Remove(EntryKey),
    Rename(EntryKey, EntryKey),
    Open(Path, InodeId),
}

impl KnownNames {
    pub fn apply_result(
        &mut self,
        id: RequestId,
        change: Option<NameChange>,
        result: &Result<Response, Failure>,
    ) {
        let Some(change) = change else { return };
        match (change, result.as_ref().map(|response| &response.success)) {
            (NameChange::Resolve(key), Ok(Success::Found { child, .. })) => {
                self.entries.insert(key, child.id);
                self.last_lookup = Some(Ok(child.id));
            }
            (NameChange::Resolve(key), Err(&failure)) => {
                self.entries.remove(&key);
                self.last_lookup = Some(Err(failure));
            }
            (
                NameChange::Create(key, path),
                Ok(
                    &Success::Attributes(Attributes { id, .. })
                    | &Success::Changed(Child { id, .. }),
                ),
            ) => {
                self.created_entries.insert(key.clone(), id);
                self.entries.insert(key, id);
                self.created_paths.entry(id).or_insert(path);
            }
            (NameChange::Remove(key), Ok(_)) => _ = self.entries.remove(&key),
            (NameChange::Rename(source, target), Ok(&Success::Renamed { moved, .. })) => {
                self.entries.remove(&source);
                self.entries.insert(target, moved);
            }
            (NameChange::Open(path, inode), Ok(&Success::Opened { handle })) => {
                self.handles.insert((id.client, path), (inode, handle));
            }
            _ => {}
        }
    }
}

/// Why a request has no operation.
enum Unresolved {
    /// This is the result of the request.
    Failure(Failure),
    Stop(Stop),
}

fn split_error<T>(result: Result<T, Unresolved>) -> LineResult<Result<T, Failure>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Unresolved::Failure(failure)) => Ok(Err(failure)),
        Err(Unresolved::Stop(stop)) => Err(stop),
    }
}

impl<D: Driver> Interpreter<'_, D> {
    pub(super) fn submit_request(
        &mut self,
        client: Client,
        request: &Request,
        &ClientCall { is_async, is_optional, .. }: &ClientCall,
    ) -> LineResult<Job> {
        if let Request::Fsync = request {
            return Ok(Ok(self.driver.call_core(client.core_index, |now, core| {
                core.submit_fsync(now, client.id, Default::default())
            })));
        }
        let mut resolver = Resolver { interpreter: self, client, is_optional, change: None };
        let operation = split_error(resolver.build_operation(request))?;
        let change = resolver.change;
        let durability = if is_async { Durability::Async } else { Durability::Sync };
        Ok(operation.map(|operation| self.submit_operation(client, operation, durability, change)))
    }

    pub(super) fn look_up_path(
        &mut self,
        client: Client,
        path: &Path,
    ) -> LineResult<Result<InodeId, Failure>> {
        split_error(
            Resolver { interpreter: self, client, is_optional: false, change: None }
                .look_up_inode(path),
        )
    }

    fn submit_operation(
        &mut self,
        client: Client,
        operation: Operation,
        durability: Durability,
        change: Option<NameChange>,
    ) -> RequestId {
        let time = FileTime(self.get_wall_time().0 + i64::from(client.clock_offset_ms) * 1_000_000);
        let call = Call { caller: Credentials::default(), time, operation };
        let (id, cached) = self.driver.call_core(client.core_index, |now, core| {
            match core.read_cache(now, client.id, &call) {
                Some(cached) => (cached.id, Some(cached)),
                None => (core.submit(now, client.id, call, durability, Default::default()), None),
            }
        });
        self.clients.name_changes.extend(change.map(|change| (id, change)));
        if let Some(cached) = cached {
            self.clients.add_cached_result(self.driver.now(), cached);
        }
        id
    }
}

struct Resolver<'a, 'case, D> {
    interpreter: &'a mut Interpreter<'case, D>,
    client: Client,
    is_optional: bool,
    /// Of the operation that was built.
    change: Option<NameChange>,
}

impl<D: Driver> Resolver<'_, '_, D> {
    fn build_operation(&mut self, request: &Request) -> Result<Operation, Unresolved> {
        Ok(match request {
            Request::Lookup { path } => {
                let (parent, name) = self.resolve_entry(path)?;
                Operation::Lookup { parent, name }
            }
            Request::Traverse { path } => {
                let (parent, name) = self.resolve_entry(path)?;
                Operation::Traverse { parent, name, since: Default::default() }
            }
            Request::Getattr { path } => Operation::Getattr { inode: self.look_up_inode(path)? },
            Request::Readdir { path } => {
                let directory = self.look_up_inode(path)?;
                Operation::Readdir { directory, after: None, limit: MAX_PAGE_ENTRIES }
            }
            Request::Readlink { path } => Operation::Readlink { inode: self.look_up_inode(path)? },
            Request::Getxattr { path, name } => {
                Operation::Getxattr { inode: self.look_up_inode(path)?, name: name.clone().into() }
            }
            Request::Listxattr { path } => {
                Operation::Listxattr { inode: self.look_up_inode(path)? }
            }
            Request::Watch { path } => Operation::Watch { directory: self.look_up_inode(path)? },
            &Request::Statfs { shard } => Operation::Statfs { shard: ShardId(shard) },
            &Request::GrantIds { shard } => {
                Operation::GrantIds { shard: ShardId(shard), count: GRANTED_ID_COUNT }
            }
            &Request::Setattr { ref path, mode, uid, gid, size } => {
                let changes = AttributeChanges { mode, uid, gid, size, ..Default::default() };
                Operation::Setattr { inode: self.resolve_inode(&path.0)?, changes }
            }
            Request::Setxattr { path, name, value } => Operation::Setxattr {
                inode: self.resolve_inode(&path.0)?,
                name: name.clone().into(),
                value: value.clone().into(),
                mode: XattrMode::CreateOrReplace,
            },
            Request::Removexattr { path, name } => Operation::Removexattr {
                inode: self.resolve_inode(&path.0)?,
                name: name.clone().into(),
            },
            Request::Open { path } => {
                let inode = self.resolve_inode(&path.0)?;
                self.change = Some(NameChange::Open(path.clone(), inode));
                Operation::Open { inode, access: READ_ACCESS }
            }
            Request::Fstat { path } => Operation::Getattr { inode: self.find_handle(path)?.0 },
            Request::Close { path } => {
                let (inode, handle) = self.find_handle(path)?;
                Operation::Close { inode, handle }
            }
            _ => self.build_entry_mutation(request)?,
        })
    }

    fn build_entry_mutation(&mut self, request: &Request) -> Result<Operation, Unresolved> {
        let id = AUTOMATIC_ID;
        Ok(match request {
            Request::Create { path, mode } => {
                let (parent, name) = self.resolve_new_entry(path)?;
                Operation::Create { parent, name, id, kind: FileKind::File, mode: *mode, device: 0 }
            }
            Request::Mkdir { path, shard, stripes } => {
                let (parent, name) = self.resolve_new_entry(path)?;
                let default_shard =
                    stripes.map_or(parent.find_stripe(&name).shard(), |_| ShardId(0));
                let id = select_shard(shard.map_or(default_shard, ShardId));
                let id = stripes.and_then(|count| id.to_striped(count)).unwrap_or(id);
                Operation::Mkdir { parent, name, id, mode: 0o755 }
            }
            Request::Symlink { path, target } => {
                let (parent, name) = self.resolve_new_entry(path)?;
                Operation::Symlink { parent, name, id, target: target.clone().into() }
            }
            Request::Link { path, to } => {
                let (parent, name) = self.resolve_new_entry(to)?;
                Operation::Link { parent, name, inode: self.resolve_inode(&path.0)? }
            }
            Request::Unlink { path } | Request::Rmdir { path } => {
                let (parent, name) = self.resolve_entry(path)?;
                self.change = Some(NameChange::Remove((parent, name.clone())));
                match request {
                    Request::Unlink { .. } => Operation::Unlink { parent, name },
                    _ => Operation::Rmdir { parent, name },
                }
            }
            &Request::Rename { ref path, ref to, no_replace } => {
                let (source, target) = (self.resolve_entry(path)?, self.resolve_entry(to)?);
                self.change = Some(NameChange::Rename(source.clone(), target.clone()));
                let ((parent, name), (new_parent, new_name)) = (source, target);
                Operation::Rename { parent, name, new_parent, new_name, no_replace }
            }
            _ => unreachable!("the callers handle every other request"),
        })
    }

    fn resolve_new_entry(&mut self, path: &Path) -> Result<EntryKey, Unresolved> {
        let key = self.resolve_entry(path)?;
        self.change = Some(NameChange::Create(key.clone(), path.to_string()));
        Ok(key)
    }

    fn resolve_entry(&mut self, path: &Path) -> Result<EntryKey, Unresolved> {
        let (name, parent) =
            path.0.split_last().ok_or(Unresolved::Failure(Errno::EINVAL.into()))?;
        Ok((self.resolve_inode(parent)?, name.clone()))
    }

    /// Looks up only the components that no result has named.
    fn resolve_inode(&mut self, names: &[Name]) -> Result<InodeId, Unresolved> {
        names.iter().try_fold(InodeId::ROOT, |parent, name| {
            match self.interpreter.clients.names.entries.get(&(parent, name.clone())) {
                Some(&inode) if !self.is_optional => Ok(inode),
                _ => self.look_up_name(parent, name),
            }
        })
    }

    fn look_up_inode(&mut self, path: &Path) -> Result<InodeId, Unresolved> {
        path.0.iter().try_fold(InodeId::ROOT, |parent, name| self.look_up_name(parent, name))
    }

    fn look_up_name(&mut self, parent: InodeId, name: &Name) -> Result<InodeId, Unresolved> {
        if self.is_optional {
            let inode = self.interpreter.clients.names.created_entries.get(&(parent, name.clone()));
            return inode.copied().ok_or(Unresolved::Failure(Errno::ENOENT.into()));
        }
        let operation = Operation::Lookup { parent, name: name.clone() };
        let change = Some(NameChange::Resolve((parent, name.clone())));
        let id =
            self.interpreter.submit_operation(self.client, operation, Durability::Sync, change);
        self.interpreter
            .take_outcome(Ok(id), format!("the lookup of {name} returns"))
            .map_err(Unresolved::Stop)?;
        let result = self.interpreter.clients.names.last_lookup.take();
        result.expect("a lookup finds a child or fails").map_err(Unresolved::Failure)
    }

    fn find_handle(&self, path: &Path) -> Result<(InodeId, Sequence), Unresolved> {
        let handle = self.interpreter.clients.names.handles.get(&(self.client.id, path.clone()));
        handle.copied().ok_or(Unresolved::Failure(Errno::EBADF.into()))
    }
}
