//! Cycle detection, the one check that needs memory for each directory.

use flushline_protocol::InodeId;
use rayon::slice::ParallelSliceMut;

use crate::fsck::{Defect, Problem};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mark {
    Unvisited,
    OnPath,
    Finished,
}

/// Reports one directory of each cycle in `pointers`, which holds (directory, parent) pairs.
pub(crate) fn find_cycles(mut pointers: Vec<(InodeId, InodeId)>) -> Vec<Problem> {
    pointers.retain(|(directory, _)| *directory != InodeId::ROOT);
    pointers.par_sort_unstable();
    let mut marks = vec![Mark::Unvisited; pointers.len()];
    let (mut problems, mut path) = (Vec::new(), Vec::new());
    for start in 0..pointers.len() {
        let mut next = Some(start);
        while let Some(index) = next.filter(|&index| marks[index] != Mark::Finished) {
            let (directory, parent) = pointers[index];
            if std::mem::replace(&mut marks[index], Mark::OnPath) == Mark::OnPath {
                problems.push(Problem { inode: directory, defect: Defect::Cycle });
                break;
            }
            path.push(index);
            next = pointers.binary_search_by_key(&parent, |(directory, _)| *directory).ok();
        }
        path.drain(..).for_each(|index| marks[index] = Mark::Finished);
    }
    problems
}
