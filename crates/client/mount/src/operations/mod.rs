//! The requests of the kernel, as calls of the service.

pub mod acls;
pub mod attributes;
mod deleted_inodes;
pub mod directory;
mod getattr;
mod lookup;
pub mod name_log;
pub mod open;
mod removal;

use futures_util::FutureExt;

/// Polls `future` once, so that it sends its request now.
fn start_future<F: Future + Unpin>(mut future: F) -> impl Future<Output = F::Output> {
    match (&mut future).now_or_never() {
        Some(output) => std::future::ready(output).left_future(),
        None => future.right_future(),
    }
}
