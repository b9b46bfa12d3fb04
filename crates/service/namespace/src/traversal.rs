//! The lookups of a path resolution.

use flushline_protocol::{Errno, InodeId, Name, Permissions, Success, Traversal};

use crate::context::{Context, StepResult, Stop, View};

impl<V: View> Context<'_, V> {
    /// Looks up `name`, or without one the parent. Only the leader can set `is_unchanged`.
    pub fn execute_traverse(
        &mut self,
        directory: InodeId,
        name: Option<&Name>,
    ) -> StepResult<Success, V> {
        let stripe = self.read_searchable_stripe(directory, name)?;
        let permissions = Permissions { id: directory, ..stripe };
        let lookup = match name {
            Some(name) => self.execute_lookup(directory, name),
            None => self.execute_lookup_parent(directory),
        };
        let (child, attributes) = match lookup {
            Ok(Success::Found { child, attributes }) => (Some(child), attributes),
            Err(Stop::Failed(Errno::ENOENT)) => (None, None),
            result => return result,
        };
        let traversal = Traversal { permissions, child, attributes, is_unchanged: false };
        Ok(Success::Traversed(Box::new(traversal)))
    }
}
