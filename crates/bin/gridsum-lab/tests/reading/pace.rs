//! What liars can make a reader wait for, or take in. Answers and bytes are counted, and not seconds.

use crate::stand_ins::{NOW, StandIns, adopt, no_history, publish, reader};
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use futures::StreamExt;
use gridsum_client::reader::Which;
use gridsum_protocol::amendment::{Amendment, Change, RosterChange};
use gridsum_protocol::cover::Count;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, Statement};
use gridsum_protocol::wire;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

const PIECE_BYTES: usize = 128 << 10;

/// A body that begins so, and goes on for ever. It counts its pieces.
fn endless(start: Vec<u8>, byte: u8, pause: Duration, pieces: Arc<AtomicUsize>) -> Body {
    let rest = futures::stream::repeat(pieces).then(move |pieces| async move {
        sleep(pause).await;
        pieces.fetch_add(1, Relaxed);
        vec![byte; PIECE_BYTES]
    });
    Body::from_stream(futures::stream::iter([start]).chain(rest).map(Ok::<_, Infallible>))
}

/// Operator 7 drips its answer. With `down` others out of reach, the honest ones have the totals when asked a second time.
async fn wait_beside_a_liar(down: u8) -> Vec<bool> {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    let (totals, asked) = (publish(&committee), Arc::new([const { AtomicUsize::new(0) }; 8]));
    let (reader, dripped) = (reader(&committee), Arc::<AtomicUsize>::default());
    let pieces = dripped.clone();
    stand_ins.serve(move |_, operator, _| {
        std::future::ready(match (operator, asked[usize::from(operator)].fetch_add(1, Relaxed)) {
            (7, _) => endless(Vec::new(), b' ', Duration::from_secs(1), pieces.clone()).into_response(),
            _ if operator <= down => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            (_, 0) => crate::DENIAL.into_response(),
            _ => totals.clone().into_response(),
        })
    });
    let mut outcomes = Vec::new();
    while outcomes.last() != Some(&true) {
        outcomes.push(reader.publication(Which::Interval(NOW), Duration::from_secs(30)).await.is_ok());
    }
    // The reader takes 72 pieces before it finds the answer too long.
    assert!(dripped.load(Relaxed) < 60, "the reader sat through the liar's whole answer");
    outcomes
}

#[tokio::test]
async fn a_liar_that_drips_does_not_keep_totals_from_a_reader_who_waits_for_them() {
    let (all_up, two_down) = tokio::join!(wait_beside_a_liar(0), wait_beside_a_liar(2));
    assert!(all_up.len() <= 3 && two_down == [true], "{all_up:?} {two_down:?}");
}

pub fn history_of(committee: &Rehearsal, adoptions: u64) -> History {
    let mut history = no_history(committee);
    for interval in 0..adoptions {
        let change = Change::Roster(RosterChange { remove: vec![interval], enrol: vec![] });
        let amendment = Amendment::sign(history.next_place(), change, &committee.utility);
        history.extend(Arc::new(adopt(committee, interval, amendment))).unwrap();
    }
    history
}

/// The liar is asked first. Its answers are true, and each comes before the next operator would be asked.
#[tokio::test]
async fn a_liar_that_dawdles_does_not_set_the_pace_of_the_history() {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    let (history, reader) = (history_of(&committee, 8), reader(&committee));
    let (liar, asked) = (reader.sources(0).next().unwrap().operator().0, Arc::<AtomicUsize>::default());
    let count = asked.clone();
    stand_ins.serve(move |_, operator, path| {
        let adoption = history.adoptions().get(path["adoptions/".len()..].parse::<usize>().unwrap());
        let answer = adoption.map(|it| wire::encode_versioned(&**it)).ok_or(crate::DENIAL);
        count.fetch_add(usize::from(operator == liar), Relaxed);
        async move {
            sleep(Duration::from_secs(3 * u64::from(operator == liar))).await;
            answer.into_response()
        }
    });
    assert_eq!(reader.complete(no_history(&committee)).await.unwrap().adoptions().len(), 8);
    assert!((1..=4).contains(&asked.load(Relaxed)), "the liar was asked {asked:?} times");
}

/// It begins as a true one does, and then has empty amendments for as long as it is read.
#[tokio::test]
async fn an_adoption_is_read_no_further_than_its_first_unsigned_amendment() {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    let Adoption { proof, certificate, .. } = &*history_of(&committee, 1).adoptions()[0].clone();
    let (start, sent) =
        (wire::encode_versioned(&(proof, certificate, u32::MAX)), Arc::<AtomicUsize>::default());
    let pieces = sent.clone();
    stand_ins.serve(move |_, _, _| {
        std::future::ready(endless(start.clone(), 0, Duration::ZERO, pieces.clone()).into_response())
    });
    let errors =
        reader(&committee).only(gridsum_protocol::Operator(1)).grow(&mut no_history(&committee)).await;
    // The rest of the limit is room for the sockets' buffers. The longest true answer has 1,548 pieces.
    assert!(errors.is_wrong() && sent.load(Relaxed) < 800, "{sent:?} pieces: {errors}");
}

/// Nodes keep no empty list beyond its usual time, though the other slices of its interval may still be audited.
#[tokio::test]
async fn nobody_is_asked_for_a_list_that_the_totals_show_to_be_empty() {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    stand_ins.serve(|_, _, _| std::future::ready(StatusCode::GONE.into_response()));
    let mut totals: Publication = serde_json::from_str(&publish(&committee)).unwrap();
    let (refused, count) =
        (Outcome::Refused { reason: Refusal::TooFewMeters }, Count { counted: 1, enrolled: 60 });
    let parts = vec![Part::of(&[Listed { meter: 1, report: Default::default() }]), Part::of(&[])];
    totals.statements = [(Some("Hill"), parts), (None, Vec::new())]
        .map(|(name, list)| Statement::new(name, refused, count, list))
        .into();
    let reader = reader(&committee);
    assert!(reader.list(&totals, 0).await.is_err());
    assert_eq!(reader.list(&totals, 1).await, Ok(vec![Vec::new()]));
}
