//! What waits to be adopted at one worker: the utility's application, the certificates, and the amendments they name.

use gridsum_protocol::Hash;
use gridsum_protocol::amendment::{Amendment, Place};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::{Certificate, Motion};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Amendments, by digest.
pub(crate) type Amendments = BTreeMap<Hash, Arc<Amendment>>;

/// The changes that wait. An amendment is kept only while a signed application or motion names it, which bounds their
/// number.
#[derive(Default)]
pub(super) struct PendingChanges {
    /// The newest application that this worker has seen.
    pub application: Option<Application>,
    /// The certificates for the first unsettled interval. Each took `f + 1` honest operators to sign, so there are few.
    pub certificates: Vec<Certificate>,
    amendments: Amendments,
}

impl PendingChanges {
    pub fn get(&self, digest: &Hash) -> Option<&Arc<Amendment>> {
        self.amendments.get(digest)
    }

    pub fn amendments(&self) -> &Amendments {
        &self.amendments
    }

    pub fn insert(&mut self, amendment: Arc<Amendment>) {
        self.amendments.insert(amendment.digest(), amendment);
    }

    pub fn remove(&mut self, digest: &Hash) {
        self.amendments.remove(digest);
    }

    pub fn certificate(&self, motion: &Motion) -> Option<&Certificate> {
        self.certificates.iter().find(|certificate| certificate.motion == *motion)
    }

    /// The application's amendments, if all are at hand and follow each other from its head.
    pub fn applied_run(&self) -> Option<Vec<Arc<Amendment>>> {
        let application = self.application.as_ref()?;
        let run = self.run(application.head, *application.run.last()?).ok()?;
        run.iter().map(|amendment| amendment.digest()).eq(application.run.iter().copied()).then_some(run)
    }

    /// The run of amendments from `head` to `last`. If it is incomplete, the error is the digest of the newest one that
    /// is missing.
    pub fn run(&self, head: Place, last: Hash) -> Result<Vec<Arc<Amendment>>, Hash> {
        let mut run: Vec<_> = self.leading_to(last, head).cloned().collect();
        run.reverse();
        match run.first() {
            None => Err(last),
            Some(first) if first.place() != head => Err(first.place().previous),
            // Consecutive amendments must have consecutive places. Otherwise the history would refuse the run, but only
            // after the totals had adopted it.
            Some(_) => match run.windows(2).find(|pair| pair[0].next_place() != pair[1].place()) {
                Some(pair) => Err(pair[0].digest()),
                None => Ok(run),
            },
        }
    }

    /// Drops every amendment that is neither the application's nor on the way from `head` to one of `lasts`.
    pub fn retain(&mut self, head: Place, lasts: impl IntoIterator<Item = Hash>) {
        let reached = lasts.into_iter().flat_map(|last| self.leading_to(last, head)).map(|it| it.digest());
        let applied = self.application.iter().flat_map(|application| application.run.iter().copied());
        let kept: BTreeSet<_> = reached.chain(applied).collect();
        self.amendments.retain(|digest, _| kept.contains(digest));
    }

    /// `last` and those before it, newest first, as far back as `head` or the first gap.
    fn leading_to(&self, last: Hash, head: Place) -> impl Iterator<Item = &Arc<Amendment>> {
        std::iter::successors(self.get(&last), move |later| {
            self.get(&later.place().previous).filter(|_| later.place() != head)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::amendment::{Change, RosterChange};
    use gridsum_protocol::keys::SigningKey;

    const HEAD: Place = Place { sequence: 0, previous: Hash([0; 32]) };

    fn removal(place: Place, meter: u64) -> Arc<Amendment> {
        let change = Change::Roster(RosterChange { remove: vec![meter], enrol: Vec::new() });
        Arc::new(Amendment::sign(place, change, &SigningKey::from_seed(&[1; 32])))
    }

    #[test]
    fn a_run_is_fetched_from_its_end_and_kept_only_while_it_is_named() {
        let (first, rival) = (removal(HEAD, 1), removal(HEAD, 2));
        let second = removal(first.next_place(), 3);
        let mut pending = PendingChanges::default();
        assert_eq!(pending.run(HEAD, second.digest()), Err(second.digest()));
        pending.insert(second.clone());
        assert_eq!(pending.run(HEAD, second.digest()), Err(first.digest()));

        [first.clone(), rival.clone()].into_iter().for_each(|amendment| pending.insert(amendment));
        pending.retain(HEAD, [second.digest()]);
        assert_eq!(pending.run(HEAD, second.digest()), Ok(vec![first, second]));
        assert_eq!(pending.get(&rival.digest()), None);
    }

    #[test]
    fn amendments_that_name_each_other_but_skip_a_number_are_no_run() {
        let first = removal(HEAD, 1);
        let second = removal(Place { sequence: 2, ..first.next_place() }, 2);
        let mut pending = PendingChanges::default();
        [first, second.clone()].into_iter().for_each(|amendment| pending.insert(amendment));
        assert!(pending.run(HEAD, second.digest()).is_err());
    }
}
