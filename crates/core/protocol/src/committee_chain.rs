//! The committee chain: which committee is in charge of which interval, as anyone can verify from one committee file.

use crate::amendment::{Amendment, AmendmentError, Place, Step};
use crate::committee::{Committee, CommitteeFile};
use crate::datagram::{Response, Wanted};
use crate::totals::SignedSummary;
use crate::{Bytes, Hash, Interval, Shared, UnixMs, wire};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::RangeInclusive;
use serde::{Deserialize, Serialize};

/// Totals are promised within this long of the cutoff.
pub const PUBLISHING_MS: u64 = 60_000;
/// A change may take this much of that time.
const ADOPTING_MS: u64 = PUBLISHING_MS / 2;
/// A reader's clock may be this slow before totals seem to come from the future.
const READER_SLOW_MS: u64 = 60_000;

/// A trusted committee, and each that has been proved to come after it. There may be later ones still.
#[derive(Clone, Debug)]
pub struct CommitteeChain {
    trusted: Shared<Committee>,
    later: Vec<Epoch>,
    /// For each of those, what [`Wanted::PREDECESSOR`] asks for, and its encoding.
    predecessors: Vec<(Shared<Handover>, Bytes)>,
    /// The committee that is to come after the newest, with the earliest interval that it could be in charge of.
    announced: Option<Epoch>,
}

#[derive(Clone, Debug)]
struct Epoch {
    from: Interval,
    committee: Shared<Committee>,
    handover: Shared<Handover>,
    /// Strangers ask for pieces of it, which must cost no more than a copy.
    encoded: Bytes,
}

impl Epoch {
    fn new(from: Interval, handover: Handover) -> Result<Self, AmendmentError> {
        let committee = Shared::new(Committee::new(handover.committee.clone())?);
        let encoded = wire::encode(&handover).into();
        Ok(Self { from, committee, handover: Shared::new(handover), encoded })
    }
}

impl CommitteeChain {
    /// Starts from a committee of any epoch. Nothing from before that epoch will verify.
    pub fn new(trusted: Shared<Committee>) -> Self {
        Self { trusted, later: Vec::new(), predecessors: Vec::new(), announced: None }
    }

    /// Adds the next epoch.
    pub fn extend(&mut self, handover: Handover) -> Result<(), AmendmentError> {
        let from = handover.verify(self.newest(), self.newest_since())?;
        let (committee, adoption) = (self.newest().file().clone(), handover.adoption.clone());
        let predecessor = Handover { place: handover.place, committee, adoption };
        self.later.push(Epoch::new(from, handover)?);
        let encoded = wire::encode(&predecessor).into();
        self.predecessors.push((Shared::new(predecessor), encoded));
        self.announced = None;
        Ok(())
    }

    /// Notes which committee the next epoch will have.
    pub fn announce(&mut self, announcement: Handover) -> Result<(), AmendmentError> {
        let earliest = announcement.verify_announcement(self.newest(), self.newest_since())?;
        self.announced = Some(Epoch::new(earliest, announcement)?);
        Ok(())
    }

    /// Each handover, and then the announcement if there is one: all that a copy of this chain needs.
    pub fn proofs(&self) -> impl Iterator<Item = &Handover> {
        self.later.iter().chain(&self.announced).map(|epoch| &*epoch.handover)
    }

    /// Adds the next of another chain's [`Self::proofs`].
    pub fn add_proof(&mut self, proof: Handover) -> Result<(), AmendmentError> {
        if proof.is(Step::Announcement) { self.announce(proof) } else { self.extend(proof) }
    }

    /// Names how far the chain has come: the announcement's amendment, or else the newest committee.
    pub fn tip(&self) -> Hash {
        let announcement = self.announced.as_ref().and_then(|it| it.handover.adoption.summary.amendment);
        announcement.unwrap_or(self.newest().fingerprint())
    }

    /// The committee that is announced and has not been handed over to, with the earliest that could be its first interval.
    pub fn announced(&self) -> Option<(Interval, &Shared<Committee>)> {
        self.announced.as_ref().map(|epoch| (epoch.from, &epoch.committee))
    }

    /// The announced committee, if a handover that is still unknown could put it in charge of this interval.
    pub fn successor_at(&self, interval: Interval) -> Option<&Shared<Committee>> {
        self.announced().filter(|(earliest, _)| *earliest <= interval).map(|(_, committee)| committee)
    }

    /// The last committee that is certain to serve: the announced one, or else the newest. Its utility signs new rows.
    pub fn last_fixed(&self) -> &Shared<Committee> {
        self.announced().map_or(self.newest(), |(_, committee)| committee)
    }

    /// The announcement of an epoch, until the handover to it.
    pub fn announcement(&self, epoch: u32) -> Option<&Handover> {
        self.announced.as_ref().map(|it| &*it.handover).filter(|it| it.committee.terms.epoch == epoch)
    }

    fn newest_since(&self) -> Interval {
        self.later.last().map_or(0, |epoch| epoch.from)
    }

    /// The committee in charge of an interval.
    pub fn committee_at(&self, interval: Interval) -> &Shared<Committee> {
        let epoch = self.later.iter().rev().find(|epoch| epoch.from <= interval);
        epoch.map_or(&self.trusted, |epoch| &epoch.committee)
    }

    /// An interval's cutoff, which its own committee sets.
    pub fn cutoff(&self, interval: Interval) -> UnixMs {
        self.committee_at(interval).schedule().cutoff(interval)
    }

    /// The times at which an interval can be the latest: from its close until the next one's totals are overdue.
    pub fn freshness(&self, interval: Interval) -> RangeInclusive<UnixMs> {
        let schedule = self.trusted.schedule();
        let overdue =
            self.cutoff(interval.saturating_add(1)).saturating_add(PUBLISHING_MS.min(schedule.interval_ms));
        schedule.close(interval).saturating_sub(READER_SLOW_MS)..=overdue
    }

    /// From when nobody proposes or votes for a change in an interval.
    ///
    /// Beside two liars, one honest voter that lacks a change holds up every proposal that names it. So the change is
    /// given up while there is still time for the totals. Where intervals are short that is sooner, so that its notice
    /// is not cut short: when the next interval has opened and this one's totals are overdue.
    pub fn adoption_deadline(&self, interval: Interval) -> UnixMs {
        let (schedule, cutoff) = (self.trusted.schedule(), self.cutoff(interval));
        let overdue = cutoff.saturating_add(PUBLISHING_MS.min(schedule.interval_ms));
        schedule.opening(interval.saturating_add(1)).max(overdue).min(cutoff.saturating_add(ADOPTING_MS))
    }

    /// The committee that this committee chain starts from.
    pub fn trusted(&self) -> &Shared<Committee> {
        &self.trusted
    }

    /// The last committee that was adopted. Its time may not have come yet.
    pub fn newest(&self) -> &Shared<Committee> {
        self.committee_at(Interval::MAX)
    }

    /// Only the newest committee can adopt another, so each handover is signed by the committee just before it.
    pub fn is_newest_in_charge(&self, interval: Interval) -> bool {
        self.later.last().is_none_or(|epoch| epoch.from <= interval)
    }

    /// The first interval that a committee which is not in this committee chain could be in charge of.
    pub fn earliest_succession(&self) -> Interval {
        self.newest_since().saturating_add(self.newest().terms().notice_intervals)
    }

    /// Each committee, oldest first, with its first interval. The trusted one's is given as 0.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = (Interval, &Shared<Committee>)> {
        [(0, &self.trusted)].into_iter().chain(self.later.iter().map(|epoch| (epoch.from, &epoch.committee)))
    }

    /// The proof of each epoch after the trusted one.
    pub fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.later.iter().map(|epoch| &*epoch.handover)
    }

    /// The proof of one epoch, or with [`Wanted::PREDECESSOR`] added, of the one before.
    pub fn handover(&self, epoch: u32) -> Option<&Handover> {
        let predecessor = || self.predecessor(epoch).map(|(proof, _)| &**proof);
        self.handovers().find(|handover| handover.committee.terms.epoch == epoch).or_else(predecessor)
    }

    fn predecessor(&self, wanted: u32) -> Option<&(Shared<Handover>, Bytes)> {
        let epoch = wanted.checked_sub(Wanted::PREDECESSOR + 1)?;
        self.predecessors.iter().find(|(proof, _)| proof.committee.terms.epoch == epoch)
    }

    /// The answer to a meter that fetches a handover or an announcement in datagrams.
    pub fn piece(&self, wanted @ Wanted { epoch, offset, bytes }: Wanted) -> Response {
        let (kind, epoch) = match wanted.announced_epoch() {
            Some(epoch) => (self.announced.as_slice(), epoch),
            None => (&self.later[..], epoch),
        };
        let known = kind.iter().find(|known| known.committee.terms().epoch == epoch);
        if self.announcement(wanted.epoch).is_some() {
            return Response::only_announced();
        }
        let predecessor = || self.predecessor(wanted.epoch).map(|(_, encoded)| encoded);
        let whole = known.map(|known| &known.encoded).or_else(predecessor).map_or(&[][..], |bytes| bytes);
        let rest = whole.get(offset as usize..).unwrap_or_default();
        Response::Piece { total: whole.len() as u32, bytes: rest[..bytes.min(rest.len())].into() }
    }
}

/// Proof that a committee handed over to the next, or announced it. It is all that a meter needs to know of the
/// amendments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Handover {
    /// The amendment's place.
    pub place: Place,
    /// The next committee.
    pub committee: CommitteeFile,
    /// The old committee's summary that names the amendment.
    pub adoption: SignedSummary,
}

impl Handover {
    /// Checks that `newest`, in charge since that interval, has handed over. Returns the next committee's first
    /// interval. That committee's own signatures are left to [`Committee::new`].
    pub fn verify(&self, newest: &Committee, since: Interval) -> Result<Interval, AmendmentError> {
        self.verify_as(Step::Handover, newest, since)
    }

    /// The same for an announcement. Returns the earliest that the next committee's first interval can be, since the
    /// handover is adopted more than a notice later.
    pub fn verify_announcement(
        &self,
        newest: &Committee,
        since: Interval,
    ) -> Result<Interval, AmendmentError> {
        let noticed = self.verify_as(Step::Announcement, newest, since)?;
        Ok(noticed.saturating_add(1).saturating_add(newest.terms().notice_intervals))
    }

    #[inline(always)]
    fn is(&self, step: Step) -> bool {
        self.adoption.summary.amendment
            == Some(Amendment::digest_of_committee(&self.place, step, &self.committee))
    }

    fn verify_as(&self, step: Step, newest: &Committee, since: Interval) -> Result<Interval, AmendmentError> {
        let summary = &self.adoption.summary;
        self.adoption.verify(newest)?;
        if !self.is(step) || summary.interval < since {
            return Err(AmendmentError::NotAdopted);
        }
        self.committee.terms.may_follow(newest)?;
        Ok(summary.interval.saturating_add(newest.terms().notice_intervals))
    }
}
