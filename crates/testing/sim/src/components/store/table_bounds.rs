//! No table exceeds its predicted size. Otherwise it may not fit the free range for which it was
//! built, and a compaction on a full disk fails each time that it runs.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use flushline_random::Random;
use flushline_store::{StoreConfig, measure_table};

const RUN_COUNT: usize = 6;
const MAX_RECORD_COUNT: usize = 160;

pub fn check_table_bounds(config: StoreConfig, mut random: Random) -> Result<()> {
    for _ in 0..RUN_COUNT {
        let config = StoreConfig { block_bytes: 512 << random.sample_below(5), ..config };
        let max_key_bytes = random.sample_choice(&[2, 20, 300]);
        let max_value_bytes = random.sample_choice(&[1, 100, 2000]);
        let records = BTreeMap::from_iter((0..MAX_RECORD_COUNT).map(|_| {
            let key_bytes = 1 + random.sample_index(max_key_bytes);
            let key = Vec::from_iter((0..key_bytes).map(|_| random.next_u64() as u8));
            (key, random.sample_bool(0.9).then(|| vec![1; random.sample_index(max_value_bytes)]))
        }));
        let is_oldest_run = random.sample_bool(0.2);
        for count in 1..=records.len() {
            let prefix =
                records.iter().take(count).map(|(key, value)| (&key[..], value.as_deref()));
            let (size_bytes, max_bytes) = measure_table(config, is_oldest_run, prefix)?;
            ensure!(
                size_bytes <= max_bytes,
                "a table of {size_bytes} bytes exceeds its bound of {max_bytes}"
            );
        }
    }
    Ok(())
}
