//! The calendar file that the utility writes. `docs/billing.md` has examples of each kind.

use crate::spot::Prices;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::{BAND_INTERVALS_MIN, BAND_NAME_MAX, BANDS_MAX, PERIOD_DAYS};
use gridsum_protocol::billing::{Calendar, CalendarError, OfficeKeys};
use gridsum_protocol::committee::Committee;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ZonedDateTime};
use rust_decimal::Decimal;
use serde::Deserialize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use toml::Spanned;

const WEEKDAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];

/// A calendar, and what its file says besides.
#[derive(Clone, Debug)]
pub struct Compiled {
    /// Ready to be signed.
    pub calendar: Calendar,
    /// If the bands were made from spot prices, the mean price in each, in the CSV's own unit.
    pub mean_prices: Option<Vec<Decimal>>,
}

/// Reads a calendar file, and the spot prices that it may name.
pub fn compile(path: &Path, committee: &Committee, office: OfficeKeys) -> Result<Compiled, FileError> {
    let text = std::fs::read_to_string(path).map_err(|error| FileError::new(path, None, error))?;
    let place = |Mistake(span, what)| {
        let line = span.and_then(|span| text.get(..span.start)).map(|head| head.split('\n').count() as u64);
        FileError::new(path, line, what)
    };
    let file: File = toml::from_str(&text).map_err(|e| place(Mistake(e.span(), e.message().into())))?;
    let (mut calendar, starts) = file.period(committee, office).map_err(place)?;

    let (bands, mean_prices) = match &file.spot {
        None => (file.bands_by_rule(&starts).map_err(place)?, None),
        Some(spot) => {
            let count = spot.band_count(&file, starts.len()).map_err(place)?;
            let prices = Prices::read(&path.with_file_name("").join(&spot.prices))?;
            let (bands, means) = prices.bands(&starts, count)?;
            (bands, Some(means))
        }
    };
    calendar.bands = bands.into_iter().collect();
    calendar.names = match &mean_prices {
        Some(means) => (1..=means.len()).map(|rank| format!("spot-{rank}")).collect(),
        None => file.names().into_iter().map(|name| name.get_ref().clone()).collect(),
    };
    calendar.check(committee).map_err(|error| place(file.explain(error, &calendar)))?;
    Ok(Compiled { calendar, mean_prices })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    time_zone: Spanned<String>,
    first_day: Spanned<toml::value::Date>,
    last_day: Spanned<toml::value::Date>,
    /// Only for a rehearsal, whose intervals are not in real time.
    first_interval: Option<Spanned<Interval>>,
    #[serde(default)]
    band: Vec<Rule>,
    spot: Option<Spot>,
}

impl File {
    /// The calendar without its bands, and when each interval starts.
    fn period(
        &self,
        committee: &Committee,
        office: OfficeKeys,
    ) -> Result<(Calendar, Vec<ZonedDateTime>), Mistake> {
        let zone = TimeZone::get(self.time_zone.get_ref()).map_err(|_| {
            at(&self.time_zone, "no such time zone; give its IANA name, like Europe/Brussels")
        })?;
        let (first_day, last_day) = (date(&self.first_day)?, date(&self.last_day)?);
        let day_count = usize::try_from(first_day.duration_until(last_day).as_hours() / 24 + 1).unwrap_or(0);
        if !PERIOD_DAYS.contains(&day_count) {
            return Err(at(&self.last_day, format!("{}, and this has {day_count}", CalendarError::Period)));
        }
        let midnight = |day: Date| {
            u64::try_from(day.to_zoned_datetime(zone.clone()).ok()?.timestamp().as_millisecond()).ok()
        };
        let midnights: Vec<_> =
            first_day.series(jiff::Span::new().days(1)).take(day_count + 1).map_while(midnight).collect();
        let (Some(&start_ms), true) = (midnights.first(), midnights.len() > day_count) else {
            return Err(at(&self.first_day, "the date is out of range"));
        };
        let (first, interval_ms) = self.first_interval(committee, start_ms)?;
        if midnights.iter().any(|midnight_ms| (midnight_ms - start_ms) % interval_ms != 0) {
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
            let since = SignedDuration::from_millis((start_ms + position * interval_ms) as i64);
            (Timestamp::UNIX_EPOCH + since).to_zoned_datetime(zone.clone())
        };
        let starts = (0..(midnights[day_count] - start_ms) / interval_ms).map(start).collect();
        Ok((calendar, starts))
    }

    /// The period's first interval, and how long an interval is taken to be.
    fn first_interval(&self, committee: &Committee, start_ms: u64) -> Result<(Interval, u64), Mistake> {
        let schedule = committee.schedule();
        match (&self.first_interval, Calendar::is_time_lapse(schedule)) {
            (Some(first), true) => Ok((*first.get_ref(), Calendar::TIME_LAPSE_INTERVAL_MS)),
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

    /// An interval is in the band of the first rule that fits its start.
    fn bands_by_rule(&self, starts: &[ZonedDateTime]) -> Result<Vec<usize>, Mistake> {
        let names = self.names();
        if let Some(extra) = names.get(BANDS_MAX) {
            return Err(at(extra, format!("a calendar has {BANDS_MAX} bands at most")));
        }
        let last = self.band.last().ok_or(Mistake(None, "there is no [[band]], and no [spot]".into()))?;
        let windows = self.band.iter().map(Rule::window).collect::<Result<Vec<_>, _>>()?;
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
        let size = calendar.bands.iter().filter(|other| *other == usize::from(band)).count();
        let what = format!(
            "the band has {size} intervals, and with fewer than {BAND_INTERVALS_MIN} it would show readings; \
             widen it, or lengthen the period"
        );
        Mistake(self.names().get(usize::from(band)).map(|name| name.span()), what)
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
    fn window(&self) -> Result<Window, Mistake> {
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
        Ok(Window {
            weekdays: ranges(&self.days, days, "days are written like \"mon-fri\" or \"sat, sun\"")?,
            minutes: ranges(
                &self.hours,
                hours,
                "hours are written like \"22:00-07:00\" or \"07:00-09:00, 17:00-21:00\"",
            )?,
            dates: self.dates.as_ref().map(|dates| dates.iter().map(date).collect()).transpose()?,
        })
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

fn date(text: &Spanned<toml::value::Date>) -> Result<Date, Mistake> {
    let toml::value::Date { year, month, day } = *text.get_ref();
    Date::new(year as i16, month as i8, day as i8).map_err(|_| at(text, "there is no such date"))
}

/// `[spot]`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Spot {
    /// Relative to the calendar file.
    prices: PathBuf,
    bands: Spanned<usize>,
}

impl Spot {
    fn band_count(&self, file: &File, intervals: usize) -> Result<usize, Mistake> {
        if let Some(rule) = file.band.first() {
            return Err(at(&rule.name, "a calendar has [[band]] or [spot], and not both"));
        }
        let (count, most) = (*self.bands.get_ref(), BANDS_MAX.min(intervals / BAND_INTERVALS_MIN));
        let wrong = || at(&self.bands, format!("this period has room for 1 to {most} bands"));
        (1..=most).contains(&count).then_some(count).ok_or_else(wrong)
    }
}

/// What is wrong, and where in the file's text.
struct Mistake(Option<Range<usize>>, String);

fn at<T>(value: &Spanned<T>, what: impl Into<String>) -> Mistake {
    Mistake(Some(value.span()), what.into())
}

/// What is wrong with a calendar file or its prices, and where.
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
