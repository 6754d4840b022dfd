//! Meters that keep dropping off the list and coming back.
//!
//! Whoever controls a meter's route can keep it out of every other interval. Each time the total then steps by that
//! home's reading, and enough steps give its load away through the noise of the other homes. No rule on one interval
//! prevents this, but the lists of many show it.

use gridsum_client::reader::{NoTotals, Reader, Which};
use gridsum_protocol::list::Listed;
use gridsum_protocol::{Interval, MeterId};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Counts each meter's lapses, in 18 bytes a meter however many intervals it is shown.
#[derive(Debug, Default)]
pub struct Attendance {
    /// In order of meter.
    tracks: Vec<Track>,
    /// A number for each district's name.
    districts: BTreeMap<String, u32>,
    /// How many intervals have ended, which is also the number of the one being shown.
    intervals: u16,
}

impl Attendance {
    /// Reads the verified lists of these intervals, one at a time. Returns those that could not be read too.
    pub async fn fetch(
        reader: &Reader,
        intervals: RangeInclusive<Interval>,
    ) -> (Self, Vec<(Interval, NoTotals)>) {
        let (mut attendance, mut unread) = (Self::default(), Vec::new());
        for interval in intervals {
            match fetch_list(reader, interval).await {
                Ok(parts) => attendance.add(parts.iter().map(|(district, part)| (&district[..], &part[..]))),
                Err(error) => unread.push((interval, error)),
            }
        }
        (attendance, unread)
    }

    /// Takes the next interval's list, in any number of parts, each with its district. Only 65,535 are counted.
    pub fn add<'a>(&mut self, parts: impl IntoIterator<Item = (&'a str, &'a [Listed])>) {
        let (now, mut newcomers) = (self.intervals, Vec::new());
        let Some(intervals) = now.checked_add(1) else { return };
        for (name, part) in parts {
            let next = u32::try_from(self.districts.len()).unwrap_or(u32::MAX);
            let district = *self.districts.entry(name.to_owned()).or_insert(next);
            for &Listed { meter, .. } in part {
                match self.tracks.binary_search_by_key(&meter, |track| track.meter) {
                    Ok(position) => self.tracks[position].attend(now, district),
                    Err(_) => newcomers.push(Track { meter, district, last: now, counted: 1, lapses: 0 }),
                }
            }
        }
        if !newcomers.is_empty() {
            self.tracks.reserve_exact(newcomers.len());
            self.tracks.append(&mut newcomers);
            self.tracks.sort_unstable_by_key(|track| track.meter);
        }
        self.intervals = intervals;
    }

    /// How many intervals it has been shown.
    pub fn intervals(&self) -> u16 {
        self.intervals
    }

    /// So many lapses that few among two million meters have them by chance, if each misses one interval in 200.
    pub fn lapses_unlikely(&self) -> u16 {
        3 + self.intervals / 16
    }

    /// The districts in which more lapses than that come by chance, each with how many are unlikely there.
    ///
    /// That is twice the median meter's more, which leaves room for the far end of a mesh. But whoever can keep one meter out
    /// may be able to make all lapse. So it is never over a third of the intervals, and chance gives a quarter at most.
    pub fn lossy_districts(&self) -> BTreeMap<&str, u16> {
        let mut lapses = vec![Vec::new(); self.districts.len()];
        self.tracks.iter().for_each(|track| lapses[track.district as usize].push(track.lapses));
        let (usual, mut lossy) = (self.lapses_unlikely(), BTreeMap::new());
        for (name, &number) in &self.districts {
            let lapses = &mut lapses[number as usize];
            let Some(middle) = lapses.len().checked_sub(1).map(|last| last / 2) else { continue };
            let median = *lapses.select_nth_unstable(middle).1;
            let unlikely = usual.saturating_add(median.saturating_mul(2)).min(self.intervals / 3);
            lossy.extend((unlikely > usual).then_some((&name[..], unlikely)));
        }
        lossy
    }

    /// The meters with at least this many lapses, by the district that they were last counted in, the worst first.
    pub fn flapping(&self, lapses_min: u16) -> BTreeMap<&str, Vec<Flapping>> {
        self.flapping_beside(lapses_min, &BTreeMap::new())
    }

    /// The same, where the `lossy` districts have thresholds of their own. Those spare no meter that is seldom counted twice in a row.
    pub fn flapping_beside(
        &self,
        lapses_min: u16,
        lossy: &BTreeMap<&str, u16>,
    ) -> BTreeMap<&str, Vec<Flapping>> {
        let mut names = vec![("", 0); self.districts.len()];
        for (name, &number) in &self.districts {
            names[number as usize] = (name, lossy.get(&name[..]).copied().unwrap_or(lapses_min));
        }
        let mut by_district = BTreeMap::<_, Vec<_>>::new();
        for &Track { meter, district, counted, lapses, .. } in &self.tracks {
            let (name, district_min) = names[district as usize];
            let alternates = 4 * u32::from(lapses) >= 3 * u32::from(counted);
            if lapses >= if alternates { lapses_min } else { district_min } {
                by_district.entry(name).or_default().push(Flapping { meter, lapses, counted });
            }
        }
        by_district.values_mut().for_each(|meters| meters.sort_by_key(|meter| Reverse(meter.lapses)));
        by_district
    }
}

/// A meter that keeps lapsing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flapping {
    /// The meter.
    pub meter: MeterId,
    /// How often it was counted again after being left out, for one interval or for many.
    pub lapses: u16,
    /// In how many intervals it was counted.
    pub counted: u16,
}

#[derive(Debug)]
#[repr(C, packed(2))]
struct Track {
    meter: MeterId,
    district: u32,
    /// The last interval in which it was counted.
    last: u16,
    counted: u16,
    lapses: u16,
}

const _: () = assert!(size_of::<Track>() == 18);

impl Track {
    fn attend(&mut self, now: u16, district: u32) {
        // A list that names a meter twice fails the audit, but must not overflow a count.
        self.counted += u16::from(now > self.last);
        self.lapses += u16::from(now - self.last > 1);
        (self.last, self.district) = (now, district);
    }
}

async fn fetch_list(reader: &Reader, interval: Interval) -> Result<Vec<(String, Vec<Listed>)>, NoTotals> {
    let publication = reader.publication(Which::Interval(interval), Duration::ZERO).await?;
    let (reader, mut parts) = (reader.at(interval), Vec::new());
    for slice in 0..reader.committee().slices() {
        let names =
            publication.districts().iter().map(|statement| statement.district.clone().unwrap_or_default());
        parts.extend(names.zip(reader.list(&publication, slice).await?));
    }
    Ok(parts)
}
