//! A statement: all that the utility learns of one household's energy in one period.

use super::{BANDS_MAX, Calendar, OfficeKeys, Stay};
use crate::keys::Signature;
use crate::{Hash, MeterId, wire};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::{Point, schnorr, seal};
use serde::{Deserialize, Serialize};

const SIGN_TAG: &str = "gridsum/1 meter statement";
pub(super) const SEAL_TAG: &str = "gridsum/1 sealed statement";
/// A signed statement in which every band has figures of its own.
const SIGNED_BYTES: usize = 8 + 32 + 2 + 2 * (4 + BANDS_MAX * 10) + (4 + BANDS_MAX * 2) + 2 + 4 + 64;
/// A packed figure has its bands, and the five bytes that [`Figure::KWH_MAX`] needs.
const PACKED_FIGURE_BYTES: usize = 7;
/// The same statement, packed: without its figures, and then a count and the packed figures of each register.
const PACKED_BYTES: usize = SIGNED_BYTES + 2 - 2 * BANDS_MAX * (10 - PACKED_FIGURE_BYTES);

/// [`Statement::over_class`] travels in this bit of [`Statement::unmetered`].
const OVER_CLASS_BIT: u16 = 1 << 15;
/// That count's own top bit, which only a month of minutes needs, travels in this one of [`Statement::carried`].
const UNMETERED_BIT: u32 = 1 << 31;
/// [`Statement::falls`] travels in the two bits below that.
const FALL_NOW_BIT: u32 = 1 << 30;
const FALL_BEFORE_BIT: u32 = 1 << 29;
/// And [`Statement::has_ratio`] in the next.
const RATIO_BIT: u32 = 1 << 28;

/// What a meter's registers moved during one stay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// Whose it is.
    #[serde(with = "wire::decimal")]
    pub meter: MeterId,
    /// The digest of the calendar.
    pub calendar: Hash,
    /// The days that it covers.
    pub stay: Stay,
    /// What the home took. Each band is in exactly one figure, unless there are none: see [`Self::is_blank`].
    pub import: Vec<Figure>,
    /// What the home fed in, likewise. Its bands may be merged differently.
    pub export: Vec<Figure>,
    /// For each band, how many of its intervals lay in a gap between samples, whose energy was spread evenly.
    pub spread: Vec<u16>,
    /// How many intervals the meter knows nothing of, as before it was fitted. Their energy is in no figure.
    pub unmetered: u16,
    /// Whether some interval's energy was beyond the meter's class, and so is in no total. It says neither when nor how often.
    #[serde(default)]
    pub over_class: bool,
    /// How many metered intervals the blank stays just before this one had. Their energy is in this one's figures,
    /// spread evenly. If this one is blank too, it is carried further.
    #[serde(default)]
    pub carried: u32,
    /// Whether the meter watches for a register's return from a fall.
    #[serde(default, skip_serializing_if = "OpenFalls::are_none")]
    pub falls: OpenFalls,
    /// Whether the meter multiplies its registers by a transformer's ratio, so that its display shows less.
    #[serde(default, skip_serializing_if = "core::ops::Not::not")]
    pub has_ratio: bool,
}

/// Whether a register has fallen and not come back. Its return would be no energy, and only a meter that remembers the
/// fall can tell. If one statement says `now` and the next lacks `at_last_statement`, the meter has forgotten it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFalls {
    /// Whether the meter knows that its last statement said so.
    pub at_last_statement: bool,
    /// Whether that was so when this statement was made.
    pub now: bool,
}

impl OpenFalls {
    fn are_none(&self) -> bool {
        *self == Self::default()
    }
}

impl Statement {
    /// Whether the meter timed so little of the stay that its figures would be those of a few days, or of a reading.
    pub fn is_blank(&self) -> bool {
        self.import.is_empty()
    }

    /// Whether it has the shape that a meter gives a statement under this calendar, which must be the one it names.
    pub fn fits(&self, calendar: &Calendar) -> bool {
        let all = (1u32 << calendar.names.len().min(BANDS_MAX)) - 1;
        let covers = |figures: &[Figure]| {
            let add = |seen: u32, figure: &Figure| {
                let bands = u32::from(figure.bands);
                (bands != 0 && seen & bands == 0 && figure.kwh <= Figure::KWH_MAX).then_some(seen | bands)
            };
            figures.iter().try_fold(0, add) == Some(if self.is_blank() { 0 } else { all })
        };
        let intervals = calendar.intervals(self.stay);
        let unsampled: u64 = self.spread.iter().chain([&self.unmetered]).map(|&count| u64::from(count)).sum();
        calendar.allows(self.stay)
            && covers(&self.import)
            && covers(&self.export)
            && self.spread.len() == calendar.names.len()
            && unsampled <= intervals.end - intervals.start
    }

    /// Signs it with the key that signs the meter's reports. The same statement gives the same bytes.
    pub fn sign(self, key: &schnorr::SigningKey) -> SignedStatement {
        SignedStatement { signature: Signature(key.sign(&self.calendar, &self.digest())), statement: self }
    }

    fn digest(&self) -> Hash {
        wire::digest(SIGN_TAG, self)
    }
}

impl BorshSerialize for Statement {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            meter,
            calendar,
            stay,
            import,
            export,
            spread,
            unmetered,
            over_class,
            carried,
            falls,
            has_ratio,
        } = self;
        let last = unmetered & !OVER_CLASS_BIT | if *over_class { OVER_CLASS_BIT } else { 0 };
        let carried = carried | u32::from(unmetered & OVER_CLASS_BIT) << u16::BITS;
        let carried = carried
            | (u32::from(falls.now) * FALL_NOW_BIT)
            | (u32::from(falls.at_last_statement) * FALL_BEFORE_BIT)
            | (u32::from(*has_ratio) * RATIO_BIT);
        BorshSerialize::serialize(&(meter, calendar, stay, import, export, spread, last, carried), writer)
    }
}

impl BorshDeserialize for Statement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (meter, calendar, stay) = BorshDeserialize::deserialize_reader(reader)?;
        let (import, export, spread) =
            (wire::read_list(reader)?, wire::read_list(reader)?, wire::read_list(reader)?);
        let (last, carried) = <(u16, u32)>::deserialize_reader(reader)?;
        let unmetered = last & !OVER_CLASS_BIT | ((carried & UNMETERED_BIT) >> u16::BITS) as u16;
        let falls =
            OpenFalls { at_last_statement: carried & FALL_BEFORE_BIT != 0, now: carried & FALL_NOW_BIT != 0 };
        let (over_class, has_ratio) = (last & OVER_CLASS_BIT != 0, carried & RATIO_BIT != 0);
        let carried = carried % RATIO_BIT;
        Ok(Self {
            meter,
            calendar,
            stay,
            import,
            export,
            spread,
            unmetered,
            over_class,
            carried,
            falls,
            has_ratio,
        })
    }
}

/// The energy through one register in one band, or in several that were merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Figure {
    /// Bit `b` is set if it includes band `b`.
    pub bands: u16,
    /// Rounded to the nearest, and halves up.
    pub kwh: u64,
}

impl Figure {
    /// Far more than any class of meter can move in a period. In Wh, it fits a signed 64-bit number 90,000 times.
    pub const KWH_MAX: u64 = 100_000_000_000;

    /// The bands that it includes, in rising order.
    pub fn bands(self) -> impl Iterator<Item = usize> + Clone {
        (0..BANDS_MAX).filter(move |band| self.bands >> band & 1 == 1)
    }
}

/// A statement with its meter's signature, which is still to be checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedStatement {
    /// What was signed.
    pub statement: Statement,
    /// A [`schnorr`] signature, with the calendar's digest in the place of a keyset.
    pub signature: Signature,
}

impl SignedStatement {
    /// Whether the meter with this signing key signed it.
    pub fn verify(&self, key: Point) -> bool {
        self.claim(key).verify(&self.statement.calendar)
    }

    /// The same for a stored statement, which may have been signed before statements ended with `carried`.
    ///
    /// An encoding shows where it ends, so that shorter message is no other statement's.
    #[cfg(feature = "std")]
    pub fn verify_stored(&self, key: Point) -> bool {
        let bytes = wire::encode(&self.statement);
        let early = bytes.strip_suffix(&0u32.to_le_bytes()).map(|it| gridsum_crypto::hash(SIGN_TAG, &[it]));
        let holds = |digest| schnorr::Claim { digest, ..self.claim(key) }.verify(&self.statement.calendar);
        self.verify(key) || early.is_some_and(holds)
    }

    /// For [`schnorr::verify_all`], which checks many statements under one calendar at once.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.statement.digest(), signature: self.signature.0 }
    }

    /// Seals it, given the meter's exchange key. The same statement gives the same bytes.
    ///
    /// Returns `None` if the office's key is unusable, or the statement has too many figures.
    pub fn seal(&self, sender: &ExchangeSecret, office: &OfficeKeys) -> Option<Sealed> {
        Sealed::new(wire::encode(self), SIGNED_BYTES, sender, office)
    }

    /// The same in [`Sealed::PACKED_BYTES`], which fit in a shorter datagram than a report's.
    pub fn seal_packed(mut self, sender: &ExchangeSecret, office: &OfficeKeys) -> Option<Sealed> {
        let registers =
            [core::mem::take(&mut self.statement.import), core::mem::take(&mut self.statement.export)];
        let mut message = wire::encode(&self);
        for figures in &registers {
            message.push(figures.len() as u8);
            for figure in figures {
                message.extend_from_slice(&figure.bands.to_le_bytes());
                message.extend_from_slice(&figure.kwh.to_le_bytes()[..PACKED_FIGURE_BYTES - 2]);
            }
        }
        Sealed::new(message, PACKED_BYTES, sender, office)
    }

    /// Reads what either has sealed.
    pub(super) fn read(mut message: &[u8]) -> Option<Self> {
        let is_packed = message.len() == PACKED_BYTES;
        let mut signed: Self = wire::take(&mut message).ok()?;
        for figures in
            [&mut signed.statement.import, &mut signed.statement.export].into_iter().filter(|_| is_packed)
        {
            for _ in 0..wire::take::<u8>(&mut message).ok()? {
                let (bands, low, high): (u16, u32, u8) = wire::take(&mut message).ok()?;
                figures.push(Figure { bands, kwh: u64::from(high) << 32 | u64::from(low) });
            }
        }
        Some(signed)
    }
}

/// A statement that only the office can read. All of one form are equally long, so none shows which bands were merged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealed(pub Vec<u8>);

/// A request's tag says how long it is.
impl BorshSerialize for Sealed {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl Sealed {
    /// The usual length.
    pub const BYTES: usize = SIGNED_BYTES + seal::OVERHEAD_BYTES;
    /// The length of one that is packed.
    pub const PACKED_BYTES: usize = PACKED_BYTES + seal::OVERHEAD_BYTES;

    fn new(
        mut message: Vec<u8>,
        length: usize,
        sender: &ExchangeSecret,
        office: &OfficeKeys,
    ) -> Option<Self> {
        (message.len() <= length).then(|| message.resize(length, 0))?;
        seal::seal(SEAL_TAG, sender, &office.sealing, &message).map(Self)
    }

    /// What a receipt signs. A signature on the figures themselves would let a gateway test guesses at them.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 statement receipt", self)
    }
}

/// The office's word that a statement is on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt(pub Signature);

impl Receipt {
    /// Whether this office gave it for this statement.
    pub fn verify(&self, sealed: &Sealed, office: &OfficeKeys) -> bool {
        office.signing.verify(&sealed.digest(), &self.0)
    }
}
