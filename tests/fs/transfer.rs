//! `import` and `export`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt::Write as _;
use std::fs::{self, File, FileTimes, Permissions};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use flushline_client::{Client, Credentials, FinalSymlink, XattrMode};
use flushline_transfer::{ImportProgress, Source, TransferError, import_tree};
use serde_json::{Value, json};

use super::common::{TestCluster, wait_until};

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
    assert_eq!(cluster.run("export /a"), listing);
    cluster.run("fsck");
    cluster.assert_fails(&format!("import {source} /a"), 1, "is not empty");

    let file = format_record("a", "file", "644", "");
    for (index, (listing, expected)) in [
        (file.repeat(2), "this path twice"),
        (format_record("a/b", "file", "644", ""), "its parent directory"),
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
    let listing = cluster.run("export /a");
    let records = listing.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let records =
        BTreeMap::from_iter(records.map(|it| (it["path"].to_string().replace('"', ""), it)));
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
    assert!(cluster.run("export /a") == listing);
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
    assert!(cluster.run("export /a") == listing);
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
    assert_eq!(cluster.run("export /a"), listing);
    assert!(import_as(6, "/b").unwrap_err().to_string().contains("only root"));
}

#[test]
fn resumed_import_skips_exactly_the_files_below_its_checkpoint() {
    let cluster = TestCluster::start("--shards 1 --replicas 1");
    let [root, directory] = [".", "d"].map(|path| format_record(path, "directory", "755", ""));
    let [skipped, sent] = ["d/a", "d/b"].map(|path| format_record(path, "file", "644", ""));
    let source = store_listing(&cluster, &format!("{root}{directory}{skipped}{sent}"));
    // This attempt leaves only the marker, so an entry that the next one skips stays absent.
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
    assert_eq!(import_as_user(&cluster, 0, &source, "/a").unwrap().existing_count, 1);
    assert_eq!(cluster.run("export /a"), format!("{root}{directory}{sent}"));
}
