//! Decides what one run of a script means for its test.

use crate::script::Script;

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Pass,
    Fail(&'static str),
    /// The run showed nothing about the bug. The test fails if all attempts end like this.
    Inconclusive(&'static str),
    /// The script lost its race, which does not fail the test.
    MissedRace,
}

/// Returns the exit code that `run_reproducer` printed. Python itself exits with 1 after a traceback.
fn find_exit_code(output: &str) -> Option<u8> {
    let (_, rest) = output.rsplit_once("reproducer: exit code ")?;
    rest.get(..1)?.parse().ok()
}

pub fn judge_run(script: &Script, exit_code: Option<i32>, output: &str) -> Verdict {
    let exit_code = find_exit_code(output).filter(|&code| exit_code == Some(code.into()));
    match (exit_code, &script.expected_failure) {
        (Some(0), None) => Verdict::Pass,
        (Some(1), None) => Verdict::Fail("the bug shows"),
        (Some(1), Some(symptom)) if symptom.is_match(output) => Verdict::Pass,
        (Some(1), Some(_)) => {
            Verdict::Inconclusive("the script fails without the expected symptom")
        }
        (Some(0 | 2), _) if script.is_race => Verdict::MissedRace,
        (Some(0), Some(_)) => Verdict::Inconclusive(
            "the bug does not show. If it is fixed, remove the script's `# Expected failure` line \
             and its entry in docs/known-issues.md",
        ),
        (Some(2), _) => Verdict::Inconclusive("the script did not reach its trigger"),
        (_, None) => Verdict::Fail("the script raised an exception or timed out"),
        (_, Some(_)) => Verdict::Inconclusive("the script raised an exception or timed out"),
    }
}

pub fn check_verdicts() {
    let judge = |header: &str, exit_code: i32, output: &str| {
        let script = Script::parse("area/name.py", &format!("# Bug: LOSS-1\n{header}"));
        judge_run(&script, Some(exit_code), output)
    };
    let judge_exit = |header: &str, exit_code: i32, text: &str| {
        judge(header, exit_code, &format!("{text}\nreproducer: exit code {exit_code}\n"))
    };
    let (open, open_race) = ("# Expected failure: ^lost$", "# Expected failure: ^lost$\n# Race: a");
    assert_eq!(judge_exit(open, 1, "lost"), Verdict::Pass);
    assert_eq!(judge_exit("", 0, ""), Verdict::Pass);
    assert_eq!(judge_exit(open_race, 0, ""), Verdict::MissedRace);
    assert_eq!(judge_exit(open_race, 2, ""), Verdict::MissedRace);
    for header in ["", "# Race: a"] {
        for verdict in
            [judge_exit(header, 1, ""), judge_exit(header, 3, ""), judge(header, 137, "")]
        {
            assert!(matches!(verdict, Verdict::Fail(_)), "{verdict:?}");
        }
    }
    for verdict in [
        judge(open, 1, "lost\nTraceback"),
        judge_exit(open, 0, "lost"),
        judge_exit(open, 1, "other"),
        judge_exit(open, 2, "lost"),
        judge_exit(open_race, 1, "other"),
        judge_exit(open_race, 3, "lost"),
        judge_exit("", 2, ""),
    ] {
        assert!(matches!(verdict, Verdict::Inconclusive(_)), "{verdict:?}");
    }
}
