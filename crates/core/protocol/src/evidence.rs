//! Evidence: proof, for anyone with the committee file, that a named party broke the protocol.

use crate::committee::Committee;
use crate::keys::Endorsement;
use crate::label::Label;
use crate::lane::Link;
use crate::roster::{Enrolment, Roster};
use crate::stub::{Format, Stub};
use crate::sums::{Basis, PartialSums};
use crate::totals::{SignedSummary, Summary};
use crate::wire::{self, DecodeError};
use crate::{Interval, MeterId, Operator};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::{Commitments, Share};
use std::{fmt, io};

/// Signed statements that no honest party, on an intact disk, makes together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Two batches at the same place in one lane.
    Fork(Box<[Link; 2]>),
    /// Partial sums that do not fit the commitments that they name.
    BadSums(Box<(Basis, PartialSums)>),
    /// One operator's signatures on two summaries of one interval.
    TwoRoots(Box<[(Summary, Endorsement); 2]>),
    /// A signature on another summary than the published one.
    FalseRoot(Box<(Summary, Endorsement, SignedSummary)>),
    /// Two reports that one meter signed for one interval, in one wire format.
    TwoReadings(Box<[Stub; 2]>),
}

impl Evidence {
    /// Whom it accuses. Only [`Self::verify`] says whether rightly.
    pub fn accused(&self) -> Culprit {
        match self {
            Self::Fork(links) => Culprit::Operator(links[0].author),
            Self::BadSums(proof) => Culprit::Operator(proof.1.operator),
            Self::TwoRoots(roots) => Culprit::Operator(roots[0].1.operator),
            Self::FalseRoot(proof) => Culprit::Operator(proof.1.operator),
            Self::TwoReadings(stubs) => Culprit::Meter(stubs[0].meter),
        }
    }

    /// The interval that it is about.
    pub fn interval(&self) -> Interval {
        match self {
            Self::Fork(links) => links[0].scope.interval,
            Self::BadSums(proof) => proof.0.interval,
            Self::TwoRoots(roots) => roots[0].0.interval,
            Self::FalseRoot(proof) => proof.0.interval,
            Self::TwoReadings(stubs) => stubs[0].interval,
        }
    }

    /// A short, stable name for the offence.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Fork(_) => "fork",
            Self::BadSums(_) => "bad_sums",
            Self::TwoRoots(_) => "two_roots",
            Self::FalseRoot(_) => "false_root",
            Self::TwoReadings(_) => "two_readings",
        }
    }

    /// Returns the culprit if the evidence holds. Accusing a meter takes the interval's roster.
    pub fn verify(&self, committee: &Committee, roster: Option<&Roster>) -> Option<Culprit> {
        self.verify_with(committee, |meter| Some(*roster?.find(meter)?.1))
    }

    /// The same for one who has only a part of that roster, and finds an accused meter's row in it.
    pub fn verify_with(
        &self,
        committee: &Committee,
        find: impl FnOnce(MeterId) -> Option<Enrolment>,
    ) -> Option<Culprit> {
        let endorsed = |summary: &Summary, by: &Endorsement| {
            summary.committee == committee.fingerprint()
                && committee.signed_by(by.operator, &summary.digest(), &by.signature)
        };
        let rivals = |a: &Summary, b: &Summary| a.interval == b.interval && a != b;
        let holds = match self {
            Self::Fork(links) => is_fork(links) && links.iter().all(|link| link.verify(committee)),
            Self::BadSums(proof) => are_bad_sums(&proof.0, &proof.1, committee),
            Self::TwoRoots(roots) => {
                let [(a, by_a), (b, by_b)] = &**roots;
                by_a.operator == by_b.operator && rivals(a, b) && endorsed(a, by_a) && endorsed(b, by_b)
            }
            Self::FalseRoot(proof) => {
                let (summary, by, published) = &**proof;
                rivals(summary, &published.summary)
                    && endorsed(summary, by)
                    && published.verify(committee).is_ok()
            }
            Self::TwoReadings(stubs) => are_two_readings(stubs, committee, &find(stubs[0].meter)?),
        };
        holds.then(|| self.accused())
    }
}

/// As Borsh would derive it, but that two readings have a number for each format of their stubs.
impl BorshSerialize for Evidence {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Fork(links) => (0u8, links).serialize(writer),
            Self::BadSums(proof) => (1u8, proof).serialize(writer),
            Self::TwoRoots(roots) => (2u8, roots).serialize(writer),
            Self::FalseRoot(proof) => (3u8, proof).serialize(writer),
            Self::TwoReadings(stubs) if stubs[0].format() == Format::Three => (4u8, stubs).serialize(writer),
            Self::TwoReadings(stubs) => (5u8, stubs).serialize(writer),
        }
    }
}

impl BorshDeserialize for Evidence {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let two_readings = |format: Format, reader: &mut R| {
            Ok(Self::TwoReadings(Box::new([format.read(reader)?, format.read(reader)?])))
        };
        match u8::deserialize_reader(reader)? {
            0 => Box::deserialize_reader(reader).map(Self::Fork),
            1 => Box::deserialize_reader(reader).map(Self::BadSums),
            2 => Box::deserialize_reader(reader).map(Self::TwoRoots),
            3 => Box::deserialize_reader(reader).map(Self::FalseRoot),
            4 => two_readings(Format::Three, reader),
            5 => two_readings(Format::Four, reader),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "an unknown kind of evidence")),
        }
    }
}

fn is_fork([a, b]: &[Link; 2]) -> bool {
    let place = |link: &Link| (link.scope, link.author, link.previous.batches);
    place(a) == place(b) && a.digest() != b.digest()
}

fn are_bad_sums(basis: &Basis, sums: &PartialSums, committee: &Committee) -> bool {
    let fits = |(points, share): (&Vec<_>, _)| match (Commitments::decode(points), Share::from_bytes(share)) {
        (Some(commitments), Some(share)) => commitments.at(sums.operator) == share.commitment(),
        _ => false,
    };
    basis.committee == committee.fingerprint()
        && sums.basis == basis.digest()
        && committee.signed_by(sums.operator, &sums.digest(), &sums.signature)
        && (sums.shares.len() != basis.commitments.len()
            || !basis.commitments.iter().zip(&sums.shares).all(fits))
}

fn are_two_readings([a, b]: &[Stub; 2], committee: &Committee, enrolment: &Enrolment) -> bool {
    // A meter whose class was changed signs its reading afresh, and only the enrolled class counts.
    let signed = |stub: &Stub| {
        stub.class == enrolment.class && stub.claim(enrolment.signing_key).verify(&committee.keyset())
    };
    // One reading has another id in each format, so a mixed pair proves nothing.
    (a.meter, a.interval, a.format()) == (b.meter, b.interval, b.format())
        && a.id() != b.id()
        && signed(a)
        && signed(b)
}

/// Evidence as JSON: the proof in hex, beside labels that must agree with it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(into = "Labelled", try_from = "Labelled")]
pub struct Accusation(pub Evidence);

/// An accusation, and its proof.
#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Labelled {
    /// The interval that it is about.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    interval: Interval,
    /// `fork`, `bad_sums`, `two_roots`, `false_root` or `two_readings`.
    kind: String,
    /// Such as `operator 3` or `meter 17`.
    accused: String,
    /// The evidence in its binary encoding, as hex.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    proof: Vec<u8>,
}

impl From<Accusation> for Labelled {
    fn from(Accusation(evidence): Accusation) -> Self {
        Self {
            interval: evidence.interval(),
            kind: evidence.kind().into(),
            accused: evidence.accused().to_string(),
            proof: wire::encode_versioned(&evidence),
        }
    }
}

impl TryFrom<Labelled> for Accusation {
    type Error = DecodeError;

    fn try_from(labelled: Labelled) -> Result<Self, DecodeError> {
        let accusation = Self(wire::decode_versioned(&labelled.proof)?);
        if Labelled::from(accusation.clone()) != labelled {
            return Err(DecodeError::Malformed(
                "the interval, kind or accused is not the one in the proof".into(),
            ));
        }
        Ok(accusation)
    }
}

/// Who broke the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Culprit {
    /// A member of the committee.
    Operator(Operator),
    /// A meter.
    Meter(MeterId),
}

impl fmt::Display for Culprit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator(operator) => write!(f, "operator {operator}"),
            Self::Meter(meter) => write!(f, "meter {}", Label(*meter)),
        }
    }
}
