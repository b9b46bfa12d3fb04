//! LOSS-25: a damaged block hides exactly its own keys.

use flushline_disk::Image;
use flushline_protocol::KeyRange;
use flushline_store::{BlockingStore, WriteBatchBuilder};

use crate::fixture::{apply_batch, build_config, flip_bit, load_store};
use crate::repair::run_scrub;

const RECORD_COUNT: u64 = 10_000;
const REPLACED_KEY_INTERVAL: u64 = 250;
const MARKER: &[u8] = b"marker";

/// Returns a disk whose newer run has one table that spans the older run, and the offsets of its values.
fn build_image() -> (Image, Vec<u64>) {
    let mut store = load_store(RECORD_COUNT);
    let mut batch = WriteBatchBuilder::default();
    for key in (0..RECORD_COUNT).filter(|key| key.is_multiple_of(REPLACED_KEY_INTERVAL)) {
        batch.put(&key.to_be_bytes(), MARKER);
    }
    apply_batch(&mut store.store, batch);
    store.store.request_checkpoint();
    store.run_until_idle().unwrap();
    let (start, mut data) = (4096 + build_config().log_bytes, vec![0; 2 << 20]);
    store.device.read_at(start, &mut data).unwrap();
    let matches = (start..).zip(data.windows(MARKER.len())).filter(|(_, bytes)| *bytes == MARKER);
    let offsets = matches.map(|(offset, _)| offset).collect();
    (store.device, offsets)
}

fn list_survivors(image: Image) -> Vec<u64> {
    let mut store = BlockingStore::open(image, build_config()).unwrap();
    run_scrub(&mut store);
    store.run_until_idle().unwrap();
    let (mut keys, mut survivors) = (KeyRange::default(), Vec::new());
    loop {
        let Ok(page) = store.store.read_survivors(&keys) else {
            store.run_step().unwrap();
            continue;
        };
        let records = page.records.into_iter();
        survivors.extend(records.map(|(key, _)| u64::from_be_bytes(key.try_into().unwrap())));
        let Some(next_key) = page.keys.end.as_key() else { return survivors };
        keys.start = next_key.to_vec();
    }
}

#[test]
fn every_older_record_that_a_damaged_block_lacks_survives() {
    let (mut image, offsets) = build_image();
    offsets.into_iter().for_each(|offset| flip_bit(&mut image, offset));
    let expected = (0..RECORD_COUNT).filter(|key| !key.is_multiple_of(REPLACED_KEY_INTERVAL));
    assert!(list_survivors(image).into_iter().eq(expected));
}

/// The second damage hits the filter, the key digests or the index.
#[test]
fn further_damage_to_the_table_revives_no_replaced_record() {
    let (mut image, offsets) = build_image();
    offsets.iter().for_each(|offset| flip_bit(&mut image, *offset));
    let mut inexact_count = 0;
    for distance in (40..520).step_by(40) {
        let mut image = image.clone();
        flip_bit(&mut image, offsets[offsets.len() - 1] + distance);
        let survivors = list_survivors(image);
        assert!(!survivors.iter().any(|key| key.is_multiple_of(REPLACED_KEY_INTERVAL)));
        assert!(survivors.len() as u64 > RECORD_COUNT * 98 / 100, "distance {distance}");
        let expected_count = RECORD_COUNT - RECORD_COUNT / REPLACED_KEY_INTERVAL;
        inexact_count += u32::from(survivors.len() as u64 != expected_count);
    }
    // The key digests take 180 bytes.
    assert!(inexact_count <= 5, "{inexact_count} positions lose intact records");
}
