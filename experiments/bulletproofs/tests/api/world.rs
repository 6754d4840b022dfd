//! One committee and one meter, with every secret on the table.

use bulletproofs::pad::{CoalitionKeys, ExchangeSecret, Pad, operator_pads};
use bulletproofs::{Dealing, Hash, Nonce, Operator, OperatorSet, Scalar, Share, ShareKey, Threshold, deal};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub const KEYSET: Hash = Hash([7; 32]);
pub const METER: u64 = 1001;
pub const INTERVAL: u64 = 42;

pub fn rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

pub struct World {
    pub threshold: Threshold,
    pub secrets: Vec<(OperatorSet, ExchangeSecret)>,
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
        Self { threshold, pads: keys.pads(&KEYSET, METER, &meter), held, secrets }
    }

    pub fn held(&self, operator: Operator) -> &[Pad] {
        &self.held[operator.index()]
    }

    pub fn deal(&self, nonce: &Nonce, value: Scalar) -> Dealing {
        deal(self.threshold, &self.pads, INTERVAL, nonce, value)
    }

    pub fn share(&self, operator: Operator, nonce: &Nonce, offset: Scalar) -> Share {
        ShareKey::new(self.threshold, operator).share(self.held(operator), INTERVAL, nonce, offset)
    }

    /// Every set of `count` operators.
    pub fn subsets(&self, count: usize) -> impl Iterator<Item = OperatorSet> + use<> {
        (0..1 << self.threshold.size()).map(OperatorSet).filter(move |set| set.len() == count)
    }
}
