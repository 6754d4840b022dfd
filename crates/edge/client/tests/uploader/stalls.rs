//! The uploader while more operators are away than the committee can do without.

use crate::stage::{ACKS, Role, Stage, report, report_for, spoiled};
use gridsum_client::{UploaderConfig, now_ms};
use std::time::Duration;

/// The second parcel has two tickets spoiled, so only the silent operators could settle it.
#[tokio::test]
async fn a_reading_is_vetted_without_waiting_for_silent_operators_or_for_the_junk_beside_it() {
    let stage = Stage::new([ACKS, ACKS, ACKS, ACKS, Role::Paused, Role::Paused, Role::Paused], 1).await;
    let (uploader, parcels) =
        (stage.uploader(UploaderConfig::default()), [report(1), spoiled(2, &[1, 2], 0)]);
    let (settled, mut results) = tokio::sync::mpsc::unbounded_channel();
    tokio::select! {
        biased;
        () = uploader.vet(0, 0, &parcels, |at, result| settled.send((at, result)).unwrap()) => {
            panic!("the reading has waited for the silent operators")
        }
        first = results.recv() => assert_eq!(first, Some((0, Ok(())))),
    }
}

#[tokio::test]
async fn uploads_whose_cutoff_has_passed_give_way_to_a_reading_that_is_on_time_and_to_no_other() {
    const ON_TIME: u64 = 8;
    let stage = Stage::closed_at(now_ms() - 7_200_000, None, [Role::Dead; 7], 1).await;
    let uploader = stage.uploader(UploaderConfig { relayed_reports_max: 50, ..UploaderConfig::default() });
    (0..50).for_each(|meter| uploader.relay(report(meter), drop));
    while uploader.troubles().len() < 7 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!([0, ON_TIME].map(|interval| uploader.make_room(interval).is_ok()), [false, true]);
    (0..50).for_each(|meter| uploader.relay(report_for(ON_TIME, meter), drop));
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(uploader.make_room(ON_TIME).is_err(), "the only copy of a reading was given up");
}

/// The junk beside it is settled only once the silent operators have been given up on.
#[tokio::test]
async fn near_the_cutoff_a_reading_does_not_wait_for_five_silent_operators() {
    let roles = std::array::from_fn(|at| if at < 2 { ACKS } else { Role::Paused });
    let stage = Stage::closed_at(now_ms() - 3_598_000, None, roles, 1).await;
    let (uploader, parcels) = (stage.uploader(UploaderConfig::default()), [spoiled(2, &[1], 0), report(1)]);
    let (settled, mut results) = tokio::sync::mpsc::unbounded_channel();
    tokio::select! {
        biased;
        () = uploader.vet(0, 0, &parcels, |at, result| settled.send((at, result)).unwrap()) => {
            panic!("the reading has waited for the silent operators")
        }
        first = results.recv() => assert_eq!(first, Some((1, Ok(())))),
    }
}
