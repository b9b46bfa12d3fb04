//! `import` and `export`.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use flushline_client::{Client, Config, LeasePolicy};
use flushline_protocol::MAX_GRANT_IDS;
use flushline_transfer::listing::{ListingWriter, PrintfFormat};
use flushline_transfer::{ImportEvent, Source, TransferError, export_tree, import_tree};

use super::client_options::{ClientOptions, block_on};
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

const EXAMPLES: &str = "\
Examples:
  flushline import /scratch/climate /climate
  flushline export /climate > climate.jsonl
  flushline import climate.jsonl /copy
  find /scratch -printf '%y %m %U %G %s %T@ %P\\0' | flushline import - /scratch --format '%y %m %U %G %s %T@ %P\\0'";

/// Copy the metadata of a directory tree or a listing into the cluster; repeat it to resume
///
/// An entry that vanishes or exceeds a limit is omitted and listed on standard error. The exit code is then 5.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct ImportArguments {
    #[command(flatten)]
    options: ClientOptions,
    /// A local directory, a listing as `export` prints it, or `-` for one on standard input
    source: PathBuf,
    /// The directory to create in the cluster; it may exist if it is empty
    path: PathBuf,
    /// The format of `find -printf` or `lfs find --printf` that wrote the listing
    #[arg(long)]
    format: Option<PrintfFormat>,
    /// Import entries without the extended attributes that the cluster cannot store, such as NFSv4 ACLs
    #[arg(long)]
    skip_unsupported_xattrs: bool,
}

/// Print a listing of a directory and everything below it, as JSON Lines
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct ExportArguments {
    #[command(flatten)]
    options: ClientOptions,
    /// A directory in the cluster
    path: PathBuf,
}

impl ImportArguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let mut source = Source::open(&self.source).map_err(reject_input)?;
        source.skips_unsupported_xattrs = self.skip_unsupported_xattrs;
        if source.is_tree() && self.format.is_some() {
            return Err(reject_input("--format: expected a listing as SOURCE, found a directory"));
        }
        source.format = self.format;
        let (config, cluster) = self.options.load_cluster()?;
        let client = Client::new(
            Config { ids_per_grant: MAX_GRANT_IDS, lease_policy: LeasePolicy::Never, ..config },
            cluster,
        )?;
        let start_time = Instant::now();
        let import = import_tree(&client, source, &self.path, |event| match event {
            ImportEvent::Progress(progress) => {
                eprintln!("{}", format_progress("imported", progress.saved_count, start_time))
            }
            ImportEvent::Omission { path, reason } => eprintln!("omitted {path:?}: {reason}"),
        });
        block_on(async {
            let progress = match import.await {
                Ok(progress) => progress,
                Err(error) => return report_error(error),
            };
            let mut summary = format_progress("imported", progress.saved_count, start_time);
            if progress.existing_count > 0 {
                summary += &format!(", {} of them in an earlier attempt", progress.existing_count);
            }
            if progress.omission_count > 0 {
                summary += &format!("; omissions: {}", progress.omission_count);
            }
            writeln!(ResultOutput, "{summary}")?;
            Ok(if progress.omission_count == 0 { Exit::Success } else { Exit::Partial })
        })
    }
}

impl ExportArguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let client = self.options.connect_client()?;
        let mut output =
            ListingWriter::new(BufWriter::with_capacity(1 << 16, std::io::stdout().lock()));
        let (start_time, mut entry_count) = (Instant::now(), 0);
        let mut report_time = start_time;
        let export = export_tree(&client, &self.path, |entry| {
            entry_count += 1;
            if entry.is_unfinished_root() {
                eprintln!("warning: {} holds an unfinished import", self.path.display());
            }
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                eprintln!("{}", format_progress("exported", entry_count, start_time));
            }
            output.write_entry(entry)
        });
        if let Err(error) = block_on(async { Ok(export.await) })? {
            return report_error(error);
        }
        output.finish_listing()?;
        eprintln!("{}", format_progress("exported", entry_count, start_time));
        Ok(Exit::Success)
    }
}

fn format_progress(verb: &str, entry_count: u64, start_time: Instant) -> String {
    let elapsed_s = start_time.elapsed().as_secs_f64();
    format!(
        "{verb} {entry_count} entries in {elapsed_s:.1} s ({:.0}/s)",
        entry_count as f64 / elapsed_s
    )
}

fn report_error(error: TransferError) -> anyhow::Result<Exit> {
    match error {
        TransferError::InvalidSource { .. } => Err(reject_input(error)),
        TransferError::Output(error) => Err(error.into()),
        TransferError::Failed { .. } => {
            eprintln!("error: {error}");
            Ok(Exit::Failure)
        }
    }
}
