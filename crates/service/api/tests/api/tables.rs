//! Totals by district and time.

use crate::fixture::{Client, Fixture, NOW, ROTTEN};
use gridsum_protocol::totals::SignedTotal;
use serde_json::{Value, json};

fn column(page: &Value, name: &str) -> Vec<Value> {
    page["totals"].as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

async fn intervals(client: &Client, query: &str) -> Vec<Value> {
    column(&client.json(&format!("/v1/totals?scope=system&{query}")).await, "interval")
}

#[tokio::test]
async fn default_is_everything_in_the_latest_interval() {
    let page = Fixture::new(0..3).1.json("/v1/totals").await;
    assert_eq!(column(&page, "net_wh"), [json!(null), json!(null), json!(-2), json!(-2)]);
    let system = json!({
        "interval": 2, "start_utc": "2027-01-01T00:30:00Z", "end_utc": "2027-01-01T00:45:00Z", "district": null,
        "net_wh": -2, "refusal": null, "counted_meters": 1200, "enrolled_meters": 6000,
        "estimate_wh": null, "estimate_margin_wh": null,
    });
    assert_eq!((&page["totals"][3], &page["next"]), (&system, &Value::Null));
}

#[tokio::test]
async fn a_range_holds_the_intervals_that_start_in_it() {
    let (_, client) = Fixture::new([0, 1, 2, 4, 5]);
    assert_eq!(intervals(&client, "from=2027-01-01T00:15:00Z&to=2027-01-01T01:15:00Z").await, [1, 2, 4]);
    assert_eq!(
        intervals(&client, "from=2027-01-01T00:15:00.000001Z&to=2027-01-01T01:15:00.001Z").await,
        [2, 4, 5]
    );
    assert_eq!(intervals(&client, "from=2027-01-01T02:00:00%2B01:00").await, [4, 5]);
    assert_eq!(
        intervals(&client, "from=0001-01-01T00:00:00Z&to=9999-01-01T00:00:00Z").await,
        [0, 1, 2, 4, 5]
    );
    assert_eq!(intervals(&client, "to=2027-01-01T00:45:00Z&last=2").await, [1, 2]);
    assert_eq!(intervals(&client, "last=4000000000").await, [0, 1, 2, 4, 5]);
    assert!(intervals(&client, "from=2028-01-01T00:00:00Z&to=2027-01-01T00:30:00Z").await.is_empty());
}

#[tokio::test]
async fn pages_join_without_gap_or_overlap_while_more_is_published() {
    let (fixture, client) = Fixture::new([0, 2999, 3000, 6000]);
    let first = "/v1/totals?district=N%C3%B6rd&last=10000";
    let link = client.get(first).await.headers()["link"].to_str().unwrap().to_owned();
    let (mut page, mut seen) = (client.json(first).await, Vec::new());
    assert_eq!(link, format!("<{}>; rel=\"next\"", page["next"].as_str().unwrap()));
    fixture.publish(6001);
    loop {
        seen.extend(column(&page, "interval"));
        let Some(next) = page["next"].as_str() else { break };
        page = client.json(next).await;
    }
    assert_eq!(seen, [0, 2999, 3000, 6000]);
}

#[tokio::test]
async fn csv_names_its_units_and_quotes_its_names() {
    let (fixture, client) = Fixture::new([]);
    let header = "interval,start_utc,end_utc,district,net_wh,refusal,counted_meters,enrolled_meters,\
        estimate_wh,estimate_margin_wh\n";
    assert_eq!(client.text("/v1/totals.csv").await, header);
    fixture.publish(1);
    let rows = [
        "\"A & \"\"B\"\", <C>\u{1}\",,too_few_meters,6,2000",
        "Empty,,too_few_meters,0,2000",
        "Nörd,-1,,1200,2000",
    ];
    let rows = rows.map(|row| format!("1,2027-01-01T00:15:00Z,2027-01-01T00:30:00Z,{row},,\n"));
    assert_eq!(client.text("/v1/totals.csv?scope=districts").await, header.to_owned() + &rows.concat());
}

#[tokio::test]
async fn a_worker_that_has_fallen_behind_gives_no_short_csv() {
    let (fixture, client) = Fixture::new(0..NOW - 1);
    let since = "/v1/totals.csv?scope=system&from=2027-01-01&tz=UTC";
    assert_eq!(client.get(since).await.status(), 404);
    assert_eq!(client.text(&format!("{since}&to=2027-01-02")).await.lines().count(), 1 + 96);
    assert_eq!(client.text(&format!("{since}&allow_gaps=true")).await.lines().count() as u64, NOW);
    fixture.publish(NOW - 1);
    assert_eq!(client.text(since).await.lines().count() as u64, 1 + NOW);
}

#[tokio::test]
async fn a_worker_that_has_fallen_behind_gives_no_older_rows_as_the_last_before_a_time() {
    let (fixture, client) = Fixture::new(0..NOW - 1);
    // Interval 200 starts at this time.
    let last = "/v1/totals.csv?scope=system&last=2&to=2027-01-03T02:00:00Z";
    assert_eq!(client.get(last).await.status(), 404);
    assert_eq!(client.text(&last.replace("T02:00", "T01:45")).await.lines().count(), 1 + 2);
    fixture.publish(NOW - 1);
    assert_eq!(client.text(last).await.lines().count(), 1 + 2);
}

#[tokio::test]
async fn where_gaps_are_left_out_no_older_rows_take_the_place_of_the_last_before_a_time() {
    let (fixture, client) = Fixture::new(0..NOW - 3);
    let rows = async |last: u64, to: &str| {
        let query = format!("scope=system&last={last}&to={to}");
        let json: serde_json::Value =
            serde_json::from_str(&client.text(&format!("/v1/totals?{query}")).await).unwrap();
        let csv = client.text(&format!("/v1/totals.csv?{query}&allow_gaps=true")).await;
        [json["totals"].as_array().unwrap().len(), csv.lines().count() - 1]
    };
    // Interval 200 starts at the first time. What is not due yet, as at the second, is no gap.
    let times = ["2027-01-03T02:00:00Z", "2030-01-01T00:00:00Z"];
    for to in times {
        assert_eq!((rows(2, to).await, rows(4, to).await), ([0; 2], [1; 2]), "{to}");
    }
    (NOW - 3..NOW).for_each(|interval| fixture.publish(interval));
    for to in times {
        assert_eq!(rows(2, to).await, [2; 2], "{to}");
    }
}

#[tokio::test]
async fn a_csv_that_fails_on_the_way_does_not_end_well() {
    let response = Fixture::new(ROTTEN - 3..ROTTEN + 3).1.get("/v1/totals.csv?last=6").await;
    assert!(axum::body::to_bytes(response.into_body(), usize::MAX).await.is_err());
}

#[tokio::test]
async fn a_day_has_a_total_only_if_it_is_whole() {
    // In Amsterdam the first day began before the committee, and the third is not over.
    let days = Fixture::new(0..NOW)
        .1
        .json("/v1/energy?district=N%C3%B6rd&from=2027-01-01&tz=Europe/Amsterdam")
        .await;
    let sum = |intervals: std::ops::Range<i64>| json!(-intervals.sum::<i64>());
    assert_eq!(column(&days, "period"), ["2027-01-01", "2027-01-02", "2027-01-03"]);
    assert_eq!(column(&days, "net_wh"), [json!(null), sum(92..188), json!(null)]);
    assert_eq!(column(&days, "partial_wh"), [sum(0..92), sum(92..188), sum(188..200)]);
    assert_eq!(column(&days, "coverage"), [0.575, 0.6, 0.075]);
}

#[tokio::test]
async fn coverage_tells_of_an_outage() {
    let coverage = Fixture::new([0]).1.json("/v1/intervals/latest/coverage").await;
    assert_eq!((&coverage["outage"], &coverage["silenced"][1]), (&json!(true), &json!("Empty")));
}

#[tokio::test]
async fn green_button_has_net_flow_and_no_reading_for_a_refusal() {
    let feed = Fixture::new(1..3).1.text("/v1/totals.xml?scope=districts&last=2").await;
    assert!(feed.contains("<flowDirection>4</flowDirection>"));
    assert!(feed.contains("<title>A &#38; &#34;B&#34;, &#60;C&#62;\u{fffd}</title>"));
    assert!(feed.contains("<duration>900</duration><start>1798763400</start></timePeriod><value>-2</value>"));
    assert_eq!((feed.matches("<UsagePoint ").count(), feed.matches("<IntervalReading>").count()), (3, 2));
}

#[tokio::test]
async fn green_button_marks_a_total_that_lacks_meters() {
    let client = Fixture::new([0]).1;
    assert_eq!(client.json("/v1/intervals/latest/coverage").await["outage"], true);
    let feed = client.text("/v1/totals.xml?scope=system").await;
    assert!(feed.contains("<IntervalReading><ReadingQuality><quality>10</quality>"), "{feed}");
}

#[tokio::test]
async fn signed_rows_verify() {
    let (fixture, client) = Fixture::new(0..3);
    for (query, district) in [("", None), ("&district=Empty", Some("Empty"))] {
        let proofs = column(&client.json(&format!("/v1/signed-totals?last=3{query}")).await, "proof");
        assert_eq!(proofs.len(), 3);
        for proof in proofs {
            let total: SignedTotal = serde_json::from_value(proof).unwrap();
            total.verify(&fixture.committee).unwrap();
            assert_eq!(total.statement.district.as_deref(), district);
        }
    }
}

/// A party may hold 256 KiB here, and loses its connection at 384. The longer table alone would fit.
#[tokio::test]
async fn a_request_for_energy_is_charged_for_its_running_sums() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    for (districts, displaced) in [(100, 0), (1800, 1)] {
        let (fixture, client) = Fixture::new([]);
        fixture.publish_with_more_districts(0, districts);
        let limits =
            gridsum_http::Limits { read_memory_mib: std::num::NonZeroU32::MIN, ..Default::default() };
        let settings = gridsum_http::Settings { limits, ..Default::default() };
        let server = gridsum_http::Server::bind(([127, 0, 0, 1], 0).into(), settings).unwrap();
        let (address, counts) = (server.url().unwrap().replace("http://", ""), server.counts());
        tokio::spawn(server.serve(client.0, std::future::pending()));
        let (mut socket, mut response) = (tokio::net::TcpStream::connect(address).await.unwrap(), Vec::new());
        let request = "GET /v1/energy.csv?tz=UTC&from=2027-01-01&allow_gaps=true HTTP/1.0\r\n\r\n";
        socket.write_all(request.as_bytes()).await.unwrap();
        let _ = socket.read_to_end(&mut response).await;
        assert_eq!(counts.refusals(gridsum_http::Refusal::Displaced), displaced);
        assert!(displaced > 0 || String::from_utf8_lossy(&response).contains("Z0099"));
    }
}
