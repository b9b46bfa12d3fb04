use flushline_faults::Mutant;
use strum::IntoEnumIterator;

use crate::exit::{Exit, reject_input};

/// List the seeded bugs that `--mutant` accepts
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cargo run --release --features mutants -- mutants")]
pub struct Arguments {}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        Mutant::check_available().map_err(reject_input)?;
        for mutant in Mutant::iter() {
            println!("{mutant}");
        }
        Ok(Exit::Success)
    }
}
