//! The load profile: the registers at each boundary, from which statements are made.
//!
//! Bands of spot prices are known only once their period is over, so a meter cannot add up bands as it goes.
//! It keeps registers and not readings. A power cut, a lost page or a failed write is then only a gap, and the energy
//! in it is still billed.

use crate::storage::{Found, Shelf};
use crate::{Record, Storage, StorageError};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::Range;
use gridsum_protocol::Interval;

/// With its header and checksum, a page is 512 bytes at most.
const POINTS_BYTES_MAX: usize = 512 - 72;

/// The registers at the start of one interval.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Point {
    pub interval: Interval,
    pub import_wh: u64,
    pub export_wh: u64,
    pub device: u64,
    /// The clock has been set since the point before, so less time may have passed than it seems.
    pub is_stepped: bool,
}

/// A ring of pages. At four bytes a point, a household's holds 68 days of quarter hours.
///
/// If the office stays away for longer, what is overwritten becomes one gap, which starts at the [`Stamp::anchor`].
#[derive(Default)]
pub(crate) struct Profile {
    /// The sequence number of the page that is being filled, once it has been looked for.
    newest: Option<u32>,
}

impl Profile {
    pub fn push(&mut self, shelf: &mut Shelf<impl Storage>, point: Point) -> Result<(), StorageError> {
        let kept = self.newest.map(|sequence| Page::read(shelf, sequence)).transpose()?.flatten();
        let mut page = match kept {
            Some(page) => page,
            None => Self::survey(shelf)?.newest_page(shelf)?,
        };
        page.stamp.anchor.get_or_insert(((page.sequence, 0), point));
        page.push(point);
        if page.points.len() > POINTS_BYTES_MAX {
            page = Page { sequence: page.sequence.saturating_add(1), points: Vec::new(), ..page };
            page.push(point);
        }
        // A write that fails may have happened, so the next one starts from what is there.
        self.newest = None;
        page.write(shelf)?;
        self.newest = Some(page.sequence);
        Ok(())
    }

    /// Reads every page.
    pub fn survey(shelf: &mut Shelf<impl Storage>) -> Result<Survey, StorageError> {
        let mut survey = Survey { newest: 0, stamp: Stamp::default(), earliest: None };
        for slot in 0..Record::PAGES {
            if let Found::Intact(page) = shelf.read::<Page>(Record::Page(slot))? {
                survey.newest = survey.newest.max(page.sequence);
                survey.earliest = page.iter().map(|point| point.interval).chain(survey.earliest).min();
                if page.stamp.answered >= survey.stamp.answered {
                    survey.stamp = page.stamp;
                }
            }
        }
        survey.earliest =
            survey.stamp.anchor.iter().map(|(_, point)| point.interval).chain(survey.earliest).min();
        Ok(survey)
    }

    /// Notes that all before `answered` has been answered for, and empties the pages that nothing later needs.
    pub fn spend(shelf: &mut Shelf<impl Storage>, answered: Interval) -> Result<(), StorageError> {
        let survey = Self::survey(shelf)?;
        if survey.stamp.answered >= answered {
            return Ok(());
        }
        let (anchor, _) = survey.bounds(shelf, &(answered..answered))?;
        let needed = anchor.map_or(0, |((sequence, _), _)| sequence);
        for sequence in survey.sequences().take_while(|&sequence| sequence < needed) {
            if Page::read(shelf, sequence)?.is_some_and(|page| !page.points.is_empty()) {
                Page { sequence, stamp: survey.stamp, points: Vec::new() }.write(shelf)?;
            }
        }
        Page { stamp: Stamp { answered, anchor }, ..survey.newest_page(shelf)? }.write(shelf)
    }
}

/// What the pages say together.
pub(crate) struct Survey {
    newest: u32,
    pub stamp: Stamp,
    /// The lowest interval that has a point.
    pub earliest: Option<Interval>,
}

/// How far the meter has got. Each page passes it on to the next.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stamp {
    /// The meter will not answer again for any interval before this.
    pub answered: Interval,
    /// A copy of the point from which energy is still to be stated.
    anchor: Option<Placed>,
}

/// A point, behind its page's sequence number and its position there.
type Placed = ((u32, u8), Point);

impl Survey {
    /// Gives each pair of neighbouring points that bears on these intervals, unless there is none from their end up to
    /// `latest`. Points from a clock that was far off, or that went back, are thereby passed over.
    pub fn walk(
        &self,
        shelf: &mut Shelf<impl Storage>,
        intervals: Range<Interval>,
        latest: Interval,
        mut step: impl FnMut(Point, Point),
    ) -> Result<bool, StorageError> {
        let (before, after) = self.bounds(shelf, &intervals)?;
        let Some((end, after)) = after.filter(|(_, point)| point.interval <= latest) else {
            return Ok(false);
        };
        let (start, mut last) = before.unzip();
        self.each(shelf, |(place, point)| {
            let is_next =
                intervals.contains(&point.interval) && last.is_none_or(|it| it.interval < point.interval);
            if is_next && Some(place) > start && place < end {
                last.replace(point).into_iter().for_each(|last| step(last, point));
            }
        })?;
        last.into_iter().for_each(|last| step(last, after));
        Ok(true)
    }

    /// The nearest point at or before the start, and of those taken since, the nearest at or after the end.
    ///
    /// Of two at one boundary it is the first, so one stay starts with the very registers at which the last ended.
    fn bounds(
        &self,
        shelf: &mut Shelf<impl Storage>,
        intervals: &Range<Interval>,
    ) -> Result<(Option<Placed>, Option<Placed>), StorageError> {
        let (mut before, mut after) = (None::<Placed>, None::<Placed>);
        self.each(shelf, |placed @ (place, Point { interval, .. })| {
            if before.is_some_and(|(earlier, _)| place <= earlier) {
                return;
            }
            if interval <= intervals.start && before.is_none_or(|(_, best)| best.interval < interval) {
                (before, after) = (Some(placed), None);
            } else if interval >= intervals.end && after.is_none_or(|(_, best)| interval < best.interval) {
                after = Some(placed);
            }
        })?;
        Ok((before, after))
    }

    /// The anchor, and then all in the order in which they were taken.
    fn each(
        &self,
        shelf: &mut Shelf<impl Storage>,
        mut visit: impl FnMut(Placed),
    ) -> Result<(), StorageError> {
        self.stamp.anchor.into_iter().for_each(&mut visit);
        for sequence in self.sequences() {
            if let Some(page) = Page::read(shelf, sequence)? {
                page.iter()
                    .zip(0..=u8::MAX)
                    .for_each(|(point, position)| visit(((sequence, position), point)));
            }
        }
        Ok(())
    }

    fn sequences(&self) -> impl Iterator<Item = u32> + use<> {
        self.newest.saturating_sub(u32::from(Record::PAGES) - 1)..=self.newest
    }

    fn newest_page(&self, shelf: &mut Shelf<impl Storage>) -> Result<Page, StorageError> {
        let points = Page::read(shelf, self.newest)?.map(|page| page.points).unwrap_or_default();
        Ok(Page { sequence: self.newest, stamp: self.stamp, points })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    sequence: u32,
    stamp: Stamp,
    /// Each as its differences from the one before, in LEB128. The first is told from zeros.
    ///
    /// A point starts with a head: 0 for the next interval on the same device, or else those two differences follow.
    /// It is then 2 if the clock was set, and otherwise 1.
    #[borsh(deserialize_with = "gridsum_protocol::wire::read_list")]
    points: Vec<u8>,
}

impl Page {
    fn read(shelf: &mut Shelf<impl Storage>, sequence: u32) -> Result<Option<Self>, StorageError> {
        Ok(match shelf.read::<Self>(Self::record(sequence))? {
            Found::Intact(page) if page.sequence == sequence => Some(page),
            _ => None,
        })
    }

    fn write(&self, shelf: &mut Shelf<impl Storage>) -> Result<(), StorageError> {
        shelf.write(Self::record(self.sequence), self)
    }

    fn record(sequence: u32) -> Record {
        Record::Page((sequence % u32::from(Record::PAGES)) as u8)
    }

    fn push(&mut self, point: Point) {
        let last = self.iter().last().unwrap_or_default();
        let mut put = |mut number: u64| {
            while number >= 0x80 {
                self.points.push(number as u8 | 0x80);
                number >>= 7;
            }
            self.points.push(number as u8);
        };
        match (point.interval.wrapping_sub(last.interval), point.device ^ last.device) {
            (1, 0) if !point.is_stepped => put(0),
            (intervals, device) => {
                [1 + u64::from(point.is_stepped), intervals, device].into_iter().for_each(&mut put)
            }
        }
        put(point.import_wh.wrapping_sub(last.import_wh));
        put(point.export_wh.wrapping_sub(last.export_wh));
    }

    fn iter(&self) -> impl Iterator<Item = Point> {
        let (mut bytes, mut point) = (self.points.iter(), Point::default());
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
            let head = take()?;
            let (intervals, device) = if head == 0 { (1, 0) } else { (take()?, take()?) };
            point = Point {
                interval: point.interval.wrapping_add(intervals),
                import_wh: point.import_wh.wrapping_add(take()?),
                export_wh: point.export_wh.wrapping_add(take()?),
                device: point.device ^ device,
                is_stepped: head == 2,
            };
            Some(point)
        })
    }
}
