//! Merges sorted cursors, comparing few keys.
//!
//! The names of a directory share long prefixes, so most comparisons of whole keys would repeat earlier ones.
//! The queue keeps how many bytes each key shares with its predecessor. Of two keys that follow the same key,
//! the one that shares more with it is smaller, and only equal lengths need a look at the bytes.

use std::cmp::Reverse;
use std::ops::ControlFlow;

use crate::batch::Write;
use crate::block::BlockCursor;
use crate::key::count_shared_bytes;
use crate::memtable::MemtableCursor;

/// `R` provides the later blocks of a run.
pub enum Cursor<'a, R> {
    Memtable(MemtableCursor<'a>),
    Run(BlockCursor, R),
}

impl<R> Cursor<'_, R> {
    #[inline(always)]
    fn key(&self) -> &[u8] {
        match self {
            Self::Memtable(cursor) => cursor.key,
            Self::Run(block, _) => block.key(),
        }
    }

    #[inline(always)]
    fn get_record(&self) -> Write<'_> {
        match self {
            Self::Memtable(cursor) => (cursor.key, cursor.value),
            Self::Run(block, _) => (block.key(), block.value()),
        }
    }
}

#[derive(Clone, Copy)]
struct QueueItem {
    cursor_index: usize,
    /// What the cursor's key shares with that of the next item, or else with the last key that left the queue.
    shared_length: usize,
}

/// Implements [`crate::merge::Merge::visit_records`] on `cursors`, which are ordered newest first and are not
/// below `next_key`. `visit` also gets the length that the key shares with the previous one, or 0 for the first.
/// `advance_run` is called if a block has no valid next record, and returns false at the end of its run.
#[inline(always)]
pub fn merge_cursors<R, E>(
    mut cursors: Vec<Cursor<'_, R>>,
    next_key: &mut Vec<u8>,
    mut advance_run: impl FnMut(&mut BlockCursor, &mut R) -> Result<bool, E>,
    mut visit: impl FnMut(Write, usize) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, E> {
    let (mut queue, mut is_first) = (build_queue(&cursors), true);
    while let Some(&QueueItem { cursor_index, shared_length }) = queue.last() {
        let cursor = &mut cursors[cursor_index];
        let (key, value) = cursor.get_record();
        // A key that shares all its bytes with the previous one equals it.
        let is_new = std::mem::take(&mut is_first) || shared_length < key.len();
        if is_new && visit((key, value), shared_length).is_break() {
            set_successor(next_key, key);
            return Ok(ControlFlow::Break(()));
        }
        let shared_length = match cursor {
            Cursor::Memtable(cursor) => {
                let previous = cursor.key;
                cursor.advance().then(|| count_shared_bytes(previous, cursor.key))
            }
            Cursor::Run(block, _) => block.advance_and_compare().unwrap_or(None),
        };
        let shared_length = match shared_length {
            None => leave_block(cursor, next_key, &mut advance_run)?,
            length => length,
        };
        match shared_length {
            Some(length) => reinsert_last(&mut queue, &cursors, length),
            None => _ = queue.pop(),
        }
    }
    Ok(ControlFlow::Continue(()))
}

/// The last item has the smallest key, and is the newest with that key.
fn build_queue<R>(cursors: &[Cursor<'_, R>]) -> Vec<QueueItem> {
    let mut indexes = Vec::from_iter(0..cursors.len());
    indexes.sort_unstable_by_key(|&index| Reverse((cursors[index].key(), index)));
    let items = indexes.iter().enumerate().map(|(rank, &cursor_index)| {
        let smaller = indexes.get(rank + 1).map_or(&[][..], |index| cursors[*index].key());
        QueueItem {
            cursor_index,
            shared_length: count_shared_bytes(cursors[cursor_index].key(), smaller),
        }
    });
    items.collect()
}

fn set_successor(next_key: &mut Vec<u8>, key: &[u8]) {
    key.clone_into(next_key);
    next_key.push(0);
}

/// Handles a cursor that cannot advance by itself, and so is still on the last visited key.
#[cold]
fn leave_block<R, E>(
    cursor: &mut Cursor<'_, R>,
    next_key: &mut Vec<u8>,
    advance_run: &mut impl FnMut(&mut BlockCursor, &mut R) -> Result<bool, E>,
) -> Result<Option<usize>, E> {
    set_successor(next_key, cursor.key());
    let Cursor::Run(block, run) = cursor else { return Ok(None) };
    let previous = &next_key[..next_key.len() - 1];
    Ok(advance_run(block, run)?.then(|| count_shared_bytes(previous, block.key())))
}

/// The cursor of the last item has moved to a key that shares `shared_length` bytes with its previous one.
#[inline(always)]
fn reinsert_last<R>(queue: &mut [QueueItem], cursors: &[Cursor<'_, R>], mut shared_length: usize) {
    let mut rank = queue.len() - 1;
    let cursor_index = queue[rank].cursor_index;
    while let Some(&other) = queue.get(rank.wrapping_sub(1))
        && other.shared_length >= shared_length
    {
        if other.shared_length == shared_length {
            let get_suffix =
                |index: usize| cursors[index].key().get(shared_length..).unwrap_or_default();
            let (suffix, other_suffix) = (get_suffix(cursor_index), get_suffix(other.cursor_index));
            let length = count_shared_bytes(suffix, other_suffix);
            if (suffix.get(length), cursor_index) < (other_suffix.get(length), other.cursor_index) {
                queue[rank - 1].shared_length += length;
                break;
            }
            shared_length += length;
        }
        queue[rank] = other;
        rank -= 1;
    }
    queue[rank] = QueueItem { cursor_index, shared_length };
}
