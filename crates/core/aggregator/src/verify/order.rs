//! For each meter, the order in which the operators take on the checking of its signature.
//!
//! The first `f + 1` in that order check it at once. The others step in one by one, and only if those passes do
//! not come.
//!
//! Meters with the same order form a *line*. Relays group reports by their lines, and workers store them so. A group is then
//! certified at one time, and costs each operator one signature. Fewer lines make fuller groups, and more lines spread the
//! work of absent operators more evenly.

use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Interval, Operator, Threshold};

/// Each line's order is one of so many patterns, rotated round the committee. With one, two absent operators would leave
/// some of the rest 5/7 of the signatures. With three it is 13/21, where an even share is 3/5.
const PATTERNS: usize = 3;
/// This many consecutive slots have the same pattern. A few thousand meters are then enough to use all evenly.
const PATTERN_SLOTS: usize = 128;

/// In each pattern, every operator's position. A search found these to be the most even under any `f` absences. For seven,
/// the first three positions are the same in all, and their rotations are the Fano plane: any two operators share one.
fn patterns(threshold: Threshold) -> [&'static [u8]; PATTERNS] {
    match threshold.faults() {
        1 => [&[0, 3, 2, 1], &[1, 2, 3, 0], &[2, 1, 3, 0]],
        2 => [&[0, 1, 3, 2, 6, 4, 5], &[0, 1, 4, 2, 3, 6, 5], &[0, 1, 5, 2, 4, 3, 6]],
        _ => [
            &[7, 1, 9, 2, 6, 4, 5, 0, 8, 3],
            &[3, 0, 9, 4, 7, 5, 2, 6, 8, 1],
            &[8, 1, 0, 6, 3, 5, 9, 4, 2, 7],
        ],
    }
}

pub(crate) fn lines(threshold: Threshold) -> usize {
    PATTERNS * threshold.size()
}

/// The patterns of one rotation are neighbours, so a group that must mix lines often has the same first checkers still.
pub(crate) fn line(threshold: Threshold, slot: Slot) -> usize {
    (slot % threshold.size() as Slot) as usize * PATTERNS + slot as usize / PATTERN_SLOTS % PATTERNS
}

/// This operator's position in each meter's order. Other operators come first in each interval.
pub(crate) struct CheckingOrder {
    threshold: Threshold,
    /// By line.
    positions: Vec<u8>,
}

impl CheckingOrder {
    pub fn new(threshold: Threshold, me: Operator, interval: Interval) -> Self {
        let size = threshold.size();
        let shift = me.index() + (interval % size as u64) as usize;
        let position = |line: usize| patterns(threshold)[line % PATTERNS][(line / PATTERNS + shift) % size];
        Self { threshold, positions: (0..lines(threshold)).map(position).collect() }
    }

    /// How many operators are ahead.
    pub fn position(&self, slot: Slot) -> usize {
        self.positions[line(self.threshold, slot)].into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A meter's order, first operator first.
    fn order(threshold: Threshold, slot: Slot) -> Vec<(usize, Operator)> {
        let position = |operator| (CheckingOrder::new(threshold, operator, 3).position(slot), operator);
        let mut order: Vec<_> = threshold.operators().map(position).collect();
        order.sort();
        order
    }

    #[test]
    fn every_order_has_one_operator_in_each_position() {
        for (size, slot) in [4, 7, 10].into_iter().flat_map(|size| (0..1_000).map(move |slot| (size, slot))) {
            let order = order(Threshold::new(size).unwrap(), slot);
            assert!(order.iter().map(|&(position, _)| position).eq(0..size));
        }
    }

    #[test]
    fn an_order_moves_on_with_the_slot_and_with_the_interval() {
        let position = |operator, interval, slot| {
            CheckingOrder::new(Threshold::new(7).unwrap(), Operator(operator), interval).position(slot)
        };
        assert_eq!([1, 2, 3, 4, 5, 6, 7].map(|operator| position(operator, 0, 2)), [3, 2, 6, 4, 5, 0, 1]);
        assert_eq!([1, 6, 8].map(|interval| position(2, interval, 0)), [3, 0, 3]);
    }

    /// Even shares would be 8, 12.6 and 17.1 lines.
    #[test]
    fn the_signatures_of_any_f_absent_operators_fall_evenly_on_the_rest() {
        for (size, most) in [(4, 8), (7, 13), (10, 18)] {
            let threshold = Threshold::new(size).unwrap();
            let slots = (0..PATTERNS).flat_map(|it| (0..size).map(move |first| it * PATTERN_SLOTS + first));
            for absent in threshold.coalitions() {
                let mut signatures = [0; 10];
                for slot in slots.clone() {
                    let order = order(threshold, slot as Slot).into_iter();
                    let present = order.filter(|it| !absent.contains(it.1)).take(threshold.witnesses());
                    present.for_each(|(_, operator)| signatures[operator.index()] += 1);
                }
                assert_eq!(signatures.iter().max(), Some(&most));
            }
        }
    }
}
