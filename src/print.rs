//! Replacements for the standard printing macros, which panic if their stream cannot be written.
//!
//! A full filesystem or a closed pipe must stop no server, agent or mount, and no command between
//! two of its steps.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::Mutex;

static OUTPUT_ERROR: Mutex<Option<io::Error>> = Mutex::new(None);

/// Discards a line that cannot be written.
macro_rules! eprintln {
    ($($argument:tt)*) => {
        $crate::print::write_diagnostic_line(format_args!($($argument)*))
    };
}

/// Writes to [`ResultOutput`].
macro_rules! println {
    ($($argument:tt)*) => {
        $crate::print::write_output_line(format_args!($($argument)*))
    };
}

pub fn write_diagnostic_line(line: Arguments) {
    _ = writeln!(io::stderr(), "{line}");
}

pub fn write_output_line(line: Arguments) {
    _ = writeln!(ResultOutput, "{line}");
}

/// Standard output for the results of a command. A write never fails, so that the command finishes
/// its work. A command whose work is its output, such as `export`, uses the stream itself.
pub struct ResultOutput;

impl ResultOutput {
    /// A reader that has closed its pipe needs no more results, which is no error.
    fn record_result(result: io::Result<()>) -> io::Result<()> {
        if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::BrokenPipe)
        {
            OUTPUT_ERROR.lock().expect("no holder panics").get_or_insert(error);
        }
        Ok(())
    }
}

impl Write for ResultOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Self::record_result(io::stdout().write_all(bytes)).map(|()| bytes.len())
    }

    /// Locks the stream once, so that the lines of several threads do not mix.
    fn write_fmt(&mut self, text: Arguments) -> io::Result<()> {
        Self::record_result(io::stdout().write_fmt(text))
    }

    fn flush(&mut self) -> io::Result<()> {
        Self::record_result(io::stdout().flush())
    }
}

/// Returns the first error of [`ResultOutput`].
pub fn take_output_error() -> Option<io::Error> {
    _ = ResultOutput.flush();
    OUTPUT_ERROR.lock().expect("no holder panics").take()
}
