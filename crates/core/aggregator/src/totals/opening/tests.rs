//! Operator 1's lead worker, of two. Every share is zero, so a total is minus its shift.

use super::*;
use crate::Record;
use crate::message::DistrictTally;
use crate::testing::{actions, context, operators};
use gridsum_crypto::{Commitments, Point, Scalar, Share};
use gridsum_protocol::keys::{Endorsement, OperatorSecrets};
use gridsum_protocol::list::Part;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::sync::LazyLock;

type Seats = (Arc<Seat>, Vec<OperatorSecrets>);

/// Two districts of 50, and two of 30.
static SEATS: LazyLock<Seats> = LazyLock::new(|| seats(&[50, 50, 30, 30]));
/// Districts of 50: two pieces, and one more.
static STREETS: LazyLock<Seats> = LazyLock::new(|| seats(&[50; 2 * PIECE_DISTRICTS + 1]));

fn seats(sizes: &[usize]) -> Seats {
    let names = Vec::from_iter((0..sizes.len()).map(|index| format!("{index:04}")));
    let names = names.iter().zip(sizes).flat_map(|(name, size)| vec![name.as_str(); *size]);
    let key = Point([1; 32]);
    let enrol = |meter| Enrolment { meter, class: Class::Household, signing_key: key, exchange_key: key };
    let (roster, mut rng) =
        (Roster::new(names.zip((0..).map(enrol))).unwrap(), ChaCha20Rng::seed_from_u64(0));
    let rehearsal =
        Rehearsal::new(context().threshold, 2, roster.digest(), |_, _| Default::default(), &mut rng);
    let seat = Seat::new(rehearsal.sign().unwrap(), &roster, rehearsal.operators[0].clone(), 0).unwrap();
    (Arc::new(seat), rehearsal.operators)
}

fn district((count, shift): (u32, i64)) -> DistrictTally {
    DistrictTally {
        part: Part { count, ..Part::default() },
        shift,
        disowned: 0,
        share: Share::default().to_bytes(),
        commitments: Commitments::default().encode(3),
    }
}

/// One worker's half of every district.
fn tally() -> Tally {
    let districts = [(25, 1), (25, 10), (15, 100), (15, 1_000)].map(district).into();
    Tally { piece: 0, list: Part::default(), districts }
}

/// The same for a piece of the streets. Each has its own number for a shift.
fn street_tally(piece: u16) -> Tally {
    let numbers =
        (0..=2 * PIECE_DISTRICTS as i64).skip(usize::from(piece) * PIECE_DISTRICTS).take(PIECE_DISTRICTS);
    Tally { piece, list: Part::default(), districts: numbers.map(|number| district((25, number))).collect() }
}

struct Rig {
    seats: &'static Seats,
    opening: Opening,
    cx: Context,
}

impl Rig {
    fn of(seats: &'static Seats) -> Self {
        let mut cx = context();
        cx.scope = seats.0.scope(0);
        cx.clock.set(1);
        Self { seats, opening: Opening::new(seats.0.clone()), cx }
    }

    /// It has its own slice's tally.
    fn new() -> Self {
        let mut rig = Self::of(&SEATS);
        rig.opening.finish_step(StepOutcome::Tallied(tally()), &mut rig.cx);
        rig
    }

    /// It has sent its own sums.
    fn begun() -> Self {
        let mut rig = Self::new();
        rig.hear_tally(1, tally()).unwrap();
        assert!(matches!(rig.advance()[..], [Action::Send(_, Message::Sums(..))]));
        rig
    }

    /// It has signed these totals.
    fn signed() -> (Self, Summary) {
        let mut rig = Self::begun();
        (2..=3).for_each(|peer| rig.hear_sums(peer, 0).unwrap());
        let summary = signature(&rig.advance());
        (rig, summary)
    }

    /// It has its own tally of the streets, and these pieces of the other worker's.
    fn of_streets(pieces: &[u16]) -> Self {
        let mut rig = Self::of(&STREETS);
        (0..3).for_each(|piece| {
            rig.opening.finish_step(StepOutcome::Tallied(street_tally(piece)), &mut rig.cx)
        });
        pieces.iter().for_each(|piece| rig.hear_tally(1, street_tally(*piece)).unwrap());
        rig
    }

    fn advance(&mut self) -> Vec<Action> {
        loop {
            self.opening.advance(&mut self.cx);
            let Some(step) = self.opening.next_step(&mut self.cx) else { return actions(&mut self.cx) };
            self.opening
                .finish_step(step.run(&self.seats.0, 0, &mut ChaCha20Rng::seed_from_u64(0)), &mut self.cx);
        }
    }

    /// Lets the time pass after which a tally is overdue.
    fn wait(&mut self) -> Vec<Action> {
        (1..=1 + self.cx.tuning.retry_ms).for_each(|now| self.cx.clock.set(now));
        self.advance()
    }

    fn hear_tally(&mut self, slice: Slice, tally: Tally) -> Handled {
        self.opening.receive_tally(slice, tally, &self.cx)
    }

    /// Only a value of 0 is right.
    fn hear_sums(&mut self, peer: u8, value: u8) -> Handled {
        self.hear_piece(peer, 0, value)
    }

    fn hear_piece(&mut self, peer: u8, piece: u16, value: u8) -> Handled {
        let (peer, mine) =
            (Operator(peer), &self.opening.pieces[usize::from(piece)].added.as_ref().unwrap().mine);
        let shares =
            vec![Share { value: Scalar::from(value), blinding: Scalar::ZERO }.to_bytes(); mine.shares.len()];
        let sums = PartialSums::sign(peer, mine.basis, shares, &self.seats.1[peer.index()].signing);
        self.opening.receive_sums(peer, piece, sums)
    }

    fn hear_endorsement(&mut self, peer: u8, summary: Summary) -> Handled {
        let (operator, key) = (Operator(peer), &self.seats.1[Operator(peer).index()].signing);
        let endorsement = Endorsement { operator, signature: key.sign(&summary.digest()) };
        self.opening.signatures.receive(summary, endorsement, &mut self.cx)
    }
}

/// The totals that these actions record and then sign. They must do nothing else.
fn signature(actions: &[Action]) -> Summary {
    match actions {
        [Action::Record(Record::Signed(recorded)), Action::Send(_, Message::Endorsed(sent, _))]
            if recorded == sent =>
        {
            *sent
        }
        _ => panic!("it did not just sign: {actions:?}"),
    }
}

#[test]
fn no_sums_leave_until_every_worker_has_given_its_tally_once() {
    let mut rig = Rig::new();
    assert!(rig.advance().is_empty());
    let handled = [0, 2, 1, 1].map(|slice| rig.hear_tally(slice, tally()));
    let [misdirected, unneeded] = [Misbehaviour::Misdirected, Misbehaviour::Unneeded].map(Err);
    assert_eq!(handled, [misdirected, misdirected, Ok(()), unneeded]);
    assert_eq!([(); 2].map(|()| rig.advance().len()), [1, 0]);
}

#[test]
fn a_lost_piece_of_a_tally_is_asked_for_and_one_over_another_list_is_refused() {
    let mut rig = Rig::of_streets(&[0, 2]);
    assert!(rig.advance().is_empty());
    let [Action::Send(to, Message::WantTally(1))] = &rig.wait()[..] else { panic!("it did not ask") };
    assert_eq!(*to, [Peer { operator: Operator(1), slice: 1 }]);
    let other_list = Tally { list: Part { count: 1, ..Part::default() }, ..street_tally(1) };
    for wrong in [other_list, Tally { piece: 1, ..street_tally(2) }, street_tally(3)] {
        assert_eq!(rig.hear_tally(1, wrong), Err(Misbehaviour::MalformedTally));
    }
    rig.hear_tally(1, street_tally(1)).unwrap();
    assert_eq!(rig.advance().len(), 3);
}

#[test]
fn each_piece_opens_with_its_own_three_and_a_liar_that_spoils_every_sum_is_checked_once() {
    let mut rig = Rig::of_streets(&[0, 1, 2]);
    rig.advance();
    for (piece, honest) in [(0, [4, 5]), (2, [6, 7])] {
        [2, 3].into_iter().for_each(|liar| rig.hear_piece(liar, piece, 1).unwrap());
        honest.into_iter().for_each(|peer| rig.hear_piece(peer, piece, 0).unwrap());
    }
    let proves =
        |action| matches!(action, Action::Accuse(it) if it.verify(&STREETS.0.committee, None).is_some());
    assert_eq!(Vec::from_iter(rig.advance().into_iter().map(proves)), [true; 2]);
    assert_eq!(rig.cx.counters.dropped[Misbehaviour::WrongSums as usize], 2);

    let heard = rig.opening.heard();
    assert_eq!(heard, Heard { piece: 1, ..Heard::default() });
    let reminders = Vec::from_iter(rig.opening.reminders(heard, rig.cx.now()));
    assert!(matches!(reminders[..], [Message::Sums(1, _), Message::Sums(2, _)]));
    [4, 7].into_iter().for_each(|peer| rig.hear_piece(peer, 1, 0).unwrap());
    let summary = signature(&rig.advance());
    (4..=7).for_each(|peer| rig.hear_endorsement(peer, summary).unwrap());
    let [Action::Publish(totals)] = &rig.advance()[..] else { panic!("it did not publish") };
    assert!(
        totals
            .districts()
            .iter()
            .zip(0..)
            .all(|(it, number)| it.wh() == Some(-2 * number) && it.list.is_empty())
    );
    assert_eq!(
        (totals.districts().len(), totals.slice_part(1)),
        (2 * PIECE_DISTRICTS + 1, Some(Part::default()))
    );
}

#[test]
fn an_operator_that_lacks_a_worker_signs_what_three_others_have_signed_and_releases_no_sums() {
    let (mut rig, (_, summary)) = (Rig::new(), Rig::signed());
    (2..=3).for_each(|peer| rig.hear_endorsement(peer, summary).unwrap());
    rig.hear_endorsement(4, Summary { root: Hash([1; 32]), ..summary }).unwrap();
    assert!(matches!(rig.wait()[..], [Action::Send(_, Message::WantTally(0))]));
    rig.hear_endorsement(5, summary).unwrap();
    assert_eq!(signature(&rig.advance()), summary);
    assert!(rig.advance().is_empty());
}

#[test]
fn three_signatures_move_no_operator_that_is_whole_or_undecided_or_has_decided_otherwise() {
    let summary = Rig::signed().1;
    let amended = Summary { amendment: Some(Hash([1; 32])), ..summary };
    for (mut rig, theirs) in [(Rig::begun(), summary), (Rig::of(&SEATS), summary), (Rig::new(), amended)] {
        (2..=4).for_each(|peer| rig.hear_endorsement(peer, theirs).unwrap());
        rig.wait();
        assert_eq!(rig.opening.signatures.own(), None);
    }
}

#[test]
fn an_operator_whose_log_has_a_signature_signs_no_other_totals() {
    let (mut rig, earlier) = (Rig::begun(), Summary { root: Hash([1; 32]), ..Rig::signed().1 });
    rig.opening.signatures.hold(earlier);
    (2..=3).for_each(|peer| rig.hear_sums(peer, 0).unwrap());
    assert!(matches!(rig.advance()[..], [Action::Send(_, Message::Endorsed(sent, _))] if sent == earlier));
}

#[test]
fn five_signatures_publish_each_district_and_a_system_total_that_has_the_pool_too() {
    let (mut rig, summary) = Rig::signed();
    (2..=4).for_each(|peer| rig.hear_endorsement(peer, summary).unwrap());
    assert!(rig.advance().is_empty());
    rig.hear_endorsement(5, summary).unwrap();
    let [Action::Publish(totals)] = &rig.advance()[..] else { panic!("it did not publish") };
    let figures: Vec<_> = totals.statements.iter().map(|it| (it.wh(), it.counted)).collect();
    assert_eq!(figures, [(Some(-2), 50), (Some(-20), 50), (None, 30), (None, 30), (Some(-2_222), 160)]);
    assert!(rig.advance().is_empty());
}

#[test]
fn wrong_sums_are_evidence_and_do_not_keep_the_right_ones_from_opening() {
    let mut rig = Rig::begun();
    for (peer, value) in [(2, 1), (3, 0)] {
        rig.hear_sums(peer, value).unwrap();
    }
    assert!(matches!(rig.advance()[..], [Action::Accuse(Evidence::BadSums(_))]));
    assert_eq!([2, 4].map(|peer| rig.hear_sums(peer, 0)), [Err(Misbehaviour::Unneeded), Ok(())]);
    assert_eq!(signature(&rig.advance()), Rig::signed().1);
}

#[test]
fn spare_sums_and_false_roots_are_looked_at_once_the_totals_are_out_and_accuse_each_liar_once() {
    let (mut rig, summary) = Rig::signed();
    let false_root = Summary { root: Hash([1; 32]), ..summary };
    rig.hear_sums(6, 1).unwrap();
    rig.hear_endorsement(7, false_root).unwrap();
    assert!(rig.advance().is_empty());
    (2..=5).for_each(|peer| rig.hear_endorsement(peer, summary).unwrap());
    assert!(matches!(
        rig.advance()[..],
        [Action::Publish(_), Action::Accuse(Evidence::FalseRoot(_)), Action::Accuse(Evidence::BadSums(_))]
    ));
    assert_eq!(rig.hear_endorsement(2, false_root), Err(Misbehaviour::SecondEndorsement));
    assert!(matches!(rig.advance()[..], [Action::Accuse(Evidence::TwoRoots(_))]));
}

#[test]
fn there_may_be_a_sum_for_each_district_and_the_pool_and_no_more() {
    for (count, expected) in [(5, Ok(())), (6, Err(Misbehaviour::MalformedSums))] {
        let sums =
            PartialSums::sign(Operator(2), Hash::default(), vec![[[0; 32]; 2]; count], &SEATS.1[1].signing);
        assert_eq!(Rig::new().opening.receive_sums(Operator(2), 0, sums), expected);
    }
}

#[test]
fn a_peer_is_reminded_of_just_what_it_lacks_from_this_operator() {
    let (rig, _) = Rig::signed();
    let (all, none) = (operators(7), operators(0));
    let reminders = |sums, endorsements| {
        Vec::from_iter(rig.opening.reminders(Heard { piece: 0, sums, endorsements }, rig.cx.now()))
    };
    assert!(matches!(reminders(none, all)[..], [Message::Sums(..)]));
    assert!(matches!(reminders(all, none)[..], [Message::Endorsed(..)]));
    let heard = |numbers: &[u8]| numbers.iter().copied().map(Operator).collect::<OperatorSet>();
    assert_eq!(rig.opening.heard(), Heard { piece: 0, sums: heard(&[2, 3]), endorsements: heard(&[1]) });
}
