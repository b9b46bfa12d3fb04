//! The directory tree, in closed form.
//!
//! Every shard holds the same number of directories at each depth, under the same inode numbers, so
//! shards are equally full. A level lists its interior directories, then its leaves; each interior
//! directory is the parent of a run of the next level. Only leaves hold files.

use std::ops::Range;

use flushline_protocol::{InodeId, ShardId};

use crate::{Spread, find_partition_point};

/// Number 1 is the root on shard 0, and unused on the other shards.
const FIRST_NUMBER: u64 = 2;
const INTERIOR_FANOUT: u64 = 6;
/// A path moves on to the next shard after this many levels.
const LEVELS_PER_SHARD: usize = 4;
const INVERSE_GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

pub(crate) struct Tree {
    shard_count: u64,
    leaf_count: u64,
    /// Coprime to `leaf_count`, and near its golden section.
    leaf_multiplier: u64,
    /// Element 0 holds the children of the root.
    levels: Vec<Level>,
    /// The inode numbers of one shard's directories, without the root.
    pub numbers: Range<u64>,
}

#[derive(Clone, Copy, Default)]
struct Level {
    first_number: u64,
    directory_count: u64,
    interior_count: u64,
    /// The number of leaves in the levels above.
    first_leaf_position: u64,
}

pub(crate) enum Node {
    Interior(Subdirectories),
    /// Holds the files of this leaf of the size table.
    Leaf(u64),
}

/// Consecutive directories of one level. Those of the root continue from shard to shard.
#[derive(Clone, Copy)]
pub(crate) struct Subdirectories {
    level: Level,
    first_shard: ShardId,
    first_offset: u64,
    pub count: u64,
}

impl Subdirectories {
    pub fn get_id(&self, index: u64) -> InodeId {
        let offset = self.first_offset + index;
        let shard = ShardId(self.first_shard.0 + (offset / self.level.directory_count) as u16);
        InodeId::new(shard, self.level.first_number + offset % self.level.directory_count)
    }
}

impl Tree {
    pub fn new(file_depth: Spread, leaf_count: u64, shard_count: u16) -> Self {
        let mut levels = Vec::new();
        let (mut leaf_end, mut child_count) = (leaf_count, 0u64);
        for depth in (2..=file_depth.max).rev() {
            let first_leaf_position = find_partition_point(leaf_count, |position| {
                file_depth.get_quantile((position as f64 + 0.5) / leaf_count as f64) < depth
            });
            let interior_count = child_count.div_ceil(INTERIOR_FANOUT);
            let directory_count = interior_count + leaf_end - first_leaf_position;
            if directory_count > 0 {
                levels.push(Level {
                    first_number: 0,
                    directory_count,
                    interior_count,
                    first_leaf_position,
                });
            }
            (leaf_end, child_count) = (first_leaf_position, directory_count);
        }
        levels.reverse();
        let mut numbers = FIRST_NUMBER..FIRST_NUMBER;
        for level in &mut levels {
            level.first_number = numbers.end;
            numbers.end += level.directory_count;
        }
        let mut leaf_multiplier = (leaf_count as f64 * INVERSE_GOLDEN_RATIO) as u64;
        while compute_gcd(leaf_multiplier, leaf_count) != 1 {
            leaf_multiplier += 1;
        }
        Self { shard_count: shard_count.into(), leaf_count, leaf_multiplier, levels, numbers }
    }

    /// Returns `None` unless `id` is a directory.
    pub fn get_node(&self, id: InodeId) -> Option<Node> {
        if id == InodeId::ROOT {
            let level = self.levels.first().copied().unwrap_or_default();
            let count = level.directory_count * self.shard_count;
            let children =
                Subdirectories { level, first_shard: ShardId(0), first_offset: 0, count };
            return Some(Node::Interior(children));
        }
        let (level_index, offset) = self.locate_directory(id)?;
        let Level { interior_count, first_leaf_position, .. } = self.levels[level_index];
        if offset >= interior_count {
            // The permutation makes a leaf's size independent of its depth.
            let position = first_leaf_position + offset - interior_count;
            return Some(Node::Leaf(self.permute_leaf(position)));
        }
        let level = self.levels[level_index + 1];
        let first_offset = offset * INTERIOR_FANOUT;
        Some(Node::Interior(Subdirectories {
            level,
            first_shard: self.rotate_shard(id.shard(), get_shard_step(level_index + 1)),
            first_offset,
            count: INTERIOR_FANOUT.min(level.directory_count - first_offset),
        }))
    }

    pub fn get_parent(&self, id: InodeId) -> Option<InodeId> {
        if id == InodeId::ROOT {
            return Some(id);
        }
        Some(match self.locate_directory(id)? {
            (0, _) => InodeId::ROOT,
            (level_index, offset) => InodeId::new(
                self.rotate_shard(id.shard(), self.shard_count - get_shard_step(level_index)),
                self.levels[level_index - 1].first_number + offset / INTERIOR_FANOUT,
            ),
        })
    }

    /// Returns the inode number of the leaf at `position`, in order of depth.
    pub fn get_leaf_number(&self, position: u64) -> u64 {
        let index = self.levels.partition_point(|level| level.first_leaf_position <= position) - 1;
        let level = self.levels[index];
        level.first_number + level.interior_count + position - level.first_leaf_position
    }

    /// Permutes the indexes of the leaves, so that any run of them is spread evenly.
    pub fn permute_leaf(&self, index: u64) -> u64 {
        // A division of 128 bits is a slow library call.
        let product = u128::from(index) * u128::from(self.leaf_multiplier);
        u64::try_from(product).map_or_else(
            |_| (product % u128::from(self.leaf_count)) as u64,
            |product| product % self.leaf_count,
        )
    }

    /// Returns the index of the level of `id`, and its offset there.
    fn locate_directory(&self, id: InodeId) -> Option<(usize, u64)> {
        if u64::from(id.shard().0) >= self.shard_count || !self.numbers.contains(&id.number()) {
            return None;
        }
        let index = self.levels.partition_point(|level| level.first_number <= id.number()) - 1;
        Some((index, id.number() - self.levels[index].first_number))
    }

    fn rotate_shard(&self, shard: ShardId, step: u64) -> ShardId {
        ShardId(((u64::from(shard.0) + step) % self.shard_count) as u16)
    }
}

/// Returns the distance from the shard of a parent to that of its child at `level_index`.
fn get_shard_step(level_index: usize) -> u64 {
    level_index.is_multiple_of(LEVELS_PER_SHARD).into()
}

fn compute_gcd(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_gcd(second, first % second) }
}
