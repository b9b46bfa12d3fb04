//! A queue between threads that is filled and drained in batches.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Mutex;

use rustix::event::{EventfdFlags, eventfd};

/// Its descriptor becomes readable when it gets its first item, so a batch costs at most one wakeup.
pub(crate) struct BatchQueue<T> {
    items: Mutex<Vec<T>>,
    notifier: OwnedFd,
}

impl<T> BatchQueue<T> {
    pub fn new() -> io::Result<Self> {
        let notifier = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { items: Mutex::default(), notifier })
    }

    pub fn add_items(&self, new_items: impl IntoIterator<Item = T>) {
        let mut items = self.items.lock().expect("no holder panics");
        let was_empty = items.is_empty();
        items.extend(new_items);
        if was_empty && !items.is_empty() {
            drop(items);
            rustix::io::write(&self.notifier, &1u64.to_ne_bytes())
                .expect("the eventfd counter cannot overflow");
        }
    }

    pub fn drain_into(&self, output: &mut impl Extend<T>) {
        // Resetting first means that a concurrent item causes at most a spurious wakeup. The only
        // possible error is EAGAIN.
        let _ = rustix::io::read(&self.notifier, &mut [0; 8]);
        output.extend(self.items.lock().expect("no holder panics").drain(..));
    }
}

impl<T> AsFd for BatchQueue<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.notifier.as_fd()
    }
}
