//! The curve arithmetic between the list and the totals, one piece of districts at a time, so that every core can help.

use super::sets::Set;
use super::tallies::Tallies;
use crate::Seat;
use crate::message::Tally;
use gridsum_crypto::{Commitments, Share, sums};
use gridsum_protocol::sums::{Basis, PartialSums};
use gridsum_protocol::{Interval, Operator};
use rand_chacha::ChaCha20Rng;
use std::sync::Arc;

/// Work on one piece. Each kind has its own kind of [`StepOutcome`].
pub(crate) enum Step {
    /// Encode these commitments into a piece of this worker's tally.
    Tally(Tally, Vec<Commitments>),
    /// Add up the workers' tallies of each set, and sign this operator's shares.
    Add { piece: usize, sets: Vec<Set>, tallies: Arc<Tallies> },
    /// Check a peer's shares.
    Check { piece: usize, added: Arc<Added>, sums: PartialSums },
    /// Open the sets from `f + 1` operators' good shares.
    Open { piece: usize, added: Arc<Added>, shares: Vec<(Operator, Vec<Share>)> },
}

#[derive(Debug)]
pub(crate) enum StepOutcome {
    Tallied(Tally),
    Added(usize, Added),
    /// With the shares, if all fit.
    Checked(usize, PartialSums, Option<Vec<Share>>),
    Opened(usize, Vec<Share>),
    /// A tally held something that is no point or scalar, or an opening did not match its commitment. Only a fault of this
    /// operator's own machines can cause either, and nothing is signed then.
    Failed,
}

/// One operator's view of a piece's sets.
#[derive(Debug)]
pub(crate) struct Added {
    commitments: Vec<Commitments>,
    pub shares: Vec<Share>,
    pub basis: Basis,
    pub mine: PartialSums,
}

impl Step {
    pub fn run(self, seat: &Seat, interval: Interval, rng: &mut ChaCha20Rng) -> StepOutcome {
        match self {
            Self::Tally(mut tally, commitments) => {
                let encoded = Commitments::encode_all(&commitments, seat.threshold().witnesses());
                tally.districts.iter_mut().zip(encoded).for_each(|(it, points)| it.commitments = points);
                StepOutcome::Tallied(tally)
            }
            Self::Add { piece, sets, tallies } => add(&sets, &tallies, seat, interval)
                .map_or(StepOutcome::Failed, |it| StepOutcome::Added(piece, it)),
            Self::Check { piece, added, sums } => {
                let shares = sums.shares.iter().map(Share::from_bytes).collect::<Option<Vec<_>>>();
                let good =
                    shares.filter(|shares| sums::all_fit(sums.operator, shares, &added.commitments, rng));
                StepOutcome::Checked(piece, sums, good)
            }
            Self::Open { piece, added, shares } => sums::open_all(&shares, &added.commitments, rng)
                .map_or(StepOutcome::Failed, |openings| StepOutcome::Opened(piece, openings)),
        }
    }
}

fn add(sets: &[Set], tallies: &Tallies, seat: &Seat, interval: Interval) -> Option<Added> {
    /// So many tallies of a district are decoded at once. The pool alone may have millions.
    const BATCH: usize = 1024;
    let (mut shares, mut commitments) =
        (vec![Share::default(); sets.len()], vec![Commitments::default(); sets.len()]);
    let districts =
        sets.iter().enumerate().flat_map(|(at, set)| set.districts().iter().map(move |it| (at, *it)));
    let mut parts = districts.flat_map(|(at, it)| tallies.of(it).map(move |part| (at, part))).peekable();
    while parts.peek().is_some() {
        let batch = Vec::from_iter(parts.by_ref().take(BATCH));
        let points = Vec::from_iter(batch.iter().map(|(_, part)| &part.commitments[..]));
        for ((at, part), decoded) in batch.iter().zip(Commitments::decode_all(&points)) {
            shares[*at] += &Share::from_bytes(&part.share)?;
            commitments[*at] += &decoded?;
        }
    }
    let encoded = Commitments::encode_all(&commitments, seat.threshold().witnesses());
    let basis = Basis { committee: seat.committee.fingerprint(), interval, commitments: encoded };
    let bytes = shares.iter().map(Share::to_bytes).collect();
    let mine = PartialSums::sign(seat.me.operator, basis.digest(), bytes, &seat.secrets.signing);
    Some(Added { commitments, shares, basis, mine })
}
