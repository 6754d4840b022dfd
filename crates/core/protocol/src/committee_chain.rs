//! The committee chain: which committee is in charge of which interval, as anyone can verify from one committee file.

use crate::amendment::{Amendment, AmendmentError, Place};
use crate::committee::{Committee, CommitteeFile};
use crate::datagram::{Response, Wanted};
use crate::totals::SignedSummary;
use crate::{Bytes, Interval, Shared, UnixMs, wire};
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
}

#[derive(Clone, Debug)]
struct Epoch {
    from: Interval,
    committee: Shared<Committee>,
    handover: Shared<Handover>,
    /// Strangers ask for pieces of it, which must cost no more than a copy.
    encoded: Bytes,
}

impl CommitteeChain {
    /// Starts from a committee of any epoch. Nothing from before that epoch will verify.
    pub fn new(trusted: Shared<Committee>) -> Self {
        Self { trusted, later: Vec::new() }
    }

    /// Adds the next epoch.
    pub fn extend(&mut self, handover: Handover) -> Result<(), AmendmentError> {
        let from = handover.verify(self.newest(), self.later.last().map_or(0, |epoch| epoch.from))?;
        let committee = Shared::new(Committee::new(handover.committee.clone())?);
        let encoded = wire::encode(&handover).into();
        self.later.push(Epoch { from, committee, handover: Shared::new(handover), encoded });
        Ok(())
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
        let from = self.later.last().map_or(0, |epoch| epoch.from);
        from.saturating_add(self.newest().terms().notice_intervals)
    }

    /// Each committee, oldest first, with its first interval. The trusted one's is given as 0.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = (Interval, &Shared<Committee>)> {
        [(0, &self.trusted)].into_iter().chain(self.later.iter().map(|epoch| (epoch.from, &epoch.committee)))
    }

    /// The proof of each epoch after the trusted one.
    pub fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.later.iter().map(|epoch| &*epoch.handover)
    }

    /// The proof of one epoch.
    pub fn handover(&self, epoch: u32) -> Option<&Handover> {
        self.handovers().find(|handover| handover.committee.terms.epoch == epoch)
    }

    /// The answer to a meter that fetches a handover in datagrams.
    pub fn piece(&self, Wanted { epoch, offset, bytes }: Wanted) -> Response {
        let known = self.later.iter().find(|known| known.committee.terms().epoch == epoch);
        let whole = known.map_or(&[][..], |known| &known.encoded);
        let rest = whole.get(offset as usize..).unwrap_or_default();
        Response::Piece { total: whole.len() as u32, bytes: rest[..bytes.min(rest.len())].into() }
    }
}

/// Proof that a committee handed over to the next. It is all that a meter needs to know of the amendments.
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
        let summary = &self.adoption.summary;
        let digest = Amendment::digest_of_handover(&self.place, &self.committee);
        self.adoption.verify(newest)?;
        if summary.amendment != Some(digest) || summary.interval < since {
            return Err(AmendmentError::NotAdopted);
        }
        self.committee.terms.may_follow(newest)?;
        Ok(summary.interval.saturating_add(newest.terms().notice_intervals))
    }
}
