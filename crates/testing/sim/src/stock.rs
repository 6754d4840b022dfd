//! What all seeds share, because it costs more to make than a run does: keys, pads and reports.

use crate::machine::ORIGIN_MS;
use crate::plan::Plan;
use crate::succession::{self, BOUNDARY, Epoch};
use crate::town::{
    self, DISTRICTS, FILLERS_FROM, LEAVER, METERS, MOVER, NEWCOMER, SILENT, SILENT_LEAVERS, Term,
};
use gridsum_aggregator::{Peer, Seat};
use gridsum_crypto::Share;
use gridsum_crypto::dealing::Part;
use gridsum_fixtures::{Flaw, Keys, Reading, Signed, altered};
use gridsum_protocol::amendment::{Amendment, Change, Place, RosterChange};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, MeterId, Operator, OperatorSet, Slice, Threshold, wire};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// How many intervals after its adoption an amendment holds, in a run without a handover.
pub(crate) const NOTICE_INTERVALS: Interval = 12;

/// In a run's own time. It is short, which makes runs cheap.
pub(crate) const SCHEDULE: Schedule =
    Schedule { first_close_ms: 5_500, interval_ms: 6_000, cutoff_ms: 1_500, window_ms: 750 };

/// A committee of one shape.
pub(crate) struct Stock {
    /// One, or two if there is a handover.
    pub epochs: Vec<Epoch>,
    /// Two changes of the roster, and then any handover.
    pub amendments: Vec<Amendment>,
    /// Committees that could follow the first, and must not.
    pub rivals: Vec<Arc<Committee>>,
    pub utility: SigningKey,
    /// By term. A handover leaves the last as it is.
    rosters: [Roster; 3],
    seats: Memo<(Peer, Term), Seat>,
    reports: Memo<Pick, Made>,
}

/// Names a report of the stock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Pick {
    pub interval: Interval,
    pub meter: MeterId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Kind {
    Honest,
    /// Another reading, as good as the first.
    Second,
    /// Its commitments fit the shares of `f` operators and no others.
    BadShare,
    /// They fit this operator's share alone.
    Fitting(Operator),
    OutOfRange,
    /// A good reading that is meant for this operator alone.
    Own(Operator),
    /// Made with a stranger's keys, and so are its tickets.
    Forged,
    /// The honest report with a bad signature, and good tickets.
    Unsigned,
    /// The honest report as a `phantom` liar damages it, with good tickets.
    Damaged,
    /// Far out of range, with a proof that holds for these `f` operators. Its commitments fit every share.
    Aimed(OperatorSet),
}

impl Kind {
    pub fn is_signed(self) -> bool {
        !matches!(self, Self::Forged | Self::Unsigned | Self::Damaged)
    }

    pub fn is_good(self) -> bool {
        matches!(self, Self::Honest | Self::Second | Self::Own(_))
    }
}

/// A report, with all that it hides.
pub(crate) struct Made {
    pub report: Report,
    pub signed: Signed,
    pub wh: i64,
    /// By operator.
    pub shares: Vec<Share>,
    /// The operators for whom both its proof and its commitments hold.
    pub fits: OperatorSet,
}

impl Stock {
    pub fn get(&Plan { threshold, workers, handover, has_largest_roster, schedule, .. }: &Plan) -> Arc<Self> {
        static STOCKS: Memo<(usize, Slice, bool, bool, [u64; 3]), Stock> = Memo::new();
        let hands_over = handover.is_some();
        let times = [schedule.first_close_ms, schedule.interval_ms, schedule.cutoff_ms];
        let shape = (threshold.size(), workers, hands_over, has_largest_roster, times);
        STOCKS.get(shape, || Self::new(threshold, workers, hands_over, has_largest_roster, schedule))
    }

    fn new(
        threshold: Threshold,
        workers: Slice,
        hands_over: bool,
        is_largest: bool,
        schedule: Schedule,
    ) -> Self {
        let keys = Keys { seed: 0, threshold };
        let enrol = |meter| keys.meter(meter).enrolment(meter, class(meter));
        let row = |term: Term, meter| (DISTRICTS[term.district_of(meter)].0, enrol(meter));
        // Meters that never report can share their keys.
        let (fillers, filler) = (Vec::from_iter(town::fillers().filter(|_| is_largest)), enrol(FILLERS_FROM));
        let fillers =
            fillers.iter().map(|(name, meter)| (name.as_str(), Enrolment { meter: *meter, ..filler }));
        let first =
            Roster::new((0..METERS).chain(SILENT).map(|meter| row(Term::First, meter)).chain(fillers));
        let first = first.expect("the districts share no meter");
        let mut rehearsal = keys.rehearsal(first.digest(), workers, |_, _| Default::default());
        rehearsal.terms.notice_intervals =
            if hands_over { succession::NOTICE_INTERVALS } else { NOTICE_INTERVALS };
        rehearsal.terms.schedule =
            Schedule { first_close_ms: ORIGIN_MS + schedule.first_close_ms, ..schedule };
        let mut epochs = vec![Epoch::new(keys, &rehearsal)];

        let change = |place, remove: &[MeterId], meter| {
            let rows = RosterChange::split(remove, [row(Term::Moved, meter)]).remove(0);
            Amendment::sign(place, Change::Roster(rows), &rehearsal.utility)
        };
        let amendment =
            change(Place { sequence: 0, previous: rehearsal.terms.fingerprint() }, &[LEAVER], NEWCOMER);
        let moving = change(amendment.next_place(), &Vec::from_iter(SILENT_LEAVERS), MOVER);
        let mut registry = Registry::new(&first);
        let [amended, moved] = [&amendment, &moving].map(|amendment| {
            registry.apply(amendment.change());
            registry.roster()
        });

        let (mut amendments, mut rivals) = (vec![amendment, moving], Vec::new());
        if hands_over {
            let successor = |seed| succession::successor(&rehearsal, Keys { seed, threshold });
            epochs.push(Epoch::new(keys, &successor(1)));
            let next = || epochs[1].committee.file().clone();
            amendments.push(Amendment::announcing(amendments[1].next_place(), next()));
            amendments.push(Amendment::handing_over(amendments[2].next_place(), next()));
            rivals.extend([2, 3].map(|seed| succession::sign(&successor(seed))));
        }
        Self {
            epochs,
            amendments,
            rivals,
            utility: rehearsal.utility,
            rosters: [first, amended, moved],
            seats: Memo::new(),
            reports: Memo::new(),
        }
    }

    pub fn committee(&self, term: Term) -> &Arc<Committee> {
        &self.epochs[term.epoch()].committee
    }

    /// The epoch that meters take an interval to be in.
    pub fn addressed(&self, interval: Interval) -> usize {
        usize::from(self.epochs.len() > 1 && interval >= BOUNDARY)
    }

    /// The committee that they send it to.
    pub fn addressee(&self, interval: Interval) -> &Arc<Committee> {
        &self.epochs[self.addressed(interval)].committee
    }

    /// The same in every epoch.
    pub fn slice_of(&self, meter: MeterId) -> Slice {
        self.committee(Term::First).slice_of(meter)
    }

    pub fn roster(&self, term: Term) -> &Roster {
        &self.rosters[term.min(Term::Moved) as usize]
    }

    /// A seat with every pad derived.
    pub fn seat(&self, peer: Peer, term: Term) -> Arc<Seat> {
        self.seats.get((peer, term), || {
            let seat = self.cold_seat(peer, term);
            warm(&seat);
            seat
        })
    }

    /// A seat without pads, as after the loss of their cache.
    pub fn cold_seat(&self, peer: Peer, term: Term) -> Seat {
        self.seat_under(peer, term.epoch(), self.roster(term))
    }

    fn seat_under(&self, peer: Peer, epoch: usize, roster: &Roster) -> Seat {
        let Epoch { committee, secrets, .. } = &self.epochs[epoch];
        Seat::new(Committee::clone(committee), roster, secrets[peer.operator.index()].clone(), peer.slice)
            .expect("the peer is a member")
    }

    pub fn report(&self, pick: Pick) -> Arc<Made> {
        self.reports.get(pick, || self.make(pick))
    }

    fn make(&self, pick @ Pick { interval, meter, kind }: Pick) -> Made {
        if matches!(kind, Kind::Unsigned | Kind::Damaged) {
            return self.spoil(pick);
        }
        let (threshold, class) = (self.committee(Term::First).threshold(), class(meter));
        let dice = wire::digest("gridsum/1 simulated reading", &(interval, meter, format!("{kind:?}"))).0;
        let wh = match kind {
            Kind::OutOfRange => class.range().end() + 1 + i64::from(dice[0]),
            Kind::Aimed(_) => 1_000_000_000_000 + i64::from(dice[0]),
            _ => i64::from(i32::from_le_bytes([dice[0], dice[1], dice[2], dice[3]])) % class.shift(),
        };
        let spared = threshold.coalitions().cycle().nth(dice[4].into()).unwrap_or_default();
        let flaw = match kind {
            Kind::BadShare => Flaw::BadShare(OperatorSet(!spared.0)),
            Kind::Fitting(operator) => {
                Flaw::BadShare(threshold.operators().filter(|it| *it != operator).collect())
            }
            Kind::Forged => Flaw::Forged,
            Kind::Aimed(dupes) => Flaw::Aimed(dupes),
            _ => Flaw::None,
        };
        let signed =
            self.epochs[self.addressed(interval)].maker.signed(&Reading { meter, class, interval, wh, flaw });
        let signed = signed.expect("the maker makes every kind of report");
        let report = Report::decode(signed.parcel.report().clone()).expect("a parcel holds a report");
        self.reveal(report, signed, wh)
    }

    fn spoil(&self, pick: Pick) -> Made {
        let Made { report, signed: Signed { keys, .. }, wh, .. } =
            &*self.report(Pick { kind: Kind::Honest, ..pick });
        let (part, byte) = if pick.kind == Kind::Damaged { (Part::Nonce, 0) } else { (Part::Signature, 32) };
        let report = altered(report, part, |bytes| bytes[byte] ^= 1).expect("any bits will do there");
        let signed = Signed { parcel: Parcel::new(&report, keys), keys: keys.clone() };
        self.reveal(report, signed, *wh)
    }

    fn reveal(&self, report: Report, signed: Signed, wh: i64) -> Made {
        let operators = self.committee(Term::First).threshold().operators();
        let (shares, fits): (_, Vec<_>) =
            operators.clone().map(|operator| self.share(operator, &report)).unzip();
        let fits = operators.filter(|operator| fits[operator.index()]).collect();
        Made { report, signed, wh, shares, fits }
    }

    /// An operator's share, and whether the report fits it.
    fn share(&self, operator: Operator, report: &Report) -> (Share, bool) {
        let header = report.header();
        let peer = Peer { operator, slice: self.slice_of(header.meter) };
        let seat = match (header.epoch, header.meter) {
            (0, NEWCOMER) => self.seat(peer, Term::Amended),
            (0, _) => self.seat(peer, Term::First),
            // It goes on reporting, though no seat of the second epoch has it.
            (_, LEAVER) => Arc::new(self.seat_under(peer, 1, self.roster(Term::First))),
            _ => self.seat(peer, Term::HandedOver),
        };
        let slot = seat.roster.slot(header.meter).expect("that roster has the meter");
        let batch = [seat.submission(slot, report).expect("the meter's keys are sound")];
        match seat.verifier.check_all(&batch, &mut ChaCha20Rng::from_seed(report.id().0)).remove(0) {
            Some((share, _)) => (share, true),
            None => (seat.verifier.extract_all(&batch).remove(0).expect("it is well formed").0, false),
        }
    }
}

/// Derives a seat's pads, but for those of the largest roster's fillers, which no report needs.
pub(crate) fn warm(seat: &Seat) {
    let meters = seat.roster.meters().iter().zip(0..);
    meters.filter(|(enrolment, _)| enrolment.meter < FILLERS_FROM).for_each(|(_, slot)| seat.warm(slot));
}

fn class(meter: MeterId) -> Class {
    if meter % 25 == 3 { Class::Industrial } else { Class::Household }
}

/// Values that are made once, by whichever thread first needs them.
struct Memo<K, V>(Mutex<BTreeMap<K, Arc<OnceLock<Arc<V>>>>>);

impl<K: Ord, V> Memo<K, V> {
    const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let cell = self.0.lock().entry(key).or_default().clone();
        cell.get_or_init(|| Arc::new(make())).clone()
    }
}
