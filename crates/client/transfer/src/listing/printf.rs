//! Listings that `find -printf` and `lfs find --printf` write.

use std::io::{BufRead, Read};
use std::str::FromStr;

use flushline_protocol::FileKind;
use regex::bytes::{Captures, Regex};

use super::fields::{Integer, Kind, Mode, Seconds, Text, parse_seconds};
use super::{InodeNumber, MAX_RECORD_BYTES, Record};
use crate::TransferError;

const PATH: &str = "(?<path>.*?)";
const TARGET: &str = "(?<target>.*)";

/// The format string that produced a listing.
#[derive(Clone, Debug)]
pub struct PrintfFormat {
    /// They match a record whose `%l` is empty. The first prefers a short path and long other fields,
    /// and the second the reverse, so they agree only if a record has one reading.
    without_target: [Regex; 2],
    with_target: [Regex; 2],
    terminator: u8,
    terminators_per_record: usize,
}

impl FromStr for PrintfFormat {
    type Err = String;

    fn from_str(format: &str) -> Result<Self, String> {
        let (mut pattern, mut literals, mut characters) =
            (String::new(), Vec::new(), format.chars());
        while let Some(character) = characters.next() {
            let literal = match character {
                '\\' => match characters.next() {
                    Some('n') => '\n',
                    Some('t') => '\t',
                    Some('0') => '\0',
                    Some('\\') => '\\',
                    _ => return Err(r"expected only the escapes \n, \t, \0 and \\".into()),
                },
                '%' => {
                    let mut directive = String::from_iter(characters.next());
                    if directive.starts_with(['A', 'B', 'C', 'T', 'L', '#']) {
                        directive.extend(characters.next());
                    }
                    pattern += get_pattern(&directive)?;
                    continue;
                }
                literal => literal,
            };
            literals.push(literal);
            pattern += &regex::escape(&literal.to_string());
        }
        if !pattern.ends_with(['\n', '\0']) {
            pattern.push('\n');
            literals.push('\n');
        }
        let terminator = pattern.pop().expect("the pattern has a terminator");
        if !pattern.contains(PATH)
            || !["(?<kind>", "(?<symbolic>"].iter().any(|group| pattern.contains(group))
        {
            return Err("expected a path (%p or %P) and a kind (%y or %M)".into());
        }
        let compile_readings = |pattern: &str| {
            let [first, second] = ["s", "sU"].map(|flags| {
                Regex::new(&format!("(?{flags}-u)^{pattern}$"))
                    .map_err(|_| "expected each field at most once")
            });
            Ok::<_, &str>([first?, second?])
        };
        Ok(Self {
            without_target: compile_readings(&pattern.replace(TARGET, ""))?,
            with_target: compile_readings(&pattern)?,
            terminator: terminator as u8,
            terminators_per_record: literals
                .iter()
                .filter(|literal| **literal == terminator)
                .count(),
        })
    }
}

fn get_pattern(directive: &str) -> Result<&'static str, String> {
    Ok(match directive {
        "%" => "%",
        "p" | "P" => PATH,
        "l" => TARGET,
        "y" => "(?<kind>[fdlpscb])",
        "M" => "(?<symbolic>[-dlpscb][-rwxsStT]{9})",
        "m" | "#m" => "(?<mode>[0-7]+)",
        "U" | "u" => r"(?<uid>\d+)",
        "G" | "g" => r"(?<gid>\d+)",
        "s" => r"(?<size>\d+)",
        "i" => r"(?<inode>\d+)",
        "D" => r"(?<filesystem>\d+)",
        "n" => r"(?<links>\d+)",
        // GNU find prints ten decimals, and both readings prefer those.
        "A@" | "As" => r"(?<atime>-?\d+(?:\.\d{10}|(?:\.\d+)?))",
        "T@" | "Ts" => r"(?<mtime>-?\d+(?:\.\d{10}|(?:\.\d+)?))",
        "B@" | "Bs" | "C@" | "Cs" => r"(?:-?\d+(?:\.(?:\d{10}|-\d{9})|(?:\.\d+)?)|)",
        "b" | "d" | "k" => r"\d+",
        "Lc" | "Li" | "LP" | "LS" => r"(?:-?\d+|)",
        "F" | "Lh" | "Lp" => r"[-.\w]*",
        "LF" => r"(?:\[[^\]]*\]|\w+:\w+:\w+|)",
        "Lo" => r"(?:\[[^\]]*\]|[:\w])*",
        _ => {
            return Err(format!(
                "%{directive} is not supported; expected %p, %P, %y, %M, %m, %U, %G, %s, %A@, %T@, %l, %i, %n or %D"
            ));
        }
    })
}

impl PrintfFormat {
    /// `name` is for errors.
    pub(super) fn read_records(
        &self,
        name: &str,
        mut reader: impl BufRead,
        mut emit: impl FnMut(Record) -> Result<(), String>,
    ) -> Result<(), TransferError> {
        let (mut buffer, mut has_crlf) = (Vec::new(), None);
        for line in (1u64..).step_by(self.terminators_per_record) {
            let reject =
                |message: String| TransferError::from_source(format!("{name}:{line}"), message);
            buffer.clear();
            let mut limited = reader.by_ref().take(MAX_RECORD_BYTES as u64 + 1);
            for _ in 0..self.terminators_per_record {
                limited
                    .read_until(self.terminator, &mut buffer)
                    .map_err(|error| reject(error.to_string()))?;
            }
            let mut text = match buffer.strip_suffix(&[self.terminator]) {
                Some(text) => text,
                None if buffer.is_empty() => break,
                None if buffer.trim_ascii_end().contains(&b'\r') => {
                    return Err(reject(
                        "expected the line ends of --format, found CR alone".into(),
                    ));
                }
                None if buffer.len() <= MAX_RECORD_BYTES => {
                    // Its last field may be cut.
                    if self.terminator != b'\n' || !matches!(self.parse_record(&buffer), Ok(None)) {
                        return Err(reject(
                            "expected a complete record, found the end of the listing".into(),
                        ));
                    }
                    &buffer
                }
                None => {
                    return Err(reject(format!(
                        "expected a complete record of at most {MAX_RECORD_BYTES} bytes"
                    )));
                }
            };
            // A name can end with CR, so the first line decides.
            if self.terminator == b'\n' && *has_crlf.get_or_insert(text.ends_with(b"\r")) {
                text = text.strip_suffix(b"\r").unwrap_or(text);
            }
            match self.parse_record(text).map_err(reject)? {
                Some(record) => emit(record).map_err(reject)?,
                None if text.trim_ascii().is_empty() || text.starts_with(b"#") => {}
                None => {
                    return Err(reject(format!(
                        "expected the fields of --format, with numeric owners, found \"{}\"; \
                         if names contain newlines, end each record with \\0",
                        text[..text.len().min(200)].escape_ascii()
                    )));
                }
            }
        }
        Ok(())
    }

    /// Returns `None` unless `text` has this format.
    fn parse_record(&self, text: &[u8]) -> Result<Option<Record>, String> {
        let is_symlink = |fields: &Captures| parse_kind(fields) == FileKind::Symlink;
        let match_readings = |[first, second]: &[Regex; 2], expects_symlink| {
            let fields =
                first.captures(text).filter(|fields| is_symlink(fields) == expects_symlink)?;
            let other = second.captures(text)?;
            let is_ambiguous = fields.iter().ne(other.iter());
            Some((fields, is_ambiguous))
        };
        match match_readings(&self.without_target, false) {
            Some((fields, false)) => return build_record(&fields).map(Some),
            Some((_, true)) => {
                return Err(format!(
                    "\"{}\" has several readings in --format; separate the fields with a character that only the path can contain",
                    text[..text.len().min(200)].escape_ascii()
                ));
            }
            None => {}
        }
        let Some((fields, is_ambiguous)) = match_readings(&self.with_target, true) else {
            return Ok(None);
        };
        let mut record = build_record(&fields)?;
        if is_ambiguous {
            record.omission =
                Some(r"the path or the target contains their delimiter; separate them with \0");
        }
        Ok(Some(record))
    }
}

fn build_record(fields: &Captures) -> Result<Record, String> {
    let (kind, target) =
        (parse_kind(fields), fields.name("target").filter(|target| !target.is_empty()));
    let mode = parse_field(fields, "mode", |text| u16::from_str_radix(text, 8).ok())?;
    let mode =
        mode.or_else(|| Some(parse_symbolic_mode(&fields.name("symbolic")?.as_bytes()[1..])));
    let filesystem = parse_number(fields, "filesystem")?.unwrap_or(0);
    let has_one_link = parse_number(fields, "links")? == Some(1u64);
    let inode = parse_number(fields, "inode")?.filter(|inode| *inode != 0 && !has_one_link);
    let size = parse_number(fields, "size")?;
    Ok(Record {
        path: Text(fields["path"].to_vec()),
        kind: Kind::Inode(kind),
        mode: mode.map(|mode| Mode(mode & 0o7777)),
        uid: parse_number(fields, "uid")?.map(Integer),
        gid: parse_number(fields, "gid")?.map(Integer),
        size: size.map(Integer),
        block_count: size.map(|size| Integer(u32::from(size > 0))),
        atime: parse_field(fields, "atime", parse_floored_seconds)?.map(Seconds),
        mtime: parse_field(fields, "mtime", parse_floored_seconds)?.map(Seconds),
        target: target.map(|target| Text(target.as_bytes().to_vec())),
        inode_number: inode.map(|inode| InodeNumber { filesystem, inode }),
        omission: match kind {
            FileKind::Symlink if target.is_none() => Some("the listing has no target (%l)"),
            _ => super::is_device(kind).then_some("the listing has no device number"),
        },
        ..Record::default()
    })
}

/// `find` prints the seconds rounded down, and then a positive fraction: -1.75 is `-2.25`.
fn parse_floored_seconds(text: &str) -> Option<i128> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    Some(parse_seconds(seconds)? + parse_seconds(&format!("0.{fraction}"))?)
}

fn parse_number<T: FromStr>(fields: &Captures, key: &str) -> Result<Option<T>, String> {
    parse_field(fields, key, |text| text.parse().ok())
}

fn parse_field<T>(
    fields: &Captures,
    key: &str,
    parse: fn(&str) -> Option<T>,
) -> Result<Option<T>, String> {
    let text = fields.name(key).map(|field| String::from_utf8_lossy(field.as_bytes()));
    text.map(|text| parse(&text).ok_or_else(|| format!("the {key} {text} is out of range")))
        .transpose()
}

fn parse_kind(fields: &Captures) -> FileKind {
    let field = fields.name("kind").or(fields.name("symbolic")).expect("a format has a kind");
    match field.as_bytes()[0] {
        b'd' => FileKind::Directory,
        b'l' => FileKind::Symlink,
        b'p' => FileKind::Fifo,
        b's' => FileKind::Socket,
        b'c' => FileKind::CharacterDevice,
        b'b' => FileKind::BlockDevice,
        _ => FileKind::File,
    }
}

/// `letters` are nine, such as `rwsr-xr-T`.
fn parse_symbolic_mode(letters: &[u8]) -> u16 {
    let get_bits = |(index, letter): (u16, &u8)| {
        u16::from(letter.is_ascii_lowercase()) * (0o400 >> index)
            + u16::from(b"sStT".contains(letter)) * (0o4000 >> (index / 3))
    };
    (0u16..).zip(letters).map(get_bits).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_line(format: &str, line: &str) -> Result<Record, String> {
        format.parse::<PrintfFormat>()?.parse_record(line.as_bytes()).map(Option::unwrap)
    }

    /// WRONG-12.
    #[test]
    fn no_field_takes_a_part_of_the_path() {
        for (format, line, expected_path) in [
            ("%y-%k-%P", "f-4-2020-01-01.nc", "2020-01-01.nc"),
            ("%y.%C@.%P", "f.17.5000000000.2020.nc", "2020.nc"),
            ("%y.%T@.%P", "f.17.5000000000.2020.nc", "2020.nc"),
            // OTHER-27: an unknown birth time.
            ("%y %B@ %P", "f -1.-000000010 a", "a"),
            ("%y:%LF:%P", "f:0x1:0x2:0x0:a:b", "a:b"),
            ("%P %y %s", "a f 1 f 2", "a f 1"),
        ] {
            assert_eq!(
                parse_line(format, line).unwrap().path.0,
                expected_path.as_bytes(),
                "{format}"
            );
        }
        for (format, line) in
            [("%y-%F-%P", "f-ext4-a-b"), ("%y%s%P", "f12020"), ("%y.%T@.%P", "f.17.2020.nc")]
        {
            assert!(
                parse_line(format, line).is_err_and(|error| error.contains("several readings")),
                "{format}"
            );
        }
    }

    /// WRONG-12.
    #[test]
    fn fraction_of_a_time_before_1970_is_positive() {
        let record = parse_line("%y %T@ %P", "f -2.2500000000 a").unwrap();
        assert_eq!(record.mtime.unwrap().0, -1_750_000_000);
    }
}
