//! A committee and a roster made from fixed seeds, with every secret on the table.

use gridsum_crypto::pad::{Pad, operator_pads};
use gridsum_crypto::{Scalar, Share, ShareKey, hash};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::answer::{Group, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{Endorsement, SigningKey};
use gridsum_protocol::receipt::{JoinedAcks, Placement, Receipt, SignedVerdict};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::totals::{Publication, SignedSummary, Statement, Summary};
use gridsum_protocol::{Hash, Interval, MeterId, Operator, Threshold};
use rand_core::SeedableRng;

pub const INTERVAL: Interval = 5;
/// The one industrial meter.
pub const FACTORY: MeterId = 2;

pub struct World {
    pub rehearsal: Rehearsal,
    pub committee: Committee,
    pub roster: Roster,
    pub recipient: Recipient,
}

impl World {
    pub fn each() -> impl Iterator<Item = Self> {
        [4, 7, 10].into_iter().map(Self::new)
    }

    /// Meters 1 to 52 are in one district, and 53 to 55 in another, too small for a total.
    pub fn new(size: usize) -> Self {
        let district = |meter| if meter <= 52 { "Harbour" } else { "Øvre Dal" };
        let roster = Roster::new((1..=55).map(|m| (district(m), secret(m).enrolment(m, class(m))))).unwrap();
        let addresses = |i, _| (format!("operator{i}.example:7001"), format!("https://operator{i}.example"));
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(size as u64);
        let mut rehearsal =
            Rehearsal::new(Threshold::new(size).unwrap(), 1, roster.digest(), addresses, &mut rng);
        rehearsal.terms.schedule.first_close_ms = 1_800_000_000_000;
        rehearsal.terms.members[1].authority = Some(gridsum_protocol::committee::authority_hash(b"example"));
        let recipient = Recipient::new(&rehearsal.terms).unwrap();
        Self { committee: rehearsal.sign().unwrap(), rehearsal, roster, recipient }
    }

    pub fn threshold(&self) -> Threshold {
        self.committee.threshold()
    }

    pub fn key(&self, operator: Operator) -> &SigningKey {
        &self.rehearsal.operators[operator.index()].signing
    }

    pub fn dealer(&self, meter: MeterId, class: Class) -> Dealer {
        Dealer::new(meter, class, secret(meter), &self.recipient)
    }

    pub fn report(&self, meter: MeterId, wh: i64) -> Report {
        self.dealer(meter, class(meter)).report(INTERVAL, wh).unwrap()
    }

    pub fn pads(&self, operator: Operator, meter: MeterId) -> Vec<Pad> {
        let key = self.roster.find(meter).unwrap().1.exchange_key;
        let secrets = &self.rehearsal.operators[operator.index()].coalitions;
        operator_pads(&self.committee.keyset(), meter, &key, secrets).unwrap()
    }

    pub fn share(&self, operator: Operator, report: &Report) -> Share {
        let header = report.header();
        let (pads, offset) = (self.pads(operator, header.meter), Scalar::from_bytes_mod_order(header.offset));
        ShareKey::new(self.threshold(), operator).share(&pads, header.interval, &header.nonce, offset)
    }

    /// A receipt for `group[position]`, in which operators from 1 up give `verdicts` to `members`.
    pub fn receipt(&self, group: &[Report], position: u8, members: u32, verdicts: &[Verdict]) -> Receipt {
        let leaves: Vec<_> = group.iter().map(|r| Group::leaf(r.header().meter, &r.id())).collect();
        let signed = |(operator, &verdict)| {
            let digest =
                Group::new(INTERVAL, &leaves).digest(&self.committee.fingerprint(), verdict, members);
            SignedVerdict { operator, verdict, members, signature: self.key(operator).sign(&digest) }
        };
        let placement = Placement {
            position,
            count: group.len() as u8,
            path: gridsum_crypto::merkle::path(&leaves, position.into()),
            verdicts: self.threshold().operators().zip(verdicts).map(signed).collect(),
        };
        Receipt::new(0, (&group[usize::from(position)]).into(), vec![placement])
    }

    /// The same with a quorum's acks, joined.
    pub fn short_receipt(&self, group: &[Report], position: u8, members: u32) -> Receipt {
        let whole = self.receipt(group, position, members, &vec![Verdict::Saved; self.threshold().quorum()]);
        let leaves: Vec<_> = group.iter().map(|r| Group::leaf(r.header().meter, &r.id())).collect();
        let joined =
            JoinedAcks::new(&self.committee, &Group::new(INTERVAL, &leaves), &whole.placements[0].verdicts);
        let tree = gridsum_crypto::merkle::Tree::new(&leaves);
        Receipt::from_short(0, whole.subject(), joined.unwrap().receipt(&tree, position))
    }

    pub fn endorse(&self, operator: Operator, summary: &Summary) -> Endorsement {
        Endorsement { operator, signature: self.key(operator).sign(&summary.digest()) }
    }

    /// Has the first `2f + 1` operators sign the statements.
    pub fn publish(&self, statements: Vec<Statement>) -> Publication {
        let summary = Summary {
            committee: self.committee.fingerprint(),
            epoch: 0,
            interval: INTERVAL,
            roster: self.roster.digest(),
            amendment: None,
            statements: statements.len() as u32,
            root: Statement::root(&statements),
        };
        let quorum = self.threshold().operators().take(self.threshold().quorum());
        let signatures = quorum.map(|operator| self.endorse(operator, &summary)).collect();
        Publication { signed: SignedSummary { summary, signatures }, statements }
    }
}

pub fn class(meter: MeterId) -> Class {
    if meter == FACTORY { Class::Industrial } else { Class::Household }
}

pub fn secret(meter: MeterId) -> MeterSecret {
    MeterSecret::from_bytes([meter as u8; 32])
}

pub fn some_hash(number: u64) -> Hash {
    hash("test", &[&number.to_le_bytes()])
}
