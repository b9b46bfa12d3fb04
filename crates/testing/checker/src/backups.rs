//! A backup is a consistent cut of the committed logs, and restores to the model's state at that cut.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_history::RestoredShard;
use flushline_protocol::{InternalRecordCounts, LogPosition, Lsn, ShardId, Timestamp};

use crate::execution::Cut;
use crate::final_state::ShardSummary;
use crate::model::ShardState;
use crate::partition::END_OF_TIME;
use crate::rule::Findings;
use crate::{Actor, BackupCounts, Config, Rule, Step};

/// A restored shard skips at least this many inode numbers, which the original may have granted.
const MIN_SKIPPED_NUMBER_COUNT: u64 = 1 << 40;

#[derive(Default)]
pub(crate) struct Backup {
    pub start: Timestamp,
    /// Each with its position on every shard. The backup contains the last one.
    pub cuts: Vec<(Timestamp, Vec<LogPosition>)>,
    pub restore: Option<(Timestamp, Vec<RestoredShard>)>,
}

/// The cut entry of each shard that a backup covers.
struct ClusterCut<'a>(Vec<&'a Cut>);

/// Why a cut is inconsistent, and the events that show it.
type CutError = (String, Vec<Step>);

/// Call it once the model has executed every log to its end.
pub(crate) fn check_backups(
    backups: &BTreeMap<u32, Backup>,
    shards: &[ShardSummary],
    build_initial_state: &dyn Fn(ShardId) -> ShardState,
    &Config { clock_uncertainty, has_polled_entries, .. }: &Config,
    findings: &mut Findings,
) -> BackupCounts {
    let mut counts = BackupCounts::default();
    for (number, backup) in backups {
        let mut last_cut = None;
        for (time, positions) in &backup.cuts {
            let deadline = if has_polled_entries { END_OF_TIME } else { *time + clock_uncertainty };
            let cut = ClusterCut::find_entries(shards, positions, deadline).and_then(|cut| {
                cut.check_transactions()?;
                cut.check_real_time(shards, backup.start, clock_uncertainty).map(|()| cut)
            });
            let step = Step::new(*time, Actor::Harness, format!("cuts backup {number}"));
            let report_error = |(reason, evidence): CutError| {
                findings.report_step(Rule::InconsistentBackup, None, step, &reason, evidence)
            };
            last_cut = cut.map_err(report_error).ok();
        }
        let (Some(cut), Some((time, restored))) = (last_cut, &backup.restore) else { continue };
        if let Err(reason) = cut.check_restore(build_initial_state, restored) {
            let step = Step::new(*time, Actor::Harness, format!("restores backup {number}"));
            findings.report_step(Rule::WrongRestore, None, step, &reason, []);
        } else {
            counts.verified += 1;
            counts.with_in_doubt_transaction +=
                u64::from(cut.0.iter().any(|cut| !cut.parts.is_empty()));
        }
    }
    counts
}

impl<'a> ClusterCut<'a> {
    fn find_entries(
        shards: &'a [ShardSummary],
        positions: &[LogPosition],
        deadline: Timestamp,
    ) -> Result<Self, CutError> {
        let cuts = positions.iter().enumerate().map(|(index, &position)| {
            let cut = shards.get(index).and_then(|shard| shard.cuts.find_cut(position));
            let cut = cut.filter(|cut| cut.entry.time <= deadline);
            cut.ok_or_else(|| (format!("but s{index} has saved no cut at {position}"), Vec::new()))
        });
        cuts.collect::<Result<_, _>>().map(Self)
    }

    fn contains(&self, (shard, lsn): (ShardId, Lsn)) -> bool {
        self.0.get(usize::from(shard.0)).is_some_and(|cut| lsn < cut.entry.position.lsn)
    }

    fn check_transactions(&self) -> Result<(), CutError> {
        for Cut { entry, required_lsns, .. } in &self.0 {
            let mut required = required_lsns.iter();
            if let Some((shard, lsn)) =
                required.find(|&(&shard, &lsn)| !self.contains((shard, lsn)))
            {
                let reason = format!(
                    "which contains a transaction on s{}, but not its entry at LSN {lsn} of s{shard}",
                    entry.replica.shard
                );
                return Err((reason, vec![entry.to_step()]));
            }
        }
        Ok(())
    }

    fn check_real_time(
        &self,
        shards: &[ShardSummary],
        start: Timestamp,
        clock_uncertainty: Duration,
    ) -> Result<(), CutError> {
        let omitted = shards[self.0.len()..].iter().map(|shard| &shard.cuts.first_change);
        let excluded = self.0.iter().map(|cut| &cut.first_excluded).chain(omitted).flatten();
        let Some(missed) = excluded.min_by_key(|entry| entry.time) else { return Ok(()) };
        let (invoked, id) =
            self.0.iter().map(|cut| cut.latest_invocation).max().unwrap_or_default();
        let later = if invoked > start {
            Step::new(
                invoked,
                Actor::Client(id.client),
                format!("invokes {id}, which the backup contains"),
            )
        } else {
            Step::new(start, Actor::Harness, "starts the backup")
        };
        if missed.time + clock_uncertainty >= later.time {
            return Ok(());
        }
        let reason = format!(
            "which lacks {} of s{}, although that is saved before {} {}",
            missed.position, missed.replica.shard, later.actor, later.text
        );
        Err((reason, vec![missed.to_step(), later]))
    }

    fn check_restore(
        &self,
        build_initial_state: &dyn Fn(ShardId) -> ShardState,
        restored: &[RestoredShard],
    ) -> Result<(), String> {
        if restored.len() != self.0.len() {
            return Err(format!("but only {} of its {} shards", restored.len(), self.0.len()));
        }
        self.0.iter().zip(0..).zip(restored).try_for_each(|((cut, shard), actual)| {
            self.check_shard(cut, build_initial_state(ShardId(shard)), actual)
                .map_err(|text| format!("but s{shard} has {text}"))
        })
    }

    fn check_shard(
        &self,
        cut: &Cut,
        mut records: ShardState,
        actual: &RestoredShard,
    ) -> Result<(), String> {
        let mut change = cut.change;
        let initial_count = records.inode_count;

        cut.restoring_effects.iter().for_each(|effect| _ = records.replace_record(effect));
        for part in cut.parts.iter().filter(|part| self.contains(part.decision)) {
            part.effects.iter().for_each(|effect| _ = change.apply_effect(&mut records, effect));
        }
        let inode_count = initial_count.wrapping_add_signed(change.inode_count);
        Err(if actual.internal != InternalRecordCounts::default() {
            format!("records of sessions or transactions: {:?}", actual.internal)
        } else if actual.inode_count != inode_count {
            format!("an inode count of {}, and the model {inode_count}", actual.inode_count)
        } else if actual.digest_change != change.digest.0 {
            format!("other records than the model at {}", cut.entry.position)
        } else if actual.next_number < cut.next_number + MIN_SKIPPED_NUMBER_COUNT {
            format!("the next inode number {}, which the original may grant", actual.next_number)
        } else {
            return Ok(());
        })
    }
}
