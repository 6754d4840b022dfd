//! The participation record: what a worker has taken part in, kept beside its key and not in its data folder.
//!
//! A worker that has forgotten its votes can vote again, and with `f` liars that gives an interval a second list and a
//! second opening. An empty or old data folder cannot show what is missing from it. So the record notes how long each
//! interval's write-ahead log was when the worker acted on it, and a worker whose log is shorter sits that interval
//! out. No clock comes into it.
//!
//! The record itself goes back in time when a whole machine is restored, and after a boot nothing on the machine can
//! show that it has not. So the worker is [`Standing::InDoubt`] in the intervals that opened before its first start in
//! this boot. A copy in memory, which `files` keeps, spares it that when only the process has restarted.

mod calendars;
mod files;
mod kept_time;
mod lives;
mod permit;
mod sent_votes;
mod slots;
mod stance;
#[cfg(test)]
mod tests;

use crate::storage::StoreError;
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use files::Files;
use gridsum_aggregator::Standing;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, Slice, UnixMs};
use lives::{Lives, Origin};
use parking_lot::Mutex;
use permit::Permit;
use sent_votes::SentVotes;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

pub(crate) use kept_time::KeptTime;
pub use lives::Life;
pub(crate) use sent_votes::VoteId;
pub(crate) use stance::{Stance, Stances};

/// One worker's participation record. The default has no file, lasts as long as any clone of it, and is never in doubt.
#[derive(Clone, Default)]
pub struct Participation {
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    /// Held for the whole of a write, so that no round's note overwrites another's.
    files: Option<Mutex<Files>>,
    /// What the files hold.
    known: Mutex<Knowledge>,
    /// The same with the changes that wait to be written. One write takes them all.
    wanted: Mutex<Knowledge>,
    votes: Mutex<SentVotes>,
    /// Where the time is left to the next process.
    time_file: OnceLock<PathBuf>,
    /// The same in a simulator, whose processes share this value until a boot.
    simulated_time: Mutex<Option<KeptTime>>,
    /// The newest interval that had opened at the first start in this boot.
    doubted_through: Mutex<Option<Interval>>,
    /// Whether `2f` peers have told this process that they know of no other machine that has served.
    is_only_machine: AtomicBool,
    is_anchor_as_left: AtomicBool,
    /// Whether this boot would have claimed a life by now, had it reached its anchor.
    is_claim_held_back: AtomicBool,
    /// Since when the worker has used no other anchor, on any machine, if that and `2f` peers show it.
    sole_anchor_since: Mutex<Option<UnixMs>>,
}

#[derive(Clone, Default, PartialEq)]
struct Knowledge {
    record: RecordContents,
    assurance: Assurance,
}

#[derive(Clone, Default, PartialEq)]
struct RecordContents {
    /// The worker has seen the totals of every interval before this one, and never takes part in one again.
    floor: Interval,
    /// How many entries each later interval's log had. An interval that the operator has it rejoin starts again at 0.
    entries: BTreeMap<Interval, u64>,
    lives: Lives,
    stances: Stances,
}

/// The line of an interval of which no log is to be gone on with.
const DISOWNED: u64 = u64::MAX - 1;

/// A record of format 2 begins with this. One of format 1 begins with its floor, and has no stances.
const FORMAT_2: u64 = u64::MAX - 2;

impl BorshSerialize for RecordContents {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (FORMAT_2, self.floor, &self.entries, &self.lives, self.stances).serialize(writer)
    }
}

impl BorshDeserialize for RecordContents {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first = u64::deserialize_reader(reader)?;
        if first == FORMAT_2 {
            let (floor, entries, lives, stances) = BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self { floor, entries, lives, stances });
        }
        let (entries, lives) = BorshDeserialize::deserialize_reader(reader)?;
        let record = Self { floor: first, entries, lives, stances: Stances::default() };
        Ok(Self { stances: Stances::unnoted_below(record.end()), ..record })
    }
}

/// How far the record is known to be whole. This ends with the boot.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Assurance {
    /// The machine's uptime at the first start in this boot. `None` if the record is known to be whole from its beginning.
    since: Option<u64>,
    /// The intervals in which peers have confirmed the disk, and those that the operator has had the worker rejoin.
    standings: BTreeMap<Interval, Standing>,
    /// The first interval, and the one after the last, that were open at a `rejoin` and too far ahead to have a round.
    rejoined_ahead: (Interval, Interval),
    /// Whether this boot has yet to be given a life of its own.
    needs_life: bool,
    /// Whether the record was blank at the first start in this boot, peers have not told of an earlier life, and no
    /// later start has counted as a boot.
    is_first_start: bool,
    approved: calendars::Approved,
    /// It must stay last.
    permit: Permit,
}

impl Participation {
    /// Where a worker keeps its record. An operator's key may outlive a deployment, so the name says which it is for.
    pub fn path(key_file: &Path, first: &Committee, slice: Slice) -> PathBuf {
        let deployment = hex::encode(&first.fingerprint().0[..8]);
        // The settings may name a link to the key, in a folder that the node cannot write to.
        let key_file = key_file.canonicalize().unwrap_or_else(|_| key_file.into());
        gridsum_os::files::folder_of(&key_file).join(format!("worker-{slice}-{deployment}.participation"))
    }

    /// The empty file by which a restore makes the next start count as a boot, though the record's copy has lasted.
    /// That copy does not show what else of the key folder has gone back, such as the calendars that were signed.
    pub fn restored_mark(record: &Path) -> PathBuf {
        record.with_extension("restored")
    }

    /// The folder for the record's copy, if the node was given one. Of several, as systemd may give, it is the first.
    pub(crate) fn memory() -> Option<PathBuf> {
        std::env::split_paths(&std::env::var_os("RUNTIME_DIRECTORY")?)
            .find(|path| !path.as_os_str().is_empty())
    }

    /// Reads the record, and its copy in the folder `memory`. With neither, the worker has never served as far as this
    /// machine knows. Any other failure is an error.
    ///
    /// Another address of the `anchor` counts as a move. The earlier anchor may run on, and must never vouch again for
    /// a copy of the record from before the change.
    pub(crate) fn open(file: PathBuf, memory: Option<&Path>, anchor: Option<&str>) -> anyhow::Result<Self> {
        let folder = gridsum_os::files::folder_of(&file);
        rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).with_context(|| {
            format!(
                "cannot write to {}, where a node notes its votes beside its key; let it, or move key_file",
                folder.display()
            )
        })?;
        // If this fails, so does the write below.
        let _ = memory.map(|memory| gridsum_os::files::create_folder(memory, 0o700));
        let (files, mut record, assurance) = Files::open(&file, memory)?;
        let mut votes = SentVotes::open(memory.map(|memory| files::votes_path(&file, memory)));
        let mark = Self::restored_mark(&file);
        let (machine, anchor) = (files::machine(), lives::anchor_name(anchor));
        let has_new_anchor = record.lives.had_another_anchor(machine, anchor);
        // Without the notes of votes, nothing would show that a journal has lost one.
        let assurance = assurance
            .filter(|_| !votes.is_behind() && !mark.exists() && !has_new_anchor)
            .unwrap_or_else(|| {
                let assurance = Assurance::after_boot(files::uptime_ms(), &mut record);
                record.lives.note_machine(machine);
                assurance
            });
        record.lives.note_anchor(anchor, has_new_anchor);
        files.write_copy(&record, &assurance).context("cannot write to RUNTIME_DIRECTORY")?;
        if !files.has_copy() {
            tracing::warn!(
                "RUNTIME_DIRECTORY names no folder in memory that the node can write to, so each restart counts as a \
                 reboot, after which the open intervals wait for one more peer"
            );
        }
        // Not before the copy, which now holds any doubt. If this fails, the next start is in doubt too.
        let _ = votes.catch_up();
        let _ = files::remove(&mark);
        let opened = Self::holding(Some(files), Knowledge { record, assurance }, votes);
        let _ = memory.map(|memory| opened.shared.time_file.set(files::time_path(&file, memory)));
        Ok(opened)
    }

    /// Replaces a record and its copy by those of a worker that is known never to have served. Only the lab can know that.
    pub fn begin(file: &Path, memory: &Path) -> anyhow::Result<()> {
        gridsum_os::files::create_folder(memory, 0o700)?;
        files::remove(file)?;
        files::remove(&files::votes_path(file, memory))?;
        files::remove(&files::time_path(file, memory))?;
        files::remove(&files::copy_path(file, memory))?;
        let (mut files, mut record, _) = Files::open(file, Some(memory))?;
        record.lives = Lives::begun_on(files::machine());
        // Any other worker writes its life before it serves. With no file, a snapshot of this one would pass for a first start.
        files.write_record(&record)?;
        SentVotes::open(Some(files::votes_path(file, memory))).write()?;
        Ok(files.write_copy(&record, &Assurance::default())?)
    }

    /// For the lab: whether the record in this file demands a log for an interval.
    pub fn demands_log(file: &Path, interval: Interval) -> bool {
        Files::open(file, None).is_ok_and(|(_, record, _)| record.entries.get(&interval) > Some(&0))
    }

    /// For a simulator: the record as a snapshot of the machine has it, with its memory.
    pub fn snapshot(&self) -> Self {
        Self::holding(None, self.shared.known.lock().clone(), self.shared.votes.lock().clone())
    }

    /// For a simulator: the record as it is after a boot, at this time by the worker's monotonic clock.
    pub fn rebooted(&self, monotonic_ms: u64) -> Self {
        let mut record = self.shared.known.lock().record.clone();
        let assurance = Assurance::after_boot(monotonic_ms, &mut record);
        Self::holding(None, Knowledge { record, assurance }, SentVotes::default())
    }

    /// For a simulator: the record as it is when it has been copied to another machine.
    pub fn moved(&self, monotonic_ms: u64) -> Self {
        let mut knowledge = self.rebooted(monotonic_ms).shared.known.lock().clone();
        knowledge.record.lives.note_move();
        Self::holding(None, knowledge, SentVotes::default())
    }

    fn holding(files: Option<Files>, knowledge: Knowledge, votes: SentVotes) -> Self {
        let (files, known, wanted) = (files.map(Mutex::new), knowledge.clone().into(), knowledge.into());
        Self { shared: Arc::new(Shared { files, known, wanted, votes: votes.into(), ..Shared::default() }) }
    }

    /// For how long the record is known not to have gone back in time. `None` if it never has.
    pub(crate) fn assured_for_ms(&self, monotonic_ms: u64) -> Option<u64> {
        let since = self.shared.known.lock().assurance.since;
        since.map(|since| self.uptime_ms(monotonic_ms).saturating_sub(since))
    }

    /// Whether the worker has never run before this boot, as far as is known.
    pub(crate) fn is_first_start(&self) -> bool {
        self.shared.known.lock().assurance.is_first_start
    }

    /// The machine's uptime. In a simulator, all processes share the monotonic clock.
    pub(crate) fn uptime_ms(&self, monotonic_ms: u64) -> u64 {
        if self.shared.files.is_some() { files::uptime_ms() } else { monotonic_ms }
    }

    /// Notes the newest interval that had opened so long ago. It is told again and again, since the wall clock may have
    /// been behind.
    pub(crate) fn doubt_through(&self, opened: Option<Interval>) {
        let mut doubted = self.shared.doubted_through.lock();
        *doubted = opened.max(*doubted);
    }

    /// Whether the record may have gone back in time since an interval opened, whatever peers have confirmed.
    pub(crate) fn is_doubted(&self, interval: Interval) -> bool {
        Some(interval) <= *self.shared.doubted_through.lock()
    }

    /// Whether the machine has booted since an interval opened, other than for its first start.
    pub(crate) fn is_cold(&self, interval: Interval) -> bool {
        self.is_doubted(interval) && !self.is_first_start()
    }

    /// Whether the worker's part in an interval may rest on its operator's word, even if the record is in no doubt.
    pub(crate) fn has_rejoined(&self, interval: Interval) -> bool {
        let Assurance { standings, rejoined_ahead: (first, end), .. } = &self.shared.known.lock().assurance;
        standings.get(&interval) == Some(&Standing::Rejoined) || (*first..*end).contains(&interval)
    }

    /// Whether the record can be relied on for an interval.
    pub(crate) fn standing(&self, interval: Interval) -> Standing {
        let is_doubted = self.is_doubted(interval);
        let Assurance { standings, rejoined_ahead: (first, end), .. } = &self.shared.known.lock().assurance;
        match standings.get(&interval) {
            Some(standing) => *standing,
            None if !is_doubted => Standing::Sure,
            None if (first..end).contains(&&interval) => Standing::Rejoined,
            None => Standing::InDoubt,
        }
    }

    /// How many entries an interval's log must have for the worker to go on with it. It is `u64::MAX` for an interval
    /// that the worker has finished, and must never take part in again.
    pub(crate) fn entries_needed(&self, interval: Interval) -> u64 {
        let record = &self.shared.known.lock().record;
        if interval < record.floor { u64::MAX } else { record.entries.get(&interval).copied().unwrap_or(0) }
    }

    /// The first interval that the worker may yet take part in.
    pub(crate) fn floor(&self) -> Interval {
        self.shared.known.lock().record.floor
    }

    /// The first interval after all that the record knows of.
    pub(crate) fn end(&self) -> Interval {
        self.shared.known.lock().record.end()
    }

    /// The intervals from the floor on in which the worker has written to a log.
    pub(crate) fn lines(&self) -> Vec<Interval> {
        let entries = &self.shared.known.lock().record.entries;
        entries.iter().filter(|(_, count)| **count > 0).map(|(interval, _)| *interval).collect()
    }

    /// Whether the record has a line for this interval.
    pub(crate) fn mentions(&self, interval: Interval) -> bool {
        self.shared.known.lock().record.entries.contains_key(&interval)
    }

    /// Records that an interval's log has this many entries on disk. The lines for intervals before `oldest_live` are
    /// removed, and the floor is raised past them.
    pub(crate) async fn note(
        &self,
        interval: Interval,
        entries: u64,
        oldest_live: Interval,
    ) -> Result<(), StoreError> {
        if entries <= self.entries_needed(interval) {
            return Ok(());
        }
        self.change(|Knowledge { record, assurance }| {
            let finished = record.entries.extract_if(..oldest_live.min(interval), |_, _| true).last();
            record.floor = finished.map_or(record.floor, |(last, _)| last + 1);
            record.entries.insert(interval, entries);
            assurance.standings.retain(|interval, _| *interval >= record.floor);
        })
        .await
    }

    /// Notes a vote that is on the engine's journal, and is about to be sent. This waits for no disk.
    ///
    /// If the note cannot be written, the record's copy is given up, so that the next start is in doubt. If that fails
    /// too, the vote must not be sent.
    pub(crate) fn note_vote(&self, interval: Interval, vote: VoteId) -> io::Result<()> {
        let floor = self.floor();
        let noted = self.shared.votes.lock().note(interval, vote, floor);
        noted.or_else(|error| self.shared.files.as_ref().map_or(Ok(()), |it| it.lock().give_up_copy(&error)))
    }

    /// Puts back a copy that could not be written, if it now can be. The process has forgotten nothing meanwhile, so a
    /// folder that was full for a moment need not make its next start a reboot.
    ///
    /// It does nothing while the record is being written, which may take long.
    pub(crate) fn mend_copy(&self) {
        if let Some(mut files) = self.shared.files.as_ref().and_then(Mutex::try_lock) {
            self.shared.mend_copy(&mut files);
        }
    }

    /// The same for a process that has no later chance. It waits for a write that is under way.
    pub(crate) fn mend_copy_before_exit(&self) {
        if let Some(files) = &self.shared.files {
            self.shared.mend_copy(&mut files.lock());
        }
    }

    /// The votes that an interval's journal must have for the worker to go on with it. One that it rejoins starts afresh.
    pub(crate) fn votes_needed(&self, interval: Interval) -> Vec<VoteId> {
        if self.entries_needed(interval) == 0 {
            self.shared.votes.lock().forget(interval);
        }
        self.shared.votes.lock().of(interval)
    }

    /// Records that enough peers have confirmed the disk, and that all which they knew is on it. This takes no sync.
    pub(crate) async fn confirm(&self, interval: Interval, standing: Standing) -> Result<(), StoreError> {
        self.change(|it| _ = it.assurance.standings.entry(interval).or_insert(standing)).await
    }

    /// Records that no log of this interval is to be gone on with, however long it grows, until [`Self::adopt_log`].
    pub(crate) async fn disown_log(&self, interval: Interval) -> Result<(), StoreError> {
        self.set_line(interval, DISOWNED).await
    }

    /// Whether a recovery of an interval's log has begun, in any process, and has not ended.
    pub(crate) fn has_disowned_log(&self, interval: Interval) -> bool {
        self.entries_needed(interval) == DISOWNED
    }

    /// Whether the worker has written to an interval's log, and has neither finished nor disowned it.
    pub(crate) fn expects_log(&self, interval: Interval) -> bool {
        (1..DISOWNED).contains(&self.entries_needed(interval))
    }

    /// Starts an interval's line again, for a log that has recovered all that the lost one had followed, and these votes.
    pub(crate) async fn adopt_log(&self, interval: Interval, votes: Vec<VoteId>) -> Result<(), StoreError> {
        self.shared.votes.lock().forget(interval);
        let noted = votes.into_iter().try_for_each(|vote| self.note_vote(interval, vote));
        noted.map_err(|error| StoreError::Failed(format!("or to RUNTIME_DIRECTORY: {error}")))?;
        self.set_line(interval, 0).await
    }

    async fn set_line(&self, interval: Interval, entries: u64) -> Result<(), StoreError> {
        self.change(|it| {
            it.record.entries.extend((interval >= it.record.floor).then_some((interval, entries)))
        })
        .await
    }

    /// Lets the worker take part in these intervals whatever it has forgotten of them, unless it has seen their totals.
    /// It has no round for those that are `sat_out` or `ahead`, and its rounds for the `doubted` wait for peers.
    pub(crate) async fn waive(
        &self,
        sat_out: &[Interval],
        doubted: &[Interval],
        ahead: Range<Interval>,
    ) -> Result<(), StoreError> {
        self.change(|Knowledge { record, assurance }| {
            let unfinished = |interval: &&Interval| **interval >= record.floor;
            record.entries.extend(sat_out.iter().filter(unfinished).map(|interval| (*interval, 0)));
            let rejoined = sat_out.iter().chain(doubted).filter(unfinished);
            assurance.standings.extend(rejoined.map(|interval| (*interval, Standing::Rejoined)));
            if !ahead.is_empty() {
                assurance.rejoined_ahead = (ahead.start, ahead.end);
            }
        })
        .await
    }

    async fn change(&self, change: impl FnOnce(&mut Knowledge)) -> Result<(), StoreError> {
        change(&mut self.shared.wanted.lock());
        let shared = self.shared.clone();
        let written = match self.shared.files {
            None => shared.write(),
            Some(_) => tokio::task::spawn_blocking(move || shared.write())
                .await
                .unwrap_or_else(|error| Err(io::Error::other(error))),
        };
        written.map_err(|error| StoreError::Failed(format!("or to its record in the key folder: {error}")))
    }
}

impl Shared {
    /// Writes all that is wanted, unless another call has done so meanwhile.
    fn write(&self) -> io::Result<()> {
        let mut files = self.files.as_ref().map(Mutex::lock);
        let wanted = self.wanted.lock().clone();
        let known = self.known.lock().clone();
        if let Some(files) = files.as_mut().filter(|_| wanted != known) {
            if wanted.record != known.record {
                files.write_record(&wanted.record)?;
            }
            files.write_copy(&wanted.record, &wanted.assurance)?;
        }
        *self.known.lock() = wanted;
        Ok(())
    }

    /// Whatever took the copy may have taken the notes of votes too, so they are always written first.
    ///
    /// A note that fails meanwhile waits for the lock on the files, and gives the copy up again before its vote is sent.
    fn mend_copy(&self, files: &mut Files) {
        let is_lacking = files.lacks_copy() || self.votes.lock().lacks_file();
        if is_lacking && self.votes.lock().write().is_ok() {
            let known = self.known.lock().clone();
            // If this fails there is still no copy, which is safe.
            let _ = files.resume_copy(&known.record, &known.assurance);
        }
    }
}

impl RecordContents {
    fn end(&self) -> Interval {
        self.entries.last_key_value().map_or(self.floor, |(last, _)| last + 1)
    }

    /// Whether this can be a later version of another record. A line goes only as the floor passes it, and falls only to 0.
    fn may_follow(&self, earlier: &Self) -> bool {
        let is_kept = |(interval, before): (&Interval, &u64)| {
            self.entries.get(interval).is_some_and(|now| now >= before || *now == 0)
        };
        self.floor >= earlier.floor
            && self.stances.joined(earlier.stances) == self.stances
            && earlier.entries.range(self.floor..).all(is_kept)
    }

    /// All that either of two records demands.
    fn joined(&self, other: &Self) -> Self {
        let (floor, mut entries) = (self.floor.max(other.floor), BTreeMap::new());
        for (&interval, &count) in self.entries.range(floor..).chain(other.entries.range(floor..)) {
            let needed = entries.entry(interval).or_default();
            *needed = count.max(*needed);
        }
        Self { floor, entries, lives: self.lives.clone(), stances: self.stances.joined(other.stances) }
    }
}

impl Assurance {
    fn since(uptime_ms: u64) -> Self {
        Self { since: Some(uptime_ms), needs_life: true, ..Self::default() }
    }

    /// Also marks a record that is blank.
    fn after_boot(uptime_ms: u64, record: &mut RecordContents) -> Self {
        let is_first_start = *record == RecordContents::default();
        if is_first_start {
            record.lives.origin = Origin::Blank;
        }
        Self { is_first_start, permit: Permit::AFTER_BOOT, ..Self::since(uptime_ms) }
    }
}
