//! The objects that the holder's own mutations may change without a recall.

use flushline_protocol::{LeaseObject, RequestId, Timestamp};
use rustc_hash::FxHashMap;

use super::recent_keys::RecentKeys;

struct Suspension {
    mutation_count: u32,
    /// `None` once two mutations have overlapped, because their grants may arrive in either order.
    sole_mutation: Option<RequestId>,
    /// Whether the grant of `sole_mutation` has leased the object again.
    is_regranted: bool,
}

#[derive(Default)]
pub(super) struct Suspensions {
    pending: FxHashMap<LeaseObject, Suspension>,
    /// When the latest mutation of each object ended. The cache ignores grants that are older than these keys.
    end_times: RecentKeys<LeaseObject, Timestamp>,
}

impl Suspensions {
    pub fn contains(&self, build_object: impl FnOnce() -> LeaseObject) -> bool {
        !self.pending.is_empty() && self.pending.contains_key(&build_object())
    }

    pub fn suspend_object(&mut self, mutation: RequestId, object: LeaseObject) {
        let first =
            Suspension { mutation_count: 0, sole_mutation: Some(mutation), is_regranted: false };
        let suspension = self.pending.entry(object).or_insert(first);
        suspension.mutation_count += 1;
        suspension.sole_mutation.take_if(|sole| *sole != mutation);
    }

    /// Follows the definite result of a mutation. Returns whether the cached value of `object` is current.
    pub fn resume_object(&mut self, now: Timestamp, object: &LeaseObject) -> bool {
        let suspension = self.pending.get_mut(object).expect("the mutation has suspended `object`");
        let is_current = suspension.is_regranted && suspension.sole_mutation.is_some();
        suspension.mutation_count -= 1;
        if suspension.mutation_count == 0 {
            self.pending.remove(object);
        }
        self.end_times.insert(now, object.clone(), now, usize::MAX);
        is_current
    }

    /// Returns whether the grant for `request` has the present value of `object`, and then counts on its use.
    pub fn accept_object(
        &mut self,
        request: RequestId,
        sent_at: Timestamp,
        object: &LeaseObject,
    ) -> bool {
        let Some(suspension) = self.pending.get_mut(object) else {
            return self.end_times.get(object).is_none_or(|end_time| end_time < sent_at);
        };
        let is_own_grant = suspension.sole_mutation == Some(request);
        suspension.is_regranted |= is_own_grant;
        is_own_grant
    }
}
