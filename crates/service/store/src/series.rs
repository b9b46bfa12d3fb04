//! Records that a generator encodes relative to their predecessors, so that a bulk load compares no keys
//! and copies only constant lengths.

use flushline_protocol::codec::FixedBuffer;

/// A suffix up to this length is copied with its padding.
pub const SUFFIX_PADDING_BYTES: usize = 32;
/// Holds the other records of a typical restart interval.
const SPARE_BYTES: usize = 640;

pub struct PaddedRecord<'a, const N: usize> {
    /// The key, preferably followed by [`SUFFIX_PADDING_BYTES`] of any content.
    pub padded_key: &'a [u8],
    pub key_length: usize,
    /// Exactly what the key shares with that of the previous record of its series. Ignored in the first.
    pub shared_length: usize,
    pub value: &'a FixedBuffer<N>,
}

/// Records in ascending order. `N` is the capacity for a value.
pub trait RecordSeries<const N: usize> {
    fn generate_record(&mut self) -> PaddedRecord<'_, N>;
}

impl<const N: usize> PaddedRecord<'_, N> {
    #[inline(always)]
    pub fn key(&self) -> &[u8] {
        &self.padded_key[..self.key_length]
    }

    /// Writes the record to `output` at `offset`, in the format of a block, and returns its end. The bytes after
    /// that are arbitrary.
    #[inline(always)]
    pub(crate) fn encode_at(&self, output: &mut Vec<u8>, offset: usize) -> usize {
        let (value, value_length) = self.value.as_padded();
        let header = [self.shared_length, self.key_length - self.shared_length, value_length + 1];
        if header[0] | header[2] < 0x80
            && header[1] <= SUFFIX_PADDING_BYTES
            && let Some(suffix) = self.padded_key[header[0]..].first_chunk::<SUFFIX_PADDING_BYTES>()
            && let Some(window) = output.get_mut(offset..offset + 3 + SUFFIX_PADDING_BYTES + N)
        {
            window[..3].copy_from_slice(&header.map(|field| field as u8));
            window[3..][..SUFFIX_PADDING_BYTES].copy_from_slice(suffix);
            window[3 + header[1]..][..N].copy_from_slice(value);
            return offset + 3 + header[1] + value_length;
        }
        encode_unpadded(output, offset, header, [&self.key()[header[0]..], self.value.as_slice()])
    }
}

/// Also makes space in `output` for the next records.
#[cold]
fn encode_unpadded(
    output: &mut Vec<u8>,
    offset: usize,
    header: [usize; 3],
    parts: [&[u8]; 2],
) -> usize {
    output.truncate(offset);
    crate::encoding::write_varints(output, header);
    parts.into_iter().for_each(|part| output.extend_from_slice(part));
    let end_offset = output.len();
    output.resize(end_offset + SPARE_BYTES, 0);
    end_offset
}
