//! The syntax of scenario files, and the failure of each kind of expectation.

use std::path::Path;

use flushline_campaign::{Report, Verdict};
use flushline_scenario::{Case, RunOptions, ScenarioError, parse_cases, run_case};

fn parse_text(text: &str) -> Result<Vec<Case>, ScenarioError> {
    parse_cases(Path::new("test"), text)
}

fn run_last_row(text: &str, seed: u64) -> Report {
    let (case, parent) = (parse_text(text).unwrap().pop().unwrap(), tempfile::tempdir().unwrap());
    let output_directory = parent.path().join("run");
    let options = RunOptions { seed: Some(seed), ..RunOptions::default() };
    let report = run_case(&case, options, &output_directory).unwrap();
    assert_eq!(output_directory.exists(), report.verdict != Verdict::Pass, "{text}");
    report
}

#[test]
fn matrices_multiply_and_may_use_earlier_parameters() {
    let text = "matrix a = subsets(x, y)\nmatrix b | c\n| 1 | $a-1\n| 2 | z |\nnothing";
    let rows: Vec<_> = parse_text(text).unwrap().iter().map(Case::to_string).collect();
    assert_eq!(rows.len(), 6);
    assert_eq!(rows[1], "test row 2 [a = x; b = 2; c = z]");
    assert_eq!(rows[4], "test row 5 [a = x,y; b = 1; c = x,y-1]");
}

#[test]
fn bom_crlf_tabs_quotes_and_comments_are_accepted() {
    let text = "\u{feff}# it's $free {text}\r\n\r\n\tc1:\tcreate '/a #b' # c1's\r\nc1: ls / -> 'names=a #b'\r\n";
    assert_eq!(run_last_row(text, 0).verdict, Verdict::Pass);
}

#[test]
fn invalid_line_is_rejected_with_its_number_and_the_accepted_values() {
    for (line, expected) in [
        ("c1: craete /f", "create, mkdir"),
        ("create /f", "recover, sleep"),
        ("c1: create f", "expected an absolute path"),
        ("c1: create /f --shard 0", "create accepts [<PATH>, --mode <MODE>]"),
        ("c1: mkdir /d --shard 1", "--shard: expected 0 to 0, found 1"),
        ("c1: create /f -> okay", "ok saved provisional"),
        ("c1: create /f -> ok or", "as the result"),
        ("c1: create /f & -> ok", "goes to `join`"),
        ("c1: exists /a /b", "expected `-> RESULT`"),
        ("c1: create '/f", "closing quote"),
        ("c1: create /$name", "unknown parameter `$name`"),
        ("c{1..2}: create /f{1..3}", "ranges of one length"),
        ("c1: create /f{0..4000000000}", "expected 1 to 20000"),
        ("s1: kill", "from s0 to s0"),
        ("s0w0: kill", "set placement.witnesses=2"),
        ("s0.chief: kill", ".leader, .follower"),
        ("s0: power-off --strategy none", "lose-all"),
        ("s0: drop craete", "create-reply"),
        ("s0: freeze --at commit", "transaction.vote-sent"),
        ("s0: wait asleep", "frozen, serving"),
        ("sleep 5", "200ms"),
        ("set cluster.replicas=2", "[1, 3, 5]"),
        ("set clutser.shards=2", "unknown field `clutser`"),
        ("matrix a", "matrix rows, found 0"),
        ("| 1 | 2", "`matrix` line"),
    ] {
        let text = format!("set cluster.shards=1\n{line}\nnothing");
        let error = parse_text(&text).err().expect(line).to_string();
        assert!(error.starts_with("test:2: ") && error.contains(expected), "{line} gave {error}");
    }
}

#[test]
fn unmet_expectation_names_the_line_the_row_and_both_results() {
    for (lines, location, expected, actual) in [
        ("c1: stat /g", "3", "ok", "ENOENT"),
        ("c1: stat /f -> mode=600 or EPERM", "3", "mode=600 or EPERM", "mode=644"),
        ("c1: exists /f /g -> both or neither", "3", "both or neither", "first"),
        ("c1: unlink /f &\nc1: pending", "4", "no result yet", "ok saved"),
        ("c1: create /g &\nc1: create /f &\nc1: join", "5", "ok", "EEXIST"),
        ("c1: create /f &", "end", "ok", "EEXIST"),
        ("c1: join", "3", "an operation", "none"),
        ("c1: events -> count=1", "3", "count=1", "count=0"),
        ("s0: wait frozen", "3", "one of the replicas", "frozen false"),
        ("s0: power-on", "3", "power-on applies", "serving true"),
    ] {
        let report = run_last_row(&format!("matrix name = e | f\nc1: create /$name\n{lines}"), 0);
        let [violation] = &report.violations[..] else { panic!("{lines}: {report}") };
        let (head, tail) = violation.message.split_once("actual:").unwrap();
        let expected = format!("test:{location} row 2 [name = f]\n    expected: {expected}");
        assert!(head.starts_with(&expected) && tail.contains(actual), "{violation}");
        assert!(report.gaps.is_empty(), "a failed case must reach the final scan: {report}");
    }
}

#[test]
fn seed_determines_the_simulation() {
    let text = "s0: stall-flush\nc1: create /f{1..9} --async\ns0: power-off\nrecover\nc1: fsync";
    let [first, repeated, other] = [1, 1, 2].map(|seed| run_last_row(text, seed).trace_digest);
    assert_eq!(first, repeated);
    assert_ne!(first, other);
}

/// OTHER-21
#[test]
fn thaw_disarms_a_crash_point() {
    let text =
        "set cluster.shards=2\nall: freeze --at transaction.*\nall: thaw\nc1: mkdir /d --shard 1";
    let report = run_last_row(text, 0);
    assert_eq!((report.verdict, report.measurements.freeze_count), (Verdict::Pass, 0), "{report}");
}
