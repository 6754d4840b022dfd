//! The rules of cells, and what an answer proves, through a client.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use futures::FutureExt;
use futures::future::BoxFuture;
use gridsum_anchor::{
    About, CONTENT_BYTES_MAX, Cells, Client, Edit, InMemory, Key, Owner, Place, Refusal, Stamp,
    TAIL_PIECE_BYTES_MAX, Topic, Transport, Written,
};
use gridsum_protocol::Hash;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;

const OWNER: Owner = Owner { deployment: Hash([1; 32]), operator: PublicKey([2; 32]), slice: 0 };
const CELL: Topic = Topic::Interval(5);

fn key() -> Key {
    Key::from_bytes([7; 32])
}

fn start() -> (Arc<InMemory>, Client) {
    let anchor = InMemory::new(key());
    (anchor.clone(), Client::new(anchor, key(), OWNER, 0))
}

fn write(client: &Client, topic: Topic, from: Stamp, text: &str, floor: u64) -> Result<Written, Refusal> {
    client.write(topic, from, text.into(), floor).now_or_never().unwrap()
}

fn counted(client: &Client, name: &str) -> f64 {
    let family = client.metrics().into_iter().find(|it| it.name() == format!("gridsum_anchor_{name}_total"));
    family.unwrap().get_metric()[0].get_counter().get_value()
}

#[test]
fn of_two_copies_that_write_from_one_state_only_the_first_goes_on_unless_they_say_the_same() {
    let (_, client) = start();
    let first = write(&client, CELL, Stamp::NONE, "a", 0).unwrap();
    assert_eq!(write(&client, CELL, Stamp::NONE, "a", 0), Ok(first));
    assert_eq!(write(&client, CELL, Stamp::NONE, "b", 0), Err(Refusal::Changed));
    let second = write(&client, CELL, first.stamp, "aa", 0).unwrap();
    assert_eq!(write(&client, CELL, Stamp::NONE, "a", 0), Err(Refusal::Changed));
    assert_eq!(client.read(CELL).now_or_never().unwrap().cell.stamp(), second.stamp);
    assert_eq!((counted(&client, "refusals"), counted(&client, "fills")), (2.0, 0.0));
}

#[test]
fn cells_of_other_deployments_operators_slices_and_intervals_are_apart() {
    let (anchor, client) = start();
    write(&client, CELL, Stamp::NONE, "a", 5).unwrap();
    write(&client, Topic::Interval(6), Stamp::NONE, "b", 6).unwrap();
    for owner in [
        Owner { deployment: Hash([9; 32]), ..OWNER },
        Owner { operator: PublicKey([9; 32]), ..OWNER },
        Owner { slice: 1, ..OWNER },
    ] {
        assert!(write(&Client::new(anchor.clone(), key(), owner, 0), CELL, Stamp::NONE, "c", 0).is_ok());
    }
}

#[test]
fn a_cell_goes_only_with_a_floor_that_keeps_it_from_coming_back() {
    let (anchor, client) = start();
    let old = write(&client, CELL, Stamp::NONE, "a", 0).unwrap();
    write(&client, Topic::Calendars, Stamp::NONE, "kept", 0).unwrap();
    let next = write(&client, Topic::Interval(6), Stamp::NONE, "b", 0).unwrap();
    assert_eq!(write(&client, Topic::Interval(6), Stamp::NONE, "refused", 6), Err(Refusal::Changed));
    assert!(anchor.snapshot().cell(&OWNER, CELL).is_some());

    let next = write(&client, Topic::Interval(6), next.stamp, "bb", u64::MAX).unwrap();
    write(&client, Topic::Interval(6), next.stamp, "a floor never falls", 0).unwrap();
    let read = client.read(CELL).now_or_never().unwrap();
    assert_eq!((read.cell.stamp(), read.floor), (Stamp::NONE, 6));
    for from in [Stamp::NONE, old.stamp] {
        assert_eq!(write(&client, CELL, from, "a", 0), Err(Refusal::BelowFloor));
    }
    assert!(anchor.snapshot().cell(&OWNER, Topic::Calendars).is_some());
}

#[test]
fn an_anchor_that_has_gone_back_is_filled_by_one_copy_and_then_refuses_the_other() {
    let (anchor, client) = start();
    let first = write(&client, CELL, Stamp::NONE, "a", 0).unwrap().stamp;
    let other = write(&client, CELL, first, "ab", 0).unwrap().stamp;
    anchor.restore(Cells::new([1; 16]));
    let filled = write(&client, CELL, first, "ac", 0).unwrap();
    assert!(filled.was_behind && filled.stamp.version == other.version);
    assert_eq!(counted(&client, "fills"), 1.0);
    assert_eq!(write(&client, CELL, other, "abd", 0), Err(Refusal::Changed));
}

/// The node has restarted, and so fills the blank anchor from the first version on.
#[test]
fn a_resumed_copy_does_not_overwrite_a_cell_that_was_filled_again_though_it_names_a_later_version() {
    let (anchor, client) = start();
    let resumed =
        ["a", "ab"].iter().fold(Stamp::NONE, |from, text| write(&client, CELL, from, text, 0).unwrap().stamp);
    anchor.restore(Cells::new([1; 16]));
    write(&client, CELL, Stamp::NONE, "abc", 0).unwrap();
    assert_eq!(write(&client, CELL, resumed, "abd", 0), Err(Refusal::Changed));
}

#[test]
fn what_an_anchor_holds_is_bounded_and_a_floor_makes_room() {
    let (_, client) = start();
    let largest = "x".repeat(CONTENT_BYTES_MAX);
    assert_eq!(write(&client, CELL, Stamp::NONE, &format!("{largest}x"), 0), Err(Refusal::TooLarge));
    let fill = |interval, floor| write(&client, Topic::Interval(interval), Stamp::NONE, &largest, floor);
    let full = (0..2000).find(|interval| fill(*interval, 0) == Err(Refusal::Full)).unwrap();
    assert!(full > 1000 && fill(full, 1).is_ok());
}

/// The network: it passes requests on and records the answers, or else plays back what it has recorded.
struct Tape {
    anchor: Option<Arc<InMemory>>,
    answers: Mutex<Vec<Vec<u8>>>,
}

impl Transport for Tape {
    fn exchange(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(async move {
            if let Some(anchor) = &self.anchor {
                let answer = anchor.exchange(request, failures).await?;
                self.answers.lock().push(answer.clone());
                return Ok(answer);
            }
            let recorded = self.answers.lock().get(failures as usize).cloned();
            let Some(answer) = recorded else { return std::future::pending().await };
            Ok(answer)
        })
    }
}

#[test]
fn a_resumed_copy_that_repeats_its_nonce_takes_a_replayed_answer_only_for_the_very_same_write() {
    let tape = Arc::new(Tape { anchor: Some(InMemory::new(key())), answers: Mutex::default() });
    let original = write(&Client::new(tape.clone(), key(), OWNER, 42), CELL, Stamp::NONE, "vote for A", 0);
    let resumed = |owner, topic, from, text: &str| {
        let replay = Arc::new(Tape { anchor: None, answers: Mutex::new(tape.answers.lock().clone()) });
        let client = Client::new(replay, key(), owner, 42);
        (client.write(topic, from, text.into(), 0).now_or_never(), client.trouble())
    };
    assert_eq!(resumed(OWNER, CELL, Stamp::NONE, "vote for A"), (Some(original), None));
    let waits = (None, Some("its answer is not authentic".into()));
    assert_eq!(resumed(OWNER, CELL, Stamp::NONE, "vote for B"), waits);
    assert_eq!(resumed(OWNER, CELL, original.unwrap().stamp, "vote for A"), waits);
    assert_eq!(resumed(OWNER, Topic::Interval(6), Stamp::NONE, "vote for A"), waits);
    assert_eq!(resumed(Owner { slice: 1, ..OWNER }, CELL, Stamp::NONE, "vote for A"), waits);
}

#[test]
fn a_request_under_another_key_changes_nothing() {
    let (anchor, _) = start();
    let stranger = Client::new(anchor.clone(), Key::from_bytes([8; 32]), OWNER, 0);
    assert_eq!(stranger.write(CELL, Stamp::NONE, vec![1], 5).now_or_never(), None);
    assert_eq!(anchor.snapshot(), Cells::new([0; 16]));
    assert_eq!(counted(&stranger, "errors"), 1.0);
}

#[test]
fn neither_clock_hides_what_the_other_says_of_an_anchors_start() {
    let about = About { up_ms: 100, now_ms: 1000, ..About::default() };
    assert_eq!([400, 1000, 1300].map(|now_ms| about.start(now_ms)), [[300, 900], [900, 900], [1200, 900]]);
}

fn place(track: u8, number: u64) -> Place {
    Place { track, number }
}

fn edit(
    client: &Client,
    topic: Topic,
    from: Stamp,
    floors: &[Place],
    pieces: &[(Place, usize)],
) -> Option<Stamp> {
    let pieces = Vec::from_iter(pieces.iter().map(|&(place, bytes)| (place, vec![7; bytes])));
    let (content, edit) = (pieces.len().to_le_bytes().into(), Edit { floors: floors.into(), pieces });
    Some(client.write_with_tail(topic, from, content, 0, edit).now_or_never().unwrap().ok()?.stamp)
}

fn tail(client: &Client, topic: Topic) -> Vec<Place> {
    client.tail(topic).now_or_never().unwrap().into_iter().map(|(place, _)| place).collect()
}

#[test]
fn a_tail_changes_only_with_its_cell_and_goes_with_it() {
    let ((_, client), places) = (start(), [place(0, 1), place(1, 0), place(1, 1), place(2, 0)]);
    let stamp = edit(&client, CELL, Stamp::NONE, &[], &places.map(|it| (it, 2 << 20))).unwrap();
    assert_eq!(edit(&client, CELL, Stamp::NONE, &[place(1, 9)], &[(place(3, 0), 1)]), None);
    assert_eq!((tail(&client, CELL), tail(&client, Topic::Interval(4))), (places.into(), vec![]));
    edit(&client, CELL, stamp, &[place(1, 1)], &[]).unwrap();
    assert_eq!(tail(&client, CELL), [places[0], places[2], places[3]]);
    write(&client, Topic::Interval(6), Stamp::NONE, "a", 6).unwrap();
    assert_eq!(tail(&client, CELL), []);
}

#[test]
fn tails_are_bounded_and_full_ones_keep_out_neither_a_write_nor_the_first_track() {
    let ((_, client), long) = (start(), TAIL_PIECE_BYTES_MAX);
    assert_eq!(edit(&client, CELL, Stamp::NONE, &[], &[(place(0, 0), long + 1)]), None);
    let pieces = Vec::from_iter((0..60).map(|number| (place(1, number), long)).chain([(place(0, 0), long)]));
    let stamp = edit(&client, CELL, Stamp::NONE, &[], &pieces).unwrap();
    assert_eq!(tail(&client, CELL).len(), 1 + 55);
    edit(&client, CELL, stamp, &[place(1, 60)], &[(place(1, 60), long)]).unwrap();
    assert_eq!(tail(&client, CELL), [place(0, 0), place(1, 60)]);
}

#[test]
fn the_tail_of_a_stalled_round_makes_room_for_a_live_ones_and_keeps_its_first_track() {
    let ((_, client), long, live) = (start(), TAIL_PIECE_BYTES_MAX, Topic::Interval(9));
    let pieces = Vec::from_iter((0..60).map(|number| (place(1, number), long)).chain([(place(0, 0), 1)]));
    edit(&client, CELL, Stamp::NONE, &[], &pieces).unwrap();
    edit(&client, live, Stamp::NONE, &[], &[(place(1, 0), long)]).unwrap();
    assert_eq!([tail(&client, CELL), tail(&client, live)], [[place(0, 0)], [place(1, 0)]]);
}
