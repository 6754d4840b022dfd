//! Rotation, which has no roll call: what the files alone must prove, and when it gives way to a ceremony.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use gridsum_ceremony::{
    Card, CeremonyError, Endpoints, Fault, KeyFolder, Participant, Plan, Rotation, RotationFile,
};
use gridsum_ceremony::{decode, files};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{OperatorSecrets, SigningKey};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Hash, Operator, Threshold};
use serde::de::DeserializeOwned;

#[test]
fn a_rotation_changes_every_coalition_key_and_nothing_else_and_outlives_a_crash() {
    let site = Site::new();
    let plan = site.up_to_the_signatures();
    assert_eq!(site.up_to_the_signatures(), plan);
    for (member, keys) in site.begin().iter().zip(&site.folders) {
        let next = site.finish(member, &plan).unwrap();
        let (old, mut new) = (site.first.terms(), next.terms().clone());
        assert!(new.coalition_keys.iter().all(|key| !old.coalition_keys.contains(key)));
        assert_eq!((new.epoch, new.previous), (1, site.first.fingerprint()));
        (new.epoch, new.previous, new.coalition_keys) = (0, old.previous, old.coalition_keys.clone());
        assert_eq!(new, *old);
        assert!(keys.secrets(&next).is_ok() && keys.approved(1).len() == 1);
        assert!(!keys.approved_file(&next).with_file_name("epoch-1-rotation.key").exists());
    }
}

#[test]
fn a_rotation_takes_no_strangers_card_and_no_new_address() {
    let site = Site::new();
    let (members, cards) = (site.begin(), site.all::<Card>(RotationFile::Card));
    let card = |signing, url: &str| {
        let Card { member, .. } = &cards[2];
        let participant = Participant { signing, seed: SigningKey::random(&mut rand::rng()).seed() };
        let addresses = [Endpoints { url: url.into(), ..Endpoints::of(&member.workers[0]) }];
        participant.card_for_rotation(member.name.clone(), addresses, &site.first)
    };
    let (third, url) = (|| site.folders[2].identity().unwrap(), &cards[2].member.workers[0].url);
    let plan_with = |card| members[0].plan([&cards[..2], &[card], &cards[3..]].concat());
    assert!(plan_with(card(third(), url)).is_ok());
    for wrong in [
        card(SigningKey::random(&mut rand::rng()), url),
        card(third(), "https://elsewhere.example"),
        Card { sealing_key: [9; 32], ..cards[2].clone() },
        cards[3].clone(),
        Participant { signing: third(), seed: third().seed() }
            .card(cards[2].member.name.clone(), [Endpoints::of(&cards[2].member.workers[0])]),
    ] {
        let refused = plan_with(wrong).unwrap_err();
        assert!(matches!(
            refused,
            CeremonyError::Blame { operator: Operator(3), fault: Fault::OtherCard, .. }
        ));
    }
    assert!(members[0].plan(cards[..3].into()).is_err());
}

#[test]
fn a_rotation_neither_starts_nor_finishes_while_a_ceremony_is_open() {
    let site = Site::new();
    let (plan, members, keys) = (site.up_to_the_signatures(), site.begin(), &site.folders[0]);
    let is_open = |error: anyhow::Error| matches!(error.downcast_ref(), Some(CeremonyError::CeremonyOpen(_)));
    let begin = || Rotation::begin(keys.clone(), site.first.clone(), &mut rand::rng());

    // A liar has held back its signature until the others meet to replace it.
    keys.begin_ceremony(&mut rand::rng()).unwrap();
    assert!(begin().is_err_and(is_open));
    assert!(site.finish(&members[0], &plan).is_err_and(is_open));
    assert!(keys.approved(1).is_empty() && keys.participant().is_ok());

    keys.end_ceremony().unwrap();
    let next = site.finish(&members[0], &plan).unwrap();
    assert!(begin().is_err_and(is_open), "the committee is approved, and not yet adopted");
    assert_eq!(Rotation::begin(keys.clone(), next, &mut rand::rng()).unwrap().epoch(), 2);
}

#[test]
fn a_node_does_not_sign_for_a_finished_rotation_while_a_ceremony_is_open() {
    let site = Site::new();
    let (plan, members, keys) = (site.up_to_the_signatures(), site.begin(), &site.folders[0]);
    site.finish(&members[0], &plan).unwrap();
    keys.begin_ceremony(&mut rand::rng()).unwrap();
    assert!(keys.backed(1).is_empty());
    keys.end_ceremony().unwrap();
    assert_eq!(keys.backed(1).len(), 1);

    // The card for a later ceremony holds back no committee that a ceremony has made.
    let mut other = Rehearsal::new(
        site.first.threshold(),
        1,
        Hash::default(),
        |_, _| Default::default(),
        &mut rand::rng(),
    );
    other.terms.epoch = 1;
    keys.approve(&other.sign().unwrap()).unwrap();
    keys.begin_ceremony(&mut rand::rng()).unwrap();
    assert_eq!(keys.backed(1).len(), 1);
}

#[test]
fn a_member_that_shows_two_cards_is_named_and_not_the_one_that_it_deceived() {
    let site = Site::new();
    let (members, cards) = (site.begin(), site.all::<Card>(RotationFile::Card));
    let Card { member, .. } = cards[3].clone();
    let twin = Participant {
        signing: site.folders[3].identity().unwrap(),
        seed: SigningKey::from_seed(&[7; 32]).seed(),
    };
    let second = twin.card_for_rotation(member.name, member.workers.iter().map(Endpoints::of), &site.first);
    let shown = |to: usize| [&cards[..3], &[if to == 0 { &second } else { &cards[3] }.clone()]].concat();
    let plans =
        Vec::from_iter(members.iter().enumerate().map(|(to, member)| member.plan(shown(to)).unwrap()));
    members.iter().zip(&plans).for_each(|(member, plan)| member.contribute(plan).unwrap());
    for (member, plan) in members.iter().zip(&plans).take(3) {
        let refused = member.check(plan, &site.all(RotationFile::Contribution)).unwrap_err();
        assert!(
            matches!(refused, CeremonyError::Blame { operator: Operator(4), fault: Fault::TwoCards, .. }),
            "{refused}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: one-operator-blocks-rotation")]
fn a_rotation_goes_on_without_one_members_card() {
    let site = Site::new();
    let (members, cards) = (site.begin(), site.all::<Card>(RotationFile::Card));
    let goes_on = members[0].plan(cards[..3].into()).is_ok();
    assert!(members[0].plan(cards).is_ok());
    assert!(goes_on, "known issue: one-operator-blocks-rotation");
}

struct Site {
    first: Committee,
    folders: Vec<KeyFolder>,
    _root: tempfile::TempDir,
}

impl Site {
    fn new() -> Self {
        let addresses = |i, _| (format!("o{i}.example:7001"), format!("https://o{i}.example"));
        let mut rehearsal =
            Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), addresses, &mut rand::rng());
        rehearsal.terms.members[1].authority = Some(Hash([2; 32]));
        let root = tempfile::tempdir().unwrap();
        let folder = |(number, secrets): (usize, &OperatorSecrets)| {
            let path = root.path().join(format!("{number}/operator.key"));
            files::write_secrets(&path, secrets).unwrap();
            KeyFolder::around(path)
        };
        let folders = rehearsal.operators.iter().enumerate().map(folder).collect();
        Self { first: rehearsal.sign().unwrap(), folders, _root: root }
    }

    fn begin(&self) -> Vec<Rotation> {
        let begin = |keys: &KeyFolder| Rotation::begin(keys.clone(), self.first.clone(), &mut rand::rng());
        self.folders.iter().map(|keys| begin(keys).unwrap()).collect()
    }

    fn up_to_the_signatures(&self) -> Plan {
        let members = self.begin();
        let plan = members[0].plan(self.all(RotationFile::Card)).unwrap();
        members.iter().for_each(|member| member.contribute(&plan).unwrap());
        members
            .iter()
            .for_each(|member| member.assent(&plan, &self.all(RotationFile::Contribution)).unwrap());
        plan
    }

    fn finish(&self, member: &Rotation, plan: &Plan) -> anyhow::Result<Committee> {
        member.finish(plan, &self.all(RotationFile::Contribution), &self.all(RotationFile::Signature))
    }

    fn all<T: DeserializeOwned>(&self, file: RotationFile) -> Vec<T> {
        let read = |keys: &KeyFolder| decode(&std::fs::read(keys.rotation_file(1, file)).unwrap()).unwrap();
        self.folders.iter().map(read).collect()
    }
}
