//! `fs`, `fs batch`, `fsck`, `bench` and the Rust client on a real cluster.

mod common;
#[path = "fs/library.rs"]
mod library;
#[path = "fs/quotas.rs"]
mod quotas;
#[path = "fs/races.rs"]
mod races;
#[path = "fs/transfer.rs"]
mod transfer;

use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;

use common::{BackgroundProcess, TestCluster, run_command, wait_until};
use flushline_client::{
    Client, Errno, Error, Failure, FinalSymlink, InodeId, WatchEvent, XattrMode,
};
use rustix::process::{Signal, getegid, geteuid};
use serde_json::{Value, json};

/// Each line of `script` is a request, `=>`, and the fields that its reply must have.
#[track_caller]
fn run_script(batch: &mut BackgroundProcess, script: &str) {
    for (request, expected) in script.trim().lines().map(|line| line.split_once("=>").unwrap()) {
        let reply = batch.call(request.parse().unwrap());
        for (key, value) in expected.parse::<Value>().unwrap().as_object().unwrap() {
            assert_eq!(&reply[key], value, "{request} gave {reply}");
        }
    }
}

#[test]
fn only_the_owner_changes_the_user_attributes_of_a_sticky_directory() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let script = r#"
        {"op":"mkdir","path":"/d","mode":"1777"} => {"ok":true}
        {"op":"setxattr","path":"/d","name":"user.a","value":"1"} => {"ok":true}
        {"op":"setxattr","path":"/d","name":"user.a","value":"2",OTHER} => {"error":"EPERM"}
        {"op":"removexattr","path":"/d","name":"user.a",OTHER} => {"error":"EPERM"}
        {"op":"getxattr","path":"/d","name":"user.a",OTHER} => {"value":"1"}
        {"op":"setattr","path":"/d","mode":"1755"} => {"ok":true}
        {"op":"removexattr","path":"/d","name":"user.b",OTHER} => {"error":"EPERM"}
        {"op":"setattr","path":"/d","mode":"777"} => {"ok":true}
        {"op":"removexattr","path":"/d","name":"user.a",OTHER} => {"ok":true}
        {"op":"create","path":"/f","mode":"1666"} => {"ok":true}
        {"op":"setxattr","path":"/f","name":"user.a","value":"1",OTHER} => {"ok":true}"#;
    let other_caller = r#""caller":{"uid":54321,"gid":54321,"groups":[]}"#;
    run_script(&mut cluster.start_batch_client(), &script.replace("OTHER", other_caller));
}

#[test]
fn commands_behave_like_their_shell_counterparts() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    for command in [
        "mkdir -p /a/b --shard 1",
        "create /a/b/f /a/g",
        "ln /a/b/f /hard",
        "ln -s a/b /soft",
        "mv /a/g /soft/g",
        "touch /hard /new",
        "chmod 600 /soft/f",
        "truncate 99 /hard",
        "mknod /a/fifo fifo",
        "setxattr user.key value /hard",
    ] {
        cluster.run(&format!("fs {command}"));
    }
    let [uid, gid] = [geteuid().as_raw(), getegid().as_raw()].map(|id| id.to_string());
    cluster.run(&format!("fs chown {uid}:{gid} /hard"));
    run_command(cluster.build_command("fs create").arg(OsStr::from_bytes(b"/a/b/\xff\n")), 0);
    assert_eq!(cluster.run("fs ls /soft"), "f\ng\n\\xff\\n\n");
    assert_eq!(
        Vec::from_iter(cluster.run("fs ls -l /hard").split_whitespace()),
        ["-0600", "2", &uid, &gid, "99", "s1", "/hard"]
    );
    assert_eq!(cluster.run("fs readlink /soft"), "a/b\n");
    assert_eq!(cluster.run("fs getxattr user.key /soft/../b/./f"), "value\n");
    assert_eq!(cluster.run("fsck"), "clean: 3 directories, 6 files, 9 entries\n");

    cluster.run("fs ln -s /loop /loop");
    for (command, errno) in [
        ("stat /missing", "ENOENT"),
        ("stat /hard/", "ENOTDIR"),
        ("stat -L /loop", "ELOOP"),
        ("mkdir /", "EEXIST"),
        ("mkdir -p /hard", "EEXIST"),
        ("rm /a", "EISDIR"),
        ("rm /hard/", "ENOTDIR"),
        ("rm -r /", "EINVAL"),
        ("rmdir /a", "ENOTEMPTY"),
        ("mv /a /a/b/c", "EINVAL"),
        ("mv -n /new /hard", "EEXIST"),
        ("mv /new /other/", "ENOTDIR"),
    ] {
        cluster.assert_fails(&format!("fs {command}"), 1, errno);
    }
    cluster.assert_fails("fs mkdir /c --shard 2", 2, "expected 0 to 1");
    cluster.run("fs rm -r /soft /a /hard /new /loop");
    assert_eq!(cluster.run("fsck"), "clean: 1 directories, 0 files, 0 entries\n");
}

#[test]
fn batch_answers_every_line_and_continues_after_invalid_ones() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let batch = &mut cluster.start_batch_client();
    let oversized = "x".repeat(3 << 20);
    write!(
        batch.child.stdin.as_mut().unwrap(),
        "\u{feff}{{\"op\":\"fsync\"}}\r\n\r\n{{\n{oversized}\n"
    )
    .unwrap();
    assert_eq!(batch.receive_json(), json!({"ok": true}));
    for expected in ["line 3: expected a JSON object", "line 4: expected at most"] {
        assert!(batch.receive_json()["message"].as_str().unwrap().starts_with(expected));
    }
    run_script(
        batch,
        r#"
        {"op":"mkdir","path":"/a","shard":1}      => {"ok":true,"id":"4503599627370497","saved":true}
        {"op":"watch","path":"/a"}                => {"handle":1}
        {"op":"create","path":"/a/f","durability":"async"} => {"id":"4503599627370498","saved":false}
        {"op":"events","handle":1,"timeout_ms":50000} => {"events":[{"event":"set","name":"f","id":"4503599627370498","kind":"file"}]}
        {"op":"events","handle":1}                => {"events":[]}
        {"op":"rename","path":"/a/f","to":[255]}  => {"ok":true,"saved":true}
        {"op":"stat","path":"/a/f"}               => {"ok":false,"error":"ENOENT"}
        {"op":"readdir","path":"/"}               => {"names":["a",[255]]}
        {"op":"setattr","path":[255],"mode":"0604","mtime_ns":"-5"} => {"saved":true}
        {"op":"open","path":[255]}                => {"handle":2}
        {"op":"unlink","path":[255]}              => {"saved":true}
        {"op":"fstat","handle":2}                 => {"link_count":0,"mode":"0604","mtime_ns":-5}
        {"op":"close","handle":2}                 => {"ok":true}
        {"op":"close","handle":2}                 => {"error":"EBADF"}
        {"op":"create","path":"/b","mode":644}    => {"error":"EINVAL"}
        {"op":"statfs"}                           => {"inode_count":2}
        {"op":"mkdir","path":"/b","shard":65535}  => {"error":"EINVAL"}
        {"op":"create","path":"/a/f","caller":{"uid":54321,"gid":54321,"groups":[]}} => {"error":"EACCES"}
    "#,
    );
}

#[test]
fn mutation_whose_path_resolution_times_out_has_a_known_outcome() {
    let cluster = TestCluster::start("--shards 1 --replicas 1 --disk simulated");
    cluster.run("fs mkdir /a");
    let batch = &mut BackgroundProcess::spawn(
        &mut cluster.build_command("fs --timeout 2 --no-leases batch"),
    );
    let is_connected = || batch.call(json!({"op": "stat", "path": "/a"}))["ok"] == true;
    wait_until("the client is connected", is_connected);
    cluster.run("fault pause --shard 0 --replica all");
    run_script(
        batch,
        r#"
        {"op":"create","path":"/a/f"}             => {"error":"EAGAIN"}
        {"op":"setattr","path":"/a","mode":"700"} => {"error":"EAGAIN"}
        {"op":"fsync"}                            => {"ok":true}
    "#,
    );
    cluster.run("fault resume --shard 0 --replica all");
    assert_eq!(cluster.run("fs ls /a"), "");
}

#[test]
fn provisional_mutations_are_replayed_or_named_by_fsync() {
    let cluster = TestCluster::start("--shards 1 --replicas 1 --disk simulated");
    let [replayed, conflicting] = &mut [(); 2].map(|()| cluster.start_batch_client());
    run_script(replayed, r#"{"op":"mkdir","path":"/a"} => {"saved":true}"#);
    run_script(conflicting, r#"{"op":"mkdir","path":"/b"} => {"saved":true}"#);
    cluster.run("fault stall-flush --shard 0 --replica all");
    run_script(
        replayed,
        r#"
        {"op":"mkdir","path":"/a/d","durability":"async"}    => {"saved":false}
        {"op":"create","path":"/a/d/f","durability":"async"} => {"saved":false}
    "#,
    );
    run_script(
        conflicting,
        r#"
        {"op":"create","path":"/b/first","durability":"async"}  => {"saved":false}
        {"op":"create","path":"/b/second","durability":"async"} => {"saved":false}
    "#,
    );
    common::send_signal(conflicting.child.id().into(), Signal::STOP);
    cluster.run("fault power-off --shard 0 --replica all --strategy lose-all");
    cluster.run("fault power-on --shard 0 --replica all");
    cluster.run("fs create /b/first");
    common::send_signal(conflicting.child.id().into(), Signal::CONT);

    run_script(replayed, r#"{"op":"fsync"} => {"ok":true}"#);
    let reply = conflicting.call(json!({"op": "fsync"}));
    let unsaved = reply["unsaved"].as_array().unwrap().iter();
    let outcomes =
        Value::from_iter(unsaved.map(|unsaved| json!([unsaved["name"], unsaved["outcome"]])));
    assert_eq!(outcomes, json!([["first", "lost"], ["second", "lost"]]));
    assert_eq!(
        [cluster.list_names("/a/d"), cluster.list_names("/b")],
        [json!(["f"]), json!(["first"])]
    );
}

#[test]
fn async_path_sees_changes_that_follow_an_unconfirmed_mkdir() {
    let cluster = TestCluster::start("--shards 1 --replicas 3 --disk simulated");
    let [session, other] = &mut [(); 2].map(|()| cluster.start_batch_client());
    let caller = json!({"uid": 1000, "gid": 1000, "groups": []});
    for (parent, change, expected_error) in [
        ("/a", json!({"op": "rename", "path": "/a/run", "to": "/a/archive"}), "ENOENT"),
        ("/b", json!({"op": "setattr", "path": "/b", "mode": "700"}), "EACCES"),
    ] {
        assert_eq!(session.call(json!({"op": "mkdir", "path": parent, "mode": "777"}))["ok"], true);
        let mut call_async = |operation: &str, suffix: &str| {
            let path = format!("{parent}/{suffix}");
            session.call(
                json!({"op": operation, "path": path, "durability": "async", "caller": caller}),
            )
        };
        cluster.run("fault stall-flush --shard 0 --replica all");
        assert_eq!(call_async("mkdir", "run")["saved"], false);
        assert_eq!(call_async("create", "run/first")["saved"], false);
        cluster.run("fault drop mkdir-reply --shard 0 --replica leader");
        cluster.run("fault resume-flush --shard 0 --replica all");
        assert_eq!(other.call(change)["ok"], true);
        assert_eq!(call_async("create", "run/second")["error"], expected_error);
    }
}

#[test]
fn notices_follow_the_order_of_calls_although_a_decision_is_lost() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    let [writer, watcher] = &mut [(); 2].map(|()| cluster.start_batch_client());
    cluster.run("fs mkdir -p /source/data --shard 1");
    let handle = watcher.call(json!({"op": "watch", "path": "/"}))["handle"].clone();
    cluster.run("fault drop decision --shard 1 --replica leader");
    run_script(
        writer,
        r#"
        {"op":"rename","path":"/source/data","to":"/data"} => {"saved":true}
        {"op":"create","path":"/done"}                     => {"saved":true}
    "#,
    );
    let mut names = Vec::new();
    while names.len() < 2 {
        let reply = watcher.call(json!({"op": "events", "handle": handle, "timeout_ms": 30_000}));
        let events = reply["events"].as_array().unwrap();
        assert!(!events.is_empty(), "no notice follows {names:?}");
        names.extend(events.iter().map(|event| event["name"].clone()));
    }
    assert_eq!(names, ["data", "done"]);
}

#[test]
fn bench_runs_every_operation_and_fsck_raises_no_false_alarm_meanwhile() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    for options in
        ["--interface client", "--interface driver --async", "--interface batch --outstanding 2"]
    {
        let command = format!("bench --json --count 100 --directories 3 {options}");
        std::thread::scope(|scope| {
            let benchmark = scope.spawn(|| cluster.run(&command));
            while !benchmark.is_finished() {
                let output = cluster.build_command("fsck --timeout 0.001").output().unwrap();
                assert_ne!(output.status.code(), Some(1), "{output:?}");
            }
            assert_eq!(benchmark.join().unwrap().lines().count(), 20);
        });
    }
    assert_eq!(cluster.run("fsck"), "clean: 1 directories, 0 files, 0 entries\n");
}

#[tokio::test]
async fn rust_client_closes_dropped_files_and_survives_oversized_arguments() -> Result<(), Error> {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let client = Client::connect(cluster.path()).unwrap();
    let result =
        client.setxattr(InodeId::ROOT, "user.key", vec![0; 1 << 20], XattrMode::Create).await;
    assert!(matches!(result, Err(Error::Errno(Errno::E2BIG))));

    // Spawning proves that the futures are `Send`.
    let (client, file) = tokio::spawn(async move {
        client.create_directories("/a/b", 0o755, None).await?;
        client.create_file("/a/b/f", 0o644).await?;
        let file =
            client.open(client.stat_path("/a/b/f", FinalSymlink::Follow).await?.id, 4).await?;
        client.remove_tree("/a").await.map(|()| (client, file.value))
    })
    .await
    .unwrap()?;
    assert_eq!(client.getattr(file.inode()).await?.link_count, 0);
    drop((client, file));
    wait_until("the file is reclaimed", || {
        cluster.run("fs statfs").contains(r#""inode_count":1,"#)
    });
    Ok(())
}

#[tokio::test]
async fn rust_client_recovers_from_a_restart_and_an_eviction() -> Result<(), Error> {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let client = Client::connect(cluster.path()).unwrap();
    let mut watcher = client.watch(InodeId::ROOT).await?;
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(watcher.receive_event().await?, WatchEvent::Gap);

    cluster.run(&format!("cluster evict --client {}", client.session_id()));
    assert!(matches!(client.create_file("/f", 0o644).await, Err(Error::Failed(Failure::Evicted))));
    let client = client.open_session();
    client.create_file("/hidden", 0o644).await?;
    // SECURITY-4.
    assert_eq!(watcher.receive_event().await?, WatchEvent::Ended(Failure::Evicted));
    let mut watcher = client.watch(InodeId::ROOT).await?;
    let file = client.create_file("/f", 0o644).await?.value;
    let event = watcher.receive_event().await?;
    assert!(matches!(event, WatchEvent::Changed(notice) if notice.child.unwrap().id == file.id));
    Ok(())
}

/// OTHER-20.
#[test]
fn started_call_executes_after_its_future_and_its_session_are_dropped() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let client = Client::connect(cluster.path()).unwrap();
    let name = flushline_client::Name::new("f").unwrap();
    futures_util::FutureExt::now_or_never(client.open_session().create(InodeId::ROOT, name, 0o644));
    common::wait_until("the file exists", || cluster.list_names("/") == json!(["f"]));
}

/// HANG-35.
#[tokio::test]
async fn new_session_of_a_stopped_client_reads_the_token_again() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let token_path = cluster.path().join("client.token");
    let token = std::fs::read(&token_path).unwrap();
    std::fs::write(&token_path, "0".repeat(64)).unwrap();
    let client = Client::connect(cluster.path()).unwrap();
    assert!(matches!(client.getattr(InodeId::ROOT).await, Err(Error::Stopped(_))));
    std::fs::write(&token_path, token).unwrap();
    client.open_session().create_file("/f", 0o644).await.unwrap();
}

#[test]
fn wrong_token_and_stopped_cluster_give_clear_errors() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let token_path = cluster.path().join("client.token");
    std::fs::write(token_path, "0".repeat(64)).unwrap();
    cluster.assert_fails("fs ls", 1, "rejected");
    cluster.run("cluster down");
    cluster.assert_fails("fs create /f --timeout 0.2", 1, "EAGAIN: not executed");
}

#[test]
fn fsck_repairs_every_replica_and_reports_damage_without_a_good_copy() {
    use std::os::unix::fs::FileExt;

    let cluster = TestCluster::start("--shards 1");
    let mut client = cluster.start_batch_client();
    // These exceed one checkpoint, whose first table holds the offsets below.
    for index in 0..1100 {
        let (path, target) = (format!("/{index}"), "x".repeat(4000));
        client
            .call(json!({"op": "symlink", "path": path, "target": target, "durability": "async"}));
    }
    client.call(json!({"op": "fsync"}));
    let clean = "clean: 1 directories, 1100 files, 1100 entries\n";
    assert_eq!(cluster.run("fsck"), clean);
    let damage_tables = |offsets_kib: [u64; 3]| {
        cluster.run("cluster down");
        for (index, offset_kib) in offsets_kib.into_iter().enumerate() {
            let path = cluster.path().join(format!("disks/s0r{index}.disk"));
            let disk = std::fs::File::options().write(true).open(path).unwrap();
            disk.write_all_at(b"damage", (64 << 20) + (offset_kib << 10)).unwrap();
        }
        cluster.run("cluster up");
    };

    damage_tables([500, 800, 1100]);
    assert!(cluster.run("fsck").ends_with(clean));
    for index in 0..3 {
        assert_eq!(cluster.get_replica_status(0, index)["integrity"]["repaired_count"], 1);
    }

    damage_tables([1400; 3]);
    let output = cluster.build_command("fsck --timeout 1").output().unwrap();
    let is_reported = String::from_utf8_lossy(&output.stdout).contains("s0r2 has 1 damaged key");
    assert!(is_reported && output.status.code() == Some(1), "{output:?}");
    let replacement = "cluster replace-replica --shard 0 --replica 1 --timeout 3";
    cluster.assert_fails(replacement, 4, "s0r1 keeps its data");
}

#[test]
fn cached_paths_show_every_change_of_another_client() {
    let cluster = TestCluster::start("--shards 3 --replicas 1");
    let mut batch = cluster.start_batch_client();
    let stat =
        json!({"op": "stat", "path": "/a/b/link/f", "caller": {"uid": 7, "gid": 7, "groups": []}});
    let root = json!({"uid": 0, "gid": 0, "groups": []});
    let mut other = cluster.start_batch_client();
    cluster.run("fs mkdir -p /a/b/new/../../c/./d/");
    for (mut change, expected_error) in [
        (json!({"op": "symlink", "path": "/a/b/link", "target": "../c/d"}), json!("ENOENT")),
        (json!({"op": "create", "path": "/a/c/d/f"}), Value::Null),
        (json!({"op": "rename", "path": "/a/c", "to": "/moved"}), json!("ENOENT")),
        (json!({"op": "rename", "path": "/moved", "to": "/a/c"}), Value::Null),
        (json!({"op": "setattr", "path": "/a/c", "mode": "700"}), json!("EACCES")),
        (json!({"op": "setattr", "path": "/a/c", "uid": 7}), Value::Null),
        (json!({"op": "rename", "path": "/a/c/d/f", "to": "/a/b/link"}), json!("ENOTDIR")),
    ] {
        change["caller"] = root.clone();
        assert_eq!(other.call(change.clone())["ok"], true, "{change}");
        assert_eq!(batch.call(stat.clone())["error"], expected_error, "after {change}");
    }
}

#[test]
fn concurrent_batch_overlaps_independent_requests_and_orders_the_others() {
    let cluster = TestCluster::start("--shards 2 --replicas 1 --disk simulated");
    cluster.run("fs mkdir /stalled --shard 1");
    cluster.run("fault stall-flush --shard 1 --replica all");
    let mut batch =
        BackgroundProcess::spawn(&mut cluster.build_command("fs batch --concurrency 8"));
    for request in [
        json!({"op": "create", "path": "/stalled/f"}),
        json!({"op": "mkdir", "path": "/a", "shard": 0}),
        json!({"op": "create", "path": "/a/f"}),
        json!({"op": "rename", "path": "/a/f", "to": "/a/g"}),
        json!({"op": "readdir", "path": "/stalled"}),
        json!({"op": "invalid"}),
    ] {
        batch.send_json(request);
    }
    wait_until("the later requests have executed", || cluster.list_names("/a") == json!(["g"]));
    cluster.run("fault resume-flush --shard 1 --replica all");
    let replies = [(); 6].map(|()| batch.receive_json());
    assert!(replies[..4].iter().all(|reply| reply["saved"] == true), "{replies:?}");
    assert_eq!([&replies[4]["names"], &replies[5]["error"]], [&json!(["f"]), &json!("EINVAL")]);
    cluster.assert_fails("fs batch --concurrency 0", 2, "1..=1024");
}

#[test]
fn striped_directory_works_through_commands_batch_bench_and_fsck() {
    let cluster = TestCluster::start("--shards 3 --replicas 1");
    cluster.run("fs mkdir -p --stripes 3 /runs/s /runs/s");
    cluster.run("fs create /runs/s/a /runs/s/b /runs/s/c");
    cluster.run("fs mkdir /runs/s/d");
    cluster.run("fs mv /runs/s/a /runs/s/d/../e");
    assert_eq!(cluster.run("fs ls /runs/s"), "b\nc\nd\ne\n");
    assert_eq!(cluster.run("fsck"), "clean: 4 directories, 3 files, 6 entries\n");
    cluster.assert_fails("fs mkdir -p --stripes 2 /runs/s", 2, "its stripe count is 3, not 2");
    cluster.assert_fails("fs mkdir --stripes 0 /t", 2, "expected 1 to 3");
    cluster.assert_fails("fs mkdir --stripes 3 --shard 1 /t", 2, "expected 1 to 2");
    let script = r#"
        {"op":"stat","path":"/runs"} => {"stripes":1}
        {"op":"stat","path":"/runs/s"} => {"stripes":3,"size":4,"link_count":3,"device":0}
        {"op":"setattr","path":"/runs/s","mode":"700","mtime_ns":5} => {"ok":true}
        {"op":"stat","path":"/runs/s/b","caller":{"uid":54321,"gid":1,"groups":[]}} => {"error":"EACCES"}
        {"op":"mkdir","path":"/t","stripes":4} => {"error":"EINVAL"}
        {"op":"mkdir","path":"/t","stripes":2,"shard":1} => {"ok":true}
        {"op":"stat","path":"/t"} => {"stripes":2,"shard":1}
    "#;
    run_script(&mut BackgroundProcess::spawn(&mut cluster.build_command("fs batch")), script);
    cluster.run("bench --stripes 3 --count 200");
    cluster.run("bench list --stripes 3 --count 1500");
    cluster.run("fs rm -r /runs /t");
    assert_eq!(cluster.run("fsck"), "clean: 1 directories, 0 files, 0 entries\n");
}
