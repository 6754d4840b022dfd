use super::branches::seal;
use super::*;
use crate::message::Order;
use crate::params::RACE_LAP_MS_MAX;
use gridsum_protocol::lane::Entry;

const FLOOR: usize = size_of::<Entry>();

/// A rig that has lacked a decided branch for a second, in each of these lanes. Nothing is asked in turn.
fn lacking(lanes: &[u8]) -> Rig {
    lacking_up_to(lanes, head(100, 100))
}

fn lacking_up_to(lanes: &[u8], top: Head) -> Rig {
    let mut rig = Rig { is_decided: true, ..Rig::new() };
    rig.cx.tuning.window_floor_bytes = FLOOR;
    let mut heads = vec![Head::default(); 7];
    lanes.iter().for_each(|&author| heads[Operator(author).index()] = top);
    let (seal, name) = branch(7, [Body::Seal(heads)]).remove(0);
    rig.sync.lanes.backfill.add(name, &seal, &rig.lanes);
    rig.sync.lanes.backfill.need(&[name]);
    assert!(laps(&mut rig, 0).is_empty() && laps(&mut rig, 999).is_empty());
    rig
}

/// The orders of the race that go out at this time. Those that are asked in turn are smaller.
fn laps(rig: &mut Rig, now: u64) -> Vec<(u8, Order)> {
    let raced = |(peer, message)| match message {
        Message::Backfill { order, .. } if order.bytes as usize > FLOOR => Some((peer, order)),
        _ => None,
    };
    rig.run_to(now).into_iter().filter_map(raced).collect()
}

/// Has a peer fill an order at this time, with batches that are of no use, and returns its next order.
fn fill(rig: &mut Rig, (peer, order): (u8, Order), now: u64) -> (u8, Order) {
    rig.cx.clock.set(now);
    let batch = Form::Whole(branch(5, [Body::End, Body::End]).remove(1).0);
    let batches = vec![batch; order.bytes as usize / FLOOR];
    rig.hear(peer, Message::Run { request: order.request, batches }).unwrap();
    laps(rig, now).into_iter().find(|(to, _)| *to == peer).unwrap()
}

#[test]
fn a_far_holders_window_grows_to_the_most_whatever_the_other_peers_do() {
    let mut rig = lacking(&[7]);
    let first = laps(&mut rig, 1_000);
    assert_eq!(first.iter().map(|(peer, _)| *peer).collect::<Vec<_>>(), [2, 3, 4, 5, 6, 7]);
    let (mut far, mut liar) = (first[0], first[5]);
    let floors = [5_000, 9_000, 13_000, 17_000].map(|now| {
        liar = fill(&mut rig, liar, now - 10);
        far = fill(&mut rig, far, now);
        far.1.bytes as usize / FLOOR
    });
    assert_eq!(floors, [16, 64, 192, 192]);
    assert!(far.1.whole);
}

#[test]
fn a_window_shrinks_when_its_bytes_take_long() {
    let mut rig = lacking(&[7]);
    let mut lap = laps(&mut rig, 1_000)[0];
    let floors = [1_050, 1_100, 2_150, 2_700].map(|now| {
        lap = fill(&mut rig, lap, now);
        lap.1.bytes as usize / FLOOR
    });
    assert_eq!(floors, [16, 64, 32, 32]);
}

#[test]
fn a_peer_that_has_nothing_is_asked_again_after_a_second_and_a_silent_one_later() {
    let mut rig = lacking(&[7]);
    let (peer, order) = laps(&mut rig, 1_000)[0];
    rig.hear(peer, Message::Run { request: order.request, batches: Vec::new() }).unwrap();
    let times = [1_999, 2_000, 999 + RACE_LAP_MS_MAX, 1_000 + RACE_LAP_MS_MAX];
    assert_eq!(times.map(|now| laps(&mut rig, now).len()), [0, 1, 0, 5]);
}

#[test]
fn an_operator_that_lacks_more_lanes_than_liars_have_asks_for_no_copies() {
    assert_eq!([&[6, 7][..], &[5, 6, 7]].map(|lanes| laps(&mut lacking(lanes), 1_000).len()), [12, 0]);
}

#[test]
fn before_the_decision_a_branch_is_raced_only_once_a_part_has_come_and_only_from_its_sealer() {
    let (mut rig, lane) = (Rig::new(), one_by_one(7, 3, 1));
    rig.cx.tuning.window_floor_bytes = FLOOR;
    seal(&mut rig, 5, lane[2].1);
    assert!(laps(&mut rig, 0).is_empty() && laps(&mut rig, 1_000).is_empty());
    rig.hear(2, Message::Batches(vec![lane[2].0.clone()])).unwrap();
    assert!(matches!(laps(&mut rig, 1_000)[..], [(5, _)]));
}

#[test]
fn a_short_branch_is_asked_of_each_holder_once_and_from_its_start() {
    for (entries, expected) in [(16, [&[][..], &[5], &[], &[2, 3, 4, 6, 7], &[]]), (17, [&[]; 5])] {
        let mut rig = Rig { is_admitting: false, ..Rig::new() };
        rig.cx.tuning.window_floor_bytes = FLOOR;
        rig.hear_lane(&one_by_one(7, 1, 1));
        let name = seal(&mut rig, 5, head(9, entries));
        let is_for_all = |(_, it): &(u8, Message)| matches!(it, Message::Backfill { after: 0, order, .. } if order.bytes == entries * FLOOR as u32);
        let asked = [0, 1_000, 2_000, 3_000, 60_000].map(|now| {
            rig.sync.lanes.backfill.need(&[name][..usize::from(now >= 3_000)]);
            Vec::from_iter(rig.run_to(now).into_iter().filter(is_for_all).map(|(peer, _)| peer))
        });
        assert_eq!(asked, expected);
    }
}

#[test]
fn a_long_branch_of_tiny_batches_is_served_in_one_reply_whose_last_run_has_the_number() {
    let (mut rig, lane) = (Rig::new(), branch(7, vec![Body::End; 1_100]));
    lane.iter().for_each(|(batch, head)| rig.lanes.keep(*head, batch));
    let order = Order { request: 4, bytes: 1 << 17, whole: true };
    rig.hear(2, Message::Backfill { head: lane[1_099].1, after: 0, order }).unwrap();
    let shape = |(_, message)| match message {
        Message::Run { request, batches } => (request, batches.len()),
        other => panic!("{other:?}"),
    };
    assert_eq!(rig.sent().into_iter().map(shape).collect::<Vec<_>>(), [(0, 512), (0, 512), (4, 76)]);
}

/// Peer 2 has a branch of so many batches, and takes 4 s to reply. Returns when all has come, and how many batches it sent.
fn fetch_from_afar(batches: usize, is_lost: impl Fn(usize) -> bool) -> (u64, usize) {
    let (mut holder, lane) = (Rig::new(), branch(7, vec![Body::End; batches]));
    lane.iter().for_each(|(batch, head)| holder.lanes.keep(*head, batch));
    let (mut rig, mut replies, mut sent) = (lacking_up_to(&[7], lane[batches - 1].1), Vec::new(), 0);
    for now in (1_000..200_000).step_by(250) {
        rig.cx.clock.set(now);
        for (index, (due, reply)) in replies.iter().enumerate() {
            let Message::Run { request, batches } = reply else { panic!("{reply:?}") };
            if *due == now && !is_lost(index) {
                // The rig's slice is too small for such a lane, so the batches that are vouched for are kept here.
                for (batch, head) in batches.iter().map(|form| &lane[form.place().1 as usize]) {
                    if rig.sync.lanes.backfill.lacks(head) {
                        rig.lanes.keep(*head, batch);
                        rig.sync.lanes.backfill.advance(&rig.lanes);
                    }
                }
                let spare = Form::Whole(lane[1].0.clone());
                rig.hear(2, Message::Run { request: *request, batches: vec![spare; batches.len()] }).unwrap();
                sent += batches.len();
            }
        }
        if rig.lanes.get(&lane[0].1).is_some() {
            return (now, sent);
        }
        for (peer, request) in rig.run_to(now) {
            if let Message::Backfill { order, .. } | Message::Deeper { order, .. } = request
                && peer == 2
                && order.bytes as usize > FLOOR
            {
                holder.hear(3, request).unwrap();
                replies.extend(holder.sent().into_iter().map(|(_, reply)| (now + 4_000, reply)));
            }
        }
    }
    panic!("the branch never came");
}

/// Three laps bring 87 batches, and eleven more the rest. One after another they would take 57 s. Each reply ends with the next one's first batch.
#[test]
fn a_far_holder_is_asked_for_each_next_part_while_the_last_is_on_its_way() {
    assert_eq!(fetch_from_afar(2_017, |_| false), (31_250, 2_027));
}

#[test]
fn a_part_that_is_lost_is_asked_for_again_once_the_next_has_come() {
    let (took_ms, sent) = fetch_from_afar(2_017, |reply| reply == 5);
    assert!(took_ms <= 31_250 + 2 * 4_000 && sent > 2_017, "{took_ms} {sent}");
}
