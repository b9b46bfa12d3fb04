//! Intercepts `sync(2)`, which would flush the disks of all nodes and wait for each, since they share a kernel.

use std::fs;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET, BPF_W};
use rustix::event::{PollFd, PollFlags, poll};

/// The bit of `seccomp_data::arch` that a 32-bit program, with its other numbers of calls, lacks.
const AUDIT_ARCH_64BIT: u32 = 0x8000_0000;

/// A caller that waits in `sync`. It returns once this is dropped.
pub struct SyncCall {
    listener: Arc<OwnedFd>,
    id: u64,
    thread_id: u32,
}

pub struct SyncInterceptor {
    calls: Receiver<SyncCall>,
    /// Closing it ends the receiving thread.
    _stop_pipe: PipeWriter,
}

impl SyncInterceptor {
    /// Applies to the calling thread for good, and to the processes that it starts from now on.
    pub fn install() -> io::Result<Self> {
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // From Linux 5.19 on, a signal does not interrupt a call that has been received.
        let listener = install_filter(flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV)
            .or_else(|_| install_filter(flags))?;
        let ((sender, calls), (stop_reader, stop_writer)) = (mpsc::channel(), io::pipe()?);
        std::thread::Builder::new()
            .name("sync".into())
            .spawn(move || receive_calls(&Arc::new(listener), &stop_reader, &sender))?;
        Ok(Self { calls, _stop_pipe: stop_writer })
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

#[expect(unsafe_code, reason = "neither rustix nor nix wraps the notifications of seccomp")]
fn receive_calls(listener: &Arc<OwnedFd>, stop_pipe: &PipeReader, sender: &Sender<SyncCall>) {
    loop {
        let mut descriptors =
            [PollFd::new(listener, PollFlags::IN), PollFd::new(stop_pipe, PollFlags::IN)];
        // It fails only if a signal interrupts it.
        let _ = poll(&mut descriptors, None);
        if !descriptors[1].revents().is_empty() {
            return;
        }
        let data = libc::seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
        let mut call = libc::seccomp_notif { id: 0, pid: 0, flags: 0, data };
        let request = libc::SECCOMP_IOCTL_NOTIF_RECV;
        if descriptors[0].revents().contains(PollFlags::IN)
            // SAFETY: the request writes one zeroed `seccomp_notif`. It fails if the caller has ended.
            && unsafe { libc::ioctl(listener.as_raw_fd(), request, &raw mut call) } == 0
        {
            _ = sender.send(SyncCall {
                listener: listener.clone(),
                id: call.id,
                thread_id: call.pid,
            });
        }
    }
}
