//! The directory that an import fills. Until the end it has a marker, from which any machine can resume.

use std::path::Path;

use flushline_client::{
    AttributeChanges, Attributes, Client, Errno, Error, Failure, FinalSymlink, InodeId, Layout,
    TimeChange, XattrMode,
};
use flushline_protocol::{ACL_FLAG, ACL_XATTRS, Inode, MAX_XATTR_BYTES};

use super::marker::{MARKER_XATTR, Marker, TimeMarker};
use super::pipeline::reject_stripe_count;
use crate::flow_control::retry_refused_call;
use crate::{Entry, EntryContent, TransferError};

/// A caller other than root needs these bits to maintain the marker.
const OWNER_PERMISSIONS: u16 = 0o700;

enum Claim {
    Created,
    /// By an unfinished import.
    Held(Marker),
    /// By an import in its last steps.
    Finishing(TimeMarker),
    NotEmpty,
}

pub(super) struct Destination<'a> {
    client: &'a Client,
    path: &'a Path,
    pub marker: Marker,
    /// The digests of all inodes in the first chunk.
    digests: &'a [u32],
    /// The final mode, if this attempt has restricted the mode.
    final_mode: Option<u16>,
    pub id: InodeId,
    /// Whether the directory may hold entries of an earlier attempt.
    pub is_resumed: bool,
}

impl<'a> Destination<'a> {
    pub async fn open(
        client: &'a Client,
        path: &'a Path,
        marker: Marker,
        digests: &'a [u32],
        first_entry: &Entry,
    ) -> Result<Self, TransferError> {
        let fail = |error| TransferError::from_operation(path.display(), error);
        let (root_mode, stripe_count) = match &first_entry.content {
            EntryContent::Inode { inode, stripe_count } if first_entry.path.is_empty() => {
                (Some(inode.attributes.mode), *stripe_count)
            }
            _ => (None, 1),
        };
        let initial_mode = if root_mode.is_some() { OWNER_PERMISSIONS } else { 0o755 };
        let id = match create_root(client, path, initial_mode, stripe_count).await {
            Err(Error::Failed(Failure::NoSuchShard)) => {
                return Err(reject_stripe_count(client, &[], stripe_count));
            }
            result => result.map_err(fail)?,
        };
        let mut destination =
            Self { client, path, marker, digests, final_mode: None, id, is_resumed: false };
        match destination.claim_directory(root_mode.is_some()).await.map_err(fail)? {
            Claim::Created => {}
            Claim::NotEmpty => {
                return Err(
                    destination.build_refusal("is not empty, and holds no unfinished import")
                );
            }
            Claim::Held(stored) => {
                destination.check_source(&stored)?;
                destination.marker.continue_import(&stored);
                destination.is_resumed = true
            }
            Claim::Finishing(stored) if stored == destination.marker.to_time_marker() => {
                destination.is_resumed = true
            }
            Claim::Finishing(_) => {
                return Err(destination.build_refusal(
                    "holds an unfinished import of another source; finish it, or remove the directory",
                ));
            }
        }
        // The final group and mode of the directory may be all that protects the entries below it.
        if root_mode.is_some() && destination.get_mode().await.map_err(fail)? != OWNER_PERMISSIONS {
            destination.set_mode(OWNER_PERMISSIONS).await.map_err(fail)?;
            destination.final_mode = root_mode;
        }
        destination.store_checkpoint(0).await.map(|()| destination)
    }

    fn build_refusal(&self, reason: &str) -> TransferError {
        TransferError::from_operation(format!("{} {reason}", self.path.display()), Errno::EEXIST)
    }

    /// The import of `stored` may be running, also if it has created nothing yet.
    fn check_source(&self, stored: &Marker) -> Result<(), TransferError> {
        if stored.has_same_source(&self.marker, self.digests) {
            return Ok(());
        }
        let detail =
            if stored.source == self.marker.source { " that began with other entries" } else { "" };
        Err(self.build_refusal(&format!(
            "holds an unfinished import of {:?}{detail}; finish it, or remove the directory",
            stored.source
        )))
    }

    pub async fn is_empty(&self) -> Result<bool, Error> {
        Ok(self.client.readdir(self.id, None, 1).await?.entries.is_empty())
    }

    /// Creates the marker exclusively, so that only one source can fill the directory.
    async fn claim_directory(&self, mut may_change_mode: bool) -> Result<Claim, Error> {
        loop {
            // In this order, the entries of an import that has just begun come with its marker.
            let was_empty = self.is_empty().await;
            if let Some(stored) = self.read_marker().await? {
                return Ok(Claim::Held(stored));
            } else if let Some(stored) = self.read_time_marker().await? {
                return Ok(Claim::Finishing(stored));
            } else if !was_empty? {
                return Ok(Claim::NotEmpty);
            }
            // Only the owner can import entries, and the marker of another user would keep the owner out.
            if ![0, self.client.get_permissions(self.id).await?.uid]
                .contains(&self.client.caller().uid)
            {
                return Err(Errno::EPERM.into());
            }
            match self.write_marker(0, XattrMode::Create).await {
                Ok(()) if self.is_empty().await? => return Ok(Claim::Created),
                // A whole import may have run since the directory was seen empty.
                Ok(()) => self.remove_own_marker().await?,
                Err(Error::Errno(Errno::EEXIST)) => {}
                Err(Error::Errno(Errno::EACCES)) if std::mem::take(&mut may_change_mode) => {
                    self.set_mode(OWNER_PERMISSIONS).await?
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Lets any source use the directory after a failed attempt that has no pending request.
    pub async fn release_if_empty(&self) -> Result<(), Error> {
        if !self.is_resumed && self.is_empty().await? {
            self.remove_own_marker().await?;
        }
        Ok(())
    }

    /// An attempt that resumes rewrites the marker before it creates an entry, and the marker then stays.
    async fn remove_own_marker(&self) -> Result<(), Error> {
        match self.read_marker().await? {
            Some(stored) if stored.attempt_id == self.marker.attempt_id => {
                self.remove_marker().await
            }
            _ => Ok(()),
        }
    }

    async fn remove_marker(&self) -> Result<(), Error> {
        match self.client.removexattr(self.id, MARKER_XATTR).await {
            // Another attempt has just finished too.
            Err(Error::Errno(Errno::ENODATA)) => Ok(()),
            result => result.map(drop),
        }
    }

    async fn get_mode(&self) -> Result<u16, Error> {
        Ok(self.client.get_permissions(self.id).await?.mode & !ACL_FLAG)
    }

    async fn set_mode(&self, mode: u16) -> Result<(), Error> {
        let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
        self.client.setattr(self.id, changes).await.map(drop)
    }

    async fn read_marker(&self) -> Result<Option<Marker>, Error> {
        read_marker(self.client, self.id).await
    }

    /// Must follow [`Self::read_marker`], because an import sets this marker before it removes the other.
    async fn read_time_marker(&self) -> Result<Option<TimeMarker>, Error> {
        let attributes = retry_refused_call(|| self.client.getattr(self.id)).await?;
        Ok(TimeMarker::from_atime(attributes.atime))
    }

    async fn write_marker(&self, saved_count: u64, mode: XattrMode) -> Result<(), Error> {
        let value = self.marker.to_value(saved_count);
        let write = || self.client.setxattr(self.id, MARKER_XATTR, value.clone(), mode);
        retry_refused_call(write).await.map(drop)
    }

    /// Fails once another attempt has finished the import.
    pub async fn store_checkpoint(&self, saved_count: u64) -> Result<(), TransferError> {
        let fail = |error| TransferError::from_operation(self.path.display(), error);
        if let Some(stored) = self.read_marker().await.map_err(fail)? {
            self.check_source(&stored)?;
            match self.write_marker(saved_count, XattrMode::Replace).await {
                Err(Error::Errno(Errno::ENODATA)) => {}
                // The last steps of an attempt fill the space beside its marker, which serves as well.
                Err(Error::Errno(Errno::ENOSPC)) if self.is_resumed => return Ok(()),
                result => return result.map_err(fail),
            }
        }
        if self.read_time_marker().await.map_err(fail)? == Some(self.marker.to_time_marker()) {
            return Ok(());
        }
        // The other attempt may have set the final mode before this one restricted it.
        if let Some(mode) = self.final_mode
            && self.is_resumed
            && self.get_mode().await.map_err(fail)? == OWNER_PERMISSIONS
        {
            self.set_mode(mode).await.map_err(fail)?;
        }
        Err(self.build_refusal(
            "no longer holds an unfinished import; another attempt may have finished it",
        ))
    }

    /// Gives the directory the attributes of `root`, if the source has one, and removes the marker.
    pub async fn finish_import(
        &self,
        root: Option<&Inode>,
        saved_count: u64,
    ) -> Result<(), TransferError> {
        let Self { client, id, path, .. } = *self;
        self.store_checkpoint(saved_count).await?;
        let finish = async || {
            let Some(root) = root else {
                // The source had a root in an earlier attempt.
                if self.is_resumed && self.read_time_marker().await?.is_some() {
                    let changes =
                        AttributeChanges { atime: Some(TimeChange::Now), ..Default::default() };
                    client.setattr(id, changes).await?;
                }
                return self.remove_marker().await;
            };
            let Attributes { mode, uid, gid, atime, mtime, .. } = root.attributes;
            let marker_bytes = MARKER_XATTR.len() + self.marker.to_value(saved_count).len();
            let fits_beside_marker = root.count_xattr_bytes() + marker_bytes <= MAX_XATTR_BYTES;
            let mut deferred_xattrs = Vec::new();
            // The directory may have inherited ACLs. Its own take effect with the final mode.
            if client.get_permissions(id).await?.mode & ACL_FLAG != 0 {
                for name in ACL_XATTRS.into_iter().filter(|name| !root.xattrs.contains_key(*name)) {
                    client.removexattr(id, name).await?;
                }
            }
            let mut private_root = root.clone();
            // The directory stays in the project of its parent, like every other entry.
            private_root.xattrs.remove(flushline_protocol::PROJECT_XATTR);
            private_root.attributes.mode = OWNER_PERMISSIONS;
            crate::limits::copy_mode_to_acl(&mut private_root);
            for (name, value) in private_root.xattrs {
                match client
                    .setxattr(id, name.clone(), value.clone(), XattrMode::CreateOrReplace)
                    .await
                {
                    // It may fit once the marker is gone.
                    Err(Error::Errno(Errno::ENOSPC)) if !fits_beside_marker => {
                        deferred_xattrs.push((name, value))
                    }
                    result => _ = result?,
                }
            }
            let interim_mode =
                if client.caller().uid == 0 { mode } else { mode | OWNER_PERMISSIONS };
            let changes = AttributeChanges {
                mode: Some(mode),
                uid: Some(uid),
                gid: Some(gid),
                size: None,
                atime: Some(TimeChange::To(atime)),
                mtime: Some(TimeChange::To(mtime)),
            };
            if deferred_xattrs.is_empty() && mode == interim_mode {
                client.setattr(id, changes).await?;
                return self.remove_marker().await;
            }
            let interim_changes = AttributeChanges {
                mode: Some(interim_mode),
                atime: Some(TimeChange::To(self.marker.to_time_marker().0)),
                ..changes
            };
            client.setattr(id, interim_changes).await?;
            self.remove_marker().await?;
            for (name, value) in deferred_xattrs {
                client.setxattr(id, name, value, XattrMode::CreateOrReplace).await?;
            }
            client.setattr(id, changes).await.map(drop)
        };
        finish().await.map_err(|error| TransferError::from_operation(path.display(), error))
    }
}

async fn read_marker(client: &Client, directory: InodeId) -> Result<Option<Marker>, Error> {
    let value = match retry_refused_call(|| client.getxattr(directory, MARKER_XATTR)).await {
        Err(Error::Errno(Errno::ENODATA)) => return Ok(None),
        result => result?,
    };
    let marker = Marker::from_value(&value);
    if marker.attempt_id != 0 {
        return Ok(Some(marker));
    }
    let attributes = retry_refused_call(|| client.getattr(directory)).await?;
    Ok(Some(marker.with_attempt_id(&value, attributes.atime)))
}

/// Returns the marker of an earlier attempt at `path`. [`Destination::open`] reports an errno.
pub(super) async fn find_earlier_marker(
    client: &Client,
    path: &Path,
) -> Result<Option<Marker>, TransferError> {
    let read = async || {
        let resolve = || client.resolve_path(path, FinalSymlink::Follow);
        read_marker(client, retry_refused_call(resolve).await?.id).await
    };
    match read().await {
        Err(Error::Errno(_)) => Ok(None),
        result => result.map_err(|error| TransferError::from_operation(path.display(), error)),
    }
}

/// Returns the directory `path`, which it creates unless it exists.
async fn create_root(
    client: &Client,
    path: &Path,
    mode: u16,
    stripe_count: u16,
) -> Result<InodeId, Error> {
    match client.resolve_path(path, FinalSymlink::Follow).await {
        Err(Error::Errno(Errno::ENOENT)) => {}
        result => return Ok(result?.id),
    }
    let (parent, name) = client.resolve_parent(path).await?;
    let layout = Layout { stripe_count, first_shard: None };
    match client.mkdir_with_layout(parent, name, mode, layout).await {
        // The mkdir of an interrupted attempt can commit after the lookup.
        Err(Error::Errno(Errno::EEXIST)) => {
            Ok(client.resolve_path(path, FinalSymlink::Follow).await?.id)
        }
        result => Ok(result?.value.id),
    }
}
