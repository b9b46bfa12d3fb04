//! Message orders that a random simulation reaches rarely, and the limits on waiters.

mod admission;
mod announcements;
mod changelog;
mod contention;
mod entry_sizes;
mod fences;
mod file_locks;
mod fixture;
mod full_disk;
mod imports;
mod invalid_ids;
mod leases;
mod lost_inodes;
mod malformed_records;
mod notices;
mod outages;
mod prepare_sizes;
mod quotas;
mod rollback;
mod scans;
mod sessions;
mod stripe_times;
mod stripes;
mod transactions;
mod votes;
mod waiters;
mod xattrs;

use flushline_protocol::{FileKind, InodeId, Name, Operation, Outcome, Refusal};

/// Runs `test` with extended attributes of any size in the records of their inodes, as earlier disks have them.
fn run_with_inline_xattrs(test: impl FnOnce()) {
    use flushline_faults::LimitName;
    LimitName::shrink_during(
        &[(LimitName::OverflowXattrBytes, std::num::NonZeroU16::MIN)].into(),
        test,
    )
}

fn build_name(name: &str) -> Name {
    Name::new(name).unwrap()
}

fn build_create(parent: InodeId, name: &str, number: u64) -> Operation {
    let id = InodeId::new(parent.shard(), number);
    Operation::Create {
        parent,
        name: build_name(name),
        id,
        kind: FileKind::File,
        mode: 0o644,
        device: 0,
    }
}

fn build_lookup(parent: InodeId, name: &str) -> Operation {
    Operation::Lookup { parent, name: build_name(name) }
}

#[track_caller]
fn assert_succeeded(answers: &[Result<Outcome, Refusal>]) {
    assert!(matches!(answers, [Ok(Outcome::Succeeded(_))]), "expected one success: {answers:?}");
}
