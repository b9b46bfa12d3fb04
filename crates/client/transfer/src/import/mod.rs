//! Imports a source below one directory, and continues an interrupted import.

mod batches;
mod destination;
mod pipeline;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use flushline_client::{Client, to_file_time};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use self::destination::Destination;
pub(crate) use self::destination::MARKER_XATTR;
use self::pipeline::Pipeline;
use crate::source::{ChunkReceiver, STREAM_NAME, digest_entries};
use crate::{Entry, Source, TransferError};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ImportProgress {
    /// The saved entries in the prefix of the source that is finished.
    pub saved_count: u64,
    /// The entries that an earlier attempt had imported.
    pub existing_count: u64,
    pub omission_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ImportEvent {
    Progress(ImportProgress),
    /// The entry `path` of the source, or a part of it, is not imported.
    Omission {
        path: PathBuf,
        reason: String,
    },
}

/// Creates `path` with the entries of `source`, and returns once all are saved or omitted. `path` may
/// also be an empty directory, or the result of an interrupted import of `source`.
/// It needs a Tokio runtime.
pub async fn import_tree(
    client: &Client,
    source: Source,
    path: &Path,
    mut report_event: impl FnMut(ImportEvent),
) -> Result<ImportProgress, TransferError> {
    let (name, is_tree) = (source.name.clone(), source.is_tree());
    let time = to_file_time(SystemTime::now());
    let mut chunks = source.spawn_reader(client.caller().clone(), time);
    // A source whose start is invalid changes nothing.
    let first_chunk = receive_chunk(&mut chunks).await?;
    let digests = if name == STREAM_NAME { digest_entries(&first_chunk, time) } else { Vec::new() };
    let destination = Destination::open(client, path, name, &digests, &first_chunk[0]).await?;
    client.prefetch_ids();

    let mut pipeline = Pipeline::new(client, destination.id, destination.is_resumed, is_tree);
    pipeline.add_chunk(first_chunk)?;
    let mut timer = tokio::time::interval(CHECKPOINT_INTERVAL);
    timer.reset();
    let (mut checkpoints, mut is_source_read) = (FuturesUnordered::new(), false);
    while !(is_source_read && pipeline.is_empty() && checkpoints.is_empty()) {
        pipeline.omissions.drain(..).for_each(&mut report_event);
        tokio::select! {
            biased;
            _ = timer.tick() => {
                report_event(ImportEvent::Progress(pipeline.progress));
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
    pipeline.omissions.drain(..).for_each(report_event);
    destination.finish_import(pipeline.root.as_deref()).await?;
    Ok(pipeline.progress)
}

async fn receive_chunk(chunks: &mut ChunkReceiver) -> Result<Vec<Entry>, TransferError> {
    chunks.recv().await.expect("the reader thread panicked")
}
