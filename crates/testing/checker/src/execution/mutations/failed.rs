//! The mutations that ended without a reply. An entry can name one at any later time, so they are kept
//! to the end of the run, in a temporary file.

use flushline_protocol::{RequestId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::request::Request;
use crate::spill::{ColdKey, ColdTable, Row, SpillContext, SpillTimer};

pub(super) struct FailedMutations {
    cold: ColdTable,
    /// Taken from `cold`, which has their rows until the next spill.
    taken_ids: FxHashSet<RequestId>,
    timer: SpillTimer,
    /// The timer starts with the first failure.
    pub has_failure: bool,
}

fn to_key(id: RequestId) -> ColdKey {
    ColdKey::new([id.client.0, id.sequence.0], &[])
}

impl FailedMutations {
    pub fn new(spill: SpillContext) -> Self {
        let (cold, timer) = (ColdTable::new(spill.clone()), SpillTimer::new(spill));
        Self { cold, taken_ids: FxHashSet::default(), timer, has_failure: false }
    }

    #[inline]
    pub fn take_request(&mut self, id: RequestId) -> Option<Box<Request>> {
        self.cold.get_value(|| to_key(id)).filter(|_| self.taken_ids.insert(id))
    }

    pub fn is_spill_due(&mut self, now: Timestamp) -> bool {
        self.has_failure && self.timer.poll_deadline(now)
    }

    /// Moves the failed mutations among `requests` to the file, except for `needed_ids`.
    pub fn spill_requests(
        &mut self,
        requests: &mut FxHashMap<RequestId, Box<Request>>,
        needed_ids: &FxHashSet<RequestId>,
    ) {
        let failed = requests.extract_if(|id, request| {
            request.completion.is_some()
                && request.get_acknowledgement().is_none()
                && !needed_ids.contains(id)
        });
        let mut rows = Vec::from_iter(failed.map(|(id, request)| {
            self.taken_ids.remove(&id);
            Row::new(to_key(id), Some(request))
        }));
        rows.extend(self.taken_ids.drain().map(|id| Row::new(to_key(id), None::<Request>)));
        self.cold.write_rows(rows.into_iter());
    }
}
