use std::path::PathBuf;

use flushline_history::RunDirectory;

use crate::exit::Exit;

/// Run one load process of a campaign. An agent starts it, and controls it through standard input.
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Arguments {
    /// The run directory
    directory: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        flushline_testbed::run_load_process(&RunDirectory::new(self.directory))?;
        Ok(Exit::Success)
    }
}
