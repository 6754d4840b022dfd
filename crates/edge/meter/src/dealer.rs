//! Turning a reading into a report.

use alloc::boxed::Box;
use alloc::vec::Vec;
use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, Pad};
use gridsum_crypto::{Dealing, Nonce, deal, hash, scalar_from_i64, schnorr};
use gridsum_protocol::committee::{Committee, CommitteeError, Terms};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::{Class, Enrolment};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, MeterId, Threshold, wire};
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// Makes one meter's reports for one committee. In secret sharing, the dealer is the party that splits the secret.
///
/// It keeps no state, and signs whatever it is given. It is the outbox that prevents a second reading for an interval.
pub struct Dealer {
    meter: MeterId,
    class: Class,
    secret: MeterSecret,
    signing: schnorr::SigningKey,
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
        let pads = keys.pads(&keyset, meter, &ExchangeSecret::from_seed(&secret.0));
        let signing = schnorr::SigningKey::from_seed(&secret.0);
        let ticket_keys = TicketKey::for_each_operator(threshold, &pads);
        Self { meter, class, secret, signing, epoch, keyset, threshold, pads, ticket_keys }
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

    /// The digest of the committee's keys that its reports are made for.
    pub fn keyset(&self) -> Hash {
        self.keyset
    }

    /// The key that it shares with each operator, in the order of the operators.
    pub fn ticket_keys(&self) -> &[TicketKey] {
        &self.ticket_keys
    }

    /// As [`Self::report`], with the tickets.
    pub fn parcel(&self, interval: Interval, wh: i64) -> Result<Parcel, OutOfRange> {
        Ok(Parcel::new(&self.report(interval, wh)?, &self.ticket_keys))
    }

    /// Deals, proves and signs a reading. The same reading always gives the same bytes.
    pub fn report(&self, interval: Interval, wh: i64) -> Result<Report, OutOfRange> {
        let out_of_range = OutOfRange { class: self.class };
        if !self.class.range().contains(&wh) {
            return Err(out_of_range);
        }
        let (header, dealing) = self.deal(interval, wh);
        let proof = header
            .range_statement(&self.keyset)
            .prove(
                (wh + self.class.shift()).cast_unsigned(),
                &dealing.opening.blinding,
                &self.seed("gridsum/1 proof seed", interval, wh),
            )
            .ok_or(out_of_range)?;
        Ok(self.sign(header, &proof).expect("the header and the proof were made for this class"))
    }

    /// The first step of [`Self::report`], with no check on the range.
    pub fn deal(&self, interval: Interval, wh: i64) -> (Header, Dealing) {
        let seed = self.seed("gridsum/1 nonce", interval, wh);
        let nonce: Nonce = core::array::from_fn(|i| seed[i]);
        let value = scalar_from_i64(wh) + scalar_from_i64(self.class.shift());
        let dealing = deal(self.threshold, &self.pads, interval, &nonce, value);
        let header = Header {
            epoch: self.epoch,
            meter: self.meter,
            interval,
            class: self.class,
            nonce,
            offset: dealing.offset.to_bytes(),
            commitments: dealing.commitments.clone(),
        };
        (header, dealing)
    }

    /// The last step of [`Self::report`].
    pub fn sign(&self, header: Header, proof: &[u8]) -> Result<Report, wire::DecodeError> {
        Report::sign(header, proof, &self.signing, &self.keyset)
    }

    /// Derives a report's secret randomness. It depends on the reading, so two different readings never share a mask.
    fn seed(&self, tag: &str, interval: Interval, wh: i64) -> Zeroizing<[u8; 32]> {
        let context = wire::encode(&(self.keyset, self.meter, self.class, interval));
        Zeroizing::new(hash(tag, &[&self.secret.0, &context, &wh.to_le_bytes()]).0)
    }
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

/// A reading that the meter's class does not allow. It is left out of the message, which may reach a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the reading is outside this meter's class, which allows {} to {} Wh", class.range().start(), class.range().end())]
pub struct OutOfRange {
    /// The meter's class.
    pub class: Class,
}
