//! What one mount sees while the other changes the same names.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::fs::{self as system, RawDir, RenameFlags, SeekFrom, XattrFlags};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use serde_json::json;

use crate::Mounts;

const CLUSTER_OPTIONS: &str = "--shards 2 --replicas 1";
const ROUND_COUNT: usize = 200;

/// Calls `check` `ROUND_COUNT` times while another thread calls `interfere` continuously.
fn repeat_with_interference(mut check: impl FnMut() + Send, mut interfere: impl FnMut()) {
    std::thread::scope(|scope| {
        let checks = scope.spawn(|| (0..ROUND_COUNT).for_each(|_| check()));
        while !checks.is_finished() {
            interfere();
        }
    });
}

#[track_caller]
fn count_success(result: io::Result<()>) -> usize {
    result.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::NotFound)).is_ok().into()
}

#[test]
fn exclusive_create_makes_one_usable_file_even_if_it_is_unlinked_at_once() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let (mut create_count, mut unlink_count) = (0, 0);
    // An unlink on the other mount would need a lookup first, and come after the open.
    let mut client = mounts.cluster.start_batch_client();
    let mut unlink_file = || {
        unlink_count +=
            usize::from(client.call(json!({"op": "unlink", "path": "/file"}))["ok"] == true);
    };
    let create_file = || match File::create_new(mounts.path().join("a/file")) {
        Ok(file) => {
            create_count += 1;
            file.set_len(2).unwrap();
            system::fsetxattr(&file, "user.a", b"value", XattrFlags::CREATE).unwrap();
            assert_eq!(io::read_to_string(&file).unwrap(), "\0\0");
            assert_eq!(system::fgetxattr(&file, "user.a", &mut [0; 8]), Ok(5));
        }
        Err(error) => assert_eq!(error.kind(), ErrorKind::AlreadyExists),
    };
    repeat_with_interference(create_file, &mut unlink_file);
    unlink_file();
    assert_eq!(create_count, unlink_count);
}

#[test]
fn open_with_create_never_fails_while_the_name_is_created_replaced_and_unlinked() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    std::thread::scope(|scope| {
        for (index, mount) in ["a", "b", "a", "b"].into_iter().enumerate() {
            let path = mounts.path().join(mount).join("file");
            scope.spawn(move || {
                let replacement = path.with_extension(index.to_string());
                for _ in 0..ROUND_COUNT {
                    File::create(&path).unwrap();
                    count_success(fs::remove_file(&path));
                    File::create(&path).unwrap();
                    File::create(&replacement).unwrap();
                    fs::rename(&replacement, &path).unwrap();
                }
            });
        }
    });
}

#[test]
fn each_successful_rename_moves_its_source() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.run_script("cd a; touch file; mkfifo fifo; mkdir directory moved parent");
    for (name, new_name, flags) in [
        ("file", "claimed-file", RenameFlags::empty()),
        ("fifo", "claimed-fifo", RenameFlags::NOREPLACE),
        ("directory", "claimed-directory", RenameFlags::empty()),
        ("moved", "parent/claimed", RenameFlags::empty()),
    ] {
        let rename_back_and_forth = |mount, counts: &mut [usize; 2]| {
            let root = File::open(mounts.path().join(mount)).unwrap();
            for (count, (from, to)) in counts.iter_mut().zip([(name, new_name), (new_name, name)]) {
                let result = system::renameat_with(&root, from, &root, to, flags);
                *count += count_success(result.map_err(io::Error::from));
            }
        };
        let [mut first, mut second] = [[0; 2]; 2];
        repeat_with_interference(
            || rename_back_and_forth("a", &mut first),
            || rename_back_and_forth("b", &mut second),
        );
        assert_eq!(first[0] + second[0], first[1] + second[1], "renames of {name}");
    }
}

#[test]
fn parent_of_the_working_directory_follows_a_move_by_the_other_mount() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.run_script(
        r#"top=$(pwd -P)
        mkdir -p a/old/moved/child a/new 'a/$(exit 1) "last'
        cd a/old/moved/child
        mv $top/b/old/moved $top/b/new/renamed
        test ../.. -ef $top/a/new
        test $(env pwd -P) = $top/a/new/renamed/child

        # This time the mount sees the new path first.
        mv $top/b/new/renamed $top/b/*last
        test $top/a/*last/renamed/child -ef .
        touch ../../created
        test -e $top/b/*last/created
        test .. -ef $top/a/*last/renamed"#,
    );
}

#[test]
fn directory_that_the_other_mount_moved_can_be_renamed_and_keeps_its_inode_number() {
    for options in ["", "--no-leases"] {
        let Some(mounts) = Mounts::start_with_options(CLUSTER_OPTIONS, options, &[]) else {
            return;
        };
        let locate = |path| mounts.path().join(path);
        mounts.run_script("mkdir -p a/old/moved a/new");
        let directory = File::open(locate("a/old/moved")).unwrap();
        fs::rename(locate("b/old/moved"), locate("b/new/moved")).unwrap();
        fs::rename(locate("a/new/moved"), locate("a/old/renamed")).unwrap();
        assert_eq!(
            system::stat(locate("a/old/renamed")).unwrap().st_ino,
            system::fstat(directory).unwrap().st_ino
        );
    }
}

#[test]
fn path_through_several_moved_directories_resolves_during_unrelated_renames() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let locate = |path: &str| mounts.path().join(path);
    mounts.run_script("mkdir a/old a/new a/left a/right; touch a/left/file");
    let mut round = 0;
    repeat_with_interference(
        || {
            round += 1;
            let mut path = "new".to_owned();
            for depth in 0..3 {
                let name = format!("{round}.{depth}");
                path = format!("{path}/{name}");
                fs::create_dir(locate(&format!("a/old/{name}"))).unwrap();
                fs::rename(locate(&format!("b/old/{name}")), locate(&format!("b/{path}"))).unwrap();
            }
            system::stat(locate(&format!("a/{path}"))).unwrap();
        },
        || {
            fs::rename(locate("a/left/file"), locate("a/right/file")).unwrap();
            fs::rename(locate("a/right/file"), locate("a/left/file")).unwrap();
        },
    );
}

#[test]
fn directory_stays_usable_while_its_own_mount_removes_it() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let path = mounts.path().join("a/directory");
    for _ in 0..ROUND_COUNT {
        fs::create_dir(&path).unwrap();
        let directory = File::open(&path).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| while system::fstat(&directory).unwrap().st_nlink > 0 {});
            fs::remove_dir(&path).unwrap();
        });
    }
}

#[test]
fn former_ancestor_is_found_below_the_working_directory() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.run_script(
        "top=$PWD; mkdir -p a/outer/middle/inner; cd a/outer/middle/inner
        mv $top/b/outer/middle $top/b; mv $top/b/outer $top/b/middle/inner
        test outer/.. -ef .",
    );
}

#[test]
fn open_is_refused_after_a_chmod_on_the_other_mount() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &["setpriv"]) else {
        return;
    };
    let output = mounts.run_script(
        "mkdir a/directory; touch a/file
        for mode in 755 700; do for name in directory file; do
            chmod $mode b/$name
            setpriv --reuid 7 sh -c \": < a/$name\" 2>/dev/null && echo opened || echo refused
        done; done",
    );
    assert_eq!(output, "opened\nopened\nrefused\nrefused\n");
}

#[test]
fn open_is_refused_if_the_callers_capabilities_do_not_cover_it() {
    let programs = ["setpriv", "unshare"];
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &programs) else {
        return;
    };
    let output = mounts.run_script(
        "open_for_writing() {
            setpriv --reuid 7 \"$@\" sh -c ': >> a/file' 2>/dev/null && echo opened || echo refused
        }
        touch a/file
        for mode in 666 644; do
            chmod $mode b/file
            open_for_writing unshare --map-root-user
            open_for_writing --inh-caps +dac_read_search --ambient-caps +dac_read_search
        done",
    );
    assert_eq!(output, "opened\nopened\nrefused\nrefused\n");
}

/// Threads of low priority share a busy core, so the kernel applies their replies late.
#[test]
fn late_reply_to_another_thread_hides_no_change() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    let changed = File::create_new(mounts.path().join("a/file")).unwrap();
    let observed = File::open(mounts.path().join("b/file")).unwrap();
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    let is_core_busy = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let checks = scope.spawn(|| {
            for size in 0..1000 {
                is_core_busy.store(true, Ordering::SeqCst);
                std::thread::sleep(Duration::from_micros(size % 300));
                changed.set_len(size).unwrap();
                is_core_busy.store(false, Ordering::SeqCst);
                assert_eq!(system::seek(&observed, SeekFrom::End(0)), Ok(size));
            }
        });
        let repeat_on_core = |niceness, action: &dyn Fn()| {
            sched_setaffinity(None, &cores).unwrap();
            rustix::process::nice(niceness).unwrap();
            while !checks.is_finished() {
                action();
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| repeat_on_core(19, &|| _ = system::fstat(&observed).unwrap()));
            }
            scope.spawn(|| {
                repeat_on_core(0, &|| {
                    if !is_core_busy.load(Ordering::SeqCst) {
                        std::thread::sleep(Duration::from_micros(50));
                    }
                })
            });
        });
    });
}

/// Returns the names after `offset`, each with the offset after it.
fn list_from_offset(directory: &File, offset: u64) -> Vec<(String, u64)> {
    system::seek(directory, SeekFrom::Start(offset)).unwrap();
    let mut buffer = [MaybeUninit::uninit(); 1000];
    let (mut stream, mut entries) = (RawDir::new(directory, &mut buffer), Vec::new());
    while let Some(entry) = stream.next().transpose().unwrap() {
        entries.push((entry.file_name().to_str().unwrap().to_owned(), entry.next_entry_cookie()));
    }
    entries
}

#[test]
fn directory_offset_keeps_its_position_when_earlier_names_change() {
    let Some(mounts) = Mounts::start(CLUSTER_OPTIONS, &[]) else { return };
    mounts.cluster.run("bench create --count 2500 --keep");
    mounts.run_script("mv b/bench-*/source-0 b/large");
    let directory = File::open(mounts.path().join("a/large")).unwrap();
    let entries = list_from_offset(&directory, 0);
    assert_eq!(entries.iter().map(|entry| entry.1).collect::<BTreeSet<_>>().len(), 2502);
    for index in [2, 100, 1025, 1026, 2400, 2501] {
        let (name, offset) = &entries[index];
        fs::remove_file(mounts.path().join("b/large").join(name)).unwrap();
        assert_eq!(list_from_offset(&directory, *offset), entries[index + 1..]);
    }
    mounts.run_script("touch b/large/+first");
    assert_eq!(list_from_offset(&directory, 0)[2].0, "+first");
    assert_eq!(list_from_offset(&directory, entries[2400].1), entries[2401..2501]);
}
