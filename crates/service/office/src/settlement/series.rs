//! The final series: a district's energy in each interval, made to add up to what was billed there.
//!
//! Signed totals know when energy flowed, but lack the readings that were missed. Statements have all of it, but only
//! by band. So each band's gap between the two is shared over its intervals, mostly where readings are missing.
//!
//! It is worked out from the totals and from the sums that the reconciliation shows, and from nothing else.

use super::reconciliation::{Billed, District};
use super::{ByBand, Settlement};
use anyhow::ensure;
use futures::TryStreamExt;
use gridsum_protocol::Interval;
use gridsum_protocol::cover::METERS_MIN;
use gridsum_protocol::outage::OVERALL_LOW_PERCENT;
use std::collections::HashMap;

/// Halving a range so often leaves nothing that an `f64` could tell apart.
const BISECTIONS: usize = 200;
/// Meters are removed and replaced all the time, so bills and totals may differ in this share of the readings.
const MISMATCH_MAX: f64 = 0.01;

/// One district over a period.
#[derive(Clone, Debug)]
pub struct Series {
    /// The district.
    pub district: String,
    /// One for each interval of the period, in order.
    pub points: Vec<Point>,
    /// What its reader should know: why it has no final figures, or what casts doubt on them.
    pub caveats: Vec<Caveat>,
}

/// One district in one interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct Point {
    /// The signed total, unless it was refused.
    pub signed_wh: Option<i64>,
    /// How many meters are listed.
    pub counted_meters: u64,
    /// How many are enrolled.
    pub enrolled_meters: u64,
    /// The interval's share of what was billed. It is an estimate, which nobody has signed.
    pub final_wh: Option<i64>,
}

/// Why a district's series is withheld or in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Caveat {
    /// The sum of a few statements hides none of them.
    #[error("has no final series, since fewer than {METERS_MIN} of its meters have stated")]
    TooFewStatements,
    /// It would rest on estimates.
    #[error("has no final series yet, since half of its meters have not stated")]
    StatementsToCome,
    /// A false statement would be in every interval.
    #[error("does not close, so its series may rest on a false statement; run `gridsum office reconcile`")]
    DoesNotClose,
    /// The estimates take the place of energy that the totals may have counted exactly.
    #[error("is not final, since over a tenth of its meters are billed by estimates")]
    ManyEstimates,
    /// A meter is billed where it stood last, for all of the period.
    #[error(
        "is billed for other meters than it counted, as when some change district, so its series is off by them"
    )]
    OtherMeters,
    /// The office cannot tell whether the homes lacked power, or only a network.
    #[error("had an outage in {0} of its intervals; if that was a power cut, their figures are too high")]
    Outage(usize),
    /// The totals do not say in which intervals such a meter was missing.
    #[error("has industrial meters; energy that one of them missed is in the right band, but spread over it")]
    Industrial,
}

impl Caveat {
    /// Whether the series must not be settled on as it is. The other caveats only blur when its energy flowed.
    pub fn is_unsettled(self) -> bool {
        !matches!(self, Self::Outage(_) | Self::Industrial)
    }
}

impl Settlement {
    /// Each district's series, in order of name.
    pub async fn series(&self) -> anyhow::Result<Vec<Series>> {
        let period = self.period.calendar.period();
        ensure!(
            self.store.next_interval().await? >= period.end,
            "the period's totals are not all in; `gridsum office status` shows how far it is"
        );
        let mut totals = self.totals().await?;
        let series = |(name, district): (String, District)| {
            let mut points = totals.remove(&name).unwrap_or_else(|| self.no_totals());
            let stating_meters = district.meters - district.silent_meters;
            let caveats = if stating_meters < METERS_MIN.into() {
                vec![Caveat::TooFewStatements]
            } else if 2 * stating_meters <= district.meters {
                vec![Caveat::StatementsToCome]
            } else {
                self.share_gaps(&district, &mut points);
                self.doubts(&district, &points)
            };
            Series { district: name, points, caveats }
        };
        Ok(self.districts().await?.into_iter().map(series).collect())
    }

    /// What casts doubt on a district's final figures.
    fn doubts(&self, district: &District, points: &[Point]) -> Vec<Caveat> {
        let readings = points.iter().map(|it| it.enrolled_meters as f64).sum::<f64>();
        let is_outage =
            |it: &&Point| 100 * it.counted_meters < u64::from(OVERALL_LOW_PERCENT) * it.enrolled_meters;
        let outages = points.iter().filter(is_outage).count();
        let doubts = [
            (!district.closes(self.period.calendar.names.len()), Caveat::DoesNotClose),
            (10 * district.silent_meters > district.meters, Caveat::ManyEstimates),
            (district.mismatched_readings() > MISMATCH_MAX * readings, Caveat::OtherMeters),
            (outages > 0, Caveat::Outage(outages)),
            (district.has_industry, Caveat::Industrial),
        ];
        doubts.into_iter().filter_map(|(holds, caveat)| holds.then_some(caveat)).collect()
    }

    /// Fills in the final figures.
    fn share_gaps(&self, district: &District, points: &mut [Point]) {
        let (calendar, whole) = (&self.period.calendar, district.billed(None));
        let mut members = ByBand::<Vec<&mut Point>>::default();
        // The bills' own errors are spread evenly. Or else all of them would land on one missed reading.
        let even_weight = whole.inexact_wh / points.len() as f64;
        for (interval, point) in calendar.period().zip(points) {
            members[calendar.band(interval).unwrap_or(0)].push(point);
        }
        let band = |(number, points)| Band::new(points, district.billed(Some(number)), even_weight);
        let bands = Vec::from_iter(members.into_iter().take(calendar.names.len()).enumerate().map(band));

        // Where figures are merged, statements only bound a band's energy, and the totals decide within those bounds.
        let (mut low, mut high) = (-1e18, 1e18);
        for _ in 0..BISECTIONS {
            let middle = (low + high) / 2.0;
            match bands.iter().map(|band| band.wh(middle)).sum::<f64>() < whole.wh {
                true => low = middle,
                false => high = middle,
            }
        }
        // Running sums are rounded, so that the parts add up.
        let mut so_far = 0.0_f64;
        for band in bands {
            let gap_per_weight = (band.wh(high) - band.scaled_wh) / band.weight;
            for (point, scaled_wh, weight) in band.points {
                let before = so_far.round();
                so_far += scaled_wh + gap_per_weight * weight;
                point.final_wh = Some((so_far.round() - before) as i64);
            }
        }
    }

    async fn totals(&self) -> anyhow::Result<HashMap<String, Vec<Point>>> {
        let sql = "SELECT district, interval_number, net_wh, counted_meters, enrolled_meters FROM totals
                   WHERE interval_number >= $1 AND interval_number < $2 AND district <> ''";
        let period = self.period.calendar.period();
        let query = sqlx::query_as::<_, (String, i64, Option<i64>, i64, i64)>(sql);
        let mut rows = query.bind(period.start as i64).bind(period.end as i64).fetch(self.store.pool());
        let mut totals = HashMap::new();
        while let Some((district, interval, signed_wh, counted, enrolled)) = rows.try_next().await? {
            let points = totals.entry(district).or_insert_with(|| self.no_totals());
            points[(interval as Interval - period.start) as usize] = Point {
                signed_wh,
                counted_meters: counted as u64,
                enrolled_meters: enrolled as u64,
                final_wh: None,
            };
        }
        Ok(totals)
    }

    fn no_totals(&self) -> Vec<Point> {
        self.period.calendar.period().map(|_| Point::default()).collect()
    }
}

/// One district's intervals in one band.
struct Band<'a> {
    /// Each with its total scaled to all enrolled meters, and its weight in sharing what is left of the gap.
    points: Vec<(&'a mut Point, f64, f64)>,
    /// The sums of those two.
    scaled_wh: f64,
    weight: f64,
    billed: Billed,
}

impl<'a> Band<'a> {
    fn new(points: Vec<&'a mut Point>, billed: Billed, even_weight: f64) -> Self {
        let readings = points.iter().map(|point| point.enrolled_meters as f64).sum::<f64>();
        let weigh = |point: &'a mut Point| {
            let (counted, mean_wh) = match point.signed_wh {
                Some(wh) => (point.counted_meters, wh as f64 / point.counted_meters.max(1) as f64),
                None => (0, billed.wh / readings.max(1.0)),
            };
            let missed_wh = point.enrolled_meters.saturating_sub(counted) as f64 * mean_wh;
            let scaled_wh = point.signed_wh.unwrap_or(0) as f64 + missed_wh;
            // A weight has no sign. Noon's export would cancel the evening, and a sum near zero magnify every share.
            (point, scaled_wh, missed_wh.abs() + even_weight)
        };
        let points = Vec::from_iter(points.into_iter().map(weigh));
        let (scaled_wh, weight) = (points.iter().map(|it| it.1).sum(), points.iter().map(|it| it.2).sum());
        Self { points, scaled_wh, weight, billed }
    }

    /// Its energy, if the period's gap comes to so much for each unit of weight.
    fn wh(&self, gap_per_weight: f64) -> f64 {
        (self.scaled_wh + gap_per_weight * self.weight).max(self.billed.min_wh).min(self.billed.max_wh)
    }
}
