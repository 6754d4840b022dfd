//! Each home's meter: the core that firmware runs, with its flash in memory.

use super::story::{Event, Home};
use crate::flash::Flash;
use crate::keys::Keys;
use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, TryStreamExt, stream};
use gridsum_client::now_ms;
use gridsum_client::uplink::OfficeLink;
use gridsum_meter::billing::BillingSession;
use gridsum_meter::{Config, Entry, Meter, Sample};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, MeterId};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::ops::Range;
use std::sync::Arc;
use tokio::task::spawn_blocking;

/// Room for every reading that waits while the clock is wound on.
const READINGS_MAX: usize = 64;
const SESSIONS_AT_ONCE: usize = 16;

/// Every meter. Their proofs are made on threads of their own.
pub(super) struct Meters {
    all: Vec<Metered>,
    threads: Arc<ThreadPool>,
}

/// A report.
pub(super) struct Letter {
    pub meter: MeterId,
    pub parcel: Parcel,
    /// Whether it is to arrive after its cutoff.
    pub is_late: bool,
}

impl Meters {
    pub fn new(homes: &[Home], keys: Keys, committee: &Arc<Committee>) -> Result<Self> {
        let all =
            homes.iter().map(|home| Metered::new(home.clone(), keys, committee)).collect::<Result<_>>()?;
        Ok(Self { all, threads: ThreadPoolBuilder::new().build()?.into() })
    }

    /// Tells each meter of its verdicts and of handovers. Then all live until the start of an interval, and report.
    pub async fn live(
        &mut self,
        answered: Vec<Letter>,
        committee_chain: Arc<CommitteeChain>,
        until: Interval,
    ) -> Result<Vec<Letter>> {
        let (mut all, threads) = (std::mem::take(&mut self.all), self.threads.clone());
        let live = move |it: &mut Metered| {
            for letter in answered.iter().filter(|letter| letter.meter == it.home.meter) {
                it.core.meter.settle(it.core.registers.at_ms, letter.parcel.interval())?;
            }
            committee_chain.handovers().try_for_each(|handover| it.adopt(handover))?;
            it.live(until)
        };
        let work =
            move || (threads.install(|| all.par_iter_mut().map(live).collect::<Result<Vec<_>>>()), all);
        let letters;
        (letters, self.all) = spawn_blocking(work).await?;
        Ok(letters?.into_iter().flatten().collect())
    }

    /// Has every living meter send its statement.
    pub async fn state(&mut self, office: &OfficeLink) -> Result<()> {
        let living = self.all.iter_mut().filter(|it| it.home.during(Event::Dead).is_none());
        stream::iter(living)
            .map(Ok)
            .try_for_each_concurrent(SESSIONS_AT_ONCE, |it| it.state(office.clone()))
            .await
    }
}

/// One home with its meter.
struct Metered {
    home: Home,
    core: Core,
    /// A cheat's second set of books, under the same key.
    for_the_office: Option<Core>,
    /// The boundary that is to be sampled next, named by the interval that starts there.
    boundary: Interval,
}

impl Metered {
    fn new(home: Home, keys: Keys, committee: &Arc<Committee>) -> Result<Self> {
        let config = Config::new(home.meter, Class::Household, keys.meter(home.meter));
        let config = Config { bills: true, vouches_for_clock: true, readings_max: READINGS_MAX, ..config };
        let for_the_office = home.during(Event::Cheat).map(|_| Core::new(&config, committee)).transpose()?;
        Ok(Self { home, core: Core::new(&config, committee)?, for_the_office, boundary: 0 })
    }

    fn live(&mut self, until: Interval) -> Result<Vec<Letter>> {
        let during = |event| self.home.during(event).unwrap_or_default();
        let (outage, late, dead) = (during(Event::Outage), during(Event::Late), during(Event::Dead));
        let misses = |Range { start, end }: Range<Interval>, boundary| start < boundary && boundary < end;
        let mut letters = Vec::new();
        for boundary in std::mem::replace(&mut self.boundary, until + 1)..=until {
            let wh = boundary.checked_sub(1).map_or(0, |interval| self.home.wh[interval as usize]);
            let is_sampled = !misses(outage.clone(), boundary) && !misses(dead.start..dead.end + 1, boundary);
            if let Some(books) = &mut self.for_the_office {
                books.advance(wh / 2);
                books.sample(boundary)?;
            }
            self.core.advance(wh);
            for interval in if is_sampled { self.core.sample(boundary)? } else { Vec::new() } {
                let parcel = self.core.meter.report(interval)?.parcel();
                letters.push(Letter { meter: self.home.meter, parcel, is_late: late.contains(&interval) });
            }
        }
        Ok(letters)
    }

    /// Follows a handover, unless it has already.
    fn adopt(&mut self, handover: &Handover) -> Result<()> {
        let cores = [&mut self.core].into_iter().chain(&mut self.for_the_office);
        let mut behind = cores.filter(|core| core.meter.epoch() < handover.committee.terms.epoch);
        Ok(behind.try_for_each(|core| core.meter.adopt(handover.clone()))?)
    }

    /// starts a billing session, which must end with the office's receipt.
    async fn state(&mut self, mut office: OfficeLink) -> Result<()> {
        let meter = &mut self.for_the_office.as_mut().unwrap_or(&mut self.core).meter;
        let mut session = BillingSession::new(meter, &now_ms().to_le_bytes())?;
        while let Some(request) = session.request() {
            let response = office.ask(request).await.map_err(|why| anyhow!("the office: {why}"))?;
            session.handle(meter, now_ms(), response)?;
        }
        if meter.answers()?.first().and_then(|answer| answer.receipt).is_none() {
            bail!("meter {} has no receipt for a statement: {:?}", self.home.meter, session.error());
        }
        Ok(())
    }
}

struct Core {
    meter: Meter<Flash>,
    registers: Sample,
}

impl Core {
    fn new(config: &Config, committee: &Arc<Committee>) -> Result<Self> {
        let (mut flash, registers) =
            (Flash::default(), Sample { at_ms: 0, uptime_ms: 0, import_wh: 0, export_wh: 0, device: 1 });
        Meter::format(&mut flash, config, None)?;
        let mut core = Self { meter: Meter::open(flash, config.clone(), committee.clone())?, registers };
        // Before the week, it has been seen to count single Wh.
        for _ in 0..2 {
            core.advance(1);
            core.meter.sample(0, core.registers)?;
        }
        Ok(core)
    }

    fn advance(&mut self, wh: i64) {
        let Sample { import_wh, export_wh, .. } = &mut self.registers;
        *(if wh < 0 { export_wh } else { import_wh }) += wh.unsigned_abs();
    }

    /// Returns the intervals that got a reading.
    fn sample(&mut self, boundary: Interval) -> Result<Vec<Interval>> {
        self.registers.at_ms = self.meter.schedule().start(boundary);
        self.registers.uptime_ms = self.registers.at_ms;
        let entries = self.meter.sample(self.registers.at_ms, self.registers)?;
        let read = |entry| match entry {
            // The week's clock is the lab's own, so it needs no operator's word.
            Entry::Reading { interval, wh } => Some(
                self.meter.post(self.registers.at_ms, interval, wh).map(|()| interval).map_err(Into::into),
            ),
            Entry::Refused(interval, why) => Some(Err(anyhow!("interval {interval}: {why}"))),
            Entry::Lost(_) => None,
        };
        entries.into_iter().filter_map(read).collect()
    }
}
