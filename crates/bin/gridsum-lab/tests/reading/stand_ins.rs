//! Committees whose operators are one small server, for tests of what a reader makes of their answers.

use axum::Router;
use axum::extract::Path;
use axum::response::Response;
use axum::routing::get;
use gridsum_client::access::Access;
use gridsum_client::now_ms;
use gridsum_client::reader::Reader;
use gridsum_fixtures::played::{Signers, rehearse};
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::totals::{Outcome, Refusal, Statement};
use gridsum_protocol::{Hash, Interval};
use std::net::SocketAddr;
use tokio::net::TcpListener;

/// The interval whose totals came out five minutes ago.
pub const NOW: Interval = 100;

pub struct StandIns {
    listener: TcpListener,
    address: SocketAddr,
    first_close_ms: u64,
}

impl StandIns {
    pub async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, first_close_ms) = (listener.local_addr().unwrap(), now_ms() - 300_000 - NOW * 900_000);
        Self { listener, address, first_close_ms }
    }

    /// A committee of seven, whose addresses have this name in them.
    pub fn committee(&self, name: &str, after: Option<&Rehearsal>) -> Rehearsal {
        let mut new = rehearse(7, |operator| format!("http://{}/{name}/{operator}", self.address));
        new.terms.schedule.first_close_ms = self.first_close_ms;
        if let Some(old) = after {
            (new.terms.epoch, new.terms.previous) = (1, old.terms.fingerprint());
        }
        new
    }

    /// `answer` is given the committee's name, the operator, and the path after `/v1/`.
    pub fn serve<F>(self, answer: impl Fn(String, u8, String) -> F + Clone + Send + Sync + 'static)
    where
        F: Future<Output = Response> + Send + 'static,
    {
        let route = move |Path((committee, operator, path))| answer(committee, operator, path);
        let router = Router::new().route("/{committee}/{operator}/v1/{*path}", get(route));
        tokio::spawn(axum::serve(self.listener, router).into_future());
    }
}

pub fn reader(committee: &Rehearsal) -> Reader {
    Reader::new(committee.sign().unwrap().into(), &Access::default()).unwrap()
}

pub fn no_history(committee: &Rehearsal) -> History {
    History::new(committee.sign().unwrap().into())
}

pub fn adopt(by: &Rehearsal, interval: Interval, amendment: Amendment) -> Adoption {
    quorum(by).adopt(interval, amendment)
}

/// The handover as JSON, and the adoption that has it.
pub fn hand_over(old: &Rehearsal, new: &Rehearsal) -> (String, Adoption) {
    hand_over_in(3, old, new)
}

pub fn hand_over_in(interval: Interval, old: &Rehearsal, new: &Rehearsal) -> (String, Adoption) {
    let (place, committee) = (no_history(old).next_place(), new.sign().unwrap().file().clone());
    let adoption = adopt(old, interval, Amendment::handing_over(place, committee.clone()));
    (
        serde_json::to_string(&Handover { place, committee, adoption: adoption.proof.clone() }).unwrap(),
        adoption,
    )
}

/// The latest totals, as JSON.
pub fn publish(by: &Rehearsal) -> String {
    publish_these(by, of_no_meters())
}

/// The statements of a roster that has none.
pub fn of_no_meters() -> Vec<Statement> {
    let refused = Outcome::Refused { reason: Refusal::TooFewMeters };
    vec![Statement::new(None, refused, Default::default(), Vec::new())]
}

pub fn publish_these(by: &Rehearsal, statements: Vec<Statement>) -> String {
    publish_in(NOW, by, statements)
}

pub fn publish_in(interval: Interval, by: &Rehearsal, statements: Vec<Statement>) -> String {
    serde_json::to_string(&quorum(by).publish(interval, statements)).unwrap()
}

fn quorum(of: &Rehearsal) -> Signers<'_> {
    Signers { of, count: 5, roster: Hash::default() }
}
