//! Hints that load memory into the CPU cache, so that the misses of several searches overlap.

pub const LINE_BYTES: usize = 64;

#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code)]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no observable effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}

/// Unlike a load, this does not stall the instructions that follow it. Other CPUs call `load`.
#[inline(always)]
pub fn prefetch_or_load<T, L>(value: &T, load: impl FnOnce(&T) -> L) {
    prefetch_address(std::ptr::from_ref(value).cast());
    if cfg!(not(target_arch = "x86_64")) {
        std::hint::black_box(load(value));
    }
}

#[inline(always)]
pub fn prefetch_line<T: Copy>(value: &T) {
    prefetch_or_load(value, |value| *value);
}

#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    bytes.iter().step_by(LINE_BYTES).chain(bytes.last()).for_each(prefetch_line);
}

/// Prefetches every line of `value`. It has no effect on other CPUs than x86-64.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for index in 0..size.div_ceil(LINE_BYTES) {
        prefetch_address(start.wrapping_add(index * LINE_BYTES));
    }
    if align_of_val(value) < LINE_BYTES {
        prefetch_address(start.wrapping_add(size.saturating_sub(1)));
    }
}

/// Like [`prefetch_value`], and takes the lines from the caches of other cores. A store or an atomic operation
/// then need not wait for that.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_for_write<T: ?Sized>(start: *const T, size_bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_bytes).step_by(LINE_BYTES) {
        let address = start.cast::<u8>().wrapping_add(offset);
        #[expect(unsafe_code)]
        // SAFETY: every x86-64 CPU executes or ignores it, and a prefetch of any address has no observable effect.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
        }
    }
}
