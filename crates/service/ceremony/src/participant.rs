//! One operator's secret part in a ceremony.

use crate::plan::duties;
use crate::sealing::{self, Sealed};
use crate::{Assent, Card, CeremonyError, Contribution, Endpoints, Fault, Nonce, Offer, Plan};
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_protocol::committee::{Member, Terms};
use gridsum_protocol::keys::{OperatorSecrets, Signature, SigningKey};
use gridsum_protocol::{Hash, Operator, OperatorSet, Threshold, wire};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use zeroize::Zeroizing;

/// Every step is a function of these two secrets and its input, so taking one twice does no harm.
pub struct Participant {
    /// The operator's identity, which outlasts epochs.
    pub signing: SigningKey,
    /// Random, and for this ceremony only. Once it is erased, nobody can open what was sealed to it.
    pub seed: Zeroizing<[u8; 32]>,
}

impl Participant {
    /// This operator's card, for taking part by files. `addresses` says where each worker is.
    pub fn card(&self, name: String, addresses: impl IntoIterator<Item = Endpoints>) -> Card {
        let worker =
            |(endpoints, slice): (Endpoints, _)| endpoints.into_worker(self.signing.link_key(slice).public());
        let workers = addresses.into_iter().zip(0..).map(worker).collect();
        let member = Member { name, key: self.signing.public(), workers };
        let sealing_key = sealing::public_key(&self.seed);
        self.signed(Card { sealing_key, commitment: None, signature: Signature([0; 64]), member })
    }

    /// The same, for an operator who will answer the roll call.
    pub fn card_for_roll_call(&self, name: String, addresses: impl IntoIterator<Item = Endpoints>) -> Card {
        self.signed(Card { commitment: Some(self.nonce().commitment()), ..self.card(name, addresses) })
    }

    fn signed(&self, card: Card) -> Card {
        Card { signature: self.signing.sign(&card.digest()), ..card }
    }

    /// Secret until the plan is fixed. Only [`crate::KeyFolder::reveal`] hands it out.
    pub(crate) fn nonce(&self) -> Nonce {
        Nonce { nonce: gridsum_crypto::hash("gridsum/1 ceremony nonce", &[&*self.seed]) }
    }

    /// This operator's number in a plan.
    pub fn place(&self, plan: &Plan) -> Result<Operator, CeremonyError> {
        let mine = (self.signing.public(), sealing::public_key(&self.seed));
        let mut cards = plan.check()?.operators().zip(&plan.cards);
        let place = cards.find(|(_, card)| (card.member.key, card.sealing_key) == mine);
        place.map(|(operator, _)| operator).ok_or(CeremonyError::NotInvited)
    }

    /// Makes the coalition keys that the plan asks of this operator.
    pub fn contribute(&self, plan: &Plan) -> Result<Contribution, CeremonyError> {
        let (threshold, fingerprint) = (plan.check()?, plan.fingerprint());
        let seed = gridsum_crypto::hash("gridsum/1 ceremony randomness", &[&*self.seed, &fingerprint.0]);
        let mut rng = ChaCha20Rng::from_seed(seed.0);
        let offer = |coalition| {
            let (secret, context) = (ExchangeSecret::random(&mut rng), context(&fingerprint, coalition));
            let seal = |to: Operator| {
                Sealed::new(&secret, &plan.cards[to.index()].sealing_key, &context, &mut rng)
                    .ok_or_else(|| plan.blame(to, Fault::UnusableCard))
            };
            let sealed = outsiders(threshold, coalition).map(seal).collect::<Result<_, _>>()?;
            Ok(Offer { key: secret.public(), sealed })
        };
        let offers = duties(threshold, self.place(plan)?).into_iter().map(offer);
        Ok(Contribution::sign(&fingerprint, offers.collect::<Result<_, CeremonyError>>()?, &self.signing))
    }

    /// Opens each secret that is meant for this operator and checks it against its public key. Only if all
    /// are right does it sign the terms.
    pub fn assent(
        &self,
        plan: &Plan,
        contributions: &[Contribution],
    ) -> Result<(Terms, OperatorSecrets, Assent), CeremonyError> {
        let (threshold, fingerprint, me) = (plan.check()?, plan.fingerprint(), self.place(plan)?);
        let terms = plan.terms(contributions)?;
        let mut coalitions = Vec::new();
        for (author, contribution) in threshold.operators().zip(contributions) {
            for (coalition, offer) in duties(threshold, author).into_iter().zip(&contribution.offers) {
                let mut sealed = outsiders(threshold, coalition).zip(&offer.sealed);
                let Some((_, sealed)) = sealed.find(|(to, _)| *to == me) else { continue };
                let secret = sealed.open(&self.seed, &context(&fingerprint, coalition));
                let secret = secret.filter(|secret| secret.public() == offer.key);
                coalitions
                    .push((coalition, secret.ok_or_else(|| plan.blame(author, Fault::WrongSecret(me)))?));
            }
        }
        coalitions.sort_by_key(|(coalition, _)| *coalition);
        terms.check()?;
        let assent = Assent {
            signature: self.signing.sign(&terms.fingerprint()),
            seen: contributions.iter().map(Contribution::seen).collect(),
        };
        Ok((terms, OperatorSecrets { signing: self.signing.clone(), coalitions }, assent))
    }
}

fn outsiders(threshold: Threshold, coalition: OperatorSet) -> impl Iterator<Item = Operator> {
    threshold.operators().filter(move |operator| !coalition.contains(*operator))
}

/// Keeps a sealed secret from being passed off as another plan's, or another coalition's.
fn context(plan: &Hash, coalition: OperatorSet) -> Hash {
    wire::digest("gridsum/1 ceremony seal", &(plan, coalition))
}
