//! The verdicts that a relay has heard on one group. A peer's signature is checked only once a receipt needs it.
//!
//! A receipt takes five verdicts, and the relay's own needs no check. So a group usually costs four checks, and not six.

use gridsum_protocol::answer::Verdict;
use gridsum_protocol::receipt::{SignedVerdict, Votes};
use gridsum_protocol::{Operator, Threshold};

/// In the order in which they came. Each operator has at most one for each member.
#[derive(Default)]
pub(super) struct Verdicts(Vec<Heard>);

struct Heard {
    signed: SignedVerdict,
    /// The members for which it counts. Only an operator's first verdict on a member does, even if that is forged.
    counted: u32,
    /// Whether its signature is good, once that is known.
    is_good: Option<bool>,
}

impl Verdicts {
    /// Takes a verdict on members of which these still wait, and returns those for which it counts.
    pub fn add(&mut self, signed: SignedVerdict, waiting: u32, is_own: bool) -> u32 {
        let counted = signed.members & waiting & !self.heard_from(signed.operator);
        if counted != 0 {
            self.0.push(Heard { signed, counted, is_good: is_own.then_some(true) });
        }
        counted
    }

    pub fn note_check(&mut self, index: usize, is_good: bool) {
        self.0[index].is_good = Some(is_good);
    }

    /// Cuts members into *parts*. All of a part have had the same verdicts. Usually there is one.
    pub fn parts(&self, mut members: u32) -> impl Iterator<Item = u32> {
        std::iter::from_fn(move || {
            let first = 1u32.checked_shl(members.trailing_zeros())?;
            let alike = |it: &Heard| if it.counted & first == 0 { !it.counted } else { it.counted };
            let part = self.0.iter().fold(members, |part, heard| part & alike(heard));
            members &= !part;
            Some(part)
        })
    }

    /// How many operators have said `saved` of a part, whatever their signatures.
    pub fn acks(&self, part: u32) -> usize {
        self.0.iter().filter(|it| it.counted & part != 0 && it.signed.verdict == Verdict::Saved).count()
    }

    /// The good verdicts on a part, if they are enough for a receipt.
    pub fn conclusion(&self, part: u32, threshold: Threshold) -> Option<Vec<SignedVerdict>> {
        let good = || self.on(part, Some(true)).map(|(_, signed)| signed).collect();
        self.votes(part).is_conclusive(threshold).then(good)
    }

    /// The earliest verdicts that would give a part its receipt if they were checked, each with its index. If all together
    /// would not, there are none.
    pub fn to_check(&self, part: u32, threshold: Threshold) -> Vec<(usize, SignedVerdict)> {
        let (mut votes, mut unchecked, mut needed) = (self.votes(part), self.on(part, None), Vec::new());
        while !votes.is_conclusive(threshold) {
            let Some((index, signed)) = unchecked.next() else { return Vec::new() };
            votes.add(signed.operator, signed.verdict);
            needed.push((index, signed));
        }
        if votes.outcome(threshold) == Some(Verdict::Saved) {
            needed.retain(|(_, signed)| signed.verdict == Verdict::Saved);
        }
        needed
    }

    fn votes(&self, part: u32) -> Votes {
        let mut votes = Votes::default();
        self.on(part, Some(true)).for_each(|(_, signed)| votes.add(signed.operator, signed.verdict));
        votes
    }

    fn on(&self, part: u32, is_good: Option<bool>) -> impl Iterator<Item = (usize, SignedVerdict)> {
        let fits = move |(_, it): &(usize, &Heard)| it.counted & part != 0 && it.is_good == is_good;
        self.0.iter().enumerate().filter(fits).map(|(index, it)| (index, it.signed))
    }

    fn heard_from(&self, operator: Operator) -> u32 {
        self.0.iter().filter(|it| it.signed.operator == operator).fold(0, |all, it| all | it.counted)
    }
}
