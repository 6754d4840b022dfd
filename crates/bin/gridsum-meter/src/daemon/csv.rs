//! Samples from CSV: `time,import_wh,export_wh`, and `serial` if meters may be swapped.

use crate::daemon::backlog::SignBacklog;
use crate::daemon::clock::ClockReading;
use crate::daemon::error::DaemonError;
use crate::daemon::lines::{Line, Lines};
use crate::daemon::pace::Repeater;
use crate::daemon::sample::SourceEvent;
use gridsum_meter::Sample;
use gridsum_protocol::UnixMs;
use gridsum_sheet::Row;
use std::io::Read;

/// A row whose time is this close to the wall clock is taken to have been stamped by it. A script rounds to seconds,
/// and its row takes a moment to arrive.
const STAMP_AGE_MS_MAX: u64 = 2000;

/// Tells of each row as soon as it is whole. A bad row is skipped, like a bad telegram. The line `outage` says that the home
/// is switched off, or has been since the last row. A writer of CSV may pad it with other cells.
///
/// With `signs`, rows come when a register moves. A line that is empty, or holds only a time, is then a sign of life.
pub(crate) fn read_rows(
    input: impl Read,
    signs: Option<SignBacklog>,
    mut now: impl FnMut() -> ClockReading,
    mut tell: impl FnMut(SourceEvent) -> Result<(), DaemonError>,
) -> Result<(), DaemonError> {
    let unreadable = |error| DaemonError::Input("standard input".into(), error);
    let mut lines = Lines::new(input);
    let (header, [time, import, export]) = lines.header(["time", "import_wh", "export_wh"])?;
    let serial = header.column("serial")?.or(header.column("serial_number")?);
    let sample = |row: Row, arrival: ClockReading, last_ms: UnixMs| {
        let row = row.under(&header)?;
        let [import_wh, export_wh] =
            [row.number(import)?, row.number(export)?].map(|text| parse_whole(&text));
        let parse = || {
            let at_ms = parse_time(&row.cells[time])
                .ok_or("time must be like 2027-01-31T12:15:00Z, or Unix seconds")?;
            let at_ms = correct(whole(at_ms, last_ms).ok_or("time has lost some of its digits")?, arrival);
            Ok(Sample {
                at_ms,
                // A script may be stamping live rows with this machine's clock.
                uptime_ms: arrival.uptime_at(at_ms),
                import_wh: import_wh.ok_or("import_wh must be a whole number, in digits alone")?,
                export_wh: export_wh.ok_or("export_wh must be a whole number, in digits alone")?,
                device: Sample::device_of(serial.map_or("", |column| &row.cells[column])),
            })
        };
        parse().map_err(|why: &str| row.error(why))
    };
    let mut paced = signs.map(|backlog| (Repeater::default(), backlog));
    let (mut good, mut bad, mut last_ms) = (0u64, 0u64, 0);
    while let Some(line) = lines.next().map_err(unreadable)? {
        let arrival = now();
        let row = match (line, &mut paced) {
            (Line::Blank | Line::EmptyCells, None) => continue,
            (Line::Blank, Some((repeater, backlog))) => {
                let late = backlog.lateness(arrival).into_iter();
                match backlog.is_fresh(arrival) {
                    true => late.chain(repeater.sample(arrival.now_ms, arrival)).try_for_each(&mut tell)?,
                    false => tell(repeater.skip())?,
                }
                continue;
            }
            (Line::Row(row), _) if row.cells.iter().any(|it| it.eq_ignore_ascii_case("outage")) => {
                tell(SourceEvent::Interrupted)?;
                continue;
            }
            (Line::Row(row), Some((repeater, _))) if let Some(at_ms) = lone_time(&row, last_ms) => {
                repeater.sample(correct(at_ms, arrival), arrival).into_iter().try_for_each(&mut tell)?;
                continue;
            }
            (Line::EmptyCells, Some(_)) => Err("a row has only empty cells".into()),
            (Line::Row(row), _) => sample(row, arrival, last_ms).map_err(|why| why.to_string()),
            (Line::Damaged(why), _) => Err(why.to_string()),
        };
        match &row {
            Ok(sample) => (good, last_ms) = (good + 1, sample.at_ms.min(arrival.now_ms)),
            Err(_) => bad += 1,
        }
        match (row, &mut paced) {
            (Ok(sample), Some((repeater, backlog))) => {
                backlog.note_row(sample.at_ms, arrival);
                repeater.hold(sample)?;
            }
            (Ok(sample), None) => tell(SourceEvent::Sample(sample, arrival.until(sample.at_ms)))?,
            (Err(why), paced) => {
                paced.iter_mut().for_each(|(repeater, _)| repeater.forget());
                tell(SourceEvent::Skipped(why))?;
            }
        }
    }
    if good + bad == 0 {
        tracing::warn!("the CSV has a header, and no rows");
    }
    if good == 0 && bad > 0 {
        return Err(DaemonError::NoUsableRow);
    }
    paced.map_or(Ok(()), |(repeater, _)| repeater.check_signs())
}

#[cfg(test)]
pub(crate) fn read(
    input: impl Read,
    tell: impl FnMut(SourceEvent) -> Result<(), DaemonError>,
) -> Result<(), DaemonError> {
    read_rows(input, None, ClockReading::now, tell)
}

#[cfg(test)]
pub(crate) fn read_paced_by_use(
    input: impl Read,
    tell: impl FnMut(SourceEvent) -> Result<(), DaemonError>,
) -> Result<(), DaemonError> {
    read_rows(input, Some(SignBacklog::new(900_000, 30_000)), ClockReading::now, tell)
}

/// The time on a line that has no separator. With empty cells beside it, it is the row of a sensor that is away.
fn lone_time(row: &Row, last_ms: UnixMs) -> Option<UnixMs> {
    whole(parse_time(row.cells.get(0).filter(|_| row.cells.len() == 1)?)?, last_ms)
}

/// Refuses Unix seconds that have lost a digit since the last row. They would pass for a clock that was set back.
fn whole(at_ms: UnixMs, last_ms: UnixMs) -> Option<UnixMs> {
    (at_ms.checked_ilog10() >= last_ms.checked_ilog10()).then_some(at_ms)
}

/// Moves a row's time from the wall clock to the steady clock, if it was stamped by this machine. Otherwise it would
/// share the error of a wall clock that is wrong for a moment.
fn correct(at_ms: UnixMs, arrival: ClockReading) -> UnixMs {
    match at_ms.abs_diff(arrival.wall_ms) <= STAMP_AGE_MS_MAX {
        true => at_ms.saturating_add(arrival.now_ms).saturating_sub(arrival.wall_ms),
        false => at_ms,
    }
}

/// Scripts write a whole number as `12.0`. But `12.000` may be in thousands, or in kWh.
fn parse_whole(text: &str) -> Option<u64> {
    [".0", ".00"].iter().find_map(|zeros| text.strip_suffix(zeros)).unwrap_or(text).parse().ok()
}

/// Reads RFC 3339 with an offset, or Unix seconds.
pub fn parse_time(text: &str) -> Option<UnixMs> {
    let instant = match text.parse() {
        Ok(seconds) => jiff::Timestamp::from_second(seconds),
        Err(_) => text.parse(),
    };
    instant.ok()?.as_millisecond().try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bad_rows_are_named_and_the_rest_are_read() {
        let text = "export_wh,time,import_wh\n1,1970-01-01T01:00:05+01:00,20\n1,1970-01-01T00:00:06,20\n2,7\n2, 8 ,30";
        let mut told = Vec::new();
        let tell = |event| {
            told.push(match event {
                SourceEvent::Sample(sample, _) => {
                    format!("{} {} {}", sample.at_ms, sample.import_wh, sample.export_wh)
                }
                other => format!("{other:?}")[9..15].into(),
            });
            Ok(())
        };
        read(text.as_bytes(), tell).unwrap();
        assert_eq!(told, ["5000 20 1", "line 3", "line 4", "8000 30 2"]);
        assert!(matches!(read(&b"when,wh\n"[..], |_| Ok(())), Err(DaemonError::Header(_))));
    }

    #[test]
    fn a_row_that_was_stamped_while_the_clock_was_wrong_is_corrected() {
        let arrival = ClockReading { now_ms: 50_400, wall_ms: 3_650_400, ..ClockReading::default() };
        assert_eq!([3_650_000, 20_000].map(|at_ms| correct(at_ms, arrival)), [50_000, 20_000]);
    }

    #[test]
    fn a_file_of_nothing_but_bad_rows_is_no_success() {
        let text = "Time;Import Wh;Export Wh\r\n31/01/2027 12:00;20;0\r\n";
        assert!(matches!(read(text.as_bytes(), |_| Ok(())), Err(DaemonError::NoUsableRow)));
    }
}
