//! The settings of the memory allocator.

/// How long mimalloc keeps freed memory, in its own unit of four milliseconds. By default that is four seconds, which is
/// most of a burst, so the buffers of its beginning still count at its peak.
const PURGE_DELAY: std::ffi::c_long = 100;

/// Has freed memory returned to the system sooner, unless the environment says how soon.
pub fn tune_allocator() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY);
    }
}
