use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Context;
use flushline_disk::{AtomicUnit, DiskModel, Image};
use flushline_disk_fuse::{Continuation, ServedDisk, WriteHolder, mount_shared_disk};
use flushline_history::RunDirectory;

use crate::commands::fuse_session::serve_session;
use crate::exit::{Exit, reject_input};

/// How long the first asynchronous writes stay in flight.
const FIRST_WRITE_DELAY: Duration = Duration::from_millis(100);
const JOINED_WRITE_REASON: &str = "that ended inside a sector could not occur, because the kernel \
    did not tell whether the next write belonged to the same call; write whole sectors of \
    --atomic-write-bytes from buffers that are aligned to it";

/// Expose a simulated disk as the file MOUNTPOINT/disk, where fsync is a flush
///
/// MOUNTPOINT/control accepts `power-off [at=N] [strategy=NAME] [seed=N]` and `power-on`, and reads
/// as the status in JSON. With at=N the power fails during the Nth write or flush from now. The
/// command runs in the foreground until it is unmounted or interrupted.
#[derive(clap::Args)]
#[command(after_help = "Example:
  flushline disk serve mnt --size-mib 64 --output run &
  echo hello | dd of=mnt/disk conv=notrunc
  echo power-off strategy=lose-all > mnt/control
  flushline replay run --crash 1 --image crashed.img")]
pub struct Arguments {
    /// An existing directory
    mountpoint: PathBuf,
    /// Receives the crash records, in DIR/crashes
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Start with this many MiB of zeros
    #[arg(long, value_name = "N", default_value_t = 1024, value_parser = clap::value_parser!(u64).range(1..=1 << 30))]
    size_mib: u64,
    /// Start with this raw image, which is only read and must not change
    #[arg(long, value_name = "FILE", conflicts_with = "size_mib")]
    base: Option<PathBuf>,
    /// The unit that a power loss never tears: 512 or 4096
    #[arg(long, value_name = "N", default_value_t = 512)]
    atomic_write_bytes: u64,
    /// Crashes derive their seeds from this one
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<Exit> {
        let mountpoint = self.mountpoint.display();
        if !self.mountpoint.is_dir() {
            return Err(reject_input(format!("mountpoint {mountpoint} is not a directory")));
        }
        let (mut disk, _output_lock) = self.create_disk().map_err(reject_input)?;
        let joined_write_count = count_joined_writes(&mut disk);
        let path = self.mountpoint.canonicalize()?;
        let disk = Arc::new(Mutex::new(disk));
        let holder = WriteHolder::start(FIRST_WRITE_DELAY, |_| ())?;
        let session = mount_shared_disk(disk.clone(), Some(holder), &path)
            .with_context(|| format!("cannot mount {mountpoint}"))?;
        let finish_serving = move || {
            let mut disk = disk.lock().unwrap_or_else(PoisonError::into_inner);
            disk.record_crash().context("cannot write the record of the last crash")?;
            let count = joined_write_count.load(Ordering::Relaxed);
            if count == 0 {
                return Ok(Exit::Success);
            }
            eprintln!("inconclusive: the states after {count} writes {JOINED_WRITE_REASON}");
            Ok(Exit::Inconclusive)
        };
        serve_session(session, path, &format!("serving {mountpoint}/disk"), finish_serving)
    }

    /// Also returns the locked crash directory.
    fn create_disk(&self) -> anyhow::Result<(ServedDisk, File)> {
        let unit = AtomicUnit::try_from(self.atomic_write_bytes)?;
        let image = match &self.base {
            Some(path) => Image::open_base(path)?,
            None => Image::new(self.size_mib << 20),
        };
        let (capacity, unit_bytes) = (image.capacity_bytes(), unit.bytes());
        anyhow::ensure!(
            capacity % unit_bytes == 0,
            "--base has {capacity} bytes; expected a multiple of {unit_bytes}"
        );
        let directory = RunDirectory::new(&self.output).crash_directory();
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let lock = File::open(&directory)?;
        // A filesystem without locks of directories still refuses the second record of one id.
        anyhow::ensure!(
            !matches!(lock.try_lock(), Err(TryLockError::WouldBlock)),
            "another `disk serve` uses {}",
            directory.display()
        );
        anyhow::ensure!(
            directory.read_dir()?.next().is_none(),
            "{} is not empty",
            directory.display()
        );
        let model = DiskModel::new(image, unit).with_destaging_seed(self.seed);
        Ok((ServedDisk::new(model, self.seed, &directory)?, lock))
    }
}

/// Returns a counter of the write requests that `disk` joins although they may be separate calls.
fn count_joined_writes(disk: &mut ServedDisk) -> Arc<AtomicU64> {
    let count = Arc::new(AtomicU64::new(0));
    let shared_count = count.clone();
    disk.set_observer(move |_, continuation| {
        if continuation == Some(Continuation::UnknownCall)
            && shared_count.fetch_add(1, Ordering::Relaxed) == 0
        {
            tracing::warn!("the state after a write {JOINED_WRITE_REASON}");
        }
    });
    count
}
