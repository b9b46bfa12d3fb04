//! Decides which reads bypass the page cache.
//!
//! Most blocks of a large namespace are read once. Caching one takes three new pages, each of which costs a
//! virtual machine a fault in its host: together several times as much as the read. So a small range enters
//! the page cache only with its second read, and is read directly before that.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use crate::direct_read::ALIGNMENT_BYTES;

/// The largest direct read, after its alignment. A larger read is a part of a scan.
pub(crate) const MAX_DIRECT_BYTES: usize = 4 * ALIGNMENT_BYTES;
/// The history has one bit for each page of 32 GiB. The pages of a larger file share them.
const HISTORY_WORD_COUNT: usize = 1 << 17;
/// The history is cleared once this many of its bits are set.
const MAX_RECORDED_READS: usize = HISTORY_WORD_COUNT * 64 / 8;
/// The number of `cachestat` on every architecture that has `io_uring`.
const CACHESTAT_SYSCALL: libc::c_long = 451;

#[derive(Default)]
pub(crate) struct AdmissionPolicy {
    /// A bit is set if a direct read has started in its page.
    history: Vec<u64>,
    recorded_count: usize,
}

/// `struct cachestat`, in pages.
#[derive(Default)]
#[repr(C)]
struct CacheStatistics {
    cached_count: u64,
    dirty_count: u64,
    writeback_count: u64,
    evicted_counts: [u64; 2],
}

/// Fails before Linux 6.5.
fn read_cache_statistics(file: &File, range: &Range<u64>) -> io::Result<CacheStatistics> {
    let (range, mut statistics) =
        ([range.start, range.end - range.start], CacheStatistics::default());
    #[expect(unsafe_code)]
    // SAFETY: the call reads an offset and a length from `range`, and writes a `struct cachestat`.
    let result = unsafe {
        libc::syscall(CACHESTAT_SYSCALL, file.as_raw_fd(), &raw const range, &raw mut statistics, 0)
    };
    if result == 0 { Ok(statistics) } else { Err(io::Error::last_os_error()) }
}

impl AdmissionPolicy {
    /// Returns the aligned range to read directly instead of `range`, or `None` for a buffered read.
    pub fn select_direct_range(&mut self, file: &File, range: Range<u64>) -> Option<Range<u64>> {
        let page_bytes = ALIGNMENT_BYTES as u64;
        let pages = range.start / page_bytes..range.end.div_ceil(page_bytes);
        let aligned = pages.start * page_bytes..pages.end * page_bytes;
        if aligned.end - aligned.start > MAX_DIRECT_BYTES as u64 {
            return None;
        }
        let statistics = read_cache_statistics(file, &aligned).ok()?;
        // A direct read would wait for the pages that are not on the disk yet.
        let is_miss = statistics.cached_count < pages.end - pages.start
            && statistics.dirty_count + statistics.writeback_count == 0;
        (is_miss && self.record_read(pages.start)).then_some(aligned)
    }

    /// Returns whether it is the first read at `page_index`.
    fn record_read(&mut self, page_index: u64) -> bool {
        if self.history.is_empty() || self.recorded_count == MAX_RECORDED_READS {
            (self.history, self.recorded_count) = (vec![0; HISTORY_WORD_COUNT], 0);
        }
        let word = &mut self.history[(page_index / 64) as usize % HISTORY_WORD_COUNT];
        let is_first = *word & 1 << (page_index % 64) == 0;
        *word |= 1 << (page_index % 64);
        self.recorded_count += usize::from(is_first);
        is_first
    }
}

#[test]
fn only_the_first_read_of_a_small_uncached_range_is_direct() {
    let file = tempfile::tempfile().unwrap();
    file.set_len(1 << 20).unwrap();
    if read_cache_statistics(&file, &(0..1)).is_err() {
        return assert_eq!(AdmissionPolicy::default().select_direct_range(&file, 0..512), None);
    }
    let mut policy = AdmissionPolicy::default();
    assert_eq!(policy.select_direct_range(&file, 4608..13_312), Some(4096..16_384));
    assert_eq!(policy.select_direct_range(&file, 4608..13_312), None);
    assert_eq!(policy.select_direct_range(&file, 65_536..131_072), None);
    std::os::unix::fs::FileExt::write_all_at(&file, &[1; 8192], 1 << 19).unwrap();
    assert_eq!(policy.select_direct_range(&file, 1 << 19..(1 << 19) + 8192), None);
}
