//! Decodes the columnar blocks that `--pack all` of release 0.2.0 wrote.
//!
//! Each field of each kind of event has a column. The columns of a block form an automaton: a column
//! names the column of the next field, and a column of enum tags names one for each tag. The block
//! stores that automaton, so the decoder restores the postcard bytes without knowing any event type.

mod bits;
mod decoder;

pub use decoder::decode_columns;
use serde::Deserialize;

/// The column of the time, with which every record starts.
const TIME_COLUMN: usize = 0;
const DOMAIN_COUNT: usize = Domain::Other as usize + 1;

/// How a column stores its values. `docs/spec/formats.md` specifies each.
#[derive(Clone, Copy, Deserialize)]
enum Coding {
    /// A varint that selects the next column.
    Tag,
    /// Like `Tag`, but not part of the record: whether a list has another element.
    Continuation,
    Byte,
    String,
    Varint,
    /// The difference from the previous value of the column.
    Delta,
    /// The difference from the previous value of the domain that followed an equal integer.
    KeyedDelta(Domain),
    /// The distance to an equal value of the domain, or else 0 and a difference in the literals.
    Reference(Domain),
    /// A magnitude and low bits, like the distances and the literals.
    Split,
}

/// A set of columns whose values repeat each other.
#[derive(Clone, Copy, Deserialize)]
enum Domain {
    Client,
    Inode,
    Time,
    Position,
    Other,
}

#[derive(Deserialize)]
struct ColumnHeader {
    coding: Coding,
    /// The index of the next column, by tag. A column without tags has one.
    successors: Vec<Option<u32>>,
    value_bytes: usize,
    literal_bytes: usize,
}

/// Adds the zigzag-encoded `delta` to `previous`, and returns the sum.
fn decode_delta(previous: &mut u64, delta: u64) -> u64 {
    *previous = previous.wrapping_add(delta >> 1 ^ (delta & 1).wrapping_neg());
    *previous
}

#[inline]
fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}
