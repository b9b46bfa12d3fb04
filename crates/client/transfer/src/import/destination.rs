//! The directory that an import fills. Until the end it has a marker, from which any machine can resume.

use std::path::Path;

use flushline_client::{
    AttributeChanges, Attributes, Client, Errno, Error, FinalSymlink, InodeId, Layout, TimeChange,
    XattrMode,
};
use flushline_protocol::Inode;
use serde::{Deserialize, Serialize};

use crate::{Entry, EntryContent, TransferError};

pub(crate) const MARKER_XATTR: &str = "user.flushline.import";
/// A caller other than root needs these bits to maintain the marker.
const OWNER_PERMISSIONS: u16 = 0o700;

#[derive(Clone, Serialize, Deserialize)]
struct Marker {
    source: String,
    /// Only for people who watch the import. Anybody may have removed those entries since.
    saved_count: u64,
}

pub(super) struct Destination<'a> {
    client: &'a Client,
    path: &'a Path,
    marker: Marker,
    pub id: InodeId,
    /// Whether the directory may hold entries of an earlier attempt.
    pub is_resumed: bool,
}

impl<'a> Destination<'a> {
    pub async fn open(
        client: &'a Client,
        path: &'a Path,
        source: String,
        first_entry: &Entry,
    ) -> Result<Self, TransferError> {
        let fail = |error| TransferError::from_operation(path.display(), error);
        let id = create_root(client, path, first_entry).await.map_err(fail)?;
        let stored = match client.getxattr(id, MARKER_XATTR).await {
            Err(Error::Errno(Errno::ENODATA)) => None,
            result => serde_json::from_slice::<Marker>(&result.map_err(fail)?).ok(),
        };
        let refuse = |reason| {
            Err(TransferError::from_operation(
                format!("{} {reason}", path.display()),
                Errno::EEXIST,
            ))
        };
        let is_resumed = match stored {
            Some(stored) if stored.source == source => true,
            _ if client.readdir(id, None, 1).await.map_err(fail)?.entries.is_empty() => false,
            Some(stored) => {
                return refuse(format!("holds an unfinished import of {:?}", stored.source));
            }
            None => return refuse("is not empty, and holds no unfinished import".to_owned()),
        };
        // The final group and mode of the directory may be all that protects the entries below it.
        if first_entry.path.is_empty() {
            let changes = AttributeChanges { mode: Some(OWNER_PERMISSIONS), ..Default::default() };
            client.setattr(id, changes).await.map_err(fail)?;
        }
        let marker = Marker { source, saved_count: 0 };
        let destination = Self { client, path, marker, id, is_resumed };
        destination.store_checkpoint(0).await.map(|()| destination)
    }

    pub async fn store_checkpoint(&self, saved_count: u64) -> Result<(), TransferError> {
        let value = serde_json::to_vec(&Marker { saved_count, ..self.marker.clone() });
        let value = value.expect("a marker is valid JSON");
        let result =
            self.client.setxattr(self.id, MARKER_XATTR, value, XattrMode::CreateOrReplace).await;
        result.map(drop).map_err(|error| TransferError::from_operation(self.path.display(), error))
    }

    /// Gives the directory the attributes of `root`, if the source has one, and removes the marker.
    pub async fn finish_import(&self, root: Option<&Inode>) -> Result<(), TransferError> {
        let Self { client, id, path, .. } = *self;
        let finish = async || {
            let Some(root) = root else {
                return client.removexattr(id, MARKER_XATTR).await.map(drop);
            };
            let Attributes { mode, uid, gid, atime, mtime, .. } = root.attributes;
            for (name, value) in root.xattrs.clone() {
                client.setxattr(id, name, value, XattrMode::CreateOrReplace).await?;
            }
            let interim_mode =
                if client.caller().uid == 0 { mode } else { mode | OWNER_PERMISSIONS };
            let changes = AttributeChanges {
                mode: Some(interim_mode),
                uid: Some(uid),
                gid: Some(gid),
                size: None,
                atime: Some(TimeChange::To(atime)),
                mtime: Some(TimeChange::To(mtime)),
            };
            client.setattr(id, changes).await?;
            client.removexattr(id, MARKER_XATTR).await?;
            if mode != interim_mode {
                client.setattr(id, AttributeChanges { mode: Some(mode), ..changes }).await?;
            }
            Ok(())
        };
        finish().await.map_err(|error| TransferError::from_operation(path.display(), error))
    }
}

/// Returns the directory `path`, which it creates unless it exists.
async fn create_root(client: &Client, path: &Path, first_entry: &Entry) -> Result<InodeId, Error> {
    match client.resolve_path(path, FinalSymlink::Follow).await {
        Err(Error::Errno(Errno::ENOENT)) => {}
        result => return Ok(result?.id),
    }
    let (mode, stripe_count) = match &first_entry.content {
        EntryContent::Inode { stripe_count, .. } if first_entry.path.is_empty() => {
            (OWNER_PERMISSIONS, *stripe_count)
        }
        _ => (0o755, 1),
    };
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
