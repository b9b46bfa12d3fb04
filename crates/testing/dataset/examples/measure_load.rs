//! Measures the generator, the bulk load and the final scan for one of 16 shards.
//! `RAYON_NUM_THREADS` limits the threads of the load and the scan.
//!
//! Usage: `measure_load [FILES_PER_SHARD]`

use std::hint::black_box;
use std::time::Instant;

use flushline_dataset::{Dataset, NamespaceConfig, SECTION_RECORD_COUNT, load_shard};
use flushline_disk::{BlockDevice, Image};
use flushline_history::InitialNamespace;
use flushline_protocol::ShardId;
use flushline_store::{CheckpointReader, StoreConfig};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn measure_rate(unit: &str, count: u64, function: impl FnOnce()) {
    let start = Instant::now();
    function();
    println!("{:.2} million {unit}/s", count as f64 / start.elapsed().as_secs_f64() / 1e6);
}

fn main() {
    let argument = std::env::args().nth(1);
    let file_count = argument
        .map_or(5_000_000, |text| text.parse().expect("FILES_PER_SHARD must be an integer"));
    let (dataset, shard) =
        (Dataset::new(&NamespaceConfig::with_files(16 * file_count), 16, 1), ShardId(3));

    measure_rate("generated files", file_count, || {
        dataset.stream_records(shard).for_each(|record| drop(black_box(record)));
    });
    measure_rate("random files (name, entry and inode)", 1_000_000, || {
        for index in 0..1_000_000 {
            let leaf = dataset.get_leaf(shard, index % dataset.leaves_per_shard());
            let name = dataset.get_file_name(&leaf, index % leaf.file_count());
            black_box(dataset.get_inode(dataset.get_entry(leaf.id, &name).unwrap().id));
        }
    });
    let config = StoreConfig::new(1 << 36, 512);
    let mut image = Image::new(config.capacity_bytes);
    let mut digests = Vec::new();
    measure_rate("loaded files", file_count, || {
        let loaded = load_shard(&dataset, shard, &mut image, config, Default::default()).unwrap();
        println!("{:.1} bytes per file", loaded.written_bytes as f64 / file_count as f64);
        digests = loaded.digests;
    });
    let reader =
        CheckpointReader::open(|command| image.clone().execute_command(command), 512).unwrap();
    for (unit, uses_digests) in [("decoded and verified files", false), ("digested files", true)] {
        measure_rate(unit, file_count, || {
            let sections = dataset.list_sections(shard, SECTION_RECORD_COUNT).zip(&digests);
            sections.par_bridge().for_each(|(section, &digest)| {
                let result = section.compare_checkpoint(&reader, uses_digests.then_some(digest));
                assert_eq!(result.unwrap().0, []);
            })
        });
    }
}
