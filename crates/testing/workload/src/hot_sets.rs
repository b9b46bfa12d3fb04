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
