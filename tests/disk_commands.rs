//! `flushline disk` and `flushline replay`, as a user runs them.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use flushline_disk::{AtomicUnit, BlockDevice, CrashWriter, DiskModel, Image, IoCommand, Strategy};
use tempfile::TempDir;

/// Write 1 is flushed. The flush in flight and the failed flush cover neither write 3 nor write 4.
const TRACE: &str = r#"{"event":"write","id":1,"sector":0,"count":1,"payload":"00"}
{"event":"complete","id":1}
{"event":"flush","id":2}
{"event":"write","id":3,"sector":0,"count":2,"fua":false}
{"event":"complete","id":3}
{"event":"complete","id":2}
{"event":"write","id":4,"sector":1,"count":2,"fua":true}
{"event":"flush","id":5}
{"event":"fail","id":5}
{"event":"flush","id":6}
"#;

struct Fixture(TempDir);

impl Fixture {
    fn new() -> Self {
        let fixture = Self(TempDir::new().unwrap());
        fixture.write_file("trace", TRACE);
        fixture
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(name), content).unwrap();
    }

    /// Returns stdout, or stderr if the input is expected to be invalid.
    fn run_command(&self, arguments: &str, expected_code: i32) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_flushline"));
        let output = command.args(arguments.split(' ')).current_dir(&self.0).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {output:?}");
        String::from_utf8(if expected_code == 2 { output.stderr } else { output.stdout }).unwrap()
    }

    /// In each of two crashes, a FUA write has replaced the middle of a pending write.
    fn record_crashes(&self) {
        let mut model = DiskModel::new(Image::new(4 * 512), AtomicUnit::Bytes512);
        let mut writer = CrashWriter::new(self.0.path().join("crashes"));
        let summaries = [(1, Strategy::KeepAll), (2, Strategy::LoseAll)].map(|(id, strategy)| {
            for (offset, length, fua) in [(0, 3 * 512, false), (512, 512, true)] {
                let data = vec![10 * id + u8::from(fua); length].into();
                model.execute_command(IoCommand::Write { offset, data, fua }).unwrap();
            }
            let crash = model.power_off(id.into(), 1, Some(strategy)).unwrap();
            writer.write_crash(&crash).unwrap();
            crash.summary
        });
        self.write_file("report.json", serde_json::json!({"crashes": summaries}).to_string());
    }
}

#[test]
fn states_are_counted_listed_sampled_and_verified() {
    let fixture = Fixture::new();
    assert_eq!(fixture.run_command("disk count trace", 0), "12\n");
    let states = fixture.run_command("disk enumerate trace", 0);
    assert_eq!(states.lines().count(), 12);
    let first_state = fixture.run_command("disk enumerate trace --limit 1", 0);
    assert_eq!(first_state.trim(), r#"{"sectors":{"0":1,"1":0,"2":0}}"#);
    let samples = fixture.run_command("disk sample trace --seed 1 --count 2000", 0);
    assert_eq!(samples, fixture.run_command("disk sample trace --seed 1 --count 2000", 0));
    assert_ne!(samples, fixture.run_command("disk sample trace --seed 2 --count 2000", 0));
    assert_eq!(BTreeSet::from_iter(samples.lines()), BTreeSet::from_iter(states.lines()));

    let convert_to_windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"));
    fixture.write_file("trace", convert_to_windows(TRACE));
    fixture.write_file("states", convert_to_windows(&states));
    assert_eq!(fixture.run_command("disk enumerate trace", 0), states);
    assert_eq!(
        fixture.run_command("disk verify trace states", 0),
        "12 of 12 states are reachable\n"
    );
}

#[test]
fn rejected_states_name_the_sector_and_the_rule() {
    let fixture = Fixture::new();
    for (sectors, code, expected) in [
        (r#""0":0,"1":0,"2":0"#, 1, "sector 0: it holds write 0, but a completed flush"),
        (r#""0":1,"1":0,"2":3"#, 1, "sector 2: it holds write 3, which was never submitted"),
        (r#""0":1,"2":0"#, 1, "sector 1: it was written, but the state omits it"),
        (r#""0":0,"0":1,"1":0,"2":0"#, 1, "sector 0: the state lists it twice"),
        (r#""first":1"#, 2, "states: line 1"),
    ] {
        fixture.write_file("states", format!(r#"{{"sectors":{{{sectors}}}}}"#));
        let output = fixture.run_command("disk verify trace states", code);
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn malformed_traces_name_the_line() {
    let fixture = Fixture::new();
    for (line, expected) in [
        (r#"{"event":"write","id":7,"sector":2,"count":5}"#, "overlaps write 4"),
        (r#"{"event":"write","id":7,"sector":9,"count":0}"#, r#""count" is 0"#),
        (r#"{"event":"write","id":7,"sector":-1,"count":1}"#, r#""sector" is -1"#),
        (r#"{"event":"write","id":7,"sector":9,"count":999999999999}"#, "exceed"),
        (r#"{"event":"write","id":7,"sector":18446744073709551615,"count":2}"#, "2^64"),
        (r#"{"event":"write","id":7,"sector":9,"count":1,"fau":true}"#, r#""fau" is unknown"#),
        (r#"{"event":"flush","id":1}"#, "not used before"),
        (r#"{"event":"flush","id":0}"#, "positive"),
        (r#"{"event":"complete","id":3}"#, "in flight"),
        (r#"{"event":"trim","id":7}"#, r#"expected "write""#),
        (r#"{"event":"#, "column 9"),
    ] {
        fixture.write_file("trace", format!("{TRACE}\n{line}"));
        let output = fixture.run_command("disk count trace", 2);
        assert!(output.contains("trace: line 12: ") && output.contains(expected), "{output}");
    }
}

#[test]
fn recorded_crash_serves_as_a_trace() {
    let fixture = Fixture::new();
    fixture.record_crashes();
    assert_eq!(fixture.run_command("disk count crashes/2.crash", 0), "4\n");
    fixture.write_file("states", fixture.run_command("disk enumerate crashes/2.crash", 0));
    fixture.run_command("disk verify crashes/2.crash states", 0);
    fixture.write_file("states", r#"{"sectors":{"0":3,"1":3,"2":3}}"#);
    assert!(fixture.run_command("disk verify crashes/2.crash states", 1).contains("sector 1"));
}

#[test]
fn replay_exports_images_and_fails_on_any_difference() {
    let fixture = Fixture::new();
    fixture.run_command("replay .", 2);
    fixture.record_crashes();
    assert!(fixture.run_command("replay .", 0).ends_with("reproduced 2 of 2 crash images\n"));
    fixture.run_command("replay . --crash 3", 2);
    fixture.run_command("replay . --crash 2 --image image", 0);
    let expected = [[10; 512], [21; 512], [10; 512], [0; 512]].concat();
    assert_eq!(fs::read(fixture.0.path().join("image")).unwrap(), expected);

    fixture.write_file(
        "report.json",
        r#"{"crashes":[{"id":1,"image_digest":"1"},{"id":3,"image_digest":"1"}]}"#,
    );
    let output = fixture.run_command("replay .", 1);
    assert!(
        output.contains("FAILED: crash 1") && output.contains("3.crash is missing"),
        "{output}"
    );
    let mut record = fs::read(fixture.0.path().join("crashes/1.crash")).unwrap();
    record[40] ^= 1;
    fixture.write_file("crashes/1.crash", record);
    assert!(fixture.run_command("replay . --crash 2", 1).contains("1.crash: the file is damaged"));
    assert!(fixture.run_command("disk count crashes/1.crash", 2).contains("damaged"));
}

#[test]
fn exploration_refuses_a_disk_without_a_store() {
    use flushline_disk::{AtomicUnit, CrashWriter, DiskModel, Image};

    let directory = tempfile::tempdir().unwrap();
    let disk = DiskModel::new(Image::new(8 << 20), AtomicUnit::Bytes512);
    let mut writer = CrashWriter::new(directory.path().join("crashes"));
    writer.write_crash(&disk.sample_crash(1, 1, None).unwrap()).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_flushline"));
    let output = command.arg("explore").arg(directory.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("holds no Flushline store"));
}

#[test]
fn default_mix_repeats_no_state_of_a_large_window() {
    let fixture = Fixture::new();
    let format_write =
        |id| format!(r#"{{"event":"write","id":{id},"sector":{id},"count":1}}"#) + "\n";
    fixture.write_file("large", String::from_iter((1..=100).map(format_write)));
    let states = fixture.run_command("disk sample large --count 300", 0);
    assert_eq!(BTreeSet::from_iter(states.lines()).len(), 300);
}

/// VERDICT-26: two servers gave their crashes the same ids, so one of each pair had no record.
#[test]
fn served_disk_refuses_an_output_directory_that_is_in_use() {
    let directory = TempDir::new().unwrap();
    let crash_directory = directory.path().join("crashes");
    fs::create_dir(&crash_directory).unwrap();
    let lock = fs::File::open(&crash_directory).unwrap();
    lock.lock().unwrap();
    // Without the refusal, the entry makes the command fail with another message instead of mounting.
    fs::write(crash_directory.join("entry"), "").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_flushline"));
    command.current_dir(&directory).args(["disk", "serve", ".", "--output", "."]);
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("another `disk serve`"), "{output:?}");
}
