//! The calls on a meter that a head-end polls.

use crate::meter::enter;
use crate::pointer::{put, slice};
use crate::status::status;
use crate::{GridsumMeter, GridsumStatus};
use core::mem::MaybeUninit;
use gridsum_protocol::mailbox;

/// The least room for a mailbox. Each further 1,154 bytes carry one more request at a time, up to eight.
pub const GRIDSUM_MAILBOX_BYTES_MIN: usize = 1155;
const _: () = assert!(GRIDSUM_MAILBOX_BYTES_MIN == 1 + mailbox::PART_BYTES_MAX);

/// For a meter with no network: does what is due, and fills `buffer` with the requests for the head-end. Their `length` is 0
/// once there are none to wait for. The answers will be no longer than `capacity`.
///
/// Call it only when the head-end reads the mailbox, and never call `gridsum_poll_transmit`. It may make two reports.
/// Open the meter with one gateway, of any name.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_mailbox_read(
    meter: Option<&mut GridsumMeter>,
    now_ms: u64,
    uptime_ms: u64,
    buffer: *mut u8,
    capacity: usize,
    length: Option<&mut MaybeUninit<usize>>,
) -> GridsumStatus {
    let read = || {
        if buffer.is_null() || capacity < GRIDSUM_MAILBOX_BYTES_MIN {
            return Err(GridsumStatus::Argument);
        }
        let capacity = capacity.min(mailbox::BYTES_MAX);
        // SAFETY: the header's rules. C need not have initialised it.
        let buffer = unsafe {
            buffer.write_bytes(0, capacity);
            core::slice::from_raw_parts_mut(buffer, capacity)
        };
        Ok(enter(meter)?.device.read_mailbox(now_ms, uptime_ms, buffer)?)
    };
    status(|| put(length, read))
}

/// Takes the answers that the head-end has written. Whatever in them is damaged, old or false is passed over.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_mailbox_write(
    meter: Option<&mut GridsumMeter>,
    now_ms: u64,
    uptime_ms: u64,
    answers: *const u8,
    length: usize,
) -> GridsumStatus {
    status(|| {
        // SAFETY: the header's rules.
        let answers = unsafe { slice(answers, length) }?;
        Ok(enter(meter)?.device.write_mailbox(now_ms, uptime_ms, answers)?)
    })
}
