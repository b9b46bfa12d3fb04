//! Finds the scripts and parses their headers.

use std::fs;
use std::path::{Path, PathBuf};

use regex::Regex;

pub const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/reproducers");

#[derive(Clone)]
pub struct Script {
    /// The path below `DIRECTORY`, such as `store/large-repair-fills-disk.py`.
    pub name: String,
    pub bug_id: String,
    /// The symptom of the bug, while it is open.
    pub expected_failure: Option<Regex>,
    pub is_race: bool,
    pub needs_guest: bool,
    pub duration_s: u64,
    pub core_count: f64,
}

impl Script {
    pub fn parse(name: &str, text: &str) -> Self {
        let (mut bug_id, mut expected_failure, mut is_race) = (None, None, false);
        let (mut duration_s, mut core_count, mut needs_guest) = (60, 2.0, false);
        for line in text.lines().map_while(|line| line.strip_prefix("# ")) {
            match line.split_once(": ") {
                Some(("Bug", id)) => bug_id = Some(id.to_owned()),
                Some(("Expected failure", symptom)) => {
                    expected_failure = Some(Regex::new(&format!("(?m){symptom}")).unwrap());
                }
                Some(("Race", _)) => is_race = true,
                Some(("Guest", _)) => needs_guest = true,
                Some(("Seconds", value)) => duration_s = value.parse().unwrap(),
                Some(("Cores", value)) => core_count = value.parse().unwrap(),
                _ => panic!("{name} has the unknown header line {line:?}"),
            }
        }
        let bug_id = bug_id.unwrap_or_else(|| panic!("{name} has no line `# Bug: ID`"));
        let name = name.to_owned();
        Self { name, bug_id, expected_failure, is_race, needs_guest, duration_s, core_count }
    }
}

fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path())
}

/// Returns all scripts, longest first.
pub fn list_scripts() -> Vec<Script> {
    let areas = list_entries(DIRECTORY.as_ref());
    let areas = areas.filter(|path| path.is_dir() && !path.ends_with("support"));
    let paths = areas.flat_map(|area| list_entries(&area));
    let mut scripts = Vec::new();
    for path in paths.filter(|path| path.extension() == Some("py".as_ref())) {
        let name = path.strip_prefix(DIRECTORY).unwrap().to_str().unwrap();
        scripts.push(Script::parse(name, &fs::read_to_string(&path).unwrap()));
    }
    assert!(!scripts.is_empty(), "{DIRECTORY} has no scripts");
    scripts.sort_by_key(|script| (std::cmp::Reverse(script.duration_s), script.name.clone()));
    scripts
}
