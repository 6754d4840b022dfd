//! The history: every amendment that has been adopted, with the proof.
//!
//! An honest operator votes for an amendment in interval `k` only once it has the totals of all intervals before
//! `k`, and only if the amendment then continues the chain. So none is adopted twice and no two rivals both are,
//! and a quorum's signatures on one summary prove an adoption with no need to see any other interval.

use crate::amendment::{AMENDMENT_BYTES_MAX, Amendment, AmendmentError, Change, Place};
use crate::certificate::{Certificate, Motion};
use crate::committee::Committee;
use crate::committee_chain::{CommitteeChain, Handover};
use crate::registry::Registry;
use crate::roster::Roster;
use crate::totals::SignedSummary;
use crate::{Interval, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// Only swaps and stolen keys are signed for while so many adopted changes do not hold yet. A worker has seats for just one
/// more, so in a stall the totals after any further change wait.
pub const COMING_TERMS_MAX: usize = 3;

/// The amendments since the first committee file. There may be later ones still. Clones share them.
#[derive(Clone, Debug)]
pub struct History {
    committee_chain: CommitteeChain,
    adoptions: Vec<Arc<Adoption>>,
}

impl History {
    /// The history of a deployment that has had no amendment, given its committee of epoch 0.
    pub fn new(first: Arc<Committee>) -> Self {
        Self { committee_chain: CommitteeChain::new(first), adoptions: Vec::new() }
    }

    /// Adds the next adoption. The quorum that signed it answers for the rows inside.
    pub fn extend(&mut self, adoption: Arc<Adoption>) -> Result<(), AmendmentError> {
        let summary = &adoption.proof.summary;
        let committee = self.committee_chain.committee_at(summary.interval);
        adoption.proof.verify(committee)?;
        let mut place = self.next_place();
        let signed_for = adoption.amendments.first().map(|first| first.signed_place());
        let mut signed_for = signed_for.filter(|head| self.takes_rows_for(*head));
        for amendment in &adoption.amendments {
            let signed = amendment.signed_place();
            if amendment.place() != place || Some(signed) != signed_for {
                return Err(AmendmentError::OutOfPlace(self.next_place().sequence));
            }
            amendment.check_warrant(self.basis_of(amendment))?;
            place = amendment.next_place();
            signed_for = Some(Place { sequence: signed.sequence + 1, previous: amendment.signed_digest() });
        }
        let (last, others) = adoption.amendments.split_last().ok_or(AmendmentError::NotAdopted)?;
        if summary.amendment != Some(last.digest())
            || self.adoptions.last().is_some_and(|before| before.interval() >= summary.interval)
            || others.iter().any(|amendment| !matches!(amendment.change(), Change::Roster(_)))
            || (!matches!(last.change(), Change::Roster(_)) && !others.is_empty())
        {
            return Err(AmendmentError::NotAdopted);
        }
        let motion = Motion { interval: summary.interval, head: self.next_place(), last: last.digest() };
        if adoption.certificate.motion != motion {
            return Err(AmendmentError::Uncertified(committee.threshold().quorum()));
        }
        adoption.certificate.verify(committee)?;
        if let Change::Committee(file) | Change::Announcement(file) = last.change() {
            // A stored history may have handovers that were never announced.
            if self.committee_chain.announced().is_some() && !self.is_in_turn(last, summary.interval) {
                return Err(AmendmentError::OutOfTurn);
            }
            let (place, adoption) = (last.place(), adoption.proof.clone());
            self.committee_chain.add_proof(Handover { place, committee: (**file).clone(), adoption })?;
        }
        self.adoptions.push(adoption);
        Ok(())
    }

    /// Whether rows that were signed for a place can come next. They can until other rows are adopted, or another key for
    /// the utility. So they are adopted once at most, and only for the roster that the utility had before it.
    pub fn takes_rows_for(&self, head: Place) -> bool {
        let utility = self.committee_chain.last_fixed().terms().utility;
        let mut passed = self.amendments().rev().take_while(|it| match it.change() {
            Change::Roster(_) => false,
            Change::OverlapEnd => true,
            Change::Committee(file) | Change::Announcement(file) => file.terms.utility == utility,
        });
        head == self.next_place() || passed.any(|it| it.place() == head)
    }

    /// A run that the utility has signed, as it would be adopted next, if it still can be.
    pub fn carry(&self, run: &[Arc<Amendment>]) -> Option<Vec<Arc<Amendment>>> {
        let (head, mut place) = (run.first()?.place(), self.next_place());
        if run.iter().any(|it| it.is_carried() || !matches!(it.change(), Change::Roster(_))) {
            return None;
        }
        if head == place {
            return Some(run.to_vec());
        }
        let carry = |signed: &Arc<Amendment>| {
            let carried = signed.carried_to(place);
            place = carried.next_place();
            (wire::encode(&carried).len() < AMENDMENT_BYTES_MAX).then(|| Arc::new(carried))
        };
        self.takes_rows_for(head).then(|| run.iter().map(carry).collect())?
    }

    /// The committee that the next amendment is checked against. An announcement is enough to replace the utility's key.
    pub fn basis_of(&self, amendment: &Amendment) -> &Arc<Committee> {
        match amendment.change() {
            Change::Roster(_) => self.committee_chain.last_fixed(),
            _ => self.committee_chain.newest(),
        }
    }

    /// Whether operators may sign and vote for an amendment in this interval, as far as the order of changes goes.
    ///
    /// Only the committee in charge announces the next, so that each proof verifies against the file before it.
    pub fn is_in_turn(&self, amendment: &Amendment, interval: Interval) -> bool {
        let chain = &self.committee_chain;
        match amendment.change() {
            Change::Roster(_) => true,
            Change::OverlapEnd => self.former_term(Interval::MAX).is_some(),
            Change::Announcement(_) => chain.announced().is_none() && chain.is_newest_in_charge(interval),
            Change::Committee(file) => {
                let from = interval.saturating_add(chain.trusted().terms().notice_intervals);
                chain.successor_at(from).is_some_and(|announced| *announced.terms() == file.terms)
            }
        }
    }

    /// The next amendment on the way to a committee: its announcement, or after an announcement the handover.
    pub fn step_towards(&self, next: &Committee) -> Amendment {
        let (place, file) = (self.next_place(), next.file().clone());
        match self.committee_chain.announced() {
            Some(_) => Amendment::handing_over(place, file),
            None => Amendment::announcing(place, file),
        }
    }

    /// The committees.
    pub fn committee_chain(&self) -> &CommitteeChain {
        &self.committee_chain
    }

    /// The adoptions, oldest first.
    pub fn adoptions(&self) -> &[Arc<Adoption>] {
        &self.adoptions
    }

    /// What an interval adopted, if anything.
    pub fn adoption_in(&self, interval: Interval) -> Option<&Arc<Adoption>> {
        self.adoptions.get(self.adoptions.binary_search_by_key(&interval, |it| it.interval()).ok()?)
    }

    /// The amendments, oldest first.
    pub fn amendments(&self) -> impl DoubleEndedIterator<Item = &Arc<Amendment>> {
        self.adoptions.iter().flat_map(|adoption| &adoption.amendments)
    }

    /// Where the next amendment belongs.
    pub fn next_place(&self) -> Place {
        let start = Place { sequence: 0, previous: self.committee_chain.trusted().fingerprint() };
        self.amendments().next_back().map_or(start, |last| last.next_place())
    }

    /// The first interval in which an adoption holds.
    pub fn holds_from(&self, adoption: &Adoption) -> Interval {
        adoption.interval().saturating_add(self.committee_chain.trusted().terms().notice_intervals)
    }

    /// The first interval that has the same committee and roster as this one. It names their term.
    pub fn term_of(&self, interval: Interval) -> Interval {
        self.terms().rfind(|from| *from <= interval).unwrap_or(0)
    }

    /// The first interval of each term but the first, in order.
    pub fn terms(&self) -> impl DoubleEndedIterator<Item = Interval> {
        self.adoptions.iter().filter(|it| !it.is_announcement()).map(|adoption| self.holds_from(adoption))
    }

    /// The roster of an interval, given the first.
    pub fn roster_at(&self, first: Roster, interval: Interval) -> Roster {
        match self.amendments_at(interval).next_back() {
            Some(last) => self.registry(&first, last.next_place().sequence).roster(),
            None => first,
        }
    }

    /// The amendments that hold in an interval, oldest first. Announcements change nothing, and are left out.
    pub fn amendments_at(&self, interval: Interval) -> impl DoubleEndedIterator<Item = &Arc<Amendment>> {
        self.in_force(interval)
            .iter()
            .filter(|it| !it.is_announcement())
            .flat_map(|adoption| &adoption.amendments)
    }

    /// What the first `count` amendments make of the first roster.
    pub fn registry<'a>(&'a self, first: &'a Roster, count: u64) -> Registry<'a> {
        let mut registry = Registry::new(first);
        let amendments = self.amendments().take_while(|amendment| amendment.place().sequence < count);
        amendments.for_each(|amendment| registry.apply(amendment.change()));
        registry
    }

    /// The adoptions that hold in an interval, oldest first.
    pub fn in_force(&self, interval: Interval) -> &[Arc<Adoption>] {
        &self.adoptions[..self.adoptions.partition_point(|adoption| self.holds_from(adoption) <= interval)]
    }
}

/// What one interval's decision adopted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Adoption {
    /// The interval's summary, which names the last amendment.
    pub proof: SignedSummary,
    /// Who signed for the change, and on what grounds. Nodes may keep different ones. It proves no adoption.
    pub certificate: Certificate,
    /// A run of roster changes, in order, or one amendment of another kind.
    pub amendments: Vec<Arc<Amendment>>,
}

impl Adoption {
    /// The interval.
    pub fn interval(&self) -> Interval {
        self.proof.summary.interval
    }

    /// Whether it only announces a committee.
    pub fn is_announcement(&self) -> bool {
        self.amendments.first().is_some_and(|it| matches!(it.change(), Change::Announcement(_)))
    }
}
