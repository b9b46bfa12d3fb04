//! Lists a tree depth first, with the names of each directory in byte order, while it reads ahead.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use flushline_client::{Child, Client, Errno, Error, FileKind, FinalSymlink, InodeId, Name};
use flushline_protocol::{Inode, MAX_PAGE_ENTRIES};
use futures_util::future::{try_join, try_join_all};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::entry::{join_path, quote_path};
use crate::import::MARKER_XATTR;
use crate::tree::LinkTracker;
use crate::{Entry, TransferError};

/// On each level of the tree, the first pages of this many further subdirectories are read ahead.
const READ_AHEAD_DIRECTORIES: usize = 64;
const MAX_PENDING_ENTRIES: usize = 4 * MAX_PAGE_ENTRIES as usize;

#[derive(Default)]
struct Page {
    entries: VecDeque<(Name, Box<Inode>)>,
    /// The name after which the next page starts, if there is one.
    cursor: Option<Name>,
}

type PageTask = JoinHandle<Result<Page, Error>>;

/// A page of a directory on the path from the root to the current entry.
struct Frame {
    path: Vec<u8>,
    id: InodeId,
    entries: VecDeque<(Name, Box<Inode>)>,
    unrequested_directories: VecDeque<InodeId>,
    first_pages: VecDeque<PageTask>,
    next_page: Option<PageTask>,
}

#[derive(Clone)]
struct PageReader {
    client: Client,
    permits: Arc<Semaphore>,
}

/// Passes the directory `path` and everything below it to `emit`. It omits what is removed meanwhile.
/// It needs a Tokio runtime.
pub async fn export_tree(
    client: &Client,
    path: &Path,
    mut emit: impl FnMut(Entry) -> std::io::Result<()>,
) -> Result<(), TransferError> {
    let fail = |error| TransferError::from_operation(path.display(), error);
    let root = client.resolve_path(path, FinalSymlink::Follow).await.map_err(fail)?;
    if root.kind != FileKind::Directory {
        return Err(fail(Errno::ENOTDIR.into()));
    }
    let mut inode = read_inode(client, root).await.map_err(fail)?;
    inode.xattrs.remove(MARKER_XATTR.as_bytes());
    let mut links = LinkTracker::new();
    emit(links.build_entry(root.id, Vec::new(), inode))?;

    let reader =
        PageReader { client: client.clone(), permits: Semaphore::new(MAX_PENDING_ENTRIES).into() };
    let mut stack =
        vec![reader.open_frame(Vec::new(), root.id, reader.spawn_read(root.id, None)).await?];
    while let Some(frame) = stack.last_mut() {
        while frame.first_pages.len() < READ_AHEAD_DIRECTORIES
            && let Some(id) = frame.unrequested_directories.pop_front()
        {
            frame.first_pages.push_back(reader.spawn_read(id, None));
        }
        if let Some((name, inode)) = frame.entries.pop_front() {
            let (path, id) = (join_path(&frame.path, name.as_bytes()), inode.attributes.id);
            let is_directory = inode.attributes.kind == FileKind::Directory;
            emit(links.build_entry(id, path.clone(), inode))?;
            if is_directory {
                let task =
                    frame.first_pages.pop_front().expect("the next subdirectory is requested");
                stack.push(reader.open_frame(path, id, task).await?);
            }
        } else if let Some(Frame { path, id, next_page: Some(task), .. }) = stack.pop() {
            stack.push(reader.open_frame(path, id, task).await?);
        }
    }
    Ok(())
}

impl PageReader {
    async fn open_frame(
        &self,
        path: Vec<u8>,
        id: InodeId,
        task: PageTask,
    ) -> Result<Frame, TransferError> {
        let page = task.await.expect("the task panicked");
        let Page { entries, cursor } =
            page.map_err(|error| TransferError::from_operation(quote_path(&path), error))?;
        let attributes = entries.iter().map(|(_, inode)| &inode.attributes);
        let directories = attributes.filter(|it| it.kind == FileKind::Directory).map(|it| it.id);
        Ok(Frame {
            path,
            id,
            unrequested_directories: directories.collect(),
            entries,
            first_pages: VecDeque::new(),
            next_page: cursor.map(|name| self.spawn_read(id, Some(name))),
        })
    }

    fn spawn_read(&self, directory: InodeId, after: Option<Name>) -> PageTask {
        tokio::spawn(self.clone().read_page(directory, after))
    }

    async fn read_page(self, directory: InodeId, after: Option<Name>) -> Result<Page, Error> {
        let page = self.client.readdir(directory, after, MAX_PAGE_ENTRIES).await;
        let Some(page) = ignore_removal(page)? else { return Ok(Page::default()) };
        let cursor = page.entries.last().filter(|_| !page.is_last).map(|entry| entry.name.clone());
        let _permits = self.permits.acquire_many(page.entries.len() as u32).await;
        let client = &self.client;
        let reads = page.entries.into_iter().map(|entry| async move {
            let inode = ignore_removal(read_inode(client, entry.child).await)?;
            Ok::<_, Error>(inode.map(|inode| (entry.name, inode)))
        });
        Ok(Page { entries: try_join_all(reads).await?.into_iter().flatten().collect(), cursor })
    }
}

async fn read_inode(client: &Client, Child { id, kind }: Child) -> Result<Box<Inode>, Error> {
    let (attributes, names) = try_join(client.getattr(id), client.listxattr(id)).await?;
    let mut inode = Box::new(Inode::from(attributes));
    if kind == FileKind::Symlink {
        inode.symlink_target = client.readlink(id).await?;
    }
    for name in names {
        let value = ignore_removal(client.getxattr(id, name.clone()).await)?;
        inode.xattrs.extend(value.map(|value| (name, value)));
    }
    Ok(inode)
}

fn ignore_removal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Errno(Errno::ENOENT | Errno::ENODATA)) => Ok(None),
        result => result.map(Some),
    }
}
