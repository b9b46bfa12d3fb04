//! Prints a violation on one screen.

use std::fmt;

use crate::{CrashSummary, Step, Violation};

/// With the other lines of `flushline explain`, this many fill a screen of 24.
const MAX_PRINTED_STEPS: usize = 14;

impl fmt::Display for Violation {
    /// Times are relative to the violation.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, rule, message, time, occurrence_count, .. } = self;
        write!(formatter, "{promise} violated ({rule}) at {:.6} s", time.0 as f64 / 1e9)?;
        if *occurrence_count > 1 {
            write!(formatter, ", the first of {occurrence_count} times")?;
        }
        writeln!(formatter, "\n  {message}\n")?;
        let format_actors = |step: &Step| match step.peer {
            Some(peer) => format!("{} -> {peer}", step.actor),
            None => step.actor.to_string(),
        };
        let omitted_count = self.evidence.len().saturating_sub(MAX_PRINTED_STEPS);
        if omitted_count > 0 {
            writeln!(formatter, "  (report.json has {omitted_count} more before these)")?;
        }
        let steps = &self.evidence[omitted_count..];
        let widths = steps.iter().map(|step| format_actors(step).len());
        let width = widths.max().unwrap_or_default();
        for step in steps {
            let offset_ms = (i128::from(step.time.0) - i128::from(time.0)) as f64 / 1e6;
            let actors = format_actors(step);
            writeln!(formatter, "  {offset_ms:>10.3} ms  {actors:<width$}  {}", step.text)?;
        }
        self.crash.iter().try_for_each(|crash| {
            writeln!(formatter, "\n  Last crash, {:.3?} earlier: {crash}", *time - crash.time)
        })
    }
}

impl fmt::Display for CrashSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "crash {} of {} lost all or part of {} of {} pending writes; its state is {}",
            self.crash_id,
            self.replica,
            self.lost_write_count,
            self.pending_write_count,
            if self.is_reachable { "verified as reachable" } else { "unreachable" }
        )
    }
}

impl fmt::Display for crate::LostWrite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_sector, sector_count, lost_sector_count, log_end } = *self;
        let sectors = format!("sectors {first_sector} to {}", first_sector + sector_count - 1);
        if lost_sector_count == sector_count {
            write!(formatter, "lost: {sectors}")?;
        } else {
            write!(formatter, "torn: {lost_sector_count} of the {sectors} are lost")?;
        }
        log_end.map_or(Ok(()), |position| write!(formatter, " (the log up to {position})"))
    }
}
