//! A relay in the hands of a utility that wants the keys.

use crate::parties::{FIRST, Party, Site, appears, carry_through, details, roll_call};
use axum::body::{Body, Bytes};
use axum::extract::Path;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::StreamExt;
use gridsum_ceremony::{Card, Contribution, Endpoints, Exchange, Plan, Round, decode, encode, files};
use gridsum_protocol::Operator;
use gridsum_protocol::roster::Roster;
use std::path::PathBuf;
use tokio::runtime::Runtime;

const FOUR: [usize; 4] = [1, 2, 3, 4];

#[test]
fn a_substituted_card_stops_the_roll_call_before_any_key_is_made() {
    // Operators 1 to 3 get a plan with a false operator 4, and the real one gets three false partners.
    let attack = Attack::new();
    let mut operators = [("a", 1), ("a", 2), ("a", 3), ("b", 4)].map(|(view, op)| attack.join(view, op));
    let [real_1, real_2, real_3, real_4] =
        [("a", 1), ("a", 2), ("a", 3), ("b", 4)].map(|(v, op)| attack.card(v, op));
    attack.show("a", vec![real_1, real_2, real_3, attack.false_card(4)], &[4]);
    attack.show(
        "b",
        vec![attack.false_card(1), attack.false_card(2), attack.false_card(3), real_4],
        &[1, 2, 3],
    );
    roll_call(&mut operators);
    for (operator, named) in operators.into_iter().zip([4, 4, 4, 1]) {
        let screen = operator.ends(1);
        assert!(screen.contains(&format!("the plan differs from the one that operator {named}")), "{screen}");
    }
    attack.assert_got_nothing(&["a", "b"]);
}

#[test]
fn different_terms_for_different_operators_stop_the_roll_call() {
    let attack = Attack::new();
    let seats = [("a", 1), ("a", 2), ("b", 3), ("b", 4)];
    let mut operators = seats.map(|(view, operator)| attack.join(view, operator));
    let plan = attack.plan(seats.map(|(view, operator)| attack.card(view, operator)).into());
    attack.put("a", &plan);
    attack.put("b", &Plan { coverage_min_percent: 26, ..plan });
    for (view, operator) in seats {
        let file = Round::Nonces.file(Operator(operator as u8));
        appears(&attack.path(view, &file));
        attack.copy(&attack.path(view, &file), if view == "a" { "b" } else { "a" }, &file);
    }
    roll_call(&mut operators);
    assert!(operators.into_iter().all(|operator| operator.ends(1).contains("the plan differs")));
    attack.assert_got_nothing(&["a", "b"]);
}

#[test]
fn a_false_card_by_files_does_not_escape_the_roll_call() {
    let attack = Attack::new();
    let mut victim = attack.join("a", 1);
    let by_files = |operator| {
        let Card { member, .. } = attack.false_card(operator);
        let addresses = member.workers.iter().map(Endpoints::of);
        attack.site.keys(10 + operator).participant().unwrap().card(member.name, addresses)
    };
    attack.show("a", vec![attack.card("a", 1), by_files(2), by_files(3), by_files(4)], &[]);
    victim.code();
    victim.hear(&attack.plan(Vec::new()).fingerprint().to_string());
    assert!(victim.ends(1).contains("the plan differs from the one that operator 2"));
    attack.assert_got_nothing(&["a"]);
}

/// With the nonce known, the relay could search for a second plan that gives any code it likes.
#[test]
fn a_crash_does_not_give_the_relay_a_second_plan() {
    let attack = Attack::new();
    let victim = attack.join("a", 1);
    let plan = attack.show("a", attack.surround("a"), &[]);
    appears(&attack.path("a", "nonces/1.toml"));
    drop(victim);
    attack.put("b", &Plan { meters_min: 51, ..plan });
    let screen = attack.join("b", 1).ends(1);
    assert!(screen.contains("has already taken up") && !screen.contains("your code"), "{screen}");
}

/// Nor can it choose its own nonces once it has seen the victim's.
#[test]
fn a_nonce_that_the_card_does_not_commit_to_is_refused() {
    let attack = Attack::new();
    let victim = attack.join("a", 1);
    attack.show("a", attack.surround("a"), &[2, 3]);
    attack.copy(&attack.path("a", "nonces/3.toml"), "a", "nonces/4.toml");
    let screen = victim.ends(1);
    assert!(
        screen.contains("(\"Op4\") did not sign this nonce") && !screen.contains("your code"),
        "{screen}"
    );
}

#[test]
fn no_nonce_is_revealed_for_a_plan_that_the_operator_refuses() {
    let attack = Attack::new();
    drop(attack.join("a", 1).line_after("waiting for the plan"));
    let plan = attack.plan(attack.surround("a"));
    let refusal = |edit: &dyn Fn(&mut Plan)| {
        let mut plan = plan.clone();
        edit(&mut plan);
        attack.put("a", &plan);
        attack.join("a", 1).ends(1)
    };
    let impostor = attack.site.keys(12).participant().unwrap();
    let at = |url: &str| {
        impostor.card_for_roll_call("Op2".into(), [Endpoints::new("op2.example:1".into(), url.into())])
    };
    assert!(refusal(&|plan| plan.cards[0] = attack.false_card(1)).contains("does not hold the card"));
    assert!(refusal(&|plan| plan.cards[1].member.name += "!").contains("did not sign this card"));
    assert!(refusal(&|plan| plan.cards[1] = at("https://op1.example:7100")).contains("both at"));
    assert!(refusal(&|plan| plan.schedule.first_close_ms = 900_000).contains("more than a day ago"));
    assert!(refusal(&|plan| plan.first_roster = plan.previous).contains("a wrong roster.bin"));
    assert!(refusal(&|plan| plan.epoch = u32::MAX).contains("a wrong earlier/"));
    let screen = refusal(&|plan| plan.cards[1] = at("https://op2.example/\x1b[2J"));
    assert!(screen.contains("not an address") && !screen.contains('\x1b'), "{screen}");
    assert!(!attack.path("a", "nonces").exists());
}

#[test]
fn an_earlier_ceremonys_files_are_not_taken_again() {
    let attack = Attack::new();
    let site = &attack.site;
    let (host, relay) = site.host(&format!("--exchange old --operators 4 {FIRST}"));
    carry_through(host, FOUR.map(|operator| site.join(&relay, operator)).into());

    // The whole of it, to an operator that has withdrawn its approval since.
    let committee = files::read_committee(&site.path("old/committee.toml")).unwrap();
    let approval = site.keys(1).approve(&committee).unwrap();
    std::fs::remove_file(&approval).unwrap();
    assert!(attack.join("old", 1).ends(0).contains("Nothing was done") && !approval.exists());

    // Another first plan, to operators that have a committee.
    let victim = attack.join("b", 1);
    attack.show("b", attack.surround("b"), &[]);
    assert!(victim.ends(1).contains("does not continue the committee"));

    // Its contributions and signatures, in the next ceremony.
    let mut operators = Vec::from(FOUR.map(|operator| attack.join("a", operator)));
    let plan = Plan::after(&committee, FOUR.map(|operator| attack.card("a", operator)).into());
    site.exchange("a").put_plan(&plan, &attack.roster, &[committee]).unwrap();
    let codes = Vec::from_iter(operators.iter().map(Party::code));
    attack.copy(&site.path("old/contributions/4.toml"), "a", "contributions/4.toml");
    codes[1..].iter().for_each(|code| operators[0].hear(code));
    assert!(operators.remove(0).ends(1).contains("(\"Op4\") did not sign this contribution for this plan"));

    std::fs::remove_file(attack.path("a", "contributions/4.toml")).unwrap();
    attack.copy(&site.path("old/signatures/1.toml"), "a", "signatures/1.toml");
    operators.iter_mut().for_each(|operator| operator.hear(&codes[0]));
    roll_call(&mut operators);
    assert!(operators.into_iter().all(|operator| operator.ends(1).contains("did not sign this signature")));

    // None of it was kept, so the ceremony goes on once the relay behaves.
    std::fs::remove_file(attack.path("a", "signatures/1.toml")).unwrap();
    FOUR.map(|operator| attack.join("a", operator)).into_iter().for_each(|operator| drop(operator.ends(0)));
}

#[test]
fn an_operator_in_league_with_the_relay_is_named_for_a_wrong_secret() {
    let attack = Attack::new();
    let mut victim = attack.join("a", 1);
    let plan = attack.show("a", attack.surround("a"), &[2, 3, 4]);
    victim.code();
    let (exchange, roll_call) =
        (attack.site.exchange("a"), attack.site.exchange("a").roll_call(&plan).unwrap());
    for operator in 2..=4 {
        let (author, participant) =
            (Operator(operator as u8), attack.site.keys(10 + operator).participant().unwrap());
        let mut offers = participant.contribute(&plan).unwrap().offers;
        offers.iter_mut().flat_map(|offer| &mut offer.sealed).for_each(|sealed| sealed.0[40] ^= 1);
        let contribution = Contribution::sign(&plan.fingerprint(), offers, &participant.signing);
        exchange.put_contribution(author, &contribution).unwrap();
        victim.hear(&roll_call.code(author).to_string());
    }
    assert!(victim.ends(1).contains("seals a wrong secret to operator 1"));
    assert!(!attack.path("a", "signatures").exists());
}

#[test]
fn a_relay_that_stalls_is_given_up_on() {
    let attack = Attack::new();
    let join = |view, op| {
        attack.site.start(&format!("join {}/{view} {} --no-anchor --wait 1s", attack.url, details(op)))
    };
    for operator in [join("silent", 2), join("dripping", 3), join("failing", 4), join("empty", 5)] {
        assert!(operator.ends(1).contains("gave up"));
    }
}

#[test]
fn a_relay_that_floods_or_garbles_is_cut_off() {
    let attack = Attack::new();
    assert!(attack.join("flooding", 1).ends(1).contains("sent over 1048576 bytes for plan.toml"));
    files::write_public(&attack.path("a", "plan.toml"), b"\x1b[2JEvery operator has this plan.").unwrap();
    for (view, why) in [("a", "a wrong plan.toml"), ("rude", "the relay says")] {
        let screen = attack.join(view, 1).ends(1);
        assert!(screen.contains(why) && !screen.contains('\x1b') && screen.len() < 1000, "{screen}");
    }
}

/// Serves each folder of a site as a view of its own, checks nothing, and has false operators in `op11` to `op14`.
struct Attack {
    site: Site,
    url: String,
    terms: Plan,
    roster: Roster,
    _runtime: Runtime,
}

impl Attack {
    fn new() -> Self {
        let (site, runtime) = (Site::new(), Runtime::new().unwrap());
        (11..=14).for_each(|operator| site.card("draft", operator));
        site.run(0, &format!("plan --exchange draft {FIRST}"));
        let terms = site.exchange("draft").plan().unwrap();
        let roster = site.exchange("draft").roster(&terms).unwrap();

        let (root, also_root) = (site.path(""), site.path(""));
        let give = async move |Path((view, file)): Path<(String, String)>| {
            answer(&view, root.join(&view).join(file)).await
        };
        let take = async move |Path((view, file)): Path<(String, String)>, body: Bytes| {
            let exchange = Exchange(also_root.join(view));
            match exchange.0.join(&file) {
                _ if file == "cards" => drop(exchange.put_card(&decode(&body).unwrap())),
                path if !path.exists() => drop(files::write_public(&path, &body)),
                _ => {}
            }
        };
        let router = axum::Router::new().route("/{view}/{*file}", get(give).post(take));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(async { axum::serve(listener, router).await });
        Self { site, url, terms, roster, _runtime: runtime }
    }

    fn join(&self, view: &str, operator: usize) -> Party {
        self.site.join(&format!("{}/{view}", self.url), operator)
    }

    /// The card that an operator sent.
    fn card(&self, view: &str, operator: usize) -> Card {
        let path = self.path(view, &format!("cards/op{operator}.toml"));
        appears(&path);
        decode(&std::fs::read(path).unwrap()).unwrap()
    }

    /// The same name and addresses, with the attacker's keys.
    fn false_card(&self, operator: usize) -> Card {
        let addresses = [Endpoints::new(
            format!("op{operator}.example:7200"),
            format!("https://op{operator}.example:7100"),
        )];
        self.site
            .keys(10 + operator)
            .participant()
            .unwrap()
            .card_for_roll_call(format!("Op{operator}"), addresses)
    }

    /// Operator 1's card, and three false ones.
    fn surround(&self, view: &str) -> Vec<Card> {
        vec![self.card(view, 1), self.false_card(2), self.false_card(3), self.false_card(4)]
    }

    fn plan(&self, cards: Vec<Card>) -> Plan {
        Plan { cards, ..self.terms.clone() }
    }

    /// Shows a plan, with the nonces of these false operators.
    fn show(&self, view: &str, cards: Vec<Card>, revealing: &[usize]) -> Plan {
        let plan = self.plan(cards);
        for &operator in revealing {
            let keys = self.site.keys(10 + operator);
            let nonce = keys.reveal(&keys.participant().unwrap(), &plan).unwrap();
            files::write_public(
                &self.path(view, &format!("nonces/{operator}.toml")),
                &encode(&nonce).unwrap(),
            )
            .unwrap();
        }
        self.put(view, &plan);
        plan
    }

    fn put(&self, view: &str, plan: &Plan) {
        self.site.exchange(view).put_plan(plan, &self.roster, &[]).unwrap();
    }

    fn copy(&self, from: &std::path::Path, view: &str, file: &str) {
        files::write_public(&self.path(view, file), &std::fs::read(from).unwrap()).unwrap();
    }

    #[track_caller]
    fn assert_got_nothing(&self, views: &[&str]) {
        assert!(views.iter().all(|view| !self.path(view, "contributions").exists()));
    }

    fn path(&self, view: &str, file: &str) -> PathBuf {
        self.site.path(view).join(file)
    }
}

async fn answer(view: &str, file: PathBuf) -> Response {
    let endless =
        |bytes| futures::stream::repeat(Bytes::from(vec![b'#'; bytes])).map(Ok::<_, std::io::Error>);
    let slowly = async |piece| {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        piece
    };
    match view {
        "silent" => std::future::pending().await,
        "dripping" => Body::from_stream(endless(1).then(slowly)).into_response(),
        "flooding" => Body::from_stream(endless(1 << 16)).into_response(),
        "failing" => StatusCode::BAD_GATEWAY.into_response(),
        "rude" => gridsum_http::Problem::bad_request(format!("\x1b[2J{}", "!".repeat(9000))).into_response(),
        _ => std::fs::read(file).map_err(|_| StatusCode::NOT_FOUND).into_response(),
    }
}
