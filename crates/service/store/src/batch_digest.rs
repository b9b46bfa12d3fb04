//! Identifies the tables of one batch of a bulk load, wherever on the disk they are.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128_with_seed};

use crate::table::Table;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigest {
    /// Of what the manifest says about the tables, so that other tables need not be read.
    pub(crate) layout: u64,
    content: u128,
}

impl BatchDigest {
    /// The digest is complete once [`Self::add_content`] has received the bytes of each table.
    pub(crate) fn new<'a>(tables: impl IntoIterator<Item = &'a Table>) -> Self {
        let mut layout = Xxh3Default::new();
        for Table { extent, last_key, index, filter, .. } in tables {
            let fields = (extent.id, extent.length, last_key, index, filter);
            layout.update(&flushline_protocol::codec::encode(&fields));
        }
        Self { layout: layout.digest(), content: 0 }
    }

    pub(crate) fn add_content(&mut self, table: &Table, data: &[u8]) {
        let content = &data[..table.extent.length as usize];
        self.content = self.content.wrapping_add(xxh3_128_with_seed(content, table.extent.id));
    }
}
