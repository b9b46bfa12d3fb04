//! Storage for deltas that do not fit in memory. A slot is reused once no image refers to it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use super::chunk::CHUNK_BYTES;

/// An unlinked temporary file for [`Image::spill_deltas`](crate::Image::spill_deltas).
#[derive(Clone)]
pub struct SpillFile(Arc<Slots>);

struct Slots {
    file: File,
    end_offset: AtomicU64,
    free_offsets: Mutex<Vec<u64>>,
}

pub struct SpillSlot {
    slots: Arc<Slots>,
    offset: u64,
}

impl SpillFile {
    pub fn create_in(directory: &Path) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory)?;
        Ok(Self(Arc::new(Slots { file, end_offset: 0.into(), free_offsets: Mutex::default() })))
    }

    pub(super) fn store_chunk(&self, data: &[u8]) -> io::Result<SpillSlot> {
        let free_offset = self.0.free_offsets.lock().expect("no holder panics").pop();
        let offset = free_offset
            .unwrap_or_else(|| self.0.end_offset.fetch_add(CHUNK_BYTES as u64, Ordering::Relaxed));
        let slot = SpillSlot { slots: Arc::clone(&self.0), offset };
        self.0.file.write_all_at(data, offset)?;
        Ok(slot)
    }
}

impl SpillSlot {
    pub fn read_at(&self, start: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.slots.file.read_exact_at(buffer, self.offset + start as u64)
    }
}

impl Drop for SpillSlot {
    fn drop(&mut self) {
        self.slots.free_offsets.lock().expect("no holder panics").push(self.offset);
    }
}
