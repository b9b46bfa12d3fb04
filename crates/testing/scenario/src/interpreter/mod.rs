//! Runs the lines of a case in order, on any [`Driver`].
//!
//! Every wait has a timeout. After the last line, or the first that fails, all faults end and the
//! final state is recorded, so that the checker judges failed cases too.

mod clients;
mod faults;
mod requests;

use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::{ActionResult, Campaign, Observation, RunResults};
use flushline_checker::{Actor, Rule, Step, Violation};
use flushline_dataset::Dataset;
use flushline_protocol::{FileTime, Timestamp};
use flushline_random::{Random, derive_seed};
use flushline_workload::{LoadShare, Workload};

use self::clients::Clients;
use self::faults::Faults;
use crate::case::{Case, Line};
use crate::driver::{Driver, Event};
use crate::statement::{ClusterCommand, Statement};

/// How often a wait examines its condition if no event occurs.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How many executed lines the explanation of a failure shows.
const EXPLAINED_LINE_COUNT: usize = 12;
const START_WALL_TIME: FileTime = FileTime(1_800_000_000_000_000_000);

/// Why a line did not complete.
enum Stop {
    Mismatch {
        rule: Rule,
        expected: String,
        actual: String,
    },
    /// The harness or the machine failed.
    Error(anyhow::Error),
}

impl Stop {
    fn from_mismatch(expected: impl ToString, actual: impl ToString) -> Self {
        Self::Mismatch {
            rule: Rule::ScenarioResult,
            expected: expected.to_string(),
            actual: actual.to_string(),
        }
    }
}

impl From<anyhow::Error> for Stop {
    fn from(error: anyhow::Error) -> Self {
        Self::Error(error)
    }
}

type LineResult<T = ()> = Result<T, Stop>;

pub struct Interpreter<'a, D> {
    case: &'a Case,
    campaign: &'a Campaign,
    dataset: Arc<Dataset>,
    driver: D,
    random: Random,
    start_time: Timestamp,
    clients: Clients,
    faults: Faults,
    /// The background load and the index of its core.
    load: Option<(usize, Workload)>,
    action_result: Option<ActionResult>,
    executed_lines: Vec<Step>,
    violations: Vec<Violation>,
}

impl<'a, D: Driver> Interpreter<'a, D> {
    /// `campaign` is that of `case`, resolved for a seed.
    pub fn new(case: &'a Case, campaign: &'a Campaign, dataset: Arc<Dataset>, driver: D) -> Self {
        Self {
            case,
            campaign,
            dataset,
            random: Random::new(derive_seed(campaign.seed, case.row_number as u64)),
            start_time: driver.now(),
            driver,
            clients: Clients::default(),
            faults: Faults::default(),
            load: None,
            action_result: None,
            executed_lines: Vec::new(),
            violations: Vec::new(),
        }
    }

    pub fn run_case(mut self) -> anyhow::Result<RunResults> {
        let (case, mut location) = (self.case, "start".to_owned());
        let result = self.wait_until_idle().and_then(|()| self.start_clients()).and_then(|()| {
            case.lines.iter().try_for_each(|line| {
                location = line.number.to_string();
                self.run_line(line)
            })
        });
        let has_passed = result.is_ok();
        self.report_stop(&location, result)?;

        self.stop_load();
        let recovery = self.recover_cluster();
        if has_passed && recovery.is_ok() {
            let result = self.join_remaining_jobs();
            self.report_stop("end", result)?;
        }
        let result = recovery.and_then(|()| self.end_clients());
        let is_drained = result.is_ok();
        self.report_stop("end", result)?;
        if is_drained {
            let result = self.wait_until_idle();
            self.report_stop("end", result)?;
            self.driver.record_final_state()?;
        }
        let mut results = self.driver.finish()?;
        results.schedule.violations = self.violations;
        Ok(results)
    }

    fn run_line(&mut self, line: &Line) -> LineResult {
        let text = format!("line {}: {}", line.number, line.text);
        self.executed_lines.push(Step::new(self.driver.now(), Actor::Harness, &text));
        match &line.statement {
            Statement::Client { name, call } => self.run_client_call(name, call),
            Statement::Replicas { targets, command, is_optional } => {
                self.run_replica_command(targets, command, *is_optional, text)
            }
            Statement::Cluster(ClusterCommand::Recover) => self.recover_cluster(),
            Statement::Cluster(ClusterCommand::Sleep { duration }) => self.sleep(*duration),
            Statement::Cluster(ClusterCommand::StartLoad) => self.start_load(),
            Statement::Cluster(ClusterCommand::StopLoad) => {
                self.stop_load();
                Ok(())
            }
            Statement::Cluster(ClusterCommand::Nothing) => Ok(()),
        }
    }

    /// Turns a mismatch into a violation, which `explain` shows like those of the checker.
    fn report_stop(&mut self, location: &str, result: LineResult) -> anyhow::Result<()> {
        let (rule, expected, actual) = match result {
            Ok(()) => return Ok(()),
            Err(Stop::Error(error)) => return Err(error),
            Err(Stop::Mismatch { rule, expected, actual }) => (rule, expected, actual),
        };
        let (path, row) = (self.case.path.display(), self.case.format_row());
        let first_index = self.executed_lines.len().saturating_sub(EXPLAINED_LINE_COUNT);
        self.violations.push(Violation {
            promise: rule.promise(),
            rule,
            message: format!(
                "{path}:{location}{row}\n    expected: {expected}\n    actual:   {actual}"
            ),
            time: self.driver.now(),
            shard: None,
            occurrence_count: 1,
            evidence: self.executed_lines[first_index..].to_vec(),
            crash: None,
        });
        Ok(())
    }

    fn start_load(&mut self) -> LineResult {
        if self.load.is_some() {
            return Err(Stop::from_mismatch("one `start-load` in a scenario", "a second"));
        }
        let Campaign { load, phases, seed, cluster, .. } = self.campaign;
        let mut workload =
            Workload::new(load, phases, self.dataset.clone(), LoadShare::WHOLE, *seed);
        let core_index = self.driver.add_core(workload.build_client_config(cluster.replicas))?;
        self.driver.call_core(core_index, |now, core| workload.open_sessions(now, core));
        workload.start_load(self.driver.now(), self.get_wall_time());
        self.load = Some((core_index, workload));
        Ok(())
    }

    fn stop_load(&mut self) {
        if let Some((_, workload)) = &mut self.load {
            workload.stop_load(self.driver.now());
        }
    }

    fn get_wall_time(&self) -> FileTime {
        FileTime(START_WALL_TIME.0 + (self.driver.now() - self.start_time).as_nanos() as i64)
    }

    fn sleep(&mut self, duration: Duration) -> LineResult {
        let deadline = self.driver.now() + duration;
        loop {
            self.run_step(deadline)?;
            if self.driver.now() >= deadline {
                return Ok(());
            }
        }
    }

    /// Runs until `probe` succeeds. Its error describes the present state, for a timeout's message.
    fn wait_until<T>(
        &mut self,
        expected: impl ToString,
        mut probe: impl FnMut(&mut Self) -> Result<T, String>,
    ) -> LineResult<T> {
        let timeout = Duration::from_secs_f64(self.campaign.schedule.recovery_timeout_s);
        let deadline = self.driver.now() + timeout;
        loop {
            match probe(self) {
                Ok(value) => return Ok(value),
                Err(state) if self.driver.now() >= deadline => {
                    let (expected, actual) =
                        (expected.to_string(), format!("after {timeout:?}, {state}"));
                    return Err(Stop::Mismatch { rule: Rule::ScenarioTimeout, expected, actual });
                }
                Err(_) => self.run_step(self.driver.now() + POLL_INTERVAL)?,
            }
        }
    }

    /// Advances the load, sends what clients have submitted, and handles at most one event.
    fn run_step(&mut self, mut deadline: Timestamp) -> LineResult {
        if let Some((core_index, workload)) = &mut self.load {
            self.driver.call_core(*core_index, |now, core| workload.advance(now, core));
            deadline = workload.next_deadline().map_or(deadline, |due| due.min(deadline));
        }
        match self.driver.poll_event(deadline)? {
            None => {}
            Some(Event::Client { core_index, output }) => match &mut self.load {
                Some((index, workload)) if *index == core_index => workload.handle_output(output),
                _ => self.clients.handle_output(output),
            },
            Some(Event::Observation(observation)) => match observation {
                Observation::ActionFinished { result, .. } => self.action_result = Some(result),
                Observation::Exited { replica, exit } => self.faults.handle_exit(replica, exit)?,
                _ => {}
            },
        }
        Ok(())
    }
}
