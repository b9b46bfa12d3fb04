use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use include_dir::{Dir, include_dir};

use crate::exit::{Exit, reject_input};
use crate::print::ResultOutput;

static DIRECTORIES: [(&str, Dir); 4] = [
    ("campaigns", include_dir!("$CARGO_MANIFEST_DIR/campaigns")),
    ("crash-tests", include_dir!("$CARGO_MANIFEST_DIR/crash-tests")),
    ("failover-tests", include_dir!("$CARGO_MANIFEST_DIR/failover-tests")),
    ("scenarios", include_dir!("$CARGO_MANIFEST_DIR/scenarios")),
];

/// Fails with the way to get `path`, if it names a shipped example that has not been written yet.
pub fn check_example_exists(path: &Path) -> anyhow::Result<()> {
    let relative_path = path.strip_prefix(".").unwrap_or(path);
    let is_example = DIRECTORIES.iter().any(|(name, files)| {
        relative_path.strip_prefix(name).is_ok_and(|rest| rest == "" || files.contains(rest))
    });
    if is_example && !path.exists() {
        return Err(reject_input(format!(
            "{} does not exist; `flushline examples` writes it to the current directory",
            path.display()
        )));
    }
    Ok(())
}

/// Write the shipped examples to DIR/campaigns, DIR/scenarios, DIR/crash-tests and DIR/failover-tests
#[derive(clap::Args)]
#[command(after_help = "Example:
  flushline examples
  flushline run campaigns/nightly.toml")]
pub struct Arguments {
    #[arg(value_name = "DIR", default_value = ".")]
    output_directory: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let targets =
            DIRECTORIES.each_ref().map(|(name, files)| (self.output_directory.join(name), files));
        if let Some((path, _)) = targets.iter().find(|(path, _)| path.exists()) {
            return Err(reject_input(format!("{} exists; pass another DIR", path.display())));
        }
        for (path, files) in targets {
            let result = fs::create_dir_all(&path).and_then(|()| files.extract(&path));
            result.with_context(|| format!("cannot write {}", path.display()))?;
            writeln!(ResultOutput, "{}", path.display())?;
        }
        Ok(Exit::Success)
    }
}
