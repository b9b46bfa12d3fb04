//! Restores a shard of any size and inode counter, whose original disk had no free space.
//! The rules are those of "Restoring" in `docs/spec/backup.md`.

use anyhow::{Context, Result, ensure};
use flushline_backup::{ShardFileWriter, compute_restore_capacity, restore_shard};
use flushline_disk::Image;
use flushline_namespace::key::{Key, Table};
use flushline_namespace::value::{decode_counter, encode_counters};
use flushline_protocol::{ClusterId, InodeId, RecordPageBuilder, ShardId};
use flushline_random::Random;
use flushline_store::{BlockingStore, StoreConfig};

const PAGE_RECORD_COUNT: u32 = 64;

pub fn simulate_restore(mut random: Random) -> Result<()> {
    let (mut writer, mut file) = ShardFileWriter::new(ShardId(0), Default::default(), &[]);
    for page_index in 0..random.sample_below(300) {
        let mut page = RecordPageBuilder::default();
        for index in 0..PAGE_RECORD_COUNT {
            let key = Key::new(Table::Entry).with_integer(page_index).with_integer(index.into());
            page.add_record(&key, &vec![1; random.sample_index(500)]);
        }
        file.extend(writer.encode_page(&page.into_page(), PAGE_RECORD_COUNT));
    }
    let max_remaining_count = random.sample_choice(&[4, 1 << 44, InodeId::GRANTED_NUMBER_LIMIT]);
    let remaining_count = random.sample_below(max_remaining_count);
    let next_number = InodeId::GRANTED_NUMBER_LIMIT - remaining_count;
    let mut page = RecordPageBuilder::default();
    encode_counters(next_number, 0).iter().for_each(|(key, value)| page.add_record(key, value));
    file.extend(writer.encode_page(&page.into_page(), 2));

    let mut config = StoreConfig::tiny(0, 512);
    config.capacity_bytes = (config.log_bytes + file.len() as u64).next_multiple_of(4096);
    config.capacity_bytes = compute_restore_capacity(writer.summary(), config);
    let mut image = Image::new(config.capacity_bytes);
    restore_shard(&file[..], writer.summary(), &mut image, config, ClusterId(1))
        .context("a restore with the default capacity fails")?;
    let mut restored = BlockingStore::open(image, config)?;
    restored.run_until_idle()?;
    ensure!(!restored.store.is_low_on_space(), "the default capacity leaves no space for growth");
    let counter = restored.retry_read(|store| store.get(&Key::new(Table::NextNumber)))?;
    let found = decode_counter(counter.as_deref())?;
    let expected = next_number + (remaining_count / 2).min(1 << 42);
    ensure!(found == expected, "the next inode number is {found} instead of {expected}");
    Ok(())
}
