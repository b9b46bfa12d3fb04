//! The mutation windows of one session. A shard has one only while a request pins an entry of it.

use flushline_protocol::ShardId;
use flushline_protocol::cpu_cache::prefetch_value;
use smallvec::SmallVec;

use crate::mutation_window::MutationWindow;

/// In the order of their shards.
#[derive(Default)]
pub(super) struct Windows(SmallVec<[(ShardId, Box<MutationWindow>); 3]>);

impl Windows {
    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<&MutationWindow> {
        Some(&self.0[self.find_index(shard).ok()?].1)
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut MutationWindow> {
        let index = self.find_index(shard).ok()?;
        Some(&mut self.0[index].1)
    }

    #[inline]
    pub fn get_pinned(&mut self, shard: ShardId) -> &mut MutationWindow {
        self.get_mut(shard).expect("a pinned window exists")
    }

    #[inline]
    pub fn get_or_insert(&mut self, shard: ShardId) -> &mut MutationWindow {
        let index = self.find_index(shard).unwrap_or_else(|index| {
            self.0.insert(index, (shard, Box::default()));
            index
        });
        &mut self.0[index].1
    }

    /// The window of `shard` must exist, and have no entry.
    pub fn remove(&mut self, shard: ShardId) {
        self.0.remove(self.find_index(shard).expect("the window exists"));
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }

    #[inline]
    pub fn prefetch_window(&self, shard: ShardId) {
        self.get(shard).into_iter().for_each(prefetch_value);
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().map(|(shard, _)| *shard)
    }

    /// Clears [`MutationWindow::needs_resend`], and returns the shards for which it was set.
    pub fn take_shards_to_resend(&mut self) -> Vec<ShardId> {
        let shards = self.0.iter_mut().filter_map(|(shard, window)| {
            std::mem::take(&mut window.needs_resend).then_some(*shard)
        });
        shards.collect()
    }

    #[inline]
    fn find_index(&self, shard: ShardId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&shard, |(shard, _)| *shard)
    }
}
