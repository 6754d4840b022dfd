//! For each meter, the order in which the operators take on the checking of its signature.
//!
//! The first `f + 1` in that order check it at once. The others step in one by one, and only if those passes do
//! not come.

use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Interval, Operator, Threshold};

/// This many consecutive slots have the same stride. A few thousand meters are then enough to use every stride evenly.
const STRIDE_SLOTS: Slot = 128;

/// Works out this operator's position in each meter's order.
///
/// An order visits every operator once. It starts at an operator that depends on the meter and the interval, and goes
/// round the committee in steps of a fixed *stride*. If all meters had the same stride, the work of two absent
/// operators would fall only on those that follow them. Using every stride spreads it evenly over the rest.
pub(super) struct CheckingOrder {
    /// The number of operators.
    size: u32,
    /// Rotates every order by the interval's number, so that other operators come first in each interval.
    shift: u32,
    /// For each stride that is coprime to `size`, that stride times this operator's index.
    distances: Vec<u32>,
}

/// This operator's place in one meter's order. Two meters for which it has the same rank have the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// How many operators are ahead.
    pub position: u8,
    /// An index into [`CheckingOrder::distances`].
    stride: u8,
}

impl CheckingOrder {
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

    /// A meter's order, first operator first.
    fn order(threshold: Threshold, slot: Slot) -> Vec<(u8, Operator)> {
        let position = |operator| (CheckingOrder::new(threshold, operator, 3).rank(slot).position, operator);
        let mut order: Vec<_> = threshold.operators().map(position).collect();
        order.sort();
        order
    }

    #[test]
    fn every_order_has_one_operator_in_each_position() {
        for (size, slot) in [4, 7, 10].into_iter().flat_map(|size| (0..1_000).map(move |slot| (size, slot))) {
            let order = order(Threshold::new(size).unwrap(), slot);
            assert!(order.iter().map(|&(position, _)| usize::from(position)).eq(0..size));
        }
    }

    #[test]
    fn the_signatures_of_any_two_absent_operators_fall_evenly_on_the_other_five() {
        let threshold = Threshold::new(7).unwrap();
        for absent in threshold.coalitions() {
            let mut signatures = [0; 7];
            for slot in (0..6).flat_map(|stride| (0..7).map(move |first| stride * STRIDE_SLOTS + first)) {
                let present = order(threshold, slot).into_iter().filter(|it| !absent.contains(it.1));
                present.take(3).for_each(|(_, operator)| signatures[operator.index()] += 1);
            }
            // Three fifths of 42 are 25.2.
            assert_eq!(signatures.iter().max(), Some(&26));
        }
    }
}
