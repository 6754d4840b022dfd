//! Waiting for totals, and the event stream.

use crate::fixture::Fixture;
use axum::body::BodyDataStream;
use axum::http::Request;
use futures::StreamExt;
use std::pin::pin;

/// The text of the next id, and whether an event came with it.
async fn next_id(events: &mut BodyDataStream) -> (String, bool) {
    let event = String::from_utf8(events.next().await.unwrap().unwrap().into()).unwrap();
    if let Some(id) = event.strip_prefix("id: ") {
        return (id.trim_end().into(), false);
    }
    let (id, data) = event.strip_prefix("event: total\nid: ").unwrap().split_once("\ndata: ").unwrap();
    let row: serde_json::Value = serde_json::from_str(data).unwrap();
    assert_eq!(row["proof"]["signed"]["summary"]["interval"], id.parse::<u64>().unwrap());
    (id.into(), true)
}

/// The ids of the next few events. Only one that overtakes others has leading zeros.
async fn next(events: &mut BodyDataStream, count: usize) -> Vec<String> {
    let mut intervals = Vec::new();
    while intervals.len() < count {
        let (id, is_event) = next_id(events).await;
        intervals.extend(is_event.then_some(id));
    }
    intervals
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
    assert_eq!(next(&mut events, 1).await, ["2"]);
    fixture.publish(4);
    assert_eq!(next(&mut events, 1).await, ["04"]);
    fixture.publish(3);
    fixture.publish(5);
    assert_eq!(next(&mut events, 2).await, ["3", "5"]);
}

#[tokio::test]
async fn events_resume_after_the_last_one_received() {
    let (_, client) = Fixture::new(0..4);
    let request = Request::get("/v1/events?district=Empty").header("Last-Event-ID", "1");
    assert_eq!(next(&mut client.send(request).await.into_body().into_data_stream(), 2).await, ["2", "3"]);
}

#[tokio::test]
async fn a_subscriber_that_resumes_gets_the_interval_that_a_later_one_had_overtaken() {
    let (fixture, client) = Fixture::new([0, 1, 3]);
    let after = async |id: u64| {
        client
            .send(Request::get("/v1/events").header("Last-Event-ID", id))
            .await
            .into_body()
            .into_data_stream()
    };
    let mut events = after(1).await;
    assert_eq!(next_id(&mut events).await, ("03".into(), true));
    [2, 4].into_iter().for_each(|interval| fixture.publish(interval));
    assert_eq!(next_id(&mut events).await, ("1".into(), false));
    assert_eq!(next(&mut after(1).await, 3).await, ["2", "3", "4"]);
    for (id, is_event) in [("2", true), ("3", false), ("4", true)] {
        assert_eq!(next_id(&mut events).await, (id.into(), is_event));
    }
}

/// It sends back the text of its last event's id, as the standard says.
#[tokio::test]
async fn so_does_one_that_leaves_right_after_the_later_one() {
    let (fixture, client) = Fixture::new([0, 1, 4]);
    let after = async |id: &str| {
        client
            .send(Request::get("/v1/events").header("Last-Event-ID", id))
            .await
            .into_body()
            .into_data_stream()
    };
    let event = String::from_utf8(after("1").await.next().await.unwrap().unwrap().into()).unwrap();
    let id = event.lines().find_map(|line| line.strip_prefix("id: ")).unwrap();
    assert_eq!(id, "004");
    assert_eq!(client.json(&format!("/v1/intervals/{id}")).await["signed"]["summary"]["interval"], 4);
    [2, 3, 5, 6, 7].into_iter().for_each(|interval| fixture.publish(interval));
    assert_eq!(next(&mut after(id).await, 3).await, ["2", "3", "4"]);
    assert!(after("4").await.next().await.unwrap().unwrap().starts_with(b"event: total\nid: 5\n"));
}

#[tokio::test]
async fn a_node_that_catches_up_sends_its_events_in_order() {
    let (fixture, client) = Fixture::new([0, 1, 3]);
    fixture.is_catching_up.store(true, std::sync::atomic::Ordering::Relaxed);
    let request = Request::get("/v1/events").header("Last-Event-ID", 1);
    let mut events = client.send(request).await.into_body().into_data_stream();
    fixture.publish(2);
    assert_eq!(next(&mut events, 2).await, ["2", "3"]);
}
