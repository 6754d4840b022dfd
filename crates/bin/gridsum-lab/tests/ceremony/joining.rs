//! An honest relay, with operators that crash, mishear or stay offline.

use crate::parties::{FIRST, Site, appears, carry_through, details, roll_call};
use crate::support::gridsum;
use gridsum_ceremony::{encode, files};
use gridsum_client::access::Access;
use gridsum_fixtures::process::expect;
use gridsum_node::Config;
use std::process::Command;

const FOUR: [usize; 4] = [1, 2, 3, 4];

#[test]
fn a_ceremony_and_a_rotation_take_one_command_from_each_party() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 {FIRST}"));
    let operators = Vec::from_iter((1..=7).map(|operator| site.join(&relay, operator)));
    let codes = Vec::from_iter(operators.iter().map(|operator| operator.code()));
    let screens = carry_through(host, operators);
    site.assert_finished("epoch0", &[1, 2, 3, 4, 5, 6, 7]);
    assert!(site.path("op1/node.toml").exists());
    assert!(codes[1..].iter().all(|code| !screens[0].contains(code)), "there is a code to copy");

    let (host, relay) = site.host("--exchange epoch1 --after epoch0 --utility-key utility.key");
    let staying = (1..=6).map(|operator| site.start(&format!("join {relay} --dir op{operator}")));
    let screens = carry_through(host, staying.chain([site.join(&relay, 8)]).collect());
    site.assert_finished("epoch1", &[1, 2, 3, 4, 5, 6, 8]);
    for shown in ["\"Op8\"  NEW", "LEAVES", "https://op1.example:7100, peers at op1.example:7200\n"] {
        assert!(screens[0].contains(shown), "{}", screens[0]);
    }
    let first = |folder: &str| std::fs::read(site.path(folder).join("committee.toml")).unwrap();
    assert_eq!(first("op8"), first("epoch0"));
}

#[test]
fn each_operator_names_an_anchor_or_declines_one_and_a_script_that_does_neither_is_stopped() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    let join = |operator, choice| format!("join {relay} --take-utilitys-word {} {choice}", details(operator));
    let at_a_terminal = format!("{} ceremony {}", env!("CARGO_BIN_EXE_gridsum-lab"), join(4, ""));
    let mut script = Command::new("script");
    let said =
        script.args(["-qec", &at_a_terminal, "/dev/null"]).current_dir(site.path("")).output().unwrap();
    assert!(said.status.code() == Some(3) && String::from_utf8_lossy(&said.stdout).contains("--no-anchor"));

    assert!(site.run(3, &join(4, "--wait 1s")).contains("--no-anchor"));
    assert!(site.run(3, "finish --exchange epoch0 --dir op4").contains("--no-anchor"));
    assert!(!site.path("op4").exists());

    let choices = ["--anchor second.example", "--anchor [::1]:7601", "--no-anchor", "--no-anchor"];
    let operators = (1..).zip(choices).map(|(operator, choice)| site.start(&join(operator, choice)));
    let screens = carry_through(host, operators.collect());
    let anchor =
        |operator| gridsum_node::Config::load(&site.path(&format!("op{operator}/node.toml"))).unwrap().anchor;
    let addresses = [1, 2].map(|operator| anchor(operator).unwrap().address.unwrap());
    assert_eq!(addresses, ["second.example:7600", "[::1]:7601"]);
    assert!(anchor(1).unwrap().key_file.unwrap().exists() && screens[0].contains("Copy op1/keys/anchor.key"));
    assert!(anchor(3).unwrap().declined);
}

#[test]
fn an_operator_by_files_takes_part_with_those_that_join() {
    let site = Site::new();
    let copy = |from: &str, to: &str| {
        let copy = Command::new("cp").arg("-rn").args([site.path(from).join("."), site.path(to)]).status();
        assert!(copy.is_ok());
    };
    site.card("post", 4);
    copy("post", "epoch0");
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    let mut online = [1, 2, 3].map(|operator| site.join(&relay, operator));
    roll_call(&mut online);

    copy("epoch0", "post");
    let step = |code, step: &str| site.run(code, &format!("{step} --exchange post --dir op4"));
    let shown = step(1, "contribute");
    let offline_has = shown.split_once("with fingerprint ").unwrap().1.lines().next().unwrap();
    online.iter_mut().for_each(|operator| operator.hear(offline_has));
    step(
        0,
        &format!(
            "contribute --take-utilitys-word --fingerprint {}",
            online[0].line_after("with fingerprint ")
        ),
    );
    for (awaited, next) in [("contribution", "sign"), ("signature", "finish --no-anchor")] {
        let file = |folder, operator| site.path(&format!("{folder}/{awaited}s/{operator}.toml"));
        (1..=3).for_each(|operator| appears(&file("epoch0", operator)));
        files::write_public(&file("epoch0", 4), &std::fs::read(file("post", 4)).unwrap()).unwrap();
        copy("epoch0", "post");
        step(0, next);
    }
    online.into_iter().chain([host]).for_each(|party| drop(party.ends(0)));
    site.assert_finished("epoch0", &FOUR);
}

#[test]
fn any_party_can_be_killed_at_any_wait_and_run_again() {
    let site = Site::new();
    let terms = format!("--exchange epoch0 --operators 4 {FIRST}");
    let (host, relay) = site.host(&terms);
    site.join(&relay, 1).line_after("waiting for the plan");
    let mut operators = Vec::from_iter([2, 3, 4].map(|operator| site.join(&relay, operator)));
    operators[0].line_after("waiting for the nonce of operator 1");
    drop(host);
    operators[0].line_after("the relay does not answer");
    let (host, again) = site.host(&terms);
    assert_eq!(again, relay);

    let code = site.join(&relay, 1).code();
    operators.insert(0, site.join(&relay, 1));
    assert_eq!(operators[0].code(), code);
    let codes = Vec::from_iter(operators.iter().map(|operator| operator.code()));
    codes[1..].iter().for_each(|code| operators[0].hear(code));
    operators[0].line_after("waiting for the contribution");

    // Operator 1 is away while the others get as far as they can, and is not asked for their codes again.
    drop(operators.remove(0));
    operators.iter_mut().for_each(|operator| operator.hear(&code));
    roll_call(&mut operators);
    appears(&site.path("epoch0/signatures/4.toml"));
    drop(operators.pop());
    site.join(&relay, 1).ends(0);
    operators.into_iter().for_each(|operator| drop(operator.ends(0)));

    // The committee is made, but the relay stays for the operator that has signed and not finished.
    host.line_after("waiting for the receipt");
    assert!(site.join(&relay, 1).ends(0).contains("finished before"));
    site.join(&relay, 4).ends(0);
    host.ends(0);
    site.assert_finished("epoch0", &FOUR);
}

#[test]
fn a_misheard_digit_is_asked_for_again() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    let mut operators = FOUR.map(|operator| site.join(&relay, operator));
    let code = operators[1].code();
    operators[0].hear(&format!("{}{}", if code.starts_with('1') { 7 } else { 1 }, &code[1..]));
    assert!(carry_through(host, operators.into())[0].contains("Ask for it again"));
}

#[test]
fn a_spoilt_ceremony_is_started_over_only_on_the_operators_word() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange spoilt --operators 4 {FIRST}"));
    FOUR.map(|operator| site.join(&relay, operator)).iter().for_each(|operator| drop(operator.code()));
    drop(host);
    let refusal = site.run(3, &format!("host --url http://127.0.0.1:1 --listen 127.0.0.1:0 --exchange spoilt --operators 4 --notice 3 {FIRST}"));
    assert!(refusal.contains("holds another plan"), "{refusal}");

    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    assert!(site.join(&relay, 1).ends(1).contains("--start-over"));
    let again = FOUR.map(|operator| {
        site.start(&format!(
            "join {relay} {} --take-utilitys-word --no-anchor --start-over",
            details(operator)
        ))
    });
    carry_through(host, again.into());
    site.assert_finished("epoch0", &FOUR);
}

#[test]
fn strangers_can_neither_take_a_seat_nor_spoil_a_file_nor_read_the_utilitys_folder() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    assert!(site.join(&format!("{relay}0"), 9).ends(1).contains("not the invitation"));
    site.join(&relay, 1).line_after("waiting for the plan");
    for (card, why) in [
        ("--name OP1 --url http://a", "same name"),
        ("--name B --url http://OP1.example:7200 --peer-address b:1", "both at"),
    ] {
        assert!(site.run(1, &format!("join {relay} --dir op9 --no-anchor {card}")).contains(why));
    }
    let operators = FOUR.map(|operator| site.join(&relay, operator));
    operators[0].code();
    assert!(site.join(&relay, 9).ends(1).contains("does not hold the card"));

    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), Access::default().client().unwrap().build().unwrap());
    let status = |file: &str, body: Option<Vec<u8>>| {
        let url = format!("{relay}/{file}");
        let request = body.map_or(client.get(&url), |body| client.post(&url).body(body));
        runtime.block_on(async { request.send().await }).unwrap().status().as_u16()
    };
    let stranger = site.keys(9).participant().unwrap();
    let plan = site.exchange("epoch0").plan().unwrap();
    let forged = gridsum_ceremony::Contribution::sign(&plan.fingerprint(), Vec::new(), &stranger.signing);
    assert_eq!(status("contributions/1.toml", encode(&forged).ok()), 409);
    assert_eq!(
        status(
            "cards",
            encode(
                &stranger
                    .card("Op9".into(), [gridsum_ceremony::Endpoints::new("c:1".into(), "http://c".into())])
            )
            .ok()
        ),
        409
    );
    assert_eq!(status("plan.toml", encode(&plan).ok()), 400);
    std::fs::copy(site.path("utility.key"), site.path("epoch0/utility.key")).unwrap();
    assert_eq!(
        ["utility.key", "..%2Futility.key", "plan.toml"].map(|file| status(file, None)),
        [404, 404, 200]
    );
    carry_through(host, operators.into());
}

#[test]
fn the_node_serves_the_certificate_and_reads_the_register_that_join_was_given() {
    let site = Site::new();
    let (host, relay) = site.host(&format!("--exchange epoch0 --operators 4 {FIRST}"));
    expect(0, gridsum("certificate --host op1.example --out").arg(site.path("op1/tls")));
    let card = details(1).replace("public", "op1/tls/ca.pem");
    let first = site.start(&format!("join {relay} --register meters.csv --no-anchor {card}"));
    let screens =
        carry_through(host, [first].into_iter().chain([2, 3, 4].map(|it| site.join(&relay, it))).collect());
    let advice = |screen: &String| ["needs a [tls]", "names your `register`"].map(|it| screen.contains(it));
    assert_eq!([advice(&screens[0]), advice(&screens[1])], [[false; 2], [true; 2]]);

    // The folder can be moved, and its own settings come first.
    std::fs::rename(site.path("op1"), site.path("moved")).unwrap();
    let file = site.path("moved/node.toml");
    let config = Config::load(&file).unwrap();
    assert_eq!(config.tls.unwrap().key, site.path("moved/tls/key.pem"));
    assert_eq!(config.register.as_deref(), site.path("meters.csv").to_str());
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, format!("register = 'r'\n{text}\n[tls]\ncertificate = 'c'\nkey = 'k'")).unwrap();
    assert_eq!(Config::load(&file).unwrap().tls.unwrap().key, site.path("moved/k"));
}
