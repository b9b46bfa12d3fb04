use rustc_hash::FxHashMap;

const PAGE_SECTORS: u64 = 32;

/// A value for each sector of a disk. Writes are mostly contiguous, so it allocates whole pages.
#[derive(Clone, Debug, Default)]
pub(crate) struct SectorMap<T>(FxHashMap<u64, Box<[T; PAGE_SECTORS as usize]>>);

impl<T: Copy + Default> SectorMap<T> {
    pub fn get(&self, sector: u64) -> T {
        let page = self.0.get(&(sector / PAGE_SECTORS));
        page.map_or_else(T::default, |page| page[(sector % PAGE_SECTORS) as usize])
    }

    pub fn get_mut(&mut self, sector: u64) -> &mut T {
        &mut self.0.entry(sector / PAGE_SECTORS).or_default()[(sector % PAGE_SECTORS) as usize]
    }

    /// Also yields some sectors that still have the default value.
    pub fn iter(&self) -> impl Iterator<Item = (u64, T)> {
        self.0.iter().flat_map(|(&number, page)| {
            (0..PAGE_SECTORS)
                .map(move |offset| (number * PAGE_SECTORS + offset, page[offset as usize]))
        })
    }
}
