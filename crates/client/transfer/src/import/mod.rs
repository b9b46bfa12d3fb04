//! Imports a source below one directory, and continues an interrupted import.

mod batches;
mod destination;
mod pipeline;

use std::path::Path;
use std::time::{Duration, SystemTime};

use flushline_client::{Client, to_file_time};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use self::destination::Destination;
pub(crate) use self::destination::MARKER_XATTR;
use self::pipeline::Pipeline;
use crate::listing::Defaults;
use crate::source::ChunkReceiver;
use crate::{Entry, Source, TransferError};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ImportProgress {
    /// The length of the prefix of the source whose entries are all saved.
    pub saved_count: u64,
    /// The entries that an earlier attempt had imported.
    pub existing_count: u64,
}

/// Creates `path` with the entries of `source`, and returns once all are saved. `path` may also be an
/// empty directory, or the result of an interrupted import of `source`. It needs a Tokio runtime.
pub async fn import_tree(
    client: &Client,
    source: Source,
    path: &Path,
    mut report_progress: impl FnMut(ImportProgress),
) -> Result<ImportProgress, TransferError> {
    let (name, version) = (source.name.clone(), source.version.clone());
    let (caller, time) = (client.caller(), to_file_time(SystemTime::now()));
    let mut chunks = source.spawn_reader(Defaults { uid: caller.uid, gid: caller.gid, time });
    // A source whose start is invalid changes nothing.
    let first_chunk = receive_chunk(&mut chunks).await?;
    let destination = Destination::open(client, path, name, version, &first_chunk[0]).await?;
    client.prefetch_ids();

    let mut pipeline = Pipeline::new(client, destination.id, destination.resumed_count);
    pipeline.add_chunk(first_chunk)?;
    let mut timer = tokio::time::interval(CHECKPOINT_INTERVAL);
    timer.reset();
    let (mut checkpoints, mut is_source_read) = (FuturesUnordered::new(), false);
    while !(is_source_read && pipeline.is_empty() && checkpoints.is_empty()) {
        tokio::select! {
            biased;
            _ = timer.tick() => {
                report_progress(pipeline.progress);
                if checkpoints.is_empty() {
                    checkpoints.push(destination.store_checkpoint(pipeline.progress.saved_count));
                }
            }
            Some(result) = checkpoints.next() => result?,
            chunk = receive_chunk(&mut chunks), if !is_source_read && pipeline.has_capacity() => {
                let chunk = chunk?;
                is_source_read = chunk.is_empty();
                pipeline.add_chunk(chunk)?;
            }
            result = pipeline.wait_for_results(), if !pipeline.is_empty() => result?,
        }
    }
    destination.finish_import(pipeline.root.as_deref()).await?;
    Ok(pipeline.progress)
}

async fn receive_chunk(chunks: &mut ChunkReceiver) -> Result<Vec<Entry>, TransferError> {
    chunks.recv().await.expect("the reader thread panicked")
}
