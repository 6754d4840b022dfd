//! Telegrams from a meter's P1 port: DSMR 2.2 to 5, and its relatives across Europe.
//!
//! They all share the line format of IEC 62056-21, and differ in which lines they send. So this reads the few lines
//! that matter by their OBIS codes, and leaves the rest alone.

mod checksum;
mod foreign;
mod framer;
mod lines;
mod power;
mod registers;
#[cfg(test)]
mod tests;

pub use framer::Framer;

use checksum::Algorithm;
use jiff::civil::DateTime;
use lines::Line;
use registers::Registers;

/// Only the generations that always send a checksum send these.
const VERSION_CODES: [&str; 2] = ["0.2.8", "96.1.4"];

/// What a telegram says of the electricity meter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Telegram {
    /// The first line, which names the maker and the model.
    pub model: String,
    /// The serial number as the meter writes it, and any other id that it gives.
    pub serial: Option<String>,
    /// The meter's clock, if it sends it.
    pub time: Option<LocalTime>,
    /// All the energy ever taken from the grid, in whole Wh.
    pub import_wh: u64,
    /// All the energy ever fed into the grid, in whole Wh.
    pub export_wh: u64,
    /// The net power, in whole W, if it says. It is negative during export, if the meter counts that.
    pub power_w: Option<i64>,
    /// Whether it came with a checksum. Old meters send none.
    pub checked: bool,
    /// The meter sends no more often than this: every 10 s in DSMR 2.2 to 4, and perhaps every second otherwise.
    pub period_ms: u64,
    /// Whether it says that its breaker is open, so that the home has no supply.
    pub is_switched_off: bool,
    /// How many power failures it has counted, and how many long ones, if it says.
    pub power_failures: [Option<u64>; 2],
}

impl Telegram {
    /// Reads one telegram, from its `/` to the end of its `!` line.
    pub fn parse(bytes: &[u8]) -> Result<Self, Unusable> {
        Self::parse_after(bytes, &mut None)
    }

    fn parse_after(bytes: &[u8], last: &mut Option<Algorithm>) -> Result<Self, Unusable> {
        let end = bytes.iter().rposition(|&byte| byte == b'!').ok_or(Unusable::CutShort)?;
        let (body, trailer) = bytes.split_at(end + 1);
        let checked = checksum::verify(body, trailer.trim_ascii(), last)?;
        let text = String::from_utf8_lossy(&body[..end]);
        let mut lines = text.split(['\r', '\n']);
        let model = lines.next().and_then(|line| line.strip_prefix('/')).ok_or(Unusable::NoTelegram)?;

        let lines = Line::all(lines)?;
        let value = |code: &str| lines.iter().find(|line| line.code == code).map(|line| line.value);
        if !checked && VERSION_CODES.into_iter().any(|code| value(code).is_some()) {
            return Err(Unusable::NoChecksum);
        }
        let (import, export) = (Registers::gather(&lines, "1.8.")?, Registers::gather(&lines, "2.8.")?);
        if !checked && import.tariffs().zip(export.tariffs()).is_some_and(|(a, b)| a != b) {
            return Err(Unusable::MissingTariff);
        }
        let is_before_dsmr_5 = match value("0.2.8") {
            Some(version) => version.starts_with('4'),
            None => !checked && value("96.1.1").is_some(),
        };
        let number = |code| value(code).and_then(|text| text.parse::<u64>().ok());
        // A meter that cannot run backwards has no such register, though it may show the power that it does not count.
        let export_wh = export.total_wh()?;
        Ok(Self {
            model: model.trim().into(),
            serial: lines::serial(&lines),
            time: value("1.0.0").and_then(LocalTime::parse),
            import_wh: import.total_wh()?.ok_or(Unusable::NoImport)?,
            export_wh: export_wh.unwrap_or(0),
            power_w: power::net_w(value).map(|watts| if export_wh.is_some() { watts } else { watts.max(0) }),
            checked,
            period_ms: if is_before_dsmr_5 { 10_000 } else { 1000 },
            is_switched_off: lines::is_switched_off(&lines)?,
            power_failures: ["96.7.21", "96.7.9"].map(number),
        })
    }
}

/// A meter's clock: the local time, and whether summer time is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalTime {
    /// What a clock on the wall shows.
    pub wall: DateTime,
    /// Tells the two passes of the repeated hour in autumn apart.
    pub summer: bool,
}

impl LocalTime {
    /// Reads `YYMMDDhhmmssX`. A time without its `S` or `W` is ambiguous, and so counts as none.
    fn parse(text: &str) -> Option<Self> {
        let (digits, season) = text.split_at_checked(12)?;
        let wall = DateTime::strptime("%Y%m%d%H%M%S", format!("20{digits}")).ok()?;
        matches!(season, "S" | "W").then_some(Self { wall, summer: season == "S" })
    }

    /// The instant, in a place whose winter time is this many hours ahead of UTC.
    pub fn instant(&self, winter_offset_hours: i8) -> Option<jiff::Timestamp> {
        let offset =
            jiff::tz::Offset::from_hours(winter_offset_hours.checked_add(self.summer.into())?).ok()?;
        offset.to_timestamp(self.wall).ok()
    }
}

/// Why a telegram cannot be used. No message holds a register's value, since messages reach logs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    /// Nothing starts like one.
    #[error(
        "there is no telegram here: one starts with a line like /ISk5; check the baud rate and the cable, or the topic"
    )]
    NoTelegram,
    /// A live input has had nothing else for a while.
    #[error("data comes, but holds no telegram: {0}")]
    Only(Box<Self>),
    /// A DLMS frame.
    #[error("this is an encrypted frame; decrypt it first, with the key from the grid operator")]
    Encrypted,
    /// HDLC or SML, or noise.
    #[error(
        "this is binary data, and telegrams are text; HDLC, DLMS and SML frames are not read, so have a dongle \
         decode them, or check the baud rate"
    )]
    Binary,
    /// A dongle's own format.
    #[error("this is JSON; set the dongle to send raw telegrams, and by MQTT name the topic that has them")]
    Json,
    /// It starts, but does not end.
    #[error("the telegram is cut short: its last line, which starts with !, is missing")]
    CutShort,
    /// It came in 7E1, and was damaged on the way.
    #[error("a byte of a telegram has the wrong parity; check the cable")]
    Parity,
    /// Damaged on the way.
    #[error("the checksum is wrong: the telegram says {stated:?}, but its content gives {computed:04X}")]
    Checksum {
        /// What follows the `!`.
        stated: String,
        /// The CRC of what came before.
        computed: u16,
    },
    /// The checksum was lost.
    #[error("the checksum is missing, though a meter of this version always sends one")]
    NoChecksum,
    /// Not an electricity meter's.
    #[error("there is no import register (1-0:1.8.x)")]
    NoImport,
    /// A sum of the rest would be too low.
    #[error("the register of one tariff is missing")]
    MissingTariff,
    /// Not an amount of energy.
    #[error("register {0} does not hold a number with a unit of Wh, kWh or MWh")]
    Value(String),
    /// Present and past figures cannot be told apart.
    #[error("the figures of the last billing period (98.1.0) have no closing bracket, and hide a register")]
    OpenBlock,
    /// It may mean that the home has no supply.
    #[error("the breaker's state {0:?} is not known, so it is taken to be open")]
    Breaker(String),
    /// Perhaps two telegrams run together.
    #[error("register {0} appears twice")]
    Twice(String),
}
