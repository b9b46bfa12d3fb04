//! File contents in a data directory.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};

use flushline_random::Random;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use tempfile::TempDir;

use crate::Mounts;
use crate::common::{TestCluster, wait_until};

const SINGLE_SHARD: &str = "--shards 1 --replicas 1";

/// The mounts end before their data directory is removed.
pub(super) struct DataMounts {
    mounts: Mounts,
    data_directory: TempDir,
}

impl std::ops::Deref for DataMounts {
    type Target = Mounts;

    fn deref(&self) -> &Mounts {
        &self.mounts
    }
}

impl DataMounts {
    pub(super) fn start(cluster_options: &str, programs: &[&str]) -> Option<Self> {
        let data_directory = TempDir::new().unwrap();
        let options = format!("--data-directory {}", data_directory.path().display());
        let mounts = Mounts::start_with_options(cluster_options, &options, programs)?;
        Some(Self { mounts, data_directory })
    }

    fn format_command(&self, command: &str) -> String {
        format!("{command} {}", self.data_directory.path().display())
    }

    fn list_objects(&self) -> BTreeSet<String> {
        let script = format!("{}/objects -type f -printf '%f\\n'", self.format_command("find"));
        // The collector may delete an object during the search.
        self.run_script(&format!("{script} || true")).lines().map(String::from).collect()
    }

    /// Waits until the objects are exactly those of the files that have blocks or are empty after a truncation.
    #[track_caller]
    fn wait_for_collector(&self) {
        let list_files = |test| {
            let ids = self.run_script(&format!("find a -type f {test} -printf '%i\\n'"));
            BTreeSet::from_iter(ids.lines().map(String::from))
        };
        let (files, written_files) = (list_files(""), list_files("-size +0"));
        wait_until("only live files have objects", || self.list_objects().is_subset(&files));
        assert!(written_files.is_subset(&self.list_objects()));
    }
}

fn read_environment(name: &str) -> Option<String> {
    std::env::var(name).ok()
}

/// `FLUSHLINE_POWER_LOSS_COUNT=20 FLUSHLINE_TREE=crates` gives the full run.
#[test]
fn tar_and_git_succeed_across_power_losses() {
    let Some(mounts) = DataMounts::start("--shards 2 --disk simulated", &["git"]) else { return };
    let power_loss_count =
        read_environment("FLUSHLINE_POWER_LOSS_COUNT").map_or(4, |text| text.parse().unwrap());
    let tree = read_environment("FLUSHLINE_TREE").unwrap_or("crates/service/namespace".into());
    let git = "export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
        git() { command git -c user.name=test -c user.email=test@example.com -c maintenance.auto=false \"$@\"; }";
    mounts.run_script(&format!(
        "{git}
        cp -r --no-preserve=ownership '{}/{tree}' tree
        tar cf tree.tar tree
        git init -q tree; git -C tree add .; git -C tree commit -qm first",
        env!("CARGO_MANIFEST_DIR")
    ));
    let script = r#"mkdir $WRITER/$WRITER
        tar xf tree.tar -C $WRITER/$WRITER
        tar df tree.tar -C $READER/$WRITER
        git clone -q --no-local tree $WRITER/$WRITER/clone
        diff -r --no-dereference -x .git tree $READER/$WRITER/clone
        cp tree.tar $READER/$WRITER/clone
        git -C $READER/$WRITER/clone add .
        git -C $READER/$WRITER/clone commit -qm second
        git -C $WRITER/$WRITER/clone fsck --full --strict
        git -C $WRITER/$WRITER/clone show HEAD:tree.tar | cmp - tree.tar
        test -z "$(git -C $WRITER/$WRITER/clone status --porcelain)"
        rm -rf $READER/last-$WRITER
        mv $WRITER/$WRITER $WRITER/last-$WRITER"#;
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            (0..power_loss_count).for_each(|index| mounts.cycle_power(index % 2, index % 4 >= 2))
        });
        let (mounts, mut round_count) = (&mounts, 0);
        // The second round deletes the files of the first.
        while round_count < 2 || !faults.is_finished() {
            std::thread::scope(|scope| {
                for roles in ["WRITER=a READER=b", "WRITER=b READER=a"] {
                    scope.spawn(move || mounts.run_script(&format!("{git}\n{roles}\n{script}")));
                }
            });
            round_count += 1;
        }
        println!("{round_count} rounds across {power_loss_count} power losses");
    });
    mounts.wait_for_collector();
    println!("{} objects", mounts.list_objects().len());
    mounts.run_script("rm -rf a/*");
    wait_until("every object is deleted", || mounts.list_objects().is_empty());
}

#[test]
fn pjdfstest_passes_the_cases_that_write_data() {
    let Some(mounts) = DataMounts::start("--shards 2 --replicas 1", &["pjdfstest"]) else { return };
    let configuration = include_str!("../data/pjdfstest-data.toml");
    fs::write(mounts.path().join("pjdfstest.toml"), configuration).unwrap();
    let output = mounts.run_script(
        "mkdir a/suite secondary; pjdfstest -c pjdfstest.toml -p $PWD/a/suite -s $PWD/secondary",
    );
    assert!(output.contains(" 0 failed, 21 skipped, 377 passed, 0 expected failures"), "{output}");
}

/// Each step opens the file on either mount, changes it, and checks it on that descriptor and on the other mount.
#[test]
fn random_changes_give_the_contents_of_a_local_file() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    let (mut random, mut expected) = (Random::new(1), Vec::new());
    // This file has a size, but neither a layout nor an object.
    mounts.cluster.run("fs create /file");
    mounts.cluster.run("fs truncate 5000 /file");
    expected.resize(5000, 0);
    for step in 0..300 {
        let paths = random.sample_choice(&[["a/file", "b/file"], ["b/file", "a/file"]]);
        let [path, other_path] = paths.map(|path| mounts.path().join(path));
        let is_append = step == 0 || random.sample_bool(0.2);
        let is_truncation = step > 0 && !is_append && random.sample_bool(0.1);
        let mut options = File::options();
        options.read(true).write(true).append(is_append).truncate(is_truncation);
        let mut file = options.open(&path).unwrap();
        expected.truncate(if is_truncation { 0 } else { usize::MAX });
        for _ in 0..random.sample_between(1, 4) {
            let offset = random.sample_index(300_000);
            let data = vec![step as u8 | 1; 1 << random.sample_index(18)];
            let (end, length) = (offset + data.len(), data.len() as u64);
            match random.sample_below(8) {
                _ if is_append => {
                    file.write_all(&data).unwrap();
                    expected.extend(data);
                }
                0 | 1 => {
                    file.set_len(offset as u64).unwrap();
                    expected.resize(offset, 0);
                }
                2 => {
                    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    fallocate(&file, flags, offset as u64, length).unwrap();
                    expected.iter_mut().take(end).skip(offset).for_each(|byte| *byte = 0);
                }
                _ => {
                    file.write_all_at(&data, offset as u64).unwrap();
                    expected.resize(expected.len().max(end), 0);
                    expected[offset..end].copy_from_slice(&data);
                }
            }
            let mut actual = vec![0; expected.len()];
            file.read_exact_at(&mut actual, 0).unwrap();
            assert!(actual == expected, "step {step}");
            assert_eq!(file.metadata().unwrap().len(), expected.len() as u64, "step {step}");
        }
        if random.sample_bool(0.5) {
            file.sync_all().unwrap();
        } else {
            drop(file);
        }
        assert_eq!(other_path.metadata().unwrap().len(), expected.len() as u64, "step {step}");
        assert!(fs::read(other_path).unwrap() == expected, "step {step}");
    }
}

#[test]
fn concurrent_writers_of_two_mounts_lose_nothing() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    std::thread::scope(|scope| {
        for (writer, mount) in ["a", "b", "a", "b"].into_iter().enumerate() {
            let root = mounts.path().join(mount);
            scope.spawn(move || {
                let open_file = |name, is_append| {
                    let mut options = File::options();
                    options
                        .create(true)
                        .write(true)
                        .append(is_append)
                        .open(root.join(name))
                        .unwrap()
                };
                for index in 0..50 {
                    let record = format!("{:03}\n", index * 4 + writer);
                    open_file("log", true).write_all(record.as_bytes()).unwrap();
                    let offset = (index * 4 + writer) as u64 * 4;
                    open_file("shared", false).write_all_at(record.as_bytes(), offset).unwrap();
                }
            });
        }
    });
    mounts.run_script("seq -w 0 199 > expected; cmp expected a/shared; sort b/log | cmp expected");
}

#[test]
fn cached_pages_do_not_hide_a_change_that_keeps_the_size_and_the_mtime() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    mounts.run_script(
        "for round in 1 2 3; do
            head -c 1M /dev/urandom > expected
            dd if=expected of=a/file conv=notrunc status=none bs=1M
            touch -d @1 a/file
            for _ in 1 2 3; do cmp expected a/file; cmp expected b/file; done
        done",
    );
}

#[test]
fn late_report_does_not_undo_a_truncation_by_the_other_mount() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    let file = File::create_new(mounts.path().join("a/file")).unwrap();
    let other = File::options().write(true).open(mounts.path().join("b/file")).unwrap();
    file.write_all_at(&[1; 9000], 0).unwrap();
    other.set_len(2).unwrap();
    file.write_all_at(&[2], 3).unwrap();
    drop(file);
    assert_eq!(fs::read(mounts.path().join("b/file")).unwrap(), [1, 1, 0, 2]);
    assert_eq!(mounts.run_script("stat -c %s a/file"), "4\n");
}

#[test]
fn mappings_holes_times_and_setuid_behave_as_on_a_local_filesystem() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3", "setpriv"]) else { return };
    let output = mounts.run_script(
        r#"python3 - <<'END'
import mmap, os
with open("a/mapped", "w+b") as file:
    file.truncate(8192)
    with mmap.mmap(file.fileno(), 8192) as memory:
        memory[4096:4101] = b"first"
        memory.flush()
        assert open("b/mapped", "rb").read()[4096:4101] == b"first"
        memory[:6] = b"second"
assert open("b/mapped", "rb").read()[:6] == b"second"
with open("a/dated", "wb", buffering=0) as file:
    file.write(b"data")
    os.utime(file.fileno(), (5, 7))
END
        stat -c '%s %Y' b/dated
        cp /bin/sh a/program; b/program -c 'echo runs'
        chmod 6777 a/program
        setpriv --reuid 7 --regid 7 --clear-groups sh -c 'echo >> b/program'
        stat -c %a a/program"#,
    );
    assert_eq!(output, "4 7\nruns\n777\n");

    let file = File::create_new(mounts.path().join("a/sparse")).unwrap();
    file.write_all_at(b"end", 1 << 32).unwrap();
    drop(file);
    let file = File::open(mounts.path().join("b/sparse")).unwrap();
    assert!((1..4096).contains(&file.metadata().unwrap().blocks()));
    assert_eq!(seek(&file, SeekFrom::Data(0)), Ok(1 << 32));
    assert_eq!(seek(&file, SeekFrom::Hole(0)), Ok(0));
}

#[test]
fn synchronous_append_returns_once_its_size_is_saved() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    let output = mounts.run_script(
        r#"python3 - <<'END'
import os
for flag in os.O_SYNC, os.O_DSYNC:
    descriptor = os.open("a/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | flag)
    for _ in range(2):
        os.write(descriptor, b"x")
        print(os.stat("b/log").st_size)
END"#,
    );
    assert_eq!(output, "1\n2\n3\n4\n");
}

#[test]
fn append_under_a_lock_starts_after_that_of_the_other_mount() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    let output = mounts.run_script(
        r#"python3 - <<'END'
import fcntl, os
for name, open_flags, write_flags in ("log", os.O_APPEND, 0), ("file", 0, os.RWF_APPEND):
    descriptors = [os.open(f"{mount}/{name}", os.O_WRONLY | os.O_CREAT | open_flags) for mount in "ab"]
    for index, descriptor in enumerate(descriptors * 2):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.pwritev(descriptor, [b"%d" % index], -1, write_flags)
        print(os.lseek(descriptor, 0, os.SEEK_CUR), end=" ")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    print(open(f"a/{name}").read())
END"#,
    );
    assert_eq!(output, "1 2 3 4 0123\n".repeat(2));
}

#[test]
fn append_removes_the_capability() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    let output = mounts.run_script(
        r#"python3 - <<'END'
import os
NAME, VALUE = "security.capability", bytes.fromhex("0100000200200000") + bytes(12)
descriptor = os.open("a/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for target in descriptor, descriptor, "b/file":
    os.setxattr(target, NAME, VALUE)
    if target != descriptor:
        os.fstat(descriptor)
    os.write(descriptor, b"data")
    print(NAME in os.listxattr("b/file"))
END"#,
    );
    assert_eq!(output, "False\n".repeat(3));
}

#[test]
fn unreported_write_does_not_hide_a_truncation_by_the_other_mount() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    let output = mounts.run_script(
        r#"python3 - <<'END'
import os
descriptor = os.open("a/file", os.O_WRONLY | os.O_CREAT)
for get_size in lambda: os.fstat(descriptor).st_size, lambda: os.lseek(descriptor, 0, os.SEEK_END):
    os.pwrite(descriptor, bytes(100), 0)
    print(get_size())
    os.truncate("b/file", 10)
    print(get_size())
    os.pwrite(descriptor, b"x", 19)
    print(get_size())
os.close(descriptor)
print(os.stat("b/file").st_size)
END"#,
    );
    assert_eq!(output, "100\n10\n20\n100\n10\n20\n20\n");
}

#[test]
fn cached_page_does_not_hide_an_append_after_a_truncation_by_the_other_mount() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    let output = mounts.run_script(
        r#"python3 - <<'END'
import os
appender = os.open("a/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
reader = os.open("a/file", os.O_RDONLY)
for data in b"one", b"two":
    os.write(appender, bytes(16384))
    os.fsync(appender)
    os.pread(reader, 3, 0)
    os.truncate("b/file", 0)
    os.write(appender, data)
    print(os.pread(reader, 3, 0))
END"#,
    );
    assert_eq!(output, "b'one'\nb'two'\n");
}

/// Release 0.2 extended the object of a hole only after it had created it, and did not sync an extension.
#[test]
fn hole_keeps_its_size_if_its_object_is_short() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    let output = mounts.run_script(&format!(
        "truncate -s 5000 a/file
        {} -name $(stat -c %i a/file) -exec truncate -s 0 {{}} +
        head -c 5000 /dev/zero | cmp - b/file
        echo end >> b/file
        stat -c %s a/file",
        mounts.format_command("find")
    ));
    assert_eq!(output, "5004\n");
}

/// LOSS-97
#[test]
fn first_appends_of_two_mounts_follow_the_hole() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    for index in 0..20 {
        mounts.cluster.run(&format!("fs create /{index}"));
        mounts.cluster.run(&format!("fs truncate 5000 /{index}"));
        let paths = ["a", "b"].map(|mount| mounts.path().join(format!("{mount}/{index}")));
        let barrier = std::sync::Barrier::new(paths.len());
        std::thread::scope(|scope| {
            for path in &paths {
                let (mut file, barrier) =
                    (File::options().append(true).open(path).unwrap(), &barrier);
                scope.spawn(move || {
                    barrier.wait();
                    file.write_all(b"x").unwrap();
                });
            }
        });
        assert!(fs::read(&paths[0]).unwrap() == [&[0; 5000][..], b"xx"].concat(), "file {index}");
    }
}

#[test]
fn follower_beside_a_local_writer_sees_the_append_of_the_other_mount() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    mounts.run_script("echo header > a/file");
    let file = File::options().read(true).write(true).open(mounts.path().join("a/file")).unwrap();
    let mut appender = File::options().append(true).open(mounts.path().join("b/file")).unwrap();
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| {
            for offset in 7..27 {
                appender.write_all(b"x").unwrap();
                wait_until("the append is read", || file.read_at(&mut [0], offset).unwrap() == 1);
            }
        });
        while !follower.is_finished() {
            file.write_all_at(b"h", 0).unwrap();
        }
    });
}

/// The mount reads the buffers of a long append itself.
#[test]
fn long_append_has_the_result_of_a_local_file_with_any_buffer() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    mounts.run_script(
        r#"python3 - <<'END'
import ctypes, fcntl, mmap, os
LIBC, DATA = ctypes.CDLL(None), bytes(range(251)) * 100

def append_all(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, DATA)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    counts = [os.write(descriptor, DATA), os.writev(descriptor, [DATA[:7], b""] * 500)]
    counts.append(os.writev(descriptor, [DATA] * 60))
    # It includes the page that the write holds locked.
    counts.append(os.write(descriptor, memoryview(mmap.mmap(descriptor, 0))[-9000:]))
    memory = mmap.mmap(-1, 3 * mmap.PAGESIZE)
    memory.write(DATA[: len(memory)])
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    assert LIBC.mprotect(ctypes.c_void_p(address + 2 * mmap.PAGESIZE), mmap.PAGESIZE, 0) == 0
    size = os.fstat(descriptor).st_size
    count = LIBC.write(descriptor, ctypes.c_void_p(address), len(memory))
    assert 0 < count < len(memory) and os.pread(descriptor, len(memory), size) == DATA[:count]
    os.ftruncate(descriptor, size)
    counts.append(os.write(descriptor, DATA))
    os.close(descriptor)
    return counts

assert append_all("a/file") == append_all("expected")
END
        cmp expected b/file"#,
    );
}

#[test]
fn fallocate_clears_setuid_unless_the_caller_has_cap_fsetid() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &["setpriv", "fallocate"]) else { return };
    let output = mounts.run_script(
        "echo data > a/program
        for wrapper in '' 'setpriv --reuid 7 --regid 7 --clear-groups' 'setpriv --bounding-set -fsetid'; do
            chmod 6777 a/program
            $wrapper fallocate --length 8192 b/program
            stat -c %a a/program
        done",
    );
    assert_eq!(output, "6777\n777\n777\n");
}

#[test]
fn contents_last_until_the_last_link_and_the_last_handle_are_gone() {
    let Some(mounts) = DataMounts::start("--shards 1 --replicas 1 --disk simulated", &[]) else {
        return;
    };
    mounts.run_script(
        "for name in open linked replaced new; do echo $name > a/$name; done
        ln a/linked a/link",
    );
    let file = File::options().read(true).write(true).open(mounts.path().join("a/open")).unwrap();
    mounts.run_script("rm b/open b/linked; mv b/new b/replaced");
    mounts.cycle_power(0, true);
    // The replaced file is the last that the changelog can free now.
    wait_until("the replaced file is collected", || mounts.list_objects().len() == 3);
    mounts.cluster.run(&mounts.format_command("data collect --scan"));
    assert!(mounts.list_objects().contains(&file.metadata().unwrap().ino().to_string()));
    file.write_all_at(b"more", 5).unwrap();
    assert_eq!(std::io::read_to_string(&file).unwrap(), "open\nmore");
    drop(file);
    mounts.wait_for_collector();
    assert_eq!(mounts.run_script("cat b/link b/replaced"), "linked\nnew\n");
}

#[test]
fn wrong_directory_or_client_is_refused_and_loses_nothing() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    mounts.run_script(
        "echo kept > a/file; echo lost > a/lost; truncate -s 1G a/lost; mkdir empty mountpoint",
    );
    let [empty, mountpoint] = ["empty", "mountpoint"].map(|name| mounts.path().join(name));
    let mount = format!("mount {} --data-directory", mountpoint.display());
    let cluster = &mounts.cluster;
    cluster.assert_fails(
        &format!("{mount} {}", empty.display()),
        2,
        "that the cluster already has",
    );
    cluster.assert_fails(&format!("{mount} {}", mountpoint.display()), 2, "outside the mountpoint");
    cluster.assert_fails("fs truncate 0 /file", 1, "truncate it on a mount");
    let other_cluster = TestCluster::start(SINGLE_SHARD);
    other_cluster.assert_fails(&mounts.format_command(&mount), 2, "belongs to another cluster");
    other_cluster.assert_fails(&mounts.format_command("data collect"), 2, "another cluster");
    other_cluster.assert_fails(
        &mounts.format_command("data adopt"),
        2,
        "was not the data directory",
    );

    let errors = mounts.run_script(&format!(
        "{} -name $(stat -c %i a/lost) -delete
        cp b/lost copy 2>&1 || echo new > b/lost
        '{}' mount --cluster '{}' mountpoint 2> /dev/null &
        trap \"kill $!; wait\" EXIT
        until test -e mountpoint/file; do kill -0 $!; sleep 0.02; done
        cat mountpoint/file 2>&1 || truncate -s 0 mountpoint/file 2>&1 || cat a/file a/lost",
        mounts.format_command("find"),
        env!("CARGO_BIN_EXE_flushline"),
        cluster.path().display(),
    ));
    let reasons = Vec::from_iter(errors.lines().map(|line| line.rsplit(": ").next().unwrap()));
    let unsupported = "Operation not supported";
    assert_eq!(reasons, ["Input/output error", unsupported, unsupported, "kept", "new"]);
}

#[test]
fn restored_cluster_adopts_a_copy_of_the_data_directory() {
    let Some(mounts) = DataMounts::start(SINGLE_SHARD, &[]) else { return };
    let root = mounts.path().display();
    mounts.run_script("echo early > a/early");
    mounts.cluster.run(&format!("cluster backup {root}/backup"));
    mounts.run_script(&format!("echo late > a/late; {} copy", mounts.format_command("cp -a")));
    let restored = TestCluster::create();
    restored.run(&format!("cluster restore {root}/backup"));
    restored.assert_fails(&format!("data collect {root}/copy"), 2, "flushline data adopt");
    assert_eq!(
        restored.run(&format!("data adopt {root}/copy")),
        "deleted the contents of 1 files\n"
    );
    assert_eq!(mounts.run_script("cat copy/objects/*/*"), "early\n");
    assert_eq!(restored.run("fs stat /early"), mounts.cluster.run("fs stat /early"));
}

/// LOSS-68
#[test]
fn refused_truncation_on_a_read_only_node_keeps_the_contents() {
    let Some(mut mounts) = DataMounts::start(SINGLE_SHARD, &["python3"]) else { return };
    let node_directory = mounts.path().join("node-files").display().to_string();
    mounts.cluster.run(&format!("cluster add-client node {node_directory} --read-only"));
    let options = mounts.format_command(&format!("--cluster {node_directory} --data-directory"));
    mounts.mounts.add_mount("node", &options);
    let output = mounts.run_script(
        r#"echo contents > a/file
        for call in 'truncate("node/file", 1)' 'open("node/file", os.O_RDONLY | os.O_TRUNC)'; do
            python3 -c "import os; os.$call" 2>&1 | grep -c 'Read-only file system' || true
        done
        cat b/file"#,
    );
    assert_eq!(output, "1\n1\ncontents\n");
}
