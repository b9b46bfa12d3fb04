//! The directory that an import fills. Until the end it has a marker, from which any machine can resume.

use std::path::Path;

use flushline_client::{
    AttributeChanges, Attributes, Client, Errno, Error, FinalSymlink, InodeId, Layout, TimeChange,
    XattrMode,
};
use flushline_protocol::{Inode, MAX_XATTR_BYTES};
use serde::{Deserialize, Serialize};

use crate::{Entry, EntryContent, TransferError};

pub(crate) const MARKER_XATTR: &str = "user.flushline.import";
/// A caller other than root needs these bits to maintain the marker.
const OWNER_PERMISSIONS: u16 = 0o700;

/// Each takes up to 11 bytes of the marker.
const MAX_MARKER_DIGESTS: usize = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Marker {
    source: String,
    /// Those of the first inodes of a piped listing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    digests: Vec<u32>,
    /// Only for people who watch the import. Anybody may have removed those entries since.
    saved_count: u64,
}

enum Claim {
    Created,
    /// By an unfinished import.
    Held(Marker),
    NotEmpty,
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
        digests: &[u32],
        first_entry: &Entry,
    ) -> Result<Self, TransferError> {
        let fail = |error| TransferError::from_operation(path.display(), error);
        let id = create_root(client, path, first_entry).await.map_err(fail)?;
        let marker = Marker {
            source,
            digests: digests[..digests.len().min(MAX_MARKER_DIGESTS)].to_vec(),
            saved_count: 0,
        };
        let mut destination = Self { client, path, marker, id, is_resumed: false };
        let refuse = |reason: &str| {
            TransferError::from_operation(format!("{} {reason}", path.display()), Errno::EEXIST)
        };
        let has_root = first_entry.path.is_empty();
        match destination.claim_directory(has_root).await.map_err(fail)? {
            Claim::Created => {}
            Claim::NotEmpty => return Err(refuse("is not empty, and holds no unfinished import")),
            // A correction may add entries, and remove duplicates and links.
            Claim::Held(stored)
                if stored.source == destination.marker.source
                    && stored.digests.iter().all(|digest| digests.contains(digest)) =>
            {
                destination.is_resumed = true
            }
            // That import may be running, also if it has created nothing yet.
            Claim::Held(Marker { source, .. }) => {
                return Err(refuse(&format!(
                    "holds an unfinished import of {source:?}; finish it, or remove the directory"
                )));
            }
        }
        // The final group and mode of the directory may be all that protects the entries below it.
        if has_root {
            destination.restrict_mode().await.map_err(fail)?;
        }
        destination.store_checkpoint(0).await.map(|()| destination)
    }

    /// Creates the marker exclusively, so that only one source can fill the directory.
    async fn claim_directory(&self, mut may_change_mode: bool) -> Result<Claim, Error> {
        let Self { client, id, .. } = *self;
        let is_empty =
            async || Ok::<_, Error>(client.readdir(id, None, 1).await?.entries.is_empty());
        loop {
            // In this order, the entries of an import that has just begun come with its marker.
            let was_empty = is_empty().await;
            match client.getxattr(id, MARKER_XATTR).await {
                Err(Error::Errno(Errno::ENODATA)) => {}
                result => {
                    let value = result?;
                    return Ok(Claim::Held(serde_json::from_slice(&value).unwrap_or_else(|_| {
                        Marker {
                            source: String::from_utf8_lossy(&value).into_owned(),
                            ..Marker::default()
                        }
                    })));
                }
            }
            if !was_empty? {
                return Ok(Claim::NotEmpty);
            }
            match self.write_marker(0, XattrMode::Create).await {
                Ok(()) => break,
                Err(Error::Errno(Errno::EEXIST)) => {}
                Err(Error::Errno(Errno::EACCES)) if std::mem::take(&mut may_change_mode) => {
                    self.restrict_mode().await?
                }
                Err(error) => return Err(error),
            }
        }
        // A whole import may have run since the directory was seen empty.
        if !is_empty().await? {
            return client.removexattr(id, MARKER_XATTR).await.map(|_| Claim::NotEmpty);
        }
        Ok(Claim::Created)
    }

    async fn restrict_mode(&self) -> Result<(), Error> {
        let changes = AttributeChanges { mode: Some(OWNER_PERMISSIONS), ..Default::default() };
        self.client.setattr(self.id, changes).await.map(drop)
    }

    async fn write_marker(&self, saved_count: u64, mode: XattrMode) -> Result<(), Error> {
        let value = serde_json::to_vec(&Marker { saved_count, ..self.marker.clone() });
        let value = value.expect("a marker is valid JSON");
        self.client.setxattr(self.id, MARKER_XATTR, value, mode).await.map(drop)
    }

    pub async fn store_checkpoint(&self, saved_count: u64) -> Result<(), TransferError> {
        let result = self.write_marker(saved_count, XattrMode::CreateOrReplace).await;
        result.map_err(|error| TransferError::from_operation(self.path.display(), error))
    }

    /// Gives the directory the attributes of `root`, if the source has one, and removes the marker.
    pub async fn finish_import(&self, root: Option<&Inode>) -> Result<(), TransferError> {
        let Self { client, id, path, .. } = *self;
        let finish = async || {
            let Some(root) = root else {
                return client.removexattr(id, MARKER_XATTR).await.map(drop);
            };
            let Attributes { mode, uid, gid, atime, mtime, .. } = root.attributes;
            let marker_bytes = MARKER_XATTR.len() + client.getxattr(id, MARKER_XATTR).await?.len();
            let fits_beside_marker = root.count_xattr_bytes() + marker_bytes <= MAX_XATTR_BYTES;
            let mut deferred_xattrs = Vec::new();
            for (name, value) in root.xattrs.clone() {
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
                mode: Some(interim_mode),
                uid: Some(uid),
                gid: Some(gid),
                size: None,
                atime: Some(TimeChange::To(atime)),
                mtime: Some(TimeChange::To(mtime)),
            };
            client.setattr(id, changes).await?;
            client.removexattr(id, MARKER_XATTR).await?;
            for (name, value) in deferred_xattrs {
                client.setxattr(id, name, value, XattrMode::CreateOrReplace).await?;
            }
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
