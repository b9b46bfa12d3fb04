//! An operator abandons a history, and a disk with that history returns (`docs/spec/replication.md`, "Eras").
//!
//! Each leader appends one entry. Elections and exchanges are atomic, because `restart_rule.rs` covers
//! their interleavings. Log matching sees only terms, and the properties see which entry is which.

use stateright::{Checker, HasDiscoveries, Model, Property};

const REPLICA_COUNT: usize = 3;
const TERMS_PER_ERA: u8 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Correct,
    KeepsEra,
    /// A new era is only the successor of the last one that its replica knows.
    IgnoresClock,
    /// A log of an earlier era is continued like any other.
    TrustsLogMatching,
    /// Any entry of the leader's era proves a shared history, even if it is not applied.
    TrustsUncommittedEra,
    /// A snapshot replaces every log of an earlier era.
    AlwaysInstallsSnapshot,
    /// A leader does not infer from its log which entries were committed before its restart.
    ForgetsCommittedEra,
    /// A leader with damage relies on log matching alone, even in a shard that has reused positions.
    RepairsAfterRestore,
    /// A shard that starts on copies saves mutations before it has begun an era.
    ServesWithoutEra,
}

#[derive(Clone, Copy, Debug)]
struct Shard {
    rule: Rule,
    max_election_count: u8,
    max_era_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    term: u8,
    id: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    term: u8,
    log: Vec<Entry>,
    applied_count: usize,
    /// The entries that were applied before the last restart, which the log proves to be committed.
    proven_count: usize,
    /// The id of the entry of the leader whose history this replica has verified as its own.
    verified_leader: Option<u8>,
    is_leader: bool,
    /// The restart rule withholds the vote of a returned disk until it has caught up.
    is_learner: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    /// The last log that was committed by a serving leader, unless an operator has abandoned it.
    saved_log: Vec<Entry>,
    /// A disk from before a restore, which is outside the shard.
    removed_disk: Option<Replica>,
    has_restored: bool,
    /// The newer disk returned before every replica had applied an entry of a new era.
    has_returned_early: bool,
    election_count: u8,
    /// It also stands for the wall clock.
    era_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transition {
    Elect {
        voter: usize,
    },
    Replicate {
        follower: usize,
        is_repairing: bool,
    },
    Commit {
        follower: usize,
    },
    /// `cluster resume` with this replica and an empty disk in `peer`.
    Resume {
        peer: usize,
    },
    /// All disks are replaced by copies from before the first election.
    Restore,
    /// The operator's command, or the era that a shard on copies begins by itself.
    AcceptRollback,
    /// With `is_restart`, the other replicas restart too, from a checkpoint before all entries.
    ReturnDisk {
        is_restart: bool,
    },
}

impl Replica {
    fn get_term_at(&self, lsn: usize) -> Option<u8> {
        lsn.checked_sub(1).map_or(Some(0), |index| Some(self.log.get(index)?.term))
    }

    fn last_position(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn enter_term(&mut self, term: u8) {
        (self.term, self.is_leader, self.verified_leader) = (term, false, None);
    }

    fn is_following(&self, leader: &Self) -> bool {
        leader.is_leader && self.verified_leader == leader.verified_leader
    }
}

impl State {
    fn is_fenced(&self) -> bool {
        let mut replicas = self.replicas.iter();
        replicas.all(|replica| replica.get_term_at(replica.applied_count) >= Some(TERMS_PER_ERA))
    }
}

impl Shard {
    fn start_era(&self, replica: &mut Replica, clock: u8) {
        let next_era = replica.term / TERMS_PER_ERA + 1;
        replica.enter_term(match self.rule {
            Rule::KeepsEra => replica.term,
            Rule::IgnoresClock => next_era * TERMS_PER_ERA,
            _ => next_era.max(2 * clock) * TERMS_PER_ERA,
        });
    }

    /// `Lineage::can_match_at`, for an append that follows `lsn`.
    fn can_match_at(
        &self,
        leader: &Replica,
        follower: &Replica,
        lsn: usize,
        is_repairing: bool,
    ) -> bool {
        let known_lsn = match self.rule {
            Rule::TrustsUncommittedEra => follower.log.len(),
            _ => follower.applied_count,
        };
        let known_era = follower.get_term_at(known_lsn).map(|term| term / TERMS_PER_ERA);
        let is_shared =
            follower.is_following(leader) || known_era == Some(leader.term / TERMS_PER_ERA);
        let is_matching = follower.get_term_at(lsn) == leader.get_term_at(lsn);
        match self.rule {
            Rule::TrustsLogMatching => true,
            Rule::AlwaysInstallsSnapshot => is_shared,
            _ => {
                let frontier = if is_repairing { 0 } else { leader.applied_count };
                is_shared
                    || lsn >= frontier.max(follower.applied_count)
                        && (lsn > follower.applied_count || is_matching)
            }
        }
    }

    /// The leader probes backward from its own entry, until the follower appends or needs a snapshot.
    fn replicate_log(&self, leader: &Replica, follower: &mut Replica, is_repairing: bool) {
        if follower.term < leader.term || follower.is_leader {
            follower.enter_term(leader.term);
        }
        for lsn in (0..leader.log.len()).rev() {
            if !self.can_match_at(leader, follower, lsn, is_repairing) {
                follower.log = leader.log[..leader.applied_count].to_vec();
                follower.applied_count = leader.applied_count;
                break;
            }
            if lsn < follower.applied_count {
                break;
            }
            if follower.get_term_at(lsn) == leader.get_term_at(lsn) {
                if follower.get_term_at(leader.log.len()) != Some(leader.term) {
                    follower.log.splice(lsn.., leader.log[lsn..].iter().copied());
                }
                follower.applied_count = follower.applied_count.max(leader.applied_count);
                follower.is_learner = false;
                break;
            }
        }
        follower.verified_leader = leader.verified_leader;
    }

    fn apply_peer_step(&self, state: &mut State, index: usize, step: Transition) -> Option<()> {
        let (Transition::Elect { voter: peer }
        | Transition::Replicate { follower: peer, .. }
        | Transition::Commit { follower: peer }
        | Transition::Resume { peer }) = step
        else {
            return None;
        };
        let [replica, peer] = state.replicas.get_disjoint_mut([index, peer]).ok()?;
        match step {
            Transition::Elect { .. }
                if replica.last_position() >= peer.last_position()
                    && !replica.is_learner
                    && !peer.is_learner =>
            {
                let (term, id) = (replica.term.max(peer.term) + 1, state.election_count);
                peer.enter_term(term);
                // A saved mutation follows `saved_log` in every later leader's log, and proves its commit.
                if state.has_restored && replica.log.starts_with(&state.saved_log) {
                    replica.proven_count = replica.proven_count.max(state.saved_log.len());
                }
                if self.rule != Rule::ForgetsCommittedEra {
                    replica.applied_count = replica.applied_count.max(replica.proven_count);
                }
                replica.log.push(Entry { term, id });
                (replica.term, replica.is_leader, replica.verified_leader) = (term, true, Some(id));
                state.election_count += 1;
            }
            Transition::Replicate { is_repairing, .. }
                if replica.is_leader && replica.term >= peer.term =>
            {
                self.replicate_log(replica, peer, is_repairing)
            }
            Transition::Commit { .. }
                if peer.is_following(replica)
                    && peer.last_position() == replica.last_position()
                    && replica.applied_count < replica.log.len() =>
            {
                replica.applied_count = replica.log.len();
                if !state.has_restored
                    || replica.term >= TERMS_PER_ERA
                    || self.rule == Rule::ServesWithoutEra
                {
                    state.saved_log = replica.log.clone();
                }
            }
            Transition::Resume { .. } if !replica.is_learner => {
                *peer = Replica { term: replica.term, ..Replica::default() };
                state.era_count += 1;
                self.start_era(replica, state.era_count);
                self.start_era(peer, state.era_count);
                state.saved_log.clear();
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Shard {
    type State = State;
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if *state == State::default() {
            // The replicas are interchangeable until the first step.
            return actions.extend([
                (0, Transition::Elect { voter: 1 }),
                (0, Transition::Resume { peer: 1 }),
            ]);
        }
        let can_start_era = state.era_count < self.max_era_count;
        // The newer disk may return as soon as the restored shard has anything to lose.
        let can_return = !state.saved_log.is_empty() || state.is_fenced();
        // A resumption from a replica that has missed the era relies on the samples of the payloads.
        let can_resume = can_start_era && !state.has_returned_early;
        for (index, replica) in state.replicas.iter().enumerate() {
            let mut steps = Vec::new();
            for peer in 0..REPLICA_COUNT {
                steps.extend([
                    Transition::Replicate { follower: peer, is_repairing: false },
                    Transition::Commit { follower: peer },
                ]);
                // The model has no samples of the payloads, which reveal most reused positions.
                if !state.has_restored || self.rule == Rule::RepairsAfterRestore {
                    steps.push(Transition::Replicate { follower: peer, is_repairing: true });
                }
                if state.election_count < self.max_election_count {
                    steps.push(Transition::Elect { voter: peer });
                }
                steps.extend(can_resume.then_some(Transition::Resume { peer }));
            }
            let is_serving = replica.is_leader && replica.applied_count == replica.log.len();
            steps.extend((can_start_era && is_serving).then_some(Transition::AcceptRollback));
            let can_restore = state.era_count == 0 && !state.has_restored;
            steps.extend((can_restore && !replica.log.is_empty()).then_some(Transition::Restore));
            if can_return {
                steps.extend([false, true].map(|is_restart| Transition::ReturnDisk { is_restart }));
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        match step {
            Transition::Restore => {
                let (removed_disk, election_count) =
                    (Some(state.replicas[index].clone()), state.election_count);
                next =
                    State { removed_disk, election_count, has_restored: true, ..State::default() };
            }
            Transition::AcceptRollback => {
                next.era_count += 1;
                self.start_era(&mut next.replicas[index], next.era_count);
            }
            Transition::ReturnDisk { is_restart } => {
                for replica in next.replicas.iter_mut().filter(|_| is_restart) {
                    replica.enter_term(replica.term);
                    replica.proven_count = std::mem::take(&mut replica.applied_count);
                }
                let mut disk = Replica { is_learner: true, ..next.removed_disk.take()? };
                let terms = state.replicas.iter().map(|replica| replica.term);
                disk.enter_term(terms.fold(disk.term, u8::max));
                next.replicas[index] = disk;
                next.has_returned_early = !state.is_fenced();
            }
            _ => self.apply_peer_step(&mut next, index, step)?,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED_ENTRIES_STAY, |_, state: &State| {
                let saved_term = state.saved_log.last().map_or(0, |entry| entry.term);
                let mut leaders = state.replicas.iter().filter(|replica| replica.is_leader);
                leaders.all(|leader| {
                    leader.term < saved_term || leader.log.starts_with(&state.saved_log)
                })
            }),
            Property::always(FOLLOWERS_AGREE, |_, state: &State| {
                state.replicas.iter().all(|follower| {
                    let applied = &follower.log[..follower.applied_count];
                    let mut leaders =
                        state.replicas.iter().filter(|replica| follower.is_following(replica));
                    leaders.all(|leader| leader.log.starts_with(applied))
                })
            }),
            Property::sometimes("a returned disk votes again", |_, state: &State| {
                state.has_restored
                    && state.removed_disk.is_none()
                    && state.replicas.iter().all(|replica| !replica.is_learner)
            }),
        ]
    }
}

const SAVED_ENTRIES_STAY: &str = "a leader has every saved entry that no operator has abandoned";
const FOLLOWERS_AGREE: &str = "a follower has applied only entries of its leader";

fn check_refuted(rule: Rule, property: &'static str) {
    let shard = Shard { rule, max_election_count: 4, max_era_count: 2 };
    let goal = HasDiscoveries::AnyOf([property].into());
    let checker = shard.checker().finish_when(goal).spawn_bfs().join();
    println!("{rule:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn eras_fence_abandoned_histories() {
    let shard = Shard { rule: Rule::Correct, max_election_count: 4, max_era_count: 2 };
    let checker = shard.checker().threads(2).spawn_bfs().join();
    println!("{shard:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn era_clock_and_lineage_check_are_each_necessary() {
    check_refuted(Rule::KeepsEra, SAVED_ENTRIES_STAY);
    check_refuted(Rule::IgnoresClock, SAVED_ENTRIES_STAY);
    check_refuted(Rule::TrustsLogMatching, FOLLOWERS_AGREE);
    check_refuted(Rule::TrustsUncommittedEra, FOLLOWERS_AGREE);
    check_refuted(Rule::AlwaysInstallsSnapshot, SAVED_ENTRIES_STAY);
    // LOSS-22.
    check_refuted(Rule::ForgetsCommittedEra, FOLLOWERS_AGREE);
    check_refuted(Rule::RepairsAfterRestore, FOLLOWERS_AGREE);
    check_refuted(Rule::ServesWithoutEra, SAVED_ENTRIES_STAY);
}
