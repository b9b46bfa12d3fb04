//! `reachability`: verifies every crash and every read of one simulated disk against its trace.

use flushline_history::{DiskEvent, Event, Record, SectorState};
use flushline_protocol::{LogPosition, ReplicaId, ReplicaIndex, ShardId, Timestamp};
use rustc_hash::FxHashSet;

use super::flushed_log::FlushedLog;
use crate::crash::{BrokenRule, SectorMap, Trace, TraceError, Unreachable};
use crate::rule::Findings;
use crate::spill::{SpillConfig, SpillContext, SpillTimer};
use crate::{Actor, CrashSummary, Rule, Step};

pub(crate) struct DiskAudit {
    replica: ReplicaId,
    pub(super) trace: Trace,
    pub(super) log: FlushedLog,
    /// The checksums that earlier crashes left. 0 stands for an unknown one.
    image_checksums: SectorMap<u32>,
    /// Damaged by a labelled fault since the last power-on.
    corrupted_sectors: FxHashSet<u64>,
    /// The checksums that a read must return. 0 stands for any.
    contents: SectorMap<u32>,
    pub crashes: Vec<CrashSummary>,
    spill_timer: SpillTimer,
}

impl DiskAudit {
    pub fn new(replica: ReplicaId, spill: SpillContext) -> Self {
        Self {
            replica,
            trace: Trace::default(),
            log: FlushedLog::new(replica),
            image_checksums: SectorMap::default(),
            corrupted_sectors: FxHashSet::default(),
            contents: SectorMap::default(),
            crashes: Vec::new(),
            spill_timer: SpillTimer::new(spill),
        }
    }

    pub fn handle_event(&mut self, time: Timestamp, event: DiskEvent, findings: &mut Findings) {
        if let Err(error) = self.apply_event(time, event, findings) {
            findings.report_violation(Rule::InvalidTrace, time, self.replica.shard, || {
                let step = Step::new(time, Actor::Disk(self.replica), error.to_string());
                (format!("the disk trace of {} is invalid: {error}", self.replica), vec![step])
            });
        }
        if self.spill_timer.poll_deadline(time) {
            self.trace.spill_medium(&self.spill_timer.context);
            self.image_checksums.spill_pages(&self.spill_timer.context);
        }
    }

    fn apply_event(
        &mut self,
        time: Timestamp,
        event: DiskEvent,
        findings: &mut Findings,
    ) -> Result<(), TraceError> {
        match event {
            DiskEvent::WriteSubmitted { id, sector, checksums, fua, mark } => {
                let index = self.trace.submit_checksummed_write(id, sector, checksums, fua)?;
                for (sector, _) in self.trace.list_checksums(id) {
                    *self.contents.get_mut(sector) = 0;
                }
                if let Some(mark) = mark {
                    self.trace.set_log_end(index, mark.last);
                    self.log.submit_frame(time, index, mark, &self.trace, findings);
                }
            }
            DiskEvent::FlushSubmitted { id } => {
                self.trace.submit_flush(id)?;
                self.log.submit_flush(time, id);
            }
            DiskEvent::Completed { id, is_success } => {
                for (sector, checksum) in self.trace.list_checksums(id).filter(|_| is_success) {
                    *self.contents.get_mut(sector) = checksum;
                }
                self.trace.complete_command(id, is_success)?;
                self.log.complete_command(time, id, is_success, &self.trace);
            }
            DiskEvent::FlushFailedDroppingWrites { id } => {
                self.contents = SectorMap::default();
                self.trace.fail_flush_dropping_writes(id)?;
                self.log.complete_command(time, id, false, &self.trace);
            }
            DiskEvent::ReadCompleted { sector, checksums } => {
                self.check_read(time, sector, &checksums, findings)
            }
            DiskEvent::PowerLost { crash_id, sectors } => {
                self.verify_crash(time, crash_id, &sectors, findings);
                self.log.abandon_pending_frames();
            }
            DiskEvent::Foreign => {}
            DiskEvent::Replaced => {
                self.trace = Trace::default();
                self.image_checksums = SectorMap::default();
                self.contents = SectorMap::default();
                self.corrupted_sectors.clear();
                self.discard_log();
            }
            DiskEvent::Corrupted { sector } => {
                self.corrupted_sectors.insert(sector);
                *self.image_checksums.get_mut(sector) = 0;
                *self.contents.get_mut(sector) = 0;
                self.log.is_damaged = true;
            }
        }
        Ok(())
    }

    /// A read returns the last completed write, or what the last power loss is recorded to have left.
    fn check_read(
        &self,
        time: Timestamp,
        first_sector: u64,
        checksums: &[u32],
        findings: &mut Findings,
    ) {
        for (sector, &actual) in (first_sector..=u64::MAX).zip(checksums) {
            let expected = self.contents.get(sector);
            if ![0, actual].contains(&expected)
                && !self.corrupted_sectors.contains(&sector)
                && !self.spill_timer.context.has_error()
            {
                let text = format!("returns sector {sector} with the checksum {actual:08x}");
                let step = Step::new(time, Actor::Disk(self.replica), text);
                let reason = format!("but its last write or power loss left {expected:08x}");
                return findings.report_step(
                    Rule::WrongDiskRead,
                    self.replica.shard,
                    step,
                    &reason,
                    [],
                );
            }
        }
    }

    /// The next frame starts another log.
    pub fn discard_log(&mut self) {
        self.log.abandon_pending_frames();
        self.log.is_discarded = true;
    }

    fn verify_crash(
        &mut self,
        time: Timestamp,
        crash_id: u64,
        image: &[SectorState],
        findings: &mut Findings,
    ) {
        let verifier = std::mem::take(&mut self.trace).build_verifier();
        let corrupted = std::mem::take(&mut self.corrupted_sectors);
        let reachability = verifier.verify_image(image, |sector| corrupted.contains(&sector));
        let result = reachability.and(self.replace_image(image));
        for &SectorState { sector, checksum, .. } in image {
            *self.contents.get_mut(sector) = if corrupted.contains(&sector) { 0 } else { checksum };
        }
        if self.spill_timer.context.has_error() {
            return;
        }
        let counts = verifier.count_writes(image);
        let replica = self.replica;
        self.crashes.push(CrashSummary {
            crash_id,
            replica,
            time,
            pending_write_count: counts.pending_write_count,
            overwrite_count: counts.overwrite_count,
            lost_write_count: counts.lost_write_count,
            write_outcomes: counts.write_outcomes,
            is_reachable: result.is_ok(),
            lost_writes: counts.lost_writes,
        });
        if let Err(error) = result {
            findings.report_violation(Rule::UnreachableState, time, replica.shard, || {
                let mut evidence = self.log.explain_flushes();
                evidence.push(Step::new(
                    time,
                    Actor::Disk(replica),
                    format!("loses power; {error}"),
                ));
                let message =
                    format!("no power loss can leave crash {crash_id} of {replica}: {error}");
                (message, evidence)
            });
        }
    }

    /// Verifies that the sectors that lost every write fell back to what the previous crash left.
    fn replace_image(&mut self, image: &[SectorState]) -> Result<(), Unreachable> {
        let mut result = Ok(());
        for &SectorState { sector, write_id, checksum: actual, .. } in image {
            let expected = std::mem::replace(self.image_checksums.get_mut(sector), actual);
            if write_id == 0 && expected != 0 && expected != actual {
                let rule = BrokenRule::WrongContent { write_id, expected, actual };
                result = result.and(Err(Unreachable { sector, rule }));
            }
        }
        result
    }
}

/// Verifies the crashes and reads of a disk that holds another program's data.
pub struct DiskVerifier(DiskAudit);

impl DiskVerifier {
    /// Messages name the disk as replica `index` of shard 0.
    pub fn new(index: u8) -> Self {
        let replica = ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) };
        Self(DiskAudit::new(replica, SpillContext::new(SpillConfig::new(None))))
    }

    /// Returns the message of the violation that `event` causes.
    pub fn verify_event(&mut self, mut event: DiskEvent) -> Result<(), String> {
        if let DiskEvent::WriteSubmitted { mark, .. } = &mut event {
            *mark = None;
        }
        let mut findings = Findings::default();
        // Time stands still, so nothing is spilled.
        self.0.handle_event(Timestamp(0), event, &mut findings);
        findings.take_violations().pop().map_or(Ok(()), |violation| Err(violation.message))
    }
}

/// Returns the end of the flushed log of `replica` at each of the ascending `times`. `read_record`
/// yields the records of its disk from the start.
pub fn find_flushed_positions<E>(
    replica: ReplicaId,
    times: impl IntoIterator<Item = Timestamp>,
    mut read_record: impl FnMut() -> Result<Option<Record>, E>,
) -> Result<Vec<LogPosition>, E> {
    let spill = SpillContext::new(SpillConfig::new(None));
    let (mut audit, mut findings) = (DiskAudit::new(replica, spill), Findings::default());
    let mut next_record = read_record()?;
    let mut positions = Vec::new();
    for time in times {
        while let Some(record) = next_record.take_if(|record| record.time <= time) {
            if let Event::Disk(event) = record.event {
                audit.handle_event(record.time, event, &mut findings);
            }
            next_record = read_record()?;
        }
        positions.push(audit.log.get_position());
    }
    Ok(positions)
}
