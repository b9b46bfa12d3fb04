//! Sends the predicted steps of a walk in parallel, and accepts those that took effect in order.

use bytes::Bytes;
use flushline_faults::Mutant;
use flushline_protocol::{Errno, InodeId, LogPosition, Operation, PathCall, PathTarget, Success};

use super::PathCache;
use super::cache::get_saved_position;
use super::walk::{Walk, WalkStep};
use crate::{Failure, Response};

/// Numbers the requests of one resolution from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepId(pub usize);

pub enum Progress {
    /// Submit these reads, and pass each result to [`PathResolver::handle_result`]. Those of earlier
    /// rounds are no longer needed.
    Round(Vec<(StepId, Operation)>),
    Pending,
    Finished(Resolution),
}

pub struct Resolution {
    pub result: Result<PathTarget, Failure>,
    /// Present if the result is `ENOENT` for a component of the path itself, not of a symlink.
    pub missing_component: Option<MissingComponent>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingComponent {
    pub directory: InodeId,
    /// Begins with the name that `directory` lacks.
    pub path_suffix: Bytes,
}

/// Resolves one path. Call [`poll_progress`](Self::poll_progress) at the start and after each result.
pub struct PathResolver {
    call: PathCall,
    /// Has applied the results of the round before `next_index`.
    walk: Walk,
    /// The state after the round's first step that is not known to have held when it was sent. Later
    /// results of the round may be older than that step, so they only renew the cache.
    restart_point: Option<Walk>,
    accepted_steps: Vec<StepId>,
    round: Vec<SentStep>,
    first_id: StepId,
    next_index: usize,
    /// The step whose deleted inode last made the walk start again.
    deleted_step: Option<WalkStep>,
}

struct SentStep {
    step: WalkStep,
    result: Option<Result<Response, Failure>>,
}

/// Why the walk does not continue with the next step of the round.
enum RoundEnd {
    UnpredictedStep,
    MissingName,
    DeletedInode(WalkStep),
    Finished(Result<PathTarget, Failure>),
}

impl PathResolver {
    pub fn new(call: PathCall) -> Self {
        Self {
            walk: Walk::new(&call),
            call,
            restart_point: None,
            accepted_steps: Vec::new(),
            round: Vec::new(),
            first_id: StepId(0),
            next_index: 0,
            deleted_step: None,
        }
    }

    pub fn call(&self) -> &PathCall {
        &self.call
    }

    /// The steps that have taken effect in order so far. A deleted inode can empty the list.
    pub fn accepted_steps(&self) -> &[StepId] {
        &self.accepted_steps
    }

    pub fn handle_result(&mut self, id: StepId, result: Result<Response, Failure>) {
        if let Some(index) = id.0.checked_sub(self.first_id.0) {
            self.round[index].result = Some(result);
        }
    }

    /// A new round has one necessary step, and at most `max_predicted_steps` after it.
    pub fn poll_progress(&mut self, cache: &mut PathCache, max_predicted_steps: usize) -> Progress {
        self.poll_progress_cached(cache, max_predicted_steps, |_, _| None)
    }

    /// Like [`Self::poll_progress`], but first takes each step that `read_cache` answers. A step that it does
    /// not answer begins the next round, with the same id.
    pub fn poll_progress_cached(
        &mut self,
        cache: &mut PathCache,
        max_predicted_steps: usize,
        mut read_cache: impl FnMut(StepId, Operation) -> Option<Result<Response, Failure>>,
    ) -> Progress {
        if self.call.path.is_empty() {
            return finish_resolution(Err(Errno::ENOENT.into()), None);
        }
        let Err(mut end) = self.apply_results(cache) else { return Progress::Pending };
        self.first_id.0 += self.round.drain(..).len();
        self.next_index = 0;
        if let Some(walk) = self.restart_point.take() {
            (self.walk, end) = (walk, RoundEnd::UnpredictedStep);
        }
        loop {
            if let Some(progress) = self.handle_round_end(end) {
                return progress;
            }
            let mut walk = self.walk.clone();
            let step = match take_step(&mut walk) {
                Ok(step) => step,
                Err(result) => return finish_resolution(result, None),
            };
            let Some(result) = read_cache(self.first_id, step.to_operation(LogPosition::default()))
            else {
                return Progress::Round(self.start_round(cache, max_predicted_steps));
            };
            self.accepted_steps.push(self.first_id);
            (self.walk, self.first_id) = (walk, StepId(self.first_id.0 + 1));
            end = self.apply_result(None, step, result).err().unwrap_or(RoundEnd::UnpredictedStep);
        }
    }

    /// Returns `None` if the walk continues.
    fn handle_round_end(&mut self, end: RoundEnd) -> Option<Progress> {
        match end {
            RoundEnd::UnpredictedStep => None,
            RoundEnd::Finished(result) => Some(finish_resolution(result, None)),
            RoundEnd::MissingName => Some(finish_resolution(
                Err(Errno::ENOENT.into()),
                self.walk.get_missing_component(),
            )),
            // A rename may have replaced the inode, so that its name never stopped existing.
            RoundEnd::DeletedInode(step) => {
                if self.deleted_step.replace(step.clone()) == Some(step) {
                    return Some(finish_resolution(Err(Errno::ENOENT.into()), None));
                }
                self.walk = Walk::new(&self.call);
                self.accepted_steps.clear();
                None
            }
        }
    }

    fn start_round(
        &mut self,
        cache: &mut PathCache,
        max_predicted_steps: usize,
    ) -> Vec<(StepId, Operation)> {
        let (mut walk, mut requests) = (self.walk.clone(), Vec::new());
        while requests.len() <= max_predicted_steps
            && let Ok(step) = take_step(&mut walk)
        {
            let (edge, target) = match &step {
                WalkStep::Traverse(edge) => (cache.find_edge(edge), None),
                WalkStep::Readlink(symlink) => (None, cache.find_symlink_target(*symlink)),
                WalkStep::Getattr(_) => (None, None),
            };
            let since = edge.map(|edge| edge.position).unwrap_or_default();
            requests.push((StepId(self.first_id.0 + requests.len()), step.to_operation(since)));
            self.round.push(SentStep { step, result: None });
            match (edge, target) {
                (Some(edge), _) => walk.enter_child(edge.child, None),
                (_, Some(target)) => walk.follow_symlink(target),
                _ => break,
            }
        }
        requests
    }

    /// Applies results in the order of the walk, until one is outstanding or the round ends.
    fn apply_results(&mut self, cache: &mut PathCache) -> Result<(), RoundEnd> {
        loop {
            let mut walk = self.walk.clone();
            let step = take_step(&mut walk).map_err(RoundEnd::Finished)?;
            let sent = self.round.get_mut(self.next_index).filter(|sent| sent.step == step);
            let Some(result) = sent.ok_or(RoundEnd::UnpredictedStep)?.result.take() else {
                return Ok(());
            };
            if self.restart_point.is_none() {
                self.accepted_steps.push(StepId(self.first_id.0 + self.next_index));
            }
            self.next_index += 1;
            self.walk = walk;
            self.apply_result(Some(cache), step, result)?;
        }
    }

    /// `cache` is `None` for a step that needed no request, and so has no later steps in flight.
    fn apply_result(
        &mut self,
        cache: Option<&mut PathCache>,
        step: WalkStep,
        result: Result<Response, Failure>,
    ) -> Result<(), RoundEnd> {
        match (step, result.map(|response| (get_saved_position(&response), response.success))) {
            (WalkStep::Traverse(edge), Ok((position, Success::Traversed(traversal)))) => {
                let Some(cache) = cache else {
                    self.walk.enter_child(
                        traversal.child.ok_or(RoundEnd::MissingName)?,
                        traversal.attributes,
                    );
                    return Ok(());
                };
                let trusted = Mutant::PathTrustsCache.is_active().then(|| cache.find_edge(&edge));
                cache.update_edge(edge, traversal.child, position);
                let child = trusted
                    .flatten()
                    .map(|edge| edge.child)
                    .or(traversal.child)
                    .ok_or(RoundEnd::MissingName)?;
                self.walk.enter_child(child, traversal.attributes);
                if !traversal.is_unchanged && !Mutant::PathIgnoresVersion.is_active() {
                    self.restart_point.get_or_insert_with(|| self.walk.clone());
                }
            }
            (WalkStep::Readlink(symlink), Ok((_, Success::Bytes(target)))) => {
                if let Some(cache) = cache {
                    cache.insert_symlink_target(symlink, target.clone());
                }
                self.walk.follow_symlink(target);
            }
            (WalkStep::Getattr(_), Ok((_, Success::Attributes(attributes)))) => {
                self.walk.set_attributes(attributes);
            }
            (
                step @ (WalkStep::Readlink(_) | WalkStep::Getattr(_)),
                Err(Failure::Errno(Errno::ENOENT)),
            ) => {
                return Err(RoundEnd::DeletedInode(step));
            }
            // A reply of the wrong kind is no result.
            (_, result) => {
                return Err(RoundEnd::Finished(Err(result.err().unwrap_or(Failure::Unavailable))));
            }
        }
        Ok(())
    }
}

fn finish_resolution(
    result: Result<PathTarget, Failure>,
    missing_component: Option<MissingComponent>,
) -> Progress {
    Progress::Finished(Resolution { result, missing_component })
}

/// Returns the next step of `walk`, or else its result.
fn take_step(walk: &mut Walk) -> Result<WalkStep, Result<PathTarget, Failure>> {
    walk.take_step().map_err(|errno| Err(errno.into()))?.ok_or_else(|| Ok(walk.get_target()))
}
