//! Finds the deferred listings whose pages contain a name, without visiting the others.

use std::collections::{BTreeMap, BTreeSet};

use flushline_protocol::{InodeId, Name, RequestId};

type Cursors = BTreeSet<(Option<Name>, RequestId)>;

/// The cursor of each call, by its directory and its limit.
#[derive(Default)]
pub(super) struct PageIndex(BTreeMap<(InodeId, u32), Cursors>);

impl PageIndex {
    pub fn insert_call(&mut self, key: (InodeId, u32), after: Option<Name>, id: RequestId) {
        self.0.entry(key).or_default().insert((after, id));
    }

    pub fn remove_call(&mut self, key: (InodeId, u32), after: Option<Name>, id: RequestId) {
        if self.0.get_mut(&key).is_some_and(|calls| calls.remove(&(after, id)) && calls.is_empty())
        {
            self.0.remove(&key);
        }
    }

    /// Yields the calls that start before `name` and for which `reaches_name` holds. Of two pages with
    /// one limit, the one that starts earlier ends no later, so the search stops at the first miss.
    pub fn list_calls(
        &self,
        directory: InodeId,
        name: &Name,
        reaches_name: impl Fn(&RequestId) -> bool + Copy,
    ) -> impl Iterator<Item = RequestId> {
        self.0.range((directory, 0)..=(directory, u32::MAX)).flat_map(move |(_, calls)| {
            let earlier = calls.range(..(Some(name.clone()), RequestId::default()));
            earlier.rev().map(|&(_, id)| id).take_while(reaches_name)
        })
    }
}
