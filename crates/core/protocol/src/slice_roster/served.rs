//! The shorter rows that a worker keeps while it serves a slice. They lack the exchange keys, which are two fifths of an
//! [`Enrolment`], and are needed only until the pads have been derived.

use super::{Row, SliceRoster};
use crate::MeterId;
use crate::roster::{Class, Enrolment};
use gridsum_crypto::Point;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

/// An [`Enrolment`] with a fingerprint in place of its exchange key.
#[derive(Clone, Copy, Debug)]
pub struct ServedMeter {
    /// Its number.
    pub meter: MeterId,
    /// What it may report.
    pub class: Class,
    /// Verifies its reports.
    pub signing_key: Point,
    /// Shows whether another roster gives it the same exchange key.
    pub exchange_fingerprint: KeyFingerprint,
}

const _: () = assert!(size_of::<ServedMeter>() == 48);

/// A hash of a key, short enough to fit into a row's padding. It means nothing outside this process.
///
/// The hash is keyed with a random secret. Otherwise the utility could enrol a meter with a key that collides with its real
/// one, and the meter would keep the wrong pads once the key was corrected. Without the secret, that works once in 2^56 tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyFingerprint([u8; 7]);

impl KeyFingerprint {
    fn of(key: &Point) -> Self {
        static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let [_, bytes @ ..] = SECRET.hash_one(key.0).to_le_bytes();
        Self(bytes)
    }
}

impl Row for ServedMeter {
    fn number(&self) -> MeterId {
        self.meter
    }
}

impl SliceRoster {
    /// Parts the exchange keys, by slot, from the rest, so that they can be dropped sooner.
    pub fn split_off_exchange_keys(self) -> (SliceRoster<ServedMeter>, Vec<Point>) {
        let Self { digest, districts, meters, slots, hasher } = self;
        let split = |&Enrolment { meter, class, signing_key, exchange_key }: &Enrolment| {
            let exchange_fingerprint = KeyFingerprint::of(&exchange_key);
            (ServedMeter { meter, class, signing_key, exchange_fingerprint }, exchange_key)
        };
        let (meters, exchange_keys) = meters.iter().map(split).unzip();
        (SliceRoster { digest, districts, meters, slots, hasher }, exchange_keys)
    }
}
