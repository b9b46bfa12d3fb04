//! The first scan: a multiset hash per bucket of inodes.
//!
//! An entry adds each fact that it implies, and an inode or a parent pointer subtracts each fact as
//! often as it claims it. Damage escapes only if 64-bit hashes cancel by chance.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU64, Ordering};

use flushline_protocol::{FileKind, Inode, InodeId, NamespaceRecord, ShardId, SharedAttributes};
use flushline_random::derive_seed;

use crate::fsck::stripes::{get_shared_attributes, is_on_wrong_stripe, iter_required_stripes};

const BUCKET_COUNT: usize = 1 << 20;

enum Fact {
    /// An entry refers to the inode as this kind.
    Reference(FileKind),
    HasEntry,
    HasSubdirectory,
    HasParent(InodeId),
    /// A directory with these attributes has the inode as a hidden stripe.
    IsStripe(SharedAttributes),
    /// One record is wrong by itself. Nothing cancels this.
    Invalid,
}

pub(crate) struct Balances(Vec<AtomicU64>);

pub(crate) fn compute_bucket(inode: InodeId) -> usize {
    derive_seed(0, inode.0) as usize % BUCKET_COUNT
}

/// Returns the inode whose home shard must store `record`.
pub(crate) fn get_owner(record: &NamespaceRecord) -> InodeId {
    match record {
        NamespaceRecord::Entry { parent, .. } => *parent,
        NamespaceRecord::Inode(inode) => inode.attributes.id,
        NamespaceRecord::Parent { directory, .. } => *directory,
    }
}

impl Balances {
    pub(crate) fn new() -> Self {
        let balances = Self((0..BUCKET_COUNT).map(|_| AtomicU64::new(0)).collect());
        balances.add_fact(InodeId::ROOT, Fact::Reference(FileKind::Directory), 1);
        balances.add_fact(InodeId::ROOT, Fact::HasParent(InodeId::ROOT), 1);
        balances
    }

    pub(crate) fn add_record(&self, shard: ShardId, record: &NamespaceRecord) {
        let owner = get_owner(record);
        if owner.shard() != shard {
            self.add_fact(owner, Fact::Invalid, 1);
        }
        match record {
            NamespaceRecord::Entry { entry, .. } => {
                if is_on_wrong_stripe(owner, &entry.name) {
                    self.add_fact(owner, Fact::Invalid, 1);
                }
                self.add_fact(owner, Fact::HasEntry, 1);
                self.add_fact(entry.child.id, Fact::Reference(entry.child.kind), 1);
                if entry.child.kind == FileKind::Directory {
                    self.add_fact(owner, Fact::HasSubdirectory, 1);
                    self.add_fact(entry.child.id, Fact::HasParent(owner.to_directory()), 1);
                }
            }
            NamespaceRecord::Inode(inode) => self.add_inode(inode),
            &NamespaceRecord::Parent { parent, .. } => {
                self.add_fact(owner, Fact::HasParent(parent), -1)
            }
        }
    }

    pub(crate) fn list_unbalanced_buckets(&self) -> Vec<usize> {
        (0..BUCKET_COUNT).filter(|&index| self.0[index].load(Ordering::Relaxed) != 0).collect()
    }

    fn add_inode(&self, inode: &Inode) {
        let attributes = &inode.attributes;
        let (id, link_count) = (attributes.id, i64::from(attributes.link_count));
        if let Some(shared) = get_shared_attributes(inode) {
            match id.stripe_index() {
                0 => self.add_fact(id, Fact::Reference(FileKind::Directory), -1),
                _ => self.add_fact(id, Fact::IsStripe(shared), -1),
            }
            for (stripe, shared) in iter_required_stripes(inode) {
                self.add_fact(stripe, Fact::IsStripe(shared), 1);
            }
            self.add_fact(id, Fact::HasSubdirectory, 2 - link_count);
            self.add_fact(id, Fact::HasEntry, (attributes.size as i64).wrapping_neg());
            return;
        }
        self.add_fact(id, Fact::Reference(attributes.kind), -link_count);
        let has_wrong_size = attributes.kind != FileKind::File
            && attributes.size != inode.symlink_target.len() as u64;
        if has_wrong_size || link_count == 0 && inode.open_count == 0 {
            self.add_fact(id, Fact::Invalid, 1);
        }
    }

    fn add_fact(&self, inode: InodeId, fact: Fact, count: i64) {
        let label = match fact {
            Fact::HasEntry => 0,
            Fact::HasSubdirectory => 1,
            Fact::Invalid => 2,
            Fact::Reference(kind) => 3 + kind as u64,
            Fact::HasParent(parent) => derive_seed(0, parent.0),
            Fact::IsStripe(shared) => BuildHasherDefault::<DefaultHasher>::new().hash_one(shared),
        };
        // An odd hash times a nonzero count is never 0 modulo 2^64.
        let amount = (derive_seed(inode.0, label) | 1).wrapping_mul(count as u64);
        self.0[compute_bucket(inode)].fetch_add(amount, Ordering::Relaxed);
    }
}
