//! Inclusion lists and proofs.

use crate::shelf::{SLICE, Shelf, bytes};
use gridsum_api::Archive;
use gridsum_protocol::list::{Listed, Page};
use gridsum_protocol::totals::SignedTotal;
use serde_json::from_value;

#[tokio::test]
async fn pages_verify_and_make_the_whole_list() {
    let (shelf, client) = Shelf::new([0]);
    let part = shelf.publication(0).unwrap().statements[2].list[usize::from(SLICE)];
    let mut entries = Vec::new();
    for index in 0..part.pages() {
        let page: Page =
            from_value(client.json(&format!("/v1/intervals/0/list?district=N%C3%B6rd&page={index}")).await)
                .unwrap();
        assert!(part.holds(&page));
        entries.extend(page.entries);
    }
    assert_eq!(entries, shelf.lists[2]);
}

#[tokio::test]
async fn every_listed_meter_has_a_proof_and_keeps_all_its_digits() {
    let (shelf, client) = Shelf::new([0]);
    for (district, position) in [(0, 0), (0, 2), (2, 0), (2, 255), (2, 256), (2, 599)] {
        let listed = shelf.lists[district][position];
        let proof = client.json(&format!("/v1/intervals/latest/meters/{}", listed.meter)).await;
        assert_eq!(proof["page"]["entries"][position % 256]["meter"], listed.meter.to_string());
        let total: SignedTotal = from_value(proof["total"].clone()).unwrap();
        total.verify(&shelf.committee).unwrap();
        assert!(total.statement.list[usize::from(SLICE)].holds(&from_value(proof["page"].clone()).unwrap()));
        assert_eq!(from_value::<Listed>(proof).unwrap(), listed);
    }
}

#[tokio::test]
async fn downloads_are_whole() {
    let (shelf, client) = Shelf::new([0]);
    let entries = gridsum_protocol::wire::encode_each(shelf.lists.iter().flatten());
    assert_eq!(bytes(client.get("/v1/intervals/0/entries").await).await, entries);
    assert_eq!(bytes(client.get("/v1/intervals/0/stubs").await).await, vec![7; 1_000_000]);
}

#[tokio::test(start_paused = true)]
async fn stalled_downloads_block_no_other_reader_and_end_in_an_error() {
    let (_, client) = Shelf::new([0]);
    let mut stalled = futures::future::join_all((0..17).map(|_| client.get("/v1/intervals/0/stubs"))).await;
    assert_eq!(stalled.pop().unwrap().status(), 503);
    client.json("/v1/totals").await;

    tokio::time::sleep(std::time::Duration::from_secs(31)).await;
    assert_eq!(client.get("/v1/intervals/0/stubs").await.status(), 200);
    assert!(axum::body::to_bytes(stalled.remove(0).into_body(), usize::MAX).await.is_err());
}
