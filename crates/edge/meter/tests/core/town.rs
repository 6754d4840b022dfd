//! Homes whose every reading is known, and a utility that can get any calendar signed.

use crate::flash::Flash;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::billing::{BillingError, BillingSession, Declined};
use gridsum_meter::{Config, Entry, Meter, MeterSecret, Sample};
use gridsum_protocol::billing::{Calendar, Call, OfficeSecret, Request, Response, SignedCalendar, Statement};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, UnixMs, wire};
use std::ops::Range;

/// The first interval of the first period. Interval `k` starts at `close(k - 1)`.
pub const FIRST: Interval = 97;
pub const WEEK: Interval = 7 * 96;

pub fn config(meter: u8) -> Config {
    Config {
        bills: true,
        vouches_for_clock: true,
        ..Config::new(meter.into(), Class::Household, MeterSecret::from_bytes([meter; 32]))
    }
}

/// `band` is given each interval's position in the period.
pub fn calendar(first: Interval, days: &[u16], band: impl Fn(Interval) -> usize) -> Calendar {
    let bands: Vec<_> = (0..days.iter().map(|&day| u64::from(day)).sum()).map(band).collect();
    Calendar {
        deployment: Default::default(),
        office: Office::secret().public(),
        first,
        start_ms: close(first - 1),
        interval_ms: INTERVAL_MS,
        time_zone: "UTC".into(),
        days: days.into(),
        names: (0..=*bands.iter().max().unwrap()).map(|band| format!("b{band}")).collect(),
        bands: bands.into_iter().collect(),
    }
}

/// Band 0 is from 22:00 to 07:00.
pub fn day_and_night(first: Interval, days: usize) -> Calendar {
    calendar(first, &vec![96; days], |position| usize::from((28..88).contains(&(position % 96))))
}

/// A meter, and the registers that it reads.
pub struct Home {
    pub flash: Flash,
    pub meter: Meter<Flash>,
    pub config: Config,
    pub registers: Sample,
}

impl Home {
    /// Its meter has been seen to count single Wh, so it gives readings whatever the load.
    pub fn new(world: &World, meter: u8) -> Self {
        let mut home = Self::unseen(world, meter);
        for export_wh in [0, 1] {
            let sample = Sample { at_ms: INTERVAL_MS / 2, import_wh: 0, export_wh, ..home.registers };
            home.meter.sample(sample.at_ms, sample).unwrap();
        }
        home
    }

    /// Its meter has had no sample yet.
    pub fn unseen(world: &World, meter: u8) -> Self {
        let (mut flash, config) = (Flash::default(), config(meter));
        Meter::format(&mut flash, &config, None).unwrap();
        let meter = Meter::open(flash.clone(), config.clone(), world.trusted()).unwrap();
        Self {
            flash,
            meter,
            config,
            registers: Sample { at_ms: 0, uptime_ms: 0, import_wh: 7_654_321, export_wh: 98_765, device: 1 },
        }
    }

    /// A home that has lived from [`FIRST`] for so many intervals. `load` gives each one's import and export.
    pub fn after(world: &World, intervals: u64, load: impl Fn(Interval) -> (u64, u64)) -> Self {
        let mut home = Self::new(world, 7);
        home.live(FIRST..FIRST + intervals, load);
        home
    }

    pub fn reboot(&mut self, world: &World) {
        self.meter = Meter::open(self.flash.clone(), self.config.clone(), world.trusted()).unwrap();
    }

    /// With a sample at each boundary.
    pub fn live(&mut self, intervals: Range<Interval>, load: impl Fn(Interval) -> (u64, u64)) {
        self.sample(close(intervals.start - 1));
        for interval in intervals {
            self.live_unseen(interval..interval + 1, &load);
            self.sample(close(interval));
        }
    }

    pub fn live_unseen(&mut self, intervals: Range<Interval>, load: impl Fn(Interval) -> (u64, u64)) {
        for (import_wh, export_wh) in intervals.map(load) {
            self.registers.import_wh += import_wh;
            self.registers.export_wh += export_wh;
        }
    }

    pub fn sample(&mut self, at_ms: UnixMs) {
        self.sample_after(at_ms.saturating_sub(self.now()), at_ms);
    }

    /// Whatever the clock now says, so much time has really passed since the last sample.
    pub fn sample_after(&mut self, elapsed_ms: u64, at_ms: UnixMs) -> Vec<Entry> {
        self.registers.at_ms = at_ms;
        self.registers.uptime_ms += elapsed_ms;
        self.meter.sample(at_ms, self.registers).unwrap()
    }

    /// Vouches for a reading's interval, as the operators' word on the time would. That spends it.
    pub fn vouch(&mut self, interval: Interval) {
        let wh = self.meter.reading(interval).unwrap();
        self.meter.post(self.now(), interval, wh).unwrap();
    }

    pub fn now(&self) -> UnixMs {
        self.registers.at_ms
    }

    /// What the office reads after asking for this calendar, which all operators have signed.
    pub fn ask(
        &mut self,
        world: &World,
        calendar: &Calendar,
        moves: &[u8],
    ) -> Result<Vec<Statement>, Declined> {
        self.meter.answer(self.now(), &world.sign(calendar, 7), moves)?;
        let answers = self.meter.answers()?;
        let open = |answer| Office::secret().open(&self.meter.seal(answer).unwrap()).unwrap().statement;
        Ok(answers.iter().map(open).filter(|statement| statement.calendar == calendar.digest()).collect())
    }

    /// The one for a period in which nobody moved.
    pub fn statement(&mut self, world: &World, calendar: &Calendar) -> Statement {
        self.ask(world, calendar, &[]).unwrap().remove(0)
    }

    /// Runs a billing session to its end.
    pub fn run_session(
        &mut self,
        salt: u8,
        mut way: impl FnMut(&Request) -> Response,
    ) -> Option<BillingError> {
        let (now, mut session) = (self.now(), BillingSession::new(&mut self.meter, &[salt]).unwrap());
        for _ in 0..20 {
            let Some(request) = session.request() else { return session.error() };
            let response = way(request);
            session.handle(&mut self.meter, now, response).unwrap();
        }
        panic!("the session never ends")
    }
}

/// An honest office with one calendar.
pub struct Office {
    pub signed: SignedCalendar,
    pub moves: Vec<u8>,
    /// Each that has come, also twice.
    pub statements: Vec<Statement>,
}

impl Office {
    pub fn new(signed: SignedCalendar, moves: &[u8]) -> Self {
        Self { signed, moves: moves.into(), statements: Vec::new() }
    }

    pub fn secret() -> OfficeSecret {
        OfficeSecret::from_seed(&[200; 32])
    }

    pub fn answer(&mut self, request: &Request) -> Response {
        let keys = |meter| config(meter as u8).secret.enrolment(meter, Class::Household);
        match request {
            Request::Enquiry(enquiry) if enquiry.from < self.signed.calendar.period().end => {
                let call = Call {
                    calendar: self.signed.calendar.digest(),
                    moves: self.moves.clone(),
                    household_from: 0,
                };
                Response::Call(Self::secret().call(enquiry, call, &keys(enquiry.meter).exchange_key).unwrap())
            }
            Request::Enquiry(_) => Response::Wait,
            Request::Piece { index, .. } => Response::piece(&wire::encode_versioned(&self.signed), *index),
            Request::Statement(sealed) => {
                let signed = Self::secret().open(sealed).unwrap();
                assert!(signed.verify(keys(signed.statement.meter).signing_key));
                assert!(signed.statement.fits(&self.signed.calendar));
                self.statements.push(signed.statement);
                Response::Receipt(Self::secret().receipt(sealed))
            }
        }
    }
}

/// From 20 to 1,519 Wh, with no pattern.
pub fn noise(seed: u64, interval: Interval) -> u64 {
    let hash = gridsum_crypto::hash("test", &[&seed.to_le_bytes(), &interval.to_le_bytes()]).0;
    20 + u64::from(u16::from_le_bytes([hash[0], hash[1]])) % 1500
}

pub fn plain(interval: Interval) -> (u64, u64) {
    (noise(0, interval), 0)
}

/// Each figure's bands and kWh.
pub fn figures(figures: &[gridsum_protocol::billing::Figure]) -> Vec<(u16, u64)> {
    figures.iter().map(|figure| (figure.bands, figure.kwh)).collect()
}

pub fn kwh(wh: impl IntoIterator<Item = u64>) -> u64 {
    (wh.into_iter().sum::<u64>() + 500) / 1000
}
