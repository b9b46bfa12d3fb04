use std::io::{self, IsTerminal, Write};

use flushline_faults::Mutant;
use strum::{EnumMessage, IntoEnumIterator};

use crate::exit::{Exit, reject_input};

/// List the seeded bugs that `--mutant` accepts
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cargo run --release --features mutants -- mutants")]
pub struct Arguments {
    /// Print what each one breaks after its name [default: only on a terminal]
    #[arg(long)]
    describe: bool,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        Mutant::check_available().map_err(reject_input)?;
        let mut output = io::stdout().lock();
        let has_descriptions = self.describe || output.is_terminal();
        for mutant in Mutant::iter() {
            if has_descriptions {
                let lines = mutant.get_documentation().unwrap_or_default().lines();
                writeln!(output, "{mutant:<32} {}", Vec::from_iter(lines).join(" "))?;
            } else {
                writeln!(output, "{mutant}")?;
            }
        }
        Ok(Exit::Success)
    }
}
