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

/// A line that cannot be written fails the command at its end.
macro_rules! println {
    ($($argument:tt)*) => {
        $crate::print::write_output_line(format_args!($($argument)*))
    };
}

pub fn write_diagnostic_line(line: Arguments) {
    _ = writeln!(io::stderr(), "{line}");
}

pub fn write_output_line(line: Arguments) {
    if let Err(error) = writeln!(io::stdout(), "{line}") {
        OUTPUT_ERROR.lock().expect("no holder panics").get_or_insert(error);
    }
}

/// Returns the first error of `println!`.
pub fn check_output() -> io::Result<()> {
    OUTPUT_ERROR.lock().expect("no holder panics").take().map_or(Ok(()), Err)
}
