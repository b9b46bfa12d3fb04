//! The listing format: one JSON object per line.

mod fields;

use std::io::{self, BufRead, BufReader, Read, Write};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flushline_protocol::{Attributes, FileKind, FileTime, Inode, MAX_NAME_BYTES, MAX_STRIPE_COUNT};
use serde::{Deserialize, Serialize};

use self::fields::{Integer, Kind, Mode, Seconds, Text, reject_null};
use crate::entry::{BLANK_ATTRIBUTES, quote_path};
use crate::{Entry, EntryContent, TransferError};

const MAX_RECORD_BYTES: usize = 1 << 20;
/// Each further line parses the record again.
const MAX_RECORD_LINES: u64 = 1000;

/// The values of the keys that a record omits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Defaults {
    pub uid: u32,
    pub gid: u32,
    pub time: FileTime,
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
    stripes: Option<Integer<u16>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "reject_null")]
    xattrs: Option<Vec<(Text, Text)>>,
}

pub fn write_entry(output: &mut impl Write, entry: Entry) -> io::Result<()> {
    serde_json::to_writer(&mut *output, &Record::from_entry(entry))?;
    output.write_all(b"\n")
}

/// Passes each entry of `input` to `emit`, until that returns false. `name` is for errors.
pub fn read_entries(
    name: &str,
    input: impl Read,
    defaults: Defaults,
    mut emit: impl FnMut(Entry) -> bool,
) -> Result<(), TransferError> {
    let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut reader = BufReader::with_capacity(1 << 16, decoder);
    let (mut text, mut first_line, mut is_empty) = (String::new(), 1, true);
    for line in 1.. {
        let reject =
            |message: String| TransferError::from_source(format!("{name}:{first_line}"), message);
        let mut limited = reader.by_ref().take((MAX_RECORD_BYTES + 1 - text.len()) as u64);
        let is_end = limited.read_line(&mut text).map_err(|error| reject(error.to_string()))? == 0;
        if text.len() > MAX_RECORD_BYTES || line - first_line >= MAX_RECORD_LINES {
            return Err(reject(format!(
                "expected a record of at most {MAX_RECORD_BYTES} bytes and {MAX_RECORD_LINES} lines"
            )));
        }
        let mut remainder = skip_separators(&text);
        while !remainder.is_empty() {
            let mut records = serde_json::Deserializer::from_str(remainder).into_iter::<Record>();
            match records.next().expect("the text is not blank") {
                Ok(record) => {
                    is_empty = false;
                    if !emit(record.into_entry(defaults).map_err(reject)?) {
                        return Ok(());
                    }
                }
                // jq spreads a record over several lines.
                Err(error) if error.is_eof() && !is_end => break,
                Err(error) => return Err(reject(describe_error(&error))),
            }
            remainder = skip_separators(&remainder[records.byte_offset()..]);
        }
        if is_end {
            return if is_empty { Err(reject("the listing is empty".into())) } else { Ok(()) };
        }
        text.drain(..text.len() - remainder.len());
        if text.is_empty() {
            first_line = line + 1;
        }
    }
    unreachable!("the input ends before the line number overflows")
}

/// Skips what may stand between records: space, the punctuation of a JSON array, and a comment.
fn skip_separators(text: &str) -> &str {
    let mut remainder = text;
    loop {
        remainder = remainder.trim_start_matches([' ', '\t', '\r', '\n', '[', ',', ']']);
        if !remainder.starts_with('#') && !remainder.starts_with("//") {
            return remainder;
        }
        remainder = remainder.trim_start_matches(|character| !matches!(character, '\r' | '\n'));
    }
}

/// The error's own line number counts from the start of the record.
fn describe_error(error: &serde_json::Error) -> String {
    let position = format!(" at line {} column ", error.line());
    error.to_string().replace(&position, " at column ")
}

impl Record {
    fn from_entry(Entry { path, content }: Entry) -> Self {
        let path = Text(if path.is_empty() { b".".into() } else { path });
        let (inode, stripe_count) = match content {
            EntryContent::Inode { inode, stripe_count } => (inode, stripe_count),
            EntryContent::HardLink(target) => {
                return Self {
                    path,
                    kind: Kind::HardLink,
                    target: Some(Text(target)),
                    ..Self::default()
                };
            }
        };
        let Attributes { kind, mode, uid, gid, size, device, atime, mtime, .. } = inode.attributes;
        let xattrs =
            inode.xattrs.iter().map(|(name, value)| (Text(name.to_vec()), Text(value.to_vec())));
        Self {
            path,
            kind: Kind::Inode(kind),
            mode: Some(Mode(mode)),
            uid: Some(Integer(uid)),
            gid: Some(Integer(gid)),
            size: (kind == FileKind::File).then_some(Integer(size)),
            atime: Some(Seconds(atime)),
            mtime: Some(Seconds(mtime)),
            target: (kind == FileKind::Symlink).then(|| Text(inode.symlink_target.to_vec())),
            device: is_device(kind).then_some(Integer(device)),
            stripes: (stripe_count > 1).then_some(Integer(stripe_count)),
            xattrs: (!inode.xattrs.is_empty()).then(|| xattrs.collect()),
        }
    }

    fn into_entry(self, defaults: Defaults) -> Result<Entry, String> {
        let path = normalize_path("path", self.path.0)?;
        let target = self.target.unwrap_or_default().0;
        let needs_target = matches!(self.kind, Kind::HardLink | Kind::Inode(FileKind::Symlink));
        let is_directory = self.kind == Kind::Inode(FileKind::Directory);
        let stripe_count = self.stripes.map_or(1, |count| count.0);
        if needs_target == target.is_empty() {
            return Err("`target`: expected exactly for the kinds symlink and hardlink".into());
        } else if path.is_empty() && !is_directory {
            return Err("`kind`: expected directory for the root of the tree".into());
        } else if !(1..=if is_directory { MAX_STRIPE_COUNT } else { 1 }).contains(&stripe_count) {
            return Err(format!(
                "`stripes`: expected 1 to {MAX_STRIPE_COUNT} for a directory, found {stripe_count}"
            ));
        }
        let Kind::Inode(kind) = self.kind else {
            return Ok(Entry {
                path,
                content: EntryContent::HardLink(normalize_path("target", target)?),
            });
        };
        let mtime = self.mtime.map_or(defaults.time, |time| time.0);
        let mut inode = Box::new(Inode::from(Attributes {
            kind,
            mode: self.mode.map_or(if is_directory { 0o755 } else { 0o644 }, |mode| mode.0),
            uid: self.uid.map_or(defaults.uid, |uid| uid.0),
            gid: self.gid.map_or(defaults.gid, |gid| gid.0),
            size: self.size.map_or(0, |size| size.0),
            device: self.device.map_or(0, |device| device.0),
            atime: self.atime.map_or(mtime, |time| time.0),
            mtime,
            ..BLANK_ATTRIBUTES
        }));
        inode.symlink_target = target.into();
        for (Text(name), Text(value)) in self.xattrs.unwrap_or_default() {
            if inode.xattrs.insert(name.into(), value.into()).is_some() {
                return Err("`xattrs`: expected each name once".into());
            }
        }
        Ok(Entry { path, content: EntryContent::Inode { inode, stripe_count } })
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
        is_valid &= name != b".." && name.len() <= MAX_NAME_BYTES;
        is_normal &= !is_redundant(name);
    }
    if !is_valid {
        return Err(format!(
            "`{key}`: expected names of at most {MAX_NAME_BYTES} bytes, without `..` or NUL, found {}",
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

    const LISTING: &str = r#"{"path":".","kind":"directory","mode":"1777","uid":1,"gid":2,"atime":"-0.000000001","mtime":"9223372036.854775807","stripes":4}
{"path":"é\n","kind":"file","mode":"644","uid":0,"gid":0,"size":7,"atime":"1.500000000","mtime":"0.000000000","xattrs":[["user.a",[255,0]]]}
{"path":[255],"kind":"hardlink","target":"é\n"}
"#;

    fn rewrite_listing(input: &[u8]) -> Result<String, String> {
        let mut output = Vec::new();
        let result = read_entries("list", input, Defaults::default(), |entry| {
            write_entry(&mut output, entry).is_ok()
        });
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
    fn error_names_the_line_and_the_cause() {
        for (line, expected) in [
            (&br#"{"path":"a/../b","kind":"file"}"#[..], "without `..`"),
            (br#"{"path":"a","kind":"file","mode":644}"#, "octal"),
            (br#"{"path":"a","kind":"file","mtime":"9223372037"}"#, "seconds since 1970"),
            (br#"{"path":"a","kind":"file","owner":1}"#, "unknown field `owner`"),
            (br#"{"path":"a","kind":"file","uid":null}"#, "null"),
            (br#"{"path":"a","kind":"dir"}"#, "hardlink"),
            (br#"{"path":"a","kind":"symlink"}"#, "`target`"),
            (br#"{"path":"a","kind":"file""#, "EOF"),
            (b"{\"path\":\"\xe9\",\"kind\":\"file\"}", "UTF-8"),
            (&[b' '; MAX_RECORD_BYTES + 1], "at most"),
        ] {
            let message = rewrite_listing(&[LISTING.as_bytes(), line].concat()).unwrap_err();
            assert!(message.starts_with("list:4: ") && message.contains(expected), "{message}");
        }
    }
}
