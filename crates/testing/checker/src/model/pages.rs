//! Lists a directory through a layer of changes.

use std::borrow::Borrow;

use flushline_protocol::{Child, DirectoryEntry, Name};

/// Returns the first `limit` of `entries` after `changes`. Both are in the order of their names.
pub(crate) fn build_page(
    entries: impl Iterator<Item = DirectoryEntry>,
    changes: impl Iterator<Item = (impl Borrow<Name>, Option<Child>)>,
    limit: usize,
) -> Vec<DirectoryEntry> {
    let (mut entries, mut page) = (entries.peekable(), Vec::with_capacity(limit));
    for (name, child) in changes {
        let name = name.borrow();
        let preceding = std::iter::from_fn(|| entries.next_if(|entry| entry.name < *name));
        page.extend(preceding.take(limit - page.len()));
        if page.len() == limit {
            return page;
        }
        entries.next_if(|entry| entry.name == *name);
        page.extend(child.map(|child| DirectoryEntry { name: name.clone(), child }));
    }
    page.extend(entries.take(limit - page.len()));
    page
}

/// Yields every entry after `after`. `list_page` returns up to `page_size` entries after a name.
pub(super) fn iterate_pages(
    after: Option<&Name>,
    page_size: usize,
    list_page: impl Fn(Option<&Name>) -> Vec<DirectoryEntry>,
) -> impl Iterator<Item = DirectoryEntry> {
    let mut cursor = Some(after.cloned());
    let pages = std::iter::from_fn(move || {
        let page = list_page(cursor.take()?.as_ref());
        cursor = page.get(page_size - 1).map(|last| Some(last.name.clone()));
        Some(page)
    });
    pages.flatten()
}
