//! Checks that the stored records of all shards form one tree with correct counts.
//!
//! Memory is 17 bytes per directory plus a constant, and nothing per file. The first scan adds
//! what each record states about an inode to a hash bucket, where consistent statements cancel.
//! Only if a bucket is left unbalanced does a second scan collect the records of its inodes.

mod ancestry;
mod balance;
mod cluster;
mod evidence;
mod repair;
mod report;
mod stripes;

use flushline_protocol::{FileKind, NamespaceRecord, ShardId};
use rayon::prelude::*;

use self::balance::Balances;
pub use self::cluster::{ClusterError, check_cluster};
use self::evidence::EvidenceTable;
pub use self::repair::{RepairEnvironment, repair_cluster};
pub use self::report::{Defect, MAX_PROBLEMS, Problem, Report};

/// The records of a namespace.
pub trait RecordSource: Sync {
    type Error: Send;

    fn shard_count(&self) -> u16;

    fn scan_shard(
        &self,
        shard: ShardId,
        visit: &mut dyn FnMut(&NamespaceRecord),
    ) -> Result<(), Self::Error>;

    /// Fails unless all scans so far have read one state in which no transaction was in progress.
    fn check_unchanged(&self) -> Result<(), Self::Error>;
}

pub fn check_records<S: RecordSource>(source: &S) -> Result<Report, S::Error> {
    find_problems(source, MAX_PROBLEMS)
}

fn find_problems<S: RecordSource>(source: &S, max_count: usize) -> Result<Report, S::Error> {
    let shards = (0..source.shard_count()).into_par_iter().map(ShardId);
    let balances = Balances::new();
    let scan_shard = |shard| {
        let (mut report, mut parent_pointers) = (Report::default(), Vec::new());
        let mut inode_count = 0;
        source.scan_shard(shard, &mut |record| {
            inode_count += u64::from(matches!(record, NamespaceRecord::Inode(_)));
            balances.add_record(shard, record);
            match record {
                NamespaceRecord::Entry { .. } => report.entry_count += 1,
                NamespaceRecord::Inode(inode) => match inode.attributes.kind {
                    _ if inode.attributes.id.stripe_index() > 0 => {}
                    FileKind::Directory => report.directory_count += 1,
                    _ => report.file_count += 1,
                },
                &NamespaceRecord::Parent { directory, parent } => {
                    parent_pointers.push((directory, parent))
                }
            }
        })?;
        Ok((report, parent_pointers, inode_count))
    };
    let (mut report, mut parent_pointers) = (Report::default(), Vec::new());
    for (counts, pointers, inode_count) in
        shards.clone().map(scan_shard).collect::<Result<Vec<_>, _>>()?
    {
        report.entry_count += counts.entry_count;
        report.directory_count += counts.directory_count;
        report.file_count += counts.file_count;
        report.inode_counts.push(inode_count);
        parent_pointers.extend(pointers);
    }
    report.problems = ancestry::find_cycles(parent_pointers);

    let mut buckets = balances.list_unbalanced_buckets();
    if !buckets.is_empty() {
        source.check_unchanged()?;
        report.is_truncated = buckets.len() > max_count;
        buckets.truncate(max_count);
        let evidence = EvidenceTable::new(buckets);
        shards.try_for_each(|shard| {
            source.scan_shard(shard, &mut |record| evidence.add_record(shard, record))
        })?;
        report.problems.extend(evidence.into_problems());
        source.check_unchanged()?;
        assert!(!report.is_clean(), "an unbalanced bucket must have a diagnosis");
    } else if !report.is_clean() {
        source.check_unchanged()?;
    }
    report.truncate_problems(max_count);
    Ok(report)
}
