use std::io::Write;
use std::path::PathBuf;

use flushline_history::RunDirectory;
use flushline_report::compare_reports;

use super::report_file::read_report;
use crate::exit::Exit;
use crate::print::ResultOutput;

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
        let [first, second] = [self.first, self.second].map(RunDirectory::new);
        let text = compare_reports(&read_report(&first)?, &read_report(&second)?);
        ResultOutput.write_all(text.as_bytes())?;
        Ok(Exit::Success)
    }
}
