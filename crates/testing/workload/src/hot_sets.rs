//! The value of `hot_directories`: one table, or a list of them.

use std::fmt;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// A set of directories that takes a share of the load, uniformly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotDirectories {
    pub count: u32,
    pub percent: f64,
    /// The directories are placed round-robin on these shards; if empty, on all.
    #[serde(default)]
    pub shards: Vec<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[serde(transparent)]
pub struct HotSets(pub Vec<HotDirectories>);

impl HotSets {
    /// Returns over how many of `shard_count` shards an even load would give each the share of the hottest.
    pub(crate) fn count_busy_shards(&self, shard_count: u64) -> u64 {
        let counts = self.0.iter().map(|hot| {
            let used_count =
                if hot.shards.is_empty() { shard_count } else { hot.shards.len() as u64 };
            (used_count.min(hot.count.into()) as f64 * 100.0 / hot.percent).ceil() as u64
        });
        counts.fold(shard_count, u64::min)
    }
}

/// An untagged enum would not name the key of an error, and postcard could not decode it.
impl<'de> Deserialize<'de> for HotSets {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_any(HotSetsVisitor)
        } else {
            deserializer.deserialize_seq(HotSetsVisitor)
        }
    }
}

struct HotSetsVisitor;

impl<'de> Visitor<'de> for HotSetsVisitor {
    type Value = HotSets;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a table or a list of tables")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<HotSets, A::Error> {
        Ok(HotSets(vec![HotDirectories::deserialize(MapAccessDeserializer::new(map))?]))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<HotSets, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(sequence)).map(HotSets)
    }
}
