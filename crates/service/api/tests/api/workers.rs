//! What changes with several workers, and with very many districts.

use crate::fixture::{Fixture, SLICE, bytes};
use axum::http::Request;
use gridsum_api::Archive;
use gridsum_protocol::excerpt::Excerpt;
use gridsum_protocol::list::Page;
use gridsum_protocol::totals::{SUMMARY_MEDIA_TYPE, SignedTotal};
use gridsum_protocol::wire;
use serde_json::from_value;
use std::sync::atomic::Ordering;

/// These are the steps that journal/reading-api.md gives for any number of workers.
#[tokio::test]
async fn a_meters_page_leads_to_its_slices_part_in_the_systems_statement() {
    let (fixture, client) = Fixture::new([]);
    fixture.are_lists_under_system.store(true, Ordering::Relaxed);
    fixture.publish(0);
    for listed in [fixture.lists[0][0], fixture.lists[2][0], fixture.lists[2][599]] {
        let proof = client.json(&format!("/v1/intervals/0/meters/{}", listed.meter)).await;
        let total: SignedTotal = from_value(proof["total"].clone()).unwrap();
        let page: Page = from_value(proof["page"].clone()).unwrap();
        total.verify(&fixture.committee).unwrap();
        assert!(total.statement.list[usize::from(SLICE)].holds(&page) && page.entries.contains(&listed));
    }
    let mut counts = from_value(client.json("/v1/intervals/0/counts").await).unwrap();
    let whole = fixture.publication(0).unwrap().slice_part(SLICE).unwrap();
    assert!(whole.holds_counts(&counts) && counts.counts == [3, 0, 600]);
    counts.counts.swap(0, 1);
    assert!(!whole.holds_counts(&counts));
}

#[tokio::test]
async fn a_worker_sends_readers_of_old_totals_to_its_lead_but_not_readers_of_its_own_list() {
    let (fixture, client) = Fixture::new(0..4);
    fixture.totals_floor.store(2, Ordering::Relaxed);
    let tables =
        ["totals?last=3", "totals.csv?last=3", "energy?tz=UTC", "signed-totals?last=3&district=Empty"];
    let signed = [
        "intervals/1",
        "intervals/1/total",
        "publications?first=1&last=3",
        "excerpts?district=Empty&first=1&last=3",
    ];
    for path in tables.into_iter().chain(signed) {
        let response = client.get(&format!("/v1/{path}")).await;
        assert_eq!(response.status(), 307, "{path}");
        assert_eq!(response.headers()["location"], format!("https://lead.example/v1/{path}"));
    }
    for (path, status) in [("intervals/1/entries", 410), ("intervals/1/stubs", 410), ("totals?last=2", 200)] {
        assert_eq!(client.get(&format!("/v1/{path}")).await.status(), status, "{path}");
    }
}

#[tokio::test]
async fn only_long_totals_are_summarised_and_only_for_a_reader_that_accepts_it() {
    let (fixture, client) = Fixture::new([0]);
    fixture.publish_with_more_districts(1, 1100);
    for (interval, accept, given) in [
        (0, SUMMARY_MEDIA_TYPE, "application/json"),
        (1, "*/*", "application/json"),
        (1, SUMMARY_MEDIA_TYPE, SUMMARY_MEDIA_TYPE),
    ] {
        let request = Request::get(format!("/v1/intervals/{interval}")).header("accept", accept);
        assert_eq!(client.send(request).await.headers()["content-type"], given);
    }
}

#[tokio::test]
async fn excerpts_show_when_a_district_began_and_leave_out_what_the_worker_lacks() {
    let (fixture, client) = Fixture::new(0..40);
    fixture.publish_with_more_districts(41, 3);
    let body = bytes(client.get("/v1/excerpts?district=Z0001&first=0&last=99").await).await;
    let (mut rest, mut found) = (wire::after_version(&body).unwrap(), Vec::new());
    while !rest.is_empty() {
        let (signed, total) =
            wire::take::<Excerpt>(&mut rest).unwrap().verify(&fixture.committee, "Z0001").unwrap();
        found.push((signed.summary.interval, total.and_then(|it| it.wh())));
    }
    assert_eq!(found, Vec::from_iter((0..40).map(|interval| (interval, None)).chain([(41, Some(-41))])));
}
