//! Bands of similar price, from a CSV of spot prices.

use crate::file::FileError;
use gridsum_sheet::{DecimalMarks, Sheet, SheetError};
use jiff::{SignedDuration, Timestamp, ZonedDateTime};
use rust_decimal::Decimal;
use std::fs::File;
use std::path::{Path, PathBuf};

/// Markets quote by the hour at the coarsest. A price is never stretched further, to hide a missing row.
const PRICE_LASTS_MAX: SignedDuration = SignedDuration::from_hours(1);
/// Keeps sums of prices far from overflow.
const PRICE_MAX: i64 = 1_000_000_000;

/// Rows of `start,price` in any order, after a header. Each price holds until the next start.
pub(crate) struct Prices {
    path: PathBuf,
    rows: Vec<Row>,
}

struct Row {
    line: Option<u64>,
    start: Timestamp,
    price: Decimal,
}

impl Prices {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let broken = |error| match error {
            SheetError::Io(error) => FileError::new(path, None, error),
            SheetError::Row { line, why } => FileError::new(path, Some(line), why),
        };
        let mut sheet = File::open(path).and_then(Sheet::new).map_err(SheetError::Io).map_err(broken)?;
        let (header, [start, price]) = sheet.header(["start", "price"]).map_err(broken)?;
        let all = sheet.map(|row| row?.under(&header)).collect::<Result<Vec<_>, _>>().map_err(broken)?;
        let marks = DecimalMarks::from_iter(all.iter().map(|row| &row.cells[price]));
        let mut rows = Vec::<Row>::new();
        for row in all {
            let (start, price, line) =
                (&row.cells[start], row.number_among(price, marks).map_err(broken)?, Some(row.line));
            let wrong = |what| FileError::new(path, line, what);
            let start = start.parse().map_err(|_| {
                wrong(format!("{start:?} is not a time with an offset, like 2027-03-01T00:00+01:00"))
            })?;
            let price = (price.parse().or_else(|_| Decimal::from_scientific(&price)).ok())
                .filter(|price| price.abs() <= PRICE_MAX.into())
                .ok_or_else(|| wrong(format!("{price:?} is not a price, like -12.5")))?;
            rows.push(Row { line, start, price });
        }
        rows.sort_by_key(|row| row.start);
        rows.dedup_by_key(|row| (row.start, row.price));
        if let Some([first, second]) = rows.array_windows().find(|[one, next]| one.start == next.start) {
            let what = format!("line {} gives this start another price", first.line.unwrap_or(1));
            return Err(FileError::new(path, second.line, what));
        }
        Ok(Self { path: path.into(), rows })
    }

    /// Sorts blocks by price into equally large bands, cheapest first. Returns each one's band, and each band's mean.
    pub fn bands(
        &self,
        starts: &[ZonedDateTime],
        length: SignedDuration,
        count: usize,
    ) -> Result<(Vec<usize>, Vec<Decimal>), FileError> {
        let prices = starts.iter().map(|start| self.mean(start, length)).collect::<Result<Vec<_>, _>>()?;
        let mut by_price: Vec<_> = (0..prices.len()).collect();
        by_price.sort_by_key(|&position| prices[position]);
        let mut bands = vec![0; prices.len()];
        let fill = |band| {
            let members = &by_price[band * prices.len() / count..(band + 1) * prices.len() / count];
            members.iter().for_each(|&position| bands[position] = band);
            let sum: Decimal = members.iter().map(|&position| prices[position]).sum();
            (sum / Decimal::from(members.len())).round_dp(6).normalize()
        };
        let means = (0..count).map(fill).collect();
        Ok((bands, means))
    }

    /// A block's price is the mean over its time, since the market may quote more finely.
    fn mean(&self, start: &ZonedDateTime, length: SignedDuration) -> Result<Decimal, FileError> {
        let (mut moment, end) = (start.timestamp(), start.timestamp() + length);
        let mut sum = Decimal::ZERO;
        while moment < end {
            let (before, after) = self.rows.split_at(self.rows.partition_point(|row| row.start <= moment));
            let current = before.last().filter(|row| row.start.duration_until(moment) < PRICE_LASTS_MAX);
            let row = current.ok_or_else(|| {
                let when = moment.to_zoned_datetime(start.time_zone().clone());
                let what = format!("no price follows for {}", when.strftime("%FT%R%:z"));
                FileError::new(&self.path, before.last().map_or(Some(1), |row| row.line), what)
            })?;
            let until = after.first().map_or(end, |next| next.start.min(end));
            let until = row.start.checked_add(PRICE_LASTS_MAX).map_or(until, |lapse| lapse.min(until));
            sum += row.price * Decimal::from(moment.duration_until(until).as_millis());
            moment = until;
        }
        Ok(sum / Decimal::from(length.as_millis()))
    }
}
