//! Waiting for totals, and the event stream.

use crate::fixture::Fixture;
use axum::body::BodyDataStream;
use axum::http::Request;
use futures::StreamExt;
use std::pin::pin;

/// The intervals of the next few events.
async fn next(events: &mut BodyDataStream, count: usize) -> Vec<u64> {
    let interval = |event: Result<axum::body::Bytes, _>| {
        let event = String::from_utf8(event.unwrap().into()).unwrap();
        let (id, data) = event.strip_prefix("event: total\nid: ").unwrap().split_once("\ndata: ").unwrap();
        let row: serde_json::Value = serde_json::from_str(data).unwrap();
        assert_eq!(row["proof"]["signed"]["summary"]["interval"].to_string(), id);
        id.parse::<u64>().unwrap()
    };
    events.take(count).map(interval).collect().await
}

#[tokio::test]
async fn a_wait_ends_when_its_own_interval_is_published() {
    let (fixture, client) = Fixture::new([]);
    let mut waiting = pin!(client.json("/v1/intervals/4?wait_ms=30000"));
    assert!(futures::poll!(&mut waiting).is_pending());
    fixture.publish(5);
    assert!(futures::poll!(&mut waiting).is_pending());
    fixture.publish(4);
    assert_eq!(waiting.await["signed"]["summary"]["interval"], 4);
}

#[tokio::test]
async fn events_start_at_the_latest_and_skip_none_that_comes_late() {
    let (fixture, client) = Fixture::new(0..3);
    let mut events = client.get("/v1/events").await.into_body().into_data_stream();
    assert_eq!(next(&mut events, 1).await, [2]);
    fixture.publish(4);
    assert_eq!(next(&mut events, 1).await, [4]);
    fixture.publish(3);
    fixture.publish(5);
    assert_eq!(next(&mut events, 2).await, [3, 5]);
}

#[tokio::test]
async fn events_resume_after_the_last_one_received() {
    let (_, client) = Fixture::new(0..4);
    let request = Request::get("/v1/events?district=Empty").header("Last-Event-ID", "1");
    assert_eq!(next(&mut client.send(request).await.into_body().into_data_stream(), 2).await, [2, 3]);
}

#[tokio::test]
#[should_panic(expected = "known issue: events-skip-after-restart")]
async fn a_subscriber_that_resumes_gets_the_interval_that_a_later_one_had_overtaken() {
    let (fixture, client) = Fixture::new([0, 1, 3]);
    let after = async |id: u64| {
        let response = client.send(Request::get("/v1/events").header("Last-Event-ID", id)).await;
        next(&mut response.into_body().into_data_stream(), 1).await[0]
    };
    let first = after(1).await;
    [2, 4].into_iter().for_each(|interval| fixture.publish(interval));
    assert!([first, after(first).await].contains(&2), "known issue: events-skip-after-restart");
}
