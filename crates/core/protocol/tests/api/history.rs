//! Amendments count only when the utility signed them and the committee in charge adopted them.

use crate::world::{World, class, secret};
use gridsum_crypto::Point;
use gridsum_protocol::amendment::{
    AMENDMENT_BYTES_MAX, Amendment, AmendmentError, Change, Place, RosterChange,
};
use gridsum_protocol::certificate::{Certificate, Ground, Motion};
use gridsum_protocol::committee::CommitteeError;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{Class, DISTRICTS_MAX, Enrolment, Roster};
use gridsum_protocol::totals::{SignedSummary, Summary, TotalsError};
use gridsum_protocol::{Interval, MeterId, wire};
use std::sync::Arc;

impl World {
    pub fn history(&self) -> History {
        History::new(Arc::new(self.committee.clone()))
    }

    /// The next epoch, with other operators and the same utility.
    pub fn successor(&self, size: usize) -> Self {
        let mut next = Self::new(size);
        let terms = &mut next.rehearsal.terms;
        (terms.epoch, terms.previous) = (self.committee.terms().epoch + 1, self.committee.fingerprint());
        terms.utility = self.rehearsal.utility.public();
        next.rehearsal.utility = self.rehearsal.utility.clone();
        Self { committee: next.rehearsal.sign().unwrap(), ..next }
    }

    pub fn handing_over(&self) -> Change {
        Change::Committee(Box::new(self.committee.file().clone()))
    }

    pub fn announcing(&self) -> Change {
        Change::Announcement(Box::new(self.committee.file().clone()))
    }

    /// The utility signs the changes from `place` on, and this committee adopts them.
    pub fn adopt(&self, interval: Interval, mut place: Place, changes: Vec<Change>) -> Arc<Adoption> {
        let sign = |change| {
            let amendment = Amendment::sign(place, change, &self.rehearsal.utility);
            place = amendment.next_place();
            Arc::new(amendment)
        };
        self.adopt_signed(interval, changes.into_iter().map(sign).collect())
    }

    pub fn adopt_signed(&self, interval: Interval, amendments: Vec<Arc<Amendment>>) -> Arc<Adoption> {
        let (epoch, amendment) = (self.committee.terms().epoch, amendments.last().map(|last| last.digest()));
        let summary = Summary { epoch, interval, amendment, ..self.publish(Vec::new()).signed.summary };
        let quorum = self.threshold().operators().take(self.threshold().quorum());
        let signatures = quorum.map(|operator| self.endorse(operator, &summary)).collect();
        let head = amendments.first().map_or(self.history().next_place(), |first| first.place());
        let motion = Motion { interval, head, last: amendment.unwrap_or_default() };
        let certificate = self.rehearsal.certify(&self.committee, motion);
        Arc::new(Adoption { proof: SignedSummary { summary, signatures }, certificate, amendments })
    }
}

pub fn enrolment(meter: MeterId) -> Enrolment {
    secret(meter).enrolment(meter, class(meter))
}

pub fn change(remove: &[MeterId], enrol: &[(&str, Enrolment)]) -> Change {
    Change::Roster(RosterChange::split(remove, enrol.iter().copied()).remove(0))
}

#[test]
fn a_roster_change_holds_once_the_notice_has_run() {
    let world = World::new(7);
    let mut history = world.history();
    let upgraded = Enrolment { class: Class::Industrial, ..secret(99).enrolment(3, Class::Household) };
    let changes = vec![
        change(&[53, 54, 55], &[("New", enrolment(60)), ("New", enrolment(1))]),
        change(&[60], &[("Harbour", upgraded)]),
    ];
    history.extend(world.adopt(3, history.next_place(), changes)).unwrap();
    assert_eq!([14, 15, 99].map(|interval| history.term_of(interval)), [0, 15, 15]);
    assert_eq!(history.roster_at(world.roster.clone(), 14), world.roster);
    let harbour = (2..=52).map(|meter| ("Harbour", if meter == 3 { upgraded } else { enrolment(meter) }));
    let expected = Roster::new(harbour.chain([("New", enrolment(1))])).unwrap();
    let registry = history.registry(&world.roster, u64::MAX);
    assert_eq!(*registry.sizes(), [("Harbour", 51), ("New", 1)].into());
    assert_eq!(registry.find(53).map(|record| (record.district, record.row)), Some(("Øvre Dal", None)));
    assert_eq!(history.roster_at(world.roster.clone(), 15), expected);
}

#[test]
fn a_change_is_given_up_while_the_totals_can_still_be_on_time() {
    let committee_chain = World::new(7).history().committee_chain().clone();
    assert_eq!(committee_chain.cutoff(3), committee_chain.trusted().schedule().close(3) + 60_000);
    assert_eq!(committee_chain.adoption_deadline(3), committee_chain.cutoff(3) + 30_000);
}

#[test]
fn an_amendment_is_refused_unless_signed_in_place_and_adopted() {
    let (world, other) = (World::new(7), World::new(4));
    let (history, removal) = (world.history(), || vec![change(&[1], &[])]);
    let (place, refusal) = (history.next_place(), |adoption| history.clone().extend(adoption).unwrap_err());
    let good = world.adopt(3, place, removal());

    let forged = Arc::new(Amendment::sign(place, change(&[1], &[]), &SigningKey::from_seed(&[1; 32])));
    assert_eq!(forged.check(&world.committee).unwrap_err(), AmendmentError::Unsigned);
    let with = |amendments| Arc::new(Adoption { amendments, ..Adoption::clone(&good) });
    assert_eq!(refusal(with(vec![forged])), AmendmentError::Unsigned);
    let rival = world.adopt(3, place, vec![change(&[2], &[])]);
    assert_eq!(refusal(with(rival.amendments.clone())), AmendmentError::NotAdopted);

    let elsewhere = world.adopt(3, other.history().next_place(), removal());
    assert_eq!(refusal(elsewhere), AmendmentError::OutOfPlace(0));
    assert!(matches!(refusal(other.adopt(3, place, removal())), AmendmentError::Proof(_)));
    let mut short = Adoption::clone(&good);
    short.proof.signatures.pop();
    assert!(matches!(refusal(short.into()), AmendmentError::Proof(TotalsError::Signatures { .. })));

    let mut history = history.clone();
    history.extend(good.clone()).unwrap();
    assert_eq!(history.extend(good), Err(AmendmentError::OutOfPlace(1)));
}

#[test]
fn an_adoption_needs_a_quorums_signatures_for_that_change_at_that_head_in_that_interval() {
    let (world, stranger) = (World::new(7), World::new(4));
    let good = world.adopt(3, world.history().next_place(), vec![change(&[1], &[])]);
    let extend =
        |certificate| world.history().extend(Adoption { certificate, ..Adoption::clone(&good) }.into());
    let Certificate { motion, backings } = good.certificate.clone();
    let others = [
        Motion { interval: 2, ..motion },
        Motion { last: motion.head.previous, ..motion },
        Motion { head: Place { sequence: 1, ..motion.head }, ..motion },
    ];
    let mut bad = Vec::from(others.map(|other| world.rehearsal.certify(&world.committee, other)));
    let (fifth, key) = (backings[4], world.key(backings[4].operator));
    let fifths = [
        None,
        Some(backings[3]),
        Some(gridsum_protocol::certificate::Backing { ground: Ground::Register, ..fifth }),
        Some(others[0].back(&world.committee, fifth.operator, fifth.ground, key)),
        Some(motion.back(&stranger.committee, fifth.operator, fifth.ground, key)),
    ];
    let with = |fifth| Certificate { motion, backings: backings[..4].iter().copied().chain(fifth).collect() };
    bad.extend(fifths.map(with));
    for certificate in bad {
        assert_eq!(extend(certificate), Err(AmendmentError::Uncertified(5)));
    }
    assert_eq!(extend(with(Some(fifth))), Ok(()));
}

#[test]
fn a_committee_is_adopted_by_itself_and_under_one_name_however_its_members_sign() {
    let (world, place) = (World::new(7), World::new(7).history().next_place());
    let next = world.successor(4);
    let both = world.adopt(3, place, vec![change(&[1], &[]), next.handing_over()]);
    assert_eq!(world.history().extend(both), Err(AmendmentError::NotAdopted));

    let (file, mut other) = (next.committee.file().clone(), next.committee.file().clone());
    other.signatures.reverse();
    let [real, other] = [file, other].map(|file| Amendment::handing_over(place, file));
    assert_eq!(real.digest(), other.digest());
    assert!(world.history().extend(world.adopt_signed(3, vec![other.into()])).is_err());
    assert_eq!(world.history().extend(world.adopt_signed(3, vec![real.into()])), Ok(()));
}

#[test]
fn unusable_keys_and_committees_are_refused() {
    let world = World::new(7);
    let check = |change| {
        let amendment = Amendment::sign(world.history().next_place(), change, &world.rehearsal.utility);
        amendment.check(&world.committee).map(drop)
    };
    for exchange_key in [Point::default(), Point([0xff; 32])] {
        let change = change(&[], &[("Harbour", Enrolment { exchange_key, ..enrolment(1) })]);
        assert_eq!(check(change), Err(AmendmentError::UnusableKey(1)));
    }
    assert_eq!(check(change(&[], &[("", enrolment(1))])), Err(AmendmentError::DistrictName));
    assert_eq!(check(world.successor(4).handing_over()), Ok(()));
    let stale_keys = CommitteeError::Rule("every coalition key must be new");
    assert_eq!(check(world.successor(7).handing_over()), Err(stale_keys.into()));
    assert!(check(World::new(4).handing_over()).is_err());
    let mut unsigned = world.successor(4).committee.file().clone();
    unsigned.signatures.pop();
    assert!(check(Change::Committee(unsigned.into())).is_err());
}

#[test]
fn a_meter_follows_the_committees_from_handovers_alone() {
    let first = World::new(7);
    let second = first.successor(4);
    let third = second.successor(10);
    let mut history = first.history();
    history.extend(first.adopt(2, history.next_place(), vec![change(&[1], &[])])).unwrap();
    history.extend(first.adopt(3, history.next_place(), vec![second.handing_over()])).unwrap();
    // Neither committee can name a third while the second has yet to take over, nor the first afterwards.
    for (world, interval) in [(&first, 14), (&second, 14), (&first, 15)] {
        assert!(
            history.extend(world.adopt(interval, history.next_place(), vec![third.handing_over()])).is_err()
        );
    }
    history.extend(second.adopt(15, history.next_place(), vec![third.handing_over()])).unwrap();

    let mut committee_chain = CommitteeChain::new(Arc::new(first.committee.clone()));
    assert!(committee_chain.extend(history.committee_chain().handover(2).unwrap().clone()).is_err());
    history
        .committee_chain()
        .handovers()
        .for_each(|handover| committee_chain.extend(handover.clone()).unwrap());
    assert_eq!([14, 15, 26, 27].map(|k| committee_chain.committee_at(k).terms().epoch), [0, 1, 1, 2]);
}

#[test]
fn an_announcement_fixes_the_next_committee_and_its_utility_but_starts_no_term() {
    let first = World::new(7);
    let (mut second, rival) = (first.successor(4), first.successor(10));
    second.rehearsal.utility = gridsum_protocol::keys::SigningKey::from_seed(&[9; 32]);
    second.rehearsal.terms.utility = second.rehearsal.utility.public();
    second.committee = second.rehearsal.sign().unwrap();
    let mut history = first.history();
    history.extend(first.adopt(3, history.next_place(), vec![second.announcing()])).unwrap();
    assert_eq!((history.term_of(99), history.committee_chain().committee_at(99).terms().epoch), (0, 0));
    assert_eq!(history.committee_chain().announced().map(|(earliest, _)| earliest), Some(28));

    let mut refusal =
        |interval, change| history.extend(first.adopt(interval, history.next_place(), vec![change])).err();
    for (interval, change) in
        [(16, rival.announcing()), (16, rival.handing_over()), (15, second.handing_over())]
    {
        assert_eq!(refusal(interval, change), Some(AmendmentError::OutOfTurn));
    }
    assert_eq!(refusal(4, change(&[1], &[])), Some(AmendmentError::Unsigned));
    let rows = Amendment::sign(history.next_place(), change(&[1], &[]), &second.rehearsal.utility);
    history.extend(first.adopt_signed(4, vec![rows.into()])).unwrap();

    let announcement = history.committee_chain().announcement(1).unwrap().clone();
    history.extend(first.adopt(16, history.next_place(), vec![second.handing_over()])).unwrap();
    assert_eq!([27, 28].map(|k| history.committee_chain().committee_at(k).terms().epoch), [0, 1]);
    assert!(history.committee_chain().announced().is_none());
    // Neither passes for the other.
    assert_eq!(announcement.verify(&first.committee, 0), Err(AmendmentError::NotAdopted));
    let handover = history.committee_chain().handover(1).unwrap();
    assert_eq!(handover.verify_announcement(&first.committee, 0), Err(AmendmentError::NotAdopted));
}

#[test]
fn a_bulk_change_is_split_to_fit_and_cannot_overfill_a_roster() {
    let (world, one) = (World::new(4), enrolment(1));
    let names: Vec<_> = (0..140_000).map(|district| format!("{district:0100}")).collect();
    let rows =
        (0..280_000).map(|meter| (names[meter / 2].as_str(), Enrolment { meter: meter as u64, ..one }));
    let pieces = RosterChange::split(&Vec::from_iter(0..250_000), rows);
    assert_eq!(pieces.iter().map(|piece| piece.enrolments().count()).sum::<usize>(), 280_000);
    for piece in pieces.iter().cloned().map(Change::Roster) {
        let amendment = Amendment::sign(world.history().next_place(), piece, &world.rehearsal.utility);
        let bytes = wire::encode_versioned(&amendment);
        assert!(bytes.len() <= AMENDMENT_BYTES_MAX);
        assert_eq!(wire::decode_versioned(&bytes), Ok(amendment));
    }
    let (changes, mut registry) =
        (Vec::from_iter(pieces.into_iter().map(Change::Roster)), Registry::new(&world.roster));
    changes.iter().for_each(|change| registry.apply(change));
    let roster = registry.roster();
    assert_eq!(roster.districts().len(), DISTRICTS_MAX);
    assert_eq!(Roster::decode(&roster.encode()), Ok(roster));
}
