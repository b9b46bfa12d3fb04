//! Checks that the rows of `docs/known-issues.md` are exactly the bugs with an expected failure, and
//! those that the journal records as not reproduced, and that the README names the same bugs.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::script::list_scripts;

pub fn check_known_issues() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let page = fs::read_to_string(root.join("docs/known-issues.md")).unwrap();
    let (mut listed_ids, mut listed_tests) = (BTreeSet::new(), BTreeSet::new());
    for row in page.lines().filter_map(|line| line.strip_prefix("| ")?.strip_suffix(" |")).skip(1) {
        let (id, _) = row.split_once(" | ").unwrap();
        let (_, tests) = row.rsplit_once(" | ").unwrap();
        listed_ids.insert(id);
        if let Some(path) = tests.strip_prefix("[Not reproduced](") {
            let path = path.trim_end_matches(')');
            assert!(
                root.join("docs").join(path).exists(),
                "the row {id} names the missing file {path}"
            );
        } else {
            listed_tests.extend(tests.split(", ").map(|name| format!("{id}::{name}")));
        }
    }
    let scripts = list_scripts().into_iter().filter(|script| script.expected_failure.is_some());
    let marked_tests =
        BTreeSet::from_iter(scripts.map(|script| format!("{}::`{}`", script.bug_id, script.name)));
    let unlisted = Vec::from_iter(marked_tests.difference(&listed_tests));
    assert!(unlisted.is_empty(), "docs/known-issues.md lacks {unlisted:?}");
    let unmarked = Vec::from_iter(listed_tests.difference(&marked_tests));
    assert!(
        unmarked.is_empty(),
        "docs/known-issues.md lists {unmarked:?}, which are no expected failures"
    );

    let readme = fs::read_to_string(root.join("README.md")).unwrap();
    let (_, section) = readme.split_once("\n## Known issues\n").expect("the section exists");
    let lines = section.lines().take_while(|line| !line.starts_with("## "));
    let readme_ids = BTreeSet::from_iter(
        lines.filter_map(|line| Some(line.strip_prefix("- ")?.split_once(": ")?.0)),
    );
    let different_ids = Vec::from_iter(readme_ids.symmetric_difference(&listed_ids));
    assert!(
        different_ids.is_empty(),
        "only one of README.md and docs/known-issues.md lists {different_ids:?}"
    );
}
