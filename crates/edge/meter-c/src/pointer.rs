//! Pointers from C. One to a single value is declared as an `Option` of a reference, which has the same layout.

use crate::GridsumStatus;
use crate::status::Result;
use core::mem::MaybeUninit;

/// Where a result goes. C need not have initialised it.
pub(crate) fn put<T>(place: Option<&mut MaybeUninit<T>>, value: impl FnOnce() -> Result<T>) -> Result {
    required(place)?.write(value()?);
    Ok(())
}

pub(crate) fn required<T>(pointer: Option<T>) -> Result<T> {
    pointer.ok_or(GridsumStatus::Argument)
}

/// An array, which may be null if it is empty.
///
/// # Safety
/// Unless null, `first` points to `count` values that last, unchanged, for as long as the slice is used.
pub(crate) unsafe fn slice<'a, T>(first: *const T, count: usize) -> Result<&'a [T]> {
    match count {
        0 => Ok(&[]),
        _ if first.is_null() || count > isize::MAX as usize / size_of::<T>() => Err(GridsumStatus::Argument),
        // SAFETY: the caller's promise.
        _ => Ok(unsafe { core::slice::from_raw_parts(first, count) }),
    }
}
