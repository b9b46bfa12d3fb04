use std::io::Write;

use clap::CommandFactory;
use clap_complete::Shell;

use crate::exit::Exit;

const EXAMPLES: &str = "\
Example:
  flushline completions bash > ~/.local/share/bash-completion/completions/flushline";

/// Print a completion script for a shell
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    shell: Shell,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::Arguments::command(),
            "flushline",
            &mut script,
        );
        std::io::stdout().write_all(&script)?;
        Ok(Exit::Success)
    }
}
