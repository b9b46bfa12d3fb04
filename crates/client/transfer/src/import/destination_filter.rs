//! Keeps an import from copying its own destination, which an export that is still running can list.

use super::marker::{DESTINATION_REASON, Marker};
use crate::{Entry, EntryContent};

pub(super) struct DestinationFilter<'a> {
    marker: &'a Marker,
    /// Each path of the destination in the listing, with a final slash. A rename can add another.
    prefixes: Vec<Vec<u8>>,
}

impl<'a> DestinationFilter<'a> {
    pub fn new(marker: &'a Marker) -> Self {
        Self { marker, prefixes: Vec::new() }
    }

    /// Replaces the destination by an omission, and removes the entries below it.
    pub fn filter_chunk(&mut self, mut entries: Vec<Entry>) -> Vec<Entry> {
        entries.retain_mut(|entry| {
            if self.is_below_destination(&entry.path) {
                return false;
            }
            let reason = match &entry.content {
                EntryContent::Inode { inode, .. }
                    if entry.is_directory()
                        && !entry.path.is_empty()
                        && self.marker.is_on_directory(inode) =>
                {
                    self.prefixes.push([&entry.path[..], b"/"].concat());
                    DESTINATION_REASON
                }
                EntryContent::HardLink(target) if self.is_below_destination(target) => {
                    "its target is omitted"
                }
                _ => return true,
            };
            entry.content = EntryContent::Omission(reason.to_owned());
            true
        });
        entries
    }

    fn is_below_destination(&self, path: &[u8]) -> bool {
        self.prefixes.iter().any(|prefix| path.starts_with(prefix))
    }
}
