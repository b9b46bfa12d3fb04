//! One module per subcommand.

mod mutants;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    Mutants(mutants::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Mutants(arguments) => arguments.run(),
        }
    }
}
