//! `replay --replica`: re-executes servers from their recorded inputs.

use std::io::{self, Write};
use std::path::PathBuf;

use flushline_history::RunDirectory;
use flushline_triage::reexecution::{Reexecution, ReexecutionError, ReexecutionSummary};
use rayon::prelude::*;

use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

#[derive(clap::Args, Default)]
pub struct ReplicaArguments {
    /// Instead, re-execute this server, such as s0r1, or `all`; needs a run with --record-inputs
    #[arg(long, value_name = "NAME", conflicts_with = "crash")]
    pub replica: Option<String>,
    /// Stop after the server's input with this number, and print its status
    #[arg(long, value_name = "N", requires = "replica")]
    until: Option<u64>,
    /// Print every input with its number, and every output
    #[arg(long, requires = "replica")]
    trace: bool,
}

impl ReplicaArguments {
    pub fn run(&self, name: &str, directory: &RunDirectory) -> anyhow::Result<Exit> {
        let paths = find_recordings(name, directory)?;
        if paths.len() > 1 && (self.trace || self.until.is_some()) {
            return Err(reject_input("--trace and --until need one replica, not `all`"));
        }
        let reexecute = |path: &PathBuf| {
            let mut output = io::BufWriter::new(io::stdout());
            let trace = self.trace.then_some(&mut output as &mut dyn Write);
            Reexecution { last_input: self.until, trace }.run(path)
        };
        let results: Vec<_> = paths.par_iter().map(reexecute).collect();
        let (mut output, mut identical_count) = (ResultOutput, 0);
        for (path, result) in paths.iter().zip(results) {
            let name = path.file_stem().unwrap_or_default().display();
            match result {
                Ok(summary) => {
                    identical_count += 1;
                    writeln!(output, "{name}: {}", self.format_summary(summary))?;
                }
                Err(ReexecutionError::Trace(error)) => return Err(error.into()),
                Err(error @ ReexecutionError::Mutant(_)) => return Err(reject_input(error)),
                Err(error) => writeln!(output, "FAILED: {name}: {error}")?,
            }
        }
        writeln!(output, "re-executed {identical_count} of {} replicas identically", paths.len())?;
        Ok(if identical_count == paths.len() { Exit::Success } else { Exit::Failure })
    }

    fn format_summary(&self, summary: ReexecutionSummary) -> String {
        let ReexecutionSummary { process_count, input_count, output_count, panics, status } =
            summary;
        let mut lines = vec![format!(
            "{process_count} processes, {input_count} inputs, {output_count} outputs"
        )];
        lines.extend(panics.iter().map(|(number, message)| format!("input {number}: {message}")));
        lines.extend(self.until.and(status).map(|status| status.to_string()));
        lines.join("\n  ")
    }
}

fn find_recordings(name: &str, directory: &RunDirectory) -> anyhow::Result<Vec<PathBuf>> {
    let run = directory.path().display();
    let mut paths = directory.list_input_paths().map_err(|error| {
        reject_input(format!(
            "{run} has no recorded inputs ({error}); use `flushline run --record-inputs`"
        ))
    })?;
    paths.retain(|path| name == "all" || path.file_stem().is_some_and(|stem| stem == name));
    if paths.is_empty() {
        return Err(reject_input(format!(
            "--replica {name}: {run} has no inputs of such a replica"
        )));
    }
    Ok(paths)
}
