//! A byte queue in shared memory from one server process to its host, guarded by a lease.
//!
//! One word holds both the end of the published bytes and the lease. The server publishes with a
//! compare-and-swap on it, so after the host has revoked the lease nothing more can appear, even if
//! the server was stopped in the middle of a call. Published bytes outlive the server.

#![expect(unsafe_code, reason = "two processes access the mapping concurrently")]

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

/// A batch that does not fit goes through the socket. A power of two, so positions may wrap.
const CAPACITY_BYTES: usize = 2 << 20;
const HEAD_OFFSET: usize = 0;
const TAIL_OFFSET: usize = 64;
const DATA_OFFSET: usize = 128;

/// The commands that the server may complete by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delegation {
    Nothing,
    Writes,
    WritesAndFlushes,
}

const DELEGATION_MASK: u32 = 3;

/// Counts the changes of one ring's delegation, which its low bits hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease(u32);

impl Lease {
    pub fn has_delegation(self, delegation: Delegation) -> bool {
        self.0 & DELEGATION_MASK == delegation as u32
    }
}

pub struct Ring(MmapRaw);

impl Ring {
    /// Returns a ring without a lease, and the file from which the other process maps it.
    pub fn create() -> io::Result<(Self, File)> {
        let file = File::from(memfd_create("flushline-disk-ring", MemfdFlags::CLOEXEC)?);
        file.set_len((DATA_OFFSET + CAPACITY_BYTES) as u64)?;
        Ok((Self::map_file(&file)?, file))
    }

    pub fn map_file(file: &File) -> io::Result<Self> {
        let memory = MmapRaw::map_raw(file)?;
        if memory.len() != DATA_OFFSET + CAPACITY_BYTES {
            return Err(io::Error::other(format!(
                "the ring has an unexpected size, {}",
                memory.len()
            )));
        }
        Ok(Self(memory))
    }

    pub fn get_lease(&self) -> Option<Lease> {
        Some(Lease(self.load_head().0)).filter(|lease| !lease.has_delegation(Delegation::Nothing))
    }

    /// Called by the host only.
    pub fn set_delegation(&self, delegation: Delegation) {
        let lease = Lease(self.load_head().0);
        if !lease.has_delegation(delegation) {
            let increment = DELEGATION_MASK + 1 - (lease.0 & DELEGATION_MASK) + delegation as u32;
            self.get_word(HEAD_OFFSET).fetch_add(u64::from(increment) << 32, Ordering::SeqCst);
        }
    }

    pub fn has_space(&self, length: usize) -> bool {
        self.load_head().1.wrapping_sub(self.load_tail()) as usize + length <= CAPACITY_BYTES
    }

    /// Called by the server only. Returns false, with no effect, if `lease` has ended or `bytes` do
    /// not fit.
    pub fn publish_bytes(&mut self, lease: Lease, bytes: &[u8]) -> bool {
        if !self.has_space(bytes.len()) {
            return false;
        }
        let (_, head) = self.load_head();
        for (pointer, range) in self.locate_parts(head, bytes.len()) {
            // SAFETY: The part is inside the mapping, and the host reads only published bytes.
            unsafe { pointer.copy_from_nonoverlapping(bytes[range.clone()].as_ptr(), range.len()) }
        }
        let [old, new] = [head, head.wrapping_add(bytes.len() as u32)]
            .map(|head| u64::from(lease.0) << 32 | u64::from(head));
        self.get_word(HEAD_OFFSET)
            .compare_exchange(old, new, Ordering::SeqCst, Ordering::SeqCst)
            .is_ok()
    }

    /// Called by the host only. Removes and returns all published bytes.
    pub fn take_bytes(&mut self) -> io::Result<Vec<u8>> {
        let ((_, head), tail) = (self.load_head(), self.load_tail());
        let length = head.wrapping_sub(tail) as usize;
        if length > CAPACITY_BYTES {
            return Err(io::Error::other(format!("the ring claims to hold {length} bytes")));
        }
        let mut bytes = Vec::with_capacity(length);
        for (pointer, range) in self.locate_parts(tail, length) {
            // SAFETY: The part is inside the mapping, and the server does not write it again before
            // the tail has passed it.
            bytes.extend_from_slice(unsafe { std::slice::from_raw_parts(pointer, range.len()) });
        }
        self.get_word(TAIL_OFFSET).store(head.into(), Ordering::Release);
        Ok(bytes)
    }

    /// Returns the address and the range of the bytes before and after the wrap-around.
    fn locate_parts(&self, position: u32, length: usize) -> [(*mut u8, std::ops::Range<usize>); 2] {
        assert!(length <= CAPACITY_BYTES);
        let data = self.0.as_mut_ptr().wrapping_add(DATA_OFFSET);
        let offset = position as usize % CAPACITY_BYTES;
        let first_length = length.min(CAPACITY_BYTES - offset);
        [(data.wrapping_add(offset), 0..first_length), (data, first_length..length)]
    }

    /// Returns the lease number and the end of the published bytes.
    fn load_head(&self) -> (u32, u32) {
        let word = self.get_word(HEAD_OFFSET).load(Ordering::SeqCst);
        ((word >> 32) as u32, word as u32)
    }

    fn load_tail(&self) -> u32 {
        self.get_word(TAIL_OFFSET).load(Ordering::Acquire) as u32
    }

    fn get_word(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: The word is aligned and inside the mapping, which outlives the reference, and
        // both processes access it only atomically.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(offset).cast()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_wrap_around_and_never_overwrite_unread_ones() {
        let (mut host, file) = Ring::create().unwrap();
        let mut server = Ring::map_file(&file).unwrap();
        host.set_delegation(Delegation::WritesAndFlushes);
        let lease = server.get_lease().unwrap();
        let bytes = (0..=250).collect::<Vec<u8>>().repeat(CAPACITY_BYTES / 400);
        for _ in 0..=u32::MAX as usize / bytes.len() + 1 {
            assert!(server.publish_bytes(lease, &bytes));
            assert!(!server.publish_bytes(lease, &bytes));
            assert!(host.take_bytes().unwrap() == bytes);
        }
    }

    #[test]
    fn revoked_lease_stays_invalid_after_a_new_grant() {
        let (mut ring, _) = Ring::create().unwrap();
        ring.set_delegation(Delegation::WritesAndFlushes);
        let lease = ring.get_lease().unwrap();
        for delegation in [Delegation::Writes, Delegation::Nothing, Delegation::WritesAndFlushes] {
            ring.set_delegation(delegation);
            assert!(!ring.publish_bytes(lease, b"late"));
        }
        assert!(ring.take_bytes().unwrap().is_empty());
    }
}
