//! The disk of a witness: its identity in the first sector, and its record 4 KiB further.
//!
//! Each fits in the smallest sector, so overwriting it is atomic, and an invalid one is always damage. A
//! second copy of the record would turn detected damage into an undetected old disk. Both name the owner,
//! so that the loss of either does not make the disk foreign.

use std::collections::BTreeMap;

use flushline_faults::Mutant;
use flushline_protocol::{Configuration, LogPosition, ProcessId, ReplicaIndex, Term, codec};
use flushline_store::{
    DiskIdentity, ForeignContent, WITNESS_MAGIC, decode_sector, encode_sector, is_zeroed,
};
use serde::{Deserialize, Serialize};

use crate::validation::{is_valid_configuration, is_valid_state};

/// The smallest disk that a witness can use.
pub const WITNESS_DISK_BYTES: u64 = 2 * RECORD_OFFSET;
pub const RECORD_OFFSET: u64 = 4096;

/// A record starts with the header of a log frame, from which a drive learns what the write states.
const FRAME_MAGIC: &[u8] = b"\0FLLOG/1";
const FRAME_HEADER_BYTES: usize = 64;
/// A shard with witnesses has three voting replicas, and the record must fit in a sector.
const MAX_PROCESS_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessRecord {
    /// The highest term of any request.
    pub term: Term,
    /// The highest position of any request. 0:0 on a disk without data.
    pub position: LogPosition,
    /// The committed entry with the highest LSN of the latest era. Within an era, only a history that has
    /// lost saved entries commits a lower one later, and it must not erase that evidence.
    pub frontier: LogPosition,
    /// The last one up to `position`.
    pub configuration: Configuration,
    /// The latest process of each replica whose restart query was answered. Earlier releases wrote zeros here.
    pub processes: BTreeMap<ReplicaIndex, ProcessId>,
}

/// Numbers the writes of one process.
#[derive(Clone, Copy)]
pub struct WriteNumber {
    pub incarnation: u64,
    pub index: u64,
}

pub fn encode_identity(owner: DiskIdentity) -> Vec<u8> {
    encode_sector(&WITNESS_MAGIC, &owner)
}

impl WitnessRecord {
    /// If the record is full, it drops the oldest other member, and a voter only last.
    pub fn insert_process(&mut self, replica: ReplicaIndex, id: ProcessId) {
        self.processes.insert(replica, id);
        let others = self.processes.keys().copied().filter(|&other| other != replica);
        let oldest = others.min_by_key(|&other| self.configuration.is_voter(other));
        if let Some(oldest) = oldest.filter(|_| self.processes.len() > MAX_PROCESS_COUNT) {
            self.processes.remove(&oldest);
        }
    }

    pub fn encode(&self, owner: DiskIdentity, number: WriteNumber) -> Vec<u8> {
        let (LogPosition { term, lsn }, no_vote) = (self.position, 0);
        let words = [number.incarnation, number.index, self.term.0, no_vote, term.0, lsn.0];
        let mut header =
            [FRAME_MAGIC, words.map(u64::to_le_bytes).as_flattened(), &[0; 4]].concat();
        header.extend(crc32c::crc32c(&header).to_le_bytes());
        header.extend(WITNESS_MAGIC);
        encode_sector(&header, &(owner, self))
    }

    /// `prefix` is the start of a disk, at least [`WITNESS_DISK_BYTES`] long. Returns `None` if the disk
    /// is blank, or belongs to `owner` and has no intact record.
    pub fn decode(prefix: &[u8], owner: DiskIdentity) -> Result<Option<Self>, ForeignContent> {
        let record = decode_sector(&[], &prefix[RECORD_OFFSET as usize..])
            .and_then(|content| content[FRAME_HEADER_BYTES..].strip_prefix(&WITNESS_MAGIC))
            .and_then(|fields| codec::decode_prefix::<(DiskIdentity, Self)>(fields).ok())
            .map(|(value, _)| value);
        let owners = [DiskIdentity::from_first_sector(prefix), record.as_ref().map(|it| it.0)];
        if let Some(other) = owners.into_iter().flatten().find(|&it| it != owner)
            && !Mutant::ForeignDiskAccepted.is_active()
        {
            return Err(ForeignContent::OtherOwner(other));
        }
        if owners == [None, None] && !is_zeroed(prefix) {
            return Err(ForeignContent::Unknown);
        }
        Ok(record.map(|(_, record)| record).filter(|record| {
            [record.position, record.frontier].iter().all(|&it| is_valid_state(record.term, it))
                && is_valid_configuration(&record.configuration)
        }))
    }
}

#[cfg(test)]
mod tests {
    use flushline_protocol::{
        ClusterId, Lsn, MAX_MEMBER_COUNT, MAX_WITNESS_COUNT, Membership, ShardId,
    };

    use super::*;

    const OWNER: DiskIdentity =
        DiskIdentity { cluster: ClusterId(7), shard: ShardId(2), member: Some(ReplicaIndex(255)) };

    fn build_disk(record: &WitnessRecord) -> Vec<u8> {
        let mut disk = encode_identity(OWNER);
        disk.resize(RECORD_OFFSET as usize, 0);
        disk.extend(record.encode(OWNER, WriteNumber { incarnation: 5, index: 6 }));
        disk.resize(WITNESS_DISK_BYTES as usize, 0);
        disk
    }

    fn build_record() -> WitnessRecord {
        let position = LogPosition { term: Term(3), lsn: Lsn(900) };
        let frontier = LogPosition { lsn: Lsn(100), ..position };
        let (configuration, processes) = (Configuration::new(3), BTreeMap::new());
        WitnessRecord { term: Term(4), position, frontier, configuration, processes }
    }

    #[test]
    fn layout_is_fixed() {
        let disk = build_disk(&build_record());
        let [identity, record] = [0, RECORD_OFFSET as usize].map(|offset| &disk[offset..][..508]);
        assert!(identity.starts_with(b"FLWITNS1\x07\0\0\0\0\0\0\0\x02\x01\xff\0"));
        assert_eq!(record[64..83], identity[..19]);
        assert_eq!(record[83..100], [4, 3, 0x84, 7, 3, 100, 0, 0, 0, 3, 0, 1, 2, 0, 0, 3, 0]);
    }

    #[test]
    fn largest_configuration_fits_in_a_sector() {
        let position = LogPosition { term: Term(1 << 61), lsn: Lsn(1 << 61) };
        let learners =
            (1..MAX_MEMBER_COUNT as u8).map(|it| (ReplicaIndex(it), Some(ReplicaIndex(0))));
        let membership = Membership {
            epoch: 1 << 61,
            learners: learners.collect(),
            excluded_witnesses: (0..MAX_WITNESS_COUNT as u8).map(|it| ReplicaIndex(!it)).collect(),
            witness_index_count: 100,
            ..Membership::new(1)
        };
        let configuration = Configuration { position, next: Some(membership.clone()), membership };
        let mut record = WitnessRecord {
            term: position.term,
            position,
            frontier: position,
            configuration,
            ..build_record()
        };
        (0..20).for_each(|index| record.insert_process(ReplicaIndex(index), ProcessId::default()));
        assert!(record.processes.keys().map(|index| index.0).eq([0, 13, 14, 15, 16, 17, 18, 19]));
        assert_eq!(WitnessRecord::decode(&build_disk(&record), OWNER), Ok(Some(record)));
    }

    #[test]
    fn damage_loses_the_record_but_not_the_owner() {
        let other = DiskIdentity { shard: ShardId(3), ..OWNER };
        for offset in 0..512 {
            for (sector, expected) in [(0, Some(build_record())), (RECORD_OFFSET as usize, None)] {
                let mut disk = build_disk(&build_record());
                disk[sector + offset] ^= 1;
                assert_eq!(WitnessRecord::decode(&disk, OWNER), Ok(expected));
                let result = WitnessRecord::decode(&disk, other);
                assert_eq!(result, Err(ForeignContent::OtherOwner(OWNER)));
            }
        }
    }

    #[test]
    fn only_a_zeroed_disk_is_blank() {
        let mut disk = vec![0; 4 * WITNESS_DISK_BYTES as usize];
        assert_eq!(WitnessRecord::decode(&disk, OWNER), Ok(None));
        *disk.last_mut().unwrap() = 1;
        assert_eq!(WitnessRecord::decode(&disk, OWNER), Err(ForeignContent::Unknown));
    }
}
