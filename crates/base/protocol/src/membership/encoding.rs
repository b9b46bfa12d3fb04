//! The binary form of a [`Membership`].
//!
//! Manifests, log entries and histories store it by position, followed by other fields, so it cannot
//! grow. Witnesses use values that a membership without them never has.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Membership;
use crate::ReplicaIndex;

/// `Membership::index_count` is at most 256.
const INDEX_COUNT_BITS: u32 = 9;

#[derive(Serialize, Deserialize)]
struct StoredMembership {
    epoch: u64,
    voters: BTreeSet<ReplicaIndex>,
    /// Replicas and witnesses.
    excluded: BTreeSet<ReplicaIndex>,
    /// Also has each witness, as a learner that replaces itself.
    learners: BTreeMap<ReplicaIndex, Option<ReplicaIndex>>,
    /// The count of replica indexes in the low `INDEX_COUNT_BITS`, and that of witness indexes above.
    index_counts: u16,
}

impl From<&Membership> for StoredMembership {
    fn from(membership: &Membership) -> Self {
        let mut learners = membership.learners.clone();
        learners.extend(membership.iter_witnesses().map(|witness| (witness, Some(witness))));
        Self {
            epoch: membership.epoch,
            voters: membership.voters.clone(),
            excluded: &membership.excluded | &membership.excluded_witnesses,
            learners,
            index_counts: membership.index_count
                | u16::from(membership.witness_index_count) << INDEX_COUNT_BITS,
        }
    }
}

impl From<StoredMembership> for Membership {
    fn from(stored: StoredMembership) -> Self {
        let StoredMembership { epoch, voters, mut excluded, mut learners, index_counts } = stored;
        let mut membership = Self {
            index_count: index_counts % (1 << INDEX_COUNT_BITS),
            witness_index_count: (index_counts >> INDEX_COUNT_BITS) as u8,
            ..Self::default()
        };
        let is_witness = |index: &ReplicaIndex, replaces: &mut Option<ReplicaIndex>| {
            *replaces == Some(*index) && membership.is_witness_index(*index)
        };
        let witnesses = learners.extract_if(.., is_witness).map(|(index, _)| index);
        (membership.excluded_witnesses, membership.witnesses) =
            witnesses.partition(|witness| excluded.remove(witness));
        Self { epoch, voters, excluded, learners, ..membership }
    }
}

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else {
            StoredMembership::from(self).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Membership {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            StoredMembership::deserialize(deserializer).map(Self::from)
        }
    }
}

/// Omits the witnesses of a shard that never had any. The golden files pin each encoding by this form.
impl fmt::Debug for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Membership");
        (fields.field("epoch", &self.epoch))
            .field("voters", &self.voters)
            .field("excluded", &self.excluded)
            .field("learners", &self.learners)
            .field("index_count", &self.index_count);
        if self.witness_index_count > 0 {
            (fields.field("witnesses", &self.witnesses))
                .field("excluded_witnesses", &self.excluded_witnesses)
                .field("witness_index_count", &self.witness_index_count);
        }
        fields.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn witnesses_have_a_fixed_encoding_that_extends_the_earlier_one() {
        let plain = Membership { epoch: 7, ..Membership::new(3) };
        let with_witnesses = Membership {
            witnesses: [ReplicaIndex(255)].into(),
            excluded_witnesses: [ReplicaIndex(253)].into(),
            witness_index_count: 3,
            ..plain.clone()
        };
        for (membership, expected) in
            [(plain, "0703000102000003"), (with_witnesses, "070300010201fd02fd01fdff01ff830c")]
        {
            let bytes = codec::encode(&membership);
            assert_eq!(hex::encode(&bytes), expected);
            assert_eq!(codec::decode::<Membership>(&bytes).unwrap(), membership);
        }
    }
}
