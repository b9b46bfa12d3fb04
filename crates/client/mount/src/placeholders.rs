//! Lets `mkdir`, `mknod`, `symlink` and `link` find that a directory has moved to their new name.
//!
//! The kernel fails a lookup with `ESTALE` if it cannot move the directory's dentry at once, and it does
//! not retry the lookup of a name that these calls create. They only need to know that the name exists,
//! so they get a placeholder directory, which needs no move. If the name is not their last component,
//! the placeholder's permission check fails with `ESTALE`, which the kernel does retry.
//!
//! That retry succeeds only if the mount has moved every dentry on the path meanwhile. So there are no
//! placeholders with caching, or while the mountpoint does not lead to the mount.

use flushline_client::{Attributes, InodeId};
use fuser::INodeNo;

use crate::convert::{to_inode, to_node};
use crate::internal_calls::Purpose;
use crate::relocation::Destination;
use crate::state::MountState;
use crate::threads::ThreadId;

const CREATING_CALLS: &[libc::c_long] = &[
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_symlinkat,
    libc::SYS_linkat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_link,
];

/// No shard grants the number 0.
pub(crate) fn is_placeholder(node: INodeNo) -> bool {
    to_inode(node).number() == 0
}

impl MountState {
    /// Returns what stands for the moved `directory`, if `thread` is in a call that creates a name.
    pub async fn create_placeholder(
        &self,
        thread: ThreadId,
        directory: Attributes,
    ) -> Option<Attributes> {
        if self.is_caching() || !thread.is_in_system_call(CREATING_CALLS, self).await {
            return None;
        }
        // An internal call verifies the mountpoint first.
        let purpose = Purpose::Relocate(to_node(directory.id), Destination::Current);
        self.run_internal_call(purpose, |_| Ok(())).await.ok().map(|()| {
            let count = &mut self.lock_tables().placeholder_count;
            // The kernel would have to move the dentry of a placeholder that is used twice.
            *count = *count % (u64::MAX >> InodeId::NUMBER_BITS) + 1;
            Attributes { id: InodeId(*count << InodeId::NUMBER_BITS), ..directory }
        })
    }
}
