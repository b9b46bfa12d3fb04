//! The JSON forms of the values in a listing.

use std::fmt;

use flushline_protocol::{FileKind, parse_mode};
use serde::de::value::{SeqAccessDeserializer, StrDeserializer};
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

/// A string, or an array of bytes if they are not UTF-8.
#[derive(Default)]
pub struct Text(pub Vec<u8>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Kind {
    Inode(FileKind),
    #[default]
    HardLink,
}

/// An octal string. A number would be ambiguous.
pub struct Mode(pub u16);

/// Holds nanoseconds. It is a decimal string, because jq and JavaScript round numbers with 19 digits.
pub struct Seconds(pub i128);

/// Also accepts a string, and a zero fraction, which data frame libraries add.
#[derive(Serialize)]
pub struct Integer<T>(pub T);

/// For an optional key. With the default for a value that a tool has lost, a file could be root's.
pub fn reject_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(&self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer.serialize_bytes(&self.0),
        }
    }
}

impl Serialize for Kind {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Inode(kind) => kind.serialize(serializer),
            Self::HardLink => serializer.serialize_str("hardlink"),
        }
    }
}

impl Serialize for Mode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{:o}", self.0))
    }
}

impl Serialize for Seconds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (sign, magnitude) = (if self.0 < 0 { "-" } else { "" }, self.0.abs());
        let (seconds, fraction) =
            (magnitude / NANOSECONDS_PER_SECOND, magnitude % NANOSECONDS_PER_SECOND);
        serializer.collect_str(&format_args!("{sign}{seconds}.{fraction:09}"))
    }
}

struct TextVisitor;

impl<'de> Visitor<'de> for TextVisitor {
    type Value = Text;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a string or an array of bytes")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Text, E> {
        Ok(Text(text.into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, bytes: A) -> Result<Text, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(bytes)).map(Text)
    }
}

/// Converts a string, and with `takes_numbers` also the digits of a number.
struct ParsingVisitor<T> {
    expected: &'static str,
    takes_numbers: bool,
    parse: fn(&str) -> Option<T>,
}

impl<T> ParsingVisitor<T> {
    fn visit_number<E: Error>(self, number: impl ToString) -> Result<T, E> {
        match self.takes_numbers {
            true => self.visit_str(&number.to_string()),
            false => Err(E::invalid_type(Unexpected::Other("a number"), &self)),
        }
    }
}

impl<T> Visitor<'_> for ParsingVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.expected)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        (self.parse)(text).ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<T, E> {
        self.visit_number(number)
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<T, E> {
        self.visit_number(number)
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<T, E> {
        self.visit_number(number)
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextVisitor)
    }
}

impl<'de, T: std::str::FromStr> Deserialize<'de> for Integer<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ParsingVisitor {
            expected: "a whole number in the range of its key",
            takes_numbers: true,
            parse: |text| text.strip_suffix(".0").unwrap_or(text).parse().ok().map(Self),
        })
    }
}

impl<'de> Deserialize<'de> for Kind {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ParsingVisitor {
            expected: "`kind` to be file, directory, symlink, hardlink, fifo, socket, \
                       character-device or block-device",
            takes_numbers: false,
            parse: |text| {
                let kind = FileKind::deserialize(StrDeserializer::<serde_json::Error>::new(text));
                kind.ok().map(Self::Inode).or((text == "hardlink").then_some(Self::HardLink))
            },
        })
    }
}

impl<'de> Deserialize<'de> for Mode {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ParsingVisitor {
            expected: "`mode` to be an octal string from \"0\" to \"7777\"",
            takes_numbers: false,
            parse: |text| parse_mode(text).ok().map(Self),
        })
    }
}

impl<'de> Deserialize<'de> for Seconds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ParsingVisitor {
            expected: "a time in seconds since 1970",
            takes_numbers: true,
            parse: |text| parse_seconds(text).map(Self),
        })
    }
}

/// Returns nanoseconds. It ignores the digits after the ninth decimal, of which `find -printf %T@` prints one.
pub fn parse_seconds(text: &str) -> Option<i128> {
    let (sign, magnitude) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
    let (seconds, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let digits = fraction.bytes().chain(std::iter::repeat(b'0')).take(9);
    let fraction = digits.fold(0, |value, digit| 10 * value + i128::from(digit - b'0'));
    let seconds = i128::from(seconds.parse::<u64>().ok()?);
    Some(sign * (seconds * NANOSECONDS_PER_SECOND + fraction))
}
