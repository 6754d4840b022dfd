//! Statements: what the utility learns for a bill. The meter is the guard, whoever has signed what it is shown.
//!
//! It keeps the registers of each boundary in its `profile`. Once a period is over, an [`BillingSession`] brings the calendar,
//! and [`Meter::answer`] makes a `statement_builder` for each stay. It answers for each interval once, and then forgets it.

mod profile;
mod session;
mod statement_builder;

pub(crate) use profile::{Profile, ProfilePoint};
pub use session::{BillingError, BillingSession};

use crate::storage::Found;
use crate::{Error, Meter, Record, Storage};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::schnorr::SigningKey;
use gridsum_protocol::billing::{
    Calendar, CalendarError, OfficeKeys, Receipt, Sealed, SignedCalendar, Statement,
};
use gridsum_protocol::{Interval, UnixMs};
use profile::Cursor;
use serde::{Deserialize, Serialize};
use statement_builder::StatementBuilder;

/// Room for the five stays that one period can have, and one from before.
const ANSWERS_MAX: usize = 6;
/// A meter starts a billing session once in so many intervals. That spreads a period's statements over an hour.
const SESSION_INTERVALS: u64 = 4;
/// However fast a rehearsal runs, billing sessions are a second apart.
const INTERVAL_MS_MIN: u64 = 250;

/// A statement that the meter has made, and may send.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct IssuedStatement {
    /// What it says.
    pub statement: Statement,
    /// The interval after its last.
    pub until: Interval,
    /// Whom it is for.
    pub office: OfficeKeys,
    /// Until there is one, the statement is sent again.
    pub receipt: Option<Receipt>,
}

/// What [`Record::Statements`] holds.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct IssuedStatements {
    answers: Vec<IssuedStatement>,
    /// Where the last of them left the profile, which keeps the second copy.
    cursor: Cursor,
}

impl<S: Storage> Meter<S> {
    /// Makes the statements for a period, cut into stays at the start of these days. They are stored on return.
    ///
    /// Asked again about the same calendar, it sends what it made the first time, whatever the moves are now.
    pub fn answer(&mut self, now: UnixMs, signed: &SignedCalendar, moves: &[u8]) -> Result<(), Declined> {
        self.verify_calendar(now, signed)?;
        self.answer_verified(now, &signed.calendar, moves)
    }

    /// Its last few statements, oldest first.
    ///
    /// None is given out before a second record says that its intervals are spent, so that losing one loses no guard.
    pub fn answers(&mut self) -> Result<Vec<IssuedStatement>, Error> {
        Ok(self.answered()?.answers)
    }

    /// One of [`Self::answers`] as it travels. It is the same bytes each time.
    pub fn seal(&self, answer: &IssuedStatement) -> Option<Sealed> {
        let seed = self.config.secret.as_bytes();
        answer
            .statement
            .clone()
            .sign(&SigningKey::from_seed(seed))
            .seal(&self.exchange_secret(), &answer.office)
    }

    /// When to go on the next [`BillingSession`]. Each meter has its own moment, in the middle half of an interval.
    ///
    /// That keeps billing sessions out of the readings' way, on the network and in a processor that takes seconds to answer.
    pub fn next_billing_session(&self, now: UnixMs) -> UnixMs {
        let (schedule, phase) = (self.schedule(), u64::from(self.config.secret.phase()));
        let interval_ms = schedule.interval_ms.max(INTERVAL_MS_MIN);
        let offset_ms = interval_ms / 4 + phase / SESSION_INTERVALS % (interval_ms / 2);
        let own_ms = schedule.close(phase % SESSION_INTERVALS).saturating_add(offset_ms);
        let period_ms = interval_ms.saturating_mul(SESSION_INTERVALS);
        now.saturating_add(period_ms - now.saturating_add(period_ms - own_ms % period_ms) % period_ms)
    }

    /// Whether it keeps what statements are made from: see [`crate::Config::bills`].
    pub fn bills(&self) -> bool {
        cfg!(feature = "billing") && self.config.bills
    }

    fn verify_calendar(&self, now: UnixMs, signed: &SignedCalendar) -> Result<(), CalendarError> {
        // A committee that has handed over has no say in what follows.
        let in_charge = self.committee_at(self.schedule().last_closed(now).unwrap_or(0));
        signed.verify(self.newest()).or_else(|_| signed.verify(in_charge))
    }

    fn answer_verified(&mut self, now: UnixMs, calendar: &Calendar, moves: &[u8]) -> Result<(), Declined> {
        let (digest, IssuedStatements { mut answers, cursor }) = (calendar.digest(), self.answered()?);
        if answers.iter().any(|answer| answer.statement.calendar == digest) {
            let again = answers.iter_mut().filter(|answer| answer.statement.calendar == digest);
            again.for_each(|answer| answer.receipt = None);
            return Ok(self.keep(&IssuedStatements { answers, cursor })?);
        }
        let mut index = Profile::index(&mut self.store)?;
        if calendar.first < index.cursor.answered {
            return Err(Declined::Overlap);
        }
        let latest = self.schedule().last_opened(now).map_or(0, |interval| interval.saturating_add(1));
        for stay in calendar.stays(moves).ok_or(Declined::ShortStay)? {
            let mut builder = StatementBuilder::new(calendar, stay, self.config.class);
            let (intervals, cover_min) = (calendar.intervals(stay), builder.cover_min());
            if !index.walk(&mut self.store, intervals, latest, cover_min, |from, to| builder.add(from, to))? {
                return Err(Declined::NotOver);
            }
            if answers.len() >= ANSWERS_MAX {
                let earlier = answers.iter().take_while(|answer| answer.statement.calendar != digest);
                answers.remove({ earlier }.position(|answer| answer.receipt.is_some()).unwrap_or(0));
            }
            let (statement, until) =
                (builder.into_statement(self.config.meter, digest), index.cursor.answered);
            answers.push(IssuedStatement { statement, until, office: calendar.office, receipt: None });
        }
        Ok(self.keep(&IssuedStatements { answers, cursor: index.cursor })?)
    }

    fn answered(&mut self) -> Result<IssuedStatements, Error> {
        let Found::Intact(answered) = self.store.read::<IssuedStatements>(Record::Statements)? else {
            return Ok(IssuedStatements::default());
        };
        self.profile.spend(&mut self.store, answered.cursor)?;
        Ok(answered)
    }

    fn keep(&mut self, answered: &IssuedStatements) -> Result<(), Error> {
        self.store.write(Record::Statements, answered)?;
        Ok(self.profile.spend(&mut self.store, answered.cursor)?)
    }

    fn exchange_secret(&self) -> ExchangeSecret {
        ExchangeSecret::from_seed(self.config.secret.as_bytes())
    }
}

/// Why a meter makes no statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Declined {
    /// It breaks a rule, or lacks a signature.
    #[error(transparent)]
    Calendar(#[from] CalendarError),
    /// Two answers that share intervals could be subtracted.
    #[error("the period starts before the end of one that this meter has answered for")]
    Overlap,
    /// A short stay would be close to a reading.
    #[error("a move leaves a stay of under seven days")]
    ShortStay,
    /// Energy that moved in the period might be left out.
    #[error("the meter has no sample yet from the end of the period, or after it")]
    NotOver,
    /// It may be tried again.
    #[error(transparent)]
    Meter(#[from] Error),
}

impl From<crate::StorageError> for Declined {
    fn from(error: crate::StorageError) -> Self {
        Self::Meter(error.into())
    }
}
