//! Imports a source below one directory, and continues an interrupted import.

mod batches;
mod destination;
mod destination_filter;
mod marker;
mod pipeline;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use flushline_client::{Client, to_file_time};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;

use self::destination::{Destination, find_earlier_marker};
use self::destination_filter::FilteredReader;
use self::marker::Marker;
pub(crate) use self::marker::{DESTINATION_REASON, MARKER_XATTR, TimeMarker, is_destination};
use self::pipeline::Pipeline;
use crate::entry::quote_path;
use crate::source::{STREAM_NAME, digest_entries};
use crate::{Entry, EntryContent, Source, TransferError};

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
    let (name, root_identity, is_tree) =
        (source.name.clone(), source.root_identity, source.is_tree());
    let (time, is_stream) = (to_file_time(SystemTime::now()), name == STREAM_NAME);
    let chunks = source.spawn_reader(client.caller().clone(), time);
    let mut reader = FilteredReader::new(chunks);
    // A source whose start is invalid changes nothing.
    let mut first_chunk = reader.receive_chunk().await?;
    if is_stream && let Some(earlier_marker) = find_earlier_marker(client, path).await? {
        first_chunk = reader.replace_destination(&earlier_marker, first_chunk).await?;
    }
    if !is_tree {
        reject_duplicates(&first_chunk)?;
    }
    let digests =
        if is_stream || is_tree { digest_entries(&first_chunk, time) } else { Vec::new() };
    let marker = Marker::new(name, root_identity, &digests);
    let destination = Destination::open(client, path, marker, &digests, &first_chunk[0]).await?;
    client.prefetch_ids();

    let placer = client.create_directory_placer(destination.id).await;
    let mut pipeline =
        Pipeline::new(client, placer, destination.id, destination.is_resumed, is_tree);
    let result =
        send_entries(&destination, &mut pipeline, first_chunk, reader, &mut report_event).await;
    // The correction of a pipe may change all the digests, so nothing else could resume this import.
    if is_stream
        && result.as_ref().is_err_and(TransferError::is_definite)
        && destination.is_empty().await.is_ok_and(|is_empty| is_empty)
        && pipeline.drain_requests().await
    {
        // The error of the import matters more, and a marker that remains is harmless.
        _ = destination.release_if_empty().await;
    }
    result?;
    pipeline.omissions.drain(..).for_each(report_event);
    destination.finish_import(pipeline.root.as_deref(), pipeline.progress.saved_count).await?;
    Ok(pipeline.progress)
}

fn reject_duplicates(entries: &[Entry]) -> Result<(), TransferError> {
    let records = entries.iter().filter(|entry| {
        matches!(entry.content, EntryContent::Inode { .. } | EntryContent::HardLink(_))
    });
    match records.map(|entry| &entry.path).duplicates().next() {
        Some(path) => Err(build_duplicate_error(path)),
        None => Ok(()),
    }
}

fn build_duplicate_error(path: &[u8]) -> TransferError {
    TransferError::from_source(quote_path(path), "the source has this path twice")
}

async fn send_entries(
    destination: &Destination<'_>,
    pipeline: &mut Pipeline<'_>,
    first_chunk: Vec<Entry>,
    mut reader: FilteredReader,
    mut report_event: impl FnMut(ImportEvent),
) -> Result<(), TransferError> {
    pipeline.add_chunk(reader.filter_chunk(&destination.marker, first_chunk))?;
    let mut timer = tokio::time::interval(CHECKPOINT_INTERVAL);
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    timer.reset();
    let mut checkpoints = FuturesUnordered::new();
    while !(reader.is_finished && pipeline.is_empty() && checkpoints.is_empty()) {
        pipeline.omissions.drain(..).for_each(&mut report_event);
        tokio::select! {
            biased;
            due_time = timer.tick() => {
                report_event(ImportEvent::Progress(pipeline.progress));
                if checkpoints.is_empty() {
                    checkpoints.push(destination.store_checkpoint(pipeline.progress.saved_count));
                }
                // Another attempt may have finished while this process was suspended.
                if due_time.elapsed() > CHECKPOINT_INTERVAL {
                    checkpoints.next().await.transpose()?;
                }
            }
            Some(result) = checkpoints.next() => result?,
            chunk = reader.receive_chunk(), if !reader.is_finished && pipeline.has_capacity() => {
                pipeline.add_chunk(reader.filter_chunk(&destination.marker, chunk?))?;
            }
            result = pipeline.wait_for_results(), if !pipeline.is_empty() => result?,
        }
    }
    Ok(())
}
