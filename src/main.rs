//! The `flushline` binary: argument parsing and output only.

// The macros apply only to the modules that follow.
#[macro_use]
mod print;

mod allocator;
mod commands;
mod exit;

use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

/// A sharded, replicated metadata service and a crash-faithful failover harness.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    allocator::enable_thread_cache();
    // The promise audit starts its processes through the operator's commands, which have no `--mutant`.
    #[cfg(feature = "mutants")]
    if let Ok(name) = std::env::var("FLUSHLINE_MUTANT") {
        let mutant: flushline_faults::Mutant =
            name.parse().expect("FLUSHLINE_MUTANT names a mutant");
        mutant.activate_in_process().expect("this build has mutants");
    }
    // The logs of simulated servers would drown the results.
    let default_filter = if matches!(
        command,
        commands::Command::Sim(_) | commands::Command::Minimize(_) | commands::Command::Scenario(_)
    ) {
        "off"
    } else {
        "info,fuser=warn"
    };
    let filter = EnvFilter::try_from_env("FLUSHLINE_LOG").unwrap_or_else(|_| default_filter.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        // It would report a line that cannot be written on the same stream, and panic.
        .log_internal_errors(false)
        .with_writer(std::io::stderr)
        .init();
    exit::report_result(command.run())
}
