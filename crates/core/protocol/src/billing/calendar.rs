//! A calendar: which band each interval of a period is in. It holds no prices, and needs no time zone database to verify.

use super::{BAND_NAME_MAX, BAND_SIZE_MIN, BANDS_MAX, CALENDAR_BYTES_MAX, OfficeKeys};
use super::{PERIOD_DAYS, STAY_DAYS_MIN};
use crate::committee::Committee;
use crate::keys::{PublicKey, Signature, SigningKey};
use crate::schedule::{QUARTER_HOUR_MS, REAL_INTERVAL_MS_MIN, Schedule, intervals_in};
use crate::{Hash, Interval, UnixMs, wire};
use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::Range;
use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 3_600_000;
const QUARTER_HOURS_IN_A_DAY_MAX: usize = 100;

/// What the utility proposes, and operators consent to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Calendar {
    /// The digest of the first roster, which names the deployment in every epoch.
    pub deployment: Hash,
    /// Who gets the statements.
    pub office: OfficeKeys,
    /// The period's first interval.
    pub first: Interval,
    /// The midnight at which that starts. See [`Self::is_time_lapse`].
    pub start_ms: UnixMs,
    /// The length of an interval. See [`Self::is_time_lapse`].
    pub interval_ms: u64,
    /// The IANA name of the time zone whose days these are.
    #[borsh(deserialize_with = "wire::read_text")]
    pub time_zone: String,
    /// How many intervals each day has. Days on which the clocks change have more or fewer.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub days: Vec<u16>,
    /// The bands' names. Everything else refers to a band by its position here.
    #[borsh(deserialize_with = "read_names")]
    pub names: Vec<String>,
    /// The band of each block: see [`Self::block`].
    pub bands: Bands,
}

impl Calendar {
    /// What each interval of a time lapse stands for, at the least and by default.
    pub const TIME_LAPSE_INTERVAL_MS: u64 = 900_000;

    /// Names it, and is what the utility and operators sign.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 calendar", self)
    }

    /// Whether a schedule is a rehearsal's, with intervals under a minute. Each of them then stands for a quarter hour
    /// or more, on a day of the calendar's choosing. Otherwise a calendar's times must be the schedule's own.
    pub fn is_time_lapse(schedule: &Schedule) -> bool {
        schedule.interval_ms < REAL_INTERVAL_MS_MIN
    }

    /// How many intervals of this length are billed as one *block*: a quarter hour's, if they fill one exactly, and else 1.
    /// A meter has room neither for a month of minutes' bands, nor for their registers.
    pub fn block(interval_ms: u64) -> u32 {
        let intervals = intervals_in(1, interval_ms);
        if intervals * interval_ms == QUARTER_HOUR_MS { intervals as u32 } else { 1 }
    }

    /// The fewest intervals in a band, and the fewest in which a register must move for a figure of its own. They are 50
    /// or more, and last for 12.5 hours or more.
    pub fn band_intervals_min(&self) -> usize {
        intervals_in(BAND_SIZE_MIN, self.interval_ms) as usize
    }

    /// The intervals of the period.
    pub fn period(&self) -> Range<Interval> {
        self.first..self.midnight(self.days.len())
    }

    /// Whether this is another calendar for some of the same intervals.
    pub fn rivals(&self, other: &Self) -> bool {
        self != other && self.first < other.period().end && other.first < self.period().end
    }

    /// The intervals of a stay.
    pub fn intervals(&self, stay: Stay) -> Range<Interval> {
        self.midnight(stay.from_day.into())..self.midnight(stay.until_day.into())
    }

    /// The first interval of a day, counted from 0.
    pub fn midnight(&self, day: usize) -> Interval {
        self.first.saturating_add(self.days.iter().take(day).map(|&intervals| u64::from(intervals)).sum())
    }

    /// The band of an interval of the period.
    pub fn band(&self, interval: Interval) -> Option<usize> {
        let position = u32::try_from(interval.checked_sub(self.first)?).ok()?;
        self.bands.get(position.checked_div(self.intervals_per_entry())? as usize)
    }

    /// How many intervals a band has.
    pub fn band_intervals(&self, band: usize) -> usize {
        self.bands.iter().filter(|&other| other == band).count() * self.intervals_per_entry() as usize
    }

    /// How many intervals each entry of [`Self::bands`] is for. That is a block's, or 1 if there are more entries than quarter
    /// hours.
    pub fn intervals_per_entry(&self) -> u32 {
        let is_by_block = self.bands.count as usize <= self.days.len() * QUARTER_HOURS_IN_A_DAY_MAX;
        if is_by_block { Self::block(self.interval_ms) } else { 1 }
    }

    /// Cuts the period at the start of each of these days. `None` unless every stay is long enough.
    pub fn stays(&self, moves: &[u8]) -> Option<Vec<Stay>> {
        let mut from_day = 0;
        let stay = |&until_day| {
            let stay = Stay { from_day: core::mem::replace(&mut from_day, until_day), until_day };
            self.allows(stay).then_some(stay)
        };
        moves.iter().chain(&[u8::try_from(self.days.len()).ok()?]).map(stay).collect()
    }

    /// Whether a stay is inside the period, and long enough.
    pub fn allows(&self, Stay { from_day, until_day }: Stay) -> bool {
        until_day.saturating_sub(from_day) >= STAY_DAYS_MIN && usize::from(until_day) <= self.days.len()
    }

    /// Checks every rule but the signatures, as an operator does before it signs.
    pub fn check(&self, committee: &Committee) -> Result<(), CalendarError> {
        self.check_form(committee)?;
        let narrow =
            (0..self.names.len()).find(|&band| self.band_intervals(band) < self.band_intervals_min());
        narrow.map_or(Ok(()), |band| Err(CalendarError::NarrowBand(band as u8)))
    }

    /// This asks only for 50 entries of each band, which may be intervals. A published calendar cannot be replaced, so to
    /// refuse it would stop all later bills. A meter gives a band of under 12.5 hours no figure of its own in any case.
    fn check_form(&self, committee: &Committee) -> Result<(), CalendarError> {
        let schedule = committee.schedule();
        let is_on_schedule = match Self::is_time_lapse(schedule) {
            true => self.interval_ms >= Self::TIME_LAPSE_INTERVAL_MS,
            false => (self.start_ms, self.interval_ms) == (schedule.start(self.first), schedule.interval_ms),
        };
        if self.deployment != committee.terms().first_roster || !is_on_schedule {
            return Err(CalendarError::Foreign);
        }
        if !PERIOD_DAYS.contains(&self.days.len()) {
            return Err(CalendarError::Period);
        }
        let is_whole = |day: &u16| {
            (23 * HOUR_MS..=25 * HOUR_MS).contains(&self.interval_ms.saturating_mul((*day).into()))
        };
        if !self.days.iter().all(is_whole) {
            return Err(CalendarError::PartDay);
        }
        self.check_names()?;
        let mut sizes = [0; BANDS_MAX];
        self.bands.iter().for_each(|band| sizes[band] += 1);
        let (named, unnamed) = sizes.split_at(self.names.len());
        if named.iter().sum::<usize>() as u64 * u64::from(self.intervals_per_entry())
            != self.period().end - self.first
            || unnamed.iter().any(|&size| size > 0)
            || !self.bands.is_canonical()
        {
            return Err(CalendarError::Unassigned);
        }
        match named.iter().position(|&size| size < BAND_SIZE_MIN.into()) {
            Some(band) => Err(CalendarError::NarrowBand(band as u8)),
            None if self.office.sealing.is_usable() => Ok(()),
            None => Err(CalendarError::OfficeKey),
        }
    }

    /// Whether it is short enough, with every signature that it may come to have.
    pub fn fits_a_meter(&self) -> bool {
        wire::encode(self).len() <= CALENDAR_BYTES_MAX - Approval::COUNT_MAX * 96 - 69
    }

    /// Names end up in tables, terminals and web pages, so they are kept plain.
    fn check_names(&self) -> Result<(), CalendarError> {
        let is_plain = |name: &str, most, extra: &[u8]| {
            (1..=most).contains(&name.len())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || extra.contains(&byte))
        };
        let is_good = |(band, name): (usize, &String)| {
            is_plain(name, BAND_NAME_MAX, b"-_") && !self.names[..band].contains(name)
        };
        let are_good = (1..=BANDS_MAX).contains(&self.names.len())
            && self.names.iter().enumerate().all(is_good)
            && is_plain(&self.time_zone, 64, b"-_/+");
        are_good.then_some(()).ok_or(CalendarError::Names)
    }
}

/// Even an empty name takes memory, so the count is checked first.
fn read_names(reader: &mut impl borsh::io::Read) -> borsh::io::Result<Vec<String>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > BANDS_MAX {
        return Err(borsh::io::ErrorKind::InvalidData.into());
    }
    (0..count).map(|_| wire::read_text(reader)).collect()
}

/// A band for each block, in four bits. A month of quarter hours takes 1,488 bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bands {
    count: u32,
    /// The earlier block is in the low half.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pairs: Vec<u8>,
}

impl Bands {
    /// The band of the block at this position in the period.
    pub fn get(&self, position: usize) -> Option<usize> {
        let pair = self.pairs.get(position / 2).filter(|_| position < self.count as usize)?;
        Some(usize::from(pair >> (position % 2 * 4) & 0xf))
    }

    /// Each block's band in turn.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..).map_while(|position| self.get(position))
    }

    fn is_canonical(&self) -> bool {
        *self == self.iter().collect()
    }
}

impl FromIterator<usize> for Bands {
    /// Bands count from 0, and are below [`BANDS_MAX`].
    fn from_iter<I: IntoIterator<Item = usize>>(bands: I) -> Self {
        let mut all = Self::default();
        for band in bands {
            match all.pairs.last_mut() {
                Some(pair) if all.count % 2 == 1 => *pair |= (band as u8) << 4,
                _ => all.pairs.push(band as u8 & 0xf),
            }
            all.count += 1;
        }
        all
    }
}

/// The days of a period on which one household lived behind a meter. Without a move, it is the whole period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Stay {
    /// Its first day, counted from 0.
    pub from_day: u8,
    /// The day after its last.
    pub until_day: u8,
}

/// A calendar with its signatures, which are still to be checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCalendar {
    /// What was signed.
    pub calendar: Calendar,
    /// The utility's. It shows that the office is the utility's own.
    pub utility: Signature,
    /// The operators'.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub approvals: Vec<Approval>,
}

impl SignedCalendar {
    /// Signs as the utility. It has no operator's approval yet.
    pub fn propose(calendar: Calendar, utility: &SigningKey) -> Self {
        Self { utility: utility.sign(&calendar.digest()), calendar, approvals: Vec::new() }
    }

    /// Checks the rules, and that this committee's utility and a quorum of its members signed.
    pub fn verify(&self, committee: &Committee) -> Result<(), CalendarError> {
        self.verify_proposal(committee)?;
        let enough = self.approvals.len() <= Approval::COUNT_MAX
            && self.approvers(committee) >= committee.threshold().quorum();
        enough.then_some(()).ok_or(CalendarError::NoQuorum)
    }

    /// Checks all but the operators' approvals.
    pub fn verify_proposal(&self, committee: &Committee) -> Result<(), CalendarError> {
        self.calendar.check_form(committee)?;
        if !self.calendar.fits_a_meter() {
            return Err(CalendarError::TooLong);
        }
        let is_signed = committee.terms().utility.verify(&self.calendar.digest(), &self.utility);
        is_signed.then_some(()).ok_or(CalendarError::NotTheUtility)
    }

    /// How many of this committee's members have approved.
    pub fn approvers(&self, committee: &Committee) -> usize {
        let digest = self.calendar.digest();
        let has_approved = |key: &PublicKey| {
            let approval = self.approvals.iter().find(|approval| approval.key == *key);
            approval.is_some_and(|approval| key.verify(&digest, &approval.signature))
        };
        committee.terms().members.iter().filter(|member| has_approved(&member.key)).count()
    }
}

/// One operator's signature on a calendar.
///
/// It goes by key and not by number, so it still counts after a handover for as long as the operator is a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Approval {
    /// The operator's key.
    pub key: PublicKey,
    /// On the calendar's digest.
    pub signature: Signature,
}

impl Approval {
    /// The size of the largest committee.
    const COUNT_MAX: usize = 10;

    /// Signs as an operator.
    pub fn sign(calendar: &Calendar, key: &SigningKey) -> Self {
        Self { key: key.public(), signature: key.sign(&calendar.digest()) }
    }
}

/// Why a calendar cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum CalendarError {
    #[error("the calendar is for another deployment, or another timetable")]
    Foreign,
    #[error("a period has 7 to 35 days")]
    Period,
    #[error("a period has only whole days, of 23 to 25 hours")]
    PartDay,
    #[error("a calendar has 1 to 16 bands, each with its own name of up to 24 letters, digits, - and _")]
    Names,
    #[error("each interval of the period must be in one of the calendar's bands")]
    Unassigned,
    #[error("band {0} has fewer than 50 intervals, or lasts for under 12.5 hours")]
    NarrowBand(u8),
    #[error("the office's key is unusable")]
    OfficeKey,
    #[error("the calendar is too long for a meter; shorten the period")]
    TooLong,
    #[error("the utility has not signed this calendar")]
    NotTheUtility,
    #[error("too few of the committee's operators have consented to this calendar")]
    NoQuorum,
}
