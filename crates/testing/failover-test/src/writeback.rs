//! Sends some dirty pages of a file system to its disk, as the kernel may at any time.

use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use flushline_random::Random;
use rustix::fs::{Advice, fadvise};

/// Starts the writeback of a seeded range of some files below `root`, and may then commit the journal.
/// It runs inside a node, and flushes the disk only for that commit.
pub fn write_back_pages(root: &Path, seed: u64) -> io::Result<()> {
    let (mut random, mut directories) = (Random::new(seed), vec![root.to_owned()]);
    let file_probability = random.sample_choice(&[0.0, 0.5, 0.5, 1.0]);
    while let Some(directory) = directories.pop() {
        // The service removes files and directories meanwhile.
        let mut entries = Vec::from_iter(fs::read_dir(directory).into_iter().flatten().flatten());
        entries.sort_by_key(fs::DirEntry::file_name);
        for entry in entries {
            match entry.file_type() {
                Ok(kind) if kind.is_dir() => directories.push(entry.path()),
                Ok(kind) if kind.is_file() && random.sample_bool(file_probability) => {
                    _ = write_back_range(&entry.path(), &mut random);
                }
                _ => {}
            }
        }
    }
    if file_probability == 0.0 || random.sample_bool(0.5) {
        File::open(root)?.sync_all()?;
    }
    Ok(())
}

/// The bounds prefer the end of the file, where a log has its dirty pages.
fn write_back_range(path: &Path, random: &mut Random) -> io::Result<()> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = File::options().read(true).custom_flags(flags).open(path)?;
    let length = file.metadata()?.len();
    let mut sample_offset = || {
        let distance = (length as f64).powf(random.sample_fraction()) as u64;
        length.saturating_sub(distance)
    };
    let (first, second) = (sample_offset(), sample_offset());
    let (start, end) = (first.min(second), first.max(second));
    // A length of 0 reaches the end of the file.
    let (offset, length) = random.sample_choice(&[(0, 0), (0, end), (start, end - start)]);
    // It starts the writeback of the range, and drops only pages that are clean.
    Ok(fadvise(&file, offset, NonZeroU64::new(length), Advice::DontNeed)?)
}
