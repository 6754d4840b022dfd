//! The intervals in which a worker takes no full part, and why. Its status and its readiness go by these.

use super::{Moment, RoundSupervisor};
use crate::Runtime;
use crate::membership::Membership;
use crate::recovery::anchoring::{self, Lapse};
use crate::recovery::lives::Clearing;
use crate::round::RoundHandle;
use gridsum_aggregator::{Impasse, Phase, Standing};
use gridsum_protocol::Interval;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// How long after rounds could first open one may be in doubt, before its operator is told that it sits out. Links form
/// and statuses cross in less.
const DOUBT_MS: u64 = 5_000;
/// The same for a round that may only follow its peers, counted from the cutoff. Most intervals are decided in less.
const RESTRAINT_MS: u64 = 15_000;

/// The intervals that are due a round, and get none.
#[derive(Default)]
pub(crate) struct Withheld {
    /// The first unsettled interval at the time when the other fields were worked out.
    pub settled: Interval,
    /// The intervals that the worker sits out, and that its operator could make it rejoin.
    pub sitting_out: Vec<Interval>,
    /// Those of them that are sat out for a lost log, and are a notice old or keep later ones from having rounds.
    pub holding_up: Vec<Interval>,
    /// Those of them that the anchor has a part in.
    pub lapses: BTreeMap<Interval, Lapse>,
    /// The intervals, published or not, of which the record shows that the data folder has lost the log, or some of it. That
    /// makes the worker one of the `f` faults there, which a machine that was restored or has started late is not.
    pub lost: BTreeSet<Interval>,
    /// The unpublished intervals for which it has no round, and will open none.
    pub absent: BTreeSet<Interval>,
    /// Those whose rounds wait for peers to confirm the disk after a boot. After a while they are among the above too.
    pub doubted: Vec<Interval>,
    /// Those in which it has been confirmed, and may only follow its peers. Once overdue they are among the first too.
    pub restrained: Vec<Interval>,
    /// Why five operators that have booted do not end such a wait. A remedy is named only once the totals are overdue.
    pub impasses: BTreeMap<Interval, Impasse>,
    /// Those whose rounds are being replayed, or wait for peers to confirm the disk, as after any restart.
    pub recovering: Vec<Interval>,
    /// Those that have opened beyond the horizon, or beyond the limit on rounds.
    pub ahead: Range<Interval>,
    /// The first that waits only because too many older ones are unpublished.
    pub first_without_place: Option<Interval>,
    /// Those that would take room on the disk which an older interval needs to finish.
    pub crowded_out: Vec<Interval>,
}

impl Withheld {
    /// Why the worker takes no full part in one of these intervals, for its status and its log.
    pub fn reason(&self, interval: Interval, lives: &Clearing, membership: &Membership) -> String {
        let wait = self.wait(interval, lives, membership);
        match self.impasses.get(&interval) {
            None => wait,
            Some(Impasse::HasForgotten) => format!(
                "{wait}; a peer has shown it a batch of its own that its disk lacks, so this machine has been restored"
            ),
            Some(Impasse::StayedUp(peers)) => format!(
                "{wait}; if no operator has restored a machine, operators {} can end that by rebooting their nodes' \
                 machines, and not their anchors",
                Vec::from_iter(peers.iter().map(|peer| peer.to_string())).join(", ")
            ),
        }
    }

    fn wait(&self, interval: Interval, lives: &Clearing, membership: &Membership) -> String {
        let committee = membership.committee_at(interval);
        let needed = committee.threshold().quorum();
        if let Some(lapse) = self.lapses.get(&interval) {
            match lapse {
                Lapse::Refused(why) => format!("it sits out interval {interval}, as {why}"),
                Lapse::Following(..) => format!(
                    "it sits out interval {interval} until peers have sent it all that its lost log had followed"
                ),
            }
        } else if self.doubted.contains(&interval) && lives.is_doubtful(&committee) {
            format!(
                "it sits out interval {interval} and all later ones, as its machine or host name is new, or it may \
                 have served from another machine, until {needed} peers have noted this one or you run `gridsum rejoin`"
            )
        } else if self.doubted.contains(&interval) {
            format!(
                "it sits out interval {interval}, which was open when its machine booted, until {needed} peers \
                 confirm that its disk has forgotten nothing"
            )
        } else if self.restrained.contains(&interval) {
            format!(
                "it only follows its peers in interval {interval}, which was open when its machine booted, and \
                 cannot stand in for one that fails"
            )
        } else {
            format!("it sits out interval {interval}, as its disk has lost what it said there")
        }
    }
}

impl<E: Runtime> RoundSupervisor<E> {
    /// Notes an interval that is due a round, and is sat out.
    pub(super) fn note_sitting_out(&self, withheld: &mut Withheld, interval: Interval, moment: &Moment) {
        let services = &self.services;
        if services.anchor.lapse(interval).is_none() && services.participation.expects_log(interval) {
            withheld.lost.insert(interval);
        }
        let can_rejoin = interval >= services.participation.floor() && !self.is_over(interval, moment);
        if can_rejoin {
            withheld.sitting_out.push(interval);
            withheld.absent.insert(interval);
        }
    }

    /// Adds the intervals from the `horizon` on, and those whose open rounds wait.
    pub(super) fn note_waits(&self, withheld: &mut Withheld, horizon: Interval, moment: &Moment) {
        let (services, membership) = (&self.services, &self.membership);
        let Moment { now, time_of_day, end, ref configuration, .. } = *moment;
        let is_over = |interval| self.is_over(interval, moment);
        let notice = configuration.horizon() - configuration.foreseen;
        // An older one may be stuck for good, so each has its own notice.
        let holds_up =
            |it: &Interval| end > it.saturating_add(notice) || *it == configuration.settled && end > horizon;
        withheld.holding_up = withheld.absent.iter().copied().filter(holds_up).collect();
        let is_following =
            |interval: &&Interval| services.anchor.lapse(**interval).is_some() && !is_over(**interval);
        withheld.sitting_out.extend(self.open.keys().filter(is_following));
        withheld.lapses =
            withheld.sitting_out.iter().filter_map(|it| Some((*it, services.anchor.lapse(*it)?))).collect();
        // An interval beyond the horizon cannot have a round yet. If it will have to be sat out, that is said now, or
        // the worker would seem ready until then.
        let ahead = self.maybe_joined_through.filter(|last| *last >= horizon);
        withheld
            .sitting_out
            .extend(ahead.filter(|last| self.sitting_out.applies(*last, false, true) && !is_over(*last)));
        withheld.ahead = horizon..end;
        withheld.first_without_place = Some(horizon).filter(|it| *it < configuration.horizon());
        withheld.doubted = self.doubted().into_iter().filter(|interval| !is_over(*interval)).collect();
        let has_waited = |interval: &&Interval| {
            let opening = membership.opening(**interval);
            let may_end = services.anchor.has_missed_nothing_since(opening)
                || services.anchor.store_kept_since(opening).is_some();
            let wait_ms = DOUBT_MS + if may_end { anchoring::STAND_IN_MS } else { 0 };
            self.resumed_ms.is_some_and(|resumed| now.abs_diff(resumed) >= wait_ms)
        };
        withheld.sitting_out.extend(withheld.doubted.iter().filter(has_waited));
        let restrained =
            self.restrained(|interval| !is_over(interval) && !withheld.doubted.contains(&interval));
        let is_overdue = |interval: &&Interval| time_of_day >= membership.cutoff(**interval) + RESTRAINT_MS;
        withheld.sitting_out.extend(restrained.iter().filter(is_overdue));
        let impasse = |(&interval, round): (&Interval, &Arc<RoundHandle>)| {
            let impasse = round.progress.borrow().as_ref()?.impasse?;
            (impasse == Impasse::HasForgotten || is_overdue(&&interval)).then_some((interval, impasse))
        };
        withheld.impasses = self.rounds.borrow().iter().filter_map(impasse).collect();
        withheld.sitting_out.sort_unstable();
        withheld.sitting_out.dedup();
        withheld.restrained = restrained;
        withheld.recovering = self.recovering().into_iter().filter(|interval| !is_over(*interval)).collect();
    }

    /// The intervals whose rounds do nothing in this worker's name until more peers have confirmed its disk.
    fn doubted(&self) -> Vec<Interval> {
        let waits = |(interval, round): &(&Interval, &Arc<RoundHandle>)| {
            self.services.lives.is_doubtful(&round.seat.committee)
                && !anchoring::may_stand_in(&self.services, &self.membership, **interval)
                || self.services.participation.standing(**interval) == Standing::InDoubt
                    && round.progress.borrow().as_ref().is_none_or(|it| it.phase == Phase::Recovering)
        };
        self.rounds.borrow().iter().filter(waits).map(|(interval, _)| *interval).collect()
    }

    /// The intervals whose rounds ack nothing yet. A fresh round has no progress for a moment too, and does not count.
    fn recovering(&self) -> Vec<Interval> {
        let waits = |(interval, round): &(&Interval, &Arc<RoundHandle>)| match &*round.progress.borrow() {
            Some(progress) => progress.phase == Phase::Recovering,
            None => self.may_have_joined(**interval),
        };
        self.rounds.borrow().iter().filter(waits).map(|(interval, _)| *interval).collect()
    }

    /// Those of the intervals in which this worker seals or votes only after enough peers have.
    fn restrained(&self, among: impl Fn(Interval) -> bool) -> Vec<Interval> {
        let follows =
            |round: &RoundHandle| round.progress.borrow().as_ref().is_some_and(|it| it.is_restrained);
        self.rounds
            .borrow()
            .iter()
            .filter(|(it, round)| among(**it) && follows(round))
            .map(|(it, _)| *it)
            .collect()
    }
}
