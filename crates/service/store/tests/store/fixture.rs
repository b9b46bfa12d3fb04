//! Small stores with numbered records.

use flushline_disk::{BlockDevice, Image};
use flushline_protocol::{EntryRange, LogPosition, Lsn, Term};
use flushline_store::{BlockingStore, BulkLoader, Store, StoreConfig, WriteBatchBuilder};

pub const CAPACITY_BYTES: u64 = 8 << 20;
pub const VALUE: [u8; 100] = [7; 100];

pub fn build_config() -> StoreConfig {
    StoreConfig::tiny(CAPACITY_BYTES, 512)
}

/// Returns a disk with the keys `0..record_count`.
pub fn load_image(record_count: u64) -> Image {
    load_image_with_config(record_count, build_config())
}

pub fn load_image_with_config(record_count: u64, config: StoreConfig) -> Image {
    let mut image = Image::new(config.capacity_bytes);
    let mut loader = BulkLoader::new(&mut image, config, Default::default(), Default::default());
    (0..record_count).for_each(|key| loader.add_record(&key.to_be_bytes(), &VALUE).unwrap());
    loader.finish().unwrap();
    image
}

pub fn load_store(record_count: u64) -> BlockingStore<Image> {
    BlockingStore::open(load_image(record_count), build_config()).unwrap()
}

pub fn get_next_position(store: &Store) -> LogPosition {
    LogPosition { term: Term(1), lsn: Lsn(store.log().last_position().lsn.0 + 1) }
}

/// Appends and applies an entry that writes `key`.
pub fn put_record(store: &mut Store, key: u64) {
    let mut batch = WriteBatchBuilder::default();
    batch.put(&key.to_be_bytes(), &VALUE);
    apply_batch(store, batch);
}

pub fn apply_batch(store: &mut Store, batch: WriteBatchBuilder) {
    let (position, batch) = (get_next_position(store), batch.finish());
    append_entry(store, position, batch.as_bytes());
    apply_entry(store, position, batch.as_bytes());
}

pub fn append_entry(store: &mut Store, position: LogPosition, payload: &[u8]) {
    store.append_range(EntryRange::from_payload(position, payload));
}

/// Applies the entry at `position` as if its payload were the write batch `writes`.
pub fn apply_entry(store: &mut Store, position: LogPosition, writes: &[u8]) {
    store
        .apply_range(&EntryRange::from_payload(position, writes), |payload| Some(payload))
        .unwrap();
}

pub fn edit_sector(image: &mut Image, sector: u64, edit: impl FnOnce(&mut [u8; 512])) {
    let mut data = [0; 512];
    image.read_at(sector * 512, &mut data).unwrap();
    edit(&mut data);
    image.write_at(sector * 512, &data);
}

pub fn flip_bit(image: &mut Image, offset: u64) {
    edit_sector(image, offset / 512, |data| data[offset as usize % 512] ^= 4);
}

pub fn list_keys(
    store: &mut BlockingStore<impl BlockDevice>,
) -> Result<Vec<u64>, flushline_store::StoreError> {
    let mut keys = Vec::new();
    store.scan_all(|key, value| {
        assert_eq!(value, VALUE);
        keys.push(u64::from_be_bytes(key.try_into().unwrap()));
    })?;
    Ok(keys)
}
