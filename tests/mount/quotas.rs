//! Quotas through a mount with a data directory.

use crate::data::DataMounts;

#[test]
fn writer_gets_edquot_and_recovers_by_truncating() {
    let Some(mounts) = DataMounts::start("--shards 2 --replicas 1", &["python3"]) else { return };
    mounts.run_script("mkdir a/project; echo outside > a/outside");
    mounts.cluster.run("quota set --project /project --inodes 3 --bytes 100");
    mounts.run_script(
        r#"mv a/outside a/project/moved
python3 - <<'END'
import errno, os

def expect_edquot(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
    else:
        raise AssertionError(f"{function.__name__} succeeded")

expect_edquot(os.truncate, "a/project/moved", 101)
with open("a/project/moved", "a") as file:
    file.write("appended")
assert open("b/project/moved").read() == "outside\nappended"
assert "system.project" not in os.listxattr("a/project/moved")

descriptor = os.open("a/project/large", os.O_WRONLY | os.O_CREAT)
expect_edquot(os.mkdir, "b/project/fourth")
os.write(descriptor, b"x" * 85)
expect_edquot(os.fsync, descriptor)
expect_edquot(os.write, descriptor, b"x")
os.close(os.open("a/project/large", os.O_RDONLY))
assert os.stat("b/project/large").st_size == 0
os.ftruncate(descriptor, 80)
os.pwrite(descriptor, b"last", 80)
os.close(descriptor)
assert open("b/project/large").read() == "x" * 80 + "last"
END"#,
    );
}
