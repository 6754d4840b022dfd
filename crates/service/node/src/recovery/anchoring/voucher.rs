//! Finds out since when the anchor has seen all that this worker has said.
//!
//! That it has been up is not enough. A spare's own anchor can have been up all along and know nothing, and one that was
//! copied or restored with its site knows only the past. So the worker keeps a cell that names its life and the anchor's
//! start. Only a machine that peers have cleared begins that cell, or a blank one at the first anchor. Any break begins it anew.
//!
//! A machine that serves on the anchor's word may do that too, if its process finds the cell just as it wrote it.
//!
//! A break that only clocks show may be a clock's mistake. So the cell remembers what held before. That holds again if a later
//! look finds no break since then, and peers' clocks bear that out.
//!
//! The cell also says since when the anchor has [`Kept`] its disk, which no restart ends.

use super::whole::{READS_MAX, Sighting, Whole};
use super::{Refill, Umpire, follow, permit, read_vouched, shows_silence};
use crate::membership::Membership;
use crate::recovery::clock::MonotonicMs;
use crate::recovery::lives::{Clearance, committees};
use crate::recovery::participation::KeptTime;
use crate::round::supervisor::Withheld;
use crate::worker::services::Services;
use crate::{Life, Runtime};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{About, Client, Read, StoreId, Topic};
use gridsum_protocol::{Interval, UnixMs, wire};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::sync::watch;

const PERIOD: Duration = Duration::from_millis(100);
/// How often the cell is renewed while nothing changes.
const RENEW_MS: u64 = 10_000;

/// How many fields the cell has gained since its first format.
const LATER_FIELDS: usize = 6;

/// The content of the cell.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Acquaintance {
    /// The last machine to have used this anchor without a break.
    life: Life,
    whole: Whole,
    /// The [`Umpire`]'s limit on the anchor's start. Cells of the first format end before it.
    peers_limit: Option<UnixMs>,
    /// The anchor's name for the run that was whole. Cells of the second format end before it.
    run: Option<u64>,
    /// What held, with its limit, before a break in the same run.
    disputed: Option<(Whole, UnixMs)>,
    kept: Option<Kept>,
    /// The anchor's uptime when it became whole, by which that can be dated again.
    whole_from_ms: Option<u64>,
    /// The worker's time at the anchor's uptime, for its next boot.
    time: Option<KeptTime>,
}

/// A store that has had all of this worker's writes since some time, unless it has been restored.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Kept {
    pub store: StoreId,
    pub since: UnixMs,
}

impl Acquaintance {
    /// Each field that an earlier format lacks is a zero.
    fn of(read: &Read) -> Option<Self> {
        let padded = |zeros| wire::decode_versioned(&[&read.cell.content[..], &vec![0; zeros]].concat()).ok();
        (0..=LATER_FIELDS).find_map(padded)
    }

    /// A run without a break has kept its disk too, which is all that an earlier format says. It names no store, so after a
    /// break it might be the sound beginning of a damaged one.
    fn kept_by(&self, store: StoreId, has_run_on: bool) -> Option<Kept> {
        let while_whole = has_run_on.then_some(Kept { store, since: self.whole.since });
        self.kept.or(while_whole).filter(|it| it.store == store)
    }
}

/// What the worker knows of its own machine.
#[derive(Clone, Copy, PartialEq)]
struct Machine {
    life: Option<Life>,
    is_cleared: bool,
    /// Peers have told of another machine, which may have had another anchor.
    has_rival: bool,
}

pub(crate) struct Voucher<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub membership: Membership,
    pub umpire: Umpire<E>,
    pub refill: Refill<E>,
    pub withheld: watch::Receiver<Withheld>,
}

impl<E: Runtime> Voucher<E> {
    pub async fn run(self, context: E, client: Client) {
        futures::join!(
            self.keep_cell(&context, client.clone()),
            self.refill.run(&context, &client),
            permit::attend(&context, &self.services)
        );
    }

    async fn keep_cell(&self, context: &E, client: Client) {
        let mut last: Option<(Machine, MonotonicMs)> = None;
        let (mut version, mut tried) = (0, Vec::new());
        loop {
            let (machine, now) = (self.machine(), self.services.monotonic_ms());
            let is_due = last.is_none_or(|(before, at)| before != machine || now >= at + RENEW_MS);
            if is_due && self.services.clock.trusted_ms().is_some() {
                let is_broken = machine.has_rival && !self.services.anchor.is_broken_off();
                // Only a cleared machine begins the cell, and so gives a permit.
                let is_cleared = machine.is_cleared && client.may_vouch();
                if is_cleared {
                    probe(&client).await;
                }
                let found =
                    self.renew(&client, Machine { is_cleared, ..machine }, is_broken, &mut version).await;
                let (whole, kept) = found.unwrap_or_default();
                *self.services.anchor.kept.lock() = kept;
                *self.services.anchor.whole.lock() = whole;
                self.services.anchor.is_broken_off.fetch_or(is_broken && whole.is_some(), SeqCst);
                last = Some((machine, now));
                self.recover_if_holding_up().await;
                tried.clear();
            }
            self.recover_lost(&mut tried).await;
            self.services.participation.note_sole_anchor(self.sole_since());
            self.look_for_silences(&client).await;
            context.sleep(PERIOD).await;
        }
    }

    /// Since when the cell has had no break, if `2f` peers know of no machine that could have had another anchor meanwhile.
    fn sole_since(&self) -> Option<UnixMs> {
        let Services { anchor, lives, participation, .. } = &*self.services;
        let committees = committees(&self.membership, participation);
        let is_sole = !committees.is_empty()
            && committees.iter().all(|(_, it)| lives.lacks_one_note_at_most(it))
            && (!lives.has_rival() || anchor.is_broken_off());
        anchor.whole.lock().filter(|_| is_sole).map(|it| it.since)
    }

    /// A machine that seems rebuilt sits out the open intervals, in case its record has forgotten them. If three do, those
    /// have no totals, and no cell to be recovered from.
    async fn look_for_silences(&self, client: &Client) {
        let (anchor, sat_out) = (&self.services.anchor, self.withheld.borrow().sitting_out.clone());
        for interval in sat_out {
            let opening = self.membership.opening(interval);
            if anchor.has_missed_nothing_since(opening)
                && !anchor.silences.lock().contains_key(&interval)
                && let Some(read) = read_vouched(&self.services, client, interval, opening).await
            {
                anchor.silences.lock().insert(interval, shows_silence(&read, interval));
            }
        }
    }

    /// Starts to recover any log that was lost in the vote. Takes up any recovery that was begun, and that a restart, the lack of
    /// a seat or a refusal has ended: a write of the process that lost the log may have landed meanwhile.
    async fn recover_lost(&self, tried: &mut Vec<Interval>) {
        let is_begun = |interval| self.services.participation.has_disowned_log(interval);
        let due = {
            let withheld = self.withheld.borrow();
            let is_due = |it: &Interval| !tried.contains(it) && (withheld.lost.contains(it) || is_begun(*it));
            Vec::from_iter(withheld.absent.iter().copied().filter(is_due))
        };
        for interval in due {
            tried.push(interval);
            let _ = follow(&self.services, &self.membership, interval, is_begun(interval)).await;
        }
    }

    /// Starts to recover each interval that is a notice old, or holds up later ones.
    ///
    /// Without a vote it waits so long because its lane will end without the reports that it has lost, and liars could use that
    /// lane to leave out a reading that two slow honest peers hold.
    async fn recover_if_holding_up(&self) {
        let holding_up = self.withheld.borrow().holding_up.clone();
        for interval in holding_up {
            if let Err(why) = follow(&self.services, &self.membership, interval, true).await {
                tracing::warn!(
                    interval,
                    "it holds up later intervals, and only `gridsum rejoin --accept-risk` can end that: {why}"
                );
            }
        }
    }

    fn machine(&self) -> Machine {
        let (record, lives) = (&self.services.participation, &self.services.lives);
        let least = committees(&self.membership, record).iter().map(|(_, it)| lives.clearance(it)).min();
        Machine {
            life: record.life(),
            is_cleared: least >= Some(Clearance::Cleared),
            has_rival: lives.has_rival(),
        }
    }

    /// What the cell holds, if it names one of this record's lives. The first anchor's begins with none.
    fn own(&self, read: &Read, seen: Sighting) -> Option<Acquaintance> {
        let Services { anchor, participation: record, .. } = &*self.services;
        let first = anchor.first_at(self.services.now()).filter(|_| record.is_blank());
        let unused = first.and_then(|it| it.unused(read, seen)).map(|whole| Acquaintance {
            life: Life::default(),
            whole,
            peers_limit: None,
            run: None,
            disputed: None,
            kept: None,
            whole_from_ms: None,
            time: None,
        });
        Acquaintance::of(read).or(unused).filter(|it| record.has_had(it.life))
    }

    /// Once the first anchor's cell names a machine, it can vouch for no other blank one.
    fn note_use(&self, about: About, held: Option<Acquaintance>) {
        if let Some(held) = held.filter(|it| it.life != Life::default()) {
            self.services.anchor.first.lock().take_if(|first| first.has_led_to(about, held.whole));
        }
    }

    /// Reads the cell until an answer shows when the anchor started.
    async fn read(&self, client: &Client) -> Option<(Read, Sighting)> {
        let (mut was_slow, mut prompt) = (false, 0);
        loop {
            let (read, seen) = Sighting::read(client, Topic::Machine, || self.services.now()).await;
            if seen.is_prompt() {
                prompt += 1;
                if prompt == READS_MAX || !self.own(&read, seen).is_some_and(|it| it.whole.is_unclear(seen)) {
                    return Some((read, seen));
                }
            } else if std::mem::replace(&mut was_slow, true) {
                // One that is always slow must not keep the worker from being cleared.
                permit::review(&self.services, &self.membership, false).await.ok()?;
            }
        }
    }

    /// The longest that the anchor can be shown to have lost no time, by what was `known`.
    async fn unbroken(&self, known: Acquaintance, seen: Sighting) -> Option<Acquaintance> {
        if known.run.is_some_and(|run| run != seen.about.run) {
            return None;
        }
        if let Some((whole, limit)) = known.disputed.filter(|(whole, _)| whole.has_answered(seen.start()))
            && self.umpire.upholds(seen.about, limit).await
        {
            return Some(Acquaintance {
                whole,
                peers_limit: Some(limit),
                disputed: None,
                whole_from_ms: None,
                ..known
            });
        }
        let has_run_on = match known.peers_limit.filter(|_| known.whole.is_disputed(seen)) {
            Some(limit) => self.umpire.upholds(seen.about, limit).await,
            None => known.whole.has_answered(seen.start()),
        };
        if has_run_on { Some(self.redated(known, seen).await) } else { None }
    }

    /// A cell that was begun by a clock that was ahead would vouch for none of the intervals that opened before that time came.
    async fn redated(&self, mut known: Acquaintance, seen: Sighting) -> Acquaintance {
        let since = known.whole_from_ms.map(|up_ms| seen.limit().saturating_add(up_ms));
        if let Some(since) = since.filter(|since| *since < known.whole.since)
            && self.umpire.upholds(seen.about, seen.limit()).await
        {
            known
                .kept
                .iter_mut()
                .filter(|kept| kept.since == known.whole.since)
                .for_each(|kept| kept.since = since);
            known.whole.since = since;
        }
        known
    }

    /// Writes the cell again. Returns since when the anchor has had no break, and since when it has kept its disk. `version` is
    /// the last that this process wrote.
    async fn renew(
        &self,
        client: &Client,
        machine: Machine,
        is_broken: bool,
        version: &mut u64,
    ) -> Option<(Option<Whole>, Option<Kept>)> {
        let asked = self.services.monotonic_ms();
        let (read, seen) = self.read(client).await?;
        let time = self.services.clock.heritable_ms(self.services.monotonic_ms());
        let time = time.map(|time| KeptTime { time, uptime_ms: seen.about.up_ms });
        self.services.anchor.first.lock().take_if(|first| first.has_ended(seen));
        self.note_use(read.about, Acquaintance::of(&read));
        let (own, now, store) = (self.own(&read, seen), seen.answered, read.about.store);
        let latest = own.filter(|it| !is_broken && self.services.participation.is_latest(it.life));
        let unbroken = match latest {
            Some(known) => self.unbroken(known, seen).await,
            None => None,
        };
        self.services.participation.note_anchor_as_left(unbroken.is_some());
        permit::review(&self.services, &self.membership, unbroken.is_some()).await.ok()?;
        let peers_limit = self.umpire.limit(seen.about, asked).or(unbroken.and_then(|it| it.peers_limit));
        let outlasted =
            self.outlasted(&read).filter(|_| unbroken.is_none() && !is_broken && !machine.is_cleared);
        let run = Some(seen.about.run);
        let disputed = match unbroken {
            Some(known) => known.disputed,
            None => latest
                .filter(|it| it.run == run)
                .and_then(|it| it.disputed.or(Some(it.whole).zip(it.peers_limit))),
        };
        // An anchor of an earlier version keeps its store's name when it starts on a damaged file.
        let is_newly_damaged = read.about.was_damaged && own.is_some_and(|it| it.run != run);
        let has_kept = !is_broken && !is_newly_damaged && read.cell.version >= *version;
        let still_kept =
            unbroken.or(own).filter(|_| has_kept).and_then(|it| it.kept_by(store, unbroken.is_some()));
        let kept = still_kept.or(Some(Kept { store, since: now }));
        let whole_from_ms = unbroken.map_or(Some(seen.about.up_ms), |known| known.whole_from_ms);
        let acquaintance = |life, whole, peers_limit| Acquaintance {
            life,
            whole,
            peers_limit,
            run,
            disputed,
            kept,
            whole_from_ms,
            time,
        };
        let next = match (unbroken, own, machine.life) {
            (Some(known), _, life) => Some(acquaintance(
                life.unwrap_or(known.life),
                Whole::new(known.whole.since, seen),
                peers_limit,
            )),
            (.., Some(life)) if machine.is_cleared && read.cell.version > 0 || outlasted.is_some() => {
                Some(acquaintance(life, Whole::new(now, seen), peers_limit))
            }
            // The break must outlast this process.
            (_, Some(own), life) => {
                let life = life.filter(|_| disputed.is_some()).unwrap_or(own.life);
                still_kept.map(|_| acquaintance(life, Whole::NONE, None))
            }
            // Another machine's cell can still vouch.
            _ if !read.cell.content.is_empty() => return None,
            _ => return self.services.participation.withdraw_permit().await.ok().and(None),
        };
        if next.is_some() && !self.services.participation.has_permitted() {
            self.services.participation.permit(self.services.monotonic_ms(), now).await.ok()?;
        }
        let content = next.as_ref().map(wire::encode_versioned).unwrap_or_default();
        let written = client.write(Topic::Machine, read.cell.stamp(), content, 0).await.ok()?;
        *version = written.stamp.version;
        self.note_use(written.about, next.filter(|_| !written.was_behind));
        // Until the cell names this machine, an earlier one would take it for its own.
        let next = next.filter(|it| Some(it.life) == machine.life);
        let next = next.filter(|_| written.about.store == store && !written.was_behind)?;
        if next.whole.since == Whole::NONE.since {
            return Some((None, next.kept));
        }
        *self.services.anchor.written.lock() = Some(written.stamp);
        self.services.anchor.is_outlasted.store(outlasted.is_some(), SeqCst);
        // Only this process knows that it has forgotten nothing of an interval that opened during the break.
        Some((Some(outlasted.map_or(next.whole, |since| Whole::new(since, seen))), next.kept))
    }

    /// Since when the anchor had been whole at this process's last write, if the cell is still just that.
    fn outlasted(&self, read: &Read) -> Option<UnixMs> {
        let anchor = &self.services.anchor;
        anchor.whole_since().filter(|_| *anchor.written.lock() == Some(read.cell.stamp()))
    }
}

/// The time that an earlier boot left at the anchor, and the uptime now, if the anchor has run since.
pub(crate) async fn kept_time<E: Runtime>(services: &Services<E>) -> Option<(KeptTime, u64)> {
    let read = services.anchor.client.as_ref()?.read(Topic::Machine).await;
    let held = Acquaintance::of(&read).filter(|it| it.run == Some(read.about.run))?;
    Some((held.time?, read.about.up_ms))
}

/// Gives a blank anchor something to remember. One that cannot is given no permit, and so never makes a restart wait.
async fn probe(client: &Client) {
    let cell = client.read(Topic::Machine).await.cell;
    if cell.version == 0 {
        let _ = client.write(Topic::Machine, cell.stamp(), Vec::new(), 0).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_anchor::Cell;

    #[test]
    fn a_cell_of_the_first_format_is_read_as_one_without_the_peers_limit() {
        let cell = Cell { version: 1, content: wire::encode_versioned(&(7_u64, 500_u64, [20_u64, 30])) };
        let about = About::default();
        let Acquaintance { whole, peers_limit, .. } =
            Acquaintance::of(&Read { cell, floor: 0, about }).unwrap();
        assert_eq!((whole.since, peers_limit), (500, None));
        assert_eq!([[20, 30], [20, 31]].map(|start| whole.has_answered(start)), [true, false]);
    }

    #[test]
    fn a_cell_of_the_second_format_has_been_kept_only_for_as_long_as_it_is_whole() {
        let content = wire::encode_versioned(&(7_u64, 500_u64, [20_u64, 30], Some(40_u64)));
        let read = Read { cell: Cell { version: 1, content }, floor: 0, about: About::default() };
        let held = Acquaintance::of(&read).unwrap();
        assert_eq!((held.peers_limit, held.run), (Some(40), None));
        let since = |has_run_on| held.kept_by([1; 16], has_run_on).map(|it| it.since);
        assert_eq!([true, false].map(since), [Some(500), None]);
    }
}
