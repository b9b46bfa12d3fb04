//! Runs a store on the simulated disk under a random workload and random faults, and compares every
//! result with the oracle. Commands complete in any order.

pub mod leadership;
pub mod oracle;
pub mod workload;

use std::collections::BTreeSet;

use flushline_disk::{
    AtomicUnit, CommandId, DiskModel, Image, IoCommand, IoCompletion, IoError, IoId, Strategy,
};
use flushline_faults::{CrashPoint, Mutant};
use flushline_history::LogMark;
use flushline_random::Random;
use flushline_store::{ForeignContent, HardState, Store, StoreConfig, StoreError, StoreOutput};

use self::oracle::Oracle;
use self::workload::Workload;

const CAPACITY_BYTES: u64 = 64 << 20;

pub const STORE_MUTANTS: [Mutant; 6] = [
    Mutant::FrontierAtFlushCompletion,
    Mutant::NoFlushAfterRecovery,
    Mutant::ManifestBeforeData,
    Mutant::StaleLogTail,
    Mutant::FailedFlushCounts,
    Mutant::MergeDropsUnreadBlocks,
];

struct Command {
    io_id: IoId,
    id: CommandId,
    is_flush: bool,
}

pub struct Simulation {
    random: Random,
    config: StoreConfig,
    strategy: Option<Strategy>,
    disk: DiskModel,
    in_flight: Vec<Command>,
    is_flush_stalled: bool,
    /// Per step and per crash point.
    fault_probability: f64,
    store: Store,
    pub workload: Workload,
    /// Whether the replica also proposes entries, and handles them in ranges.
    pub may_lead: bool,
    oracle: Oracle,
    submitted_marks: Vec<LogMark>,
    has_opened: bool,
    is_recovering: bool,
    /// Whether an injected fault hit the first command of this process, which reads the superblock.
    is_superblock_unreadable: bool,
    pub power_loss_count: u64,
    pub fired_crash_points: BTreeSet<CrashPoint>,
}

impl Simulation {
    /// Without a `strategy`, each power loss draws one from the default mix.
    pub fn new(seed: u64, strategy: Option<Strategy>) -> Self {
        let mut random = Random::new(seed);
        let sector_bytes: u32 = if random.sample_bool(0.75) { 512 } else { 4096 };
        let unit = AtomicUnit::try_from(u64::from(sector_bytes)).unwrap();
        let mut config = StoreConfig::tiny(CAPACITY_BYTES, sector_bytes);
        config.cache_bytes = [0, 8 << 10, 1 << 20][random.sample_index(3)];
        config.retained_log_bytes = random.sample_below(16 << 10);
        config.table_bytes = 1024 << random.sample_below(3);
        // Large values wrap the log's ring and fill it.
        let max_value_bytes = if random.sample_bool(0.1) { 32 << 10 } else { 150 };
        Self {
            config,
            strategy,
            disk: DiskModel::new(Image::new(CAPACITY_BYTES), unit),
            in_flight: Vec::new(),
            is_flush_stalled: false,
            fault_probability: [0.0005, 0.002, 0.005][random.sample_index(3)],
            store: Store::open(config, Some(Default::default())),
            workload: Workload::new(random.next_u64(), max_value_bytes),
            may_lead: false,
            oracle: Oracle::new(),
            submitted_marks: Vec::new(),
            has_opened: false,
            is_recovering: true,
            is_superblock_unreadable: false,
            power_loss_count: 0,
            fired_crash_points: BTreeSet::new(),
            random,
        }
    }

    /// Runs `step_count` steps with faults, and then requires all outstanding work to finish.
    pub fn run(&mut self, step_count: usize) -> Result<(), String> {
        for _ in 0..step_count {
            self.is_flush_stalled ^=
                self.random.sample_bool(if self.is_flush_stalled { 0.01 } else { 0.003 });
            if self.random.sample_bool(self.fault_probability) {
                self.inject_fault();
            }
            for _ in 0..self.random.sample_below(3) {
                self.complete_random_command();
            }
            if self.random.sample_bool(0.02) {
                self.store.handle_tick();
            }
            if !self.is_recovering && self.may_lead {
                self.workload.run_leadership_step(&mut self.store, &mut self.oracle)?;
            } else if !self.is_recovering {
                self.workload.run_step(&mut self.store, &mut self.oracle)?;
            }
            self.advance_store()?;
        }
        (self.fault_probability, self.is_flush_stalled) = (0.0, false);
        // A tick reads the blocks again whose reads have failed.
        for _ in 0..2 {
            self.store.handle_tick();
            while self.advance_store()?
                || self.store.has_pending_work()
                || !self.in_flight.is_empty()
            {
                self.complete_random_command();
            }
        }
        let is_flushed = self.store.flushed_state().version == self.store.log_version();
        if self.is_recovering || !is_flushed || self.workload.has_parked_reads() {
            return Err("the store is idle with work outstanding".to_owned());
        }
        Ok(())
    }

    /// Returns whether the store had any output.
    fn advance_store(&mut self) -> Result<bool, String> {
        if self.fault_probability == 0.0 || self.random.sample_bool(0.1) {
            self.store.retry_deferred_writes();
        }
        self.store.advance();
        let mut has_output = false;
        while let Some(output) = self.store.poll_output() {
            has_output = true;
            self.handle_output(output)?;
        }
        Ok(has_output)
    }

    fn handle_output(&mut self, output: StoreOutput) -> Result<(), String> {
        match output {
            StoreOutput::Io(request) => {
                if let IoCommand::Write { data, .. } = &request.command {
                    self.submitted_marks.extend(LogMark::find_last(data));
                }
                let is_flush = request.command == IoCommand::Flush;
                let id = self.disk.submit(request.command).map_err(|error| error.to_string())?;
                self.in_flight.push(Command { io_id: request.id, id, is_flush });
            }
            StoreOutput::CrashPoint(point) => {
                let weight = if point.to_string().starts_with("log.") { 1.0 } else { 15.0 };
                if self.random.sample_bool(self.fault_probability * weight) {
                    self.fired_crash_points.insert(point);
                    self.crash_store();
                }
            }
            StoreOutput::Opened => self.check_recovery()?,
            StoreOutput::Flushed(flushed) => self.oracle.record_flush(flushed),
            StoreOutput::ReadReady(token) => {
                self.workload.resume_reads(token, &mut self.store, &self.oracle)?;
            }
            StoreOutput::Failed(StoreError::Unformatted) if !self.has_opened => {
                self.store.format(self.random.next_u64());
            }
            StoreOutput::Failed(
                StoreError::Io(IoError::Failed(_))
                | StoreError::Foreign(ForeignContent::Unreadable),
            ) => self.crash_store(),
            StoreOutput::Failed(StoreError::Corrupt { offset: 0, .. })
                if self.is_superblock_unreadable =>
            {
                self.crash_store()
            }
            StoreOutput::Failed(error) => return Err(error.to_string()),
        }
        Ok(())
    }

    fn check_recovery(&mut self) -> Result<(), String> {
        let log = self.store.log();
        self.oracle.check_recovery(log)?;
        // The checker sees only frame headers: the new one and an earlier one must state the result.
        let states_log = |mark: &LogMark| {
            (HardState { term: mark.term, vote: mark.vote }, mark.last)
                == (log.hard_state(), log.last_position())
        };
        let (last, earlier) = self.submitted_marks.split_last().ok_or("no frame was written")?;
        if !states_log(last) || self.has_opened && !earlier.iter().any(states_log) {
            return Err(format!("no frame header states the recovered log {last:?}"));
        }
        self.submitted_marks = vec![*last];
        (self.has_opened, self.is_recovering) = (true, false);
        self.workload.start_incarnation(&mut self.store, &mut self.oracle)
    }

    fn take_random_command(&mut self) -> Option<Command> {
        let index = self.random.sample_index(self.in_flight.len().max(1));
        let is_stalled = self.in_flight.get(index)?.is_flush && self.is_flush_stalled;
        (!is_stalled).then(|| self.in_flight.swap_remove(index))
    }

    fn complete_random_command(&mut self) {
        if let Some(command) = self.take_random_command() {
            let result = self.disk.complete(command.id);
            self.store.handle_completion(IoCompletion { id: command.io_id, result });
        }
    }

    fn inject_fault(&mut self) {
        if self.random.sample_bool(0.5) {
            self.crash_store();
        } else if let Some(command) = self.take_random_command() {
            self.disk.fail(command.id);
            self.is_superblock_unreadable |= command.io_id == IoId(1);
            let lacks_space = !command.is_flush && self.random.sample_bool(0.5);
            let result = Err(if lacks_space {
                IoError::NoSpace
            } else {
                IoError::Failed("injected fault".to_owned())
            });
            self.store.handle_completion(IoCompletion { id: command.io_id, result });
            // A failing disk tends to stay unhealthy, so that no later flush hides the failure.
            self.is_flush_stalled = true;
        }
    }

    /// Restarts the store after a power loss or a process kill.
    fn crash_store(&mut self) {
        if self.random.sample_bool(0.6) {
            self.power_loss_count += 1;
            let seed = self.random.next_u64();
            self.disk.power_off(self.power_loss_count, seed, self.strategy).unwrap();
            self.in_flight.clear();
        }
        for command in self.in_flight.drain(..) {
            if self.random.sample_bool(0.5) && !command.is_flush {
                self.disk.complete(command.id).unwrap();
            } else {
                self.disk.fail(command.id);
            }
        }
        self.store = Store::open(self.config, Some(Default::default()));
        (self.is_recovering, self.is_superblock_unreadable) = (true, false);
    }
}
