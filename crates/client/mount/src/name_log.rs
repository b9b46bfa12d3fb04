//! The names that an open directory has returned, so that an offset can stand for one of them.

use std::io::{self, Read, Seek, SeekFrom, Write};

use flushline_client::Name;
use flushline_protocol::MAX_NAME_BYTES;
use tempfile::SpooledTempFile;

/// A longer log moves to a temporary file.
const MAX_MEMORY_BYTES: usize = 4 << 20;

/// Each name is stored between `/` and NUL, which no name contains. Its offset is that of the `/`.
pub(crate) struct NameLog {
    file: SpooledTempFile,
    start_offset: u64,
    end_offset: u64,
}

impl NameLog {
    pub fn new(start_offset: u64) -> Self {
        Self {
            file: SpooledTempFile::new(MAX_MEMORY_BYTES),
            start_offset,
            end_offset: start_offset,
        }
    }

    /// Forgets all names if they no longer fit in memory. Their offsets are not used again.
    pub fn discard_if_large(&mut self) {
        if self.file.is_rolled() {
            *self = Self::new(self.end_offset);
        }
    }

    pub fn read_name(&mut self, offset: u64) -> io::Result<Option<Name>> {
        let bytes = self.read_bytes(offset, MAX_NAME_BYTES + 1)?;
        let name = bytes.strip_prefix(b"/").and_then(|rest| rest.split(|byte| *byte == 0).next());
        Ok(name.and_then(|name| Name::new(name).ok()))
    }

    /// Returns ascending offsets for `names`, which follow `previous` in the directory or else
    /// begin it. Names that already follow it in the log keep their offsets.
    pub fn insert_names<'a>(
        &mut self,
        previous: Option<(u64, &Name)>,
        names: impl Iterator<Item = &'a Name>,
    ) -> io::Result<Vec<u64>> {
        let records: Vec<_> = names.map(encode_name).collect();
        let mut offset = previous
            .map_or(self.start_offset, |(offset, name)| offset + encode_name(name).len() as u64);
        let logged = self.read_bytes(offset, records.iter().map(Vec::len).sum())?;
        let (mut logged, mut offsets) = (logged.as_slice(), Vec::new());
        for record in &records {
            let Some(rest) = logged.strip_prefix(record.as_slice()) else { break };
            offsets.push(offset);
            (logged, offset) = (rest, offset + record.len() as u64);
        }
        let new_records = &records[offsets.len()..];
        self.file.seek(SeekFrom::Start(self.end_offset - self.start_offset))?;
        self.file.write_all(&new_records.concat())?;
        for record in new_records {
            offsets.push(self.end_offset);
            self.end_offset += record.len() as u64;
        }
        Ok(offsets)
    }

    fn read_bytes(&mut self, offset: u64, max_length: usize) -> io::Result<Vec<u8>> {
        if !(self.start_offset..self.end_offset).contains(&offset) {
            return Ok(Vec::new());
        }
        let mut bytes = vec![0; (self.end_offset - offset).min(max_length as u64) as usize];
        self.file.seek(SeekFrom::Start(offset - self.start_offset))?;
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

fn encode_name(name: &Name) -> Vec<u8> {
    [b"/", name.as_bytes(), b"\0"].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_stable_in_a_temporary_file_and_are_never_reused() {
        let names: Vec<_> =
            (0..20_000).map(|index| Name::new(format!("{index:0255}")).unwrap()).collect();
        let mut log = NameLog::new(3);
        let offsets = log.insert_names(None, names.iter()).unwrap();
        for index in [0, 10_000, 19_999] {
            assert_eq!(log.read_name(offsets[index]).unwrap().as_ref(), Some(&names[index]));
            assert_eq!(log.read_name(offsets[index] + 1).unwrap(), None);
        }

        let previous = Some((offsets[0], &names[0]));
        let repeated = log.insert_names(previous, [&names[1], &names[3]].into_iter()).unwrap();
        assert_eq!(repeated[0], offsets[1]);
        assert_eq!(log.read_name(repeated[1]).unwrap().as_ref(), Some(&names[3]));

        log.discard_if_large();
        assert!(log.insert_names(None, names[..1].iter()).unwrap()[0] > repeated[1]);
        assert_eq!(log.read_name(offsets[0]).unwrap(), None);
    }
}
