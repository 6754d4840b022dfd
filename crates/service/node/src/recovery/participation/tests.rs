use super::*;
use std::fs;
use tempfile::TempDir;

/// A key folder and a folder in memory.
struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn record(&self) -> PathBuf {
        self.0.path().join("record")
    }

    fn memory(&self) -> PathBuf {
        self.0.path().join("memory")
    }

    /// Starts a process, whose supervisor finds that interval 5 opened before the record was known to be whole.
    fn start(&self) -> Participation {
        let record = Participation::open(self.record(), Some(&self.memory()), None).unwrap();
        record.doubt_through(Some(5));
        record
    }

    fn reboot(&self) {
        fs::remove_dir_all(self.memory()).unwrap();
    }
}

#[tokio::test]
async fn the_record_outlives_the_process_and_a_finished_interval_cannot_be_rejoined() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Participation::open(folder.path().join("record"), None, None);
    let record = open().unwrap();
    record.note(3, 10, 0).await.unwrap();
    record.note(5, 20, 0).await.unwrap();
    record.note(6, 30, 5).await.unwrap();
    record.waive(&[3, 6], &[], 0..0).await.unwrap();
    let needed = [2, 3, 4, 5, 6].map(|interval| open().unwrap().entries_needed(interval));
    assert_eq!(needed, [u64::MAX, u64::MAX, 0, 20, 0]);

    fs::write(folder.path().join("record"), "").unwrap();
    assert!(open().is_err(), "a damaged record passed for a worker that has never served");
}

#[tokio::test]
async fn a_restore_brings_doubt_and_ends_a_rejoin_though_the_machine_has_stayed_up() {
    let machine = Machine::new();
    let standings = || [2, 3].map(|interval| machine.start().standing(interval));
    machine.start().note(4, 10, 0).await.unwrap();
    machine.start().confirm(2, Standing::Sure).await.unwrap();
    machine.start().waive(&[], &[3], 0..0).await.unwrap();
    fs::write(Participation::restored_mark(&machine.record()), "").unwrap();
    assert_eq!((standings(), machine.start().entries_needed(4)), ([Standing::InDoubt; 2], 10));
    machine.start().confirm(2, Standing::Sure).await.unwrap();
    assert_eq!(standings(), [Standing::Sure, Standing::InDoubt], "the mark counts once");
}

#[tokio::test]
async fn what_peers_confirmed_or_the_operator_waived_outlives_the_process_and_not_the_boot() {
    use Standing::{InDoubt, Rejoined, Sure};
    let machine = Machine::new();
    let standings = || [1, 2, 3, 4, 5, 6].map(|interval| machine.start().standing(interval));
    let since = || machine.start().shared.known.lock().assurance.since;
    let first = since();
    machine.start().confirm(2, Standing::Sure).await.unwrap();
    machine.start().waive(&[], &[3], 5..7).await.unwrap();
    assert_eq!(standings(), [InDoubt, Sure, Rejoined, InDoubt, Rejoined, Sure]);
    std::thread::sleep(std::time::Duration::from_millis(5));
    assert_eq!(since(), first);

    machine.reboot();
    assert_eq!(standings(), [InDoubt, InDoubt, InDoubt, InDoubt, InDoubt, Sure]);
    assert_ne!(since(), first);
}

#[tokio::test]
async fn a_record_that_goes_back_or_is_damaged_within_a_boot_is_mended_from_its_copy() {
    let machine = Machine::new();
    machine.start().note(5, 10, 0).await.unwrap();
    let old = fs::read(machine.record()).unwrap();
    for (entries, bytes) in [(20, &old[..]), (30, b"damage")] {
        machine.start().note(5, entries, 0).await.unwrap();
        fs::write(machine.record(), bytes).unwrap();
        assert_eq!(machine.start().entries_needed(5), entries);
        // The next start would need no copy.
        assert_eq!(Participation::open(machine.record(), None, None).unwrap().entries_needed(5), entries);
    }
}

#[tokio::test]
async fn the_notes_of_votes_outlive_the_process_until_the_interval_is_rejoined() {
    let machine = Machine::new();
    machine.start().note(5, 10, 0).await.unwrap();
    [1, 2, 1].into_iter().for_each(|vote| machine.start().note_vote(5, [vote; 8]).unwrap());
    assert_eq!(machine.start().votes_needed(5), [[1; 8], [2; 8]]);
    machine.start().waive(&[5], &[], 0..0).await.unwrap();
    assert!(machine.start().votes_needed(5).is_empty());
    machine.start().note(5, 10, 0).await.unwrap();
    assert!(machine.start().votes_needed(5).is_empty());
}

#[tokio::test]
async fn a_copy_may_be_one_write_behind_and_no_more() {
    let machine = Machine::new();
    machine.start().confirm(5, Standing::Sure).await.unwrap();
    let without_copy = || Participation::open(machine.record(), None, None).unwrap();
    without_copy().note(5, 10, 0).await.unwrap();
    assert_eq!((machine.start().standing(5), machine.start().entries_needed(5)), (Standing::Sure, 10));
    without_copy().note(5, 20, 0).await.unwrap();
    without_copy().note(5, 30, 0).await.unwrap();
    assert_eq!((machine.start().standing(5), machine.start().entries_needed(5)), (Standing::InDoubt, 30));
}

/// The spare began from an old backup of the keys, so its record has had fewer writes than the first machine's copy.
#[tokio::test]
async fn a_record_that_comes_back_from_a_spare_machine_is_not_taken_for_an_old_one() {
    let (first, spare) = (Machine::new(), Machine::new());
    for entries in 1..=3 {
        first.start().note(4, entries, 0).await.unwrap();
    }
    first.start().confirm(5, Standing::Sure).await.unwrap();
    spare.start().note(5, 10, 0).await.unwrap();
    fs::copy(spare.record(), first.record()).unwrap();
    for _restart in 0..2 {
        let record = first.start();
        assert_eq!([4, 5].map(|interval| record.entries_needed(interval)), [3, 10]);
        assert_eq!(record.standing(5), Standing::InDoubt);
    }
}

/// The first machine's copy has had three writes. With four, the spare's record looks like the next version of it.
#[tokio::test]
async fn nor_is_it_taken_for_a_later_one_however_many_writes_it_has_had() {
    for writes in 2..=6 {
        let (first, spare) = (Machine::new(), Machine::new());
        for entries in 1..=3 {
            first.start().note(4, entries, 0).await.unwrap();
        }
        first.start().confirm(5, Standing::Sure).await.unwrap();
        for entries in 1..=writes {
            spare.start().note(5, entries, 0).await.unwrap();
        }
        fs::copy(spare.record(), first.record()).unwrap();
        for _restart in 0..2 {
            let record = first.start();
            let needed = [4, 5].map(|interval| record.entries_needed(interval));
            assert_eq!((needed, record.standing(5)), ([3, writes], Standing::InDoubt));
        }
    }
}

#[tokio::test]
async fn a_copy_that_is_behind_by_a_rejoin_or_a_finished_interval_undoes_neither() {
    let machine = Machine::new();
    machine.start().note(4, 10, 0).await.unwrap();
    machine.start().note(5, 10, 0).await.unwrap();
    machine.start().confirm(5, Standing::Sure).await.unwrap();
    let without_copy = || Participation::open(machine.record(), None, None).unwrap();
    without_copy().waive(&[5], &[], 0..0).await.unwrap();
    assert_eq!((machine.start().standing(5), machine.start().entries_needed(5)), (Standing::Sure, 0));
    without_copy().note(5, 1, 5).await.unwrap();
    assert_eq!((machine.start().standing(5), machine.start().floor()), (Standing::Sure, 5));
}

/// The folder in memory is full for a moment, which a folder in the place of the notes' draft stands in for.
#[tokio::test]
async fn a_vote_that_could_not_be_noted_puts_the_next_start_in_doubt() {
    let machine = Machine::new();
    let record = machine.start();
    record.confirm(5, Standing::Sure).await.unwrap();
    let draft = files::votes_path(&machine.record(), &machine.memory()).with_added_extension("draft");
    fs::create_dir(&draft).unwrap();
    record.note_vote(5, [1; 8]).unwrap();
    fs::remove_dir(&draft).unwrap();
    record.note(5, 10, 0).await.unwrap();
    assert_eq!(machine.start().standing(5), Standing::InDoubt);
}

#[tokio::test]
async fn a_vote_that_is_sent_again_needs_no_write() {
    let machine = Machine::new();
    let record = machine.start();
    record.confirm(5, Standing::Sure).await.unwrap();
    record.note_vote(5, [1; 8]).unwrap();
    let draft = files::votes_path(&machine.record(), &machine.memory()).with_added_extension("draft");
    fs::create_dir(&draft).unwrap();
    record.note_vote(5, [1; 8]).unwrap();
    assert_eq!(machine.start().standing(5), Standing::Sure);
}

#[tokio::test]
async fn a_copy_that_could_not_be_written_returns_with_every_vote_once_there_is_room() {
    for path in [files::votes_path, files::copy_path] {
        let machine = Machine::new();
        let (record, copy) = (machine.start(), files::copy_path(&machine.record(), &machine.memory()));
        let draft = path(&machine.record(), &machine.memory()).with_added_extension("draft");
        fs::create_dir(&draft).unwrap();
        record.note_vote(5, [1; 8]).unwrap();
        record.confirm(5, Standing::Sure).await.unwrap();
        record.note(5, 10, 0).await.unwrap();
        record.mend_copy();
        assert!(!copy.exists(), "a copy vouches for notes that were not written");

        fs::remove_dir(&draft).unwrap();
        record.mend_copy();
        let restarted = machine.start();
        assert_eq!((restarted.standing(5), restarted.votes_needed(5)), (Standing::Sure, vec![[1; 8]]));
    }
}

/// A machine whose running process has voted in interval 5, and is sure of it.
async fn having_voted() -> (Machine, Participation) {
    let machine = Machine::new();
    let record = machine.start();
    record.confirm(5, Standing::Sure).await.unwrap();
    record.note(5, 10, 0).await.unwrap();
    record.note_vote(5, [1; 8]).unwrap();
    (machine, record)
}

#[tokio::test]
async fn files_that_are_removed_under_a_running_process_return_with_every_vote() {
    for paths in [&[files::votes_path, files::copy_path][..], &[files::votes_path], &[files::copy_path]] {
        let (machine, record) = having_voted().await;
        paths.iter().for_each(|path| fs::remove_file(path(&machine.record(), &machine.memory())).unwrap());
        record.mend_copy();
        let restarted = machine.start();
        assert_eq!((restarted.standing(5), restarted.votes_needed(5)), (Standing::Sure, vec![[1; 8]]));
    }
}

#[tokio::test]
async fn a_copy_beside_missing_or_damaged_notes_of_votes_ends_no_doubt() {
    for is_missing in [true, false] {
        let (machine, _) = having_voted().await;
        let notes = files::votes_path(&machine.record(), &machine.memory());
        if is_missing { fs::remove_file(notes) } else { fs::write(notes, "damaged") }.unwrap();
        assert_eq!([(); 2].map(|()| machine.start().standing(5)), [Standing::InDoubt; 2]);
    }
}

/// The spare began from a backup of the data and the keys, and its log has stayed shorter than the first machine's.
#[tokio::test]
async fn a_record_from_a_spare_machine_shows_even_if_it_demands_nothing_new() {
    for spare_entries in [&[20][..], &[20, 25, 30]] {
        let (first, spare) = (Machine::new(), Machine::new());
        first.start().note(5, 10, 0).await.unwrap();
        fs::copy(first.record(), spare.record()).unwrap();
        for entries in [20, 25, 30] {
            first.start().note(5, entries, 0).await.unwrap();
        }
        first.start().confirm(5, Standing::Sure).await.unwrap();
        spare.start().begin_life(0).await.unwrap();
        for &entries in spare_entries {
            spare.start().note(5, entries, 0).await.unwrap();
        }
        fs::copy(spare.record(), first.record()).unwrap();
        for _restart in 0..2 {
            assert_eq!((first.start().standing(5), first.start().entries_needed(5)), (Standing::InDoubt, 30));
        }
    }
}

#[tokio::test]
async fn a_reboot_is_a_new_life_and_only_another_machines_record_is_a_move() {
    let machine = Machine::new();
    assert!(!machine.start().is_moving() && machine.start().life().is_none());
    machine.start().begin_life(0).await.unwrap();
    let first = machine.start().life().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(5));
    machine.reboot();
    assert!(!machine.start().is_moving() && machine.start().life().is_none());
    machine.start().begin_life(0).await.unwrap();
    assert!(machine.start().life().is_some_and(|life| life != first) && machine.start().has_had(first));

    machine
        .start()
        .change(|it| it.record.lives = Lives::begun_on(gridsum_protocol::Hash([1; 32])))
        .await
        .unwrap();
    machine.reboot();
    assert!(machine.start().is_moving() && machine.start().is_moving(), "a restart does not end the move");
}

#[tokio::test]
async fn a_first_start_outlives_the_process_and_ends_with_the_boot_or_a_move() {
    let (rebooted, moved) = (Machine::new(), Machine::new());
    for machine in [&rebooted, &moved] {
        machine.start().begin_life(0).await.unwrap();
        assert!(machine.start().is_first_start());
    }
    rebooted.reboot();
    moved.start().begin_move(0).await.unwrap();
    assert!(!rebooted.start().is_first_start() && !moved.start().is_first_start());
}

#[tokio::test]
async fn a_restart_that_counts_as_a_boot_ends_a_first_start_once_there_has_been_a_life() {
    let machine = Machine::new();
    let record = machine.start();
    record.count_as_boot(0, 0).await.unwrap();
    assert!(record.is_first_start());
    record.begin_life(0).await.unwrap();
    record.note_no_other_machine();
    record.count_as_boot(0, 0).await.unwrap();
    assert_eq!((record.is_first_start(), record.earlier_calendars_end()), (false, Some(0)));
}

#[test]
fn a_worker_that_the_lab_has_begun_does_not_pass_for_new_after_a_boot() {
    let machine = Machine::new();
    Participation::begin(&machine.record(), &machine.memory()).unwrap();
    machine.start();
    machine.reboot();
    assert!(!machine.start().is_first_start());
}

/// Its peers note the life that it claims. With none, they would tell a blank spare that it had never served.
#[test]
fn a_worker_that_the_lab_has_begun_has_a_life_that_a_blank_spare_has_not_had() {
    let (machine, spare) = (Machine::new(), Machine::new());
    Participation::begin(&machine.record(), &machine.memory()).unwrap();
    assert!(machine.start().life().is_some_and(|life| !spare.start().has_had(life)));
}

#[tokio::test]
async fn a_permit_and_the_doubt_that_it_brings_outlive_the_process() {
    let machine = Machine::new();
    Participation::begin(&machine.record(), &machine.memory()).unwrap();
    let record = machine.start();
    assert_eq!((record.has_permitted(), record.assured_for_ms(0)), (false, None));
    record.confirm(5, Standing::Sure).await.unwrap();
    record.permit(0, 100_000).await.unwrap();

    let record = machine.start();
    assert_eq!(record.unattended_ms(0, 700_000, 0), Some(600_000));
    record.count_as_boot(0, 0).await.unwrap();
    record.withdraw_permit().await.unwrap();
    record.attend(0, 700_000).await.unwrap();

    let record = machine.start();
    assert!(!record.has_permitted() && record.assured_for_ms(0).is_some());
    assert_eq!(record.standing(5), Standing::InDoubt);
    machine.reboot();
    assert!(machine.start().has_permitted(), "an earlier boot may have given one");
}

#[test]
fn a_copy_from_before_there_were_anchors_has_no_permit() {
    use gridsum_protocol::wire;
    let standings = BTreeMap::from([(5 as Interval, Standing::Sure)]);
    let ahead: (Interval, Interval) = (0, 0);
    let old = (Some(7_u64), standings, ahead, true, false, calendars::Approved::default());
    let assurance: Assurance = wire::decode(&wire::encode(&old)).unwrap();
    assert!(assurance.permit == Permit::default() && assurance.since == Some(7) && assurance.needs_life);
}

#[tokio::test]
async fn another_anchor_counts_as_a_move_and_the_earlier_ones_life_is_then_out_of_date() {
    for other in [Some("second:7600"), None] {
        let machine = Machine::new();
        let start = |anchor| Participation::open(machine.record(), Some(&machine.memory()), anchor).unwrap();
        // It names no anchor, as an earlier program's record does.
        Participation::begin(&machine.record(), &machine.memory()).unwrap();
        let first = start(Some("first:7600")).life().unwrap();
        assert!(start(Some("first:7600")).is_first_machine());

        let record = start(other);
        assert!(record.is_moving() && record.assured_for_ms(0).is_some());
        record.begin_life(0).await.unwrap();
        assert!(record.is_latest(first), "it may be the same anchor at another address");
        assert!(!start(Some("first:7600")).is_latest(first));
    }
}

/// The program that wrote it noted no stances, and may have voted for a change wherever it took part.
#[tokio::test]
async fn a_record_of_format_1_opens_whole_and_allows_no_abstention_in_its_intervals() {
    let machine = Machine::new();
    let old = (3u64, BTreeMap::from([(4u64, 10u64)]), Lives::default());
    slots::Slots::open(machine.record())
        .unwrap()
        .0
        .write(1, &gridsum_protocol::wire::encode_versioned(&old))
        .unwrap();
    machine.start().note(5, 20, 3).await.unwrap();
    let may_abstain = || [4, 5, 6].map(|it| machine.start().stances().with(Stance::Abstains, it).is_some());
    assert_eq!([2, 4, 5].map(|it| machine.start().entries_needed(it)), [u64::MAX, 10, 20]);
    assert_eq!(may_abstain(), [false, true, true]);

    let before = fs::read(machine.record()).unwrap();
    machine.start().note_stances(Stances::default().with(Stance::Votes, 5).unwrap()).await.unwrap();
    fs::write(machine.record(), before).unwrap();
    assert_eq!(may_abstain(), [false, false, true], "the copy mends a file that has gone back");
}
