//! One shard with its clients, and the steps that they and the environment can take.

use std::collections::BTreeSet;

use crate::client::{Client, Descriptor, LEASE_TICKS};
use crate::leader::LeaseTable;
use crate::protocol::{
    CLIENT_COUNT, DIRECTORY, Delta, EXISTENCE, FILE, Grant, HolderRecord, Object, ObjectSet,
    Recall, Stamp, Store, Variant, iterate_objects, to_set,
};

/// For how long an object gets no lease after a change that had to recall one.
const BACKOFF_TICKS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// A mutation of this shard alone, or a transaction that this shard decides.
    Local(Object),
    /// A mutation for which the first client gets a provisional reply.
    Provisional(Object),
    /// A transaction that another shard decides, such as a rename or a link.
    Prepared(Object),
    /// Like `Local` and `Prepared`, from the first client, which has suspended the directory.
    OwnLocal,
    OwnPrepared,
}

impl Change {
    pub fn get_object(self) -> Object {
        match self {
            Self::Local(object) | Self::Provisional(object) | Self::Prepared(object) => object,
            Self::OwnLocal | Self::OwnPrepared => DIRECTORY,
        }
    }

    pub fn is_own(self) -> bool {
        matches!(self, Self::OwnLocal | Self::OwnPrepared)
    }
}

/// All features at once have too many states, so each search limits some of them.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub client_count: usize,
    /// The object sets that a read may ask for. The empty set is a renewal.
    pub reads: &'static [ObjectSet],
    pub changes: &'static [Change],
    pub max_unsaved_entries: usize,
    pub has_backoff: bool,
    pub budget: Budget,
}

/// How many more steps of each kind may be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub reads: u8,
    pub changes: u8,
    pub failovers: u8,
    /// Failovers that lose all records of leases.
    pub eras: u8,
    /// Ticks that the first client's clock misses.
    pub drift_ticks: u8,
    /// Short forward jumps of the leader's clock. Long ones do not advance it.
    pub clock_jumps: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ReadStage {
    Sent(ObjectSet),
    /// The reply waits at the gate for this many entries, and is in the network at 0.
    Answered(Grant, usize),
    /// An own change that has not executed.
    Changing,
    /// The result of the own change with this number. It waits like `Answered`.
    Changed(u8, usize),
    /// The result of an own transaction, which follows its decision.
    Prepared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Read {
    client: usize,
    stage: ReadStage,
    /// What is left of a lease that began when the client sent the read.
    remaining_ticks: u8,
    /// Whether the client has since got the result of an own change.
    precedes_result: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WaitingChange {
    pub change: Change,
    pub age_ticks: u8,
    has_recalled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The saved state, and then the state after each unsaved entry.
    pub stores: Vec<Store>,
    pub table: LeaseTable,
    pub waiting_change: Option<WaitingChange>,
    /// The object and the remaining ticks of a backoff.
    pub backoff: Option<(Object, u8)>,
    /// Whether the deciding shard has committed the prepared transaction.
    pub is_decided: bool,
    /// Only [`Variant::GrantIgnoresReadRound`] keeps it, because no other output of it leaves the gate.
    deposed_leader: Option<(LeaseTable, Store)>,
    pub clients: [Client; CLIENT_COUNT],
    /// Whether the first client has been silent for 60 s, which ends the promise about its opens.
    pub is_opener_evicted: bool,
    /// Every object that a leader has ever leased.
    pub leased_objects: ObjectSet,
    reads: BTreeSet<Read>,
    /// These messages stay deliverable, which covers their loss, repetition and reordering.
    recalls: BTreeSet<(usize, Recall)>,
    acknowledgements: BTreeSet<(usize, Stamp)>,
    pub budget: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    SendRead(usize, ObjectSet),
    ExecuteRead(Read),
    ExecuteReadOnDeposedLeader(Read),
    DeliverGrant(Read),
    DeliverResult(Read),
    DeliverRecall(usize, Recall),
    DeliverAcknowledgement(usize, Stamp),
    BeginChange(Change),
    RunChange,
    Decide,
    Resolve,
    /// The leader recalls a lease without a change, because its table is full or the holder has lapsed.
    Recall(usize, Object),
    RemoveMarker(Object),
    RecordLapse(usize),
    ForgetHolder(usize),
    RecordEndOfEraWait,
    Open,
    LogHandle,
    DeliverHandle,
    Close,
    Unpin,
    Save,
    FailOver,
    BeginEra,
    Tick,
    TickWithDrift,
    JumpLeaderClock,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub variant: Variant,
    pub bounds: Bounds,
}

fn spend_budget(count: &mut u8) -> Option<()> {
    count.checked_sub(1).map(|remainder| *count = remainder)
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    pub fn get_executed(&self) -> Store {
        self.stores[self.stores.len() - 1]
    }

    fn append_entry(&mut self, write: impl FnOnce(&mut Store)) {
        let mut store = self.get_executed();
        write(&mut store);
        if store != self.get_executed() {
            self.stores.push(store);
        }
    }

    /// Returns how many entries must be saved to include the last that changed the result of `read`.
    fn find_dependency<T: PartialEq>(&self, read: impl Fn(&Store) -> T) -> usize {
        let last = self.stores.windows(2).rposition(|pair| read(&pair[0]) != read(&pair[1]));
        last.map_or(0, |index| index + 1)
    }

    fn send_request(&mut self, client: usize, stage: ReadStage) {
        self.reads.insert(Read {
            client,
            stage,
            remaining_ticks: LEASE_TICKS,
            precedes_result: false,
        });
    }

    fn update_reads(&mut self, update: impl FnMut(Read) -> Option<Read>) {
        self.reads = std::mem::take(&mut self.reads).into_iter().filter_map(update).collect();
    }
}

impl Shard {
    /// The duration of a lease on the leader's clock.
    pub fn get_leader_ticks(&self) -> u8 {
        let Budget { drift_ticks, clock_jumps, .. } = self.bounds.budget;
        LEASE_TICKS
            + if self.variant == Variant::NoMarginForDrift { 0 } else { drift_ticks }
            + if self.variant == Variant::NoMarginForClockStep { 0 } else { clock_jumps }
    }

    pub fn create_state(&self) -> State {
        State {
            stores: vec![Store::default()],
            table: LeaseTable::load(self.variant, 1, &Store::default(), 0),
            waiting_change: None,
            backoff: None,
            is_decided: false,
            deposed_leader: None,
            clients: Default::default(),
            is_opener_evicted: false,
            leased_objects: 0,
            reads: BTreeSet::new(),
            recalls: BTreeSet::new(),
            acknowledgements: BTreeSet::new(),
            budget: self.bounds.budget,
        }
    }

    pub fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let objects = self.bounds.reads.iter().fold(0, |all, set| all | set);
        for client in 0..self.bounds.client_count {
            actions.extend(self.bounds.reads.iter().map(|&objects| SendRead(client, objects)));
            actions.extend(iterate_objects(objects).map(|object| Recall(client, object)));
            actions.extend([RecordLapse(client), ForgetHolder(client)]);
        }
        for &read in &state.reads {
            actions.extend([
                ExecuteRead(read),
                ExecuteReadOnDeposedLeader(read),
                DeliverGrant(read),
                DeliverResult(read),
            ]);
        }
        actions.extend(state.recalls.iter().map(|&(client, recall)| DeliverRecall(client, recall)));
        let acknowledgements = state.acknowledgements.iter();
        actions
            .extend(acknowledgements.map(|&(client, stamp)| DeliverAcknowledgement(client, stamp)));
        actions.extend(self.bounds.changes.iter().copied().map(BeginChange));
        actions.extend(iterate_objects(objects).map(RemoveMarker));
        if objects & to_set(EXISTENCE) != 0 {
            actions.extend([Open, LogHandle, DeliverHandle, Close, Unpin]);
        }
        actions.extend([RunChange, Decide, Resolve, RecordEndOfEraWait, Save, FailOver, BeginEra]);
        actions.extend([Tick, TickWithDrift, JumpLeaderClock]);
    }

    /// Returns `None` if `action` is not enabled.
    pub fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::SendRead(client, objects) => {
                spend_budget(&mut state.budget.reads)?;
                state.send_request(client, ReadStage::Sent(objects));
            }
            Action::ExecuteRead(read) => self.execute_read(state, read, None)?,
            Action::ExecuteReadOnDeposedLeader(read) => {
                let (table, store) = state.deposed_leader?;
                let mut deposed = State { table, stores: vec![store], ..state.clone() };
                self.execute_read(&mut deposed, read, None)?;
                // It can save no entry.
                require(deposed.stores.len() == 1)?;
                state.reads = deposed.reads;
            }
            Action::DeliverGrant(read) => {
                let ReadStage::Answered(grant, 0) = read.stage else { return None };
                state.reads.remove(&read);
                state.clients[read.client].handle_grant(
                    self.variant,
                    grant,
                    read.remaining_ticks,
                    read.precedes_result,
                );
            }
            Action::DeliverResult(read) => self.deliver_result(state, read)?,
            Action::DeliverRecall(client, recall) => {
                state.clients[client].handle_recall(self.variant, recall);
            }
            Action::DeliverAcknowledgement(client, stamp) => {
                state.table.holders[client].as_mut()?.handle_acknowledgement(self.variant, stamp);
            }
            Action::BeginChange(change) => self.begin_change(state, change)?,
            Action::RunChange => self.run_change(state)?,
            Action::Decide => self.decide_transaction(state)?,
            Action::Resolve => self.resolve_transaction(state)?,
            Action::Recall(client, object) => {
                let recall = state.table.recall_lease(self.variant, client, object)?;
                state.recalls.insert((client, recall));
            }
            Action::RemoveMarker(_)
            | Action::RecordLapse(_)
            | Action::ForgetHolder(_)
            | Action::RecordEndOfEraWait => self.remove_record(state, action)?,
            Action::Open
            | Action::LogHandle
            | Action::DeliverHandle
            | Action::Close
            | Action::Unpin => self.change_handles(state, action)?,
            Action::Save => save_entry(state)?,
            Action::FailOver => {
                spend_budget(&mut state.budget.failovers)?;
                self.elect_leader(state, state.stores[0]);
            }
            Action::BeginEra => {
                spend_budget(&mut state.budget.eras)?;
                let (markers, holders) = Default::default();
                let store = Store { markers, holders, is_era_new: true, ..state.stores[0] };
                self.elect_leader(state, store);
            }
            Action::Tick => self.advance_time(state, None),
            Action::TickWithDrift => {
                if self.variant != Variant::ClientClockStopsInPause {
                    spend_budget(&mut state.budget.drift_ticks)?;
                }
                self.advance_time(state, Some(0));
            }
            Action::JumpLeaderClock => {
                if self.variant != Variant::LongClockStepCounts {
                    spend_budget(&mut state.budget.clock_jumps)?;
                }
                let is_unlimited = self.variant == Variant::UnlimitedClockStep;
                state.table.advance_clock(if is_unlimited { u8::MAX } else { 1 });
            }
        }
        let acknowledgements = state.clients.iter().map(|client| client.acknowledged).enumerate();
        state.acknowledgements.extend(acknowledgements);
        // Messages that can no longer have an effect would only multiply the states.
        state.recalls.retain(|&(client, recall)| recall.stamp > state.clients[client].stamp);
        state.acknowledgements.retain(|&(client, stamp)| {
            [Variant::AcknowledgementIgnoresNumber, Variant::AcknowledgementIgnoresTerm]
                .contains(&self.variant)
                || state.table.holders[client].is_some_and(|holder| {
                    stamp > holder.acknowledged && stamp.term == holder.stamp.term
                })
        });
        require(state.stores.len() <= 1 + self.bounds.max_unsaved_entries)
    }

    /// The current leader's read round is confirmed at once, because the network can delay the reply.
    fn execute_read(&self, state: &mut State, read: Read, delta: Option<Delta>) -> Option<()> {
        let (ReadStage::Sent(objects), variant) = (read.stage, self.variant) else { return None };
        let executed = state.get_executed();
        let is_leasable = |&object: &Object| {
            let is_recalled =
                state.waiting_change.is_some_and(|waiting| waiting.change.get_object() == object);
            (executed.prepared != Some(object) || variant == Variant::GrantIgnoresPrepare)
                && (!is_recalled || variant == Variant::GrantsDuringRecall)
                && (state.backoff.is_none_or(|backoff| backoff.0 != object)
                    || variant == Variant::NoBackoff)
                && (object != EXISTENCE
                    || executed.is_linked()
                    || (executed.has_file() && variant == Variant::UnlinkedFileLeased))
        };
        let cached: ObjectSet = iterate_objects(objects).filter(is_leasable).map(to_set).sum();
        let leased = match variant {
            Variant::DirectoryCoversFile if cached & to_set(DIRECTORY) != 0 => {
                cached & !to_set(FILE)
            }
            _ => cached,
        };
        let stamp =
            state.table.grant_leases(variant, read.client, leased, self.get_leader_ticks())?;
        state.leased_objects |= leased;
        let present_markers = match variant {
            Variant::GrantIgnoresUnsavedRemoval => state.stores[0].markers,
            _ => 0,
        };
        state.append_entry(|store| {
            store.markers |= leased & !present_markers;
            store.holders[read.client] = HolderRecord::Caching;
        });

        let read_versions = |store: &Store| {
            std::array::from_fn(|object| {
                (cached & to_set(object) != 0).then(|| store.versions[object])
            })
        };
        let dependencies = [
            (Variant::GrantIgnoresUnsavedValue, state.find_dependency(read_versions)),
            (
                Variant::GrantIgnoresUnsavedMarker,
                state.find_dependency(|store| store.markers & leased),
            ),
            (
                Variant::GrantIgnoresUnsavedHolder,
                state.find_dependency(|store| store.holders[read.client]),
            ),
        ];
        let dependencies = dependencies.into_iter().filter(|dependency| dependency.0 != variant);
        let entry_count = dependencies.map(|dependency| dependency.1).max()?;
        let grant = Grant { stamp, versions: read_versions(&executed), delta };
        state.reads.remove(&read);
        state.reads.insert(Read { stage: ReadStage::Answered(grant, entry_count), ..read });
        Some(())
    }

    /// The leader takes the first so many clients to have suspended the object of `change`.
    pub fn count_suspended_clients(&self, change: Change) -> usize {
        match self.variant {
            _ if !change.is_own() => 0,
            Variant::OwnChangeSparesOtherHolders => CLIENT_COUNT,
            _ => 1,
        }
    }

    fn begin_change(&self, state: &mut State, change: Change) -> Option<()> {
        spend_budget(&mut state.budget.changes)?;
        let waiting = WaitingChange { change, age_ticks: 0, has_recalled: false };
        require(state.waiting_change.replace(waiting).is_none())?;
        require(state.stores.iter().all(|store| store.prepared.is_none()))?;
        if change.is_own() {
            let change_number = self.get_next_version(state);
            state.clients[0].suspend_directory(self.variant, change_number);
            state.send_request(0, ReadStage::Changing);
        }
        self.run_change(state)
    }

    /// Sends the result of an own change that has just executed, and beside it a grant if it may.
    fn answer_own_change(&self, state: &mut State, change: Change, delta: Delta) {
        let request = *state.reads.iter().find(|read| read.stage == ReadStage::Changing).unwrap();
        state.reads.remove(&request);
        let stage = match change {
            Change::OwnPrepared => ReadStage::Prepared,
            _ => ReadStage::Changed(delta.change_number, state.stores.len() - 1),
        };
        state.reads.insert(Read { client: 0, stage, remaining_ticks: 0, precedes_result: false });
        if change == Change::OwnLocal {
            if let Some(holder) = &mut state.table.holders[0] {
                holder.objects &= !to_set(DIRECTORY);
            }
            let read = Read { stage: ReadStage::Sent(to_set(DIRECTORY)), ..request };
            _ = self.execute_read(state, read, Some(delta));
        }
    }

    fn decide_transaction(&self, state: &mut State) -> Option<()> {
        state.is_decided = state.stores[0].prepared.map(|_| true)?;
        let change_number = self.get_next_version(state);
        state.update_reads(|read| match read.stage {
            ReadStage::Prepared => {
                Some(Read { stage: ReadStage::Changed(change_number, 0), ..read })
            }
            _ => Some(read),
        });
        Some(())
    }

    fn deliver_result(&self, state: &mut State, result: Read) -> Option<()> {
        require(matches!(result.stage, ReadStage::Changed(_, 0)))?;
        state.reads.remove(&result);
        state.clients[0].resume_directory(self.variant);
        state.update_reads(|read| {
            let may_get_grant = !matches!(read.stage, ReadStage::Changed(..) | ReadStage::Prepared);
            Some(Read { precedes_result: read.client == 0 && may_get_grant, ..read })
        });
        Some(())
    }

    /// Recalls the leases on `object` from `first_client` on, and returns whether there was one.
    fn recall_leases(&self, state: &mut State, object: Object, first_client: usize) -> bool {
        let recall_count = state.recalls.len();
        for client in first_client..CLIENT_COUNT {
            let recall = state.table.recall_lease(self.variant, client, object);
            state.recalls.extend(recall.map(|recall| (client, recall)));
        }
        state.recalls.len() > recall_count
    }

    fn run_change(&self, state: &mut State) -> Option<()> {
        let (mut waiting, executed) = (state.waiting_change.take()?, state.get_executed());
        let object = waiting.change.get_object();
        require(executed.prepared.is_none() && (object != EXISTENCE || executed.is_linked()))?;
        let is_prepare = matches!(waiting.change, Change::Prepared(_) | Change::OwnPrepared);
        let suspended_count = self.count_suspended_clients(waiting.change);
        if !is_prepare || self.variant != Variant::PrepareIgnoresLeases {
            waiting.has_recalled |=
                self.recall_leases(state, object, suspended_count) && self.bounds.has_backoff;
            if state.table.is_blocking(object, suspended_count) {
                state.waiting_change = Some(waiting);
                return Some(());
            }
        }
        state.backoff = waiting.has_recalled.then_some((object, BACKOFF_TICKS)).or(state.backoff);
        let must_pin = object == EXISTENCE
            && state.table.needs_pin()
            && self.variant != Variant::UnlinkDoesNotPin;
        let version = self.get_next_version(state);
        state.append_entry(|store| {
            store.is_pinned |= must_pin;
            match is_prepare {
                true => store.prepared = Some(object),
                false => store.versions[object] = version,
            }
        });
        if waiting.change == Change::Provisional(object) {
            state.clients[0].provisional_version = Some(version);
        } else if waiting.change.is_own() {
            let delta = Delta { change_number: version, base_version: executed.versions[object] };
            self.answer_own_change(state, waiting.change, delta);
        }
        Some(())
    }

    /// A lost version is not used again.
    fn get_next_version(&self, state: &State) -> u8 {
        self.bounds.budget.changes - state.budget.changes
    }

    fn resolve_transaction(&self, state: &mut State) -> Option<()> {
        let object = state.get_executed().prepared.filter(|_| {
            state.is_decided && state.stores.iter().all(|store| store.prepared.is_some())
        })?;
        if self.variant == Variant::PrepareIgnoresLeases {
            self.recall_leases(state, object, 0);
            if state.table.is_blocking(object, 0) {
                return Some(());
            }
        }
        let version = self.get_next_version(state);
        state.append_entry(|store| (store.prepared, store.versions[object]) = (None, version));
        Some(())
    }

    fn remove_record(&self, state: &mut State, action: Action) -> Option<()> {
        let variant = self.variant;
        match action {
            Action::RemoveMarker(object) => {
                require(!state.table.needs_marker(variant, object))?;
                state.append_entry(|store| store.markers &= !to_set(object));
            }
            Action::RecordLapse(client) => {
                let holder = state.table.holders[client]?;
                require(
                    holder.remaining_ticks == 0
                        || variant == Variant::HolderRecordRemovedBeforeExpiry,
                )?;
                state
                    .append_entry(|store| store.holders[client] = holder.to_lapsed_record(variant));
            }
            Action::ForgetHolder(client) => {
                let holder = state.table.holders[client].take()?;
                require(
                    holder.remaining_ticks == 0 || variant == Variant::ClosedConnectionEndsLeases,
                )?;
                // A holder that may have opens is forgotten only after 60 s of silence.
                state.is_opener_evicted |= client == 0 && holder.may_hold(EXISTENCE);
                state.append_entry(|store| store.holders[client] = HolderRecord::Absent);
            }
            _ => {
                require(
                    state.table.grace_ticks == 0 || variant == Variant::OnlyFirstLeaderOfEraWaits,
                )?;
                state.append_entry(|store| store.is_era_new = false);
            }
        }
        Some(())
    }

    /// Only the first client opens the file.
    fn change_handles(&self, state: &mut State, action: Action) -> Option<()> {
        let (variant, client, executed) = (self.variant, state.clients[0], state.get_executed());
        // Each entry here writes the file's inode, which a prepared unlink has locked.
        let is_unlocked = executed.prepared.is_none();
        let descriptor = match (action, client.descriptor) {
            (Action::Open, Descriptor::Closed) => {
                client.read_cache(variant)[EXISTENCE].map(|_| Descriptor::WithoutHandle)?
            }
            (Action::LogHandle, Descriptor::WithoutHandle)
                if is_unlocked && executed.has_file() =>
            {
                state.append_entry(|store| store.has_handle = true);
                client.descriptor
            }
            (Action::DeliverHandle, Descriptor::WithoutHandle) => {
                require(state.stores.iter().all(|store| store.has_handle))?;
                Descriptor::WithHandle
            }
            (Action::Close, _) if is_unlocked => {
                state.append_entry(|store| store.has_handle = false);
                Descriptor::Closed
            }
            (Action::Unpin, _) if is_unlocked => {
                require(!state.table.needs_pin() || variant == Variant::PinEndsAtExpiry)?;
                state.append_entry(|store| store.is_pinned = false);
                client.descriptor
            }
            _ => return None,
        };
        state.clients[0].set_descriptor(variant, descriptor);
        Some(())
    }

    /// An unsaved entry that survives the failover is one that was saved before it.
    fn elect_leader(&self, state: &mut State, store: Store) {
        if self.variant == Variant::GrantIgnoresReadRound {
            state.deposed_leader = Some((state.table, state.stores[0]));
        }
        let term = state.table.get_term() + 1;
        state.table = LeaseTable::load(self.variant, term, &store, self.get_leader_ticks());
        (state.stores, state.backoff) = (vec![store], None);
        state.waiting_change =
            state.waiting_change.map(|waiting| WaitingChange { age_ticks: 0, ..waiting });
        state.update_reads(|read| {
            let is_lost = match read.stage {
                ReadStage::Answered(_, count) | ReadStage::Changed(_, count) => count > 0,
                ReadStage::Prepared => store.prepared.is_none(),
                ReadStage::Sent(_) | ReadStage::Changing => false,
            };
            (!is_lost).then_some(read)
        });
        // The announcement of a term recalls every lease of the earlier ones.
        let stamp = Stamp { term, number: 0 };
        let announcement = Recall { previous: stamp, stamp, objects: 0 };
        state.recalls.extend((0..self.bounds.client_count).map(|client| (client, announcement)));
    }

    /// The clock of `slow_client` misses the tick.
    fn advance_time(&self, state: &mut State, slow_client: Option<usize>) {
        state.table.advance_clock(1);
        state.backoff =
            state.backoff.and_then(|(object, ticks)| (ticks > 1).then(|| (object, ticks - 1)));
        if let Some(waiting) = &mut state.waiting_change {
            waiting.age_ticks = self.get_leader_ticks().min(waiting.age_ticks + 1);
        }
        let count_down =
            |client, ticks: u8| ticks.saturating_sub((slow_client != Some(client)).into());
        for (index, client) in state.clients.iter_mut().enumerate() {
            client.remaining_ticks = count_down(index, client.remaining_ticks);
        }
        state.update_reads(|read| {
            Some(Read { remaining_ticks: count_down(read.client, read.remaining_ticks), ..read })
        });
    }
}

fn save_entry(state: &mut State) -> Option<()> {
    require(state.stores.len() > 1)?;
    state.stores.remove(0);
    let saved = state.stores[0];
    state.is_decided &= saved.prepared.is_some();
    state.clients[0].provisional_version.take_if(|version| saved.versions.contains(version));
    state.update_reads(|read| match read.stage {
        ReadStage::Answered(grant, count) => {
            Some(Read { stage: ReadStage::Answered(grant, count.saturating_sub(1)), ..read })
        }
        ReadStage::Changed(number, count) => {
            Some(Read { stage: ReadStage::Changed(number, count.saturating_sub(1)), ..read })
        }
        ReadStage::Sent(_) | ReadStage::Changing | ReadStage::Prepared => Some(read),
    });
    Some(())
}
