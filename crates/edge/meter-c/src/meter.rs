//! The calls on a meter.

use crate::config::Settings;
use crate::pointer::{put, required, slice};
use crate::status::{Result, status};
use crate::storage::Flash;
use crate::{GridsumAddress, GridsumConfig, GridsumEvent, GridsumStatus};
use alloc::{boxed::Box, vec::Vec};
use core::mem::MaybeUninit;
use gridsum_meter::{Device, Entry, Loss, Meter, Network, Reception, Sample, Transmit};
use gridsum_protocol::{Shared, wire};

/// No datagram is longer, in either direction.
pub const GRIDSUM_DATAGRAM_BYTES_MAX: usize = 1152;
const _: () = assert!(GRIDSUM_DATAGRAM_BYTES_MAX == gridsum_protocol::datagram::DATAGRAM_BYTES_MAX);

/// An open meter.
pub struct GridsumMeter {
    pub(crate) device: Device<Flash>,
    /// What the last call's result points into.
    lent: Vec<u8>,
}

/// The cumulative registers at one moment.
#[repr(C)]
pub struct GridsumSample {
    /// When they were read.
    pub at_ms: u64,
    /// The same moment by a tick counter that nothing sets, not even the network's time. It may restart at each boot.
    ///
    /// Never derive it from the clock: whoever sets that could then find a home's reading in a total or a bill.
    pub uptime_ms: u64,
    /// All the energy that has been taken from the grid.
    pub import_wh: u64,
    /// All that has been given to it.
    pub export_wh: u64,
    /// Any number that changes if the registers' owner is replaced.
    pub device: u64,
}

/// Bytes that the meter lends until the next call on it.
#[repr(C)]
pub struct GridsumBytes {
    /// The first.
    pub bytes: *const u8,
    /// How many.
    pub length: usize,
}

/// A datagram to send. Its host, too, is lent until the next call on the meter.
#[repr(C)]
pub struct GridsumTransmit {
    /// Whom it is for.
    pub to: GridsumAddress,
    /// The UDP payload.
    pub datagram: GridsumBytes,
}

/// Makes blank or damaged storage usable, and keeps what can still be read.
///
/// The meter will sign for no interval that has closed by `now_ms`, since it may have done so already. So this is the one
/// call whose clock must be right: wait until `gridsum_clock_read` says that it has settled.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_format(config: Option<&GridsumConfig>, now_ms: u64) -> GridsumStatus {
    status(|| {
        // SAFETY: the header's rules.
        let Settings { meter, committee, mut flash, .. } = unsafe { Settings::new(required(config)?) }?;
        Ok(Meter::format(&mut flash, &meter, committee.schedule().last_opened(now_ms))?)
    })
}

/// Verifies the committee file and reads the storage. Only one meter may be open on it.
///
/// `entropy` is drawn anew at each boot. It keeps strangers from answering, and old times from passing for fresh ones.
/// No key or signature rests on it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_open(
    config: Option<&GridsumConfig>,
    entropy: Option<&[u8; 32]>,
    meter: Option<&mut MaybeUninit<*mut GridsumMeter>>,
) -> GridsumStatus {
    let open = || {
        let entropy = *required(entropy)?;
        // SAFETY: the header's rules.
        open_with(unsafe { Settings::new(required(config)?) }?, entropy)
    };
    status(|| put(meter, open))
}

/// This is apart, so that the stack does not hold copies of the device while the committee's signatures are verified.
#[inline(never)]
fn open_with(settings: Settings, entropy: [u8; 32]) -> Result<*mut GridsumMeter> {
    let Settings { meter, committee, network, flash } = settings;
    Ok(connect(Meter::open(flash, meter, Shared::new(committee))?, network, entropy))
}

/// Its frame is large, and must not lie on the stack while the stored committees are verified.
#[inline(never)]
fn connect(meter: Meter<Flash>, network: Network, entropy: [u8; 32]) -> *mut GridsumMeter {
    Box::into_raw(Box::new(GridsumMeter { device: Device::new(meter, network, entropy), lent: Vec::new() }))
}

/// Frees the meter. It writes nothing, so a device may as well lose power. Null is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_close(meter: *mut GridsumMeter) {
    if !meter.is_null() {
        // SAFETY: it came from `gridsum_open`, and is not used again.
        drop(unsafe { Box::from_raw(meter) });
    }
}

/// Takes the registers, at a steady pace, and at least once within 30 s of each interval's close.
///
/// Never call it because a register has moved: whether and when a report leaves would then show the home's load.
/// It writes to storage when an interval closes, and seldom otherwise. A status about one interval does not hold up the next.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_sample(
    meter: Option<&mut GridsumMeter>,
    now_ms: u64,
    sample: Option<&GridsumSample>,
) -> GridsumStatus {
    status(|| {
        let &GridsumSample { at_ms, uptime_ms, import_wh, export_wh, device } = required(sample)?;
        let sample = Sample { at_ms, uptime_ms, import_wh, export_wh, device };
        enter(meter)?.device.meter().sample(now_ms, sample)?.into_iter().try_for_each(explain)
    })
}

fn explain(entry: Entry) -> Result<()> {
    match entry {
        Entry::Reading { .. } => Ok(()),
        Entry::Refused(_, error) => Err(error.into()),
        Entry::Lost(Loss::Gap | Loss::Boot) => Err(GridsumStatus::SampleGap),
        Entry::Lost(Loss::Clock) => Err(GridsumStatus::SampleClock),
        Entry::Lost(Loss::Swap | Loss::Leap | Loss::Lag) => Err(GridsumStatus::SampleSwap),
        Entry::Lost(Loss::SwitchedOff) => Err(GridsumStatus::SampleSwitchedOff),
        Entry::Lost(Loss::Coarse) => Err(GridsumStatus::SampleCoarse),
    }
}

/// Says that the home's supply is off, or has been since the last sample, as when its breaker is opened from afar.
///
/// Call it again after each sample for as long as the supply stays off. The interval under way gets no reading, since
/// whoever switched the home off could subtract that from a total. Go on giving samples: their energy is billed.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_interrupt(meter: Option<&mut GridsumMeter>, now_ms: u64) -> GridsumStatus {
    status(|| Ok(enter(meter)?.device.meter().interrupt(now_ms)?))
}

/// Declares that the tick counter gains at most `ppm` millionths on the true time, where 31,250 are otherwise allowed for.
///
/// With a crystal, give 900: the meter then asks for the time 30 times less often. Call it after each `gridsum_open`.
/// Readings are safe from a clock that others set only if this is true, at any temperature and voltage.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_declare_drift(meter: Option<&mut GridsumMeter>, ppm: u32) -> GridsumStatus {
    status(|| {
        enter(meter)?.device.meter().declare_drift(ppm);
        Ok(())
    })
}

/// Instead of samples, takes the net energy of the interval that closes at `close_ms`. Export is negative.
///
/// Posting the same reading again changes nothing. A time at which no interval closes gives `GRIDSUM_STATUS_ARGUMENT`.
/// `uptime_ms` is the tick counter's when the energy was read. The reading counts only if the operators confirm that the
/// interval had about closed by then.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_post(
    meter: Option<&mut GridsumMeter>,
    now_ms: u64,
    uptime_ms: u64,
    close_ms: u64,
    wh: i64,
) -> GridsumStatus {
    status(|| {
        let meter = enter(meter)?.device.meter();
        let interval =
            meter.schedule().last_closed(close_ms).filter(|&it| meter.schedule().close(it) == close_ms);
        explain(meter.post_by_clock(now_ms, uptime_ms, required(interval)?, wh)?)
    })
}

/// Does what is due, and gives the next datagram to send. Call it until the status is not `GRIDSUM_STATUS_OK`.
///
/// This is the call that makes a report, which takes a second or so. Read the clock anew each time.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_poll_transmit(
    meter: Option<&mut GridsumMeter>,
    now_ms: u64,
    transmit: Option<&mut MaybeUninit<GridsumTransmit>>,
) -> GridsumStatus {
    let next = || {
        let GridsumMeter { device, lent } = enter(meter)?;
        let Transmit { to, datagram } = device.poll_transmit(now_ms)?.ok_or(GridsumStatus::Nothing)?;
        *lent = [&datagram, to.host.as_bytes(), &[0]].concat();
        let (datagram, host) = lent.split_at(datagram.len());
        Ok(GridsumTransmit {
            to: GridsumAddress { host: host.as_ptr().cast(), port: to.port },
            datagram: lend(datagram),
        })
    };
    status(|| put(transmit, next))
}

/// Takes a datagram from anywhere. The meter goes by signatures, and need not be told who sent it.
///
/// `uptime_ms` is by the tick counter that samples go by, and is read after the datagram came.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridsum_handle_datagram(
    meter: Option<&mut GridsumMeter>,
    now_ms: u64,
    uptime_ms: u64,
    datagram: *const u8,
    length: usize,
) -> GridsumStatus {
    status(|| {
        // What was lent is kept, in case this is it.
        let device = &mut required(meter)?.device;
        // SAFETY: the header's rules.
        let reception = device.handle_datagram(now_ms, uptime_ms, unsafe { slice(datagram, length) }?)?;
        (reception != Reception::Unasked).then_some(()).ok_or(GridsumStatus::Stray)
    })
}

/// When to call `gridsum_poll_transmit` next, unless a datagram or a sample comes first. It may be in the past.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_poll_timeout(
    meter: Option<&mut GridsumMeter>,
    at_ms: Option<&mut MaybeUninit<u64>>,
) -> GridsumStatus {
    status(|| put(at_ms, || Ok(enter(meter)?.device.poll_timeout())))
}

/// Gives the oldest event that has not been fetched. Only the last four are kept.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_poll_event(
    meter: Option<&mut GridsumMeter>,
    event: Option<&mut MaybeUninit<GridsumEvent>>,
) -> GridsumStatus {
    status(|| put(event, || enter(meter)?.device.poll_event().map(Into::into).ok_or(GridsumStatus::Nothing)))
}

/// Gives the proof of the last final answer, for `gridsum audit --receipt`. It hides the reading, and is not stored.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_receipt(
    meter: Option<&mut GridsumMeter>,
    receipt: Option<&mut MaybeUninit<GridsumBytes>>,
) -> GridsumStatus {
    let last = || {
        let GridsumMeter { device, lent } = enter(meter)?;
        *lent = wire::encode_versioned(device.receipt().ok_or(GridsumStatus::Nothing)?);
        Ok(lend(lent))
    };
    status(|| put(receipt, last))
}

/// Takes back what the last call lent.
pub(crate) fn enter(meter: Option<&mut GridsumMeter>) -> Result<&mut GridsumMeter> {
    let meter = required(meter)?;
    meter.lent = Vec::new();
    Ok(meter)
}

fn lend(bytes: &[u8]) -> GridsumBytes {
    GridsumBytes { bytes: bytes.as_ptr(), length: bytes.len() }
}
