//! Lists the created files, one page after another.

use std::time::Instant;

use anyhow::ensure;
use flushline_client::Client;
use flushline_protocol::MAX_PAGE_ENTRIES;
use hdrhistogram::Histogram;

use crate::phase::InodeSet;
use crate::tree::Tree;

/// Returns, for each entry, the latency of its page in nanoseconds.
pub(crate) async fn list_files(client: &Client, tree: &Tree) -> anyhow::Result<Histogram<u64>> {
    let (mut latencies_ns, mut id_sum) = (Histogram::new(3)?, 0u64);
    for directory in tree.iter_source_directories() {
        let (mut after, mut is_last) = (None, false);
        while !is_last {
            let start = Instant::now();
            let mut page = client.readdir(directory.id, after.clone(), MAX_PAGE_ENTRIES).await?;
            latencies_ns.record_n(start.elapsed().as_nanos() as u64, page.entries.len() as u64)?;
            let names = after.iter().chain(page.entries.iter().map(|entry| &entry.name));
            ensure!(names.is_sorted_by(|a, b| a < b), "the page after {after:?} is out of order");
            id_sum =
                page.entries.iter().map(|entry| entry.child.id.0).fold(id_sum, u64::wrapping_add);
            (after, is_last) = (page.entries.pop().map(|entry| entry.name), page.is_last);
        }
    }
    let expected_sum = tree.iter_inodes(InodeSet::Files).map(|id| id.0).fold(0, u64::wrapping_add);
    ensure!(id_sum == expected_sum, "the {} listed entries name other inodes", latencies_ns.len());
    Ok(latencies_ns)
}
