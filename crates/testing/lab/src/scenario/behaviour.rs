//! The `behaviour` column of `readings.csv`.

use crate::clock::{MS_MAX, Ms};
use anyhow::{Context, Result, bail, ensure};
use gridsum_protocol::{Operator, OperatorSet};
use std::fmt;
use std::str::FromStr;

/// What a meter does with a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Sends to all, and retries until it has a final answer.
    Ok,
    /// Sends once to these operators, then dies.
    Partial(OperatorSet),
    /// Reboots this many times, a second apart, and sends the same reading again each time.
    Repeat(u16),
    /// Signs a second reading, which goes first to these operators; then sends both to all.
    Conflict(OperatorSet, i64),
    /// This much later, signs a second reading and sends it to all.
    Amend(Ms, i64),
    /// Sends commitments that do not fit these operators' shares.
    BadShare(OperatorSet),
    /// Shares a reading outside its class, with a faked proof.
    OutOfRange,
    /// Is impersonated by someone who lacks its key.
    Forged,
}

impl Behaviour {
    /// The time between a meter's reboots.
    pub const REBOOT_MS: Ms = 1000;
    /// How long a meter with two readings keeps them apart before it sends both to all.
    pub const CONFLICT_MS: Ms = 200;

    /// How long after its first send it starts its last.
    pub fn last_send_ms(self) -> Ms {
        match self {
            Self::Repeat(times) => Ms::from(times) * Self::REBOOT_MS,
            Self::Conflict(..) => Self::CONFLICT_MS,
            Self::Amend(after_ms, _) => after_ms,
            _ => 0,
        }
    }

    /// The operators that it names.
    pub fn named(self) -> OperatorSet {
        match self {
            Self::Partial(set) | Self::Conflict(set, _) | Self::BadShare(set) => set,
            _ => OperatorSet::default(),
        }
    }

    /// The second reading that it signs.
    pub fn second_wh(self) -> Option<i64> {
        match self {
            Self::Conflict(_, wh) | Self::Amend(_, wh) => Some(wh),
            _ => None,
        }
    }
}

impl FromStr for Behaviour {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut words = text.splitn(3, ':');
        let wh = |text: &str| text.parse().with_context(|| format!("{text:?} is not a number of Wh"));
        Ok(match (words.next().unwrap_or_default(), words.next(), words.next()) {
            ("ok", None, None) => Self::Ok,
            ("partial", Some(set), None) => Self::Partial(operators(set)?),
            ("repeat", Some(times), None) => Self::Repeat(times.parse().context("bad number of reboots")?),
            ("conflict", Some(set), Some(other)) => Self::Conflict(operators(set)?, wh(other)?),
            ("amend", Some(after), Some(other)) => {
                let after_ms = milliseconds(after)?;
                ensure!(after_ms >= 0, "an amendment cannot come before its reading");
                Self::Amend(after_ms, wh(other)?)
            }
            ("bad-share", Some(set), None) => Self::BadShare(operators(set)?),
            ("out-of-range", None, None) => Self::OutOfRange,
            ("forged", None, None) => Self::Forged,
            _ => bail!(
                "expected ok, partial:135, repeat:N, conflict:135:WH, amend:MS:WH, bad-share:135, \
                 out-of-range or forged"
            ),
        })
    }
}

impl fmt::Display for Behaviour {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Ok => write!(f, "ok"),
            Self::Partial(set) => write!(f, "partial:{}", digits(set)),
            Self::Repeat(times) => write!(f, "repeat:{times}"),
            Self::Conflict(set, wh) => write!(f, "conflict:{}:{wh}", digits(set)),
            Self::Amend(after_ms, wh) => write!(f, "amend:{after_ms}:{wh}"),
            Self::BadShare(set) => write!(f, "bad-share:{}", digits(set)),
            Self::OutOfRange => write!(f, "out-of-range"),
            Self::Forged => write!(f, "forged"),
        }
    }
}

/// Writes a set of operators as in `12457`. Operator 10 is `a`.
pub fn digits(set: OperatorSet) -> String {
    set.iter().filter_map(|operator| char::from_digit(operator.0.into(), 16)).collect()
}

/// Reads a time in milliseconds, rounding up so that nothing is sent early.
pub(super) fn milliseconds(text: &str) -> Result<Ms> {
    let ms = text.parse::<f64>().ok().filter(|ms| ms.abs() <= MS_MAX as f64);
    Ok(ms.with_context(|| format!("{text:?} is not a time in milliseconds"))?.ceil() as Ms)
}

fn operators(text: &str) -> Result<OperatorSet> {
    let operator = |digit: char| {
        let number = digit.to_digit(16).filter(|&number| number > 0);
        Ok(Operator(number.with_context(|| format!("{digit:?} is not an aggregator's number"))? as u8))
    };
    text.chars().map(operator).collect()
}
