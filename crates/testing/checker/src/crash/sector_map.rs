use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::spill::{ColdKey, ColdTable, Row, SpillContext};

const PAGE_SECTORS: u64 = 32;

type Page<T> = [T; PAGE_SECTORS as usize];

/// A value for each sector of a disk. Writes are mostly contiguous, so it allocates whole pages.
#[derive(Default)]
pub(crate) struct SectorMap<T> {
    /// The pages that changed since the last spill, by number.
    hot: FxHashMap<u64, Box<Page<T>>>,
    cold: Option<ColdTable>,
}

impl<T: Copy + Default + Serialize + DeserializeOwned> SectorMap<T> {
    pub fn get(&self, sector: u64) -> T {
        let (number, offset) = (sector / PAGE_SECTORS, (sector % PAGE_SECTORS) as usize);
        let read_page = || self.cold.as_ref()?.get_value::<Page<T>>(|| ColdKey::new([number], &[]));
        let hot = self.hot.get(&number).map(|page| page[offset]);
        hot.or_else(|| Some(read_page()?[offset])).unwrap_or_default()
    }

    pub fn get_mut(&mut self, sector: u64) -> &mut T {
        let number = sector / PAGE_SECTORS;
        let read_page = || self.cold.as_ref()?.get_value(|| ColdKey::new([number], &[]));
        let page = self.hot.entry(number).or_insert_with(|| read_page().unwrap_or_default());
        &mut page[(sector % PAGE_SECTORS) as usize]
    }

    /// Also yields some sectors that still have the default value.
    pub fn iter(&self) -> impl Iterator<Item = (u64, T)> {
        let rows = self.cold.iter().flat_map(|table| table.iterate_rows::<Page<T>, _>(..));
        let cold = rows.map(|(key, page)| (key.to_parts::<1>().0[0], page));
        let hot = self.hot.iter().map(|(&number, page)| (number, **page));
        hot.chain(cold.filter(|(number, _)| !self.hot.contains_key(number))).flat_map(
            |(number, page)| {
                page.into_iter()
                    .zip(0..)
                    .map(move |(value, offset)| (number * PAGE_SECTORS + offset, value))
            },
        )
    }

    pub fn spill_pages(&mut self, context: &SpillContext) {
        let pages = std::mem::take(&mut self.hot).into_iter();
        let rows = pages.map(|(number, page)| Row::new(ColdKey::new([number], &[]), Some(page)));
        let create_table = || ColdTable::new(context.clone());
        self.cold.get_or_insert_with(create_table).write_rows(rows);
    }
}
