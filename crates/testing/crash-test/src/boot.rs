//! What a program can observe of a reboot: the boot id, the clocks, and the directories in memory.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use rustix::process::geteuid;
use rustix::time::{ClockId, clock_gettime};

pub(crate) const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const DOMAIN_NAME_PATH: &str = "/proc/sys/kernel/domainname";
const MEMORY_DIRECTORIES: [&str; 2] = ["/run", "/dev/shm"];

/// The private files and mounts of one boot.
pub struct BootFiles<'a> {
    /// A new directory in a tmpfs, which must last as long as the boot.
    directory: &'a Path,
    /// The shell commands before the mounts, each followed by `&&`.
    preparation: String,
    /// In the format of `/etc/fstab`. Relative paths start at `directory`.
    mounts: String,
}

impl<'a> BootFiles<'a> {
    pub fn new(directory: &'a Path) -> Self {
        Self { directory, preparation: String::new(), mounts: String::new() }
    }

    /// Gives the boot its own `/run` and `/dev/shm`. As root, those start with the machine's files.
    pub fn with_memory_directories(directory: &'a Path) -> io::Result<Self> {
        let mut files = Self::new(directory);
        if !geteuid().is_root() {
            // A user cannot write elsewhere in `/run`, nor cover a directory with mounts by an overlay.
            let runtime_path = format!("/run/user/{}", geteuid().as_raw());
            for (path, mode) in [("/run/lock", 1777), (&runtime_path, 700), ("/dev/shm", 1777)] {
                if Path::new(path).is_dir() {
                    files.mounts += &format!("boot {path} tmpfs mode={mode}\n");
                }
            }
            return Ok(files);
        }
        for (name, mode) in [("run", 0o755), ("run/lock", 0o1777), ("shm", 0o1777)] {
            fs::create_dir(directory.join(name))?;
            fs::set_permissions(directory.join(name), Permissions::from_mode(mode))?;
        }
        // The machine's own file has the time of its boot.
        files.write_public_file("run/utmp", "")?;
        for (path, name) in MEMORY_DIRECTORIES.into_iter().zip(["run", "shm"]) {
            fs::create_dir(directory.join(format!("{name}.work")))?;
            files.mounts += &format!(
                "boot {path} overlay lowerdir={path},upperdir={name},workdir={name}.work\n"
            );
        }
        Ok(files)
    }

    fn write_public_file(&self, name: &str, content: &str) -> io::Result<()> {
        fs::write(self.directory.join(name), content)?;
        fs::set_permissions(self.directory.join(name), Permissions::from_mode(0o644))
    }

    /// Lets the file `path`, if the machine has it, appear with `content`.
    pub fn replace_file(&mut self, path: &str, content: &str) -> io::Result<()> {
        let name = path.replace('/', "_");
        self.write_public_file(&name, content)?;
        if Path::new(path).exists() {
            // A mount precedes the overlays, which may hide `directory`.
            self.mounts.insert_str(0, &format!("./{name} {path} none bind\n"));
        }
        Ok(())
    }

    pub fn renew_boot_id(&mut self) -> io::Result<()> {
        let id = fs::read_to_string("/proc/sys/kernel/random/uuid")?;
        if !geteuid().is_root() {
            return self.replace_file(BOOT_ID_PATH, &id);
        }
        // libmdbx trusts the id only in a file of procfs. The NIS domain name of the boot's UTS namespace
        // is such a file with a free content.
        self.preparation += &format!("echo {} >{DOMAIN_NAME_PATH} && ", id.trim());
        self.mounts += &format!("{DOMAIN_NAME_PATH} {BOOT_ID_PATH} none bind\n");
        Ok(())
    }

    /// Returns the shell command that makes the mounts, in the namespaces of the boot. The directory
    /// `shared` stays visible and writable wherever it is.
    pub fn build_mount_command(self, shared: &Path) -> anyhow::Result<String> {
        fs::write(self.directory.join("fstab"), self.mounts)?;
        let shared_path = fs::canonicalize(shared)?;
        let [directory, shared] = [quote_path(self.directory)?, quote_path(&shared_path)?];
        let mut command = format!("{}cd {directory} && mount -n -a -T fstab", self.preparation);
        if MEMORY_DIRECTORIES.iter().any(|path| shared_path.starts_with(path)) {
            command += &format!(
                " && mkdir -p {shared} && mount -n --no-canonicalize --rbind /proc/self/fd/5 {shared}"
            );
        }
        Ok(format!("( {command} ) 5<{shared} >&2"))
    }
}

pub fn quote_path(path: &Path) -> anyhow::Result<String> {
    let text = path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?;
    Ok(shlex::try_quote(text)?.into())
}

fn read_clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().expect("the clock is not negative")
}

/// Returns the arguments of `unshare` for clocks that show `uptime_s` and a fraction of a second now.
pub(crate) fn build_clock_arguments(uptime_s: u32) -> anyhow::Result<Vec<String>> {
    // The offsets of a new time namespace replace those of this process.
    let own_offsets = fs::read_to_string("/proc/self/timens_offsets")
        .context("the kernel has no time namespaces, which need Linux 5.6")?;
    let clocks = [("monotonic", ClockId::Monotonic), ("boottime", ClockId::Boottime)];
    let mut arguments = vec!["--time".to_owned()];
    for ((name, id), line) in clocks.into_iter().zip(own_offsets.lines()) {
        let own_offset_s: i64 = line.split_whitespace().nth(1).unwrap_or_default().parse()?;
        let offset_s = own_offset_s + i64::from(uptime_s) - read_clock(id).as_secs() as i64;
        arguments.push(format!("--{name}={offset_s}"));
    }
    Ok(arguments)
}

/// Returns how long a machine that has just lost power must stay off, so that its boot time, in whole
/// seconds, is later than the time of each file that it wrote. That is less than 2 s.
pub fn compute_reboot_delay() -> Duration {
    let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let uptime = read_clock(ClockId::Boottime);
    let round_up = |time: Duration| Duration::from_secs(time.as_secs() + 1);
    // The offset of a clock has whole seconds, so a boot begins at a whole second of this machine's uptime.
    round_up(uptime + (round_up(wall_time) - wall_time)) - uptime
}
