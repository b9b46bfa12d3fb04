//! The arguments that `run` and `sim` share.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use flushline_campaign::{Campaign, Override, Report, Verdict, quote_path};
use flushline_faults::Mutant;
use flushline_history::RunDirectory;
use strum::VariantNames;

use super::examples::check_example_exists;
use crate::exit::{Exit, reject_input};

#[derive(clap::Args)]
pub struct CampaignArguments {
    /// A campaign file [default: a small embedded campaign]
    #[arg(value_name = "CAMPAIGN.toml")]
    path: Option<PathBuf>,

    /// Replace one key of the campaign, such as `load.ops_per_s=5000` or `faults.0.count=3`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,

    /// Activate a seeded bug from `flushline mutants`; needs a build with `--features mutants`
    #[arg(long, value_name = "NAME", hide_possible_values = true)]
    #[arg(value_parser = build_mutant_parser())]
    pub mutant: Option<Mutant>,
}

impl CampaignArguments {
    /// Reads the file, or else `embedded_text`. The result still needs [`Campaign::resolve`].
    pub fn read_campaign(&self, embedded_text: &str) -> anyhow::Result<Campaign> {
        if self.mutant.is_some() {
            Mutant::check_available().map_err(reject_input)?;
        }
        let campaign = match &self.path {
            Some(path) => {
                check_example_exists(path)?;
                Campaign::read_file(path, &self.overrides)
            }
            None => Campaign::parse_text("embedded campaign", embedded_text, &self.overrides),
        };
        campaign.map_err(reject_input)
    }

    /// Returns the shell command that passes these arguments to `subcommand`.
    pub fn format_command(&self, subcommand: &str) -> String {
        let mut words = vec!["flushline".to_owned(), subcommand.to_owned()];
        words.extend(self.path.as_deref().map(quote_path));
        for set in self.overrides.iter().map(ToString::to_string) {
            words.push(shlex::try_join(["--set", &set]).expect("arguments contain no NUL"));
        }
        words.extend(self.mutant.map(|name| format!("--mutant {name}")));
        words.join(" ")
    }
}

pub fn build_mutant_parser() -> impl TypedValueParser<Value = Mutant> {
    PossibleValuesParser::new(Mutant::VARIANTS).try_map(|name| name.parse::<Mutant>())
}

/// Creates `path`, or accepts it if it is empty. Earlier results are never overwritten.
pub fn create_output_directory(path: &Path) -> anyhow::Result<RunDirectory> {
    let entries = std::fs::create_dir_all(path).and_then(|()| path.read_dir());
    let context = || format!("--output {}", path.display());
    if entries.with_context(context).map_err(reject_input)?.next().is_some() {
        return Err(reject_input(format!("{}: expected a new or empty directory", context())));
    }
    Ok(RunDirectory::new(path))
}

pub fn write_reports(report: &Report, directory: &RunDirectory) -> anyhow::Result<()> {
    flushline_report::write_reports(report, directory).with_context(|| {
        format!("cannot write report.html and junit.xml in {}", directory.path().display())
    })
}

impl From<Verdict> for Exit {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Pass => Self::Success,
            Verdict::Inconclusive => Self::Inconclusive,
            Verdict::Violation => Self::Failure,
            Verdict::Error => Self::Error,
        }
    }
}
