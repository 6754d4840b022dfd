//! One published interval, with every key at hand, so that a test can tamper and have the committee sign it.

use gridsum_audit::{Audit, Claims, Finding, Flaw, Subject};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Share, Threshold};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::Stub;
use gridsum_protocol::roster::{Class, District, Roster};
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, SignedSummary, Statement, Summary};
use gridsum_protocol::{Interval, MeterId, Operator, Slice};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Arc;

pub const INTERVAL: Interval = 3;
pub const SLICES: Slice = 2;
/// Two districts that are published, and two that are too small even together.
pub const SMALL_POOL: &[u64] = &[60, 50, 20, 29];
/// The same, but the small ones together are just enough.
pub const LARGE_POOL: &[u64] = &[60, 50, 20, 30];

/// What an auditor is served, apart from the reports.
#[derive(Clone)]
pub struct Published {
    pub publication: Publication,
    /// The roster that the totals name.
    pub roster: Roster,
    /// For each slice, its part of each district's list.
    pub lists: Vec<Vec<Vec<Listed>>>,
}

pub struct World {
    pub rehearsal: Rehearsal,
    pub committee: Committee,
    pub published: Published,
    pub stubs: BTreeMap<MeterId, Stub>,
    /// Each district's true total and blinding.
    pub openings: Vec<(i64, Share)>,
    pub first_roster: Roster,
    recipient: Recipient,
}

impl World {
    /// District `d`, of at most ten, is named `Dd`. It has `sizes[d]` meters that report and one that is silent.
    pub fn new(sizes: &[u64]) -> Self {
        let names: Vec<_> = (0..sizes.len()).map(|d| format!("D{d}")).collect();
        let meters =
            sizes.iter().enumerate().flat_map(|(d, &size)| (0..=size).map(move |i| (d, meter(d, i))));
        let roster =
            Roster::new(meters.map(|(d, m)| (&*names[d], secret(m).enrolment(m, class(m))))).unwrap();
        let nowhere = |_, _| (String::new(), String::new());
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let rehearsal = Rehearsal::new(Threshold::new(7).unwrap(), SLICES, roster.digest(), nowhere, rng);
        let committee = rehearsal.sign().unwrap();
        let summary = Summary {
            committee: committee.fingerprint(),
            epoch: 0,
            interval: INTERVAL,
            roster: roster.digest(),
            amendment: None,
            statements: 0,
            root: Default::default(),
        };
        let publication =
            Publication { signed: SignedSummary { summary, signatures: vec![] }, statements: vec![] };
        let mut world = Self {
            recipient: Recipient::new(&rehearsal.terms).unwrap(),
            first_roster: roster.clone(),
            published: Published {
                publication,
                roster,
                lists: vec![vec![vec![]; sizes.len()]; SLICES.into()],
            },
            stubs: BTreeMap::new(),
            openings: Vec::new(),
            rehearsal,
            committee,
        };
        for (d, (name, &size)) in names.into_iter().zip(sizes).enumerate() {
            world.add_district(d, name, size);
        }
        world.add_system(sizes);
        world.sign();
        world
    }

    fn add_district(&mut self, district: usize, name: String, size: u64) {
        let deal = |i| {
            let (meter, dealer) = (meter(district, i), self.dealer(meter(district, i)));
            let report = dealer.report(INTERVAL, reading(meter)).unwrap();
            (report.stub(), gridsum_fixtures::opening(&dealer, &report).unwrap())
        };
        let mut sum = (0, Share::default());
        for (stub, opening) in (0..size).into_par_iter().map(deal).collect::<Vec<_>>() {
            let meter = stub.meter;
            sum.0 += reading(meter);
            sum.1 += &opening;
            self.list_of(meter, district).push(Listed { meter, report: stub.id() });
            self.stubs.insert(meter, stub);
        }
        self.openings.push(sum);
        let outcome = if size >= 50 { self.open([district]) } else { TOO_FEW };
        let statement =
            Statement { district: Some(name), outcome, counted: size, enrolled: size + 1, list: vec![] };
        self.published.publication.statements.push(statement);
    }

    fn add_system(&mut self, sizes: &[u64]) {
        let pool: u64 = sizes.iter().filter(|&&size| size < 50).sum();
        let covered = (0..sizes.len()).filter(|&d| sizes[d] >= 50 || pool >= 50);
        let counted = covered.clone().map(|d| sizes[d]).sum();
        let outcome = if counted > 0 { self.open(covered) } else { TOO_FEW };
        let enrolled = sizes.iter().map(|size| size + 1).sum();
        self.published.publication.statements.push(Statement {
            district: None,
            outcome,
            counted,
            enrolled,
            list: vec![],
        });
    }

    pub fn history(&self) -> History {
        History::new(Arc::new(self.committee.clone()))
    }

    /// Changes the roster that the totals name, and not the first one.
    pub fn put_in_roster(&mut self, edit: impl FnOnce(&mut Vec<District>)) {
        let mut districts = self.published.roster.districts().to_vec();
        edit(&mut districts);
        self.published.roster = Roster::from_districts(districts).unwrap();
        self.published.publication.signed.summary.roster = self.published.roster.digest();
    }

    /// The true total of some districts.
    pub fn open(&self, districts: impl IntoIterator<Item = usize>) -> Outcome {
        let (mut wh, mut sum) = (0, Share::default());
        for district in districts {
            wh += self.openings[district].0;
            sum += &self.openings[district].1;
        }
        Outcome::Published { wh, blinding: sum.blinding.to_bytes() }
    }

    pub fn statement(&mut self, position: usize) -> &mut Statement {
        &mut self.published.publication.statements[position]
    }

    /// The part of a district's list that a meter belongs in.
    pub fn list_of(&mut self, meter: MeterId, district: usize) -> &mut Vec<Listed> {
        &mut self.published.lists[usize::from(self.committee.slice_of(meter))][district]
    }

    /// A report that a meter signs after `edit` has been made to it.
    pub fn report(&self, meter: MeterId, edit: impl FnOnce(&mut Stub)) -> Stub {
        let mut stub = self.dealer(meter).report(INTERVAL, reading(meter)).unwrap().stub();
        edit(&mut stub);
        let key = SigningKey::from_seed(secret(meter).as_bytes());
        Stub { signature: key.sign(&self.committee.keyset(), &stub.claim(key.public()).digest), ..stub }
    }

    /// Lists this report in place of its meter's true one, in district 0.
    pub fn substitute(&mut self, stub: Stub) {
        let meter = stub.meter;
        self.list_of(meter, 0).iter_mut().find(|listed| listed.meter == meter).unwrap().report = stub.id();
        self.stubs.insert(meter, stub);
    }

    /// Has five operators sign the statements and lists as they now stand.
    pub fn sign(&mut self) {
        let Published { publication, lists, .. } = &mut self.published;
        for (d, statement) in publication.statements.iter_mut().enumerate().take(lists[0].len()) {
            statement.list = lists.iter().map(|slice| Part::of(&slice[d])).collect();
        }
        self.sign_statements();
    }

    /// The same, with the parts in the system's statement.
    pub fn sign_under_system(&mut self) {
        let Published { publication, lists, .. } = &mut self.published;
        publication.statements.iter_mut().for_each(|statement| statement.list.clear());
        publication.statements.last_mut().unwrap().list =
            lists.iter().map(|it| Part::of_districts(it.iter())).collect();
        self.sign_statements();
    }

    /// As [`Self::sign`], without bringing the statements' list roots up to date.
    pub fn sign_statements(&mut self) {
        let Publication { signed, statements } = &self.published.publication;
        let summary = Summary {
            committee: self.committee.fingerprint(),
            statements: statements.len() as u32,
            root: Statement::root(statements),
            ..signed.summary
        };
        let signatures = (1..=5).map(|operator| self.endorse(operator, &summary)).collect();
        self.published.publication.signed = SignedSummary { summary, signatures };
    }

    pub fn endorse(&self, operator: u8, summary: &Summary) -> Endorsement {
        let key = &self.rehearsal.operators[Operator(operator).index()].signing;
        Endorsement { operator: Operator(operator), signature: key.sign(&summary.digest()) }
    }

    pub fn audit(&self) -> Audit {
        self.audit_with(Claims::default())
    }

    pub fn audit_with(&self, claims: Claims) -> Audit {
        let mut audit = Audit::new(&self.committee, self.published.publication.clone(), claims);
        let stubs: Vec<_> = self.stubs.values().rev().cloned().collect();
        for (list, slice) in self.published.lists.iter().zip(0..) {
            audit.next_slice(self.roster_of(slice), list.clone()).add_stubs(&stubs);
        }
        audit
    }

    pub fn roster_of(&self, slice: Slice) -> SliceRoster {
        SliceRoster::new(&self.published.roster, |meter| self.committee.slice_of(meter) == slice)
    }

    pub fn findings(&self) -> Vec<Finding> {
        self.audit().conclude().findings
    }

    /// What an audit finds once the committee has signed what was tampered with.
    pub fn signed_findings(&mut self) -> Vec<Finding> {
        self.sign();
        self.findings()
    }

    fn dealer(&self, meter: MeterId) -> Dealer {
        Dealer::new(meter, class(meter), secret(meter), &self.recipient)
    }
}

pub const TOO_FEW: Outcome = Outcome::Refused { reason: Refusal::TooFewMeters };

/// The numbers are too large for JavaScript, and interleave the districts.
pub fn meter(district: usize, index: u64) -> MeterId {
    (1 << 63) + index * 1000 + district as u64
}

pub fn in_district(district: usize, flaw: Flaw) -> Finding {
    Finding::Statement(Subject::District(format!("D{district}")), flaw)
}

pub fn in_system(flaw: Flaw) -> Finding {
    Finding::Statement(Subject::System, flaw)
}

pub fn class(meter: MeterId) -> Class {
    if meter == self::meter(0, 7) { Class::Industrial } else { Class::Household }
}

fn reading(meter: MeterId) -> i64 {
    if class(meter) == Class::Industrial { -1_000_000 } else { (meter % 997) as i64 - 200 }
}

pub fn secret(meter: MeterId) -> MeterSecret {
    MeterSecret::random(&mut ChaCha20Rng::seed_from_u64(meter))
}
