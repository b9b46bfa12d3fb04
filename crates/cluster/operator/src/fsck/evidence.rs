//! The second scan: the exact diagnosis of the inodes in unbalanced buckets.

use std::collections::BTreeMap;
use std::sync::Mutex;

use flushline_namespace::is_copied_to_stripes;
use flushline_protocol::{
    FileKind, Inode, InodeId, Name, NamespaceRecord, ShardId, SharedAttributes,
};

use crate::fsck::balance::{compute_bucket, get_owner};
use crate::fsck::stripes::{find_stripe_defect, is_on_wrong_stripe, iter_required_stripes};
use crate::fsck::{Defect, Problem};

pub(crate) struct EvidenceTable {
    /// Sorted.
    buckets: Vec<usize>,
    inodes: Mutex<BTreeMap<InodeId, Evidence>>,
}

/// Everything that the records state about one inode id.
#[derive(Default)]
struct Evidence {
    inode: Option<Inode>,
    parent_pointer: Option<InodeId>,
    /// The entries that refer to it: their directory, name and kind.
    references: Vec<(InodeId, Name, FileKind)>,
    entry_count: u64,
    subdirectory_count: u64,
    wrong_shard: Option<ShardId>,
    /// One of its entries that belongs to another stripe.
    misplaced_name: Option<Name>,
    /// Those of the linked directory of which it is a hidden stripe.
    directory_attributes: Option<SharedAttributes>,
}

impl EvidenceTable {
    pub(crate) fn new(buckets: Vec<usize>) -> Self {
        let table = Self { buckets, inodes: Mutex::default() };
        table.update_evidence(InodeId::ROOT, |_| {});
        table
    }

    pub(crate) fn add_record(&self, shard: ShardId, record: &NamespaceRecord) {
        let owner = get_owner(record);
        self.update_evidence(owner, |evidence| {
            if owner.shard() != shard {
                evidence.wrong_shard = Some(shard);
            }
            match record {
                NamespaceRecord::Entry { entry, .. } => {
                    if is_on_wrong_stripe(owner, &entry.name) {
                        evidence.misplaced_name = Some(entry.name.clone());
                    }
                    evidence.entry_count += 1;
                    evidence.subdirectory_count +=
                        u64::from(entry.child.kind == FileKind::Directory);
                }
                NamespaceRecord::Inode(inode) => {
                    let is_hidden_stripe = owner.stripe_index() > 0;
                    let xattrs = &mut evidence.inode.insert(inode.clone()).xattrs;
                    xattrs.retain(|name, _| is_hidden_stripe && is_copied_to_stripes(name));
                }
                &NamespaceRecord::Parent { parent, .. } => evidence.parent_pointer = Some(parent),
            }
        });
        if let NamespaceRecord::Entry { entry, .. } = record {
            self.update_evidence(entry.child.id, |evidence| {
                evidence.references.push((
                    owner.to_directory(),
                    entry.name.clone(),
                    entry.child.kind,
                ));
            });
        } else if let NamespaceRecord::Inode(inode) = record {
            for (stripe, shared) in iter_required_stripes(inode) {
                self.update_evidence(stripe, |evidence| {
                    evidence.directory_attributes = Some(shared)
                });
            }
        }
    }

    pub(crate) fn into_problems(self) -> impl Iterator<Item = Problem> {
        let inodes = self.inodes.into_inner().expect("no scan panicked");
        inodes.into_iter().flat_map(|(inode, evidence)| {
            evidence.find_defects(inode).into_iter().map(move |defect| Problem { inode, defect })
        })
    }

    fn update_evidence(&self, inode: InodeId, update: impl FnOnce(&mut Evidence)) {
        if self.buckets.binary_search(&compute_bucket(inode)).is_ok() {
            update(self.inodes.lock().expect("no scan panicked").entry(inode).or_default());
        }
    }
}

impl Evidence {
    fn find_defects(&self, id: InodeId) -> Vec<Defect> {
        let mut defects = Vec::from_iter(self.wrong_shard.map(Defect::WrongShard));
        defects.extend(self.misplaced_name.clone().map(Defect::WrongStripe));
        if id.stripe_index() > 0 {
            let required = self.directory_attributes.as_ref();
            defects.extend(find_stripe_defect(id, self.inode.as_ref(), required));
            defects.extend(self.references.first().map(|_| Defect::ReferencedStripe));
        }
        let is_linked_directory = self.inode.as_ref().is_some_and(|inode| {
            inode.attributes.kind == FileKind::Directory && inode.attributes.link_count > 0
        });
        if id == InodeId::ROOT && !is_linked_directory {
            defects.push(Defect::MissingRoot);
        }
        if self.entry_count > 0 && !is_linked_directory {
            defects.push(Defect::StrayEntries(self.entry_count));
        }
        match &self.inode {
            Some(inode) => self.check_inode(inode, &mut defects),
            None => defects.extend(self.references.iter().map(|(parent, name, kind)| {
                Defect::DanglingEntry { parent: *parent, name: name.clone(), kind: *kind }
            })),
        }
        let references = self.references.iter().filter(|(.., kind)| *kind == FileKind::Directory);
        let own_parent = (id == InodeId::ROOT).then_some(id);
        let parents = Vec::from_iter(references.map(|(parent, ..)| *parent).chain(own_parent));
        let (stored, expected) = (self.parent_pointer, parents.first().copied());
        if parents.len() > 1 {
            defects.push(Defect::DirectoryHardLink(parents.len() as u64));
        } else if stored != expected
            && !defects.iter().any(|defect| matches!(defect, Defect::Orphan(_)))
        {
            defects.push(Defect::ParentPointer { stored, expected });
        }
        defects
    }

    fn check_inode(&self, inode: &Inode, defects: &mut Vec<Defect>) {
        let attributes = &inode.attributes;
        let mut kinds = self.references.iter().map(|(.., kind)| *kind);
        if let Some(referenced) = kinds.find(|kind| *kind != attributes.kind) {
            defects.push(Defect::Kind { stored: attributes.kind, referenced });
        }
        let (expected_links, expected_size) = match attributes.kind {
            FileKind::Directory => (2 + self.subdirectory_count, self.entry_count),
            FileKind::File => (self.references.len() as u64, attributes.size),
            _ => (self.references.len() as u64, inode.symlink_target.len() as u64),
        };
        let stored_links = u64::from(attributes.link_count);
        if self.references.is_empty()
            && attributes.id != InodeId::ROOT
            && attributes.id.stripe_index() == 0
        {
            if stored_links > 0 || inode.open_count == 0 {
                defects.push(Defect::Orphan(attributes.kind));
            }
        } else if stored_links != expected_links {
            defects.push(Defect::LinkCount { stored: stored_links, expected: expected_links });
        }
        if attributes.size != expected_size {
            defects.push(Defect::Size { stored: attributes.size, expected: expected_size });
        }
    }
}
