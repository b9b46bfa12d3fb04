//! Rename, and the cycle check that replaces a global rename lock.

use flushline_faults::Mutant;
use flushline_protocol::LockMode::Exclusive;
use flushline_protocol::{Errno, FileKind, InodeId, MAX_DIRECTORY_DEPTH, Name, Success};

use crate::context::{Context, StepResult, View};
use crate::entries::check_kind;
use crate::permissions::{WRITE, WRITE_AND_SEARCH, require};

impl<V: View> Context<'_, V> {
    pub fn execute_rename(
        &mut self,
        (parent, name): (InodeId, &Name),
        (new_parent, new_name): (InodeId, &Name),
        no_replace: bool,
    ) -> StepResult<Success, V> {
        let (directory, source) = self.search_directory(parent, name, Exclusive)?;
        let (new_directory, target) = self.search_directory(new_parent, new_name, Exclusive)?;
        let source = source.ok_or(Errno::ENOENT)?;
        require(!no_replace || target.is_none(), Errno::EEXIST)?;
        if target == Some(source) {
            return Ok(Success::Renamed { moved: source.id, replaced: None });
        }

        let project = self.find_assigned_project(directory.id)?;
        self.check_project(new_directory.id, project)?;
        let is_directory = source.kind == FileKind::Directory;
        let is_directory_move = is_directory && parent != new_parent;
        if is_directory_move && !Mutant::NoCycleCheck.is_active() {
            self.check_ancestors(source.id, parent, new_parent)?;
        }
        self.check_removable(&directory, source)?;
        self.check_access(&new_directory, WRITE_AND_SEARCH)?;
        if let Some(target) = target {
            self.check_removable(&new_directory, target)?;
            check_kind(target, is_directory)?;
        }
        if is_directory_move {
            let attributes = self.read_attributes(source.id)?;
            self.check_access(&attributes.into(), WRITE)?;
            self.write_parent(source.id, Some(new_parent));
        }
        if let Some(target) = target {
            self.release_link(target)?;
        }
        self.write_entry(parent, name, Some(source), None);
        self.write_entry(new_parent, new_name, target, Some(source));
        Ok(Success::Renamed { moved: source.id, replaced: target.map(|target| target.id) })
    }

    /// Fails if `moved` is `new_parent` or an ancestor of it.
    ///
    /// The walk share-locks each pointer that it follows, and the move locks the pointer of `moved`
    /// exclusively. It may stop at `old_parent`: no ancestor of that directory is below `moved`, and
    /// a concurrent move that would put one there must follow the pointer of `moved`.
    fn check_ancestors(
        &mut self,
        moved: InodeId,
        old_parent: InodeId,
        new_parent: InodeId,
    ) -> StepResult<(), V> {
        let mut ancestor = new_parent;
        let mut step_count = 0;
        while ancestor != old_parent && ancestor != InodeId::ROOT {
            require(ancestor != moved, Errno::EINVAL)?;
            require(step_count < MAX_DIRECTORY_DEPTH, Errno::ELOOP)?;
            ancestor = self.read_parent(ancestor)?;
            step_count += 1;
        }
        Ok(())
    }
}
