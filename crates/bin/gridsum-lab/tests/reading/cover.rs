//! Totals that five operators have signed, and must not have.

use crate::stand_ins::{NOW, StandIns, publish_these, reader};
use axum::response::IntoResponse;
use gridsum_client::reader::Which;
use gridsum_protocol::cover::Count;
use gridsum_protocol::totals::{Outcome, Statement};
use std::time::Duration;

async fn is_believed(counted: u64) -> bool {
    let stand_ins = StandIns::new().await;
    let (committee, count) = (stand_ins.committee("first", None), Count { counted, enrolled: 52 });
    let total =
        |name| Statement::new(name, Outcome::Published { wh: 420, blinding: [0; 32] }, count, Vec::new());
    let totals = publish_these(&committee, [Some("Harbour"), None].map(total).into());
    stand_ins.serve(move |_, _, _| std::future::ready(totals.clone().into_response()));
    reader(&committee).publication(Which::Interval(NOW), Duration::ZERO).await.is_ok()
}

#[tokio::test]
#[should_panic(expected = "known issue: cover-rule-unchecked")]
async fn a_signed_total_over_one_meter_is_refused() {
    assert!(is_believed(51).await);
    assert!(!is_believed(1).await, "known issue: cover-rule-unchecked");
}
