//! Operations on an inode.

use std::ffi::c_int;

use flushline_client::{
    AttributeChanges, FileTime, InodeId, OpenFile, SizeReport, TimeChange, XattrMode,
};

use crate::arguments::{Buffer, CAttributes, Output, Text, Xattr, store_attributes, to_mode};
use crate::calls::{CallError, CallResult, Handle, require_pointer, run_call};
use crate::session::{ClientArgument, lock_client};
use crate::targets::{Target, export_inode_call};

const FIELD_COUNT: usize = 6;

/// It is `None` after `flushline_release`.
type File = Handle<Option<OpenFile>>;

#[unsafe(no_mangle)]
extern "C" fn flushline_getattr(
    client: ClientArgument,
    inode: u64,
    result: Output<CAttributes>,
) -> c_int {
    run_call(async {
        Ok(store_attributes(result, lock_client(client)?.getattr(InodeId(inode)).await?))
    })
}

export_inode_call!(
    flushline_setattr,
    flushline_setattr_path,
    set_attributes(fields: u32, values: Option<&CAttributes>)
);
async fn set_attributes(
    target: Target<'_>,
    fields: u32,
    values: Option<&CAttributes>,
) -> CallResult<c_int> {
    let values = require_pointer(values)?;
    if fields >> FIELD_COUNT != 0 {
        let message = format!("fields {fields:#x}: expected a mask of FLUSHLINE_SET_ values");
        return Err(CallError { errno: libc::EINVAL, message });
    }
    let [mode, uid, gid, size, atime, mtime]: [bool; FIELD_COUNT] =
        std::array::from_fn(|index| fields >> index & 1 != 0);
    let changes = AttributeChanges {
        mode: mode.then(|| to_mode(values.mode)),
        uid: uid.then_some(values.uid),
        gid: gid.then_some(values.gid),
        size: size.then_some(values.size),
        atime: atime.then_some(TimeChange::To(FileTime(values.atime_ns))),
        mtime: mtime.then_some(TimeChange::To(FileTime(values.mtime_ns))),
    };
    let mutation = target.run_mutation(async |client, inode| {
        if size && client.has_data_directory_layout(inode).await? {
            return Ok(None);
        }
        client.setattr(inode, changes).await.map(Some)
    });
    mutation.await?.map(|_| 0).ok_or_else(|| {
        let message =
            "the file's contents are in a data directory; truncate it on a mount with that";
        CallError { errno: libc::EOPNOTSUPP, message: message.into() }
    })
}

export_inode_call!(
    flushline_readlink,
    flushline_readlink_path,
    read_symlink(buffer: Buffer, capacity: usize)
);
async fn read_symlink(target: Target<'_>, buffer: Buffer, capacity: usize) -> CallResult<c_int> {
    let target = target.without_following();
    let value = target.run_read(async |client, inode| client.readlink(inode).await).await?;
    // SAFETY: The header demands `capacity` bytes.
    unsafe { buffer.copy_result(&value, capacity) }
}

export_inode_call!(
    flushline_getxattr,
    flushline_getxattr_path,
    get_xattr(name: Text, buffer: Buffer, capacity: usize)
);
async fn get_xattr(
    target: Target<'_>,
    name: Text,
    buffer: Buffer,
    capacity: usize,
) -> CallResult<c_int> {
    let name = name.to_bytes()?;
    let read = target.run_read(async |client, inode| client.getxattr(inode, name.clone()).await);
    let value = read.await?;
    // SAFETY: The header demands `capacity` bytes.
    unsafe { buffer.copy_result(&value, capacity) }
}

export_inode_call!(
    flushline_listxattr,
    flushline_listxattr_path,
    list_xattrs(buffer: Buffer, capacity: usize)
);
async fn list_xattrs(target: Target<'_>, buffer: Buffer, capacity: usize) -> CallResult<c_int> {
    let names = target.run_read(async |client, inode| client.listxattr(inode).await).await?;
    let names = Vec::from_iter(names.into_iter().flat_map(|name| name.into_iter().chain([0])));
    // SAFETY: The header demands `capacity` bytes.
    unsafe { buffer.copy_result(&names, capacity) }
}

export_inode_call!(flushline_setxattr, flushline_setxattr_path, set_xattr(xattr: Option<&Xattr>));
async fn set_xattr(target: Target<'_>, xattr: Option<&Xattr>) -> CallResult<c_int> {
    let (name, value) = require_pointer(xattr)?.to_pair()?;
    let mutation = target.run_mutation(async |client, inode| {
        client.setxattr(inode, name.clone(), value.clone(), XattrMode::CreateOrReplace).await
    });
    mutation.await.map(|_| 0)
}

export_inode_call!(flushline_removexattr, flushline_removexattr_path, remove_xattr(name: Text));
async fn remove_xattr(target: Target<'_>, name: Text) -> CallResult<c_int> {
    let name = name.to_bytes()?;
    let mutation =
        target.run_mutation(async |client, inode| client.removexattr(inode, name.clone()).await);
    mutation.await.map(|_| 0)
}

export_inode_call!(
    flushline_open,
    flushline_open_path,
    open_file(access: u8, file: Output<Box<File>>)
);
async fn open_file(
    target: Target<'_>,
    access: u8,
    file: Output<'_, Box<File>>,
) -> CallResult<c_int> {
    let file = require_pointer(file)?;
    let opened = target.run_mutation(async |client, inode| client.open(inode, access).await);
    file.write(Handle::new(Some(opened.await?.value)));
    Ok(0)
}

#[unsafe(no_mangle)]
extern "C" fn flushline_get_file_id(file: Option<&File>, inode: Output<u64>) -> c_int {
    run_call(async {
        let file = Handle::get_value(file)?.as_ref().ok_or(flushline_client::Errno::EBADF)?;
        require_pointer(inode)?.write(file.inode().0);
        Ok(0)
    })
}

async fn close_file(file: Option<OpenFile>) -> CallResult<c_int> {
    if let Some(file) = file {
        file.close().await?;
    }
    Ok(0)
}

#[unsafe(no_mangle)]
extern "C" fn flushline_release(file: Option<&mut File>) -> c_int {
    run_call(async { close_file(Handle::get_value_mut(file)?.take()).await })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_close(file: Option<Box<File>>) -> c_int {
    run_call(async { close_file(Handle::take_value(file)?).await })
}

export_inode_call!(
    flushline_report_size,
    flushline_report_size_path,
    report_size(size: u64, block_count: u32, mtime_ns: i64, truncation_count: Option<&mut u64>)
);
async fn report_size(
    target: Target<'_>,
    size: u64,
    block_count: u32,
    mtime_ns: i64,
    truncation_count: Option<&mut u64>,
) -> CallResult<c_int> {
    let count = require_pointer(truncation_count)?;
    let report =
        SizeReport { truncation_count: *count, size, block_count, mtime: FileTime(mtime_ns) };
    let mutation =
        target.run_mutation(async |client, inode| client.report_size(inode, report).await);
    let reported = mutation.await?;
    *count = reported.truncation_count;
    Ok(reported.is_applied.into())
}
