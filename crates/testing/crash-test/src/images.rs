//! Creates the initial content of the disks.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use flushline_disk::Image;

use crate::sandbox::Boot;
use crate::{Filesystem, InvalidTest, Sandbox};

impl Sandbox<'_> {
    /// Formats the disks and runs the command `setup`.
    pub fn prepare_images(
        &self,
        setup: Option<&str>,
        timeout_s: u64,
    ) -> anyhow::Result<Vec<Image>> {
        let layout = &self.layout;
        let (_directory, paths) =
            self.export_images(&vec![Image::new(layout.size_mib << 20); layout.disk_count])?;
        let mkfs_arguments = match layout.filesystem {
            // Without lazy initialization, the kernel writes nothing that the workload did not cause.
            Filesystem::Ext4 => Some("-q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0"),
            Filesystem::Xfs => Some("-q -s size=4096"),
            Filesystem::Raw => None,
        };
        for (arguments, path) in mkfs_arguments.into_iter().cycle().zip(&paths) {
            let program = format!("mkfs.{}", layout.filesystem);
            let output = Command::new(&program)
                .args(arguments.split(' '))
                .args(&layout.mkfs_options)
                .arg(path)
                .output();
            let output = output.with_context(|| format!("cannot run {program}"))?;
            if !output.status.success() {
                return Err(InvalidTest(format!(
                    "{program} failed: {}",
                    String::from_utf8_lossy(&output.stderr).trim()
                ))
                .into());
            }
        }
        if let Some(setup) = setup {
            self.start_command(setup, Boot::Current, &paths, b"", None)?
                .run_to_exit(timeout_s)?
                .require_success("setup")?;
        }
        paths.iter().map(|path| read_image(path, layout.size_mib)).collect()
    }
}

/// The image has no base file, so its crash records are self-contained.
fn read_image(path: &Path, size_mib: u64) -> anyhow::Result<Image> {
    const ZEROS: [u8; 1 << 14] = [0; _];
    let (file, mut buffer) = (File::options().read(true).write(true).open(path)?, ZEROS);
    let (length, mut image) = (file.metadata()?.len(), Image::new(size_mib << 20));
    if length > image.capacity_bytes() {
        let message =
            format!("setup extended a disk to {length} bytes, but size_mib is {size_mib}");
        return Err(InvalidTest(message).into());
    }
    // During `setup` a raw disk is a regular file, which `dd` and `>` truncate.
    file.set_len(image.capacity_bytes())?;
    for offset in (0..image.capacity_bytes()).step_by(buffer.len()) {
        file.read_exact_at(&mut buffer, offset)?;
        if buffer != ZEROS {
            image.write_at(offset, &buffer);
        }
    }
    Ok(image)
}
