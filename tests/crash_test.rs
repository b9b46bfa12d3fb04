//! `flushline crash-test`. The tests need root, FUSE, loop devices, e2fsprogs, SQLite and Git.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use common::{
    BackgroundProcess, build_command, list_processes, report_skipped_test, run_command,
    send_signal, wait_until,
};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

fn has_prerequisites() -> bool {
    common::cores::reserve_cores();
    let script = "[ -w /dev/fuse -a -w /dev/loop-control ] && which mkfs.ext4 sqlite3 git";
    let is_available = Command::new("sh").args(["-c", script]).output().unwrap().status.success();
    if !is_available {
        report_skipped_test("needs root, FUSE, loop devices, e2fsprogs, SQLite and Git");
    }
    is_available
}

fn build_test_command(directory: &Path, text: &str) -> Command {
    fs::write(directory.join("test.toml"), text).unwrap();
    let mut command = build_command("crash-test test.toml --states 300 --jobs 4 --output result");
    command.current_dir(directory);
    command
}

/// Returns the report. Each printed next command must run, and the replay must fail again.
#[track_caller]
fn run_test(text: &str, variables: &[(&str, &str)], expected_code: i32) -> Value {
    let directory = TempDir::new().unwrap();
    let output =
        build_test_command(directory.path(), text).envs(variables.to_vec()).output().unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    let summary = String::from_utf8(output.stdout).unwrap();
    let commands = Vec::from_iter(
        summary
            .lines()
            .filter_map(|line| line.strip_prefix("next")?.trim().strip_prefix("flushline")),
    );
    assert_eq!(commands.is_empty(), expected_code != 1);
    for command in commands {
        run_command(
            build_command(command).current_dir(&directory),
            command.contains("--replay").into(),
        );
    }
    let read_file = |name| fs::read_to_string(directory.path().join("result").join(name)).unwrap();
    assert_eq!(read_file("junit.xml").contains("<failure"), expected_code == 1);
    assert!(!read_file("report.html").contains("<script"));
    read_file("report.json").parse().unwrap()
}

#[test]
fn examples_fail_by_default_and_pass_when_configured_safely() {
    let examples = [
        (include_str!("../crash-tests/sqlite.toml"), ("SYNCHRONOUS", "EXTRA")),
        (include_str!("../crash-tests/git.toml"), ("GIT_FSYNC", "all")),
    ];
    for (text, variable) in examples.into_iter().filter(|_| has_prerequisites()) {
        run_test(text, &[], 1);
        assert_eq!(run_test(text, &[variable], 0)["states"]["checked"], 300);
    }
}

#[test]
fn failure_is_reduced_to_one_write_of_a_named_file() {
    let text = r#"
        filesystem = "ext4"
        size_mib = 32
        setup = "for name in data a b c commit; do echo old > $name; echo gap > $name.gap; sync -f .; done"
        workload = "for name in data a b c commit; do echo new | dd of=$name bs=4096 conv=notrunc,sync oflag=direct; done"
        check = "echo '<script>'; ! grep -q new commit || grep -q new data"
    "#;
    if has_prerequisites() {
        let lost_writes = run_test(text, &[], 1)["failure"]["lost_writes"].take();
        assert_eq!((&lost_writes[0]["files"], &lost_writes[1]), (&json!(["data"]), &Value::Null));
    }
}

#[test]
fn power_loss_during_writeback_after_the_workload_is_checked() {
    let text = r#"
        filesystem = "ext4"
        size_mib = 32
        workload = "echo new > next && $FLUSH next && mv next file && echo done"
        check = "[ ! -e file ] || grep -q new file"
    "#;
    if has_prerequisites() {
        run_test(text, &[("FLUSH", "true")], 1);
        run_test(text, &[("FLUSH", "sync")], 0);
    }
}

#[test]
fn smallest_budget_checks_the_window_after_the_last_acknowledgement() {
    let text = r#"
        filesystem = "ext4"
        size_mib = 32
        workload = "echo old > file && sync -f . && echo new >> file && echo done"
        check = '! grep -q done "$FLUSHLINE_ACKNOWLEDGED" || grep -q new file'
    "#;
    if has_prerequisites() {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("test.toml"), text).unwrap();
        run_command(build_command("crash-test test.toml --states 1").current_dir(&directory), 1);
    }
}

#[test]
fn raw_disk_keeps_its_size_if_setup_truncates_it() {
    let text = r#"
        filesystem = "raw"
        size_mib = 1
        setup = "printf a > disk"
        workload = "printf b | dd of=disk seek=1000"
        check = '[ $(head -c 1 disk) = a ] && [ $(wc -c < disk) = 1048576 ]'
    "#;
    if has_prerequisites() {
        run_test(text, &[], 0);
    }
}

#[test]
fn raw_disks_share_one_cut_with_the_acknowledgements() {
    let build_text = |conversion: &str| {
        format!(
            r#"
            filesystem = "raw"
            disks = 2
            size_mib = 1
            workload = "printf a | dd of=disk0 {conversion}; echo first; printf b | dd of=disk1 oflag=dsync; echo second"
            check = '''case $(head -qc 1 disk0 disk1 | tr -d '\0')/$(wc -l < "$FLUSHLINE_ACKNOWLEDGED") in
                /0 | a/1 | ab/2) ;; *) exit 1; esac'''
        "#
        )
    };
    if has_prerequisites() {
        let states = run_test(&build_text("conv=fsync"), &[], 0)["states"].take();
        assert_eq!((&states["checked"], &states["is_exhaustive"]), (&json!(3), &json!(true)));
        run_test(&build_text(""), &[], 1);
    }
}

#[test]
fn test_that_cannot_show_anything_does_not_pass() {
    if !has_prerequisites() {
        return;
    }
    let cases = [
        ("workload = 'true'\ncheck = 'false'", "without a crash, check exited with code 1"),
        ("workload = 'exit 7'\ncheck = 'true'", "workload exited with code 7"),
        ("workload = 'sleep 99'\ncheck = 'true'\nworkload_timeout_s = 1", "workload timed out"),
        ("workload = 'true'\ncheck = 'true'\ndisks = 0", "disks: expected 1 to 16"),
        ("workload = 'true'\nchek = 'true'", "line 3"),
        ("workload = 'echo a > disk'\ncheck = 'mkdir $OUTSIDE/a'", "second run without a crash"),
        ("setup = 'echo >> disk'\nworkload = 'true'\ncheck = 'true'", "size_mib is 512"),
    ];
    for (keys, expected_message) in cases {
        let (directory, text) = (TempDir::new().unwrap(), format!("filesystem = 'raw'\n{keys}"));
        let message = run_command(
            build_test_command(directory.path(), &text).env("OUTSIDE", directory.path()),
            2,
        );
        assert!(message.contains(expected_message), "{message}");
    }
    run_test("filesystem = 'ext4'\nworkload = 'echo done'\ncheck = 'true'", &[], 3);
}

#[test]
fn killed_test_leaves_no_process_mount_or_loop_device() {
    if !has_prerequisites() {
        return;
    }
    let directory = TempDir::new().unwrap();
    let path = directory.path().to_str().unwrap();
    let text = format!(
        "filesystem = 'ext4'\ncheck = 'true'\nworkload = 'while :; do date > file; sync file; touch {path}/started; done'"
    );
    let process =
        BackgroundProcess::spawn(build_test_command(directory.path(), &text).env("TMPDIR", path));
    wait_until("the workload runs", || directory.path().join("started").exists());
    let mounts =
        fs::read_to_string(format!("/proc/{}/mounts", list_processes(directory.path())[0]))
            .unwrap();
    let device =
        mounts.lines().rev().find_map(|line| line.strip_prefix("/dev/loop")?.split(' ').next());
    // The sequence number changes when the device is detached, even if another test takes it at once.
    let read_sequence =
        || fs::read_to_string(format!("/sys/block/loop{}/diskseq", device.unwrap())).ok();
    let attached_sequence = read_sequence();
    drop(process);
    wait_until("the workload ends", || list_processes(directory.path()).is_empty());
    wait_until("the loop device is detached", || read_sequence() != attached_sequence);
    assert!(!fs::read_to_string("/proc/mounts").unwrap().contains(path));
}

#[test]
fn torn_write_is_reported_with_its_kept_length() {
    if !has_prerequisites() {
        return;
    }
    let text = r#"filesystem = "raw"
        size_mib = 1
        workload = "yes | dd of=disk bs=16384 count=1 iflag=fullblock conv=notrunc,fsync status=none"
        check = 'count=$(tr -cd y < disk | wc -c); [ $count = 0 ] || [ $count = 8192 ]'"#;
    let write = run_test(text, &[], 1)["failure"]["lost_writes"][0].take();
    let write: flushline_crash_test::LostWrite = serde_json::from_value(write).unwrap();
    assert!((1..16384).contains(&write.kept_length), "{write:?}");
    let expected = format!("{} bytes are missing from the 16384 bytes", 16384 - write.kept_length);
    assert!(write.to_string().starts_with(&expected), "{write}");
}

/// VERDICT-1: adjacent writes inside one sector were taken for one call unless the writer was in a
/// synchronous system call. Needs Python, XFS and Linux 6.15.
#[test]
fn adjacent_writes_in_one_sector_keep_their_order_with_the_flushes_of_another_disk() {
    let cases = [
        ("ext4", "pwrite"),
        ("xfs", "aio"),
        ("raw", "pwrite"),
        ("raw", "aio"),
        ("raw", "io_uring"),
    ];
    for (filesystem, interface) in cases.into_iter().filter(|_| has_prerequisites()) {
        let paths = if filesystem == "raw" { "disk0 disk1" } else { "disk0/table disk1/log" };
        let size_mib = if filesystem == "xfs" { 320 } else { 32 };
        let text = format!(
            r#"
            filesystem = "{filesystem}"
            disks = 2
            size_mib = {size_mib}
            setup = "head -c 4096 /dev/zero | tee {paths}"
            workload = "python3 -IS {script} write {paths}"
            check = "python3 -IS {script} check {paths}"
        "#,
            script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/adjacent_writes.py")
        );
        run_test(&text, &[("INTERFACE", interface), ("ORDER", "log-first")], 0);
        let report = run_test(&text, &[("INTERFACE", interface), ("ORDER", "table-first")], 1);
        assert_eq!(
            report["failure"]["output"], "slots without a record: [1]\n",
            "{filesystem}, {interface}"
        );
    }
}

#[test]
fn interrupted_reduction_keeps_the_failure() {
    // After two failures, which find and confirm the state, it passes without a crash and then hangs.
    let text = r#"filesystem = "raw"
        size_mib = 1
        workload = "printf a | dd of=disk; echo done"
        check = '''grep -q a disk || [ ! -s "$FLUSHLINE_ACKNOWLEDGED" ] || { echo >> $OUTSIDE/failures; exit 1; }
            [ $(cat $OUTSIDE/failures | wc -l) -lt 2 ] || mkdir $OUTSIDE/second || { touch $OUTSIDE/hangs; sleep 99; }'''"#;
    for signal in [Signal::TERM, Signal::KILL].into_iter().filter(|_| has_prerequisites()) {
        let directory = TempDir::new().unwrap();
        let path = directory.path();
        fs::write(path.join("test.toml"), text).unwrap();
        let mut command = build_command("crash-test test.toml --jobs 1 --output result");
        command.current_dir(path).env("OUTSIDE", path).env("TMPDIR", path);
        let mut process = BackgroundProcess::spawn(&mut command);
        wait_until("the reduction hangs", || path.join("hangs").exists());
        send_signal(process.child.id().into(), signal);
        assert_eq!(process.child.wait().unwrap().code(), (signal == Signal::TERM).then_some(1));
        let report: Value =
            fs::read_to_string(path.join("result/report.json")).unwrap().parse().unwrap();
        assert_eq!(report["failure"]["is_partly_reduced"], true, "{report}");
        let mut replay = build_command("crash-test test.toml --replay result/failure.bundle");
        run_command(replay.current_dir(path).env("OUTSIDE", path), 1);
    }
}

/// VERDICT-48: each write completed before the next command, so a flush covered writes that it had not
/// waited for.
#[test]
fn flush_does_not_cover_asynchronous_writes_that_are_in_flight() {
    let cases = [("raw", "aio"), ("raw", "io_uring"), ("ext4", "aio"), ("ext4", "io_uring")];
    for (filesystem, interface) in cases.into_iter().filter(|_| has_prerequisites()) {
        let text = format!(
            r#"
            filesystem = "{filesystem}"
            size_mib = {size_mib}
            setup = "head -c 300000 /dev/zero > disk"
            workload = "python3 -BS {script} write"
            check = "python3 -BS {script} check"
        "#,
            size_mib = if filesystem == "raw" { 1 } else { 32 },
            script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/concurrent_writes.py")
        );
        run_test(&text, &[("INTERFACE", interface), ("ORDER", "wait-first")], 0);
        run_test(&text, &[("INTERFACE", interface), ("ORDER", "flush-first")], 1);
    }
}

/// VERDICT-48: after two such writes, only a second recording with one command at a time was tested.
#[test]
fn asynchronous_writes_that_meet_inside_a_sector_stay_in_flight() {
    let text = format!(
        r#"
        filesystem = "raw"
        size_mib = 1
        workload = "SPLIT_SECTOR=yes python3 -BS {script} write"
        check = "SPLIT_SECTOR=yes python3 -BS {script} check"
    "#,
        script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/concurrent_writes.py")
    );
    for (order, code) in
        [("wait-first", 0), ("flush-first", 1)].into_iter().filter(|_| has_prerequisites())
    {
        run_test(&text, &[("INTERFACE", "aio"), ("ORDER", order)], code);
    }
}

/// VERDICT-60. The check fails on whatever a real reboot would have changed.
#[test]
fn check_runs_in_a_new_boot() {
    let text = r#"filesystem = "raw"
        size_mib = 1
        workload = '''
            touch /run/$NAME /dev/shm/$NAME && ipcmk -M 4096 >&2 && printf a | dd of=disk || exit
            echo $(cat /proc/sys/kernel/random/boot_id) $(date +%s)'''
        check = '''
            [ ! -e /run/$NAME -a ! -e /dev/shm/$NAME -a $(wc -l < /proc/sysvipc/shm) = 1 ] || exit
            [ $(stat -f -c %T /proc/sys/kernel/random/boot_id) = proc ] || exit
            read id time < "$FLUSHLINE_ACKNOWLEDGED" || exit 0
            [ $id != $(cat /proc/sys/kernel/random/boot_id) ] || exit
            [ $(grep btime /proc/stat | cut -d ' ' -f 2) -gt $time ]'''"#;
    if has_prerequisites() {
        // The tester's own files stay visible even below a directory that each boot replaces.
        for directory in ["/tmp", "/dev/shm"] {
            run_test(text, &[("NAME", "flushline-boot-marker"), ("TMPDIR", directory)], 0);
        }
    }
}

/// VERDICT-60. The program trusts unsynced data within one boot. In the second case, its check does
/// not work in a user namespace. The user gets a private `/dev/fuse`.
#[test]
fn without_root_a_check_gets_a_new_boot_id_or_its_failure_is_no_violation() {
    let text = r#"filesystem = "raw"
        size_mib = 1
        workload = "printf a | dd of=disk; cat /proc/sys/kernel/random/boot_id"
        check = '''[ -z "$NEEDS_ALL_UIDS" ] || [ $(stat -c %u /) = 0 ] || exit
            ! grep -qFf /proc/sys/kernel/random/boot_id "$FLUSHLINE_ACKNOWLEDGED" || grep -q a disk'''"#;
    let script = "mount -t tmpfs tmpfs devices && mknod -m 666 devices/fuse c 10 229 && \
        mount --bind devices/fuse /dev/fuse && touch flushline && mount --bind $0 flushline && \
        exec setpriv --reuid nobody --regid nogroup --clear-groups ./flushline crash-test test.toml";
    for (value, expected_code) in [("", 0), ("yes", 3)].into_iter().filter(|_| has_prerequisites())
    {
        let directory = TempDir::new().unwrap();
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o777)).unwrap();
        fs::create_dir(directory.path().join("devices")).unwrap();
        fs::write(directory.path().join("test.toml"), text).unwrap();
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_flushline")]);
        command.current_dir(&directory).env("TMPDIR", directory.path());
        run_command(command.env("NEEDS_ALL_UIDS", value), expected_code);
    }
}

/// VERDICT-66, VERDICT-76.
#[test]
fn acknowledgement_counts_with_colours_and_is_missed_on_standard_error() {
    let cases = [(r"printf '\033[1m1\033[0m\n'", 1), ("echo 1 >&2", 3)];
    for (command, expected_code) in cases.into_iter().filter(|_| has_prerequisites()) {
        let text = format!(
            r#"filesystem = "raw"
            size_mib = 1
            workload = '''printf a | dd of=disk; {command}; true'''
            check = '! grep -qx 1 "$FLUSHLINE_ACKNOWLEDGED" || grep -q a disk'"#
        );
        run_test(&text, &[], expected_code);
    }
}
