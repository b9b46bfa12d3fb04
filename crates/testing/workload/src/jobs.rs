//! Closed-loop work: the result of each operation of a worker determines its next one.

use std::time::Duration;

use flushline_client_core::{Failure, select_shard};
use flushline_dataset::Owner;
use flushline_protocol::{
    Errno, FileKind, InodeId, MAX_DIRECTORY_DEPTH, MAX_PAGE_ENTRIES, Name, Operation, ShardId,
    Success,
};

use crate::Job;
use crate::consumer_job::ConsumerJob;
use crate::generator::Submission;
use crate::initial_paths::PathSearch;
use crate::locker_job::{CALL_INTERVAL, LockerJob};
use crate::quota_job::QuotaJob;
use crate::targets::{OwnedInode, Targets};

/// A nested directory is on the next shard after this many levels.
const LEVELS_PER_SHARD: usize = 512;

/// The progress of one worker. It acts as root, except in the job `quota`.
pub(crate) enum JobState {
    Traversal(Traversal),
    Nesting(Nesting),
    Searching(PathSearch),
    Linking,
    Consumer(Box<ConsumerJob>),
    Locker(Box<LockerJob>),
    Quota(Box<QuotaJob>),
    Finished,
}

/// Lists every `stride`-th leaf directory.
#[derive(Default)]
pub(crate) struct Traversal {
    is_deleting: bool,
    leaf_number: u64,
    stride: u64,
    directory: InodeId,
    cursor: Option<Name>,
    /// The files of the latest page that remain to be unlinked.
    listed_files: Vec<Name>,
}

/// Nests directories, and moves another one into the last two. The second move is too deep.
pub(crate) struct Nesting {
    /// The nested directories, from the outermost one.
    directories: Vec<InodeId>,
    step: NestingStep,
}

enum NestingStep {
    Descend,
    CreateSource(Option<Name>),
    MoveSource(Name),
}

impl JobState {
    /// `worker_index` is below `worker_count`.
    pub fn new(job: Job, worker_index: u32, worker_count: u32) -> Self {
        match job {
            Job::List | Job::Delete => Self::Traversal(Traversal {
                is_deleting: job == Job::Delete,
                leaf_number: worker_index.into(),
                stride: worker_count.into(),
                ..Traversal::default()
            }),
            Job::Nest => {
                Self::Nesting(Nesting { directories: Vec::new(), step: NestingStep::Descend })
            }
            Job::Link => Self::Linking,
            Job::Consume => Self::Consumer(ConsumerJob::new(worker_index).into()),
            Job::Lock => Self::Locker(Box::default()),
            Job::Quota => Self::Quota(QuotaJob::new(worker_index).into()),
            Job::Resolve => Self::Searching(PathSearch::default()),
        }
    }

    /// Returns `None` once the worker has finished.
    pub fn build_submission(&mut self, targets: &mut Targets) -> Option<Submission> {
        let operation = match self {
            Self::Traversal(traversal) => traversal.build_operation(targets)?,
            Self::Nesting(nesting) => nesting.build_operation(targets),
            Self::Linking => {
                let directory = targets.get_leaf(0)?;
                let (inode, key) =
                    (directory.get_first_file()?, targets.create_unique_key(directory));
                Operation::Link { parent: key.parent.id, name: key.name, inode }
            }
            Self::Consumer(job) => job.build_operation(targets),
            Self::Locker(job) => job.build_operation(targets)?,
            Self::Searching(search) => return search.build_submission(targets),
            Self::Quota(job) => return Some(job.build_submission(targets)),
            Self::Finished => return None,
        };
        Some(Submission::new(Owner::default(), operation))
    }

    /// The time from the last result to the next operation.
    pub fn get_delay(&self) -> Duration {
        match self {
            Self::Consumer(job) => job.get_delay(),
            Self::Quota(job) => job.get_delay(),
            Self::Locker(_) => CALL_INTERVAL,
            _ => Duration::ZERO,
        }
    }

    /// After a failure other than an errno, the worker repeats its step.
    pub fn apply_result(&mut self, result: Result<Success, Failure>) {
        let result = match result {
            Ok(success) => Ok(success),
            Err(Failure::Errno(errno)) => Err(errno),
            Err(_) => return,
        };
        match (&mut *self, result) {
            (Self::Traversal(traversal), result) => traversal.apply_result(result),
            (Self::Nesting(nesting), Ok(success)) => nesting.apply_success(&success),
            // An attempt of the move took effect without a result, or a provisional mkdir was lost.
            (Self::Nesting(nesting), Err(Errno::ENOENT)) => {
                nesting.directories.pop();
                nesting.step = NestingStep::Descend;
            }
            (Self::Consumer(job), result) => job.apply_result(result),
            (Self::Locker(job), result) => job.apply_result(result),
            (Self::Quota(job), result) => job.apply_result(result),
            (Self::Searching(search), _) => search.count_result(),
            (Self::Linking, Ok(_)) => {}
            _ => *self = Self::Finished,
        }
    }
}

impl Traversal {
    fn build_operation(&mut self, targets: &Targets) -> Option<Operation> {
        if let Some(name) = self.listed_files.last().cloned() {
            return Some(Operation::Unlink { parent: self.directory, name });
        }
        self.directory = targets.get_leaf(self.leaf_number)?.inode.id;
        let (directory, after) = (self.directory, self.cursor.clone());
        Some(Operation::Readdir { directory, after, limit: MAX_PAGE_ENTRIES })
    }

    fn apply_result(&mut self, result: Result<Success, Errno>) {
        if self.listed_files.pop().is_some() {
            return;
        }
        let (entries, is_last) = match result {
            Ok(Success::Page { entries, is_last }) => (entries.to_vec(), is_last),
            _ => (Vec::new(), true),
        };
        self.cursor = entries.last().filter(|_| !is_last).map(|entry| entry.name.clone());
        self.leaf_number += if is_last { self.stride } else { 0 };
        if self.is_deleting {
            let files = entries.into_iter().filter(|entry| entry.child.kind != FileKind::Directory);
            self.listed_files = files.rev().map(|entry| entry.name).collect();
        }
    }
}

impl Nesting {
    /// Each attempt has a new name, because an earlier one may have taken effect.
    fn build_operation(&mut self, targets: &mut Targets) -> Operation {
        let name = targets.create_unique_key(OwnedInode::ROOT.into()).name;
        let (depth, deepest) = (self.directories.len(), self.directories.last());
        let deepest = deepest.copied().unwrap_or(InodeId::ROOT);
        let shard = ShardId(((depth / LEVELS_PER_SHARD) as u64 % targets.shard_count) as u16);
        let (id, mode) = (select_shard(shard), 0o755);
        match &mut self.step {
            NestingStep::Descend => Operation::Mkdir { parent: deepest, name, id, mode },
            NestingStep::CreateSource(source) => {
                *source = Some(name.clone());
                Operation::Mkdir { parent: InodeId::ROOT, name, id, mode }
            }
            NestingStep::MoveSource(source) => Operation::Rename {
                parent: InodeId::ROOT,
                name: source.clone(),
                new_parent: deepest,
                new_name: name,
                no_replace: true,
            },
        }
    }

    fn apply_success(&mut self, success: &Success) {
        match (&mut self.step, success) {
            (NestingStep::Descend, Success::Attributes(directory)) => {
                self.directories.push(directory.id);
                if self.directories.len() >= MAX_DIRECTORY_DEPTH {
                    self.step = NestingStep::CreateSource(None);
                }
            }
            (NestingStep::CreateSource(Some(source)), _) => {
                self.step = NestingStep::MoveSource(source.clone());
            }
            _ => self.step = NestingStep::Descend,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nesting_continues_above_a_directory_that_does_not_exist() {
        let step = NestingStep::MoveSource(Name::new("source").unwrap());
        let mut state =
            JobState::Nesting(Nesting { directories: [5, 6, 7].map(InodeId).into(), step });
        state.apply_result(Err(Failure::TimedOut));
        state.apply_result(Err(Failure::Errno(Errno::ENOENT)));
        state.apply_result(Err(Failure::Errno(Errno::ENOENT)));
        assert!(
            matches!(state, JobState::Nesting(Nesting { step: NestingStep::Descend, directories })
            if directories == [InodeId(5)])
        );
    }
}
