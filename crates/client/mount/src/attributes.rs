//! Attributes and extended attributes, also of inodes that the service has deleted.
//!
//! The kernel still refers to such an inode if it is a working directory, an open directory or
//! FIFO, or was deleted after its lookup. As on a local filesystem, it keeps its attributes, has
//! no links, and can be changed. A directory that another client has removed is stale instead.

use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use flushline_client::{
    AttributeChanges, Attributes, Client, Credentials, Errno, Error, TimeChange, XattrMode,
    to_file_time,
};
use fuser::INodeNo;

use crate::convert::{to_inode, to_saved_attributes};
use crate::state::{MountState, ignore_missing};

impl MountState {
    pub async fn fetch_attributes(&self, node: INodeNo) -> Result<Attributes, Error> {
        match ignore_missing(self.get_root_client().getattr(to_inode(node)).await)? {
            Some(attributes) => Ok(self.record_attributes(attributes)),
            None => self.update_deleted_inode(node, |_| {}),
        }
    }

    pub async fn fetch_size(self, node: INodeNo) -> Result<u64, Error> {
        Ok(self.fetch_attributes(node).await?.size)
    }

    /// With `is_open`, a truncation needs no write permission, like `ftruncate`.
    pub async fn set_attributes(
        &self,
        client: &Client,
        node: INodeNo,
        changes: AttributeChanges,
        is_open: bool,
    ) -> Result<Attributes, Error> {
        let inode = to_inode(node);
        let result = match client.setattr(inode, changes).await {
            Err(Error::Errno(Errno::EACCES)) if is_open && changes.size.is_some() => {
                // Setting the gid clears setuid and setgid, as a truncation by the caller would.
                let changes =
                    AttributeChanges { gid: Some(client.getattr(inode).await?.gid), ..changes };
                client.with_caller(Credentials::default()).setattr(inode, changes).await
            }
            result => result,
        };
        match result {
            // A cached name may have been replaced long ago, so its path must be resolved again.
            Err(Error::Errno(Errno::ENOENT)) if is_open || !self.is_caching() => {
                self.update_deleted_inode(node, |attributes| apply_changes(attributes, changes))
            }
            result => Ok(self.record_attributes(to_saved_attributes(result?).value)),
        }
    }

    pub async fn get_xattr(&self, node: INodeNo, name: Bytes) -> Result<Bytes, Error> {
        let result = self.get_root_client().getxattr(to_inode(node), name.clone()).await;
        self.fall_back_to_local_xattrs(result, node, |xattrs| {
            xattrs.get(&name).cloned().ok_or(Errno::ENODATA)
        })
    }

    pub async fn list_xattrs(&self, node: INodeNo) -> Result<Vec<Bytes>, Error> {
        let result = self.get_root_client().listxattr(to_inode(node)).await;
        self.fall_back_to_local_xattrs(result, node, |xattrs| Ok(xattrs.keys().cloned().collect()))
    }

    pub async fn set_xattr(
        &self,
        client: &Client,
        node: INodeNo,
        name: Bytes,
        value: Bytes,
        mode: XattrMode,
    ) -> Result<(), Error> {
        let result = client.setxattr(to_inode(node), name.clone(), value.clone(), mode).await;
        self.fall_back_to_local_xattrs(result.map(drop), node, |xattrs| {
            match (mode, xattrs.contains_key(&name)) {
                (XattrMode::Create, true) => return Err(Errno::EEXIST),
                (XattrMode::Replace, false) => return Err(Errno::ENODATA),
                _ => xattrs.insert(name, value),
            };
            Ok(())
        })
    }

    pub async fn remove_xattr(
        &self,
        client: &Client,
        node: INodeNo,
        name: Bytes,
    ) -> Result<(), Error> {
        let result = client.removexattr(to_inode(node), name.clone()).await;
        self.fall_back_to_local_xattrs(result.map(drop), node, |xattrs| {
            xattrs.remove(&name).map(drop).ok_or(Errno::ENODATA)
        })
    }

    fn fall_back_to_local_xattrs<T>(
        &self,
        result: Result<T, Error>,
        node: INodeNo,
        operation: impl FnOnce(&mut BTreeMap<Bytes, Bytes>) -> Result<T, Errno>,
    ) -> Result<T, Error> {
        if let Some(value) = ignore_missing(result)? {
            return Ok(value);
        }
        let result = self.update_node(node, |node| node.local_xattrs.as_mut().map(operation))?;
        Ok(result.ok_or(Errno::ENOENT)??)
    }

    pub fn record_attributes(&self, attributes: Attributes) -> Attributes {
        self.lock_tables().nodes.record_attributes(attributes);
        attributes
    }

    fn update_deleted_inode(
        &self,
        node: INodeNo,
        update: impl FnOnce(&mut Attributes),
    ) -> Result<Attributes, Error> {
        self.update_node(node, |node| {
            update(&mut node.last_attributes);
            Attributes { link_count: 0, ..node.last_attributes }
        })
    }
}

/// The kernel has checked that the caller may make `changes`.
fn apply_changes(attributes: &mut Attributes, changes: AttributeChanges) {
    let now = to_file_time(SystemTime::now());
    let to_time = |change| match change {
        TimeChange::Now => now,
        TimeChange::To(time) => time,
    };
    let mtime = changes.mtime.or(changes.size.map(|_| TimeChange::Now));
    *attributes = Attributes {
        mode: changes.mode.unwrap_or(attributes.mode),
        uid: changes.uid.unwrap_or(attributes.uid),
        gid: changes.gid.unwrap_or(attributes.gid),
        size: changes.size.unwrap_or(attributes.size),
        atime: changes.atime.map_or(attributes.atime, to_time),
        mtime: mtime.map_or(attributes.mtime, to_time),
        ctime: now,
        ..*attributes
    };
}
