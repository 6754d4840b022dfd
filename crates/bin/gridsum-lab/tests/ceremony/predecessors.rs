//! A utility that invents an epoch, and invites honest operators to the ceremony after it.

use crate::parties::{FIRST, Site, carry_through, details};
use gridsum_ceremony::{Participant, Plan, files};
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::SigningKey;

const FOUR: [usize; 4] = [1, 2, 3, 4];
const ROTATION: &str = "--exchange rotation --after invented --utility-key utility.key";

#[test]
fn operators_refuse_a_ceremony_after_a_committee_that_their_nodes_have_not_adopted() {
    let (site, invented) = deployment_with_invented_epoch("Op4");
    let (_host, relay) = site.host(ROTATION);
    for party in FOUR.map(|operator| site.join(&relay, operator)) {
        assert!(party.line_after("refused: ").contains("does not follow epoch 0"));
        assert!(!party.ends(1).contains("your code"));
    }
    let by_files = "contribute --exchange rotation --dir op1";
    assert!(site.run(1, by_files).contains("does not follow epoch 0"));

    // The plan is otherwise sound, and after a true adoption it is the one that follows epoch 0 that is refused.
    site.keys(1).note_adopted(&invented).unwrap();
    assert!(site.run(1, by_files).contains("Plan for epoch 2"));
    FOUR.into_iter().for_each(|operator| site.card("stale", operator));
    site.run(0, "plan --exchange stale --after epoch0 --utility-key utility.key");
    assert!(site.run(1, "contribute --exchange stale --dir op1").contains("does not follow epoch 1"));
}

/// Newcomers have no history to check the predecessor against, so they are the ones who can still be shown it.
#[test]
fn a_ceremony_approves_only_its_own_committee_and_no_name_scrolls_its_warnings_away() {
    let (site, invented) = deployment_with_invented_epoch(&format!("\x1b[2J{}", " ".repeat(5000)));
    let (newcomers, (host, relay)) = ([11, 12, 13, 14], site.host(ROTATION));
    let screens = carry_through(host, newcomers.map(|operator| site.join(&relay, operator)).into());
    site.assert_finished("rotation", &newcomers);
    let rotation = files::read_committee(&site.path("rotation/committee.toml")).unwrap();
    assert_eq!(rotation.terms().previous, invented.fingerprint());
    let approved = Vec::from_iter(site.keys(11).approved(0).iter().map(Committee::fingerprint));
    assert_eq!(approved, [rotation.fingerprint()]);

    let (shown, _) = screens[0].split_once("your code").unwrap();
    assert!(shown.lines().all(|line| line.len() < 250) && !shown.contains('\x1b'), "{shown}");
    let last_lines = Vec::from_iter(shown.lines().rev().take(8)).concat();
    assert!(last_lines.contains("4 operator(s) JOIN; 4 operator(s) LEAVE"), "{shown}");
    assert!(last_lines.contains("WARNING: with four operators"), "{shown}");
}

#[test]
fn a_plan_that_does_not_parse_cannot_redraw_the_screen() {
    let site = Site::new();
    site.card("epoch0", 1);
    let attack = format!("\x1b[2J{}", "x".repeat(100_000));
    std::fs::write(site.path("epoch0/plan.toml"), &attack).unwrap();
    let screen = site.run(3, "contribute --exchange epoch0 --dir op1");
    assert!(
        screen.contains("plan.toml: line 1") && !screen.contains("[2J") && screen.len() < 5000,
        "{screen}"
    );
    // An error does quote a file's name.
    let screen = site.run(3, &format!("contribute --exchange {attack} --dir op1"));
    assert!(screen.contains("[2J") && !screen.contains('\x1b') && screen.len() < 5000, "{screen}");
}

/// Operators 1 to 4 hold a true first ceremony. The utility then plays every part of a second, in the folder `invented`.
fn deployment_with_invented_epoch(last_name: &str) -> (Site, Committee) {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    carry_through(host, FOUR.map(|operator| site.join(&relay, operator)).into());

    let (before, exchange) = (site.exchange("epoch0"), site.exchange("invented"));
    let first = files::read_committee(&site.path("epoch0/committee.toml")).unwrap();
    let key = || SigningKey::random(&mut rand::rng());
    let puppets = FOUR.map(|_| Participant { signing: key(), seed: key().seed() });
    let card = |((puppet, name), n): ((&Participant, &str), u8)| {
        puppet.card(
            name.into(),
            [gridsum_ceremony::Endpoints::new(format!("puppet{n}:1"), format!("http://puppet{n}"))],
        )
    };
    let cards = puppets.iter().zip(["Op1", "Op2", "Op3", last_name]).zip(1..).map(card);
    let plan = Plan::after(&first, cards.collect());
    exchange.put_plan(&plan, &before.roster(&before.plan().unwrap()).unwrap(), &[first]).unwrap();
    let contributions = puppets.each_ref().map(|puppet| puppet.contribute(&plan).unwrap());
    for ((puppet, contribution), author) in puppets.iter().zip(&contributions).zip((1..).map(Operator)) {
        exchange.put_contribution(author, contribution).unwrap();
        exchange.put_assent(author, &puppet.assent(&plan, &contributions).unwrap().2).unwrap();
    }
    (site, exchange.committee(&plan).unwrap())
}

/// The operators believe that this is their first ceremony. Their register lacks the meters beside the victim.
#[test]
fn newcomers_take_no_roster_from_a_past_for_which_too_few_stay_to_vouch() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    carry_through(host, FOUR.map(|puppet| site.join(&relay, puppet)).into());
    let rows = std::fs::read_to_string(site.path("meters.csv")).unwrap();
    std::fs::write(site.path("register.csv"), rows.lines().next().unwrap()).unwrap();

    let (_host, relay) = site.host("--exchange epoch1 --after epoch0 --utility-key utility.key");
    let join = |operator| {
        site.start(&format!("join {relay} --no-anchor --register register.csv {}", details(operator)))
    };
    for party in [11, 12, 13, 14].map(join) {
        assert!(party.line_after("refused: ").contains("this is no first ceremony"));
        assert!(!party.ends(1).contains("your code"));
    }

    // One of four may lie, so it takes two. A register then blocks nothing, or one stale row would be a veto.
    for (exchange, operators, code) in [("one", [1, 22, 23, 24], 1), ("two", [1, 2, 23, 24], 0)] {
        operators.into_iter().for_each(|operator| site.card(exchange, operator));
        site.run(0, &format!("plan --exchange {exchange} --after epoch0 --utility-key utility.key"));
        let fingerprint = site.exchange(exchange).plan().unwrap().fingerprint();
        let contribute = format!("contribute --exchange {exchange} --dir op24 --register register.csv");
        site.run(code, &format!("{contribute} --fingerprint {fingerprint}"));
    }
}
