//! Concurrent commands change the machines of a cluster through the real register and the real merge.
//!
//! Messages are lost, repeated and reordered. Commands are killed, and start from outdated directories.
//! Machines stop, and return with or without their files.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use flushline_control::register::{
    Acceptor, ParticipantId, Proposer, ProposerStep, QuorumRule, RegisterReply, RegisterRequest,
    RegisterValue,
};
use flushline_control::{
    AgentEntry, ClusterSettings, ClusterState, MachineId, MachineRecord, MachineStatus,
};
use flushline_random::Random;

const EPISODE_COUNT: usize = 100;
const STEP_COUNT: usize = 1000;
const MAX_COMMAND_COUNT: usize = 3;
const MAX_MACHINE_COUNT: usize = 6;
/// With fewer voters, one machine can have the only copy of a decision.
const MIN_VOTERS_FOR_ERASURE: usize = 3;

struct Machine {
    acceptor: Acceptor<ClusterState>,
    state: ClusterState,
    is_running: bool,
    /// It has lost its files, and no decision has enrolled it since.
    is_erased: bool,
}

enum Message {
    Request(RegisterRequest<ClusterState>),
    Reply(RegisterReply<ClusterState>),
}

struct Command {
    proposer: Proposer<ClusterState>,
    /// The revision of the last command that had finished when this one started.
    min_revision_number: u64,
}

struct Simulation {
    random: Random,
    erases_machines: bool,
    machines: Vec<Machine>,
    commands: BTreeMap<u64, Command>,
    started_command_count: u64,
    /// Each with its command and its machine.
    messages: Vec<(u64, usize, Message)>,
    /// The first copy that appeared of each revision. `capacity_bytes` names the command that proposed it.
    revisions: Vec<ClusterState>,
    confirmed_revision_number: u64,
}

pub fn simulate_register(mut random: Random) -> Result<()> {
    (0..EPISODE_COUNT).try_for_each(|episode| {
        let mut simulation = Simulation::new(Random::new(random.next_u64()));
        let result = (0..STEP_COUNT).try_for_each(|_| simulation.run_step());
        result
            .and_then(|()| simulation.check_recovery())
            .with_context(|| format!("episode {episode}"))
    })
}

fn create_record(index: usize) -> MachineRecord {
    MachineRecord::new(AgentEntry::new(([10, 0, 0, index as u8], 7400).into()))
}

impl Simulation {
    fn new(mut random: Random) -> Self {
        let machine_count = random.sample_choice(&[1, 2, 3, 3, 3, 4, 5]);
        let state = ClusterState {
            topology: Default::default(),
            machines: (0..machine_count).map(create_record).collect(),
            settings: ClusterSettings::new(0),
            revision: Default::default(),
            job_limits: Default::default(),
        };
        let create_machine = |index| Machine {
            acceptor: Acceptor::new(
                (index >= machine_count).then(|| ParticipantId::new(random.next_u64())),
            ),
            state: state.clone(),
            is_running: true,
            is_erased: false,
        };
        Self {
            machines: (0..MAX_MACHINE_COUNT).map(create_machine).collect(),
            erases_machines: machine_count >= MIN_VOTERS_FOR_ERASURE,
            random,
            commands: BTreeMap::new(),
            started_command_count: 0,
            messages: Vec::new(),
            revisions: vec![state],
            confirmed_revision_number: 0,
        }
    }

    fn run_step(&mut self) -> Result<()> {
        let [machine, peer] = [(); 2].map(|()| self.random.sample_index(MAX_MACHINE_COUNT));
        let command =
            self.commands.keys().nth(self.random.sample_index(MAX_COMMAND_COUNT)).copied();
        match (self.random.sample_below(100), command) {
            (0..8, None) => {
                let rule = self
                    .random
                    .sample_choice(&[QuorumRule::Full, QuorumRule::FirstHalf].each_ref())
                    .clone();
                let directory = self.random.sample_index(self.revisions.len());
                let base =
                    self.revisions[directory.max(self.revisions.len().saturating_sub(3))].clone();
                self.start_command(rule, base);
            }
            (0..2, Some(id)) => _ = self.commands.remove(&id),
            (2..5, Some(id)) => self.start_round(id),
            (8..11, _) => self.machines[machine].is_running = false,
            (11..16, _) => self.machines[machine].is_running = true,
            (16, _)
                if self.erases_machines && !self.machines.iter().any(|other| other.is_erased) =>
            {
                self.erase_machine()
            }
            (17..19, _) => self.exchange_states(machine, peer)?,
            _ if self.messages.is_empty() => {}
            (sample, _) => {
                let index = self.random.sample_index(self.messages.len());
                let (id, machine, message) = self.messages.swap_remove(index);
                if let (21..25, Message::Request(request)) = (sample, &message) {
                    self.messages.push((id, machine, Message::Request(request.clone())));
                }
                if sample < 90 {
                    self.deliver_message(id, machine, message)?;
                }
            }
        }
        Ok(())
    }

    /// The hardest case: of two machines with the latest decision, one is erased and the other stops. The
    /// machines that have missed it return, and a command starts from the oldest state.
    fn erase_machine(&mut self) {
        let voters = self.revisions.last().expect("one is initial").get_quorum().voters;
        let mut voters = Vec::from_iter(voters);
        self.random.shuffle(&mut voters);
        voters.sort_by_key(|&voter| &self.machines[voter].state.revision);
        let [.., peer, machine] = voters[..] else { unreachable!("the voters are at least three") };
        let state = self.machines[voters[0]].state.clone();
        let acceptor = Acceptor::new(Some(ParticipantId::new(self.random.next_u64())));
        self.machines[machine] =
            Machine { acceptor, state: state.clone(), is_running: true, is_erased: true };
        for (index, other) in self.machines.iter_mut().enumerate() {
            other.is_running = index != peer;
        }
        if self.random.sample_bool(0.5) {
            self.commands.clear();
            self.messages.clear();
        }
        self.start_command(QuorumRule::Full, state);
    }

    fn start_command(&mut self, rule: QuorumRule, base: ClusterState) -> u64 {
        let running = self.machines.iter().filter(|machine| machine.is_running);
        let blank_ids = running.filter_map(|machine| machine.acceptor.blank_id()).collect();
        let proposer =
            Proposer::new(ParticipantId::new(self.random.next_u64()), rule, base, blank_ids);
        self.started_command_count += 1;
        let command = Command { proposer, min_revision_number: self.confirmed_revision_number };
        self.commands.insert(self.started_command_count, command);
        self.start_round(self.started_command_count);
        self.started_command_count
    }

    fn start_round(&mut self, id: u64) {
        let request = self.commands.get_mut(&id).expect("the command runs").proposer.start_round();
        self.send_request(id, &request);
    }

    fn send_request(&mut self, id: u64, request: &RegisterRequest<ClusterState>) {
        let machines = self.commands[&id].proposer.base().list_server_machines();
        self.messages
            .extend(machines.map(|machine| (id, machine, Message::Request(request.clone()))));
    }

    fn exchange_states(&mut self, machine: usize, peer: usize) -> Result<()> {
        let state = self.machines[peer].state.clone();
        self.machines[machine].state.merge(&state);
        self.check_copy(&self.machines[machine].state.clone())
    }

    fn deliver_message(&mut self, id: u64, index: usize, message: Message) -> Result<()> {
        match message {
            Message::Reply(reply) => self.handle_reply(id, index, reply),
            Message::Request(request) if self.machines[index].is_running => {
                let machine = &mut self.machines[index];
                machine.acceptor.learn_value(&machine.state);
                let reply = machine.acceptor.handle_request(request);
                machine.state.merge(machine.acceptor.chosen().expect("it has learned a value"));
                machine.is_erased &= machine.acceptor.blank_id().is_some();
                self.messages.push((id, index, Message::Reply(reply)));
                self.check_copy(&self.machines[index].state.clone())
            }
            Message::Request(_) => Ok(()),
        }
    }

    fn handle_reply(
        &mut self,
        id: u64,
        machine: usize,
        reply: RegisterReply<ClusterState>,
    ) -> Result<()> {
        let Some(command) = self.commands.get_mut(&id) else { return Ok(()) };
        let Some(step) = command.proposer.handle_reply(machine, reply) else { return Ok(()) };
        let (mut state, min_number) =
            (command.proposer.base().clone(), command.min_revision_number);
        self.check_copy(&state)?;
        match step {
            ProposerStep::Send(request) => self.send_request(id, &request),
            ProposerStep::Retry => self.start_round(id),
            ProposerStep::Unknown => _ = self.commands.remove(&id),
            ProposerStep::ComputeValue => {
                self.change_machines(&mut state);
                (state.settings.version, state.settings.capacity_bytes) =
                    (state.settings.version + 1, id);
                let command = self.commands.get_mut(&id).expect("the command runs");
                let request = command.proposer.propose_value(state);
                self.send_request(id, &request);
            }
            ProposerStep::Finished => {
                let number =
                    self.find_revision(id).context("a confirmed change is in no revision")?;
                ensure!(
                    number > min_number,
                    "revision {number} precedes one that was confirmed earlier"
                );
                self.confirmed_revision_number = self.confirmed_revision_number.max(number);
                self.commands.remove(&id);
            }
        }
        Ok(())
    }

    fn change_machines(&mut self, state: &mut ClusterState) {
        let machine = self.random.sample_index(MAX_MACHINE_COUNT);
        let min_voter_count = if self.erases_machines { MIN_VOTERS_FOR_ERASURE } else { 1 };
        let status = match state.machines.get(machine).map(|record| record.status) {
            _ if self.random.sample_bool(0.6) => return,
            None => {
                let id = Some(MachineId::new(self.random.next_u64()));
                let record = create_record(state.machines.len());
                return state.machines.push(MachineRecord {
                    id,
                    status: MachineStatus::Draining,
                    ..record
                });
            }
            Some(MachineStatus::Active) if state.get_quorum().voters.len() > min_voter_count => {
                MachineStatus::Draining
            }
            Some(MachineStatus::Draining) if self.random.sample_bool(0.2) => MachineStatus::Removed,
            Some(MachineStatus::Draining) => MachineStatus::Active,
            Some(_) => return,
        };
        state.set_machine_status(machine, status);
    }

    fn find_revision(&self, command: u64) -> Option<u64> {
        let mut revisions = self.revisions.iter();
        revisions
            .find(|state| state.settings.capacity_bytes == command)
            .map(|state| state.revision.number)
    }

    /// Every copy of a revision is equal, and no command has two revisions.
    fn check_copy(&mut self, state: &ClusterState) -> Result<()> {
        let (number, command) = (state.revision.number, state.settings.capacity_bytes);
        match self.revisions.get(number as usize) {
            Some(first) => ensure!(first == state, "revision {number} has two values"),
            None if self.find_revision(command).is_some() => bail!("a change takes effect twice"),
            None => self.revisions.push(state.clone()),
        }
        Ok(())
    }

    /// Returns whether a command finishes without any competitor or lost message.
    fn run_sole_command(&mut self, rule: QuorumRule) -> Result<bool> {
        self.commands.clear();
        self.messages.clear();
        let id = self.start_command(rule, self.revisions.last().expect("one is initial").clone());
        while !self.messages.is_empty() {
            let (id, machine, message) = self.messages.remove(0);
            self.deliver_message(id, machine, message)?;
        }
        Ok(!self.commands.contains_key(&id))
    }

    /// All machines together decide. So does one alone by force, and its decision prevails over one of the others.
    fn check_recovery(&mut self) -> Result<()> {
        self.machines.iter_mut().for_each(|machine| machine.is_running = true);
        ensure!(
            self.run_sole_command(QuorumRule::Full)?,
            "a command fails although all machines answer"
        );
        let shared_revisions = self.revisions.clone();
        let voters = shared_revisions.last().expect("one is initial").get_quorum().voters;
        let survivor = *voters.last().expect("a machine is active");
        for (index, machine) in self.machines.iter_mut().enumerate() {
            machine.is_running = index != survivor;
        }
        (0..2).try_for_each(|_| self.run_sole_command(QuorumRule::Full).map(drop))?;
        (self.revisions, self.confirmed_revision_number) = (shared_revisions, 0);
        self.machines.iter_mut().for_each(|machine| machine.is_running ^= true);
        let is_forced = self.run_sole_command(QuorumRule::Forced(BTreeSet::from([survivor])))?;
        ensure!(is_forced, "a forced command fails");
        let forced = &self.machines[survivor].state;
        for machine in &self.machines {
            let mut merged = machine.state.clone();
            merged.merge(forced);
            let (known, abandoned) = merged.machines.split_at(forced.machines.len());
            ensure!(
                (known, merged.settings) == (&forced.machines, forced.settings)
                    && abandoned.iter().all(|record| record.status == MachineStatus::Removed),
                "an abandoned decision prevails over a forced one"
            );
        }
        Ok(())
    }
}
