//! A real office, with everything around it played: operators that have weeks of totals to serve, and meters.

#![allow(dead_code, reason = "the benchmark uses a part of this")]

use axum::extract::{Path as UrlPath, RawQuery, State};
use axum::http::StatusCode;
use axum::{Json, Router, routing::get};
use gridsum_billing::file::Standing;
use gridsum_client::access::Access;
use gridsum_client::uplink::{OfficeLink, Transport};
use gridsum_crypto::{pad::ExchangeSecret, schnorr};
use gridsum_fixtures::played::Signers;
use gridsum_fixtures::process::{Guarded, expect_apart, poll};
use gridsum_protocol::amendment::{Amendment, Change, RosterChange};
use gridsum_protocol::billing::{
    Approval, Calendar, Enquiry, OfficeSecret, Request, Response, SignedCalendar, Statement,
};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::cover::Count;
use gridsum_protocol::evidence::Accusation;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_protocol::totals::{self, Outcome, Publication};
use gridsum_protocol::{Hash, Interval, MeterId, Threshold, wire};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use tokio::runtime::Runtime;

/// Interval 0 starts on Monday, 20 October 2025 in Brussels. The clocks go back on the Sunday.
const START_MS: u64 = 1_760_911_200_000;
const PATIENCE: Duration = Duration::from_secs(180);
pub const NIGHT_AND_DAY: &str = "band = [{ name = 'night', hours = '22:00-07:00' }, { name = 'day' }]";

/// Meters with these numbers are enrolled as industrial.
pub const INDUSTRIAL: std::ops::Range<MeterId> = 9_000_000..9_001_000;

pub struct Town {
    pub runtime: Runtime,
    pub database: String,
    pub office: OfficeSecret,
    pub roster: Roster,
    pub served: Arc<RwLock<Served>>,
    pub committee: Committee,
    pub rehearsal: Rehearsal,
    folder: tempfile::TempDir,
}

/// What every operator serves.
#[derive(Default)]
pub struct Served {
    pub roster: axum::body::Bytes,
    calendars: Vec<SignedCalendar>,
    adoptions: Vec<Arc<Adoption>>,
    /// What they come to.
    history: Option<History>,
    pub publications: Vec<Publication>,
    /// Each interval's list, unless it is pruned. Totals name no list until this is set.
    pub lists: Option<BTreeMap<Interval, axum::body::Bytes>>,
    /// Earlier intervals' stubs are pruned, and later ones have none.
    pub stubs_from: Interval,
    pub evidence: Vec<Accusation>,
    /// Whether requests for adoptions fail.
    pub hides_adoptions: bool,
    /// The oldest interval that the operators say that they lack, if they are stalled.
    pub stalled_at: Option<Interval>,
    /// The query of each request for totals that were not there, which says how long to wait for them.
    pub waits: Vec<String>,
    /// Intervals whose totals are kept back. While there are any, the latest totals are served too.
    pub overdue: Vec<usize>,
    /// An interval whose totals take so long to come.
    pub slow: Option<(usize, Duration)>,
}

impl Town {
    /// The database is a URL, or by default SQLite in a new folder under `parent`.
    pub fn new(parent: &Path, database: Option<String>, meters: &[(&str, MeterId)]) -> Self {
        Self::with_interval(900_000, parent, database, meters)
    }

    pub fn with_interval(
        interval_ms: u64,
        parent: &Path,
        database: Option<String>,
        meters: &[(&str, MeterId)],
    ) -> Self {
        let (runtime, folder) = (Runtime::new().unwrap(), tempfile::tempdir_in(parent).unwrap());
        let enrolments: Vec<_> =
            meters.par_iter().map(|&(district, meter)| (district, enrolment(meter))).collect();
        let roster = Roster::new(enrolments).unwrap();
        let served = Arc::new(RwLock::new(Served { roster: roster.encode().into(), ..Served::default() }));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, operators(served.clone())).into_future());

        let addresses = |operator, _| (format!("127.0.0.1:{operator}"), format!("{url}/{operator}"));
        let threshold = Threshold::new(4).unwrap();
        let mut rehearsal = Rehearsal::new(threshold, 1, roster.digest(), addresses, &mut rand::rng());
        rehearsal.terms.schedule.first_close_ms = START_MS + interval_ms;
        rehearsal.terms.schedule.interval_ms = interval_ms;
        let committee = rehearsal.sign().unwrap();
        std::fs::write(folder.path().join("committee.toml"), committee.to_toml()).unwrap();
        let key = gridsum_ceremony::files::establish_key(&folder.path().join("office.key"), &mut rand::rng());
        let database = database.unwrap_or_else(|| folder.path().join("our office?.db").display().to_string());
        Self {
            runtime,
            database,
            office: OfficeSecret::new(key.unwrap()),
            roster,
            served,
            rehearsal,
            committee,
            folder,
        }
    }

    /// Publishes a calendar.
    pub fn calendar(&self, first_day: &str, last_day: &str, bands: &str) -> Calendar {
        let text =
            format!("time_zone = 'Europe/Brussels'\nfirst_day = {first_day}\nlast_day = {last_day}\n{bands}");
        let office = Standing::office_line(&self.office.public());
        let standing = Standing::read(&self.write("calendar.toml", &format!("{office}\n{text}"))).unwrap();
        let calendar = standing.compile(0, &self.committee, None).unwrap().calendar;
        let approvals =
            self.rehearsal.operators.iter().map(|it| Approval::sign(&calendar, &it.signing)).collect();
        let signed = SignedCalendar {
            approvals,
            ..SignedCalendar::propose(calendar.clone(), &self.rehearsal.utility)
        };
        self.served.write().unwrap().calendars.push(signed);
        calendar
    }

    /// Publishes every interval before `until`. A reading of `None` is not counted.
    pub fn publish(&self, until: Interval, reading: impl Fn(MeterId, Interval) -> Option<i64> + Sync) {
        let has_lists = self.served.read().unwrap().lists.is_some();
        let publication = |interval| {
            let tally = |district: &gridsum_protocol::roster::District| {
                let readings = district.meters.iter().filter_map(|it| reading(it.meter, interval));
                let (counted, wh) = readings.fold((0, 0), |(count, sum), wh| (count + 1, sum + wh));
                (Count { counted, ..district.count() }, wh)
            };
            let total = |name, count, wh, refusal: Option<totals::Refusal>| {
                let published = Outcome::Published { wh, blinding: [0; 32] };
                let outcome = refusal.map_or(published, |reason| Outcome::Refused { reason });
                totals::Statement::new(name, outcome, count, Vec::new())
            };
            let tallies = Vec::from_iter(self.roster.districts().iter().map(tally));
            let ruling = self.rehearsal.terms.rule().apply(tallies.iter().map(|it| it.0));
            let fated = || tallies.iter().zip(&ruling.fates);
            let districts = self.roster.districts().iter().zip(fated());
            let mut statements = Vec::from_iter(
                districts.map(|(it, (&(count, wh), fate))| total(Some(&*it.name), count, wh, fate.refusal())),
            );
            let mut list = Vec::new();
            for (district, statement) in
                self.roster.districts().iter().zip(&mut statements).filter(|_| has_lists)
            {
                let counted = district.meters.iter().filter(|it| reading(it.meter, interval).is_some());
                let entries =
                    Vec::from_iter(counted.map(|it| Listed { meter: it.meter, report: Default::default() }));
                statement.list = vec![Part::of(&entries)];
                list.extend_from_slice(&wire::encode(&entries)[4..]);
            }
            self.served.write().unwrap().lists.as_mut().map(|lists| lists.insert(interval, list.into()));
            let wh = fated().filter(|(_, fate)| fate.is_in_system_total()).map(|(it, _)| it.1).sum();
            statements.push(total(None, ruling.system_count, wh, ruling.system.err()));
            self.quorum().publish(interval, statements)
        };
        let from = self.served.read().unwrap().publications.len() as Interval;
        let publications: Vec<_> = (from..until).into_par_iter().map(publication).collect();
        self.served.write().unwrap().publications.extend(publications);
    }

    /// Has the utility remove meters, and give others the keys of other numbers, from this interval on.
    pub fn amend(&self, from: Interval, remove: &[MeterId], rekey: &[(MeterId, MeterId)]) {
        let district = |meter| &*self.roster.districts()[self.roster.find(meter).unwrap().0].name;
        let rows =
            rekey.iter().map(|&(meter, keys)| (district(meter), Enrolment { meter, ..enrolment(keys) }));
        self.adopt(from, RosterChange::split(remove, rows).remove(0));
    }

    /// Has the committee adopt a change that holds from this interval on.
    pub fn adopt(&self, from: Interval, change: RosterChange) {
        let mut served = self.served.write().unwrap();
        let mut history =
            served.history.take().unwrap_or_else(|| History::new(self.committee.clone().into()));
        let change = Change::Roster(change);
        let amendment = Amendment::sign(history.next_place(), change, &self.rehearsal.utility);
        let interval = from - self.committee.terms().notice_intervals;
        let adoption = Arc::new(self.quorum().adopt(interval, amendment));
        history.extend(adoption.clone()).unwrap();
        served.adoptions.push(adoption);
        served.history = Some(history);
    }

    /// Enrols meters in a district from this interval on, whether they are new or stood in another.
    pub fn enrol(&mut self, from: Interval, district: &str, meters: &[MeterId]) {
        let rows = self.roster.districts().iter().flat_map(|it| it.enrolments());
        let others = rows.filter(|(_, it)| !meters.contains(&it.meter)).map(|(name, it)| (name, *it));
        let rows = Vec::from_iter(others.chain(meters.iter().map(|&meter| (district, enrolment(meter)))));
        self.roster = Roster::new(rows).unwrap();
        self.amend(from, &[], &Vec::from_iter(meters.iter().map(|&meter| (meter, meter))));
    }

    fn quorum(&self) -> Signers<'_> {
        Signers { of: &self.rehearsal, count: 3, roster: self.roster.digest() }
    }

    /// A statement as its meter would send it.
    pub fn seal(&self, statement: Statement) -> Request {
        self.seal_as(statement.meter, statement)
    }

    pub fn seal_as(&self, meter: MeterId, statement: Statement) -> Request {
        let signed = statement.sign(&schnorr::SigningKey::from_seed(&seed(meter)));
        Request::Statement(signed.seal(&exchange_secret(meter), &self.office.public()).unwrap())
    }

    /// Starts the office, and waits until it has all that is published.
    pub fn open_office(&self) -> Office {
        let office = self.start_office("");
        self.await_office();
        office
    }

    pub fn start_office(&self, arguments: &str) -> Office {
        let begin = if self.path("office.log").exists() { "" } else { "--begin-journal" };
        let mut command =
            self.command(&format!("run --office-key office.key --listen 127.0.0.1:0 {begin} {arguments}"));
        let log = std::fs::File::options().create(true).append(true).open(self.path("office.log")).unwrap();
        let (child, url) =
            Guarded::listening(command.stderr(log)).unwrap_or_else(|| panic!("{}", self.log()));
        Office { child, link: OfficeLink::new(&url, Transport::Http, &Access::default()).unwrap() }
    }

    pub fn await_office(&self) {
        let store = self.runtime.block_on(gridsum_office::Store::open(&self.database)).unwrap();
        let held = async || {
            anyhow::ensure!(store.roster_known_until().await? > 0);
            store.check_journal().await?;
            anyhow::Ok((
                store.next_interval().await? as usize,
                store.periods().await?.len(),
                store.adoptions().await?,
            ))
        };
        let count = |it: &Served| (it.publications.len(), it.calendars.len(), Some(it.adoptions.len()));
        let served = count(&self.served.read().unwrap());
        self.eventually("the office", || self.runtime.block_on(held()).ok() == Some(served));
        self.runtime.block_on(store.pool().close());
    }

    /// Sends statements, each of which must get a receipt.
    pub fn send(&self, office: &Office, statements: impl IntoIterator<Item = Statement>) {
        let requests = Vec::from_iter(statements.into_iter().map(|it| self.seal(it)));
        for (request, response) in requests.iter().zip(self.post(office, &requests)) {
            assert!(self.is_receipt(request, &response), "{response:?}");
        }
    }

    pub fn post(&self, office: &Office, requests: &[Request]) -> Vec<Response> {
        self.runtime.block_on(office.link.post(requests)).unwrap()
    }

    /// The calendar that a meter is called for, if its enquiry has a nonce that is made from `salt`.
    pub fn called_for(&self, office: &Office, meter: MeterId, from: Interval, salt: u8) -> Option<Hash> {
        self.call(office, Enquiry { meter, from, oldest_held: 0, nonce: [salt; 16] })
    }

    pub fn call(&self, office: &Office, enquiry: Enquiry) -> Option<Hash> {
        let Response::Call(sealed) = self.post(office, &[Request::Enquiry(enquiry)]).remove(0) else {
            return None;
        };
        Some(sealed.open(&exchange_secret(enquiry.meter)).unwrap().call.calendar)
    }

    pub fn is_receipt(&self, request: &Request, response: &Response) -> bool {
        matches!((request, response), (Request::Statement(sealed), Response::Receipt(receipt))
            if receipt.verify(sealed, &self.office.public()))
    }

    /// Runs `gridsum office`, which must exit with `code`. Returns its output, and then its errors.
    #[track_caller]
    pub fn run(&self, code: i32, arguments: &str) -> (String, String) {
        expect_apart(code, &mut self.command(arguments)).into()
    }

    #[track_caller]
    pub fn json(&self, code: i32, arguments: &str) -> Vec<serde_json::Value> {
        let (out, _) = self.run(code, &format!("{arguments} --json"));
        out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = self.gridsum(&format!("office {arguments}"));
        command.env("GRIDSUM_DATABASE", &self.database);
        command.env("GRIDSUM_ACCEPT_ONE_DISK", "true").env("GRIDSUM_ACCEPT_MEAN_PRICES", "true");
        command
    }

    /// Any command of the program, in the town's folder and for its committee.
    pub fn gridsum(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum"));
        command.args(arguments.split_whitespace()).current_dir(self.folder.path());
        command.env("GRIDSUM_COMMITTEE", "committee.toml");
        command
    }

    /// Why this office does not start, if it does not. Otherwise it is stopped again.
    pub fn refusal(command: &mut Command) -> Option<String> {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next();
        drop(child.kill());
        let said = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        line.is_none().then_some(said)
    }

    #[track_caller]
    pub fn eventually(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let held = poll(PATIENCE, 20, || holds().then_some(()));
        assert!(held.is_some(), "gave up waiting for {what}\n{}", self.log());
    }

    pub fn log(&self) -> String {
        std::fs::read_to_string(self.path("office.log")).unwrap_or_default()
    }

    pub fn write(&self, name: &str, text: &str) -> PathBuf {
        std::fs::write(self.path(name), text).unwrap();
        self.path(name)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}

/// A running office. It is killed when this is dropped.
pub struct Office {
    pub child: Guarded,
    pub link: OfficeLink,
}

pub fn exchange_secret(meter: MeterId) -> ExchangeSecret {
    ExchangeSecret::from_seed(&seed(meter))
}

pub fn enrolment(meter: MeterId) -> Enrolment {
    let signing_key = schnorr::SigningKey::from_seed(&seed(meter)).public();
    let class = if INDUSTRIAL.contains(&meter) { Class::Industrial } else { Class::Household };
    Enrolment { meter, class, signing_key, exchange_key: exchange_secret(meter).public() }
}

pub fn seed(meter: MeterId) -> [u8; 32] {
    wire::digest("a played meter", &meter).0
}

const DENIAL: (StatusCode, &str) = (StatusCode::NOT_FOUND, gridsum_fixtures::played::DENIAL);

fn operators(served: Arc<RwLock<Served>>) -> Router {
    type Shared = State<Arc<RwLock<Served>>>;
    let roster = async |served: Shared| served.read().unwrap().roster.clone();
    let totals =
        async |served: Shared, UrlPath((_, interval)): UrlPath<(u8, usize)>, RawQuery(query): RawQuery| {
            let is_out = !served.read().unwrap().overdue.contains(&interval);
            let found = served.read().unwrap().publications.get(interval).filter(|_| is_out).cloned();
            if found.is_none() {
                served.write().unwrap().waits.extend(query);
            }
            let slow = served.read().unwrap().slow.filter(|it| it.0 == interval);
            tokio::time::sleep(slow.unwrap_or_default().1).await;
            found.map(Json).ok_or(DENIAL)
        };
    let latest = async |served: Shared| {
        let served = served.read().unwrap();
        served
            .publications
            .last()
            .filter(|_| !served.overdue.is_empty())
            .cloned()
            .map(Json)
            .ok_or(StatusCode::BAD_REQUEST)
    };
    let system = async |served: Shared| {
        Json(served.read().unwrap().publications.last().and_then(|it| it.total(it.districts().len())))
    };
    let calendar = async |served: Shared, RawQuery(query): RawQuery| {
        let (from, served) = (query.unwrap().replace("from=", "").parse().unwrap(), served.read().unwrap());
        let next = served.calendars.iter().filter(|it| it.calendar.period().end > from);
        let next = next.min_by_key(|it| it.calendar.first);
        next.map(wire::encode_versioned).ok_or(DENIAL)
    };
    let adoption = async |served: Shared, UrlPath((_, index)): UrlPath<(u8, usize)>| {
        let served = served.read().unwrap();
        if served.hides_adoptions {
            return Err((StatusCode::SERVICE_UNAVAILABLE, ""));
        }
        served.adoptions.get(index).map(|it| wire::encode_versioned(&**it)).ok_or(DENIAL)
    };
    let list = async |served: Shared, UrlPath((_, interval)): UrlPath<(u8, Interval)>| {
        served
            .read()
            .unwrap()
            .lists
            .as_ref()
            .and_then(|lists| lists.get(&interval).cloned())
            .ok_or(StatusCode::GONE)
    };
    let stubs = async |served: Shared, UrlPath((_, interval)): UrlPath<(u8, Interval)>| {
        if interval < served.read().unwrap().stubs_from { StatusCode::GONE } else { StatusCode::OK }
    };
    let evidence = async |served: Shared| Json(served.read().unwrap().evidence.clone());
    let status = async |served: Shared, UrlPath(operator): UrlPath<u8>| {
        Json(serde_json::json!({
            "operator": operator, "worker": 0, "version": "", "now_ms": 0, "intervals": [], "peers": [],
            "dropped": { "datagrams": 0, "connections": 0 },
            "next": served.read().unwrap().stalled_at.unwrap_or(Interval::MAX),
        }))
    };
    Router::new()
        .route("/{operator}/v1/status", get(status))
        .route("/{operator}/v1/intervals/{interval}/entries", get(list))
        .route("/{operator}/v1/intervals/{interval}/stubs", get(stubs))
        .route("/{operator}/v1/evidence", get(evidence))
        .route("/{operator}/v1/adoptions/{index}", get(adoption))
        .route("/{operator}/v1/rosters/{digest}", get(roster))
        .route("/{operator}/v1/intervals/{interval}", get(totals))
        .route("/{operator}/v1/intervals/latest", get(latest))
        .route("/{operator}/v1/intervals/latest/total", get(system))
        .route("/{operator}/v1/calendars", get(calendar))
        .fallback(async || DENIAL)
        .with_state(served)
}
