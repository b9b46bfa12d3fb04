//! Stores a result, and a failure as a bundle of its report and crash records.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, ensure};
use flushline_disk::{Image, get_crash_path, read_crash};
use flushline_history::RunDirectory;
use flushline_triage::bundle::{BundleWriter, unpack_bundle};

use crate::report::FORMAT_VERSION;
use crate::{CrashTestReport, Failure};

/// The crash records of `report` must be in `directory`.
pub fn write_result(report: &CrashTestReport, directory: &RunDirectory) -> anyhow::Result<()> {
    let json = serde_json::to_vec_pretty(report)?;
    fs::write(directory.report_path(), &json)?;
    if report.failure.is_some() {
        let mut bundle = BundleWriter::new(File::create(directory.path().join("failure.bundle"))?)?;
        for crash in &report.crashes {
            bundle.add_file(
                directory.path(),
                &get_crash_path(&directory.crash_directory(), crash.id),
            )?;
        }
        bundle.finish(&json)?;
    }
    Ok(())
}

/// Unpacks the bundle at `path` into `directory`, and verifies the digest of each image.
pub fn read_failure(
    path: &Path,
    directory: &RunDirectory,
) -> anyhow::Result<(Failure, Vec<Image>)> {
    unpack_bundle(path, directory.path())?;
    let report: CrashTestReport = serde_json::from_slice(&fs::read(directory.report_path())?)
        .context("it is not the bundle of a crash test")?;
    let version = report.crash_test_version;
    ensure!(
        version == FORMAT_VERSION,
        "the report has version {version}; this build reads {FORMAT_VERSION}"
    );
    let images = report.crashes.iter().map(|summary| {
        let crash = read_crash(&get_crash_path(&directory.crash_directory(), summary.id))?;
        ensure!(crash.summary == *summary, "crash {} differs from the report", summary.id);
        Ok(crash.image)
    });
    let images = images.collect::<anyhow::Result<_>>()?;
    Ok((report.failure.context("the report has no failure")?, images))
}
