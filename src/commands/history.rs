use std::io::{BufWriter, Write};
use std::path::PathBuf;

use flushline_campaign::Report;
use flushline_history::{Event, HistoryReader, Record, RunDirectory};
use flushline_testbed::RemoteRun;

use super::report_file::read_report;
use crate::exit::{Exit, reject_input};

/// Print the history of a run as JSON Lines, in time order
#[derive(clap::Args)]
#[command(after_help = "Examples:
  flushline history seed-7 > history.jsonl
  flushline history seed-7 --from 1.25 --to 1.26 | grep s1r0")]
pub struct Arguments {
    /// The output directory of `run` or `sim`
    #[arg(value_name = "DIR")]
    directory: PathBuf,

    /// Skip the records before this time, as `explain` prints it. Only a simulation starts at 0
    #[arg(long, value_name = "SECONDS")]
    from: Option<f64>,

    /// Stop after this time
    #[arg(long, value_name = "SECONDS")]
    to: Option<f64>,

    /// Count --from, --to and the printed times from the start of the load, as report.html does
    #[arg(long)]
    load_clock: bool,
}

#[derive(serde::Serialize)]
struct Line {
    time_ns: i64,
    source: String,
    event: Event,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let directory = RunDirectory::new(self.directory);
        let report = self.load_clock.then(|| read_report::<Report>(&directory)).transpose()?;
        let origin_ns = report.map_or(0, |report| report.load_start_time.0 as i64);
        RemoteRun::open_history(&directory)?.map_or(Ok(()), RemoteRun::download_history)?;
        let mut history = HistoryReader::open(&directory).map_err(reject_input)?;
        let mut output = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
        while let Some((source, Record { time, event })) =
            history.read_record().map_err(reject_input)?
        {
            let time_ns = time.0 as i64 - origin_ns;
            let seconds = time_ns as f64 / 1e9;
            if self.to.is_some_and(|to| seconds > to) {
                break;
            }
            if self.from.is_none_or(|from| seconds >= from) {
                let line = Line { time_ns, source: source.to_string(), event };
                serde_json::to_writer(&mut output, &line).map_err(std::io::Error::from)?;
                writeln!(output)?;
            }
        }
        output.flush()?;
        Ok(Exit::Success)
    }
}
