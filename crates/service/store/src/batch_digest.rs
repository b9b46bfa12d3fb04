//! Identifies the tables of one batch of a bulk load, wherever on the disk they are.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128_with_seed};

use crate::table::Table;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigest {
    /// Of what the manifest says about the tables, so that other tables need not be read.
    pub(crate) layout: u64,
    pub(crate) content: u128,
    /// Of the tables' offsets, if the load has recorded them.
    #[serde(default)]
    pub(crate) location: Option<u64>,
}

impl BatchDigest {
    /// The digest is complete once [`Self::add_content`] has received the bytes of each table.
    pub(crate) fn new<'a>(tables: impl IntoIterator<Item = &'a Table>) -> Self {
        let mut layout = Xxh3Default::new();
        for Table { extent, last_key, index, filter, .. } in tables {
            let fields = (extent.id, extent.length, last_key, index, filter);
            layout.update(&flushline_protocol::codec::encode(&fields));
        }
        Self { layout: layout.digest(), content: 0, location: None }
    }

    pub(crate) fn set_location(&mut self, tables: &[Table]) {
        let mut location = Xxh3Default::new();
        tables.iter().for_each(|table| location.update(&table.extent.offset.to_le_bytes()));
        self.location = Some(location.digest());
    }

    pub(crate) fn add_content(&mut self, table: &Table, data: &[u8]) {
        let content = &data[..table.extent.length as usize];
        self.content = self.content.wrapping_add(xxh3_128_with_seed(content, table.extent.id));
    }
}
