//! Prints a listing for benchmarks, in the order of `flushline export`.
//!
//! Usage: `generate_listing ENTRY_COUNT MEAN_FILES_PER_DIRECTORY`. The tree is up to 12 deep, and the
//! sizes of its directories are skewed. Of its files, 2% have an extended attribute, 1% are symbolic
//! links and 0.2% are hard links.

use std::io::{self, BufWriter, Write};

use flushline_random::Random;

const MAX_DEPTH: u32 = 12;

struct Generator<W> {
    output: W,
    random: Random,
    mean_file_count: f64,
    last_file: Option<String>,
}

impl<W: Write> Generator<W> {
    /// Writes the directory `path` and `entry_count - 1` entries below it, whose paths start with `prefix`.
    fn write_tree(
        &mut self,
        path: &str,
        prefix: &str,
        entry_count: u64,
        depth: u32,
    ) -> io::Result<()> {
        self.write_inode(path, "directory", "755", "", "")?;
        let sampled_count =
            (4.0 * self.mean_file_count * self.random.sample_fraction().powi(3)) as u64;
        let is_leaf = depth == MAX_DEPTH || entry_count as f64 <= 4.0 * self.mean_file_count;
        let file_count = if is_leaf { entry_count - 1 } else { sampled_count };
        let mut remaining_count = entry_count - 1 - file_count;
        let subtree_count = self.random.sample_between(2, 5).min(remaining_count);
        for index in 0..subtree_count {
            let (path, share) =
                (format!("{prefix}experiment-{index}"), remaining_count / (subtree_count - index));
            remaining_count -= share;
            self.write_tree(&path, &format!("{path}/"), share, depth + 1)?;
        }
        (0..file_count)
            .try_for_each(|index| self.write_file(format!("{prefix}temperature-{index:08}.nc")))
    }

    fn write_file(&mut self, path: String) -> io::Result<()> {
        let size = format!(r#""size":{},"#, self.random.next_u64() >> 34);
        match (self.random.sample_below(1000), &self.last_file) {
            (0..2, Some(target)) => writeln!(
                self.output,
                r#"{{"path":"{path}","kind":"hardlink","target":"{target}"}}"#
            ),
            (2..12, _) => {
                self.write_inode(&path, "symlink", "777", "", r#","target":"../latest.nc""#)
            }
            (sample, _) => {
                let xattrs = if sample < 32 {
                    r#","xattrs":[["user.checksum","9f86d081884c7d65"]]"#
                } else {
                    ""
                };
                self.write_inode(&path, "file", "644", &size, xattrs)?;
                self.last_file = Some(path);
                Ok(())
            }
        }
    }

    fn write_inode(
        &mut self,
        path: &str,
        kind: &str,
        mode: &str,
        size: &str,
        suffix: &str,
    ) -> io::Result<()> {
        let uid = 1000 + self.random.sample_below(50);
        let time = format!(
            "17{:08}.{:09}",
            self.random.sample_below(100_000_000),
            self.random.sample_below(1_000_000_000)
        );
        write!(self.output, r#"{{"path":"{path}","kind":"{kind}","mode":"{mode}","uid":{uid},"#)?;
        writeln!(self.output, r#""gid":100,{size}"atime":"{time}","mtime":"{time}"{suffix}}}"#)
    }
}

fn main() -> io::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1).map(|text| text.parse::<u64>()));
    let [Ok(entry_count @ 1..), Ok(mean_file_count)] = arguments[..] else {
        return Err(io::Error::other(
            "usage: generate_listing ENTRY_COUNT MEAN_FILES_PER_DIRECTORY",
        ));
    };
    let mut generator = Generator {
        output: BufWriter::new(io::stdout().lock()),
        random: Random::new(1),
        mean_file_count: mean_file_count as f64,
        last_file: None,
    };
    generator.write_tree(".", "", entry_count, 0)?;
    generator.output.flush()
}
