//! Raft's safety property for models whose logs are sets of entries, and the checks of such models.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub const SAFETY: &str = "a term has one leader, and it has every entry committed in earlier terms";

/// A set of entries, in which integer order is Raft's "at least as up to date".
pub type Log = u16;

/// What the leaders of the first `TERM_COUNT` terms have done.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Terms<const TERM_COUNT: usize> {
    /// The log with which each leader began, or 0.
    initial_logs: [Log; TERM_COUNT],
    /// The longest log that each leader has committed, or 0.
    pub committed: [Log; TERM_COUNT],
    has_two_leaders_in_one_term: bool,
}

/// Term 0 has a leader with one entry.
impl<const TERM_COUNT: usize> Default for Terms<TERM_COUNT> {
    fn default() -> Self {
        let initial_logs = std::array::from_fn(|term| Log::from(term == 0));
        Self { initial_logs, committed: [0; TERM_COUNT], has_two_leaders_in_one_term: false }
    }
}

impl<const TERM_COUNT: usize> Terms<TERM_COUNT> {
    pub fn record_election(&mut self, term: u8, log: Log) {
        let previous = std::mem::replace(&mut self.initial_logs[usize::from(term)], log);
        self.has_two_leaders_in_one_term |= previous != 0;
    }

    pub fn is_safe(&self) -> bool {
        !self.has_two_leaders_in_one_term
            && self.committed.iter().enumerate().all(|(term, &committed)| {
                let mut later_logs = self.initial_logs[term + 1..].iter();
                later_logs.all(|&log| log == 0 || log & committed == committed)
            })
    }
}

pub fn check_correct<M>(model: M)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Copy + Debug + Send + Sync + 'static,
{
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Prints the shortest path to a violation of `property`.
pub fn check_refuted<M>(model: M, property: &'static str)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Copy + Debug + Send + Sync + 'static,
{
    let goal = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(goal).spawn_bfs().join();
    println!("{model:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}
