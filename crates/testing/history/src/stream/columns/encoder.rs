use std::io::{self, Write};

use flushline_protocol::codec;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::bits::BitWriter;
use super::{Coding, ColumnHeader, DOMAIN_COUNT, Domain, TIME_COLUMN, encode_delta, write_varint};
use crate::Event;

const HASH_BITS: u32 = 15;
/// A column of this size pays for entropy tables of its own.
const MIN_FLUSHED_BYTES: usize = 256;

struct Column {
    coding: Coding,
    successors: Vec<Option<u32>>,
    values: Vec<u8>,
    literals: Vec<u8>,
    previous: u64,
}

impl Column {
    fn new(coding: Coding) -> Self {
        Self { coding, successors: vec![], values: vec![], literals: vec![], previous: 0 }
    }
}

/// The latest occurrences of the values of a domain. A hash collision only loses a reference.
struct Occurrences {
    /// By hash, an index of `values`.
    indexes: Vec<u32>,
    values: Vec<u64>,
}

impl Occurrences {
    /// Returns the distance to the previous occurrence of `value`, or 0 if none is known.
    fn insert(&mut self, value: u64) -> u64 {
        let hash = value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - HASH_BITS);
        let index = self.values.len() as u32;
        let old_index = std::mem::replace(&mut self.indexes[hash as usize], index);
        self.values.push(value);
        if self.values[old_index as usize] == value { (index - old_index).into() } else { 0 }
    }
}

/// Collects the records of one block.
pub struct ColumnEncoder {
    columns: Vec<Column>,
    /// The column of the latest value, and its tag or 0.
    transition: (usize, usize),
    domains: [Occurrences; DOMAIN_COUNT],
    /// The latest integer.
    key: u64,
    previous_by_key: [FxHashMap<u64, u64>; DOMAIN_COUNT],
    bits: BitWriter,
    /// The innermost field or newtype around the next value.
    pub(super) field_name: &'static str,
    pub(super) is_client_event: bool,
}

impl ColumnEncoder {
    pub fn new() -> Self {
        let create_domain = |_| Occurrences { indexes: vec![0; 1 << HASH_BITS], values: vec![] };
        Self {
            columns: vec![Column::new(Coding::Split)],
            transition: (TIME_COLUMN, 0),
            domains: std::array::from_fn(create_domain),
            key: 0,
            previous_by_key: Default::default(),
            bits: BitWriter::default(),
            field_name: "",
            is_client_event: false,
        }
    }

    pub fn append_record(&mut self, time_delta: u64, event: &Event) {
        self.encode_integer(TIME_COLUMN, time_delta);
        self.is_client_event = matches!(event, Event::Client(_));
        event.serialize(&mut *self).expect("an event has a postcard encoding");
        self.link_column(TIME_COLUMN);
    }

    /// Flushes `output` between large columns, so that a compressor adapts to each.
    pub fn write_columns(&self, output: &mut impl Write) -> io::Result<()> {
        let headers = Vec::from_iter(self.columns.iter().map(|column| ColumnHeader {
            coding: column.coding,
            successors: column.successors.clone(),
            value_bytes: column.values.len(),
            literal_bytes: column.literals.len(),
        }));
        output.write_all(&codec::encode(&headers))?;
        for bytes in self.columns.iter().flat_map(|column| [&column.values, &column.literals]) {
            output.write_all(bytes)?;
            if bytes.len() >= MIN_FLUSHED_BYTES {
                output.flush()?;
            }
        }
        output.flush()?;
        output.write_all(&self.bits.to_bytes())
    }

    /// Makes the column `index` follow the latest value.
    #[inline]
    pub(super) fn link_column(&mut self, index: usize) {
        let (previous_index, tag) = self.transition;
        let successors = &mut self.columns[previous_index].successors;
        if successors.len() <= tag {
            successors.resize(tag + 1, None);
        }
        successors[tag] = Some(index as u32);
    }

    /// Returns the index of the next value's column. `select_coding` runs only if that is new.
    #[inline]
    pub(super) fn find_column(&mut self, select_coding: impl FnOnce(&Self) -> Coding) -> usize {
        let (previous_index, tag) = self.transition;
        match self.columns[previous_index].successors.get(tag) {
            Some(&Some(index)) => index as usize,
            _ => self.add_column(select_coding(self)),
        }
    }

    #[cold]
    fn add_column(&mut self, coding: Coding) -> usize {
        let index = self.columns.len();
        self.columns.push(Column::new(coding));
        self.link_column(index);
        index
    }

    #[inline]
    pub(super) fn append_tag(&mut self, coding: Coding, tag: u32) {
        let index = self.find_column(|_| coding);
        self.transition = (index, tag as usize);
        write_varint(&mut self.columns[index].values, tag.into());
    }

    /// Returns the buffer to which the caller appends the next value unchanged.
    #[inline]
    pub(super) fn start_value(&mut self, coding: Coding) -> &mut Vec<u8> {
        self.transition = (self.find_column(|_| coding), 0);
        &mut self.columns[self.transition.0].values
    }

    #[inline]
    pub(super) fn append_integer(&mut self, value: u64) {
        let index = self.find_column(Self::select_integer_coding);
        self.encode_integer(index, value);
    }

    #[inline]
    pub(super) fn encode_integer(&mut self, index: usize, value: u64) {
        self.transition = (index, 0);
        let Column { coding, values, literals, previous, .. } = &mut self.columns[index];
        match *coding {
            Coding::Split => values.push(self.bits.split_value(value)),
            Coding::Delta => write_varint(values, encode_delta(previous, value)),
            Coding::KeyedDelta(domain) => {
                let previous = self.previous_by_key[domain as usize].entry(self.key).or_default();
                write_varint(values, encode_delta(previous, value));
            }
            Coding::Reference(domain) => {
                let distance = self.domains[domain as usize].insert(value);
                values.push(self.bits.split_value(distance));
                if distance == 0 {
                    literals.push(self.bits.split_value(encode_delta(previous, value)));
                }
            }
            _ => write_varint(values, value),
        }
        self.key = value;
    }

    /// The choice is stored in the block, so it affects only the size.
    fn select_integer_coding(&self) -> Coding {
        match self.field_name {
            "ClientId" => Coding::Reference(Domain::Client),
            "InodeId" => Coding::Reference(Domain::Inode),
            "FileTime" => Coding::Reference(Domain::Time),
            // A load process interleaves the positions of all shards.
            "Lsn" if self.is_client_event => Coding::Reference(Domain::Position),
            "size" | "digest" | "checksum" | "checksums" | "initial_checksum" => {
                Coding::Reference(Domain::Other)
            }
            "Sequence" => Coding::KeyedDelta(Domain::Client),
            "gid" => Coding::KeyedDelta(Domain::Other),
            "nanos" => Coding::Split,
            "Lsn" | "ReadRound" | "Fingerprint" | "id" | "sector" | "write_id" => Coding::Delta,
            _ => Coding::Varint,
        }
    }
}
