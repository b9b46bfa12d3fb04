//! Intercepts `sync(2)`, which would flush the disks of all nodes and wait for each, since they share a kernel.
//!
//! Unlike the real call, an intercepted one can be *missed*: a signal ends it before it has been received.
//! The kernel numbers the calls, so a later one shows that, though not who made it.

use std::fs;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET, BPF_W};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::thread::gettid;

/// The bit of `seccomp_data::arch` that a 32-bit program, with its other numbers of calls, lacks.
const AUDIT_ARCH_64BIT: u32 = 0x8000_0000;

/// A caller that waits in `sync`. It returns once this is dropped.
pub struct SyncCall {
    listener: Arc<OwnedFd>,
    id: u64,
    thread_id: u32,
    /// The calls that were missed before it. Its flush covers them on its own node.
    pub miss_count: u64,
}

pub struct SyncInterceptor {
    calls: Receiver<SyncCall>,
    miss_count: Arc<AtomicU64>,
    /// Closing it ends the receiving thread.
    _stop_pipe: PipeWriter,
}

impl SyncInterceptor {
    /// Applies to the calling thread for good, and to the processes that it starts from now on.
    pub fn install() -> io::Result<Self> {
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // From Linux 5.19 on, a signal does not interrupt a call that has been received.
        let (listener, is_interruptible) =
            match install_filter(flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV) {
                Ok(listener) => (listener.into(), false),
                Err(_) => (install_filter(flags)?.into(), true),
            };
        let ((sender, calls), (stop_pipe, stop_writer)) = (mpsc::channel(), io::pipe()?);
        let (miss_count, owner_id) = (Arc::<AtomicU64>::default(), gettid().as_raw_pid() as u32);
        let interceptor = Self { calls, miss_count: miss_count.clone(), _stop_pipe: stop_writer };
        let receiver =
            CallReceiver { listener, is_interruptible, owner_id, miss_count, stop_pipe, sender };
        std::thread::Builder::new().name("sync".into()).spawn(move || receiver.receive_calls())?;
        // The first number is random.
        interceptor.count_misses();
        Ok(interceptor)
    }

    /// Returns how many calls have been missed until now. Only the thread that installed the filter may call it.
    pub fn count_misses(&self) -> u64 {
        rustix::fs::sync();
        self.miss_count.load(Ordering::SeqCst)
    }

    pub fn poll_call(&self) -> Option<SyncCall> {
        self.calls.try_recv().ok()
    }
}

impl SyncCall {
    /// Returns the ids of the caller's ancestors.
    pub fn list_ancestors(&self) -> Vec<u32> {
        let find_parent = |id: &u32| {
            let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
            status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
        };
        std::iter::successors(Some(self.thread_id), find_parent).collect()
    }
}

impl Drop for SyncCall {
    #[expect(unsafe_code, reason = "neither rustix nor nix wraps the notifications of seccomp")]
    fn drop(&mut self) {
        let mut response = libc::seccomp_notif_resp { id: self.id, val: 0, error: 0, flags: 0 };
        let listener = self.listener.as_raw_fd();
        // SAFETY: the request reads one `seccomp_notif_resp`. It fails only if the caller has ended.
        unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response) };
    }
}

#[expect(unsafe_code, reason = "neither rustix nor nix wraps seccomp")]
fn install_filter(flags: libc::c_ulong) -> io::Result<OwnedFd> {
    let build_instruction = |code: u32, k, skipped_if_false| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: skipped_if_false,
        k,
    };
    let load = |offset: usize| build_instruction(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0);
    let mut instructions = [
        load(std::mem::offset_of!(libc::seccomp_data, arch)),
        build_instruction(BPF_JMP | BPF_JSET | BPF_K, AUDIT_ARCH_64BIT, 3),
        load(std::mem::offset_of!(libc::seccomp_data, nr)),
        build_instruction(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_sync as u32, 1),
        build_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0),
        build_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let operation = libc::SECCOMP_SET_MODE_FILTER;
    // SAFETY: `program` and its instructions outlive the call, which copies them.
    match unsafe { libc::syscall(libc::SYS_seccomp, operation, flags, &raw const program) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: with `SECCOMP_FILTER_FLAG_NEW_LISTENER`, the result is a new descriptor.
        descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
    }
}

struct CallReceiver {
    listener: Arc<OwnedFd>,
    /// Whether a signal can also end a call that has been received.
    is_interruptible: bool,
    /// The calls of this thread return at once.
    owner_id: u32,
    miss_count: Arc<AtomicU64>,
    stop_pipe: PipeReader,
    sender: Sender<SyncCall>,
}

impl CallReceiver {
    fn receive_calls(self) {
        let mut previous_id = None;
        while let Some(libc::seccomp_notif { id, pid: thread_id, .. }) = self.wait_for_call() {
            let skipped_count = previous_id.replace(id).map_or(0, |it| id.wrapping_sub(it) - 1);
            let is_own = thread_id == self.owner_id;
            let count = skipped_count + u64::from(self.is_interruptible && !is_own);
            let miss_count = self.miss_count.fetch_add(count, Ordering::SeqCst) + count;
            let call = SyncCall { listener: self.listener.clone(), id, thread_id, miss_count };
            if !is_own {
                _ = self.sender.send(call);
            }
        }
    }

    /// Returns `None` once `stop_pipe` is closed.
    #[expect(unsafe_code, reason = "neither rustix nor nix wraps the notifications of seccomp")]
    fn wait_for_call(&self) -> Option<libc::seccomp_notif> {
        loop {
            let mut descriptors = [
                PollFd::new(&self.listener, PollFlags::IN),
                PollFd::new(&self.stop_pipe, PollFlags::IN),
            ];
            // It fails only if a signal interrupts it.
            let _ = poll(&mut descriptors, None);
            if !descriptors[1].revents().is_empty() {
                return None;
            }
            let data = libc::seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
            let mut call = libc::seccomp_notif { id: 0, pid: 0, flags: 0, data };
            let (listener, request) = (self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV);
            if descriptors[0].revents().contains(PollFlags::IN)
                // SAFETY: the request writes one zeroed `seccomp_notif`. It fails if the call has ended.
                && unsafe { libc::ioctl(listener, request, &raw mut call) } == 0
            {
                return Some(call);
            }
        }
    }
}
