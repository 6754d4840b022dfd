//! An amendment: a change to the roster, the end of its overlap, the announcement of the next committee, or the
//! handover to it.
//!
//! Amendments form one hash chain that starts at the first committee file. So a signature is good for one place
//! in one deployment's history, and a decision that names an amendment adopts all that lead up to it. If the operators
//! take that place with an amendment of their own, they [carry](Amendment::carried_to) the rows to the next.

use crate::committee::{Committee, CommitteeError, CommitteeFile};
use crate::keys::{Signature, SigningKey};
use crate::label::Label;
use crate::roster::{DISTRICT_NAME_MAX, Enrolment};
use crate::totals::TotalsError;
use crate::{Hash, MeterId, wire};
use alloc::borrow::ToOwned;
use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};

/// No amendment's encoding is longer, so that each fits in one message between workers.
pub const AMENDMENT_BYTES_MAX: usize = 3 << 19;
/// The most amendments in one application, and so that one decision can adopt.
pub const RUN_AMENDMENTS_MAX: usize = 128;
/// What the rows of one amendment may take.
const ROWS_BYTES_MAX: usize = AMENDMENT_BYTES_MAX - 1024;
/// The tags of rows that overlap. They come after those of [`Change`].
const ROWS_UNTIL_NEXT_CHANGE: u8 = 4;
const ROWS_FOR_A_NOTICE: u8 = 5;
/// The tag before the place that carried rows were signed for, which their own tag follows.
const CARRIED: u8 = 6;

/// One signed link of the chain. Its signatures are still to be checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    place: Place,
    change: Change,
    overlap: Overlap,
    warrant: Warrant,
    digest: Hash,
    /// For rows that have been carried, the place and the digest that they were signed with.
    origin: Option<(Place, Hash)>,
}

impl Amendment {
    /// The amendment that hands over to a committee. Anyone can make it, since it needs no signature of its own.
    pub fn handing_over(place: Place, next: CommitteeFile) -> Self {
        Self::new(place, Change::Committee(Box::new(next)), Warrant::None)
    }

    /// The amendment that fixes the next committee for good, but not its first interval. It needs no signature either.
    pub fn announcing(place: Place, next: CommitteeFile) -> Self {
        Self::new(place, Change::Announcement(Box::new(next)), Warrant::None)
    }

    /// The amendment that ends an overlap, if no other change comes to do so.
    pub fn ending_overlap(place: Place) -> Self {
        Self::new(place, Change::OverlapEnd, Warrant::None)
    }

    /// Signs rows that do not overlap for a place in the chain, as the utility. Any other change is left unsigned.
    pub fn sign(place: Place, change: Change, utility: &SigningKey) -> Self {
        match change {
            Change::Roster(rows) => Self::sign_rows(place, rows, Overlap::None, utility),
            other => Self::new(place, other, Warrant::None),
        }
    }

    /// Signs rows for a place in the chain, as the utility.
    pub fn sign_rows(place: Place, rows: RosterChange, overlap: Overlap, utility: &SigningKey) -> Self {
        let unsigned = Self::assemble(place, Change::Roster(rows), overlap, Warrant::None);
        Self { warrant: Warrant::Utility(utility.sign(&unsigned.digest)), ..unsigned }
    }

    /// Puts together an amendment that was signed earlier.
    pub fn new(place: Place, change: Change, warrant: Warrant) -> Self {
        Self::assemble(place, change, Overlap::None, warrant)
    }

    /// The same rows at a later place, with the signature that they have. [The history](crate::history::History::carry)
    /// says where they may go.
    pub fn carried_to(&self, place: Place) -> Self {
        let (signed, rows) = (self.signed_place(), Tagged(&self.change, self.overlap));
        let digest = wire::digest("gridsum/1 amendment", &(place, CARRIED, signed, rows));
        Self { place, digest, origin: Some((signed, self.signed_digest())), ..self.clone() }
    }

    /// Whether it was signed for another place.
    pub fn is_carried(&self) -> bool {
        self.origin.is_some()
    }

    /// The place that it was signed for.
    pub fn signed_place(&self) -> Place {
        self.origin.map_or(self.place, |(place, _)| place)
    }

    /// Its digest there, which the warrant is on and an application names.
    pub fn signed_digest(&self) -> Hash {
        self.origin.map_or(self.digest, |(_, digest)| digest)
    }

    /// Names it in a decision, and in the amendment after it.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Where it belongs.
    pub fn place(&self) -> Place {
        self.place
    }

    /// Where the one after it belongs.
    pub fn next_place(&self) -> Place {
        Place { sequence: self.place.sequence.saturating_add(1), previous: self.digest }
    }

    /// What it does.
    pub fn change(&self) -> &Change {
        &self.change
    }

    /// What becomes of the rows that it replaces.
    pub fn overlap(&self) -> Overlap {
        self.overlap
    }

    /// Who stands behind it.
    pub fn warrant(&self) -> &Warrant {
        &self.warrant
    }

    /// Checks all but its place, given the committee that it [rests on](crate::history::History::basis_of). Returns
    /// the next committee, if it brings one. A full list of meters takes a fifth of a second.
    pub fn check(&self, newest: &Committee) -> Result<Option<Committee>, AmendmentError> {
        self.check_warrant(newest)?;
        if wire::encode(self).len() >= AMENDMENT_BYTES_MAX {
            return Err(AmendmentError::TooLong);
        }
        match &self.change {
            Change::Roster(change) => change.check().map(|()| None),
            Change::OverlapEnd => Ok(None),
            Change::Committee(file) | Change::Announcement(file) => Ok(Some(newest.succeeded_by(file)?)),
        }
    }

    /// Checks only its signatures.
    pub fn check_warrant(&self, newest: &Committee) -> Result<(), AmendmentError> {
        let holds = match (&self.change, &self.warrant) {
            (Change::Roster(_), Warrant::Utility(signature)) => {
                newest.terms().utility.verify(&self.signed_digest(), signature)
            }
            (Change::Committee(_) | Change::Announcement(_) | Change::OverlapEnd, Warrant::None) => true,
            _ => false,
        };
        if holds { Ok(()) } else { Err(AmendmentError::Unsigned) }
    }

    fn assemble(place: Place, change: Change, overlap: Overlap, warrant: Warrant) -> Self {
        let digest = match &change {
            Change::Committee(file) => Self::digest_of_committee(&place, Step::Handover, file),
            Change::Announcement(file) => Self::digest_of_committee(&place, Step::Announcement, file),
            _ => wire::digest("gridsum/1 amendment", &(place, Tagged(&change, overlap))),
        };
        Self { place, change, overlap, warrant, digest, origin: None }
    }

    /// It leaves out the members' signatures. A member can make many, and could otherwise give each operator another
    /// file, so that no five signed for the same amendment.
    pub(crate) fn digest_of_committee(place: &Place, step: Step, file: &CommitteeFile) -> Hash {
        wire::digest("gridsum/1 amendment", &(place, step as u8, &file.terms))
    }
}

impl BorshSerialize for Amendment {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.place.serialize(writer)?;
        self.origin.iter().try_for_each(|(signed, _)| (CARRIED, signed).serialize(writer))?;
        (Tagged(&self.change, self.overlap), &self.warrant).serialize(writer)
    }
}

impl BorshDeserialize for Amendment {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (place, tag) = BorshDeserialize::deserialize_reader(reader)?;
        if tag != CARRIED {
            return Self::read_after_tag(reader, place, tag);
        }
        let (signed, tag) = BorshDeserialize::deserialize_reader(reader)?;
        match Self::read_after_tag(reader, signed, tag)? {
            rows @ Self { change: Change::Roster(_), .. } => Ok(rows.carried_to(place)),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "only rows are carried")),
        }
    }
}

impl Amendment {
    fn read_after_tag<R: io::Read>(reader: &mut R, place: Place, tag: u8) -> io::Result<Self> {
        let (change, overlap) = match tag {
            ROWS_FOR_A_NOTICE => {
                (Change::Roster(RosterChange::deserialize_reader(reader)?), Overlap::ForANotice)
            }
            ROWS_UNTIL_NEXT_CHANGE => {
                (Change::Roster(RosterChange::deserialize_reader(reader)?), Overlap::UntilNextChange)
            }
            _ => (borsh::de::EnumExt::deserialize_variant(reader, tag)?, Overlap::None),
        };
        Ok(Self::assemble(place, change, overlap, Warrant::deserialize_reader(reader)?))
    }
}

/// A change as it is encoded, with the overlap in its tag.
struct Tagged<'a>(&'a Change, Overlap);

impl BorshSerialize for Tagged<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self(Change::Roster(rows), Overlap::UntilNextChange) => {
                (ROWS_UNTIL_NEXT_CHANGE, rows).serialize(writer)
            }
            Self(Change::Roster(rows), Overlap::ForANotice) => (ROWS_FOR_A_NOTICE, rows).serialize(writer),
            Self(change, _) => change.serialize(writer),
        }
    }
}

/// For how long a meter's former row counts beside one that gives it new keys or another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// Not at all, and an overlap that the meter is in ends. If a stall hides the change, the meter's readings are lost
    /// until someone hears of it.
    None,
    /// Until the next change holds, whatever that is. Only stored histories have this.
    UntilNextChange,
    /// Until a change holds that was adopted once this one held. Nobody votes for that without the totals which adopted
    /// this one, so whoever must switch the meter over has a whole notice, however long a stall has been.
    ForANotice,
}

/// A place in the chain.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Place {
    /// How many amendments come before.
    pub sequence: u64,
    /// The digest of the one before, or at the start the first committee's fingerprint.
    pub previous: Hash,
}

/// What an amendment does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Changes the roster.
    Roster(RosterChange),
    /// Hands over to the next epoch's committee.
    Committee(Box<CommitteeFile>),
    /// Says which committee the next handover will be to, so that meters can deal to it though a stall hides that.
    Announcement(Box<CommitteeFile>),
    /// Changes nothing, and so only ends an [`Overlap`].
    OverlapEnd,
}

/// The two amendments that name a committee, by their tags in a [`Change`].
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Handover = 1,
    Announcement = 2,
}

/// The signatures that an amendment needs. Its digest leaves them out, so nobody can make rivals by varying them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    /// For all but rows, which the operators alone decide on.
    None,
    /// For a roster change: the utility's, on the amendment's digest.
    Utility(Signature),
}

/// Removals, and then enrolments. Any change applies to any roster, so operators need none to vote on one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterChange {
    /// Meters that leave, if they are enrolled.
    pub remove: Vec<MeterId>,
    /// Meters that join these districts. A row replaces any that its meter has, in whichever district.
    pub enrol: Vec<Rows>,
}

/// The rows of one district in a [`RosterChange`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows {
    /// The district's name.
    pub name: String,
    /// The rows.
    pub meters: Vec<Enrolment>,
}

impl RosterChange {
    /// Cuts a change of any size into pieces that each fit an amendment. Enrolments should be in order of district.
    pub fn split<'a>(remove: &[MeterId], enrol: impl IntoIterator<Item = (&'a str, Enrolment)>) -> Vec<Self> {
        let removals = remove.chunks(ROWS_BYTES_MAX / size_of::<MeterId>());
        let mut pieces: Vec<_> =
            removals.map(|chunk| Self { remove: chunk.to_vec(), enrol: Vec::new() }).collect();
        let mut room = pieces.last().map_or(0, |piece| ROWS_BYTES_MAX - size_of_val(&piece.remove[..]));
        let mut piece = pieces.pop().unwrap_or_default();
        for (name, enrolment) in enrol {
            let district_bytes = 8 + name.len();
            if room < district_bytes + Enrolment::BYTES {
                pieces.push(core::mem::take(&mut piece));
                room = ROWS_BYTES_MAX;
            }
            room -= Enrolment::BYTES;
            if let Some(district) = piece.enrol.last_mut().filter(|district| district.name == name) {
                district.meters.push(enrolment);
            } else {
                room = room.saturating_sub(district_bytes);
                piece.enrol.push(Rows { name: name.to_owned(), meters: vec![enrolment] });
            }
        }
        pieces.push(piece);
        pieces.retain(|piece| *piece != Self::default());
        pieces
    }

    /// Each meter that is enrolled, with its district.
    pub fn enrolments(&self) -> impl Iterator<Item = (&str, &Enrolment)> + Clone {
        self.enrol.iter().flat_map(|rows| rows.meters.iter().map(|row| (rows.name.as_str(), row)))
    }

    fn check(&self) -> Result<(), AmendmentError> {
        if self.enrol.iter().any(|rows| !(1..=DISTRICT_NAME_MAX).contains(&rows.name.len())) {
            return Err(AmendmentError::DistrictName);
        }
        if self.enrol.iter().any(|rows| rows.meters.is_empty()) {
            return Err(AmendmentError::EmptyDistrict);
        }
        match self.enrolments().find(|(_, e)| !e.signing_key.is_usable() || !e.exchange_key.is_usable()) {
            Some((_, enrolment)) => Err(AmendmentError::UnusableKey(enrolment.meter)),
            None => Ok(()),
        }
    }
}

/// Why an amendment, or the claim that it was adopted, is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmendmentError {
    /// Not the utility's.
    #[error("the amendment is not signed with the utility's key")]
    Unsigned,
    /// Old, early, or from another deployment.
    #[error("the amendment does not follow the {0} that this committee has adopted; sign the change again")]
    OutOfPlace(u64),
    /// Too few signatures, a bad one, or a certificate for something else.
    #[error("a change needs the signatures of {0} operators of the committee in charge, and no others")]
    Uncertified(usize),
    /// Empty, or over [`RUN_AMENDMENTS_MAX`].
    #[error("an application names 1 to {RUN_AMENDMENTS_MAX} amendments; apply for fewer rows at a time")]
    RunLength,
    /// The application names other amendments, or this one is no change of the roster.
    #[error("the amendment is not one of the roster changes that its application names")]
    NotAppliedFor,
    /// The node has a later application.
    #[error("the utility has applied for another change since; run the command again")]
    Replaced,
    /// Dated too far ahead of the node's clock.
    #[error("the application is dated in the future; check this machine's clock")]
    Postdated,
    /// Over [`AMENDMENT_BYTES_MAX`].
    #[error("an amendment is under {AMENDMENT_BYTES_MAX} bytes; split it")]
    TooLong,
    /// Empty or overlong.
    #[error("a district's name must be 1 to {DISTRICT_NAME_MAX} bytes long")]
    DistrictName,
    /// No node signs for that, and it takes several times its length in memory.
    #[error("the change names a district and gives it no rows; leave it out")]
    EmptyDistrict,
    /// Not a group element, or the identity.
    #[error("a key of meter {} is unusable", Label(*.0))]
    UnusableKey(MeterId),
    /// Not a committee that can come next.
    #[error("the next committee file cannot be used: {0}")]
    Committee(#[from] CommitteeError),
    /// An announcement or a handover that the history has no room for.
    #[error("a committee is announced once, and the next handover is to it and more than a notice later")]
    OutOfTurn,
    /// The totals that are said to adopt it do not verify.
    #[error("the proof of adoption is bad: {0}")]
    Proof(#[from] TotalsError),
    /// They verify, and say something else.
    #[error("the signed totals do not adopt this amendment")]
    NotAdopted,
}
