//! Merges what several stages or partitions produced for one window.

use flushline_protocol::Timestamp;

/// Items in the order of their times.
pub(crate) type Batch<T> = Vec<(Timestamp, T)>;

/// Drains `batches` by time, and items of equal time by the index of their batch.
pub(crate) fn merge_batches<T>(
    batches: &mut [Batch<T>],
    mut handle_item: impl FnMut(Timestamp, T),
) {
    // Only keys are sorted, so each item moves once. The stable sort merges the ascending runs.
    let mut keys = Vec::with_capacity(batches.iter().map(Vec::len).sum());
    for (index, batch) in batches.iter().enumerate() {
        keys.extend(batch.iter().map(|item| (item.0, index)));
    }
    keys.sort_by_key(|key| key.0);
    let mut drains: Vec<_> = batches.iter_mut().map(|batch| batch.drain(..)).collect();
    for (_, index) in keys {
        let (time, item) = drains[index].next().expect("each key has an item");
        handle_item(time, item);
    }
}

/// Leaves an empty batch with room for a similar window.
pub(crate) fn take_batch<T>(batch: &mut Batch<T>) -> Batch<T> {
    std::mem::replace(batch, Vec::with_capacity(batch.len() + batch.len() / 4))
}
