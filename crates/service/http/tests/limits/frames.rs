//! What HTTP/2 lets a caller make a server keep, beside its requests.

use crate::Stage;
use crate::raw::Link;
use axum::Router;
use axum::routing::get;
use gridsum_http::{Refusal, TokenHash};

/// One party may hold 4 MiB, and loses a connection at 6.
fn stage() -> Stage {
    let client = format!("[access.clients.north]\ntoken_sha256 = \"{}\"", TokenHash::of(b"north"));
    Stage::with(&format!("[limits]\nread_memory_mib = 16\n{client}"), Router::new().route("/", get("hello")))
}

#[tokio::test]
async fn trailers_end_a_connection() {
    let stage = stage();
    assert!(!Link::open(stage.connect().await).await.survives_trailers().await);
}

#[tokio::test]
async fn headers_in_several_frames_end_a_connection() {
    let stage = stage();
    assert!(!Link::open(stage.connect().await).await.survives_split_headers().await);
}

#[tokio::test]
async fn half_a_push_promise_never_reaches_the_library() {
    let stage = stage();
    Link::open(stage.connect().await).await.send_half_a_promise().await;
    assert_eq!(stage.counts.refusals(Refusal::Frames), 1);
}

#[tokio::test]
async fn endless_settings_end_a_connection() {
    let stage = stage();
    assert!(!Link::open(stage.connect().await).await.survives_endless_settings().await);
}

#[tokio::test]
async fn tables_that_requests_have_grown_stay_charged_to_their_caller() {
    let (stage, mut links) = (stage(), Vec::new());
    for _ in 0..20 {
        links.push(Link::open(stage.connect().await).await);
    }
    let mut survivors = 0;
    for link in &mut links {
        survivors += usize::from(link.survives_a_peak_of(400).await);
    }
    assert!((1..12).contains(&survivors) && stage.counts.refusals(Refusal::Displaced) > 0, "{survivors}");
}

#[tokio::test]
async fn buffers_that_the_table_of_headers_keeps_are_charged_to_their_caller() {
    let (stage, mut links) = (stage(), Vec::new());
    for _ in 0..4 {
        links.push(Link::open(stage.connect().await).await);
    }
    let mut survivors = 0;
    for link in &mut links {
        survivors += usize::from(link.survives_scattered_hosts().await);
    }
    assert!((1..4).contains(&survivors) && stage.counts.refusals(Refusal::Displaced) > 0, "{survivors}");
}
