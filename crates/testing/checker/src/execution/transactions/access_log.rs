//! The accesses since a prepare that has not been evaluated. Old ones move to a temporary file.

use std::collections::VecDeque;

use flushline_protocol::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};

use super::conflicts::Access;
use crate::model::{Object, PageRange};
use crate::spill::{ColdKey, ColdTable, Row, SpillContext};
use crate::workers::Workers;

/// Beyond this many accesses, the oldest are spilled whatever their age.
const MAX_HOT_ACCESS_COUNT: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct LoggedAccess {
    pub access: Access,
    pub object: Object,
    pub is_write: bool,
    /// Narrows a read of the contents of a directory.
    pub page: Option<Box<PageRange>>,
}

struct Chunk {
    /// The highest of its accesses.
    lsn: Lsn,
    time: Timestamp,
    accesses: Vec<LoggedAccess>,
}

pub(super) struct AccessLog {
    hot: VecDeque<Chunk>,
    /// The highest LSN and the row number of each chunk in `cold`.
    cold_rows: Vec<(Lsn, u64)>,
    /// It keeps the rows of the discarded chunks until it has no others.
    cold: ColdTable,
}

impl AccessLog {
    pub fn new(spill: SpillContext) -> Self {
        Self { hot: VecDeque::new(), cold_rows: Vec::new(), cold: ColdTable::new(spill) }
    }

    pub fn add_chunk(&mut self, accesses: Vec<LoggedAccess>) {
        // Only the order of mutations is that of their LSNs.
        if let Some(Access { lsn, time, .. }) = accesses.iter().map(|it| it.access).max() {
            self.hot.push_back(Chunk { lsn, time, accesses });
        }
    }

    /// Passes each chunk with an access from `first_lsn` on to `function`.
    pub fn map_chunks<T: Send>(
        &self,
        first_lsn: Lsn,
        workers: &Workers,
        function: impl Fn(&[LoggedAccess]) -> T + Send + Sync,
    ) -> Vec<T> {
        let mut rows = Vec::from_iter(self.cold_rows.iter().filter(|row| row.0 >= first_lsn));
        let mut results = workers.map_items(&mut rows, |row| {
            let accesses: Option<Vec<_>> = self.cold.get_value(|| ColdKey::new([row.1], &[]));
            function(&accesses.unwrap_or_default())
        });
        let mut chunks = Vec::from_iter(self.hot.iter().filter(|chunk| chunk.lsn >= first_lsn));
        results.append(&mut workers.map_items(&mut chunks, |chunk| function(&chunk.accesses)));
        results
    }

    /// Drops the chunks that precede `lsn`, and spills those that have waited long.
    pub fn discard_before(&mut self, lsn: Lsn, workers: &Workers) {
        if self.hot.iter().any(|chunk| chunk.lsn < lsn) {
            let (discarded, kept): (Vec<_>, Vec<_>) =
                self.hot.drain(..).partition(|chunk| chunk.lsn < lsn);
            self.hot = kept.into();
            workers.drop_in_background(discarded);
        }
        self.cold_rows.retain(|row| row.0 >= lsn);
        if self.cold_rows.is_empty() && self.cold.has_database() {
            self.cold = ColdTable::new(self.cold.context.clone());
        }
        let Some(now) = self.hot.iter().map(|chunk| chunk.time).max() else { return };
        let max_age = self.cold.context.get_config().get_max_waiting_time() / 2;
        let mut hot_count: usize = self.hot.iter().map(|chunk| chunk.accesses.len()).sum();
        let Self { hot, cold_rows, cold } = self;
        cold.write_rows(std::iter::from_fn(|| {
            let chunk = hot
                .pop_front_if(|it| now - it.time >= max_age || hot_count > MAX_HOT_ACCESS_COUNT)?;
            hot_count -= chunk.accesses.len();
            let number = cold_rows.last().map_or(0, |row| row.1 + 1);
            cold_rows.push((chunk.lsn, number));
            Some(Row::new(ColdKey::new([number], &[]), Some(chunk.accesses)))
        }));
    }
}
