//! Compares the checker with porcupine-rs, which searches for a linearization without any witness.
//!
//! A history is linearizable exactly if the checker accepts it with some witness. The test tries
//! every serial order as the witness, so both directions are compared.

use flushline_history::Source;
use flushline_protocol::{Errno, InodeId, Timestamp};
use flushline_random::Random;
use porcupine_rs::{Model, Operation};

use crate::builder::History;
use crate::namespace::*;

const OPERATION_COUNT: usize = 4;
/// The names that the only file can have.
const NAMES: [(InodeId, &str); 3] = [(A, "f"), (A, "g"), (B, "h")];

/// Indexes into `NAMES`.
#[derive(Clone, Copy, Debug)]
enum Action {
    Lookup(usize),
    Unlink(usize),
    Rename(usize, usize),
}

#[derive(Clone, Debug)]
struct FileModel;

impl Model for FileModel {
    /// The name of the file.
    type State = Option<usize>;
    /// With whether it succeeded.
    type Op = (Action, bool);
    type Metadata = ();

    fn init() -> Self::State {
        Some(0)
    }

    fn step(state: &Self::State, &(action, is_success): &Self::Op) -> (bool, Self::State) {
        let (source, next) = match action {
            Action::Lookup(source) => (source, *state),
            Action::Unlink(source) => (source, None),
            Action::Rename(source, target) => (source, Some(target)),
        };
        let exists = *state == Some(source);
        (exists == is_success, if exists { next } else { *state })
    }
}

/// Runs random actions in sequence, gives them overlapping intervals, and sometimes flips a result.
fn generate_operations(random: &mut Random) -> Vec<Operation<FileModel>> {
    let mut state = FileModel::init();
    let operations = (0..OPERATION_COUNT as u64).map(|index| {
        let other = random.sample_index(NAMES.len());
        let source = state.filter(|_| random.sample_bool(0.7)).unwrap_or(other);
        let action = match random.sample_below(8) {
            0 => Action::Unlink(source),
            1..4 => Action::Lookup(source),
            _ => Action::Rename(source, (source + 1 + random.sample_index(2)) % NAMES.len()),
        };
        let is_success;
        (is_success, state) = FileModel::step(&state, &(action, true));
        let op = (action, is_success != random.sample_bool(0.1));
        // Calls are even and returns odd, so that no interval merely touches another.
        let call_time = 2 * (3 * index + random.sample_below(8)) as i64;
        let return_time = call_time + 1 + 2 * random.sample_below(8) as i64;
        Operation { client_id: None, call_time, return_time, op, metadata: None }
    });
    operations.collect()
}

/// Writes the logs of a cluster that executed `order`, with the clients' own times.
fn is_accepted(order: &[&Operation<FileModel>]) -> bool {
    let mut history = History::new();
    for &Operation { op: (action, is_success), .. } in order {
        let to_result = |success| if *is_success { success } else { Err(Errno::ENOENT) };
        let (operation, result, is_local) = match *action {
            Action::Lookup(index) => {
                let (parent, name) = NAMES[index];
                history.run_read(build_lookup(parent, name), to_result(build_found(parent)));
                continue;
            }
            Action::Unlink(index) => {
                (build_unlink(NAMES[index].0, NAMES[index].1), REMOVED, NAMES[index].0 == A)
            }
            Action::Rename(source, target) => {
                let ((parent, name), (new_parent, new_name)) = (NAMES[source], NAMES[target]);
                (build_rename(parent, name, new_parent, new_name), MOVED, parent == new_parent)
            }
        };
        if is_local {
            history.run_mutation(operation, to_result(result));
        } else {
            history.run_transaction(operation, to_result(result));
        }
    }
    history.records.remove(0); // The opening of the session.
    // These times precede every server record, so the servers contribute only their order.
    let mut times = order.iter().flat_map(|operation| [operation.call_time, operation.return_time]);
    for (source, record) in &mut history.records {
        if matches!(source, Source::Clients(_)) {
            record.time = Timestamp(times.next().unwrap() as u64);
        }
    }
    history.list_broken_rules().is_empty()
}

fn has_accepted_order(order: &mut [&Operation<FileModel>], fixed_count: usize) -> bool {
    if fixed_count == order.len() {
        return is_accepted(order);
    }
    (fixed_count..order.len()).any(|index| {
        order.swap(fixed_count, index);
        let is_found = has_accepted_order(order, fixed_count + 1);
        order.swap(fixed_count, index);
        is_found
    })
}

#[test]
fn checker_and_porcupine_agree() {
    let mut verdict_counts = [0; 2];
    for seed in 0..1000 {
        let operations = generate_operations(&mut Random::new(seed));
        let expected = porcupine_rs::check_operations(&operations);
        let actual = has_accepted_order(&mut operations.iter().collect::<Vec<_>>(), 0);
        assert_eq!(actual, expected, "seed {seed}: {operations:#?}");
        verdict_counts[usize::from(expected)] += 1;
    }
    assert!(verdict_counts.iter().all(|&count| count >= 200), "{verdict_counts:?}");
}
