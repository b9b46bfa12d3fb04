//! Prints the replies of `fs batch`.

use std::io::{self, Write, stdout};
use std::sync::Arc;
use std::thread::JoinHandle;

use tokio::sync::{Semaphore, mpsc};

/// A write can block for any time, while the timeouts of the requests in flight run. So a thread
/// writes if there can be such requests, and a slow reader only delays the start of new ones.
pub struct ReplyWriter {
    thread: Option<(mpsc::UnboundedSender<String>, JoinHandle<io::Result<()>>)>,
    /// One for each further reply that may be queued. It is closed after a failed write.
    permits: Arc<Semaphore>,
}

impl ReplyWriter {
    pub fn new(concurrency: usize) -> Self {
        let permits = Arc::new(Semaphore::new(concurrency));
        let thread = (concurrency > 1).then(|| {
            let ((sender, mut receiver), permits) =
                (mpsc::unbounded_channel::<String>(), Arc::clone(&permits));
            let write_lines = move || {
                let result = std::iter::from_fn(|| receiver.blocking_recv())
                    .try_for_each(|line| write_line(&line, &permits));
                permits.close();
                result
            };
            (sender, std::thread::spawn(write_lines))
        });
        Self { thread, permits }
    }

    /// Waits until another request may start. Returns false after a failed write.
    pub async fn wait_for_capacity(&self) -> bool {
        self.permits.acquire().await.is_ok()
    }

    /// Returns only once the thread has failed to write a line.
    pub async fn wait_for_failure(&self) {
        match &self.thread {
            Some((sender, _)) => sender.closed().await,
            None => std::future::pending().await,
        }
    }

    /// Counts a request whose reply [`Self::print_line`] will get. It follows `wait_for_capacity`.
    pub fn start_request(&self) {
        self.permits.forget_permits(1);
    }

    pub fn print_line(&self, line: String) -> io::Result<()> {
        let Some((sender, _)) = &self.thread else { return write_line(&line, &self.permits) };
        // If the thread has ended, `finish_output` returns its error.
        _ = sender.send(line);
        Ok(())
    }

    /// Waits until all lines are written.
    pub fn finish_output(self) -> io::Result<()> {
        let Some((sender, thread)) = self.thread else { return Ok(()) };
        drop(sender);
        thread.join().expect("the writer does not panic")
    }
}

fn write_line(line: &str, permits: &Semaphore) -> io::Result<()> {
    stdout().write_all(line.as_bytes()).map(|()| permits.add_permits(1))
}
