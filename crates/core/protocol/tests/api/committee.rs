//! The committee file, key files and the roster.

use crate::world::{World, secret, some_hash};
use gridsum_crypto::Point;
use gridsum_meter::MeterSecret;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::{Committee, CommitteeError, Terms};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::roster::{Class, Roster, RosterError};
use gridsum_protocol::schedule::Schedule;

#[test]
fn files_survive_a_round_trip_and_name_their_owner() {
    for world in World::each() {
        let committee = Committee::from_toml(&world.committee.to_toml()).unwrap();
        assert_eq!(committee.fingerprint(), world.committee.fingerprint());
        for (operator, secrets) in world.threshold().operators().zip(&world.rehearsal.operators) {
            let mut secrets = OperatorSecrets::from_toml(&secrets.to_toml()).unwrap();
            assert_eq!(committee.identify(&secrets), Ok(operator));
            secrets.coalitions.pop();
            assert_eq!(committee.identify(&secrets), Err(CommitteeError::WrongSecrets(operator)));
            secrets.signing = world.rehearsal.utility.clone();
            assert_eq!(committee.identify(&secrets), Err(CommitteeError::Stranger));
        }
        assert_eq!(Roster::decode(&world.roster.encode()).unwrap(), world.roster);
    }
}

#[test]
fn every_member_must_sign_these_very_terms() {
    for world in World::each() {
        let mut file = world.committee.file().clone();
        file.signatures.pop();
        let last = Operator(world.threshold().size() as u8);
        assert_eq!(Committee::new(file.clone()).unwrap_err(), CommitteeError::Unsigned(last));
        file.terms.schedule.cutoff_ms += 1;
        assert_eq!(file.terms.keyset(), world.committee.keyset());
        assert_eq!(Committee::new(file).unwrap_err(), CommitteeError::Unsigned(Operator(1)));
    }
}

#[test]
fn a_later_committee_may_move_the_cutoff_and_the_window_but_no_close() {
    let first = World::new(7);
    let next = first.successor(4).rehearsal.terms;
    let may_follow = |schedule| Terms { schedule, ..next.clone() }.may_follow(&first.committee).is_ok();
    assert!(may_follow(Schedule { cutoff_ms: 90_000, window_ms: 70_000, ..next.schedule }));
    assert!(!may_follow(Schedule { interval_ms: 300_000, ..next.schedule }));
    assert!(!may_follow(Schedule { first_close_ms: 0, ..next.schedule }));
}

#[test]
fn neighbouring_meters_spread_evenly_over_the_window() {
    let schedule = Schedule::new(0, 900_000, 60_000);
    let mut each_second = [0; 30];
    for meter in 0..30_000 {
        let phase = MeterSecret::from_bytes(some_hash(meter).0).phase();
        each_second[(schedule.send_time(7, phase) - schedule.close(7)) as usize / 1000] += 1;
    }
    assert!(each_second.iter().all(|meters| (880..1120).contains(meters)), "{each_second:?}");
    assert_eq!([0, u32::MAX].map(|phase| schedule.send_time(0, phase)), [0, 29_999]);
}

#[test]
fn terms_that_break_a_rule_are_refused_even_when_signed() {
    let world = World::new(7);
    let breaches: [fn(&mut Terms); _] = [
        |terms| terms.version += 1,
        |terms| terms.meters_min = 49,
        |terms| terms.coverage_min_percent = 101,
        |terms| terms.notice_intervals = 0,
        |terms| terms.schedule.interval_ms = 0,
        |terms| terms.schedule.window_ms = terms.schedule.cutoff_ms,
        |terms| terms.members.clear(),
        |terms| terms.coalition_keys.truncate(20),
        |terms| terms.coalition_keys[1] = terms.coalition_keys[0],
        |terms| terms.coalition_keys[1] = Point::default(),
        |terms| terms.coalition_keys[1] = Point([0xff; 32]),
        |terms| terms.members[1].workers.clear(),
        |terms| terms.members[1].workers[0].link_key = terms.members[0].key,
    ];
    for (index, breach) in breaches.iter().enumerate() {
        let mut rehearsal = world.rehearsal.clone();
        breach(&mut rehearsal.terms);
        assert!(rehearsal.sign().is_err(), "breach {index}");
    }
}

#[test]
fn a_roster_has_one_form() {
    let meter = |number| secret(number).enrolment(number, Class::Household);
    let roster = Roster::new([("b", meter(1)), ("a", meter(3)), ("a", meter(2))]).unwrap();
    assert_eq!(roster, Roster::new([("a", meter(2)), ("a", meter(3)), ("b", meter(1))]).unwrap());
    assert_eq!(roster.find(1), Some((1, &meter(1))));
    assert_eq!(Roster::new([("a", meter(1)), ("b", meter(1))]), Err(RosterError::Twice(1)));
    assert_eq!(Roster::new([("", meter(1))]), Err(RosterError::Name(String::new())));
    assert!(Roster::from_districts(roster.districts().iter().rev().cloned().collect()).is_err());
}

#[test]
fn a_roster_file_cannot_enrol_the_identity() {
    let file = Roster::new([("a", secret(1).enrolment(1, Class::Household))]).unwrap().encode();
    for key_at in [file.len() - 64, file.len() - 32] {
        let mut file = file.clone();
        file[key_at..][..32].fill(0);
        assert_eq!(Roster::decode(&file), Err(RosterError::IdentityKey(1)));
    }
}

#[test]
fn the_early_form_is_kept_in_text_and_in_binary_and_follows_no_present_committee() {
    for world in World::each() {
        let mut early = world.rehearsal.clone();
        early.terms.members.iter_mut().for_each(|it| (it.authority, it.is_early) = (None, true));
        let committee = early.sign().unwrap();
        for read in [Committee::from_toml(&committee.to_toml()), Committee::decode(&committee.encode())] {
            assert_eq!(read.unwrap().file(), committee.file());
        }
        assert!(!Committee::from_toml(&world.committee.to_toml()).unwrap().terms().is_early());

        (early.terms.epoch, early.terms.previous) = (1, world.committee.fingerprint());
        let step_back = CommitteeError::Rule("it is in an earlier form than the committee before it");
        assert_eq!(early.terms.may_follow(&world.committee), Err(step_back));
    }
}

/// Its encoding would begin as that of an early member with one worker.
#[test]
fn no_first_authority_lets_present_terms_be_read_as_early_ones() {
    for mut world in World::each() {
        for (third, is_taken) in [(0, false), (1, true)] {
            let mut authority = [7; 32];
            authority[..3].copy_from_slice(&[0, 0, third]);
            world.rehearsal.terms.members[0].authority = Some(gridsum_protocol::Hash(authority));
            let signed = world.rehearsal.sign();
            assert_eq!(signed.is_ok(), is_taken);
            signed
                .iter()
                .for_each(|it| assert_eq!(Committee::decode(&it.encode()).unwrap().file(), it.file()));
        }
    }
}
