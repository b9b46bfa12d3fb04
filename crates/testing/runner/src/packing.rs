//! Compresses the directory of a finished run.

use flushline_campaign::RunResults;
use flushline_disk::list_crash_groups;
use rayon::prelude::*;

use crate::progress::Progress;
use crate::run::RunOptions;

/// What a run without a violation or an error compresses at its end. The default is nothing, because
/// packing delays the verdict; use it where disk space is scarcer than cores. See
/// `journal/run-directory.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Packing {
    None,
    /// The base images and crash records. The nightly becomes a third smaller.
    Crashes,
    /// The same at a higher compression level, which saves another 3%.
    All,
}

/// Every file is readable whether it is packed or not, so a failure does not change the verdict.
/// `save_report` is called before any packing, so that the verdict also survives a kill.
pub(crate) fn pack_directory(
    options: &RunOptions,
    progress: &Progress,
    results: &RunResults,
    save_report: impl FnOnce(),
) {
    // The evidence of a failure stays as it was recorded, which is also what a bundle holds.
    let is_clean = results.errors.is_empty()
        && results.check.violations.is_empty()
        && results.schedule.violations.is_empty();
    if !is_clean || options.packing == Packing::None {
        return;
    }
    save_report();
    progress.print_line("packing the run directory");
    if let Err(error) = pack_crashes(options) {
        progress.print_line(format_args!("some files stay unpacked: {error:#}"));
    }
}

fn pack_crashes(options: &RunOptions) -> anyhow::Result<()> {
    let directory = options.directory.crash_directory();
    let groups = if directory.exists() { list_crash_groups(&directory)? } else { Vec::new() };
    let compression_level = if options.packing == Packing::All { 3 } else { 1 };
    groups.into_par_iter().with_max_len(1).try_for_each(|group| {
        options.check_interruption()?;
        Ok(group.pack_records(compression_level)?)
    })
}
