//! Runs one phase on one thread per worker.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hdrhistogram::Histogram;

use crate::phase::Phase;
use crate::tree::{Answer, PhaseOperation, Tree};

/// A prime above any operation count, so multiplying by it permutes the indexes.
const PERMUTATION_FACTOR: u128 = (1 << 61) - 1;

pub(crate) trait Worker: Send {
    /// Executes steps until `queue` is empty, and returns once all of them are saved.
    fn run_steps(&mut self, queue: &mut StepQueue) -> anyhow::Result<()>;
}

/// One worker's view of the steps that all workers share.
pub(crate) struct StepQueue<'a> {
    tree: &'a Tree,
    phase: Phase,
    step_count: usize,
    taken_count: &'a AtomicUsize,
    latencies_ns: Histogram<u64>,
}

impl<'a> StepQueue<'a> {
    pub(crate) fn get_step(&self, index: usize) -> PhaseOperation<'a> {
        PhaseOperation { tree: self.tree, phase: self.phase, index }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.taken_count.load(Ordering::Relaxed) >= self.step_count
    }

    pub(crate) fn take_step(&self) -> Option<PhaseOperation<'a>> {
        self.take_steps(1).next()
    }

    /// Existing inodes are visited out of creation order, which would favor the block cache.
    pub(crate) fn take_steps(
        &self,
        max_count: usize,
    ) -> impl Iterator<Item = PhaseOperation<'a>> + Clone {
        let first_number = self.taken_count.fetch_add(max_count, Ordering::Relaxed);
        let factor = if self.phase.creates_inode() { 1 } else { PERMUTATION_FACTOR };
        let [mut index, stride] = [first_number, 1]
            .map(|number| (number as u128 * factor % self.step_count as u128) as usize);
        (first_number..self.step_count.min(first_number + max_count)).map(move |_| {
            let next_index =
                (index + stride).checked_sub(self.step_count).unwrap_or(index + stride);
            self.get_step(std::mem::replace(&mut index, next_index))
        })
    }

    pub(crate) fn finish_step(
        &mut self,
        step: PhaseOperation,
        latency: Duration,
        answer: &Answer,
    ) -> anyhow::Result<()> {
        self.latencies_ns.record(latency.as_nanos() as u64)?;
        step.check_answer(answer)
    }
}

/// Returns the latencies of all `step_count` steps, in nanoseconds.
pub(crate) fn run_workers(
    workers: &mut [Box<dyn Worker>],
    tree: &Tree,
    phase: Phase,
    step_count: usize,
) -> anyhow::Result<Histogram<u64>> {
    let taken_count = &AtomicUsize::new(0);
    let mut total = Histogram::new(3)?;
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(workers.iter_mut().map(|worker| {
            let mut queue =
                StepQueue { tree, phase, step_count, taken_count, latencies_ns: total.clone() };
            scope.spawn(move || worker.run_steps(&mut queue).map(|()| queue.latencies_ns))
        }));
        for thread in threads {
            total.add(thread.join().expect("a worker panicked")?)?;
        }
        Ok(total)
    })
}

pub(crate) fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread()
        .build()?
        .block_on(tokio::task::unconstrained(future))
}
