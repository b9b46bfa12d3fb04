//! The deadline and the dependencies that all operations of one compound call share.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use flushline_protocol::Timestamp;

use super::Session;
use crate::Failure;
use crate::shared::Shared;

/// Set to how a mutation fails, once a provisional mutation on which it depends is not saved.
type DependencyFailure = Arc<OnceLock<Failure>>;

/// The state of a session at the submission of a call that takes several operations, such as a
/// mutation by path. An operation in this scope counts as submitted at that instant.
#[derive(Clone, Debug)]
pub struct CallScope {
    pub(crate) deadline: Timestamp,
    pub(super) dependency_limit: u64,
    dependency_failure: Option<DependencyFailure>,
}

impl CallScope {
    /// Gives each operation its own timeout, for a call with any number of them.
    pub fn without_deadline(self) -> Self {
        Self { deadline: Timestamp(u64::MAX), ..self }
    }

    /// For a call that began when its session had no unsaved mutation.
    pub fn without_dependencies(self) -> Self {
        Self { dependency_limit: 0, dependency_failure: None, ..self }
    }

    /// For reads that end by `deadline`, and by that of the call `parent`, which awaits them.
    pub(crate) fn for_query(deadline: Timestamp, parent: Option<&Self>) -> Self {
        let deadline = parent.map_or(deadline, |parent| parent.deadline.min(deadline));
        Self { deadline, dependency_limit: 0, dependency_failure: None }
    }

    pub(super) fn get_dependency_failure(&self) -> Option<Failure> {
        self.dependency_failure.as_ref()?.get().copied()
    }
}

/// The scopes that depend on an unsaved mutation: one entry for each `dependency_limit`, ascending.
#[derive(Default)]
pub(super) struct DependentScopes(VecDeque<(u64, DependencyFailure)>);

impl DependentScopes {
    /// Fails the scopes that depend on the provisional mutation `ordinal`.
    pub(super) fn fail_dependents(&mut self, ordinal: u64, failure: Failure) {
        while let Some((_, cell)) = self.0.pop_back_if(|(limit, _)| *limit > ordinal) {
            cell.get_or_init(|| failure);
        }
    }
}

impl<T> Session<T> {
    pub(crate) fn start_scope(&mut self, shared: &Shared<T>) -> CallScope {
        let (scopes, dependency_limit) = (&mut self.dependent_scopes.0, self.next_ordinal);
        let first_unsaved = self.unsaved_ordinals.first();
        let is_saved_below = |limit: u64| first_unsaved.is_none_or(|ordinal| *ordinal >= limit);
        while scopes.pop_front_if(|(limit, _)| is_saved_below(*limit)).is_some() {}
        if first_unsaved.is_some()
            && scopes.back().is_none_or(|(limit, _)| *limit < dependency_limit)
        {
            scopes.push_back((dependency_limit, Arc::default()));
        }
        CallScope {
            deadline: shared.now + shared.config.operation_timeout,
            dependency_limit,
            dependency_failure: scopes.back().map(|(_, cell)| Arc::clone(cell)),
        }
    }
}
