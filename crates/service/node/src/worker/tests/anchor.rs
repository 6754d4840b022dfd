//! A worker whose anchor knows more than it does.

use super::*;
use crate::recovery::tail::TailKey;
use crate::round::cell::{CellWriter, Ground};
use crate::round::gate::Gate;
use crate::storage::{WalEntry, WriteAheadLog};
use gridsum_aggregator::{Record, Remembered, Vote};
use gridsum_anchor::{Cells, Client, InMemory, Key, Owner, Refusal, Stamp, Topic};
use gridsum_protocol::{Interval, Operator, wire};
use std::sync::atomic::{AtomicBool, Ordering};

/// Notes whether a round has said anything.
#[derive(Default)]
struct Listener(AtomicBool);

impl Transport for Listener {
    fn send(&self, _: &[PublicKey], bytes: Bytes, _: bool) {
        if matches!(Envelope::decode(&bytes), Ok(Envelope::Round(0, Message::Status(_)))) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}

pub(crate) fn anchored() -> (Arc<Seat>, Arc<InMemory>, Client) {
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let (roster, threshold) = (Roster::new([] as [(&str, _); 0]).unwrap(), Threshold::new(4).unwrap());
    let mut all = Rehearsal::new(threshold, 1, roster.digest(), |_, _| Default::default(), &mut rng);
    all.terms.schedule = Schedule::new(0, 900_000, 60_000);
    let seat = Arc::new(Seat::new(all.sign().unwrap(), &roster, all.operators[0].clone(), 0).unwrap());
    let key = Key::from_bytes([7; 32]);
    let owner = Owner { deployment: Hash::default(), operator: PublicKey([1; 32]), slice: 0 };
    let anchor = InMemory::new(key.clone());
    (seat, anchor.clone(), Client::new(anchor, key, owner, 0))
}

/// If all who had an interval's totals are restored, the anchors' floors have passed it, and it holds up all later ones.
#[test]
fn an_interval_below_the_anchors_floor_is_sat_out_until_its_operator_accepts_the_risk() {
    Runner::default().start(async |context| {
        let (seat, _, client) = anchored();
        client.write(Topic::Interval(1), Stamp::NONE, Vec::new(), 1).await.unwrap();

        let listener = Arc::new(Listener::default());
        let parts = Parts { anchor: Some(client), ..parts(seat.into(), listener.clone()) };
        let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
        let state = || (worker.sitting_out(), listener.0.load(Ordering::Relaxed));
        context.sleep(Duration::from_secs(3)).await;
        assert_eq!(state(), (vec![0], false));
        worker.rejoin(0).await.unwrap();
        context.sleep(Duration::from_secs(3)).await;
        assert_eq!(state(), (vec![], true));
    });
}

/// The anchor starts with the test. Its first answer is read 3 s after it was made, and all later ones at once.
#[test]
fn one_slow_answer_does_not_make_a_round_take_its_anchor_for_a_resumed_one() {
    Runner::default().start(async |context| {
        let (seat, anchor, client) = anchored();
        let key = TailKey::new(&seat, 0);
        let parts = parts(seat.into(), Arc::new(Listener::default()));
        let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
        let (services, gate) = (worker.services.clone(), Gate::new(Operator(1), Default::default()));
        let began = services.now();
        gate.note_log(vec![Hash::default()], Default::default(), Vec::new());
        let cell = CellWriter {
            services,
            client,
            interval: 0,
            gate,
            key,
            starts: Arc::default(),
            store: Arc::default(),
            has_history: false,
        };
        let starts = cell.starts.clone();
        anchor.set_paused(true);
        let _writer = commonware_runtime::Spawner::spawn(context.child("cell"), |context| {
            cell.run(context, Ground::Disk)
        });
        context.sleep(Duration::from_secs(3)).await;
        anchor.set_paused(false);
        for second in 4..30 {
            context.sleep(Duration::from_secs(1)).await;
            anchor.set_up_ms(second * 1000);
        }
        assert_eq!(starts.lock().unwrap().map(|start| start[0] < began + 2_000), [false, true]);
    });
}

/// The floor cannot pass interval 0. The worker has finished interval 1, of which the anchor has nothing or only the start.
#[test]
fn an_anchor_that_lacks_a_finished_interval_beyond_a_stuck_one_is_made_to_refuse_every_copy_of_the_node() {
    for is_blank in [true, false] {
        Runner::default().start(async |context| {
            let ((seat, _, client), topic) = (anchored(), Topic::Interval(1));
            let mut snapshot = Remembered::default();
            snapshot.note_entry(Hash([1; 32]));
            let early = wire::encode_versioned(&snapshot.cell());
            if !is_blank {
                client.write(topic, Stamp::NONE, early.clone(), 0).await.unwrap();
            }
            let anchor = Some(client.clone().never_vouching());
            let parts = Parts { anchor, ..parts(seat.into(), Arc::new(NoLinks)) };
            parts.participation.note(1, 9, 0).await.unwrap();
            let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
            let mut totals = unsigned_totals();
            totals.signed.summary.interval = 1;
            worker.services.archive.add_totals(totals);
            context.sleep(Duration::from_secs(11)).await;

            let held = wire::decode_versioned(&client.read(topic).await.cell.content);
            assert!(held.is_ok_and(|cell| !snapshot.take_over(&cell)), "a restored disk goes on");
            let resumed = Stamp { version: 5, hash: Hash([5; 32]) };
            assert_eq!(client.write(topic, resumed, early, 0).await, Err(Refusal::Changed));
        });
    }
}

fn disk_of(entries: u8) -> Remembered {
    let mut disk = Remembered::default();
    (0..entries).for_each(|entry| disk.note_entry(Hash([entry; 32])));
    disk
}

/// Whether a copy of the node with so long a log could go on from what the anchor holds.
async fn lets_in(client: &Client, interval: Interval, entries: u8) -> bool {
    let cell = client.read(Topic::Interval(interval)).await.cell;
    cell.version == 0 || disk_of(entries).take_over(&wire::decode_versioned(&cell.content).unwrap())
}

fn counted(client: &Client, name: &str) -> f64 {
    let family = client.metrics().into_iter().find(|it| it.name() == format!("gridsum_anchor_{name}_total"));
    family.unwrap().get_metric()[0].get_counter().get_value()
}

async fn write_a_log(context: &Context, worker: &Worker<Context>, interval: Interval) {
    worker.archive().begin(interval).await.unwrap();
    let wal = WriteAheadLog::open(context.child("wal"), interval, drop).await.unwrap();
    let entry = WalEntry::Record(Record::Signed(unsigned_totals().signed.summary));
    wal.append(&entry).await.unwrap().sync().await.unwrap();
}

/// The vote was noted and never anchored. The log's interval keeps the clock from being believed, so no round opens.
#[test]
fn a_vote_that_the_anchor_lacks_keeps_out_an_old_journal_and_no_sound_one() {
    Runner::default().start(async |context| {
        let ((seat, _, client), vote) = (anchored(), Vote { view: 3, id: [7; 8] });
        let (earlier, _, tasks) =
            start_with(&context.child("earlier"), seat.clone(), Arc::new(NoLinks)).await;
        tasks.abort();
        write_a_log(&context, &earlier, 100).await;
        drop(earlier);

        let parts = Parts { anchor: Some(client.clone()), ..parts(seat.into(), Arc::new(NoLinks)) };
        parts.participation.note(100, 1, 0).await.unwrap();
        parts.participation.note_vote(100, vote.id).unwrap();
        let (_worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
        context.sleep(Duration::from_secs(11)).await;
        let cell = wire::decode_versioned(&client.read(Topic::Interval(100)).await.cell.content).unwrap();
        let mut sound = disk_of(1);
        sound.note_vote(vote);
        assert_eq!([disk_of(1).take_over(&cell), sound.take_over(&cell)], [false, true]);
    });
}

/// Interval 1 has no log. Interval 0 has a short one, or else 100 has one, which keeps the clock from being believed. None is
/// published, and nothing tells the worker that its anchor has had a break.
#[test]
fn a_blank_anchor_is_told_how_long_each_log_was_that_has_no_round() {
    let outcomes = [0, 100].map(|logged| {
        Runner::default().start(async |context| {
            let (seat, _, client) = anchored();
            let (earlier, _, tasks) =
                start_with(&context.child("earlier"), seat.clone(), Arc::new(NoLinks)).await;
            tasks.abort();
            write_a_log(&context, &earlier, logged).await;
            drop(earlier);

            let anchor = Some(client.clone().never_vouching());
            let parts = Parts { anchor, ..parts(seat.into(), Arc::new(NoLinks)) };
            for interval in [logged, 1] {
                parts.participation.note(interval, 9, 0).await.unwrap();
            }
            let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
            context.sleep(Duration::from_secs(11)).await;
            assert_eq!(worker.archive().unfinished().await.unwrap(), [logged]);
            assert!(worker.progress().is_empty() && worker.sitting_out().is_empty() == (logged == 100));
            let short = lets_in(&client, logged, 8).await;
            (short, lets_in(&client, 1, 8).await, lets_in(&client, 100, 9).await)
        })
    });
    assert_eq!(outcomes, [(false, false, true); 2], "only a log that has all goes on");
}

/// The worker was restored. Its anchor refuses it in interval 0, and it has no line for interval 1, which is published.
#[test]
fn an_anchor_that_is_replaced_after_a_restore_still_refuses_what_the_record_has_forgotten() {
    Runner::default().start(async |context| {
        let (seat, anchor, client) = anchored();
        let said = wire::encode_versioned(&disk_of(9).cell());
        client.write(Topic::Interval(0), Stamp::NONE, said, 0).await.unwrap();
        let parts = Parts { anchor: Some(client.clone()), ..parts(seat.into(), Arc::new(NoLinks)) };
        let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
        let mut totals = unsigned_totals();
        totals.signed.summary.interval = 1;
        worker.services.archive.add_totals(totals);
        context.sleep(Duration::from_secs(25)).await;
        assert_eq!(worker.sitting_out(), [0]);
        assert!(lets_in(&client, 0, 9).await, "a copy that has forgotten nothing is stopped");

        anchor.restore(Cells::new([1; 16]));
        context.sleep(Duration::from_secs(10)).await;
        assert_eq!([lets_in(&client, 0, 0).await, lets_in(&client, 1, 0).await], [false; 2]);
    });
}

#[test]
fn a_round_fills_an_anchor_that_has_an_old_disk_and_raises_no_alert_of_a_clone() {
    Runner::default().start(async |context| {
        let (seat, anchor, client) = anchored();
        let parts = Parts { anchor: Some(client.clone()), ..parts(seat.into(), Arc::new(NoLinks)) };
        let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
        let version = async || client.read(Topic::Interval(0)).await.cell.version;
        context.sleep(Duration::from_secs(3)).await;
        let (old, then) = (anchor.snapshot(), version().await);
        context.sleep(Duration::from_secs(30)).await;
        anchor.restore(old);
        context.sleep(Duration::from_secs(10)).await;
        assert!(then > 0 && version().await > then && worker.sitting_out().is_empty());
        assert_eq!([counted(&client, "fills"), counted(&client, "refusals")], [1.0, 0.0]);
    });
}

/// The record's floor has just passed interval 0, and the anchor's has yet to.
#[test]
fn a_new_round_says_that_its_anchor_has_lost_data_only_if_it_has() {
    let alerts = [false, true].map(|is_blank| {
        Runner::default().start(async |context| {
            let (seat, _, client) = anchored();
            if !is_blank {
                client.write(Topic::Interval(0), Stamp::NONE, Vec::new(), 0).await.unwrap();
            }
            let key = TailKey::new(&seat, 2);
            let parts = parts(seat.into(), Arc::new(NoLinks));
            parts.participation.note(0, 9, 0).await.unwrap();
            parts.participation.note(1, 9, 1).await.unwrap();
            let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
            let (services, gate) = (worker.services.clone(), Gate::new(Operator(1), Default::default()));
            let (client, alerting, starts) = (client.clone(), client, Arc::default());
            let cell = CellWriter {
                services,
                client,
                interval: 2,
                gate,
                key,
                starts,
                store: Arc::default(),
                has_history: true,
            };
            let _writer = commonware_runtime::Spawner::spawn(context.child("cell"), |context| {
                cell.run(context, Ground::Disk)
            });
            context.sleep(Duration::from_secs(1)).await;
            counted(&alerting, "fills")
        })
    });
    assert_eq!(alerts, [0.0, 1.0]);
}

/// The second round has followed a cell that a late write of the dead process has since replaced.
#[test]
fn a_recovery_ends_only_once_the_anchor_has_taken_the_new_log() {
    let is_still_due = [false, true].map(|is_overtaken| {
        Runner::default().start(async |context| {
            let ((seat, _, client), topic) = (anchored(), Topic::Interval(5));
            let cell_of = |entries| wire::encode_versioned(&disk_of(entries).cell());
            let read = client.write(topic, Stamp::NONE, cell_of(8), 0).await.unwrap().stamp;
            if is_overtaken {
                client.write(topic, read, cell_of(9), 0).await.unwrap();
            }
            let key = TailKey::new(&seat, 5);
            let parts = parts(seat.into(), Arc::new(NoLinks));
            let (worker, ..) = Worker::start(context.child("worker"), parts).await.unwrap();
            let (services, gate) = (worker.services.clone(), Gate::new(Operator(1), disk_of(3)));
            services.participation.disown_log(5).await.unwrap();
            let ((starts, store), (followed, has_followed)) =
                (Default::default(), tokio::sync::oneshot::channel());
            let cell =
                CellWriter { services, client, interval: 5, gate, key, starts, store, has_history: false };
            let _writer = commonware_runtime::Spawner::spawn(context.child("cell"), move |context| {
                cell.run(context, Ground::Followed(read, has_followed))
            });
            followed.send(()).unwrap();
            context.sleep(Duration::from_secs(1)).await;
            let record = &worker.services.participation;
            assert!(is_overtaken || record.entries_needed(5) == 3);
            record.has_disowned_log(5)
        })
    });
    assert_eq!(is_still_due, [false, true]);
}
