//! A committee whose parts are all played by one party, for the demo, the lab and tests.
//!
//! Whoever holds a [`Rehearsal`] can open every reading. Real committees come from the ceremony.

use crate::certificate::{Certificate, Ground, Motion};
use crate::committee::{Committee, CommitteeError, CommitteeFile, Member, Terms, Worker};
use crate::cover::{COVERAGE_DEFAULT_PERCENT, METERS_MIN};
use crate::keys::{OperatorSecrets, SigningKey};
use crate::schedule::Schedule;
use crate::{Hash, Operator, Slice, Threshold, wire};
use gridsum_crypto::pad::ExchangeSecret;
use rand_core::CryptoRng;

/// The utility's key in every committee file that the lab writes, whatever its seed.
///
/// It is no secret, and is there to be recognised: see [`Committee::has_lab_keys`].
pub fn lab_utility() -> SigningKey {
    SigningKey::from_seed(&gridsum_crypto::hash("gridsum/1 lab utility", &[]).0)
}

/// The token that every node of the lab's takes uploads with. Like the lab's keys, it is no secret.
pub const LAB_TOKEN: &str = "gridsum_lab";

/// Every secret of a committee, and terms that may be edited before they are signed.
#[derive(Clone, Debug)]
pub struct Rehearsal {
    /// The terms. The schedule starts as production's, at the Unix epoch.
    pub terms: Terms,
    /// Each operator's secrets, operator 1 first.
    pub operators: Vec<OperatorSecrets>,
    /// The utility's key.
    pub utility: SigningKey,
}

impl Rehearsal {
    /// Makes all the keys. `addresses` gives each worker's peer address, and one URL for both readers and uploads.
    pub fn new(
        threshold: Threshold,
        slices: Slice,
        first_roster: Hash,
        addresses: impl Fn(Operator, Slice) -> (String, String),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let coalitions: Vec<_> =
            threshold.coalitions().map(|set| (set, ExchangeSecret::random(rng))).collect();
        let secrets = |operator| OperatorSecrets {
            signing: SigningKey::random(rng),
            coalitions: coalitions.iter().filter(|(set, _)| !set.contains(operator)).cloned().collect(),
        };
        let operators: Vec<_> = threshold.operators().map(secrets).collect();
        let member = |(operator, secrets): (Operator, &OperatorSecrets)| {
            let worker = |slice| {
                let (peer_address, url) = addresses(operator, slice);
                let link_key = secrets.signing.link_key(slice).public();
                Worker { link_key, peer_address, upload_url: url.clone(), url }
            };
            let workers = (0..slices).map(worker).collect();
            let name = format!("Operator {operator}");
            Member { name, key: secrets.signing.public(), authority: None, workers, is_early: false }
        };
        let utility = SigningKey::random(rng);
        let terms = Terms {
            version: wire::VERSION,
            epoch: 0,
            previous: Hash::default(),
            utility: utility.public(),
            first_roster,
            notice_intervals: 12,
            meters_min: METERS_MIN,
            coverage_min_percent: COVERAGE_DEFAULT_PERCENT,
            coalition_keys: coalitions.iter().map(|(_, secret)| secret.public()).collect(),
            schedule: Schedule::new(0, 900_000, 60_000),
            members: threshold.operators().zip(&operators).map(member).collect(),
        };
        Self { terms, operators, utility }
    }

    /// Has the first quorum of operators back a motion. `committee` is what [`Self::sign`] made.
    pub fn certify(&self, committee: &Committee, motion: Motion) -> Certificate {
        let signers = committee.threshold().operators().zip(&self.operators);
        let backings = signers
            .take(committee.threshold().quorum())
            .map(|(operator, secrets)| motion.back(committee, operator, Ground::Approval, &secrets.signing));
        Certificate { motion, backings: backings.collect() }
    }

    /// Has every operator sign the terms as they now stand.
    pub fn sign(&self) -> Result<Committee, CommitteeError> {
        let fingerprint = self.terms.fingerprint();
        let signatures = self.operators.iter().map(|secrets| secrets.signing.sign(&fingerprint)).collect();
        Committee::new(CommitteeFile { signatures, terms: self.terms.clone() })
    }
}
