//! Totals that five operators have signed, and must not have.

use crate::stand_ins::{NOW, StandIns, publish_these, reader};
use axum::response::IntoResponse;
use gridsum_client::reader::Which;
use gridsum_protocol::cover::Count;
use gridsum_protocol::totals::{Outcome, Refusal, Statement};
use std::time::Duration;

const OPENED: Outcome = Outcome::Published { wh: 420, blinding: [0; 32] };
const TOO_FEW: Outcome = Outcome::Refused { reason: Refusal::TooFewMeters };
const DISOWNED: Outcome = Outcome::Refused { reason: Refusal::Disowned };

/// Each is an outcome, and how many of 52 meters it counts. An audit gets them whatever they say.
async fn is_believed(district: (Outcome, u64), system: (Outcome, u64)) -> bool {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    let total = |(name, (outcome, counted))| {
        Statement::new(name, outcome, Count { counted, enrolled: 52 }, Vec::new())
    };
    let totals = publish_these(&committee, [(Some("Harbour"), district), (None, system)].map(total).into());
    stand_ins.serve(move |_, _, _| std::future::ready(totals.clone().into_response()));
    reader(&committee).for_audit().publication(Which::Interval(NOW), Duration::ZERO).await.unwrap();
    reader(&committee).publication(Which::Interval(NOW), Duration::ZERO).await.is_ok()
}

#[tokio::test]
async fn a_signed_total_over_one_meter_is_refused() {
    assert!(is_believed((OPENED, 51), (OPENED, 51)).await);
    assert!(!is_believed((OPENED, 1), (OPENED, 1)).await);
}

#[tokio::test]
async fn the_systems_statement_must_follow_from_the_districts() {
    assert!(is_believed((TOO_FEW, 49), (TOO_FEW, 0)).await);
    for (district, system) in [
        ((TOO_FEW, 49), (OPENED, 49)),
        ((TOO_FEW, 49), (OPENED, 50)),
        ((DISOWNED, 51), (OPENED, 51)),
        ((OPENED, 51), (OPENED, 50)),
        ((OPENED, 51), (TOO_FEW, 0)),
        ((OPENED, 53), (OPENED, 53)),
    ] {
        assert!(!is_believed(district, system).await, "{district:?} {system:?}");
    }
}
