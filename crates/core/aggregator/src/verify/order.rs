//! The order in which the operators stand, for each meter, to check its proof.

use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Interval, Operator, Threshold};

/// This many neighbouring meters have the same stride. A few thousand meters then use every stride evenly.
const STRIDE_SLOTS: Slot = 128;

/// One operator's view of every meter's line.
///
/// A line goes round the committee, from some operator and with some stride. With one stride for all meters, the work
/// of two absent operators would fall on just those who follow them. With every stride it falls evenly on the rest.
pub(super) struct ProofOrder {
    size: u32,
    shift: u32,
    /// For each stride that reaches every operator, how far from the first operator this one stands.
    distances: Vec<u32>,
}

/// Where an operator stands for a meter. Meters with the same standing have the same line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// How many operators are ahead.
    pub position: u8,
    stride: u8,
}

impl ProofOrder {
    pub fn new(threshold: Threshold, me: Operator, interval: Interval) -> Self {
        let size = threshold.size() as u32;
        let reaches_all = |stride: &u32| (1..size).all(|steps| !(steps * stride).is_multiple_of(size));
        let distances = (1..size).filter(reaches_all).map(|stride| stride * me.index() as u32).collect();
        Self { size, shift: (interval % u64::from(size)) as u32, distances }
    }

    pub fn rank(&self, slot: Slot) -> Rank {
        let stride = (slot / STRIDE_SLOTS) as usize % self.distances.len();
        let position = (slot % self.size + self.shift + self.distances[stride]) % self.size;
        Rank { position: position as u8, stride: stride as u8 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A meter's line, first operator first.
    fn order(threshold: Threshold, slot: Slot) -> Vec<(u8, Operator)> {
        let position = |operator| (ProofOrder::new(threshold, operator, 3).rank(slot).position, operator);
        let mut order: Vec<_> = threshold.operators().map(position).collect();
        order.sort();
        order
    }

    #[test]
    fn every_line_has_one_operator_in_each_position() {
        for (size, slot) in [4, 7, 10].into_iter().flat_map(|size| (0..1_000).map(move |slot| (size, slot))) {
            let order = order(Threshold::new(size).unwrap(), slot);
            assert!(order.iter().map(|&(position, _)| usize::from(position)).eq(0..size));
        }
    }

    #[test]
    fn the_proofs_of_any_two_absent_operators_fall_evenly_on_the_other_five() {
        let threshold = Threshold::new(7).unwrap();
        for absent in threshold.coalitions() {
            let mut proofs = [0; 7];
            for slot in (0..6).flat_map(|stride| (0..7).map(move |first| stride * STRIDE_SLOTS + first)) {
                let present = order(threshold, slot).into_iter().filter(|it| !absent.contains(it.1));
                present.take(3).for_each(|(_, operator)| proofs[operator.index()] += 1);
            }
            // Three fifths of 42 are 25.2.
            assert_eq!(proofs.iter().max(), Some(&26));
        }
    }
}
