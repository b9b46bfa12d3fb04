use rustc_hash::FxHashMap;

use super::bits::BitReader;
use super::{Coding, ColumnHeader, DOMAIN_COUNT, TIME_COLUMN, decode_delta, write_varint};
use crate::stream::read_varint;

struct Column<'a> {
    header: ColumnHeader,
    values: &'a [u8],
    literals: &'a [u8],
    previous: u64,
}

/// What the columns of a block share.
struct Decoder<'a> {
    bits: BitReader<'a>,
    domains: [Vec<u64>; DOMAIN_COUNT],
    /// The latest integer.
    key: u64,
    previous_by_key: [FxHashMap<u64, u64>; DOMAIN_COUNT],
}

impl Decoder<'_> {
    /// Appends the next value of `column` to `block`, and returns its tag or 0.
    #[inline]
    fn decode_value(&mut self, column: &mut Column, block: &mut Vec<u8>) -> Option<u64> {
        let Column { header, values, literals, previous } = column;
        self.key = match header.coding {
            Coding::Tag => return read_varint(values).inspect(|&tag| write_varint(block, tag)),
            Coding::Continuation => return read_varint(values),
            Coding::Byte => {
                block.push(*values.split_off_first()?);
                return Some(0);
            }
            Coding::String => {
                let length = read_varint(values)?;
                write_varint(block, length);
                block.extend_from_slice(values.split_off(..length as usize)?);
                return Some(0);
            }
            Coding::Varint => read_varint(values)?,
            Coding::Split => self.bits.join_value(values)?,
            Coding::Delta => decode_delta(previous, read_varint(values)?),
            Coding::KeyedDelta(domain) => {
                let previous = self.previous_by_key[domain as usize].entry(self.key).or_default();
                decode_delta(previous, read_varint(values)?)
            }
            Coding::Reference(domain) => {
                let domain = &mut self.domains[domain as usize];
                let value = match self.bits.join_value(values)? {
                    0 => decode_delta(previous, self.bits.join_value(literals)?),
                    distance => domain[domain.len().checked_sub(distance as usize)?],
                };
                domain.push(value);
                value
            }
        };
        write_varint(block, self.key);
        Some(0)
    }
}

/// Restores the records of a block. Returns `None` unless `input` holds `block_bytes` of them.
pub fn decode_columns(input: &[u8], block_bytes: usize) -> Option<Vec<u8>> {
    let (mut columns, bits) = split_columns(input)?;
    let mut decoder =
        Decoder { bits, domains: Default::default(), key: 0, previous_by_key: Default::default() };
    let mut block = Vec::with_capacity(block_bytes);
    let mut index = TIME_COLUMN;
    while block.len() < block_bytes {
        let column = columns.get_mut(index)?;
        let tag = decoder.decode_value(column, &mut block)?;
        index = (*column.header.successors.get(tag as usize)?)? as usize;
    }
    (block.len() == block_bytes && columns.first()?.values.is_empty()).then_some(block)
}

fn split_columns(input: &[u8]) -> Option<(Vec<Column<'_>>, BitReader<'_>)> {
    let (headers, mut input) = postcard::take_from_bytes::<Vec<ColumnHeader>>(input).ok()?;
    let split_column = |header: ColumnHeader| {
        let values = input.split_off(..header.value_bytes)?;
        let literals = input.split_off(..header.literal_bytes)?;
        Some(Column { header, values, literals, previous: 0 })
    };
    let columns = headers.into_iter().map(split_column).collect::<Option<_>>()?;
    Some((columns, BitReader::new(input)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::BLOCK_HEADER_BYTES;
    use crate::stream::mapping::FIRST_BLOCK_OFFSET;

    #[test]
    fn malformed_columns_cause_no_panic_and_no_block_of_another_length() {
        let file = include_bytes!("../../../tests/golden/packed.stream");
        let (header, frame) = file[FIRST_BLOCK_OFFSET as usize..].split_at(BLOCK_HEADER_BYTES);
        let block_bytes = u32::from_le_bytes(header.as_chunks().0[1]) as usize;
        let input = zstd::decode_all(frame).unwrap();
        assert!(decode_columns(&input, block_bytes).is_some());
        assert_eq!(decode_columns(&input, block_bytes + 1), None);
        for index in 0..input.len() {
            assert_eq!(decode_columns(&input[..index], block_bytes), None);
            let mut damaged = input.clone();
            for bit in 0..u8::BITS {
                damaged[index] = input[index] ^ 1 << bit;
                let block = decode_columns(&damaged, block_bytes);
                assert!(block.is_none_or(|block| block.len() == block_bytes));
            }
        }
    }
}
