use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use flushline_history::RunDirectory;
use flushline_report::compare_reports;

use crate::exit::{Exit, reject_input};

/// Show what changed between two runs in verdict, coverage, stalls and latency
#[derive(clap::Args)]
#[command(after_help = "Example:\n  flushline compare night-6 night-7")]
pub struct Arguments {
    /// The output directory of the earlier `run` or `sim`
    first: PathBuf,
    /// That of the later one
    second: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let text = compare_reports(&read_report(&self.first)?, &read_report(&self.second)?);
        std::io::stdout().write_all(text.as_bytes())?;
        Ok(Exit::Success)
    }
}

pub fn read_report<T: serde::de::DeserializeOwned>(directory: &Path) -> anyhow::Result<T> {
    let path = RunDirectory::new(directory).report_path();
    let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    parse_file().with_context(|| path.display().to_string()).map_err(reject_input)
}
