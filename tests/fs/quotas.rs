//! `flushline quota` on a real cluster.

use std::sync::atomic::{AtomicU64, Ordering};

use serde_json::{Value, json};

use crate::common::{BackgroundProcess, TestCluster, report_skipped_test, wait_until};

const USER: u32 = 1000;

/// Returns `None` if this process may not set quotas.
fn start_cluster(options: &str) -> Option<TestCluster> {
    if !rustix::process::geteuid().is_root() {
        report_skipped_test("quotas need root");
        return None;
    }
    Some(TestCluster::start(options))
}

/// Returns `"ok"` or the errno.
fn execute_request(client: &mut BackgroundProcess, request: Value) -> String {
    client.call(request)["error"].as_str().unwrap_or("ok").into()
}

fn execute_as_user(client: &mut BackgroundProcess, mut request: Value) -> String {
    request["caller"] = json!({"uid": USER, "gid": USER, "groups": []});
    execute_request(client, request)
}

#[track_caller]
fn assert_results<const N: usize>(client: &mut BackgroundProcess, steps: [(Value, &str); N]) {
    for (request, expected) in steps {
        assert_eq!(execute_request(client, request.clone()), expected, "{request}");
    }
}

/// A participant may resolve a transaction after its reply.
#[track_caller]
fn wait_for_usage(cluster: &TestCluster, subject: &str, inodes: u64, bytes: u64) {
    wait_until(&format!("{subject} has {inodes} inodes and {bytes} bytes"), || {
        let output: Value = cluster.run(&format!("quota show {subject} --json")).parse().unwrap();
        output["quotas"][0]["inodes"] == inodes && output["quotas"][0]["bytes"] == bytes
    });
}

#[test]
fn concurrent_creates_reach_the_limit_exactly_across_failovers() {
    const LIMIT: u64 = 600;
    let Some(cluster) = start_cluster("--shards 3 --disk simulated") else { return };
    let mut client = cluster.start_batch_client();
    for shard in 0..3 {
        let request =
            json!({"op": "mkdir", "path": format!("/{shard}"), "shard": shard, "mode": "777"});
        assert_results(&mut client, [(request, "ok")]);
    }
    cluster.run(&format!("quota set --user {USER} --inodes {LIMIT}"));
    // The creates pause at this number until the next fault begins.
    let (started_count, max_count) = (AtomicU64::new(0), AtomicU64::new(LIMIT / 4));
    let run_client = |index: u64| {
        let mut client =
            BackgroundProcess::spawn(&mut cluster.build_command("fs --timeout 300 batch"));
        for success_count in 0.. {
            let number = started_count.fetch_add(1, Ordering::Relaxed);
            wait_until("the next fault begins", || number < max_count.load(Ordering::Relaxed));
            let path = format!("/{}/{number}", index % 3);
            let request = match index {
                ..3 => json!({"op": "create", "path": path}),
                _ => json!({"op": "mkdir", "path": path, "shard": number % 3}),
            };
            match &execute_as_user(&mut client, request)[..] {
                "ok" if success_count < LIMIT => {}
                "EDQUOT" => return success_count,
                result => panic!("call {success_count} of client {index} returned {result}"),
            }
        }
        unreachable!("the range has no end")
    };
    let mut success_count: u64 = std::thread::scope(|scope| {
        let clients = Vec::from_iter((0..6).map(|index| scope.spawn(move || run_client(index))));
        for (shard, next_count) in [(0, LIMIT / 2), (1, LIMIT * 3 / 4), (0, u64::MAX)] {
            wait_until("the creates have paused", || {
                started_count.load(Ordering::Relaxed) > max_count.load(Ordering::Relaxed)
            });
            let target = format!("--shard {shard} --replica {}", cluster.wait_until_healthy(shard));
            let mut fault =
                cluster.build_command(&format!("fault power-off {target}")).spawn().unwrap();
            max_count.store(next_count, Ordering::Relaxed);
            assert!(fault.wait().unwrap().success());
            cluster.run(&format!("fault power-on {target}"));
        }
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert!(success_count <= LIMIT, "{success_count} calls succeeded");
    let mut create_file = |number: u64| {
        execute_as_user(&mut client, json!({"op": "create", "path": format!("/0/last-{number}")}))
    };
    // A refusal may count a prepared mkdir that then aborts.
    wait_until("the limit is reached", || {
        while success_count < LIMIT && create_file(success_count) == "ok" {
            success_count += 1;
        }
        success_count == LIMIT
    });
    assert_eq!(create_file(LIMIT), "EDQUOT");
    wait_for_usage(&cluster, &format!("--user {USER}"), LIMIT, 0);
}

#[test]
fn quota_counts_existing_files_and_survives_growth_and_restore() {
    let Some(cluster) = start_cluster("--shards 2 --replicas 1") else { return };
    let mut client = cluster.start_batch_client();
    assert_results(
        &mut client,
        [
            (json!({"op": "mkdir", "path": "/a", "shard": 1, "mode": "777"}), "ok"),
            (json!({"op": "mkdir", "path": "/striped", "stripes": 2}), "ok"),
            (json!({"op": "setattr", "path": "/striped", "gid": 7}), "ok"),
            (json!({"op": "create", "path": "/a/old"}), "ok"),
            (json!({"op": "setattr", "path": "/a/old", "gid": 7, "size": 900}), "ok"),
            (json!({"op": "link", "path": "/a/old", "to": "/link"}), "ok"),
            (json!({"op": "create", "path": "/new"}), "ok"),
        ],
    );
    cluster.run("quota set --group 7 --inodes 3 --bytes 1KiB");
    wait_for_usage(&cluster, "--group 7", 2, 900);
    assert_results(
        &mut client,
        [
            (json!({"op": "setattr", "path": "/new", "gid": 7, "size": 125}), "EDQUOT"),
            (json!({"op": "setattr", "path": "/new", "gid": 7, "size": 124}), "ok"),
            (json!({"op": "setattr", "path": "/a", "gid": 7}), "EDQUOT"),
            (json!({"op": "setattr", "path": "/a/old", "size": 901}), "EDQUOT"),
            (json!({"op": "setattr", "path": "/new", "size": 0}), "ok"),
            (json!({"op": "setattr", "path": "/a/old", "size": 1024}), "ok"),
        ],
    );
    // Below the usage, a limit refuses only what raises it.
    cluster.run("quota set --group 7 --bytes 10");
    assert_results(
        &mut client,
        [
            (json!({"op": "setattr", "path": "/a/old", "size": 500}), "ok"),
            (json!({"op": "setattr", "path": "/a/old", "size": 501}), "EDQUOT"),
            (json!({"op": "setattr", "path": "/a", "gid": 7}), "EDQUOT"),
        ],
    );

    cluster.run("cluster add-shards 1");
    let backup = cluster.path().join("backup");
    cluster.run(&format!("cluster backup {}", backup.display()));
    let restored = TestCluster::create();
    restored.run(&format!("cluster restore {}", backup.display()));
    for cluster in [&restored, &cluster] {
        assert_results(
            &mut cluster.start_batch_client(),
            [
                (json!({"op": "mkdir", "path": "/added", "shard": 2}), "ok"),
                (json!({"op": "setattr", "path": "/added", "gid": 7}), "EDQUOT"),
                (json!({"op": "unlink", "path": "/new"}), "ok"),
                (json!({"op": "setattr", "path": "/added", "gid": 7}), "ok"),
            ],
        );
        wait_for_usage(cluster, "--group 7", 3, 500);
    }

    cluster.run("quota remove --group 7");
    cluster.assert_fails("quota remove --group 7", 1, "group 7 has no quota");
    cluster.assert_fails("quota set --inodes 1", 2, "--user");
    assert_results(&mut client, [(json!({"op": "setattr", "path": "/a", "gid": 7}), "ok")]);
    // The shards have not counted that change.
    cluster.run("quota set --user 5");
    wait_for_usage(&cluster, "--group 7", 4, 500);
}

#[test]
fn project_is_inherited_and_keeps_its_inodes() {
    let Some(cluster) = start_cluster("--shards 2 --replicas 1") else { return };
    let mut client = cluster.start_batch_client();
    assert_results(
        &mut client,
        [
            (json!({"op": "mkdir", "path": "/p", "stripes": 2}), "ok"),
            (json!({"op": "mkdir", "path": "/p/inner", "shard": 1}), "ok"),
            (json!({"op": "create", "path": "/p/inner/file"}), "ok"),
            (json!({"op": "symlink", "path": "/p/symlink", "target": "inner"}), "ok"),
            (json!({"op": "create", "path": "/outside"}), "ok"),
            (
                json!({"op": "setxattr", "path": "/p/inner/file", "name": "user.a", "value": "x".repeat(16_378)}),
                "ok",
            ),
        ],
    );
    cluster.run("quota set --project /p/inner");
    cluster.run("quota set --project /p --inodes 12");
    wait_for_usage(&cluster, "--project /p", 2, 0);
    for index in 0..11 {
        let request = json!({"op": "create", "path": format!("/p/{index}")});
        assert_results(&mut client, [(request, if index < 10 { "ok" } else { "EDQUOT" })]);
    }
    assert_results(
        &mut client,
        [
            (json!({"op": "rename", "path": "/outside", "to": "/p/outside"}), "EXDEV"),
            (json!({"op": "rename", "path": "/p/0", "to": "/p/inner/0"}), "EXDEV"),
            (json!({"op": "link", "path": "/p/0", "to": "/link"}), "EXDEV"),
            (json!({"op": "link", "path": "/p/0", "to": "/p/link"}), "ok"),
            (json!({"op": "rename", "path": "/p", "to": "/moved"}), "ok"),
        ],
    );
    assert!(cluster.run("quota show").contains("/moved/inner"));

    let listing = cluster.path().join("listing");
    std::fs::write(&listing, cluster.run("export /moved/inner")).unwrap();
    cluster.assert_fails(&format!("import {} /moved/copy", listing.display()), 1, "EDQUOT");
    cluster.assert_fails("quota remove --project /moved/inner", 1, "EDQUOT");
    cluster.run("quota set --project /moved --inodes unlimited");
    cluster.run("quota remove --project /moved/inner");
    cluster.run(&format!("import {} /moved/copy", listing.display()));
    wait_for_usage(&cluster, "--project /moved", 16, 0);
    cluster.run("quota remove --project /moved");
    assert_results(
        &mut client,
        [(json!({"op": "rename", "path": "/outside", "to": "/moved/inner/outside"}), "ok")],
    );
    assert_eq!(cluster.run("quota show --json").trim(), r#"{"quotas":[]}"#);
}
