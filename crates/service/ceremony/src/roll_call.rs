//! How operators confirm by voice that they have the same plan.
//!
//! The plan's fingerprint cannot simply be cut short: the utility writes the plans, and would search for two that
//! share the short form. So the codes also depend on a nonce from each operator. Its card commits to the nonce, and it
//! reveals it only once it has fixed its plan. The utility must then choose plans before it can know their codes, and has
//! one blind guess. This is a short authenticated string (Vaudenay, CRYPTO 2005), as in ZRTP and Bluetooth pairing.
//!
//! Each operator has a code of its own, is shown only that, and types in those of the others. So nobody can confirm by
//! copying from the screen, and a seat whose operator is not on the call cannot be confirmed at all.

use crate::{Card, CeremonyError, Fault, Plan, Round};
use gridsum_protocol::{Hash, Operator, wire};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// A false card gets past a roll call once in this many.
const CODES: u64 = 10_000_000;

/// A plan, and the nonces that its cards commit to.
#[derive(Clone, Copy, Debug)]
pub struct RollCall(Hash);

impl RollCall {
    /// Takes one nonce for each card that has a commitment, in order.
    pub fn new(plan: &Plan, nonces: &[Nonce]) -> Result<Self, CeremonyError> {
        let (mut nonces, mut opened) = (nonces.iter(), Vec::new());
        for author in Round::Nonces.authors(plan) {
            let nonce = nonces.next().filter(|nonce| nonce.opens(&plan.cards[author.index()]));
            opened.push(nonce.ok_or_else(|| plan.blame(author, Fault::Forged("nonce")))?.nonce);
        }
        Ok(Self(wire::digest("gridsum/1 ceremony roll call", &(plan.fingerprint(), opened))))
    }

    /// What this operator reads aloud.
    pub fn code(&self, operator: Operator) -> Code {
        let [a, b, c, d, e, f, g, h, ..] = wire::digest("gridsum/1 ceremony code", &(self.0, operator)).0;
        Code(u64::from_le_bytes([a, b, c, d, e, f, g, h]) % CODES)
    }
}

/// One operator's share of the randomness in the codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nonce {
    pub(crate) nonce: Hash,
}

impl Nonce {
    pub(crate) fn commitment(&self) -> Hash {
        wire::digest("gridsum/1 ceremony commitment", &self.nonce)
    }

    pub(crate) fn opens(&self, card: &Card) -> bool {
        card.commitment == Some(self.commitment())
    }
}

/// Seven digits, and two that check them (ISO 7064 MOD 97-10, as in an IBAN).
///
/// The check tells a slip of the ear from another plan. Without it operators would learn to shrug at the alarm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code(u64);

impl Code {
    fn digits(self) -> String {
        format!("{:07}{:02}", self.0, 98 - self.0 * 100 % 97)
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = self.digits();
        write!(f, "{} {} {}", &digits[..3], &digits[3..6], &digits[6..])
    }
}

impl FromStr for Code {
    type Err = Misheard;

    fn from_str(text: &str) -> Result<Self, Misheard> {
        let digits = text.replace(|c: char| c.is_whitespace() || c == '-', "");
        let code = digits.parse::<u64>().map(|number| Self(number / 100 % CODES));
        code.ok().filter(|code| code.digits() == digits).ok_or(Misheard)
    }
}

/// Digits that are nobody's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a digit is wrong or missing")]
pub struct Misheard;
