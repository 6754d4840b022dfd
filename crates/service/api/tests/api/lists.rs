//! Inclusion lists and proofs.

use crate::fixture::{Fixture, SLICE, bytes};
use gridsum_api::Archive;
use gridsum_protocol::list::{Listed, Page};
use gridsum_protocol::totals::SignedTotal;
use serde_json::from_value;

#[tokio::test]
async fn pages_verify_and_make_the_whole_list() {
    let (fixture, client) = Fixture::new([0]);
    let part = fixture.publication(0).unwrap().statements[2].list[usize::from(SLICE)];
    let mut entries = Vec::new();
    for index in 0..part.pages() {
        let page: Page =
            from_value(client.json(&format!("/v1/intervals/0/list?district=N%C3%B6rd&page={index}")).await)
                .unwrap();
        assert!(part.holds(&page));
        entries.extend(page.entries);
    }
    assert_eq!(entries, fixture.lists[2]);
}

#[tokio::test]
async fn every_listed_meter_has_a_proof_and_keeps_all_its_digits() {
    let (fixture, client) = Fixture::new([0]);
    for (district, position) in [(0, 0), (0, 2), (2, 0), (2, 255), (2, 256), (2, 599)] {
        let listed = fixture.lists[district][position];
        let proof = client.json(&format!("/v1/intervals/latest/meters/{}", listed.meter)).await;
        assert_eq!(proof["page"]["entries"][position % 256]["meter"], listed.meter.to_string());
        let total: SignedTotal = from_value(proof["total"].clone()).unwrap();
        total.verify(&fixture.committee).unwrap();
        assert!(total.statement.list[usize::from(SLICE)].holds(&from_value(proof["page"].clone()).unwrap()));
        assert_eq!(from_value::<Listed>(proof).unwrap(), listed);
    }
}

#[tokio::test]
async fn downloads_are_whole() {
    let (fixture, client) = Fixture::new([0]);
    let entries = gridsum_protocol::wire::encode_each(fixture.lists.iter().flatten());
    assert_eq!(bytes(client.get("/v1/intervals/0/entries").await).await, entries);
    assert_eq!(bytes(client.get("/v1/intervals/0/stubs").await).await, vec![7; 1_000_000]);
}

#[tokio::test]
async fn stalled_downloads_hold_no_place() {
    let (_, client) = Fixture::new([0]);
    let mut stalled = Vec::new();
    for _ in 0..2000 {
        let mut body = client.get("/v1/intervals/0/stubs").await.into_body().into_data_stream();
        futures::StreamExt::next(&mut body).await.unwrap().unwrap();
        stalled.push(body);
    }
    client.json("/v1/totals").await;
    assert_eq!(bytes(client.get("/v1/intervals/0/stubs").await).await, vec![7; 1_000_000]);
}

#[tokio::test]
async fn a_download_that_stops_early_ends_in_an_error() {
    let (_, client) = Fixture::new([crate::fixture::PRUNED + 1]);
    let response = client.get("/v1/intervals/latest/stubs").await;
    assert_eq!(response.status(), 200);
    assert!(axum::body::to_bytes(response.into_body(), usize::MAX).await.is_err());
}
