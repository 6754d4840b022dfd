//! A meter's settings.

use crate::MeterSecret;
use gridsum_protocol::MeterId;
use gridsum_protocol::roster::Class;

/// Who a meter is, and how much it remembers.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its number.
    pub meter: MeterId,
    /// What it may report.
    pub class: Class,
    /// The seed of its keys.
    pub secret: MeterSecret,
    /// How far from a boundary a sample may be and still stand for it.
    pub tolerance_ms: u64,
    /// An id of this boot, such as Linux's boot id. [Uptimes](crate::Sample::uptime_ms) can be compared only within one boot.
    ///
    /// With it, a process can restart inside an interval and still check that interval's length. Without it, the
    /// interval in which the meter is opened has no reading.
    pub boot: Option<u64>,
    /// How long a reading is kept. One without a receipt is kept for a day at least, and the last one always.
    pub keep_ms: u64,
    /// The most readings that are kept, at 25 bytes each in storage and some 130 in memory. The oldest give way.
    pub readings_max: usize,
    /// Whether it keeps each boundary's registers until it has made a statement of them. That takes up to 36 KB of
    /// storage, and one more write in each interval. Only samples are billed, and not readings that are posted.
    pub bills: bool,
    /// Whether its samples are multiplied by a transformer's ratio. Statements say so, since the display shows less.
    pub has_ratio: bool,
    /// Whether samples may be [repeats](crate::SampleNotes::is_repeat), or come at a pace that follows the load. When one
    /// confirms a reading would then show the load, so every reading leaves at a fixed moment instead. It needs `std`.
    pub has_repeats: bool,
    /// Whether the caller vouches for the samples' times, as for a recording's. Otherwise statements are marked from each
    /// boot until the operators confirm the clock. Readings need their word that they are not early in any case.
    pub vouches_for_clock: bool,
}

impl Config {
    /// Settings that suit a microcontroller. It keeps only readings that lack a receipt, and enough of those for an
    /// outage of eight hours.
    ///
    /// Keeping more would be of little use, since a reading that is over a minute old is rejected as late.
    pub fn new(meter: MeterId, class: Class, secret: MeterSecret) -> Self {
        Self {
            meter,
            class,
            secret,
            tolerance_ms: 30_000,
            boot: None,
            keep_ms: 0,
            readings_max: 32,
            bills: false,
            has_ratio: false,
            has_repeats: false,
            vouches_for_clock: false,
        }
    }
}
