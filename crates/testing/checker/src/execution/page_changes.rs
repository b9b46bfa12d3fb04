//! Reconstructs an earlier page of a stripe from its current entries.
//!
//! Thousands of listings can each wait through thousands of changes, so versions of each page would take
//! tens of GB. They share one list of the stripe's changes instead.

use std::collections::BTreeMap;

use flushline_protocol::{Child, DirectoryEntry, Name};

use crate::model::build_page;

/// A name, and its child before a mutation.
pub(super) type EntryChange = (Name, Option<Child>);

/// Returns the first `count` entries before `changes`, which are in order. `list_entries` returns the
/// given number of current entries. Both have only the names after the cursor.
pub(super) fn list_earlier_entries(
    list_entries: impl FnOnce(usize) -> Vec<DirectoryEntry>,
    changes: &[&EntryChange],
    count: usize,
) -> Vec<DirectoryEntry> {
    // Undoing a change removes at most one entry.
    let entries = list_entries(count + changes.len()).into_iter();
    let mut earliest_children = BTreeMap::new();
    for (name, child) in changes {
        earliest_children.entry(name).or_insert(*child);
    }
    build_page(entries, earliest_children.into_iter(), count)
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{FileKind, InodeId};

    use super::*;

    #[test]
    fn every_sequence_of_three_changes_is_undone() {
        let names = ["a", "b", "c"].map(|name| Name::new(name).unwrap());
        let build_child = |id| (id > 0).then_some(Child { id: InodeId(id), kind: FileKind::File });
        let list_entries = |children: [Option<Child>; 3], count| {
            let entries = names.iter().cloned().zip(children);
            let entries =
                entries.filter_map(|(name, child)| Some(DirectoryEntry { name, child: child? }));
            Vec::from_iter(entries.take(count))
        };
        for number in 0..3u64.pow(10) {
            let get_digit = |index| number / 3u64.pow(index) % 3;
            let before = [0, 1, 2].map(|index| build_child(get_digit(index)));
            let mut after = before;
            let changes = [3, 5, 7].map(|digit_index| {
                let index = get_digit(digit_index) as usize;
                let child = build_child(get_digit(digit_index + 1));
                (names[index].clone(), std::mem::replace(&mut after[index], child))
            });
            let count = get_digit(9) as usize + 1;
            let actual = list_earlier_entries(
                |count| list_entries(after, count),
                &changes.each_ref(),
                count,
            );
            assert_eq!(actual, list_entries(before, count));
        }
    }
}
