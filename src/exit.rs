//! Exit codes, which are the same for every command.

use std::fmt::Display;
use std::io::ErrorKind;
use std::process::ExitCode;

/// How a command that ran to its end exits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Success = 0,
    /// A violation, an unreachable state or a failed file operation.
    Failure = 1,
    InvalidInput = 2,
    Inconclusive = 3,
    /// The harness or the machine failed.
    Error = 4,
    /// An import finished without some entries of its source.
    Partial = 5,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct InvalidInput(String);

/// Marks `error` as caused by the user's arguments or files, so that the process exits with 2.
pub fn reject_input(error: impl Display) -> anyhow::Error {
    InvalidInput(format!("{error:#}")).into()
}

/// Prints the error of `result`, if any, and returns the exit code.
pub fn report_result(result: anyhow::Result<Exit>) -> ExitCode {
    let exit = result.unwrap_or_else(|error| {
        let io_error = error.downcast_ref::<std::io::Error>();
        if io_error.is_none_or(|error| error.kind() != ErrorKind::BrokenPipe) {
            eprintln!("error: {error:#}");
        }
        if error.is::<InvalidInput>() { Exit::InvalidInput } else { Exit::Error }
    });
    let output_error = crate::print::take_output_error()
        .inspect(|error| eprintln!("error: cannot write to standard output: {error}"));
    // Any other code says more than that the output is incomplete.
    ExitCode::from(
        if exit == Exit::Success && output_error.is_some() { Exit::Error } else { exit } as u8
    )
}
