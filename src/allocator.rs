//! The allocator: mimalloc, behind a cache of the small blocks that a thread has freed last.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page. A server allocates in many size
//! classes, so by then the block has left the CPU cache, and most allocations begin with a miss.

#![expect(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use libmimalloc_sys::{mi_malloc, mi_realloc};
use mimalloc::MiMalloc;

/// The alignment of a small block, and the difference between the sizes of two classes.
const CLASS_BYTES: usize = 16;
const MAX_SMALL_BYTES: usize = 1024;
/// A batch of requests frees about this many blocks of a class at once.
const MAX_CACHED_BLOCKS: usize = 64;

/// Free blocks of one class. The first word of each points to the next.
struct FreeList {
    first: Cell<*mut u8>,
    /// How many further blocks the list accepts.
    spare_count: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; MAX_SMALL_BYTES / CLASS_BYTES] = const {
        [const { FreeList { first: Cell::new(null_mut()), spare_count: Cell::new(0) } }; _]
    };
}

/// Call it once, on a thread that lasts as long as the process. The end of the thread leaks the cached blocks.
pub fn enable_thread_cache() {
    FREE_LISTS.with(|lists| lists.iter().for_each(|list| list.spare_count.set(MAX_CACHED_BLOCKS)));
}

/// Returns the index of the class of a small block, whose size must not be zero.
#[inline(always)]
fn find_class(size_bytes: usize, alignment: usize) -> Option<usize> {
    (size_bytes <= MAX_SMALL_BYTES && alignment <= CLASS_BYTES)
        .then(|| (size_bytes - 1) / CLASS_BYTES)
}

/// Returns what mimalloc is asked for. All blocks of a class have one layout, so any can replace another.
#[inline(always)]
fn round_layout(layout: Layout) -> Layout {
    find_class(layout.size(), layout.align())
        .and_then(|class| Layout::from_size_align((class + 1) * CLASS_BYTES, CLASS_BYTES).ok())
        .unwrap_or(layout)
}

/// Whether `mi_malloc` aligns a block of `layout` sufficiently. `mi_malloc_aligned` would take a slow path for most
/// sizes that are not a power of two.
#[inline(always)]
fn has_default_alignment(layout: Layout) -> bool {
    layout.align() <= CLASS_BYTES && layout.size() >= CLASS_BYTES
}

pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc with the `round_layout` of its owner's layout, and returns to mimalloc
// with that. A cached block has no owner, is on one list, and has the size and the alignment for its link.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pop_block = |list: &FreeList| {
            let block = Some(list.first.get()).filter(|block| !block.is_null())?;
            // SAFETY: `dealloc` has written the link.
            list.first.set(unsafe { block.cast::<*mut u8>().read() });
            list.spare_count.set(list.spare_count.get() + 1);
            Some(block)
        };
        find_class(layout.size(), layout.align())
            .and_then(|class| FREE_LISTS.with(|lists| pop_block(&lists[class])))
            // SAFETY: the size is not zero.
            .unwrap_or_else(|| unsafe {
                match round_layout(layout) {
                    layout if has_default_alignment(layout) => mi_malloc(layout.size()).cast(),
                    layout => MiMalloc.alloc(layout),
                }
            })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero.
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push_block = |list: &FreeList| {
            list.spare_count.set(list.spare_count.get().checked_sub(1)?);
            // SAFETY: the caller has given up the block.
            unsafe { block.cast::<*mut u8>().write(list.first.replace(block)) };
            Some(())
        };
        find_class(layout.size(), layout.align())
            .and_then(|class| FREE_LISTS.with(|lists| push_block(&lists[class])))
            // SAFETY: the block was allocated with this layout.
            .unwrap_or_else(|| unsafe { MiMalloc.dealloc(block, round_layout(layout)) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that it owns `block`. The
        // copy is within both blocks.
        unsafe {
            if find_class(layout.size().min(new_size), layout.align()).is_none() {
                return match has_default_alignment(layout) {
                    true => mi_realloc(block.cast(), new_size).cast(),
                    false => MiMalloc.realloc(block, layout, new_size),
                };
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[test]
fn the_last_freed_block_is_reused_and_live_blocks_keep_their_contents() {
    enable_thread_cache();
    let get_address = |block: Box<[u8]>| std::hint::black_box(&block).as_ptr().addr();
    assert_eq!(get_address(Box::new([1; 100])), get_address(Box::new([2; 97])));

    let mut vectors = vec![Vec::new(); 3 * MAX_CACHED_BLOCKS];
    for step in 0..100_000_usize {
        let index = step * 7919 % vectors.len();
        assert!(vectors[index].iter().all(|byte| *byte == index as u8), "step {step}");
        vectors[index].resize(step * 104_729 % (2 * MAX_SMALL_BYTES), index as u8);
        vectors[index].shrink_to_fit();
    }
    std::thread::spawn(|| drop(vectors)).join().unwrap();
}

#[test]
fn blocks_of_every_size_have_the_default_alignment() {
    let mut growing = Vec::<u128>::new();
    for length in 1..2000 {
        growing.reserve_exact(length);
        let blocks = [(); 3].map(|()| Vec::<u128>::with_capacity(length));
        for block in blocks.iter().chain([&growing]) {
            let address = std::hint::black_box(block.as_ptr().addr());
            assert!(address.is_multiple_of(CLASS_BYTES), "length {length}");
        }
    }
}
