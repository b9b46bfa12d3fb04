//! The longest chain of simultaneous lock waits on distinct shards.

use flushline_protocol::{ReplicaId, RequestId, ShardId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The most edges that one walk follows, which also ends a cycle of outdated edges.
const MAX_PATH_LENGTH: usize = 256;
/// How many edges may be visited per edge added. A large graph is therefore sampled, and the result
/// is a lower bound: a depth that is reported did occur.
const VISITS_PER_EDGE: i64 = 16;

#[derive(Default)]
pub struct WaitGraph {
    /// The blocker of each waiter, and where it waits.
    edges: FxHashMap<RequestId, (RequestId, ReplicaId)>,
    visit_budget: i64,
    has_grown: bool,
    max_depth: u32,
}

impl WaitGraph {
    /// Returns the blocker that this one replaces.
    pub fn add_wait(
        &mut self,
        replica: ReplicaId,
        waiter: RequestId,
        blocker: RequestId,
    ) -> Option<RequestId> {
        if self.edges.contains_key(&waiter) {
            self.sample_depth();
        }
        self.visit_budget += VISITS_PER_EDGE;
        self.has_grown = true;
        Some(self.edges.insert(waiter, (blocker, replica))?.0)
    }

    /// Returns the blocker.
    pub fn remove_wait(&mut self, replica: ReplicaId, waiter: RequestId) -> Option<RequestId> {
        self.edges.get(&waiter).filter(|edge| edge.1 == replica)?;
        self.sample_depth();
        Some(self.edges.remove(&waiter)?.0)
    }

    pub fn remove_waits(&mut self, is_ended: impl Fn(ReplicaId) -> bool) {
        self.sample_depth();
        self.edges.retain(|_, edge| !is_ended(edge.1));
    }

    pub(crate) fn find_blocker(&self, waiter: RequestId) -> Option<RequestId> {
        Some(self.edges.get(&waiter)?.0)
    }

    pub(crate) fn iterate_requests(&self) -> impl Iterator<Item = RequestId> {
        self.edges.iter().flat_map(|(&waiter, &(blocker, _))| [waiter, blocker])
    }

    pub fn measure_max_depth(&mut self) -> u32 {
        self.sample_depth();
        self.max_depth
    }

    /// A chain is longest just before an edge leaves it.
    fn sample_depth(&mut self) {
        if !self.has_grown || self.visit_budget <= 0 || self.edges.len() <= self.max_depth as usize
        {
            return;
        }
        self.has_grown = false;
        for &waiter in self.edges.keys() {
            let mut visit_count = 0;
            self.max_depth = self.max_depth.max(self.measure_chain(waiter, |_| visit_count += 1));
            self.visit_budget -= visit_count;
        }
    }

    /// Returns the depth of the longest current chain with a request that `is_relevant`.
    pub fn measure_current_depth(&self, is_relevant: impl Fn(RequestId) -> bool) -> u32 {
        let depths = self.edges.keys().filter_map(|&waiter| {
            let mut is_match = is_relevant(waiter);
            let depth = self.measure_chain(waiter, |id| is_match = is_match || is_relevant(id));
            is_match.then_some(depth)
        });
        depths.max().unwrap_or(0)
    }

    /// Returns the depth of the chain that starts at `waiter`.
    fn measure_chain(&self, waiter: RequestId, mut visit_blocker: impl FnMut(RequestId)) -> u32 {
        let path = std::iter::successors(self.edges.get(&waiter), |edge| self.edges.get(&edge.0));
        let mut shards = SmallVec::<[ShardId; 16]>::new();
        for &(blocker, replica) in path.take(MAX_PATH_LENGTH) {
            visit_blocker(blocker);
            if !shards.contains(&replica.shard) {
                shards.push(replica.shard);
            }
        }
        shards.len() as u32
    }
}
