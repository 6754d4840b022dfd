//! Whose certificates a client accepts at an operator's address, with the file of authorities that the guide has it make.

use crate::stand_ins::{StandIns, hand_over, hand_over_in};
use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use gridsum_client::access::{Access, authorities_in};
use gridsum_client::reader::{Failure, Reader};
use gridsum_fixtures::played::rehearse;
use gridsum_fixtures::process::Guarded;
use gridsum_http::{Authority, Server};
use gridsum_protocol::committee::authority_hash;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Hash, Operator};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

fn authority(host: &str) -> Authority {
    Authority::new(&[host.into()]).unwrap()
}

fn hash(authority: &Authority) -> Hash {
    authority_hash(&authorities_in(authority.certificate.as_bytes())[0])
}

fn server(issuer: &Authority, folder: &Path) -> Server {
    let (issued, certificate, key) =
        (issuer.issue(1).unwrap(), folder.join("certificate"), folder.join("key"));
    std::fs::write(&certificate, &issued.certificate).unwrap();
    std::fs::write(&key, &issued.key).unwrap();
    let settings = format!("[tls]\ncertificate = {certificate:?}\nkey = {key:?}");
    Server::bind(([127, 0, 0, 1], 0).into(), toml::from_str(&settings).unwrap()).unwrap()
}

/// What a client knows.
#[derive(Clone, Copy)]
struct Client<'a> {
    /// What operator 1's card names.
    card: Option<&'a Authority>,
    system: &'a Authority,
    /// The operators' authorities, as they were joined.
    file: &'a [&'a Authority],
}

impl Client<'_> {
    /// Whether a reader sends its request for operator 1 to a server whose certificate is from `issuer`.
    fn asks(self, issuer: &Authority) -> bool {
        self.calls(issuer, "/v1/", |_| "totals --operator 1".into())
    }

    /// Whether a command asks that server for a path that begins so. The command is made from the server's URL.
    fn calls(self, issuer: &Authority, path: &'static str, command: impl Fn(&str) -> String) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| {
            std::fs::write(folder.path().join(name), text).map(|()| folder.path().join(name)).unwrap()
        };
        let server = server(issuer, folder.path());
        let url = server.url().unwrap();
        let mut committee = rehearse(7, |_| url.clone());
        committee.terms.members[0].authority = self.card.map(hash);
        committee.terms.members[6].authority = self.file.last().copied().map(hash);
        write("committee.toml", &committee.sign().unwrap().to_toml());

        let (runtime, asked) = (tokio::runtime::Runtime::new().unwrap(), Arc::<AtomicBool>::default());
        let note = asked.clone();
        let hear = async move |uri: axum::http::Uri| _ = note.fetch_or(uri.path().starts_with(path), Relaxed);
        runtime.spawn(server.serve(Router::new().fallback(hear), std::future::pending()));
        let mut command = crate::command(folder.path(), &command(&url));
        command.env("SSL_CERT_FILE", write("system.pem", &self.system.certificate));
        if !self.file.is_empty() {
            let joined = String::from_iter(self.file.iter().map(|it| it.certificate.as_str()));
            command.env("GRIDSUM_CA", write("authorities.pem", &joined));
        }
        command.output().unwrap();
        asked.load(Relaxed)
    }
}

/// Operator 7 has sent its own authority, and behind it one for operator 1's host. Its card may name either.
#[test]
fn one_operators_authority_does_not_pass_for_another_operator() {
    let [honest, liars_own, rogue, public] =
        ["127.0.0.1", "127.0.0.7", "127.0.0.1", "127.0.0.9"].map(authority);
    for file in [[&honest, &liars_own, &rogue], [&honest, &rogue, &liars_own]] {
        let client = Client { card: Some(&honest), system: &public, file: &file };
        assert!(client.asks(&honest));
        assert!(!client.asks(&rogue));
        assert!(!Client { card: None, ..client }.asks(&rogue), "it passed for a public authority");
    }
}

#[test]
fn an_operator_with_a_public_certificate_is_reached_beside_one_that_is_its_own_authority() {
    let [public, private] = ["127.0.0.1", "127.0.0.7"].map(authority);
    assert!(Client { card: None, system: &public, file: &[] }.asks(&public));
    assert!(Client { card: None, system: &public, file: &[&private] }.asks(&public));
}

#[test]
fn a_public_authority_does_not_pass_for_an_operator_that_is_its_own() {
    let [public, private] = ["127.0.0.1", "127.0.0.1"].map(authority);
    assert!(!Client { card: Some(&private), system: &public, file: &[&private] }.asks(&public));
    assert!(!Client { card: Some(&private), system: &public, file: &[] }.asks(&public));
}

#[test]
fn an_operators_authority_does_not_pass_for_the_utilitys_gateway() {
    let [public, rogue] = ["127.0.0.9", "127.0.0.1"].map(authority);
    let client = Client { card: None, system: &public, file: &[&rogue] };
    let status =
        |options| client.calls(&rogue, "/gateway/", |url| format!("status --gateway {url}/gateway{options}"));
    assert!(status(" --utility-ca authorities.pem"));
    assert!(!status(""));
}

/// Whoever stole the old one could otherwise take the token of a reader that audits the epoch before.
#[tokio::test]
async fn an_authority_that_was_replaced_is_not_trusted_about_earlier_epochs() {
    let [old, new] = ["127.0.0.1", "127.0.0.1"].map(authority);
    for (issuer, is_trusted) in [(&old, false), (&new, true)] {
        let (folder, stand_ins) = (tempfile::tempdir().unwrap(), StandIns::new().await);
        let (server, mut first) = (server(issuer, folder.path()), stand_ins.committee("first", None));
        first.terms.members[0].workers[0].url = server.url().unwrap();
        first.terms.members[0].authority = Some(hash(&old));
        tokio::spawn(server.serve(Router::new(), std::future::pending()));
        let mut next =
            Rehearsal { operators: first.operators.clone(), ..stand_ins.committee("next", Some(&first)) };
        next.terms.members = first.terms.members.clone();
        next.terms.members[0].authority = Some(hash(&new));
        let mut chain = CommitteeChain::new(first.sign().unwrap().into());
        chain.extend(serde_json::from_str(&hand_over(&first, &next).0).unwrap()).unwrap();

        let access =
            Access { ca_pem: Some([&*old.certificate, &new.certificate].concat().into()), token: None };
        let reader = Reader::new(chain.trusted().clone(), &access).unwrap().with_committee_chain(chain);
        let failure = reader.at(0).source(Operator(1), 0).status().await.unwrap_err().failure;
        assert_eq!(!matches!(failure, Failure::Unreachable(_)), is_trusted, "{failure}");
    }
}

/// A committee whose operator 1 answers 403 if it is shown a token, and otherwise 401.
async fn with_an_echo() -> (StandIns, Rehearsal) {
    let stand_ins = StandIns::new().await;
    let (mut first, listener) =
        (stand_ins.committee("first", None), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    first.terms.members[0].workers[0].url = format!("http://{}", listener.local_addr().unwrap());
    let echo = async |headers: HeaderMap| match headers.contains_key("authorization") {
        true => StatusCode::FORBIDDEN,
        false => StatusCode::UNAUTHORIZED,
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(echo)).into_future());
    (stand_ins, first)
}

/// Whoever has a host's name can get a public certificate for it. Here operator 1 has moved, or has left its URL to another.
#[tokio::test]
async fn a_url_that_an_operator_has_given_up_is_not_shown_its_token() {
    for (has_moved, has_left) in [(false, false), (true, false), (false, true)] {
        let (stand_ins, first) = with_an_echo().await;
        let mut next = stand_ins.committee("next", Some(&first));
        if !has_left {
            next.operators[0] = first.operators[0].clone();
            next.terms.members[0].key = first.terms.members[0].key;
        }
        if !has_moved {
            next.terms.members[0].workers[0].url = first.terms.members[0].workers[0].url.clone();
        }
        let mut chain = CommitteeChain::new(first.sign().unwrap().into());
        chain.extend(serde_json::from_str(&hand_over(&first, &next).0).unwrap()).unwrap();

        let tokens = std::collections::BTreeMap::from([(first.terms.members[0].key, "one".into())]).into();
        let reader =
            crate::stand_ins::reader(&first).with_tokens(tokens).unwrap().with_committee_chain(chain);
        let failure = reader.at(0).source(Operator(1), 0).status().await.unwrap_err().failure;
        let status = if has_moved || has_left { 401 } else { 403 };
        assert!(
            matches!(failure, Failure::Refused(it, _) if it == status),
            "{has_moved} {has_left}: {failure}"
        );
    }
}

/// It would otherwise never hear of the next handover, and go on sending reports to a committee that has retired.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_asks_for_handovers_under_an_authority_that_was_added_after_it_started() {
    let ([old, new], folder) = (["127.0.0.1", "127.0.0.1"].map(authority), tempfile::tempdir().unwrap());
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    let (server, asked) = (server(&new, folder.path()), Arc::<AtomicBool>::default());
    let mut committee = rehearse(4, |_| server.url().unwrap());
    committee.terms.members.iter_mut().for_each(|member| member.authority = Some(hash(&new)));
    let schedule = &mut committee.terms.schedule;
    (schedule.interval_ms, schedule.window_ms) = (1000, 500);
    write("committee.toml", &committee.sign().unwrap().to_toml());
    write("authorities.pem", &old.certificate);
    write("tokens.toml", "");
    let note = asked.clone();
    let router = Router::new().route("/v1/epochs/1", get(async move || note.store(true, Relaxed)));
    tokio::spawn(server.serve(router, std::future::pending()));

    let options = "--listen 127.0.0.1:0 --admin-listen 127.0.0.1:0 --ca authorities.pem --tokens tokens.toml";
    let mut command = crate::command(folder.path(), &format!("gateway {options}"));
    let _gateway = Guarded::listening(&mut command).unwrap();
    write("authorities.pem", &(old.certificate + &new.certificate));
    let start = Instant::now();
    while !asked.load(Relaxed) {
        assert!(start.elapsed() < Duration::from_secs(60), "it never asked");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Whether a request about interval 0 brings a token to operator 1's first URL. It has moved since, and may have left later.
async fn first_url_sees_a_token(is_common: bool, has_left: bool) -> bool {
    let (stand_ins, first) = with_an_echo().await;
    let mut next = stand_ins.committee("next", Some(&first));
    next.operators[0] = first.operators[0].clone();
    next.terms.members[0].key = first.terms.members[0].key;
    let mut chain = CommitteeChain::new(first.sign().unwrap().into());
    chain.extend(serde_json::from_str(&hand_over(&first, &next).0).unwrap()).unwrap();
    if has_left {
        let (mut last, at) = (stand_ins.committee("last", Some(&next)), 3 + first.terms.notice_intervals);
        last.terms.epoch = 2;
        chain.extend(serde_json::from_str(&hand_over_in(at, &next, &last).0).unwrap()).unwrap();
    }
    let access = Access { ca_pem: None, token: is_common.then(|| "common".into()) };
    let reader = Reader::new(first.sign().unwrap().into(), &access).unwrap();
    let tokens = std::collections::BTreeMap::from([(first.terms.members[0].key, "one".into())]).into();
    let reader = reader.with_tokens(tokens).unwrap().with_committee_chain(chain);
    match reader.at(0).source(Operator(1), 0).status().await.unwrap_err().failure {
        Failure::Refused(status, _) => status == 403,
        other => panic!("{other}"),
    }
}

#[tokio::test]
async fn a_url_that_an_operator_has_given_up_is_not_shown_the_common_token() {
    assert!(!first_url_sees_a_token(false, false).await);
    assert!(!first_url_sees_a_token(true, false).await);
}

#[tokio::test]
async fn a_url_that_an_operator_gave_up_before_it_left_is_not_shown_its_token() {
    assert!(!first_url_sees_a_token(false, true).await);
}
