//! An external merge sort of entries.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use flushline_protocol::codec::{decode, encode};
use itertools::Itertools;

use crate::Entry;

/// A key and an encoded entry.
type Item = [Vec<u8>; 2];
type Run = Box<dyn Iterator<Item = io::Result<Item>>>;

pub(super) struct Sorter {
    max_memory_bytes: usize,
    items: Vec<Item>,
    item_bytes: usize,
    /// Holds all of `runs`, so that their number needs no further descriptors.
    file: Option<Rc<File>>,
    runs: Vec<Run>,
}

impl Sorter {
    pub fn new(max_memory_bytes: usize) -> Self {
        Self { max_memory_bytes, items: Vec::new(), item_bytes: 0, file: None, runs: Vec::new() }
    }

    pub fn push_entry(&mut self, key: Vec<u8>, entry: &Entry) -> io::Result<()> {
        let item = [key, encode(entry)];
        self.item_bytes += size_of::<Item>() + item[0].capacity() + item[1].capacity();
        self.items.push(item);
        if self.item_bytes > self.max_memory_bytes { self.write_run() } else { Ok(()) }
    }

    /// Yields each entry with its key, in the order of the keys.
    pub fn into_sorted(mut self) -> impl Iterator<Item = io::Result<(Vec<u8>, Entry)>> {
        self.items.sort_unstable();
        self.runs.push(Box::new(self.items.into_iter().map(Ok)));
        let items =
            self.runs.into_iter().kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        items.map(|item| {
            let [key, entry] = item?;
            Ok((key, decode(&entry).map_err(io::Error::other)?))
        })
    }

    fn write_run(&mut self) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => Rc::clone(file),
            None => Rc::clone(self.file.insert(tempfile::tempfile()?.into())),
        };
        let (offset, item_count) = ((&*file).stream_position()?, self.items.len());
        let mut writer = BufWriter::new(&*file);
        self.items.sort_unstable();
        for field in self.items.drain(..).flatten() {
            writer.write_all(&field.len().to_ne_bytes())?;
            writer.write_all(&field)?;
        }
        writer.into_inner()?;
        self.item_bytes = 0;
        let mut reader = BufReader::new(RunReader { file, offset });
        let read_item = move |_| Ok([read_field(&mut reader)?, read_field(&mut reader)?]);
        self.runs.push(Box::new((0..item_count).map(read_item)));
        Ok(())
    }
}

fn read_field(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; size_of::<usize>()];
    reader.read_exact(&mut length)?;
    let mut field = vec![0; usize::from_ne_bytes(length)];
    reader.read_exact(&mut field).map(|()| field)
}

struct RunReader {
    file: Rc<File>,
    offset: u64,
}

impl Read for RunReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|length| self.offset += *length as u64)
    }
}
