//! The types that cross the boundary.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use flushline_client::{Attributes, Errno, FileKind, Name};

use crate::calls::{CallError, CallResult, require_pointer};

/// Where a function stores a result.
pub type Output<'a, T> = Option<&'a mut MaybeUninit<T>>;

/// NULL, or a C string that outlives the call.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Text(pub *const c_char);

impl Text {
    pub fn new(text: Option<&CStr>) -> Self {
        Self(text.map_or(std::ptr::null(), CStr::as_ptr))
    }

    pub fn find_bytes(&self) -> Option<&[u8]> {
        // SAFETY: The header demands a terminated string.
        (!self.0.is_null()).then(|| unsafe { CStr::from_ptr(self.0) }.to_bytes())
    }

    pub fn to_bytes(self) -> CallResult<Bytes> {
        require_pointer(self.find_bytes()).map(Bytes::copy_from_slice)
    }

    pub fn to_name(self) -> CallResult<Name> {
        Ok(Name::new(require_pointer(self.find_bytes())?)?)
    }

    pub fn as_path(&self) -> CallResult<&Path> {
        Ok(OsStr::from_bytes(require_pointer(self.find_bytes())?).as_ref())
    }
}

/// The start of an array that outlives the call, or NULL if that is empty.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Array<T>(pub *const T);

impl<T> Array<T> {
    /// # Safety
    /// The array must have `length` elements.
    pub unsafe fn as_slice(&self, length: usize) -> CallResult<&[T]> {
        if length == 0 {
            return Ok(&[]);
        }
        require_pointer((!self.0.is_null()).then_some(()))?;
        // SAFETY: The caller guarantees the length.
        Ok(unsafe { std::slice::from_raw_parts(self.0, length) })
    }
}

/// NULL, or writable memory of the caller.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Buffer(pub *mut u8);

impl Buffer {
    /// Copies `value` to the buffer unless `capacity` is 0, and returns its size.
    ///
    /// # Safety
    /// The buffer must be NULL or have `capacity` bytes.
    pub unsafe fn copy_result(self, value: &[u8], capacity: usize) -> CallResult<c_int> {
        if capacity > 0 {
            require_pointer((!self.0.is_null()).then_some(()))?;
            if value.len() > capacity {
                return Err(CallError::from(Errno::ERANGE));
            }
            // SAFETY: The value fits, and is not in the caller's memory.
            unsafe { self.0.copy_from_nonoverlapping(value.as_ptr(), value.len()) };
        }
        Ok(value.len() as c_int)
    }
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct Xattr {
    pub name: Text,
    pub value: Array<u8>,
    pub value_size: usize,
}

impl Xattr {
    pub fn to_pair(self) -> CallResult<(Bytes, Bytes)> {
        // SAFETY: The header demands `value_size` bytes.
        let value = unsafe { self.value.as_slice(self.value_size) }?;
        Ok((self.name.to_bytes()?, Bytes::copy_from_slice(value)))
    }
}

#[derive(Default)]
#[repr(C)]
pub struct CAttributes {
    pub id: u64,
    pub size: u64,
    pub atime_ns: i64,
    pub mtime_ns: i64,
    pub ctime_ns: i64,
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    pub link_count: u32,
    pub device: u32,
    pub block_count: u32,
    pub has_acl: u8,
}

pub fn to_kind_bits(kind: FileKind) -> u32 {
    match kind {
        FileKind::File => libc::S_IFREG,
        FileKind::Directory => libc::S_IFDIR,
        FileKind::Symlink => libc::S_IFLNK,
        FileKind::Fifo => libc::S_IFIFO,
        FileKind::Socket => libc::S_IFSOCK,
        FileKind::CharacterDevice => libc::S_IFCHR,
        FileKind::BlockDevice => libc::S_IFBLK,
    }
}

/// Drops the kind.
pub fn to_mode(mode: u32) -> u16 {
    (mode & 0o7777) as u16
}

impl From<Attributes> for CAttributes {
    fn from(attributes: Attributes) -> Self {
        let Attributes { id, kind, uid, gid, link_count, size, atime, mtime, ctime, .. } =
            attributes;
        Self {
            id: id.0,
            size,
            atime_ns: atime.0,
            mtime_ns: mtime.0,
            ctime_ns: ctime.0,
            mode: to_kind_bits(kind) | u32::from(attributes.unix_mode()),
            uid,
            gid,
            link_count,
            device: attributes.device_number(),
            block_count: attributes.block_count(),
            has_acl: attributes.has_acl().into(),
        }
    }
}

/// Stores `attributes` unless `result` is NULL, and returns 0.
pub fn store_attributes(result: Output<CAttributes>, attributes: Attributes) -> c_int {
    if let Some(result) = result {
        result.write(attributes.into());
    }
    0
}
