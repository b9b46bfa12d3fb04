//! Lists a tree depth first, with the names of each directory in byte order, while it reads ahead.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;

use flushline_client::{
    Attributes, Child, Client, EncodedAcls, Errno, Error, FileKind, FinalSymlink, InodeId, Name,
    Permissions,
};
use flushline_protocol::{
    ACCESS_ACL_XATTR, ACL_XATTRS, DEFAULT_ACL_XATTR, Inode, LAYOUT_XATTR, MAX_PAGE_ENTRIES,
    PROJECT_XATTR,
};
use futures_util::StreamExt;
use futures_util::future::{LocalBoxFuture, try_join, try_join_all};
use futures_util::stream::FuturesUnordered;
use tokio::sync::Semaphore;

use crate::entry::{join_path, quote_path};
use crate::flow_control::{RequestWindow, retry_refused_call};
use crate::link_tracker::LinkTracker;
use crate::{Entry, TransferError};

const MAX_PENDING_PAGES: usize = 256;
/// Most directories are small, and a page takes its whole limit from the window.
const FIRST_PAGE_ENTRIES: u32 = 64;
const MIN_WINDOW_ENTRIES: usize = 4096;
/// Beyond this many unconsumed entries, no page is read ahead.
const MAX_BUFFERED_ENTRIES: usize = 1 << 20;
const MAX_PENDING_ENTRIES: usize = 4 * MAX_PAGE_ENTRIES as usize;
/// For an inode whose permissions change while it is read.
const MAX_READ_ATTEMPTS: usize = 16;

#[derive(Default)]
struct Page {
    entries: VecDeque<(Name, Box<Inode>)>,
    /// The name after which the next page starts, if there is one.
    cursor: Option<Name>,
}

/// The page number and entry index of each ancestor, and then the number of the page itself. Pages
/// are consumed in the order of their keys.
type PageKey = Vec<usize>;

/// A page of a directory on the path from the root to the current entry.
struct Frame {
    path: Vec<u8>,
    page: Page,
}

/// Always requests the known pages that are needed first, whichever directories they are in.
struct PageReader<'a> {
    client: &'a Client,
    permits: &'a Semaphore,
    /// The directory of each page, and the name after which it starts.
    unrequested: BTreeMap<PageKey, (InodeId, Option<Name>)>,
    requests: FuturesUnordered<LocalBoxFuture<'a, (PageKey, InodeId, PageResult)>>,
    /// Every known page that is not consumed, with its result once that has arrived.
    pages: BTreeMap<PageKey, Option<PageResult>>,
    buffered_count: usize,
    /// In entries.
    window: RequestWindow,
}

/// An error has the name of the entry that caused it, unless the directory did.
type PageResult = Result<Page, (Option<Name>, Error)>;

/// Passes the directory `path` and everything below it to `emit`. It omits what is removed meanwhile.
/// It needs a Tokio runtime.
pub async fn export_tree(
    client: &Client,
    path: &Path,
    mut emit: impl FnMut(Entry) -> std::io::Result<()>,
) -> Result<(), TransferError> {
    let fail = |error| TransferError::from_operation(path.display(), error);
    let read_root = client.call_on_path(path, FinalSymlink::Follow, |client, id| async move {
        match client.getattr(id).await?.kind {
            kind @ FileKind::Directory => read_inode(&client, Child { id, kind }).await,
            _ => Err(Errno::ENOTDIR.into()),
        }
    });
    let inode = read_root.await.map_err(fail)?;
    let (root_id, mut links) = (inode.attributes.id, LinkTracker::new());
    emit(links.build_entry(root_id, Vec::new(), inode)?)?;

    let permits = Semaphore::new(MAX_PENDING_ENTRIES);
    let mut reader = PageReader::new(client, &permits, root_id);
    let mut stack = vec![reader.read_next_frame(Vec::new()).await?];
    while let Some(frame) = stack.last_mut() {
        if let Some((name, mut inode)) = frame.page.entries.pop_front() {
            let path = join_path(&frame.path, name.as_bytes());
            let Attributes { id, kind, size, .. } = inode.attributes;
            if kind == FileKind::Directory {
                let frame = reader.read_next_frame(path.clone()).await?;
                // It may have become the destination of this listing, whose import needs to see its marker.
                if size == 0 && !frame.page.entries.is_empty() {
                    let result =
                        retry_refused_call(|| read_inode(client, Child { id, kind })).await;
                    let fail = |error| TransferError::from_operation(quote_path(&path), error);
                    inode = ignore_removal(result).map_err(fail)?.unwrap_or(inode);
                }
                stack.push(frame);
            }
            emit(links.build_entry(id, path, inode)?)?;
        } else if let Some(Frame { path, page: Page { cursor: Some(_), .. } }) = stack.pop() {
            stack.push(reader.read_next_frame(path).await?);
        }
    }
    Ok(())
}

impl<'a> PageReader<'a> {
    fn new(client: &'a Client, permits: &'a Semaphore, root: InodeId) -> Self {
        let (unrequested, requests, pages) = Default::default();
        let window = RequestWindow::new(MIN_WINDOW_ENTRIES);
        let mut reader =
            Self { client, permits, unrequested, requests, pages, buffered_count: 0, window };
        reader.add_page(vec![0], root, None);
        reader
    }

    /// Returns the next page in listing order, which belongs to the directory `path`.
    async fn read_next_frame(&mut self, path: Vec<u8>) -> Result<Frame, TransferError> {
        let result = loop {
            self.start_requests();
            let mut first = self.pages.first_entry().expect("an earlier page has named this one");
            if let Some(result) = first.get_mut().take() {
                first.remove();
                break result;
            }
            let (key, directory, result) =
                self.requests.next().await.expect("the first page is requested");
            let entry_count = result.as_ref().map_or(0, |page| page.entries.len());
            self.window.finish_request(get_page_limit(&key) as usize, entry_count);
            if let Ok(page) = &result {
                self.add_successors(&key, directory, page);
            }
            self.pages.insert(key, Some(result));
        };
        let page = result.map_err(|(name, error)| {
            let path = name.map_or(path.clone(), |name| join_path(&path, name.as_bytes()));
            TransferError::from_operation(quote_path(&path), error)
        })?;
        self.buffered_count -= page.entries.len();
        Ok(Frame { path, page })
    }

    fn start_requests(&mut self) {
        let limit = if self.buffered_count < MAX_BUFFERED_ENTRIES { MAX_PENDING_PAGES } else { 1 };
        while self.requests.len() < limit
            && self.window.has_capacity()
            && let Some((key, (directory, after))) = self.unrequested.pop_first()
        {
            let page_limit = get_page_limit(&key);
            self.window.start_request(page_limit as usize);
            let request = read_page(self.client, self.permits, directory, after, page_limit);
            self.requests.push(Box::pin(async move { (key, directory, request.await) }));
        }
    }

    fn add_successors(&mut self, key: &[usize], directory: InodeId, page: &Page) {
        self.buffered_count += page.entries.len();
        for (index, (_, inode)) in page.entries.iter().enumerate() {
            if inode.attributes.kind == FileKind::Directory {
                self.add_page([key, &[index, 0]].concat(), inode.attributes.id, None);
            }
        }
        if let (Some(cursor), [ancestors @ .., page_number]) = (&page.cursor, key) {
            self.add_page(
                [ancestors, &[page_number + 1]].concat(),
                directory,
                Some(cursor.clone()),
            );
        }
    }

    fn add_page(&mut self, key: PageKey, directory: InodeId, after: Option<Name>) {
        self.pages.insert(key.clone(), None);
        self.unrequested.insert(key, (directory, after));
    }
}

fn get_page_limit(key: &[usize]) -> u32 {
    if key.last() == Some(&0) { FIRST_PAGE_ENTRIES } else { MAX_PAGE_ENTRIES }
}

async fn read_page(
    client: &Client,
    permits: &Semaphore,
    directory: InodeId,
    after: Option<Name>,
    limit: u32,
) -> PageResult {
    let page = retry_refused_call(|| client.readdir(directory, after.clone(), limit)).await;
    let Some(page) = ignore_removal(page).map_err(|error| (None, error))? else {
        return Ok(Page::default());
    };
    let cursor = page.entries.last().filter(|_| !page.is_last).map(|entry| entry.name.clone());
    let _permits = permits.acquire_many(page.entries.len() as u32).await;
    let reads = page.entries.into_iter().map(|entry| async move {
        let read_entry =
            || client.call_on_entry(directory, &entry, |child| read_inode(client, child));
        match ignore_removal(retry_refused_call(read_entry).await) {
            Ok(inode) => Ok(inode.map(|inode| (entry.name, inode))),
            Err(error) => Err((Some(entry.name), error)),
        }
    });
    Ok(Page { entries: try_join_all(reads).await?.into_iter().flatten().collect(), cursor })
}

/// The mode, the owner and the ACLs of the result are those of one state. It is read again if they have changed
/// since the read of the attributes, so that no other extended attribute gets permissions that it never had.
async fn read_inode(client: &Client, child: Child) -> Result<Box<Inode>, Error> {
    let mut attempt_count = 0;
    loop {
        let mut inode = read_inode_without_acls(client, child).await?;
        // A layout never changes.
        if !inode.attributes.has_acl() && inode.xattrs.keys().all(|name| name == LAYOUT_XATTR) {
            return Ok(inode);
        }
        let EncodedAcls { permissions, access, default } = client.get_acls(child.id).await?;
        attempt_count += 1;
        if permissions == inode.attributes.into() || attempt_count == MAX_READ_ATTEMPTS {
            let Permissions { mode, uid, gid, .. } = permissions;
            inode.attributes = Attributes { mode, uid, gid, ..inode.attributes };
            let acls = [(ACCESS_ACL_XATTR.into(), access), (DEFAULT_ACL_XATTR.into(), default)];
            inode.xattrs.extend(acls.into_iter().filter(|(_, value)| !value.is_empty()));
            return Ok(inode);
        }
    }
}

async fn read_inode_without_acls(
    client: &Client,
    Child { id, kind }: Child,
) -> Result<Box<Inode>, Error> {
    let (attributes, names) = match kind {
        // In this order, the entries that an import has added come with its marker.
        FileKind::Directory => (client.getattr(id).await?, client.listxattr(id).await?),
        _ => try_join(client.getattr(id), client.listxattr(id)).await?,
    };
    let mut inode = Box::new(Inode::from(attributes));
    if attributes.kind == FileKind::Symlink {
        inode.symlink_target = client.readlink(id).await?;
    }
    // A project belongs to the location of an inode, and no import keeps it.
    let is_omitted = |name: &[u8]| name == PROJECT_XATTR || ACL_XATTRS.contains(&name);
    for name in names.into_iter().filter(|name| !is_omitted(name)) {
        match client.getxattr(id, name.clone()).await {
            Err(Error::Errno(Errno::ENODATA)) => {}
            result => _ = inode.xattrs.insert(name, result?),
        }
    }
    Ok(inode)
}

fn ignore_removal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Errno(Errno::ENOENT)) => Ok(None),
        result => result.map(Some),
    }
}
