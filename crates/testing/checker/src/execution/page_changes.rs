//! Stores the versions of a stripe's page as differences.
//!
//! Such a page has no digest until it is merged. A listing can wait through thousands of changes on
//! each stripe, so whole pages would take tens of GB.

use std::collections::BTreeMap;

use flushline_history::Completion;
use flushline_protocol::{Child, DirectoryEntry, Name, Success};

/// What a page had before a mutation.
pub(super) struct PageChange {
    /// `None` for a name that the mutation brought into the page.
    children: Vec<(Name, Option<Child>)>,
    was_last: bool,
}

fn get_page(completion: &Completion) -> Option<(&[DirectoryEntry], bool)> {
    match completion {
        Completion::Finished { result: Ok(Success::Page { entries, is_last }), .. } => {
            Some((entries, *is_last))
        }
        _ => None,
    }
}

fn build_completion(children: BTreeMap<Name, Child>, is_last: bool) -> Completion {
    let entries = children.into_iter().map(|(name, child)| DirectoryEntry { name, child });
    let result = Ok(Success::Page { entries: entries.collect(), is_last });
    Completion::Finished { position: Default::default(), result }
}

impl PageChange {
    /// Returns `None` unless both `before` and `after` hold a page.
    pub fn compare_pages(before: &Completion, after: &Completion) -> Option<Self> {
        let ((old_entries, was_last), (new_entries, _)) = (get_page(before)?, get_page(after)?);
        let (mut new_entries, mut children) = (new_entries.iter().peekable(), Vec::new());
        for old in old_entries {
            while let Some(new) = new_entries.next_if(|new| *new != old && new.name <= old.name) {
                children.push((new.name.clone(), None));
            }
            if new_entries.next_if_eq(&old).is_none() {
                children.push((old.name.clone(), Some(old.child)));
            }
        }
        children.extend(new_entries.map(|new| (new.name.clone(), None)));
        Some(Self { children, was_last })
    }
}

/// Returns the page before `changes`, which are in order and end with the page in `latest`.
pub(super) fn undo_page_changes(latest: &Completion, changes: &[&PageChange]) -> Completion {
    let (entries, is_last) = get_page(latest).expect("a change leads to a page");
    let mut children =
        BTreeMap::from_iter(entries.iter().map(|entry| (entry.name.clone(), entry.child)));
    for (name, child) in changes.iter().rev().flat_map(|change| &change.children) {
        match child {
            Some(child) => children.insert(name.clone(), *child),
            None => children.remove(name),
        };
    }
    build_completion(children, changes.first().map_or(is_last, |change| change.was_last))
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{FileKind, InodeId};

    use super::*;

    /// Each base-3 digit of `number` selects no child or one of two for a name.
    fn build_page(number: u64) -> Completion {
        let children = ["a", "b", "c"].into_iter().zip([1, 3, 9]).filter_map(|(name, weight)| {
            let child = Child { id: InodeId(number / weight % 3), kind: FileKind::File };
            (child.id.0 > 0).then(|| (Name::new(name).unwrap(), child))
        });
        build_completion(children.collect(), number.is_multiple_of(2))
    }

    #[test]
    fn every_sequence_of_two_changes_is_undone() {
        for number in 0..27 * 27 * 27 {
            let pages = [1, 27, 27 * 27].map(|weight| build_page(number / weight % 27));
            let [first, second] = [0, 1]
                .map(|index| PageChange::compare_pages(&pages[index], &pages[index + 1]).unwrap());
            assert_eq!(undo_page_changes(&pages[2], &[&first, &second]), pages[0]);
        }
        assert!(PageChange::compare_pages(&build_page(1), &Completion::Lost).is_none());
    }
}
