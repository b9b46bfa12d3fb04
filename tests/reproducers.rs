//! Runs each script of `tests/reproducers` as a test. The README there describes them.

mod common;
#[path = "reproducers/core_sets.rs"]
mod core_sets;
#[path = "reproducers/known_issues.rs"]
mod known_issues;
#[path = "reproducers/library_clients.rs"]
mod library_clients;
#[path = "reproducers/library_session.rs"]
mod library_session;
#[path = "reproducers/script.rs"]
mod script;
#[path = "reproducers/verdict.rs"]
mod verdict;

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;
use std::{env, fs};

use libtest_mimic::{Arguments, Failed, Trial};
use script::{DIRECTORY, Script};
use verdict::{Verdict, judge_run};

const MAX_ATTEMPT_COUNT: usize = 3;
/// Asks `scripts/run-tests`, which owns the cores, for the next attempt.
const INCONCLUSIVE_EXIT_CODE: i32 = 75;
const MIN_TIMEOUT_S: u64 = 600;
/// The shell is the init process of the PID namespace, and reaps the daemons that a script starts.
const INIT_SCRIPT: &str = r#"ip link set lo up && "$@"; exit $?"#;
const SOURCE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");
const GUEST_RUNNER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/run-in-guest");
const GUEST_KERNELS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/target/tools/guest/boot");

/// Returns the exit code and the output. Every process and mount of the script ends with it.
///
/// The script has its own session. If the process group of the caller became orphaned, the kernel
/// would otherwise send SIGHUP to the processes that the script has stopped.
fn run_script(script: &Script, cpu_list: &str, is_control: bool) -> (Option<i32>, String) {
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
    let log = tempfile::NamedTempFile::new().unwrap();
    let timeout_s = MIN_TIMEOUT_S.max(3 * script.duration_s);
    let binary = env::var_os("REPRODUCER_BINARY").unwrap_or(env!("CARGO_BIN_EXE_flushline").into());
    let runner = env::current_exe().unwrap();
    let library = match env::var_os("REPRODUCER_BINARY") {
        Some(_) => fs::canonicalize(&binary).unwrap().with_file_name("libflushline_c.so"),
        None => runner.with_file_name("libflushline_c.so"),
    };
    let status = Command::new("taskset")
        .args(["--cpu-list", cpu_list, "timeout", "--foreground", "--signal=KILL"])
        .args(["--kill-after=1", &timeout_s.to_string(), "setpriv", "--pdeathsig=KILL"])
        .args(["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"])
        .args(["setsid", "bash", "-c", INIT_SCRIPT, "bash"])
        .args(if script.needs_guest {
            &[GUEST_RUNNER, "/usr/bin/python3"][..]
        } else {
            &["python3"]
        })
        .args(["-B", "-u"])
        .arg(Path::new(DIRECTORY).join(&script.name))
        .args(is_control.then_some("--control"))
        .current_dir(&directory)
        .env("REPRODUCER_BINARY", fs::canonicalize(binary).unwrap())
        .env("REPRODUCER_RUNNER", &runner)
        .env("REPRODUCER_SOURCE", SOURCE_DIRECTORY)
        .env("FLUSHLINE_LIBRARY", library)
        .env("PYTHONPATH", format!("{DIRECTORY}/support:{SOURCE_DIRECTORY}/python"))
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env("TMPDIR", directory.path())
        .env_remove("FLUSHLINE_CLUSTER")
        .stdin(Stdio::null())
        .stdout(log.as_file().try_clone().unwrap())
        .stderr(log.as_file().try_clone().unwrap())
        .status()
        .unwrap();
    (status.code(), String::from_utf8_lossy(&fs::read(log).unwrap()).into_owned())
}

/// Repeats only runs that show nothing about the bug. A regression fails at once.
fn test_script(mut script: Script, prints_output: bool) -> Result<(), Failed> {
    if !rustix::process::geteuid().is_root() || !Path::new("/dev/fuse").exists() {
        common::report_skipped_test("a reproducer needs root and /dev/fuse");
        return Ok(());
    }
    if script.needs_guest && !Path::new(GUEST_KERNELS).exists() {
        common::report_skipped_test("this reproducer needs `scripts/run-in-guest --install`");
        return Ok(());
    }
    let is_control = env::var_os("REPRODUCER_CONTROL").is_some();
    script.expected_failure.take_if(|_| is_control);
    let mut reports = String::new();
    let scheduled_attempt = env::var("REPRODUCER_ATTEMPT").ok().map(|text| text.parse().unwrap());
    for attempt in scheduled_attempt.unwrap_or(0)..MAX_ATTEMPT_COUNT {
        if scheduled_attempt.is_some_and(|scheduled| attempt > scheduled) {
            std::process::exit(INCONCLUSIVE_EXIT_CODE);
        }
        // A repetition shares its cores with no other script.
        let core_count = if attempt == 0 { script.core_count } else { f64::INFINITY };
        let reservation = core_sets::reserve_cores(core_count);
        let start = Instant::now();
        let (exit_code, output) = run_script(&script, &reservation.cpu_list, is_control);
        let verdict = judge_run(&script, exit_code, &output);
        let summary = format!("{}: {verdict:?} after {:.0?}", script.name, start.elapsed());
        let report = format!("{summary}\n{output}\n");
        if prints_output {
            eprint!("{report}");
        } else if verdict != Verdict::Pass {
            eprintln!("{summary}");
        }
        reports += &report;
        match verdict {
            Verdict::MissedRace if exit_code == Some(2) && attempt + 1 < MAX_ATTEMPT_COUNT => {}
            Verdict::Pass | Verdict::MissedRace => return Ok(()),
            Verdict::Fail(_) => break,
            Verdict::Inconclusive(_) => {}
        }
    }
    Err(if prints_output { Failed::without_message() } else { reports.into() })
}

fn create_check(name: &str, check: impl FnOnce() + Send + 'static) -> Trial {
    Trial::test(name, move || {
        check();
        Ok(())
    })
}

fn main() {
    if let [_, command, arguments @ ..] = &Vec::from_iter(env::args())[..]
        && command == "library-client"
    {
        return library_clients::run_client(arguments);
    }
    let mut arguments = Arguments::from_args();
    if !arguments.list {
        common::assert_leases_enabled();
    }
    // Most scripts wait for timeouts, so the core sets limit them instead of the thread count.
    arguments.test_threads.get_or_insert(2 * std::thread::available_parallelism().unwrap().get());
    let prints_output = arguments.nocapture;
    let mut trials = vec![
        create_check("only_the_expected_symptom_counts", verdict::check_verdicts),
        create_check("known_issues_are_the_open_bugs", known_issues::check_known_issues),
    ];
    for script in script::list_scripts() {
        let name = format!("{}::{}", script.bug_id, script.name);
        trials.push(Trial::test(name, move || test_script(script, prints_output)));
    }
    libtest_mimic::run(&arguments, trials).exit();
}
