//! Real ext4 and XFS on `flushline disk serve`, as witnesses that the crash states are realistic.
//! ext4 without barriers is the negative control. The atomic unit is 4 KiB, because neither file
//! system always survives a torn metadata block that has a checksum. ext4 without checksums is the
//! witness for 512 bytes.
//!
//! Needs root, FUSE, loop devices, e2fsprogs and xfsprogs. `FLUSHLINE_CRASH_COUNT` sets the number of
//! power losses in each test.

mod common;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, IoSlice, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use common::{TestCluster, report_skipped_test};
use flushline_random::{Random, derive_seed};
use nix::sched::{CloneFlags, unshare};
use tempfile::TempDir;

const FLUSHLINE: &str = env!("CARGO_BIN_EXE_flushline");
const WRITER_COUNT: u64 = 3;

struct Filesystem {
    name: &'static str,
    size_mib: u64,
    mkfs_command: &'static str,
    fsck_command: &'static str,
    mount_options: &'static str,
    has_barriers: bool,
    atomic_write_bytes: u64,
}

const EXT4: Filesystem = Filesystem {
    name: "ext4",
    size_mib: 128,
    mkfs_command: "mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0",
    fsck_command: "e2fsck -f -n",
    mount_options: "loop,errors=remount-ro",
    has_barriers: true,
    atomic_write_bytes: 4096,
};

const XFS: Filesystem = Filesystem {
    name: "xfs",
    size_mib: 320,
    mkfs_command: "mkfs.xfs -q -s size=4096",
    fsck_command: "xfs_repair -n -f",
    mount_options: "loop,nouuid",
    has_barriers: true,
    atomic_write_bytes: 4096,
};

/// Runs `program` in `directory` with the space-separated `arguments`.
fn run_program(directory: &Path, program: &str, arguments: &str) -> Result<(), String> {
    let output = Command::new(program).args(arguments.split(' ')).current_dir(directory).output();
    let output = output.map_err(|error| format!("{program}: {error}"))?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(()) } else { Err(format!("{program} {arguments}: {text}")) }
}

#[derive(Debug)]
struct SyncedFile {
    id: u64,
    /// False if the directory's fsync may have returned after the power loss, which no real process
    /// could observe. XFS reports success for that call once it has shut down.
    is_rename_synced: bool,
}

struct Mount(PathBuf);

impl Drop for Mount {
    fn drop(&mut self) {
        // A child that another test is spawning can briefly hold inherited descriptors.
        for _ in 0..100 {
            if Command::new("umount")
                .arg(&self.0)
                .output()
                .is_ok_and(|output| output.status.success())
            {
                return;
            }
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        assert!(std::thread::panicking(), "cannot unmount {}", self.0.display());
    }
}

impl Filesystem {
    fn run_tool(directory: &Path, command: &str, image_name: &str) -> Result<(), String> {
        let (program, arguments) = command.split_once(' ').unwrap();
        run_program(directory, program, &format!("{arguments} {image_name}"))
    }

    fn create_base(&self) -> Result<TempDir, String> {
        let directory = TempDir::new().unwrap();
        fs::create_dir(directory.path().join("files")).unwrap();
        File::create(directory.path().join("base")).unwrap().set_len(self.size_mib << 20).unwrap();
        Self::run_tool(directory.path(), self.mkfs_command, "base").map(|()| directory)
    }

    fn mount_image(&self, directory: &Path, image_name: &str) -> Result<Mount, String> {
        let arguments = format!("-t {} -o {} {image_name} files", self.name, self.mount_options);
        run_program(directory, "mount", &arguments).map(|()| Mount(directory.join("files")))
    }

    /// Uses no Flushline code, so a defect cannot turn into a skipped test. Moves the calling thread to
    /// a mount namespace of its own.
    fn check_prerequisites(&self) -> Result<(), String> {
        // Any process that creates a mount namespace would copy a mount of the machine's namespace, and
        // so keep the file system alive after `umount`.
        unshare(CloneFlags::CLONE_NEWNS).map_err(|error| format!("mount namespace: {error}"))?;
        run_program(Path::new("/"), "mount", "--make-rprivate /")?;
        File::options()
            .write(true)
            .open("/dev/fuse")
            .map_err(|error| format!("/dev/fuse: {error}"))?;
        self.mount_image(self.create_base()?.path(), "base").map(drop)
    }

    /// Replays a crash record, and checks the kernel's recovery of that image.
    fn verify_crash(
        &self,
        directory: &Path,
        crash_id: u64,
        synced_files: &[SyncedFile],
    ) -> Result<(), String> {
        run_program(directory, FLUSHLINE, &format!("replay . --crash {crash_id} --image crashed"))
            .unwrap();
        if !self.has_barriers {
            // The kernel is not robust against corrupt images, so they are rejected in user space.
            Self::run_tool(directory, "e2fsck -p -E journal_only", "crashed")?;
            Self::run_tool(directory, self.fsck_command, "crashed")?;
        }
        let mount = self.mount_image(directory, "crashed")?;
        for &SyncedFile { id, is_rename_synced } in synced_files {
            let mut content = fs::read(mount.0.join(id.to_string()));
            if content.is_err() && !is_rename_synced {
                content = fs::read(mount.0.join(format!("{id}.new/file")));
            }
            if content.ok() != Some(generate_content(id)) {
                return Err(format!("fsynced file {id} is missing or differs"));
            }
        }
        drop(mount);
        Self::run_tool(directory, self.fsck_command, "crashed")
    }
}

struct Server {
    process: Child,
    directory: TempDir,
}

impl Server {
    /// Serves the image `base` of `directory`.
    fn start(directory: TempDir, seed: u64, atomic_write_bytes: u64) -> Self {
        fs::create_dir(directory.path().join("served")).unwrap();
        let process = Command::new(FLUSHLINE)
            .args(["disk", "serve", "served", "--base", "base", "--output", "."])
            .args([
                "--seed",
                &seed.to_string(),
                "--atomic-write-bytes",
                &atomic_write_bytes.to_string(),
            ])
            .env("FLUSHLINE_LOG", "off")
            .current_dir(&directory)
            .stderr(Stdio::piped())
            .spawn();
        let mut server = Self { process: process.unwrap(), directory };
        let mut line = String::new();
        BufReader::new(server.process.stderr.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("serving"), "{line}");
        server
    }

    fn send_request(&self, request: &str) {
        fs::write(self.directory.path().join("served/control"), request).unwrap();
    }

    fn get_status(&self) -> serde_json::Value {
        fs::read_to_string(self.directory.path().join("served/control")).unwrap().parse().unwrap()
    }

    /// Runs the workload until the power fails, and returns the files whose fsync succeeded. One
    /// power loss in five comes early, usually within the recovery from the previous one.
    fn run_until_power_loss(&self, filesystem: &Filesystem, seed: u64) -> Vec<SyncedFile> {
        let mut random = Random::new(seed);
        let max_command_number = if random.sample_bool(0.2) { 20 } else { 600 };
        self.send_request("power-on");
        self.send_request(&format!(
            "power-off at={}",
            random.sample_between(1, max_command_number)
        ));
        let result = filesystem.mount_image(self.directory.path(), "served/disk").map(|mount| {
            std::thread::scope(|scope| {
                let root = &mount.0;
                let start_writer =
                    |index| scope.spawn(move || write_files(self, root, derive_seed(seed, index)));
                let writers: Vec<_> = (0..WRITER_COUNT).map(start_writer).collect();
                writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
            })
        });
        assert_eq!(self.get_status()["is_powered"], false, "I/O failed with power on: {result:?}");
        result.unwrap_or_default()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = run_program(self.directory.path(), "umount", "--lazy served");
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn generate_content(file_id: u64) -> Vec<u8> {
    let mut random = Random::new(file_id);
    (0..random.sample_between(1, 5000)).flat_map(|_| random.next_u64().to_le_bytes()).collect()
}

/// Saves files until an operation fails. Unsynced writes and deletions run between them.
fn write_files(server: &Server, root: &Path, seed: u64) -> Vec<SyncedFile> {
    let save_file = |id: u64| -> io::Result<()> {
        let directory = root.join(format!("{id}.new"));
        fs::create_dir(&directory)?;
        fs::write(directory.join("unsynced"), generate_content(!id))?;
        let mut file = File::create(directory.join("file"))?;
        file.write_all(&generate_content(id))?;
        file.sync_all()?;
        fs::rename(directory.join("file"), root.join(id.to_string()))?;
        if id.is_multiple_of(2) {
            fs::remove_dir_all(directory)?;
        }
        File::open(root)?.sync_all()
    };
    let ids = (0..).map(|index| derive_seed(seed, index)).take_while(|id| save_file(*id).is_ok());
    ids.map(|id| SyncedFile { id, is_rename_synced: server.get_status()["is_powered"] == true })
        .collect()
}

/// Returns the failures, or `None` if this machine cannot run the test.
fn run_crashes(filesystem: &Filesystem, crashes_per_disk: u64) -> Option<Vec<String>> {
    #[expect(clippy::explicit_write, reason = "the runner hides `eprintln!` of a passing test")]
    let report = |text: String| {
        writeln!(io::stderr(), "{} -o {}: {text}", filesystem.name, filesystem.mount_options)
            .unwrap()
    };
    if let Err(reason) = filesystem.check_prerequisites() {
        report_skipped_test(&format!(
            "needs root, FUSE, loop devices, e2fsprogs and xfsprogs: {reason}"
        ));
        return None;
    }
    let crash_count =
        std::env::var("FLUSHLINE_CRASH_COUNT").map_or(10u64, |text| text.parse().unwrap());
    let (mut failures, mut file_count, mut lossy_crash_count) = (Vec::new(), 0, 0);
    for first_seed in (0..crash_count).step_by(crashes_per_disk as usize) {
        let server = Server::start(
            filesystem.create_base().unwrap(),
            first_seed,
            filesystem.atomic_write_bytes,
        );
        let mut synced_files = Vec::new();
        for (crash_id, seed) in (1..=crashes_per_disk).zip(first_seed..crash_count) {
            synced_files.extend(server.run_until_power_loss(filesystem, seed));
            lossy_crash_count +=
                u64::from(server.get_status()["last_crash"]["lost_write_count"] != 0);
            if let Err(failure) =
                filesystem.verify_crash(server.directory.path(), crash_id, &synced_files)
            {
                failures.push(format!("seed {seed}, {}: {failure}", server.get_status()));
                break;
            }
        }
        file_count += synced_files.len();
    }
    report(format!(
        "{} failures in {crash_count} crashes; {lossy_crash_count} with lost writes; {file_count} fsynced files",
        failures.len()
    ));
    assert!(file_count > 0 && lossy_crash_count > 0, "the workload tested nothing");
    Some(failures)
}

#[test]
fn ext4_keeps_every_fsynced_file() {
    assert_eq!(run_crashes(&EXT4, 5).unwrap_or_default(), [""; 0]);
}

/// VERDICT-22: a torn superblock fails its checksum before the journal can repair it.
#[test]
fn ext4_without_checksums_keeps_every_fsynced_file_with_small_sectors() {
    let filesystem = Filesystem {
        mkfs_command: "mkfs.ext4 -q -b 4096 -O ^metadata_csum -E lazy_itable_init=0,lazy_journal_init=0",
        atomic_write_bytes: 512,
        ..EXT4
    };
    assert_eq!(run_crashes(&filesystem, 5).unwrap_or_default(), [""; 0]);
}

#[test]
fn xfs_keeps_every_fsynced_file() {
    assert_eq!(run_crashes(&XFS, 5).unwrap_or_default(), [""; 0]);
}

#[test]
fn ext4_without_barriers_loses_data() {
    let filesystem = Filesystem {
        mount_options: "loop,errors=remount-ro,barrier=0",
        has_barriers: false,
        ..EXT4
    };
    assert!(run_crashes(&filesystem, 1).is_none_or(|failures| !failures.is_empty()));
}

fn has_fuse() -> bool {
    let result = File::options().write(true).open("/dev/fuse");
    result.inspect_err(|error| report_skipped_test(&format!("/dev/fuse: {error}"))).is_ok()
}

#[test]
fn reads_of_the_control_file_continue_one_status() {
    if !has_fuse() {
        return;
    }
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("base"), [0; 4096]).unwrap();
    let server = Server::start(directory, 1, 4096);
    let mut control = File::open(server.directory.path().join("served/control")).unwrap();
    let mut text = String::new();
    (&control).take(20).read_to_string(&mut text).unwrap();
    server.send_request("power-off");
    control.read_to_string(&mut text).unwrap();
    let status: serde_json::Value = text.parse().unwrap();
    assert_eq!(status, serde_json::json!({"is_powered": true, "last_crash": null}));
    let mut buffer = [0; 1024];
    let length = control.read_at(&mut buffer, 0).unwrap();
    let status: serde_json::Value = serde_json::from_slice(&buffer[..length]).unwrap();
    assert_eq!(status["is_powered"], false, "a read at offset 0 gets the current status");
}

/// The kernel splits a call after 256 pages or iovecs, which here is inside a sector.
#[test]
fn split_write_calls_never_tear_a_sector() {
    const CALL_BYTES: usize = 2 << 20;
    if !has_fuse() {
        return;
    }
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("base"), vec![0; CALL_BYTES]).unwrap();
    let server = Server::start(directory, 1, 4096);
    let path = server.directory.path().join("served/disk");
    for value in 1..=48u8 {
        let is_synchronous = value % 2 == 0;
        let flags = if is_synchronous { rustix::fs::OFlags::DSYNC.bits() } else { 0 };
        let mut disk = File::options().write(true).custom_flags(flags as i32).open(&path).unwrap();
        let buffer = vec![value; CALL_BYTES + 17];
        let iovec_bytes = [CALL_BYTES, 2049, 3001][value as usize % 3];
        let iovecs: Vec<_> = buffer[17..].chunks(iovec_bytes).map(IoSlice::new).collect();
        server.send_request(&format!("power-off strategy=uniform at={}", 2 + value / 12));
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| disk.write_vectored(&iovecs));
            if value % 5 != 0 {
                _ = writer.join().unwrap();
            }
            server.send_request("power-off strategy=uniform");
        });
        server.send_request("power-on");
        let image = fs::read(&path).unwrap();
        let is_torn = |sector: &[u8]| sector.iter().any(|byte| *byte != sector[0]);
        assert_eq!(image.chunks(4096).position(is_torn), None, "value {value}");
    }

    let flags = rustix::fs::OFlags::DSYNC.bits() as i32;
    let disk = File::options().write(true).custom_flags(flags).open(&path).unwrap();
    disk.write_all_at(&[255; 1000], 0).unwrap();
    server.send_request("power-off strategy=lose-all");
    server.send_request("power-on");
    assert_eq!(fs::read(&path).unwrap()[..1000], [255; 1000], "a finished O_DSYNC call is durable");
}

/// Fails if the file backend omits `fdatasync` for a flush.
#[test]
fn file_backend_keeps_acknowledged_creates() {
    if !has_fuse() {
        return;
    }
    let cluster = TestCluster::start("--shards 1 --replicas 1 --capacity-gib 1");
    cluster.run("cluster down");
    let (directory, disk_path) = (TempDir::new().unwrap(), cluster.path().join("disks/s0r0.disk"));
    fs::rename(&disk_path, directory.path().join("base")).unwrap();
    let server = Server::start(directory, 1, 4096);
    symlink(server.directory.path().join("served/disk"), disk_path).unwrap();
    cluster.run("cluster up");
    for (file_count, strategy) in (1..).zip(["lose-all", "uniform", "keep-few"]) {
        cluster.run(&format!("fs create /{strategy}"));
        server.send_request(&format!("power-off strategy={strategy}"));
        cluster.run("cluster down");
        server.send_request("power-on");
        cluster.run("cluster up");
        assert_eq!(cluster.run("fs ls /").lines().count(), file_count);
    }
    cluster.run("cluster down");
}
