//! Readers whose committee file is of a later epoch than the totals that they ask for.

use crate::stand_ins::{NOW, StandIns, hand_over_in, of_no_meters, publish_in, reader};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use gridsum_client::reader::{NoTotals, Which};
use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use std::time::Duration;

/// Reads totals that the first committee has signed, with the second one's file. Five operators say that it was adopted
/// in one interval, and two liars in another. Only the last so many serve the totals.
async fn read(
    wanted: Interval,
    adopted: Interval,
    says_the_liar: Interval,
    servers: u8,
) -> Result<(), NoTotals> {
    let stand_ins = StandIns::new().await;
    let old = stand_ins.committee("same", None);
    let new = stand_ins.committee("same", Some(&old));
    let handovers = [adopted, says_the_liar].map(|interval| hand_over_in(interval, &old, &new).0);
    let (file, totals) = (
        serde_json::to_string(old.sign().unwrap().file()).unwrap(),
        publish_in(wanted, &old, of_no_meters()),
    );
    let total = serde_json::from_str::<Publication>(&totals).unwrap().total(0).unwrap();
    let total = serde_json::to_string(&total).unwrap();
    stand_ins.serve(move |_, operator, path| {
        std::future::ready(match &*path {
            "committee" => file.clone().into_response(),
            "epochs/1" => handovers[usize::from(operator >= 6)].clone().into_response(),
            "epochs/2" => crate::DENIAL.into_response(),
            _ if operator <= 7 - servers => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            _ if path.ends_with("/total") => total.clone().into_response(),
            _ => totals.clone().into_response(),
        })
    });
    reader(&new).follow().await.publication(Which::Interval(wanted), Duration::ZERO).await.map(drop)
}

#[tokio::test]
async fn the_file_of_a_committee_that_is_not_in_charge_yet_verifies_the_present_totals() {
    assert_eq!(read(NOW, NOW - 1, 3, 1).await, Ok(()));
}

#[tokio::test]
async fn a_retired_committees_totals_are_neither_believed_nor_called_wrong_whatever_two_liars_say() {
    let Err(NoTotals::Unanswered(errors)) = read(10, 3, NOW - 1, 2).await else {
        panic!("they were believed")
    };
    assert!(!errors.is_wrong() && !errors.is_absent(), "{errors}");
    assert!(errors.to_string().contains("before that of the committee file"), "{errors}");
}

/// Once five have new authorities or addresses, no older file reaches enough of them.
#[tokio::test]
async fn the_newest_file_reads_old_totals_that_three_of_its_operators_serve() {
    assert_eq!([read(10, 3, 3, 7).await, read(10, 3, NOW - 1, 3).await], [Ok(()), Ok(())]);
}

#[tokio::test]
async fn a_retired_committees_totals_for_a_later_interval_are_refused_whoever_serves_them() {
    assert!(read(NOW, 3, NOW - 1, 7).await.is_err());
}
