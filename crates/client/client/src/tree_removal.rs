//! The recursive removal of a directory.
//!
//! A name is removed only after a check that follows its listing, and that finds every directory above it still
//! under its name. So no name is removed that was created after its directory had been moved away. That check takes
//! one lookup for each level, so in a deep tree several steps share it.

use std::ops::Range;

use flushline_protocol::{DirectoryEntry, Errno, FileKind, InodeId, Name};
use futures_util::future::{join_all, try_join_all};

use crate::scope::to_preparation_error;
use crate::{Client, Error, Listing, Result};

/// The most lookups of ancestors for each listed name or removed directory.
const LEVELS_PER_STEP: usize = 16;

/// This many subdirectories are removed together, if each has at most this many entries and no subdirectory.
const MAX_LEAF_COUNT: usize = 32;
const MAX_LEAF_ENTRIES: u32 = 64;

/// A directory that the removal has entered.
struct Directory {
    parent: InodeId,
    name: Name,
    id: InodeId,
    /// Its own number in the order of entering, and those of its descendants.
    numbers: Range<u64>,
}

/// A directory on the path to the current one.
struct Level {
    directory: Directory,
    listing: Listing,
    /// The directories of the last page that may not be empty.
    subdirectories: Vec<DirectoryEntry>,
    /// Those of them that have turned out not to be small leaves.
    branches: Vec<DirectoryEntry>,
}

enum Step {
    RemoveEntries { parent: InodeId, number: u64, entries: Vec<DirectoryEntry> },
    RemoveDirectory(Directory),
}

pub(crate) struct TreeRemoval<'a> {
    client: &'a Client,
    levels: Vec<Level>,
    entered_count: u64,
    /// They await the check.
    steps: Vec<Step>,
    /// The number of `steps` and of their entries.
    planned_count: usize,
}

impl<'a> TreeRemoval<'a> {
    pub fn new(client: &'a Client, parent: InodeId, entry: DirectoryEntry) -> Self {
        let mut removal = Self {
            client,
            levels: Vec::new(),
            entered_count: 0,
            steps: Vec::new(),
            planned_count: 0,
        };
        removal.enter_directory(parent, entry);
        removal
    }

    pub async fn remove_all(mut self) -> Result<()> {
        while let depth @ 1.. = self.levels.len() {
            let level = &mut self.levels[depth - 1];
            let (parent, number) = (level.directory.id, level.directory.numbers.start);
            if level.subdirectories.len() > 1 + depth / LEVELS_PER_STEP {
                self.remove_leaves(parent, number).await?;
                continue;
            } else if let Some(entry) = level.subdirectories.pop().or_else(|| level.branches.pop())
            {
                self.enter_directory(parent, entry);
                continue;
            }
            match level.listing.read_page().await {
                Ok(Some(entries)) => self.plan_entries(entries),
                Ok(None) => self.leave_directory(),
                Err(error) => {
                    self.execute_steps().await?;
                    if self.get_current_level(number).is_some() {
                        return Err(to_preparation_error(error));
                    }
                }
            }
            if self.is_check_due() {
                self.execute_steps().await?;
            }
        }
        self.execute_steps().await
    }

    /// Lists some subdirectories of the current directory `parent`, which has `number`, and removes the small leaves
    /// among them concurrently. One at a time, each would take three commits.
    async fn remove_leaves(&mut self, parent: InodeId, number: u64) -> Result<()> {
        let (client, count) =
            (self.client, MAX_LEAF_COUNT.max(self.levels.len() / LEVELS_PER_STEP));
        let level = self.levels.last_mut().expect("a directory was entered");
        let entries =
            level.subdirectories.split_off(level.subdirectories.len().saturating_sub(count));
        let pages =
            join_all(entries.iter().map(|it| client.readdir(it.child.id, None, MAX_LEAF_ENTRIES)))
                .await;
        let mut leaves = Vec::new();
        for (entry, page) in entries.into_iter().zip(pages) {
            let is_file = |entry: &DirectoryEntry| entry.child.kind != FileKind::Directory;
            match page {
                Ok(page) if page.is_last && page.entries.iter().all(is_file) => {
                    leaves.push((entry, page.entries))
                }
                _ => level.branches.push(entry),
            }
        }
        self.execute_steps().await?;
        if self.get_current_level(number).is_none() {
            return Ok(());
        }
        let removal = &*self;
        let remove_leaf = |(leaf, files): (DirectoryEntry, Vec<DirectoryEntry>)| async move {
            if !removal.is_moved(parent, &leaf.name, leaf.child.id).await? {
                try_join_all(files.into_iter().map(|file| client.unlink(leaf.child.id, file.name)))
                    .await?;
                if !removal.is_moved(parent, &leaf.name, leaf.child.id).await? {
                    client.rmdir(parent, leaf.name).await?;
                }
            }
            Ok::<_, Error>(())
        };
        try_join_all(leaves.into_iter().map(remove_leaf)).await.map(drop)
    }

    /// Whether `name` no longer leads to the directory `id`.
    async fn is_moved(&self, parent: InodeId, name: &Name, id: InodeId) -> Result<bool> {
        match self.client.lookup(parent, name.clone()).await {
            Err(Error::Errno(Errno::ENOENT)) => Ok(true),
            result => Ok(result?.id != id),
        }
    }

    fn is_check_due(&self) -> bool {
        self.planned_count * LEVELS_PER_STEP >= self.levels.len()
    }

    /// Returns the deepest level, if it has `number`.
    fn get_current_level(&mut self, number: u64) -> Option<&mut Level> {
        self.levels.last_mut().filter(|level| level.directory.numbers.start == number)
    }

    fn enter_directory(&mut self, parent: InodeId, DirectoryEntry { name, child }: DirectoryEntry) {
        let directory =
            Directory { parent, name, id: child.id, numbers: self.entered_count..u64::MAX };
        let listing = self.client.list_directory(child.id);
        self.levels.push(Level {
            directory,
            listing,
            subdirectories: Vec::new(),
            branches: Vec::new(),
        });
        self.entered_count += 1;
    }

    fn leave_directory(&mut self) {
        let mut directory = self.levels.pop().expect("a directory was entered").directory;
        directory.numbers.end = self.entered_count;
        self.steps.push(Step::RemoveDirectory(directory));
        self.planned_count += 1;
    }

    /// Most directories are empty, so it tries to remove them unless that would have to wait for a check.
    fn plan_entries(&mut self, mut entries: Vec<DirectoryEntry>) {
        self.planned_count += 1 + entries.len();
        let is_check_due = self.is_check_due();
        let level = self.levels.last_mut().expect("a directory was entered");
        if !is_check_due {
            let is_directory = |entry: &mut DirectoryEntry| entry.child.kind == FileKind::Directory;
            level.subdirectories.extend(entries.extract_if(.., is_directory));
        }
        let (parent, number) = (level.directory.id, level.directory.numbers.start);
        self.steps.push(Step::RemoveEntries { parent, number, entries });
    }

    async fn execute_steps(&mut self) -> Result<()> {
        let moved_ranges = self.find_moved_directories().await?;
        let is_moved = |number| moved_ranges.iter().any(|numbers| numbers.contains(&number));
        if is_moved(0) {
            return Err(Errno::ENOENT.into());
        }
        while self.levels.pop_if(|level| is_moved(level.directory.numbers.start)).is_some() {}
        self.planned_count = 0;
        for step in std::mem::take(&mut self.steps) {
            match step {
                Step::RemoveEntries { parent, number, entries } if !is_moved(number) => {
                    let removals =
                        entries.into_iter().map(|entry| self.remove_entry(parent, entry));
                    let subdirectories = try_join_all(removals).await?.into_iter().flatten();
                    if let Some(level) = self.get_current_level(number) {
                        level.subdirectories.extend(subdirectories);
                    }
                }
                Step::RemoveDirectory(directory) if !is_moved(directory.numbers.start) => {
                    self.client.rmdir(directory.parent, directory.name).await?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the `numbers` of each directory of the levels and steps that its name no longer leads to.
    async fn find_moved_directories(&self) -> Result<Vec<Range<u64>>> {
        let left = self.steps.iter().filter_map(|step| match step {
            Step::RemoveDirectory(directory) => Some(directory),
            Step::RemoveEntries { .. } => None,
        });
        let mut lookups = Vec::new();
        for directory in self.levels.iter().map(|level| &level.directory).chain(left) {
            lookups.push(async move {
                let is_moved =
                    self.is_moved(directory.parent, &directory.name, directory.id).await?;
                Ok::<_, Error>(is_moved.then(|| directory.numbers.clone()))
            });
        }
        Ok(try_join_all(lookups).await?.into_iter().flatten().collect())
    }

    /// Returns `entry` if it is a directory that is not empty.
    async fn remove_entry(
        &self,
        parent: InodeId,
        entry: DirectoryEntry,
    ) -> Result<Option<DirectoryEntry>> {
        if entry.child.kind != FileKind::Directory {
            return self.client.unlink(parent, entry.name).await.map(|_| None);
        }
        match self.client.rmdir(parent, entry.name.clone()).await {
            Err(Error::Errno(Errno::ENOTEMPTY)) => Ok(Some(entry)),
            result => result.map(|_| None),
        }
    }
}
