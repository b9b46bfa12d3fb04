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
