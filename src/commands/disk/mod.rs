mod serve;
mod verify;

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use flushline_disk::{CRASH_MAGIC, MixSampler, State, Strategy, Trace, read_crash};
use flushline_random::derive_seed;
use strum::VariantNames;

use crate::exit::{Exit, reject_input};

/// Count, list, sample and verify the crash states of a disk, or serve a simulated disk
#[derive(clap::Args)]
#[command(after_help = r#"A trace has one event per line, and the crash is at its end:
  {"event":"write","id":1,"sector":0,"count":2,"fua":false}
  {"event":"complete","id":1}
  {"event":"flush","id":2}

Examples:
  flushline disk count trace.jsonl
  flushline disk enumerate run/crashes/7.crash --limit 100
  flushline disk sample trace.jsonl --seed 1 --count 1000 > states.jsonl
  flushline disk verify trace.jsonl states.jsonl"#)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the exact number of crash states
    Count(TraceArgument),
    /// Print each crash state once
    Enumerate {
        #[command(flatten)]
        trace: TraceArgument,
        /// Stop after this many states
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
    },
    /// Print random crash states
    Sample {
        #[command(flatten)]
        trace: TraceArgument,
        #[arg(long, value_name = "N", default_value_t = 1)]
        seed: u64,
        /// The number of states; without --strategy, few repeat until most have been printed
        #[arg(long, value_name = "N", default_value_t = 1)]
        count: u64,
        /// Without it, each state draws one from the default mix
        #[arg(long, value_name = "NAME")]
        #[arg(value_parser = PossibleValuesParser::new(Strategy::VARIANTS).try_map(|name| name.parse::<Strategy>()))]
        strategy: Option<Strategy>,
    },
    /// Check states on the independent cache model; exit 1 if any is unreachable
    Verify {
        #[command(flatten)]
        trace: TraceArgument,
        /// One state per line, or - for standard input
        states: PathBuf,
    },
    Serve(serve::Arguments),
}

#[derive(clap::Args)]
struct TraceArgument {
    /// A block trace in JSON Lines, or a crash record
    trace: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let mut output = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        let mut exit = Exit::Success;
        match self.command {
            Command::Count(trace) => {
                writeln!(output, "{}", trace.read_trace()?.window().count_states())?
            }
            Command::Enumerate { trace, limit } => {
                let trace = trace.read_trace()?;
                for state in trace.window().enumerate_states().take(limit.unwrap_or(usize::MAX)) {
                    write_state(&mut output, &trace, &state)?;
                }
            }
            Command::Sample { trace, seed, count, strategy } => {
                let trace = trace.read_trace()?;
                let mut sampler = MixSampler::new(trace.window());
                for seed in (0..count).map(|index| derive_seed(seed, index)) {
                    let state = match strategy {
                        Some(strategy) => trace.window().sample_state(strategy, seed),
                        None => sampler.sample_new_state(seed),
                    };
                    write_state(&mut output, &trace, &state)?;
                }
            }
            Command::Verify { trace, states } => {
                exit = verify::verify_states(&trace.read_trace()?, &states, &mut output)?;
            }
            Command::Serve(arguments) => exit = arguments.run()?,
        }
        output.flush()?;
        Ok(exit)
    }
}

impl TraceArgument {
    fn read_trace(&self) -> anyhow::Result<Trace> {
        let mut input = open_input(&self.trace)?;
        let trace = if input.fill_buf().is_ok_and(|start| start.starts_with(&CRASH_MAGIC)) {
            Trace::from_window(&read_crash(&self.trace).map_err(reject_input)?.window)
        } else {
            Trace::parse_lines(input)
        };
        trace.map_err(|error| reject_line(&self.trace, error.line_number, &error.message))
    }
}

fn open_input(path: &Path) -> anyhow::Result<Box<dyn BufRead>> {
    if path == Path::new("-") {
        return Ok(Box::new(io::stdin().lock()));
    }
    let file =
        File::open(path).map_err(|error| reject_input(format!("{}: {error}", path.display())))?;
    Ok(Box::new(BufReader::new(file)))
}

fn reject_line(path: &Path, line_number: usize, message: &str) -> anyhow::Error {
    reject_input(format!("{}: line {line_number}: {message}", path.display()))
}

fn write_state(output: &mut impl Write, trace: &Trace, state: &State) -> io::Result<()> {
    output.write_all(br#"{"sectors":"#)?;
    let serializer = &mut serde_json::Serializer::new(&mut *output);
    serde::Serializer::collect_map(serializer, trace.list_versions(state))?;
    output.write_all(b"}\n")
}
