//! Mounts with the credential of a client node.

use super::Mounts;

/// Mounts the cluster as `node`, with a new credential that has `options`.
fn add_node_mount(mounts: &mut Mounts, options: &str) {
    let directory = mounts.path().join("node-files");
    mounts.cluster.run(&format!("cluster add-client node {} {options}", directory.display()));
    mounts.add_mount("node", &format!("--cluster {}", directory.display()));
}

#[test]
fn fenced_mount_loses_its_cache_and_its_locks_and_starts_no_new_session() {
    let Some(mut mounts) = Mounts::start("--shards 2 --replicas 1", &[]) else { return };
    add_node_mount(&mut mounts, "");
    mounts.run_script("touch node/file; stat node/file; ls node");
    let file = std::fs::File::open(mounts.path().join("node/file")).unwrap();
    file.lock().unwrap();
    mounts.cluster.run("cluster fence node");
    let output = mounts.run_script(
        "for index in 1 2 3; do
            for command in 'stat node/file' 'ls node' 'mkdir node/late'; do $command 2>&1 || true; done
        done
        flock a/file ls a",
    );
    assert_eq!(output.matches("transport endpoint shutdown\n").count(), 9, "{output}");
    assert!(output.ends_with("shutdown\nfile\n"), "{output}");
}

#[test]
fn squashed_mount_denies_root_and_follows_moves_in_the_private_directory_of_a_user() {
    let Some(mut mounts) = Mounts::start("--shards 2 --replicas 1", &["setpriv"]) else { return };
    add_node_mount(&mut mounts, "--root-squash");
    let output = mounts.run_script(
        r#"mkdir -m 700 a/user; chown 1000 a/user; touch node/file
        stat -c %u node/file node/user; ls node/user 2>&1 | grep -c denied || true
        setpriv --reuid 1000 --regid 1000 --clear-groups bash -ec '
            other=$PWD/a/user; cd node/user; mkdir -m 700 old new old/moved; cd old/moved
            mv $other/old/moved $other/new/; touch $other/new/sibling; ls ..'"#,
    );
    assert_eq!(output, "65534\n1000\n1\nmoved\nsibling\n");
}

#[test]
fn read_only_mount_refuses_a_writable_open_under_a_lease() {
    let Some(mut mounts) = Mounts::start("--shards 1 --replicas 1", &[]) else { return };
    add_node_mount(&mut mounts, "--read-only");
    let output = mounts.run_script(
        "touch -d 2001-01-01 a/file; sleep 2; cat node/file node/file; flock node/file true
        for command in 'tee node/file' 'touch node/new' 'rm node/file'; do $command 2>&1 </dev/null || true; done",
    );
    assert_eq!(output.matches("Read-only file system\n").count(), 3, "{output}");
}
