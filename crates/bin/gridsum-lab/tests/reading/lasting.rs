//! What one command has shown, a later one shows too. Operators begin to serve a new thing at different moments.

use crate::pace::history_of;
use crate::stand_ins::{StandIns, no_history, reader};
use crate::support::gridsum;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use gridsum_billing::file::Standing;
use gridsum_fixtures::process::expect;
use gridsum_protocol::billing::{Approval, OfficeSecret, SignedCalendar};
use gridsum_protocol::wire;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// The lengths of two histories in a row. One operator has the adoption before the others. It is the first that the
/// first reader asks, and the second cannot reach it.
async fn two_histories(others_lag: Duration) -> [Option<usize>; 2] {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    let (adoption, reader) = (history_of(&committee, 1).adoptions()[0].clone(), reader(&committee));
    let (early, began) = (reader.sources(0).next().unwrap().operator().0, Instant::now());
    let away = Arc::<AtomicU8>::default();
    let is_away = away.clone();
    stand_ins.serve(move |_, operator, path| {
        let has_it = path == "adoptions/0" && (operator == early || began.elapsed() > others_lag);
        std::future::ready(match has_it {
            _ if operator == is_away.load(Relaxed) => StatusCode::SERVICE_UNAVAILABLE.into_response(),
            true => wire::encode_versioned(&*adoption).into_response(),
            false => crate::DENIAL.into_response(),
        })
    });
    let length = async || Some(reader.complete(no_history(&committee)).await.ok()?.adoptions().len());
    let first = length().await;
    away.store(early, Relaxed);
    [first, length().await]
}

#[tokio::test]
async fn a_later_history_has_the_amendment_that_an_earlier_one_showed() {
    assert_eq!(two_histories(Duration::from_secs(2)).await, [Some(1), Some(1)]);
}

#[tokio::test]
async fn a_history_whose_last_amendment_too_few_serve_is_incomplete() {
    assert_eq!(two_histories(Duration::MAX).await, [None, Some(0)]);
}

#[tokio::test]
async fn proxies_that_have_lost_their_route_end_no_history() {
    let stand_ins = StandIns::new().await;
    let committee = stand_ins.committee("first", None);
    stand_ins.serve(|_, operator, _| {
        let page = if operator % 2 == 0 { "<h1>Not Found</h1>" } else { "" };
        std::future::ready((StatusCode::NOT_FOUND, page).into_response())
    });
    assert!(reader(&committee).complete(no_history(&committee)).await.is_err());
}

#[tokio::test]
async fn nor_does_a_strange_server_whose_404_has_a_detail() {
    // As FastAPI and Spring answer.
    for body in [
        r#"{"detail":"Not Found"}"#,
        r#"{"type":"about:blank","title":"Not Found","status":404,"detail":"No endpoint","instance":"/v1"}"#,
    ] {
        let stand_ins = StandIns::new().await;
        let committee = stand_ins.committee("first", None);
        stand_ins.serve(move |_, _, _| std::future::ready((StatusCode::NOT_FOUND, body).into_response()));
        assert!(reader(&committee).complete(no_history(&committee)).await.is_err(), "{body}");
    }
}

/// Three operators serve it, and answer first. Two of them may be liars who will deny it next time.
#[tokio::test]
async fn a_list_of_calendars_that_a_later_one_could_take_back_says_so() {
    let (stand_ins, folder) = (StandIns::new().await, tempfile::tempdir().unwrap());
    let mut rehearsal = stand_ins.committee("first", None);
    rehearsal.terms.schedule.first_close_ms -= rehearsal.terms.schedule.first_close_ms % 900_000;
    let (committee, file) = (rehearsal.sign().unwrap(), folder.path().join("calendar.toml"));
    let office = Standing::office_line(&OfficeSecret::new(rehearsal.utility.clone()).public());
    let days = "time_zone = 'UTC'\nfirst_day = 2099-01-05\nlast_day = 2099-01-11\nband = [{ name = 'all' }]";
    std::fs::write(&file, format!("{office}\n{days}")).unwrap();
    std::fs::write(folder.path().join("committee.toml"), committee.to_toml()).unwrap();
    let calendar = Standing::read(&file).unwrap().compile(0, &committee, None).unwrap().calendar;
    let approvals = rehearsal.operators.iter().map(|it| Approval::sign(&calendar, &it.signing)).collect();
    let signed = SignedCalendar { approvals, ..SignedCalendar::propose(calendar, &rehearsal.utility) };
    let (signed, has_just_served) = (wire::encode_versioned(&signed), Arc::<AtomicU8>::default());
    stand_ins.serve(move |_, operator, path| {
        // Each list asks for the first calendar, and then for the next.
        let is_first = || has_just_served.fetch_xor(1 << operator, Relaxed) & 1 << operator == 0;
        let answer = (path == "calendars" && operator <= 3 && is_first()).then(|| signed.clone());
        std::future::ready(answer.ok_or(crate::DENIAL).into_response())
    });
    let list = move || expect(0, gridsum("calendar list --committee committee.toml").current_dir(&folder));
    let said = tokio::task::spawn_blocking(list).await.unwrap();
    assert!(said.contains("2099") && said.contains("a later list may lack"), "{said}");
}
