//! Searches for a linearization of the operations on one register.
//!
//! The search follows the returns in their order, and gives an operation its position only when a return
//! requires that. Its state is thus the register's value and the few operations that took effect ahead of
//! their returns, so the cost depends on the concurrency and grows only linearly with the history.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Instant;

/// Limits the memory of a search to about 500 MB, beyond a share for each operation.
const MAX_VISITED_STATES: usize = 4_000_000;
const MAX_VISITED_STATES_PER_OPERATION: usize = 16;

/// Equal values have equal ids. That of the initial value is 0.
pub type ValueId = usize;

/// A read has only `observed`, a write only `written`, and a compare-and-set both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Access {
    pub observed: Option<ValueId>,
    pub written: Option<ValueId>,
}

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub access: Access,
    pub invoke_line: usize,
    /// Without it, the operation may take effect at any time after its invocation, or never.
    pub return_line: Option<usize>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum SearchResult {
    Linearizable,
    /// No linearization explains the return in this line.
    Violated {
        line_number: usize,
    },
    TimedOut,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct SearchState {
    /// The operations before this index have ended.
    next_index: usize,
    value: ValueId,
    /// The later operations that have taken effect, ascending.
    applied_indexes: Vec<usize>,
}

struct Search {
    /// Each with the last line at which it can matter, ordered by that line.
    operations: Vec<(usize, Operation)>,
    /// For each operation, those that are in progress at its end, including itself. Ascending.
    concurrent_indexes: Vec<Vec<usize>>,
    /// The last line at which an operation can need each value.
    last_use_lines: HashMap<ValueId, usize>,
}

pub fn search_linearization(operations: &[Operation], deadline: Instant) -> SearchResult {
    let search = Search::new(operations);
    let max_state_count = MAX_VISITED_STATES + MAX_VISITED_STATES_PER_OPERATION * operations.len();
    let mut stack = vec![SearchState { next_index: 0, value: 0, applied_indexes: Vec::new() }];
    let (mut visited_states, mut line_number) = (HashSet::new(), 0);
    while let Some(mut state) = stack.pop() {
        let Some(required_line) = search.skip_ended_operations(&mut state) else {
            return SearchResult::Linearizable;
        };
        line_number = line_number.max(required_line);
        if visited_states.len() >= max_state_count || Instant::now() >= deadline {
            return SearchResult::TimedOut;
        }
        if !visited_states.contains(&state) {
            let candidates = search.list_candidates(&state).into_iter().rev();
            stack.extend(candidates.map(|index| search.apply_operation(&state, index)));
            visited_states.insert(state);
        }
    }
    SearchResult::Violated { line_number }
}

impl Search {
    fn new(operations: &[Operation]) -> Self {
        // An operation with an unknown outcome matters only while another can observe its value.
        let mut last_use_lines = HashMap::new();
        let get_end_line = |operation: &Operation, last_use_lines: &HashMap<_, _>| {
            let line = operation.return_line;
            line.or_else(|| last_use_lines.get(&operation.access.written?).copied())
                .filter(|&line| line > operation.invoke_line)
        };
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for operation in operations.iter().rev() {
                if let Some(value) = operation.access.observed
                    && let Some(line) = get_end_line(operation, &last_use_lines)
                    && last_use_lines.get(&value) < Some(&line)
                {
                    last_use_lines.insert(value, line);
                    has_changed = true;
                }
            }
        }
        let mut operations =
            Vec::from_iter((operations.iter()).filter_map(|operation| {
                Some((get_end_line(operation, &last_use_lines)?, *operation))
            }));
        operations.sort_by_key(|(line, operation)| (*line, operation.return_line.is_none()));
        let mut unstarted_indexes = Vec::from_iter(0..operations.len());
        unstarted_indexes.sort_by_key(|&index| std::cmp::Reverse(operations[index].1.invoke_line));
        let (mut open_indexes, mut concurrent_indexes) = (BTreeSet::new(), Vec::new());
        for (end_line, _) in &operations {
            let has_started = |index: &mut usize| operations[*index].1.invoke_line < *end_line;
            open_indexes.extend(std::iter::from_fn(|| unstarted_indexes.pop_if(has_started)));
            concurrent_indexes.push(Vec::from_iter(open_indexes.iter().copied()));
            open_indexes.pop_first();
        }
        Self { operations, concurrent_indexes, last_use_lines }
    }

    /// Returns the line of the next return whose operation has not taken effect.
    fn skip_ended_operations(&self, state: &mut SearchState) -> Option<usize> {
        loop {
            let (_, operation) = self.operations.get(state.next_index)?;
            if state.applied_indexes.first() == Some(&state.next_index) {
                state.applied_indexes.remove(0);
            } else if operation.return_line.is_some() {
                return operation.return_line;
            }
            state.next_index += 1;
        }
    }

    fn list_unapplied<'a>(
        &'a self,
        state: &'a SearchState,
    ) -> impl Iterator<Item = (usize, &'a Operation)> {
        let indexes = self.concurrent_indexes[state.next_index].iter();
        let indexes = indexes.filter(|index| state.applied_indexes.binary_search(index).is_err());
        indexes.map(|&index| (index, &self.operations[index].1))
    }

    /// Returns the operations that may take effect next, the most promising first.
    fn list_candidates(&self, state: &SearchState) -> Vec<usize> {
        let (mut candidates, mut known_kinds) = (Vec::new(), HashSet::new());
        for (index, Operation { access, return_line, .. }) in self.list_unapplied(state) {
            if access.observed.is_some_and(|value| value != state.value) {
                continue;
            }
            // A read that is possible now excludes no later choice.
            if access.written.is_none() {
                return vec![index];
            }
            // Of two equal operations, the one that ends first leaves more choices.
            candidates.extend(known_kinds.insert((access, return_line.is_some())).then_some(index));
        }
        let required_value = self.operations[state.next_index].1.access.observed;
        candidates.sort_by_key(|&index| {
            (index != state.next_index, self.operations[index].1.access.written != required_value)
        });
        candidates
    }

    fn apply_operation(&self, state: &SearchState, index: usize) -> SearchState {
        let (access, mut applied_indexes) = (self.operations[index].1.access, vec![index]);
        if access.observed.is_none() {
            // Just before this write is the best position for every write that nothing will observe.
            let line = self.operations[state.next_index].0;
            let is_unused = |value| self.last_use_lines.get(&value) < Some(&line);
            applied_indexes.extend(self.list_unapplied(state).filter_map(
                |(other_index, other)| {
                    let Access { observed: None, written: Some(value) } = other.access else {
                        return None;
                    };
                    (other_index != index && is_unused(value)).then_some(other_index)
                },
            ));
        }
        applied_indexes.extend(&state.applied_indexes);
        applied_indexes.sort_unstable();
        let value = access.written.unwrap_or(state.value);
        SearchState { next_index: state.next_index, value, applied_indexes }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flushline_random::Random;

    use super::*;

    #[derive(Clone)]
    struct Register;

    impl porcupine_rs::Model for Register {
        type State = ValueId;
        type Op = Operation;
        type Metadata = ();

        fn init() -> ValueId {
            0
        }

        fn step(state: &ValueId, operation: &Operation) -> (bool, ValueId) {
            match operation.access.observed.is_none_or(|value| value == *state) {
                true => (true, operation.access.written.unwrap_or(*state)),
                false => (operation.return_line.is_none(), *state),
            }
        }
    }

    fn check_with_porcupine(operations: &[Operation]) -> bool {
        let operations = operations.iter().map(|&operation| porcupine_rs::Operation::<Register> {
            client_id: None,
            call_time: operation.invoke_line as i64,
            return_time: operation.return_line.map_or(i64::MAX, |line| line as i64),
            op: operation,
            metadata: None,
        });
        porcupine_rs::check_operations(&Vec::from_iter(operations))
    }

    /// Runs clients against a correct register. A tenth of the outcomes is unknown.
    fn generate_history(
        random: &mut Random,
        client_count: usize,
        step_count: usize,
        value_count: usize,
    ) -> Vec<Operation> {
        let (mut operations, mut value) = (Vec::<Operation>::new(), 0);
        let mut calls = vec![None::<(usize, bool)>; client_count];
        for line in 1..=step_count {
            let call = &mut calls[random.sample_index(client_count)];
            *call = match *call {
                None => {
                    let access = Access { observed: None, written: None };
                    operations.push(Operation { access, invoke_line: line, return_line: None });
                    Some((operations.len() - 1, false))
                }
                Some((index, false)) => {
                    let (observed, written) = (Some(value), Some(random.sample_index(value_count)));
                    let choices = [(observed, None), (None, written), (observed, written)];
                    let (observed, written) = random.sample_choice(&choices);
                    operations[index].access = Access { observed, written };
                    let is_lost = random.sample_bool(0.05);
                    value = written.filter(|_| !is_lost).unwrap_or(value);
                    (!is_lost && random.sample_bool(0.95)).then_some((index, true))
                }
                Some((index, true)) => {
                    operations[index].return_line = Some(line);
                    None
                }
            };
        }
        operations.retain(|operation| {
            operation.return_line.is_some() || operation.access.written.is_some()
        });
        operations
    }

    fn search(operations: &[Operation]) -> SearchResult {
        search_linearization(operations, Instant::now() + Duration::from_secs(3600))
    }

    #[test]
    fn verdicts_equal_those_of_porcupine() {
        let (mut random, mut counts) = (Random::new(1), [0, 0]);
        for _ in 0..20_000 {
            let (client_count, value_count) =
                (1 + random.sample_index(6), random.sample_choice(&[2, 4, 1000]));
            let mut operations = generate_history(&mut random, client_count, 48, value_count);
            let [first, second] = [(); 2].map(|()| random.sample_index(operations.len()));
            let Access { observed, written } = operations[second].access;
            if let Some(value) = &mut operations[first].access.observed {
                *value = written.or(observed).unwrap();
            }
            let is_linearizable = check_with_porcupine(&operations);
            let result = search(&operations);
            assert_eq!(result == SearchResult::Linearizable, is_linearizable, "{operations:?}");
            counts[usize::from(is_linearizable)] += 1;
        }
        assert!(counts.iter().all(|&count| count > 2000), "{counts:?}");
    }

    #[test]
    fn long_history_of_one_register_is_decided() {
        let mut operations = generate_history(&mut Random::new(1), 8, 150_000, usize::MAX);
        assert_eq!(search(&operations), SearchResult::Linearizable);
        let access = Access { observed: Some(0), written: None };
        operations.push(Operation { access, invoke_line: 150_001, return_line: Some(150_002) });
        assert_eq!(search(&operations), SearchResult::Violated { line_number: 150_002 });
        assert_eq!(search_linearization(&operations, Instant::now()), SearchResult::TimedOut);
    }
}
