//! `import` and `export`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt::Write as _;
use std::fs::{self, File, FileTimes, Permissions};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use flushline_client::{Client, Credentials, FinalSymlink, InodeId, Name, XattrMode};
use flushline_transfer::{
    EntryContent, ImportProgress, Source, TransferError, export_tree, import_tree,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::common::{TestCluster, run_command, send_signal, wait_until};

const OWNER_AND_TIMES: &str = r#""uid":7,"gid":8,"atime":"1.000000002","mtime":"-3.000000004""#;

fn format_record(path: &str, kind: &str, mode: &str, suffix: &str) -> String {
    let fields = OWNER_AND_TIMES
        .replace(r#""atime"#, if kind == "file" { r#""size":9,"atime"# } else { r#""atime"# });
    format!("{{\"path\":\"{path}\",\"kind\":\"{kind}\",\"mode\":\"{mode}\",{fields}{suffix}}}\n")
}

/// Returns read-only directories of 100 files and one hard link each, in the order of `export`.
fn build_listing(directory_count: u32) -> String {
    let mut listing = format_record(".", "directory", "555", "");
    for directory in 0..directory_count {
        listing += &format_record(&format!("d{directory:04}"), "directory", "2555", "");
        listing.extend(
            (0..100).map(|file| {
                format_record(&format!("d{directory:04}/f{file:02}"), "file", "4444", "")
            }),
        );
        writeln!(
            listing,
            r#"{{"path":"d{directory:04}/link","kind":"hardlink","target":"d0000/f00"}}"#
        )
        .unwrap();
    }
    listing
}

fn store_listing(cluster: &TestCluster, listing: &str) -> String {
    let path = cluster.path().join("listing.jsonl");
    fs::write(&path, listing).unwrap();
    path.display().to_string()
}

/// Returns the export without the keys that mark its ends, as release 0.2.0 printed it.
fn export_listing(cluster: &TestCluster, path: &str) -> String {
    let export = cluster.run(&format!("export {path}")).replacen(r#","first":true"#, "", 1);
    let suffix = format!(",\"count\":{},\"last\":true}}\n", export.lines().count());
    export.strip_suffix(&suffix).unwrap().to_owned() + "}\n"
}

fn import_as_user(
    cluster: &TestCluster,
    uid: u32,
    source: &str,
    path: &str,
) -> Result<ImportProgress, TransferError> {
    let caller = Credentials { uid, gid: 8, groups: Vec::new() };
    let client = Client::connect(cluster.path()).unwrap().with_caller(caller);
    let import = import_tree(&client, Source::open(source.as_ref())?, path.as_ref(), drop);
    tokio::runtime::Runtime::new().unwrap().block_on(import)
}

#[test]
fn export_gives_the_imported_listing() {
    let cluster = TestCluster::start("--shards 3 --replicas 1");
    let large_xattr = format!(r#","xattrs":[["user.large","{}"]]"#, "x".repeat(16_000));
    let mut listing =
        build_listing(20) + &format_record("e", "directory", "1777", r#","stripes":3"#);
    for index in 0..30 {
        listing += &format_record(&format!("e/{index:02}"), "directory", "700", &large_xattr);
        listing += &format_record(&format!("e/{index:02}/d"), "directory", "0", "");
    }
    listing += &format_record("e/device", "block-device", "660", r#","device":2049"#);
    listing += &format_record(
        "e/symlink",
        "symlink",
        "777",
        r#","target":[255],"xattrs":[["trusted.a",""]]"#,
    );
    let source = store_listing(&cluster, &listing);
    cluster.run(&format!("import {source} /a"));
    assert_eq!(export_listing(&cluster, "/a"), listing);
    cluster.run("fsck");
    cluster.assert_fails(&format!("import {source} /a"), 1, "is not empty");

    let file = format_record("a", "file", "644", "");
    for (index, (listing, expected)) in [
        (file.repeat(2), "this path twice"),
        (file.clone() + &format_record("a/b", "file", "644", ""), "\"a\": "),
        (file + r#"{"path":"b","kind":"hardlink","target":"c"}"#, "its target"),
    ]
    .iter()
    .enumerate()
    {
        cluster.assert_fails(
            &format!("import {} /{index}", store_listing(&cluster, listing)),
            2,
            expected,
        );
    }
}

#[test]
fn directory_tree_keeps_its_attributes_and_links() {
    let (cluster, tree) =
        (TestCluster::start("--shards 2 --replicas 1"), tempfile::tempdir().unwrap());
    let locate = |path: &str| tree.path().join(path);
    fs::create_dir(locate("d")).unwrap();
    let file = File::create(locate("d/file")).unwrap();
    file.set_len(1 << 33).unwrap();
    let has_xattrs =
        rustix::fs::fsetxattr(&file, "user.a", b"b", rustix::fs::XattrFlags::empty()).is_ok();
    file.set_permissions(Permissions::from_mode(0o4751)).unwrap();
    fs::hard_link(locate("d/file"), tree.path().join(OsStr::from_bytes(b"\xff"))).unwrap();
    symlink("..", locate("d/parent")).unwrap();
    let times = FileTimes::new().set_modified(UNIX_EPOCH + Duration::new(5, 6));
    File::open(locate("d")).unwrap().set_times(times).unwrap();

    cluster.run(&format!("import {} /a", tree.path().display()));
    let listing = export_listing(&cluster, "/a");
    let records = listing.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let records = BTreeMap::from_iter(
        records.map(|record| (record["path"].to_string().replace('"', ""), record)),
    );
    assert_eq!(records.len(), 5);
    assert_eq!(records["d"]["mtime"], "5.000000006");
    assert_eq!(
        [&records["d/file"]["mode"], &records["d/file"]["size"]],
        [&json!("4751"), &json!(1u64 << 33)]
    );
    assert_eq!(records["d/file"]["xattrs"] == json!([["user.a", "b"]]), has_xattrs);
    assert_eq!(records["d/parent"]["target"], "..");
    assert_eq!(records["[255]"], json!({"path": [255], "kind": "hardlink", "target": "d/file"}));
}

#[test]
fn killed_import_resumes_after_a_power_loss() {
    let (cluster, listing) =
        (TestCluster::start("--shards 2 --disk simulated"), build_listing(100));
    let start_import =
        || cluster.build_command("import - /a").stdin(Stdio::piped()).spawn().unwrap();
    let (head, tail) = listing.as_bytes().split_at(listing.len() / 2);
    let mut import = start_import();
    import.stdin.as_ref().unwrap().write_all(head).unwrap();
    wait_until("the import has begun", || {
        cluster.build_command("fs stat /a/d0001/f00").output().unwrap().status.success()
    });
    import.kill().and_then(|()| import.wait()).unwrap();
    cluster.assert_fails(
        &format!("import {} /a", store_listing(&cluster, &listing)),
        1,
        "unfinished import",
    );

    let mut import = start_import();
    import.stdin.as_ref().unwrap().write_all(head).unwrap();
    cluster.run("fault power-off --shard 1 --replica all --strategy lose-all");
    cluster.run("fault power-on --shard 1 --replica all");
    import.stdin.take().unwrap().write_all(tail).unwrap();
    assert!(import.wait().unwrap().success());
    assert!(export_listing(&cluster, "/a") == listing);
    cluster.run("fsck");
}

#[test]
fn corrected_listing_resumes_although_its_lines_have_moved() {
    let (cluster, listing) = (TestCluster::start("--shards 2 --replicas 1"), build_listing(50));
    let invalid = listing.replace(&format_record("d0000/f01", "file", "4444", ""), "")
        + r#"{"path":"link","kind":"hardlink","target":"missing"}"#;
    cluster.assert_fails(
        &format!("import {} /a", store_listing(&cluster, &invalid)),
        2,
        "its target",
    );
    let summary = cluster.run(&format!("import {} /a", store_listing(&cluster, &listing)));
    assert!(summary.contains("in an earlier attempt"), "{summary}");
    assert!(export_listing(&cluster, "/a") == listing);
}

#[test]
fn unfinished_import_is_closed_to_other_users() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let listing = format_record(".", "directory", "750", "")
        + &format_record("secret", "file", "644", "")
        + r#"{"path":"link","kind":"hardlink","target":"missing"}"#;
    let source = store_listing(&cluster, &listing);
    cluster.run("fs mkdir /existing");
    for path in ["/existing", "/new"] {
        cluster.assert_fails(&format!("import {source} {path}"), 2, "its target");
        let listing = cluster.run(&format!("export {path}"));
        let expected_start = r#"{"path":".","kind":"directory","mode":"700""#;
        assert!(listing.starts_with(expected_start) && listing.contains("secret"), "{listing}");
    }
}

#[test]
fn user_imports_own_read_only_directories_but_no_foreign_files() {
    let (cluster, listing) = (TestCluster::start("--shards 2 --replicas 1"), build_listing(3));
    let source = store_listing(&cluster, &listing);
    let import_as = |uid, path| import_as_user(&cluster, uid, &source, path);
    assert_eq!(import_as(7, "/a").unwrap().saved_count, 307);
    assert_eq!(export_listing(&cluster, "/a"), listing);
    assert!(import_as(6, "/b").unwrap_err().to_string().contains("only root"));
}

/// LOSS-14.
#[test]
fn resumed_import_creates_the_missing_files_below_its_checkpoint() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let [root, directory] = [".", "d"].map(|path| format_record(path, "directory", "755", ""));
    let [counted, uncounted] = ["d/a", "d/b"].map(|path| format_record(path, "file", "644", ""));
    let listing = format!("{root}{directory}{counted}{uncounted}");
    let source = store_listing(&cluster, &listing);
    // This attempt leaves only the marker, as if somebody had removed its entries.
    import_as_user(&cluster, 6, &source, "/a").unwrap_err();
    let client = Client::connect(cluster.path()).unwrap().with_caller(Credentials::default());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let id = client.resolve_path("/a", FinalSymlink::Follow).await.unwrap().id;
        let name = "user.flushline.import";
        let mut marker: Value =
            serde_json::from_slice(&client.getxattr(id, name).await.unwrap()).unwrap();
        marker["saved_count"] = json!(3);
        client.setxattr(id, name, marker.to_string(), XattrMode::Replace).await.unwrap();
    });
    assert_eq!(import_as_user(&cluster, 0, &source, "/a").unwrap().existing_count, 0);
    assert_eq!(export_listing(&cluster, "/a"), listing);
}

/// WRONG-30.
#[test]
fn only_one_of_two_concurrent_imports_fills_the_destination() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let sources = ["first", "second"].map(|name| {
        let path = cluster.path().join(name);
        fs::write(&path, format_record(name, "file", "644", "")).unwrap();
        (name, path)
    });
    for index in 0..30 {
        let imports = sources.each_ref().map(|(name, path)| {
            let mut command = cluster.build_command(&format!("import {} /{index}", path.display()));
            (*name, command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
        });
        let finished_names = Vec::from_iter(
            imports
                .into_iter()
                .filter_map(|(name, mut import)| import.wait().unwrap().success().then_some(name)),
        );
        assert_eq!(finished_names.len(), 1);
        assert_eq!(cluster.list_names(&format!("/{index}")), json!(finished_names));
    }
}

/// WRONG-26.
#[test]
fn piped_import_resumes_only_with_the_same_listing() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let build_listing = |mode| {
        String::from_iter((0..3000).map(|index| {
            format!("{{\"path\":\"d/f{index}\",\"kind\":\"file\",\"mode\":\"{mode}\"}}\n")
        }))
    };
    let import_listing = |listing: String, expected_code| {
        let input = File::open(store_listing(&cluster, &listing)).unwrap();
        run_command(cluster.build_command("import - /a").stdin(input), expected_code)
    };
    import_listing(
        build_listing(666) + r#"{"path":"link","kind":"hardlink","target":"missing"}"#,
        2,
    );
    assert!(import_listing(build_listing(600), 1).contains("unfinished import"));
    assert!(import_listing(build_listing(666), 0).contains("in an earlier attempt"));
}

#[test]
fn truncated_export_is_refused_and_a_complete_one_resumes() {
    let (cluster, listing) = (TestCluster::start("--shards 2 --replicas 1"), build_listing(30));
    cluster.run(&format!("import {} /a", store_listing(&cluster, &listing)));
    let export = cluster.run("export /a");
    let truncated = String::from_iter(export.split_inclusive('\n').take(3000));
    let command = format!("import {} /b", store_listing(&cluster, &truncated));
    cluster.assert_fails(&command, 2, "the export is incomplete");
    cluster.run(&format!("import {} /b", store_listing(&cluster, &export)));
    assert!(export_listing(&cluster, "/b") == listing);
}

#[test]
fn listing_may_have_any_order_and_lack_ancestors() {
    let (cluster, listing) = (TestCluster::start("--shards 2 --replicas 1"), build_listing(30));
    let mut lines = Vec::from_iter(listing.split_inclusive('\n'));
    flushline_random::Random::new(1).shuffle(&mut lines);
    cluster.run(&format!("import {} /a", store_listing(&cluster, &lines.concat())));
    assert!(export_listing(&cluster, "/a") == listing);

    let [file, directory] = [("w/x/y/z", "file"), ("w/x", "directory")]
        .map(|(path, kind)| format_record(path, kind, "700", ""));
    cluster.run(&format!("import {} /b", store_listing(&cluster, &format!("{file}{directory}"))));
    let export = export_listing(&cluster, "/b");
    assert!(
        export.lines().count() == 5 && export.contains(&directory) && export.ends_with(&file),
        "{export}"
    );
}

fn run_script(directory: &Path, script: &str) {
    run_command(Command::new("bash").args(["-ec", script]).current_dir(directory), 0);
}

/// Runs an import that must finish with omissions, and returns their sorted paths.
fn list_omissions(command: &mut Command) -> Vec<String> {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(5), "{output:?}");
    let lines = str::from_utf8(&output.stderr).unwrap().lines();
    let paths = lines.filter_map(|line| line.strip_prefix("omitted \"")?.split('"').next());
    let mut paths = Vec::from_iter(paths.map(str::to_owned));
    paths.sort();
    paths
}

#[test]
fn output_of_find_imports_like_its_tree() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    run_script(
        cluster.path(),
        r"mkdir -p 'tree/a b|c/d'; cd tree; truncate -s 7 f $'\xff,\t1'; ln f 'a b|c/d/link'; ln f g
        ln -s ../t s; mkfifo p; chmod 6745 f; chmod 1770 'a b|c'; find . -exec touch -hd @5.25 {} +",
    );
    let export_without_atime = |path: &str| {
        Vec::from_iter(export_listing(&cluster, path).lines().map(|line| {
            let mut record: Value = line.parse().unwrap();
            record["atime"].take();
            record
        }))
    };
    cluster.run(&format!("import {}/tree /tree", cluster.path().display()));
    for (index, (format, filter)) in [
        (r"%y %m %U %G %s %A@ %T@ %D %i %n %P\0%l\0", "cat"),
        (r"%P|%i|%M|%U|%G|%s|%C@|%T@|%l\n", r"sed '1s/^/\xef\xbb\xbf/; s/$/\r/'"),
        (r"%i\t%y\t%#m\t%U\t%G\t%s\t%T@\t%P\t%l\n", "cat"),
    ]
    .into_iter()
    .enumerate()
    {
        run_script(
            cluster.path(),
            &format!("find tree -depth -printf '{format}' | {filter} > found"),
        );
        let mut command =
            cluster.build_command(&format!("import {}/found /{index}", cluster.path().display()));
        run_command(command.args(["--format", format]), 0);
        assert_eq!(
            export_without_atime(&format!("/{index}")),
            export_without_atime("/tree"),
            "{format}"
        );
    }

    let source =
        store_listing(&cluster, "f 9 1 old \nf 9 2 new \nl 3 1 a b c\nl 4 1 e \nc 5 0 device \n");
    cluster.assert_fails(&format!("import {source} /reused"), 2, "--format");
    let mut command = cluster.build_command(&format!("import {source} /reused"));
    assert_eq!(list_omissions(command.args(["--format", "%y %i %s %p %l"])), ["a", "device", "e"]);
    assert_eq!(export_listing(&cluster, "/reused").matches(r#""file""#).count(), 2);
    store_listing(&cluster, "f 1 0 a \rf 2 0 b \r");
    run_command(&mut command, 2);
}

#[test]
fn entries_beyond_the_limits_are_omitted_but_directories_keep_their_entries() {
    let (cluster, long_name) = (TestCluster::start("--shards 1 --replicas 1"), "z".repeat(256));
    let listing = json!([
        {"path": "acl", "kind": "directory", "mode": "775", "xattrs": [["system.posix_acl_access", ""]]},
        {"path": "acl/kept", "kind": "file"},
        {"path": "future", "kind": "file", "atime": "15032385535"},
        {"path": "large", "kind": "file", "xattrs": [["user.a", "x".repeat(20_000)]]},
        {"path": "link", "kind": "hardlink", "target": "future"},
        {"path": long_name, "kind": "file"},
    ]);
    let source = store_listing(&cluster, &listing.to_string());
    let omissions = list_omissions(&mut cluster.build_command(&format!("import {source} /a")));
    assert_eq!(omissions, ["acl", "future", "large", "link", &long_name]);
    let export = export_listing(&cluster, "/a");
    assert_eq!(export.lines().count(), 3);
    assert!(
        export.contains(r#""acl","kind":"directory","mode":"700""#) && export.contains("acl/kept")
    );
    assert_eq!(cluster.run("fs listxattr /a"), "");
}

#[test]
fn entry_that_changed_its_kind_between_attempts_is_omitted() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    let build_records = |records: &[(&str, &str)], target| {
        let records = records.iter().map(|(path, kind)| format_record(path, kind, "700", ""));
        String::from_iter(records)
            + &json!({"path": "link", "kind": "hardlink", "target": target}).to_string()
    };
    let first = build_records(&[("a", "file"), ("b", "fifo")], "missing");
    let command = format!("import {} /a", store_listing(&cluster, &first));
    cluster.assert_fails(&command, 2, "its target");
    let second =
        [("a", "directory"), ("a/d", "directory"), ("a/d/f", "file"), ("b", "file"), ("c", "file")];
    store_listing(&cluster, &build_records(&second, "b"));
    assert_eq!(
        list_omissions(&mut cluster.build_command(&command)),
        ["a", "a/d", "a/d/f", "b", "link"]
    );
    assert_eq!(cluster.run("fs ls /a"), "a\nb\nc\n");
}

#[test]
fn changing_tree_with_a_long_path_imports_at_the_first_attempt() {
    let cluster = TestCluster::start("--shards 2 --replicas 1");
    run_script(
        cluster.path(),
        "mkdir tree; cd tree; touch stable-{1..5000}; name=$(printf %0200d 0)
        for _ in {1..22}; do mkdir $name; cd $name; done; touch stable-deep",
    );
    let mut command =
        cluster.build_command(&format!("import {}/tree /a", cluster.path().display()));
    let (mut import, mut index) = (command.stderr(Stdio::null()).spawn().unwrap(), 0);
    while import.try_wait().unwrap().is_none() {
        let path = cluster.path().join(format!("tree/changing-{}", index % 50));
        match index / 50 % 4 {
            0 => fs::write(path, ""),
            1 => fs::remove_file(path),
            2 => fs::create_dir_all(path.join("child")),
            _ => fs::remove_dir_all(path),
        }
        .unwrap();
        index += 1;
    }
    assert!(matches!(import.wait().unwrap().code(), Some(0 | 5)));
    assert_eq!(export_listing(&cluster, "/a").matches("stable-").count(), 5001);
    assert_eq!(cluster.run("fs listxattr /a"), "");
}

#[test]
fn import_uses_a_destination_that_appears_after_its_lookup() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let source = store_listing(&cluster, &format_record(".", "directory", "755", ""));
    let client = Client::connect(cluster.path()).unwrap().with_caller(Credentials::default());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for index in 0..100 {
            let (name, source) = (index.to_string(), Source::open(source.as_ref()).unwrap());
            let create_directory = async {
                for _ in 0..index % 4 {
                    client.getattr(InodeId::ROOT).await?;
                }
                client.mkdir(InodeId::ROOT, Name::new(name.as_bytes())?, 0o700, None).await
            };
            tokio::join!(import_tree(&client, source, name.as_ref(), drop), create_directory)
                .0
                .unwrap();
        }
    });
}

/// LOSS-24. The import's first call waits for the stopped shard, and its reader for room in the queue.
#[test]
fn import_reports_the_directory_that_a_renamed_entry_has_left() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let source = cluster.path().join("tree");
    fs::create_dir_all(source.join("large/deep")).unwrap();
    File::create(source.join("large/deep/moved")).unwrap();
    (0..40_000)
        .for_each(|index| drop(File::create(source.join(format!("large/{index}"))).unwrap()));
    let pid = cluster.get_replica_status(0, 0)["pid"].as_u64().unwrap();
    send_signal(pid, Signal::STOP);
    let mut command = cluster.build_command(&format!("import {} /a", source.display()));
    let import = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the root is listed", || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", import.id())).unwrap().flatten();
        descriptors
            .flat_map(|entry| fs::read_link(entry.path()))
            .any(|path| path.ends_with("tree/large"))
    });
    fs::rename(source.join("large/deep/moved"), source.join("moved")).unwrap();
    send_signal(pid, Signal::CONT);
    let output = import.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(5), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(r#""large/deep": it changed"#),
        "{output:?}"
    );
}

/// WRONG-46.
#[test]
fn another_tree_at_the_path_of_the_source_does_not_resume() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    run_script(cluster.path(), "mkdir tree other; touch tree/first other/second");
    let source = cluster.path().join("tree").display().to_string();
    let uid = rustix::process::geteuid().as_raw();
    import_as_user(&cluster, uid + 1, &source, "/a").unwrap_err();
    run_script(cluster.path(), "mv tree previous; mv other tree");
    cluster.assert_fails(&format!("import {source} /a"), 1, "unfinished import");
    run_script(cluster.path(), "mv tree other; mv previous tree; mv tree/first tree/renamed");
    import_as_user(&cluster, 0, &source, "/a").unwrap();
    assert_eq!(cluster.run("fs ls /a"), "renamed\n");
}

/// WRONG-48.
#[test]
fn export_of_an_unfinished_import_says_so() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let listing = r#"{"path":"a","kind":"file"}{"path":"b","kind":"hardlink","target":"c"}"#;
    cluster.assert_fails(
        &format!("import {} /a", store_listing(&cluster, listing)),
        2,
        "its target",
    );
    let output = cluster.build_command("export /a").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("unfinished import"), "{output:?}");
    let source = store_listing(&cluster, str::from_utf8(&output.stdout).unwrap());
    assert_eq!(list_omissions(&mut cluster.build_command(&format!("import {source} /b"))), ["."]);
    assert_eq!([cluster.run("fs ls /b"), cluster.run("fs listxattr /b")], ["a\n", ""]);
}

/// OTHER-39. An attribute that the destination already had makes the last step fail, after the removal of the marker.
#[test]
fn import_resumes_after_the_removal_of_its_marker() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let name = "user.large";
    let value = "x".repeat(flushline_protocol::MAX_XATTR_BYTES - name.len());
    let xattrs = format!(r#","xattrs":[["{name}","{value}"]]"#);
    let listing =
        format_record(".", "directory", "555", &xattrs) + &format_record("f", "file", "644", "");
    let source = store_listing(&cluster, &listing);
    for (uid, path) in [(0, "/root"), (7, "/user")] {
        cluster.run(&format!("fs mkdir {path}"));
        cluster.run(&format!("fs chown 7:8 {path}"));
        cluster.run(&format!("fs setxattr user.extra value {path}"));
        let import = || import_as_user(&cluster, uid, &source, path);
        assert!(import().unwrap_err().to_string().contains("ENOSPC"));
        cluster.run(&format!("fs removexattr user.extra {path}"));
        assert_eq!(cluster.run(&format!("fs listxattr {path}")), "");

        let output = cluster.build_command(&format!("export {path}")).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("unfinished import"),
            "{output:?}"
        );
        let other_source = cluster.path().join("other.jsonl");
        fs::write(&other_source, output.stdout).unwrap();
        let import_other = format!("import {} {path}", other_source.display());
        cluster.assert_fails(&import_other, 1, "another source");
        assert_eq!(
            list_omissions(&mut cluster.build_command(&format!("{import_other}-copy"))),
            ["."]
        );
        cluster.assert_fails(&format!("{import_other}-copy"), 1, "no unfinished import");

        assert_eq!(import().unwrap().existing_count, 1);
        assert!(export_listing(&cluster, path) == listing);
        assert!(import().unwrap_err().to_string().contains("no unfinished import"));
    }
}

/// OTHER-53.
#[test]
fn refused_import_leaves_no_marker_in_a_directory_of_another_user() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.run("fs mkdir /shared");
    cluster.run("fs chown 6:8 /shared");
    cluster.run("fs chmod 777 /shared");
    let source = store_listing(&cluster, &build_listing(1));
    let error = import_as_user(&cluster, 7, &source, "/shared").unwrap_err();
    assert!(error.to_string().contains("EPERM"), "{error}");
    assert_eq!(cluster.run("fs listxattr /shared"), "");
}

/// OTHER-54.
#[test]
fn export_names_the_file_that_it_cannot_read() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let listing = format_record("d/f", "file", "200", r#","xattrs":[["user.a","b"]]"#);
    cluster.run(&format!("import {} /a", store_listing(&cluster, &listing)));
    let caller = Credentials { uid: 7, gid: 8, groups: Vec::new() };
    let client = Client::connect(cluster.path()).unwrap().with_caller(caller);
    let export = export_tree(&client, "/a".as_ref(), |_| Ok(()));
    let error = tokio::runtime::Runtime::new().unwrap().block_on(export).unwrap_err();
    assert!(error.to_string().starts_with(r#""d/f": "#), "{error}");
}

/// HANG-79. The export reads the inode of `d` before it emits `a`, and the entries of `d` afterwards.
#[test]
fn export_lists_the_marker_of_a_directory_that_an_import_begins_to_fill() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.run("fs mkdir -p /tree/d");
    cluster.run("fs create /tree/a");
    let (client, mut records) = (Client::connect(cluster.path()).unwrap(), Vec::new());
    let export = export_tree(&client, "/tree".as_ref(), |entry| {
        if entry.path == b"a" {
            cluster.run("fs setxattr user.flushline.import marker /tree/d");
            cluster.run("fs create /tree/d/f");
        }
        let EntryContent::Inode { inode, .. } = entry.content else { panic!("{entry:?}") };
        records.push((String::from_utf8(entry.path).unwrap(), inode.xattrs.len()));
        Ok(())
    });
    tokio::runtime::Runtime::new().unwrap().block_on(export).unwrap();
    assert_eq!(
        records,
        [("", 0), ("a", 0), ("d", 1), ("d/f", 0)].map(|(path, count)| (path.to_owned(), count))
    );
}

/// HANG-79.
#[test]
fn resumed_import_omits_its_own_destination_but_not_that_of_another() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    cluster.run("fs mkdir /tree");
    let listing = r#"{"path":"a","kind":"file"}{"path":"b","kind":"hardlink","target":"c"}"#;
    let source = store_listing(&cluster, listing);
    for path in ["/tree/own", "/tree/other", "/tree/own"] {
        cluster.assert_fails(&format!("import {source} {path}"), 2, "its target");
    }
    store_listing(&cluster, &cluster.run("export /tree"));
    let mut import = cluster.build_command(&format!("import {source} /tree/own"));
    assert_eq!(list_omissions(&mut import), ["own"]);
    assert_eq!(cluster.run("fs ls /tree/own"), "a\nother\n");
}

/// OTHER-29.
#[test]
fn stripes_above_the_shard_count_are_an_invalid_record() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    for (index, path) in [".", "d"].into_iter().enumerate() {
        let source =
            store_listing(&cluster, &format_record(path, "directory", "755", r#","stripes":2"#));
        cluster.assert_fails(&format!("import {source} /{index}"), 2, "`stripes`");
    }
}
