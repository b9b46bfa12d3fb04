//! Operations on names, and listings.

use std::ffi::{CString, c_int};

use flushline_client::{DirectoryEntry, FinalSymlink, InodeId, Layout, Listing};

use crate::arguments::{
    Array, CAttributes, Output, Text, Xattr, store_attributes, to_kind_bits, to_mode,
};
use crate::calls::{CallResult, Handle, require_pointer, run_call};
use crate::session::{ClientArgument, lock_client};
use crate::targets::{Target, export_inode_call};

#[unsafe(no_mangle)]
extern "C" fn flushline_stat(
    client: ClientArgument,
    path: Text,
    follows_symlink: bool,
    result: Output<CAttributes>,
) -> c_int {
    run_call(async {
        let (client, symlink) = (lock_client(client)?, FinalSymlink::follow_if(follows_symlink));
        Ok(store_attributes(result, client.stat_path(path.as_path()?, symlink).await?))
    })
}

export_inode_call!(
    flushline_lookup,
    flushline_lookup_path,
    look_up_name(name: Text, result: Output<CAttributes>)
);
async fn look_up_name(
    directory: Target<'_>,
    name: Text,
    result: Output<'_, CAttributes>,
) -> CallResult<c_int> {
    let name = name.to_name()?;
    let lookup = directory.run_read(async |client, directory| {
        client.lookup_attributes(directory, name.clone()).await
    });
    Ok(store_attributes(result, lookup.await?))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn flushline_create(
    client: ClientArgument,
    path: Text,
    mode: u32,
    xattrs: Array<Xattr>,
    xattr_count: usize,
    result: Output<CAttributes>,
) -> c_int {
    run_call(async {
        // SAFETY: The header demands `xattr_count` elements.
        let xattrs = unsafe { xattrs.as_slice(xattr_count) }?;
        let xattrs = xattrs.iter().copied().map(Xattr::to_pair).collect::<CallResult<_>>()?;
        let client = lock_client(client)?;
        let create = client.create_file_with_xattrs(path.as_path()?, to_mode(mode), xattrs);
        Ok(store_attributes(result, create.await?.value))
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_mkdir(
    client: ClientArgument,
    path: Text,
    mode: u32,
    stripe_count: u16,
    result: Output<CAttributes>,
) -> c_int {
    run_call(async {
        let (client, path, mode) = (lock_client(client)?, path.as_path()?, to_mode(mode));
        let layout = Layout { stripe_count, first_shard: None };
        let created = match stripe_count {
            0 => client.create_directory(path, mode, None).await?,
            _ => client.create_directory_with_layout(path, mode, layout).await?,
        };
        Ok(store_attributes(result, created.value))
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_symlink(client: ClientArgument, target: Text, path: Text) -> c_int {
    run_call(async {
        lock_client(client)?.create_symlink(target.to_bytes()?, path.as_path()?).await?;
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_link(client: ClientArgument, existing_path: Text, path: Text) -> c_int {
    run_call(async {
        lock_client(client)?.create_hard_link(existing_path.as_path()?, path.as_path()?).await?;
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_rename(
    client: ClientArgument,
    path: Text,
    new_path: Text,
    no_replace: bool,
) -> c_int {
    run_call(async {
        lock_client(client)?.rename_path(path.as_path()?, new_path.as_path()?, no_replace).await?;
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_unlink(client: ClientArgument, path: Text) -> c_int {
    run_call(async { Ok(lock_client(client)?.remove_file(path.as_path()?).await.map(|_| 0)?) })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_rmdir(client: ClientArgument, path: Text) -> c_int {
    run_call(async { Ok(lock_client(client)?.remove_directory(path.as_path()?).await.map(|_| 0)?) })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_unlink_entry(
    client: ClientArgument,
    directory: u64,
    name: Text,
    expected: u64,
) -> c_int {
    run_call(async {
        let client = lock_client(client)?;
        client.unlink_expected(InodeId(directory), name.to_name()?, InodeId(expected)).await?;
        Ok(0)
    })
}

struct OpenListing {
    listing: Listing,
    page: std::vec::IntoIter<DirectoryEntry>,
    last_name: CString,
}

#[repr(C)]
struct Entry {
    name: Text,
    id: u64,
    kind: u32,
}

fn to_c_string(name: &[u8]) -> CString {
    CString::new(name).expect("the service accepts no name with a NUL")
}

export_inode_call!(
    flushline_open_listing,
    flushline_open_listing_path,
    open_listing(result: Output<Box<Handle<OpenListing>>>)
);
async fn open_listing(
    directory: Target<'_>,
    result: Output<'_, Box<Handle<OpenListing>>>,
) -> CallResult<c_int> {
    let result = require_pointer(result)?;
    let listing = directory.run_read(async |client, directory| {
        let (listing, page) = client.start_listing(directory).await?;
        Ok(OpenListing { listing, page: page.into_iter(), last_name: CString::default() })
    });
    result.write(Handle::new(listing.await?));
    Ok(0)
}

#[unsafe(no_mangle)]
extern "C" fn flushline_read_entry(
    listing: Option<&mut Handle<OpenListing>>,
    entry: Output<Entry>,
) -> c_int {
    run_call(async {
        let (listing, entry) = (Handle::get_value_mut(listing)?, require_pointer(entry)?);
        loop {
            if let Some(DirectoryEntry { name, child }) = listing.page.next() {
                listing.last_name = to_c_string(name.as_bytes());
                let name = Text::new(Some(&listing.last_name));
                entry.write(Entry { name, id: child.id.0, kind: to_kind_bits(child.kind) });
                return Ok(1);
            }
            let Some(page) = listing.listing.read_page().await? else { return Ok(0) };
            listing.page = page.into_iter();
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn flushline_close_listing(listing: Option<Box<Handle<OpenListing>>>) {
    _ = Handle::take_value(listing);
}
