//! Runs work on a thread pool, or on the calling thread.

mod pool;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use parking_lot::Mutex;

use self::pool::Pool;

/// The default has no threads.
#[derive(Clone, Default)]
pub(crate) struct Workers(Option<Arc<Pool>>);

impl Workers {
    /// Falls back to the calling thread if the system refuses to start threads.
    pub fn new(thread_count: usize) -> Self {
        Self(Pool::new(thread_count).ok().map(Arc::new))
    }

    /// The threads take `items` in order, so the longest ones should come first.
    pub fn map_items<T: Send, U: Send>(
        &self,
        items: &mut [T],
        function: impl Fn(&mut T) -> U + Send + Sync,
    ) -> Vec<U> {
        let Some(pool) = self.0.as_ref().filter(|_| items.len() > 1) else {
            return items.iter_mut().map(function).collect();
        };
        let slots = Vec::from_iter(items.iter_mut().map(|item| Mutex::new((item, None))));
        pool.run_loop(slots.len(), &|index| {
            let (item, result) = &mut *slots[index].lock();
            *result = Some(function(item));
        });
        slots.into_iter().map(|slot| slot.into_inner().1.expect("every index has run")).collect()
    }

    /// Like [`Self::map_items`], but starts the items with the highest `estimate_cost` first.
    pub fn map_items_by_cost<T: Send, U: Send>(
        &self,
        items: &mut [T],
        estimate_cost: impl Fn(&T) -> usize,
        function: impl Fn(&mut T) -> U + Send + Sync,
    ) -> Vec<U> {
        let mut sorted = Vec::from_iter(items.iter_mut().enumerate());
        sorted.sort_by_key(|(_, item)| Reverse(estimate_cost(item)));
        let mut results = self.map_items(&mut sorted, |(index, item)| (*index, function(item)));
        results.sort_unstable_by_key(|result| result.0);
        results.into_iter().map(|result| result.1).collect()
    }

    pub fn run_tasks<const N: usize>(&self, mut tasks: [&mut (dyn FnMut() + Send); N]) {
        self.map_items(&mut tasks, |task| task());
    }

    /// Keeps the destructors of `items` out of a serial stage.
    pub fn drop_in_background<T: Send + 'static>(&self, items: Vec<T>) {
        if let Some(pool) = self.0.as_ref().filter(|_| !items.is_empty()) {
            pool.spawn_task(move || drop(items));
        }
    }
}

/// A value that a worker thread can take for one task, so that the stages of a pipeline overlap.
pub(crate) struct Stage<T> {
    idle: Option<T>,
    running: Option<Receiver<T>>,
}

impl<T: Send + 'static> Stage<T> {
    pub fn new(value: T) -> Self {
        Self { idle: Some(value), running: None }
    }

    /// Without threads, `task` runs before this returns.
    pub fn start_task(&mut self, workers: &Workers, task: impl FnOnce(&mut T) + Send + 'static) {
        let Some(pool) = &workers.0 else { return task(self.wait_until_idle()) };
        let mut value = self.take_value();
        let (sender, receiver) = sync_channel(1);
        self.running = Some(receiver);
        pool.spawn_task(move || {
            task(&mut value);
            // The checker may have been dropped meanwhile.
            sender.send(value).ok();
        });
    }

    pub fn is_idle(&mut self) -> bool {
        if self.idle.is_none() {
            self.idle = self.running.as_ref().and_then(|receiver| receiver.try_recv().ok());
        }
        self.idle.is_some()
    }

    pub fn wait_until_idle(&mut self) -> &mut T {
        let value = self.take_value();
        self.idle.insert(value)
    }

    pub fn into_value(mut self) -> T {
        self.take_value()
    }

    fn take_value(&mut self) -> T {
        let value = self.idle.take().or_else(|| self.running.take()?.recv().ok());
        value.expect("a thread of the checker panicked")
    }
}
