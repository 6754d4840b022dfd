//! Looks for damage in the public folder, round and round. A mirror finds it first, but cannot tell its node.

use super::Shared;
use gridsum_protocol::{Hash, Interval, slice_roster};
use gridsum_public::Item;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// How many files of totals are checked in one pass after a start. A year of 400 districts takes nine minutes.
const TOTALS_PER_FIRST_PASS: usize = 16;
/// How fast files are read, on average. Two days' lists of two million meters take under six hours.
const BYTES_PER_MS: u64 = 1_000;

pub(super) struct Scrub {
    /// The totals before this interval are yet to be checked, this time round.
    unchecked_below: Interval,
    totals_per_pass: usize,
    next_totals: Instant,
    /// The other files that are, and when the next may be.
    others: Vec<Item>,
    next_other: Instant,
    /// Whether the operator has been told to replace its own roster.
    is_own_roster_given_up: bool,
}

impl Scrub {
    /// Totals are written without a sync, so a power cut may have torn some. The first time round is therefore quick.
    pub fn new(shared: &Shared) -> Self {
        Self {
            unchecked_below: end_of_totals(shared),
            totals_per_pass: TOTALS_PER_FIRST_PASS,
            next_totals: Instant::now(),
            others: Vec::new(),
            next_other: Instant::now(),
            is_own_roster_given_up: false,
        }
    }

    pub async fn pass(&mut self, shared: &Shared) -> io::Result<()> {
        let totals = self.check_totals(shared).await;
        totals.and(self.check_another(shared).await)
    }

    /// The publisher writes again those that are taken out of `written`.
    async fn check_totals(&mut self, shared: &Shared) -> io::Result<()> {
        if Instant::now() < self.next_totals {
            return Ok(());
        }
        if self.unchecked_below == 0 {
            (self.unchecked_below, self.totals_per_pass) = (end_of_totals(shared), 1);
        }
        for interval in (0..self.unchecked_below).rev().take(self.totals_per_pass) {
            self.unchecked_below = interval;
            if !shared.written.lock().totals.contains(interval) {
                continue;
            }
            let about = shared.folder.path(Item::Totals(interval)).metadata().ok();
            self.next_totals = Instant::now()
                + Duration::from_millis(about.as_ref().map_or(0, |it| it.len()) / BYTES_PER_MS);
            if !shared.folder.are_totals_sound(interval)? {
                note_damage(Item::Totals(interval));
                // If the file is a link, the archive's own is damaged too.
                shared.node.worker.archive().check_totals(interval).await.map_err(io::Error::other)?;
                shared.written.lock().totals.remove(interval);
            } else if about.is_some_and(|about| about.nlink() == 1) {
                shared.written.lock().unlinked.insert(interval);
            }
        }
        Ok(())
    }

    async fn check_another(&mut self, shared: &Shared) -> io::Result<()> {
        if Instant::now() < self.next_other {
            return Ok(());
        }
        let Some(item) = self.others.pop() else {
            self.others = others(shared);
            return Ok(());
        };
        let size = shared.folder.path(item).metadata().map(|about| about.len());
        self.next_other = Instant::now() + Duration::from_millis(size.as_ref().unwrap_or(&0) / BYTES_PER_MS);
        let is_sound = match item {
            // The link is to the archive's own file. If that is damaged, the archive drops it and fetches another.
            Item::List(interval) => {
                let lists = shared.node.worker.archive().lists();
                lists.check(interval).await.map_err(io::Error::other)?;
                size.is_ok() || !lists.is_saved(interval) || !shared.written.lock().lists.contains(&interval)
            }
            Item::Roster(digest) => !self.needs_roster(shared, digest),
            Item::Evidence(interval) => {
                !shared.node.worker.archive().evidence(interval).await.is_empty()
                    && shared.folder.is_sound(item)?
            }
            Item::Stubs(interval) if !shared.written.lock().stubs.contains(&interval) => true,
            _ => shared.folder.is_sound(item)?,
        };
        if !is_sound {
            note_damage(item);
            let mut written = shared.written.lock();
            match item {
                Item::List(interval) => _ = written.lists.remove(&interval),
                Item::Adoption(number) => written.adoptions = written.adoptions.min(number),
                Item::Stubs(interval) => _ = written.damaged_stubs.insert(interval),
                Item::Roster(_) => written.has_roster = false,
                _ => written.has_damaged_document = true,
            }
        }
        Ok(())
    }

    /// Whether the first roster is damaged or gone, and the operator's own file can take its place.
    fn needs_roster(&mut self, shared: &Shared, digest: Hash) -> bool {
        let file = File::open(shared.folder.path(Item::Roster(digest)));
        if file.is_ok_and(|file| slice_roster::check_file(file, digest).is_ok()) {
            self.check_own_roster(shared, &shared.folder.path(Item::Roster(digest)));
            return false;
        }
        let own_size = shared.node.first_roster.path().metadata().map_or(0, |about| about.len());
        self.next_other += Duration::from_millis(own_size / BYTES_PER_MS);
        let has_own = is_own_roster_sound(shared);
        shared.node.first_roster.set_lost(!has_own);
        has_own
    }

    /// Mends the operator's own file from the public one, which is sound.
    fn check_own_roster(&mut self, shared: &Shared, public: &Path) {
        let roster = &shared.node.first_roster;
        let (Ok(own), Ok(copy)) = (roster.path().metadata(), public.metadata()) else { return };
        if (own.dev(), own.ino()) != (copy.dev(), copy.ino()) && !self.is_own_roster_given_up {
            self.next_other += Duration::from_millis(own.len() / BYTES_PER_MS);
            if roster.check().is_err() {
                tracing::warn!("{} is damaged", roster.path().display());
                self.is_own_roster_given_up = !roster.mend_own(public) && !is_own_roster_sound(shared);
            }
        }
    }
}

fn end_of_totals(shared: &Shared) -> Interval {
    shared.written.lock().totals.latest().map_or(0, |latest| latest + 1)
}

/// They are checked from the last. Stubs are kept for the shortest time.
fn others(shared: &Shared) -> Vec<Item> {
    let written = shared.written.lock();
    let lists = written.lists.iter().copied().map(Item::List);
    let adoptions = (0..written.adoptions).map(Item::Adoption);
    let roster = written.has_roster.then(|| Item::Roster(shared.node.first_roster.digest()));
    let stubs = written.stubs.difference(&written.damaged_stubs).copied().map(Item::Stubs);
    written.documents.iter().copied().chain(roster).chain(adoptions).chain(lists).chain(stubs).collect()
}

/// Reads all of the operator's own roster, and says what to do if it is damaged.
pub(super) fn is_own_roster_sound(shared: &Shared) -> bool {
    let own = shared.node.first_roster.check();
    if let Err(error) = &own {
        tracing::error!(
            "the first roster is damaged, so the one in public/rosters is used, or a peer's; copy that over it: {error:#}"
        );
    }
    own.is_ok()
}

fn note_damage(item: Item) {
    tracing::warn!(?item, "a file in the public folder is damaged or gone, and is written again");
}
