//! The removal of setuid, setgid and `security.capability` by a write.
//!
//! Before a write, the kernel and the mount remove what they know of. A read of the service for each write would be
//! too slow, so what another client has set is removed when the write is reported.

use flushline_client::{AttributeChanges, Error, Operation};
use fuser::INodeNo;
use futures_util::future::try_join;

use super::DataFile;
use crate::convert::to_inode;
use crate::state::{MountState, ignore_missing};

/// Counts the writes that remove privileges. Those of a shared mapping do not.
#[derive(Clone, Copy, Default)]
pub(super) struct PrivilegeLog {
    write_count: u64,
    /// `write_count` after the last write of a caller without `CAP_FSETID`.
    unprivileged_count: u64,
    /// A removal has followed this many writes.
    checked_count: u64,
}

impl PrivilegeLog {
    pub fn record_write(&mut self, is_unprivileged: bool) {
        self.write_count += 1;
        if is_unprivileged {
            self.unprivileged_count = self.write_count;
        }
    }
}

impl MountState {
    /// Must precede this mount's grant of a privilege to `node`, which earlier writes must not remove.
    pub async fn prepare_privilege_grant(&self, node: INodeNo) -> Result<(), Error> {
        let Some(file) = self.find_data_file(node) else { return Ok(()) };
        let _guard = file.truncation_count.lock().await;
        file.lock_state().capability_check_ctime = None;
        self.remove_privileges(&file).await
    }

    /// Does the removals of all completed writes to `file`. The caller must hold its `truncation_count`.
    pub(super) async fn remove_privileges(&self, file: &DataFile) -> Result<(), Error> {
        let (log, node) = (file.lock_state().privileges, file.get_node());
        if log.unprivileged_count > log.checked_count {
            let removals = try_join(self.remove_capability(node), self.clear_set_id_bits(node));
            ignore_missing(removals.await)?;
        } else if log.write_count > log.checked_count {
            ignore_missing(self.remove_capability(node).await)?;
        }
        file.lock_state().privileges.checked_count = log.write_count;
        Ok(())
    }

    /// The writer may not be the owner, so root does it.
    pub(super) async fn clear_set_id_bits(&self, node: INodeNo) -> Result<(), Error> {
        if self.has_set_id_bits(&self.get_root_client(), node).await? {
            let (inode, changes) = (to_inode(node), AttributeChanges::default());
            let operation =
                Operation::RemoveCapability { inode, changes, is_open: true, is_chown: true };
            ignore_missing(self.get_root_client().execute(operation).await)?;
        }
        Ok(())
    }
}
