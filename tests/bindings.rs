//! The C library and the Python package, through their examples.

mod common;

use std::path::{Path, PathBuf};
use std::process::Command;

use common::{TestCluster, report_skipped_test, run_command};

fn locate_source(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

/// Cargo builds the shared library beside the test, which depends on its crate.
fn locate_library_directory() -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().to_owned()
}

fn build_client_command(cluster: &TestCluster, program: impl AsRef<Path>) -> Command {
    let mut command = Command::new(program.as_ref());
    command
        .env("FLUSHLINE_CLUSTER", cluster.path())
        .env("LD_LIBRARY_PATH", locate_library_directory());
    command.env("PYTHONPATH", locate_source("python")).env("PYTHONDONTWRITEBYTECODE", "1");
    command
}

/// Returns `None` if this machine lacks `program`.
fn start_cluster(program: &str) -> Option<TestCluster> {
    if Command::new(program).arg("--version").output().is_err() {
        report_skipped_test(&format!("needs {program}"));
        return None;
    }
    Some(TestCluster::start("--shards 2 --replicas 1"))
}

#[test]
fn c_example_creates_files_with_layouts_and_sizes() {
    let Some(cluster) = start_cluster("cc") else { return };
    let program = cluster.path().join("checkpoint");
    let mut compiler = Command::new("cc");
    compiler.current_dir(locate_source("crates/client/c-api"));
    compiler.args(
        "-std=c99 -pedantic -Wall -Wextra -Werror -Iinclude examples/checkpoint.c".split(' '),
    );
    compiler.arg("-L").arg(locate_library_directory()).args(["-lflushline_c", "-o"]);
    run_command(compiler.arg(&program), 0);
    let run_example = |arguments: &str, expected_code| {
        run_command(
            build_client_command(&cluster, &program).args(arguments.split(' ')),
            expected_code,
        )
    };
    run_example("/step 0 1", 0);
    assert_eq!(
        run_example("/step 1 2", 0),
        "rank-0.0 100644 5000 2 server-0\nrank-1.0 100644 5000 2 server-0\nrank-1.1 100644 10000 3 server-1\n"
    );
    assert!(run_example("/step 0 1", 1).starts_with("/step/rank-0.0: File exists"));
    assert_eq!(cluster.run("fs getxattr system.layout /step/rank-1.1"), "server-1\n");
}

#[test]
fn python_example_purges_old_files() {
    let Some(cluster) = start_cluster("python3") else { return };
    cluster.run("fs mkdir -p /scratch/run");
    cluster.run("fs create /scratch/new /scratch/run/old");
    let request = serde_json::json!({"op": "setattr", "path": "/scratch/run/old", "mtime_ns": 1});
    assert_eq!(cluster.start_batch_client().call(request)["ok"], true);
    let mut command = build_client_command(&cluster, "python3");
    command.arg(locate_source("python/examples/purge.py")).args(["/scratch", "--days=30"]);
    assert_eq!(run_command(&mut command, 0), "/scratch/run/old\n");
    assert_eq!(
        [cluster.run("fs ls /scratch"), cluster.run("fs ls /scratch/run")],
        ["new\nrun\n", ""]
    );
}

#[test]
fn python_package_passes_its_tests() {
    let Some(cluster) = start_cluster("python3") else { return };
    // Only root may read the changelog and change owners.
    if !rustix::process::geteuid().is_root() {
        return report_skipped_test("needs root");
    }
    run_command(
        build_client_command(&cluster, "python3").arg(locate_source("python/test_client.py")),
        0,
    );
}
