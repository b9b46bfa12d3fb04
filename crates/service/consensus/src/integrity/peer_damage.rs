//! Tells from the peers' own repair requests whether they lack the ranges that this replica lacks.

use std::collections::BTreeMap;

use flushline_protocol::{KeyRange, ReplicaIndex};

/// Further requests of a peer are not remembered, so it counts as having those ranges.
const MAX_RANGES_PER_PEER: usize = 256;

/// The ranges that each peer has requested since this replica last had no damage.
#[derive(Default)]
pub struct PeerDamage(BTreeMap<ReplicaIndex, Vec<KeyRange>>);

impl PeerDamage {
    pub fn record_request(&mut self, peer: ReplicaIndex, keys: &KeyRange) {
        let ranges = self.0.entry(peer).or_default();
        ranges.retain(|earlier| !earlier.overlaps(keys));
        ranges.extend((ranges.len() < MAX_RANGES_PER_PEER).then(|| keys.clone()));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Whether `peer` has requested every key of `own_ranges`.
    pub fn is_shared(&self, peer: ReplicaIndex, own_ranges: &[KeyRange]) -> bool {
        let ranges = self.0.get(&peer).map_or(&[][..], Vec::as_slice);
        own_ranges.iter().all(|own| {
            let mut next_key = Some(&own.start[..]);
            while let Some(key) = next_key.filter(|key| own.end.is_above(key)) {
                let Some(keys) = ranges.iter().find(|keys| keys.contains(key)) else {
                    return false;
                };
                next_key = keys.end.as_key();
            }
            true
        })
    }
}
