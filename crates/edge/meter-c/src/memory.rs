//! The library's only memory besides the stack: one block that the caller owns. On a host it uses the system's instead.

use crate::GridsumStatus;
use core::ffi::c_void;

/// `gridsum_init` needs this much, and `GRIDSUM_MEMORY_PER_HANDOVER_BYTE` times `handover_bytes_max`.
pub const GRIDSUM_MEMORY_BASE_BYTES: usize = 16384;
/// Two committees are held while a third is fetched, decoded and written down, and a liar chooses its shape.
pub const GRIDSUM_MEMORY_PER_HANDOVER_BYTE: usize = 7;
/// And this much more if the meter bills, for a session with the office. A calendar is never held while a handover is decoded.
pub const GRIDSUM_MEMORY_BILLING_BYTES: usize = 2048;
/// The least `handover_bytes_max` with which a meter follows every committee that a ceremony makes by default.
pub const GRIDSUM_HANDOVER_BYTES_USUAL: usize = 8192;
const _: () = assert!(GRIDSUM_HANDOVER_BYTES_USUAL == gridsum_protocol::datagram::HANDOVER_BYTES_USUAL);

/// Lends the library all the memory that it will use, for good or until the next such call. Call it before
/// `gridsum_format` or `gridsum_open`. What the library frees there, it wipes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_init(memory: *mut c_void, bytes: usize) -> GridsumStatus {
    if memory.is_null() {
        return GridsumStatus::Argument;
    }
    // SAFETY: the caller gives the block up.
    if bytes >= GRIDSUM_MEMORY_BASE_BYTES && unsafe { heap::replace(memory.cast(), bytes) } {
        GridsumStatus::Ok
    } else {
        GridsumStatus::Memory
    }
}

/// How far into that memory the library has ever reached, in bytes. On a host this is 0.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_memory_peak() -> usize {
    heap::peak()
}

pub(crate) fn suffices(handover_bytes_max: usize, bills: bool) -> bool {
    let fixed = GRIDSUM_MEMORY_BASE_BYTES + usize::from(bills) * GRIDSUM_MEMORY_BILLING_BYTES;
    handover_bytes_max.saturating_mul(GRIDSUM_MEMORY_PER_HANDOVER_BYTE).saturating_add(fixed)
        <= heap::capacity()
}

#[cfg(target_os = "none")]
mod heap {
    use core::alloc::{GlobalAlloc, Layout};
    use core::cell::{Cell, RefCell};
    use core::ptr::{self, NonNull};
    use linked_list_allocator::Heap;

    #[global_allocator]
    static ARENA: Arena = Arena { heap: RefCell::new(Heap::empty()), peak: Cell::new(0) };

    struct Arena {
        heap: RefCell<Heap>,
        peak: Cell<usize>,
    }

    // SAFETY: the header forbids calls that overlap. So no lock is needed, and a Cortex-M0 has none to offer.
    unsafe impl Sync for Arena {}

    // SAFETY: `Heap` hands out disjoint blocks of the layouts asked for, and gets back only those.
    unsafe impl GlobalAlloc for Arena {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            let mut heap = self.heap.borrow_mut();
            let Ok(block) = heap.allocate_first_fit(layout) else { return ptr::null_mut() };
            self.peak.set(self.peak.get().max(block.addr().get() + layout.size() - heap.bottom().addr()));
            block.as_ptr()
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the block came from `alloc`, with this layout.
            unsafe {
                block.write_bytes(0, layout.size());
                zeroize::optimization_barrier(&*ptr::slice_from_raw_parts(block, layout.size()));
                self.heap.borrow_mut().deallocate(NonNull::new_unchecked(block), layout);
            }
        }
    }

    /// # Safety
    /// The block is valid, and nothing else uses it from now on.
    pub unsafe fn replace(block: *mut u8, bytes: usize) -> bool {
        let mut heap = ARENA.heap.borrow_mut();
        let is_idle = heap.used() == 0;
        if is_idle {
            // SAFETY: the caller's promise.
            *heap = unsafe { Heap::new(block, bytes) };
            ARENA.peak.set(0);
        }
        is_idle
    }

    /// With the few bytes that alignment may have cost, so that a block of exactly the stated size is enough.
    pub fn capacity() -> usize {
        ARENA.heap.borrow().size() + 2 * size_of::<usize>()
    }

    pub fn peak() -> usize {
        ARENA.peak.get()
    }

    #[panic_handler]
    fn panic(_: &core::panic::PanicInfo<'_>) -> ! {
        // SAFETY: it takes nothing, and does not return.
        unsafe { super::gridsum_fatal() }
    }
}

#[cfg(target_os = "none")]
unsafe extern "C" {
    /// The firmware defines this. It is called if the library finds a bug in itself or runs out of memory, and must
    /// not return: reset the device. The storage is then as after a power cut.
    fn gridsum_fatal() -> !;
}

#[cfg(not(target_os = "none"))]
mod heap {
    pub unsafe fn replace(_: *mut u8, _: usize) -> bool {
        true
    }

    pub fn capacity() -> usize {
        isize::MAX as usize
    }

    pub fn peak() -> usize {
        0
    }
}
