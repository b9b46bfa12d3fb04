//! Hints that load memory into the CPU cache, so that the misses of several searches overlap.

pub const LINE_BYTES: usize = 64;

/// Unlike a load, this does not stall the instructions that follow it. Other CPUs call `load`.
#[inline(always)]
pub fn prefetch_or_load<T, L>(value: &T, load: impl FnOnce(&T) -> L) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code)]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no observable effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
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
