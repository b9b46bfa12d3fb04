//! `history` and `check` on a recorded run.

mod common;

use std::path::Path;

use common::{build_command, run_command};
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
