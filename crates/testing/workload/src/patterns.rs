//! Groups of operations that different clients issue together, so that their locks collide.
//!
//! A pattern of `n` operations stands for `n` rename arrivals, which keeps the configured rate.

use std::time::Duration;

use flushline_protocol::{FileKind, ShardId};

use crate::RenamePattern;
use crate::generator::{Generator, Submission, build_rmdir, build_tracked_rename};
use crate::sampling::sample_weighted;
use crate::targets::{Directory, Entry};

/// The time that each rename of an ordered chain has to lock its source before the next is issued.
const CHAIN_LINK_INTERVAL: Duration = Duration::from_millis(20);

impl Generator {
    /// Returns false if this rename arrival is an independent rename.
    pub fn try_generate_pattern(
        &mut self,
        directory: Directory,
        submissions: &mut Vec<Submission>,
    ) -> bool {
        if self.early_rename_count == 0 {
            let Some(pattern) = self.sample_pattern() else { return false };
            let sources = self.list_sources(pattern, directory.shard());
            *submissions = match self.take_sources(pattern, &sources) {
                Ok(entries) => self.build_pattern(pattern, entries),
                Err(creations) => creations,
            };
            self.targets.random.shuffle(submissions);
            self.early_rename_count = submissions.len();
        }
        self.early_rename_count -= 1;
        true
    }

    fn sample_pattern(&mut self) -> Option<RenamePattern> {
        let config = &self.targets.config;
        let patterns = config.rename_pattern_percent.iter().map(|(&pattern, percent)| {
            let operation_count = match pattern {
                RenamePattern::Chain | RenamePattern::OrderedChain => config.chain_depth + 1,
                RenamePattern::OppositeOrder | RenamePattern::MutualAncestor => 2,
                RenamePattern::RmdirRace => 3,
            };
            (Some(pattern), percent / f64::from(operation_count))
        });
        let independent_percent = 100.0 - config.rename_pattern_percent.values().sum::<f64>();
        sample_weighted(&mut self.targets.random, patterns.chain([(None, independent_percent)]))
    }

    /// Returns the shard and kind of each tracked entry that `pattern` needs.
    fn list_sources(&mut self, pattern: RenamePattern, shard: ShardId) -> Vec<(ShardId, FileKind)> {
        use FileKind::{Directory, File};
        let other_shard = self.targets.sample_other_shard(shard);
        match pattern {
            RenamePattern::Chain | RenamePattern::OrderedChain => {
                // Locks are taken in shard order, so a rename holds its source while it waits for
                // its target only if the shards ascend. The last target needs one shard more.
                let source_count = u64::from(self.targets.config.chain_depth) + 1;
                let shard_count = self.targets.shard_count;
                let first = self
                    .targets
                    .random
                    .sample_below(shard_count.saturating_sub(source_count).max(1));
                (first..first + source_count)
                    .map(|index| (ShardId((index % shard_count) as u16), File))
                    .collect()
            }
            RenamePattern::OppositeOrder => vec![(shard, File), (other_shard, File)],
            RenamePattern::MutualAncestor => vec![(shard, Directory), (other_shard, Directory)],
            RenamePattern::RmdirRace => vec![(shard, Directory), (other_shard, File)],
        }
    }

    /// Takes all `sources`, or else none, and returns the operations that create the missing ones.
    fn take_sources(
        &mut self,
        pattern: RenamePattern,
        sources: &[(ShardId, FileKind)],
    ) -> Result<Vec<Entry>, Vec<Submission>> {
        let (mut entries, mut creations) = (Vec::new(), Vec::new());
        for &(shard, kind) in sources {
            let directory = self.targets.sample_directory_on(shard);
            let source = match pattern {
                // A popular directory decides its own transactions, and its readers abort those that wait.
                RenamePattern::OrderedChain => self.targets.take_cold_file(directory.shard()),
                _ => self.targets.take_tracked(directory.shard(), kind),
            };
            match source {
                Some(entry) => entries.push(entry),
                None => creations.push(self.build_unique_creation(kind, directory)),
            }
        }
        if creations.is_empty() {
            return Ok(entries);
        }
        entries.into_iter().for_each(|entry| self.targets.track_entry(entry));
        Err(creations)
    }

    fn build_pattern(&mut self, pattern: RenamePattern, entries: Vec<Entry>) -> Vec<Submission> {
        self.pattern_counts[pattern as usize] += 1;
        let rename_onto = |source: &Entry, target: &Entry| {
            build_tracked_rename(source.clone(), target.key.clone(), true)
        };
        let (first, last) = (&entries[0], &entries[entries.len() - 1]);
        match pattern {
            RenamePattern::Chain | RenamePattern::OrderedChain => {
                let next_shard =
                    (u64::from(last.key.parent.id.shard().0) + 1) % self.targets.shard_count;
                let directory = self.targets.sample_directory_on(ShardId(next_shard as u16));
                let renames = entries.windows(2).map(|pair| rename_onto(&pair[0], &pair[1]));
                let mut renames: Vec<_> =
                    renames.chain([self.build_move(last, directory)]).collect();
                if pattern == RenamePattern::OrderedChain {
                    for (index, rename) in (0..).zip(renames.iter_mut().rev()) {
                        rename.delay = index * CHAIN_LINK_INTERVAL;
                    }
                }
                renames
            }
            RenamePattern::OppositeOrder => {
                vec![rename_onto(first, last), rename_onto(last, first)]
            }
            RenamePattern::MutualAncestor => {
                vec![
                    self.build_move(first, last.inode.into()),
                    self.build_move(last, first.inode.into()),
                ]
            }
            RenamePattern::RmdirRace => vec![
                build_rmdir(first.key.clone()),
                self.build_unique_creation(FileKind::File, first.inode.into()),
                self.build_move(last, first.inode.into()),
            ],
        }
    }

    fn build_move(&mut self, source: &Entry, directory: Directory) -> Submission {
        build_tracked_rename(source.clone(), self.targets.create_unique_key(directory), false)
    }
}
