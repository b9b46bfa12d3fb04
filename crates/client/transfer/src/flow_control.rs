//! Adapts the requests of an import or an export to the throughput of the link and the shards.

use std::time::{Duration, Instant};

use flushline_client::{Error, Failure};

/// The pending requests take about this long, which is far below the default timeout.
const WINDOW_DURATION: Duration = Duration::from_secs(3);
const QUEUE_FULL_DELAY: Duration = Duration::from_millis(100);

/// Limits the size of the pending requests to `min_size` plus what finished in about the last
/// [`WINDOW_DURATION`]. The caller chooses the unit.
pub(crate) struct RequestWindow {
    min_size: usize,
    pending_size: usize,
    /// Decays exponentially from `finish_time`.
    finished_size: f64,
    finish_time: Instant,
}

impl RequestWindow {
    pub fn new(min_size: usize) -> Self {
        Self { min_size, pending_size: 0, finished_size: 0.0, finish_time: Instant::now() }
    }

    pub fn has_capacity(&self) -> bool {
        self.pending_size < self.min_size + self.finished_size as usize
    }

    pub fn start_request(&mut self, size: usize) {
        self.pending_size += size;
    }

    /// `size` is that of the start, and `actual_size` what the request has transferred.
    pub fn finish_request(&mut self, size: usize, actual_size: usize) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.finish_time, now);
        self.pending_size -= size;
        self.finished_size *= (-elapsed.div_duration_f64(WINDOW_DURATION)).exp();
        self.finished_size += actual_size as f64;
    }
}

/// Repeats `call` after [`Failure::QueueFull`]. The client's queue drains, because each of its
/// operations has a timeout.
pub(crate) async fn retry_refused_call<T, F: Future<Output = Result<T, Error>>>(
    call: impl Fn() -> F,
) -> Result<T, Error> {
    loop {
        match call().await {
            Err(Error::Failed(Failure::QueueFull | Failure::Contended)) => {
                tokio::time::sleep(QUEUE_FULL_DELAY).await
            }
            result => return result,
        }
    }
}
