//! Who the meter is, whom it trusts, and how it reaches them.

use crate::pointer::{put, required, slice};
use crate::status::{Result, status};
use crate::storage::Flash;
use crate::{GridsumStatus, GridsumStorage, memory};
use core::ffi::{CStr, c_char};
use core::mem::MaybeUninit;
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Address, Config, MeterSecret, Network};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::Class;

/// The most gateways that a meter can have.
pub const GRIDSUM_GATEWAYS_MAX: usize = 4;
/// The longest name that DNS has.
const HOST_BYTES_MAX: usize = 253;
/// A record holds two committees, or a full outbox, or the last statements.
const RECORD_BYTES_SPARE: usize = 4096;

/// What a meter may report for one interval.
#[repr(u8)]
pub enum GridsumClass {
    /// From -32,768 to 32,767 Wh.
    Household = 0,
    /// Any signed 32-bit number of Wh. A report takes over twice as long to make.
    Industrial = 1,
}

/// A server's UDP port.
#[repr(C)]
pub struct GridsumAddress {
    /// A name, or an IP address without brackets, ending in a NUL.
    pub host: *const c_char,
    /// In the processor's byte order.
    pub port: u16,
}

/// A meter's settings. The library copies what it needs.
#[repr(C)]
pub struct GridsumConfig {
    /// Its number in the roster.
    pub meter: u64,
    /// A `GridsumClass`, the same as in the roster.
    pub meter_class: u8,
    /// 32 random bytes, made in the device and never changed. They open every report that it has made.
    pub secret: *const [u8; 32],
    /// The one thing that the meter believes: what `gridsum-meter committee` writes.
    pub committee: *const u8,
    /// Its length.
    pub committee_bytes: usize,
    /// The longest handover to a new committee that the meter can follow. Seven operators' takes 3.1 kB with one
    /// worker each, and about 0.8 kB for each further one. Leave room: this decides whether it outlives a change.
    pub handover_bytes_max: usize,
    /// Tried in order, before the operators. Null if there are none.
    pub gateways: *const GridsumAddress,
    /// At most `GRIDSUM_GATEWAYS_MAX`.
    pub gateway_count: usize,
    /// Never go straight to the operators. Whoever controls a meter's only route can keep it out of totals.
    pub gateways_only: bool,
    /// Whether it makes statements for the utility's bills, from its samples. The library must be built with `billing`.
    pub bills: bool,
    /// The utility's office, if statements may go straight to it as well as through the gateways. Otherwise null.
    pub office: *const GridsumAddress,
    /// Where it keeps what must outlast a power cut.
    pub storage: GridsumStorage,
    /// The rate of a link that the meter shares with others, such as a mesh's, both ways together. 0 if there is none.
    pub link_kbit_s: u32,
    /// How many meters share that link. 0 if there is none.
    pub link_meters: u32,
}

/// The public half of a meter's keys, for its row in the roster.
#[repr(C)]
pub struct GridsumPublicKeys {
    /// The column `signing_key`, which has it in hex.
    pub signing_key: [u8; 32],
    /// The column `exchange_key`.
    pub exchange_key: [u8; 32],
}

/// Derives the public keys from a secret. It needs no `gridsum_init`.
#[unsafe(no_mangle)]
pub extern "C" fn gridsum_public_keys(
    secret: Option<&[u8; 32]>,
    keys: Option<&mut MaybeUninit<GridsumPublicKeys>>,
) -> GridsumStatus {
    status(|| {
        let enrolment = MeterSecret::from_bytes(*required(secret)?).enrolment(0, Class::Household);
        let (signing_key, exchange_key) = (enrolment.signing_key.0, enrolment.exchange_key.0);
        put(keys, || Ok(GridsumPublicKeys { signing_key, exchange_key }))
    })
}

/// A [`GridsumConfig`] that has been checked, and points nowhere.
pub(crate) struct Settings {
    pub meter: Config,
    pub committee: Committee,
    pub network: Network,
    pub flash: Flash,
}

impl Settings {
    /// # Safety
    /// The pointers in `config` follow the header's rules, and its callbacks are as [`Flash::new`] wants them.
    pub unsafe fn new(config: &GridsumConfig) -> Result<Self> {
        let &GridsumConfig { handover_bytes_max, gateway_count, gateways_only, bills, .. } = config;
        let class = match config.meter_class {
            class if class == GridsumClass::Household as u8 => Class::Household,
            class if class == GridsumClass::Industrial as u8 => Class::Industrial,
            _ => return Err(GridsumStatus::Argument),
        };
        let link = SharedLink { kbit_s: config.link_kbit_s, meters: config.link_meters };
        let can_bill = cfg!(feature = "billing") && (gateway_count > 0 || !config.office.is_null());
        if !(usize::from(gateways_only)..=GRIDSUM_GATEWAYS_MAX).contains(&gateway_count)
            || (bills && !can_bill)
            || (link.kbit_s == 0) != (link.meters == 0)
        {
            return Err(GridsumStatus::Argument);
        }
        if !memory::suffices(handover_bytes_max, bills) {
            return Err(GridsumStatus::Memory);
        }
        if config.committee_bytes > handover_bytes_max {
            return Err(GridsumStatus::Committee);
        }
        // SAFETY: the caller's promise.
        let (secret, committee, gateways, office, flash) = unsafe {
            (
                required(config.secret.as_ref())?,
                slice(config.committee, config.committee_bytes)?,
                slice(config.gateways, gateway_count)?.iter().map(|it| address(it)).collect::<Result<_>>()?,
                config.office.as_ref().map(|it| address(it)).transpose()?,
                required(Flash::new(config.storage, 2 * handover_bytes_max + RECORD_BYTES_SPARE))?,
            )
        };
        Ok(Self {
            meter: Config { bills, ..Config::new(config.meter, class, MeterSecret::from_bytes(*secret)) },
            committee: Committee::decode(committee).or(Err(GridsumStatus::Committee))?,
            network: Network {
                gateways,
                office,
                direct: !gateways_only,
                link: (link.meters > 0).then_some(link),
                handover_bytes_max,
                ..Network::default()
            },
            flash,
        })
    }
}

/// # Safety
/// The host is null, or ends in a NUL.
unsafe fn address(&GridsumAddress { host, port }: &GridsumAddress) -> Result<Address> {
    // SAFETY: the caller's promise.
    let host = required((!host.is_null()).then(|| unsafe { CStr::from_ptr(host) }))?;
    let host = host.to_str().ok().filter(|host| (1..=HOST_BYTES_MAX).contains(&host.len()));
    Ok(Address { host: required(host)?.into(), port })
}
