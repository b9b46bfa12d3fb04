//! A part of a run directory as one file: a tar archive in a checksummed Zstandard frame.
//!
//! Writing and unpacking accept the same closed set of relative paths, and only regular files. So
//! no token or key enters a bundle, and no entry is written outside the output directory.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use tar::{Archive, Builder, EntryType, Header, HeaderMode};

/// The name and the content of the first entry.
const VERSION_ENTRY: &str = "flushline-bundle-version";
const FORMAT_VERSION: &str = "1";
const COMPRESSION_LEVEL: i32 = 3;
/// The headers of one entry, with its long name and its map of holes, are read into memory.
const MAX_HEADER_BYTES: u64 = 4 << 20;
const MAX_REPORTED_NAME_LENGTH: usize = 200;

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error("the file is not an intact bundle: {0}")]
    Damaged(io::Error),
    #[error("the format version is {0:?}; this build reads version {FORMAT_VERSION}")]
    UnsupportedVersion(String),
    #[error("the entry {0:?} is not a regular file with a path that a bundle may contain")]
    ForbiddenEntry(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct BundleWriter<W: Write>(Builder<zstd::Encoder<'static, W>>);

impl<W: Write> BundleWriter<W> {
    pub fn new(output: W) -> io::Result<Self> {
        Self::with_version(output, FORMAT_VERSION)
    }

    fn with_version(output: W, version: &str) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        let mut writer = Self(Builder::new(encoder));
        writer.0.mode(HeaderMode::Deterministic);
        writer.append_entry(VERSION_ENTRY, version.as_bytes())?;
        Ok(writer)
    }

    /// Adds the file `path`, which is inside `run_directory`. Its holes take no space.
    pub fn add_file(&mut self, run_directory: &Path, path: &Path) -> Result<(), BundleError> {
        let name = path.strip_prefix(run_directory).unwrap_or(path).to_string_lossy();
        check_entry(&name, path.symlink_metadata()?.is_file())?;
        Ok(self.0.append_file(&*name, &mut File::open(path)?)?)
    }

    /// Adds `report` as `report.json`, and ends the bundle.
    pub fn finish(mut self, report: &[u8]) -> io::Result<W> {
        self.append_entry("report.json", report)?;
        self.0.into_inner()?.finish()
    }

    fn append_entry(&mut self, name: &str, data: &[u8]) -> io::Result<()> {
        let mut header = Header::new_gnu();
        header.set_size(data.len() as u64);
        header.set_mode(0o644);
        self.0.append_data(&mut header, name, data)
    }
}

/// Fails once more than `remaining_bytes` have been read.
struct LimitedReader<'a, R> {
    input: R,
    remaining_bytes: &'a Cell<u64>,
}

impl<R: Read> Read for LimitedReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        let remaining_bytes =
            self.remaining_bytes.get().checked_sub(length as u64).ok_or_else(|| {
                io::Error::other(format!("the headers of an entry exceed {MAX_HEADER_BYTES} bytes"))
            })?;
        self.remaining_bytes.set(remaining_bytes);
        Ok(length)
    }
}

/// Verifies the checksum of the whole bundle, then writes its files into the empty `output_directory`.
pub fn unpack_bundle(path: &Path, output_directory: &Path) -> Result<(), BundleError> {
    use BundleError::Damaged;
    let open_decoder = || File::open(path).and_then(zstd::Decoder::new).map_err(Damaged);
    io::copy(&mut open_decoder()?, &mut io::sink()).map_err(Damaged)?;
    let remaining_bytes = &Cell::new(u64::MAX);
    let mut archive = Archive::new(LimitedReader { input: open_decoder()?, remaining_bytes });
    archive.set_preserve_mtime(false);
    let mut entries = archive.entries().map_err(Damaged)?;
    let mut entries = std::iter::from_fn(|| {
        remaining_bytes.set(MAX_HEADER_BYTES);
        let entry = entries.next();
        remaining_bytes.set(u64::MAX);
        entry
    });
    let version_entry = (entries.next().transpose().map_err(Damaged)?)
        .filter(|entry| *entry.path_bytes() == *VERSION_ENTRY.as_bytes())
        .ok_or_else(|| {
            Damaged(io::Error::other(format!("the first entry is not {VERSION_ENTRY}")))
        })?;
    let version = io::read_to_string(version_entry.take(16)).map_err(Damaged)?;
    if version != FORMAT_VERSION {
        return Err(BundleError::UnsupportedVersion(version));
    }
    for entry in entries {
        let mut entry = entry.map_err(Damaged)?;
        let name = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        check_entry(
            &name,
            matches!(entry.header().entry_type(), EntryType::Regular | EntryType::GNUSparse),
        )?;
        let output_path = output_directory.join(name);
        std::fs::create_dir_all(output_path.parent().expect("the path has a file name"))?;
        entry.unpack(output_path)?;
    }
    Ok(())
}

fn check_entry(name: &str, is_regular_file: bool) -> Result<(), BundleError> {
    let matches_pattern = |(prefix, suffix)| {
        let stem = name.strip_prefix(prefix).and_then(|rest| rest.strip_suffix(suffix));
        stem.is_some_and(|stem| {
            stem.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        })
    };
    let patterns = [("history/", ".stream"), ("crashes/", ".crash"), ("images/", ".base")];
    let is_allowed = matches!(name, "campaign.toml" | "report.json")
        || patterns.into_iter().any(matches_pattern);
    if is_regular_file && is_allowed {
        Ok(())
    } else {
        Err(BundleError::ForbiddenEntry(name.chars().take(MAX_REPORTED_NAME_LENGTH).collect()))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Also asserts that no file was written, in the output directory or beside it.
    fn get_unpack_error(bundle: &[u8]) -> BundleError {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bundle");
        std::fs::write(&path, bundle).unwrap();
        let error = unpack_bundle(&path, &directory.path().join("output")).unwrap_err();
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
        error
    }

    #[test]
    fn damaged_bundle_and_unknown_version_are_refused() {
        let build_bundle = |version| {
            BundleWriter::with_version(Vec::new(), version).unwrap().finish(b"{}").unwrap()
        };
        assert!(matches!(get_unpack_error(&build_bundle("2")), BundleError::UnsupportedVersion(_)));
        let bundle = build_bundle(FORMAT_VERSION);
        for index in 0..bundle.len() {
            let mut damaged = bundle.clone();
            damaged[index] ^= 0xff;
            for bytes in [&damaged, &bundle[..index]] {
                assert!(matches!(get_unpack_error(bytes), BundleError::Damaged(_)), "byte {index}");
            }
        }
    }

    #[test]
    fn links_and_paths_outside_the_directory_are_refused() {
        let other_directory = tempfile::tempdir().unwrap();
        let absolute_path = format!("{}/report.json", other_directory.path().display());
        for (name, entry_type) in [
            ("../report.json", EntryType::Regular),
            ("history/../../x.stream", EntryType::Regular),
            (&absolute_path, EntryType::Regular),
            ("history", EntryType::Symlink),
            ("report.json", EntryType::Symlink),
            ("report.json", EntryType::Link),
        ] {
            let mut header = Header::new_gnu();
            header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
            header.set_entry_type(entry_type);
            header.set_link_name(other_directory.path()).unwrap();
            header.set_size(0);
            header.set_cksum();
            let mut writer = BundleWriter::new(Vec::new()).unwrap();
            writer.0.append(&header, io::empty()).unwrap();
            let error = get_unpack_error(&writer.finish(b"{}").unwrap());
            assert!(matches!(error, BundleError::ForbiddenEntry(_)), "{name}: {error}");
        }
        assert_eq!(other_directory.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn long_name_is_refused_with_a_short_message() {
        for (length, expected) in [(1 << 20, "is not a regular file"), (8 << 20, "headers")] {
            let mut writer = BundleWriter::new(Vec::new()).unwrap();
            writer.append_entry(&"a".repeat(length), b"").unwrap();
            let message = get_unpack_error(&writer.finish(b"{}").unwrap()).to_string();
            assert!(message.len() < 400 && message.contains(expected), "{message:.400}");
        }
    }

    #[test]
    fn sparse_image_is_kept_and_token_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        std::fs::create_dir(get_path("images")).unwrap();
        File::create(get_path("images/s0.base")).unwrap().write_all_at(b"data", 1 << 20).unwrap();
        std::fs::write(get_path("admin.token"), "secret").unwrap();
        std::os::unix::fs::symlink(get_path("admin.token"), get_path("campaign.toml")).unwrap();
        let mut writer = BundleWriter::new(File::create(get_path("bundle")).unwrap()).unwrap();
        for (name, is_allowed) in
            [("admin.token", false), ("campaign.toml", false), ("images/s0.base", true)]
        {
            assert_eq!(
                writer.add_file(directory.path(), &get_path(name)).is_ok(),
                is_allowed,
                "{name}"
            );
        }
        writer.finish(b"{}").unwrap();
        unpack_bundle(&get_path("bundle"), &get_path("output")).unwrap();
        let read_file = |name| std::fs::read(get_path(name)).unwrap();
        assert!(read_file("output/images/s0.base") == read_file("images/s0.base"));
    }
}
