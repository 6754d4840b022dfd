//! The uploader against operators that are honest, broken or lying.
#![allow(clippy::unwrap_used)]

mod load;
mod stage;
mod stalls;

use futures::future::join_all;
use gridsum_client::access::Access;
use gridsum_client::uploader::Batching;
use gridsum_client::{Delivery, SendOptions, Uploader, UploaderConfig, now_ms};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::committee::authority_hash;
use gridsum_protocol::upload::UPLOAD_S_MAX;
use gridsum_protocol::{MeterId, OperatorSet, wire};
use stage::{ACKS, Role, Stage, report};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Tests run on one thread, so no batch leaves before all of these are in it.
async fn deliver(uploader: &Uploader, meters: Range<MeterId>, options: SendOptions) -> Vec<Delivery> {
    join_all(meters.map(|meter| uploader.deliver(report(meter), options))).await
}

async fn outcome(roles: [Role; 7]) -> Delivery {
    let stage = Stage::new(roles, 1).await;
    let delivery = stage.uploader(UploaderConfig::default()).deliver(report(1), SendOptions::default()).await;
    assert_eq!(delivery.receipt().map(|receipt| receipt.verify(&stage.committee).unwrap()), delivery.outcome);
    delivery
}

#[tokio::test]
async fn an_unusable_url_or_token_costs_only_the_way_to_its_operator() {
    let stage = Stage::new([Role::Garbled, ACKS, ACKS, ACKS, ACKS, ACKS, ACKS], 1).await;
    let tokens =
        std::collections::BTreeMap::from([(stage.committee.terms().members[1].key, "two\nlines".to_owned())])
            .into();
    let uploader = stage.uploader(UploaderConfig { tokens, ..UploaderConfig::default() });
    let mut results = Vec::new();
    uploader.vet(0, 0, &[report(1)], |_, result| results.push(result)).await;
    assert_eq!(results, [Ok(())]);
    assert_eq!(uploader.deliver(report(1), SendOptions::default()).await.outcome, Some(Verdict::Saved));
    uploader.idle().await;
    let troubles = Vec::from_iter(uploader.troubles().iter().map(|(it, why)| format!("{it}: {why}")));
    assert!(troubles[0].starts_with("1: ") && troubles[0].contains("is not a URL"), "{troubles:?}");
    assert_eq!(troubles[1..], ["2: the token may hold only printable characters"]);
}

#[tokio::test]
async fn all_operators_get_the_same_upload_and_each_report_a_small_receipt() {
    let stage = Stage::new([ACKS; 7], 1).await;
    let uploader = stage.uploader(UploaderConfig::default());
    for (meter, delivery) in (0..).zip(deliver(&uploader, 0..100, SendOptions::default()).await) {
        let receipt = delivery.receipt().unwrap();
        assert_eq!(receipt.verify(&stage.committee), Ok(Verdict::Saved));
        assert_eq!((receipt.meter, receipt.report), (meter, report(meter).id()));
        assert_eq!(delivery.ackers().len(), 5, "no more signatures are verified than it takes");
        assert!(wire::encode_versioned(&receipt).len() <= 433);
    }
    uploader.idle().await;
    assert_eq!(stage.seen_by(1).len(), 1);
    assert!((2..=7).all(|operator| stage.seen_by(operator) == stage.seen_by(1)));
    assert_eq!(
        gridsum_protocol::upload::Upload::encode(
            0,
            false,
            [(&report(0).report()[..], Default::default())].into_iter()
        )
        .len(),
        364
    );
    assert!(
        uploader.traffic().sent > 700 * report(0).report().len() as u64 && uploader.traffic().received > 0
    );
}

#[tokio::test]
async fn in_batches_of_one_each_report_is_a_request() {
    let stage = Stage::new([ACKS; 7], 1).await;
    let batching = Batching { reports_max: 1, ..Batching::default() };
    let uploader = stage.uploader(UploaderConfig { batching, ..UploaderConfig::default() });
    let deliveries = deliver(&uploader, 0..600, SendOptions::default()).await;
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
    uploader.idle().await;
    assert!((1..=7).all(|operator| stage.seen_by(operator).len() == 600));
}

#[tokio::test]
async fn batches_split_by_size_slice_and_lateness() {
    let stage = Stage::new([ACKS; 7], 2).await;
    let batching = Batching { reports_max: 40, ..Batching::default() };
    let uploader = stage.uploader(UploaderConfig { batching, ..UploaderConfig::default() });
    let cutoff = stage.committee.schedule().cutoff(0);
    let send = |meter| uploader.deliver(report(meter), SendOptions::default().first_sent(cutoff + meter % 2));
    join_all((0..400).map(send)).await;
    uploader.idle().await;
    for seen in stage.seen_by(1) {
        assert!(seen.meters.len() <= 40);
        for meter in seen.meters {
            assert_eq!((seen.slice, seen.late), (stage.committee.slice_of(meter), meter % 2 == 1));
        }
    }
}

/// Sends one report when the first operator's clock is so far past the cutoff, and another once 50 ms have passed.
/// Returns whether that operator saw each marked as late.
async fn marks(stage: &Stage, past_cutoff_ms: Option<i64>, options: SendOptions) -> Vec<bool> {
    let (uploader, cutoff) =
        (stage.uploader(UploaderConfig::default()), stage.committee.schedule().cutoff(0));
    *stage.actors[0].time.lock() = past_cutoff_ms.map(|past| cutoff.saturating_add_signed(past));
    for meter in 0..2 {
        uploader.deliver(report(meter), options).await;
        uploader.idle().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    stage.seen_by(1).iter().map(|seen| seen.late).collect()
}

/// Every verdict is needed, so the first operator's response is always read.
const JUST_FIVE: [Role; 7] = [ACKS, ACKS, ACKS, ACKS, ACKS, Role::Dead, Role::Dead];

#[tokio::test]
async fn a_gateway_whose_clock_is_behind_or_ahead_marks_an_upload_by_the_operators_clock() {
    let behind = Stage::new(JUST_FIVE, 1).await;
    assert_eq!(marks(&behind, Some(-10), SendOptions::default()).await, [false, true]);
    let ahead = Stage::closed_at(now_ms() - 7_200_000, None, JUST_FIVE, 1).await;
    assert_eq!(marks(&ahead, Some(-1_800_000), SendOptions::default()).await, [true, false]);
}

#[tokio::test]
async fn what_is_sent_again_after_the_cutoff_is_marked_until_the_operator_has_run_since() {
    for (past_cutoff_ms, marked) in [(None, [true, true]), (Some(1), [true, false])] {
        let stage = Stage::closed_at(now_ms() - 7_200_000, None, JUST_FIVE, 1).await;
        let on_time = SendOptions::default().first_sent(stage.committee.schedule().cutoff(0));
        assert_eq!(marks(&stage, past_cutoff_ms, on_time).await, marked);
    }
}

#[tokio::test]
async fn two_faulty_operators_of_any_kind_do_not_stop_the_rest() {
    use Role::*;
    let lies = [Says(Verdict::Late), Notes(Notice::UnknownMeter), Notes(Notice::WrongWorker(9))];
    for faulty in [Dead, Paused, Stonewalls, Junk, Forges, Babbles].into_iter().chain(lies) {
        let delivery = outcome([faulty, faulty, ACKS, ACKS, ACKS, ACKS, ACKS]).await;
        assert_eq!(delivery.outcome, Some(Verdict::Saved), "{faulty:?}");
    }
}

#[tokio::test]
async fn forged_and_repeated_acks_do_not_make_five() {
    let stage =
        Stage::new([Role::Forges, Role::Forges, Role::Junk, Role::Babbles, ACKS, ACKS, ACKS], 1).await;
    let uploader = stage.uploader(UploaderConfig::default());
    let delivery = uploader.deliver(report(1), SendOptions { once: true, ..SendOptions::default() }).await;
    assert_eq!((delivery.outcome, delivery.ackers()), (None, OperatorSet(0b111_1000)));
    assert_eq!(uploader.troubles().len(), 4);
}

#[tokio::test]
async fn three_rejections_are_final() {
    let late = Role::Says(Verdict::Late);
    let delivery = outcome([late, late, late, ACKS, ACKS, Role::Paused, Role::Dead]).await;
    assert_eq!(delivery.outcome, Some(Verdict::Late));
}

#[tokio::test]
async fn three_refusals_end_it_with_no_outcome() {
    let (refuses, busy) = (Role::Notes(Notice::BadSignature), Role::Notes(Notice::Busy));
    let delivery = outcome([refuses, refuses, refuses, busy, busy, Role::Paused, Role::Dead]).await;
    assert_eq!((delivery.outcome, delivery.notices.main_refusal()), (None, Some(Notice::BadSignature)));
}

#[tokio::test]
async fn a_retry_carries_only_the_groups_that_wait_and_the_receipt_stays_small() {
    let stage = Stage::new([Role::Hesitates(40), ACKS, ACKS, ACKS, ACKS, Role::Dead, Role::Dead], 1).await;
    let deliveries =
        deliver(&stage.uploader(UploaderConfig::default()), 0..100, SendOptions::default()).await;
    let receipt = deliveries[40].receipt().unwrap();
    assert_eq!((receipt.verify(&stage.committee), receipt.placements.len()), (Ok(Verdict::Saved), 0));
    let [first, retry] = &stage.seen_by(1)[..] else { panic!("{:?}", stage.seen_by(1)) };
    assert_eq!(retry.late, first.late, "a retry is as punctual as the first send");
    assert!(retry.meters.contains(&40) && retry.meters.len() < 100);
    assert_eq!(stage.seen_by(2).len(), 1);
}

#[tokio::test]
async fn a_redirection_is_followed() {
    let stage = Stage::new([Role::Redirects; 7], 2).await;
    let deliveries = deliver(&stage.uploader(UploaderConfig::default()), 0..20, SendOptions::default()).await;
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
}

#[tokio::test]
async fn a_dying_meter_sends_once_to_its_chosen_few() {
    let stage = Stage::new([ACKS, ACKS, Role::Notes(Notice::Busy), ACKS, ACKS, ACKS, ACKS], 1).await;
    let uploader = stage.uploader(UploaderConfig::default());
    let delivery = uploader.deliver(report(1), SendOptions::once_to(OperatorSet(0b10101))).await;
    assert_eq!((delivery.outcome, delivery.ackers()), (None, OperatorSet(0b10001)));
    assert_eq!([1, 2, 3, 4, 5, 6, 7].map(|operator| stage.seen_by(operator).len()), [1, 0, 1, 0, 1, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_not_sent_again_while_the_door_may_still_be_open_for_it() {
    // The paused clock jumps to the next timer, so this keeps it from running ahead of the sockets.
    tokio::spawn(async {
        loop {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    let stage = Stage::new([Role::Slow(Duration::from_secs(UPLOAD_S_MAX.into())); 7], 1).await;
    let uploader = stage.uploader(UploaderConfig::default());
    let delivery = uploader.deliver(report(1), SendOptions::default());
    let delivery = tokio::time::timeout(Duration::from_secs(300), delivery).await.unwrap();
    assert_eq!((delivery.outcome, stage.seen_by(1).len()), (Some(Verdict::Saved), 1));
}

#[tokio::test]
async fn retries_stop_when_nobody_waits() {
    let stage = Stage::new([Role::Notes(Notice::Busy); 7], 1).await;
    let uploader = stage.uploader(UploaderConfig::default());
    drop(uploader.deliver(report(1), SendOptions::default()));
    uploader.idle().await;
    assert_eq!(stage.seen_by(1).len(), 1);
}

#[tokio::test]
async fn what_is_held_for_an_operator_that_takes_nothing_is_let_go() {
    let stage = Stage::new([Role::Stonewalls, Role::Paused, ACKS, ACKS, ACKS, ACKS, ACKS], 1).await;
    let uploader = stage.uploader(UploaderConfig {
        connections: 1,
        straggler_grace: Duration::from_secs(3600),
        straggler_bytes_max: 0,
        ..UploaderConfig::default()
    });
    while stage.actors[0].hang_ups.load(Relaxed) == 0 {
        assert!(uploader.traffic().sent < 1 << 30, "the connection is never closed");
        deliver(&uploader, 0..1024, SendOptions::default()).await;
    }
    uploader.idle().await;
}

#[tokio::test]
async fn over_tls_a_stranger_is_not_trusted_and_each_operator_sees_its_own_token() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let server =
        rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], made.signing_key.into());
    // Whoever answers at operator 7's address has a certificate from the others' authority.
    let sevens = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let named = |index| authority_hash(if index == 6 { sevens.cert.der() } else { made.cert.der() });
    let tls = (Arc::new(server.unwrap()).into(), std::array::from_fn(named));
    let stage = Stage::behind(Some(tls), [ACKS; 7], 1).await;
    let once = SendOptions { once: true, ..SendOptions::default() };
    assert!(stage.uploader(UploaderConfig::default()).deliver(report(1), once).await.ackers().is_empty());

    let access = Access { ca_pem: Some((made.cert.pem() + &sevens.cert.pem()).into()), token: None };
    let key = |index: usize| stage.committee.terms().members[index].key;
    let tokens =
        std::collections::BTreeMap::from([(key(1), "for two".into()), (key(6), "for seven".into())]).into();
    let uploader = stage.uploader(UploaderConfig { access, tokens, ..UploaderConfig::default() });
    assert_eq!(uploader.deliver(report(1), once).await.outcome, Some(Verdict::Saved));
    uploader.idle().await;
    assert_eq!(stage.actors[1].token.lock().as_ref().unwrap(), "Bearer for two");
    assert!(stage.actors[0].token.lock().is_none());
    assert!(stage.actors[6].token.lock().is_none(), "another's authority passed for operator 7");
}

#[tokio::test]
async fn nonces_that_fill_a_tree_keep_no_other_from_its_answer() {
    use gridsum_protocol::signed_time::FreshTimes;
    let stage = Stage::new([ACKS; 7], 1).await;
    let (uploader, most) = (stage.uploader(UploaderConfig::default()), FreshTimes::GATEWAY_NONCES_MAX);
    // They come in one step of a runtime that has one thread, and so within one moment.
    let answers = Vec::from_iter((0..3 * most).map(|_| {
        let (reply, answer) = tokio::sync::oneshot::channel();
        let nonce = gridsum_protocol::Hash(rand::random());
        uploader.fresh_times(nonce, FreshTimes::bytes_max(most, 4), move |times| drop(reply.send(times)));
        answer
    }));
    for answer in answers {
        answer.await.expect("it was turned away");
    }
}
