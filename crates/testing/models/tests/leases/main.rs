//! The lease protocol of `journal/leases.md`, on one shard.
//!
//! The leases of different shards are independent. A transaction takes effect at its decision, so it is
//! atomic for cached reads if no participant has a lease on a locked object from its prepare on.
//!
//! Every step can be delayed for any number of ticks, which covers paused clients, partitions and frozen
//! leaders. A failover loses the unsaved entries, the replies at the gate and the lease table.

mod client;
mod leader;
mod protocol;
#[expect(dead_code, reason = "only the models of replication need its logs")]
#[path = "../replication/safety.rs"]
mod safety;
mod shard;

use stateright::{Model, Property};

use self::client::Descriptor;
use self::protocol::{DIRECTORY, EXISTENCE, FILE, ObjectSet, Variant, to_set};
use self::safety::{check_correct, check_refuted};
use self::shard::{Action, Bounds, Budget, Change, Shard, State};

const FRESHNESS: &str = "a cached value is saved, and no later one is executed or decided";
const SURVIVAL: &str = "an open file exists until its client has been silent for 60 s";
const BOUNDED_WAIT: &str = "under one leader, a change waits for at most one lease";
const UNLEASED_WAIT: &str =
    "outside a new era, a change of an object that was never leased does not wait";
const BACKOFF_WAIT: &str = "a change does not wait during the backoff of its object";

const RENEWAL: ObjectSet = 0;
const LOOKUP: ObjectSet = to_set(DIRECTORY);
const LISTING: ObjectSet = to_set(DIRECTORY) | to_set(FILE);

const NO_FAULTS: Budget =
    Budget { reads: 2, changes: 1, failovers: 0, eras: 0, drift_ticks: 0, clock_jumps: 0 };
const ONE_OBJECT: Bounds = Bounds {
    client_count: 1,
    reads: &[LOOKUP, RENEWAL],
    changes: &[Change::Local(DIRECTORY)],
    max_unsaved_entries: 2,
    has_backoff: false,
    budget: NO_FAULTS,
};
const FAILOVERS: Bounds = Bounds { budget: Budget { failovers: 2, ..NO_FAULTS }, ..ONE_OBJECT };
const ERA: Bounds = Bounds { budget: Budget { failovers: 1, eras: 1, ..NO_FAULTS }, ..ONE_OBJECT };
const CLOCKS: Bounds = Bounds {
    max_unsaved_entries: 1,
    budget: Budget { failovers: 1, drift_ticks: 1, clock_jumps: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const TWO_CLIENTS: Bounds = Bounds {
    client_count: 2,
    reads: &[LOOKUP],
    max_unsaved_entries: 1,
    budget: Budget { failovers: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const TWO_OBJECTS: Bounds = Bounds {
    reads: &[LISTING, LOOKUP],
    changes: &[Change::Local(DIRECTORY), Change::Prepared(FILE)],
    max_unsaved_entries: 1,
    budget: Budget { failovers: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const FREQUENT_CHANGES: Bounds = Bounds {
    has_backoff: true,
    budget: Budget { reads: 3, changes: 2, ..NO_FAULTS },
    ..ONE_OBJECT
};
const PROVISIONAL: Bounds = Bounds {
    changes: &[Change::Provisional(DIRECTORY)],
    budget: Budget { changes: 2, failovers: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const OPENS: Bounds = Bounds {
    reads: &[to_set(EXISTENCE)],
    changes: &[Change::Local(EXISTENCE), Change::Prepared(EXISTENCE)],
    max_unsaved_entries: 1,
    budget: Budget { failovers: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const OWN_CHANGES: Bounds = Bounds {
    reads: &[LOOKUP],
    changes: &[Change::OwnLocal, Change::OwnPrepared, Change::Local(DIRECTORY)],
    budget: Budget { reads: 1, changes: 2, failovers: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const OWN_CHANGE_OF_SHARED_OBJECT: Bounds = Bounds {
    client_count: 2,
    reads: &[LOOKUP],
    changes: &[Change::OwnLocal],
    budget: Budget { reads: 1, ..NO_FAULTS },
    ..ONE_OBJECT
};
const ALL_BOUNDS: [Bounds; 10] = [
    FAILOVERS,
    ERA,
    CLOCKS,
    TWO_CLIENTS,
    TWO_OBJECTS,
    FREQUENT_CHANGES,
    PROVISIONAL,
    OPENS,
    OWN_CHANGES,
    OWN_CHANGE_OF_SHARED_OBJECT,
];

fn is_fresh(shard: &Shard, state: &State) -> bool {
    state.clients.iter().all(|client| {
        let versions = client.read_cache(shard.variant);
        [DIRECTORY, FILE].into_iter().all(|object| {
            versions[object].is_none_or(|version| {
                state.stores.iter().all(|store| store.versions[object] == version)
                    && !(state.is_decided && state.stores[0].prepared == Some(object))
                    && client.provisional_version.is_none_or(|written| version >= written)
            })
        })
    })
}

/// Returns the object and the age of a change that the leases keep from executing.
fn find_blocked_change(shard: &Shard, state: &State) -> Option<(usize, u8)> {
    let waiting = state.waiting_change?;
    let object = waiting.change.get_object();
    state
        .table
        .is_blocking(object, shard.count_suspended_clients(waiting.change))
        .then_some((object, waiting.age_ticks))
}

impl Model for Shard {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.create_state()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(FRESHNESS, is_fresh),
            Property::always(SURVIVAL, |_, state: &State| {
                state.clients[0].descriptor == Descriptor::Closed
                    || state.is_opener_evicted
                    || state.stores.iter().all(|store| store.has_file())
            }),
            Property::always(BOUNDED_WAIT, |shard: &Shard, state: &State| {
                find_blocked_change(shard, state)
                    .is_none_or(|(_, age)| age < shard.get_leader_ticks())
            }),
            Property::always(UNLEASED_WAIT, |shard: &Shard, state: &State| {
                find_blocked_change(shard, state).is_none_or(|(object, _)| {
                    state.table.is_era_new || state.leased_objects & to_set(object) != 0
                })
            }),
            Property::always(BACKOFF_WAIT, |shard: &Shard, state: &State| {
                let objects = find_blocked_change(shard, state).zip(state.backoff);
                objects.is_none_or(|(blocked, backoff)| blocked.0 != backoff.0)
            }),
        ];
        // These show that the properties above do not hold only because nothing happens.
        properties.push(match self.bounds.reads == OPENS.reads {
            true => Property::sometimes("only a pin keeps an open file", |_, state: &State| {
                let saved = state.stores[0];
                state.clients[0].descriptor == Descriptor::WithoutHandle
                    && (saved.is_pinned, saved.is_linked(), saved.has_handle)
                        == (true, false, false)
            }),
            false => {
                Property::sometimes("a changed value is cached", |shard: &Shard, state: &State| {
                    state.clients[0].read_cache(shard.variant)[DIRECTORY] > Some(0)
                })
            }
        });
        if self.bounds.changes == OWN_CHANGES.changes {
            let name = "a holder has the result of its change cached without a read";
            properties.push(Property::sometimes(name, |shard: &Shard, state: &State| {
                state.budget.reads == shard.bounds.budget.reads
                    && state.clients[0].read_cache(shard.variant)[DIRECTORY] == Some(2)
            }));
        }
        if self.bounds.budget.failovers > 0 {
            let name = "a new leader may change a marked object before a lease has passed";
            properties.push(Property::sometimes(name, |shard: &Shard, state: &State| {
                state.table.grace_ticks > 0
                    && state.table.iterate_holders().any(|holder| holder.stamp.number == 0)
                    && state.stores[0].markers != 0
                    && state.waiting_change.is_some()
                    && find_blocked_change(shard, state).is_none()
            }));
        }
        properties
    }
}

#[test]
fn leases_are_coherent_and_delay_a_change_for_a_bounded_time() {
    for bounds in ALL_BOUNDS {
        check_correct(Shard { variant: Variant::Correct, bounds });
    }
}

#[test]
#[ignore = "takes minutes"]
fn leases_are_correct_with_one_more_read_or_one_more_change() {
    for bounds in ALL_BOUNDS {
        let Budget { reads, changes, .. } = bounds.budget;
        for (reads, changes) in [(reads + 1, changes), (reads, changes + 1)] {
            let bounds = Bounds { budget: Budget { reads, changes, ..bounds.budget }, ..bounds };
            check_correct(Shard { variant: Variant::Correct, bounds });
        }
    }
}

#[test]
fn each_condition_is_necessary() {
    use Variant::*;
    for (variant, bounds, property) in [
        (GrantIgnoresUnsavedValue, ONE_OBJECT, FRESHNESS),
        (GrantIgnoresUnsavedMarker, FAILOVERS, FRESHNESS),
        (GrantIgnoresUnsavedHolder, FAILOVERS, FRESHNESS),
        (GrantIgnoresUnsavedRemoval, FAILOVERS, FRESHNESS),
        (GrantIgnoresReadRound, FAILOVERS, FRESHNESS),
        (GrantIgnoresPrepare, TWO_OBJECTS, FRESHNESS),
        (DirectoryCoversFile, TWO_OBJECTS, FRESHNESS),
        (OvertakenGrantAccepted, ONE_OBJECT, FRESHNESS),
        (UnknownStampKeepsCache, ONE_OBJECT, FRESHNESS),
        (RecallNamesOnlyLastObject, TWO_OBJECTS, FRESHNESS),
        (AcknowledgementIgnoresNumber, ONE_OBJECT, FRESHNESS),
        (AcknowledgementIgnoresTerm, FAILOVERS, FRESHNESS),
        (LapsedHolderNotRecalled, ONE_OBJECT, FRESHNESS),
        (ClosedConnectionEndsLeases, ONE_OBJECT, FRESHNESS),
        (PrepareIgnoresLeases, TWO_OBJECTS, FRESHNESS),
        (CacheHidesProvisionalMutation, PROVISIONAL, FRESHNESS),
        (SuspendedObjectRead, OWN_CHANGES, FRESHNESS),
        (GrantAcceptedDuringSuspension, OWN_CHANGES, FRESHNESS),
        (GrantFromBeforeResultAccepted, OWN_CHANGES, FRESHNESS),
        (SuspensionEndsWithoutGrant, OWN_CHANGES, FRESHNESS),
        (OverlappingChangesKeepLease, OWN_CHANGES, FRESHNESS),
        (OwnChangeSparesOtherHolders, OWN_CHANGE_OF_SHARED_OBJECT, FRESHNESS),
        (DurationCountsFromReply, ONE_OBJECT, FRESHNESS),
        (ClientClockStopsInPause, CLOCKS, FRESHNESS),
        (NoMarginForDrift, CLOCKS, FRESHNESS),
        (NoMarginForClockStep, CLOCKS, FRESHNESS),
        (UnlimitedClockStep, CLOCKS, FRESHNESS),
        (LongClockStepCounts, CLOCKS, FRESHNESS),
        (NewLeaderIgnoresHolders, FAILOVERS, FRESHNESS),
        (MarkerRemovedUnderLapsedHolder, FAILOVERS, FRESHNESS),
        (MarkerRemovedUnderInheritedHolder, FAILOVERS, FRESHNESS),
        (HolderRecordRemovedBeforeExpiry, FAILOVERS, FRESHNESS),
        (NewEraDoesNotWait, ERA, FRESHNESS),
        (OnlyFirstLeaderOfEraWaits, ERA, FRESHNESS),
        (AcknowledgementPrecedesHandle, OPENS, SURVIVAL),
        (UnlinkDoesNotPin, OPENS, SURVIVAL),
        (PinEndsAtExpiry, OPENS, SURVIVAL),
        (LapsedOpenerNotRecorded, OPENS, SURVIVAL),
        (UnlinkedFileLeased, OPENS, SURVIVAL),
        (GrantsDuringRecall, ONE_OBJECT, BOUNDED_WAIT),
        (RenewsUnacknowledgedHolder, ONE_OBJECT, BOUNDED_WAIT),
        (NewLeaderWaitsForAllObjects, TWO_OBJECTS, UNLEASED_WAIT),
        (NoBackoff, FREQUENT_CHANGES, BACKOFF_WAIT),
    ] {
        check_refuted(Shard { variant, bounds }, property);
    }
}
