//! Listings. The native format has one JSON object per line.

mod fields;
pub(crate) mod order;
mod printf;
mod sorter;

use std::io::{self, BufRead, BufReader, Read, Write};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flushline_protocol::{Attributes, FileKind, FileTime, Inode, MAX_NAME_BYTES, MAX_STRIPE_COUNT};
use serde::{Deserialize, Serialize};

use self::fields::{Integer, Kind, Mode, Seconds, Text, reject_null};
pub use self::printf::PrintfFormat;
use crate::entry::{BLANK_ATTRIBUTES, quote_path};
use crate::limits::SourceInode;
use crate::{Entry, EntryContent, TransferError};

const MAX_RECORD_BYTES: usize = 1 << 20;

/// The values of the keys that a record omits.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Defaults {
    pub uid: u32,
    pub gid: u32,
    pub time: FileTime,
}

impl Defaults {
    fn build_attributes(self, kind: FileKind) -> Attributes {
        let Self { uid, gid, time } = self;
        let mode = if kind == FileKind::Directory { 0o755 } else { 0o644 };
        Attributes { kind, mode, uid, gid, atime: time, mtime: time, ..BLANK_ATTRIBUTES }
    }
}

/// Identifies an inode of the source that may have several names.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct InodeNumber {
    filesystem: u64,
    inode: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with the keys `path` and `kind`")]
struct Record {
    path: Text,
    kind: Kind,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    mode: Option<Mode>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    uid: Option<Integer<u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    gid: Option<Integer<u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    size: Option<Integer<u64>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    atime: Option<Seconds>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    mtime: Option<Seconds>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    target: Option<Text>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    device: Option<Integer<u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    block_count: Option<Integer<u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    stripes: Option<Integer<u16>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    xattrs: Option<Vec<(Text, Text)>>,
    /// Promises that the listing has a record with `last`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first: Option<bool>,
    /// The number of records in the export that this one ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    count: Option<Integer<u64>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last: Option<bool>,
    #[serde(skip)]
    inode_number: Option<InodeNumber>,
    /// Why the record does not suffice to import the entry.
    #[serde(skip)]
    omission: Option<&'static str>,
}

/// Writes a listing that an import refuses unless [`finish_listing`](Self::finish_listing) ended it.
pub struct ListingWriter<W> {
    output: W,
    pending_record: Option<Record>,
    written_count: u64,
}

impl<W: Write> ListingWriter<W> {
    pub fn new(output: W) -> Self {
        Self { output, pending_record: None, written_count: 0 }
    }

    pub fn write_entry(&mut self, entry: Entry) -> io::Result<()> {
        let Some(record) = Record::from_entry(entry) else { return Ok(()) };
        let first = self.pending_record.is_none().then_some(true);
        self.write_pending_record(None)?;
        self.pending_record = Some(Record { first, ..record });
        Ok(())
    }

    pub fn finish_listing(mut self) -> io::Result<()> {
        self.write_pending_record(Some(true))?;
        self.output.flush()
    }

    fn write_pending_record(&mut self, last: Option<bool>) -> io::Result<()> {
        let Some(record) = self.pending_record.take() else { return Ok(()) };
        self.written_count += 1;
        let count = last.map(|_| Integer(self.written_count));
        serde_json::to_writer(&mut self.output, &Record { count, last, ..record })?;
        self.output.write_all(b"\n")
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ListingReader<'a> {
    /// For errors.
    pub name: &'a str,
    /// `None` for JSON.
    pub format: Option<&'a PrintfFormat>,
    pub defaults: Defaults,
    pub skips_unsupported_xattrs: bool,
}

impl ListingReader<'_> {
    /// Passes each entry of `input` to `emit`, in the order of the listing.
    pub fn read_entries(
        self,
        input: impl Read,
        mut emit: impl FnMut(Entry, Option<InodeNumber>) -> io::Result<()>,
    ) -> Result<(), TransferError> {
        let decoder =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let (reader, mut is_empty) = (BufReader::with_capacity(1 << 16, decoder), true);
        let emit_record = |record: Record| {
            is_empty = false;
            let number = record.inode_number;
            let mut entries = record.into_entries(self)?.into_iter().flatten();
            entries.try_for_each(|entry| emit(entry, number)).map_err(describe_sort_error)
        };
        match self.format {
            Some(format) => format.read_records(self.name, reader, emit_record)?,
            None => read_json_records(self.name, reader, emit_record)?,
        }
        if is_empty {
            Err(TransferError::from_source(self.name, "the listing is empty"))
        } else {
            Ok(())
        }
    }
}

pub(crate) fn describe_sort_error(error: io::Error) -> String {
    format!("cannot sort the listing in {} (TMPDIR): {error}", std::env::temp_dir().display())
}

/// Checks the keys with which exports mark their extent.
#[derive(Default)]
struct ExportCounts {
    first_count: u64,
    last_count: u64,
    record_count: u64,
    expected_record_count: u64,
}

impl ExportCounts {
    fn add_record(&mut self, record: &Record) {
        self.first_count += u64::from(record.first == Some(true));
        self.last_count += u64::from(record.last == Some(true));
        self.record_count += 1;
        let count = record.count.as_ref().map_or(0, |count| count.0);
        self.expected_record_count = self.expected_record_count.saturating_add(count);
    }

    fn check_completeness(self) -> Result<(), String> {
        let reason = if self.first_count > self.last_count {
            "no record has the key `last`".to_owned()
        } else if self.first_count > 0 && self.record_count < self.expected_record_count {
            format!("it has {} of {} records", self.record_count, self.expected_record_count)
        } else {
            return Ok(());
        };
        Err(format!(
            "the export is incomplete, because {reason}; repeat the command with a complete export, or remove \
            the key `first` if you dropped records on purpose"
        ))
    }
}

fn read_json_records(
    name: &str,
    mut reader: impl BufRead,
    mut emit: impl FnMut(Record) -> Result<(), String>,
) -> Result<(), TransferError> {
    // `text` starts after the last record, or at the start of a later line, which is `line`.
    let (mut text, mut line, mut counts) = (Vec::new(), 1, ExportCounts::default());
    let reject =
        |line, message: String| TransferError::from_source(format!("{name}:{line}"), message);
    let describe_limit = || format!("expected a record of at most {MAX_RECORD_BYTES} bytes");
    let count_lines = |text: &[u8]| text.iter().filter(|byte| **byte == b'\n').count();
    loop {
        let input = reader.fill_buf().map_err(|error| reject(line, error.to_string()))?;
        let (input_length, is_end) = (input.len(), input.is_empty());
        text.extend_from_slice(input);
        reader.consume(input_length);
        let mut pending = &text[..];
        loop {
            let remainder = skip_separators(pending);
            let separators = &pending[..pending.len() - remainder.len()];
            line += count_lines(separators);
            pending = &pending
                [separators.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1)..];
            // The start of a number is a valid number too, with another value.
            let is_numeric = |byte: &&u8| !is_end && b"0123456789.eE+-".contains(byte);
            let complete = &remainder
                [..remainder.len() - remainder.iter().rev().take_while(is_numeric).count()];
            let mut records = serde_json::Deserializer::from_slice(complete).into_iter::<Record>();
            let record = match records.next() {
                None => break,
                Some(Ok(record)) => record,
                // The input may end in a record, or in the start of a comment.
                Some(Err(error)) if !is_end && (error.is_eof() || remainder == b"/") => break,
                Some(Err(_)) if !remainder.starts_with(b"{") => {
                    let message =
                        "expected a JSON object; for the output of `find -printf`, pass --format";
                    return Err(reject(line, message.into()));
                }
                Some(Err(error)) => return Err(reject(line, describe_error(&error))),
            };
            let record_text;
            (record_text, pending) = remainder.split_at(records.byte_offset());
            if record_text.len() > MAX_RECORD_BYTES {
                return Err(reject(line, describe_limit()));
            }
            counts.add_record(&record);
            emit(record).map_err(|message| reject(line, message))?;
            line += count_lines(record_text);
        }
        if pending.len() > MAX_RECORD_BYTES {
            return Err(reject(line, describe_limit()));
        } else if is_end {
            return counts.check_completeness().map_err(|message| reject(line, message));
        }
        text.drain(..text.len() - pending.len());
    }
}

/// Skips what may stand between records: space, the punctuation of a JSON array, and a comment.
fn skip_separators(text: &[u8]) -> &[u8] {
    let mut remainder = text;
    loop {
        remainder =
            &remainder[remainder.iter().take_while(|byte| b" \t\r\n[,]".contains(byte)).count()..];
        if !remainder.starts_with(b"#") && !remainder.starts_with(b"//") {
            return remainder;
        }
        remainder =
            &remainder[remainder.iter().take_while(|byte| !b"\r\n".contains(byte)).count()..];
    }
}

/// The error's own line number counts from the start of the record.
fn describe_error(error: &serde_json::Error) -> String {
    let position = format!(" at line {} column ", error.line());
    error
        .to_string()
        .replace(&position, " at column ")
        .replace("unicode code point", "UTF-8 or code point")
}

impl Record {
    fn from_entry(Entry { path, content }: Entry) -> Option<Self> {
        let path = Text(if path.is_empty() { b".".into() } else { path });
        let (inode, stripe_count) = match content {
            EntryContent::Inode { inode, stripe_count } => (inode, stripe_count),
            EntryContent::HardLink(target) => {
                let (kind, target) = (Kind::HardLink, Some(Text(target)));
                return Some(Self { path, kind, target, ..Self::default() });
            }
            EntryContent::Ancestor(_) | EntryContent::Omission(_) => return None,
        };
        let Attributes { kind, uid, gid, size, device, atime, mtime, .. } = inode.attributes;
        let xattrs =
            inode.xattrs.iter().map(|(name, value)| (Text(name.to_vec()), Text(value.to_vec())));
        Some(Self {
            path,
            kind: Kind::Inode(kind),
            mode: Some(Mode(inode.attributes.unix_mode())),
            uid: Some(Integer(uid)),
            gid: Some(Integer(gid)),
            size: (kind == FileKind::File).then_some(Integer(size)),
            atime: Some(Seconds(atime.0.into())),
            mtime: Some(Seconds(mtime.0.into())),
            target: (kind == FileKind::Symlink).then(|| Text(inode.symlink_target.to_vec())),
            device: is_device(kind).then_some(Integer(device)),
            block_count: (inode.attributes.block_count() > 0).then_some(Integer(device)),
            stripes: (stripe_count > 1).then_some(Integer(stripe_count)),
            xattrs: (!inode.xattrs.is_empty()).then(|| xattrs.collect()),
            ..Self::default()
        })
    }

    /// Returns the entry and its omission, or one of them.
    fn into_entries(self, reader: ListingReader) -> Result<[Option<Entry>; 2], String> {
        let path = normalize_path("path", self.path.0)?;
        let has_long_name = path.len() > MAX_NAME_BYTES
            && path.split(|&byte| byte == b'/').any(|name| name.len() > MAX_NAME_BYTES);
        if let Some(reason) = self.omission.or(has_long_name.then_some("a name exceeds 255 bytes"))
        {
            return Ok([None, Some(Entry::from_omission(path, reason))]);
        }
        let target = self.target.unwrap_or_default().0;
        let needs_target = matches!(self.kind, Kind::HardLink | Kind::Inode(FileKind::Symlink));
        let is_directory = self.kind == Kind::Inode(FileKind::Directory);
        let stripe_count = self.stripes.map_or(1, |count| count.0);
        if needs_target == target.is_empty() {
            return Err("`target`: expected exactly for the kinds symlink and hardlink".into());
        } else if target.contains(&0) {
            return Err("`target`: expected no NUL".into());
        } else if path.is_empty() && !is_directory {
            return Err("`kind`: expected directory for the root of the tree".into());
        } else if !(1..=if is_directory { MAX_STRIPE_COUNT } else { 1 }).contains(&stripe_count) {
            return Err(format!(
                "`stripes`: expected 1 to {MAX_STRIPE_COUNT} for a directory, found {stripe_count}"
            ));
        }
        let Kind::Inode(kind) = self.kind else {
            let content = EntryContent::HardLink(normalize_path("target", target)?);
            return Ok([Some(Entry { path, content }), None]);
        };
        let defaults = reader.defaults.build_attributes(kind);
        let mut inode = Box::new(Inode::from(Attributes {
            mode: self.mode.map_or(defaults.mode, |mode| mode.0),
            uid: self.uid.map_or(defaults.uid, |uid| uid.0),
            gid: self.gid.map_or(defaults.gid, |gid| gid.0),
            size: self.size.map_or(0, |size| size.0),
            device: if kind == FileKind::File { self.block_count } else { self.device }
                .map_or(0, |number| number.0),
            ..defaults
        }));
        inode.symlink_target = target.into();
        for (Text(name), Text(value)) in self.xattrs.unwrap_or_default() {
            if inode.xattrs.insert(name.into(), value.into()).is_some() {
                return Err("`xattrs`: expected each name once".into());
            }
        }
        // The service would drop any other count, and the missing contents would read as zeros.
        if inode.attributes.block_count() > 0
            && !inode.xattrs.contains_key(flushline_protocol::LAYOUT_XATTR)
        {
            inode.attributes.device = flushline_protocol::to_block_count(inode.attributes.size);
        }
        let mtime_ns = self.mtime.map_or(defaults.mtime.0.into(), |time| time.0);
        let atime_ns = self.atime.map_or(mtime_ns, |time| time.0);
        let (inode, omission) = SourceInode { inode, atime_ns, mtime_ns }.apply_limits(
            &path,
            stripe_count,
            reader.skips_unsupported_xattrs,
        );
        Ok([
            inode.map(|inode| Entry { path, content: EntryContent::Inode { inode, stripe_count } }),
            omission,
        ])
    }
}

fn is_device(kind: FileKind) -> bool {
    matches!(kind, FileKind::CharacterDevice | FileKind::BlockDevice)
}

/// Removes empty components and `.` from `path`, the value of `key`.
fn normalize_path(key: &str, path: Vec<u8>) -> Result<Vec<u8>, String> {
    let is_redundant = |name: &[u8]| matches!(name, b"" | b".");
    let (mut is_valid, mut is_normal) = (!path.contains(&0), true);
    for name in path.split(|&byte| byte == b'/') {
        is_valid &= name != b"..";
        is_normal &= !is_redundant(name);
    }
    if !is_valid {
        return Err(format!(
            "`{key}`: expected names without `..` or NUL, found {}",
            quote_path(&path)
        ));
    } else if is_normal {
        return Ok(path);
    }
    Ok(Vec::from_iter(path.split(|&byte| byte == b'/').filter(|name| !is_redundant(name)))
        .join(&b'/'))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LISTING: &str = r#"{"path":".","kind":"directory","mode":"1777","uid":1,"gid":2,"atime":"-0.000000001","mtime":"9223372036.854775807","stripes":4,"first":true}
{"path":"é\n","kind":"file","mode":"644","uid":0,"gid":0,"size":7,"atime":"1.500000000","mtime":"0.000000000","xattrs":[["user.a",[255,0]]]}
{"path":[255],"kind":"hardlink","target":"é\n","count":3,"last":true}
"#;

    fn rewrite_listing(input: &[u8]) -> Result<String, String> {
        let mut output = Vec::new();
        let mut writer = ListingWriter::new(&mut output);
        let reader = ListingReader { name: "list", ..ListingReader::default() };
        let result = reader.read_entries(input, |entry, _| writer.write_entry(entry));
        writer.finish_listing().unwrap();
        result.map(|()| String::from_utf8(output).unwrap()).map_err(|error| error.to_string())
    }

    #[test]
    fn listing_survives_editors_and_other_encodings() {
        let windows = format!("\u{feff}{}", LISTING.replace('\n', "\r\n"));
        for variant in [
            LISTING.into(),
            LISTING.trim_end().into(),
            format!("# comment\n[{}]", LISTING.trim_end().replace('\n', ",")).into(),
            LISTING.replace(":7,", ":7.0,").replace(":2,", ":\"2\",").into(),
            LISTING.replace('\n', "\r").into(),
            LISTING.replace('\n', " \n\n").into(),
            LISTING.replace(",\"", ",\n  \"").into(),
            LISTING.replace("\"é", "\"/./é").replace("\"1.500000000\"", "1.5").into(),
            Vec::from_iter(windows.encode_utf16().flat_map(u16::to_le_bytes)),
            windows.into(),
        ] {
            assert_eq!(rewrite_listing(&variant).as_deref(), Ok(LISTING));
        }
    }

    #[test]
    fn every_truncation_of_an_export_is_refused() {
        for length in 0..LISTING.trim_end().len() {
            assert!(rewrite_listing(&LISTING.as_bytes()[..length]).is_err(), "{length} bytes");
        }
    }

    /// LOSS-24.
    #[test]
    fn export_with_a_gap_is_refused_unless_it_lacks_the_key_first() {
        let lines = Vec::from_iter(LISTING.split_inclusive('\n'));
        let listing = [lines[0], lines[2]].concat();
        assert!(rewrite_listing(listing.as_bytes()).unwrap_err().contains("2 of 3 records"));
        assert!(rewrite_listing(listing.replace(r#","first":true"#, "").as_bytes()).is_ok());
    }

    /// OTHER-8 and OTHER-28.
    #[test]
    fn records_do_not_depend_on_lines_or_on_the_size_of_reads() {
        let count_records = |text: &str, capacity| {
            let (reader, mut count) = (BufReader::with_capacity(capacity, text.as_bytes()), 0);
            read_json_records("list", reader, |_| {
                count += 1;
                Ok(())
            })
            .map(|()| count)
            .unwrap()
        };
        let text = format!(
            "// {{a\n# b\n{}",
            LISTING.replace("\"1.500000000\"", "-1.5e0").replace(":7,", ":1.25e+2,")
        );
        (1..40).for_each(|capacity| assert_eq!(count_records(&text, capacity), 3));
        let array = format!("[{}]", r#"{"path":"a","kind":"file"},"#.repeat(50_000));
        assert_eq!(count_records(&array, 1 << 16), 50_000);
        let tall = format!(r#"{{"path":"a",{}"kind":"file"}}"#, "\n".repeat(5000));
        assert_eq!(count_records(&tall, 1 << 16), 1);
    }

    #[test]
    fn error_names_the_line_and_the_cause() {
        for (line, expected) in [
            (&br#"{"path":"a/../b","kind":"file"}"#[..], "without `..`"),
            (br#"{"path":"a","kind":"file","mode":644}"#, "octal"),
            (br#"{"path":"a","kind":"file","mtime":"yesterday"}"#, "seconds since 1970"),
            (br#"{"path":"a","kind":"file","owner":1}"#, "unknown field `owner`"),
            (br#"{"path":"a","kind":"file","uid":null}"#, "null"),
            (br#"{"path":"a","kind":"dir"}"#, "hardlink"),
            (br#"{"path":"a","kind":"symlink"}"#, "`target`"),
            (br#"{"path":"a","kind":"symlink","target":[0]}"#, "NUL"),
            (br#"{"path":"a","kind":"file","size":9007199254740992.5}"#, "whole number"),
            (br#"{"path":"a","kind":"file","size":1e999999}"#, "whole number"),
            (br#"{"path":"a","kind":"file""#, "EOF"),
            (b"{\"path\":\"\xe9\",\"kind\":\"file\"}", "UTF-8"),
            (&[b' '; MAX_RECORD_BYTES + 1], "at most"),
        ] {
            let message = rewrite_listing(&[LISTING.as_bytes(), line].concat()).unwrap_err();
            assert!(message.starts_with("list:4: ") && message.contains(expected), "{message}");
        }
    }

    /// WRONG-47.
    #[test]
    fn numbers_keep_all_their_digits() {
        for (size, mtime) in [
            ("9007199254740993.0", "1700000000.123456789"),
            ("9.007199254740993e15", "1.700000000123456789E+9"),
            ("900719925474099300e-2", "1700000000123456789e-9"),
        ] {
            let record = format!(r#"{{"path":"a","kind":"file","size":{size},"mtime":{mtime}}}"#);
            let output = rewrite_listing(record.as_bytes()).unwrap();
            assert!(output.contains(r#""size":9007199254740993,"#), "{output}");
            assert!(output.contains(r#""mtime":"1700000000.123456789""#), "{output}");
        }
    }
}
