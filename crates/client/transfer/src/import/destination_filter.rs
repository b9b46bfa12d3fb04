//! Keeps an import from copying its own destination, which an export that is still running can list.

use super::marker::{DESTINATION_REASON, Marker};
use crate::source::ChunkReceiver;
use crate::{Entry, EntryContent, TransferError};

pub(super) struct FilteredReader {
    chunks: ChunkReceiver,
    pub is_finished: bool,
    /// Each path of the destination in the listing, with a final slash. A rename can add another.
    prefixes: Vec<Vec<u8>>,
}

impl FilteredReader {
    pub fn new(chunks: ChunkReceiver) -> Self {
        Self { chunks, is_finished: false, prefixes: Vec::new() }
    }

    pub async fn receive_chunk(&mut self) -> Result<Vec<Entry>, TransferError> {
        let chunk = self.chunks.recv().await.expect("the reader thread panicked")?;
        self.is_finished = chunk.is_empty();
        Ok(chunk)
    }

    /// Replaces the entries of `first_chunk` that an earlier attempt has created by as many later ones,
    /// so that the chunk resembles that attempt's.
    pub async fn replace_destination(
        &mut self,
        earlier_marker: &Marker,
        first_chunk: Vec<Entry>,
    ) -> Result<Vec<Entry>, TransferError> {
        let entry_count = first_chunk.len();
        let mut entries = self.filter_chunk(earlier_marker, first_chunk);
        while entries.len() < entry_count && !self.is_finished {
            let chunk = self.receive_chunk().await?;
            entries.extend(self.filter_chunk(earlier_marker, chunk));
        }
        Ok(entries)
    }

    /// Replaces the directory that has `marker` by an omission, and removes the entries below it.
    pub fn filter_chunk(&mut self, marker: &Marker, mut entries: Vec<Entry>) -> Vec<Entry> {
        entries.retain_mut(|entry| {
            if self.is_below_destination(&entry.path) {
                return false;
            }
            let reason = match &entry.content {
                EntryContent::Inode { inode, .. }
                    if entry.is_directory()
                        && !entry.path.is_empty()
                        && marker.is_on_directory(inode) =>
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
