//! The choice of the shards of a new directory.
//!
//! A path needs the shard of each of its directories, so a directory stays on its parent's shard. It moves to
//! the smaller of two shards that a hash selects if the parent is striped or has many subdirectories, or if the
//! parent's shard is much larger than that one. Every path needs the root's shard anyway, so the top levels
//! stay there for longer. `journal/directory-placement.md` compares the thresholds.

use std::time::Duration;

use flushline_protocol::{InodeId, Name, Operation, ShardId, Success, Timestamp};
use flushline_random::derive_seed;
use rustc_hash::FxHashMap;

use crate::{Config, RecentMap, select_shard};

/// The subdirectories of one parent that stay on its shard.
const MAX_LOCAL_SUBDIRECTORIES: u64 = 16;
/// A shard is much larger than another if it has one and a half times its inodes, and this many more.
const IMBALANCE_MARGIN_INODES: u64 = 2;
/// The same for a parent's first subdirectory. It may be a prefix of most paths, which would all need its shard.
const FIRST_SUBDIRECTORY_MARGIN_INODES: u64 = 32;
/// A directory of so many levels below the root may be a prefix of a large share of all paths.
const TOP_LEVEL_COUNT: usize = 4;
/// It leaves the root's shard only if that has twice the inodes of another, and this many more.
const TOP_LEVEL_MARGIN_INODES: u64 = 64;
/// A shard that does not answer within this time gets no new directory.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A placement waits for two timeouts at most, and leaves half of a call's timeout to the mkdir.
const QUERY_TIMEOUT_DIVISOR: u32 = 4;
/// The number of shards, or runs of shards, that one placement considers.
const MAX_CANDIDATE_COUNT: u16 = 8;
/// An older answer is not used, unless it says that a shard is unavailable.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(1);
/// The use of an older answer repeats its query in the background.
const REFRESH_AGE: Duration = Duration::from_millis(100);
const MAX_CACHED_PARENTS: usize = 1 << 16;

/// A read that a placement depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PlacementQuery {
    Shard(ShardId),
    /// The number of subdirectories.
    Parent(InodeId),
    /// The directory above this one.
    Ancestor(InodeId),
}

impl PlacementQuery {
    pub fn to_operation(self) -> Operation {
        match self {
            Self::Shard(shard) => Operation::Statfs { shard },
            Self::Parent(inode) => Operation::Getattr { inode },
            Self::Ancestor(directory) => Operation::LookupParent { directory },
        }
    }

    pub(crate) fn from_operation(operation: &Operation) -> Option<Self> {
        match *operation {
            Operation::Statfs { shard } => Some(Self::Shard(shard)),
            Operation::Getattr { inode } => Some(Self::Parent(inode)),
            Operation::LookupParent { directory } => Some(Self::Ancestor(directory)),
            _ => None,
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
/// A core has one for its automatic ids. A caller that creates directories in batches can have its own.
/// After each [`place_directory`](Self::place_directory), it then executes the queries of
/// [`poll_query`](Self::poll_query) with a short timeout, and passes each result to
/// [`handle_answer`](Self::handle_answer).
#[derive(Default)]
pub struct DirectoryPlacer {
    /// `None` for a shard that is full or did not answer.
    inode_counts: FxHashMap<ShardId, Answer<Option<u64>>>,
    subdirectory_counts: RecentMap<InodeId, Answer<u64>, MAX_CACHED_PARENTS>,
    /// Of directories on the root's shard. `None` if the query has failed.
    parents: RecentMap<InodeId, Option<InodeId>, MAX_CACHED_PARENTS>,
    /// With whether each has expired.
    unanswered_queries: FxHashMap<PlacementQuery, bool>,
    unsent_queries: Vec<PlacementQuery>,
}

impl DirectoryPlacer {
    /// Returns how long a placement should wait for an answer.
    pub fn get_query_timeout(config: &Config) -> Duration {
        (MAX_QUERY_TIMEOUT + 2 * config.relay_delay)
            .min(config.operation_timeout / QUERY_TIMEOUT_DIVISOR)
    }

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
        let hashed = select_by_hash(parent, name, stripe_count, shard_count);
        let candidates = || list_candidates(parent, name, stripe_count, shard_count);
        let id = if shard_count <= stripe_count {
            hashed
        } else if stripe_count > 1 {
            self.find_available(start_time, candidates())?.unwrap_or(hashed)
        } else {
            // All queries of the first round run concurrently.
            let smaller = self.find_smallest(start_time, candidates().take(2));
            let local = select_shard(parent.find_stripe(name).shard());
            if self.stays_with_parent(start_time, parent, smaller)? {
                local
            } else if let Some((_, id)) = smaller? {
                id
            } else {
                self.find_available(start_time, candidates())?.unwrap_or(local)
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
    pub(crate) fn record_empty_directory(&mut self, now: Timestamp, directory: InodeId) {
        self.subdirectory_counts.insert(directory, Answer { value: 0, arrival_time: now });
    }

    /// Saves the query for the depth of `directory`.
    pub fn record_parent(&mut self, directory: InodeId, parent: InodeId) {
        if directory.shard() == InodeId::ROOT.shard() {
            self.parents.insert(directory, Some(parent));
        }
    }

    /// Makes the next placement that considers a shard of `directory` wait for a new answer.
    pub(crate) fn discard_answers(&mut self, directory: InodeId) {
        let shards =
            list_shards(directory).filter(|&shard| !self.has_expired(PlacementQuery::Shard(shard)));
        Vec::from_iter(shards).iter().for_each(|shard| _ = self.inode_counts.remove(shard));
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
        self.record_answer(now, query, success);
    }

    /// Treats `query` as failed until it has an answer, and does not repeat it meanwhile.
    pub(crate) fn expire_query(&mut self, now: Timestamp, query: PlacementQuery) {
        self.unanswered_queries.insert(query, true);
        self.record_answer(now, query, None);
    }

    fn record_answer(&mut self, now: Timestamp, query: PlacementQuery, success: Option<&Success>) {
        match query {
            PlacementQuery::Ancestor(directory) => {
                let parent = match success {
                    Some(Success::Found { child, .. }) => Some(child.id),
                    _ => None,
                };
                self.parents.insert(directory, parent);
            }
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

    /// `alternative` is the result of [`Self::find_smallest`].
    fn stays_with_parent(
        &mut self,
        start_time: Timestamp,
        parent: InodeId,
        alternative: Result<Option<(u64, InodeId)>, PlacementQuery>,
    ) -> Result<bool, PlacementQuery> {
        if parent.is_striped() {
            return Ok(false);
        }
        let sibling_count = self.count_local_subdirectories(start_time, parent);
        if sibling_count == Ok(None) {
            return Ok(false);
        }
        let local_count = self.get_inode_count(start_time, parent.shard());
        let margin = if sibling_count? == Some(0) {
            FIRST_SUBDIRECTORY_MARGIN_INODES
        } else {
            IMBALANCE_MARGIN_INODES
        };
        // If the parent's shard is full or unavailable, the mkdir fails wherever the directory is.
        let Some((local, (other, _))) = local_count?.zip(alternative?) else { return Ok(true) };
        Ok(local <= other + other / 2 + margin
            || local <= 2 * other + TOP_LEVEL_MARGIN_INODES && self.is_in_top_levels(parent)?)
    }

    /// Whether a subdirectory of `parent` is in the top levels, and its path needs only the root's shard.
    pub fn is_in_top_levels(&mut self, parent: InodeId) -> Result<bool, PlacementQuery> {
        let mut directory = parent;
        for _ in 1..TOP_LEVEL_COUNT {
            if directory == InodeId::ROOT || directory.shard() != InodeId::ROOT.shard() {
                break;
            }
            match self.parents.get(&directory) {
                Some(Some(ancestor)) => directory = ancestor,
                Some(None) => break,
                None => {
                    self.queue_query(PlacementQuery::Ancestor(directory));
                    return Err(PlacementQuery::Ancestor(directory));
                }
            }
        }
        Ok(directory == InodeId::ROOT)
    }

    /// Returns the available one of the unstriped `candidates` with the fewest inodes, after their number.
    fn find_smallest(
        &mut self,
        start_time: Timestamp,
        candidates: impl Iterator<Item = InodeId>,
    ) -> Result<Option<(u64, InodeId)>, PlacementQuery> {
        let counts =
            Vec::from_iter(candidates.map(|id| (self.get_inode_count(start_time, id.shard()), id)));
        let mut smallest = None;
        for (count, id) in counts {
            let candidate = count?.map(|count| (count, id));
            smallest = smallest.into_iter().chain(candidate).min_by_key(|(count, _)| *count);
        }
        Ok(smallest)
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
        if answer.is_some_and(|answer| answer.value >= MAX_LOCAL_SUBDIRECTORIES) {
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
        if age > REFRESH_AGE {
            self.queue_query(query);
        }
        let is_usable = age <= MAX_ANSWER_AGE || self.has_expired(query);
        answer.filter(|_| is_usable).map(|answer| answer.value).ok_or(query)
    }

    fn has_expired(&self, query: PlacementQuery) -> bool {
        self.unanswered_queries.get(&query) == Some(&true)
    }

    fn queue_query(&mut self, query: PlacementQuery) {
        self.unanswered_queries.entry(query).or_insert_with(|| {
            self.unsent_queries.push(query);
            false
        });
    }
}

fn list_shards(id: InodeId) -> impl Iterator<Item = ShardId> {
    (id.shard().0..=u16::MAX).take(id.stripe_count().into()).map(ShardId)
}

/// Returns the placeholder `id` that a hash of `parent` and `name` selects, whatever the state of its shards. It is
/// for a load that needs a known share of cross-shard operations.
pub fn select_by_hash(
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
