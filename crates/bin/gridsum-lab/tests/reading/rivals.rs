//! Other ways in which retired keys could get a handover of their own believed: in a history, and by a gateway.

use crate::stand_ins::{NOW, StandIns, hand_over_in, no_history, reader};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use gridsum_client::HandoverFollower;
use gridsum_client::access::Access;

use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::history::Adoption;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::wire;

/// Operators 6 and 7 serve `lie`, as does the committee named "rival". The others serve `truth`, if they can be reached.
fn serve(stand_ins: StandIns, truth: Option<(String, Adoption)>, lie: (String, Adoption)) {
    stand_ins.serve(move |committee, operator, path| {
        let is_liar = committee == "rival" || operator >= 6;
        let answers = if is_liar { Some(lie.clone()) } else { truth.clone() };
        async move {
            match (&*path, answers) {
                ("epochs/1", Some((handover, _))) => handover.into_response(),
                // So the liars' adoption is the first to be had, whoever is asked first.
                ("adoptions/0", Some((_, adoption))) if is_liar => {
                    wire::encode_versioned(&adoption).into_response()
                }
                ("adoptions/0", _) | (_, None) => StatusCode::SERVICE_UNAVAILABLE.into_response(),
                _ => crate::DENIAL.into_response(),
            }
        }
    });
}

async fn first_and_next(name: &str) -> (StandIns, Rehearsal, Rehearsal) {
    let stand_ins = StandIns::new().await;
    let first = stand_ins.committee("first", None);
    let next = stand_ins.committee(name, Some(&first));
    (stand_ins, first, next)
}

#[tokio::test]
async fn two_liars_and_a_jam_cannot_pass_off_a_history_that_ends_in_their_own_committee() {
    let (stand_ins, first, rival) = first_and_next("rival").await;
    serve(stand_ins, None, hand_over_in(3, &first, &rival));
    let history = reader(&first).follow().await.complete(no_history(&first)).await;
    assert!(history.is_err_and(|error| !error.errors.is_wrong()));
}

/// The office verifies totals by its history, so the retired keys would sign those for as long as they liked.
#[tokio::test]
async fn retired_keys_cannot_put_off_the_true_handover_in_a_history() {
    let (stand_ins, first, next) = first_and_next("next").await;
    serve(stand_ins, Some(hand_over_in(3, &first, &next)), hand_over_in(2 * NOW, &first, &next));
    for committee_file in [&next, &first] {
        let mut history = no_history(&first);
        reader(committee_file).follow().await.grow(&mut history).await;
        assert!(history.adoptions().is_empty());
    }
}

#[tokio::test]
async fn a_gateway_does_not_follow_a_handover_that_only_two_liars_serve() {
    let (stand_ins, first, rival) = first_and_next("rival").await;
    serve(stand_ins, None, hand_over_in(3, &first, &rival));
    let chain = CommitteeChain::new(first.sign().unwrap().into());
    let follower = HandoverFollower::new(chain, &Access::default()).unwrap();
    assert!(!follower.refresh().await);
}
