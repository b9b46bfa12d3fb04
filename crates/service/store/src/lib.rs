//! A write-ahead log and an LSM tree on a block device.
//!
//! [`Store`] is a state machine without I/O, clock or threads: it emits disk commands and consumes
//! their completions. [`BlockingStore`] drives it on a synchronous device, and [`BulkLoader`] writes
//! an initial tree. Keys and values are opaque bytes. `docs/spec/store.md` has the design and the format.

mod batch;
mod batch_digest;
mod batch_search;
mod block;
mod blocking;
mod bulk;
mod cache;
mod checkpoint_reader;
mod compaction;
mod config;
mod cursors;
mod empty_ranges;
mod encoding;
mod filter;
mod frame;
#[cfg(test)]
mod fuzz_tests;
mod identity;
mod index_loader;
mod io;
mod key;
mod log;
mod log_writer;
mod lookup_batch;
mod manifest;
mod memtable;
mod merge;
mod merge_step;
mod older_tables;
mod probation;
mod pruning;
mod reader;
mod record_map;
mod recovery;
mod residency;
mod resident;
mod scan;
mod series;
mod space;
mod start_ids;
mod store;
mod table;
mod tree;
mod types;
pub mod upgrade;
mod volume;

use flushline_protocol::cpu_cache;

pub use batch::{WriteBatch, WriteBatchBuilder, iter_writes};
pub use batch_digest::BatchDigest;
pub use blocking::BlockingStore;
pub use bulk::{BulkLoader, TableBatch, measure_table};
pub use checkpoint_reader::CheckpointReader;
pub use config::{MAX_ENTRY_BYTES, MAX_RANGE_BYTES, StoreConfig};
pub use identity::{
    BLANK_PREFIX_BYTES, DiskIdentity, ForeignContent, WITNESS_MAGIC, decode_sector, encode_sector,
    is_zeroed,
};
pub use log::{Log, MAX_SAMPLE_COUNT, OperationBound};
pub use lookup_batch::{BatchLookup, LookupBatch, LookupId};
pub use merge_step::MergeStep;
pub use reader::{ReadCounts, ReadJob, Reader, Undecided};
pub use series::{PaddedRecord, RecordSeries, SUFFIX_PADDING_BYTES};
pub use start_ids::{StartId, StartRecord};
pub use store::{
    DiscardProgress, LogRetention, RecordDigest, ScrubProgress, Snapshot, SnapshotChunk, Store,
    TICK_INTERVAL,
};
pub use types::{
    CacheMiss, FlushedState, HardState, LogEntry, LogVersion, MalformedData, ReadToken, StoreError,
    StoreOutput, Version,
};
