//! Which former rows count, and until when. The notice is 12 intervals.

use crate::history::enrolment;
use crate::world::{World, class, secret};
use gridsum_protocol::amendment::{Change, Overlap, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Enrolment;
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Interval, MeterId, wire};

struct Town {
    world: World,
    history: History,
}

fn device(meter: MeterId, number: u64) -> Enrolment {
    secret(100 * number + meter).enrolment(meter, class(meter))
}

fn enrol(row: Enrolment) -> RosterChange {
    RosterChange::split(&[], [("Harbour", row)]).remove(0)
}

impl Town {
    /// Interval 2 has adopted new devices for meters 1 and 2.
    fn after_swaps(overlap: Overlap) -> Self {
        let world = World::new(4);
        let mut town = Self { history: world.history(), world };
        town.adopt(0, town.world.successor(7).announcing());
        town.adopt_rows(2, [1, 2].map(|meter| (enrol(device(meter, 1)), overlap)));
        town
    }

    fn adopt(&mut self, interval: Interval, change: Change) {
        self.history.extend(self.world.adopt(interval, self.history.next_place(), vec![change])).unwrap();
    }

    fn adopt_rows(&mut self, interval: Interval, pieces: impl IntoIterator<Item = (RosterChange, Overlap)>) {
        let (_, run) =
            Application::sign_each(0, self.history.next_place(), pieces, &self.world.rehearsal.utility);
        let adoption = self.world.adopt_signed(interval, run.into_iter().map(Into::into).collect());
        self.history.extend(wire::decode_versioned(&wire::encode_versioned(&adoption)).unwrap()).unwrap();
    }

    /// The first and the last interval in which a row counts as a former one.
    fn counts(&self, row: Enrolment) -> [Option<Interval>; 2] {
        let roster = |at| SliceRoster::new(&self.history.roster_at(self.world.roster.clone(), at), |_| true);
        let counts = |at: &Interval| {
            let former = |term| self.history.former_rows(*at, &roster(term), &roster(*at));
            self.history.former_term(*at).is_some_and(|term| former(term).row(row.meter) == Some(&row))
        };
        [(0..60).find(counts), (0..60).rfind(counts)]
    }
}

#[test]
fn no_handover_and_no_other_meters_row_cuts_an_overlap_short_but_in_a_stored_history() {
    for (overlap, last) in [(Overlap::ForANotice, 27), (Overlap::UntilNextChange, 14)] {
        let mut town = Town::after_swaps(overlap);
        assert_eq!(town.history.no_change_before(), if overlap == Overlap::ForANotice { 0 } else { 14 });
        town.adopt_rows(3, [(enrol(enrolment(70)), Overlap::None)]);
        town.adopt_rows(4, [(enrol(device(5, 1)), Overlap::ForANotice)]);
        let next = town.history.committee_chain().last_fixed().file().clone();
        town.adopt(13, Change::Committee(next.into()));
        assert_eq!(town.history.overlaps_end_due(), Some(16));
        town.adopt(16, Change::OverlapEnd);
        assert_eq!(town.history.overlaps_end_due(), None);
        assert_eq!(town.counts(enrolment(1)), [14, last].map(Some));
        assert_eq!(town.counts(enrolment(5)), [16, 27].map(Some));
    }
}

#[test]
fn the_same_row_without_an_overlap_or_a_removal_ends_that_meters_overlap_alone() {
    for piece in [enrol(device(1, 1)), RosterChange { remove: vec![1], enrol: Vec::new() }] {
        let mut town = Town::after_swaps(Overlap::ForANotice);
        town.adopt_rows(4, [(piece, Overlap::None), (enrol(device(5, 1)), Overlap::ForANotice)]);
        assert_eq!(town.history.overlapping_meters(), [2, 5].into());
        town.adopt_rows(14, [(enrol(device(1, 1)), Overlap::ForANotice)]);
        assert_eq!(town.counts(enrolment(1)), [14, 15].map(Some));
        assert_eq!(town.counts(enrolment(2)), [14, 25].map(Some));
    }
}

#[test]
fn a_second_swap_overlaps_with_the_first_ones_device() {
    let mut town = Town::after_swaps(Overlap::ForANotice);
    town.adopt_rows(6, [(enrol(device(1, 2)), Overlap::ForANotice)]);
    town.adopt(18, Change::OverlapEnd);
    assert_eq!(town.counts(enrolment(1)), [14, 17].map(Some));
    assert_eq!(town.counts(device(1, 1)), [18, 29].map(Some));
}
