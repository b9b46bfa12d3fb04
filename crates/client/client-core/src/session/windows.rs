//! The mutation windows of one session. A shard has one only while a request pins an entry of it.

use flushline_protocol::ShardId;
use rustc_hash::FxHashMap;

use crate::mutation_window::MutationWindow;

#[derive(Default)]
pub(super) struct Windows {
    by_shard: FxHashMap<ShardId, Box<MutationWindow>>,
    /// The window that was removed last. The next one reuses its buffers.
    spare: Option<Box<MutationWindow>>,
}

impl Windows {
    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<&MutationWindow> {
        self.by_shard.get(&shard).map(Box::as_ref)
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut MutationWindow> {
        self.by_shard.get_mut(&shard).map(Box::as_mut)
    }

    #[inline]
    pub fn get_pinned(&mut self, shard: ShardId) -> &mut MutationWindow {
        self.get_mut(shard).expect("a pinned window exists")
    }

    pub fn get_or_insert(&mut self, shard: ShardId) -> &mut MutationWindow {
        self.by_shard.entry(shard).or_insert_with(|| self.spare.take().unwrap_or_default())
    }

    /// The window of `shard` must have no entry.
    pub fn remove(&mut self, shard: ShardId) {
        self.spare = self.by_shard.remove(&shard);
        if let Some(window) = &mut self.spare {
            window.reset();
        }
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.by_shard.keys().copied()
    }

    /// Clears [`MutationWindow::needs_resend`], and returns the shards for which it was set.
    pub fn take_shards_to_resend(&mut self) -> Vec<ShardId> {
        let shards = self.by_shard.iter_mut().filter_map(|(shard, window)| {
            std::mem::take(&mut window.needs_resend).then_some(*shard)
        });
        shards.collect()
    }
}
