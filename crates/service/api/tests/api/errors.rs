//! Every error is a problem document that says what is wrong.

use crate::fixture::{Fixture, PRUNED, SLICE, bytes};
use axum::http::Request;
use axum::response::Response;

async fn assert_problem(response: Response, status: u16, detail: &str) {
    assert_eq!(response.headers()["content-type"], "application/problem+json", "{detail}");
    let given = response.status().as_u16();
    let problem: serde_json::Value = serde_json::from_slice(&bytes(response).await).unwrap();
    assert!(problem["detail"].as_str().unwrap().contains(detail), "{problem}");
    assert_eq!((given, &problem["status"]), (status, &status.into()), "{problem}");
}

#[tokio::test]
async fn each_bad_request_is_explained() {
    let (fixture, client) = Fixture::new([0, PRUNED, PRUNED + 1]);
    let meter =
        |here: bool| (0..).find(|&meter| (fixture.committee.slice_of(meter) == SLICE) == here).unwrap();
    let cases = [
        ("/v2/totals", 404, "/openapi.json"),
        ("/v1/totals?distict=Empty", 400, "unknown field `distict`"),
        ("/v1/totals?district=Nowhere", 404, "no district \"Nowhere\""),
        ("/v1/totals?district=Empty&scope=system", 400, "not for both"),
        ("/v1/totals.csv?from=yesterday", 400, "from: "),
        ("/v1/totals.csv?district=Empty&district=nord", 404, "is it \"Nörd\"?"),
        ("/v1/totals.csv?from=2027-01-01", 400, "add tz="),
        ("/v1/totals.csv?from=2027-01-01&to=2027-01-01&tz=UTC", 400, "the day after"),
        ("/v1/totals.csv?from=2027-01-01&tz=UTC", 404, "lacks interval 1,"),
        ("/v1/totals.csv?per=day&tz=UTC", 400, "/v1/energy"),
        ("/v1/energy", 400, "add tz="),
        ("/v1/energy?tz=Amsterdam", 400, "no zone's name"),
        ("/v1/energy?tz=UTC&per=week", 400, "per: "),
        ("/v1/intervals/0/meters/E0043007052870318", 404, "meter E0043007052870318 is"),
        ("/v1/totals.xml?last=0", 400, "last: "),
        ("/v1/signed-totals?scope=districts", 400, "name one district"),
        ("/v1/events?district=Nowhere", 404, "no district"),
        ("/v1/intervals/soon", 400, "or `latest`"),
        ("/v1/intervals/%FF", 400, "UTF-8"),
        ("/v1/intervals/7?wait_ms=1", 404, "interval 7 is not published"),
        ("/v1/intervals/0?wait_ms=30001", 400, "at most 30000"),
        ("/v1/intervals/0/total?district=Nowhere", 404, "no district"),
        ("/v1/intervals/0/list", 400, "missing field `district`"),
        ("/v1/intervals/0/list?district=Empty", 404, "has 0 pages"),
        ("/v1/intervals/0/meters/18446744073709551616", 400, "18446744073709551616"),
        (&format!("/v1/intervals/0/meters/{}", meter(true)), 404, "on no list"),
        (&format!("/v1/intervals/0/meters/{}", meter(false)), 404, "worker 0"),
        (&format!("/v1/intervals/{PRUNED}/entries"), 410, "no longer keeps"),
        ("/v1/intervals/latest/entries", 500, "cannot read its data; ask another operator"),
        ("/v1/rosters/abcd", 400, "length"),
    ];
    for (path, status, detail) in cases {
        assert_problem(client.get(path).await, status, detail).await;
    }
}

#[tokio::test]
async fn wrong_method_names_the_right_ones() {
    let response = Fixture::new([]).1.send(Request::delete("/v1/totals")).await;
    assert_eq!(response.headers()["allow"], "GET,HEAD");
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    assert_problem(response, 405, "/openapi.json").await;
}

#[tokio::test]
async fn the_document_defines_every_schema_that_it_names() {
    let document = Fixture::new([]).1.json("/openapi.json").await;
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name}");
    }
}
