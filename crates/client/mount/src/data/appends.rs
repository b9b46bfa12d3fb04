//! Decides where the bytes of a write request go, and makes one append of each system call.
//!
//! The kernel splits a call after 256 pages or buffers, and after a page that it has not cached. It holds the inode's
//! lock until the last request. The first request appends the bytes of all, which it reads from the caller's memory.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};

use super::DataFile;
use crate::callers::threads::ThreadId;
use crate::callers::write_calls::{SystemCall, WriteCall};
use crate::state::MountState;

const MAX_ATOMIC_APPEND_BYTES: usize = 1 << 20;
/// A caller on the same core sleeps only after the mount's thread has yielded.
const MAX_YIELD_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_micros(100);
/// The caller's memory can be a mapping of the page whose lock it holds.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// What a write request says about its position.
#[derive(Clone, Copy)]
pub(super) struct WritePosition {
    pub thread: ThreadId,
    /// For an append, the size that the kernel last saw.
    pub kernel_offset: u64,
    /// Whether the descriptor has `O_APPEND`.
    pub has_append_flag: bool,
}

#[derive(Clone, Copy)]
pub(super) struct WrittenRange {
    pub offset: u64,
    pub byte_count: usize,
}

pub(super) enum Placement {
    KernelOffset,
    End,
    /// The request is the first of a call that appends these bytes.
    WholeCall(Bytes),
    /// The first request of the call has written the bytes.
    Written(WrittenRange),
}

/// The last append of a file, if further requests may belong to it.
pub(super) struct SplitCall {
    thread: ThreadId,
    next_kernel_offset: u64,
    /// The bytes of those requests that the object has already, and their offset.
    written_bytes: Bytes,
    written_offset: u64,
    /// Whether the call has no further bytes.
    is_complete: bool,
}

impl WritePosition {
    fn get_default_placement(self) -> Placement {
        if self.has_append_flag { Placement::End } else { Placement::KernelOffset }
    }

    fn is_next_of(self, call: &SplitCall) -> bool {
        (call.thread, call.next_kernel_offset) == (self.thread, self.kernel_offset)
    }

    /// The next request may continue this one, and must then not be taken for the first of its call.
    fn to_unknown_call(self, byte_count: usize) -> SplitCall {
        SplitCall {
            thread: self.thread,
            next_kernel_offset: self.kernel_offset + byte_count as u64,
            written_bytes: Bytes::new(),
            written_offset: 0,
            is_complete: false,
        }
    }
}

impl DataFile {
    /// Returns `None` if the decision can block, and so needs [`MountState::inspect_placement`].
    pub(super) fn find_placement(&self, position: WritePosition, data: &[u8]) -> Option<Placement> {
        if let Some(range) = self.take_written_bytes(position, data) {
            return Some(Placement::Written(range));
        }
        let mut call = position.thread.read_system_call();
        for _ in 0..MAX_YIELD_COUNT {
            if call != SystemCall::Running {
                break;
            }
            std::thread::yield_now();
            call = position.thread.read_system_call();
        }
        let (placement, split_call) = match call {
            SystemCall::Running => return None,
            SystemCall::Hidden => {
                (position.get_default_placement(), Some(position.to_unknown_call(data.len())))
            }
            SystemCall::Other => (position.get_default_placement(), None),
            SystemCall::Write(call) if !call.is_append(position.has_append_flag) => {
                (Placement::KernelOffset, None)
            }
            SystemCall::Write(call) if !needs_whole_call(call.get_byte_count()?, data) => {
                (Placement::End, None)
            }
            SystemCall::Write(_) => return None,
        };
        self.lock_state().split_call = split_call;
        Some(placement)
    }

    fn take_written_bytes(&self, position: WritePosition, data: &[u8]) -> Option<WrittenRange> {
        let mut state = self.lock_state();
        let call = state.split_call.as_mut().filter(|call| position.is_next_of(call))?;
        let byte_count = call.written_bytes.len().min(data.len());
        if byte_count == 0 || !call.written_bytes.starts_with(&data[..byte_count]) {
            return None;
        }
        let range = WrittenRange { offset: call.written_offset, byte_count };
        call.written_bytes.advance(byte_count);
        call.written_offset += byte_count as u64;
        call.next_kernel_offset += byte_count as u64;
        state.split_call.take_if(|call| call.is_complete && call.written_bytes.is_empty());
        Some(range)
    }

    /// Records that `written` has the first bytes of `call_bytes`, and returns its part of the first request.
    pub(super) fn record_whole_call(
        &self,
        position: WritePosition,
        request_byte_count: usize,
        call_bytes: &Bytes,
        written: WrittenRange,
    ) -> WrittenRange {
        let byte_count = written.byte_count.min(request_byte_count);
        self.lock_state().split_call = Some(SplitCall {
            written_bytes: call_bytes.slice(byte_count..written.byte_count),
            written_offset: written.offset + byte_count as u64,
            is_complete: written.byte_count == call_bytes.len(),
            ..position.to_unknown_call(byte_count)
        });
        WrittenRange { byte_count, ..written }
    }
}

/// Whether `data` is only a part of an append of `call_byte_count` bytes that must be atomic.
fn needs_whole_call(call_byte_count: usize, data: &[u8]) -> bool {
    (data.len() + 1..=MAX_ATOMIC_APPEND_BYTES).contains(&call_byte_count)
}

/// Returns `Some(None)` if the request with `data` can be appended by itself, and `None` if that is unknown.
fn read_whole_call(call: WriteCall, position: WritePosition, data: &[u8]) -> Option<Option<Bytes>> {
    let thread = position.thread;
    let mut buffers = call.read_buffers(thread)?;
    if buffers.iter().try_fold(0, |sum, it| it.len.checked_add(sum))? == data.len() {
        return Some(None);
    }
    // The kernel shortens the call to that limit.
    let mut remaining_count = thread.read_file_size_limit()?.saturating_sub(position.kernel_offset);
    for buffer in &mut buffers {
        buffer.len = buffer.len.min(remaining_count.try_into().unwrap_or(usize::MAX));
        remaining_count -= buffer.len as u64;
    }
    if !needs_whole_call(buffers.iter().map(|buffer| buffer.len).sum(), data) {
        return Some(None);
    }
    thread.read_memory(&buffers).filter(|bytes| bytes.starts_with(data)).map(|it| Some(it.into()))
}

impl MountState {
    pub(super) async fn inspect_placement(
        &self,
        file: &DataFile,
        position: WritePosition,
        data: Bytes,
    ) -> Placement {
        let (thread, deadline) = (position.thread, Instant::now() + INSPECTION_TIMEOUT);
        let wait_for_call = move || loop {
            match thread.read_system_call() {
                SystemCall::Running if Instant::now() < deadline => {
                    std::thread::sleep(POLL_INTERVAL);
                }
                call => return Ok(call),
            }
        };
        let call = match thread.read_system_call() {
            SystemCall::Running => self.run_blocking(wait_for_call).await.ok(),
            call => Some(call),
        };
        let call = call.unwrap_or(SystemCall::Hidden);
        let may_continue_call =
            file.lock_state().split_call.take().is_some_and(|call| position.is_next_of(&call));
        let unknown_call = position.to_unknown_call(data.len());
        let placement = match call {
            SystemCall::Other => return position.get_default_placement(),
            SystemCall::Hidden | SystemCall::Running => position.get_default_placement(),
            SystemCall::Write(call) if !call.is_append(position.has_append_flag) => {
                return Placement::KernelOffset;
            }
            SystemCall::Write(call) => {
                let read = move || read_whole_call(call, position, &data);
                match self.run_inspection(INSPECTION_TIMEOUT, read).await.flatten() {
                    Some(None) => return Placement::End,
                    Some(Some(bytes)) if !may_continue_call => return Placement::WholeCall(bytes),
                    _ => Placement::End,
                }
            }
        };
        file.lock_state().split_call = Some(unknown_call);
        placement
    }
}
