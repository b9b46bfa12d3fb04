//! Answers the FUSE requests of one path walk from one round of parallel reads.
//!
//! For each component, the kernel sends a getattr of the directory and then a lookup in it. One
//! traverse answers both. The mount sends those of all predicted components at the first request.
//!
//! A result may answer only requests of the system call during which it was read, and FUSE does not
//! say where a call ends. So a thread's walk survives only these transitions:
//!
//! | Previous request | Next request | Why both belong to one call |
//! |---|---|---|
//! | Getattr of a directory | Lookup in it | No call begins with a lookup. |
//! | Lookup | Getattr of its result | The stack showed that the call would go on, and its registers are the same. |
//! | Create | Getattr of its result | The open goes on with a permission check, and the registers are the same. |
//! | Any | Permission check outside a walk, in a call that changes an entry | The registers are the same, and that kind of call begins with a walk. |

use std::hash::BuildHasher;

use flushline_client::{
    Attributes, Child, Errno, Error, FileKind, InodeId, Name, PathSteps, Permissions, Success,
};
use flushline_protocol::Traversal;
use fuser::INodeNo;
use rustc_hash::FxBuildHasher;

use crate::nodes::Location;
use crate::prediction::WalkPosition;
use crate::state::{MountState, ignore_missing};
use crate::system_call::{KernelStack, SystemCall};
use crate::threads::ThreadId;

const MUTATION_SLOT_COUNT: usize = 1 << 14;

pub(crate) struct PrefetchedWalk {
    call: SystemCall,
    steps: PathSteps,
    /// The names that the kernel has not looked up yet, the next one last.
    names: Vec<Name>,
    /// The result for the directory that the kernel has reached, and for the next name in it.
    traversal: Traversal,
    next_getattr: Option<NextGetattr>,
    /// [`LocalMutations::count`] before the reads were sent.
    mutation_count: u64,
}

/// The getattr that follows the latest lookup in the same call.
struct NextGetattr {
    inode: InodeId,
    /// `None` if they are in the next step.
    attributes: Option<Attributes>,
}

/// When this mount last changed each name. The kernel has applied such a change to its dentries, and
/// would undo it there if a later lookup returned an older state.
pub(crate) struct LocalMutations {
    count: u64,
    /// Indexed by a hash. A collision only repeats a lookup.
    latest_numbers: Vec<u64>,
}

impl Default for LocalMutations {
    fn default() -> Self {
        Self { count: 0, latest_numbers: vec![0; MUTATION_SLOT_COUNT] }
    }
}

fn compute_slot(directory: InodeId, name: &Name) -> usize {
    FxBuildHasher.hash_one((directory, name)) as usize % MUTATION_SLOT_COUNT
}

impl MountState {
    /// Runs `mutation`, which may change the entry at `location`.
    pub async fn change_entry<T>(
        &self,
        location: &Location,
        mutation: impl Future<Output = T>,
    ) -> T {
        let result = mutation.await;
        let tables = &mut *self.lock_tables();
        let slot = compute_slot(tables.nodes.get_inode(location.parent), &location.name);
        tables.mutations.count += 1;
        tables.mutations.latest_numbers[slot] = tables.mutations.count;
        result
    }

    /// Sends the reads for the names that `thread` will look up from `directory` on, and waits for the
    /// first.
    pub async fn start_walk(
        &self,
        thread: ThreadId,
        stack: &KernelStack,
        directory: InodeId,
        position: WalkPosition<'_>,
    ) -> Result<Option<Box<PrefetchedWalk>>, Error> {
        let prediction = stack.is_walking_path().then(|| self.predict_names(thread, position));
        let Some((call, mut names)) = prediction.flatten() else { return Ok(None) };
        let mutation_count = self.lock_tables().mutations.count;
        let mut steps =
            self.get_root_client().traverse_names(directory, &names, stack.is_in_stat());
        names.reverse();
        let Some(Success::Traversed(traversal)) = receive_step(&mut steps).await? else {
            return Ok(None);
        };
        let (traversal, next_getattr) = (*traversal, None);
        let walk = PrefetchedWalk { call, steps, names, traversal, next_getattr, mutation_count };
        Ok(Some(Box::new(walk)))
    }

    /// Returns the result of a lookup, or `None` if it needs a read of its own.
    pub async fn lookup_prefetched(
        &self,
        thread: ThreadId,
        Location { parent, name }: &Location,
    ) -> Result<Option<(Child, Option<Attributes>)>, Error> {
        let (walk, directory) = {
            let tables = &mut *self.lock_tables();
            let directory = tables.nodes.get_inode(*parent);
            let mutation_number = tables.mutations.latest_numbers[compute_slot(directory, name)];
            let walk = tables.walks.remove(&thread).filter(|walk| {
                walk.is_next_lookup(directory, name) && mutation_number <= walk.mutation_count
            });
            (walk, directory)
        };
        let is_missing = walk.as_ref().is_some_and(|walk| walk.traversal.child.is_none());
        let stack = if is_missing { KernelStack::default() } else { KernelStack::read(thread) };
        let walk = match walk {
            None => self.start_walk(thread, &stack, directory, WalkPosition::Name(name)).await?,
            walk => walk,
        };
        let Some(mut walk) = walk else { return Ok(None) };
        walk.names.pop();
        let (child, mut attributes) = (walk.traversal.child, walk.traversal.attributes);
        match child.filter(|child| walk.has_next_getattr(*child, &stack)) {
            Some(Child { id: inode, .. }) => {
                // The next step may be in doubt, so a lookup that holds a lock must not wait for it.
                if attributes.is_none() && stack.is_revalidating() {
                    attributes = self.receive_attributes(&mut walk).await?;
                }
                walk.next_getattr = Some(NextGetattr { inode, attributes });
            }
            None => walk.names.clear(),
        }
        self.keep_walk(thread, walk);
        let attributes = attributes.filter(|&attributes| self.has_permissions(attributes.into()));
        Ok(Some((child.ok_or(Errno::ENOENT)?, attributes)))
    }

    /// Returns the reply to a getattr of `inode`, if that directly follows its lookup.
    pub async fn getattr_prefetched(
        &self,
        thread: ThreadId,
        walk: &mut PrefetchedWalk,
        inode: InodeId,
    ) -> Result<Option<Attributes>, Error> {
        let attributes = match walk.next_getattr.take() {
            Some(next) if next.inode == inode && walk.has_same_registers(thread) => {
                match next.attributes {
                    None => self.receive_attributes(walk).await?,
                    attributes => attributes,
                }
            }
            _ => None,
        };
        Ok(attributes.filter(|&attributes| self.has_permissions(attributes.into())))
    }

    /// Keeps the `attributes` of a file that `thread` has created, for the permission check of its open.
    pub fn expect_getattr(&self, thread: ThreadId, attributes: Attributes) {
        let walk = self.lock_tables().walks.remove(&thread);
        if let Some(mut walk) = walk {
            walk.next_getattr =
                Some(NextGetattr { inode: attributes.id, attributes: Some(attributes) });
            self.keep_walk(thread, walk);
        }
    }

    pub fn keep_walk(&self, thread: ThreadId, walk: Box<PrefetchedWalk>) {
        self.lock_tables().walks.insert(thread, walk);
    }

    /// Whether no other request has seen different permissions. All threads share the kernel's copy of
    /// them, so an older reply must not replace a newer one.
    pub fn has_permissions(&self, permissions: Permissions) -> bool {
        let latest = self.update_node(INodeNo(permissions.id.0), |node| node.last_attributes);
        latest.ok().is_none_or(|attributes| Permissions::from(attributes) == permissions)
    }

    /// Moves `walk` into the directory that it has found. Returns `None` if that has been deleted.
    async fn receive_attributes(
        &self,
        walk: &mut PrefetchedWalk,
    ) -> Result<Option<Attributes>, Error> {
        Ok(match receive_step(&mut walk.steps).await? {
            Some(Success::Traversed(traversal)) => {
                walk.traversal = *traversal;
                Some(
                    self.fill_attributes(
                        INodeNo(traversal.permissions.id.0),
                        traversal.permissions,
                    ),
                )
            }
            Some(Success::Attributes(attributes)) => Some(attributes),
            _ => None,
        })
    }
}

impl PrefetchedWalk {
    /// Those of the directory that the kernel has reached.
    pub fn get_permissions(&self) -> Permissions {
        self.traversal.permissions
    }

    /// Whether `thread` has finished this walk, and checks that it may add or remove the last name.
    pub fn is_preparing_mutation(&self, thread: ThreadId, stack: &KernelStack) -> bool {
        stack.is_checking_permissions()
            && !stack.is_walking_path()
            && self.call.changes_entry()
            && self.has_same_registers(thread)
    }

    fn has_same_registers(&self, thread: ThreadId) -> bool {
        SystemCall::read(thread).as_ref() == Some(&self.call)
    }

    /// Whether the call goes on with a getattr of `child`, for which this walk has a step.
    fn has_next_getattr(&self, child: Child, stack: &KernelStack) -> bool {
        let is_directory = child.kind == FileKind::Directory;
        if stack.is_walking_path() {
            return is_directory && !self.names.is_empty();
        }
        stack.is_in_stat() && self.names.is_empty()
    }

    fn is_next_lookup(&self, directory: InodeId, name: &Name) -> bool {
        self.next_getattr.is_none()
            && self.traversal.permissions.id == directory
            && self.names.last() == Some(name)
    }
}

async fn receive_step(steps: &mut PathSteps) -> Result<Option<Success>, Error> {
    Ok(ignore_missing(steps.receive_step().await)?.flatten())
}
