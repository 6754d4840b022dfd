//! A rotation: the ceremony for new keys among the same members, on the same terms.
//!
//! The adopted committee file already names every identity, so a signed card needs no roll call. And each member can
//! make the plan for itself, so there is no host. Members leave their files in their key folders, and their nodes
//! serve them.

use crate::contribution::SeenCard;
use crate::{Assent, Card, CeremonyError, Contribution, Fault, KeyFolder, Participant, Plan, encode, files};
use gridsum_protocol::committee::{Committee, CommitteeError};
use gridsum_protocol::{Hash, Operator};
use serde::{Deserialize, Serialize};

/// One member's part in the rotation after a committee. Every step can be taken again after a crash.
///
/// Its key is not a ceremony's, so a rotation that never finishes holds up no ceremony.
pub struct Rotation {
    keys: KeyFolder,
    previous: Committee,
    participant: Participant,
    me: Operator,
}

impl Rotation {
    /// Starts the rotation after the committee that this operator's node has adopted last, or goes on with it.
    pub fn begin(
        keys: KeyFolder,
        previous: Committee,
        rng: &mut impl rand_core::CryptoRng,
    ) -> anyhow::Result<Self> {
        keys.check_no_ceremony_after(&previous)?;
        let (signing, epoch) = (keys.identity()?, previous.terms().epoch.saturating_add(1));
        let me = previous.operator_of(&signing.public()).ok_or(CommitteeError::Stranger)?;
        let seed = files::establish_key(&keys.rotation_key(epoch), rng)?.seed();
        let rotation = Self { keys, previous, participant: Participant { signing, seed }, me };
        rotation.publish(RotationFile::Card, &rotation.card()?)?;
        Ok(rotation)
    }

    /// The epoch that it makes.
    pub fn epoch(&self) -> u32 {
        self.previous.terms().epoch.saturating_add(1)
    }

    /// This member's number.
    pub fn me(&self) -> Operator {
        self.me
    }

    /// The plan that these cards make, operator 1's first. Each must be its member's, and change nothing.
    pub fn plan(&self, cards: Vec<Card>) -> Result<Plan, CeremonyError> {
        let (plan, members) = (Plan::after(&self.previous, cards), &self.previous.terms().members);
        for (operator, member) in self.previous.threshold().operators().zip(members) {
            let card = plan.cards.get(operator.index()).filter(|card| {
                card.member == *member && card.commitment == Some(plan.previous) && card.is_signed()
            });
            if card.is_none() || plan.cards.len() != members.len() {
                return Err(CeremonyError::Blame {
                    operator,
                    name: member.name.clone(),
                    fault: Fault::OtherCard,
                });
            }
        }
        self.participant.place(&plan).map(|_| plan)
    }

    /// Makes and publishes this member's part of the coalition keys.
    pub fn contribute(&self, plan: &Plan) -> anyhow::Result<()> {
        let seen = |card: &Card| SeenCard { sealing_key: card.sealing_key, signature: card.signature };
        let cards = plan.cards.iter().map(seen).collect();
        self.publish(
            RotationFile::Contribution,
            &Contribution { cards, ..self.participant.contribute(plan)? },
        )
    }

    /// Checks everyone's contribution. An author that had another plan is not at fault if it was shown another card.
    pub fn check(&self, plan: &Plan, contributions: &[Contribution]) -> Result<(), CeremonyError> {
        let Err(error) = plan.terms(contributions) else { return Ok(()) };
        for (operator, ours) in plan.seats() {
            let mut theirs = contributions.iter().filter_map(|it| it.cards.get(operator.index()));
            let is_rival = |&SeenCard { sealing_key, signature }: &SeenCard| {
                (sealing_key, signature) != (ours.sealing_key, ours.signature)
                    && Card { sealing_key, signature, ..ours.clone() }.is_signed()
            };
            if theirs.any(is_rival) {
                return Err(plan.blame(operator, Fault::TwoCards));
            }
        }
        Err(error)
    }

    /// Checks and keeps this member's secrets. Returns the note of that, which each worker serves once it has a copy.
    pub fn keep_secrets(&self, plan: &Plan, contributions: &[Contribution]) -> anyhow::Result<KeysKept> {
        self.check_unrivalled()?;
        let (terms, secrets, _) = self.participant.assent(plan, contributions)?;
        self.keys.keep_secrets(&terms, &secrets)?;
        self.keys.note_kept(&terms)
    }

    /// The same, and only then publishes its signature.
    pub fn assent(&self, plan: &Plan, contributions: &[Contribution]) -> anyhow::Result<()> {
        self.keep_secrets(plan, contributions)?;
        self.publish(RotationFile::Signature, &self.participant.assent(plan, contributions)?.2)
    }

    /// Approves the committee that all have signed, and erases the key that opens the sealed files.
    ///
    /// A ceremony that began meanwhile comes first. It may be the one to replace a member that held this up.
    pub fn finish(
        &self,
        plan: &Plan,
        contributions: &[Contribution],
        assents: &[Assent],
    ) -> anyhow::Result<Committee> {
        let committee = plan.assemble(contributions, assents)?;
        self.check_unrivalled()?;
        self.keys.approve(&committee)?;
        files::erase(&self.keys.rotation_key(self.epoch())).map(|()| committee)
    }

    /// Refuses if a ceremony has begun since, or another committee has been approved for this epoch.
    pub fn check_unrivalled(&self) -> anyhow::Result<()> {
        self.keys.check_no_ceremony_after(&self.previous)
    }

    fn card(&self) -> Result<Card, CommitteeError> {
        let member = self.previous.member(self.me).ok_or(CommitteeError::Stranger)?;
        let addresses = member.workers.iter().map(crate::Endpoints::of);
        Ok(self.participant.card_for_rotation(member.name.clone(), addresses, &self.previous))
    }

    fn publish(&self, file: RotationFile, content: &impl Serialize) -> anyhow::Result<()> {
        files::write_public(&self.keys.rotation_file(self.epoch(), file), &encode(content)?)
    }
}

/// Says that a key folder has the secrets of a committee. Only the operator's own command reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeysKept {
    pub(crate) committee: Hash,
    /// A digest of the secrets' public keys.
    pub(crate) keys: Hash,
}

/// What a member publishes in a rotation, in order. Each is public or sealed, and all that others read are signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationFile {
    /// Its [`Card`].
    Card,
    /// Its [`Contribution`].
    Contribution,
    /// Its [`KeysKept`].
    Kept,
    /// Its [`Assent`].
    Signature,
}

impl RotationFile {
    /// All of them, in order.
    pub const ALL: [Self; 4] = [Self::Card, Self::Contribution, Self::Kept, Self::Signature];

    /// Its name in a path.
    pub fn name(self) -> &'static str {
        match self {
            Self::Card => "card",
            Self::Contribution => "contribution",
            Self::Kept => "kept",
            Self::Signature => "signature",
        }
    }
}
