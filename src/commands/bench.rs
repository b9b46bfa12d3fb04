use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Command;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use flushline_bench::{Benchmark, Interface, Measurement, Phase};
use flushline_client::Durability;
use strum::IntoEnumIterator;

use super::client_options::ClientOptions;
use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

/// Measure the throughput and latency of each operation on a running cluster
///
/// The load is a closed loop in a temporary directory, and every answer is checked.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  flushline bench
  flushline bench create lookup --count 1000000 --threads 2
  flushline bench cross-shard-rename directory-move --directories 256 --outstanding 4000
  flushline bench create --stripes 16 --threads 8 --outstanding 16000
  flushline bench --interface mount --mountpoint /mnt/flushline")]
pub struct Arguments {
    /// The operations to measure [default: all but list]
    #[arg(value_parser = PossibleValuesParser::new(list_phases().map(<&str>::from)).try_map(|name| name.parse::<Phase>()))]
    operations: Vec<Phase>,
    #[command(flatten)]
    options: ClientOptions,
    #[arg(long, value_enum, default_value = "client")]
    interface: InterfaceName,
    /// Where the cluster is mounted, for `--interface mount`
    #[arg(long, value_name = "DIR", conflicts_with = "is_async")]
    mountpoint: Option<PathBuf>,
    /// Repetitions of each operation; for batch and mount the default is 2000
    #[arg(long, default_value = "100000")]
    #[arg(default_value_ifs = [("interface", "batch", "2000"), ("interface", "mount", "2000")])]
    count: NonZeroUsize,
    /// Concurrent operations; for batch and mount the default is 8
    #[arg(long, default_value = "500")]
    #[arg(default_value_ifs = [("interface", "batch", "8"), ("interface", "mount", "8")])]
    outstanding: NonZeroUsize,
    /// The clients or drivers that share the concurrent operations
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Spread the operations over this many directories, assigned round-robin to the shards
    #[arg(long, default_value = "1")]
    directories: NonZeroUsize,
    /// Stripe each directory over this many shards
    #[arg(long, default_value = "1")]
    stripes: u16,
    /// Ask for provisional replies, and end each operation's run with an fsync
    #[arg(long = "async")]
    is_async: bool,
    /// Do not remove the directory at the end
    #[arg(long)]
    keep: bool,
    /// Print one line of JSON per operation
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum InterfaceName {
    /// The async Rust client, by inode id
    Client,
    /// The client's event loop without its I/O thread
    Driver,
    /// One `fs batch` process per concurrent operation
    Batch,
    /// One thread of system calls per concurrent operation
    Mount,
}

fn list_phases() -> impl Iterator<Item = Phase> {
    Phase::iter().filter(|phase| phase.is_measurable())
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let (config, cluster) = self.options.load_cluster()?;
        super::fs::check_stripe_count(self.stripes, config.shard_count)?;
        let is_selected = |phase: &Phase| {
            self.operations.is_empty() && *phase != Phase::List || self.operations.contains(phase)
        };
        let benchmark = Benchmark {
            config,
            cluster,
            interface: self.build_interface()?,
            phases: list_phases().filter(is_selected).collect(),
            operation_count: self.count,
            outstanding_count: self.outstanding,
            thread_count: self.threads,
            directory_count: self.directories,
            stripe_count: self.stripes,
            durability: if self.is_async { Durability::Async } else { Durability::Sync },
            keeps_files: self.keep,
        };
        if !self.json {
            writeln!(ResultOutput, "operation               per s    p50 ms    p99 ms    max ms")?;
        }
        benchmark.run_phases(|measurement| {
            let Measurement { operation, per_s, p50_ms, p99_ms, max_ms, .. } = measurement;
            let line = match self.json {
                true => serde_json::to_string(&measurement)?,
                false => {
                    format!("{operation:<19}{per_s:10.0}{p50_ms:10.3}{p99_ms:10.3}{max_ms:10.3}")
                }
            };
            Ok(writeln!(ResultOutput, "{line}")?)
        })?;
        Ok(Exit::Success)
    }

    fn build_interface(&self) -> anyhow::Result<Interface> {
        Ok(match (self.interface, &self.mountpoint) {
            (InterfaceName::Client, None) => Interface::Client,
            (InterfaceName::Driver, None) => Interface::Driver,
            (InterfaceName::Batch, None) => {
                let mut command = Command::new(std::env::current_exe()?);
                command.args([
                    "fs",
                    "batch",
                    "--timeout",
                    &self.options.timeout.as_secs_f64().to_string(),
                ]);
                command.arg("--cluster").arg(self.options.get_cluster_directory()?);
                // The result must not depend on whether the machine is virtual.
                command.env(flushline_client::TRUST_CLOCK_VARIABLE, "1");
                Interface::Batch(Box::new(command))
            }
            (InterfaceName::Mount, Some(mountpoint)) => Interface::Mount(mountpoint.clone()),
            _ => return Err(reject_input("--interface mount and --mountpoint need each other")),
        })
    }
}
