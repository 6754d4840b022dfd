//! The standing file: the bands, the periods and the office's key, from which every period's calendar follows.
//!
//! The utility writes it, and each operator approves it once. `docs/billing.md` has examples of each kind.

use crate::spot::Prices;
use gridsum_protocol::billing::{BAND_NAME_MAX, BANDS_MAX, PERIOD_DAYS};
use gridsum_protocol::billing::{Calendar, CalendarError, OfficeKeys};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, wire};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, Timestamp, ZonedDateTime};
use rust_decimal::Decimal;
use serde::Deserialize;
use std::io::Read;
use std::num::NonZeroU8;
use std::ops::Range;
use std::path::{Path, PathBuf};
use toml::Spanned;

/// A person must be able to read all of it.
const FILE_BYTES_MAX: u64 = 16 << 10;
/// Twenty years of weeks.
const PERIODS_MAX: u32 = 1040;
const PERIODS_IN_A_YEAR_MAX: u32 = 53;
const WEEKDAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];

/// A calendar, and what its file says besides.
#[derive(Clone, Debug)]
pub struct Compiled {
    /// Ready to be signed.
    pub calendar: Calendar,
    /// If the bands were made from spot prices, the mean price in each, in the CSV's own unit.
    pub mean_prices: Option<Vec<Decimal>>,
}

/// A standing file that has been read. Its periods are numbered from 0.
pub struct Standing {
    path: PathBuf,
    text: String,
    file: File,
}

impl Standing {
    /// Reads a standing file. Most mistakes show only when a period is compiled.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut text = String::new();
        let read =
            std::fs::File::open(path).and_then(|it| it.take(FILE_BYTES_MAX + 1).read_to_string(&mut text));
        if read.map_err(|error| FileError::new(path, None, error))? as u64 > FILE_BYTES_MAX {
            return Err(FileError::new(path, None, format!("it is over {FILE_BYTES_MAX} bytes")));
        }
        let file =
            toml::from_str(&text).map_err(|e| Mistake(e.span(), e.message().into()).place(path, &text))?;
        Ok(Self { path: path.into(), text, file })
    }

    /// The line of a standing file that names an office.
    pub fn office_line(office: &OfficeKeys) -> String {
        format!("office = \"{}\"", hex::encode(wire::encode(office)))
    }

    /// The file as it was read.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Whether another period follows the first.
    pub fn repeats(&self) -> bool {
        self.file.every.is_some()
    }

    /// How many bands are made from spot prices, if they are.
    pub fn spot_bands(&self) -> Option<usize> {
        self.file.spot.as_ref().map(|spot| *spot.bands.get_ref())
    }

    /// Each period's calendar in turn, without its bands. It needs no prices.
    pub fn outlines(
        &self,
        committee: &Committee,
    ) -> impl Iterator<Item = Result<(u32, Calendar), FileError>> {
        let outline = move |number| self.file.period(number, committee).map(|it| (number, it.0));
        let count = if self.repeats() { PERIODS_MAX } else { 1 };
        (0..count).map(move |number| outline(number).map_err(|mistake| self.place(mistake)))
    }

    /// The periods that a person must see before approving: the first, and each in which a band names a date.
    pub fn distinct_periods(&self) -> Result<Vec<u32>, FileError> {
        let named = self.file.band.iter().flat_map(|rule| rule.dates.iter().flatten()).map(date);
        let named = named.collect::<Result<Vec<_>, _>>().map_err(|mistake| self.place(mistake))?;
        let has_named_date = |number: &u32| {
            self.file.days(*number).is_ok_and(|days| named.iter().any(|day| days.contains(day)))
        };
        let later = (1..if self.repeats() { PERIODS_MAX } else { 1 }).filter(has_named_date);
        Ok([0].into_iter().chain(later).collect())
    }

    /// One period's calendar. Spot prices come from whoever compiles it: the file cannot name them.
    pub fn compile(
        &self,
        number: u32,
        committee: &Committee,
        prices: Option<&Path>,
    ) -> Result<Compiled, FileError> {
        let (file, place) = (&self.file, |mistake| self.place(mistake));
        let (mut calendar, starts) = file.period(number, committee).map_err(place)?;
        let (bands, mean_prices) = match &file.spot {
            None => (file.bands_by_rule(&calendar, &starts).map_err(place)?, None),
            Some(spot) => {
                let count = spot.band_count(file, &calendar).map_err(place)?;
                let unpriced = || place(at(&spot.bands, "these bands need spot prices, and none are named"));
                let length = SignedDuration::from_millis(block_ms(&calendar) as i64);
                let (bands, means) =
                    Prices::read(prices.ok_or_else(unpriced)?)?.bands(&starts, length, count)?;
                (bands, Some(means))
            }
        };
        calendar.bands = bands.into_iter().collect();
        calendar.names = file.band_names(mean_prices.as_ref().map(Vec::len));
        calendar.check(committee).map_err(|error| place(file.explain(error, &calendar)))?;
        Ok(Compiled { calendar, mean_prices })
    }

    /// Checks that every period will have a calendar. That does not depend on prices.
    pub fn check_periods(&self, committee: &Committee) -> Result<(), FileError> {
        self.check_length(committee)?;
        if self.repeats() && self.file.spot.is_none() {
            // After the last date that a band names, one year is like another.
            let last_distinct = self.distinct_periods()?.last().copied().unwrap_or(0);
            for number in 0..PERIODS_MAX.min(last_distinct + 1 + PERIODS_IN_A_YEAR_MAX) {
                self.compile(number, committee, None)?;
            }
        }
        Ok(())
    }

    /// Checks that a meter can hold every period's calendar.
    fn check_length(&self, committee: &Committee) -> Result<(), FileError> {
        let file = &self.file;
        // A year has the longest month, and the day on which the clocks go back.
        for number in 0..if self.repeats() { PERIODS_IN_A_YEAR_MAX } else { 1 } {
            let (mut calendar, _) = file.period(number, committee).map_err(|it| self.place(it))?;
            let spot = file.spot.as_ref().map(|spot| spot.band_count(file, &calendar));
            calendar.names = file.band_names(spot.transpose().map_err(|it| self.place(it))?);
            let fits = |days: &usize| {
                let block = Calendar::block(calendar.interval_ms) as usize;
                let bands = (calendar.first..calendar.midnight(*days)).step_by(block).map(|_| 0).collect();
                Calendar { days: calendar.days[..*days].into(), bands, ..calendar.clone() }.fits_a_meter()
            };
            let (days, most) = (calendar.days.len(), (1..=calendar.days.len()).rev().find(fits).unwrap_or(0));
            if most < days {
                let remedy = match PERIOD_DAYS.contains(&most) {
                    true => "shorten the period".into(),
                    false => format!(
                        "{}, so intervals this short must divide a quarter hour",
                        CalendarError::Period
                    ),
                };
                let span =
                    file.every.as_ref().map(Spanned::span).or(file.last_day.as_ref().map(Spanned::span));
                let what = format!(
                    "a period of {days} days is too long for a meter, which holds {most} at most; {remedy}"
                );
                return Err(self.place(Mistake(span, what)));
            }
        }
        Ok(())
    }

    fn place(&self, mistake: Mistake) -> FileError {
        mistake.place(&self.path, &self.text)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    office: Spanned<String>,
    time_zone: Spanned<String>,
    first_day: Spanned<toml::value::Date>,
    /// The length of each period. A file for one period alone has `last_day` instead.
    every: Option<Spanned<String>>,
    last_day: Option<Spanned<toml::value::Date>>,
    /// Only for a rehearsal, whose intervals are not in real time.
    first_interval: Option<Spanned<Interval>>,
    /// The hours that each of a rehearsal's intervals stands for, in place of a quarter of one.
    interval_hours: Option<Spanned<NonZeroU8>>,
    #[serde(default)]
    band: Vec<Rule>,
    spot: Option<Spot>,
}

impl File {
    fn band_names(&self, spot_bands: Option<usize>) -> Vec<String> {
        match spot_bands {
            Some(count) => (1..=count).map(|rank| format!("spot-{rank}")).collect(),
            None => self.names().into_iter().map(|name| name.get_ref().clone()).collect(),
        }
    }

    /// A period's first day, and the day after its last.
    fn days(&self, number: u32) -> Result<Range<Date>, Mistake> {
        let first_day = date(&self.first_day)?;
        let (days, span) = match (&self.every, &self.last_day) {
            (None, Some(last_day)) => {
                (date(last_day)?.tomorrow().ok().map(|end| first_day..end), last_day.span())
            }
            (Some(every), None) => {
                let text = every.get_ref().trim().to_lowercase();
                let length = match text.split_once(' ') {
                    Some((count, "days")) => count.parse::<u8>().ok().map(|count| Span::new().days(count)),
                    _ => (text == "month").then(|| Span::new().months(1)),
                };
                let length =
                    length.ok_or_else(|| at(every, "periods are written like \"month\" or \"14 days\""))?;
                let start = |number: u32| first_day.checked_add(length.checked_mul(number.into()).ok()?).ok();
                (start(number).zip(start(number.saturating_add(1))).map(|(from, to)| from..to), every.span())
            }
            _ => {
                return Err(at(
                    &self.first_day,
                    "follow this with `every`, or for one period with `last_day`",
                ));
            }
        };
        let days = days.ok_or_else(|| at(&self.first_day, "the date is out of range"))?;
        match day_count(&days) {
            count if PERIOD_DAYS.contains(&count) => Ok(days),
            count => Err(Mistake(Some(span), format!("{}, and this has {count}", CalendarError::Period))),
        }
    }

    fn office(&self) -> Result<OfficeKeys, Mistake> {
        let keys = hex::decode(self.office.get_ref()).ok().and_then(|bytes| wire::decode(&bytes).ok());
        keys.ok_or_else(|| at(&self.office, "this is no office's key; `gridsum key office` prints the line"))
    }

    /// A period's calendar without its bands, and when each block starts.
    fn period(&self, number: u32, committee: &Committee) -> Result<(Calendar, Vec<ZonedDateTime>), Mistake> {
        let zone = TimeZone::get(self.time_zone.get_ref()).map_err(|_| {
            at(&self.time_zone, "no such time zone; give its IANA name, like Europe/Brussels")
        })?;
        let (days, office) = (self.days(number)?, self.office()?);
        let (first_day, day_count) = (days.start, day_count(&days));
        let midnight = |day: Date| {
            u64::try_from(day.to_zoned_datetime(zone.clone()).ok()?.timestamp().as_millisecond()).ok()
        };
        let midnights: Vec<_> =
            first_day.series(Span::new().days(1)).take(day_count + 1).map_while(midnight).collect();
        let (Some(origin_ms), Some(&start_ms), true) =
            (midnight(date(&self.first_day)?), midnights.first(), midnights.len() > day_count)
        else {
            return Err(at(&self.first_day, "the date is out of range"));
        };
        let (origin, interval_ms) = self.first_interval(committee, origin_ms)?;
        let first = origin.saturating_add((start_ms - origin_ms) / interval_ms);
        if midnights.iter().any(|midnight_ms| (midnight_ms - origin_ms) % interval_ms != 0) {
            return Err(at(
                &self.time_zone,
                "not every midnight is a boundary between the committee's intervals",
            ));
        }
        let days: Vec<_> = midnights.windows(2).map(|day| ((day[1] - day[0]) / interval_ms) as u16).collect();
        let (deployment, time_zone) =
            (committee.terms().first_roster, zone.iana_name().unwrap_or("UTC").into());
        let (names, bands) = Default::default();
        let calendar =
            Calendar { deployment, office, first, start_ms, interval_ms, time_zone, days, names, bands };
        let start = |position| {
            let since = SignedDuration::from_millis((start_ms + position * block_ms(&calendar)) as i64);
            (Timestamp::UNIX_EPOCH + since).to_zoned_datetime(zone.clone())
        };
        let starts = (0..(midnights[day_count] - start_ms) / block_ms(&calendar)).map(start).collect();
        Ok((calendar, starts))
    }

    /// The first period's first interval, and how long an interval is taken to be.
    fn first_interval(&self, committee: &Committee, start_ms: u64) -> Result<(Interval, u64), Mistake> {
        let schedule = committee.schedule();
        if let (Some(hours), None) = (&self.interval_hours, &self.first_interval) {
            return Err(at(hours, "this is only for a rehearsal, which also gives first_interval"));
        }
        let hours_ms = self.interval_hours.as_ref().map(|hours| u64::from(hours.get_ref().get()) * 3_600_000);
        match (&self.first_interval, Calendar::is_time_lapse(schedule)) {
            (Some(first), true) => {
                Ok((*first.get_ref(), hours_ms.unwrap_or(Calendar::TIME_LAPSE_INTERVAL_MS)))
            }
            (Some(first), false) => {
                Err(at(first, "this is only for committees with intervals under a minute"))
            }
            (None, true) => Err(at(
                &self.first_day,
                "this committee's intervals are under a minute, so each stands for a quarter of an hour; \
                 say which one starts this day, with first_interval",
            )),
            (None, false) => match start_ms.checked_sub(schedule.start(0)) {
                None => Err(at(&self.first_day, "the day starts before the committee's first interval")),
                Some(since_ms) if since_ms % schedule.interval_ms == 0 => {
                    Ok((since_ms / schedule.interval_ms, schedule.interval_ms))
                }
                Some(_) => Err(at(&self.first_day, "its midnight is not a boundary between two intervals")),
            },
        }
    }

    /// Several rules may name one band.
    fn names(&self) -> Vec<&Spanned<String>> {
        let is_first =
            |(position, rule): &(usize, &Rule)| self.band[..*position].iter().all(|r| r.name != rule.name);
        self.band.iter().enumerate().filter(is_first).map(|(_, rule)| &rule.name).collect()
    }

    /// A block is in the band of the first rule that fits its start.
    fn bands_by_rule(&self, calendar: &Calendar, starts: &[ZonedDateTime]) -> Result<Vec<usize>, Mistake> {
        let names = self.names();
        if let Some(extra) = names.get(BANDS_MAX) {
            return Err(at(extra, format!("a calendar has {BANDS_MAX} bands at most")));
        }
        let last = self.band.last().ok_or(Mistake(None, "there is no [[band]], and no [spot]".into()))?;
        let windows = self.band.iter().map(|rule| rule.window(calendar)).collect::<Result<Vec<_>, _>>()?;
        let band = |start: &ZonedDateTime| {
            let rule = self.band.iter().zip(&windows).find(|(_, window)| window.contains(start));
            rule.and_then(|(rule, _)| names.iter().position(|name| **name == rule.name)).ok_or_else(|| {
                let when = start.strftime("%a %F at %R");
                at(&last.name, format!("{when} is in no band; end with a band that has only a name"))
            })
        };
        starts.iter().map(band).collect()
    }

    fn explain(&self, error: CalendarError, calendar: &Calendar) -> Mistake {
        let CalendarError::NarrowBand(band) = error else { return Mistake(None, error.to_string()) };
        let (size, size_min) = (calendar.band_intervals(band.into()), calendar.band_intervals_min());
        let name = self.names().get(usize::from(band)).copied();
        let is_of_dates = self.band.iter().all(|rule| Some(&rule.name) != name || rule.dates.is_some());
        let remedy = match is_of_dates && self.every.is_some() {
            true => "every period needs every band, so give these dates another band's name",
            false => "widen it, or lengthen the period",
        };
        let day =
            crate::civil::start(calendar, calendar.first).map(|it| it.date().to_string()).unwrap_or_default();
        let what = format!(
            "the band has {size} intervals, and with fewer than {size_min} it would show readings in the period \
             from {day}; {remedy}"
        );
        Mistake(name.map(Spanned::span), what)
    }
}

/// `[[band]]`. Whatever is left out does not restrict it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rule {
    name: Spanned<String>,
    days: Option<Spanned<String>>,
    hours: Option<Spanned<String>>,
    dates: Option<Vec<Spanned<toml::value::Date>>>,
}

impl Rule {
    fn window(&self, calendar: &Calendar) -> Result<Window, Mistake> {
        let name = self.name.get_ref();
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
        if !(1..=BAND_NAME_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(at(&self.name, format!("a name has 1 to {BAND_NAME_MAX} letters, digits, - and _")));
        }
        let weekday = |text: &str| WEEKDAYS.iter().position(|day| day.eq_ignore_ascii_case(text));
        let days = |item: &str| {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            Some(weekday(first.trim())?..weekday(last.trim())? + 1)
        };
        let hours = |item: &str| {
            let (from, until) = item.split_once('-')?;
            Some(minute(from.trim())?..minute(until.trim())?).filter(|range| range.start != range.end)
        };
        let window = Window {
            weekdays: ranges(&self.days, days, "days are written like \"mon-fri\" or \"sat, sun\"")?,
            minutes: ranges(
                &self.hours,
                hours,
                "hours are written like \"22:00-07:00\" or \"07:00-09:00, 17:00-21:00\"",
            )?,
            dates: self.dates.as_ref().map(|dates| dates.iter().map(date).collect()).transpose()?,
        };
        let splits_a_block = |range: &Range<usize>| {
            Calendar::block(calendar.interval_ms) > 1 && (range.start % 15, range.end % 15) != (0, 0)
        };
        match &self.hours {
            Some(hours) if window.minutes.iter().any(splits_a_block) => Err(at(
                hours,
                "meters bill by the quarter hour, so these times must end in :00, :15, :30 or :45",
            )),
            _ => Ok(window),
        }
    }
}

/// When a rule holds. A range that does not end after its start goes round the end of the week, or of the day.
struct Window {
    weekdays: Vec<Range<usize>>,
    minutes: Vec<Range<usize>>,
    dates: Option<Vec<Date>>,
}

impl Window {
    fn contains(&self, moment: &ZonedDateTime) -> bool {
        let within = |ranges: &[Range<usize>], value| {
            ranges.iter().any(|r| r.contains(&value) || (r.is_empty() && !(r.end..r.start).contains(&value)))
        };
        within(&self.weekdays, moment.weekday().to_monday_zero_offset() as usize)
            && within(&self.minutes, moment.hour() as usize * 60 + moment.minute() as usize)
            && self.dates.as_ref().is_none_or(|dates| dates.contains(&moment.date()))
    }
}

fn ranges(
    list: &Option<Spanned<String>>,
    parse: impl Fn(&str) -> Option<Range<usize>>,
    form: &str,
) -> Result<Vec<Range<usize>>, Mistake> {
    let Some(list) = list else { return Ok(Vec::from_iter(Some(0..usize::MAX))) };
    list.get_ref().split(',').map(parse).collect::<Option<_>>().ok_or_else(|| at(list, form))
}

fn minute(text: &str) -> Option<usize> {
    let (hour, minute) = text.split_once(':')?;
    let (hour, minute) = (usize::from(hour.parse::<u8>().ok()?), usize::from(minute.parse::<u8>().ok()?));
    Some(hour * 60 + minute).filter(|total| minute < 60 && *total <= 24 * 60)
}

fn block_ms(calendar: &Calendar) -> u64 {
    calendar.interval_ms * u64::from(Calendar::block(calendar.interval_ms))
}

fn day_count(days: &Range<Date>) -> usize {
    usize::try_from(days.start.duration_until(days.end).as_hours() / 24).unwrap_or(0)
}

fn date(text: &Spanned<toml::value::Date>) -> Result<Date, Mistake> {
    let toml::value::Date { year, month, day } = *text.get_ref();
    Date::new(year as i16, month as i8, day as i8).map_err(|_| at(text, "there is no such date"))
}

/// `[spot]`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Spot {
    bands: Spanned<usize>,
}

impl Spot {
    fn band_count(&self, file: &File, calendar: &Calendar) -> Result<usize, Mistake> {
        if let Some(rule) = file.band.first() {
            return Err(at(&rule.name, "a calendar has [[band]] or [spot], and not both"));
        }
        let (count, most) =
            (*self.bands.get_ref(), BANDS_MAX.min(calendar.period().count() / calendar.band_intervals_min()));
        let wrong = || at(&self.bands, format!("this period has room for 1 to {most} bands"));
        (1..=most).contains(&count).then_some(count).ok_or_else(wrong)
    }
}

/// What is wrong, and where in the file's text.
struct Mistake(Option<Range<usize>>, String);

impl Mistake {
    fn place(self, path: &Path, text: &str) -> FileError {
        let line = self.0.and_then(|span| text.get(..span.start)).map(|head| head.split('\n').count() as u64);
        FileError::new(path, line, self.1)
    }
}

fn at<T>(value: &Spanned<T>, what: impl Into<String>) -> Mistake {
    Mistake(Some(value.span()), what.into())
}

/// What is wrong with a standing file or its prices, and where.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {what}", path.display(), line.map(|line| format!(", line {line}")).unwrap_or_default())]
pub struct FileError {
    path: PathBuf,
    line: Option<u64>,
    what: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, line: Option<u64>, what: impl ToString) -> Self {
        Self { path: path.into(), line, what: what.to_string() }
    }
}
