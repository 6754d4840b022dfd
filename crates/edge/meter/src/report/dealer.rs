//! Turning a reading into a report.

use crate::Error;
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::hint::black_box;
use gridsum_crypto::dealing::{Draft, MeterKeys, Prover};
use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, Pad};
use gridsum_crypto::{hash, schnorr};
use gridsum_protocol::committee::{Committee, CommitteeError, Terms};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::{Class, Enrolment};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, MeterId, Threshold};
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// Makes one meter's reports for one committee. In secret sharing, the dealer is the party that splits the secret.
///
/// It keeps no state, and signs whatever it is given. It is the outbox that prevents a second reading for an interval.
pub struct Dealer {
    meter: MeterId,
    class: Class,
    secret: MeterSecret,
    signing: schnorr::SigningKey,
    keys: MeterKeys,
    epoch: u32,
    keyset: Hash,
    threshold: Threshold,
    pads: Vec<Pad>,
    ticket_keys: Box<[TicketKey]>,
}

impl Dealer {
    /// Derives the meter's pads for this committee.
    pub fn new(meter: MeterId, class: Class, secret: MeterSecret, recipient: &Recipient) -> Self {
        let Recipient { epoch, keyset, threshold, ref keys } = *recipient;
        let exchange = ExchangeSecret::from_seed(&secret.0);
        let pads = keys.pads(&keyset, meter, &exchange);
        let signing = schnorr::SigningKey::from_seed(&secret.0);
        let ticket_keys = TicketKey::for_each_operator(threshold, &pads);
        let keys = MeterKeys { signing: signing.public(), exchange: exchange.public() };
        Self { meter, class, secret, signing, keys, epoch, keyset, threshold, pads, ticket_keys }
    }

    /// Does what [`Self::new`] does, for a caller that has only one meter and so no [`Recipient`] to share.
    pub fn alone(
        meter: MeterId,
        class: Class,
        secret: MeterSecret,
        committee: &Committee,
    ) -> Result<Self, CommitteeError> {
        let terms = committee.terms();
        let (threshold, keys) = (committee.threshold(), terms.prepare_coalition_keys()?);
        let recipient = Recipient { epoch: terms.epoch, keyset: committee.keyset(), threshold, keys };
        Ok(Self::new(meter, class, secret, &recipient))
    }

    /// Returns a dealer whose pads have come out twice. One wrong step can leave a pad that others can guess.
    pub(crate) fn checked(make: &mut dyn FnMut() -> Result<Self, Error>) -> Result<Self, Error> {
        let pads = make()?.pads;
        make().and_then(|dealer| if dealer.pads == pads { Ok(dealer) } else { Err(Error::Glitch) })
    }

    /// The digest of the committee's keys that its reports are made for.
    pub fn keyset(&self) -> Hash {
        self.keyset
    }

    /// The key that it shares with each operator, in the order of the operators.
    pub fn ticket_keys(&self) -> &[TicketKey] {
        &self.ticket_keys
    }

    /// As [`Self::report`], with the tickets.
    pub fn parcel(&self, interval: Interval, wh: i64) -> Result<Parcel, Refusal> {
        Ok(Parcel::new(&self.report(interval, wh)?, &self.ticket_keys))
    }

    /// Deals, proves and signs a reading. The same reading always gives the same bytes.
    ///
    /// One wrong step can put a mask or the signing key into a report. So it is made twice, and released only if both agree.
    pub fn report(&self, interval: Interval, wh: i64) -> Result<Report, Refusal> {
        let bytes = twice(&mut || black_box(self).report_once(black_box(interval), black_box(wh)))?;
        Report::decode(bytes.into()).or(Err(Refusal::Glitch))
    }

    #[inline(never)]
    fn report_once(&self, interval: Interval, wh: i64) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        let (header, width) = (self.header(interval), self.class.width());
        let value = wh.wrapping_add(self.class.shift()).cast_unsigned();
        if value >> width.bits() != 0 {
            return Err(Refusal::OutOfRange(self.class));
        }
        // Both runs share the keys. Signing one report again under a damaged public key would give the secret away.
        if self.signing.public() != self.keys.signing {
            return Err(Refusal::Glitch);
        }
        let draft = self.prover().deal(&header.to_bytes(), width, value as u32).ok_or(Refusal::Glitch)?;
        Ok(self.sign(&header, draft))
    }

    /// The header of its report for an interval.
    pub fn header(&self, interval: Interval) -> Header {
        Header { epoch: self.epoch, meter: self.meter, interval, class: self.class }
    }

    /// Takes the first steps of [`Self::report`], with none of its safeguards. It is for tests that play a hacked meter.
    pub fn prover(&self) -> Prover<'_> {
        let Self { threshold, keyset, keys, secret, pads, .. } = self;
        Prover { threshold: *threshold, keyset, keys, seed: &secret.0, pads }
    }

    /// Takes the last step, likewise.
    pub fn sign(&self, header: &Header, draft: Draft<'_>) -> Zeroizing<Vec<u8>> {
        Report::sign(header, draft, &self.signing, &self.keyset)
    }
}

/// Returns bytes that come out twice. Where two differ is secret, so all of them are compared.
fn twice(make: &mut dyn FnMut() -> Result<Zeroizing<Vec<u8>>, Refusal>) -> Result<Vec<u8>, Refusal> {
    let (mut first, second) = (make()?, make()?);
    let difference = first.iter().zip(second.iter()).fold(0, |bits, (a, b)| black_box(bits | a ^ b));
    let agree = difference == 0 && first.len() == second.len();
    agree.then(|| core::mem::take(&mut *first)).ok_or(Refusal::Glitch)
}

/// A committee's public keys, prepared once for any number of meters.
pub struct Recipient {
    epoch: u32,
    keyset: Hash,
    threshold: Threshold,
    keys: CoalitionKeys,
}

impl Recipient {
    /// Prepares the keys in `terms`, which the caller has taken from a verified committee file.
    pub fn new(terms: &Terms) -> Result<Self, CommitteeError> {
        let threshold = terms.check()?;
        Ok(Self {
            epoch: terms.epoch,
            keyset: terms.keyset(),
            threshold,
            keys: terms.prepare_coalition_keys()?,
        })
    }
}

/// The seed of all of a meter's keys.
#[derive(Clone, ZeroizeOnDrop, serde::Serialize, serde::Deserialize)]
pub struct MeterSecret(#[serde(with = "hex")] [u8; 32]);

impl MeterSecret {
    /// Makes a new secret.
    pub fn random(rng: &mut impl rand_core::CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Reads what [`Self::as_bytes`] gave.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self(seed)
    }

    /// The secret itself, for a key file.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Where in the committee's window this meter sends: see [`gridsum_protocol::schedule::Schedule::send_time`].
    ///
    /// It comes from the secret, so it outlasts reboots and epochs, and has nothing to do with the neighbours'.
    pub fn phase(&self) -> u32 {
        let bytes = hash("gridsum/1 send phase", &[&self.0]).0;
        u32::from_le_bytes(core::array::from_fn(|index| bytes[index]))
    }

    /// What the utility puts in the roster.
    pub fn enrolment(&self, meter: MeterId, class: Class) -> Enrolment {
        let signing_key = schnorr::SigningKey::from_seed(&self.0).public();
        Enrolment { meter, class, signing_key, exchange_key: ExchangeSecret::from_seed(&self.0).public() }
    }
}

impl core::fmt::Debug for MeterSecret {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        f.write_str("MeterSecret(..)")
    }
}

/// Why no report was made. The reading is left out of the message, which may reach a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The meter's class does not allow the reading.
    #[error("the reading is outside this meter's class, which allows {} to {} Wh", .0.range().start(), .0.range().end())]
    OutOfRange(Class),
    /// The meter's check of its own work failed.
    #[error("the processor or the memory made a mistake in a report; replace the device if this recurs")]
    Glitch,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Trap 4 of `docs/cryptography.md`.
    #[test]
    fn a_glitch_in_any_byte_of_either_run_releases_no_report() {
        let release = |runs: [Vec<u8>; 2]| {
            let mut runs = runs.into_iter();
            twice(&mut || Ok(runs.next().unwrap().into()))
        };
        let report = alloc::vec![7; 342];
        for (run, place) in (0..2).flat_map(|run| (0..report.len()).map(move |place| (run, place))) {
            let mut runs = [report.clone(), report.clone()];
            runs[run][place] ^= 1;
            assert_eq!(release(runs), Err(Refusal::Glitch));
        }
        assert_eq!(release([report.clone(), report.clone()]), Ok(report));
    }

    fn dealer() -> Dealer {
        let (threshold, key) = (Threshold::new(4).unwrap(), ExchangeSecret::from_seed(&[1; 32]).public());
        let keys = CoalitionKeys::new(threshold.coalitions().map(|set| (set, key))).unwrap();
        let recipient = Recipient { epoch: 0, keyset: Hash::default(), threshold, keys };
        Dealer::new(7, Class::Household, MeterSecret([2; 32]), &recipient)
    }

    #[test]
    fn a_glitch_in_any_pad_of_either_derivation_gives_no_dealer() {
        let derive = |runs: [Dealer; 2]| {
            let mut runs = runs.into_iter();
            Dealer::checked(&mut || Ok(runs.next().unwrap())).err()
        };
        for (run, pad) in (0..2).flat_map(|run| (0..dealer().pads.len()).map(move |pad| (run, pad))) {
            let mut runs = [dealer(), dealer()];
            runs[run].pads[pad] = Pad([0; 16]);
            assert_eq!(derive(runs), Some(Error::Glitch));
        }
        assert_eq!(derive([dealer(), dealer()]), None);
    }

    /// Under the label of one copy and the signature of the other, two tries would give the signing key away.
    #[test]
    fn nothing_is_signed_once_the_two_copies_of_the_public_key_differ() {
        let mut dealer = dealer();
        assert!(dealer.report(0, 420).is_ok());
        dealer.keys.signing.0[5] ^= 8;
        assert_eq!(dealer.report(0, 420).err(), Some(Refusal::Glitch));
    }
}
