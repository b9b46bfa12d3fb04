//! The JSON forms of the values in a listing.

use std::borrow::Cow;
use std::fmt;

use flushline_protocol::{FileKind, parse_mode};
use serde::de::value::{SeqAccessDeserializer, StrDeserializer};
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;

const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
/// Covers every value that a key can have, and bounds the digits that an exponent adds.
const MAX_EXPONENT: u64 = 400;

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

/// Converts a string.
struct ParsingVisitor<T> {
    expected: &'static str,
    parse: fn(&str) -> Option<T>,
}

impl<T> ParsingVisitor<T> {
    /// Also converts a number, from its own digits. An `f64` would round them.
    fn deserialize_numeric<'de, D: Deserializer<'de>>(
        self,
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        if text.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
            self.visit_str(&expand_exponent(text).unwrap_or(text.into()))
        } else if let Ok(string) = serde_json::from_str(text) {
            self.visit_str(string)
        } else {
            let value = serde_json::from_str::<Value>(text);
            value.and_then(|value| value.deserialize_any(self)).map_err(D::Error::custom)
        }
    }
}

/// Returns the JSON number `text` in positional notation, or `None` if its exponent is out of range.
fn expand_exponent(text: &str) -> Option<Cow<'_, str>> {
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else { return Some(text.into()) };
    let exponent =
        exponent.parse::<i64>().ok().filter(|value| value.unsigned_abs() <= MAX_EXPONENT)?;
    let (sign, magnitude) = mantissa.strip_prefix('-').map_or(("", mantissa), |rest| ("-", rest));
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let padding = "0".repeat(exponent.unsigned_abs() as usize);
    let digits = format!("{padding}{whole}{fraction}{padding}");
    let (whole, fraction) =
        digits.split_at(((padding.len() + whole.len()) as i64 + exponent) as usize);
    Some(format!("{sign}{whole}.{fraction}").into())
}

impl<T> Visitor<'_> for ParsingVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.expected)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        (self.parse)(text).ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TextVisitor)
    }
}

impl<'de, T: std::str::FromStr> Deserialize<'de> for Integer<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let visitor = ParsingVisitor {
            expected: "a whole number in the range of its key",
            parse: |text| {
                let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
                whole.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0')).map(Self)
            },
        };
        visitor.deserialize_numeric(deserializer)
    }
}

impl<'de> Deserialize<'de> for Kind {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ParsingVisitor {
            expected: "`kind` to be file, directory, symlink, hardlink, fifo, socket, \
                       character-device or block-device",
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
            parse: |text| parse_mode(text).ok().map(Self),
        })
    }
}

impl<'de> Deserialize<'de> for Seconds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let visitor = ParsingVisitor {
            expected: "a time in seconds since 1970",
            parse: |text| parse_seconds(text).map(Self),
        };
        visitor.deserialize_numeric(deserializer)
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
