//! When this leader last changed each object that a path can lead through.
//!
//! An object's version is the LSN of that change, so a rename back to an earlier name or a chmod
//! back to an earlier mode never repeats one. Versions are not stored. About the time before its
//! term, or before its oldest retained change, a leader claims nothing.

use flushline_faults::{Limit, LimitName, Mutant};
use flushline_namespace::key::Key;
use flushline_namespace::value::decode_attributes;
use flushline_protocol::{
    Effect, FileKind, LogPosition, Lsn, Object, Operation, Permissions, Traversal,
};
use flushline_store::Store;

use super::indexed_queue::IndexedQueue;
use crate::leader::executed_records::read_value;
use crate::leader::unsaved_entries::ObjectHash;
use crate::leader::wait::TaskResult;

const MAX_RETAINED_CHANGES: Limit<u64> = Limit::new(LimitName::PathChanges, 1 << 16);

struct Change {
    number: u64,
    lsn: Lsn,
}

#[derive(Default)]
pub struct PathVersions {
    changes: IndexedQueue<Change>,
    change_count: u64,
    /// The latest change that is no longer in `changes`.
    dropped_lsn: Lsn,
}

impl PathVersions {
    pub fn record_changes(&mut self, lsn: Lsn, objects: impl IntoIterator<Item = ObjectHash>) {
        for object in objects {
            self.change_count += 1;
            self.changes.push_back(object.0, Change { number: self.change_count, lsn }, |_| true);
            self.changes.pop_front_while(|oldest| {
                let is_dropped = oldest.number + MAX_RETAINED_CHANGES.get() <= self.change_count;
                if is_dropped {
                    self.dropped_lsn = oldest.lsn;
                }
                is_dropped
            });
        }
    }

    /// Computes [`Traversal::is_unchanged`] for the result of `operation` at `position`.
    pub fn is_unchanged(
        &self,
        operation: &Operation,
        traversal: &Traversal,
        position: LogPosition,
    ) -> bool {
        let (directory, link, since) = match *operation {
            Operation::Traverse { parent, ref name, since } => {
                let stripe = parent.find_stripe(name);
                (stripe, Object::Entry(stripe, name.clone()), since)
            }
            Operation::TraverseParent { directory, since } => {
                (directory, Object::Parent(directory), since)
            }
            _ => return false,
        };
        let is_retained = (since.term == position.term
            || Mutant::PathVersionIgnoresTerm.is_active())
            && (self.dropped_lsn..=position.lsn).contains(&since.lsn);
        let has_changed = |object| {
            let change = self.changes.find_newest(ObjectHash::new(&object).0, |_| true);
            change.is_some_and(|change| change.lsn > since.lsn)
        };
        is_retained
            && traversal.child.is_some_and(|child| has_versions(child.kind))
            && !has_changed(link)
            && !has_changed(Object::Inode(directory))
    }
}

/// Whether `effect` gives its object a new version. A removal needs none: a missing name is never
/// reported as unchanged, and whatever sets the name again has one.
#[inline]
pub fn changes_version(effect: &Effect, store: &mut Store) -> TaskResult<bool> {
    Ok(match effect {
        Effect::SetEntry { child: Some(child), .. } => has_versions(child.kind),
        Effect::SetParent { parent, .. } => parent.is_some(),
        Effect::UpdateInode(inode) if inode.attributes.kind == FileKind::Directory => {
            let id = inode.attributes.id;
            let stored = read_value(store, &Key::for_inode(id))?;
            let previous = stored.map(|value| decode_attributes(id, value)).transpose()?;
            let previous = previous.map(Permissions::from);
            // Comparing ACLs would save few round trips, since a directory's inode is rarely rewritten.
            let has_acl = inode.attributes.has_acl() && !Mutant::AclKeepsPathVersion.is_active();
            (previous != Some(inode.attributes.into()) || has_acl)
                && !Mutant::ChmodKeepsPathVersion.is_active()
        }
        _ => false,
    })
}

/// A path ends at any other kind, so creating a file costs nothing here.
fn has_versions(kind: FileKind) -> bool {
    matches!(kind, FileKind::Directory | FileKind::Symlink)
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{Child, InodeId, Name, Term};

    use super::*;

    /// VERDICT-20: the paths of campaigns lead through no striped directory.
    #[test]
    fn change_on_a_hidden_stripe_counts() {
        let (parent, kind) = (InodeId(4096).to_striped(3).unwrap(), FileKind::Directory);
        let name = Name::new("a").unwrap();
        let stripe = parent.find_stripe(&name);
        assert_ne!(stripe.stripe_index(), 0);
        let traversal = Traversal {
            permissions: Permissions { id: parent, kind, mode: 0o755, uid: 0, gid: 0 },
            child: Some(Child { id: InodeId(7), kind }),
            attributes: None,
            is_unchanged: false,
        };
        for object in [Object::Entry(stripe, name.clone()), Object::Inode(stripe)] {
            let mut versions = PathVersions::default();
            versions.record_changes(Lsn(5), [ObjectHash::new(&object)]);
            let is_unchanged = |since_lsn| {
                let [since, position] =
                    [since_lsn, 9].map(|lsn| LogPosition { term: Term(1), lsn: Lsn(lsn) });
                let operation = Operation::Traverse { parent, name: name.clone(), since };
                versions.is_unchanged(&operation, &traversal, position)
            };
            assert_eq!([4, 5].map(is_unchanged), [false, true], "{object:?}");
        }
    }

    #[test]
    fn change_that_is_no_longer_retained_still_counts() {
        let (id, kind) = (InodeId(7), FileKind::Directory);
        let is_unchanged = |versions: &PathVersions, since_lsn| {
            let [since, position] =
                [since_lsn, u64::MAX].map(|lsn| LogPosition { term: Term(1), lsn: Lsn(lsn) });
            let traversal = Traversal {
                permissions: Permissions { id, kind, mode: 0o755, uid: 0, gid: 0 },
                child: Some(Child { id: InodeId::ROOT, kind }),
                attributes: None,
                is_unchanged: false,
            };
            let operation = Operation::TraverseParent { directory: id, since };
            versions.is_unchanged(&operation, &traversal, position)
        };
        let hash_parent = |id| [ObjectHash::new(&Object::Parent(id))];
        let mut versions = PathVersions::default();
        versions.record_changes(Lsn(5), hash_parent(id));
        assert_eq!([4, 5].map(|lsn| is_unchanged(&versions, lsn)), [false, true]);
        for lsn in 6..6 + MAX_RETAINED_CHANGES.get() {
            versions.record_changes(Lsn(lsn), hash_parent(InodeId(100 + lsn)));
        }
        assert_eq!(versions.changes.item_count() as u64, MAX_RETAINED_CHANGES.get());
        assert_eq!([4, 5].map(|lsn| is_unchanged(&versions, lsn)), [false, true]);
    }
}
