//! Reads scenario files. Every row is parsed before any runs, so invalid input starts no process.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use flushline_campaign::{Campaign, Fault, FaultCommand, Override};
use flushline_protocol::ReplicaId;

use crate::expansion::{Matrix, Row, expand_ranges, substitute_parameters};
use crate::statement::{ClusterCommand, ReplicaCommand, Statement, StatementParser};

const FILE_EXTENSION: &str = "scenario";
/// What `set` lines change.
const BASE_CAMPAIGN: &str =
    "cluster.shards = 1\nnamespace.files = 0\nstore.preset = 'tiny'\nload.leases = 'never'";

/// Invalid input. `location` is a path or `FILE:LINE`.
#[derive(Debug, thiserror::Error)]
#[error("{location}: {message}")]
pub struct ScenarioError {
    pub location: String,
    pub message: String,
}

/// A scenario file with one row of its matrix.
#[derive(Clone, derive_more::Display)]
#[display("{}{}", path.display(), self.format_row())]
pub struct Case {
    pub path: PathBuf,
    /// From 1.
    pub row_number: usize,
    row: Row,
    pub(crate) campaign: Campaign,
    pub(crate) witnesses: Vec<ReplicaId>,
    pub(crate) lines: Vec<Arc<Line>>,
}

pub struct Line {
    pub number: usize,
    /// After expansion.
    pub text: String,
    pub statement: Statement,
}

/// A line number and a message.
type LineError = (usize, String);

/// The lines of a file by kind, each with its number.
#[derive(Default)]
struct Sections<'a> {
    matrices: Vec<(usize, Matrix)>,
    settings: Vec<(usize, &'a str)>,
    statements: Vec<(usize, &'a str)>,
}

/// Reads the file `path`, or every `*.scenario` file below the directory `path` in name order.
pub fn read_cases(path: &Path) -> Result<Vec<Case>, ScenarioError> {
    let reject_path = |error: std::io::Error| ScenarioError {
        location: path.display().to_string(),
        message: error.to_string(),
    };
    if !path.is_dir() {
        return parse_cases(path, &std::fs::read_to_string(path).map_err(reject_path)?);
    }
    let entries = path.read_dir().map_err(reject_path)?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<Result<Vec<_>, _>>().map_err(reject_path)?;
    paths.retain(|path| {
        path.is_dir() || path.extension().is_some_and(|extension| extension == FILE_EXTENSION)
    });
    paths.sort();
    let mut cases = Vec::new();
    for path in paths {
        cases.extend(read_cases(&path)?);
    }
    Ok(cases)
}

/// Parses `text` as the content of the file `path`.
pub fn parse_cases(path: &Path, text: &str) -> Result<Vec<Case>, ScenarioError> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let cases = Sections::split_text(&text).and_then(|sections| sections.build_cases(path));
    cases.map_err(|(number, message)| ScenarioError {
        location: format!("{}:{number}", path.display()),
        message,
    })
}

impl<'a> Sections<'a> {
    fn split_text(text: &'a str) -> Result<Self, LineError> {
        let mut sections = Self::default();
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            sections
                .add_line(number, strip_comment(line).trim())
                .map_err(|message| (number, message))?;
        }
        if sections.statements.is_empty() {
            return Err((1, "expected at least one statement".to_owned()));
        }
        Ok(sections)
    }

    fn add_line(&mut self, number: usize, line: &'a str) -> Result<(), String> {
        if let Some(cells) = line.strip_prefix('|') {
            let matrix = self.matrices.last_mut();
            return matrix.ok_or("expected a `matrix` line before this row")?.1.add_row(cells);
        }
        match line.split_once(char::is_whitespace).unwrap_or((line, "")) {
            ("", _) => {}
            ("matrix", rest) => self.matrices.push((number, Matrix::parse_declaration(rest)?)),
            ("set", rest) => self.settings.push((number, rest)),
            _ => self.statements.push((number, line)),
        }
        Ok(())
    }

    fn build_cases(&self, path: &Path) -> Result<Vec<Case>, LineError> {
        let mut rows = vec![Row::new()];
        for (number, matrix) in &self.matrices {
            rows = matrix.multiply_rows(&rows).map_err(|message| (*number, message))?;
        }
        let mut parser = StatementParser::new();
        let mut cases = Vec::new();
        for (row_number, row) in (1..).zip(rows) {
            let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            let campaign = Campaign { name, ..self.build_campaign(&row)? };
            let (witnesses, lines) = (campaign.list_witnesses(), Vec::new());
            let mut case = Case { path: path.into(), row_number, row, campaign, witnesses, lines };
            for &(number, text) in &self.statements {
                case.add_lines(&mut parser, number, text).map_err(|message| (number, message))?;
            }
            cases.push(case);
        }
        Ok(cases)
    }

    fn build_campaign(&self, row: &Row) -> Result<Campaign, LineError> {
        let mut overrides = Vec::new();
        for &(number, text) in &self.settings {
            let text = substitute_parameters(text, row).map_err(|message| (number, message))?;
            overrides
                .push(text.parse::<Override>().map_err(|message| (number, message.to_owned()))?);
        }
        let mut campaign =
            Campaign::parse_text("", BASE_CAMPAIGN, &overrides).map_err(|error| {
                let is_cause = |setting| {
                    format!("--set {setting}").starts_with(&format!("{}=", error.location))
                };
                let index = overrides.iter().position(is_cause).unwrap_or(0);
                (self.settings[index].0, error.message)
            })?;
        // Each replica has a machine of its own, so those of another shard can host the witnesses.
        let Campaign { cluster, placement, .. } = &mut campaign;
        if cluster.shards > 1 && cluster.replicas == 3 && placement.machines.is_none() {
            placement.witnesses.get_or_insert(2);
        }
        Ok(campaign)
    }
}

impl Case {
    pub(crate) fn has_load(&self) -> bool {
        let is_start = |line: &Arc<Line>| {
            matches!(line.statement, Statement::Cluster(ClusterCommand::StartLoad))
        };
        self.lines.iter().any(is_start)
    }

    fn add_lines(
        &mut self,
        parser: &mut StatementParser,
        number: usize,
        text: &str,
    ) -> Result<(), String> {
        for text in expand_ranges(&substitute_parameters(text, &self.row)?)? {
            let statement =
                parser.parse_statement(&text, self.campaign.get_final_cluster(), &self.witnesses);
            let statement = statement.map_err(|message| format!("`{text}`: {message}"))?;
            // The checker takes the final size of the cluster from the campaign.
            if let Statement::Replicas { command: ReplicaCommand::Fault(command), .. } = &statement
                && let FaultCommand::Start(fault @ Fault::AddShards { .. }) = command
            {
                self.campaign.faults.push(fault.clone().into());
            }
            self.lines.push(Arc::new(Line { number, text, statement }));
        }
        Ok(())
    }

    /// Returns ` row 3 [name = value]`, or nothing for a file without a matrix.
    pub(crate) fn format_row(&self) -> String {
        if self.row.is_empty() {
            return String::new();
        }
        let values: Vec<_> =
            self.row.iter().map(|(name, value)| format!("{name} = {value}")).collect();
        format!(" row {} [{}]", self.row_number, values.join("; "))
    }
}

/// As in a shell, a comment starts at a `#` that begins a word and is outside quotes.
fn strip_comment(line: &str) -> &str {
    let mut prefixes = line.match_indices('#').map(|(index, _)| &line[..index]);
    let is_complete = |prefix: &&str| {
        prefix.chars().next_back().is_none_or(char::is_whitespace) && shlex::split(prefix).is_some()
    };
    prefixes.find(is_complete).unwrap_or(line)
}
