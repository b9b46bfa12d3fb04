//! The system call in which a caller waits for the mount, as `/proc` shows it to root.

use std::io::IoSliceMut;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;

use crate::thread_files::ThreadFiles;
use crate::threads::ThreadId;

/// A path is read in aligned chunks of this size, so that little of what follows it is read too.
const CHUNK_BYTES: usize = 128;
const STACK_POINTER_INDEX: usize = 6;

static STACK_FILES: ThreadFiles = ThreadFiles::new("stack");
static SYSTEM_CALL_FILES: ThreadFiles = ThreadFiles::new("syscall");

/// The functions that a thread is in. Their names are no stable interface, so each test is false for
/// an unknown stack, and the mount is correct without them.
#[derive(Default)]
pub(crate) struct KernelStack(String);

impl KernelStack {
    pub fn read(thread: ThreadId) -> Self {
        Self(
            STACK_FILES
                .read_blocked_thread(thread, |text| text.contains(" fuse_"))
                .unwrap_or_default(),
        )
    }

    pub fn is_checking_permissions(&self) -> bool {
        self.0.contains(" fuse_permission")
    }

    /// True while the thread searches a directory, or looks up a component before the last.
    pub fn is_walking_path(&self) -> bool {
        self.0.contains(" link_path_walk")
    }

    /// Whether the thread is checking a dentry again. Other lookups hold a lock on their directory.
    pub fn is_revalidating(&self) -> bool {
        self.0.contains(" lookup_fast")
    }

    pub fn is_in_stat(&self) -> bool {
        self.0.contains(" vfs_statx")
    }
}

/// The registers of a thread at the start of a call.
#[derive(PartialEq, Eq)]
pub(crate) struct SystemCall {
    number: libc::c_long,
    /// Six arguments, the stack pointer and the program counter.
    registers: [u64; 8],
}

impl SystemCall {
    pub fn read(thread: ThreadId) -> Option<Self> {
        Self::parse(
            &SYSTEM_CALL_FILES.read_blocked_thread(thread, |text| !text.starts_with("running"))?,
        )
    }

    /// Returns `None` for a 32-bit process, whose calls have other numbers, and for a kernel worker.
    fn parse(text: &str) -> Option<Self> {
        let (number, registers) = text.trim_end().split_once(" 0x")?;
        let registers = registers.split(" 0x").map_while(|text| u64::from_str_radix(text, 16).ok());
        let call = Self {
            number: number.parse().ok()?,
            registers: Vec::from_iter(registers).try_into().ok()?,
        };
        (call.registers[STACK_POINTER_INDEX] > u32::MAX.into()).then_some(call)
    }

    /// Whether the call adds or removes a name. It then searches a directory before it checks any
    /// other permission there.
    pub fn changes_entry(&self) -> bool {
        let has_create_flag = |index: usize| self.registers[index] & libc::O_CREAT as u64 != 0;
        match self.number {
            libc::SYS_openat => has_create_flag(2),
            libc::SYS_mkdirat | libc::SYS_mknodat | libc::SYS_symlinkat | libc::SYS_unlinkat => {
                true
            }
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => has_create_flag(1),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_creat
            | libc::SYS_mkdir
            | libc::SYS_mknod
            | libc::SYS_symlink
            | libc::SYS_unlink
            | libc::SYS_rmdir => true,
            _ => false,
        }
    }

    /// Returns the addresses of the paths that the call resolves, in that order. It returns none for an
    /// unknown call, whose arguments may point to data that must not be sent to a server as names.
    pub fn list_path_addresses(&self) -> Vec<u64> {
        let Self { number, registers: arguments } = *self;
        let indexes: &[usize] = match number {
            libc::SYS_renameat2 | libc::SYS_linkat => &[1, 3],
            libc::SYS_symlinkat => &[2],
            libc::SYS_openat
            | libc::SYS_openat2
            | libc::SYS_statx
            | libc::SYS_newfstatat
            | libc::SYS_mkdirat
            | libc::SYS_mknodat
            | libc::SYS_unlinkat
            | libc::SYS_readlinkat
            | libc::SYS_faccessat
            | libc::SYS_faccessat2
            | libc::SYS_fchmodat
            | libc::SYS_fchownat
            | libc::SYS_utimensat => &[1],
            libc::SYS_chdir
            | libc::SYS_statfs
            | libc::SYS_truncate
            | libc::SYS_execve
            | libc::SYS_getxattr
            | libc::SYS_lgetxattr
            | libc::SYS_setxattr
            | libc::SYS_lsetxattr
            | libc::SYS_listxattr
            | libc::SYS_llistxattr
            | libc::SYS_removexattr
            | libc::SYS_lremovexattr => &[0],
            #[cfg(target_arch = "x86_64")]
            libc::SYS_renameat => &[1, 3],
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename | libc::SYS_link => &[0, 1],
            #[cfg(target_arch = "x86_64")]
            libc::SYS_symlink => &[1],
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open
            | libc::SYS_creat
            | libc::SYS_stat
            | libc::SYS_lstat
            | libc::SYS_mkdir
            | libc::SYS_mknod
            | libc::SYS_unlink
            | libc::SYS_rmdir
            | libc::SYS_readlink
            | libc::SYS_access
            | libc::SYS_chmod
            | libc::SYS_chown
            | libc::SYS_lchown => &[0],
            _ => &[],
        };
        indexes.iter().map(|&index| arguments[index]).collect()
    }
}

/// Reads the string at `address`. It can block while the memory map of `thread` is locked.
pub(crate) fn read_path_argument(thread: ThreadId, address: u64) -> Option<Vec<u8>> {
    let process = Pid::from_raw(thread.0.try_into().ok()?);
    let (mut path, mut chunk) = (Vec::new(), [0; CHUNK_BYTES]);
    while path.len() < libc::PATH_MAX as usize {
        let address = address.checked_add(path.len() as u64)?;
        let bytes = &mut chunk[address as usize % CHUNK_BYTES..];
        let remote = RemoteIoVec { base: address as usize, len: bytes.len() };
        // A chunk is within one page, so it is read whole or not at all.
        process_vm_readv(process, &mut [IoSliceMut::new(bytes)], &[remote]).ok()?;
        let length = bytes.iter().position(|&byte| byte == 0);
        path.extend_from_slice(&bytes[..length.unwrap_or(bytes.len())]);
        if length.is_some() {
            return Some(path);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_path_arguments_of_known_calls_are_read() {
        let list_addresses = |number, stack_pointer: u64| {
            let text =
                format!("{number} 0x3 0x7f00 0x9 0x7f80 0x0 0x0 {stack_pointer:#x} 0x4000\n");
            SystemCall::parse(&text).map(|call| call.list_path_addresses()).unwrap_or_default()
        };
        assert_eq!(list_addresses(libc::SYS_openat, 1 << 46), [0x7f00]);
        assert_eq!(list_addresses(libc::SYS_renameat2, 1 << 46), [0x7f00, 0x7f80]);
        // A core dump walks a path while the registers are still those of the interrupted call.
        assert_eq!(list_addresses(libc::SYS_write, 1 << 46), [0u64; 0]);
        assert_eq!(list_addresses(libc::SYS_openat, 1 << 31), [0u64; 0]);
    }
}
