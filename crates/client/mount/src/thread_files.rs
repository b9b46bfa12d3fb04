//! Keeps a `/proc` file of each recent caller open, because opening it costs as much as reading it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use crate::state::lock_mutex;
use crate::threads::ThreadId;

const SLOT_COUNT: usize = 251;
const MAX_READ_ATTEMPTS: usize = 16;
const MAX_TEXT_BYTES: usize = 4096;

pub(crate) struct ThreadFiles {
    file_name: &'static str,
    /// Indexed by the remainder of the thread id. A collision only opens a file again.
    slots: [Mutex<Option<(ThreadId, File)>>; SLOT_COUNT],
}

impl ThreadFiles {
    pub const fn new(file_name: &'static str) -> Self {
        Self { file_name, slots: [const { Mutex::new(None) }; SLOT_COUNT] }
    }

    /// A thread that has just sent its request may still be running, so this repeats until `is_blocked`.
    pub fn read_blocked_thread(
        &self,
        thread: ThreadId,
        is_blocked: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let mut buffer = [0; MAX_TEXT_BYTES];
        for _ in 0..MAX_READ_ATTEMPTS {
            let length = self.read_file(thread, &mut buffer)?;
            let text = str::from_utf8(&buffer[..length]).ok()?;
            if is_blocked(text) {
                return Some(text.to_owned());
            }
            std::thread::yield_now();
        }
        None
    }

    /// The file of a thread that has exited is unreadable, even if another thread has reused its id.
    fn read_file(&self, thread: ThreadId, buffer: &mut [u8]) -> Option<usize> {
        let slot = self.get_slot(thread);
        let cached = lock_mutex(slot).take().filter(|(owner, _)| *owner == thread);
        let mut read_text = |file: File| Some((file.read_at(buffer, 0).ok()?, file));
        let (length, file) = cached
            .and_then(|(_, file)| read_text(file))
            .or_else(|| read_text(thread.open_proc_file(self.file_name)?))?;
        *lock_mutex(slot) = Some((thread, file));
        Some(length)
    }

    fn get_slot(&self, thread: ThreadId) -> &Mutex<Option<(ThreadId, File)>> {
        &self.slots[thread.0 as usize % SLOT_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reused_thread_id_gets_the_file_of_the_new_thread() {
        let (files, thread) = (ThreadFiles::new("stat"), ThreadId(std::process::id()));
        let mut process = std::process::Command::new("true").spawn().unwrap();
        let old_file = ThreadId(process.id()).open_proc_file("stat");
        process.wait().unwrap();
        *lock_mutex(files.get_slot(thread)) = Some((thread, old_file.unwrap()));
        for _ in 0..2 {
            let text = files.read_blocked_thread(thread, |_| true).unwrap();
            assert!(text.starts_with(&format!("{} ", thread.0)), "{text}");
        }
    }
}
