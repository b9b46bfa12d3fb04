//! The rename groups of `docs/spec/protocol.md`: three renames onto one name, each of which may be refused by its origin.
//!
//! Rename `n` moves file `n`, and the name starts with file 3. `transactions.rs` shows that a transaction is atomic
//! and executes once, so here each step is saved at once. The target's shard may forget its group at any time,
//! which covers its timeout and a failover.

use stateright::{Checker, Model, Property};

const RENAME_COUNT: usize = 3;
const MAX_ATTEMPTS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Correct,
    /// The first member commits without comparing the name with the file that it has locked.
    TrustsPrediction,
    /// The origin saves a refusal although it has prepared.
    RefusalIgnoresPrepare,
}

/// Each `usize` is the file that the attempt expects to replace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Idle,
    Predicted(usize),
    Prepared(usize),
    Decided(usize, bool),
    Committed,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    phases: [Phase; RENAME_COUNT],
    attempt_counts: [u8; RENAME_COUNT],
    is_refused: [bool; RENAME_COUNT],
    group: Vec<usize>,
    target: usize,
    is_freed: [bool; RENAME_COUNT + 1],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Advance(usize),
    Wound(usize),
    Refuse(usize),
    ForgetGroup,
}

impl State {
    fn is_locked(&self, file: usize) -> bool {
        let has_lock = |phase: &Phase| matches!(*phase, Phase::Prepared(it) | Phase::Decided(it, _) if it == file);
        self.phases.iter().any(has_lock)
    }

    fn has_moved(&self, file: usize) -> bool {
        self.phases
            .get(file)
            .is_none_or(|phase| matches!(phase, Phase::Decided(_, true) | Phase::Committed))
    }

    fn decide_rename(&mut self, rename: usize, file: usize, is_commit: bool) {
        self.phases[rename] = Phase::Decided(file, is_commit);
        if is_commit {
            self.target = rename;
        }
        match self.group.iter().position(|&member| member == rename) {
            Some(0) if is_commit => _ = self.group.remove(0),
            Some(index) => self.group.truncate(index),
            None => {}
        }
    }
}

impl Model for Variant {
    type State = State;
    type Action = Transition;

    fn init_states(&self) -> Vec<State> {
        vec![State { target: RENAME_COUNT, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Transition>) {
        let steps = [Transition::Advance, Transition::Wound, Transition::Refuse];
        actions.extend((0..RENAME_COUNT).flat_map(|rename| steps.map(|step| step(rename))));
        actions.push(Transition::ForgetGroup);
    }

    fn next_state(&self, state: &State, step: Transition) -> Option<State> {
        let mut next = state.clone();
        match step {
            Transition::ForgetGroup => next.group.clear(),
            Transition::Wound(rename) => {
                let Phase::Prepared(file) = state.phases[rename] else { return None };
                next.decide_rename(rename, file, false);
            }
            Transition::Refuse(rename) => {
                next.is_refused[rename] |= match state.phases[rename] {
                    Phase::Idle | Phase::Predicted(_) => true,
                    Phase::Prepared(_) => *self == Self::RefusalIgnoresPrepare,
                    _ => false,
                }
            }
            Transition::Advance(rename) => match state.phases[rename] {
                Phase::Idle if state.attempt_counts[rename] < MAX_ATTEMPTS => {
                    next.attempt_counts[rename] += 1;
                    next.phases[rename] =
                        Phase::Predicted(*state.group.last().unwrap_or(&state.target));
                    next.group.push(rename);
                }
                Phase::Predicted(file) if !state.is_locked(file) && !state.is_refused[rename] => {
                    next.phases[rename] = Phase::Prepared(file)
                }
                Phase::Prepared(file) if !state.group.iter().skip(1).any(|&it| it == rename) => {
                    let is_trusted =
                        *self == Self::TrustsPrediction && state.group.first() == Some(&rename);
                    next.decide_rename(rename, file, file == state.target || is_trusted);
                }
                Phase::Decided(file, is_commit) => {
                    next.is_freed[file] |= is_commit;
                    next.phases[rename] = if is_commit { Phase::Committed } else { Phase::Idle };
                }
                _ => return None,
            },
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LINK_COUNTS, |_, state: &State| {
                (0..=RENAME_COUNT).all(|file| {
                    let is_replaced = state.has_moved(file) && state.target != file;
                    is_replaced
                        == (state.is_freed[file]
                            || state.phases.contains(&Phase::Decided(file, true)))
                })
            }),
            Property::always(REFUSAL, |_, state: &State| {
                (0..RENAME_COUNT)
                    .all(|rename| !state.is_refused[rename] || !state.has_moved(rename))
            }),
            Property::sometimes(
                "all renames are committed before the first is resolved",
                |_, state: &State| {
                    state.phases.iter().all(|phase| matches!(phase, Phase::Decided(_, true)))
                        && state.attempt_counts == [1; RENAME_COUNT]
                },
            ),
        ]
    }
}

const LINK_COUNTS: &str = "exactly the replaced files are freed, or locked until they are";
const REFUSAL: &str = "a refused rename has no effect";

#[test]
fn groups_and_refusals_keep_renames_atomic() {
    Variant::Correct.checker().spawn_dfs().join().assert_properties();
}

#[test]
fn each_broken_variant_is_refuted() {
    for (variant, property) in
        [(Variant::TrustsPrediction, LINK_COUNTS), (Variant::RefusalIgnoresPrepare, REFUSAL)]
    {
        variant.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
