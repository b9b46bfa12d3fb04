//! Imports that are killed and repeated during the faults, and the check of their exports.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use anyhow::{Result, ensure};
use flushline_random::Random;
use serde_json::{Value, json};

use crate::Environment;
use crate::common::{BackgroundProcess, TestCluster, run_command, wait_until};
use crate::record::Record;

const STDIN_DESTINATION: &str = "/imported-stdin";
const FILE_DESTINATION: &str = "/imported-file";
/// An import reads about 2,000 records before it sends the first, so the listing must be longer.
const DIRECTORY_COUNT: u64 = 64;
const FILES_PER_DIRECTORY: u64 = 80;

#[derive(Clone, Debug)]
pub struct Imports {
    pub listing: Vec<Value>,
    /// Of each destination, after the final power loss.
    pub exports: [Vec<Value>; 2],
}

/// The records have the order and the keys that `export` gives them.
fn generate_listing(random: &mut Random) -> Vec<Value> {
    let mut build_record = |path: &str, kind: &str, mode: &str| {
        let [atime, mtime] = [(); 2].map(|()| {
            format!("{}.{:09}", random.sample_below(1 << 31), random.sample_below(1_000_000_000))
        });
        let (uid, gid) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        json!({"path": path, "kind": kind, "mode": mode, "uid": uid, "gid": gid, "atime": atime, "mtime": mtime})
    };
    let mut listing = vec![build_record(".", "directory", "755")];
    for directory in 0..DIRECTORY_COUNT {
        let mut record = build_record(&format!("{directory:02}"), "directory", "2750");
        if directory % 4 == 1 {
            record["stripes"] = 3.into();
        }
        listing.push(record);
        for file in 0..FILES_PER_DIRECTORY {
            let mut record = build_record(&format!("{directory:02}/{file:02}"), "file", "640");
            record["size"] = (1 + file).into();
            record["xattrs"] = json!([["user.path", record["path"]]]);
            listing.push(record);
        }
        let (path, target) = (format!("{directory:02}/link"), format!("{:02}/00", directory / 2));
        listing.push(json!({"path": path, "kind": "hardlink", "target": target}));
        let mut record = build_record(&format!("{directory:02}/symlink"), "symlink", "777");
        record["target"] = target.into();
        listing.push(record);
    }
    listing
}

/// Imports one listing from standard input and from a file, and returns it.
pub fn run_imports(environment: &Environment, mut random: Random) -> Vec<Value> {
    let (cluster, listing) = (environment.cluster, generate_listing(&mut random));
    let text: String = listing.iter().map(|record| format!("{record}\n")).collect();
    let source = cluster.path().join("listing.jsonl");
    fs::write(&source, &text).unwrap();
    let mut batch = cluster.start_batch_client();
    let mut is_unfinished = |path| {
        batch.call(json!({"op": "getxattr", "path": path, "name": "user.flushline.import"}))["ok"]
            == true
    };

    // It cannot finish before it is killed, because its input ends within a record and stays open.
    let mut command = cluster.build_command(&format!("import - {STDIN_DESTINATION}"));
    let mut process = BackgroundProcess::spawn(command.stderr(Stdio::null()));
    process
        .child
        .stdin
        .as_mut()
        .unwrap()
        .write_all(&text.as_bytes()[..text.len() * 2 / 3])
        .unwrap();
    wait_until("the import has begun", || is_unfinished(STDIN_DESTINATION));
    environment.sleep_between(0, 3000, &mut random);
    drop(process);
    run_command(command.stdin(fs::File::open(&source).unwrap()).stderr(Stdio::piped()), 0);

    let mut command =
        cluster.build_command(&format!("import {} {FILE_DESTINATION}", source.display()));
    command.stderr(Stdio::null());
    for max_delay_ms in [10, 100, 3000] {
        let mut process = BackgroundProcess::spawn(&mut command);
        wait_until("the import has begun", || {
            is_unfinished(FILE_DESTINATION) || process.child.try_wait().unwrap().is_some()
        });
        environment.sleep_between(0, max_delay_ms, &mut random);
    }
    // Code 1 means that an earlier attempt had finished, which the export verifies.
    let output = command.stderr(Stdio::piped()).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "import: {output:?}");
    listing
}

pub fn export_destinations(cluster: &TestCluster, mut listing: Vec<Value>) -> Imports {
    listing[0]["first"] = true.into();
    listing.last_mut().unwrap()["count"] = listing.len().into();
    listing.last_mut().unwrap()["last"] = true.into();
    let export_records = |path| {
        cluster.run(&format!("export {path}")).lines().map(|line| line.parse().unwrap()).collect()
    };
    Imports { listing, exports: [STDIN_DESTINATION, FILE_DESTINATION].map(export_records) }
}

pub fn check_exports(record: &Record) -> Result<()> {
    let Imports { listing, exports } = &record.imports;
    for (export, destination) in exports.iter().zip([STDIN_DESTINATION, FILE_DESTINATION]) {
        for index in 0..listing.len().max(export.len()) {
            let (actual, expected) = (export.get(index), listing.get(index));
            ensure!(
                actual == expected,
                "record {index} of {destination} is {actual:?}, expected {expected:?}"
            );
        }
    }
    Ok(())
}
