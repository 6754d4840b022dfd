//! A hint to the processor's cache.

/// Starts to bring a value into the cache, and does not wait for it. It reads nothing, so many such waits overlap.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = Prefetch::try_new() {
        let first = core::ptr::from_ref(value).cast::<i8>();
        for offset in (0..size_of::<T>()).step_by(64).chain(size_of::<T>().checked_sub(1)) {
            cpu.sse._mm_prefetch::<{ core::arch::x86_64::_MM_HINT_T1 }>(first.wrapping_add(offset));
        }
    }
    let _ = value;
}

#[cfg(target_arch = "x86_64")]
pulp::simd_type! {
    struct Prefetch {
        sse: "sse",
    }
}
