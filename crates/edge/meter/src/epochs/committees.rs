//! The committees that a meter reports to. It keeps only the last two, because the whole chain would outgrow its flash.
//! An announced committee is one of the two.

use crate::storage::{Found, RecordStore};
use crate::{Error, Record, Storage};
use gridsum_protocol::committee::{Committee, CommitteeFile};
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::{Hash, Interval, Shared, UnixMs};

/// Whether the meter can find the predecessor of the committee that it trusts.
pub(crate) const LOOKS_BACK: bool = cfg!(feature = "early-committee");

pub(crate) struct Epochs {
    /// The fingerprint of the committee that the meter was told to trust.
    pub root: Hash,
    /// The newest committee's first interval. A handover is adopted ahead of that.
    pub from: Interval,
    pub previous: Shared<Committee>,
    pub newest: Shared<Committee>,
    /// The committee that is to follow the newest, and the earliest that its first interval can be.
    pub announced: Option<(Interval, Shared<Committee>)>,
    /// Whether the trusted committee has given a receipt, and no earlier reading waits. The record then holds just its
    /// fingerprint.
    has_answered: bool,
    /// Its earliest receipt's interval, while an earlier reading waits. The record then holds that too.
    #[cfg(feature = "early-committee")]
    first_answered: Interval,
    /// Whether the previous committee comes before the trusted one.
    is_predecessor: bool,
    /// The readings that still lack an answer from a committee which has made room, each with that committee.
    #[cfg(feature = "std")]
    pub stragglers: Vec<(Interval, Shared<Committee>)>,
}

impl Epochs {
    /// Reads the stored committees. If the record is damaged or does not descend from `trusted`, the meter starts from
    /// `trusted` and learns the handovers again.
    #[inline(never)]
    pub fn load(store: &mut RecordStore<impl Storage>, trusted: Shared<Committee>) -> Result<Self, Error> {
        let root = trusted.fingerprint();
        if let Some(epochs) = Self::load_announced(store, root)? {
            return Ok(epochs);
        }
        if let Found::Intact((began, from, previous, newest)) =
            store.read::<(Hash, Interval, CommitteeFile, CommitteeFile)>(Record::Epochs)?
            && let (Ok(previous), Ok(newest)) = (Committee::new(previous), Committee::new(newest))
            && [began, previous.fingerprint(), newest.fingerprint()].contains(&root)
        {
            let is_predecessor = LOOKS_BACK && began == newest.fingerprint();
            return Ok(Self {
                is_predecessor,
                ..Self::new(root, from, Shared::new(previous), Shared::new(newest))
            });
        }
        let has_answered = LOOKS_BACK && store.read(Record::Epochs)? == Found::Intact(root);
        #[cfg(feature = "early-committee")]
        if let Found::Intact((began, first_answered)) = store.read::<(Hash, Interval)>(Record::Epochs)?
            && began == root
        {
            return Ok(Self { first_answered, ..Self::new(root, 0, trusted.clone(), trusted) });
        }
        Ok(Self { has_answered, ..Self::new(root, 0, trusted.clone(), trusted) })
    }

    fn new(root: Hash, from: Interval, previous: Shared<Committee>, newest: Shared<Committee>) -> Self {
        Self {
            root,
            from,
            previous,
            newest,
            announced: None,
            has_answered: false,
            #[cfg(feature = "early-committee")]
            first_answered: Interval::MAX,
            is_predecessor: false,
            #[cfg(feature = "std")]
            stragglers: Vec::new(),
        }
    }

    pub fn verifies(&self, handover: &Handover) -> bool {
        handover.verify(&self.newest, self.from).is_ok()
    }

    pub fn adopt(&mut self, store: &mut RecordStore<impl Storage>, handover: Handover) -> Result<(), Error> {
        let from = handover.verify(&self.newest, self.from).or(Err(Error::Committee))?;
        let next = Committee::new(handover.committee).or(Err(Error::Committee))?;
        self.keep_previous(store);
        drop(self.announced.take());
        self.is_predecessor = false;
        // The new committee is used even if the write fails, because readings must not be dealt to the old keys.
        (self.from, self.previous) = (from, core::mem::replace(&mut self.newest, Shared::new(next)));
        Ok(store.write(Record::Epochs, &(self.root, from, self.previous.file(), self.newest.file()))?)
    }

    /// Offers the storage the committee that is about to make room. A failure must not hold up the next one.
    fn keep_previous(&self, store: &mut RecordStore<impl Storage>) {
        if self.previous.terms().epoch != self.newest.terms().epoch {
            let _ = store.storage.keep_committee(&self.previous, self.from, self.root);
        }
    }

    pub fn at(&self, interval: Interval) -> &Shared<Committee> {
        #[cfg(feature = "std")]
        if let Some((_, committee)) = self.stragglers.iter().find(|it| it.0 == interval) {
            return committee;
        }
        // The keys of the trusted committee's predecessor may be retired, so they get no more than one notice.
        let is_within_notice = self.from.saturating_sub(interval) <= self.newest.terms().notice_intervals;
        match interval < self.from && (is_within_notice || !(LOOKS_BACK && self.is_predecessor)) {
            true => &self.previous,
            false => &self.newest,
        }
    }
}

/// A committee's file does not say when it takes over, and a meter may be given it before then.
impl Epochs {
    pub fn may_be_early(&self) -> bool {
        LOOKS_BACK
            && self.newest.terms().epoch > 0
            && self.from == 0
            && !self.has_answered
            && self.announced.is_none()
    }

    /// Whether the trusted committee's first receipt has left an earlier reading waiting.
    pub fn has_passed_over(&self) -> bool {
        #[cfg(feature = "early-committee")]
        if self.first_answered != Interval::MAX {
            return true;
        }
        false
    }

    /// Notes that the trusted committee had taken over by this interval. `oldest` is the earliest whose reading waits.
    #[cfg(feature = "early-committee")]
    pub fn note_receipt(
        &mut self,
        store: &mut RecordStore<impl Storage>,
        interval: Interval,
        oldest: Option<Interval>,
    ) -> Result<(), Error> {
        if !self.may_be_early() {
            return Ok(());
        }
        if oldest.is_none_or(|oldest| oldest >= interval.min(self.first_answered)) {
            store.write(Record::Epochs, &self.root)?;
            self.has_answered = true;
        } else if interval < self.first_answered {
            store.write(Record::Epochs, &(self.root, interval))?;
            self.first_answered = interval;
        }
        Ok(())
    }

    /// The trusted committee's first interval and its predecessor, if this proves them.
    pub fn verify_predecessor(&self, now: UnixMs, mut proof: Handover) -> Option<(Interval, Committee)> {
        let previous =
            Committee::new(core::mem::replace(&mut proof.committee, self.newest.file().clone())).ok()?;
        let is_past = self.newest.schedule().opening(proof.adoption.summary.interval) <= now;
        let from = proof.verify(&previous, 0).ok()?;
        // Retired keys must get no interval from that of a receipt on.
        #[cfg(feature = "early-committee")]
        if from > self.first_answered {
            return None;
        }
        Some((from, previous)).filter(|_| is_past && self.may_be_early())
    }

    pub fn adopt_predecessor(
        &mut self,
        store: &mut RecordStore<impl Storage>,
        (from, previous): (Interval, Committee),
    ) -> Result<(), Error> {
        (self.from, self.previous, self.is_predecessor) = (from, Shared::new(previous), true);
        Ok(store.write(Record::Epochs, &(self.root, from, self.previous.file(), self.newest.file()))?)
    }
}

/// While a committee is announced, the record has the newest and that one, and then its earliest first interval.
impl Epochs {
    fn load_announced(store: &mut RecordStore<impl Storage>, root: Hash) -> Result<Option<Self>, Error> {
        if let Found::Intact((began, from, newest, next, earliest)) =
            store.read::<(Hash, Interval, CommitteeFile, CommitteeFile, Interval)>(Record::Epochs)?
            && let (Ok(newest), Ok(next)) = (Committee::new(newest).map(Shared::new), Committee::new(next))
            && [began, newest.fingerprint()].contains(&root)
        {
            let announced = Some((earliest, Shared::new(next)));
            return Ok(Some(Self { announced, ..Self::new(root, from, newest.clone(), newest) }));
        }
        Ok(None)
    }

    pub fn verifies_announcement(&self, announcement: &Handover) -> bool {
        announcement.verify_announcement(&self.newest, self.from).is_ok()
    }

    /// The previous committee makes room, since only one that is in charge announces another.
    pub fn announce(
        &mut self,
        store: &mut RecordStore<impl Storage>,
        announcement: Handover,
    ) -> Result<(), Error> {
        let earliest = announcement.verify_announcement(&self.newest, self.from).or(Err(Error::Committee))?;
        let next = Shared::new(Committee::new(announcement.committee).or(Err(Error::Committee))?);
        self.keep_previous(store);
        (self.previous, self.announced) = (self.newest.clone(), Some((earliest, next.clone())));
        Ok(store.write(Record::Epochs, &(self.root, self.from, self.newest.file(), next.file(), earliest))?)
    }
}

/// How long before its first interval a handover must be announced.
#[inline(never)]
pub(crate) fn notice_ms(committee: &Committee) -> u64 {
    committee.schedule().interval_ms.saturating_mul(committee.terms().notice_intervals)
}
