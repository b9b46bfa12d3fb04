//! Names in the style of a climate archive: `tas_day_CESM2_ssp585_r1i1p1f1_gn_18500312-18510907.nc`.
//!
//! The names of one directory share a stem, which a fixed-width counter follows. So they are in
//! byte order by construction, and a name gives its index without a search.

use flushline_protocol::{MAX_NAME_BYTES, Name};
use flushline_random::derive_seed;

/// Variable, frequency, model, experiment, ensemble member and grid.
const FACETS: [&[&str]; 6] = [
    &["tas", "pr", "psl", "ua", "va", "hus", "zg", "tos", "so", "thetao", "siconc", "mrso", "rlut"],
    &["Amon", "Omon", "Lmon", "SImon", "day", "3hr", "6hrLev", "AERmon"],
    &["CESM2", "MPI-ESM1-2-HR", "UKESM1-0-LL", "GFDL-CM4", "IPSL-CM6A-LR", "MIROC6", "CanESM5"],
    &["historical", "piControl", "amip", "ssp126", "ssp245", "ssp585", "abrupt-4xCO2", "lgm"],
    &["r1i1p1f1", "r2i1p1f1", "r3i1p1f2", "r4i1p2f1", "r7i2p1f1", "r10i1p1f1", "r25i1p1f3"],
    &["gn", "gr", "gr1", "gm"],
];
const EXTENSION: &[u8] = b".nc";
const YEAR_DIGITS: usize = 4;
const FIRST_YEAR: u64 = 1850;
/// A month and a day.
const DATE_DIGITS: usize = 4;
/// Two dates of 16 bytes fit after any stem.
const TEMPLATE_BYTES: usize = MAX_NAME_BYTES + 2 * size_of::<u128>() + 1;

/// The names of one directory.
#[derive(Clone)]
pub(crate) struct NameSequence {
    seed: u64,
    pub count: u64,
    /// Starts with the stem.
    template: [u8; TEMPLATE_BYTES],
    stem_bytes: usize,
    first_counter: u64,
    counter_digits: usize,
    name_bytes: usize,
}

impl NameSequence {
    /// The names have `name_bytes` bytes, unless the counter alone needs more.
    pub fn for_files(seed: u64, count: u64, name_bytes: usize) -> Self {
        let counter_digits = count_digits(count).max(YEAR_DIGITS.min(name_bytes));
        let name_bytes = name_bytes.max(counter_digits);
        let period_bytes = 2 * (counter_digits + DATE_DIGITS) + 1;
        // A short name truncates its period rather than its stem.
        let stem_bytes = name_bytes
            .saturating_sub(period_bytes + EXTENSION.len())
            .max((name_bytes - counter_digits) * 3 / 5);
        let has_calendar_years = count_digits(FIRST_YEAR + count) <= counter_digits;
        let first_counter = if has_calendar_years { FIRST_YEAR } else { 0 };

        let mut template = [b'_'; TEMPLATE_BYTES];
        let (mut offset, mut facet_index) = (0, 0);
        while offset + 1 < stem_bytes {
            let facet = select_facet(seed, facet_index);
            let length = facet.len().min(stem_bytes - 1 - offset);
            template[offset..][..length].copy_from_slice(&facet[..length]);
            (offset, facet_index) = (offset + length + 1, facet_index + 1);
        }
        Self { seed, count, template, stem_bytes, first_counter, counter_digits, name_bytes }
    }

    /// Names such as `historical-3`.
    pub fn for_subdirectories(seed: u64, count: u64) -> Self {
        let facet = select_facet(seed, (seed % FACETS.len() as u64) as usize);
        let mut template = [b'-'; TEMPLATE_BYTES];
        template[..facet.len()].copy_from_slice(facet);
        let (stem_bytes, counter_digits) = (facet.len() + 1, count_digits(count));
        let name_bytes = stem_bytes + counter_digits;
        Self { seed, count, template, stem_bytes, first_counter: 0, counter_digits, name_bytes }
    }

    pub fn get_name(&self, index: u64) -> Name {
        Name::new(&self.format_name(index)[..self.name_bytes]).expect("generated names are valid")
    }

    /// Returns a writer of the names from `index` on, each of which follows the initial content of `buffer`.
    #[inline]
    pub fn start_writer<'a>(&'a self, index: u64, buffer: &'a mut Vec<u8>) -> NameWriter<'a> {
        let name_offset = buffer.len();
        buffer.extend_from_slice(&self.template);
        let start_date = self.format_date(index);
        NameWriter { names: self, buffer, name_offset, index, previous_date: 0, start_date }
    }

    pub fn append_name(&self, index: u64, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.format_name(index)[..self.name_bytes]);
    }

    /// Returns false only if no sequence has `name`. It examines the last bytes, which tell most other names
    /// from these without building a sequence.
    pub fn may_contain(name: &Name) -> bool {
        let name = name.as_bytes();
        let suffix = &name[name.len().saturating_sub(DATE_DIGITS + EXTENSION.len())..];
        suffix.iter().all(|&byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    }

    pub fn find_index(&self, name: &Name) -> Option<u64> {
        let digits = name.as_bytes().get(self.stem_bytes..self.stem_bytes + self.counter_digits)?;
        let counter: u64 = str::from_utf8(digits).ok()?.parse().ok()?;
        let index = counter.checked_sub(self.first_counter).filter(|&index| index < self.count)?;
        (self.format_name(index)[..self.name_bytes] == *name.as_bytes()).then_some(index)
    }

    /// Counts the names that are not greater than `name`, which may be any name.
    pub fn count_through(&self, name: &Name) -> u64 {
        crate::find_partition_point(self.count, |index| {
            self.format_name(index)[..self.name_bytes] <= *name.as_bytes()
        })
    }

    fn format_name(&self, index: u64) -> [u8; TEMPLATE_BYTES] {
        let (mut name, [start_date, end_date]) =
            (self.template, [index, index + 1].map(|index| self.format_date(index)));
        self.write_suffix(start_date, end_date, &mut name[self.stem_bytes..]);
        name
    }

    /// `output` starts at the suffix, and continues to the end of the template. Every copy has a
    /// constant length, so that none is a call.
    #[inline(always)]
    fn write_suffix(&self, start_date: u128, end_date: u128, output: &mut [u8]) {
        let suffix_bytes = self.name_bytes - self.stem_bytes;
        output[..16].copy_from_slice(&start_date.to_le_bytes());
        output[16] = b'-';
        output[self.counter_digits + DATE_DIGITS + 1..][..16]
            .copy_from_slice(&end_date.to_le_bytes());
        if suffix_bytes >= self.counter_digits + EXTENSION.len() {
            output[suffix_bytes - EXTENSION.len()..][..EXTENSION.len()].copy_from_slice(EXTENSION);
        }
    }

    /// Returns the counter of `index` as a year, then a pseudorandom month and day, then hyphens, as
    /// little-endian text.
    #[inline(always)]
    fn format_date(&self, index: u64) -> u128 {
        let hash = derive_seed(self.seed, index);
        let (month, day) = (1 + hash % 12, 1 + (hash >> 32) % 28);
        let mut counter = self.first_counter + index;
        let mut text = u128::from_le_bytes([b'-'; 16]) << 32 | format_digits(month * 100 + day);
        for _ in 0..self.counter_digits / 4 {
            text = text << 32 | format_digits(counter % 10_000);
            counter /= 10_000;
        }
        let last_bits = 8 * (self.counter_digits % 4);
        text << last_bits | format_digits(counter % 10_000) >> (32 - last_bits)
    }
}

pub(crate) struct NameWriter<'a> {
    names: &'a NameSequence,
    buffer: &'a mut [u8],
    name_offset: usize,
    index: u64,
    previous_date: u128,
    start_date: u128,
}

impl NameWriter<'_> {
    /// The initial content of the buffer, the last name, and padding.
    #[inline(always)]
    pub fn get_buffer(&self) -> &[u8] {
        self.buffer
    }

    /// Returns the offsets in the buffer of the name's first difference from the previous one, and of its end.
    #[inline(always)]
    pub fn write_next_name(&mut self) -> (usize, usize) {
        self.index += 1;
        let (start_date, end_date) = (self.start_date, self.names.format_date(self.index));
        let suffix_offset = self.name_offset + self.names.stem_bytes;
        self.names.write_suffix(start_date, end_date, &mut self.buffer[suffix_offset..]);
        let equal_bytes = (start_date ^ self.previous_date).trailing_zeros() as usize / 8;
        (self.previous_date, self.start_date) = (start_date, end_date);
        (suffix_offset + equal_bytes, self.name_offset + self.names.name_bytes)
    }
}

/// Returns the four digits of `value`, which is below 10,000, as little-endian text.
#[inline]
fn format_digits(value: u64) -> u128 {
    static DIGITS: [[u8; 4]; 10_000] = {
        let (mut digits, mut index) = ([[0; 4]; 10_000], 0);
        while index < 4 * digits.len() {
            digits[index / 4][3 - index % 4] =
                b'0' + (index / 4 / 10usize.pow(index as u32 % 4) % 10) as u8;
            index += 1;
        }
        digits
    };
    u32::from_le_bytes(DIGITS[value as usize]).into()
}

fn select_facet(seed: u64, facet_index: usize) -> &'static [u8] {
    let values = FACETS[facet_index % FACETS.len()];
    values[derive_seed(!seed, facet_index as u64) as u32 as usize % values.len()].as_bytes()
}

/// Returns the decimal digits that every value below `bound` fits in.
fn count_digits(bound: u64) -> usize {
    bound.saturating_sub(1).checked_ilog10().unwrap_or(0) as usize + 1
}
