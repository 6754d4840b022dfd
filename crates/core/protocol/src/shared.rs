//! Shared ownership. A Cortex-M0 has no atomic counters, and no threads that would need them.

#[cfg(target_has_atomic = "ptr")]
pub use {alloc::sync::Arc as Shared, bytes::Bytes};

#[cfg(not(target_has_atomic = "ptr"))]
pub use alloc::rc::Rc as Shared;
/// Bytes that are cheap to clone.
#[cfg(not(target_has_atomic = "ptr"))]
pub type Bytes = Shared<[u8]>;

/// A part of `whole`, copied only where it cannot be shared.
pub(crate) fn part_of(whole: &Bytes, part: &[u8]) -> Bytes {
    cfg_select! {
        target_has_atomic = "ptr" => whole.slice_ref(part),
        _ => { let _ = whole; part.into() }
    }
}
