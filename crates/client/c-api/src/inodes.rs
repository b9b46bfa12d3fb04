//! Operations by inode id.

use std::ffi::c_int;

use flushline_client::{
    AttributeChanges, FileTime, InodeId, OpenFile, SizeReport, TimeChange, XattrMode,
};

use crate::arguments::{CAttributes, Output, Text, Xattr, copy_result, store_attributes, to_mode};
use crate::calls::{CallError, Handle, require_pointer, run_call};
use crate::session::ClientArgument;

const FIELD_COUNT: usize = 6;

#[unsafe(no_mangle)]
extern "C" fn flushline_getattr(
    client: ClientArgument,
    inode: u64,
    result: Output<CAttributes>,
) -> c_int {
    run_call(async {
        Ok(store_attributes(result, Handle::get_value(client)?.getattr(InodeId(inode)).await?))
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_setattr(
    client: ClientArgument,
    inode: u64,
    fields: u32,
    values: Option<&CAttributes>,
) -> c_int {
    run_call(async {
        let (client, inode, values) =
            (Handle::get_value(client)?, InodeId(inode), require_pointer(values)?);
        if fields >> FIELD_COUNT != 0 {
            let message = format!("fields {fields:#x}: expected a mask of FLUSHLINE_SET_ values");
            return Err(CallError { errno: libc::EINVAL, message });
        }
        let [mode, uid, gid, size, atime, mtime]: [bool; FIELD_COUNT] =
            std::array::from_fn(|index| fields >> index & 1 != 0);
        if size && client.has_data_directory_layout(inode).await? {
            let message =
                "the file's contents are in a data directory; truncate it on a mount with that";
            return Err(CallError { errno: libc::EOPNOTSUPP, message: message.into() });
        }
        let changes = AttributeChanges {
            mode: mode.then(|| to_mode(values.mode)),
            uid: uid.then_some(values.uid),
            gid: gid.then_some(values.gid),
            size: size.then_some(values.size),
            atime: atime.then_some(TimeChange::To(FileTime(values.atime_ns))),
            mtime: mtime.then_some(TimeChange::To(FileTime(values.mtime_ns))),
        };
        Ok(client.setattr(inode, changes).await.map(|_| 0)?)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn flushline_readlink(
    client: ClientArgument,
    inode: u64,
    buffer: *mut u8,
    capacity: usize,
) -> c_int {
    run_call(async {
        let target = Handle::get_value(client)?.readlink(InodeId(inode)).await?;
        // SAFETY: The header demands `capacity` bytes.
        unsafe { copy_result(&target, buffer, capacity) }
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn flushline_getxattr(
    client: ClientArgument,
    inode: u64,
    name: Text,
    buffer: *mut u8,
    capacity: usize,
) -> c_int {
    run_call(async {
        let value = Handle::get_value(client)?.getxattr(InodeId(inode), name.to_bytes()?).await?;
        // SAFETY: The header demands `capacity` bytes.
        unsafe { copy_result(&value, buffer, capacity) }
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn flushline_listxattr(
    client: ClientArgument,
    inode: u64,
    buffer: *mut u8,
    capacity: usize,
) -> c_int {
    run_call(async {
        let names = Handle::get_value(client)?.listxattr(InodeId(inode)).await?;
        let names = Vec::from_iter(names.into_iter().flat_map(|name| name.into_iter().chain([0])));
        // SAFETY: The header demands `capacity` bytes.
        unsafe { copy_result(&names, buffer, capacity) }
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_setxattr(
    client: ClientArgument,
    inode: u64,
    xattr: Option<&Xattr>,
) -> c_int {
    run_call(async {
        let (client, (name, value)) =
            (Handle::get_value(client)?, require_pointer(xattr)?.to_pair()?);
        client.setxattr(InodeId(inode), name, value, XattrMode::CreateOrReplace).await?;
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_removexattr(client: ClientArgument, inode: u64, name: Text) -> c_int {
    run_call(async {
        Handle::get_value(client)?.removexattr(InodeId(inode), name.to_bytes()?).await?;
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_open(
    client: ClientArgument,
    inode: u64,
    access: u8,
    file: Output<Box<Handle<OpenFile>>>,
) -> c_int {
    run_call(async {
        let (client, file) = (Handle::get_value(client)?, require_pointer(file)?);
        file.write(Handle::new(client.open(InodeId(inode), access).await?.value));
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_close(file: Option<Box<Handle<OpenFile>>>) -> c_int {
    run_call(async { Ok(Handle::take_value(file)?.close().await.map(|_| 0)?) })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_report_size(
    client: ClientArgument,
    inode: u64,
    size: u64,
    block_count: u32,
    mtime_ns: i64,
    truncation_count: Option<&mut u64>,
) -> c_int {
    run_call(async {
        let (client, count) = (Handle::get_value(client)?, require_pointer(truncation_count)?);
        let report =
            SizeReport { truncation_count: *count, size, block_count, mtime: FileTime(mtime_ns) };
        let reported = client.report_size(InodeId(inode), report).await?;
        *count = reported.truncation_count;
        Ok(reported.is_applied.into())
    })
}
