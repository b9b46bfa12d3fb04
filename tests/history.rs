//! `history` and `check` on a recorded run.

mod common;

use std::collections::BTreeSet;
use std::path::Path;

use common::{build_command, run_command};
use flushline_campaign::Report;
use serde_json::Value;

fn export_history(directory: &Path, arguments: &str) -> Vec<Value> {
    let output = run_command(build_command(arguments).arg(directory), 0);
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn history_is_exported_whole_and_a_missing_stream_is_inconclusive() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let arguments = "sim --seed 1 --set load.mix_percent={create=50,setxattr=50} --output";
    run_command(build_command(arguments).arg(directory), 0);

    let records = export_history(directory, "history");
    let summary = run_command(build_command("check").arg(directory), 0);
    assert!(summary.contains(&format!("in {} records", records.len())), "{summary}");
    let find_field = |pointer| records.iter().find_map(|record| record.pointer(pointer)).unwrap();
    assert!(find_field("/event/Client/Invoked/call/operation/Create/name").is_string());
    assert!(find_field("/event/Scan/Changed/Inode/xattrs/0").is_array());

    let interval = 200_000_000..=300_000_000;
    let mut expected = records.clone();
    expected.retain(|record| interval.contains(&record["time_ns"].as_u64().unwrap()));
    assert!(!expected.is_empty());
    assert_eq!(export_history(directory, "history --from 0.2 --to 0.3"), expected);

    std::fs::remove_file(directory.join("history/clients-0.stream")).unwrap();
    run_command(build_command("check").arg(directory), 3);
}

/// Collects the keys of the integers in `value` that a 64-bit float cannot hold.
fn collect_inexact_keys(key: &str, value: &Value, keys: &mut BTreeSet<String>) {
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(key, value)| collect_inexact_keys(key, value, keys));
        }
        Value::Array(values) => {
            values.iter().for_each(|value| collect_inexact_keys(key, value, keys));
        }
        _ => keys.extend((value.as_u64() > Some(1 << 53)).then(|| key.to_owned())),
    }
}

#[test]
fn ids_seeds_and_digests_are_strings_and_numbers_are_still_read() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, seed) = (temporary.path(), u64::MAX - 1);
    let arguments = format!("sim --seeds {seed}..{} --output", seed + 1);
    run_command(build_command(&arguments).arg(directory), 0);
    let report = std::fs::read(directory.join("report.json")).unwrap();
    let mut report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["seed"], seed.to_string());

    let mut inexact_keys = BTreeSet::new();
    for value in export_history(directory, "history").iter().chain([&report]) {
        collect_inexact_keys("", value, &mut inexact_keys);
    }
    // File times and sizes stay numbers. `To` holds the time that a `setattr` sets.
    inexact_keys.retain(|key| !key.ends_with("time") && key != "To" && key != "size");
    assert_eq!(inexact_keys, BTreeSet::new());

    let expected: Report = serde_json::from_value(report.clone()).unwrap();
    report["seed"] = seed.into();
    report["crashes"][0]["seed"] = expected.crashes[0].seed.into();
    assert_eq!(serde_json::from_value::<Report>(report).unwrap(), expected);
}
