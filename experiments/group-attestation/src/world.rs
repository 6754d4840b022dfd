//! What each of seven operators was forwarded, and attests. Operator 0 is the receiver, and 5 and 6 may lie.

use gridsum_protocol::answer::Group;
use gridsum_protocol::lane::{Entry, Scope, Slot};
use gridsum_protocol::{Hash, ReportId};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub const SCOPE: Scope = Scope { committee: Hash([0; 32]), roster: Hash([0; 32]), interval: 0, slice: 0 };
const GROUP_REPORTS: usize = 16;
const LIARS: std::ops::Range<usize> = 5..7;

/// None of these lies leaves any proof, and every report still reaches everyone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    None,
    /// As relays, they forward groups of one.
    Singles,
    /// As relays, they group the same reports differently for each peer.
    Regroup,
    /// In their lanes, they make up a group for every fourth report, and pass only those four of it.
    Invent,
}

pub struct Attested {
    pub members: Vec<Slot>,
    pub mask: u32,
}

impl Attested {
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        select(&self.members, self.mask)
    }
}

pub struct World {
    pub ids: Vec<ReportId>,
    /// By operator.
    pub attested: Vec<Vec<Attested>>,
}

impl World {
    pub fn new(meters: usize, lie: Lie) -> Self {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let (mut order, mut attested) =
            (Vec::from_iter(0..meters as Slot), Vec::from_iter((0..7).map(|_| Vec::new())));
        order.shuffle(&mut rng);
        for (forward, relay) in order.chunks_mut(8 * GROUP_REPORTS).zip((0..7).cycle()) {
            for (operator, attested) in attested.iter_mut().enumerate() {
                if lie == Lie::Regroup && LIARS.contains(&relay) {
                    forward.shuffle(&mut rng);
                }
                let (passed, size) = match lie {
                    Lie::Singles if LIARS.contains(&relay) => (1, 1),
                    Lie::Invent if LIARS.contains(&operator) => (4, GROUP_REPORTS),
                    _ => (GROUP_REPORTS, GROUP_REPORTS),
                };
                for group in forward.chunks(passed) {
                    let padding = (passed..size).map(|_| rng.random_range(0..meters as Slot));
                    let members = group.iter().copied().chain(padding).collect();
                    attested.push(Attested { members, mask: (1 << group.len()) - 1 });
                }
            }
        }
        Self { ids: (0..meters).map(|_| ReportId(rng.random())).collect(), attested }
    }

    pub fn entries(&self, slots: &[Slot]) -> Vec<Entry> {
        slots.iter().map(|&slot| Entry { slot, id: self.ids[slot as usize] }).collect()
    }
}

/// The root that verdicts sign, with slots for meters' numbers.
pub fn root(entries: &[Entry]) -> Hash {
    Group::new(0, &Group::leaves(entries.iter().map(|entry| (entry.slot.into(), entry.id)))).root
}

pub fn select(members: &[Slot], mask: u32) -> impl Iterator<Item = Slot> {
    members.iter().enumerate().filter(move |(position, _)| mask >> position & 1 == 1).map(|(_, slot)| *slot)
}
