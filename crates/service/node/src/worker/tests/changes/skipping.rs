//! A worker with an empty disk, whose peers or whose anchor have the history.

use super::*;
use crate::peers::{Outline, TotalsPiece};
use commonware_runtime::deterministic::Config;
use gridsum_anchor::{Client, InMemory, Item, Key, Owner};
use gridsum_protocol::amendment::Warrant;
use gridsum_protocol::history::Adoption;
use gridsum_protocol::list::{List, Listed};
use std::time::UNIX_EPOCH;

/// The first interval that has no totals. It opens a few seconds into each test.
const NEXT: Interval = 1_200;
/// The intervals that have adopted a change. The second is too long for an outline.
const ADOPTING: [Interval; 3] = [10, 300, 1_100];

/// What one of the three peers does.
#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    /// It serves no totals but the last, as if the others took hours.
    Slow,
    /// It sends only heartbeats.
    Deaf,
    /// It is slow, and leaves the last change out of its outline.
    Hiding,
    /// It is slow, and sends amendments only in outlines, where the one at this place has lost its signatures.
    Stripping(u64),
}

use Conduct::*;

fn play(test: impl AsyncFnOnce(Scene, [History; 2])) {
    let start = UNIX_EPOCH + Duration::from_millis(rehearsal(1).terms.schedule.opening(NEXT) - 4_000);
    Runner::new(Config::new().with_start_time(start)).start(async |context| {
        let it = Scene::new(context).await;
        let (mut whole, mut short) = (History::clone(&it.history()), History::clone(&it.history()));
        for (interval, rows) in ADOPTING.into_iter().zip([1, 40_000, 1]) {
            short = whole.clone();
            whole.extend(Arc::new(adoption(&it, &whole, interval, rows))).unwrap();
        }
        test(it, [whole, short]).await;
    });
}

fn adoption(it: &Scene, history: &History, interval: Interval, rows: u64) -> Adoption {
    let change = Change::Roster(RosterChange { remove: (0..rows).collect(), enrol: Vec::new() });
    adoption_of(it, interval, Amendment::sign(history.next_place(), change, &it.all.utility))
}

fn adoption_of(it: &Scene, interval: Interval, amendment: Amendment) -> Adoption {
    let head = amendment.place();
    let certificate = it.all.certify(&it.committee, Motion { interval, head, last: amendment.digest() });
    Adoption {
        proof: it.totals(interval, Some(amendment.digest())).signed,
        certificate,
        amendments: vec![amendment.into()],
    }
}

/// The same amendment by its digest, which leaves signatures out.
fn stripped(amendment: &Amendment) -> Amendment {
    let mut change = amendment.change().clone();
    if let Change::Announcement(file) | Change::Committee(file) = &mut change {
        file.signatures.clear();
    }
    let stripped = Amendment::new(amendment.place(), change, Warrant::None);
    assert_eq!(stripped.digest(), amendment.digest());
    stripped
}

fn heartbeat(it: &Scene, below: Interval, lacks_lists: Vec<Interval>) -> Bytes {
    let (now_ms, committee) = (it.worker.now(), it.committee.fingerprint());
    let (others, trusted_ms, time) = (Vec::new(), Some(now_ms), None);
    Envelope::Archive(ArchiveMessage::Holdings {
        below,
        others,
        lacks_lists,
        now_ms,
        trusted_ms,
        committee,
        time,
    })
    .encode()
}

fn peers(it: &Scene) -> [PublicKey; 3] {
    [1, 2, 3].map(|index| it.all.terms.members[index].workers[0].link_key)
}

/// Plays the peers for a while, with a round trip of 20 ms.
async fn serve(it: &mut Scene, [whole, short]: &[History; 2], conducts: [Conduct; 3], ms: u64) {
    let totals =
        |it: &Scene, at| it.totals(at, whole.adoption_in(at).and_then(|it| it.proof.summary.amendment));
    for step in 0..ms / 20 {
        let asked = std::mem::take(&mut *it.signed.asked.lock());
        for (peer, conduct) in peers(it).into_iter().zip(conducts) {
            if step % 25 == 0 {
                it.inbox.deliver(peer, heartbeat(it, NEXT, Vec::new()));
            }
            for (_, request) in asked.iter().filter(|(to, _)| *to == peer && conduct != Deaf) {
                let reply = match *request {
                    Envelope::Archive(ArchiveMessage::WantTotals { interval, .. })
                        if conduct == Honest || interval == NEXT - 1 =>
                    {
                        Envelope::Archive(ArchiveMessage::Totals(TotalsPiece::of(&totals(it, interval), 0)))
                    }
                    Envelope::Amendment(AmendmentMessage::WantOutline(from)) => {
                        let history = if conduct == Hiding { short } else { whole };
                        let mut outline = Outline::of(history, totals(it, NEXT - 1).signed, from);
                        for amendment in outline.adoptions.iter_mut().flat_map(|it| &mut it.amendments) {
                            if conduct == Stripping(amendment.place().sequence) {
                                *amendment = stripped(amendment).into();
                            }
                        }
                        Envelope::Amendment(AmendmentMessage::Outline(outline.into()))
                    }
                    Envelope::Amendment(AmendmentMessage::Want(digest))
                        if !matches!(conduct, Stripping(_)) =>
                    {
                        let amendment = whole.amendments().find(|it| it.digest() == digest).unwrap();
                        Envelope::Amendment(AmendmentMessage::Amendment(amendment.clone()))
                    }
                    _ => continue,
                };
                it.inbox.deliver(peer, reply.encode());
            }
        }
        it.wait(20).await;
    }
}

fn settled(it: &Scene) -> (Interval, usize) {
    (it.worker.membership.configuration().settled, it.history().adoptions().len())
}

#[test]
fn a_wiped_worker_has_a_round_for_the_next_interval_before_it_has_any_old_totals() {
    play(async |mut it, histories| {
        serve(&mut it, &histories, [Hiding, Slow, Slow], 2_000).await;
        assert_eq!(settled(&it), (NEXT, 3));
        let seat =
            Seat::new(Committee::clone(&it.committee), &empty_roster(), it.all.operators[0].clone(), 0);
        it.grounds.take_seat(it.history().term_of(NEXT), Arc::new(seat.unwrap()));
        serve(&mut it, &histories, [Hiding, Slow, Slow], 3_000).await;
        assert!(it.worker.rounds.get(NEXT).is_some() && !it.worker.archive().is_published(0));
        assert!(it.worker.level_with_peers().is_none(), "its mirror must deny nothing");

        serve(&mut it, &histories, [Deaf, Honest, Honest], 12_000).await;
        assert_eq!(it.worker.level_with_peers().map(|held| held.below), Some(NEXT));
    });
}

#[test]
fn a_liar_that_answers_alone_hides_no_change() {
    play(async |mut it, histories| {
        serve(&mut it, &histories, [Hiding, Deaf, Deaf], 10_000).await;
        assert_eq!(settled(&it), (ADOPTING[1] + 1, 2));
        serve(&mut it, &histories, [Hiding, Slow, Deaf], 3_000).await;
        assert_eq!(settled(&it), (ADOPTING[2] + 1, 3));
    });
}

#[test]
fn a_change_that_a_liar_sends_without_its_signatures_is_fetched_again() {
    // Rows, an announcement and a handover.
    for place in 2..=4 {
        play(async |mut it, mut histories| {
            let (whole, next) = (&mut histories[0], it.successor().sign().unwrap());
            for interval in [1_150, NEXT - 1] {
                whole.extend(adoption_of(&it, interval, whole.step_towards(&next)).into()).unwrap();
            }
            serve(&mut it, &histories, [Deaf, Hiding, Deaf], 3_000).await;
            serve(&mut it, &histories, [Deaf, Stripping(place), Deaf], 3_000).await;
            assert_eq!(settled(&it).1, place as usize);
            serve(&mut it, &histories, [Honest, Stripping(place), Honest], 30_000).await;
            assert_eq!(settled(&it), (NEXT, 5), "at place {place}");
        });
    }
}

#[test]
fn a_change_that_too_many_liars_have_hidden_is_found_in_the_totals() {
    play(async |mut it, histories| {
        serve(&mut it, &histories, [Hiding, Hiding, Deaf], 10_000).await;
        assert_eq!(settled(&it), (NEXT, 2));
        serve(&mut it, &histories, [Deaf, Deaf, Honest], 20_000).await;
        assert_eq!(settled(&it), (NEXT, 3));
    });
}

#[test]
fn a_worker_signs_for_no_change_until_it_has_read_what_it_skipped_though_it_restarts() {
    play(async |mut it, histories| {
        serve(&mut it, &histories, [Slow; 3], 1_500).await;
        it.tasks.abort();
        let mut it = Scene::new(it.context.child("again")).await;
        let motion = it.apply(NEXT, 50_000).await;
        serve(&mut it, &histories, [Slow; 3], 3_000).await;
        assert_eq!((settled(&it), it.has_signed(motion.last, NEXT)), ((NEXT, 3), false));
        serve(&mut it, &histories, [Honest; 3], 9_000).await;
        assert!(it.has_signed(motion.last, NEXT));
    });
}

/// Publishes an interval that adopts a change, beside peers that lack these lists, and stops the worker after so long.
fn publish_beside(lacked: [&[Interval]; 3], ms: u64) -> (Client, Vec<Item>) {
    let (key, owner) = (
        Key::from_bytes([7; 32]),
        Owner { deployment: Hash::default(), operator: PublicKey([1; 32]), slice: 0 },
    );
    let client = Client::new(InMemory::new(key.clone()), key, owner, 0);
    Runner::default().start(async |context| {
        let mut it =
            Scene::start_with(context, rehearsal(1), |it| Parts { anchor: Some(client.clone()), ..it }).await;
        let motion = it.apply(0, 1).await;
        it.certify(motion).await;
        for (peer, lacked) in peers(&it).into_iter().zip(lacked) {
            it.inbox.deliver(peer, heartbeat(&it, 1, lacked.into()));
        }
        let mut list = List::default();
        list.push(vec![Listed { meter: 1, report: Default::default() }]);
        it.worker.archive().add_list(0, Arc::new(list));
        it.worker.archive().add_totals(it.totals(0, Some(motion.last)));
        it.wait(ms).await;
        let mut items = client.shelved().await;
        items.sort();
        (client, items)
    })
}

#[test]
fn a_worker_with_no_peers_takes_its_totals_their_change_and_their_list_back_from_its_anchor() {
    let (client, _) = publish_beside([&[], &[], &[0]], 1_000);
    Runner::default().start(async |context| {
        let it = Scene::start_with(context, rehearsal(1), |it| Parts { anchor: Some(client), ..it }).await;
        it.wait(1_500).await;
        assert_eq!((settled(&it), it.worker.archive().has_list(0)), ((1, 1), true));
    });
}

#[test]
fn totals_of_another_committee_are_not_taken_from_the_anchor() {
    let (client, _) = publish_beside([&[0]; 3], 1_000);
    Runner::default().start(async |context| {
        let it = Scene::start_with(context, rehearsal(2), |it| Parts { anchor: Some(client), ..it }).await;
        it.wait(1_500).await;
        assert!(!it.worker.archive().is_published(0) && !it.worker.archive().has_list(0));
    });
}

/// Pins a limit: journal/bugs/bug-restored-before-shelved.md
#[test]
fn a_list_reaches_the_anchor_within_a_second_and_only_if_some_peer_lacks_it() {
    let [totals, adoption, list] = [Item::Totals(0), Item::Adoption(0), Item::List(0)];
    assert_eq!(publish_beside([&[]; 3], 5_000).1, [totals, adoption]);
    assert_eq!(publish_beside([&[], &[], &[0]], 300).1, [totals, adoption]);
    assert_eq!(publish_beside([&[], &[], &[0]], 1_000).1, [totals, adoption, list]);
}
