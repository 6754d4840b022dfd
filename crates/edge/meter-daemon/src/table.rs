//! Samples from CSV: `time,import_wh,export_wh`, and `serial` if meters may be swapped.

use crate::error::StationError;
use crate::sample::{Arrival, Event};
use gridsum_meter::Sample;
use gridsum_protocol::UnixMs;
use std::io::Read;

/// Tells of each row as soon as it is whole. A bad row is skipped, like a bad telegram.
pub(crate) fn read(
    input: impl Read,
    mut tell: impl FnMut(Event) -> Result<(), StationError>,
) -> Result<(), StationError> {
    let unreadable = |error: csv::Error| StationError::Input("standard input".into(), error.into());
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_reader(input);
    let header = reader.headers().map_err(unreadable)?.clone();
    let column = |name| header.iter().position(|title| title == name);
    let [Some(time), Some(import), Some(export)] = ["time", "import_wh", "export_wh"].map(column) else {
        return Err(StationError::Header);
    };
    let serial = column("serial");
    for row in reader.byte_records() {
        let row = csv::StringRecord::from_byte_record_lossy(row.map_err(unreadable)?);
        let sample = || {
            if row.len() != header.len() {
                return Err("it has another number of fields than the header");
            }
            let at_ms =
                parse_time(&row[time]).ok_or("time must be like 2027-01-31T12:15:00Z, or Unix seconds")?;
            Ok(Sample {
                at_ms,
                // A script may be stamping live rows with this machine's clock.
                uptime_ms: Arrival::now().uptime_at(at_ms),
                import_wh: row[import].parse().map_err(|_| "import_wh must be a whole number, 0 or more")?,
                export_wh: row[export].parse().map_err(|_| "export_wh must be a whole number, 0 or more")?,
                device: Sample::device_of(serial.map_or("", |column| &row[column])),
            })
        };
        let line = row.position().map_or(0, csv::Position::line);
        tell(sample().map_or_else(|why| Event::Skipped(format!("line {line}: {why}")), Event::Sample))?;
    }
    Ok(())
}

fn parse_time(text: &str) -> Option<UnixMs> {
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
                Event::Sample(sample) => {
                    format!("{} {} {}", sample.at_ms, sample.import_wh, sample.export_wh)
                }
                other => format!("{other:?}")[9..15].into(),
            });
            Ok(())
        };
        read(text.as_bytes(), tell).unwrap();
        assert_eq!(told, ["5000 20 1", "line 3", "line 4", "8000 30 2"]);
        assert!(matches!(read(&b"when,wh\n"[..], |_| Ok(())), Err(StationError::Header)));
    }
}
