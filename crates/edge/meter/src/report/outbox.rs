//! The meter's durable state: the readings that it keeps, the sample at the last interval boundary, and the intervals
//! that it has signed a reading for, which are called *spent*.
//!
//! All three are in one record, so a reading and the boundary that ends it are written together or not at all. The
//! spent intervals are then copied to a second record, and nothing is signed until both writes are done. If either
//! record is later lost, the other still knows of every report that has left, so the meter cannot sign a second one.

use super::spent::Spent;
use crate::epochs::handover_offers::WitnessWait;
use crate::sampling::recorder::{BoundarySample, RecorderMemory};
use crate::storage::{Found, RecordStore};
use crate::waits::UNSETTLED_MS_MAX;
use crate::{Error, Record, Storage};
use alloc::boxed::Box;
use alloc::vec::Vec;
use borsh::io::{self, Read};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::{Interval, UnixMs};

/// The format of reports that this program signs.
const FORMAT: u8 = gridsum_protocol::wire::DATAGRAM_VERSION;

/// What [`Record::Outbox`] holds.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outbox {
    /// The sample at the start of the interval that is under way, if there was one.
    pub mark: Option<BoundarySample>,
    /// The readings that are kept, in the order in which they were posted.
    #[borsh(deserialize_with = "gridsum_protocol::wire::read_list")]
    pub readings: Vec<OutboxEntry>,
    pub spent: Spent,
    #[borsh(deserialize_with = "read_unless_ended")]
    pub memory: RecorderMemory,
    /// The newest interval that has had a receipt or the operators' word on the time, and so has truly come.
    #[borsh(deserialize_with = "read_unless_ended")]
    settled: Interval,
    /// Whether nothing is spent but what formatting gave up by the clock.
    #[borsh(deserialize_with = "read_unless_ended")]
    pub is_spent_by_clock: bool,
    /// What is known of the epochs that the spent intervals were signed for.
    #[borsh(deserialize_with = "read_option")]
    signed: Option<SignedEpochs>,
    /// How long a handover has waited for more operators to serve it.
    #[borsh(deserialize_with = "read_option")]
    pub witness_wait: Option<Box<WitnessWait>>,
    /// The format in which its readings are signed, but for the [retired](ReadingState::Retired). Format 3 wrote none.
    #[borsh(deserialize_with = "read_option")]
    format: Option<u8>,
    /// The interval after the newest reading, and the [tag](crate::Sample::tag) of the sample between the two, if that has
    /// ceased to be the mark. No other may start the interval, or the energy between them would be in neither reading.
    #[borsh(deserialize_with = "read_unless_ended", serialize_with = "write_unless_default")]
    pub loose_end: (Interval, u64),
}

/// What [`Record::Spent`] holds.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SpentRecord {
    spent: Spent,
    #[borsh(deserialize_with = "read_option")]
    signed: Option<SignedEpochs>,
    /// This and the next sum up the registers' falls, so that a return is marked though the outbox was lost.
    #[borsh(deserialize_with = "read_unless_ended")]
    shallowest_wh: u64,
    #[borsh(deserialize_with = "read_unless_ended")]
    missing_wh: u64,
}

/// Of the intervals after `after`, none has been signed for a later epoch than `epoch`.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct SignedEpochs {
    after: Interval,
    epoch: u32,
}

/// Reads a field that the records of earlier versions end without.
#[inline(never)]
pub(crate) fn read_unless_ended<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    /// A byte that has been read already, and then the rest.
    struct Rest<'a, R>(Option<u8>, &'a mut R);
    impl<R: Read> Read for Rest<'_, R> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let Some((slot, byte)) = buffer.first_mut().zip(self.0) else { return self.1.read(buffer) };
            (*slot, self.0) = (byte, None);
            Ok(1)
        }
    }
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut Rest(Some(first[0]), reader)),
    }
}

/// Leaves out a record's last field while it says nothing, so that the usual record is no longer for it.
pub(crate) fn write_unless_default<T: BorshSerialize + Default + PartialEq>(
    value: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if *value == T::default() { Ok(()) } else { value.serialize(writer) }
}

/// Does what [`read_unless_ended`] does for an option, in less flash.
fn read_option<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut is_some = [0];
    match reader.read(&mut is_some)? > 0 && is_some != [0] {
        true => T::deserialize_reader(reader).map(Some),
        false => Ok(None),
    }
}

/// One reading in the outbox. Its report is not stored, because signing the same reading again gives the same bytes.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutboxEntry {
    pub interval: Interval,
    pub wh: i64,
    pub posted_ms: UnixMs,
    pub state: ReadingState,
}

/// Whether a reading still lacks its receipt.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ReadingState {
    Settled,
    Waiting,
    /// It may be wrong, so it waits until it can no longer count.
    Withdrawn,
    /// Nothing has shown that its interval had closed at this moment, when it was complete. It has never been signed, and
    /// its interval is spent only once a void report has been made.
    Undated(Moment),
    /// It waits, and was dated at this moment for this epoch's committee. If its interval turns out to be a
    /// later epoch's, that was the word of keys which may have been retired, and it must be dated again.
    Dated(Moment, u32),
    /// It may have been signed in another format. Signing it again would give a second report, which is evidence against
    /// the meter, so it never leaves this state.
    Retired,
    /// It was withdrawn before it was signed, so its report is [void](gridsum_protocol::report::Report::voided).
    Void,
}

/// An uptime, and the [boot](crate::Config::boot) that it is of.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Moment {
    pub uptime_ms: u64,
    pub boot: Option<u64>,
}

impl OutboxEntry {
    pub fn is_undated(&self) -> bool {
        matches!(self.state, ReadingState::Undated(_))
    }

    /// When it was complete, if the operators' word must show that its interval had closed by then.
    pub fn moment(&self) -> Option<Moment> {
        match self.state {
            ReadingState::Undated(moment) | ReadingState::Dated(moment, _) => Some(moment),
            _ => None,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.state == ReadingState::Waiting || self.moment().is_some()
    }

    pub fn is_withdrawn(&self) -> bool {
        matches!(self.state, ReadingState::Withdrawn | ReadingState::Void)
    }

    pub fn is_retired(&self) -> bool {
        matches!(self.state, ReadingState::Retired)
    }
}

impl Outbox {
    /// Reads both records, and repairs each from the other and from what is `known` in memory.
    pub fn load(store: &mut RecordStore<dyn Storage + '_>, known: Option<&Self>) -> Result<Self, Error> {
        let (stored, copy) = (store.read::<Self>(Record::Outbox)?, store.read::<SpentRecord>(Record::Spent)?);
        let mut outbox = match (stored.intact().or(known), &copy) {
            (Some(outbox), _) => outbox.clone(),
            (None, Found::Intact(_)) => Self::default(),
            (None, Found::Nothing) if stored == Found::Nothing => return Err(Error::Blank),
            (None, _) => return Err(Error::Damaged),
        };
        // An outbox that was rolled back may not know of all that has been signed.
        let known = known.map(Self::spent_record);
        let others = || copy.intact().into_iter().chain(&known);
        outbox.is_spent_by_clock &= copy.intact().is_some() && others().all(|it| it.spent == outbox.spent);
        if outbox.signed.is_none() {
            outbox.doubt_epochs();
        }
        others().for_each(|other| outbox.absorb(other));
        if let Some(copy) = copy.intact() {
            outbox.absorb_falls(copy);
        }
        outbox.enter_format();
        outbox.store(store, stored.intact(), copy.intact())?;
        Ok(outbox)
    }

    /// Retires the readings that a program of another format may have signed.
    pub fn enter_format(&mut self) {
        if self.format.replace(FORMAT) != Some(FORMAT) {
            let signed =
                self.readings.iter_mut().filter(|it| self.spent.contains(it.interval) || !it.is_undated());
            signed.for_each(|it| it.state = ReadingState::Retired);
        }
    }

    pub fn spent_record(&self) -> SpentRecord {
        let (shallowest_wh, missing_wh) = self.memory.registers.unreturned_wh();
        SpentRecord { spent: self.spent.clone(), signed: self.signed, shallowest_wh, missing_wh }
    }

    /// Watches for the return from the falls that a copy knows of.
    pub fn absorb_falls(&mut self, copy: &SpentRecord) {
        self.memory.registers.absorb(copy.shallowest_wh, copy.missing_wh);
    }

    /// Adds what a copy says has been spent.
    ///
    /// One from before the last handover is passed over. The outbox knew all that it holds, and may have taken some back.
    pub fn absorb(&mut self, other: &SpentRecord) {
        let own = self.signed.unwrap_or(SignedEpochs { after: self.spent.last(), epoch: 0 });
        let signed = other.signed.unwrap_or(SignedEpochs { after: other.spent.last(), ..own });
        if signed.epoch < own.epoch {
            return;
        }
        self.signed = Some(SignedEpochs { after: own.after.max(signed.after), ..signed });
        let before = self.spent.clone();
        // Another reading may have taken an undated one's place, and been signed.
        self.forget_unsigned(&|interval| other.spent.contains(interval));
        self.spent.extend(&other.spent);
        self.fit_spent();
        self.is_spent_by_clock &= self.spent == before;
    }

    /// Notes that what is spent so far may have been signed for any epoch.
    pub fn doubt_epochs(&mut self) {
        let epoch = self.signed.map_or(0, |it| it.epoch);
        self.signed = Some(SignedEpochs { after: self.spent.last(), epoch });
    }

    /// Whether a report for this epoch may be signed without [`Self::enter_epoch`].
    pub fn has_entered(&self, epoch: u32) -> bool {
        self.signed.is_some_and(|it| it.epoch >= epoch)
    }

    /// Notes that reports may be signed for this epoch. `from` is its first interval, or 0 if that is not known.
    ///
    /// Retired keys may have said that years had passed, and had them spent. So the epoch's intervals are taken back, but
    /// for those whose readings are kept. No committee counts a report that was signed for an earlier epoch than its
    /// interval's, and it shares neither a nonce nor a signed message with one for the right epoch.
    pub fn enter_epoch(&mut self, epoch: u32, from: Interval) {
        let Some(signed) = self.signed.as_mut().filter(|it| it.epoch < epoch) else { return };
        signed.epoch = epoch;
        let Some(end) = from.checked_sub(1).map(|last| last.max(signed.after)) else { return };
        self.spent.end_at(end);
        self.settled = self.settled.min(end);
        for reading in self.readings.iter().filter(|it| it.interval > end && !it.is_undated()) {
            self.spent.add(reading.interval, reading.interval);
        }
        self.fit_spent();
    }

    /// Notes that an interval may be signed for the announced epoch, so that entering that epoch does not take it back.
    pub fn sign_ahead(&mut self, interval: Interval) {
        self.signed.iter_mut().for_each(|signed| signed.after = signed.after.max(interval));
    }

    /// Writes the two records. `stored` and `copy` are what they hold now, so that an unchanged one is not written and
    /// flash wears less.
    pub fn store(
        &self,
        store: &mut RecordStore<dyn Storage + '_>,
        stored: Option<&Self>,
        copy: Option<&SpentRecord>,
    ) -> Result<(), Error> {
        if stored != Some(self) {
            store.write(Record::Outbox, self)?;
        }
        let record = self.spent_record();
        if copy != Some(&record) {
            store.write(Record::Spent, &record)?;
        }
        Ok(())
    }

    /// Adds a reading, unless the interval already has a different one. Posting the same reading again makes it wait
    /// for a receipt again. One that has never been signed gives way. `state` is waiting, dated or undated.
    pub fn post(
        &mut self,
        now: UnixMs,
        interval: Interval,
        wh: i64,
        state: ReadingState,
    ) -> Result<(), Error> {
        self.forget_unsigned(&|other| other == interval);
        match self.readings.iter_mut().find(|reading| reading.interval == interval) {
            Some(reading) if reading.wh != wh => return Err(Error::SecondReading),
            Some(reading) if reading.is_retired() => {}
            Some(reading) => reading.state = state,
            None if self.spent.contains(interval) => return Err(Error::Forgotten),
            None => self.readings.push(OutboxEntry { interval, wh, posted_ms: now, state }),
        }
        if !matches!(state, ReadingState::Undated(_)) {
            self.spend(interval);
        }
        Ok(())
    }

    /// Does what [`Self::post`] does, for a reading that waits only if the operators' word has dated it.
    ///
    /// It changes no reading that may have been signed. If an equal one were sent again and another were not, whoever sets
    /// the clock would learn which it was. Returns whether the reading was added.
    pub fn post_dated(
        &mut self,
        now: UnixMs,
        (interval, wh): (Interval, i64),
        state: ReadingState,
    ) -> Result<bool, Error> {
        if let Some(kept) =
            self.reading(interval).filter(|it| !it.is_undated() || self.spent.contains(interval))
        {
            return if kept.wh == wh { Ok(false) } else { Err(Error::SecondReading) };
        }
        if matches!(state, ReadingState::Dated(..)) {
            self.note_come(interval);
        }
        self.post(now, interval, wh, state).map(|()| true)
    }

    /// Notes that an interval has truly come. It is then never forgotten, since two reports for it would show whether
    /// their readings are equal.
    fn note_come(&mut self, interval: Interval) {
        self.settled = self.settled.max(interval);
    }

    /// Notes that the operators' word has dated a reading for an epoch's committee, or has only shown that its cutoff is past.
    pub fn date(&mut self, interval: Interval, epoch: Option<u32>) {
        for reading in self.readings.iter_mut().filter(|it| it.interval == interval) {
            if let Some((moment, epoch)) = reading.moment().zip(epoch) {
                reading.state = ReadingState::Dated(moment, epoch);
            }
        }
        self.note_come(interval);
        self.spend(interval);
    }

    /// Spends an interval, so that its reading may be signed.
    fn spend(&mut self, interval: Interval) {
        self.is_spent_by_clock = false;
        self.spent.add(interval, interval);
        self.spent.fit(self.settled, interval);
    }

    /// An undated reading whose interval has been given up since is kept, since no other could take its place.
    fn forget_unsigned(&mut self, is_unwanted: &dyn Fn(Interval) -> bool) {
        self.readings
            .retain(|it| !it.is_undated() || self.spent.contains(it.interval) || !is_unwanted(it.interval));
    }

    pub fn settle(&mut self, interval: Interval) {
        self.note_come(interval);
        // It has been signed, whatever an outbox that was rolled back may say.
        self.spend(interval);
        self.readings
            .iter_mut()
            .filter(|it| it.interval == interval && !it.is_retired())
            .for_each(|it| it.state = ReadingState::Settled);
    }

    /// Withdraws the readings that wait for these intervals. Those that are not spent are forgotten.
    pub fn withdraw(&mut self, is_wrong: impl Fn(Interval) -> bool, unsigned: Option<Interval>) {
        self.forget_unsigned(&is_wrong);
        for it in self.readings.iter_mut().filter(|it| it.is_waiting() && is_wrong(it.interval)) {
            let is_unsigned = it.is_undated() || (it.moment().is_some() && unsigned == Some(it.interval));
            it.state = if is_unsigned { ReadingState::Void } else { ReadingState::Withdrawn };
        }
    }

    /// The intervals whose readings lack a receipt, and have not been withdrawn.
    pub fn waiting(&self) -> impl Iterator<Item = Interval> {
        self.readings.iter().filter(|it| it.is_waiting()).map(|it| it.interval)
    }

    /// The same with those that have been withdrawn, which get an answer too.
    #[cfg(feature = "std")]
    pub fn unanswered(&self) -> impl Iterator<Item = Interval> {
        self.readings.iter().filter(|it| it.is_waiting() || it.is_withdrawn()).map(|it| it.interval)
    }

    fn fit_spent(&mut self) {
        let last = self.readings.iter().rfind(|it| !it.is_undated());
        self.spent.fit(self.settled, last.map_or(0, |it| it.interval));
    }

    pub fn reading(&self, interval: Interval) -> Option<OutboxEntry> {
        self.readings.iter().find(|reading| reading.interval == interval).copied()
    }

    /// Whether an interval is known to have come.
    pub fn has_come(&self, interval: Interval) -> bool {
        interval <= self.settled
    }

    /// A time that has come, though the clock and the intervals that were taken from it may have jumped ahead.
    ///
    /// That is the operators' word. A meter that never hears them must forget its readings too. So each reading after the
    /// oldest, but for the last, counts for the shortest step between two, if that is a day at most.
    #[cfg(feature = "std")]
    pub fn time_reached(&self, schedule: &gridsum_protocol::schedule::Schedule) -> UnixMs {
        let steps = self.readings.windows(2).map(|pair| pair[0].interval.abs_diff(pair[1].interval));
        let step_ms = steps.min().unwrap_or(0).saturating_mul(schedule.interval_ms);
        let step_ms = if step_ms <= UNSETTLED_MS_MAX { step_ms } else { 0 };
        let oldest = self.readings.iter().rev().skip(1).zip(0..).min_by_key(|(it, _)| it.posted_ms);
        let counted_ms = oldest.map_or(0, |(it, later)| it.posted_ms.saturating_add(later * step_ms));
        counted_ms.max(schedule.cutoff(self.settled))
    }

    /// Forgets old readings, but never the last one. Those that may have been signed are as old as `sure` shows, and the
    /// others as `now` does.
    pub fn prune(&mut self, now: UnixMs, sure: UnixMs, keep_ms: u64, readings_max: usize) {
        let Some(last) = self.readings.pop() else { return };
        let keep_ms = |reading: &OutboxEntry| match reading.state {
            ReadingState::Settled => keep_ms,
            _ => keep_ms.max(UNSETTLED_MS_MAX),
        };
        let now = |reading: &OutboxEntry| if reading.is_undated() { now } else { sure };
        self.readings.retain(|reading| now(reading).saturating_sub(reading.posted_ms) < keep_ms(reading));
        self.readings.drain(..(self.readings.len() + 1).saturating_sub(readings_max.max(1)));
        self.readings.push(last);
    }
}
