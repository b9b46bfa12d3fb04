//! Runs the lines of a case in order, on any [`Driver`].
//!
//! Every wait has a timeout. After the last line, or the first that fails, all faults end and the
//! final state is recorded, so that the checker judges failed cases too.

mod backups;
mod clients;
mod faults;
mod operator;
mod requests;
mod statuses;

use std::time::Duration;

use flushline_campaign::{
    ActionResult, Campaign, ClusterConfig, ClusterEvent, Driver, Observation,
};
use flushline_checker::{Actor, Rule, Step, Violation};
use flushline_protocol::{FileTime, Timestamp};
use flushline_random::{Random, derive_seed};
use flushline_sim::START_WALL_TIME;
use flushline_workload::LoadRequest;

use self::backups::Backups;
use self::clients::Clients;
use self::faults::Faults;
use crate::case::{Case, Line};
use crate::outcome::Outcome;
use crate::statement::{ClusterCommand, Statement};

/// How often a wait examines its condition if no event occurs.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How many executed lines the explanation of a failure shows.
const EXPLAINED_LINE_COUNT: usize = 12;

/// Why a line did not complete.
#[derive(derive_more::From)]
enum Stop {
    Mismatch {
        rule: Rule,
        expected: String,
        actual: String,
    },
    /// A wait ended at its `timeout`.
    Timeout {
        timeout: Duration,
        expected: String,
        actual: String,
    },
    /// An operation ended without a reply, and the line expected another result.
    Expired {
        expected: String,
        actual: String,
    },
    /// Something outside the run prevents a verdict.
    Inconclusive {
        reason: String,
    },
    /// The harness or the machine failed.
    #[from]
    Error(anyhow::Error),
}

impl Stop {
    fn from_outcome(expected: impl ToString, outcome: impl Into<Outcome>) -> Self {
        let outcome = outcome.into();
        if outcome.is_expired() {
            Self::Expired { expected: expected.to_string(), actual: outcome.to_string() }
        } else {
            Self::from_mismatch(expected, outcome)
        }
    }

    fn from_mismatch(expected: impl ToString, actual: impl ToString) -> Self {
        Self::Mismatch {
            rule: Rule::ScenarioResult,
            expected: expected.to_string(),
            actual: actual.to_string(),
        }
    }
}

type LineResult<T = ()> = Result<T, Stop>;

pub struct Interpreter<'a, D> {
    case: &'a Case,
    campaign: &'a Campaign,
    /// Includes the shards that lines have added.
    cluster: ClusterConfig,
    driver: &'a mut D,
    random: Random,
    start_time: Timestamp,
    clients: Clients,
    faults: Faults,
    backups: Backups,
    has_started_load: bool,
    /// What `within` has set for the next line: its timeout and its deadline.
    line_limit: Option<(Duration, Timestamp)>,
    data_loss_time: Option<Timestamp>,
    action_result: Option<ActionResult>,
    executed_lines: Vec<Step>,
    violations: Vec<Violation>,
}

impl<'a, D: Driver> Interpreter<'a, D> {
    /// `campaign` is that of `case`, resolved for a seed.
    pub fn new(case: &'a Case, campaign: &'a Campaign, driver: &'a mut D) -> Self {
        Self {
            case,
            campaign,
            cluster: campaign.cluster,
            random: Random::new(derive_seed(campaign.seed, case.row_number as u64)),
            start_time: driver.now(),
            driver,
            clients: Clients::default(),
            faults: Faults::default(),
            backups: Backups::default(),
            has_started_load: false,
            line_limit: None,
            data_loss_time: None,
            action_result: None,
            executed_lines: Vec::new(),
            violations: Vec::new(),
        }
    }

    /// Returns the time of the line `expect-data-loss`.
    pub fn run_case(mut self) -> anyhow::Result<Option<Timestamp>> {
        let (case, mut location) = (self.case, "start".to_owned());
        let result = self.wait_for_witnesses().and_then(|()| self.wait_until_idle());
        let result = result.and_then(|()| self.start_clients()).and_then(|()| {
            case.lines.iter().try_for_each(|line| {
                location = line.number.to_string();
                let result = self.run_line(line);
                self.line_limit = match line.statement {
                    Statement::Cluster(ClusterCommand::Within { timeout }) => {
                        Some((timeout, self.driver.now() + timeout))
                    }
                    _ => None,
                };
                result
            })
        });
        let has_passed = result.is_ok();
        self.report_stop(&location, result)?;

        self.driver.call_load(LoadRequest::Stop)?;
        let recovery = self.recover_cluster();
        if has_passed && recovery.is_ok() {
            let result = self.join_remaining_jobs().and_then(|()| self.join_backup());
            self.report_stop("end", result)?;
        }
        let has_recovered = recovery.is_ok();
        let result = recovery.and_then(|()| self.wait_until_drained());
        self.report_stop("end", result)?;
        // Operations may be pending because of a leak, which only the final state shows.
        if has_recovered {
            let result = self.end_clients().and_then(|()| self.wait_until_idle());
            self.report_stop("end", result)?;
            self.driver.record_final_state()?;
        }
        self.driver.get_results_mut().schedule.violations = self.violations;
        Ok(self.data_loss_time)
    }

    fn run_line(&mut self, line: &Line) -> LineResult {
        let text = format!("line {}: {}", line.number, line.text);
        self.executed_lines.push(Step::new(self.driver.now(), Actor::Harness, &text));
        match &line.statement {
            Statement::Client { name, call } => self.run_client_call(name, call),
            Statement::Replicas { targets, command, expected } => {
                self.run_replica_command(targets, command, *expected, text)
            }
            Statement::Cluster(ClusterCommand::Recover) => self.recover_cluster(),
            Statement::Cluster(ClusterCommand::Sleep { duration }) => self.sleep(*duration),
            Statement::Cluster(ClusterCommand::StartLoad) => self.start_load(),
            Statement::Cluster(ClusterCommand::StopLoad) => self.call_load(LoadRequest::Stop),
            Statement::Cluster(ClusterCommand::Backup(options)) => {
                self.start_backup(options).and_then(|()| self.join_backup())
            }
            Statement::Cluster(ClusterCommand::StartBackup(options)) => self.start_backup(options),
            Statement::Cluster(ClusterCommand::JoinBackup) => self.join_backup(),
            Statement::Cluster(ClusterCommand::ExpectDataLoss) => {
                self.data_loss_time.get_or_insert(self.driver.now());
                Ok(())
            }
            Statement::Cluster(ClusterCommand::Nothing | ClusterCommand::Within { .. }) => Ok(()),
        }
    }

    /// Turns a mismatch into a violation, which `explain` shows like those of the checker.
    fn report_stop(&mut self, location: &str, result: LineResult) -> anyhow::Result<()> {
        let now = self.driver.now();
        let (rule, time, timeout, expected, actual) = match result {
            Ok(()) => return Ok(()),
            Err(Stop::Error(error)) => return Err(error),
            Err(Stop::Inconclusive { reason }) => {
                self.driver.get_results_mut().schedule.abort_reason.get_or_insert(reason);
                return Ok(());
            }
            Err(Stop::Mismatch { rule, expected, actual }) => (rule, now, None, expected, actual),
            Err(Stop::Timeout { timeout, expected, actual }) => {
                (Rule::ScenarioTimeout, now, Some(timeout), expected, actual)
            }
            Err(Stop::Expired { expected, actual }) => {
                let timeout = Duration::from_secs_f64(self.campaign.load.operation_deadline_s);
                (
                    Rule::ScenarioResult,
                    self.clients.last_expiry_time,
                    Some(timeout),
                    expected,
                    actual,
                )
            }
        };
        let (path, row) = (self.case.path.display(), self.case.format_row());
        let first_index = self.executed_lines.len().saturating_sub(EXPLAINED_LINE_COUNT);
        let message = flushline_campaign::escape_control_characters(format_args!(
            "{path}:{location}{row}\n    expected: {expected}\n    actual:   {actual}"
        ));
        self.violations.push(Violation {
            evidence: self.executed_lines[first_index..].to_vec(),
            timeout,
            ..Violation::new(rule, time, message)
        });
        Ok(())
    }

    fn start_load(&mut self) -> LineResult {
        if std::mem::replace(&mut self.has_started_load, true) {
            return Err(Stop::from_mismatch("one `start-load` in a scenario", "a second"));
        }
        self.call_load(LoadRequest::Start)
    }

    fn call_load(&mut self, request: LoadRequest) -> LineResult {
        Ok(self.driver.call_load(request).map(drop)?)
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
        self.try_wait_until(expected, |this| Ok(probe(this)))
    }

    /// Like [`Self::wait_until`], for a `probe` in which the driver can fail.
    fn try_wait_until<T>(
        &mut self,
        expected: impl ToString,
        mut probe: impl FnMut(&mut Self) -> anyhow::Result<Result<T, String>>,
    ) -> LineResult<T> {
        let timeout = Duration::from_secs_f64(self.campaign.schedule.recovery_timeout_s);
        let (timeout, deadline) = self.line_limit.unwrap_or((timeout, self.driver.now() + timeout));
        loop {
            match probe(self)? {
                Ok(value) => return Ok(value),
                Err(state) if self.driver.now() >= deadline => {
                    let (expected, actual) =
                        (expected.to_string(), format!("after {timeout:?}, {state}"));
                    return Err(Stop::Timeout { timeout, expected, actual });
                }
                Err(_) => self.run_step(self.driver.now() + POLL_INTERVAL)?,
            }
        }
    }

    /// Sends what clients have submitted, and handles the next events.
    fn run_step(&mut self, deadline: Timestamp) -> LineResult {
        let mut result = Ok(());
        for event in self.driver.wait_for_events(deadline)? {
            match event {
                ClusterEvent::Client { output, .. } => {
                    self.clients.handle_output(self.driver.now(), output)
                }
                ClusterEvent::Observation(Observation::ActionFinished { result, .. }) => {
                    self.action_result = Some(result);
                }
                ClusterEvent::Observation(Observation::Exited { replica, exit }) => {
                    result = result.and(self.faults.handle_exit(replica, exit));
                }
                ClusterEvent::Observation(_) => {}
            }
        }
        result.and(self.collect_backup_outcome())
    }
}
