//! The promises of `docs/spec/changelog.md`. One consumer reads the changes of all workloads, from the empty namespace on.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use flushline_client::{ChangeKind, ChangelogRecord, Client, FileKind, InodeId, Name};
use flushline_random::Random;

use crate::checks::{ORDERED_WORKLOADS, derive_states, select_histories};
use crate::features::{Load, sleep_below};
use crate::pins::is_freed;
use crate::record::{Record, Request, format_name};

pub const CONSUMER: &str = "audit";

type Entries = BTreeMap<(InodeId, Name), InodeId>;

/// Reads at most `limit` records after the stored cursor, with a new reader.
async fn read_records(
    client: &Client,
    limit: usize,
    acknowledges: bool,
) -> Result<Vec<ChangelogRecord>> {
    let (mut reader, mut records) =
        (client.open_changelog(Name::new(CONSUMER)?).await?, Vec::new());
    while records.len() < limit
        && let Some(record) = reader.read_record().await?
    {
        records.push(record);
    }
    if acknowledges {
        reader.acknowledge().await?;
    }
    Ok(records)
}

/// Returns the records that it has acknowledged.
pub async fn run_consumer(load: &Load<'_>, mut random: Random) -> Result<Vec<ChangelogRecord>> {
    let mut records = Vec::new();
    while load.is_running() {
        let (limit, acknowledges) = (1 << random.sample_below(16), random.sample_bool(0.8));
        let batch = read_records(load.sample_client(&mut random), limit, acknowledges).await?;
        records.extend(batch.into_iter().filter(|_| acknowledges));
        sleep_below(30, &mut random).await;
    }
    Ok(records)
}

/// The namespace that follows from a prefix of the changelog.
#[derive(Default)]
struct Tree {
    entries: Entries,
    /// Of each inode that was created and not freed.
    name_counts: BTreeMap<InodeId, usize>,
    entry_counts: BTreeMap<InodeId, usize>,
    created_ids: BTreeSet<InodeId>,
    /// The last mode and size of each regular file that a setattr has changed.
    attributes: BTreeMap<InodeId, (u16, u64)>,
}

impl Tree {
    fn add_entry(&mut self, key: &(InodeId, Name), id: InodeId) -> Result<()> {
        let has_parent = key.0 == InodeId::ROOT || self.name_counts.get(&key.0) > Some(&0);
        ensure!(has_parent, "its directory has no name");
        ensure!(self.entries.insert(key.clone(), id).is_none(), "its name exists");
        *self.name_counts.get_mut(&id).context("its inode does not exist")? += 1;
        *self.entry_counts.entry(key.0).or_default() += 1;
        Ok(())
    }

    fn remove_entry(&mut self, key: &(InodeId, Name), id: InodeId) -> Result<()> {
        let actual = self.entries.remove(key);
        ensure!(actual == Some(id), "{key:?} refers to {actual:?}");
        self.name_counts.entry(id).and_modify(|count| *count -= 1);
        self.entry_counts.entry(key.0).and_modify(|count| *count -= 1);
        Ok(())
    }

    fn apply_record(&mut self, record: &ChangelogRecord) -> Result<()> {
        use ChangeKind::*;
        let id = record.id;
        match (record.kind, &record.entry, &record.new_entry) {
            (Create | Mkdir | Mknod | Symlink, Some(key), None) => {
                ensure!(self.created_ids.insert(id), "its id was used before");
                self.name_counts.insert(id, 0);
                self.add_entry(key, id)?;
            }
            (Link, Some(key), None) => self.add_entry(key, id)?,
            (Unlink | Rmdir, Some(key), None) => {
                ensure!(self.entry_counts.get(&id) <= Some(&0), "the directory has entries");
                self.remove_entry(key, id)?;
            }
            (Rename, Some(source), Some(target)) => {
                self.remove_entry(source, id)?;
                record.replaced.map_or(Ok(()), |replaced| self.remove_entry(target, replaced))?;
                self.add_entry(target, id)?;
            }
            (Setattr | Setxattr | Removexattr, None, None) => {
                let exists = id == InodeId::ROOT || self.name_counts.contains_key(&id);
                ensure!(exists, "its inode does not exist");
                if let Some(file) = record.inode.as_ref().filter(|it| it.kind == FileKind::File) {
                    self.attributes.insert(id, (file.mode, file.size));
                }
            }
            (Free, ..) => {
                let name_count = self.name_counts.remove(&id);
                ensure!(name_count == Some(0), "its inode has {name_count:?} names");
                self.attributes.remove(&id);
            }
            _ => bail!("it is a gap without a documented cause, or lacks a field"),
        }
        Ok(())
    }

    fn apply_records(&mut self, records: &[ChangelogRecord]) -> Result<()> {
        records.iter().try_for_each(|record| {
            self.apply_record(record).with_context(|| format!("{record:?} is invalid"))
        })
    }

    fn list_unnamed_inodes(&self) -> Vec<InodeId> {
        self.name_counts.iter().filter(|(_, count)| **count == 0).map(|(id, _)| *id).collect()
    }
}

async fn list_namespace(client: &Client) -> Result<Entries> {
    let (mut directories, mut entries) = (vec![InodeId::ROOT], Entries::new());
    while let Some(directory) = directories.pop() {
        let mut listing = client.list_directory(directory);
        while let Some(page) = listing.read_page().await? {
            for entry in page {
                if entry.child.kind == FileKind::Directory {
                    directories.push(entry.child.id);
                }
                entries.insert((directory, entry.name), entry.child.id);
            }
        }
    }
    Ok(entries)
}

/// For each name of a workload whose order is known, the records are its saved mutations in that order.
fn check_mutations(records: &[ChangelogRecord], record: &Record) -> Result<()> {
    let mut actual = BTreeMap::<_, Vec<_>>::new();
    for record in records.iter().filter(|record| record.kind != ChangeKind::Free) {
        let keys = record.entry.iter().chain(&record.new_entry);
        keys.for_each(|key| actual.entry(key.clone()).or_default().push(record.kind));
    }
    let mut expected = BTreeMap::<_, Vec<_>>::new();
    for history in select_histories(record, ORDERED_WORKLOADS) {
        for call in derive_states(history)?.changes {
            let (kind, keys) = match call.request {
                Request::Create(key) => (ChangeKind::Create, vec![key]),
                Request::Mkdir(key, _) => (ChangeKind::Mkdir, vec![key]),
                Request::Link(key, _) => (ChangeKind::Link, vec![key]),
                Request::Unlink(key) => (ChangeKind::Unlink, vec![key]),
                Request::Rmdir(key) => (ChangeKind::Rmdir, vec![key]),
                Request::Rename { source, target, .. } => {
                    (ChangeKind::Rename, vec![source, target])
                }
                _ => continue,
            };
            for (parent, name) in keys {
                expected.entry((parent, format_name(name))).or_default().push(kind);
            }
        }
    }
    for (key, expected) in expected {
        let actual = actual.remove(&key).unwrap_or_default();
        ensure!(actual == expected, "{key:?} has the records {actual:?}, expected {expected:?}");
    }
    Ok(())
}

/// Reads the rest after the load and the final power loss. Returns the number of records.
pub async fn audit_changes(
    client: &Client,
    mut records: Vec<ChangelogRecord>,
    record: &Record,
) -> Result<usize> {
    let mut tree = Tree::default();
    records.extend(read_records(client, usize::MAX, true).await?);
    tree.apply_records(&records)?;
    for id in tree.list_unnamed_inodes() {
        if is_freed(client, id).await {
            tree.apply_records(&read_records(client, usize::MAX, true).await?)?;
            ensure!(!tree.name_counts.contains_key(&id), "{id:?} is freed without a record");
        }
    }
    check_mutations(&records, record)?;
    let entries = list_namespace(client).await?;
    for key in entries.keys().chain(tree.entries.keys()) {
        let (actual, expected) = (tree.entries.get(key), entries.get(key));
        ensure!(actual == expected, "{key:?} is {actual:?}, and in the namespace {expected:?}");
    }
    for (id, actual) in tree.attributes {
        let attributes = client.getattr(id).await?;
        ensure!(actual == (attributes.mode, attributes.size), "{attributes:?} is {actual:?}");
    }
    Ok(records.len())
}
