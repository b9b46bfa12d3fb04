//! Tells the directories that this mount has removed from those that another client has.
//!
//! The service keeps no parent of a removed directory. Another client may have moved it first, so
//! the kernel's `..` could be stale and lead out of a chroot. Only the mount's own removal shows that
//! it is not.

use flushline_client::Error;
use fuser::INodeNo;

use crate::nodes::Location;
use crate::state::MountState;

impl MountState {
    /// Runs `mutation`, which removes or replaces the entry at `location`.
    pub async fn run_removal<T>(
        &self,
        location: &Location,
        mutation: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let guard = self.lock_tables().nodes.begin_removal(location);
        let result = mutation.await;
        if let Some(mut is_location_final) = guard {
            *is_location_final = result.is_ok();
        }
        result
    }

    /// Waits for a removal of `node` that this mount has sent.
    pub async fn is_location_final(&self, node: INodeNo) -> Result<bool, Error> {
        let Some(lock) = self.update_node(node, |node| node.is_location_final.clone())? else {
            return Ok(false);
        };
        Ok(*lock.lock().await)
    }
}
