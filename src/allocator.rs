//! mimalloc behind a cache of the small blocks that the main thread has freed last.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page. A server or a load
//! process shares its core with many others, so those blocks have left the CPU cache, while the block that
//! was freed last has not. See `journal/load-cost.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The step between size classes, and the alignment of their blocks.
const CLASS_BYTES: usize = 16;
const CLASS_COUNT: usize = 64;
const MAX_BLOCKS_PER_CLASS: u32 = 128;

/// Each block starts with the address of the next one.
struct FreeList {
    head: Cell<*mut u8>,
    /// How many more blocks the list accepts.
    spare_count: Cell<u32>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(ptr::null_mut()), spare_count: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Call it once, on a thread that lasts as long as the process: nothing frees the cached blocks.
pub fn enable_thread_cache() {
    FREE_LISTS
        .with(|lists| lists.iter().for_each(|list| list.spare_count.set(MAX_BLOCKS_PER_CLASS)));
}

/// Returns the index of the size class of `layout`, and the layout of that class's blocks.
#[inline]
fn find_size_class(layout: Layout) -> Option<(usize, Layout)> {
    let index = layout.size().wrapping_sub(1) / CLASS_BYTES;
    if index >= CLASS_COUNT || layout.align() > CLASS_BYTES {
        return None;
    }
    Some((index, Layout::from_size_align((index + 1) * CLASS_BYTES, CLASS_BYTES).ok()?))
}

pub struct CachingAllocator;

// SAFETY: A layout with a size class always gets a block of that class from mimalloc, which is large and
// aligned enough for every layout of the class and for a pointer. A block is in at most one free list, and only
// between a `dealloc` and the `alloc` that returns it. mimalloc handles all other layouts unchanged.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The sizes are positive, and `dealloc` has stored a pointer in each cached block.
        unsafe {
            let Some((index, layout)) = find_size_class(layout) else {
                return MiMalloc.alloc(layout);
            };
            FREE_LISTS.with(|lists| {
                let FreeList { head, spare_count } = &lists[index];
                if head.get().is_null() {
                    return MiMalloc.alloc(layout);
                }
                spare_count.set(spare_count.get() + 1);
                head.replace(head.get().cast::<*mut u8>().read())
            })
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The caller gives up `block`, which mimalloc has allocated with the layout passed here.
        unsafe {
            let Some((index, layout)) = find_size_class(layout) else {
                return MiMalloc.dealloc(block, layout);
            };
            FREE_LISTS.with(|lists| {
                let FreeList { head, spare_count } = &lists[index];
                if spare_count.get() == 0 {
                    return MiMalloc.dealloc(block, layout);
                }
                spare_count.set(spare_count.get() - 1);
                block.cast::<*mut u8>().write(head.replace(block));
            })
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: Both sizes are positive.
        unsafe { MiMalloc.alloc_zeroed(find_size_class(layout).map_or(layout, |class| class.1)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `block` has `layout`, and that `new_layout` is valid. The two
        // blocks are distinct, and each holds the copied bytes.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout), find_size_class(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_block_that_was_freed_last_is_reused_within_its_class() {
        enable_thread_cache();
        let [first, second] = [33, 48].map(|size| {
            let block = std::hint::black_box(Vec::<u8>::with_capacity(size));
            block.as_ptr().addr()
        });
        assert_eq!(first, second);
    }

    #[test]
    fn blocks_keep_their_content_across_classes_and_threads() {
        enable_thread_cache();
        let create_buffers = || Vec::from_iter((0..100).map(|index| vec![index; 20]));
        let mut buffers: Vec<Vec<u8>> = std::thread::spawn(create_buffers).join().unwrap();
        let mut random = flushline_random::Random::new(1);
        for _ in 0..20_000 {
            let index = random.sample_index(buffers.len());
            let length = random.sample_index(2 * CLASS_COUNT * CLASS_BYTES);
            buffers[index].resize(length, index as u8);
            buffers[index].shrink_to_fit();
            assert_eq!(buffers[index], vec![index as u8; length]);
        }
        std::thread::spawn(|| drop(buffers)).join().unwrap();
    }
}
