//! One operator's secret part in a ceremony.

use crate::plan::{duties, shift};
use crate::sealing::{self, Sealed};
use crate::{Assent, Card, CeremonyError, Contribution, Endpoints, Fault, Nonce, Offer, Plan};
use gridsum_crypto::Scalar;
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_protocol::committee::{Committee, Member, Terms};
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
        let member = Member { name, key: self.signing.public(), authority: None, workers, is_early: false };
        let sealing_key = sealing::public_key(&self.seed);
        self.signed(Card { sealing_key, commitment: None, signature: Signature([0; 64]), member })
    }

    /// The same, for an operator who will answer the roll call.
    pub fn card_for_roll_call(&self, name: String, addresses: impl IntoIterator<Item = Endpoints>) -> Card {
        self.signed(Card { commitment: Some(self.nonce().commitment()), ..self.card(name, addresses) })
    }

    /// The same, for the rotation after a committee. It names that, or a liar could show an honest member's card of an
    /// earlier rotation as a second one.
    pub fn card_for_rotation(
        &self,
        name: String,
        addresses: impl IntoIterator<Item = Endpoints>,
        previous: &Committee,
    ) -> Card {
        let me = previous.terms().members.iter().find(|member| member.key == self.signing.public());
        let card = Card { commitment: Some(previous.fingerprint()), ..self.card(name, addresses) };
        self.naming_authority(card, me.and_then(|me| me.authority))
    }

    /// One of this operator's cards, which now names its certificate authority, or with `None` the public ones.
    pub fn naming_authority(&self, mut card: Card, authority: Option<Hash>) -> Card {
        card.member.authority = authority;
        self.signed(card)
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
                let secret = secret.ok_or_else(|| plan.blame(author, Fault::WrongSecret(me)))?;
                let offered = Zeroizing::new(Scalar::from_bytes_mod_order(*secret.to_bytes()));
                let shifted = Zeroizing::new(*offered + shift(&fingerprint, coalition, &offer.key));
                let shifted = ExchangeSecret::from_bytes(shifted.to_bytes());
                coalitions.push((coalition, shifted.ok_or_else(|| plan.blame(author, Fault::UnusableKey))?));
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

/// A liar here offers a key whose secret it rightly has, and seals that secret as it should.
#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::rehearsal::Rehearsal;

    const LIAR: Operator = Operator(6);

    #[test]
    fn a_key_of_the_epoch_before_still_makes_a_committee_that_nodes_hand_over_to() {
        play(|before, _, _, _| before.operators[LIAR.index()].coalitions[0].1.clone());
    }

    #[test]
    fn a_copy_of_anothers_key_with_its_true_secret_stops_no_ceremony() {
        play(|_, plan, contributions, liar| {
            let threshold = plan.check().unwrap();
            let mut offers = duties(threshold, Operator(1)).into_iter().zip(&contributions[0].offers);
            let (coalition, offer) = offers.find(|(coalition, _)| !coalition.contains(LIAR)).unwrap();
            let sealed = &offer.sealed[outsiders(threshold, coalition).position(|to| to == LIAR).unwrap()];
            sealed.open(&liar.seed, &context(&plan.fingerprint(), coalition)).unwrap()
        });
    }

    fn play(choose: impl Fn(&Rehearsal, &Plan, &[Contribution], &Participant) -> ExchangeSecret) {
        let (threshold, rng) = (Threshold::new(7).unwrap(), &mut ChaCha20Rng::from_seed([1; 32]));
        let before = Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), rng);
        let join = |it: &OperatorSecrets| Participant {
            signing: it.signing.clone(),
            seed: SigningKey::random(rng).seed(),
        };
        let (previous, members) = (before.sign().unwrap(), Vec::from_iter(before.operators.iter().map(join)));
        let cards = members.iter().zip(1..).map(|(it, n)| it.card(format!("Op {n}"), [Default::default()]));
        let plan = Plan::after(&previous, cards.collect());
        let mut contributions = Vec::from_iter(members.iter().map(|it| it.contribute(&plan).unwrap()));

        let (liar, coalition) = (&members[LIAR.index()], duties(threshold, LIAR)[0]);
        let (secret, context) =
            (choose(&before, &plan, &contributions, liar), context(&plan.fingerprint(), coalition));
        let seal =
            |to: Operator| Sealed::new(&secret, &plan.cards[to.index()].sealing_key, &context, rng).unwrap();
        let mut offers = contributions[LIAR.index()].offers.clone();
        offers[0] =
            Offer { key: secret.public(), sealed: outsiders(threshold, coalition).map(seal).collect() };
        contributions[LIAR.index()] = Contribution::sign(&plan.fingerprint(), offers, &liar.signing);

        let assent = |it: &Participant| {
            it.assent(&plan, &contributions).map(|(_, secrets, it)| (secrets, it)).unwrap()
        };
        let (secrets, assents): (Vec<_>, Vec<_>) = members.iter().map(assent).collect();
        let next = plan.assemble(&contributions, &assents).unwrap();
        assert_eq!(next.terms().may_follow(&previous), Ok(()));
        assert!(secrets.iter().all(|secrets| next.identify(secrets).is_ok()));
    }
}
