//! An archive in memory, and a client for it. Its totals are signed, but no reports are behind them.

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::response::Response;
use futures::stream::{self, BoxStream};
use gridsum_api::{Archive, Missing, Pieces};
use gridsum_fixtures::played::Signers;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::list::{Listed, Part, page_leaves};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, Statement};
use gridsum_protocol::{Hash, Interval, MeterId, Slice, Threshold, wire};
use serde_json::Value;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Barrier, Mutex};
use tokio::sync::watch;
use tower::ServiceExt;
use utoipa_axum::router::OpenApiRouter;

/// Each district, and how many meters it lists in each of two slices.
pub const DISTRICTS: [(&str, usize); 3] = [("A & \"B\", <C>\u{1}", 3), ("Empty", 0), ("Nörd", 600)];
/// The worker that the fixture stands for.
pub const SLICE: Slice = 1;
/// The list of this interval is pruned, and that of the next is on a broken disk.
pub const PRUNED: Interval = 5000;

/// The totals of this interval are found to be lost only when they are read.
pub const ROTTEN: Interval = 777;
/// It is always this interval's cutoff.
pub const NOW: Interval = 200;

pub struct Fixture {
    pub committee: Arc<Committee>,
    /// This slice's part of each district's list, the same in every interval.
    pub lists: Vec<Vec<Listed>>,
    /// The first roster's file, and then each adoption's.
    pub history: Mutex<Vec<Vec<u8>>>,
    pub rehearsal: Rehearsal,
    /// The next read of totals waits here twice: to say that it has begun, and to go on.
    pub pause: Mutex<Option<Arc<Barrier>>>,
    pub are_lists_under_system: AtomicBool,
    pub is_catching_up: AtomicBool,
    /// Only the lead worker has the totals before this interval.
    pub totals_floor: AtomicU64,
    publications: Mutex<BTreeMap<Interval, Arc<Publication>>>,
    latest: watch::Sender<Option<Interval>>,
}

impl Fixture {
    /// Interval 0 is the first quarter hour of 2027.
    pub fn new(intervals: impl IntoIterator<Item = Interval>) -> (Arc<Self>, Client) {
        Self::with_roster(Hash::default(), intervals)
    }

    pub fn with_roster(roster: Hash, intervals: impl IntoIterator<Item = Interval>) -> (Arc<Self>, Client) {
        let nowhere = |_, _| (String::new(), String::new());
        let mut rehearsal = Rehearsal::new(Threshold::new(4).unwrap(), 2, roster, nowhere, &mut rand::rng());
        rehearsal.terms.schedule.first_close_ms = 1_798_761_600_000 + 900_000;
        let committee = Arc::new(rehearsal.sign().unwrap());
        let mut meters = (u64::MAX - 5000..).filter(|&meter| committee.slice_of(meter) == SLICE);
        let listed = |meter| Listed { meter, report: wire::digest("test", &meter).into() };
        let lists =
            DISTRICTS.iter().map(|(_, count)| meters.by_ref().take(*count).map(listed).collect()).collect();
        let fixture = Arc::new(Self {
            committee,
            lists,
            history: Mutex::default(),
            rehearsal,
            pause: Mutex::default(),
            is_catching_up: AtomicBool::default(),
            are_lists_under_system: AtomicBool::default(),
            totals_floor: AtomicU64::default(),
            publications: Mutex::default(),
            latest: watch::Sender::default(),
        });
        intervals.into_iter().for_each(|interval| fixture.publish(interval));
        (fixture.clone(), Client(gridsum_api::router(fixture, OpenApiRouter::new()).unwrap()))
    }

    fn list(&self, interval: Interval) -> Result<&[Vec<Listed>], Missing> {
        match interval {
            ..PRUNED => Ok(&self.lists),
            PRUNED => Err(Missing::Pruned),
            _ => Err(io::Error::other("/secret/path").into()),
        }
    }

    fn history_file(&self, position: usize) -> Result<Pieces, Missing> {
        let bytes = self.history.lock().unwrap().get(position).cloned().ok_or(Missing::Absent)?;
        Ok(Box::new(Vec::from_iter(bytes.chunks(10).map(|piece| Ok(piece.to_vec()))).into_iter()))
    }

    /// The one large district exports `interval` Wh, and so does the system.
    pub fn publish(&self, interval: Interval) {
        self.publish_with_more_districts(interval, 0);
    }

    pub fn publish_with_more_districts(&self, interval: Interval, more: usize) {
        self.publish_among(interval, more, 6000);
    }

    /// The system and each further district count 1,200 of so many meters.
    pub fn publish_among(&self, interval: Interval, more: usize, enrolled: u64) {
        let published = Outcome::Published { wh: -interval.cast_signed(), blinding: [0; 32] };
        let district = |((name, count), list): ((&str, usize), &Vec<Listed>)| Statement {
            district: Some(name.into()),
            outcome: if count < 25 { Outcome::Refused { reason: Refusal::TooFewMeters } } else { published },
            counted: 2 * count as u64,
            enrolled: 2000,
            list: vec![Part { count: count as u32, root: Hash::default() }, Part::of(list)],
        };
        let system = Statement { district: None, outcome: published, counted: 1200, enrolled, list: vec![] };
        let more =
            (0..more).map(|number| Statement { district: Some(format!("Z{number:04}")), ..system.clone() });
        let mut statements: Vec<_> = DISTRICTS
            .into_iter()
            .zip(&self.lists)
            .map(district)
            .chain(more)
            .chain([system.clone()])
            .collect();
        if self.are_lists_under_system.load(Ordering::Relaxed) {
            statements.iter_mut().for_each(|statement| statement.list.clear());
            statements.last_mut().unwrap().list =
                vec![Part::default(), Part::of_districts(self.lists.iter())];
        }
        let publication =
            Signers { of: &self.rehearsal, count: 4, roster: Hash::default() }.publish(interval, statements);
        self.publications.lock().unwrap().insert(interval, Arc::new(publication));
        self.latest.send_modify(|latest| *latest = Some(interval).max(*latest));
    }
}

impl Archive for Fixture {
    fn committee_chain(&self) -> Arc<CommitteeChain> {
        Arc::new(CommitteeChain::new(self.committee.clone()))
    }

    fn is_level(&self) -> bool {
        !self.is_catching_up.load(Ordering::Relaxed)
    }

    fn totals_floor(&self) -> Interval {
        self.totals_floor.load(Ordering::Relaxed)
    }

    fn lead_url(&self) -> Option<String> {
        Some("https://lead.example/".into())
    }

    fn slice(&self) -> Slice {
        SLICE
    }

    fn latest(&self) -> Option<Interval> {
        *self.latest.borrow()
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        Box::pin(stream::unfold(self.latest.subscribe(), async |mut latest| {
            Some((latest.changed().await.ok()?, latest))
        }))
    }

    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing> {
        if interval < self.totals_floor() {
            return Err(Missing::AtLead);
        }
        let pause = self.pause.lock().unwrap().take();
        pause.inspect(|pause| _ = (pause.wait(), pause.wait()));
        let found = self.publications.lock().unwrap().get(&interval).cloned();
        found.filter(|_| interval != ROTTEN).ok_or(Missing::Absent)
    }

    fn has(&self, interval: Interval) -> bool {
        self.publications.lock().unwrap().contains_key(&interval)
    }

    fn now_ms(&self) -> u64 {
        self.committee.schedule().cutoff(NOW)
    }

    fn adoption(&self, number: u32) -> Result<Pieces, Missing> {
        self.history_file(1 + number as usize)
    }

    fn roster(&self, _: &Hash) -> Result<Pieces, Missing> {
        self.history_file(0)
    }

    fn entries(&self, interval: Interval, positions: Range<usize>) -> Result<Vec<Listed>, Missing> {
        Ok(self
            .list(interval)?
            .iter()
            .flatten()
            .skip(positions.start)
            .take(positions.len())
            .copied()
            .collect())
    }

    fn position(&self, interval: Interval, meter: MeterId) -> Result<Option<usize>, Missing> {
        Ok(self.list(interval)?.iter().flatten().position(|listed| listed.meter == meter))
    }

    fn leaves(&self, interval: Interval, district: usize) -> Result<Vec<Hash>, Missing> {
        Ok(self.list(interval)?.get(district).map_or(Vec::new(), |entries| page_leaves(entries)))
    }

    fn all_leaves(&self, interval: Interval) -> Result<Vec<Hash>, Missing> {
        Ok(self.list(interval)?.iter().flat_map(|entries| page_leaves(entries)).collect())
    }

    fn counts(&self, interval: Interval) -> Result<Vec<u32>, Missing> {
        Ok(self.list(interval)?.iter().map(|entries| entries.len() as u32).collect())
    }

    fn stubs(&self, interval: Interval) -> Result<Pieces, Missing> {
        let lost = (interval > PRUNED).then(|| Err(io::Error::other("the disk has lost some")));
        Ok(Box::new((0..1000).map(|_| Ok(vec![7; 1000])).chain(lost)))
    }

    fn intervals_with_evidence(&self, _: RangeInclusive<Interval>) -> Vec<Interval> {
        Vec::new()
    }

    fn evidence(&self, _: Interval) -> Vec<Evidence> {
        Vec::new()
    }
}

#[derive(Clone)]
pub struct Client(pub Router);

impl Client {
    pub async fn send(&self, request: axum::http::request::Builder) -> Response {
        self.0.clone().oneshot(request.body(Body::empty()).unwrap()).await.unwrap()
    }

    pub async fn get(&self, path: &str) -> Response {
        self.send(Request::get(path)).await
    }

    /// The body of a successful answer.
    pub async fn text(&self, path: &str) -> String {
        let response = self.get(path).await;
        assert_eq!(response.status(), 200, "{path}");
        String::from_utf8(bytes(response).await).unwrap()
    }

    pub async fn json(&self, path: &str) -> Value {
        serde_json::from_str(&self.text(path).await).unwrap()
    }
}

pub async fn bytes(response: Response) -> Vec<u8> {
    to_bytes(response.into_body(), usize::MAX).await.unwrap().into()
}
