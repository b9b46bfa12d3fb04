//! Hints that load memory into the CPU cache, so that the misses of several operations overlap.

const LINE_BYTES: usize = 64;

/// Loads every cache line of `value`. Unlike a load, this does not stall the instructions that follow it.
#[inline(always)]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    for index in 0..size.div_ceil(LINE_BYTES) {
        prefetch_address(start.wrapping_add(index * LINE_BYTES));
    }
    prefetch_address(start.wrapping_add(size.saturating_sub(1)));
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable prefetch")]
#[inline(always)]
fn prefetch_address(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 CPU has SSE, and a prefetch has no observable effect.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_address(_: *const i8) {}
