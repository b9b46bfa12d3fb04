//! The load for leases: all clients keep reading the same few directories, which rarely change.
//!
//! An object that has just changed gets no lease. So the popular directories are a window that moves over the
//! initial leaves, and most changes meet an object that every client has cached.

use std::time::Duration;

use bytes::Bytes;
use flushline_client_core::{AUTOMATIC_ID, select_shard};
use flushline_dataset::{LeafDirectory, Owner};
use flushline_protocol::{
    AttributeChanges, FileKind, InodeId, Name, Operation, RequestId, Success, XattrMode,
};

use crate::generator::{Effect, Generator, Submission};
use crate::initial_paths::find_initial_entry;
use crate::paths::{OTHER_USER, build_stat, to_name};

const POPULAR_LEAF_COUNT: u64 = 12;

/// Each leaf is popular for 4 s, which is two leases.
const NEW_LEAVES_PER_S: f64 = 3.0;

/// It exists only between a change and its reversal.
const TEMPORARY_NAME: &str = "temporary";
const XATTR_NAME: Bytes = Bytes::from_static(b"user.version");

/// The limits of the time for which a file stays open, or a change stays in effect. The longest exceeds a lease.
const MAX_DELAYS_MS: [u64; 3] = [50, 900, 3000];

/// What a client does after a success.
#[derive(Debug)]
pub(crate) enum FollowUp {
    /// Reads what it has just changed, also if that is provisional.
    Read(Operation),
    /// Opens the file that a lookup has found, for this long.
    OpenChild(Duration),
    /// Like the library, it repeats an open that the cache has not answered, after a read of the file.
    Open(InodeId, Duration),
    Close {
        inode: InodeId,
        delay: Duration,
        may_repeat_open: bool,
    },
}

impl FollowUp {
    fn attach_to(self, operation: Operation) -> Submission {
        Submission::new(Owner::default(), operation).with_effect(Effect::FollowUp(self.into()))
    }

    /// Returns the operation that follows the `success` of `id`.
    pub fn build_submission(self, id: RequestId, success: &Success) -> Option<Submission> {
        let build_open = |inode, delay, may_repeat_open| {
            Self::Close { inode, delay, may_repeat_open }
                .attach_to(Operation::Open { inode, access: 4 })
        };
        let submission = match (self, success) {
            (Self::Read(operation), _) => Submission::new(Owner::default(), operation),
            (Self::OpenChild(delay), Success::Found { child, .. }) => {
                build_open(child.id, delay, true)
            }
            (Self::OpenChild(_), _) => return None,
            (Self::Open(inode, delay), _) => build_open(inode, delay, false),
            (Self::Close { inode, delay, .. }, _) => {
                let close = Operation::Close { inode, handle: id.sequence };
                Submission { delay, ..Submission::new(Owner::default(), close) }
            }
        };
        Some(Submission { client: Some(id.client), ..submission })
    }

    /// The cache has not answered `operation`. Replaces an open by the read that asks for its lease.
    pub fn handle_cache_miss(&mut self, operation: &mut Operation) {
        if let Self::Close { inode, delay, may_repeat_open: true } = *self {
            (*self, *operation) = (Self::Open(inode, delay), Operation::GetPermissions { inode });
        }
    }
}

/// A popular leaf and one of its initial files.
struct Target {
    leaf: LeafDirectory,
    file: InodeId,
    name: Name,
}

fn build_rename(
    (parent, name): (InodeId, Name),
    (new_parent, new_name): (InodeId, Name),
) -> Operation {
    Operation::Rename { parent, name, new_parent, new_name, no_replace: false }
}

fn build_chmod(inode: InodeId, mode: u16) -> Operation {
    Operation::Setattr {
        inode,
        changes: AttributeChanges { mode: Some(mode), ..Default::default() },
    }
}

fn build_create(parent: InodeId, name: Name) -> Operation {
    Operation::Create {
        parent,
        name,
        id: AUTOMATIC_ID,
        kind: FileKind::File,
        mode: 0o644,
        device: 0,
    }
}

impl Generator {
    /// Returns whether the arrival is one of `popular_change_percent` or `popular_read_percent`.
    pub fn try_generate_popular(&mut self, submissions: &mut Vec<Submission>) -> bool {
        let config = &self.targets.config;
        let (change_percent, read_percent) =
            (config.popular_change_percent, config.popular_read_percent);
        if change_percent + read_percent == 0.0 {
            return false;
        }
        let percent = 100.0 * self.targets.random.sample_fraction();
        let target = (percent < change_percent + read_percent).then(|| self.sample_target());
        match target.flatten() {
            Some(target) if percent < change_percent => self.generate_change(target, submissions),
            Some(target) => submissions.push(self.build_popular_read(target)),
            None => return false,
        }
        true
    }

    fn sample_target(&mut self) -> Option<Target> {
        let first_number = (self.elapsed.as_secs_f64() * NEW_LEAVES_PER_S) as u64;
        let number = first_number + self.targets.random.sample_below(POPULAR_LEAF_COUNT);
        let leaf = self.targets.get_initial_leaf(number).filter(|leaf| leaf.file_count() > 0)?;
        let index = self.targets.random.sample_below(leaf.file_count().min(2));
        let name = self.targets.dataset.get_file_name(&leaf, index);
        Some(Target { leaf, file: leaf.get_file_id(index), name })
    }

    fn sample_delay(&mut self) -> Duration {
        let max_delay_ms = self.targets.random.sample_choice(&MAX_DELAYS_MS);
        Duration::from_millis(self.targets.random.sample_below(max_delay_ms))
    }

    fn build_popular_read(&mut self, Target { leaf, file, name }: Target) -> Submission {
        let (directory, random) = (leaf.id, &mut self.targets.random);
        let caller = if random.sample_bool(0.25) { OTHER_USER } else { leaf.owner() };
        let any_name = if random.sample_bool(0.3) { to_name(TEMPORARY_NAME) } else { name.clone() };
        let inode = if random.sample_bool(0.3) { directory } else { file };
        let operation = match random.sample_below(16) {
            0..4 => {
                let path = self.targets.build_initial_path(directory, any_name.as_bytes());
                return build_stat(caller, path.into());
            }
            4..6 => {
                let lookup = Operation::Lookup { parent: directory, name };
                return FollowUp::OpenChild(self.sample_delay()).attach_to(lookup);
            }
            6..9 => Operation::Lookup { parent: directory, name: any_name },
            9..12 => Operation::Getattr { inode },
            12 => {
                let (after, limit) =
                    (random.sample_bool(0.3).then_some(name), random.sample_choice(&[1, 64]));
                Operation::Readdir { directory, after, limit }
            }
            13 => Operation::LookupParent { directory },
            14 => Operation::Getxattr { inode, name: XATTR_NAME },
            _ if random.sample_bool(0.5) => Operation::Listxattr { inode },
            _ => Operation::GetPermissions { inode },
        };
        Submission::new(caller, operation)
    }

    /// Appends a change and, if the later reads need the earlier state, its delayed reversal.
    fn generate_change(
        &mut self,
        Target { leaf, file, name }: Target,
        submissions: &mut Vec<Submission>,
    ) {
        let (directory, delay) = (leaf.id, self.sample_delay());
        let other = self.sample_target().map_or(directory, |target| target.leaf.id);
        let (dataset, random) = (&*self.targets.dataset, &mut self.targets.random);
        let [entry, temporary, other_temporary] = [
            (directory, name),
            (directory, to_name(TEMPORARY_NAME)),
            (other, to_name(TEMPORARY_NAME)),
        ];
        let build_lookup = |(parent, name): (InodeId, Name)| Operation::Lookup { parent, name };
        let build_unlink = |(parent, name): (InodeId, Name)| Operation::Unlink { parent, name };
        let ancestor = Some(find_initial_entry(dataset, directory).0)
            .filter(|&parent| parent != InodeId::ROOT && random.sample_bool(0.2))
            .unwrap_or(directory);
        let (change, reversal, read) = match random.sample_below(16) {
            0..3 => {
                let mode = 0o604 | (random.sample_below(8) as u16) << 3;
                (build_chmod(file, mode), None, Operation::Getattr { inode: file })
            }
            3 => {
                let (inode, mode) =
                    (random.sample_choice(&[file, directory]), XattrMode::CreateOrReplace);
                let value = random.next_u64().to_string().into();
                let read = Operation::Getxattr { inode, name: XATTR_NAME };
                (Operation::Setxattr { inode, name: XATTR_NAME, value, mode }, None, read)
            }
            4 => {
                let read = Operation::GetPermissions { inode: ancestor };
                (build_chmod(ancestor, 0o700), Some(build_chmod(ancestor, 0o775)), read)
            }
            choice @ 5..8 => {
                let (parent, name) = temporary.clone();
                let (id, target) =
                    (select_shard(other.shard()), Bytes::copy_from_slice(entry.1.as_bytes()));
                let change = match choice {
                    5 => build_create(parent, name.clone()),
                    6 => {
                        Operation::Symlink { parent, name: name.clone(), id: AUTOMATIC_ID, target }
                    }
                    _ => Operation::Mkdir { parent, name: name.clone(), id, mode: 0o755 },
                };
                let removal = if choice == 7 {
                    Operation::Rmdir { parent, name }
                } else {
                    build_unlink((parent, name))
                };
                (change, Some(removal), build_lookup(temporary))
            }
            8..11 => {
                let create = build_create(directory, entry.1.clone());
                (build_unlink(entry.clone()), Some(create), build_lookup(entry))
            }
            11 => {
                let create = build_create(other, other_temporary.1.clone());
                (
                    create,
                    Some(build_rename(other_temporary.clone(), entry)),
                    build_lookup(other_temporary),
                )
            }
            12 => {
                let link =
                    Operation::Link { parent: other, name: other_temporary.1.clone(), inode: file };
                (link, Some(build_unlink(other_temporary)), Operation::Getattr { inode: file })
            }
            choice => {
                let source =
                    if choice == 13 { entry } else { find_initial_entry(dataset, ancestor) };
                let reversal = build_rename(other_temporary.clone(), source.clone());
                (
                    build_rename(source.clone(), other_temporary),
                    Some(reversal),
                    build_lookup(source),
                )
            }
        };
        submissions.push(FollowUp::Read(read).attach_to(change));
        submissions.extend(
            reversal.map(|it| Submission { delay, ..Submission::new(Owner::default(), it) }),
        );
    }
}
