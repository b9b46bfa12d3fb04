//! The file that holds a replica's [`StartRecord`], outside the directory of the disks.
//!
//! A restore of the whole cluster directory brings back a matching pair of record and disk. So each
//! record is a new file that names its own birth time, which no copy preserves, and that of the disk.

use std::ffi::c_long;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use flushline_device::{get_directory, sync_with_directory};
use flushline_protocol::ClusterId;
use flushline_store::{StartId, StartRecord};
use flushline_transport::{FileError, read_toml};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;
/// One second, and the lag of the kernel's coarse clock, from which files take their times.
const MAX_TIME_RESOLUTION: Duration = Duration::from_millis(1050);

/// The numbers are hexadecimal, because a TOML integer has only 63 bits.
#[derive(Serialize, Deserialize)]
struct RecordContent {
    format_version: u32,
    cluster_id: ClusterId,
    start_id: String,
    record_identity: String,
    disk_identity: String,
}

pub struct StartRecordFile {
    path: PathBuf,
    cluster_id: ClusterId,
    /// 0 unless the disk is a regular file.
    disk_identity: u64,
    /// A simulated disk does not survive a power loss of its host either.
    needs_sync: bool,
    unwritten_id: Option<StartId>,
}

/// Differs between a file and its copies, but survives a rename.
pub fn get_file_identity(metadata: &Metadata) -> u64 {
    get_birth_time(metadata).unwrap_or(metadata.ino())
}

/// In nanoseconds.
fn get_birth_time(metadata: &Metadata) -> Option<u64> {
    let age = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    age.filter(|age| !age.is_zero()).map(|age| age.as_nanos() as u64)
}

/// Returns the number that differs between two files with one inode number, or 0 if the filesystem has none.
#[expect(unsafe_code, reason = "`rustix` has no wrapper of FS_IOC_GETVERSION")]
fn read_generation_number(path: &Path) -> u32 {
    const GET_VERSION: Opcode = opcode::read::<c_long>(b'v', 1);
    let Ok(file) = File::open(path) else { return 0 };
    let mut buffer = [0u32; 2];
    // SAFETY: The opcode declares one `long`, which `buffer` can hold. Filesystems write an `int`.
    let result = unsafe { ioctl(&file, Updater::<GET_VERSION, _>::new(&mut buffer)) };
    result.map_or(0, |()| buffer[0])
}

/// Sleeps until a new file gets a later time than the record at `path`, if its filesystem stores whole
/// seconds. Otherwise a later record, or a restored copy, could have the identity that this one names.
fn wait_for_later_file_time(path: &Path) {
    let get_change_time = || {
        let stamp = path.with_extension("stamp").metadata().ok()?;
        Some(Duration::new(stamp.ctime().try_into().ok()?, stamp.ctime_nsec() as u32))
    };
    let birth_time = path.metadata().ok().as_ref().and_then(get_birth_time);
    let time = birth_time.map(Duration::from_nanos).or_else(get_change_time);
    // The age of the record is unknown, because a file server has its own clock.
    if time.is_some_and(|time| time.subsec_nanos() == 0) {
        std::thread::sleep(MAX_TIME_RESOLUTION);
    }
}

fn format_number(number: u64) -> String {
    format!("{number:016x}")
}

impl StartRecordFile {
    /// A simulated disk has no `disk_path`. May sleep for `MAX_TIME_RESOLUTION`.
    pub fn new(path: PathBuf, cluster_id: ClusterId, disk_path: Option<&Path>) -> Self {
        wait_for_later_file_time(&path);
        let metadata = disk_path.and_then(|path| path.metadata().ok()).filter(Metadata::is_file);
        let disk_identity = metadata.as_ref().map_or(0, get_file_identity);
        Self {
            path,
            cluster_id,
            disk_identity,
            needs_sync: disk_path.is_some(),
            unwritten_id: None,
        }
    }

    pub fn read_record(&self) -> StartRecord {
        match (self.path.metadata(), read_toml::<RecordContent>(&self.path)) {
            (Err(error), _) if error.kind() == ErrorKind::NotFound => StartRecord::Missing,
            (_, Ok(content)) if content.cluster_id != self.cluster_id => StartRecord::Missing,
            (Ok(metadata), Ok(content))
                if content.format_version == FORMAT_VERSION
                    && self.list_identities(&metadata).contains(&content.record_identity)
                    && content.disk_identity == format_number(self.disk_identity) =>
            {
                let id = u64::from_str_radix(&content.start_id, 16);
                id.map_or(StartRecord::Invalid, |id| StartRecord::Valid(StartId(id)))
            }
            _ => StartRecord::Invalid,
        }
    }

    /// Fails only if the previous record stays valid, because an older copy would then match it.
    pub fn write_record(&mut self, id: StartId) -> Result<(), FileError> {
        self.unwritten_id = None;
        let Err(error) = self.replace_file(id) else { return Ok(()) };
        // An overwrite would need no space, but would keep the identity that an older copy names.
        if matches!(self.read_record(), StartRecord::Valid(_)) {
            let result = fs::remove_file(&self.path)
                .and_then(|()| File::open(get_directory(&self.path))?.sync_all());
            result.map_err(|error| FileError::new(&self.path, error))?;
        }
        let path = self.path.display();
        tracing::warn!(%path, %error, "until this start is recorded, the next one assumes a restore");
        self.unwritten_id = Some(id);
        self.retry_write();
        Ok(())
    }

    /// Repeats the last write if it has failed.
    pub fn retry_write(&mut self) {
        self.unwritten_id = self.unwritten_id.filter(|&id| self.replace_file(id).is_err());
    }

    /// A filesystem reuses inode numbers. So without birth times, each record also names the change
    /// time and the generation number of a second file, which is written just before it.
    ///
    /// Returns the identity of the record, and the one without that number, which earlier releases wrote.
    fn list_identities(&self, metadata: &Metadata) -> [String; 2] {
        let identities = get_birth_time(metadata).map(|time| [time; 2]).unwrap_or_else(|| {
            let stamp_path = self.path.with_extension("stamp");
            let stamp = stamp_path.metadata();
            let time =
                stamp.map_or(0, |it| it.ctime().wrapping_mul(1_000_000_000) ^ it.ctime_nsec());
            let identity = metadata.ino() ^ time as u64;
            [identity ^ u64::from(read_generation_number(&stamp_path)), identity]
        });
        identities.map(format_number)
    }

    fn replace_file(&self, id: StartId) -> io::Result<()> {
        let (directory, new_path) = (get_directory(&self.path), self.path.with_extension("new"));
        if !directory.exists() {
            fs::create_dir_all(directory)?;
            // Root may start the cluster of a user, who must be able to replace the records.
            let parent = get_directory(directory).metadata()?;
            let _ = chown(directory, Some(parent.uid()), Some(parent.gid()));
            let _ = fs::set_permissions(directory, parent.permissions());
            self.needs_sync.then(|| sync_with_directory(directory)).transpose()?;
        }
        let mut file = create_file(&new_path)?;
        if get_birth_time(&file.metadata()?).is_none() {
            let stamp = create_file(&self.path.with_extension("stamp"))?;
            self.needs_sync.then(|| stamp.sync_all()).transpose()?;
        }
        let [record_identity, _] = self.list_identities(&file.metadata()?);
        let content = RecordContent {
            format_version: FORMAT_VERSION,
            cluster_id: self.cluster_id,
            start_id: format_number(id.0),
            record_identity,
            disk_identity: format_number(self.disk_identity),
        };
        file.write_all(toml::to_string(&content).map_err(io::Error::other)?.as_bytes())?;
        self.needs_sync.then(|| file.sync_all()).transpose()?;
        fs::rename(new_path, &self.path)?;
        if self.needs_sync { File::open(directory)?.sync_all() } else { Ok(()) }
    }
}

/// Replaces any file at `path` by a new one.
fn create_file(path: &Path) -> io::Result<File> {
    if path.exists() {
        fs::remove_file(path)?;
    }
    File::create_new(path)
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    /// Returns a new file with the content of `source`, and another identity despite a coarse clock.
    fn copy_file(source: &Path) -> PathBuf {
        let get_identity = |path: &Path| get_file_identity(&path.metadata().unwrap());
        let target = source.with_extension("copy");
        while !target.exists() || get_identity(&target) == get_identity(source) {
            let _ = fs::remove_file(&target);
            fs::copy(source, &target).unwrap();
        }
        target
    }

    /// LOSS-28.
    #[test]
    fn record_is_invalid_after_a_restore_of_itself_or_of_the_disk_file() {
        let directory = TempDir::new().unwrap();
        let [path, disk_path] = ["starts/s0r0.toml", "disk"].map(|it| directory.path().join(it));
        fs::write(&disk_path, "").unwrap();
        let open_file = |id| StartRecordFile::new(path.clone(), ClusterId(id), Some(&disk_path));
        assert_eq!(open_file(1).read_record(), StartRecord::Missing);
        for restored_path in [&path, &disk_path] {
            open_file(1).write_record(StartId(u64::MAX)).unwrap();
            assert_eq!(open_file(1).read_record(), StartRecord::Valid(StartId(u64::MAX)));
            fs::rename(copy_file(restored_path), restored_path).unwrap();
            assert_eq!(open_file(1).read_record(), StartRecord::Invalid);
        }
        assert_eq!(open_file(2).read_record(), StartRecord::Missing);
    }

    /// LOSS-41 and HANG-64.
    #[test]
    fn failed_write_removes_the_record_and_is_repeated() {
        let directory = TempDir::new().unwrap();
        let [path, blocker] = ["s0r0.toml", "s0r0.new"].map(|it| directory.path().join(it));
        let mut file = StartRecordFile::new(path, ClusterId(1), None);
        file.write_record(StartId(1)).unwrap();
        fs::create_dir(&blocker).unwrap();
        file.write_record(StartId(2)).unwrap();
        assert_eq!(file.read_record(), StartRecord::Missing);
        fs::remove_dir(blocker).unwrap();
        file.retry_write();
        assert_eq!(file.read_record(), StartRecord::Valid(StartId(2)));
    }
}
