//! The reads that share one snapshot, and their results.

use std::collections::BTreeMap;

use flushline_faults::{Limit, LimitName};
use flushline_namespace::{check_listable, merge_attributes, merge_pages};
use flushline_protocol::{
    Credentials, Errno, InodeId, LogPosition, Operation, Outcome, PageQuery, Request, RequestId,
    StripeContents, StripedRead, Success, Timestamp,
};

use crate::leader::wait::TaskId;

/// A batch is full once it asks each stripe for this many entries, which it scans while locked.
pub const MAX_STRIPE_ENTRIES: u32 = 1024;
/// A batch is also full once its results have this many entries or attributes.
const MAX_RESULT_ITEMS: Limit<u32> = Limit::new(LimitName::BatchResultItems, 16_384);
/// Both limits grow by their real value for each such period that the oldest reader has waited. Outages
/// may leave time for only one snapshot, which then has to answer all readers that they have delayed.
const LIMIT_GROWTH_PERIOD_MS: u64 = 250;
pub const MAX_LIMIT_FACTOR: u64 = 32;

/// Oldest first.
pub type Readers = BTreeMap<TaskId, Reader>;

/// The reply to a reader. The position is that of stripe 0.
pub type Answer = (TaskId, LogPosition, Outcome);

pub struct Reader {
    pub request: RequestId,
    /// `None` for a getattr.
    listing: Option<Listing>,
}

struct Listing {
    caller: Credentials,
    limit: u32,
    /// What to ask of each stripe.
    query: PageQuery,
}

impl Reader {
    pub fn from_request(request: &Request) -> (InodeId, Self) {
        let (directory, listing) = match request.call.operation {
            Operation::Getattr { inode } => (inode, None),
            Operation::Readdir { directory, ref after, limit } => {
                // The mean share of a stripe, plus four standard deviations.
                let share = limit / u32::from(directory.stripe_count());
                let stripe_limit = (share + 4 * share.isqrt() + 8).min(limit + 1);
                let query = PageQuery { after: after.clone(), limit: stripe_limit };
                (directory, Some(Listing { caller: request.call.caller.clone(), limit, query }))
            }
            _ => unreachable!("every other read stays on its origin shard"),
        };
        (directory, Self { request: request.id, listing })
    }
}

#[derive(Default)]
pub struct Batch {
    pub readers: Readers,
    /// Ascending, so that the read-ahead of one scan serves the next ones.
    pub queries: Vec<PageQuery>,
}

impl Batch {
    /// Takes the oldest of `waiting` until the batch is full.
    pub fn take_from(waiting: &mut Readers, now: Timestamp, max_factor: u64) -> Self {
        let age_ms = waiting.keys().next().map_or(0, |oldest| oldest.compute_age_ms(now));
        let factor = (1 + age_ms / LIMIT_GROWTH_PERIOD_MS).min(max_factor) as u32;
        // Snapshots run one at a time, so a multiple of a shrunk limit would bound the throughput.
        let max_result_items =
            MAX_RESULT_ITEMS.get() + (factor - 1) * MAX_RESULT_ITEMS.get_real_value();
        let (mut batch, mut stripe_entries, mut result_items) = (Self::default(), 0, 0);
        while stripe_entries < factor * MAX_STRIPE_ENTRIES
            && result_items < max_result_items
            && let Some((task_id, reader)) = waiting.pop_first()
        {
            result_items += reader.listing.as_ref().map_or(1, |listing| listing.limit);
            if let Some(Listing { query, .. }) = &reader.listing
                && let Err(index) = batch.queries.binary_search(query)
            {
                stripe_entries += query.limit;
                batch.queries.insert(index, query.clone());
            }
            batch.readers.insert(task_id, reader);
        }
        batch
    }

    /// Returns to `waiting` each reader whose page needs more entries than a stripe has sent.
    pub fn into_answers(self, stripes: &[StripeContents], waiting: &mut Readers) -> Vec<Answer> {
        let (mut answers, mut merged_pages) = (Vec::new(), BTreeMap::new());
        for (task_id, mut reader) in self.readers {
            let result =
                compute_outcome(reader.listing.as_ref(), &self.queries, stripes, &mut merged_pages);
            if let Some(result) = result.transpose() {
                answers.push((
                    task_id,
                    stripes[0].position,
                    result.unwrap_or_else(Outcome::Failed),
                ));
            } else if let Some(listing) = &mut reader.listing {
                listing.query.limit = listing.limit + 1;
                waiting.insert(task_id, reader);
            }
        }
        answers
    }
}

/// `merged_pages` caches the result for each query index and limit.
fn compute_outcome(
    listing: Option<&Listing>,
    queries: &[PageQuery],
    stripes: &[StripeContents],
    merged_pages: &mut BTreeMap<(usize, u32), Option<Success>>,
) -> Result<Option<Outcome>, Errno> {
    let first = stripes[0].attributes.ok_or(Errno::ENOENT)?;
    let success = match listing {
        Some(Listing { caller, limit, query }) => {
            check_listable(caller, &first, stripes[0].access_acl.as_deref())?;
            let index = queries.binary_search(query).expect("a batch has the query of each reader");
            let page = merged_pages.entry((index, *limit)).or_insert_with(|| {
                let pages = stripes.iter().map(|stripe| &stripe.pages[index]);
                merge_pages(pages, query.limit as usize, *limit as usize)
            });
            page.clone()
        }
        None if first.link_count == 0 => {
            return Ok(Some(Outcome::Succeeded(Success::Attributes(first))));
        }
        None => {
            let attributes = Vec::from_iter(stripes.iter().filter_map(|stripe| stripe.attributes));
            let import_count = stripes.iter().map(|it| it.import_count).fold(0, i64::wrapping_add);
            Some(Success::Attributes(merge_attributes(&attributes, import_count)))
        }
    };
    let positions = stripes.iter().map(|stripe| stripe.position).collect();
    Ok(success.map(|success| Outcome::StripedRead(Box::new(StripedRead { success, positions }))))
}
