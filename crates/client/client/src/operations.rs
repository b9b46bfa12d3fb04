//! Operations by inode id. They have their POSIX names; `docs/spec/semantics.md` specifies each one.

use bytes::Bytes;
use flushline_client_core::AUTOMATIC_ID;
use flushline_protocol::{
    AttributeChanges, Attributes, Child, DEFAULT_STRIPES_XATTR, DirectoryEntry, Errno, FileKind,
    InodeId, MAX_PAGE_ENTRIES, Name, Operation, Permissions, ShardId, Success, XattrMode,
};
use futures_util::future::try_join_all;

use crate::default_stripes::parse_stripe_count;
use crate::{Client, Error, Failure, Layout, Result};

/// The result of a successful mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mutation<T> {
    pub value: T,
    /// False for a provisional reply, which only a handle with async durability can get.
    pub is_saved: bool,
}

/// An existing inode after a mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangedInode {
    pub id: InodeId,
    /// `None` in a provisional reply, because other clients may change them before it is saved.
    pub attributes: Option<Attributes>,
}

/// Consecutive entries of a directory, read atomically.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub entries: Vec<DirectoryEntry>,
    pub is_last: bool,
}

/// The sum over all shards, for one replica of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub inode_count: u64,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
}

/// Executes `$operation`, whose success must match `$pattern`, and evaluates to a [`Mutation`].
macro_rules! execute_typed {
    ($client:expr, $operation:expr, $pattern:pat => $value:expr) => {{
        let operation = $operation;
        let kind = operation.kind();
        let response = $client.execute(operation).await?;
        match response.success {
            $pattern => $crate::Mutation { value: $value, is_saved: response.is_saved },
            _ => return Err($crate::Error::UnexpectedReply(kind)),
        }
    }};
}
pub(crate) use execute_typed;

/// Reads by id.
impl Client {
    /// Returns what `name` refers to.
    pub async fn lookup(&self, parent: InodeId, name: Name) -> Result<Child> {
        Ok(self.lookup_entry(parent, name).await?.0)
    }

    /// Returns the attributes of what `name` refers to, in one request if the reply has them.
    pub async fn lookup_attributes(&self, parent: InodeId, name: Name) -> Result<Attributes> {
        let (client, mut missing_inode) = (self.with_call_scope(), None);
        loop {
            let child = match client.lookup_entry(parent, name.clone()).await? {
                (_, Some(attributes)) => return Ok(attributes),
                (child, None) => child,
            };
            match client.getattr(child.id).await {
                // A rename may have replaced the inode, so that the name never stopped existing.
                Err(Error::Errno(Errno::ENOENT)) if missing_inode != Some(child.id) => {
                    missing_inode = Some(child.id);
                }
                result => return result,
            }
        }
    }

    /// The root is its own parent.
    pub async fn lookup_parent(&self, directory: InodeId) -> Result<InodeId> {
        let operation = Operation::LookupParent { directory };
        Ok(execute_typed!(self, operation, Success::Found { child, .. } => child.id).value)
    }

    pub async fn getattr(&self, inode: InodeId) -> Result<Attributes> {
        Ok(self.execute_for_attributes(Operation::Getattr { inode }).await?.value)
    }

    /// Unlike [`getattr`](Self::getattr), it does not wait for cross-shard operations in a directory.
    pub async fn get_permissions(&self, inode: InodeId) -> Result<Permissions> {
        let operation = Operation::GetPermissions { inode };
        Ok(execute_typed!(self, operation, Success::Permissions(permissions) => permissions).value)
    }

    /// Lists up to `limit` names greater than `after`, in byte order.
    pub async fn readdir(
        &self,
        directory: InodeId,
        after: Option<Name>,
        limit: u32,
    ) -> Result<Page> {
        let operation = Operation::Readdir { directory, after, limit };
        let page = execute_typed!(self, operation, Success::Page { entries, is_last } => {
            Page { entries: entries.to_vec(), is_last }
        });
        Ok(page.value)
    }

    /// Lists a whole directory page by page. A name that exists throughout appears exactly once. Each
    /// page has its own timeout.
    pub fn list_directory(&self, directory: InodeId) -> Listing {
        Listing { client: self.leave_scope(), directory, after: None, is_finished: false }
    }

    /// Like [`list_directory`](Self::list_directory), and reads the first page in the scope of `self`.
    pub async fn start_listing(
        &self,
        directory: InodeId,
    ) -> Result<(Listing, Vec<DirectoryEntry>)> {
        let mut listing = Listing { client: self.clone(), ..self.list_directory(directory) };
        let entries = listing.read_page().await?.unwrap_or_default();
        Ok((Listing { client: self.leave_scope(), ..listing }, entries))
    }

    pub async fn readlink(&self, inode: InodeId) -> Result<Bytes> {
        let operation = Operation::Readlink { inode };
        Ok(execute_typed!(self, operation, Success::Bytes(target) => target).value)
    }

    pub async fn getxattr(&self, inode: InodeId, name: impl Into<Bytes>) -> Result<Bytes> {
        let operation = Operation::Getxattr { inode, name: name.into() };
        Ok(execute_typed!(self, operation, Success::Bytes(value) => value).value)
    }

    pub async fn listxattr(&self, inode: InodeId) -> Result<Vec<Bytes>> {
        let operation = Operation::Listxattr { inode };
        Ok(execute_typed!(self, operation, Success::XattrNames(names) => names).value)
    }

    /// Asks each shard separately, so the sum is not atomic.
    pub async fn statfs(&self) -> Result<Usage> {
        let (client, mut usages) = (self.with_call_scope(), Vec::new());
        loop {
            let shards = (usages.len() as u16..client.shard_count()).map(ShardId);
            usages.extend(try_join_all(shards.map(|shard| client.read_usage(shard))).await?);
            // The client's map may be old. The core fails this only after it has fetched a new one.
            match client.read_usage(ShardId(usages.len() as u16)).await {
                Err(Error::Failed(Failure::NoSuchShard)) => break,
                usage => usages.push(usage?),
            }
        }
        Ok(usages.into_iter().fold(Usage::default(), |total, usage| Usage {
            inode_count: total.inode_count + usage.inode_count,
            capacity_bytes: total.capacity_bytes + usage.capacity_bytes,
            used_bytes: total.used_bytes + usage.used_bytes,
        }))
    }

    async fn read_usage(&self, shard: ShardId) -> Result<Usage> {
        let usage = execute_typed!(
            self,
            Operation::Statfs { shard },
            Success::Usage { inode_count, capacity_bytes, used_bytes } => {
                Usage { inode_count, capacity_bytes, used_bytes }
            }
        );
        Ok(usage.value)
    }

    /// Like [`lookup`](Self::lookup), with the attributes of a file on the shard of `parent`.
    pub async fn lookup_entry(
        &self,
        parent: InodeId,
        name: Name,
    ) -> Result<(Child, Option<Attributes>)> {
        let operation = Operation::Lookup { parent, name };
        let found = execute_typed!(self, operation, Success::Found { child, attributes } => {
            (child, attributes)
        });
        Ok(found.value)
    }

    async fn execute_change(&self, operation: Operation) -> Result<Mutation<ChangedInode>> {
        let kind = operation.kind();
        let response = self.execute(operation).await?;
        let (id, attributes) = match response.success {
            Success::Attributes(attributes) => (attributes.id, Some(attributes)),
            Success::Changed(child) => (child.id, None),
            _ => return Err(Error::UnexpectedReply(kind)),
        };
        Ok(Mutation { value: ChangedInode { id, attributes }, is_saved: response.is_saved })
    }

    pub(crate) async fn execute_for_attributes(
        &self,
        operation: Operation,
    ) -> Result<Mutation<Attributes>> {
        Ok(execute_typed!(self, operation, Success::Attributes(attributes) => attributes))
    }
}

/// Mutations by id. Only the umask of [`with_umask`](Self::with_umask) applies to `mode`.
impl Client {
    pub async fn setattr(
        &self,
        inode: InodeId,
        changes: AttributeChanges,
    ) -> Result<Mutation<ChangedInode>> {
        self.execute_change(Operation::Setattr { inode, changes }).await
    }

    /// Creates a regular file. Fails with `EEXIST` if `name` exists.
    pub async fn create(
        &self,
        parent: InodeId,
        name: Name,
        mode: u16,
    ) -> Result<Mutation<Attributes>> {
        self.mknod(parent, name, FileKind::File, mode, 0).await
    }

    /// Creates a regular or special file.
    pub async fn mknod(
        &self,
        parent: InodeId,
        name: Name,
        kind: FileKind,
        mode: u16,
        device: u32,
    ) -> Result<Mutation<Attributes>> {
        let operation = Operation::Create { parent, name, id: AUTOMATIC_ID, kind, mode, device };
        self.execute_for_attributes(operation).await
    }

    /// Creates a directory on `shard`, or by default on one that the client selects, mostly that of `parent`.
    /// Without `shard`, it gets the [default stripe count](Self::set_default_stripes) of `parent`.
    pub async fn mkdir(
        &self,
        parent: InodeId,
        name: Name,
        mode: u16,
        shard: Option<ShardId>,
    ) -> Result<Mutation<Attributes>> {
        self.run_mutation(|client| async move {
            let stripe_count =
                if shard.is_none() { client.find_default_stripes(parent).await } else { 1 };
            let layout = Layout { stripe_count, first_shard: shard };
            let created = client.mkdir_with_layout(parent, name, mode, layout).await?;
            client.path_state().default_stripes.record_new_directory(created.value.id);
            Ok(created)
        })
        .await
    }

    pub async fn symlink(
        &self,
        parent: InodeId,
        name: Name,
        target: impl Into<Bytes>,
    ) -> Result<Mutation<Attributes>> {
        let operation =
            Operation::Symlink { parent, name, id: AUTOMATIC_ID, target: target.into() };
        self.execute_for_attributes(operation).await
    }

    /// Adds `name` as a hard link to `inode`.
    pub async fn link(
        &self,
        parent: InodeId,
        name: Name,
        inode: InodeId,
    ) -> Result<Mutation<ChangedInode>> {
        self.execute_change(Operation::Link { parent, name, inode }).await
    }

    /// Returns the inode that `name` referred to.
    pub async fn unlink(&self, parent: InodeId, name: Name) -> Result<Mutation<InodeId>> {
        Ok(execute_typed!(self, Operation::Unlink { parent, name }, Success::Removed(id) => id))
    }

    /// Like [`unlink`](Self::unlink), but fails with `ENOENT` unless `name` refers to `expected`.
    pub async fn unlink_expected(
        &self,
        parent: InodeId,
        name: Name,
        expected: InodeId,
    ) -> Result<Mutation<()>> {
        let operation = Operation::UnlinkExpected { parent, name, expected };
        Ok(execute_typed!(self, operation, Success::Removed(_) => ()))
    }

    /// Returns the removed directory.
    pub async fn rmdir(&self, parent: InodeId, name: Name) -> Result<Mutation<InodeId>> {
        Ok(execute_typed!(self, Operation::Rmdir { parent, name }, Success::Removed(id) => id))
    }

    /// Returns the moved inode. With `no_replace`, an existing `new_name` gives `EEXIST`.
    pub async fn rename(
        &self,
        parent: InodeId,
        name: Name,
        new_parent: InodeId,
        new_name: Name,
        no_replace: bool,
    ) -> Result<Mutation<InodeId>> {
        let operation = Operation::Rename { parent, name, new_parent, new_name, no_replace };
        Ok(execute_typed!(self, operation, Success::Renamed { moved, .. } => moved))
    }

    pub async fn setxattr(
        &self,
        inode: InodeId,
        name: impl Into<Bytes>,
        value: impl Into<Bytes>,
        mode: XattrMode,
    ) -> Result<Mutation<ChangedInode>> {
        let (name, value): (Bytes, Bytes) = (name.into(), value.into());
        if name == DEFAULT_STRIPES_XATTR && parse_stripe_count(&value).is_none() {
            return Err(crate::Errno::EINVAL.into());
        }
        let operation = Operation::Setxattr { inode, name: name.clone(), value, mode };
        let result = self.execute_change(operation).await;
        self.path_state().default_stripes.record_change(&name);
        result
    }

    pub async fn removexattr(
        &self,
        inode: InodeId,
        name: impl Into<Bytes>,
    ) -> Result<Mutation<ChangedInode>> {
        let name: Bytes = name.into();
        let result =
            self.execute_change(Operation::Removexattr { inode, name: name.clone() }).await;
        self.path_state().default_stripes.record_change(&name);
        result
    }
}

/// A cursor over a directory, from [`Client::list_directory`].
pub struct Listing {
    client: Client,
    directory: InodeId,
    after: Option<Name>,
    is_finished: bool,
}

impl Listing {
    /// Returns the next entries in byte order, or `None` after the last page.
    pub async fn read_page(&mut self) -> Result<Option<Vec<DirectoryEntry>>> {
        if self.is_finished {
            return Ok(None);
        }
        let page =
            self.client.readdir(self.directory, self.after.clone(), MAX_PAGE_ENTRIES).await?;
        self.after = page.entries.last().map(|entry| entry.name.clone());
        self.is_finished = page.is_last;
        Ok(Some(page.entries))
    }
}
