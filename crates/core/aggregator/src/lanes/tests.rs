use super::*;
use crate::testing::{METERS, context, entry};

struct Rig {
    lanes: Lanes,
    table: Table,
    cx: Context,
}

impl Rig {
    fn new() -> Self {
        let cx = context();
        Self { lanes: Lanes::new(&cx), table: Table::new(METERS), cx }
    }

    fn follow(&mut self, authors: impl IntoIterator<Item = u8>, body: Body) {
        for author in authors.into_iter().map(Operator) {
            let previous = self.lanes.lane(author).head();
            let batch = Batch { author, previous, body: body.clone(), signature: Signature([0; 64]) };
            self.lanes.apply(batch.head(&self.cx.scope), &batch, &mut self.table);
        }
    }

    fn frozen(&self) -> Vec<u8> {
        self.lanes.those(|lane| lane.frozen).iter().map(|operator| operator.0).collect()
    }
}

fn passes(entries: &[Entry]) -> Body {
    Body::Attested { passes: entries.to_vec(), fails: Vec::new() }
}

fn fails(entries: &[Entry]) -> Body {
    Body::Attested { passes: Vec::new(), fails: entries.to_vec() }
}

#[test]
fn a_report_is_counted_as_certified_once_with_its_fifth_pass() {
    let mut rig = Rig::new();
    for author in 1..=7 {
        rig.follow([author], passes(&[entry(0, 1), entry(1, 1)]));
        assert_eq!(rig.lanes.certified(), if author < 5 { 0 } else { 2 });
    }
}

#[test]
fn a_lane_that_passes_or_fails_one_meter_twice_is_frozen() {
    let mut rig = Rig::new();
    rig.follow([2], passes(&[entry(0, 1)]));
    rig.follow([2, 3], fails(&[entry(0, 2)]));
    rig.follow([1], fails(&[entry(0, 2)]));
    assert!(rig.frozen().is_empty());
    rig.follow([2], passes(&[entry(0, 3)]));
    rig.follow([3], fails(&[entry(0, 3)]));
    assert_eq!(rig.frozen(), [2, 3]);
}

#[test]
fn only_a_lanes_first_seal_is_news() {
    let mut rig = Rig::new();
    rig.follow([2, 2], Body::Seal(vec![Head::default(); 7]));
    assert!(matches!([(); 2].map(|()| rig.lanes.poll_event()), [Some(LaneEvent::Sealed(..)), None]));
}

#[test]
fn a_lane_is_settled_once_it_has_ended_and_every_pass_before_that_is() {
    let mut rig = Rig::new();
    rig.follow([2], passes(&[entry(0, 1), entry(1, 1), entry(2, 1)]));
    rig.follow([2, 3], Body::End);
    assert!(rig.lanes.lane(Operator(3)).is_settled());
    for (slot, mark) in [(0, (0, 1)), (1, (0, 2)), (2, (1, 0))] {
        rig.follow(4..=7, passes(&[entry(slot, 1)]));
        rig.lanes.settle(&rig.table);
        let lane = rig.lanes.lane(Operator(2));
        assert_eq!((lane.settled, lane.is_settled()), (mark, slot == 2));
    }
}

/// Operator 1 passed one report, was restored, and passed the other. The liars, 6 and 7, have a branch for each.
#[test]
fn of_two_certified_reports_of_one_meter_the_list_has_the_one_that_needs_no_provisional_pass() {
    for (acked, other) in [(entry(0, 1), entry(0, 2)), (entry(0, 2), entry(0, 1))] {
        let (mut earlier, mut later) = (Rig::new(), Rig::new());
        earlier.follow([1, 2, 3, 6, 7], passes(&[acked]));
        later.follow([1], Body::Booted);
        later.follow([1, 4, 5, 6, 7], passes(&[other, entry(1, 1)]));
        // A mark takes nothing from the passes before it.
        earlier.follow([6, 7], Body::Booted);
        let heads = [earlier.lanes.heads(), later.lanes.heads()].concat();
        let listed = |rig: &mut Rig, other: &Rig| {
            other
                .lanes
                .batches
                .iter()
                .for_each(|(head, it)| rig.lanes.keep(*head, &it.restore(&other.table)));
            let passers = rig.lanes.passers_for_list(heads.iter().copied(), &mut rig.table);
            let keys = rig.table.keys().filter(|key| passers[key.0 as usize].len() >= 5);
            BTreeSet::from_iter(keys.map(|key| (rig.table.slot(key), rig.table.id(key))))
        };
        let expected = BTreeSet::from([acked, entry(1, 1)].map(|it| (it.slot, it.id)));
        assert_eq!(listed(&mut earlier, &later), expected);
        assert_eq!(listed(&mut later, &earlier), expected);
    }
}

#[test]
fn the_news_of_a_batch_comes_in_the_order_of_the_disk() {
    for spacing in [1, 1_000_000] {
        let (mut rig, entries) = (Rig::new(), [0, 1, 2, 3].map(|slot| entry(slot, 1)));
        for (entry, chunk) in entries.iter().zip([9, 7, 9, 8]) {
            let key = rig.table.intern(entry);
            rig.table[key].location = Some(Location::new(chunk * spacing, 0));
        }
        rig.follow(2..=5, passes(&entries));
        let news = std::iter::from_fn(|| rig.lanes.poll_event()).flat_map(|event| match event {
            LaneEvent::Passed { reports, .. } => reports,
            _ => Vec::new(),
        });
        assert_eq!(Vec::from_iter(news), [1, 3, 0, 2].map(|slot| (Key(slot), 3)));
    }
}
