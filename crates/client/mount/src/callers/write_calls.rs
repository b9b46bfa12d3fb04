//! The system call in which the caller of a write request waits.
//!
//! FUSE omits the flags of `pwritev2`, and does not mark the requests into which the kernel splits one call.

use std::cell::RefCell;
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;

use super::threads::{IS_PROC_USABLE, ThreadId};

/// The line has a number and eight registers.
const MAX_LINE_BYTES: usize = 256;

thread_local! {
    /// The file `syscall` of the last caller. It costs more to open than to read.
    static LAST_CALLER: RefCell<Option<(ThreadId, File)>> = const { RefCell::new(None) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SystemCall {
    /// The mount may not inspect the thread.
    Hidden,
    /// The thread has sent its request, and does not sleep yet.
    Running,
    Write(WriteCall),
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WriteCall {
    address: usize,
    /// That of the bytes at `address`, or with `is_vectored` that of the `iovec` structures.
    count: usize,
    is_vectored: bool,
    flags: i32,
}

impl SystemCall {
    /// proc_pid_syscall(5) describes `line`.
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split_whitespace();
        let number = match fields.next()? {
            "running" => return Some(Self::Running),
            number => number.parse().ok()?,
        };
        let is_vectored = match number {
            libc::SYS_write | libc::SYS_pwrite64 => false,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => true,
            _ => return Some(Self::Other),
        };
        let mut read_argument = |skipped_count| {
            usize::from_str_radix(fields.nth(skipped_count)?.strip_prefix("0x")?, 16).ok()
        };
        let (address, count) = (read_argument(1)?, read_argument(0)?);
        let flags = if number == libc::SYS_pwritev2 { read_argument(2)? as i32 } else { 0 };
        Some(Self::Write(WriteCall { address, count, is_vectored, flags }))
    }
}

impl WriteCall {
    /// `has_append_flag` says whether the descriptor has `O_APPEND`.
    pub fn is_append(&self, has_append_flag: bool) -> bool {
        self.flags & libc::RWF_APPEND != 0
            || has_append_flag && self.flags & libc::RWF_NOAPPEND == 0
    }

    /// Returns `None` if only the caller's memory has that count.
    pub fn get_byte_count(&self) -> Option<usize> {
        (!self.is_vectored).then_some(self.count)
    }

    /// Returns the buffers of the call of `thread`. Like each read of its memory, it can wait for a page fault.
    pub fn read_buffers(&self, thread: ThreadId) -> Option<Vec<RemoteIoVec>> {
        const WORD_BYTES: usize = size_of::<usize>();
        if !self.is_vectored {
            return Some(vec![RemoteIoVec { base: self.address, len: self.count }]);
        } else if self.count > libc::UIO_MAXIOV as usize {
            return None;
        }
        let array = RemoteIoVec { base: self.address, len: self.count * 2 * WORD_BYTES };
        let bytes = thread.read_memory(&[array])?;
        let (words, _) = bytes.as_chunks::<WORD_BYTES>();
        let to_buffer = |&[base, len]: &[_; 2]| RemoteIoVec {
            base: usize::from_ne_bytes(base),
            len: usize::from_ne_bytes(len),
        };
        Some(words.as_chunks().0.iter().map(to_buffer).collect())
    }
}

impl ThreadId {
    pub fn read_system_call(self) -> SystemCall {
        if !*IS_PROC_USABLE || self == Self::UNKNOWN {
            return SystemCall::Hidden;
        }
        let read_call = |file: &File| {
            let mut line = [0; MAX_LINE_BYTES];
            let length = file.read_at(&mut line, 0).ok()?;
            SystemCall::parse(str::from_utf8(&line[..length]).ok()?)
        };
        let call = LAST_CALLER.with_borrow_mut(|last| {
            // The read fails if the thread has exited, even if another one has its id now.
            let cached = last.as_ref().filter(|(thread, _)| *thread == self);
            cached.and_then(|(_, file)| read_call(file)).or_else(|| {
                let file = File::open(format!("/proc/{}/syscall", self.0)).ok()?;
                read_call(&last.insert((self, file)).1)
            })
        });
        call.unwrap_or(SystemCall::Hidden)
    }

    /// Returns `None` unless it can read all of `buffers`.
    pub fn read_memory(self, buffers: &[RemoteIoVec]) -> Option<Vec<u8>> {
        let mut bytes = vec![0; buffers.iter().map(|buffer| buffer.len).sum()];
        let pid = Pid::from_raw(self.0.cast_signed());
        let byte_count = process_vm_readv(pid, &mut [IoSliceMut::new(&mut bytes)], buffers).ok()?;
        (byte_count == bytes.len()).then_some(bytes)
    }
}

#[test]
fn only_pwritev2_has_flags() {
    let parse_write = |number, flags: i32| {
        let line = format!("{number} 0x3 0x1000 0x2 0x0 0x0 {flags:#x} 0x7ffd 0x7f00\n");
        let Some(SystemCall::Write(call)) = SystemCall::parse(&line) else { panic!("{line}") };
        (call.get_byte_count(), call.is_append(false), call.is_append(true))
    };
    assert_eq!(parse_write(libc::SYS_write, libc::RWF_APPEND), (Some(2), false, true));
    assert_eq!(parse_write(libc::SYS_pwritev2, libc::RWF_APPEND), (None, true, true));
    assert_eq!(parse_write(libc::SYS_pwritev2, libc::RWF_NOAPPEND), (None, false, false));
    assert_eq!(SystemCall::parse("running\n"), Some(SystemCall::Running));
    assert_eq!(SystemCall::parse("-1 0x7ffd 0x7f00\n"), Some(SystemCall::Other));
}
