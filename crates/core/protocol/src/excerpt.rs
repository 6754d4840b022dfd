//! Excerpts: what an interval's totals say about one district, in as few bytes as prove it.

use crate::committee::Committee;
use crate::keys::Endorsement;
use crate::totals::{Publication, SignedSummary, SignedTotal, Statement, Summary, TotalsError};
use crate::{Hash, Interval};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use std::ops::RangeInclusive;

/// One district's statement, or proof that the interval has no such district. It leaves out what its reader can work out:
/// the committee, the epoch and the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    /// The interval.
    pub interval: Interval,
    /// As in the [`Summary`].
    pub roster: Hash,
    /// As in the [`Summary`].
    pub amendment: Option<Hash>,
    /// As in the [`Summary`].
    pub statements: u32,
    /// A quorum's.
    pub signatures: Vec<Endorsement>,
    /// The position of the first statement that is shown.
    pub position: u32,
    /// The district's statement, or else those on either side of its place, each with its path.
    pub shown: Vec<(Statement, Vec<Hash>)>,
}

impl Excerpt {
    /// Joins the totals at the [`positions`] of a district, and keeps `quorum` of their signatures.
    pub fn of(totals: Vec<SignedTotal>, quorum: usize) -> Option<Self> {
        let SignedTotal { position, signed: SignedSummary { summary, mut signatures }, .. } =
            totals.first()?.clone();
        let Summary { interval, roster, amendment, statements, .. } = summary;
        signatures.truncate(quorum);
        let shown = totals.into_iter().map(|total| (total.statement, total.path)).collect();
        Some(Self { interval, roster, amendment, statements, signatures, position, shown })
    }

    /// Returns what was signed, and the district's statement if the interval has one.
    pub fn verify(
        self,
        committee: &Committee,
        district: &str,
    ) -> Result<(SignedSummary, Option<Statement>), TotalsError> {
        let Self { interval, roster, amendment, statements, signatures, position, shown } = self;
        let is_it = |statement: &Statement| statement.district.as_deref() == Some(district);
        let is_before = |statement: &Statement| precedes(statement.district.as_deref(), Some(district));
        let is_after = |statement: &Statement| !is_it(statement) && !is_before(statement);
        let is_enough = match &shown[..] {
            [(only, _)] => is_it(only) || (position == 0 && is_after(only)),
            [(first, _), (second, _)] => is_before(first) && is_after(second),
            _ => false,
        };
        let mut roots = (position as usize..)
            .zip(&shown)
            .map(|(at, (statement, path))| merkle::climb(statement.leaf(), at, statements as usize, path));
        let root = roots.next().flatten().filter(|root| is_enough && roots.all(|other| other == Some(*root)));
        let (root, epoch) = (root.ok_or(TotalsError::NotCovered)?, committee.terms().epoch);
        let summary = Summary {
            committee: committee.fingerprint(),
            epoch,
            interval,
            roster,
            amendment,
            statements,
            root,
        };
        let signed = SignedSummary { summary, signatures };
        signed.verify(committee)?;
        Ok((signed, shown.into_iter().map(|(statement, _)| statement).find(is_it)))
    }
}

impl Publication {
    /// A district's total, or with `None` the system's. If there is no such district, those on either side of its place.
    pub fn around(&self, district: Option<&str>) -> Vec<SignedTotal> {
        let found = self.position(district);
        let place = || self.statements.partition_point(|it| precedes(it.district.as_deref(), district));
        positions(found.unwrap_or_else(place), found.is_some()).filter_map(|at| self.total(at)).collect()
    }
}

/// Whether one name comes before another among statements. `None` is the system's, which is last.
pub fn precedes(name: Option<&str>, other: Option<&str>) -> bool {
    name.is_some_and(|name| other.is_none_or(|other| name < other))
}

/// The statements that show what there is to know of a district. `place` is that of the first which does not precede it.
pub fn positions(place: usize, is_there: bool) -> RangeInclusive<usize> {
    place.saturating_sub(usize::from(!is_there))..=place
}
