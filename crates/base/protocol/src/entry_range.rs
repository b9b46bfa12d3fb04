//! The unit in which log entries are stored, replicated and applied.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{LogPosition, Lsn};

/// At least one log entry. All have one term and consecutive LSNs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRange {
    pub first: LogPosition,
    pub count: u32,
    /// For each entry, the length of its payload as a little-endian `u32`, and the payload.
    pub data: Bytes,
}

impl EntryRange {
    /// The size of the length that precedes each payload.
    pub const LENGTH_BYTES: usize = size_of::<u32>();

    pub fn from_payload(position: LogPosition, payload: &[u8]) -> Self {
        let mut data = Vec::with_capacity(Self::LENGTH_BYTES + payload.len());
        Self::encode_entry(&mut data, &[payload]);
        Self { first: position, count: 1, data: data.into() }
    }

    /// Appends to `data` an entry whose payload is the concatenation of `parts`.
    #[inline]
    pub fn encode_entry(data: &mut Vec<u8>, parts: &[&[u8]]) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        data.extend_from_slice(&(length as u32).to_le_bytes());
        parts.iter().for_each(|part| data.extend_from_slice(part));
    }

    /// The other methods require this of a range that was read or received.
    pub fn is_well_formed(&self) -> bool {
        let mut data = &self.data[..];
        self.count > 0
            && self.first.lsn > Lsn(0)
            && self.first.lsn.0.checked_add(self.count.into()).is_some()
            && (0..self.count).all(|_| split_payload(&mut data).is_some())
            && data.is_empty()
    }

    /// The LSN before the first entry.
    pub fn previous_lsn(&self) -> Lsn {
        Lsn(self.first.lsn.0 - 1)
    }

    pub fn last_position(&self) -> LogPosition {
        LogPosition { lsn: Lsn(self.previous_lsn().0 + u64::from(self.count)), ..self.first }
    }

    /// Yields the position and the payload of each entry.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (LogPosition, &[u8])> {
        let (mut data, term) = (&self.data[..], self.first.term);
        (self.first.lsn.0..).map_while(move |lsn| {
            Some((LogPosition { term, lsn: Lsn(lsn) }, split_payload(&mut data)?))
        })
    }

    /// Returns the entries up to and including `lsn`, if there are any.
    pub fn slice_up_to(&self, lsn: Lsn) -> Option<Self> {
        let count = self.count_up_to(lsn);
        let data = self.data.slice(..self.measure_prefix(count));
        (count > 0).then_some(Self { first: self.first, count, data })
    }

    /// Returns the entries above `lsn`, if there are any.
    pub fn slice_after(&self, lsn: Lsn) -> Option<Self> {
        let skipped_count = self.count_up_to(lsn);
        (skipped_count < self.count).then(|| Self {
            first: LogPosition {
                lsn: Lsn(self.first.lsn.0 + u64::from(skipped_count)),
                ..self.first
            },
            count: self.count - skipped_count,
            data: self.data.slice(self.measure_prefix(skipped_count)..),
        })
    }

    /// Returns the longest prefix whose `data` has at most `max_bytes`, or else the first entry.
    pub fn slice_to_fit(&self, max_bytes: usize) -> Self {
        if self.data.len() <= max_bytes {
            return self.clone();
        }
        let (mut count, mut size_bytes) = (0, 0);
        for (_, payload) in self.iter() {
            let end = size_bytes + Self::LENGTH_BYTES + payload.len();
            if end > max_bytes && count > 0 {
                break;
            }
            (count, size_bytes) = (count + 1, end);
        }
        Self { first: self.first, count, data: self.data.slice(..size_bytes) }
    }

    fn count_up_to(&self, lsn: Lsn) -> u32 {
        lsn.0.saturating_sub(self.previous_lsn().0).min(self.count.into()) as u32
    }

    /// Returns the size of the first `count` entries in `data`.
    fn measure_prefix(&self, count: u32) -> usize {
        if count == self.count {
            return self.data.len();
        }
        let entries = self.iter().take(count as usize);
        entries.map(|(_, payload)| Self::LENGTH_BYTES + payload.len()).sum()
    }
}

#[inline]
fn split_payload<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = data.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *data = rest;
    Some(payload)
}

#[test]
fn slices_partition_the_entries() {
    let mut data = Vec::new();
    (0..5).for_each(|length| EntryRange::encode_entry(&mut data, &[&vec![7; length], &[]]));
    let first = LogPosition { term: crate::Term(2), lsn: Lsn(10) };
    let range = EntryRange { first, count: 5, data: data.into() };
    for lsn in (8..16).map(Lsn) {
        let parts = [range.slice_up_to(lsn), range.slice_after(lsn)];
        assert!(parts.iter().flatten().all(EntryRange::is_well_formed));
        assert!(parts.iter().flatten().flat_map(EntryRange::iter).eq(range.iter()));
        assert!(parts[1].iter().all(|suffix| suffix.first.lsn.0 == 10.max(lsn.0 + 1)));
    }
    let counts = [0, 8, 9, 29, 30].map(|max_bytes| range.slice_to_fit(max_bytes).count);
    assert_eq!(counts, [1, 1, 2, 4, 5]);
    assert!([0, 4, 6].iter().all(|&count| !EntryRange { count, ..range.clone() }.is_well_formed()));
}
