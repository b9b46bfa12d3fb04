//! Finds the files that own ranges of a disk, with `filefrag`.

use std::collections::BTreeSet;
use std::ops::Range;

use flushline_disk::Image;

use crate::Filesystem;
use crate::sandbox::Sandbox;

const BLOCK_BYTES: u64 = 1024;

#[derive(Default)]
pub struct FileMap {
    /// The disk, the byte range and the path of each extent.
    extents: Vec<(usize, Range<u64>, String)>,
}

impl FileMap {
    /// Adds the files and directories of `images`, or nothing if they do not mount.
    pub fn add_images(
        &mut self,
        sandbox: &Sandbox,
        images: &[Image],
        timeout_s: u64,
    ) -> anyhow::Result<()> {
        let layout = &sandbox.layout;
        if layout.filesystem == Filesystem::Raw {
            return Ok(());
        }
        let command = format!("LC_ALL=C find . -type d,f -exec filefrag -e -b{BLOCK_BYTES} {{}} +");
        let mut path = String::new();
        for line in sandbox.capture_output(&command, images, timeout_s)?.lines() {
            if let Some((name, _)) =
                line.strip_prefix("File size of ").and_then(|rest| rest.rsplit_once(" is "))
            {
                path = name.strip_prefix("./").unwrap_or(name).into();
            }
            let disk = (0..images.len()).find(|&disk| {
                images.len() == 1 || path.split('/').next() == Some(&layout.get_disk_name(disk))
            });
            self.extents.extend(
                disk.zip(parse_extent(line)).map(|(disk, range)| (disk, range, path.clone())),
            );
        }
        Ok(())
    }

    pub fn find_files(&self, disk: usize, bytes: &Range<u64>) -> BTreeSet<String> {
        let extents = self.extents.iter().filter(|(index, range, _)| {
            *index == disk && range.start < bytes.end && bytes.start < range.end
        });
        extents.map(|(_, _, path)| path.clone()).collect()
    }
}

/// Returns the physical bytes in a line such as `0: 0.. 3: 1024.. 1027: 4: last,eof`.
fn parse_extent(line: &str) -> Option<Range<u64>> {
    let (first, last) = line.split(':').nth(2)?.split_once("..")?;
    let [first, last] = [first, last].map(|number| number.trim().parse::<u64>().ok());
    Some(first? * BLOCK_BYTES..(last? + 1) * BLOCK_BYTES)
}
