//! The host's end.

use crate::relay::CARDS;
use anyhow::{Context, ensure};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use gridsum_ceremony::{Card, CeremonyError, Exchange, Flaw, Plan, Round, decode};
use gridsum_http::{Caller, Problem};
use gridsum_protocol::{Hash, Operator, wire};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio_util::io::ReaderStream;

/// A card for 64 workers with the longest names has 45 KB, and a contribution less.
const POST_BYTES_MAX: usize = 64 << 10;
const PIECE_BYTES: usize = 64 << 10;

/// Serves an exchange folder, which is all the state that it has. Files may also be put there by hand.
pub struct Relay {
    exchange: Exchange,
    invitation: Hash,
    seats: usize,
    /// Held while the folder is written, so that the plan has the cards that their owners were told it has.
    plan: Mutex<Option<Plan>>,
}

impl Relay {
    /// A relay for so many operators, who must know the invitation.
    pub fn new(exchange: Exchange, invitation: &str, seats: usize) -> anyhow::Result<Arc<Self>> {
        let cards = exchange.0.join(CARDS);
        std::fs::create_dir_all(&cards).with_context(|| format!("cannot create {}", cards.display()))?;
        let plan = Mutex::new(exchange.plan().ok());
        Ok(Arc::new(Self { exchange, invitation: conceal(invitation), seats, plan }))
    }

    /// Its routes, for a [`gridsum_http::Server`].
    pub fn router(self: Arc<Self>) -> Router {
        Router::new()
            .route("/{invitation}/{*file}", get(give).post(take))
            .fallback(async || uninvited())
            .with_state(self)
    }

    /// Once every seat is taken, has `make` put the plan in the folder, and takes no more cards.
    pub fn close(&self, make: impl FnOnce(Vec<Card>) -> anyhow::Result<Plan>) -> anyhow::Result<Plan> {
        let mut plan = self.plan.lock();
        let cards = self.exchange.cards()?;
        let names = Vec::from_iter(cards.iter().map(|card| &card.member.name));
        let missing = self.seats.checked_sub(cards.len()).context("there are more cards than --operators")?;
        ensure!(
            missing == 0,
            CeremonyError::Waiting("cards", format!("{missing} operator(s); so far there are {names:?}"))
        );
        Ok(plan.insert(make(cards)?).clone())
    }

    /// An operator may correct its own card until the plan is made, and nobody else's.
    fn seat(&self, bytes: &[u8]) -> anyhow::Result<()> {
        let card = decode::<Card>(bytes).ok().filter(Card::is_signed);
        let card =
            card.context("this is not a signed card; do both ends run the same version of gridsum?")?;
        let (plan, cards) = (self.plan.lock(), self.exchange.cards()?);
        if cards.contains(&card) {
            return Ok(());
        }
        let (earlier, mut cards): (Vec<_>, Vec<_>) =
            cards.into_iter().partition(|c| c.member.key == card.member.key);
        ensure!(plan.is_none() && cards.len() < self.seats, "every seat is taken; ask the host by whom");
        cards.push(card.clone());
        Flaw::check_cards(&cards)?;
        earlier.iter().try_for_each(|earlier| self.exchange.remove_card(earlier))?;
        self.exchange.put_card(&card).map(drop)
    }

    /// The first file stays, so that all operators are given the same.
    fn add(&self, file: &str, bytes: &[u8]) -> Result<(), Problem> {
        let plan = self.plan.lock();
        let plan =
            plan.as_ref().ok_or(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "there is no plan yet"))?;
        let (round, author) = place(plan, file).ok_or(Problem::bad_request("no round has this file"))?;
        if !self.exchange.missing(plan, round).contains(&author) {
            return Ok(());
        }
        self.exchange.admit(plan, round, author, bytes).map_err(refusal)
    }

    /// The folder may hold anything, such as the utility's key. Only what the plan names is served.
    fn serves(&self, file: &str) -> bool {
        self.plan.lock().as_ref().is_some_and(|plan| {
            [Exchange::PLAN, Exchange::ROSTER].contains(&file)
                || place(plan, file).is_some()
                || (0..plan.epoch).any(|epoch| Exchange::earlier_file(epoch) == file)
        })
    }

    fn admit(&self, invitation: &str) -> Result<(), Problem> {
        if conceal(invitation) == self.invitation { Ok(()) } else { Err(uninvited()) }
    }
}

async fn give(
    State(relay): State<Arc<Relay>>,
    Path((invitation, file)): Path<(String, String)>,
) -> Result<impl IntoResponse, Problem> {
    relay.admit(&invitation)?;
    let absent = || Problem::not_found("the relay does not have this file yet");
    let path = relay.serves(&file).then(|| relay.exchange.0.join(file)).ok_or_else(absent)?;
    let file = tokio::fs::File::open(path).await.map_err(|_| absent())?;
    let length = file.metadata().await.map_err(|_| absent())?.len();
    Ok(([(CONTENT_LENGTH, length)], Body::from_stream(ReaderStream::with_capacity(file, PIECE_BYTES))))
}

async fn take(
    State(relay): State<Arc<Relay>>,
    Path((invitation, file)): Path<(String, String)>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<(), Problem> {
    relay.admit(&invitation)?;
    let body = caller.receive(body, POST_BYTES_MAX).await?;
    if file == CARDS { relay.seat(&body.bytes).map_err(refusal) } else { relay.add(&file, &body.bytes) }
}

fn place(plan: &Plan, file: &str) -> Option<(Round, Operator)> {
    let mut places =
        Round::ALL.into_iter().flat_map(|round| round.authors(plan).map(move |author| (round, author)));
    places.find(|(round, author)| round.file(*author) == file)
}

/// How long it takes to compare two digests says nothing of the invitation.
fn conceal(invitation: &str) -> Hash {
    wire::digest("gridsum/1 relay invitation", invitation)
}

fn uninvited() -> Problem {
    Problem::new(StatusCode::FORBIDDEN, "this is not the invitation; copy the whole URL that the host sent")
}

fn refusal(error: anyhow::Error) -> Problem {
    Problem::new(StatusCode::CONFLICT, error.to_string())
}
