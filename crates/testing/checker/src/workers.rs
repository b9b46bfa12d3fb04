//! Runs work on a thread pool, or on the calling thread.

use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex};

use rayon::prelude::*;
use smallvec::SmallVec;

/// The distinct indexes of the items that synchronize, each with the argument that gets it there.
pub(crate) type Barrier<K> = SmallVec<[(usize, K); 2]>;

/// The default has no threads.
#[derive(Clone, Default)]
pub(crate) struct Workers(Option<Arc<rayon::ThreadPool>>);

impl Workers {
    /// Falls back to the calling thread if the system refuses to start threads.
    pub fn new(thread_count: usize) -> Self {
        let builder =
            rayon::ThreadPoolBuilder::new().thread_name(|index| format!("checker-{index}"));
        // The stage that waits for a task reports its panic.
        let builder = builder.num_threads(thread_count).panic_handler(drop);
        Self(builder.build().ok().map(Arc::new))
    }

    /// Takes each item through the barriers of which it is a member, in order. Each member calls
    /// `advance_item` by itself, and the last one to arrive calls `join_items` on all of them.
    pub fn run_barriers<T: Send, K: Copy + Sync>(
        &self,
        items: &mut [&mut T],
        barriers: &[Barrier<K>],
        advance_item: impl Fn(&mut T, K) + Sync,
        join_items: impl Fn(&mut [&mut T]) + Sync,
    ) {
        let mut item_barriers = vec![Vec::new(); items.len()];
        for (index, barrier) in barriers.iter().enumerate() {
            barrier
                .iter()
                .for_each(|&(member, target)| item_barriers[member].push((index, target)));
        }
        let cursors = items.iter_mut().zip(&item_barriers).enumerate();
        let mut cursors: Cursors<T, K> = cursors
            .map(|(index, (item, barriers))| Cursor { index, item: &mut **item, barriers })
            .collect();
        let waiting: Vec<_> = barriers.iter().map(|_| Mutex::new(Cursors::new())).collect();
        // A waiting item occupies no thread. Returns the items that can continue.
        let pass_barrier = |Cursor { index, item, barriers: remaining }| {
            let Some((&(barrier_index, target), remaining)) = remaining.split_first() else {
                return Cursors::new();
            };
            advance_item(item, target);
            let mut arrived =
                waiting[barrier_index].lock().expect("only the last member can panic");
            arrived.push(Cursor { index, item, barriers: remaining });
            if arrived.len() < barriers[barrier_index].len() {
                return Cursors::new();
            }
            arrived.sort_unstable_by_key(|cursor| cursor.index);
            let items = arrived.iter_mut().map(|cursor| &mut *cursor.item);
            join_items(&mut items.collect::<SmallVec<[_; 2]>>());
            // The last to arrive is likely on the critical path, so it keeps this thread.
            arrived.sort_unstable_by_key(|cursor| cursor.index == index);
            std::mem::take(&mut *arrived)
        };
        match &self.0 {
            Some(pool) => pool.scope(|scope| spawn_cursors(scope, cursors, &pass_barrier)),
            None => {
                while let Some(cursor) = cursors.pop() {
                    cursors.extend(pass_barrier(cursor));
                }
            }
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

/// An item with the barriers that it has yet to pass.
struct Cursor<'a, T, K> {
    index: usize,
    item: &'a mut T,
    barriers: &'a [(usize, K)],
}

type Cursors<'a, T, K> = SmallVec<[Cursor<'a, T, K>; 2]>;

/// Continues with the last of `cursors` on this thread, and offers the others to the pool.
fn spawn_cursors<'scope, 'item: 'scope, T: Send, K: Sync>(
    scope: &rayon::Scope<'scope>,
    mut cursors: Cursors<'item, T, K>,
    pass_barrier: &'scope (impl Fn(Cursor<'item, T, K>) -> Cursors<'item, T, K> + Sync),
) {
    while let Some(cursor) = cursors.pop() {
        for other in cursors {
            scope.spawn(move |scope| spawn_cursors(scope, pass_barrier(other), pass_barrier));
        }
        cursors = pass_barrier(cursor);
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
        pool.spawn(move || {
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

#[cfg(test)]
mod tests {
    use flushline_random::{Random, derive_seed};

    use super::*;

    #[test]
    fn barriers_give_the_result_of_their_sequential_order() {
        const ITEM_COUNT: usize = 8;
        let mut random = Random::new(1);
        let mut sample_barrier = |target| {
            let members = (0..ITEM_COUNT).filter(|_| random.sample_below(4) == 0);
            members.map(|index| (index, target)).collect()
        };
        let barriers: Vec<Barrier<u64>> = (0..2000).map(&mut sample_barrier).collect();
        let advance_item = |item: &mut u64, target| *item = derive_seed(*item, target);
        let join_items = |items: &mut [&mut u64]| {
            let hash = items.iter().fold(0, |hash, item| derive_seed(hash, **item));
            items.iter_mut().for_each(|item| advance_item(item, hash));
        };
        let mut expected = [0; ITEM_COUNT];
        for barrier in &barriers {
            barrier.iter().for_each(|&(index, target)| advance_item(&mut expected[index], target));
            let members = expected.iter_mut().enumerate();
            let members =
                members.filter(|(index, _)| barrier.iter().any(|member| member.0 == *index));
            join_items(&mut members.map(|(_, item)| item).collect::<Vec<_>>());
        }
        for workers in [Workers::default(), Workers::new(4)] {
            let mut actual = [0; ITEM_COUNT];
            workers.run_barriers(&mut actual.each_mut(), &barriers, advance_item, join_items);
            assert_eq!(actual, expected);
        }
    }
}
