//! Runs per-shard work on a thread pool, or on the calling thread.

use rayon::prelude::*;

/// The default has no threads.
#[derive(Default)]
pub(crate) struct Workers(Option<rayon::ThreadPool>);

impl Workers {
    /// Falls back to the calling thread if the system refuses to start threads.
    pub fn new(thread_count: usize) -> Self {
        let builder =
            rayon::ThreadPoolBuilder::new().thread_name(|index| format!("checker-{index}"));
        Self((thread_count > 1).then(|| builder.num_threads(thread_count).build().ok()).flatten())
    }

    /// Spares the calls of [`Self::map_items`] inside `function` a thread switch each.
    pub fn run_in_pool(&self, function: impl FnOnce() + Send) {
        match &self.0 {
            Some(pool) => pool.install(function),
            None => function(),
        }
    }

    pub fn map_items<T: Send, U: Send>(
        &self,
        items: &mut [T],
        function: impl Fn(&mut T) -> U + Send + Sync,
    ) -> Vec<U> {
        match &self.0 {
            Some(pool) => pool.install(|| items.par_iter_mut().map(function).collect()),
            None => items.iter_mut().map(function).collect(),
        }
    }
}
