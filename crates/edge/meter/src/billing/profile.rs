//! The load profile: the registers at each boundary, from which statements are made.
//!
//! Bands of spot prices are known only once their period is over, so a meter cannot add up bands as it goes.
//! It keeps registers and not readings. A power cut, a lost page or a failed write is then only a gap, and the energy
//! in it is still billed.

use crate::storage::{Found, RecordStore};
use crate::{Record, Storage, StorageError};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::Range;
use gridsum_protocol::Interval;

/// With its header and checksum, a page is 512 bytes at most.
const POINTS_BYTES_MAX: usize = 512 - 76;

/// The registers at the start of one interval.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProfilePoint {
    pub interval: Interval,
    pub import_wh: u64,
    pub export_wh: u64,
    pub device: u64,
    /// A register of time: how many intervals the meter has seen pass, from end to end, by its uptime.
    pub timed: u32,
}

impl ProfilePoint {
    /// The import and the export up to a later point, if the two can be compared.
    pub fn moved_until(self, to: Self) -> Option<(u64, u64)> {
        let moved = to.import_wh.checked_sub(self.import_wh).zip(to.export_wh.checked_sub(self.export_wh));
        moved.filter(|_| self.device == to.device)
    }

    /// How many timed intervals lie before a later point.
    pub fn timed_until(self, to: Self) -> usize {
        to.timed.saturating_sub(self.timed) as usize
    }

    /// Where the registers stood inside a gap, if its energy is spread evenly. Its timed intervals all lie behind.
    fn cut(self, to: Self, interval: Interval) -> Self {
        let (passed, length) = (interval - self.interval, to.interval - self.interval);
        let share = |wh: u64| wh / length * passed + passed.min(wh % length);
        let (import_wh, export_wh) = self.moved_until(to).unwrap_or_default();
        let (import_wh, export_wh) = (self.import_wh + share(import_wh), self.export_wh + share(export_wh));
        Self { interval, import_wh, export_wh, device: self.device, timed: to.timed }
    }
}

/// A ring of pages. At four bytes a point, a household's holds 68 days of quarter hours.
///
/// If the office stays away for longer, what is overwritten becomes one gap, which starts at the [`Cursor::anchor`].
#[derive(Default)]
pub(crate) struct Profile {
    /// The sequence number of the page that is being filled, once it has been looked for.
    newest: Option<u32>,
}

impl Profile {
    /// The point's count of timed intervals is taken as that since the one before.
    pub fn push(
        &mut self,
        store: &mut RecordStore<impl Storage>,
        mut point: ProfilePoint,
    ) -> Result<(), StorageError> {
        let kept = self.newest.map(|sequence| Page::read(store, sequence)).transpose()?.flatten();
        let mut page = match kept {
            Some(page) => page,
            None => Self::index(store)?.newest_page(store)?,
        };
        let last = page.iter().last().or(page.cursor.anchor.map(|(_, anchor)| anchor));
        point.timed = point.timed.saturating_add(last.map_or(0, |last| last.timed));
        page.cursor.anchor.get_or_insert(((page.sequence, 0), point));
        page.push(point);
        if page.points.len() > POINTS_BYTES_MAX {
            page = Page { sequence: page.sequence.saturating_add(1), points: Vec::new(), ..page };
            page.push(point);
        }
        // A write that fails may have happened, so the next one starts from what is there.
        self.newest = None;
        page.write(store)?;
        self.newest = Some(page.sequence);
        Ok(())
    }

    /// Reads every page.
    pub fn index(store: &mut RecordStore<impl Storage>) -> Result<ProfileIndex, StorageError> {
        let mut index = ProfileIndex { newest: 0, cursor: Cursor::default(), earliest: None };
        for slot in 0..Record::PAGES {
            if let Found::Intact(page) = store.read::<Page>(Record::Page(slot))? {
                index.newest = index.newest.max(page.sequence);
                index.earliest = page.iter().map(|point| point.interval).chain(index.earliest).min();
                if page.cursor.answered >= index.cursor.answered {
                    index.cursor = page.cursor;
                }
            }
        }
        index.earliest =
            index.cursor.anchor.iter().map(|(_, point)| point.interval).chain(index.earliest).min();
        Ok(index)
    }

    /// Takes over a cursor that has got further, and empties the pages that nothing later needs.
    pub fn spend(
        &mut self,
        store: &mut RecordStore<impl Storage>,
        cursor: Cursor,
    ) -> Result<(), StorageError> {
        let mut index = Self::index(store)?;
        if index.cursor.answered >= cursor.answered {
            return Ok(());
        }
        let needed = cursor.anchor.map_or(0, |((sequence, _), _)| sequence);
        for sequence in index.sequences().take_while(|&sequence| sequence < needed) {
            if Page::read(store, sequence)?.is_some_and(|page| !page.points.is_empty()) {
                Page { sequence, cursor: index.cursor, points: Vec::new() }.write(store)?;
            }
        }
        // If pages were lost, new points must still come after the anchor.
        (index.newest, self.newest) = (index.newest.max(needed), None);
        Page { cursor, ..index.newest_page(store)? }.write(store)
    }
}

/// What the pages say together.
pub(crate) struct ProfileIndex {
    newest: u32,
    pub cursor: Cursor,
    /// The lowest interval that has a point.
    pub earliest: Option<Interval>,
}

/// How far the meter has got. Each page passes it on to the next.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    /// The meter will not answer again for any interval before this.
    pub answered: Interval,
    /// The registers up to which energy has been stated, in the place of the last point that was used.
    ///
    /// Earlier points are never used again. Whatever the clock did, no two statements then share a timed interval.
    anchor: Option<PlacedPoint>,
    /// Whether the anchor was cut from a gap that has enough timed intervals to be stated by itself.
    is_in_timed_gap: bool,
}

/// A point, behind its page's sequence number and its position there.
type PlacedPoint = ((u32, u8), ProfilePoint);

impl ProfileIndex {
    /// Gives each pair of neighbouring points that bears on these intervals, unless there is none from their end up to
    /// `latest`. Points from a clock that was far off, or that went back, are thereby passed over.
    ///
    /// It moves the cursor to their end. A gap needs `cover_min` timed intervals to be stated by itself.
    pub fn walk(
        &mut self,
        store: &mut RecordStore<impl Storage>,
        intervals: Range<Interval>,
        latest: Interval,
        cover_min: usize,
        mut step: impl FnMut(ProfilePoint, ProfilePoint),
    ) -> Result<bool, StorageError> {
        let (before, after) = self.bounds(store, &intervals)?;
        let Some((end, after)) = after.filter(|(_, point)| point.interval <= latest) else {
            return Ok(false);
        };
        let (start, mut last) = before.unzip();
        self.each(store, |(place, point)| {
            let is_next =
                intervals.contains(&point.interval) && last.is_none_or(|it| it.interval < point.interval);
            if is_next && Some(place) >= start && place < end {
                last.replace(point).into_iter().for_each(|last| step(last, point));
            }
        })?;
        let is_same_gap = self.cursor.anchor.is_some_and(|(place, _)| place == end);
        if let Some(last) = last.as_mut().filter(|_| is_same_gap && self.cursor.is_in_timed_gap) {
            last.timed = after.timed.saturating_sub(cover_min as u32);
        }
        last.into_iter().for_each(|last| step(last, after));
        let gap = last.filter(|_| intervals.end < after.interval);
        self.cursor = Cursor {
            answered: intervals.end,
            anchor: Some((end, gap.map_or(after, |last| last.cut(after, intervals.end)))),
            is_in_timed_gap: gap.is_some_and(|last| last.timed_until(after) >= cover_min),
        };
        Ok(true)
    }

    /// The nearest point at or before the start, and of those taken since, the nearest at or after the end.
    ///
    /// Of two at one boundary it is the first, so one stay starts with the very registers at which the last ended.
    fn bounds(
        &self,
        store: &mut RecordStore<impl Storage>,
        intervals: &Range<Interval>,
    ) -> Result<(Option<PlacedPoint>, Option<PlacedPoint>), StorageError> {
        let (mut before, mut after) = (None::<PlacedPoint>, None::<PlacedPoint>);
        self.each(store, |placed @ (_, ProfilePoint { interval, .. })| {
            if interval <= intervals.start && before.is_none_or(|(_, best)| best.interval < interval) {
                (before, after) = (Some(placed), None);
            } else if interval >= intervals.end && after.is_none_or(|(_, best)| interval < best.interval) {
                after = Some(placed);
            }
        })?;
        Ok((before, after))
    }

    /// The anchor, and then the points from its place on, in the order in which they were taken.
    fn each(
        &self,
        store: &mut RecordStore<impl Storage>,
        mut visit: impl FnMut(PlacedPoint),
    ) -> Result<(), StorageError> {
        self.cursor.anchor.into_iter().for_each(&mut visit);
        let first = self.cursor.anchor.map(|(place, _)| place);
        for sequence in self.sequences() {
            if let Some(page) = Page::read(store, sequence)? {
                page.iter()
                    .zip(0..=u8::MAX)
                    .map(|(point, position)| ((sequence, position), point))
                    .filter(|&(place, _)| Some(place) >= first)
                    .for_each(&mut visit);
            }
        }
        Ok(())
    }

    fn sequences(&self) -> impl Iterator<Item = u32> + use<> {
        self.newest.saturating_sub(u32::from(Record::PAGES) - 1)..=self.newest
    }

    fn newest_page(&self, store: &mut RecordStore<impl Storage>) -> Result<Page, StorageError> {
        let points = Page::read(store, self.newest)?.map(|page| page.points).unwrap_or_default();
        Ok(Page { sequence: self.newest, cursor: self.cursor, points })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    sequence: u32,
    cursor: Cursor,
    /// Each as its differences from the one before, in LEB128. The first is told from zeros.
    ///
    /// A point starts with 0 for the next interval, timed, on the same device. After a 1, those three differences follow.
    #[borsh(deserialize_with = "gridsum_protocol::wire::read_list")]
    points: Vec<u8>,
}

impl Page {
    fn read(store: &mut RecordStore<impl Storage>, sequence: u32) -> Result<Option<Self>, StorageError> {
        Ok(match store.read::<Self>(Self::record(sequence))? {
            Found::Intact(page) if page.sequence == sequence => Some(page),
            _ => None,
        })
    }

    fn write(&self, store: &mut RecordStore<impl Storage>) -> Result<(), StorageError> {
        store.write(Self::record(self.sequence), self)
    }

    fn record(sequence: u32) -> Record {
        Record::Page((sequence % u32::from(Record::PAGES)) as u8)
    }

    fn push(&mut self, point: ProfilePoint) {
        let last = self.iter().last().unwrap_or_default();
        let mut put = |mut number: u64| {
            while number >= 0x80 {
                self.points.push(number as u8 | 0x80);
                number >>= 7;
            }
            self.points.push(number as u8);
        };
        let timed = point.timed.wrapping_sub(last.timed).into();
        match [point.interval.wrapping_sub(last.interval), timed, point.device ^ last.device] {
            [1, 1, 0] => put(0),
            differences => [1].into_iter().chain(differences).for_each(&mut put),
        }
        put(point.import_wh.wrapping_sub(last.import_wh));
        put(point.export_wh.wrapping_sub(last.export_wh));
    }

    fn iter(&self) -> impl Iterator<Item = ProfilePoint> {
        let (mut bytes, mut point) = (self.points.iter(), ProfilePoint::default());
        let mut take = move || {
            let mut number = 0;
            for shift in (0..u64::BITS).step_by(7) {
                let byte = bytes.next()?;
                number |= u64::from(byte & 0x7f) << shift;
                if byte & 0x80 == 0 {
                    break;
                }
            }
            Some(number)
        };
        core::iter::from_fn(move || {
            let (intervals, timed, device) =
                if take()? == 0 { (1, 1, 0) } else { (take()?, take()?, take()?) };
            point = ProfilePoint {
                interval: point.interval.wrapping_add(intervals),
                import_wh: point.import_wh.wrapping_add(take()?),
                export_wh: point.export_wh.wrapping_add(take()?),
                device: point.device ^ device,
                timed: point.timed.wrapping_add(timed as u32),
            };
            Some(point)
        })
    }
}
