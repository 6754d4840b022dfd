//! Meters that report in every interval, whatever becomes of the roster and the committee, and check the totals.

use crate::deployment::{Deployment, PATIENCE, eventually, row, secret};
use crate::support::sleep_until;
use gridsum_client::access::Access;
use gridsum_client::reader::{Reader, WAIT_MAX, Which};
use gridsum_client::{SendOptions, Uploader, now_ms};
use gridsum_meter::{Dealer, Recipient};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, MeterId, ReportId};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::runtime::Runtime;

/// Added to a meter's number, it gives its second key.
const REKEYED: MeterId = 1 << 32;
/// How many meters that are not enrolled, or not with that key, report all the same.
const STRANGERS: usize = 12;

/// Meters 1 to `size`. The first third are enrolled at the start, and the rest with the change.
pub struct Town {
    size: MeterId,
    first: Arc<Committee>,
    runtime: Runtime,
    /// The first interval in which nobody reports.
    pub end: AtomicU64,
    /// Readings that came too late only because the test was slow to make them.
    pub late: AtomicU64,
}

/// A meter with one of its keys, and where that is enrolled.
struct Home {
    meter: MeterId,
    key: MeterId,
    district: Option<String>,
}

impl Town {
    pub fn new(it: &Deployment, size: MeterId) -> Self {
        let (first, runtime) = (it.committee("epoch0"), Runtime::new().unwrap());
        Self { size, first, runtime, end: AtomicU64::new(Interval::MAX), late: AtomicU64::new(0) }
    }

    pub fn first_rows(size: MeterId) -> String {
        (1..=size / 3).map(|meter| row(meter, "Harbour", meter)).collect()
    }

    /// The rows to enrol and to remove. Of the first meters a tenth leave, a tenth get new keys and a tenth move.
    pub fn change(&self) -> (String, String) {
        let enrol =
            (1..=self.size).filter_map(|meter| self.changed(meter).map(|(d, key)| row(meter, d, key)));
        let remove = (1..=self.size).filter(|meter| self.changed(*meter).is_none());
        (enrol.collect(), remove.map(|meter| format!("{meter}\n")).collect())
    }

    /// Reports until [`Self::end`], and checks each interval. Returns how many were enrolled in the last.
    pub fn live(&self) -> usize {
        let (notice, mut history) = (self.first.terms().notice_intervals, History::new(self.first.clone()));
        let first_roster = self.ask(async |reader| reader.first_roster().await.ok());
        let start = self.first.schedule().last_opened(now_ms()).map_or(0, |last| last + 1);
        std::thread::scope(|scope| {
            let (mut intervals, mut unread) = (Vec::new(), 0);
            for interval in (start..).take_while(|interval| *interval < self.end.load(Relaxed)) {
                // An interval's terms are certain once all that are the notice or more before it are published.
                while unread + notice <= interval {
                    let adopted = self.totals(unread).signed.summary.amendment;
                    while adopted.is_some_and(|last| history.amendments().all(|a| a.digest() != last)) {
                        history = self.ask(async |reader| reader.complete(history.clone()).await.ok());
                    }
                    unread += 1;
                }
                let committee = history.committee_chain().committee_at(interval).clone();
                let roster = history.roster_at(first_roster.clone(), interval);
                let homes = self.homes(&roster);
                let reports = reports(&committee, interval, &homes);
                intervals.push(scope.spawn(move || self.play(committee, interval, &roster, &homes, reports)));
            }
            intervals.into_iter().map(|interval| interval.join().unwrap()).fold(0, |_, counted| counted)
        })
    }

    /// How many meters the change leaves.
    pub fn enrolled_at_last(&self) -> usize {
        (1..=self.size).filter_map(|meter| self.changed(meter)).count()
    }

    fn changed(&self, meter: MeterId) -> Option<(&'static str, MeterId)> {
        match meter % 10 {
            _ if meter > self.size / 3 => Some(("Hill", meter)),
            0 => None,
            1 => Some(("Harbour", meter + REKEYED)),
            2 => Some(("Hill", meter)),
            _ => Some(("Harbour", meter)),
        }
    }

    /// All who are enrolled, and a few who were or will be.
    fn homes(&self, roster: &Roster) -> Vec<Home> {
        let second_keys = (1..=self.size / 3).step_by(10).map(|meter| (meter, meter + REKEYED));
        let keys: Vec<_> = (1..=self.size).map(|meter| (meter, meter)).chain(second_keys).collect();
        let home = |(meter, key): (MeterId, MeterId)| {
            let own =
                roster.find(meter).filter(|(_, e)| **e == secret(key).enrolment(meter, Class::Household));
            Home { meter, key, district: own.map(|(district, _)| roster.districts()[district].name.clone()) }
        };
        let (mut homes, strangers): (Vec<_>, Vec<_>) =
            keys.into_par_iter().map(home).partition(|home| home.district.is_some());
        let step = strangers.len().div_ceil(STRANGERS);
        homes.extend(strangers.into_iter().step_by(step));
        homes
    }

    /// The lists must hold the saved reports, once each, and no others. Returns how many were enrolled.
    fn play(
        &self,
        committee: Arc<Committee>,
        interval: Interval,
        roster: &Roster,
        homes: &[Home],
        reports: Vec<Parcel>,
    ) -> usize {
        let (opening, cutoff) =
            (committee.schedule().opening(interval), committee.schedule().cutoff(interval));
        sleep_until(opening + 300);
        let (ids, sent_ms): (Vec<_>, _) = (reports.iter().map(Parcel::id).collect(), now_ms());
        let deliveries = self.runtime.block_on(async {
            let uploader = Uploader::new(committee.clone(), crate::deployment::uploading()).unwrap();
            let pending = reports.into_iter().map(|report| uploader.deliver(report, SendOptions::default()));
            tokio::time::timeout(PATIENCE, futures::future::join_all(pending)).await.expect("final answers")
        });
        let mut saved: BTreeMap<&str, Vec<(MeterId, ReportId)>> = BTreeMap::new();
        let mut late = 0;
        for ((home, id), delivery) in homes.iter().zip(ids).zip(deliveries) {
            match (&home.district, delivery.outcome) {
                (Some(district), Some(Verdict::Saved)) => {
                    saved.entry(district).or_default().push((home.meter, id))
                }
                // On a busy machine, the reports may not have been made in time.
                (Some(_), Some(Verdict::Late)) if sent_ms + 1000 > cutoff => late += 1,
                (None, None | Some(Verdict::Late | Verdict::Conflict)) => {}
                _ => panic!("interval {interval}, meter {}, key {}: {delivery:?}", home.meter, home.key),
            }
        }

        let totals = self.totals(interval);
        let seen_ms = now_ms().saturating_sub(cutoff);
        totals.verify(&committee).unwrap();
        let list = |slice| self.ask(async |reader| reader.at(interval).list(&totals, slice).await.ok());
        let lists: Vec<_> = (0..committee.slices()).map(list).collect();
        let mut counted = 0;
        for (position, statement) in totals.districts().iter().enumerate() {
            let mut listed: Vec<_> =
                lists.iter().flat_map(|l| &l[position]).map(|e| (e.meter, e.report)).collect();
            let mut saved = saved.remove(statement.district.as_deref().unwrap()).unwrap_or_default();
            [&mut listed, &mut saved].into_iter().for_each(|entries| entries.sort());
            assert!(listed == saved, "interval {interval}: {} listed, {} saved", listed.len(), saved.len());
            let sum = saved.iter().map(|(meter, _)| reading(*meter, interval)).sum();
            let district = &roster.districts()[position];

            let has_cover = saved.len() >= 50 && 4 * saved.len() >= district.meters.len();
            assert_eq!(
                (statement.counted, statement.wh()),
                (saved.len() as u64, has_cover.then_some(sum)),
                "interval {interval}"
            );
            counted += listed.len();
        }
        assert!(saved.is_empty(), "interval {interval} lacks a district");
        let (epoch, adopts) = (committee.terms().epoch, totals.signed.summary.amendment.is_some());
        eprintln!(
            "interval {interval}: epoch {epoch}, adopts {adopts}, {counted} counted, {late} late, after {seen_ms} ms"
        );
        self.late.fetch_add(late as u64, Relaxed);
        counted + late
    }

    fn totals(&self, interval: Interval) -> Publication {
        self.ask(async |reader| reader.publication(Which::Interval(interval), WAIT_MAX).await.ok())
    }

    fn ask<T>(&self, question: impl AsyncFn(Reader) -> Option<T>) -> T {
        let (reader, mut answer) = (Reader::new(self.first.clone(), &Access::default()).unwrap(), None);
        eventually("the committee's answer", || {
            answer = self.runtime.block_on(async { question(reader.follow().await).await });
            answer.is_some()
        });
        answer.unwrap()
    }
}

fn reports(committee: &Committee, interval: Interval, homes: &[Home]) -> Vec<Parcel> {
    let recipient = Recipient::new(committee.terms()).unwrap();
    let report = |home: &Home| {
        let dealer = Dealer::new(home.meter, Class::Household, secret(home.key), &recipient);
        dealer.parcel(interval, reading(home.meter, interval)).unwrap()
    };
    homes.par_iter().map(report).collect()
}

fn reading(meter: MeterId, interval: Interval) -> i64 {
    ((meter * 7 + interval * 131) % 5000) as i64 - 1000
}
