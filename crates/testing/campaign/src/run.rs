//! The one loop that takes a cluster through a campaign: its start, the load with the faults, and the
//! final scan.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::bail;
use flushline_faults::ExitCause;
use flushline_protocol::Timestamp;
use flushline_workload::LoadRequest;

use crate::backups::BackupSchedule;
use crate::{
    Campaign, ClusterEvent, Driver, IDLE_TIMEOUT, Observation, Placement, Scheduler,
    SchedulerOutput, admit_witnesses, find_busy_shard,
};

const FAULTED_POLL_INTERVAL: Duration = Duration::from_millis(10);
const HEALTHY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a run may take to end after a violation, which may have left a shard unable to recover.
const VIOLATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the resolved `campaign` on a cluster whose servers have started. Even after an error, the
/// driver's results have what was collected.
pub fn drive_campaign(
    campaign: &Campaign,
    placement: Option<Placement>,
    driver: &mut impl Driver,
) -> anyhow::Result<()> {
    driver.get_results_mut().is_campaign = true;
    let scheduler = Scheduler::new(campaign, placement, driver.now());
    let mut run = CampaignRun {
        campaign,
        driver,
        scheduler,
        backups: None,
        abort_time: None,
        lock_poll_time: Timestamp(0),
    };
    let result = run.run_stages();
    run.driver.get_results_mut().schedule = run.scheduler.into_report();
    if let Some(backups) = run.backups {
        backups.add_failures(&mut run.driver.get_results_mut().schedule);
    }
    if campaign.phases.is_empty()
        && campaign.backups.is_none_or(|backups| backups.count == 0)
        && !campaign.schedule.external_faults
    {
        let schedule = &mut run.driver.get_results_mut().schedule;
        if schedule.planned_fault_count == 0 {
            let reason =
                "the load ended at once, because the campaign has no [[faults]] or [[phases]]";
            schedule.abort_reason.get_or_insert(reason.to_owned());
        }
    }
    result
}

struct CampaignRun<'a, D> {
    campaign: &'a Campaign,
    driver: &'a mut D,
    scheduler: Scheduler,
    backups: Option<BackupSchedule>,
    abort_time: Option<Timestamp>,
    lock_poll_time: Timestamp,
}

impl<D: Driver> CampaignRun<'_, D> {
    fn run_stages(&mut self) -> anyhow::Result<()> {
        // The scheduler ends this wait if a shard elects no leader.
        self.wait_until(Duration::MAX, |run| {
            let has_witnesses = admit_witnesses(run.driver, &run.scheduler.placement().witnesses);
            Ok(has_witnesses && run.scheduler.is_cluster_healthy())
        })?;
        self.wait_until_idle()?;
        self.driver.spawn_load()?;
        self.wait_until_drained()?;
        self.run_load()?;
        self.wait_until_drained()?;
        if self.is_aborted() {
            // Their operations cannot complete, which the checker must not report as well.
            let count = self.campaign.load.clients;
            self.driver.call_load(LoadRequest::KillClients { count, seed: 0 })?;
        }
        self.driver.finish_load()?;
        self.wait_until_idle()?;
        if !self.is_aborted() {
            self.driver.record_final_state()?;
            // A server may have exited during the scan.
            self.run_step(self.driver.now())?;
        }
        Ok(())
    }

    /// Runs the load until the faults, the phases and the backups have ended.
    fn run_load(&mut self) -> anyhow::Result<()> {
        self.driver.call_load(LoadRequest::Start)?;
        let start_time = self.driver.now();
        self.scheduler.start_faults(start_time);
        self.backups = BackupSchedule::new(self.campaign, start_time);
        let result = self.wait_until(Duration::MAX, |run| {
            Ok(run.advance_backups()? && run.scheduler.is_finished())
        });
        let status = self.driver.call_load(LoadRequest::Stop);
        let load_time = self.driver.now() - start_time;
        let results = self.driver.get_results_mut();
        (results.load_start, results.load_time) = (start_time, load_time);
        result.and(status.map(|status| results.load = status.counts))
    }

    /// Returns whether the load may end.
    fn advance_backups(&mut self) -> anyhow::Result<bool> {
        let Self { backups: Some(backups), scheduler, .. } = self else { return Ok(true) };
        let has_fault =
            self.campaign.cluster.list_shards().any(|shard| scheduler.is_faulted(shard));
        backups.advance(self.driver, has_fault, scheduler.is_finished())?;
        Ok(backups.is_finished())
    }

    /// An operation that outlives its deadline is left for the checker to report.
    fn wait_until_drained(&mut self) -> anyhow::Result<bool> {
        let timeout = Duration::from_secs_f64(2.0 * self.campaign.load.operation_deadline_s + 1.0);
        let mut poll_time = self.driver.now();
        self.wait_until(timeout, |run| {
            if run.driver.now() < poll_time {
                return Ok(false);
            }
            let pending_count = run.driver.call_load(LoadRequest::GetStatus)?.pending_count;
            poll_time = run.driver.now() + HEALTHY_POLL_INTERVAL;
            Ok(pending_count == 0)
        })
    }

    /// The wait continues past its timeout only while replicas that lag are catching up.
    fn wait_until_idle(&mut self) -> anyhow::Result<()> {
        let (cluster, mut previous_lag) = (self.scheduler.cluster(), self.measure_lag());
        self.driver.discard_statuses();
        while !self
            .wait_until(IDLE_TIMEOUT, |run| Ok(find_busy_shard(run.driver, cluster)?.is_none()))?
        {
            let lag = self.measure_lag();
            if lag.0 == 0 || lag >= std::mem::replace(&mut previous_lag, lag) {
                return self.driver.report_busy_cluster();
            }
        }
        Ok(())
    }

    /// Returns the saved entries that replicas have yet to apply, and the snapshot chunks that they
    /// have installed towards that.
    fn measure_lag(&self) -> (u64, Reverse<u64>) {
        let (cluster, mut entry_count, mut chunk_count) = (self.scheduler.cluster(), 0, 0);
        for shard in cluster.list_shards() {
            let statuses = self
                .driver
                .list_members(shard)
                .into_iter()
                .flat_map(|id| self.driver.get_status(id));
            let logs: Vec<_> = statuses.map(|status| status.log).collect();
            let saved = logs.iter().map(|log| log.frontier.lsn.0).max().unwrap_or(0);
            entry_count += logs.iter().map(|log| saved - log.frontier.lsn.0).sum::<u64>();
            chunk_count += logs.iter().map(|log| log.installed_chunk_count).sum::<u64>();
        }
        (entry_count, Reverse(chunk_count))
    }

    /// Returns false at the timeout, or once the run is aborted.
    fn wait_until(
        &mut self,
        timeout: Duration,
        mut is_reached: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<bool> {
        let deadline = self.driver.now() + timeout;
        while !self.is_aborted() {
            // The condition comes first, because this process may have been suspended.
            if is_reached(self)? {
                return Ok(true);
            }
            if self.driver.now() >= deadline {
                break;
            }
            let backup_time = self.backups.as_ref().and_then(BackupSchedule::next_deadline);
            let times = backup_time.filter(|&time| time > self.driver.now()).into_iter();
            self.run_step(
                times.fold(deadline.min(self.scheduler.next_deadline()), Timestamp::min),
            )?;
        }
        Ok(false)
    }

    /// Whether a shard has failed, or the run has not ended soon after a violation.
    fn is_aborted(&self) -> bool {
        self.scheduler.has_failed() || self.abort_time.is_some_and(|time| time <= self.driver.now())
    }

    fn run_step(&mut self, deadline: Timestamp) -> anyhow::Result<()> {
        let Self { driver, scheduler, .. } = self;
        let events = driver.wait_for_events(deadline)?;
        let now = driver.now();
        for event in events {
            let ClusterEvent::Observation(observation) = event else { continue };
            if let Observation::Exited { replica, exit } = &observation
                && !scheduler.has_started()
                && exit.cause != ExitCause::Panic
                && !driver.is_simulated()
            {
                bail!("{replica} exited before the load started: {exit}");
            }
            scheduler.handle_observation(now, observation);
        }
        if let Some(reason) = driver.get_abort_reason() {
            scheduler.abort_schedule(reason);
        }
        if driver.should_cancel_faults() {
            scheduler.cancel_remaining_faults();
            self.abort_time.get_or_insert(now + VIOLATION_TIMEOUT);
        }
        if now >= self.lock_poll_time
            && let Some(leaders) = scheduler.list_lock_wait_sources()
        {
            scheduler.handle_lock_waits(&driver.fetch_statuses(leaders, HEALTHY_POLL_INTERVAL)?);
            self.lock_poll_time = driver.now() + FAULTED_POLL_INTERVAL;
        }
        scheduler.advance(driver.now());
        while let Some(output) = scheduler.poll_output() {
            match output {
                SchedulerOutput::Record(event) => driver.record_event(event),
                SchedulerOutput::Apply { id, fault_id, action } => {
                    driver.start_action(id, fault_id, action)
                }
            }
        }
        for shard in scheduler.cluster().list_shards() {
            let is_awaited = scheduler.awaits_status(shard);
            let interval = if is_awaited { FAULTED_POLL_INTERVAL } else { HEALTHY_POLL_INTERVAL };
            driver.set_poll_interval(shard, interval);
        }
        driver.report_progress(scheduler);
        Ok(())
    }
}
