//! Readers with the first committee file, after a handover. Whoever holds the retired keys can sign a rival one.

use crate::stand_ins::{NOW, StandIns, hand_over, no_history, publish, reader};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use gridsum_client::reader::{NoTotals, Stale, Which};
use gridsum_protocol::wire;
use std::time::Duration;
use tokio::time::sleep;

/// What the first committee's honest operators do. Operators 6 and 7 lie, and answer at once.
#[derive(Clone, Copy)]
enum Honest {
    AnswerAfter(Duration),
    AreJammed,
}

/// Whether the totals that a reader gets, and the history if it gets one, are the true successor's.
async fn read_beside_a_rival(honest: Honest) -> Result<(bool, bool), NoTotals> {
    let stand_ins = StandIns::new().await;
    let first = stand_ins.committee("first", None);
    let [next, rival] = ["next", "rival"].map(|name| stand_ins.committee(name, Some(&first)));
    let answers = [&next, &rival].map(|it| (hand_over(&first, it), publish(it)));
    stand_ins.serve(move |committee, operator, path| {
        let is_liar = committee == "rival" || operator >= 6;
        let ((handover, adoption), totals) = answers[usize::from(is_liar)].clone();
        async move {
            match honest {
                _ if is_liar => {}
                Honest::AnswerAfter(delay) if path == "epochs/1" => sleep(delay).await,
                Honest::AnswerAfter(_) => {}
                Honest::AreJammed => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
            }
            match &*path {
                "epochs/1" => handover.into_response(),
                "adoptions/0" => wire::encode_versioned(&adoption).into_response(),
                _ if path.starts_with("intervals/") => totals.into_response(),
                _ => crate::DENIAL.into_response(),
            }
        }
    });
    let (reader, truth) = (reader(&first).follow().await, next.terms.fingerprint());
    let totals = reader.publication(Which::Interval(NOW), Duration::ZERO).await?;
    let mut history = no_history(&first);
    reader.only(gridsum_protocol::Operator(7)).grow(&mut history).await;
    reader.grow(&mut history).await;
    Ok((totals.signed.summary.committee == truth, history.committee_chain().newest().fingerprint() == truth))
}

#[tokio::test]
async fn a_rival_handover_that_comes_first_gives_way_to_the_one_that_three_operators_serve() {
    assert_eq!(read_beside_a_rival(Honest::AnswerAfter(Duration::from_millis(200))).await, Ok((true, true)));
}

#[tokio::test]
async fn two_liars_and_a_jam_cannot_pass_off_a_rival_handover() {
    let error = read_beside_a_rival(Honest::AreJammed).await.unwrap_err();
    assert!(!matches!(error, NoTotals::Unanswered(errors) if errors.is_wrong() || errors.is_absent()));
}

/// All seven are honest, and have rotated their keys.
async fn read_from_operators_who(handover_delay: Option<Duration>, which: Which) -> Result<(), NoTotals> {
    let stand_ins = StandIns::new().await;
    let old = stand_ins.committee("same", None);
    let new = stand_ins.committee("same", Some(&old));
    let answers = (hand_over(&old, &new).0, publish(&new));
    stand_ins.serve(move |_, _, path| {
        let (handover, totals) = answers.clone();
        async move {
            match (&*path, handover_delay) {
                ("epochs/1", Some(delay)) => sleep(delay).await,
                ("epochs/1", None) => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
                ("epochs/2", _) => return crate::DENIAL.into_response(),
                _ => return totals.into_response(),
            }
            handover.into_response()
        }
    });
    reader(&old).follow().await.publication(which, Duration::ZERO).await.map(drop)
}

#[tokio::test]
async fn honest_operators_who_take_six_seconds_over_a_handover_are_followed() {
    assert_eq!(read_from_operators_who(Some(Duration::from_secs(6)), Which::Latest).await, Ok(()));
}

#[tokio::test]
async fn totals_of_an_epoch_that_could_not_be_followed_are_stale_and_not_wrong() {
    for which in [Which::Latest, Which::Interval(NOW)] {
        assert_eq!(read_from_operators_who(None, which).await, Err(Stale::Epoch { epoch: 0 }.into()));
    }
}
