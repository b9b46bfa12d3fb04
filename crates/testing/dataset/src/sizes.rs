//! Divides the files of one shard among its leaf directories.
//!
//! Each size class owns a contiguous range of leaves and of files. Its sizes repeat with a bounded
//! period, so both directions of the mapping need one small table. A class's last directory is
//! truncated, which makes its share of the files exact.

use std::ops::Range;

use flushline_random::Random;

use crate::DirectorySizeClass;

const MAX_PERIOD_LEAVES: usize = 4096;

#[derive(Default)]
pub(crate) struct SizeTable {
    classes: Vec<ClassLayout>,
    pub leaf_count: u64,
    file_count: u64,
}

struct ClassLayout {
    first_leaf: u64,
    files: Range<u64>,
    /// The offset of the first file of each leaf in one period.
    file_offsets: Vec<u64>,
    period_files: u64,
}

impl SizeTable {
    pub fn new(classes: &[DirectorySizeClass], file_count: u64, random: &mut Random) -> Self {
        let mut table = Self::default();
        let total_percent: f64 = classes.iter().map(|class| class.percent_of_files).sum();
        let mut percent = 0.0;
        for class in classes {
            percent += class.percent_of_files;
            let file_end = (percent / total_percent * file_count as f64).round() as u64;
            table.append_class(class.entries, file_end - table.file_count, random);
        }
        table
    }

    /// Adds `file_count` files, in leaves of `min` to `max` files.
    pub fn append_class(&mut self, [min, max]: [u64; 2], file_count: u64, random: &mut Random) {
        if file_count == 0 {
            return;
        }
        let (mut file_offsets, mut period_files) = (Vec::new(), 0);
        while period_files < file_count && file_offsets.len() < MAX_PERIOD_LEAVES {
            file_offsets.push(period_files);
            let factor = libm::pow((max + 1) as f64 / min as f64, random.sample_fraction());
            period_files += ((min as f64 * factor) as u64).clamp(min, max);
        }
        let files = self.file_count..self.file_count + file_count;
        let class = ClassLayout { first_leaf: self.leaf_count, files, file_offsets, period_files };
        self.file_count = class.files.end;
        self.leaf_count = class.find_leaf(self.file_count - 1) + 1;
        self.classes.push(class);
    }

    pub fn get_files(&self, leaf: u64) -> Range<u64> {
        let class = self.classes.iter().rfind(|class| class.first_leaf <= leaf);
        let class = class.expect("the first class starts at leaf 0");
        class.get_first_file(leaf)..class.get_first_file(leaf + 1).min(class.files.end)
    }

    pub fn find_leaf(&self, file: u64) -> u64 {
        let class = self.classes.iter().find(|class| file < class.files.end);
        class.expect("file must be below the file count").find_leaf(file)
    }
}

impl ClassLayout {
    fn get_first_file(&self, leaf: u64) -> u64 {
        let (index, period) = (leaf - self.first_leaf, self.file_offsets.len() as u64);
        self.files.start
            + index / period * self.period_files
            + self.file_offsets[(index % period) as usize]
    }

    fn find_leaf(&self, file: u64) -> u64 {
        let index = file - self.files.start;
        let (period_index, offset) = (index / self.period_files, index % self.period_files);
        let leaf_offset = self.file_offsets.partition_point(|&first| first <= offset) - 1;
        self.first_leaf + period_index * self.file_offsets.len() as u64 + leaf_offset as u64
    }
}
