//! The choice of the shards of a new directory.
//!
//! A path needs the shard of each of its directories, so a directory stays on its parent's shard. It moves
//! to a shard that a hash selects if the parent is striped or has many subdirectories, which for the root means
//! one, or if the parent's shard is much larger than that one. `journal/directory-placement.md` compares the thresholds.

use std::time::Duration;

use flushline_protocol::{InodeId, Name, Operation, ShardId, Success, Timestamp};
use flushline_random::derive_seed;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{RecentMap, select_shard};

/// The subdirectories of one parent that stay on its shard.
const MAX_LOCAL_SUBDIRECTORIES: u64 = 16;
/// A shard is much larger than another if it has one and a half times its inodes, and this many more.
const IMBALANCE_MARGIN_INODES: u64 = 2;
/// The same for a parent's first subdirectory. It may be a prefix of most paths, which would all need its shard.
const FIRST_SUBDIRECTORY_MARGIN_INODES: u64 = 32;
/// The number of shards, or runs of shards, that one placement considers.
const MAX_CANDIDATE_COUNT: u16 = 8;
/// An older answer is not used, unless it says that a shard is unavailable.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(1);
/// The use of an older answer repeats its query in the background.
const REFRESH_AGE: Duration = Duration::from_millis(100);
const MAX_CACHED_PARENTS: usize = 1 << 16;

/// A read that a placement depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PlacementQuery {
    Shard(ShardId),
    Parent(InodeId),
}

impl PlacementQuery {
    pub fn to_operation(self) -> Operation {
        match self {
            Self::Shard(shard) => Operation::Statfs { shard },
            Self::Parent(inode) => Operation::Getattr { inode },
        }
    }
}

#[derive(Clone, Copy)]
struct Answer<T> {
    value: T,
    arrival_time: Timestamp,
}

/// Places directories, and caches the answers that it needs for that.
///
/// After each [`place_directory`](Self::place_directory), the driver executes the queries of
/// [`poll_query`](Self::poll_query) with a short timeout, and passes each result to
/// [`handle_answer`](Self::handle_answer).
#[derive(Default)]
pub struct DirectoryPlacer {
    /// `None` for a shard that is full or did not answer.
    inode_counts: FxHashMap<ShardId, Answer<Option<u64>>>,
    subdirectory_counts: RecentMap<InodeId, Answer<u64>, MAX_CACHED_PARENTS>,
    unanswered_queries: FxHashSet<PlacementQuery>,
    unsent_queries: Vec<PlacementQuery>,
}

impl DirectoryPlacer {
    /// Returns the placeholder `id` for a mkdir, or a query after whose answer the call must be repeated
    /// with the same `start_time`.
    pub fn place_directory(
        &mut self,
        start_time: Timestamp,
        parent: InodeId,
        name: &Name,
        stripe_count: u16,
        shard_count: u16,
    ) -> Result<InodeId, PlacementQuery> {
        let id = if shard_count <= stripe_count {
            place_by_hash(parent, name, stripe_count, shard_count)
        } else {
            let mut candidates =
                list_candidates(parent, name, stripe_count, shard_count).peekable();
            let hashed = *candidates.peek().expect("a cluster has a shard");
            let is_staying =
                stripe_count == 1 && self.stays_with_parent(start_time, parent, hashed)?;
            let local = select_shard(parent.find_stripe(name).shard());
            match is_staying {
                true => local,
                false => self
                    .find_available(start_time, candidates)?
                    .unwrap_or(if stripe_count == 1 { local } else { hashed }),
            }
        };
        self.record_inodes(id.shard(), 1);
        if let Some(answer) = self.subdirectory_counts.get(&parent) {
            self.subdirectory_counts.insert(parent, Answer { value: answer.value + 1, ..answer });
        }
        Ok(id)
    }

    /// Counts inodes that the caller creates on `shard`, until its next answer includes them.
    pub fn record_inodes(&mut self, shard: ShardId, inode_count: u64) {
        if let Some(Answer { value: Some(count), .. }) = self.inode_counts.get_mut(&shard) {
            *count += inode_count;
        }
    }

    /// Saves the query for the first subdirectories of a `directory` that the caller has just created.
    pub fn record_empty_directory(&mut self, now: Timestamp, directory: InodeId) {
        self.subdirectory_counts.insert(directory, Answer { value: 0, arrival_time: now });
    }

    /// Makes the next placement that considers a shard of `placeholder` wait for a new answer.
    pub fn discard_answers(&mut self, placeholder: InodeId) {
        list_shards(placeholder).for_each(|shard| _ = self.inode_counts.remove(&shard));
    }

    pub fn poll_query(&mut self) -> Option<PlacementQuery> {
        self.unsent_queries.pop()
    }

    /// `success` is `None` if the query has failed or timed out.
    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        query: PlacementQuery,
        success: Option<&Success>,
    ) {
        self.unanswered_queries.remove(&query);
        match query {
            PlacementQuery::Shard(shard) => {
                let value = match success {
                    Some(&Success::Usage { inode_count, capacity_bytes, used_bytes }) => {
                        (used_bytes < capacity_bytes).then_some(inode_count)
                    }
                    _ => None,
                };
                self.inode_counts.insert(shard, Answer { value, arrival_time: now });
            }
            PlacementQuery::Parent(parent) => {
                let stored_count = match success {
                    Some(Success::Attributes(it)) => it.link_count.saturating_sub(2).into(),
                    _ => 0,
                };
                // The own count includes the calls that are still in flight.
                let own_count = self.subdirectory_counts.get(&parent).map_or(0, |it| it.value);
                let answer = Answer { value: own_count.max(stored_count), arrival_time: now };
                self.subdirectory_counts.insert(parent, answer);
            }
        }
    }

    fn stays_with_parent(
        &mut self,
        start_time: Timestamp,
        parent: InodeId,
        candidate: InodeId,
    ) -> Result<bool, PlacementQuery> {
        if parent.is_striped() {
            return Ok(false);
        }
        let sibling_count = self.count_local_subdirectories(start_time, parent);
        if sibling_count == Ok(None) {
            return Ok(false);
        }
        // All three queries run concurrently.
        let [local_count, other_count] =
            [parent, candidate].map(|id| self.get_inode_count(start_time, id.shard()));
        let margin = if sibling_count? == Some(0) {
            FIRST_SUBDIRECTORY_MARGIN_INODES
        } else {
            IMBALANCE_MARGIN_INODES
        };
        // If the parent's shard is full or unavailable, the mkdir fails wherever the directory is.
        let counts = local_count?.zip(other_count?);
        Ok(counts.is_none_or(|(local, other)| local <= other + other / 2 + margin))
    }

    /// Returns the first of `candidates` whose shards are all available.
    fn find_available(
        &mut self,
        start_time: Timestamp,
        candidates: impl Iterator<Item = InodeId>,
    ) -> Result<Option<InodeId>, PlacementQuery> {
        let mut awaited = None;
        for (index, candidate) in candidates.enumerate() {
            let counts =
                list_shards(candidate).map(|shard| self.get_inode_count(start_time, shard));
            let counts = Vec::from_iter(counts);
            if counts.contains(&Ok(None)) {
                continue;
            }
            match counts.into_iter().find_map(Result::err) {
                None => return Ok(Some(candidate)),
                Some(query) if index == 0 => return Err(query),
                // After a failure, all other candidates are asked at once, so that two timeouts suffice.
                Some(query) => awaited = awaited.or(Some(query)),
            }
        }
        awaited.map_or(Ok(None), Err)
    }

    /// Returns `None` if no further subdirectory of `parent` may stay on its shard.
    fn count_local_subdirectories(
        &mut self,
        start_time: Timestamp,
        parent: InodeId,
    ) -> Result<Option<u64>, PlacementQuery> {
        let answer = self.subdirectory_counts.get(&parent);
        let max_count = if parent == InodeId::ROOT { 1 } else { MAX_LOCAL_SUBDIRECTORIES };
        if answer.is_some_and(|answer| answer.value >= max_count) {
            return Ok(None);
        }
        self.check_age(start_time, PlacementQuery::Parent(parent), answer).map(Some)
    }

    fn get_inode_count(
        &mut self,
        start_time: Timestamp,
        shard: ShardId,
    ) -> Result<Option<u64>, PlacementQuery> {
        let answer = self.inode_counts.get(&shard).copied();
        let result = self.check_age(start_time, PlacementQuery::Shard(shard), answer);
        if answer.is_some_and(|answer| answer.value.is_none()) { Ok(None) } else { result }
    }

    /// Queues `query` unless `answer` is recent. Fails if it is too old to be used.
    fn check_age<T>(
        &mut self,
        start_time: Timestamp,
        query: PlacementQuery,
        answer: Option<Answer<T>>,
    ) -> Result<T, PlacementQuery> {
        let age = answer.as_ref().map_or(Duration::MAX, |answer| start_time - answer.arrival_time);
        if age > REFRESH_AGE && self.unanswered_queries.insert(query) {
            self.unsent_queries.push(query);
        }
        answer.filter(|_| age <= MAX_ANSWER_AGE).map(|answer| answer.value).ok_or(query)
    }
}

fn list_shards(id: InodeId) -> impl Iterator<Item = ShardId> {
    (id.shard().0..).take(id.stripe_count().into()).map(ShardId)
}

/// Returns the placeholder `id` that a hash of `parent` and `name` selects, whatever the state of its shards.
pub(crate) fn place_by_hash(
    parent: InodeId,
    name: &Name,
    stripe_count: u16,
    shard_count: u16,
) -> InodeId {
    let mut candidates = list_candidates(parent, name, stripe_count, shard_count);
    candidates.next().expect("a cluster has a shard")
}

/// Yields distinct placeholders. The second is random too, so that no single shard gets the whole share
/// of an unavailable one.
fn list_candidates(
    parent: InodeId,
    name: &Name,
    stripe_count: u16,
    shard_count: u16,
) -> impl Iterator<Item = InodeId> + use<> {
    let bytes = name.as_bytes().iter();
    let hash = bytes.fold(parent.0, |hash, &byte| derive_seed(hash, byte.into()));
    // Directories with equal stripe counts take disjoint runs of shards, but for the last run.
    let run_count = u64::from(shard_count.div_ceil(stripe_count));
    let other_offsets = (0..run_count - 1)
        .map(move |step| 1 + (derive_seed(hash, 0) % (run_count - 1) + step) % (run_count - 1));
    [0].into_iter().chain(other_offsets).take(MAX_CANDIDATE_COUNT.into()).map(move |offset| {
        let run_index = ((hash % run_count + offset) % run_count) as u16;
        let first_shard = (run_index * stripe_count).min(shard_count.saturating_sub(stripe_count));
        let unstriped = select_shard(ShardId(first_shard));
        unstriped.to_striped(stripe_count).unwrap_or(unstriped)
    })
}
