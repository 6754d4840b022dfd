//! Keys and reports, made once for all inputs.

use crate::stage::Stage;
use gridsum_aggregator::Seat;
use gridsum_crypto::dealing::{Part, Width};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::{Operator, Threshold};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::{Arc, LazyLock};

/// Enough for a total. The first [`PLAYERS`] have a choice of reports, and the rest are a crowd.
pub const METERS: usize = 54;
pub const PLAYERS: usize = 4;
pub const CUTOFF_MS: u64 = 1_000;

pub static FOUR: LazyLock<World> = LazyLock::new(|| World::new(4));
pub static SEVEN: LazyLock<World> = LazyLock::new(|| World::new(7));

pub struct World {
    pub committee: Arc<Committee>,
    pub utility: SigningKey,
    pub roster: Roster,
    pub seats: Vec<Arc<Seat>>,
    /// For each player: two readings, one with a bad proof, a forgery, and one for another interval.
    pub choices: Vec<Report>,
    pub crowd: Vec<Report>,
}

impl World {
    fn new(operators: usize) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        let secrets: Vec<_> = (0..METERS).map(|_| MeterSecret::random(&mut rng)).collect();
        let enrol = |(secret, meter): (&MeterSecret, u64)| {
            (if meter == 0 { "Alone" } else { "Town" }, secret.enrolment(meter, Class::Household))
        };
        let roster = Roster::new(secrets.iter().zip(0..).map(enrol)).unwrap();
        let threshold = Threshold::new(operators).unwrap();
        let mut rehearsal =
            Rehearsal::new(threshold, 1, roster.digest(), |_, _| Default::default(), &mut rng);
        rehearsal.terms.schedule.cutoff_ms = CUTOFF_MS;
        rehearsal.terms.schedule.window_ms = 0;
        let committee = rehearsal.sign().unwrap();
        let recipient = Recipient::new(committee.terms()).unwrap();

        let (mut choices, mut crowd) = (Vec::new(), Vec::new());
        for (secret, meter) in secrets.into_iter().zip(0..) {
            let key = gridsum_crypto::schnorr::SigningKey::from_seed(secret.as_bytes());
            let dealer = Dealer::new(meter, Class::Household, secret, &recipient);
            let report = dealer.report(0, 1).unwrap();
            if meter >= PLAYERS as u64 {
                crowd.push(report);
                continue;
            }
            let rival = dealer.report(0, 2).unwrap();
            let sign = |key| {
                let mut draft = dealer.prover().deal(&report.header().to_bytes(), Width::Bits16, 1).unwrap();
                draft.part_mut(Part::Claims)[0] ^= 1;
                Report::decode(Report::sign(report.header(), draft, key, &committee.keyset()).to_vec().into())
            };
            let stranger = gridsum_crypto::schnorr::SigningKey::from_seed(&[0; 32]);
            let (unproved, forged) = (sign(&key).unwrap(), sign(&stranger).unwrap());
            choices.extend([report, rival, unproved, forged, dealer.report(1, 1).unwrap()]);
        }
        let seat = |secrets| Arc::new(Seat::new(committee.clone(), &roster, secrets, 0).unwrap());
        let seats = rehearsal.operators.into_iter().map(seat).collect();
        Self { committee: Arc::new(committee), utility: rehearsal.utility, roster, seats, choices, crowd }
    }

    pub fn seat(&self, operator: Operator) -> &Arc<Seat> {
        &self.seats[operator.index()]
    }

    /// An interval with a total, a refusal, a conflict, an invalid report and a fetch, to take seeds from.
    pub fn played(&'static self) -> Stage {
        let mut stage = Stage::new(self);
        for operator in stage.honest() {
            stage.upload(operator, &self.crowd);
            // An operator admits one report of a meter, so a conflict takes two operators.
            stage.upload(operator, &self.choices[operator.index() % 2..][..1]);
        }
        stage.upload(Operator(1), &self.choices[5..6]);
        stage.upload(Operator(1), &self.choices[12..13]);
        stage.finish();
        stage
    }
}
