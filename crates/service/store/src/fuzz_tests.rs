//! Pins the stored encodings, and feeds mutated ones with valid checksums to the decoders.

use bytes::Bytes;
use flushline_protocol::golden::assert_golden_encodings;
use flushline_protocol::{EntryRange, LogPosition, Lsn};
use flushline_random::fuzz_decoder;

use crate::block::{BlockBuilder, BlockCursor, find_successor};
use crate::encoding::{CHECKSUM_BYTES, append_checksum};
use crate::filter::{KeyHash, append_filter, may_contain};
use crate::frame::{Frame, FrameHeader, FrameLink, Ring, append_frame};
use crate::log::{Log, LogChange};
use crate::manifest::{Manifest, Superblock};
use crate::space::Extent;
use crate::{LogEntry, StoreConfig, WriteBatch, WriteBatchBuilder};

#[test]
fn write_batch_decoder_survives_mutations() {
    let mut batch = WriteBatchBuilder::default();
    batch.put(b"key", &[1; 200]);
    batch.delete(b"other key");
    fuzz_decoder(batch.finish().as_bytes(), |data| {
        WriteBatch::decode(data.into()).is_ok_and(|batch| batch.iter().count() == 2)
    });
}

#[test]
fn block_decoder_survives_mutations() {
    let (mut builder, mut block) = (BlockBuilder::default(), Vec::new());
    (0..100u32).for_each(|key| builder.add_record(&key.to_be_bytes(), Some(b"v")));
    builder.finish_into(&mut block);
    fuzz_decoder(&block, |data| {
        let (block, target) = (Bytes::from(data), 40u32.to_be_bytes());
        let is_found = find_successor(&block, &target).is_ok();
        let Ok(Some(mut cursor)) = BlockCursor::seek(block, &target) else { return false };
        while cursor.advance() == Ok(true) && cursor.value() != Some(b"") {}
        is_found && cursor.key() == 99u32.to_be_bytes()
    });
}

#[test]
fn frame_decoder_survives_mutations() {
    let position = LogPosition { lsn: Lsn(1), ..LogPosition::default() };
    let changes = [
        LogChange::HardState(Default::default()),
        LogChange::Append(LogEntry { position, payload: vec![1; 20].into() }),
        LogChange::AppendRange(EntryRange::from_payload(position, &[1; 20])),
    ];
    let (mut frame, ring) = (Vec::new(), Ring::default());
    append_frame(&mut frame, ring, FrameLink::default(), &FrameHeader::default(), 0, &changes);
    fuzz_decoder(&frame[..frame.len() - 8], |mut data| {
        data.extend(xxhash_rust::xxh3::xxh3_64(&data).to_le_bytes());
        let changes = Frame::decode(&data, ring, 0).and_then(|frame| frame.decode_changes());
        let mut log = Log::default();
        changes.into_iter().flatten().filter(|change| log.apply_change(change.clone())).count() > 0
    });
}

#[test]
fn superblock_and_manifest_decoders_survive_mutations() {
    let superblock = Superblock::new(&StoreConfig::tiny(4 << 20, 512), 1, 1).encode();
    fuzz_decoder(
        &superblock[..crate::identity::SECTOR_RECORD_BYTES - CHECKSUM_BYTES],
        |mut data| {
            append_checksum(&mut data, 0, 0);
            Superblock::decode(&data).is_ok()
        },
    );
    let manifest = Manifest { runs: vec![Default::default(); 3], ..Manifest::default() };
    fuzz_decoder(&postcard::to_stdvec(&manifest).unwrap(), |mut data| {
        append_checksum(&mut data, 0, 0);
        Manifest::decode(&data, &Extent { length: data.len() as u32, ..Extent::default() }).is_ok()
    });
}

#[test]
fn filter_has_no_false_negatives_and_few_false_positives() {
    let hash_key = |key: u32| KeyHash::new(&key.to_be_bytes());
    let mut filter = Vec::new();
    append_filter(&mut filter, &Vec::from_iter((0..10_000).map(hash_key)), &[]);
    assert!((0..10_000).all(|key| may_contain(&filter, hash_key(key))));
    let false_positives = (10_000..110_000).filter(|key| may_contain(&filter, hash_key(*key)));
    assert!(false_positives.count() < 1500);
    assert!(may_contain(&[], hash_key(0)));

    let filter = crate::filter::WordFilter::new(&Vec::from_iter((0..10_000).map(hash_key)));
    assert!((0..10_000).all(|key| filter.may_contain(hash_key(key))));
    assert!((10_000..110_000).filter(|key| filter.may_contain(hash_key(*key))).count() < 1500);
}

#[test]
fn stored_structures_have_their_golden_bytes() {
    assert_golden_encodings::<Superblock>(include_str!("../tests/golden/superblock.txt"));
    assert_golden_encodings::<Manifest>(include_str!("../tests/golden/manifest.txt"));
    assert_golden_encodings::<LogChange>(include_str!("../tests/golden/log_change.txt"));
}
