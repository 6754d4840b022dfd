//! The utility hands a change to operators that are slow, or lie, and sees it adopted.

use crate::deployment::{Deployment, METERS, PATIENCE, row};
use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode};
use gridsum_client::access::Access;
use gridsum_client::reader::Reader;
use gridsum_lab::testbed::Port;
use gridsum_protocol::amendment::{Amendment, Place, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Hash, Operator, Threshold, wire};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::net::TcpListener;

const PIECES: u64 = 3;

/// With one quick honest operator, the liars make three who have the first piece while the rest still lack it.
#[tokio::test]
async fn liars_cannot_make_the_utility_give_up_halfway_through_a_change() {
    let (mut urls, mut held) = (Vec::new(), Vec::new());
    for (delay_ms, most) in [(0, 1), (0, 1), (0, PIECES)].into_iter().chain([(300, PIECES); 4]) {
        let (url, pieces) = operator(Duration::from_millis(delay_ms), most).await;
        urls.push(url);
        held.push(pieces);
    }
    let (rehearsal, reader) = committee_at(&urls);
    let pieces = (0..PIECES).map(|meter| RosterChange { remove: vec![meter], enrol: Vec::new() });
    let head = Place { sequence: 0, previous: Hash::default() };
    let (application, run) = Application::sign(0, head, pieces, &rehearsal.utility);
    reader.submit(&application, &run, &rehearsal.utility).await.unwrap();
    assert!(held.iter().filter(|pieces| pieces.load(Relaxed) == PIECES).count() >= 3);
}

/// Two liars and one honest operator are ahead of the rest, of whom two never catch up.
#[tokio::test]
async fn the_utility_waits_until_no_quorum_can_deny_an_adoption() {
    let (mut urls, served) = (Vec::new(), Arc::new(AtomicU64::new(0)));
    for denials in [0, 0, 0, 2, 4, u64::MAX, u64::MAX] {
        let (asked, served) = (Arc::new(AtomicU64::new(0)), served.clone());
        let answer = async move || {
            if asked.fetch_add(1, Relaxed) < denials {
                return (StatusCode::NOT_FOUND, r#"{"title":"Not Found","status":404,"detail":"not yet"}"#);
            }
            served.fetch_add(1, Relaxed);
            (StatusCode::OK, "")
        };
        urls.push(serve(axum::Router::new().route("/v1/adoptions/3", axum::routing::get(answer))).await);
    }
    tokio::time::timeout(PATIENCE, committee_at(&urls).1.await_spread(3)).await.unwrap();
    assert_eq!(served.load(Relaxed), 5);
}

/// Real nodes, each behind a stand-in that refuses the first rows after a change, as an operator that lacks it does.
#[test]
fn rows_are_handed_in_again_if_the_operators_were_behind_the_history() {
    let (four, meters) = ([1, 2, 3, 4], (1..=METERS).map(|meter| row(meter, "Harbour", meter)).collect());
    let mut it = Deployment::found(&four, meters, "--interval 2s --cutoff 2s --notice 6");
    let (ports, refusals) = (four.map(|_| Port::reserve().unwrap()), Arc::new(AtomicU64::new(0)));
    for (operator, port) in four.into_iter().zip(&ports) {
        let (node, refusals) = (port.address(), refusals.clone());
        it.start_node_with((operator, 0), &[("GRIDSUM_NODE_UPLOAD_LISTEN", node.to_string().into())]);
        let is_behind = Arc::new(AtomicBool::new(true));
        let take = async move |headers: HeaderMap, body: Bytes| {
            let place = wire::decode_versioned::<(Application, Amendment)>(&body).unwrap().1.place();
            if place.sequence == 1 && is_behind.swap(false, Relaxed) {
                refusals.fetch_add(1, Relaxed);
                return StatusCode::UNPROCESSABLE_ENTITY;
            }
            let client = Access::default().client().unwrap().build().unwrap();
            let request = client.post(format!("http://{node}/v1/amendments")).headers(headers).body(body);
            request.send().await.unwrap().status()
        };
        let pass_on = async move |uri: axum::http::Uri, headers: HeaderMap| {
            let client = Access::default().client().unwrap().build().unwrap();
            let response = client.post(format!("http://{node}{uri}")).headers(headers).send().await.unwrap();
            (response.status(), response.bytes().await.unwrap())
        };
        let router = axum::Router::new().route("/v1/amendments", axum::routing::post(take)).fallback(pass_on);
        let listener = it.runtime.block_on(TcpListener::bind(it.upload_address((operator, 0)))).unwrap();
        it.runtime.spawn(axum::serve(listener, router).into_future());
    }
    // They work, but never say that they are ready, since they do not listen where their cards say.
    it.publication(0);
    for meter in [501, 502] {
        it.write("enrol.csv", row(meter, "Harbour", meter));
        it.amend("roster change --enrol enrol.csv");
    }
    assert_eq!((refusals.load(Relaxed), it.history().len()), (4, 2));
}

/// Operator 4's stand-in says for ever that the first application waits. Honest nodes hold none after an adoption.
#[test]
fn a_liar_can_neither_bring_back_rows_that_were_withdrawn_nor_stop_the_next_change_with_them() {
    let rows = (1..=120).map(|meter| row(meter, if meter <= 60 { "Harbour" } else { "Hill" }, meter));
    let mut it = Deployment::found(&[1, 2, 3, 4], rows.collect(), "--interval 2s --cutoff 1s --notice 6");
    let port = Port::reserve().unwrap();
    (1..=4).for_each(|operator| it.set(operator, "take_utilitys_word = true"));
    (1..=3).for_each(|operator| it.start_node((operator, 0)));
    it.start_node_with((4, 0), &[("GRIDSUM_NODE_UPLOAD_LISTEN", port.address().to_string().into())]);
    let (node, first, is_withholding) =
        (port.address(), Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
    let withholds = is_withholding.clone();
    let lie = async move |method, uri: axum::http::Uri, headers: HeaderMap, body: Bytes| {
        if uri.path() == "/v1/amendments" {
            first.get_or_init(|| wire::decode_versioned::<(Application, Amendment)>(&body).unwrap());
        }
        match first.get().zip(uri.path().strip_prefix("/v1/application")) {
            Some(((application, _), "")) => (StatusCode::OK, wire::encode_versioned(&Some(application))),
            Some(_) if withholds.load(Relaxed) => (StatusCode::NOT_FOUND, Vec::new()),
            Some(((_, amendment), _)) => (StatusCode::OK, wire::encode_versioned(amendment)),
            None => {
                let client = Access::default().client().unwrap().build().unwrap();
                let request = client.request(method, format!("http://{node}{uri}")).headers(headers);
                let response = request.body(body).send().await.unwrap();
                (response.status(), response.bytes().await.unwrap().into())
            }
        }
    };
    let listener = it.runtime.block_on(TcpListener::bind(it.upload_address((4, 0)))).unwrap();
    it.runtime.spawn(axum::serve(listener, axum::Router::new().fallback(lie)).into_future());
    it.publication(0);
    let change = |code, rows, options| {
        it.write("enrol.csv", rows);
        it.run(code, &format!("roster change --enrol enrol.csv --utility-key utility.key {options}"))
    };

    change(1, row(1, "Hill", 1), "--wait 180");
    assert!(change(0, row(501, "Harbour", 501), "--dry-run").contains("1 row(s) that still wait"));
    change(0, row(501, "Harbour", 501), "--drop-waiting --wait 180");
    for withholds in [false, true] {
        is_withholding.store(withholds, Relaxed);
        let said = change(0, row(502, "Harbour", 502), "--dry-run");
        assert!(!said.contains("still wait"), "{said}");
    }
}

#[tokio::test]
async fn an_application_that_only_a_liar_holds_and_withholds_stops_no_other() {
    for (holders, is_passed_over) in [(1, true), (2, true), (3, false)] {
        let (application, mut urls) = (Arc::new(OnceLock::<Application>::new()), Vec::new());
        for number in 0..7 {
            let application = application.clone();
            let answer =
                async move || wire::encode_versioned(&application.get().filter(|_| number < holders));
            urls.push(serve(axum::Router::new().route("/v1/application", axum::routing::post(answer))).await);
        }
        let (rehearsal, reader) = committee_at(&urls);
        let history = gridsum_protocol::history::History::new(reader.committee().clone());
        let rows = RosterChange { remove: vec![1], ..Default::default() };
        application.get_or_init(|| Application::sign(0, history.next_place(), [rows], &rehearsal.utility).0);
        let held = reader.application(&rehearsal.utility, &history).await;
        assert_eq!(held.map(|it| it.is_none()).ok(), is_passed_over.then_some(true), "{holders} hold it");
    }
}

fn committee_at(urls: &[String]) -> (Rehearsal, Reader) {
    let address = |operator: Operator, _| (String::new(), urls[operator.index()].clone());
    let rehearsal = Rehearsal::new(Threshold::new(7).unwrap(), 1, Hash::default(), address, &mut rand::rng());
    let reader = Reader::new(Arc::new(rehearsal.sign().unwrap()), &Access::default()).unwrap();
    (rehearsal, reader)
}

/// Takes up to `most` pieces, in order, each after a delay. Returns its URL, and how many it has.
async fn operator(delay: Duration, most: u64) -> (String, Arc<AtomicU64>) {
    let held = Arc::new(AtomicU64::new(0));
    let next = held.clone();
    let take = async move |body: Bytes| {
        let sequence = wire::decode_versioned::<(Application, Amendment)>(&body).unwrap().1.place().sequence;
        if sequence != next.load(Relaxed) || sequence == most {
            return StatusCode::UNPROCESSABLE_ENTITY;
        }
        tokio::time::sleep(delay).await;
        next.store(sequence + 1, Relaxed);
        StatusCode::ACCEPTED
    };
    (serve(axum::Router::new().route("/v1/amendments", axum::routing::post(take))).await, held)
}

/// Returns its URL.
async fn serve(router: axum::Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}
