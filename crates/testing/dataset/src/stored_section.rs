//! Compares one section of a disk's checkpoint with the initial namespace.
//!
//! Most of a large namespace is still in the tables of the bulk load. Their bytes are read and
//! compared with the generator's digest, which is several times faster than decoding them. Only the
//! records of newer runs are then compared one by one.

use bytes::Bytes;
use flushline_device::{IoCommand, IoError};
use flushline_history::{InitialNamespace, ScanEvent};
use flushline_namespace::key::{Key, Table, decode_integer, decode_name, is_xattrs_key};
use flushline_namespace::overflow::RecordJoiner;
use flushline_namespace::value::{MalformedRecord, decode_record};
use flushline_protocol::{DirectoryEntry, InodeId, NamespaceRecord, RecordKey};
use flushline_store::{BatchDigest, CheckpointReader, StoreError};

use crate::{ScanDiff, Section};

impl Section<'_> {
    /// Returns the differences and the number of stored records. `digest` is from the load, if known.
    pub fn compare_checkpoint(
        &self,
        checkpoint: &CheckpointReader<impl Fn(IoCommand) -> Result<Bytes, IoError>>,
        digest: Option<BatchDigest>,
    ) -> Result<(Vec<ScanEvent>, u64), StoreError> {
        let keys = self.get_key_range();
        let keys = &keys.start[..]..&keys.end[..];
        let (mut events, mut is_decoded) = (Vec::new(), true);
        let mut record_count = self.count_records();
        if digest.map_or(Ok(false), |digest| checkpoint.verify_batch(keys.clone(), digest))? {
            let mut joiner = RecordJoiner::default();
            checkpoint.scan_changes(keys, |key, value| {
                let Ok(inode) = joiner.complete_record(value.map(|value| (key, value))) else {
                    return is_decoded = false;
                };
                let has_inode = inode.is_some();
                events.extend(inode.map(ScanEvent::Changed));
                if is_xattrs_key(key) {
                    return is_decoded &= has_inode || value.is_none();
                }
                let Ok([initial, stored]) = self.decode_change(key, value) else {
                    return is_decoded = false;
                };
                record_count =
                    record_count + u64::from(stored.is_some()) - u64::from(initial.is_some());
                if stored != initial {
                    let missing = initial.map(|record| ScanEvent::Missing(record.to_key()));
                    events.extend(match stored {
                        Some(record) => joiner.add_record(record).map(ScanEvent::Changed),
                        None => missing,
                    });
                }
            })?;
            events.extend(joiner.complete_record(None).ok().flatten().map(ScanEvent::Changed));
        } else {
            let mut diff = ScanDiff::for_section(self);
            checkpoint.scan_range(keys, |key, value| {
                is_decoded &=
                    diff.compare_stored_record(key, value, |event| events.push(event)).is_ok();
            })?;
            record_count = diff.emit_remainder(|event| events.push(event));
        }
        let error = StoreError::Corrupt { structure: "record", offset: 0 };
        is_decoded.then_some((events, record_count)).ok_or(error)
    }

    /// Returns the initial and the stored record of `key`.
    fn decode_change(
        &self,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<[Option<NamespaceRecord>; 2], MalformedRecord> {
        let (dataset, id) = (self.dataset, InodeId(decode_integer(key, 0)?));
        let record_key = match key[0] {
            table if table == Table::Entry as u8 => RecordKey::Entry(id, decode_name(key)?.into()),
            table if table == Table::Inode as u8 => RecordKey::Inode(id),
            _ => RecordKey::Parent(id),
        };
        if *Key::for_record(&record_key) != *key {
            return Err(MalformedRecord);
        }
        let initial = match record_key {
            _ if id.shard() != self.shard => None,
            RecordKey::Entry(parent, name) => dataset.get_entry(parent, &name).map(|child| {
                NamespaceRecord::Entry { parent, entry: DirectoryEntry { name, child } }
            }),
            RecordKey::Inode(id) => dataset.get_inode(id).map(NamespaceRecord::Inode),
            RecordKey::Parent(directory) => dataset
                .get_parent(directory)
                .map(|parent| NamespaceRecord::Parent { directory, parent }),
        };
        Ok([initial, value.map_or(Ok(None), |value| decode_record(key, value))?])
    }
}
