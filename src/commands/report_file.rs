//! Reads the `report.json` of a run directory.

use anyhow::Context;
use flushline_history::RunDirectory;
use serde::de::DeserializeOwned;

use crate::exit::reject_input;

/// `T` has the fields that the command needs, so that it accepts every report that has those.
pub fn read_report<T: DeserializeOwned>(directory: &RunDirectory) -> anyhow::Result<T> {
    let path = directory.report_path();
    let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    parse_file().with_context(|| path.display().to_string()).map_err(reject_input)
}

/// A killed run and `disk serve` leave no report.
pub fn read_optional_report<T: DeserializeOwned>(
    directory: &RunDirectory,
) -> anyhow::Result<Option<T>> {
    directory.report_path().exists().then(|| read_report(directory)).transpose()
}
