//! Rewrites a finished stream with large columnar blocks.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use flushline_device::replace_file;
use flushline_protocol::{Timestamp, codec};

use super::columns::{ColumnEncoder, decode_columns};
use super::mapping::{FIRST_BLOCK_OFFSET, encode_packed_header};
use super::{Layout, StreamError, StreamErrorKind, StreamReader, encode_block};
use crate::{Event, Source};

/// A merge holds one block of each stream in memory, and each replica has three streams.
const BLOCK_BYTES: usize = 1 << 20;
/// Client streams are few, and repeat their names and ids over long distances.
const CLIENT_BLOCK_BYTES: usize = 4 << 20;
const COMPRESSION_LEVEL: i32 = 1;

/// Replaces the history stream at `path` atomically with a smaller one that has the same records.
/// Open readers continue in the old file, but its cursors do not apply to the new one. An unfinished
/// stream, a packed one and an audit stream stay as they are.
pub fn pack_stream(path: &Path) -> Result<(), StreamError> {
    let mut reader = StreamReader::open(path)?;
    let has_events = !matches!(reader.source(), Source::Audit(_));
    if !(has_events && reader.is_finished() && reader.layout() == Layout::Rows) {
        return Ok(());
    }
    replace_file(path, |file| write_packed_stream(&mut reader, file)).map_err(|error| {
        error.downcast().unwrap_or_else(|error| StreamErrorKind::Io(error).with_path(path))
    })
}

fn write_packed_stream(reader: &mut StreamReader, file: &mut File) -> io::Result<()> {
    file.seek(io::SeekFrom::Start(FIRST_BLOCK_OFFSET))?;
    while reader.peek_time().map_err(io::Error::other)?.is_some() {
        file.write_all(&pack_block(reader)?)?;
    }
    let header = encode_packed_header(reader.source(), file.stream_position()?);
    file.write_all_at(&header, 0)?;
    // The original may be durable already, and a power loss must not leave less than that.
    file.sync_data()
}

/// Consumes the records of one block, and verifies that its columns decode to their bytes.
fn pack_block(reader: &mut StreamReader) -> io::Result<Vec<u8>> {
    let has_clients = matches!(reader.source(), Source::Clients(_));
    let block_bytes = if has_clients { CLIENT_BLOCK_BYTES } else { BLOCK_BYTES };
    let (mut encoder, mut rows, mut delta_base) = (ColumnEncoder::new(), Vec::new(), Timestamp(0));
    while rows.len() < block_bytes
        && let Some((time, event, bytes)) =
            reader.read_event::<Event>().map_err(io::Error::other)?
    {
        let time_delta = time.0.checked_sub(delta_base.0);
        let time_delta = time_delta.ok_or_else(|| io::Error::other("record times decrease"))?;
        encoder.append_record(time_delta, &event);
        codec::encode_into(&time_delta, &mut rows);
        rows.extend_from_slice(bytes);
        delta_base = time;
    }
    let mut columns = Vec::new();
    encoder.write_columns(&mut columns)?;
    if decode_columns(&columns, rows.len()).as_ref() != Some(&rows) {
        return Err(io::Error::other("the columns of a block do not decode to its records"));
    }
    let mut compressor = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?;
    compressor.set_pledged_src_size(Some(columns.len() as u64))?;
    encoder.write_columns(&mut compressor)?;
    Ok(encode_block(&compressor.finish()?, rows.len()))
}
