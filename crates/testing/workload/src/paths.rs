//! Operations by path, in one small tree whose directories keep changing and changing back.

use std::time::Duration;

use flushline_client_core::{AUTOMATIC_ID, MissingComponent, Resolution};
use flushline_dataset::Owner;
use flushline_protocol::{AttributeChanges, FileKind, InodeId, Name, Operation, PathCall};

use crate::generator::{Effect, Generator, Submission};
use crate::sampling::sample_weighted;
use crate::targets::OwnedInode;
use crate::workers::WorkerId;

const MAX_DEPTH: u64 = 12;
const DIRECTORY_NAME: &str = "d";
const SYMLINK_NAME: &str = "link";
const FILE_NAME: &str = "file";
const COMPONENT_WEIGHTS: [(&str, f64); 7] = [
    (DIRECTORY_NAME, 40.0),
    // Most paths through a second name are new, so provisional directories appear throughout a run.
    ("branch", 3.0),
    (SYMLINK_NAME, 3.0),
    (FILE_NAME, 2.0),
    ("..", 3.0),
    (".", 1.0),
    ("", 1.0),
];
const SYMLINK_TARGETS: [&str; 6] = ["d", "d/d/", "../d", "/paths/d", FILE_NAME, SYMLINK_NAME];
const MAX_REPEAT_DELAY_US: u64 = 8000;
const MAX_UNDO_DELAY_MS: u64 = 40;
/// Owns nothing in the tree, so a mode of 700 denies it access.
pub(crate) const OTHER_USER: Owner = Owner { uid: 999, gid: 999 };

#[derive(Debug)]
pub(crate) struct PathOperation {
    pub call: PathCall,
    pub action: PathAction,
}

/// What follows the resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathAction {
    Stat,
    /// Creates the component that was missing, if less than this much of the path is missing. So a
    /// mkdir that fails, or that is still pending, ends the repetitions.
    Create {
        max_missing_bytes: usize,
    },
    /// Removes the symlink in the directory.
    Unlink,
    /// Renames the subdirectory away and back.
    Rename,
    /// Revokes and restores the search permission of other users.
    Chmod,
    /// The result goes to this worker.
    Job(WorkerId),
}

impl Generator {
    pub fn build_path_operation(&mut self) -> Submission {
        use PathAction::*;
        let random = &mut self.targets.random;
        let create = Create { max_missing_bytes: usize::MAX };
        let actions = [(Stat, 12.0), (create, 6.0), (Unlink, 0.5), (Rename, 1.0), (Chmod, 1.0)];
        let action = sample_weighted(random, actions.into_iter());
        let mut components = vec!["/paths"];
        for _ in 0..random.sample_below(MAX_DEPTH) {
            components.push(sample_weighted(random, COMPONENT_WEIGHTS.into_iter()));
        }
        let owner = if action == Stat { OTHER_USER } else { Owner::default() };
        let submission = build_placeholder(owner);
        let call = PathCall {
            caller: submission.caller.clone(),
            start: InodeId::ROOT,
            path: components.join("/").into(),
            follows_final_symlink: random.sample_bool(0.5),
            needs_attributes: action == Stat,
        };
        submission.with_effect(Effect::Path(Box::new(PathOperation { call, action })))
    }

    /// Returns the mutations that follow `resolution`. They run as root. After a mkdir, `call` is
    /// repeated as by `mkdir -p`, so it can meet the directory while that is provisional.
    pub fn build_path_mutations(
        &mut self,
        call: PathCall,
        action: PathAction,
        resolution: &Resolution,
    ) -> Vec<Submission> {
        let missing = resolution.missing_component.as_ref();
        let child = resolution.result.ok().map(|target| target.child);
        let directory =
            child.filter(|child| child.kind == FileKind::Directory && child.id != InodeId::ROOT);
        let operations =
            match (action, directory.map(|child| child.id)) {
                (PathAction::Create { max_missing_bytes }, _) => {
                    let missing =
                        missing.filter(|missing| missing.path_suffix.len() < max_missing_bytes);
                    Vec::from_iter(missing.and_then(|missing| self.build_component(missing)))
                }
                (PathAction::Unlink, Some(parent)) => {
                    vec![Operation::Unlink { parent, name: to_name(SYMLINK_NAME) }]
                }
                (PathAction::Rename, Some(parent)) => {
                    let new_parent = self.targets.random.sample_choice(&[parent, InodeId::ROOT]);
                    let new_name = self.targets.create_unique_key(OwnedInode::ROOT.into()).name;
                    let (old, new) = ((parent, to_name(DIRECTORY_NAME)), (new_parent, new_name));
                    let build_rename = |((parent, name), (new_parent, new_name))| {
                        Operation::Rename { parent, name, new_parent, new_name, no_replace: false }
                    };
                    [(old.clone(), new.clone()), (new, old)].map(build_rename).into()
                }
                (PathAction::Chmod, Some(inode)) => {
                    let to_changes =
                        |mode| AttributeChanges { mode: Some(mode), ..Default::default() };
                    [0o700, 0o755]
                        .map(|mode| Operation::Setattr { inode, changes: to_changes(mode) })
                        .into()
                }
                _ => Vec::new(),
            };
        if let ([mkdir @ Operation::Mkdir { .. }], Some(missing)) = (&operations[..], missing) {
            let action = PathAction::Create { max_missing_bytes: missing.path_suffix.len() };
            let delay =
                Duration::from_micros(self.targets.random.sample_below(MAX_REPEAT_DELAY_US));
            let effect = Effect::Path(Box::new(PathOperation { call, action }));
            let repetition = build_placeholder(Owner::default()).with_effect(effect);
            let mkdir = Submission::new(Owner::default(), mkdir.clone());
            return vec![mkdir, Submission { delay, ..repetition }];
        }
        let undo_delay = Duration::from_millis(self.targets.random.sample_below(MAX_UNDO_DELAY_MS));
        let build_submission = |(operation, delay)| Submission {
            delay,
            ..Submission::new(Owner::default(), operation)
        };
        operations.into_iter().zip([Duration::ZERO, undo_delay]).map(build_submission).collect()
    }

    fn build_component(&mut self, missing: &MissingComponent) -> Option<Operation> {
        let name = Name::new(missing.path_suffix.split(|&byte| byte == b'/').next()?).ok()?;
        let (parent, id) = (missing.directory, AUTOMATIC_ID);
        Some(if name == to_name(SYMLINK_NAME) {
            let target = self.targets.random.sample_choice(&SYMLINK_TARGETS).into();
            Operation::Symlink { parent, name, id, target }
        } else if name == to_name(FILE_NAME) {
            Operation::Create { parent, name, id, kind: FileKind::File, mode: 0o644, device: 0 }
        } else {
            let stripe_count =
                self.targets.sample_stripe_count(self.targets.config.striped_path_percent);
            let id = self.targets.select_by_hash(parent, &name, stripe_count);
            Operation::Mkdir { parent, name, id, mode: 0o755 }
        })
    }
}

pub(crate) fn build_stat(owner: Owner, path: bytes::Bytes) -> Submission {
    let submission = build_placeholder(owner);
    let (caller, start) = (submission.caller.clone(), InodeId::ROOT);
    let call =
        PathCall { caller, start, path, follows_final_symlink: true, needs_attributes: true };
    submission.with_effect(Effect::Path(Box::new(PathOperation { call, action: PathAction::Stat })))
}

/// The resolver chooses the requests, so the operation of the result is ignored.
fn build_placeholder(owner: Owner) -> Submission {
    Submission::new(owner, Operation::Getattr { inode: InodeId::ROOT })
}

pub(crate) fn to_name(name: &str) -> Name {
    Name::new(name).expect("the name is valid")
}
