//! One committee and one meter, with every secret on the table.

use gridsum_crypto::dealing::{Dealing, Header, MeterKeys, Prover, Submission, Verifier, Width};
use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, Pad, operator_pads};
use gridsum_crypto::{Commitments, Hash, Operator, OperatorSet, Point, Share, Threshold};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub const KEYSET: Hash = Hash([7; 32]);
pub const METER: u64 = 1001;
pub const HEADER: Header = [42; 22];

pub type Report = Dealing<Vec<u8>>;

pub fn rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

pub struct World {
    pub threshold: Threshold,
    pub secrets: Vec<(OperatorSet, ExchangeSecret)>,
    pub keys: MeterKeys,
    /// As the meter derives them.
    pub pads: Vec<Pad>,
    /// As each operator derives them.
    held: Vec<Vec<Pad>>,
}

impl World {
    pub fn each() -> impl Iterator<Item = Self> {
        [4, 7, 10].into_iter().map(Self::new)
    }

    pub fn new(size: usize) -> Self {
        let threshold = Threshold::new(size).unwrap();
        let mut rng = rng(size as u64);
        let secrets: Vec<_> =
            threshold.coalitions().map(|set| (set, ExchangeSecret::random(&mut rng))).collect();
        let meter = ExchangeSecret::random(&mut rng);
        let keys = CoalitionKeys::new(secrets.iter().map(|(set, secret)| (*set, secret.public()))).unwrap();
        let held = |operator| {
            let mine: Vec<_> = secrets.iter().filter(|(set, _)| !set.contains(operator)).cloned().collect();
            operator_pads(&KEYSET, METER, &meter.public(), &mine).unwrap()
        };
        let held = threshold.operators().map(held).collect();
        let (pads, keys) = (
            keys.pads(&KEYSET, METER, &meter),
            MeterKeys { signing: Point([5; 32]), exchange: meter.public() },
        );
        Self { threshold, keys, pads, held, secrets }
    }

    pub fn held(&self, operator: Operator) -> &[Pad] {
        &self.held[operator.index()]
    }

    pub fn prover(&self) -> Prover<'_> {
        Prover {
            threshold: self.threshold,
            keyset: &KEYSET,
            keys: &self.keys,
            seed: &[1; 32],
            pads: &self.pads,
        }
    }

    pub fn deal(&self, width: Width, value: u32) -> Report {
        Dealing::parse(self.prover().deal(&HEADER, width, value).unwrap().sign(|_| [0; 64]).to_vec(), width)
            .unwrap()
    }

    pub fn submission<'a>(&'a self, operator: Operator, report: &'a Report) -> Submission<'a> {
        Submission { dealing: report.borrowed(), keys: self.keys, pads: self.held(operator) }
    }

    pub fn verifier(&self, operator: Operator) -> Verifier {
        Verifier::new(self.threshold, KEYSET, operator)
    }

    pub fn share(&self, operator: Operator, report: &Report) -> Share {
        self.verifier(operator).extract_all(&[self.submission(operator, report)]).remove(0).unwrap().0
    }

    /// The commitments to a report's value.
    pub fn points(&self, report: &Report) -> Vec<Point> {
        Commitments::of(&report.borrowed()).unwrap().encode(self.threshold.witnesses())
    }

    /// Every set of `count` operators.
    pub fn subsets(&self, count: usize) -> impl Iterator<Item = OperatorSet> + use<> {
        (0..1 << self.threshold.size()).map(OperatorSet).filter(move |set| set.len() == count)
    }
}
