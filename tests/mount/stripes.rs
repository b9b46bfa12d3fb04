//! Standard tools in a striped directory.

use crate::Mounts;

#[test]
fn striped_directory_looks_like_any_other_on_both_mounts() {
    let Some(mounts) = Mounts::start("--shards 3 --replicas 1", &[]) else { return };
    mounts.cluster.run("fs mkdir --stripes 3 /s");
    let output = mounts.run_script(
        "seq -w 1100 | (cd a/s && xargs -P 8 -n 50 touch)
        ls -U b/s | diff - <(seq -w 1100)
        mkdir a/s/d; mv a/s/000* a/s/d; mv b/s/0010 b/s/x
        chmod 2750 a/s; touch -d @5 a/s
        stat -c '%a %h %s %Y' b/s b/s/d/..
        rmdir b/s 2>&1 | grep -o 'not empty' || true
        rm -r b/s; ls a",
    );
    assert_eq!(output, "2750 3 1092 5\n2750 3 1092 5\nnot empty\n");
}

#[test]
fn new_subdirectories_get_the_default_stripe_count() {
    let Some(mounts) = Mounts::start("--shards 3 --replicas 1", &[]) else { return };
    let (cluster, name) = (&mounts.cluster, "user.flushline.stripes");
    let set_attribute = |path: &str, value: &str| {
        let flags = rustix::fs::XattrFlags::empty();
        rustix::fs::setxattr(mounts.path().join(path), name, value.as_bytes(), flags)
    };
    let list_counts = |paths: &str| {
        let lines = cluster.run(&format!("fs stat {paths}"));
        let get_count = |line: &str| line.parse::<serde_json::Value>().unwrap()["stripes"].as_u64();
        Vec::from_iter(lines.lines().map(|line| get_count(line).unwrap_or(1)))
    };
    mounts.run_script("mkdir -p a/runs/old; touch a/file");
    for value in ["0", "65", "two", ""] {
        assert_eq!(set_attribute("a/runs", value), Err(rustix::io::Errno::INVAL), "{value:?}");
    }
    set_attribute("a/runs", "2").unwrap();
    mounts.run_script("mkdir -p a/runs/new/step a/runs/old/step");
    set_attribute("a/runs/new/step", "1").unwrap();
    mounts.run_script("mkdir a/runs/new/step/leaf");
    let paths = "/runs /runs/new /runs/new/step /runs/old/step /runs/new/step/leaf";
    assert_eq!(list_counts(paths), [1, 2, 2, 1, 1]);

    cluster.assert_fails("fs set-default-stripes 4 /runs", 2, "expected 1 to 3");
    cluster.assert_fails("fs set-default-stripes 2 /file", 1, "ENOTDIR");
    cluster.run("fs set-default-stripes 3 /runs");
    for arguments in ["-p /runs/new/x/y", "--stripes 1 /runs/plain", "--shard 2 /runs/placed"] {
        cluster.run(&format!("fs mkdir {arguments}"));
    }
    assert_eq!(list_counts("/runs/new/x /runs/new/x/y /runs/plain /runs/placed"), [3, 3, 1, 1]);

    let listing = mounts.path().join("listing");
    std::fs::write(&listing, cluster.run("export /runs")).unwrap();
    cluster.run(&format!("import {} /copy", listing.display()));
    let mkdir = serde_json::json!({"op": "mkdir", "path": "/copy/new/z"});
    assert_eq!(cluster.start_batch_client().call(mkdir)["ok"], true);
    assert_eq!(list_counts("/copy /copy/plain /copy/new /copy/new/z"), [1, 1, 2, 3]);
}
