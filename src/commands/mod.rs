//! One module per subcommand.

mod load;
mod mutants;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    Load(load::Arguments),
    Mutants(mutants::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Load(arguments) => arguments.run(),
            Self::Mutants(arguments) => arguments.run(),
        }
    }
}
